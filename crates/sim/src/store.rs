//! What phones and relays have made durable.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Deserialize;
use tallyfern_chain::Cursor;
use tallyfern_channel::Channel;
use tallyfern_relay::{Prefix, whole_record};
use tallyfern_replica::{Batch, StateView};
use tallyfern_wallet::phone::{Books, Transfer};
use tallyfern_wallet::{Mark, Payment, Setup, Turn, Wallet};
use tallyfern_wire::channel::Step;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::payment::{Face, Letter, Notice};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{
    Amount, Height, PaymentHash, PhoneId, Preimage, RelayId, ReleaseHash, StateNumber, Tag, codec,
};

#[derive(Clone)]
pub struct PhoneStore {
    pub directory: Arc<Directory>,
    /// Empty for a wallet that has only its seed.
    pub account: Vec<u8>,
    /// By number.
    pub payments: BTreeMap<u64, Payment>,
    pub books: Books,
    pub transfers: BTreeMap<u64, Transfer>,
    /// The Unix time at which each began.
    pub began_ms: BTreeMap<u64, u64>,
    /// Those that have no line.
    pub past_ids: tallyfern_wallet::IdSet,
}

impl PhoneStore {
    pub fn new(directory: Arc<Directory>) -> Self {
        let (account, payments, books, transfers, began_ms, past_ids) = Default::default();
        Self { directory, account, payments, books, transfers, began_ms, past_ids }
    }

    /// A wallet's file keeps no note that has ended unspent. Payments have no dates here.
    pub(crate) fn lines_of(&self, told: &Payment) -> Vec<(u64, Payment)> {
        let kept = self.payments.values().filter(|it| it.is_open() || !it.is_unspent_note());
        // As a phone's file does, it gives the claims of all letters with the hash.
        let hash = |it: &Payment| it.incoming().map(|got| got.face.hash);
        let is_like = |it: &&Payment| {
            it.key() == told.key() || hash(it).is_some_and(|it| Some(it) == hash(told))
        };
        kept.filter(is_like).map(|it| (0, it.clone())).collect()
    }

    pub(crate) fn keep_books(&mut self, wallet: &mut Wallet, turn: &mut Turn, now_ms: u64) {
        let needed = self.transfers.values().take_while(|_| turn.tells_of_transfers());
        let stored = Vec::from_iter(needed.map(|it| (self.began_ms[&it.number], *it)));
        for it in self.books.follow(wallet, turn, None, &stored) {
            let began_ms = turn.recalled_ms.get(&it.number).copied();
            self.began_ms.entry(it.number).or_insert(began_ms.unwrap_or(now_ms));
            self.transfers.insert(it.number, it);
        }
        self.transfers.retain(|_, it| !it.is_void());
    }

    /// What a restore takes from a backup of the history.
    pub(crate) fn history(&self) -> Self {
        let (books, left_out) = self.books.for_backup(self.transfers.values().copied());
        let mut kept = Self { account: Vec::new(), books, ..self.clone() };
        kept.payments.retain(|_, it| !it.is_open());
        kept.transfers.retain(|number, _| !left_out.contains(number));
        kept
    }

    /// `mark` is what the handset's keystore holds.
    pub fn restore(&self, setup: Setup, mark: Option<Mark>) -> Wallet {
        if self.account.is_empty() {
            let last = self.payments.keys().chain(self.began_ms.keys()).max();
            return Wallet::recover_after(setup, last.map_or(0, |it| it + 1));
        }
        let open = self.payments.values().filter(|payment| payment.is_open()).cloned();
        let restored = Wallet::load(setup, &self.account, open.collect());
        let mut wallet = restored.expect("a wallet reads what it wrote");
        wallet.check_mark(mark);
        wallet
    }
}

/// The start of a relay's record of a channel.
#[derive(Deserialize)]
pub struct StoredChannel {
    party: OtherSide,
    pub channel: Channel,
}

#[derive(Deserialize)]
enum OtherSide {
    Phone { id: PhoneId, ticket: Ticket, _index: u32 },
    Relay(RelayId),
}

#[derive(Deserialize)]
enum Standing {
    InBlock { _height: Height },
    Undone,
    Void { _height: Height },
}

/// The start of a relay's record of a letter.
#[derive(Deserialize)]
struct StoredMail {
    payee: PhoneId,
    _origin: RelayId,
    letter: Letter,
    _is_crowded: bool,
    _upstream: Option<Option<Tag>>,
    _claim: Option<Tag>,
    preimage: Option<Preimage>,
}

impl StoredMail {
    fn decode(value: &[u8]) -> Self {
        postcard::take_from_bytes(&value[1..]).expect("a record starts with these").0
    }
}

/// The place of `Replaced` among a channel's phases. Only `Closing` comes after it.
const REPLACED: u8 = 3;

impl StoredChannel {
    pub fn decode(value: &[u8]) -> Self {
        postcard::take_from_bytes(&value[1..]).expect("a record starts with its channel").0
    }

    /// `None` for a phone's channel.
    pub fn peer(&self) -> Option<u16> {
        if let OtherSide::Relay(relay) = self.party { Some(relay.0) } else { None }
    }

    pub fn is_with(&self, phone: PhoneId) -> bool {
        matches!(self.party, OtherSide::Phone { id, .. } if id == phone)
    }

    /// `None` for a trunk.
    pub fn ticket(&self) -> Option<Ticket> {
        if let OtherSide::Phone { ticket, .. } = self.party { Some(ticket) } else { None }
    }
}

/// The start of a relay's record of a payment.
#[derive(Deserialize)]
pub(crate) struct StoredPayment {
    _payer: (PhoneId, Tag),
    pub face: Face,
    _terms: (Amount, Vec<u8>, bool, ReleaseHash),
    pub payee_relay: RelayId,
    _notice: Option<Box<Notice>>,
    status: u8,
}

impl StoredPayment {
    pub fn is_held(&self) -> bool {
        self.status == HELD
    }
}

/// The place of `Held` among a payment's statuses.
const HELD: u8 = 1;

/// What a relay's leaders were told is committed, kept apart from the replicas' own stores.
#[derive(Default)]
pub struct RelayStore {
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Whole, like the next.
    deleted_channels: BTreeMap<Vec<u8>, Vec<u8>>,
    first_channels: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Every piece of a channel that a leader has found or proposed.
    known_pieces: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Each with its state and its encoded changes.
    drafts: BTreeSet<(Tag, StateNumber, Vec<u8>)>,
    /// The letters that have been stored with their preimages.
    revealed: BTreeSet<PaymentHash>,
    /// The newest term that has had a leader, and that leader.
    term: u64,
    pub(crate) leader: usize,
    /// The last height that a leader has been told is the tip. It may not act before that (R6).
    pub(crate) told_tip: Height,
    /// This term's proposals that may or may not survive, by sequence number.
    proposed: BTreeMap<u64, Batch>,
    /// For each earlier term, its first write that did not survive.
    lost: BTreeMap<u64, u64>,
    work: RelayWork,
}

/// What a relay has committed, with every row that a turn writes again.
#[derive(Clone, Copy, Default)]
pub struct RelayWork {
    pub rows: u64,
    pub bytes: u64,
}

fn whole<'a>(row: (&[u8], &'a [u8]), rows: &BTreeMap<Vec<u8>, Vec<u8>>) -> Cow<'a, [u8]> {
    whole_record(row, |key| Ok(rows.get(key))).expect("a record's pieces are stored with it")
}

impl RelayStore {
    pub fn work_so_far(&self) -> RelayWork {
        self.work
    }

    /// The keys that begin with `prefix`, and their values.
    pub fn scan(&self, prefix: u8) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        self.records.range(vec![prefix]..).take_while(move |(key, _)| key[0] == prefix)
    }

    pub fn channel(&self, tag: Tag) -> Option<StoredChannel> {
        let key = codec::encode_versioned(Prefix::Channels as u8, &tag);
        let value = self.record(&key).or_else(|| Some(self.deleted_channels.get(&key)?.into()))?;
        Some(StoredChannel::decode(&value))
    }

    fn record(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        Some(whole((key, self.records.get(key)?), &self.records))
    }

    /// The channels that a batch writes, which may never be committed.
    pub(crate) fn channels_in(&mut self, batch: &Batch) -> Vec<StoredChannel> {
        let rows = |prefix: Prefix| {
            let rows = batch.iter().filter(move |(key, _)| key[0] == prefix as u8);
            rows.filter_map(|(key, value)| Some((key, value?)))
        };
        self.known_pieces.extend(rows(Prefix::Pieces).map(|it| (it.0.into(), it.1.into())));
        let decode = |row| StoredChannel::decode(&whole(row, &self.known_pieces));
        rows(Prefix::Channels).map(decode).collect()
    }

    /// Whether a splice or a close has ended the channel's updates.
    pub(crate) fn is_over(&self, tag: Tag) -> bool {
        self.phase(tag).is_none_or(|it| it >= REPLACED)
    }

    pub(crate) fn is_replaced(&self, tag: Tag) -> bool {
        self.phase(tag) == Some(REPLACED)
    }

    fn phase(&self, tag: Tag) -> Option<u8> {
        let value = self.record(&codec::encode_versioned(Prefix::Channels as u8, &tag))?;
        let start = postcard::take_from_bytes::<(StoredChannel, u8)>(&value[1..]);
        Some(start.expect("a channel's phase follows it").0.1)
    }

    pub(crate) fn payment(&self, hash: &PaymentHash) -> Option<StoredPayment> {
        let value = self.records.get(&codec::encode_versioned(Prefix::Payments as u8, hash))?;
        Some(postcard::take_from_bytes(&value[1..]).expect("a record starts with these").0)
    }

    pub(crate) fn coins_worth(&self) -> Amount {
        let worth = |(_, value): (_, &Vec<u8>)| {
            postcard::take_from_bytes::<Amount>(&value[1..]).expect("a coin starts with that").0
        };
        self.scan(Prefix::Coins as u8).map(worth).fold(0, Amount::saturating_add)
    }

    /// The channel as it was opened.
    pub fn first_channel(&self, tag: Tag) -> Option<StoredChannel> {
        let value =
            self.first_channels.get(&codec::encode_versioned(Prefix::Channels as u8, &tag))?;
        Some(StoredChannel::decode(value))
    }

    /// The write that withdraws a draft may be committed along with the one that made it.
    pub(crate) fn has_had_draft(&self, tag: Tag, step: &Step) -> bool {
        let changes = step.changes.as_ref().map(codec::encode);
        changes.is_some_and(|changes| self.drafts.contains(&(tag, step.state, changes)))
    }

    pub(crate) fn letters_for(&self, payee: PhoneId) -> impl Iterator<Item = Letter> {
        self.mail().filter(move |it| it.payee == payee).map(|it| it.letter)
    }

    fn mail(&self) -> impl Iterator<Item = StoredMail> {
        self.scan(Prefix::Mail as u8).map(|(_, value)| StoredMail::decode(value))
    }

    /// The write that deletes a letter may be committed along with the one that stored its preimage.
    pub(crate) fn has_had_preimage(&self, preimage: Preimage) -> bool {
        self.revealed.contains(&preimage.hash())
            || self
                .scan(Prefix::Mail as u8)
                .any(|(_, it)| it.windows(32).any(|it| it == preimage.0))
    }

    /// Of the last block that the relay has read.
    pub fn height(&self) -> Height {
        let cursor =
            self.scan(Prefix::Cursor as u8).next().map(|(_, value)| codec::decode(&value[1..]));
        cursor.map_or(0, |cursor: Result<Cursor, _>| cursor.expect("it is a cursor").height)
    }

    pub fn coins(&self) -> impl Iterator<Item = bitcoin::OutPoint> {
        self.scan(Prefix::Coins as u8)
            .map(|(key, _)| codec::decode(&key[1..]).expect("it is an outpoint"))
    }

    /// Whether it still offers a transaction that a reorg has undone, or amends for one.
    pub fn has_undone(&self) -> bool {
        self.recent().any(|(_, standing)| matches!(standing, Standing::Undone))
    }

    /// Whether it has given up a transaction that a reorg has undone.
    pub(crate) fn has_given_up(&self, txid: bitcoin::Txid) -> bool {
        self.recent()
            .any(|(tx, it)| matches!(it, Standing::Void { .. }) && tx.compute_txid() == txid)
    }

    fn recent(&self) -> impl Iterator<Item = (bitcoin::Transaction, Standing)> {
        self.scan(Prefix::RecentTransactions as u8).map(|(_, value)| {
            postcard::take_from_bytes(&value[1..]).expect("a record starts with these").0
        })
    }

    /// The channels that the relay still has a record of.
    pub fn kept_channels(&self) -> impl Iterator<Item = StoredChannel> {
        let all = self.scan(Prefix::Channels as u8);
        all.map(|(key, value)| StoredChannel::decode(&whole((key, value), &self.records)))
    }

    /// Every channel that the relay has ever had, as it last stored it.
    pub fn channels(&self) -> impl Iterator<Item = StoredChannel> {
        self.kept_channels()
            .chain(self.deleted_channels.values().map(|it| StoredChannel::decode(it)))
    }

    pub(crate) fn propose(&mut self, term: u64, sequence: u64, batch: &Batch) {
        match term == self.term {
            _ if batch.is_empty() => {}
            true => drop(self.proposed.insert(sequence, batch.clone())),
            false => drop(self.lost.entry(term).or_insert(sequence)),
        }
    }

    /// Tells whether all that the replica calls committed has survived so far.
    pub(crate) fn commit(&mut self, term: u64, sequence: u64) -> bool {
        while term == self.term && self.proposed.keys().next().is_some_and(|&it| it <= sequence) {
            self.apply_next();
        }
        self.lost.get(&term).is_none_or(|&lost| sequence < lost)
    }

    /// Tells whether `state` is all that was committed, and then some proposals in order.
    pub(crate) fn lead(&mut self, term: u64, leader: usize, state: &StateView) -> bool {
        if term <= self.term {
            return term < self.term;
        }
        let pairs = state.scan(&[]).map(|pair| pair.expect("memory does not fail"));
        let found: BTreeMap<_, _> =
            pairs.map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
        // Of proposals that lead to the same state, the last is taken to have survived.
        let (mut trial, mut survivors) = (self.records.clone(), None);
        survivors = survivors.or((trial == found).then_some(0));
        for (batch, count) in self.proposed.values().zip(1..) {
            for (key, value) in batch.iter() {
                match value {
                    Some(value) => trial.insert(key.to_vec(), value.to_vec()),
                    None => trial.remove(key),
                };
            }
            survivors = (trial == found).then_some(count).or(survivors);
        }
        (0..survivors.unwrap_or(0)).for_each(|_| self.apply_next());
        let lost = std::mem::take(&mut self.proposed).into_keys().next();
        self.lost.extend(lost.map(|sequence| (self.term, sequence)));
        let pieces = found.iter().filter(|(key, _)| key[0] == Prefix::Pieces as u8);
        self.known_pieces.extend(pieces.map(|(key, piece)| (key.clone(), piece.clone())));
        (self.records, self.term, self.leader) = (found, term, leader);
        survivors.is_some()
    }

    /// A test has taken the table away, so the next leader is not expected to have it.
    pub(crate) fn forget(&mut self, table: Prefix) {
        self.records.retain(|key, _| key[0] != table as u8);
    }

    fn note_channel(&mut self, key: &[u8], value: &[u8]) {
        self.first_channels.entry(key.to_vec()).or_insert_with(|| value.to_vec());
        let channel = StoredChannel::decode(value).channel;
        if let Some((state, changes)) = channel.drafted_state().zip(channel.draft_changes()) {
            self.drafts.insert((channel.terms().tag(), state.number, codec::encode(changes)));
        }
    }

    fn apply_next(&mut self) {
        let (_, batch) = self.proposed.pop_first().expect("the caller has counted them");
        for (key, value) in batch.iter() {
            self.work.rows += 1;
            self.work.bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
            if let Some(value) = value {
                if key[0] == Prefix::Channels as u8 {
                    let record = whole((key, value), &self.records).into_owned();
                    self.note_channel(key, &record);
                } else if key[0] == Prefix::Mail as u8 {
                    self.revealed.extend(StoredMail::decode(value).preimage.map(|it| it.hash()));
                }
                self.deleted_channels.remove(key);
                self.records.insert(key.to_vec(), value.to_vec());
            } else if let Some(old) =
                self.records.remove(key).filter(|_| key[0] == Prefix::Channels as u8)
            {
                let record = whole((key, &old), &self.known_pieces);
                self.deleted_channels.insert(key.to_vec(), record.into());
            }
        }
    }
}
