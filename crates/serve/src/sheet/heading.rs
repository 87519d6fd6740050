//! The row that names a file's columns.

use super::MAX_COLUMNS;
use super::table::Cells;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Column {
    Invoice,
    /// It names the payees only if no column has invoices.
    Number,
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
            ["number"]
            | ["phone" | "telephone" | "tel" | "mobile" | "msisdn" | "till"]
            | ["phone" | "telephone" | "tel" | "mobile" | "till", "no" | "number"] => Self::Number,
            ["amount"] | ["amount", _] | ["amount", "in", _] => Self::Amount,
            ["unit" | "currency"] => Self::Unit,
            ["memo"] => Self::Memo,
            ["name"] => Self::Name,
            _ => return None,
        })
    }
}

/// What a column's cells are like.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Content {
    Text,
    /// Such as a month's days or hours.
    Count {
        most: u16,
    },
    /// Sums of money, or numbers that name something.
    Figures,
    PhoneNumbers,
    Unknown,
}

impl Content {
    fn under(heading: &str) -> Self {
        if matches!(&*words(heading).join(" "), "phone" | "phone no" | "phone number") {
            return Self::PhoneNumbers;
        }
        let of_word = |word: &String| match word.as_str() {
            "name" | "surname" | "memo" | "note" | "notes" | "comment" | "comments" | "remarks"
            | "description" | "details" | "reason" | "department" | "role" => Some((0, Self::Text)),
            "gross" | "net" | "basic" | "rate" | "pay" | "wage" | "salary" | "bonus" | "tax"
            | "advance" | "deductions" | "allowance" | "overtime" | "balance" | "id" | "no"
            | "number" | "phone" => Some((1, Self::Figures)),
            "days" => Some((2, Self::Count { most: 31 })),
            "hours" | "hrs" | "shifts" | "trips" | "rides" | "deliveries" | "week" | "quantity"
            | "qty" | "count" => Some((3, Self::Count { most: 744 })),
            "year" => Some((4, Self::Figures)),
            _ => None,
        };
        // "Rate per day" is a sum, and "days this week" are days.
        let first = words(heading).iter().filter_map(of_word).min_by_key(|&(rank, _)| rank);
        first.map_or(Self::Unknown, |(_, content)| content)
    }

    pub fn is_figures(&self) -> bool {
        matches!(self, Self::Count { .. } | Self::Figures | Self::PhoneNumbers)
    }
}

/// Where each column is. Any others are passed over.
pub struct Heading {
    /// Each cell has an invoice, a request or a number.
    pub invoice: usize,
    pub amount: usize,
    pub unit: Option<usize>,
    pub memo: Option<usize>,
    pub name: Option<usize>,
    /// As in "amount (KES)".
    pub named_unit: Option<String>,
    /// Up to the last column that has a name.
    pub contents: Vec<Content>,
    /// With any empty cells at the end.
    pub width: usize,
}

impl Heading {
    /// 0 unless one names the payees. A title may well have a phone number.
    pub fn known_columns(cells: &[String]) -> usize {
        let known: Vec<_> = cells.iter().filter_map(|cell| Column::of(cell)).collect();
        let has = |column| known.contains(&column);
        if has(Column::Invoice) || has(Column::Number) && has(Column::Amount) {
            known.len()
        } else {
            0
        }
    }

    /// The error continues "the heading".
    pub fn read(row: &Cells) -> Result<Self, String> {
        let cells = row.filled();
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
        let payee =
            find(Column::Invoice)?.map_or_else(|| find(Column::Number), |at| Ok(Some(at)))?;
        Ok(Self {
            invoice: payee.ok_or("has no column \"invoice\"")?,
            amount,
            unit: find(Column::Unit)?,
            memo: find(Column::Memo)?,
            name: find(Column::Name)?,
            named_unit: words(&cells[amount]).into_iter().skip(1).next_back(),
            contents: cells.iter().map(|it| Content::under(it)).collect(),
            width: row.width(),
        })
    }
}
