//! Rows in which a stray or a missing delimiter may have put another number under "amount".
//!
//! A stray delimiter makes its row no longer if the last cell is left out, so counting cells does
//! not find it. A row is in doubt if it can be read in a second way, unless its cells fit their
//! columns well enough to rule that out.

use tallyfern_wallet::phone::text::quoted;
use tallyfern_wire::currency::split_code;
use tallyfern_wire::text::numeral;

use super::heading::Content;
use super::numbers::{Split, is_figure, is_phone_number};
use super::table::Cells;
use super::{DecimalMark, Sheet};
use crate::Refusal;

const SPLIT: &str = "a delimiter may have split its amount into two cells. Write the amount with \
    its decimals and no comma, as in 1250.00, or put it in quotes";
const PUSHED: &str = "a delimiter in a cell may have pushed its amount, or a part of it, into \
    a later column. Put that cell in quotes";
const PULLED: &str = "it has fewer cells than the heading, so another column's number may stand \
    under \"amount\". Give it every cell, even an empty one";

/// The fewest that a phone's number has.
const PHONE_DIGITS: usize = 8;

pub struct Slips<'a> {
    sheet: &'a Sheet<'a>,
    /// By the heading, or else by the rows.
    contents: Vec<Content>,
    /// Whether any row has a figure in each column.
    has_figures: Vec<bool>,
    /// The heading, or a row that cannot be split, shows that figures belong after the amount.
    has_figures_next: bool,
    /// The payer has said that no comma stands before decimals. Nothing in a file can show that.
    has_points: bool,
}

impl<'a> Slips<'a> {
    pub fn among(sheet: &'a Sheet<'a>, rows: &[Cells], stated: Option<DecimalMark>) -> Self {
        let (next, said) = (sheet.heading.amount + 1, &sheet.heading.contents);
        let figures = |at| rows.iter().filter(|it| is_figure(it.get(at))).count();
        let figures = Vec::from_iter((0..said.len()).map(figures));
        let content = |(&said, &figures)| match said {
            Content::Unknown if figures == rows.len() => Content::Figures,
            Content::Text if figures == rows.len() && figures > 1 => Content::Figures,
            _ => said,
        };
        let contents = Vec::from_iter(said.iter().zip(&figures).map(content));
        let is_shown = contents.get(next).is_some_and(Content::is_figures)
            && match rows {
                [only] => sheet.split_of(only).is_none(),
                // A habit repeats itself in every row, and a slip of the finger does not.
                _ => {
                    rows.iter().any(|it| sheet.split_of(it).is_none_or(|it| it == Split::Anywhere))
                }
            };
        Self {
            sheet,
            has_points: stated == Some(DecimalMark::Point),
            has_figures_next: is_shown || said.get(next).is_some_and(Content::is_figures),
            has_figures: figures.iter().map(|&it| it > 0).collect(),
            contents,
        }
    }

    pub fn check(&self, row: &Cells) -> Result<(), Refusal> {
        let heading = &self.sheet.heading;
        // A known cell in its place shows that those before it have not moved.
        let is_pinned = heading.invoice > heading.amount
            || heading.unit > Some(heading.amount) && !row.get(heading.unit).is_empty();
        let cause = match () {
            () if !is_pinned && self.may_be_pushed(row) => PUSHED,
            () if self.may_be_split(row, is_pinned) => SPLIT,
            () if !is_pinned && self.may_be_pulled(row) => PULLED,
            () if !is_pinned && self.lacks_phone(row) && self.cut_count(row).is_some() => PUSHED,
            () if !is_pinned && !self.has_points => return self.check_commas(row),
            () => return Ok(()),
        };
        Err(Refusal::invalid(format!("{cause}. If the row is right as it is, give --total")))
    }

    /// `12,25` is a wage of 12.25, or of 12 for 25 days. Two such files can be equal in every byte.
    fn check_commas(&self, row: &Cells) -> Result<(), Refusal> {
        let amount = self.sheet.heading.amount;
        let (cause, first) = match self.cut_count(row) {
            Some(at) => ("a delimiter in a cell may have pushed its amount on", at),
            None if self.sheet.may_lose_decimals(row) => {
                ("a delimiter may have split its amount", amount)
            }
            None => return Ok(()),
        };
        let both = format!("{},{}", row.get(first), row.get(first + 1));
        Err(Refusal::invalid(format!(
            "{cause}, as {} is one number or two. If it is one, put it in quotes. If it is two, \
             give --decimal-mark point or --total",
            quoted(&both.chars().take(40).collect::<String>())
        )))
    }

    fn may_be_split(&self, row: &Cells, is_pinned: bool) -> bool {
        let Some(split) = self.sheet.split_of(row) else { return false };
        let (heading, next) = (&self.sheet.heading, self.sheet.heading.amount + 1);
        let is_likely = match split {
            Split::Thousands => true,
            Split::Decimals => {
                heading.contents[next] == Content::Text
                    || row.get(next).len() > 1 && row.get(next).starts_with('0')
            }
            Split::Anywhere => false,
        };
        let fits = self.has_figures_next && self.fits_from(row, next);
        !fits || is_likely && !is_pinned
    }

    fn may_be_pushed(&self, row: &Cells) -> bool {
        let heading = &self.sheet.heading;
        let between = heading.invoice + 1..heading.amount;
        let mut later = heading.amount + 1..row.filled().len();
        let Some(rival) = later.find(|&at| self.sheet.may_be_amount(row.get(at))) else {
            return false;
        };
        let may_run_on = |at: usize| match (row.get(at), row.get(at + 1)) {
            (one, _) if row.is_quoted(one) => false,
            (one, other) if is_figure(one) => {
                let is_count = |at: usize| matches!(heading.contents[at], Content::Count { .. });
                // `180,900,5` is a rate, a wage and its days, and not a wage of 5 at 180,900.
                !(is_count(at) || is_count(rival) && row.get(rival).len() < other.len().min(3))
                    && self.sheet.split(one, other).is_some_and(|it| it != Split::Anywhere)
            }
            // Only the headings could tell `Otieno,John,40,1250` from `Otieno,Sales,1250,40`.
            (_, other) => {
                !is_figure(other)
                    && heading.contents[at + 1] != Content::Text
                    && !heading.contents[rival].is_figures()
            }
        };
        !between.is_empty()
            && (!self.fits_from(row, between.start) || between.clone().any(may_run_on))
    }

    /// A column before the amount whose decimals may be in the next, so that the wage comes after
    /// the amount. `37,5,1200` may be 37.5 hours and a wage of 1200.
    fn cut_count(&self, row: &Cells) -> Option<usize> {
        let (invoice, amount) = (self.sheet.heading.invoice, self.sheet.heading.amount);
        let is_phone = self.has_phones_next() && !self.lacks_phone(row);
        if is_phone || !self.sheet.may_be_amount(row.get(amount + 1)) {
            return None;
        }
        let takes_next =
            |at: usize| self.contents[at] == Content::Unknown || self.fits(row.get(at + 1), at);
        (invoice + 1..amount)
            .find(|&at| self.sheet.may_be_decimals(row, at + 1) && (at + 1..amount).all(takes_next))
    }

    fn has_phones_next(&self) -> bool {
        self.contents.get(self.sheet.heading.amount + 1) == Some(&Content::PhoneNumbers)
    }

    /// Whether something else stands where a phone's number should follow the amount.
    fn lacks_phone(&self, row: &Cells) -> bool {
        let cell = numeral(row.get(self.sheet.heading.amount + 1));
        let whole = cell.bytes().take_while(|&it| it != b'.');
        self.has_phones_next() && whole.filter(u8::is_ascii_digit).count() < PHONE_DIGITS
    }

    fn may_be_pulled(&self, row: &Cells) -> bool {
        let missing = self.contents.len().saturating_sub(row.width());
        let mut later = (self.sheet.heading.amount + 1..self.contents.len()).take(missing);
        later.any(|at| self.contents[at].is_figures() || self.has_figures[at])
    }

    fn fits_from(&self, row: &Cells, first: usize) -> bool {
        row.width() <= self.sheet.heading.width
            && (first..row.filled().len()).all(|at| self.fits(row.get(at), at))
    }

    fn fits(&self, cell: &str, at: usize) -> bool {
        match self.contents[at] {
            _ if cell.is_empty() || at == self.sheet.heading.amount => true,
            Content::Count { most } => {
                cell.replace(',', ".").parse().is_ok_and(|it: f64| it <= most.into())
            }
            Content::Figures | Content::PhoneNumbers => is_figure(cell),
            Content::Text => !is_figure(cell),
            Content::Unknown => !self.has_figures[at],
        }
    }
}

impl Sheet<'_> {
    /// How the amount and the next cell would make one number.
    fn split_of(&self, row: &Cells) -> Option<Split> {
        let (amount, next) = (row.get(self.heading.amount), row.get(self.heading.amount + 1));
        let in_lakhs = format!("{next},{}", row.get(self.heading.amount + 2));
        // `1,250 per week` is likelier than a wage of 1 for "250 per week".
        let group = if row.is_quoted(next) { String::new() } else { leading_digits(next) };
        let is_grouped =
            [group, in_lakhs].iter().any(|rest| self.split(amount, rest) == Some(Split::Thousands));
        match () {
            () if row.is_quoted(amount) => None,
            () if is_grouped => Some(Split::Thousands),
            () => self.split(amount, next),
        }
    }

    /// Whether the wage would be another if the next cell were its decimals.
    fn may_lose_decimals(&self, row: &Cells) -> bool {
        self.split_of(row) == Some(Split::Decimals)
            && row.get(self.heading.amount + 1) != "0"
            && self.units(row).iter().any(|it| self.decimals_of(it) > 0)
    }

    /// Whether a cell could be the decimals of the one before it.
    fn may_be_decimals(&self, row: &Cells, at: usize) -> bool {
        let (before, cell) = (row.get(at - 1), row.get(at));
        self.split(before, cell) == Some(Split::Decimals)
            && !row.is_quoted(before)
            && !row.is_quoted(cell)
    }

    fn split(&self, one: &str, other: &str) -> Option<Split> {
        let one = numeral(one);
        let one = one.trim_start_matches(|it: char| it.is_ascii_alphabetic()).trim_start();
        let decimals = self.currency.map_or(0, |it| it.decimals()).max(2);
        let split = Split::between(one, self.without_sign(&numeral(other)), decimals)?;
        Some(if self.delimiter == b',' { split } else { Split::Anywhere })
    }

    fn may_be_amount(&self, cell: &str) -> bool {
        let cell = numeral(cell);
        let number = self.without_sign(&cell);
        let number =
            if number.starts_with(char::is_alphabetic) && self.is_sign(split_code(number).1) {
                split_code(number).0
            } else {
                number
            };
        DecimalMark::either_reads(number) && !is_phone_number(number)
    }

    /// `250` of `250/=` or `250 KES`.
    fn without_sign<'t>(&self, cell: &'t str) -> &'t str {
        let cell = cell.trim_end_matches(|it: char| !it.is_alphanumeric());
        let number = cell.trim_end_matches(char::is_alphabetic);
        let sign = &cell[number.len()..];
        if self.is_sign(Some(sign)) { number.trim_end() } else { cell }
    }

    /// Such as `KES` or `Ksh`.
    fn is_sign(&self, word: Option<&str>) -> bool {
        let word = word.unwrap_or_default().to_ascii_uppercase();
        word.eq_ignore_ascii_case(super::UNITS)
            || self.currency.is_some_and(|it| word.starts_with(&it.code()[..1]))
    }

    /// A total that was typed with the same commas as its rows can agree with their wrong reading.
    pub(super) fn is_whole(&self, total: &Cells) -> bool {
        (0..=self.heading.amount).all(|at| {
            total.is_quoted(total.get(at))
                || self
                    .split(total.get(at), total.get(at + 1))
                    .is_none_or(|it| it == Split::Anywhere)
        })
    }
}

/// Those that a cell starts with, unless it is a phone number. An O or an l among them is mistyped.
fn leading_digits(cell: &str) -> String {
    let cell = numeral(cell);
    if is_phone_number(&cell) || !cell.starts_with(|it: char| it.is_ascii_digit()) {
        return String::new();
    }
    let word = String::from_iter(cell.chars().take_while(|it| it.is_alphanumeric()));
    let mended = word.replace(['O', 'o', 'I', 'l'], "0");
    let is_mistyped = mended.len() == 3 && mended.bytes().all(|it| it.is_ascii_digit());
    if is_mistyped { mended } else { word.chars().take_while(char::is_ascii_digit).collect() }
}
