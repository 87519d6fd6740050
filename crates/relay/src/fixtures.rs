//! Made-up phones, payments and channels, for the tests of single parts.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use tallyfern_channel::{Basis, ChannelKeys, Draft, Funded, Stake};
use tallyfern_replica::store::MemoryStore;
use tallyfern_replica::{Bytes, StateView};
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::{Directory, FeeRate, RelayEntry, RelayStatus, TowerEntry};
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::payment::{Face, Letter};
use tallyfern_wire::phone::{Hello, Offer};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{ConnectionId, GroupId, PhoneId, Preimage, RelayId, Tag, TowerId, codec};

use crate::config::Settings;
use crate::parts::channels::{Party, Phase};
use crate::parts::mail::Mail;
use crate::parts::members::LastHello;
use crate::parts::sessions::Session;
use crate::parts::{Indexed, Parts};
use crate::store::{Prefix, take_changes};

pub const OWN: RelayId = RelayId(0);
pub const PEER: RelayId = RelayId(1);

pub fn secret(number: u8) -> Secret {
    Secret([number; 32])
}

pub fn phone(number: u8) -> PhoneId {
    secret(number).link_key().public()
}

/// Its preimage is `number` repeated.
pub fn face(number: u8) -> Face {
    Face { hash: Preimage([number; 32]).hash(), amount: 1000, expiry: 5000 }
}

pub fn zeros<T: serde::de::DeserializeOwned>() -> T {
    postcard::from_bytes(&[0; 512]).unwrap()
}

/// For a phone at `PEER`.
pub fn offer(number: u8) -> Offer {
    let bucket = (Bucket::of(&secret(number).identity_key().public(), PEER), 0);
    Offer { face: face(number), payee_relay: PEER, bucket, ..zeros() }
}

pub fn letter(payee: PhoneId, number: u8) -> Mail {
    let mut letter: Letter = zeros();
    letter.face = face(number);
    Mail::new(payee, PEER, letter, <_>::default())
}

pub fn hello(attempt: u64) -> (Hello, LastHello) {
    let hello = Hello { attempt, ..Hello::default() };
    let taken =
        LastHello::new(&hello, tallyfern_net::takeover_token(&phone(1), &codec::encode(&hello)));
    (hello, taken)
}

/// It began at time 0.
pub fn session(connection: ConnectionId, phone: PhoneId) -> Session {
    Session::new((connection, phone), hello(1), (None, false), Default::default(), 0)
}

/// Of `OWN`, in a network of two relays and one group of three towers.
pub fn settings() -> Settings {
    let relay = |id: RelayId| RelayEntry {
        id,
        link_key: phone(100 + id.0 as u8),
        fee: FeeRate { base: 0, parts_per_million: 0 },
        status: RelayStatus::Serving,
        ..zeros()
    };
    let tower = |id| TowerEntry { id: TowerId(id), group: GroupId(0), ..zeros() };
    let directory = Directory {
        block_ms: 2000,
        penalty_window: 144,
        relays: vec![relay(OWN), relay(PEER)],
        towers: (0..3).map(tower).collect(),
        margins: Margins::LONG,
        ..zeros()
    };
    Settings::new(OWN, secret(100), Arc::new(directory))
}

/// Of a relay that has no records.
pub fn parts() -> Parts {
    parts_of(&StateView::of(&MemoryStore::default()))
}

fn parts_of(state: &StateView) -> Parts {
    Parts::load(settings(), state, Indexed::load(state, usize::MAX).unwrap(), 0).unwrap().0
}

/// What the next leader loads, if all of the changes to `parts()` are committed.
pub fn reloaded(parts: Parts) -> Parts {
    reloaded_without(parts, &[])
}

/// Likewise if 0.9.0 had stored its letters.
pub fn upgraded(parts: Parts) -> Parts {
    reloaded_without(parts, &[Prefix::OwedSums as u8])
}

fn reloaded_without(mut parts: Parts, tables: &[u8]) -> Parts {
    let batch = take_changes(&mut parts);
    let pairs = batch.iter().filter(|(key, _)| !tables.contains(&key[0]));
    let pairs = pairs.filter_map(|(key, value)| Some((Bytes::new(key), Bytes::new(value?))));
    let state = StateView::of_pairs(pairs.map(Ok::<_, tallyfern_replica::Error>)).unwrap();
    parts_of(&state)
}

pub fn coin(number: u8) -> OutPoint {
    OutPoint::new(Txid::from_byte_array([number; 32]), 0)
}

/// Signs a funding for `phone(number)`, which spends the relay's `coin(number)`.
pub fn fund(parts: &mut Parts, number: u8) -> Tag {
    let basis = || Basis { kind: ChannelKind::Phone, penalty_window: 144, splice: None };
    parts.utxos.add(coin(number), 1_000_000, None);
    let (coins, change) =
        (Vec::from_iter(parts.utxos.spendable(coin(number))), parts.utxos.change_key());
    let host = Stake::new(ChannelKeys::new(secret(number + 50)), 50_000, coins, change);
    let guest = Stake::new(ChannelKeys::new(secret(number)), 0, Vec::new(), change);
    let (draft, accept) = Draft::accept(basis(), host, guest.contribution.clone()).unwrap();
    let (_, commit) = Draft::commit(basis(), guest, accept).unwrap();
    let ticket = Ticket::new(OWN, &parts.context.identity_key, draft.tag(), phone(number));
    let funded: Funded = draft.fund(commit).unwrap().0;
    let party = Party::Phone { id: phone(number), ticket, index: 0, salt: Default::default() };
    parts.enrol_channel().add_channel(party, funded, None)
}

pub fn open(parts: &mut Parts, number: u8) -> Tag {
    let tag = fund(parts, number);
    parts.enter_phase().enter_phase(tag, Phase::Open);
    tag
}
