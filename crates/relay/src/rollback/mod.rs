//! R24: a relay whose disks have all gone back in time finds out, and halts.
//!
//! Its replicas cannot tell, as they agree with each other. So it asks its witnesses when all have
//! started afresh, and takes proof from anybody at any time. Only its own secrets and signatures
//! are proof, so nobody can halt a sound relay.

mod callers;
mod emptied;
mod outcomes;
mod proofs;
mod refunds;
mod witnesses;

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_channel::Violation;
use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Outcome;
use tallyfern_wire::{ConnectionId, GroupId, Height, PaymentHash, RelayId};

use self::outcomes::Reading;
use self::proofs::Stray;
use self::refunds::RefundedLetters;
use self::witnesses::Witnesses;
use crate::table::{Table, read_all};
use crate::{Input, LoadError, Node, Prefix, Relay};

pub(crate) struct Rollback {
    standing: Table<(), Standing>,
    /// The term that this leader serves in.
    term: u64,
    witnesses: Witnesses,
    /// Phones that are connected, and were given no session.
    callers: BTreeSet<ConnectionId>,
    /// By funding output: the channels that the lost records had opened.
    strays: Table<OutPoint, Stray>,
    /// What peers have reported of the payments to their phones. A refund stands only from its height.
    outcomes: Table<PaymentHash, Outcome>,
    /// Who has reported a payment that is in no record as unclaimed, and with what expiry.
    unclaimed: Table<(PaymentHash, RelayId), (RelayId, Height)>,
    reading: Reading,
    /// The reported refunds that their payers have been told of.
    told: Table<PaymentHash, ()>,
    pub refunded: RefundedLetters,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Standing {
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
            standing: Table::load(state, Prefix::Standing)?,
            term: state.term()?,
            witnesses: Witnesses::load(state)?,
            callers: BTreeSet::new(),
            strays: Table::load(state, Prefix::Strays)?,
            outcomes: Table::load(state, Prefix::ReportedOutcomes)?,
            unclaimed: Table::load(state, Prefix::UnclaimedLetters)?,
            reading: Reading::default(),
            told: Table::load(state, Prefix::ToldRefunds)?,
            refunded: RefundedLetters::load(state)?,
        })
    }

    /// The channels that are open on chain, and in no record.
    pub fn count_strays(state: &StateView) -> Result<u64, LoadError> {
        let strays = read_all::<OutPoint, Stray>(state, Prefix::Strays);
        strays.map(|stray| Ok(u64::from(!stray?.1.has_ended))).sum()
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.standing.write_changes(batch);
        self.witnesses.write_changes(batch);
        self.strays.write_changes(batch);
        self.outcomes.write_changes(batch);
        self.unclaimed.write_changes(batch);
        self.told.write_changes(batch);
        self.refunded.write_changes(batch);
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
        !self.is_old() && self.standing.get(&()).is_some_and(|it| it.is_unconfirmed)
    }

    /// A commitment that may have been revoked would forfeit its channel.
    pub fn may_publish(&self) -> bool {
        !self.is_old() && !self.is_unconfirmed()
    }

    pub fn is_serving(&self) -> bool {
        !self.is_old() && !self.witnesses.are_awaited()
    }

    fn halt(&self) -> Option<&Halt> {
        self.standing.get(&())?.halt.as_ref()
    }

    fn change(&mut self, change: impl FnOnce(&mut Standing)) {
        let mut standing = self.standing.get(&()).cloned().unwrap_or_default();
        change(&mut standing);
        self.standing.insert((), standing);
    }
}

impl Relay {
    /// Comes right after `load`. `first_term` is the first that had a leader in this replica's
    /// process. If the relay has served since then, this is a failover, and nobody is waited for.
    /// `chance` must never have been given before, by any replica.
    pub fn take_over(&mut self, first_term: Option<u64>, chance: Secret) {
        self.chance = chance;
        // Before 0.5.0 a relay could serve with no witness.
        let confirmed = self.rollback.standing.get(&()).filter(|it| !it.is_unconfirmed);
        let served_in = confirmed.and_then(|it| it.served_in);
        let (height, term) = (self.height(), self.rollback.term);
        if self.rollback.is_old() {
            return;
        }
        if self.is_abandoned() {
            self.halt("its operator has abandoned it".into());
        } else if first_term.is_some_and(|first| served_in >= Some(first)) {
            self.rollback.change(|it| it.served_in = Some(term));
        } else {
            self.rollback.witnesses.await_answers();
            self.rollback.change(|it| {
                if !std::mem::replace(&mut it.is_unconfirmed, true) {
                    it.started_at = height;
                }
            });
        }
    }

    /// For good: only disks that are not old undo it. It counts once it is committed, as a leader
    /// that has been deposed can meet its successor's signatures.
    fn halt(&mut self, proof: String) {
        if self.rollback.is_old() {
            return;
        }
        self.rollback.change(|it| it.halt = Some(Halt { proof, height: None }));
        self.rollback.witnesses.stop_waiting();
        for connection in self.sessions.connections().collect::<Vec<_>>() {
            self.hang_up(connection);
        }
    }

    /// Takes the inputs that must not reach the rest of the relay, and hands back the others.
    pub(crate) fn screen(&mut self, input: Input) -> Option<Input> {
        match &input {
            Input::Accepted { connection, peer, hello }
                if self.settings.directory.relay_with_key(peer).is_none()
                    && self.turn_away(*connection, *peer, hello) =>
            {
                return None;
            }
            Input::Dialled { connection, node: Node::Tower(_) } => {
                self.rollback.witnesses.expect_greeting(*connection);
            }
            Input::Frame { connection, bytes } => {
                if self.rollback.callers.remove(connection) {
                    self.answer_caller(*connection, bytes);
                    return None;
                } else if self.rollback.witnesses.take_greeting(*connection) {
                    self.on_towers_greeting(*connection, bytes);
                    return None;
                }
            }
            Input::Closed { connection } => {
                self.rollback.callers.remove(connection);
                self.rollback.witnesses.forget(*connection);
            }
            _ => {}
        }
        Some(input)
    }

    pub(crate) fn screen_peer_message(
        &mut self,
        (relay, connection): (RelayId, ConnectionId),
        message: ToPeer,
    ) -> Result<(), Violation> {
        match message {
            ToPeer::Witness(edition, secrets) => {
                self.on_peers_greeting((relay, connection), edition, &secrets)
            }
            message if self.rollback.is_old() => {
                self.answer_peer_when_old(relay, message);
                Ok(())
            }
            message if self.rollback.witnesses.are_awaited() => {
                self.rollback.witnesses.put_off((relay, connection), message)
            }
            message => self.on_peer_message(relay, message),
        }
    }

    /// The start of every turn.
    pub(crate) fn review_standing(&mut self) {
        if !self.is_ready() {
            return;
        }
        if self.rollback.halt().is_some_and(|halt| halt.height.is_none()) {
            let height = Some(self.height());
            self.rollback.change(|it| it.halt.iter_mut().for_each(|halt| halt.height = height));
        }
        self.serve_if_due();
        self.hand_out_edition();
    }
}
