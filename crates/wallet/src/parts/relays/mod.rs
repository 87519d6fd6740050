//! The wallet's relay, and those that it has had before.

pub(crate) mod directory_lookup;
pub(crate) mod patience;
pub(crate) mod search;
pub(crate) mod visits;

use std::collections::BTreeMap;

use tallyfern_wire::RelayId;
use tallyfern_wire::forwarding::MAX_PAST_RELAYS;

use crate::parts::stored::Stored;

/// Relays that have ended are silent in every restore, and must leave room for the wallet's own.
const PLACES_FOR_ENDED: usize = MAX_PAST_RELAYS - 2;
/// A relay that only waits to hear that its news was shown is given up after this many failures.
const OWED_TRIES: u8 = 32;

pub(crate) type Relays = Stored<RelaysRecord>;

pub(crate) struct RelaysRecord {
    pub relay: RelayId,
    /// The relays that printed invoices may name, latest first.
    pub past_relays: Vec<RelayId>,
    pub moves: u32,
    pub move_is_stored: bool,
    /// Relays that may not have heard that their news was shown, and the tries left for each.
    pub owed_visits: BTreeMap<RelayId, u8>,
    /// The serial of the directory that a new wallet's relay was drawn from, until it has a channel.
    pub drawn_under: Option<u32>,
}

impl Relays {
    pub fn relay(&self) -> RelayId {
        self.relay
    }

    /// No invoice names the relay before, so nothing is forwarded.
    pub fn draw_anew(&mut self, relay: RelayId, serial: u32) {
        let record = self.edit();
        (record.relay, record.drawn_under) = (relay, Some(serial));
    }

    pub fn end_draws(&mut self) {
        if self.drawn_under.is_some() {
            self.edit().drawn_under = None;
        }
    }

    /// `last_channels` is the relay of the channel that ended last.
    pub fn move_to(&mut self, relay: RelayId, last_channels: Option<RelayId>) {
        self.end_draws();
        let record = self.edit();
        let old = record.relay;
        // Relays that were only tried must not push out those that printed invoices name.
        if last_channels == Some(old) {
            record.past_relays.retain(|&past| past != old);
            record.past_relays.insert(0, old);
        } else if !record.past_relays.contains(&old) {
            record.past_relays.push(old);
        }
        record.past_relays.truncate(MAX_PAST_RELAYS);
        (record.relay, record.moves, record.move_is_stored) =
            (relay, record.moves.saturating_add(1), false);
    }

    pub fn forget_owed_visits(&mut self) {
        self.edit().owed_visits.clear();
    }

    pub fn raise_moves(&mut self, moves: u32) {
        self.edit().moves = self.moves.max(moves);
    }

    pub fn on_move_stored(&mut self) {
        self.edit().move_is_stored = true;
    }

    /// Ends a restore at `relay`. Old invoices may name any that is `silent` or has `ended`.
    pub fn settle_at(&mut self, relay: Option<RelayId>, silent: &[RelayId], ended: &[RelayId]) {
        let record = self.edit();
        record.relay = relay.unwrap_or(record.relay);
        // Any of them may be the one that printed invoices name.
        let guesses = ended.iter().rev().map(|&relay| (relay, PLACES_FOR_ENDED));
        for (relay, places) in silent.iter().map(|&it| (it, MAX_PAST_RELAYS)).chain(guesses) {
            if !record.past_relays.contains(&relay) && record.past_relays.len() < places {
                record.past_relays.push(relay);
            }
        }
    }

    /// The latest comes last.
    pub fn note_past(&mut self, relays: impl Iterator<Item = RelayId>) {
        let record = self.edit();
        for past in relays {
            record.past_relays.retain(|&known| known != past);
            record.past_relays.insert(0, past);
        }
        record.past_relays.truncate(MAX_PAST_RELAYS);
    }

    /// Counts a move, and at `least` so many. Tells whether any relay must hear of it.
    pub fn renew_forwardings(&mut self, least: u32) -> bool {
        let record = self.edit();
        if record.past_relays.iter().all(|&past| past == record.relay) {
            // An unfinished move has been called off, and no relay would ever confirm it.
            record.move_is_stored = true;
            record.past_relays.clear();
            return false;
        }
        record.moves = record.moves.saturating_add(1).max(least);
        record.move_is_stored = false;
        true
    }

    pub fn owe_visit(&mut self, relay: RelayId) {
        self.edit().owed_visits.insert(relay, OWED_TRIES);
    }

    pub fn on_visited(&mut self, relay: RelayId) {
        self.edit().owed_visits.remove(&relay);
    }

    pub fn spend_try(&mut self, relay: RelayId) {
        spend_try(&mut self.edit().owed_visits, relay);
    }
}

/// Drops a relay that has no tries left.
pub(crate) fn spend_try(tries: &mut BTreeMap<RelayId, u8>, relay: RelayId) {
    let left = tries.remove(&relay).and_then(|left| left.checked_sub(1));
    tries.extend(left.map(|left| (relay, left)));
}
