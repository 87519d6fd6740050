//! Indexing in bulk the records that only wait, which are nearly all of them.
//!
//! Each function here gives what `index_channel`, `index_payment` or `index_mail` would for a record
//! that `is_resting`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;

use bitcoin::OutPoint;
use serde::{Serialize, de::DeserializeOwned};
use tallyfern_replica::StateView;
use tallyfern_wire::{Amount, Height, PaymentHash, PhoneId, RelayId, Tag};

use crate::admin::Gauges;
use crate::blocks::Due;
use crate::channels::{ChannelRecord, Party};
use crate::mail::Mail;
use crate::paged::PagedTable;
use crate::payments::Payment;
use crate::relay::Account;
use crate::{LoadError, Relay};

pub(crate) const CHANNELS_PREFIX: u8 = b'c';
pub(crate) const PAYMENTS_PREFIX: u8 = b'p';
pub(crate) const MAIL_PREFIX: u8 = b'm';

/// What one pass over a table finds.
pub(crate) struct Survey<K, R> {
    pub resting: R,
    /// These are left to be indexed one by one.
    pub active: Vec<K>,
    /// The highest that a record names.
    pub last_relay: Option<RelayId>,
}

type Surveyed<K, V, R> = Result<(PagedTable<K, V>, Survey<K, R>), LoadError>;

/// `rest` takes a record in, and tells whether it did.
fn survey<K, V, R: Default>(
    state: &StateView,
    prefix: u8,
    other_relay: impl Fn(&V) -> Option<RelayId>,
    mut rest: impl FnMut(&mut R, K, &V) -> bool,
) -> Surveyed<K, V, R>
where
    K: Copy + Ord + Hash + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    let mut survey = Survey { resting: R::default(), active: Vec::new(), last_relay: None };
    let table = PagedTable::load(state, prefix, |key, record| {
        survey.last_relay = survey.last_relay.max(other_relay(record));
        let is_active = !rest(&mut survey.resting, key, record);
        survey.active.extend(is_active.then_some(key));
        is_active
    })?;
    Ok((table, survey))
}

#[derive(Default)]
pub(crate) struct Channels {
    accounts: BTreeMap<PhoneId, Account>,
    watched: BTreeSet<(OutPoint, Tag)>,
}

pub(crate) fn channels(state: &StateView) -> Surveyed<Tag, ChannelRecord, Channels> {
    let other_relay = |record: &ChannelRecord| match record.party {
        Party::Relay(relay) => Some(relay),
        Party::Phone { .. } => None,
    };
    let (mut owners, mut watched) = (Vec::new(), Vec::new());
    let rest = |_: &mut Channels, tag, record: &ChannelRecord| {
        let Party::Phone { id, .. } = record.party else { return false };
        if record.is_resting() {
            owners.push((id, tag));
            watched.push((record.channel.terms().funding, tag));
        }
        record.is_resting()
    };
    let (table, mut survey) = survey(state, CHANNELS_PREFIX, other_relay, rest)?;
    owners.sort_unstable();
    let account = |(phone, tag)| (phone, Account { channel: Some(tag), ..Account::default() });
    let accounts = owners.into_iter().map(account).collect();
    survey.resting = Channels { accounts, watched: sorted(watched) };
    Ok((table, survey))
}

#[derive(Default)]
pub(crate) struct Payments {
    by_payer: BTreeMap<PhoneId, BTreeSet<PaymentHash>>,
    due: BTreeSet<(Height, Due)>,
    held: BTreeMap<RelayId, Amount>,
    gauges: Gauges,
}

pub(crate) fn payments(state: &StateView) -> Surveyed<PaymentHash, Payment, Payments> {
    let (other_relay, mut due) = (|payment: &Payment| Some(payment.payee_relay), Vec::new());
    let mut by_payer = HashMap::<_, BTreeSet<_>>::new();
    let rest = |resting: &mut Payments, hash, payment: &Payment| {
        if payment.is_resting() {
            due.push(payment.past_cutoff());
            by_payer.entry(payment.payer).or_default().insert(hash);
            if payment.outcome().is_none() {
                *resting.held.entry(payment.payee_relay).or_default() += payment.face.amount;
                resting.gauges.on_undecided(payment.face);
            }
        }
        payment.is_resting()
    };
    let (table, mut survey) = survey(state, PAYMENTS_PREFIX, other_relay, rest)?;
    survey.resting.by_payer = by_payer.into_iter().collect();
    survey.resting.due = sorted(due);
    Ok((table, survey))
}

#[derive(Default)]
pub(crate) struct Mailboxes {
    by_payee: BTreeMap<PhoneId, BTreeSet<(Height, PaymentHash)>>,
    due: BTreeSet<(Height, Due)>,
}

pub(crate) fn mail(state: &StateView) -> Surveyed<PaymentHash, Mail, Mailboxes> {
    let (other_relay, mut due) = (|mail: &Mail| Some(mail.origin), Vec::new());
    let mut by_payee = HashMap::<_, BTreeSet<_>>::new();
    let rest = |_: &mut Mailboxes, hash, mail: &Mail| {
        if mail.is_resting() {
            due.push(mail.past_cutoff());
            by_payee.entry(mail.payee).or_default().insert((mail.letter.face.expiry, hash));
        }
        mail.is_resting()
    };
    let (table, mut survey) = survey(state, MAIL_PREFIX, other_relay, rest)?;
    survey.resting.by_payee = by_payee.into_iter().collect();
    survey.resting.due = sorted(due);
    Ok((table, survey))
}

/// The set's own sort would need as much memory again.
fn sorted<T: Ord>(mut items: Vec<T>) -> BTreeSet<T> {
    items.sort_unstable();
    items.into_iter().collect()
}

impl Relay {
    /// Comes before any other record is indexed.
    pub(crate) fn index_resting(
        &mut self,
        channels: Channels,
        payments: Payments,
        mut mail: Mailboxes,
    ) {
        (self.accounts, self.chain.watched) = (channels.accounts, channels.watched);
        for (phone, hashes) in payments.by_payer {
            self.account(phone).payments = hashes;
        }
        for (phone, mailbox) in mail.by_payee {
            self.account(phone).mailbox = mailbox;
        }
        for (relay, held) in payments.held {
            self.peer(relay).held = held;
        }
        (self.gauges, self.chain.due) = (payments.gauges, payments.due);
        self.chain.due.append(&mut mail.due);
    }
}
