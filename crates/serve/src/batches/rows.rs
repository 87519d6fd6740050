//! Whom each row of a batch means. A number is tied to a wallet when its batch is first put.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wallet::LookupError;
use tallyfern_wallet::phone::{Error, Payees, Store, without_payee};
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::number::Number;
use tallyfern_wire::request::PaymentRequest;
use tallyfern_wire::sale::Bill;

use super::{Kept, KeptRow, RowReport, SENDINGS, first_id};
use crate::payments::{Status, Terms};
use crate::{Key, Office, Refusal};

const LEFT: &str =
    "its number has left the wallet that this batch has for it. Pay the new one in another batch";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// What its author would call it: in a file, the spreadsheet's number for it.
    pub number: usize,
    pub name: String,
    pub terms: Terms,
    payee_number: Option<Number>,
    check: Check,
    /// Its first id, if the key that this follows from is not known any more.
    kept_id: Option<u64>,
}

/// Whether the registrar vouches for a row's payee. That counts only if the row is to be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Check {
    Passed,
    /// A slip in a number pays a stranger, so its row must have the name that is registered.
    OtherName(String),
    /// Its invoice is only recalled, for this cause.
    Unvouched(String),
}

impl Row {
    pub(crate) fn new(
        number: usize,
        payees: &Payees,
        (to, name): (&str, &str),
        terms: impl FnOnce(PaymentRequest) -> Result<Terms, Refusal>,
    ) -> Result<Self, Refusal> {
        let request = match (payees.request(to, None), payees.nobody()) {
            (Err(Error::Lookup(LookupError::Unlisted(_))), Some(nobody)) => nobody.clone().into(),
            (request, _) => request?,
        };
        let payee_number = Number::is_meant_by(to).then(|| payees.number(to).ok()).flatten();
        let check = match (request.invoice.listing(), payee_number) {
            (Some(_), _) if name.trim().is_empty() => {
                let cause =
                    "a row with a number needs a name, which is checked against the registrar's";
                return Err(Refusal::invalid(cause));
            }
            (Some(_), _) => (payees.request(to, Some(name)).err())
                .map_or(Check::Passed, |it| Check::OtherName(it.to_string())),
            (None, Some(it)) => {
                Check::Unvouched(payees.lookup_trouble(it).map_or(LEFT.into(), ToString::to_string))
            }
            (None, None) => Check::Passed,
        };
        Ok(Self {
            number,
            name: name.into(),
            terms: terms(request)?,
            payee_number,
            check,
            kept_id: None,
        })
    }

    /// As [`Refusal::unless_any`]. If any row is faulty, those with another name are listed too.
    pub(crate) fn unless_any(
        rows: impl Iterator<Item = (usize, Result<Self, Refusal>)>,
    ) -> Result<Vec<Self>, Refusal> {
        let rows = Vec::from_iter(rows);
        let is_refused = rows.iter().any(|(_, it)| it.is_err());
        let judge = |row: Self| match &row.check {
            Check::OtherName(cause) if is_refused => Err(Refusal::invalid(cause)),
            _ => Ok(row),
        };
        Refusal::unless_any(rows.into_iter().map(|(number, it)| (number, it.and_then(judge))))
    }

    pub(super) fn check_payee(&self) -> Result<(), Refusal> {
        match &self.check {
            Check::Passed => Ok(()),
            Check::OtherName(cause) | Check::Unvouched(cause) => Err(Refusal::invalid(cause)),
        }
    }

    pub(super) fn kept_id(&self) -> Option<u64> {
        self.kept_id
    }

    pub(super) fn payee(&self) -> Option<(Number, DhPublic)> {
        Some((self.payee_number?, self.terms.invoice.payee.payment_key))
    }

    pub(super) fn purpose(&self) -> (Amount, &str, Option<&Bill>) {
        (self.terms.amount, &self.terms.memo, self.terms.invoice.bill())
    }
}

/// A repeat of that batch has the same payees, whoever has their numbers now. The registrar is asked
/// only about the rows that it may send.
pub fn recall_payees(
    office: &Office,
    store: &Store,
    (key, resend): (&Key, bool),
    payees: &mut Payees,
) -> Result<(), Refusal> {
    let Some(kept) = office.get::<Kept>(key)? else { return Ok(()) };
    let reports = kept.report(store, key.clone(), false)?.rows;
    let (mut meant, has_payees) = (Vec::new(), kept.rows.iter().any(|it| it.payee.is_some()));
    // An unsent row of 0.9.0 has no known number, which may be a sent row's too.
    let mut may_be_any = false;
    for (row, report) in kept.rows.iter().zip(&reports) {
        let is_due = match report.status {
            Status::Unsent | Status::Unknown => true,
            Status::Delivered | Status::Cancelled => false,
            // It may fail before the batch is put.
            _ => resend,
        };
        let payee = if has_payees { row.payee } else { payee_in_history(store, report)? };
        meant.extend(payee.map(|(number, key)| (number, key, is_due)));
        may_be_any |= is_due && !has_payees && payee.is_none();
    }
    let meant = meant.into_iter().map(|(number, key, is_due)| (number, key, is_due || may_be_any));
    Ok(payees.recall(store, meant)?)
}

/// For a batch of 0.9.0, only the wallet's own line has it.
fn payee_in_history(
    store: &Store,
    report: &RowReport,
) -> Result<Option<(Number, DhPublic)>, Refusal> {
    let Some(id) = report.id else { return Ok(None) };
    let line = store.order(id)?;
    let sent = line.as_ref().and_then(|it| it.payment.outgoing());
    Ok(sent.and_then(|it| Some((it.purchase.number?, it.payee?.payment_key))))
}

/// 0.9.0 kept no payee of a row that is unsent, or whose line is restored. If its number has left
/// that wallet, the row is known by its name, amount and memo, and is never sent.
pub(super) fn know_moved_rows(
    (office, store): (&Office, &Store),
    (key, known): (&Key, &Kept),
    rows: &mut [Row],
) -> Result<(), Refusal> {
    let ids = BTreeSet::from_iter(known.rows.iter().map(|it| it.first_id));
    let is_of_090 = known.rows.iter().all(|it| it.payee.is_none());
    let mut by_terms = BTreeMap::<_, Vec<&KeptRow>>::new();
    for it in &known.rows {
        by_terms.entry((it.name.clone(), it.amount.0, it.memo.clone())).or_default().push(it);
    }
    let mut ids_by_payee = BTreeMap::new();
    for row in rows {
        let Some(payee @ (number, payment_key)) = row.payee() else { continue };
        let its_ids: &BTreeSet<u64> = ids_by_payee.entry(payment_key.0).or_insert_with(|| {
            let ranked = (0..).map(|rank| first_id(office, key, &payment_key.0, rank));
            ranked.take_while(|id| ids.contains(id)).collect()
        });
        let terms = (row.name.clone(), row.terms.amount, row.terms.memo.clone());
        let Some([kept]) = by_terms.get(&terms).map(Vec::as_slice) else { continue };
        if its_ids.contains(&kept.first_id) || !(is_of_090 || kept.payee == Some(payee)) {
            continue;
        }
        let line = store.last_order(kept.first_id..=kept.first_id + (SENDINGS - 1))?;
        let sent = line.as_ref().and_then(|it| it.payment.outgoing());
        if sent.is_none_or(|it| it.purchase.number == Some(number)) {
            row.terms.invoice = without_payee(row.terms.invoice.payee);
            (row.check, row.kept_id) = (Check::Unvouched(LEFT.into()), Some(kept.first_id));
        }
    }
    Ok(())
}
