//! Running totals, so that a report never has to walk the tables.

mod rejections;
mod setbacks;
mod stopwatches;
mod uploads;

use std::collections::BTreeMap;

use tallyfern_admin::{
    Breach, BreachLog, BreachOutcome, Claims, Ended, Ending, Endings, Latencies, LeaderStatus,
    Tally, Waiting,
};
use tallyfern_channel::closing::{Resolution, Standing};
use tallyfern_replica::StateView;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::{self, Outcome};
use tallyfern_wire::{Amount, ConnectionId, Height, PaymentHash, PhoneId, Tag};

use self::rejections::Rejections;
use self::setbacks::Setbacks;
pub(crate) use self::stopwatches::{Goal, Stage, Stopwatches};
use crate::io::Receipt;
use crate::parts::channels::Channels;
use crate::store::{LoadError, Prefix, Table, stored};

/// More than a hundredth of the phones that a relay can have online.
const MAX_LEFT_UNPAID: usize = 1024;

pub(crate) struct Gauges {
    pub(super) saved: u64,
    pub(super) delivered: Tally,
    pub(super) refunded: Tally,
    pub(super) refunded_in_doubt: Tally,
    wakes: BTreeMap<ConnectionId, Wake>,
    pub(super) wake_to_paid: Latencies,
    pub(super) wakes_unpaid: u64,
    claims: Claims,
    stopwatches: Stopwatches,
    waits_in_vain: Latencies,
    /// For a phone that is online, one letter at a time is timed from its arrival.
    arrivals: BTreeMap<ConnectionId, (PaymentHash, u64)>,
    last_greeting_ms: Option<u64>,
    rejections: Rejections,
    setbacks: Setbacks,
    all_time: Table<(), Endings>,
    pub(super) breaches: BreachLog,
    pub(super) own_breaches: BreachLog,
    /// For each summons that no commitment has answered, the first block that can have its exit.
    exits: BTreeMap<Tag, Height>,
    /// The phones that have waited long for payments that they had released, and left without them.
    left_unpaid: BTreeMap<PhoneId, LeftUnpaid>,
    /// Where an old state of its own first confirmed. This outlasts the channel's records.
    first_own_breach: Table<(), Height>,
}

stored!(Gauges: all_time, first_own_breach, setbacks);

pub(crate) struct LeftUnpaid {
    /// One of the payments.
    pub hash: PaymentHash,
    pub payments: usize,
    /// Its payer's relay was out of reach then, so the cause ends with that.
    pub lacked_link: bool,
}

/// A phone that is yet to be greeted, or to get all that waited for it.
struct Wake {
    at_ms: u64,
    owed: usize,
}

impl Gauges {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self {
            saved: 0,
            delivered: Tally::default(),
            refunded: Tally::default(),
            refunded_in_doubt: Tally::default(),
            wakes: BTreeMap::new(),
            wake_to_paid: Latencies::default(),
            wakes_unpaid: 0,
            claims: Claims::default(),
            stopwatches: Stopwatches::default(),
            waits_in_vain: Latencies::default(),
            arrivals: BTreeMap::new(),
            last_greeting_ms: None,
            rejections: Rejections::default(),
            setbacks: Setbacks::open(state)?,
            all_time: Table::load(state, Prefix::Endings)?,
            breaches: BreachLog::default(),
            own_breaches: BreachLog::default(),
            exits: BTreeMap::new(),
            left_unpaid: BTreeMap::new(),
            first_own_breach: Table::load(state, Prefix::FirstOwnBreach)?,
        })
    }

    pub fn stopwatches(&self) -> &Stopwatches {
        &self.stopwatches
    }

    pub fn stopwatches_mut(&mut self) -> &mut Stopwatches {
        &mut self.stopwatches
    }

    pub fn setbacks(&self) -> &Setbacks {
        &self.setbacks
    }

    pub fn setbacks_mut(&mut self) -> &mut Setbacks {
        &mut self.setbacks
    }

    pub fn claims_mut(&mut self) -> &mut Claims {
        &mut self.claims
    }

    pub fn on_saved(&mut self) {
        self.saved += 1;
    }

    pub fn on_ended(&mut self, face: Face, fee: Amount, outcome: Outcome) -> Receipt {
        let (ended, payment) = (ended(face, fee, outcome), Tally::one(face.amount));
        match ended.ending {
            Ending::Delivered => self.delivered += payment,
            Ending::Refunded => self.refunded += payment,
            Ending::RefundedInDoubt => {
                self.refunded += payment;
                self.refunded_in_doubt += payment;
            }
            Ending::NeverSaved => {}
        }
        let mut all_time = self.all_time.get(&()).copied().unwrap_or_default();
        all_time.delivered += u64::from(ended.ending == Ending::Delivered);
        all_time.refunded +=
            u64::from(matches!(ended.ending, Ending::Refunded | Ending::RefundedInDoubt));
        self.all_time.insert((), all_time);
        Receipt { reference: face.hash.reference(), ended }
    }

    pub fn rejections_mut(&mut self) -> &mut Rejections {
        &mut self.rejections
    }

    /// `is_open` tells whether a letter is still to be paid.
    pub fn on_letter(
        &mut self,
        (connection, hash): (ConnectionId, PaymentHash),
        is_open: impl FnOnce(PaymentHash) -> bool,
        now_ms: u64,
    ) {
        if !self.wakes.contains_key(&connection)
            && !self.arrivals.get(&connection).is_some_and(|it| is_open(it.0))
        {
            self.arrivals.insert(connection, (hash, now_ms));
        }
    }

    /// Each letter that is being timed, with the time of its arrival.
    pub fn arrivals(&self) -> impl Iterator<Item = (ConnectionId, PaymentHash, u64)> {
        self.arrivals.iter().map(|(&connection, &(hash, at_ms))| (connection, hash, at_ms))
    }

    pub fn on_greeted(&mut self, connection: ConnectionId, owed: usize) {
        self.arrivals.remove(&connection);
        match self.wakes.get_mut(&connection) {
            Some(wake) if owed > 0 => wake.owed = owed,
            _ => drop(self.wakes.remove(&connection)),
        }
    }

    /// `is_open` is as for [`Self::on_letter`].
    pub fn on_gone(
        &mut self,
        connection: ConnectionId,
        is_open: impl FnOnce(PaymentHash) -> bool,
        left_ms: u64,
    ) {
        let woke_ms = self.wakes.remove(&connection).filter(|it| it.owed > 0).map(|it| it.at_ms);
        let arrived_ms = self.arrivals.remove(&connection).filter(|it| is_open(it.0));
        if let Some(since_ms) = woke_ms.or(arrived_ms.map(|it| it.1)) {
            self.wakes_unpaid += 1;
            self.waits_in_vain.record(left_ms.saturating_sub(since_ms));
        }
    }

    /// Before [`Self::on_gone`]. The phone has `released` those, and the relay has no lock for them.
    pub fn on_leaving(
        &mut self,
        (connection, phone): (ConnectionId, PhoneId),
        released: impl ExactSizeIterator<Item = PaymentHash>,
        lacks_link: impl Fn(&PaymentHash) -> bool,
        now_ms: u64,
    ) {
        let has_waited = |wake: &Wake| wake.at_ms + Waiting::AFTER_MS < now_ms;
        let payments = released.len();
        if self.wakes.get(&connection).is_some_and(has_waited)
            && let Some(hash) = released.min_by_key(&lacks_link)
        {
            self.left_unpaid
                .insert(phone, LeftUnpaid { hash, payments, lacked_link: lacks_link(&hash) });
            if self.left_unpaid.len() > MAX_LEFT_UNPAID {
                self.left_unpaid.pop_first();
            }
        }
    }

    pub fn left_unpaid(&self) -> impl Iterator<Item = (&PhoneId, &LeftUnpaid)> {
        self.left_unpaid.iter()
    }

    pub fn on_decided(&mut self, payee: PhoneId, hash: PaymentHash) {
        if self.left_unpaid.get(&payee).is_some_and(|it| it.hash == hash) {
            self.left_unpaid.remove(&payee);
        }
    }

    /// Until the nearest exit.
    pub fn summons_blocks_left(&self, tip: Height) -> Option<Height> {
        self.exits.values().min().map(|height| height.saturating_sub(tip))
    }

    pub fn forget_breach(&mut self, tag: Tag) {
        self.exits.remove(&tag);
        self.breaches.forget(tag);
        self.own_breaches.forget(tag);
    }

    pub fn on_wake(&mut self, connection: ConnectionId, now_ms: u64) {
        self.last_greeting_ms = Some(now_ms);
        self.wakes.insert(connection, Wake { at_ms: now_ms, owed: 0 });
    }

    /// For each greeted phone, when it woke and how many of the payments that it found it still lacks.
    pub fn wakes(&self) -> impl Iterator<Item = (ConnectionId, u64, usize)> {
        self.wakes.iter().map(|(&connection, wake)| (connection, wake.at_ms, wake.owed))
    }

    pub fn on_verdict(&mut self, connection: ConnectionId, hash: PaymentHash, now_ms: u64) {
        if let Some(&(_, at_ms)) = self.arrivals.get(&connection).filter(|it| it.0 == hash) {
            self.wake_to_paid.record(now_ms.saturating_sub(at_ms));
            self.arrivals.remove(&connection);
        }
        match self.wakes.get_mut(&connection) {
            Some(Wake { at_ms, owed: 1 }) => {
                self.wake_to_paid.record(now_ms.saturating_sub(*at_ms));
                self.wakes.remove(&connection);
            }
            Some(wake) => wake.owed = wake.owed.saturating_sub(1),
            None => {}
        }
    }

    /// Its payee's pass has no room for the letter, so nobody waits for it.
    pub fn on_put_aside(&mut self, connection: ConnectionId, hash: PaymentHash) {
        self.stopwatches.on_put_aside(connection, hash);
        if self.arrivals.get(&connection).is_some_and(|it| it.0 == hash) {
            self.arrivals.remove(&connection);
        }
        match self.wakes.get_mut(&connection) {
            Some(Wake { owed: 1, .. }) => drop(self.wakes.remove(&connection)),
            Some(wake) => wake.owed = wake.owed.saturating_sub(1),
            None => {}
        }
    }

    /// A status with only the totals filled in.
    pub fn totals(&self, now_ms: u64) -> LeaderStatus {
        LeaderStatus {
            saved: self.saved,
            delivered: self.delivered,
            refunded: self.refunded,
            refunded_in_doubt: self.refunded_in_doubt,
            wake_to_paid: self.wake_to_paid,
            wakes_unpaid: self.wakes_unpaid,
            claims: self.claims,
            waits_in_vain: self.waits_in_vain,
            last_phone_ms: self.last_greeting_ms.map(|at_ms| now_ms.saturating_sub(at_ms)),
            all_time: self.all_time.get(&()).copied().unwrap_or_default(),
            rejected: self.rejections.by_reason(),
            shortages: self.rejections.shortages(now_ms),
            breaches: self.breaches.summary(),
            own_breaches: self.own_breaches.summary(),
            first_own_breach: self.first_own_breach.get(&()).copied(),
            ..LeaderStatus::default()
        }
    }

    pub fn gauge_close(&mut self, tag: Tag, resolution: &Resolution, channels: &Channels) {
        // A reorg may have undone it.
        self.forget_breach(tag);
        let Some(ending) = resolution.ending else {
            let exit = channels.exit_height(&tag);
            return self.exits.extend(exit.map(|height| (tag, height)));
        };
        let Some(published) = ending.commitment.filter(|it| it.standing == Standing::Revoked)
        else {
            return;
        };
        let is_own = channels.get(&tag).is_some_and(|it| it.channel.side() == published.by);
        if is_own && self.first_own_breach.get(&()).is_none() {
            self.first_own_breach.insert((), ending.height);
        }
        let (log, penalty) = match is_own {
            true => (&mut self.own_breaches, resolution.penalty_suffered),
            false => (&mut self.breaches, resolution.penalty_taken),
        };
        let outcome = match resolution.done {
            _ if penalty > 0 => BreachOutcome::Penalized,
            true => BreachOutcome::Missed,
            false => BreachOutcome::Open,
        };
        log.note(Breach { tag, height: ending.height, penalty, outcome });
    }
}

pub(crate) fn ended(face: Face, fee: Amount, outcome: Outcome) -> Ended {
    let ending = match outcome.ending {
        phone::Ending::Delivered(_) => Ending::Delivered,
        phone::Ending::Refunded(_) | phone::Ending::Declined(_) => Ending::Refunded,
        phone::Ending::RefundedInDoubt(_) => Ending::RefundedInDoubt,
        phone::Ending::NeverSaved(_) => Ending::NeverSaved,
    };
    Ended { ending, height: outcome.decided, amount: face.amount, fee }
}
