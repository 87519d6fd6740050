//! R24: a relay whose disks have all gone back in time finds out, and halts.
//!
//! Its replicas cannot tell, as they agree with each other. So it asks its witnesses when all have
//! started afresh, and takes proof from anybody at any time. Only its own secrets and signatures
//! are proof, so nobody can halt a sound relay.

mod early_hellos;
mod emptied;
mod outcomes;
mod witnesses;

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::phone::Outcome;
use tallyfern_wire::{ConnectionId, GroupId, Height, PaymentHash, PhoneId, RelayId};

use self::early_hellos::EarlyHellos;
use self::outcomes::Reading;
use self::witnesses::Witnesses;
pub(crate) use self::witnesses::{WITNESSED_TABLES, sealed_edition};
use crate::effects::Effects;
use crate::io::Input;
use crate::store::{LoadError, Prefix, Table, read_all, stored};

pub(crate) struct Rollback {
    service: Table<(), Service>,
    /// The term that this leader serves in.
    term: u64,
    witnesses: Witnesses,
    /// Phones that are connected, and were given no session.
    callers: BTreeMap<ConnectionId, PhoneId>,
    early_hellos: EarlyHellos,
    /// By funding output: the channels that the lost records had opened.
    strays: Table<OutPoint, Stray>,
    /// What peers have reported of the payments to their phones. A refund stands only from its height.
    outcomes: Table<PaymentHash, Outcome>,
    /// Who has reported a payment that is in no record as unclaimed, and with what expiry.
    unclaimed: Table<(PaymentHash, RelayId), (RelayId, Height)>,
    reading: Reading,
    /// The reported refunds that their payers have been told of.
    told: Table<PaymentHash, ()>,
}

stored!(Rollback: service, witnesses, strays, outcomes, unclaimed, told);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Service {
    /// The last term in which the relay served.
    served_in: Option<u64>,
    /// The height that its disks showed when all last started. What it decided before is true.
    started_at: Height,
    /// No witness has answered since then.
    is_unconfirmed: bool,
    halt: Option<Halt>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Halt {
    proof: String,
    /// The tip, once it has been read. The lost records had decided nothing later.
    height: Option<Height>,
}

impl Rollback {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self {
            service: Table::load(state, Prefix::Standing)?,
            term: state.term()?,
            witnesses: Witnesses::load(state)?,
            callers: BTreeMap::new(),
            early_hellos: EarlyHellos::default(),
            strays: Table::load(state, Prefix::Strays)?,
            outcomes: Table::load(state, Prefix::ReportedOutcomes)?,
            unclaimed: Table::load(state, Prefix::UnclaimedLetters)?,
            reading: Reading::default(),
            told: Table::load(state, Prefix::ToldRefunds)?,
        })
    }

    /// The channels that are open on chain, and in no record.
    pub fn count_strays(state: &StateView) -> Result<u64, LoadError> {
        let strays = read_all::<OutPoint, Stray>(state, Prefix::Strays);
        strays.map(|stray| Ok(u64::from(!stray?.1.has_ended))).sum()
    }

    /// How the relay knows that its disks are old, if it does.
    pub fn proof(&self) -> Option<&str> {
        self.halt().map(|halt| &*halt.proof)
    }

    /// A tower of `group` has answered for its records at `height`.
    pub fn note_keeping(&mut self, group: GroupId, height: Height) {
        self.witnesses.emptied.note_keeping(group, height);
    }

    pub fn groups_emptied(&self) -> Vec<GroupId> {
        self.witnesses.emptied.groups()
    }

    pub fn is_old(&self) -> bool {
        self.halt().is_some()
    }

    pub fn is_unconfirmed(&self) -> bool {
        !self.is_old() && self.service.get(&()).is_some_and(|it| it.is_unconfirmed)
    }

    /// A commitment that may have been revoked would forfeit its channel.
    pub fn may_publish(&self) -> bool {
        !self.is_old() && !self.is_unconfirmed()
    }

    pub fn is_serving(&self) -> bool {
        !self.is_old() && !self.witnesses.are_awaited()
    }

    /// If this leader awaits its witnesses, the height up to which the relay last served.
    pub fn waits_since(&self) -> Option<Height> {
        self.service.get(&()).filter(|_| self.witnesses.are_awaited()).map(|it| it.started_at)
    }

    fn halt(&self) -> Option<&Halt> {
        self.service.get(&())?.halt.as_ref()
    }

    fn change(&mut self, change: impl FnOnce(&mut Service)) {
        let mut service = self.service.get(&()).cloned().unwrap_or_default();
        change(&mut service);
        self.service.insert((), service);
    }

    /// Unless the relay has served since `first_term`, it waits for its witnesses.
    pub fn take_over(&mut self, first_term: Option<u64>, height: Height) {
        if self.is_old() {
            return;
        }
        // A term in which it served with no witness does not count.
        let served_in =
            self.service.get(&()).filter(|it| !it.is_unconfirmed).and_then(|it| it.served_in);
        let term = self.term;
        if first_term.is_some_and(|first| served_in >= Some(first)) {
            self.change(|it| it.served_in = Some(term));
        } else {
            self.witnesses.await_answers();
            self.change(|it| {
                if !std::mem::replace(&mut it.is_unconfirmed, true) {
                    it.started_at = height;
                }
            });
        }
    }

    /// The disks are old. Tells whether that is news.
    pub fn on_proof(&mut self, proof: String) -> bool {
        let is_news = !self.is_old();
        if is_news {
            self.change(|it| it.halt = Some(Halt { proof, height: None }));
            self.witnesses.stop_waiting();
        }
        is_news
    }

    /// A halt keeps the first tip that is read after it.
    pub fn on_tip(&mut self, tip: Height) {
        if self.halt().is_some_and(|halt| halt.height.is_none()) {
            self.change(|it| it.halt.iter_mut().for_each(|halt| halt.height = Some(tip)));
        }
    }

    pub fn add_caller(&mut self, connection: ConnectionId, phone: PhoneId) {
        self.callers.insert(connection, phone);
    }

    /// Gives the connection's phone, if that was given no session.
    pub fn take_caller(&mut self, connection: ConnectionId) -> Option<PhoneId> {
        self.callers.remove(&connection)
    }

    pub fn early_hellos_mut(&mut self) -> &mut EarlyHellos {
        &mut self.early_hellos
    }

    /// Those that can be answered now, or have waited long enough.
    pub fn take_due_hellos(&mut self, effects: &mut Effects) -> Vec<Input> {
        let due = self.early_hellos.take_due(self.witnesses.are_awaited(), effects).into_iter();
        due.map(|(connection, (peer, hello))| Input::Accepted { connection, peer, hello }).collect()
    }

    pub fn on_closed(&mut self, connection: ConnectionId) {
        self.early_hellos.forget(connection);
        self.take_caller(connection);
        self.take_greeting(connection);
    }

    pub fn is_stray(&self, funding: &OutPoint) -> bool {
        self.strays.get(funding).is_some()
    }

    pub fn add_stray(&mut self, funding: OutPoint, first_input: OutPoint) {
        self.strays.insert(funding, Stray { first_input, has_ended: false });
    }

    /// If `funding` is a stray's, gives the input from which the relay's keys follow.
    pub fn end_stray(&mut self, funding: &OutPoint) -> Option<OutPoint> {
        let stray = self.strays.edit(funding)?;
        stray.has_ended = true;
        Some(stray.first_input)
    }
}

/// A channel that is known only from its funding.
#[derive(Serialize, Deserialize)]
struct Stray {
    /// The relay's keys follow from it.
    first_input: OutPoint,
    has_ended: bool,
}
