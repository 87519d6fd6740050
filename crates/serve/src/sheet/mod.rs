//! A batch's rows from a CSV file, as spreadsheets save it. Whatever leaves a doubt is refused.

mod heading;
mod numbers;
#[cfg(test)]
mod tests;

use tallyfern_wallet::phone::text::quoted;
use tallyfern_wire::Amount;
use tallyfern_wire::currency::{Currency, TypedAmount, UNITS, split_code};
use tallyfern_wire::text::{numeral, visible};

use self::heading::{Heading, words};
pub use self::numbers::DecimalMark;
use crate::Refusal;
use crate::batches::{self, MAX_ROWS, Row};
use crate::payments::Terms;

pub const MAX_BYTES: usize = 8 * 1024 * 1024;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Titles and notes above the heading.
const MAX_TITLE_ROWS: usize = 50;
const MAX_COLUMNS: usize = 200;

/// A row that is not empty, with the number that a spreadsheet gives it.
struct Cells {
    number: usize,
    /// Up to the last one that is not empty.
    cells: Vec<String>,
}

impl Cells {
    fn get(&self, column: impl Into<Option<usize>>) -> &str {
        column.into().and_then(|at| self.cells.get(at)).map_or("", String::as_str)
    }

    fn says_total(&self) -> bool {
        let is_total = |cell: &String| {
            matches!(words(cell).join(" ").as_str(), "total" | "totals" | "grand total" | "sum")
        };
        self.cells.iter().any(is_total) && !self.has_invoice()
    }

    fn has_invoice(&self) -> bool {
        self.cells.iter().any(|cell| mentions_invoice(cell))
    }
}

fn mentions_invoice(cell: &str) -> bool {
    cell.to_ascii_lowercase().contains("tally1")
}

fn table(text: &str, delimiter: u8) -> impl Iterator<Item = Cells> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.has_headers(false).flexible(true).delimiter(delimiter);
    let mut number = 0;
    reader.from_reader(text.as_bytes()).into_records().filter_map(move |record| {
        let record = record.expect("valid text has no fault that a flexible reader finds");
        number += 1 + record.position().map_or(0, |it| empty_lines_at(text, it.byte() as usize));
        let count =
            record.iter().enumerate().filter(|(_, it)| !visible(it).trim().is_empty()).last()?.0
                + 1;
        let cells = record.iter().take(count.min(MAX_COLUMNS + 1)).map(|it| it.trim().into());
        Some(Cells { number, cells: cells.collect() })
    })
}

/// The reader passes over them, and a spreadsheet counts them.
fn empty_lines_at(text: &str, start: usize) -> usize {
    let (before, rest) = text.split_at(start);
    let rest = rest.strip_prefix('\n').filter(|_| before.ends_with('\r')).unwrap_or(rest);
    let gap = &rest[..rest.len() - rest.trim_start_matches(['\r', '\n']).len()];
    gap.replace("\r\n", "\n").len()
}

/// `mark` is needed only if the amounts do not show which it is.
pub fn read(
    text: &str,
    currency: Option<&Currency>,
    mark: Option<DecimalMark>,
) -> Result<Vec<Row>, Refusal> {
    let (heading, delimiter, rest) = find_heading(text)?;
    let lines: Vec<_> = rest.take(MAX_ROWS + 2).collect();
    let (total, rows) = match lines.split_last() {
        Some((last, others)) if last.says_total() => (Some(last), others),
        _ => (None, &lines[..]),
    };
    batches::check_size(rows.len())?;
    let numbers = lines
        .iter()
        .map(|it| (it.number, split_code(&numeral(it.get(heading.amount))).0.to_owned()));
    let mark = mark.map_or_else(|| DecimalMark::shown_by(numbers), |it| Ok(Some(it)))?;
    let sheet = Sheet { heading, delimiter, currency, mark };
    if rows.iter().all(|it| sheet.units(it).is_empty()) {
        return Err(sheet.no_unit());
    }
    let rows = Refusal::unless_any(rows.iter().map(|cells| (cells.number, sheet.row(cells))))?;
    if let Some(cells) = total {
        let unread =
            |cause| Refusal::invalid(format!("the total in row {}: {cause}", cells.number));
        let total = sheet.amount(cells).map_err(unread)?;
        total.map(|total| batches::check_total(&rows, total, currency)).transpose()?;
    }
    Ok(rows)
}

/// The delimiter is the one under which a row has the most columns that are known.
fn find_heading(text: &str) -> Result<(Heading, u8, impl Iterator<Item = Cells>), Refusal> {
    let under = |delimiter| {
        let mut rows = table(text, delimiter);
        let mut above = rows.by_ref().take(MAX_TITLE_ROWS).take_while(|it| !it.has_invoice());
        Some((above.find(|it| Heading::known_columns(&it.cells) > 0)?, delimiter, rows))
    };
    let found = DELIMITERS.into_iter().rev().filter_map(under);
    let Some((row, delimiter, rest)) =
        found.max_by_key(|(row, ..)| Heading::known_columns(&row.cells))
    else {
        return Err(Refusal::invalid(
            "no row above the payments names the columns. One must be headed \"invoice\", and one \
             \"amount\" with its unit; \"name\" and \"memo\" are optional",
        ));
    };
    let unclear = |cause| Refusal::invalid(format!("the heading in row {} {cause}", row.number));
    Ok((Heading::read(&row.cells).map_err(unclear)?, delimiter, rest))
}

struct Sheet<'a> {
    heading: Heading,
    delimiter: u8,
    currency: Option<&'a Currency>,
    mark: Option<DecimalMark>,
}

impl Sheet<'_> {
    fn row(&self, cells: &Cells) -> Result<Row, Refusal> {
        let Heading { invoice, name, memo, width, .. } = self.heading;
        if cells.cells.len() > width {
            return Err(Refusal::invalid(
                "it has more cells than the heading. A cell with a delimiter in it needs quotes",
            ));
        }
        if self.has_split_amount(cells) {
            return Err(Refusal::invalid(
                "a comma may have split its amount into two cells. Write the amount with a point \
                 and no comma, as in 1250.00",
            ));
        }
        let has_swallowed = |(at, cell): (_, &String)| {
            at != invoice && cell.contains(['\r', '\n']) && mentions_invoice(cell)
        };
        if cells.cells.iter().enumerate().any(has_swallowed) {
            return Err(Refusal::invalid("it opens a quote that takes in the next rows"));
        }
        if cells.get(invoice).is_empty() {
            return Err(Refusal::invalid(
                "it has no invoice. If it is the total, it must be last and say \"Total\"",
            ));
        }
        let memo =
            Some(cells.get(memo)).filter(|it| !it.is_empty()).map(|it| it.replace("\r\n", "\n"));
        // A payee's request must not set its own wage.
        let amount = self.amount(cells)?.ok_or_else(|| Refusal::invalid("it has no amount"))?;
        let terms = Terms::new(cells.get(invoice), Some(amount), memo)?;
        Ok(Row { number: cells.number, name: cells.get(name).into(), terms })
    }

    /// A typed `1,250.50` has no quotes, and makes its row no longer if a later cell is left out.
    fn has_split_amount(&self, cells: &Cells) -> bool {
        let Heading { amount, name, memo, .. } = self.heading;
        let (whole, rest) = (cells.get(amount), cells.get(amount + 1));
        let joined = format!("{whole},{rest}");
        self.delimiter == b','
            && [name, memo].contains(&Some(amount + 1))
            && !whole.contains(['.', ','])
            && numbers::is_number(split_code(&joined).0)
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

    fn no_unit(&self) -> Refusal {
        let smallest = format!("\"amount ({UNITS})\"");
        let headings = self.currency.map_or(smallest.clone(), |it| {
            format!("\"amount ({})\", or {smallest} if it counts the smallest unit", it.code())
        });
        Refusal::invalid(format!("an amount must name its unit. Head the column {headings}"))
    }

    fn amount(&self, cells: &Cells) -> Result<Option<Amount>, Refusal> {
        let cell = numeral(cells.get(self.heading.amount));
        let fault = |cause: &dyn std::fmt::Display| {
            Refusal::invalid(format!(
                "{}: {cause}",
                quoted(&cell.chars().take(40).collect::<String>())
            ))
        };
        let unit = match &self.units(cells)[..] {
            _ if cell.is_empty() => return Ok(None),
            [] => return Err(self.no_unit()),
            [unit] if unit.len() <= 8 && unit.bytes().all(|it| it.is_ascii_alphabetic()) => {
                unit.clone()
            }
            [_] => return Err(fault(&"its unit must be the currency's code")),
            _ => return Err(fault(&"it is given two units")),
        };
        let has_decimals = self.currency.is_some_and(|it| it.code() == unit && it.decimals() > 0);
        let number = numbers::plain(split_code(&cell).0, self.mark, has_decimals)
            .map_err(|it| fault(&it))?;
        let typed = format!("{number} {unit}").parse::<TypedAmount>();
        typed.and_then(|it| it.worth(self.currency)).map(Some).map_err(|it| fault(&it))
    }
}
