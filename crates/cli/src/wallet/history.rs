//! The lines of `history`.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tallyfern_wallet::phone::text::quoted;
use tallyfern_wallet::phone::{HistoryLine, PaymentSummary, SaleDetails};
use tallyfern_wire::currency::{Currency, shown};
use tallyfern_wire::name::KnownName;
use tallyfern_wire::sale::OrderName;
use tallyfern_wire::{Amount, PaymentHash};

use super::line::{Id, Line};

/// The end of the year 9999, past which a date cannot be printed.
const LAST_DATE_MS: u64 = 253_402_300_799_000;

/// A sale that was collected sooner is shown with one time.
const SAME_TIME_MS: u64 = 60_000;

/// Of the columns of amounts and of fees.
fn widths(currency: Option<&Currency>) -> [usize; 2] {
    [13, 7].map(|digits| digits + currency.map_or(0, |it| 1 + it.code().len()))
}

pub fn heading(currency: Option<&Currency>) -> String {
    let [wide, narrow] = widths(currency);
    format!(
        "time                  status           {:>wide$}  {:>narrow$}  {:>wide$}  id            reference            memo",
        "amount", "fee", "change"
    )
}

#[derive(Serialize)]
pub struct Row {
    number: u64,
    time: String,
    direction: &'static str,
    status: String,
    amount: Amount,
    fee: Amount,
    change: i64,
    id: Option<Id>,
    #[serde(flatten)]
    details: Details,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Details {
    Payment {
        hash: PaymentHash,
        reference: String,
        memo: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
        #[serde(flatten)]
        sale: Box<Sale>,
    },
    Transfer {
        address: Option<String>,
    },
}

#[derive(Serialize)]
struct Sale {
    sold: String,
    party: Option<String>,
    party_name: Option<KnownName>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payee_number: Option<String>,
    order: Option<OrderName>,
    refund_of: Option<String>,
    part_of: Option<String>,
    #[serde(skip)]
    in_words: String,
}

impl Sale {
    fn of(sale: SaleDetails, created_ms: u64, is_in: bool) -> Self {
        let sold = time(sale.sold_ms);
        let words = [
            sale.party().map(|it| format!("  {} {it}", if is_in { "from" } else { "to" })),
            sale.payee_number.map(|it| format!("  {it}")),
            sale.order.as_ref().map(|it| format!("  order {it}")),
            sale.refund_of.map(|it| format!("  refund of {it}")),
            sale.part_of.map(|it| format!("  note of sale {it}")),
            (created_ms - sale.sold_ms >= SAME_TIME_MS).then(|| format!("  sold {sold}")),
        ];
        let (in_words, refund_of) =
            (words.into_iter().flatten().collect(), sale.refund_of.map(|it| it.to_string()));
        Self {
            sold,
            party: sale.wallet,
            party_name: sale.name,
            payee_number: sale.payee_number.map(|it| it.to_string()),
            order: sale.order,
            refund_of,
            part_of: sale.part_of.map(|it| it.to_string()),
            in_words,
        }
    }
}

pub fn time(unix_ms: u64) -> String {
    let moment = UNIX_EPOCH + Duration::from_millis(unix_ms.min(LAST_DATE_MS));
    humantime::format_rfc3339_seconds(moment).to_string()
}

fn direction(is_in: bool) -> &'static str {
    if is_in { "in" } else { "out" }
}

impl From<PaymentSummary> for Row {
    fn from(payment: PaymentSummary) -> Self {
        let PaymentSummary { number, id, hash, amount, fee, change, memo, reason, sale, .. } =
            payment;
        let sale = Box::new(Sale::of(sale, payment.created_ms, id.is_none()));
        Self {
            number,
            time: time(payment.created_ms),
            direction: direction(id.is_none()),
            status: payment.status.name(),
            amount,
            fee,
            change,
            id: id.map(Id),
            details: Details::Payment {
                hash,
                reference: hash.reference().to_string(),
                memo,
                reason,
                sale,
            },
        }
    }
}

impl From<HistoryLine> for Line {
    fn from(line: HistoryLine) -> Self {
        let (number, change) = (line.number(), line.change());
        match line {
            HistoryLine::Payment(entry) => Self::Payment(PaymentSummary::from(entry).into()),
            HistoryLine::Transfer { created_ms, transfer } => Self::Transfer(Row {
                number,
                time: time(created_ms),
                direction: direction(transfer.amount > 0),
                status: transfer.status.name(),
                amount: transfer.amount.unsigned_abs(),
                fee: transfer.fee,
                change,
                id: transfer.id.map(Id),
                details: Details::Transfer { address: transfer.address().map(|it| it.to_string()) },
            }),
        }
    }
}

fn signed(is_in: bool, amount: Amount, currency: Option<&Currency>) -> String {
    match amount {
        0 => "0".into(),
        _ => format!("{}{}", if is_in { '+' } else { '-' }, shown(amount, currency)),
    }
}

impl Row {
    pub fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { time, status, .. } = self;
        let amount = signed(self.direction == "in", self.amount, currency);
        let change = signed(self.change > 0, self.change.unsigned_abs(), currency);
        let fee = if self.fee > 0 { shown(self.fee, currency) } else { String::new() };
        let id = self.id.map(|id| id.to_string()).unwrap_or_default();
        let details = match &self.details {
            Details::Payment { reference, memo, reason, sale, .. } => {
                let memo =
                    if memo.is_empty() { String::new() } else { format!("  {}", quoted(memo)) };
                let reason = reason.as_ref().map(|reason| format!("\n{:22}{reason}", ""));
                format!("{reference}{memo}{}{}", sale.in_words, reason.unwrap_or_default())
            }
            Details::Transfer { address } => address.clone().unwrap_or_default(),
        };
        let [wide, narrow] = widths(currency);
        let row = format!(
            "{time}  {status:<15}  {amount:>wide$}  {fee:>narrow$}  {change:>wide$}  {id:<12}  {details}"
        );
        f.write_str(row.trim_end())
    }
}
