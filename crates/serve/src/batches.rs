//! Many payments under one key: all are checked before any is made.
//!
//! A row's id follows from the batch's key and the row's payee, and not from its place. So a file
//! that was sorted anew pays nobody twice, even from a restored wallet that has lost its office.

mod doubts;
mod listing;
mod pass;
mod rows;
mod sending;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{BatchId, Error, PaymentSummary, Phone, Store};
use tallyfern_wallet::{Expiry, Order, OrderId, PayError};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::currency::{Currency, shown};
use tallyfern_wire::number::Number;
use tallyfern_wire::{Amount, codec};
use utoipa::ToSchema;

pub use self::doubts::allow;
pub use self::listing::{Batches, Summary, list};
pub use self::rows::{Row, recall_payees};
use self::sending::Next;
pub use self::waiting::Waiting;
use crate::office::Record;
use crate::payments::{Names, Status};
use crate::refusal::Code;
use crate::tokens::Token;
use crate::vouchers::Voucher;
use crate::{Key, Office, Refusal, Time, Units};

/// Of a batch that goes in parts.
pub const MAX_ROWS: usize = 65_536;
const MAX_NAME_BYTES: usize = 200;
/// How often a row can be sent. Each time has the next id.
const SENDINGS: u64 = 8;

#[derive(Clone, Copy)]
pub struct Wishes {
    pub expiry: Expiry,
    /// Also pay the rows that were refunded or rejected.
    pub resend: bool,
    /// Only check it.
    pub dry_run: bool,
    /// The relay has just said what the wallet has paid within the last day.
    pub is_pass_fresh: bool,
    /// The caller stays to [feed in](Waiting) the rows that have no place yet. Otherwise they refuse
    /// the batch, as nobody would send them.
    pub in_parts: bool,
}

pub struct Put {
    /// As it stood before.
    pub before: Batch,
    /// How many rows were due.
    pub due: usize,
    /// Those of them that are not queued yet.
    pub waiting: Waiting,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    /// 0.8.0 kept it only with each row's payment.
    #[serde(default)]
    key: Option<Key>,
    expiry: Expiry,
    rows: Vec<KeptRow>,
}

impl Record for Kept {
    const KIND: &'static str = "batch";
}

#[derive(Clone, Serialize, Deserialize)]
struct KeptRow {
    first_id: u64,
    number: usize,
    name: String,
    amount: Units,
    memo: String,
    /// As quoted.
    fee: Units,
    /// Why it could not be sent, when the batch was last put.
    #[serde(default)]
    obstacle: Option<String>,
    /// Its payee's number, and the payment key of the wallet that had it. 0.9.0 kept neither.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    payee: Option<(Number, DhPublic)>,
}

#[derive(Serialize, ToSchema)]
pub struct Batch {
    pub key: Key,
    /// What the payees get, if every row is paid.
    pub amount: Units,
    pub fee: Units,
    /// How many rows have each status.
    pub counts: BTreeMap<String, usize>,
    pub rows: Vec<RowReport>,
}

#[derive(Serialize, ToSchema)]
pub struct RowReport {
    /// From 1.
    pub row: usize,
    pub name: String,
    pub amount: Units,
    pub fee: Units,
    /// Of its latest sending.
    pub status: Status,
    pub reference: Option<String>,
    /// Why it was rejected, or what it waits for.
    pub reason: Option<String>,
    /// Why a repeat passes over it, though it is unsent or its money is back.
    pub obstacle: Option<String>,
    #[serde(skip)]
    id: Option<u64>,
    #[serde(skip)]
    sent: Option<Time>,
}

impl RowReport {
    /// A row with no `latest` sending has the status `otherwise`.
    fn of(row: &KeptRow, latest: Option<PaymentSummary>, otherwise: Status) -> Self {
        Self {
            row: row.number,
            name: row.name.clone(),
            amount: row.amount,
            fee: latest.as_ref().map_or(row.fee, |it| Units(it.fee)),
            status: latest.as_ref().map_or(otherwise, |it| it.status.into()),
            reference: latest.as_ref().map(|it| it.hash.reference().to_string()),
            id: latest.as_ref().and_then(|it| it.id),
            sent: latest.as_ref().map(|it| Time::from_unix_ms(it.created_ms)),
            obstacle: row.obstacle.clone(),
            reason: latest.and_then(|it| it.reason),
        }
    }
}

impl Batch {
    fn of(key: Key, rows: Vec<RowReport>) -> Self {
        let mut counts = BTreeMap::new();
        rows.iter().for_each(|row| *counts.entry(row.status.name()).or_default() += 1);
        let (amount, fee) =
            (rows.iter().map(|it| it.amount).sum(), rows.iter().map(|it| it.fee).sum());
        Self { key, amount, fee, counts, rows }
    }

    /// The wallet's ids of the rows that are still in its outbox.
    pub fn queued(&self) -> BTreeSet<u64> {
        self.rows.iter().filter(|it| it.status == Status::Queued).filter_map(|it| it.id).collect()
    }
}

impl Kept {
    fn id(&self, office: &Office, key: &Key) -> BatchId {
        let rows = codec::encode(&BTreeSet::from_iter(self.rows.iter().map(KeptRow::terms)));
        let key = key.as_ref();
        BatchId {
            key: office.id("batch key", &[key]),
            rows: office.id("batch rows", &[key, &rows]),
        }
    }

    fn report(&self, store: &Store, key: Key, is_unrecorded: bool) -> Result<Batch, Refusal> {
        let is_past = store.past_ids()?.finder();
        let report = |row: &KeptRow| {
            let ids = row.first_id..=row.first_id + (SENDINGS - 1);
            let latest = store.last_order(ids.clone())?.map(PaymentSummary::from);
            let forgotten = ids.rev().find(|id| is_past(OrderId::Payment(*id)));
            let latest = latest.filter(|it| it.id >= forgotten);
            let absent = if forgotten.is_some() { Status::Elsewhere } else { Status::Unsent };
            Ok(RowReport::of(row, latest, absent))
        };
        let mut rows = self.rows.iter().map(report).collect::<Result<Vec<_>, Refusal>>()?;
        doubts::mark_unknown(store, self, &mut rows, is_unrecorded)?;
        Ok(Batch::of(key, rows))
    }

    fn check_is_repeated_by(&self, new: &Self, wishes: Wishes) -> Result<(), Refusal> {
        let taken = |cause: &str| {
            Refusal::new(Code::KeyTaken, format!("this key was used before, {cause}"))
        };
        let names = BTreeMap::from_iter(self.rows.iter().map(|it| (it.terms(), &it.name)));
        let check = |row: &KeptRow| {
            let verdict = match names.get(&row.terms()) {
                Some(name) if **name == row.name => Ok(()),
                Some(_) => Err(taken("with another name in this row")),
                None => Err(taken("for a batch with no row of this payee, amount and memo")),
            };
            (row.number, verdict)
        };
        Refusal::unless_any(new.rows.iter().map(check))?;
        if new.rows.len() != self.rows.len() {
            return Err(taken(&format!("for a batch of {} rows", self.rows.len())));
        }
        let is_same = wishes.resend || new.expiry == self.expiry;
        is_same.then_some(()).ok_or_else(|| taken("with another time to collect"))
    }
}

impl KeptRow {
    fn terms(&self) -> (u64, u64, String) {
        (self.first_id, self.amount.0, self.memo.clone())
    }
}

fn first_id(office: &Office, key: &Key, payee: &[u8; 32], rank: u64) -> u64 {
    let id = office.id("batch", &[key.as_ref(), payee, &rank.to_le_bytes()]);
    id - id % SENDINGS
}

/// A payee's rows are told apart by their order of amount, memo and bill.
fn first_ids(office: &Office, key: &Key, rows: &[Row]) -> Vec<Result<u64, Refusal>> {
    let payee = |row: &Row| row.terms.invoice.payee.payment_key.0;
    let mut sorted: Vec<_> =
        rows.iter().enumerate().filter(|it| it.1.kept_id().is_none()).collect();
    sorted.sort_by_key(|(_, row)| (payee(row), row.purpose()));
    let mut ids = Vec::from_iter(rows.iter().map(|it| Ok(it.kept_id().unwrap_or(0))));
    for of_payee in sorted.chunk_by(|a, b| payee(a.1) == payee(b.1)) {
        let (mut before, mut bills) = (None::<&Row>, BTreeMap::new());
        for (rank, &(at, row)) in (0_u64..).zip(of_payee) {
            let is_twin = |it: &&Row| it.purpose() == row.purpose();
            let rival =
                row.terms.invoice.bill().and_then(|bill| bills.insert(bill.identity(), row.number));
            ids[at] = match (rival, before.replace(row).filter(is_twin)) {
                (None, None) => Ok(first_id(office, key, &payee(row), rank)),
                (Some(rival), _) => Err(Refusal::invalid(format!(
                    "row {rival} is for the same order, which can be paid only once"
                ))),
                (None, Some(twin)) => Err(Refusal::invalid(format!(
                    "row {} has the same payee, amount and memo. If both are meant, make their \
                     memos differ",
                    twin.number
                ))),
            };
        }
    }
    ids
}

fn check(
    office: &Office,
    phone: &Phone,
    key: &Key,
    rows: &[Row],
    expiry: Expiry,
) -> Result<Kept, Refusal> {
    check_size(rows.len(), MAX_ROWS)?;
    let keep = |row: &Row, first_id| {
        let (Row { number, name, terms, .. }, payee) = (row.clone(), row.payee());
        let order = terms.order(first_id, expiry);
        phone.wallet().check_terms(&order).map_err(Error::from)?;
        if name.len() > MAX_NAME_BYTES {
            return Err(Refusal::invalid(format!("the name is over {MAX_NAME_BYTES} bytes")));
        }
        let (amount, fee) = (Units(order.amount), Units(phone.wallet().fee(order.amount)));
        Ok(KeptRow { first_id, number, name, amount, memo: order.memo, fee, obstacle: None, payee })
    };
    let rows = rows.iter().zip(first_ids(office, key, rows));
    let rows = rows.map(|(row, id)| (row.number, id.and_then(|id| keep(row, id))));
    Ok(Kept { key: Some(key.clone()), expiry, rows: Refusal::unless_any(rows)? })
}

pub(crate) fn check_size(rows: usize, most: usize) -> Result<(), Refusal> {
    let refusal = || Refusal::invalid(format!("a batch has from 1 to {most} rows"));
    (1..=most).contains(&rows).then_some(()).ok_or_else(refusal)
}

/// Queues the rows that have not been sent. A new batch is taken whole or refused. After that, a row
/// that cannot be sent gets an obstacle, and holds up no other.
pub fn put(
    office: &Office,
    phone: &mut Phone,
    token: &Token,
    key: &Key,
    mut rows: Vec<Row>,
    wishes: Wishes,
) -> Result<Put, Refusal> {
    let known = office.get::<Kept>(key)?;
    if let Some(known) = &known {
        rows::know_moved_rows((office, phone.store()), (key, known), &mut rows)?;
    }
    let mut kept = check(office, phone, key, &rows, wishes.expiry)?;
    let id = kept.id(office, key);
    if let Some(known) = &known {
        known.check_is_repeated_by(&kept, wishes)?;
        kept.expiry = known.expiry;
    }
    let is_same = phone.store().is_same_batch(id)?;
    if is_same == Some(false) {
        return Err(doubts::other_batch(&kept.report(phone.store(), key.clone(), false)?));
    }
    let is_unrecorded = known.is_none() && is_same.is_none();
    let mut before = kept.report(phone.store(), key.clone(), is_unrecorded)?;
    let voucher = |row: &KeptRow| Voucher {
        names: Names::of_row(key.clone(), row.name.clone()),
        expiry: Some(wishes.expiry),
        total: row.amount.0.saturating_add(row.fee.0),
        is_the_rest: None,
    };
    let next_sending = |row: &Row, kept: &mut KeptRow, report: &mut RowReport| {
        let order = match sending::next(phone, (row, kept.first_id), report, wishes)? {
            Next::Nothing => None,
            Next::Barred(refusal) if is_unrecorded && !report.status.has_failed() => {
                return Err(refusal);
            }
            Next::Barred(refusal) => {
                kept.obstacle = Some(refusal.to_string());
                None
            }
            Next::Order(order) => Some((*order, voucher(kept))),
        };
        report.obstacle.clone_from(&kept.obstacle);
        order.iter().try_for_each(|(_, it)| token.check_payment(it.total)).map(|()| order)
    };
    let all = rows.iter().zip(&mut kept.rows).zip(&mut before.rows);
    let due = all.map(|((row, kept), report)| (row.number, next_sending(row, kept, report)));
    let (orders, vouchers): (Vec<Order>, Vec<Voucher>) =
        Refusal::unless_any(due)?.into_iter().flatten().unzip();
    doubts::check((office, phone), (&kept, &before), &orders, wishes)?;
    match phone.check_rows(&orders) {
        Err(Error::Pay(PayError::TooMany)) if wishes.in_parts => {}
        checked => checked?,
    }
    // A row that was taken before waits for the day's limit.
    let is_new = |order: &Order| is_unrecorded || !order.id.is_multiple_of(SENDINGS);
    pass::check(phone.wallet(), &orders, is_new, wishes.is_pass_fresh)?;
    let (due, now) = (orders.len(), token.catch_up(office, phone)?);
    if wishes.dry_run {
        let total: Units = vouchers.iter().map(|it| Units(it.total)).sum();
        token.check_charge(office, total.0, now)?;
        return Ok(Put { before, due, waiting: Waiting::new(id, orders) });
    }
    office.transact(|| {
        for (row, report) in kept.rows.iter().zip(&before.rows) {
            if let Some((id, sent)) = report.id.zip(report.sent) {
                voucher(row).put_if_lost(office, token, id, sent, now)?;
            }
        }
        let charges = orders
            .iter()
            .zip(vouchers)
            .map(|(order, it)| it.put(office, token, order.id, now).map(Units));
        token.charge(office, charges.sum::<Result<Units, _>>()?.0, now)?;
        office.put(key, &kept)
    })?;
    let mut waiting = Waiting::new(id, orders);
    waiting.feed(phone)?;
    Ok(Put { before, due, waiting })
}

pub fn get(office: &Office, store: &Store, key: &Key) -> Result<Batch, Refusal> {
    let unknown = "batch in the office. If that was lost, put the batch again under the same key to \
        see what was paid";
    let kept: Kept = office.get(key)?.ok_or_else(|| Refusal::not_found(unknown))?;
    kept.report(store, key.clone(), false)
}

/// Whether the wallet's payment with this id is a batch's row.
pub fn is_row(office: &Office, id: u64) -> Result<bool, Refusal> {
    Ok(Voucher::get(office, id)?.is_some_and(|it| it.names.is_of_row()))
}

/// Whether the rows add up to what their author says.
pub fn check_total(
    rows: &[Row],
    total: Amount,
    currency: Option<&Currency>,
) -> Result<(), Refusal> {
    let Units(sum) = rows.iter().map(|row| Units(row.terms.amount)).sum();
    let [found, said] = [sum, total].map(|it| shown(it, currency));
    let cause = format!("nothing was paid, as the rows add up to {found}, and the total is {said}");
    if sum == total { Ok(()) } else { Err(Refusal::invalid(cause)) }
}
