//! The account as earlier releases stored it. Its layout must not change.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Transaction;
use serde::Deserialize;
use tallyfern_channel::{Channel, State};
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::envelope::Record;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Amount, Height, RelayId, upgrade};

use crate::records::coins::{OwnCoin, Wish};
use crate::records::custody::Role;
use crate::records::home::{Claims, Custody, Line};
use crate::records::orders::Opening;
use crate::records::phase::Phase;

/// The fields that version 2 added at the end, all empty.
const ADDED_SINCE_VERSION_1: [u8; 3] = [0; 3];
/// Those that version 4 added at the end, a zero for each.
const ADDED_SINCE_VERSION_3: [u8; 5] = [0; 5];
/// The one that version 5 added at the end.
const ADDED_SINCE_VERSION_4: [u8; 1] = [0];

#[derive(Deserialize)]
struct Account {
    relay: RelayId,
    next_number: u64,
    next_channel: u32,
    opening: Option<Opening>,
    stays: bool,
    room: Amount,
    wish: Option<Wish>,
    next: Option<Next>,
    home: Option<Home>,
    ended: Vec<Home>,
    coins: Vec<OwnCoin>,
    past_fees: Amount,
    past_relays: Vec<RelayId>,
    moves: u32,
    move_is_stored: bool,
    recovery: Option<Restore>,
    scans: bool,
    owed_visits: BTreeMap<RelayId, u8>,
    unasked: BTreeMap<RelayId, u8>,
    scanned: u32,
}

#[derive(Deserialize)]
struct Next {
    home: Home,
    tx: Transaction,
    fee: Amount,
    withdrawn: Amount,
    confirmed: Option<Height>,
}

#[derive(Deserialize)]
struct Home {
    channel: Channel,
    ticket: Ticket,
    index: u32,
    line: Line,
    owed: Vec<Record>,
    uncovered: Vec<State>,
    claims: Claims,
    phase: Phase,
    stale: bool,
    restored: bool,
    replaced: bool,
    farewell: Option<Transaction>,
}

#[derive(Deserialize)]
struct Restore {
    _answered: BTreeSet<RelayId>,
    _known_at: Option<RelayId>,
}

impl From<Next> for crate::records::home::Next {
    fn from(Next { home, tx, fee, withdrawn, confirmed }: Next) -> Self {
        Self { home: home.into(), tx, fee, withdrawn, confirmed }
    }
}

impl From<Home> for crate::records::home::Home {
    fn from(old: Home) -> Self {
        let custody = if old.restored { Custody::Restored } else { Custody::Shared };
        Self {
            owed: old.owed,
            uncovered: old.uncovered,
            claims: old.claims,
            phase: old.phase,
            is_old: old.stale || old.restored,
            replaced: old.replaced,
            farewell: old.farewell,
            ..Self::new(old.channel, old.ticket, old.index, old.line, custody)
        }
    }
}

pub(super) fn decode_version_1(fields: &[u8]) -> Result<crate::account::Account, DecodeError> {
    decode_version_2(&[fields, &ADDED_SINCE_VERSION_1].concat())
}

pub(super) fn decode_version_2(fields: &[u8]) -> Result<crate::account::Account, DecodeError> {
    let old: Account = upgrade::decode(fields)?;
    let is_stale = old.home.as_ref().or(old.ended.last()).is_some_and(|home| home.stale);
    let is_open_copy =
        |home: &Home| home.restored && (home.phase.is_open() || home.phase.is_unconfirmed());
    // `Wallet::load` starts such a restore afresh.
    let is_restoring =
        old.recovery.is_some() || old.home.iter().chain(&old.ended).any(is_open_copy);
    Ok(crate::account::Account {
        role: if is_stale { Role::Outdated } else { Role::Writer },
        next_number: old.next_number,
        next_channel: old.next_channel,
        opening: old.opening,
        stays: old.stays,
        room: old.room,
        wish: old.wish,
        next: old.next.map(|next| Box::new(next.into())),
        home: old.home.map(Into::into),
        ended: old.ended.into_iter().map(Into::into).collect(),
        coins: old.coins,
        past_fees: old.past_fees,
        past_relays: old.past_relays,
        moves: old.moves,
        move_is_stored: old.move_is_stored,
        recovery: (is_restoring && !is_stale).then(Default::default),
        scans: old.scans,
        owed_visits: old.owed_visits,
        unasked: old.unasked,
        scanned: old.scanned,
        ..crate::account::Account::new(old.relay)
    })
}

pub(super) fn decode_version_3(fields: &[u8]) -> Result<crate::account::Account, DecodeError> {
    decode_version_4(&[fields, &ADDED_SINCE_VERSION_3].concat())
}

pub(super) fn decode_version_4(fields: &[u8]) -> Result<crate::account::Account, DecodeError> {
    upgrade::decode(&[fields, &ADDED_SINCE_VERSION_4].concat())
}
