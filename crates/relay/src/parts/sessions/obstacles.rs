//! What keeps some of an awake payee's letters from being paid, so that they hide no others.

use std::collections::BTreeSet;

use tallyfern_wire::{Amount, PaymentHash, RelayId};

use super::letters::{Attempt, Letters};
use crate::parts::mail::{Mail, Mailbox};
use crate::parts::peers::Peers;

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

impl Letters {
    /// For the releases that `origin` has refused.
    pub fn end_pauses(&mut self, origin: RelayId, mail: Mailbox, now_ms: u64) {
        let is_paused = |(hash, it): &(&PaymentHash, &Attempt)| {
            matches!(it, Attempt::NotBefore(at_ms) if *at_ms > now_ms)
                && mail.get(hash).is_some_and(|mail| mail.origin == origin)
        };
        let paused = Vec::from_iter(self.attempts.iter().filter(is_paused).map(|(hash, _)| *hash));
        paused.into_iter().for_each(|hash| self.try_again(hash, now_ms));
    }

    /// Derived afresh from the links and the releases, so no event can leave a letter behind.
    pub fn note_obstacles(
        &mut self,
        final_room: Option<Amount>,
        mail: Mailbox,
        peers: &Peers,
        now_ms: u64,
    ) {
        let mut relays: BTreeSet<_> =
            peers.ids().filter(|&relay| peers.link_to(relay).is_none()).collect();
        let released = || {
            let attempts = self.attempts.iter();
            attempts.filter_map(|(hash, attempt)| Some((mail.get(hash)?, *attempt)))
        };
        let overdue = self.attempts.iter().filter(|(_, it)| it.is_overdue(now_ms));
        relays.extend(overdue.filter_map(|(hash, _)| Some(mail.get(hash)?.origin)));
        let too_large = final_room.and_then(|room| {
            released().map(|(mail, _)| mail.letter.face.amount).filter(|&it| it > room).min()
        });
        let obstacles = Obstacles { relays, too_large };

        let mut stuck = Vec::new();
        for (mail, attempt) in released().take_while(|_| !obstacles.is_empty()) {
            // The oldest releases stay, so that a slow relay is not started afresh for ever. Then
            // the smallest that lack room, which keep asking for a top-up.
            let rank = match attempt {
                _ if !obstacles.hold_up(mail) => continue,
                _ if self.sales.of(&mail.letter.face.hash).is_some() => continue,
                _ if peers.link_to(mail.origin).is_none() => (2, 0),
                Attempt::NotBefore(_) => (1, mail.letter.face.amount),
                Attempt::Sent { at_ms, .. } if attempt.is_overdue(now_ms) => (0, at_ms),
                Attempt::Sent { .. } => continue,
            };
            stuck.push((rank, mail.rank()));
        }
        stuck.sort_unstable();
        if !obstacles.include(&self.obstacles) {
            self.shown.line_up_again();
        }
        let surplus = stuck.into_iter().skip(self.shown.places_for_stuck());
        (self.obstacles, self.stuck) = (obstacles, surplus.map(|(_, turn)| turn).collect());
        self.make_way(final_room, mail);
    }
}
