//! What keeps some of an awake payee's letters from being paid, so that they hide no others.

use std::collections::BTreeSet;

use tallyfern_wire::{Amount, ConnectionId, RelayId};

use super::letters::Attempt;
use crate::Relay;
use crate::mail::Mail;
use crate::splicing::Splice;

#[derive(Default)]
pub(super) struct Obstacles {
    /// Payers' relays that have no link, or sit on a release.
    relays: BTreeSet<RelayId>,
    /// From this amount up, the channel has no room and is getting none.
    too_large: Option<Amount>,
}

impl Obstacles {
    pub fn is_empty(&self) -> bool {
        self.relays.is_empty() && self.too_large.is_none()
    }

    pub fn hold_up(&self, mail: &Mail) -> bool {
        let is_too_large = self.too_large.is_some_and(|least| mail.letter.face.amount >= least);
        mail.claim.is_none() && (is_too_large || self.relays.contains(&mail.origin))
    }

    fn include(&self, earlier: &Self) -> bool {
        let least = |it: &Self| it.too_large.unwrap_or(Amount::MAX);
        self.relays.is_superset(&earlier.relays) && least(self) <= least(earlier)
    }
}

impl Relay {
    /// Derived afresh from the links and the releases, so no event can leave a letter behind.
    pub(super) fn note_obstacles(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        if session.letters.shown.in_line().next().is_none() {
            return;
        }
        let mut relays: BTreeSet<_> =
            self.peers.ids().filter(|&relay| self.link_to(relay).is_none()).collect();
        let released = || {
            let attempts = session.letters.attempts.iter();
            attempts.filter_map(|(hash, attempt)| Some((self.mail.get(hash)?, *attempt)))
        };
        let overdue = session.letters.attempts.iter().filter(|(_, it)| it.is_overdue(self.now_ms));
        relays.extend(overdue.filter_map(|(hash, _)| Some(self.mail.get(hash)?.origin)));
        let too_large = self.final_room(connection).and_then(|room| {
            released().map(|(mail, _)| mail.letter.face.amount).filter(|&it| it > room).min()
        });
        let obstacles = Obstacles { relays, too_large };

        let mut stuck = Vec::new();
        for (mail, attempt) in released().take_while(|_| !obstacles.is_empty()) {
            // The oldest releases stay, so that a slow relay is not started afresh for ever. Then
            // the smallest that lack room, which keep asking for a top-up.
            let rank = match attempt {
                _ if !obstacles.hold_up(mail) => continue,
                _ if self.link_to(mail.origin).is_none() => (2, 0),
                Attempt::NotBefore(_) => (1, mail.letter.face.amount),
                Attempt::Sent { at_ms, .. } if attempt.is_overdue(self.now_ms) => (0, at_ms),
                Attempt::Sent { .. } => continue,
            };
            stuck.push((rank, mail.turn()));
        }
        stuck.sort_unstable();
        let letters = &mut self.session(connection).letters;
        if !obstacles.include(&letters.obstacles) {
            letters.shown.line_up_again();
        }
        let surplus = stuck.into_iter().skip(letters.shown.places_for_stuck());
        (letters.obstacles, letters.stuck) = (obstacles, surplus.map(|(_, turn)| turn).collect());
    }

    /// The channel's room, if some letter lacks room and no top-up is on its way.
    fn final_room(&self, connection: ConnectionId) -> Option<Amount> {
        let session = &self.sessions[&connection];
        session.letters.blocked?;
        let is_put_off = session.splice != Splice::NotBefore(0);
        self.room_to_claim(connection)
            .filter(|_| is_put_off || self.wanted_room(connection).is_none())
    }
}
