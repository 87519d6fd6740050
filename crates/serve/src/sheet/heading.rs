//! The row that names a file's columns.

use super::MAX_COLUMNS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Column {
    Invoice,
    Amount,
    Unit,
    Memo,
    Name,
}

/// In lower case, and without what stands between them.
pub fn words(cell: &str) -> Vec<String> {
    let words = cell.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
    words.map(str::to_lowercase).collect()
}

impl Column {
    fn of(cell: &str) -> Option<Self> {
        let words = words(cell);
        Some(match words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
            ["invoice" | "request"] => Self::Invoice,
            ["amount"] | ["amount", _] | ["amount", "in", _] => Self::Amount,
            ["unit" | "currency"] => Self::Unit,
            ["memo"] => Self::Memo,
            ["name"] => Self::Name,
            _ => return None,
        })
    }
}

/// Where each column is. Any others are passed over.
pub struct Heading {
    pub invoice: usize,
    pub amount: usize,
    pub unit: Option<usize>,
    pub memo: Option<usize>,
    pub name: Option<usize>,
    /// As in "amount (KES)".
    pub named_unit: Option<String>,
    pub width: usize,
}

impl Heading {
    /// 0 unless one is the invoice's.
    pub fn known_columns(cells: &[String]) -> usize {
        let known: Vec<_> = cells.iter().filter_map(|cell| Column::of(cell)).collect();
        if known.contains(&Column::Invoice) { known.len() } else { 0 }
    }

    /// The error continues "the heading".
    pub fn read(cells: &[String]) -> Result<Self, String> {
        if cells.len() > MAX_COLUMNS {
            return Err(format!("has over {MAX_COLUMNS} columns"));
        }
        let find = |column: Column| {
            let mut places = (0..cells.len()).filter(|&at| Column::of(&cells[at]) == Some(column));
            match (places.next(), places.next()) {
                (place, None) => Ok(place),
                _ => Err(format!("has two columns for the {column:?}; rename one").to_lowercase()),
            }
        };
        let amount = find(Column::Amount)?.ok_or("has no column \"amount\"")?;
        Ok(Self {
            invoice: find(Column::Invoice)?.ok_or("has no column \"invoice\"")?,
            amount,
            unit: find(Column::Unit)?,
            memo: find(Column::Memo)?,
            name: find(Column::Name)?,
            named_unit: words(&cells[amount]).into_iter().skip(1).next_back(),
            width: cells.len(),
        })
    }
}
