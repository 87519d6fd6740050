//! A statement for a spreadsheet.

use tallyfern_wire::currency::{Currency, shown};

use super::{Statement, StatementLine, Subtotal};
use crate::records::text::quoted;

/// Without it, Excel reads the file in the system's code page.
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Its quotes are part of the cell, so it is never a number, a date or a formula. A spreadsheet that
/// splits at semicolons must find none of those either.
fn text_cell(text: &str) -> String {
    if text.is_empty() { String::new() } else { quoted(text).replace(';', ";'") }
}

impl Statement {
    /// Totals have columns of their own, so that each column can be added up.
    pub fn to_csv(&self, currency: Option<&Currency>) -> String {
        let number = |amount: i64| {
            let digits = shown(amount.unsigned_abs(), currency).replace(',', "");
            format!(
                "{}{}",
                if amount < 0 { "-" } else { "" },
                digits.split(' ').next().unwrap_or("")
            )
        };
        let mut sheet = csv::Writer::from_writer(Vec::from(BYTE_ORDER_MARK));
        let mut write = |names: [&str; 3], amounts: [String; 6], texts: [String; 9]| {
            let cells = names.into_iter().chain(amounts.iter().chain(&texts).map(String::as_str));
            sheet.write_record(cells).expect("memory takes any row");
        };
        let unit = currency.map(|it| format!(" ({})", it.code())).unwrap_or_default();
        let amounts = ["amount", "fee", "balance", "day_in", "day_out", "day_fees"];
        let texts = ["id", "reference", "sold", "party", "order", "memo", "key", "batch", "name"];
        write(
            ["time", "kind", "status"],
            amounts.map(|it| format!("{it}{unit}")),
            texts.map(Into::into),
        );

        let mut row = |names: [&str; 3], amounts: [Option<i64>; 6], texts| {
            write(names, amounts.map(|it| it.map(number).unwrap_or_default()), texts)
        };
        let only = |balance| [None, None, Some(balance), None, None, None];
        row([&self.total.first_day, "opening", ""], only(self.total.opening), Default::default());
        for (day, lines) in self.by_day() {
            for line @ &StatementLine { amount, fee, balance, .. } in lines {
                let kind = if line.is_revision { "revision" } else { "line" };
                let [id, reference, sold, party, order] =
                    [&line.id, &line.reference, &line.sold, &line.party, &line.order]
                        .map(|it| it.clone().unwrap_or_default());
                let amounts = [Some(amount), Some(fee), Some(balance), None, None, None];
                let [id, party, order, memo] =
                    [&id, &party, &order, &line.memo].map(|it| text_cell(it));
                let [key, batch, name] = [&line.key, &line.batch, &line.name]
                    .map(|it| text_cell(it.as_deref().unwrap_or_default()));
                row(
                    [&line.time, kind, &line.status],
                    amounts,
                    [id, reference, sold, party, order, memo, key, batch, name],
                );
            }
            let &Subtotal { money_in, money_out, fees, closing, .. } = day;
            let amounts = [None, None, Some(closing), Some(money_in), Some(money_out), Some(fees)];
            row([&day.last_day, "day", ""], amounts, Default::default());
        }
        row([&self.total.last_day, "closing", ""], only(self.total.closing), Default::default());
        if let Some(warning) = self.warning() {
            let mut texts: [String; 9] = Default::default();
            texts[5] = warning;
            row([&self.total.last_day, "warning", ""], [None; 6], texts);
        }
        String::from_utf8(sheet.into_inner().expect("memory takes it all"))
            .expect("its cells are text")
    }
}
