//! A batch's rows from a CSV file, as spreadsheets save it. Whatever leaves a doubt is refused.

mod heading;
mod numbers;
mod slips;
mod table;
#[cfg(test)]
mod tests;

use tallyfern_wallet::phone::Payees;
use tallyfern_wallet::phone::text::quoted;
use tallyfern_wire::Amount;
use tallyfern_wire::currency::{Currency, TypedAmount, UNITS, split_code};
use tallyfern_wire::number::Number;
use tallyfern_wire::text::numeral;

use self::heading::Heading;
pub use self::numbers::DecimalMark;
use self::numbers::{Mark, NO_NUMBER};
use self::slips::Slips;
use self::table::{Cells, table};
use crate::Refusal;
use crate::batches::{self, MAX_ROWS, Row};
use crate::payments::Terms;

/// An invoice and a hundred more bytes in each row.
pub const MAX_BYTES: usize = 384 * MAX_ROWS;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Titles and notes above the heading.
const MAX_TITLE_ROWS: usize = 50;
const MAX_COLUMNS: usize = 200;

/// What the payer says of a file.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stated {
    /// It is needed only if a number can be read in two ways.
    pub mark: Option<DecimalMark>,
    /// It must agree, and then settles any doubt about a row.
    pub total: Option<Amount>,
}

/// The payees that must be looked up before the file can be [`read`].
pub fn numbers(text: &str) -> Result<Vec<String>, Refusal> {
    let (heading, _, rest) = find_heading(text)?;
    let lines: Vec<_> = rest.take(MAX_ROWS + 2).collect();
    batches::check_size(lines.len().saturating_sub(1).max(1), MAX_ROWS)?;
    let payees = lines.iter().map(|it| it.get(heading.invoice));
    Ok(payees.filter(|it| Number::is_meant_by(it)).map(Into::into).collect())
}

pub fn read(
    text: &str,
    currency: Option<&Currency>,
    stated: Stated,
    payees: &Payees,
) -> Result<Vec<Row>, Refusal> {
    let (heading, delimiter, rest) = find_heading(text)?;
    let lines: Vec<_> = rest.take(MAX_ROWS + 2).collect();
    let (total, rows) = match lines.split_last() {
        Some((last, others)) if last.says_total(heading.invoice) => (Some(last), others),
        _ => (None, &lines[..]),
    };
    batches::check_size(rows.len(), MAX_ROWS)?;
    let numbers = lines
        .iter()
        .map(|it| (it.number(), split_code(&numeral(it.get(heading.amount))).0.to_owned()));
    let mark = stated.mark.map_or_else(|| Mark::shown_by(numbers), |it| Ok(Mark::Sure(it)))?;
    let mut sheet = Sheet { heading, delimiter, currency, mark, payees };
    if rows.iter().all(|it| sheet.units(it).is_empty()) {
        return Err(sheet.no_unit());
    }
    if stated.total.is_some() {
        sheet.mark = mark.which().map_or(mark, Mark::Sure);
    }
    let is_summed = stated.total.is_some() || total.is_some_and(|it| sheet.is_whole(it));
    let slips = Slips::among(&sheet, rows, stated.mark);
    let read_rows = |is_settled: bool| {
        let read = |cells| {
            let row = sheet.row(cells)?;
            if is_settled { Ok(row) } else { slips.check(cells).map(|()| row) }
        };
        Row::unless_any(rows.iter().map(|cells| (cells.number(), read(cells))))
    };
    let (rows, total) = (read_rows(is_summed)?, total.map(|it| sheet.total(it, rows)).transpose()?);
    for total in total.into_iter().chain(stated.total) {
        // A row in doubt is the likelier cause, and is quicker to find.
        batches::check_total(&rows, total, currency).map_err(|wrong_sum| {
            read_rows(false).err().map_or(wrong_sum.clone(), |it| wrong_sum.with_rows_of(it))
        })?;
    }
    Ok(rows)
}

/// The delimiter is the one under which a row has the most columns that are known.
fn find_heading(text: &str) -> Result<(Heading, u8, impl Iterator<Item = Cells<'_>>), Refusal> {
    let under = |delimiter| {
        let mut rows = table(text, delimiter);
        let mut above = rows.by_ref().take(MAX_TITLE_ROWS).take_while(|it| !it.has_invoice());
        Some((above.find(|it| Heading::known_columns(it.filled()) > 0)?, delimiter, rows))
    };
    let found = DELIMITERS.into_iter().rev().filter_map(under);
    let Some((row, delimiter, rest)) =
        found.max_by_key(|(row, ..)| Heading::known_columns(row.filled()))
    else {
        return Err(Refusal::invalid(
            "no row above the payments names the columns. One must be headed \"invoice\" or \"phone\", and one \
             \"amount\" with its unit; \"name\" and \"memo\" are optional",
        ));
    };
    let unclear = |cause| Refusal::invalid(format!("the heading in row {} {cause}", row.number()));
    let heading = Heading::read(&row).map_err(unclear)?;
    let mut above = table(text, delimiter).take_while(|it| it.number() < row.number());
    if let Some(stray) = above.find(|it| it.may_pay(heading.invoice, heading.amount)) {
        return Err(unclear(format!(
            "stands below row {}, which looks like a payment. Move the heading above all payments, or \
             delete that row if it is a title",
            stray.number()
        )));
    }
    Ok((heading, delimiter, rest))
}

struct Sheet<'a> {
    heading: Heading,
    delimiter: u8,
    currency: Option<&'a Currency>,
    mark: Mark,
    payees: &'a Payees,
}

impl Sheet<'_> {
    fn row(&self, cells: &Cells) -> Result<Row, Refusal> {
        let Heading { invoice, name, memo, ref contents, .. } = self.heading;
        if cells.has_swallowed_rows(self.delimiter)
            || self.payees.has_numbers() && cells.has_swallowed_number(self.delimiter, invoice)
        {
            return Err(Refusal::invalid("it opens a quote, and does not close it"));
        }
        if cells.filled().len() > contents.len() {
            return Err(Refusal::invalid(
                "it has more cells than the heading. A cell with a delimiter in it needs quotes",
            ));
        }
        if cells.get(invoice).is_empty() {
            return Err(Refusal::invalid(
                "it has no invoice or number. If it is the total, it must be last and say \"Total\"",
            ));
        }
        let memo =
            Some(cells.get(memo)).filter(|it| !it.is_empty()).map(|it| it.replace("\r\n", "\n"));
        // A payee's request must not set its own wage.
        let amount = self.amount(cells, &self.units(cells))?;
        let amount = amount.ok_or_else(|| Refusal::invalid("it has no amount"))?;
        let terms = |request| Terms::new(request, Some(amount), memo);
        Row::new(cells.number(), self.payees, (cells.get(invoice), cells.get(name)), terms)
    }

    /// One that names no unit has that of the `rows`.
    fn total(&self, cells: &Cells, rows: &[Cells]) -> Result<Amount, Refusal> {
        let (mut units, shared) = (self.units(cells), self.units(&rows[0]));
        if units.is_empty() && rows.iter().all(|it| self.units(it) == shared) {
            units = shared;
        }
        let empty = || Refusal::invalid("its figure must stand under the amounts");
        self.amount(cells, &units).and_then(|it| it.ok_or_else(empty)).map_err(|cause| {
            Refusal::invalid(format!("the total in row {}: {cause}", cells.number()))
        })
    }

    /// All that the heading, the unit's column and the amount's cell name.
    fn units(&self, cells: &Cells) -> Vec<String> {
        let cell = numeral(cells.get(self.heading.amount));
        let named = [
            self.heading.named_unit.as_deref(),
            Some(cells.get(self.heading.unit)),
            split_code(&cell).1,
        ];
        let mut units: Vec<_> = named
            .into_iter()
            .flatten()
            .filter(|it| !it.is_empty())
            .map(str::to_uppercase)
            .collect();
        units.dedup();
        units
    }

    fn decimals_of(&self, unit: &str) -> u8 {
        self.currency.filter(|it| it.code() == unit).map_or(0, Currency::decimals)
    }

    fn no_unit(&self) -> Refusal {
        let smallest = format!("\"amount ({UNITS})\"");
        let headings = self.currency.map_or(smallest.clone(), |it| {
            format!("\"amount ({})\", or {smallest} if it counts the smallest unit", it.code())
        });
        Refusal::invalid(format!("an amount must name its unit. Head the column {headings}"))
    }

    fn amount(&self, cells: &Cells, units: &[String]) -> Result<Option<Amount>, Refusal> {
        let cell = numeral(cells.get(self.heading.amount));
        let fault = |cause: &dyn std::fmt::Display| {
            Refusal::invalid(format!(
                "{}: {cause}",
                quoted(&cell.chars().take(40).collect::<String>())
            ))
        };
        let unit = match units {
            _ if cell.is_empty() => return Ok(None),
            _ if !cell.contains(|it: char| it.is_ascii_digit()) => return Err(fault(&NO_NUMBER)),
            [] => return Err(self.no_unit()),
            [unit] if unit.len() <= 8 && unit.bytes().all(|it| it.is_ascii_alphabetic()) => {
                unit.clone()
            }
            [_] => return Err(fault(&"its unit must be the currency's code")),
            _ => return Err(fault(&"it is given two units")),
        };
        let decimals = self.decimals_of(&unit);
        let number = self.mark.plain(split_code(&cell).0, decimals).map_err(|it| fault(&it))?;
        let typed = format!("{number} {unit}").parse::<TypedAmount>();
        typed.and_then(|it| it.worth(self.currency)).map(Some).map_err(|it| fault(&it))
    }
}
