//! A file's rows and cells.

use tallyfern_wire::number::Number;
use tallyfern_wire::text::visible;

use super::MAX_COLUMNS;
use super::heading::words;

/// A row that is not empty.
pub struct Cells<'a> {
    number: usize,
    /// Up to the last one that is not empty.
    filled: Vec<String>,
    width: usize,
    /// As it stands in the file.
    text: &'a str,
    has_open_quote: bool,
}

impl Cells<'_> {
    /// The one that a spreadsheet gives it.
    pub fn number(&self) -> usize {
        self.number
    }

    pub fn filled(&self) -> &[String] {
        &self.filled
    }

    /// It counts the empty cells at the end too.
    pub fn width(&self) -> usize {
        self.width
    }

    pub fn get(&self, column: impl Into<Option<usize>>) -> &str {
        column.into().and_then(|at| self.filled.get(at)).map_or("", String::as_str)
    }

    pub fn is_quoted(&self, cell: &str) -> bool {
        let equals = self.filled.iter().filter(|it| *it == cell).count();
        self.text.matches(&format!("\"{cell}\"")).count() >= equals.max(1)
    }

    /// `payee` is the column of invoices or numbers.
    pub fn says_total(&self, payee: usize) -> bool {
        self.filled.iter().any(|cell| is_total(cell))
            && !self.has_invoice()
            && !has_digits(self.get(payee), 5)
    }

    /// Whether it could be a payment under a heading with these columns, even if its cells have slipped.
    pub fn may_pay(&self, payee: usize, amount: usize) -> bool {
        self.filled.iter().enumerate().any(|(at, cell)| {
            let number = cell.split(char::is_alphabetic).next().unwrap_or_default();
            let figure = self.get((at + amount).checked_sub(payee));
            has_digits(number, if at == payee { 5 } else { 9 })
                && figure.contains(char::is_numeric)
                && !is_date(number)
                && !is_date(figure)
        })
    }

    pub fn has_invoice(&self) -> bool {
        self.filled.iter().any(|cell| mentions_invoice(cell))
    }

    /// A quote is never closed, or only in a later row.
    pub fn has_swallowed_rows(&self, delimiter: u8) -> bool {
        let (mut lines, delimiter) = (self.text.trim().split(['\r', '\n']), char::from(delimiter));
        self.has_open_quote
            || lines.clone().filter(|it| mentions_invoice(it)).count() > 1
            || lines.next().is_some()
                && lines.any(|it| it.contains(delimiter) && it.split(delimiter).any(is_total))
    }

    /// Likewise, if a later line looks like a row with a number.
    pub fn has_swallowed_number(&self, delimiter: u8, payee: usize) -> bool {
        let (lines, delimiter) = (self.text.trim().split(['\r', '\n']), char::from(delimiter));
        lines.skip(1).filter(|it| it.contains(delimiter)).any(|line| {
            let mut cells = line.split(delimiter).enumerate();
            cells.any(|(at, cell)| has_digits(cell, if at == payee { 5 } else { 9 }))
        })
    }
}

fn is_total(cell: &str) -> bool {
    matches!(words(cell).join(" ").as_str(), "total" | "totals" | "grand total" | "sum")
}

fn is_date(cell: &str) -> bool {
    let groups = cell.split(|it: char| !it.is_numeric()).map(|it| it.chars().count());
    let lengths = Vec::from_iter(groups.filter(|&it| it > 0));
    matches!(lengths[..], [4, 1..=2, 1..=2] | [1..=2, 1..=2, 4])
}

fn has_digits(cell: &str, least: usize) -> bool {
    Number::is_meant_by(cell) && cell.chars().filter(|it| it.is_numeric()).count() >= least
}

fn mentions_invoice(cell: &str) -> bool {
    cell.to_ascii_lowercase().contains("tally1")
}

fn reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes())
}

pub fn table(text: &str, delimiter: u8) -> impl Iterator<Item = Cells<'_>> {
    let (mut reader, mut record, mut number) =
        (reader(text, delimiter), csv::StringRecord::new(), 0);
    std::iter::from_fn(move || {
        loop {
            let start = reader.position().byte() as usize;
            let is_read = reader.read_record(&mut record);
            is_read.expect("valid text has no fault that a flexible reader finds").then_some(())?;
            let end = reader.position().byte() as usize;
            number += 1 + empty_lines_at(text, start);
            let filled = record.iter().enumerate().filter(|(_, it)| !visible(it).trim().is_empty());
            let Some((last, _)) = filled.last() else { continue };
            let filled = record.iter().take(last.min(MAX_COLUMNS) + 1).map(|it| it.trim().into());
            let has_open_quote = end == text.len() && takes_in_more(&text[start..], delimiter);
            let (filled, text) = (filled.collect(), &text[start..end]);
            return Some(Cells { number, filled, width: record.len(), text, has_open_quote });
        }
    })
}

/// The reader itself closes a quote at the end of the file, and tells nobody.
fn takes_in_more(last_row: &str, delimiter: u8) -> bool {
    reader(&format!("{last_row}\nmore"), delimiter).into_records().count() == 1
}

/// The reader passes over them, and a spreadsheet counts them.
fn empty_lines_at(text: &str, start: usize) -> usize {
    let (before, rest) = text.split_at(start);
    let rest = rest.strip_prefix('\n').filter(|_| before.ends_with('\r')).unwrap_or(rest);
    let gap = &rest[..rest.len() - rest.trim_start_matches(['\r', '\n']).len()];
    gap.replace("\r\n", "\n").len()
}
