//! All that the wallet stores besides its payments.

mod earlier;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use bitcoin::{Transaction, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{Channel, State, Unheard, records};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::Side;
use tallyfern_wire::codec::{self, DecodeError};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::envelope::{MAX_ENVELOPE_RECORDS, Record, RecordKind};
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::stamp::RecordHash;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{
    Amount, GroupId, PaymentHash, RelayId, RevocationSecret, StateNumber, upgrade,
};

use crate::canvass::BackupStarts;
use crate::closing::Phase;
use crate::custody::Role;
use crate::diary::Diary;
use crate::link::{Bustle, RoundTrip};
use crate::mark::Marks;
use crate::opening::Next;
use crate::paying::LastHeight;
use crate::recovery::Recovery;
use crate::reorgs::Unburied;
use crate::towers::{Cover, Silences};
use crate::waking::KeptWakeToken;
use crate::{CloseReport, Opening};

const ACCOUNT_VERSION: u8 = 7;
const MAX_UNCOVERED_STATES: usize = 2 * MAX_ENVELOPE_RECORDS;

#[derive(Serialize, Deserialize)]
pub(crate) struct Account {
    pub relay: RelayId,
    pub next_number: u64,
    /// The index of the next channel.
    pub next_channel: u32,
    /// The channel that the user asked for, until one is final.
    pub opening: Option<Opening>,
    /// The user wants a channel, so the wallet opens another after a close.
    pub stays: bool,
    pub room: Amount,
    pub wish: Option<Wish>,
    pub next: Option<Box<Next>>,
    pub home: Option<Home>,
    /// Channels whose end on chain is final, oldest first.
    pub ended: Vec<Home>,
    pub coins: Vec<OwnCoin>,
    /// Of splices, and of closes that are no longer kept.
    pub past_fees: Amount,
    /// The relays that printed invoices may name, latest first.
    pub past_relays: Vec<RelayId>,
    pub moves: u32,
    pub move_is_stored: bool,
    pub recovery: Option<Recovery>,
    /// A restored wallet has yet to look for its coins.
    pub scans: bool,
    /// Relays that may not have heard that their news was shown, and the tries left for each.
    pub owed_visits: BTreeMap<RelayId, u8>,
    /// Relays that have yet to give a restored wallet their backup, likewise.
    pub unasked: BTreeMap<RelayId, u8>,
    /// The channel index that the look for coins has reached.
    pub scanned: u32,
    /// The last index that each relay has named. Any of them may be a lie, so the look takes in all.
    pub named_indexes: BTreeMap<RelayId, u32>,
    pub role: Role,
    pub marks: Marks,
    /// 0 until the words are restored, and higher with each restore.
    pub generation: u64,
    pub unburied: Unburied,
    pub round_trip: RoundTrip,
    /// No hello of this wallet's has had this number, or a later one.
    pub attempts: u64,
    pub last_height: Option<LastHeight>,
    pub silences: Silences,
    pub bustle: Bustle,
    /// For how long, over all wakes, the wallet has waited in vain for its next channel: for a relay to
    /// give one, for letters to let a deposit's splice begin, or for blocks with room to take `next`.
    pub waited_ms: u64,
    #[serde(with = "upgrade::added")]
    pub diary: Diary,
    #[serde(with = "upgrade::added")]
    pub backup_starts: BackupStarts,
    #[serde(with = "upgrade::added")]
    pub wake_token: KeptWakeToken,
    /// The last line whose close the user has ordered.
    #[serde(with = "upgrade::added")]
    pub last_closed: Option<Line>,
}

impl Account {
    fn new(relay: RelayId) -> Self {
        Self {
            relay,
            next_number: 0,
            next_channel: 0,
            opening: None,
            stays: false,
            room: 0,
            wish: None,
            next: None,
            home: None,
            ended: Vec::new(),
            coins: Vec::new(),
            past_fees: 0,
            past_relays: Vec::new(),
            moves: 0,
            move_is_stored: true,
            recovery: None,
            scans: false,
            owed_visits: BTreeMap::new(),
            unasked: BTreeMap::new(),
            scanned: 0,
            named_indexes: BTreeMap::new(),
            role: Role::Writer,
            marks: Marks::default(),
            generation: 0,
            unburied: Unburied::default(),
            round_trip: RoundTrip::default(),
            attempts: 0,
            last_height: None,
            silences: Silences::default(),
            bustle: Bustle::default(),
            waited_ms: 0,
            diary: Diary::default(),
            backup_starts: BackupStarts::default(),
            wake_token: KeptWakeToken::default(),
            last_closed: None,
        }
    }
}

/// Drops a relay that has no tries left.
pub(crate) fn spend_try(tries: &mut BTreeMap<RelayId, u8>, relay: RelayId) {
    let left = tries.remove(&relay).and_then(|left| left.checked_sub(1));
    tries.extend(left.map(|left| (relay, left)));
}

/// Names a channel and all its splices: the index of the first.
pub(crate) type Line = u32;
/// Lines from here on are no index of a channel that this wallet may open.
pub(crate) const BORROWED_LINES: Line = 1 << 31;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wish {
    Withdraw { amount: Amount, to: VerifyKey },
    Leave { to: VerifyKey },
    Close,
    PayOut(Payout),
}

/// A withdrawal from plain coins.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Payout {
    /// `None` for all that there is.
    pub amount: Option<Amount>,
    pub to: VerifyKey,
    /// It spends this many of the account's first coins. 0 until they are chosen.
    pub coins: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OwnCoin {
    pub coin: Coin,
    /// The index of the channel that paid it out. `None` for the seed's coin key.
    pub channel: Option<u32>,
}

impl OwnCoin {
    pub fn sum(coins: &[OwnCoin]) -> Amount {
        coins.iter().fold(0, |sum, own| own.coin.amount.saturating_add(sum)).min(MAX_AMOUNT)
    }
}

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
        }
    }

    /// From a diary or a backup, either of which may have an old state.
    pub fn restored(channel: Channel, ticket: Ticket, index: u32) -> Self {
        let mut home = Self::new(channel, ticket, index, index | BORROWED_LINES, Custody::Restored);
        home.is_old = true;
        home.phase.begin(false);
        home
    }

    pub fn report(&self) -> Option<&CloseReport> {
        self.phase.report()
    }

    pub fn is_restored(&self) -> bool {
        self.custody == Custody::Restored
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
}

/// Remembers whether the account has changed since it was last stored.
pub(crate) struct StoredAccount {
    account: Account,
    changed: bool,
    /// The keystore does not match. That is not stored, as the right keystore may come back.
    is_disowned: bool,
}

impl StoredAccount {
    pub fn new(relay: RelayId) -> Self {
        Self { account: Account::new(relay), changed: true, is_disowned: false }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut account: Account = match bytes {
            [1, fields @ ..] => earlier::decode_version_1(fields)?,
            [2, fields @ ..] => earlier::decode_version_2(fields)?,
            [3, fields @ ..] => earlier::decode_version_3(fields)?,
            [4, fields @ ..] => earlier::decode_version_4(fields)?,
            // It lacks only the newest kind of channel.
            [5, fields @ ..] => upgrade::decode(fields)?,
            _ => upgrade::decode_versioned(ACCOUNT_VERSION, bytes)?,
        };
        if bytes[0] < ACCOUNT_VERSION {
            account.diary = Diary::of_upgrade(account.next_number);
        }
        Ok(Self { account, changed: false, is_disowned: false })
    }

    pub fn edit(&mut self) -> &mut Account {
        self.changed = true;
        &mut self.account
    }

    pub fn edit_home(&mut self) -> &mut Home {
        self.edit().home.as_mut().expect("the caller has seen the channel")
    }

    /// Oldest first.
    pub fn homes(&self) -> impl Iterator<Item = &Home> {
        self.ended.iter().chain(&self.home)
    }

    pub fn line(&self, line: Line) -> Option<&Home> {
        self.homes().find(|home| home.line == line)
    }

    pub fn edit_line(&mut self, line: Line) -> &mut Home {
        let Account { ended, home, .. } = self.edit();
        ended.iter_mut().chain(home).find(|home| home.line == line).expect("the caller has seen it")
    }

    pub fn usable_home(&self) -> Option<&Home> {
        self.home.as_ref().filter(|home| home.is_usable())
    }

    pub fn take_number(&mut self) -> u64 {
        self.edit().next_number += 1;
        self.next_number - 1
    }

    /// `marks` serve if the user takes the file over.
    pub fn disown(&mut self, marks: Marks) {
        (self.account.marks, self.is_disowned) = (marks, true);
    }

    pub fn own(&mut self) {
        (self.is_disowned, self.changed) = (false, true);
    }

    pub fn is_disowned(&self) -> bool {
        self.is_disowned
    }

    pub fn is_unsaved(&self) -> bool {
        self.changed && !self.is_disowned
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(ACCOUNT_VERSION, &self.account)
    }

    pub fn take_write(&mut self) -> Vec<u8> {
        // Until its second write, a file matches any empty keystore.
        self.changed = !self.marks.has_rolled();
        self.encode()
    }
}

impl Deref for StoredAccount {
    type Target = Account;

    fn deref(&self) -> &Account {
        &self.account
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_told_that_the_account_is_newer_and_older_ones_still_open() {
        let account = StoredAccount::new(RelayId(3));
        let refusal = codec::decode_versioned::<Account>(6, &account.encode()).err();
        assert!(matches!(refusal, Some(DecodeError::Version { .. })));
        for version in [5, 6] {
            let bytes = upgrade::encode_versioned(version, &*account);
            assert_eq!(StoredAccount::decode(&bytes).unwrap().relay, RelayId(3));
        }
    }
}
