//! What a period's lines have made of the balance, day by day.

mod period;
mod sheet;
#[cfg(test)]
mod tests;

use serde::Serialize;

pub use self::period::{Period, PeriodError};
use super::store::Career;
use super::{Error, HistoryLine, PaymentSummary, Store, TransferStatus};
use crate::records::revision::Worth;

/// A balance here is [`super::Holdings::total`]. Once a day is over, its figures never change.
#[derive(Clone, Debug, Serialize)]
pub struct Statement {
    pub zone: String,
    pub total: Subtotal,
    /// Those that have lines.
    pub days: Vec<Subtotal>,
    /// Oldest first.
    pub lines: Vec<StatementLine>,
    /// Lines that a clock has dated after the period, though they may belong to it. They are in no
    /// sum. A sync checks the clock.
    pub unplaced: Vec<StatementLine>,
}

/// `closing` is `opening + money_in - money_out - fees`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Subtotal {
    pub first_day: String,
    pub last_day: String,
    pub opening: i64,
    pub money_in: i64,
    pub money_out: i64,
    pub fees: i64,
    pub closing: i64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct StatementLine {
    /// When the balance changed, as in RFC 3339.
    pub time: String,
    /// Of its line in the history.
    pub number: u64,
    /// It changes a line of an earlier day, as a refund does.
    pub is_revision: bool,
    pub status: String,
    /// Negative for money that went out.
    pub amount: i64,
    /// Negative for one that came back.
    pub fee: i64,
    /// After this line.
    pub balance: i64,
    pub id: Option<String>,
    pub reference: Option<String>,
    /// When a payment was made, by its payer's clock.
    pub sold: Option<String>,
    /// The name that the other side gave.
    pub party: Option<String>,
    pub order: Option<String>,
    pub memo: String,
    /// A firm's own key for it. Only its office has this and the next two.
    pub key: Option<String>,
    pub batch: Option<String>,
    /// Of its row in that batch.
    pub name: Option<String>,
}

impl StatementLine {
    fn of(line: Option<HistoryLine>, period: &Period) -> Self {
        match line {
            Some(HistoryLine::Payment(entry)) => {
                let PaymentSummary { id, hash, memo, sale, .. } = entry.into();
                Self {
                    id: id.map(|it| it.to_string()),
                    reference: Some(hash.reference().to_string()),
                    sold: Some(period.time_of(sale.sold_ms)),
                    party: sale.name.map(|it| it.name.to_string()),
                    order: sale.order.map(|it| it.to_string()),
                    memo,
                    ..Self::default()
                }
            }
            Some(HistoryLine::Transfer { transfer, .. }) => {
                Self { id: transfer.id.map(|it| it.to_string()), ..Self::default() }
            }
            None => Self::default(),
        }
    }

    pub fn day(&self) -> &str {
        self.time.split('T').next().unwrap_or_default()
    }

    pub fn change(&self) -> i64 {
        self.amount - self.fee
    }
}

impl Subtotal {
    fn new([first_day, last_day]: [String; 2], opening: i64, lines: &[StatementLine]) -> Self {
        let sum = |part: fn(&StatementLine) -> i64| lines.iter().map(part).sum();
        Self {
            first_day,
            last_day,
            opening,
            money_in: sum(|it| it.amount.max(0)),
            money_out: sum(|it| -it.amount.min(0)),
            fees: sum(|it| it.fee),
            closing: opening + sum(StatementLine::change),
        }
    }
}

/// One for the day on which it began, and one for each later day that changed it. Each has its Unix time.
fn daily_lines(
    number: u64,
    Career { line, worths }: Career,
    period: &Period,
) -> Vec<(u64, StatementLine)> {
    let (is_listed, common) = (line.is_some(), StatementLine::of(line, period));
    let (mut lines, mut before) = (Vec::new(), &Worth::default());
    let hidden = worths.iter().take_while(|it| !it.1.is_shown()).count();
    for day in worths[hidden..].chunk_by(|a, b| period.day_of(a.0) == period.day_of(b.0)) {
        let ((at_ms, _), (_, after)) = (&day[0], &day[day.len() - 1]);
        let fee = after.fee.cast_signed() - before.fee.cast_signed();
        let (amount, is_revision) = (after.change - before.change + fee, !lines.is_empty());
        if (amount, fee) != (0, 0) || (is_listed && !is_revision) {
            let status = if after.is_shown() { after } else { before }.status.clone();
            let time = period.time_of(*at_ms);
            let line =
                StatementLine { time, number, is_revision, status, amount, fee, ..common.clone() };
            lines.push((*at_ms, line));
        }
        before = after;
    }
    lines
}

impl Store {
    /// It counts back from the present balance, so it reads no line from before the period, and few
    /// from after it.
    pub fn statement(&self, period: &Period) -> Result<Statement, Error> {
        let (start_ms, days @ [_, last_day]) = (period.start_ms(), period.days());
        let is_over = period.is_surely_over(self.unchecked_since_ms()?);
        let end_ms = if is_over { period.end_ms() } else { u64::MAX };
        let (total, careers, later) = self.careers_since(start_ms..end_ms)?;
        let all = careers.into_iter().flat_map(|(number, it)| daily_lines(number, it, period));
        let mut all = Vec::from_iter(all.filter(|(at_ms, _)| *at_ms >= start_ms));
        all.sort_by_key(|(at_ms, _)| *at_ms);
        let opening =
            total.cast_signed() - later.change - all.iter().map(|(_, it)| it.change()).sum::<i64>();
        if let Some((at_ms, first)) = all.first()
            && period.day_of(*at_ms) > last_day
            && later.first_ms.is_none_or(|it| *at_ms <= it)
            && (opening, &first.status) == (0, &TransferStatus::BroughtForward.name())
            && self.account()?.parts.diary.transfers.has_let_go()
        {
            return Err(Error::BeforeHistory(first.day().into()));
        }

        let within = all.partition_point(|(at_ms, _)| period.day_of(*at_ms) <= last_day);
        if is_over {
            all.truncate(within);
        }
        let mut lines = Vec::from_iter(all.into_iter().scan(opening, |balance, (_, line)| {
            *balance += line.change();
            Some(StatementLine { balance: *balance, ..line })
        }));
        let unplaced = lines.split_off(within);
        let of_day = |lines: &[StatementLine]| {
            let first = &lines[0];
            Subtotal::new(
                [first.day(); 2].map(str::to_owned),
                first.balance - first.change(),
                lines,
            )
        };
        Ok(Statement {
            zone: period.zone_name(),
            total: Subtotal::new(days.map(|it| it.to_string()), opening, &lines),
            days: lines.chunk_by(|a, b| a.day() == b.day()).map(of_day).collect(),
            lines,
            unplaced,
        })
    }
}

impl Statement {
    /// What a reader must be told if there are [`Self::unplaced`] lines.
    pub fn warning(&self) -> Option<String> {
        let (first, last) = self.unplaced.first().zip(self.unplaced.last())?;
        Some(format!(
            "This statement may be incomplete. An unchecked clock has dated {} more of the wallet's \
             lines from {} to {}, and they may belong here. Sync, and ask again.",
            self.unplaced.len(),
            first.day(),
            last.day()
        ))
    }

    /// Each day that has lines.
    pub fn by_day(&self) -> impl Iterator<Item = (&Subtotal, &[StatementLine])> {
        self.days.iter().zip(self.lines.chunk_by(|a, b| a.day() == b.day()))
    }
}
