//! Many payments under one key: all are checked before any is made.
//!
//! A row's id follows from the batch's key and the row's payee, and not from its place. So a file
//! that was sorted anew pays nobody twice, even from a restored wallet that has lost its office.

mod doubts;
mod listing;
mod pass;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{BatchId, Error, Payees, PaymentSummary, Phone, Store};
use tallyfern_wallet::{Expiry, Order, OrderId, PayError};
use tallyfern_wire::currency::{Currency, shown};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::request::PaymentRequest;
use tallyfern_wire::sale::Bill;
use tallyfern_wire::{Amount, codec};
use utoipa::ToSchema;

pub use self::doubts::allow;
pub use self::listing::{Batches, Summary, list};
pub use self::waiting::Waiting;
use crate::office::Record;
use crate::payments::{Names, Status, Terms};
use crate::refusal::Code;
use crate::tokens::Token;
use crate::vouchers::Voucher;
use crate::{Key, Office, Refusal, Time, Units};

/// Of a batch that goes in parts.
pub const MAX_ROWS: usize = 65_536;
const MAX_NAME_BYTES: usize = 200;
/// How often a row can be sent. Each time has the next id.
const SENDINGS: u64 = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// What its author would call it: in a file, the spreadsheet's number for it.
    pub number: usize,
    pub name: String,
    pub terms: Terms,
}

impl Row {
    /// A slip in a number pays a stranger, so its row must have the name that is registered.
    pub(crate) fn request(
        payees: &Payees,
        to: &str,
        name: &str,
    ) -> Result<PaymentRequest, Refusal> {
        let request = payees.request(to, None)?;
        match request.invoice.listing() {
            Some(_) if name.trim().is_empty() => Err(Refusal::invalid(
                "a row with a number needs a name, which is checked against the registrar's",
            )),
            Some(_) => Ok(payees.request(to, Some(name))?),
            None => Ok(request),
        }
    }

    fn purpose(&self) -> (Amount, &str, Option<&Bill>) {
        (self.terms.amount, &self.terms.memo, self.terms.invoice.bill())
    }
}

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
    /// Why it could not be sent again, when the batch was last put.
    #[serde(default)]
    obstacle: Option<String>,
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
    /// Why it was rejected.
    pub reason: Option<String>,
    /// Why `resend` passes over it, though its money is back.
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

/// A payee's rows are told apart by their order of amount, memo and bill.
fn first_ids(office: &Office, key: &Key, rows: &[Row]) -> Vec<Result<u64, Refusal>> {
    let payee = |row: &Row| row.terms.invoice.payee.payment_key.0;
    let mut sorted: Vec<_> = rows.iter().enumerate().collect();
    sorted.sort_by_key(|(_, row)| (payee(row), row.purpose()));
    let mut ids = vec![Ok(0); rows.len()];
    for of_payee in sorted.chunk_by(|a, b| payee(a.1) == payee(b.1)) {
        let (mut before, mut bills) = (None::<&Row>, BTreeMap::new());
        for (rank, &(at, row)) in (0_u64..).zip(of_payee) {
            let is_twin = |it: &&Row| it.purpose() == row.purpose();
            let id = office.id("batch", &[key.as_ref(), &payee(row), &rank.to_le_bytes()]);
            let rival =
                row.terms.invoice.bill().and_then(|bill| bills.insert(bill.identity(), row.number));
            ids[at] = match (rival, before.replace(row).filter(is_twin)) {
                (None, None) => Ok(id - id % SENDINGS),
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
        let Row { number, name, terms } = row.clone();
        let order = terms.order(first_id, expiry);
        phone.wallet().check_terms(&order).map_err(Error::from)?;
        if name.len() > MAX_NAME_BYTES {
            return Err(Refusal::invalid(format!("the name is over {MAX_NAME_BYTES} bytes")));
        }
        let (amount, fee) = (Units(order.amount), Units(phone.wallet().fee(order.amount)));
        Ok(KeptRow { first_id, number, name, amount, memo: order.memo, fee, obstacle: None })
    };
    let rows = rows.iter().zip(first_ids(office, key, rows));
    let rows = rows.map(|(row, id)| (row.number, id.and_then(|id| keep(row, id))));
    Ok(Kept { key: Some(key.clone()), expiry, rows: Refusal::unless_any(rows)? })
}

pub(crate) fn check_size(rows: usize, most: usize) -> Result<(), Refusal> {
    let refusal = || Refusal::invalid(format!("a batch has from 1 to {most} rows"));
    (1..=most).contains(&rows).then_some(()).ok_or_else(refusal)
}

/// Why a row that has failed cannot be sent again. It must not hold up the others.
fn obstacle(
    phone: &Phone,
    row: &Row,
    report: &RowReport,
    Wishes { expiry, resend, .. }: Wishes,
) -> Result<Option<String>, Refusal> {
    let Some(latest) = report.id.filter(|_| report.status.has_failed()) else { return Ok(None) };
    if latest % SENDINGS == SENDINGS - 1 {
        return Ok(Some(format!("it has been sent {SENDINGS} times")));
    }
    if resend && row.terms.invoice == Invoice::unsigned(row.terms.invoice.payee) {
        let cause =
            "its number has left the wallet that was paid. Pay the new one in another batch";
        return Ok(Some(cause.into()));
    }
    if let Some(cause) = pass::obstacle(phone.wallet(), row.terms.amount) {
        return Ok(Some(cause));
    }
    match phone.check_purchases(&[row.terms.clone().order(latest + 1, expiry)]) {
        Err(Error::Sale(cause)) => Ok(Some(cause.to_string())),
        checked => Ok(checked.map(|()| None)?),
    }
}

/// Queues the rows that have not been sent.
pub fn put(
    office: &Office,
    phone: &mut Phone,
    token: &Token,
    key: &Key,
    rows: &[Row],
    wishes: Wishes,
) -> Result<Put, Refusal> {
    let mut kept = check(office, phone, key, rows, wishes.expiry)?;
    let (id, known) = (kept.id(office, key), office.get::<Kept>(key)?);
    if let Some(known) = &known {
        known.check_is_repeated_by(&kept, wishes)?;
        kept.expiry = known.expiry;
    }
    let is_same = phone.store().is_same_batch(id)?;
    if is_same == Some(false) {
        let cause = "this key was used before, for a batch with other payees, amounts or memos";
        return Err(Refusal::new(Code::KeyTaken, cause));
    }
    let is_unrecorded = known.is_none() && is_same.is_none();
    let mut before = kept.report(phone.store(), key.clone(), is_unrecorded)?;
    for ((row, kept), report) in rows.iter().zip(&mut kept.rows).zip(&mut before.rows) {
        kept.obstacle = obstacle(phone, row, report, wishes)?;
        report.obstacle.clone_from(&kept.obstacle);
    }
    let voucher = |row: &KeptRow| Voucher {
        names: Names::of_row(key.clone(), row.name.clone()),
        expiry: Some(wishes.expiry),
        total: row.amount.0.saturating_add(row.fee.0),
        is_the_rest: None,
    };
    let next_sending = |row: &Row, kept: &KeptRow, report: &RowReport| {
        let order = |id| row.terms.clone().order(id, wishes.expiry);
        let id = match report.id {
            None if matches!(report.status, Status::Unsent | Status::Unknown) => kept.first_id,
            None => return Ok(None),
            Some(latest) => {
                phone.made(&order(latest))?;
                if !(wishes.resend && report.status.has_failed() && report.obstacle.is_none()) {
                    return Ok(None);
                }
                latest + 1
            }
        };
        phone.check_purchases(&[order(id)])?;
        if let Some(cause) = pass::obstacle(phone.wallet(), row.terms.amount) {
            return Err(Refusal::new(Code::OverLimit, cause));
        }
        let voucher = voucher(kept);
        token.check_payment(voucher.total).map(|()| Some((order(id), voucher)))
    };
    let all = rows.iter().zip(&kept.rows).zip(&before.rows);
    let due = all.map(|((row, kept), report)| (row.number, next_sending(row, kept, report)));
    let (orders, vouchers): (Vec<Order>, Vec<Voucher>) =
        Refusal::unless_any(due)?.into_iter().flatten().unzip();
    doubts::check((office, phone), (&kept, &before), &orders, wishes)?;
    match phone.check_rows(&orders) {
        Err(Error::Pay(PayError::TooMany)) if wishes.in_parts => {}
        checked => checked?,
    }
    pass::check(phone.wallet(), &orders, wishes.is_pass_fresh)?;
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

/// If every row of that batch has been sent, its repeat has the same payees, whoever has their
/// numbers now. A repeat that may `resend` a row must still ask the registrar.
pub fn recall_payees(
    office: &Office,
    store: &Store,
    (key, resend): (&Key, bool),
    payees: &mut Payees,
) -> Result<(), Refusal> {
    let Some(kept) = office.get::<Kept>(key)? else { return Ok(()) };
    let rows = kept.report(store, key.clone(), false)?.rows;
    let ids: Option<Vec<_>> = rows.iter().map(|it| it.id).collect();
    ids.into_iter().flatten().try_for_each(|id| payees.recall_payment(store, id))?;
    if resend {
        payees.recheck();
    }
    Ok(())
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
