//! A channel with its relay, as the wallet stores it.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_channel::closing::Standing;
use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{Channel, ChannelKeys, State, Unheard, records};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::{DhKey, DhPublic};
use tallyfern_wire::envelope::{MAX_ENVELOPE_RECORDS, Record, RecordKind};
use tallyfern_wire::stamp::RecordHash;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Amount, GroupId, PaymentHash, RevocationSecret, StateNumber, upgrade};

use crate::records::cover::Cover;
use crate::records::phase::{CloseReport, Phase};

const MAX_UNCOVERED_STATES: usize = 2 * MAX_ENVELOPE_RECORDS;
/// Lines from here on are no index of a channel that this wallet may open.
pub(crate) const BORROWED_LINES: Line = 1 << 31;
/// All that is owed must fit one envelope, beside a claim record (R4).
pub(crate) const MAX_OWED_RECORDS: usize = MAX_ENVELOPE_RECORDS - 1;

/// Names a channel and all its splices: the index of the first.
pub(crate) type Line = u32;
/// For a finished payment whose channel this file has never had.
pub(crate) const NO_LINE: Line = Line::MAX;

/// A channel with its relay.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Home {
    pub channel: Channel,
    pub ticket: Ticket,
    pub index: u32,
    pub line: Line,
    /// Penalty records that lack a quorum of acknowledgements, oldest first.
    pub owed: Vec<Record>,
    /// The running hash of the penalty records before those (R14).
    pub covered_hash: RecordHash,
    /// Those of their states that have holds. The relay may publish one unpunished.
    pub uncovered: Vec<State>,
    pub claims: Claims,
    pub phase: Phase,
    pub custody: Custody,
    /// None of its states may be published, as they are or may be revoked.
    pub is_old: bool,
    /// Its splice is final, and its last state revoked.
    pub replaced: bool,
    pub undone: Undone,
    /// The latest restore has taken a backup's payments in.
    pub has_had_backup: bool,
    /// The payments whose end has been shown since it stopped. A backup may still list them.
    pub shown: BTreeSet<PaymentHash>,
    pub unheard: Option<Box<Unheard>>,
    /// The friendly close that both sides have signed.
    pub farewell: Option<Transaction>,
    pub places: upgrade::Dropped<BTreeMap<GroupId, StateNumber>>,
    #[serde(with = "upgrade::added")]
    pub cover: Cover,
    /// A restore has yet to learn what it is worth. It may have been spent, or paid out long ago.
    #[serde(with = "upgrade::added_since_0_7")]
    pub is_unchecked: bool,
    /// The phone has waived its published claim locks, and must never open them (R25).
    #[serde(with = "upgrade::added_since_0_7")]
    pub has_waived: bool,
    /// Its user has had it closed without the towers' word that this file is the latest.
    #[serde(with = "upgrade::added_since_0_8")]
    pub is_forced: bool,
}

/// The most that reorgs have undone of a channel. The first two are stored as a `bool` once was.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Undone {
    Nothing,
    /// Its funding or its close, which had been final. That may have taken a payment back.
    Final,
    /// A close that this wallet had not seen final, and so had shown nothing by.
    Unfinal,
}

/// Who can revoke a channel's states (R8).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Custody {
    /// This file alone.
    Own,
    /// Also the words, and copies of the file that 0.2.0 could open. It is only good for a splice.
    Shared,
    /// Not this file, which waits for the channel to close.
    Restored,
    /// Only the phone that this wallet is being handed over to.
    Heir,
}

/// What the phone has done about the claim locks of the current state.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claims {
    Untouched,
    /// The preimages have left the phone behind the towers' gate, so the locks can only be settled.
    Sent,
    /// And a quorum of towers has the claim record.
    Guarded,
    /// Only in a channel that 0.2.0 restored.
    Unknown,
    /// The phone has given its word that it will not reveal.
    Refused,
}

impl Home {
    /// A reorg has undone its funding or its close, after which its payments may have ended.
    pub fn was_undone(&self) -> bool {
        self.undone != Undone::Nothing
    }

    pub fn note_undone(&mut self, undone: Undone) {
        if self.undone != Undone::Final {
            self.undone = undone;
        }
    }

    pub fn new(channel: Channel, ticket: Ticket, index: u32, line: Line, custody: Custody) -> Self {
        Self {
            channel,
            ticket,
            index,
            line,
            owed: Vec::new(),
            covered_hash: RecordHash::START,
            uncovered: Vec::new(),
            claims: Claims::Untouched,
            phase: Phase::default(),
            custody,
            is_old: false,
            replaced: false,
            undone: Undone::Nothing,
            has_had_backup: false,
            shown: BTreeSet::new(),
            unheard: None,
            farewell: None,
            places: upgrade::Dropped::default(),
            cover: Cover::default(),
            is_unchecked: false,
            has_waived: false,
            is_forced: false,
        }
    }

    /// From a diary or a backup, either of which may have an old state.
    pub fn restored(channel: Channel, ticket: Ticket, index: u32) -> Self {
        let mut home = Self::new(channel, ticket, index, index | BORROWED_LINES, Custody::Restored);
        (home.is_old, home.is_unchecked) = (true, true);
        home.phase.begin(false);
        home
    }

    pub fn report(&self) -> Option<&CloseReport> {
        self.phase.report()
    }

    pub fn is_restored(&self) -> bool {
        self.custody == Custody::Restored
    }

    /// Whether its relay has left a summons unanswered, and the exit has ended it.
    pub fn has_exited(&self) -> bool {
        let published = self.report().and_then(|it| it.ending?.commitment);
        published.is_some_and(|it| it.standing == Standing::Unanswered)
    }

    /// Whether it has ended with no sign of life from its relay: by the exit, or by a phone's close.
    pub fn has_ended_alone(&self) -> bool {
        let published = self.report().and_then(|it| it.ending?.commitment);
        self.has_exited() || published.is_some_and(|it| it.by == Side::Guest)
    }

    /// Whether this file is to publish a state, which a later copy may have revoked.
    pub fn needs_vouching(&self) -> bool {
        let is_due = self.is_exposed() && self.phase.will_publish() && self.phase.is_unconfirmed();
        is_due && !(self.is_forced || self.is_old)
    }

    /// Only a later copy can have revoked this state, or one after it.
    pub fn first_unrevoked(&self) -> StateNumber {
        self.channel.publishable().state.number + u64::from(self.replaced)
    }

    /// A channel that only its relay can close, and has yet to.
    pub fn is_stuck(&self) -> bool {
        (self.is_restored() || self.is_old)
            && self.report().is_some_and(|report| report.ending.is_none())
    }

    /// The lost phone has published a state that no backup has shown, so its vault cannot be swept.
    pub fn is_stranded(&self) -> bool {
        self.is_restored()
            && self.report().is_some_and(|report| {
                report.ending.is_some_and(|it| it.is_unknown_of_guest())
                    && report.coins.is_empty()
                    && report.penalty_suffered == 0
            })
    }

    /// Adds what another backup of this restored channel knows.
    pub fn learn(&mut self, mut other: Home) {
        // A diary lacks the relay's secrets, and its signatures on claims.
        if self.channel.is_recalled()
            && !other.channel.is_recalled()
            && other.channel.state().number == self.channel.state().number
        {
            std::mem::swap(&mut self.channel, &mut other.channel);
        }
        if other.channel.state().number > self.channel.newest_state().number {
            std::mem::swap(&mut self.channel, &mut other.channel);
            // Only a later copy can have signed that state.
            self.is_old = true;
            self.phase.follow_again();
        }
        // A file that has signed a blank draft may never have heard the relay back it.
        for live in other.channel.live_states().filter(|it| !it.their_successes.is_empty()) {
            _ = self.channel.keep_successes(live.state.number, live.their_successes.clone());
        }
        other.channel.exit().into_iter().for_each(|exit| _ = self.channel.keep_exit(exit));
        self.unheard = other.unheard.or(self.unheard.take());
        let states = other.channel.live_states().map(|live| live.state.clone());
        self.uncovered.extend(states.chain(other.uncovered));
        self.uncovered.sort_by_key(|state| state.number);
        self.uncovered.dedup();
        self.uncovered.drain(..self.uncovered.len().saturating_sub(MAX_UNCOVERED_STATES));
    }

    /// Those that the phone could recognise on chain.
    pub fn states(&self) -> impl Iterator<Item = &State> {
        self.uncovered.iter().chain(self.channel.live_states().map(|live| &live.state))
    }

    pub fn is_commitment_of(&self, state: &State, txid: Txid) -> bool {
        let commitment = |by| Commitment::new(self.channel.terms(), state, by).txid();
        commitment(Side::Guest) == txid || commitment(Side::Host) == txid
    }

    pub fn unheard_published_as(&self, txid: Txid) -> Option<&Unheard> {
        self.unheard.as_deref().filter(|it| self.is_commitment_of(&it.live().state, txid))
    }

    pub fn is_closed(&self) -> bool {
        self.phase.is_closed()
    }

    pub fn owe_penalty(&mut self, revoked: &State, secret: &RevocationSecret) {
        let (terms, key) = (self.channel.terms(), self.channel.keys().signer());
        let bytes = records::penalty_record(terms, revoked, key, Side::Guest, secret);
        self.owed.push(Record { state: revoked.number, kind: RecordKind::Penalty, bytes });
    }

    pub fn is_usable(&self) -> bool {
        self.phase.is_open()
    }

    /// Whether the relay could still publish a state, as far as this phone has seen for itself.
    pub fn is_exposed(&self) -> bool {
        self.phase.is_open() || self.phase.is_unconfirmed()
    }

    pub fn has_revealed(&self) -> bool {
        !matches!(self.claims, Claims::Untouched | Claims::Refused)
    }

    /// Gives up the right to sign in this channel (R8).
    pub fn forswear(&mut self, is_known_old: bool) {
        self.channel.erase_seed();
        self.is_old |= is_known_old || self.custody == Custody::Heir;
        (self.custody, self.has_had_backup) = (Custody::Restored, false);
        self.owed.clear();
        self.phase.begin(false);
        self.is_unchecked = self.phase.is_unconfirmed();
    }
}

/// A channel whose funding this phone has signed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Next {
    pub home: Home,
    pub tx: Transaction,
    pub fee: Amount,
    pub withdrawn: Amount,
    /// The height of its block, once that is final.
    pub confirmed: Option<tallyfern_wire::Height>,
}

impl Next {
    pub fn inputs(&self) -> Vec<OutPoint> {
        self.tx.input.iter().map(|input| input.previous_output).collect()
    }
}

pub(crate) fn was_cheated(home: &Home) -> bool {
    let published = home.report().and_then(|report| report.ending?.commitment);
    let is_forfeit = |standing| matches!(standing, Standing::Revoked | Standing::Unanswered);
    published.is_some_and(|it| it.by == Side::Host && is_forfeit(it.standing))
}

/// Whether the wallet counts the coin of a penalty or an exit, which has the money of the channel's notes.
pub(crate) fn has_paid_penalty(home: &Home) -> bool {
    home.report().filter(|it| it.penalty_taken > 0).is_some_and(|report| {
        let is_exit = home.has_exited();
        let ending = report.ending.map(|it| it.txid);
        report.coins.iter().any(|coin| Some(coin.outpoint.txid) != ending || is_exit)
    })
}

/// Once a reorg has undone a splice, the relay must publish the last state of the old channel,
/// though that is revoked (R22).
pub(crate) fn was_freed(home: &Home) -> bool {
    let published = home.report().and_then(|report| report.ending?.commitment);
    home.was_undone() && published.is_some_and(|it| it.state == home.channel.state().number)
}

/// Whether a close that is not checked can free a channel that has ended.
pub(crate) fn is_candidate(home: &Home) -> bool {
    home.is_stuck() && !home.is_old && home.channel.exit().is_none()
}

pub(crate) fn uploader(keys: &ChannelKeys) -> DhPublic {
    DhKey::new(keys.uploader_secret()).public()
}

pub(crate) fn funding_txid(home: &Home) -> Txid {
    home.channel.terms().funding.txid
}
