//! Putting locked payments into claim locks, if their payee has time to reveal.

use std::ops::Bound;

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, ConnectionId, Height, Tag};

use crate::borrows::ClaimLettersHandler;
use crate::effects::Timer;
use crate::timing::{RELEASE_RETRY_MS, REVEAL_BLOCKS, SLOW_COMMIT_MS, SLOW_REVEAL_BLOCKS};

impl ClaimLettersHandler<'_> {
    /// Takes ready payments, nearest expiry first, into locks worth at most `room`.
    pub fn batch_claims(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        mut room: Amount,
    ) -> Vec<ClaimLock> {
        let mut batch = ClaimBatch::new(self.settings.margins());
        let (places, mut taken) = (self.sessions[&connection].shown().most_in_a_batch(), 0);
        let (mut start, blocks) = (Bound::Unbounded, self.reveal_blocks(connection));
        let phone = self.sessions[&connection].phone();
        while let Some((expiry, hash)) = self.sessions[&connection].letters().next_ready(start)
            && taken < places
        {
            start = Bound::Excluded((expiry, hash));
            let in_time = self.is_in_time(expiry, blocks);
            if in_time && !self.is_quick_enough(expiry, blocks) {
                // A claim that is late ends in a close. The letter keeps its lock, in case the
                // relay speeds up in time.
                let at_ms = (self.context.now_ms + 1).next_multiple_of(RELEASE_RETRY_MS);
                self.effects.is_due(at_ms, Timer::Session(connection));
                continue;
            }
            let amount = self.mail.get((phone, hash)).map_or(0, |it| it.letter.face.amount);
            let letters = self.sessions[&connection].letters();
            let Some(sale) = letters.ready_with(Face { hash, amount, expiry }) else { continue };
            // A sale that has more notes than a batch has places goes alone.
            if (taken > 0 && taken + sale.len() > places) || !batch.has_places(&sale) {
                break;
            }
            let amount = sale.iter().map(|it| it.amount).fold(0, Amount::saturating_add);
            let goes = (in_time && amount <= room && self.chain.is_fresh(self.context.now_ms))
                && sale.iter().all(|&it| self.can_be_claimed(connection, it));
            self.sessions[&connection].shown_mut().begin_batch();
            for face in sale {
                self.sessions[&connection].letters_mut().unready(expiry, face.hash);
                if goes {
                    batch.add(face);
                    (room, taken) = (room - face.amount, taken + 1);
                    self.mail.begin_claim((phone, face.hash), tag);
                } else if self.mail.get((phone, face.hash)).is_some_and(|it| it.claim.is_none()) {
                    self.keep_mailbox().give_back((phone, face.hash));
                    let at_ms = self.context.now_ms + RELEASE_RETRY_MS;
                    self.sessions[&connection].letters_mut().try_again(face.hash, at_ms);
                }
            }
        }
        // A payment on its own can hold no other up.
        let is_waivable = taken > 1;
        batch.into_locks().into_iter().map(|lock| ClaimLock { is_waivable, ..lock }).collect()
    }

    pub(super) fn can_be_claimed(&self, connection: ConnectionId, face: Face) -> bool {
        // A lock that was kept from an earlier session must not spoil a second update.
        let session = &self.sessions[&connection];
        let is_wanted = session.shown().token(&face.hash).is_some()
            || !session.presence().is_wary(self.context.now_ms);
        let mail = self.mail.get((session.phone(), face.hash)).filter(|it| it.letter.face == face);
        let mail = mail.filter(|it| it.unjudged.is_none());
        is_wanted && mail.is_some_and(|it| it.claim.is_none() && it.upstream.is_some())
    }

    /// Whether a payee that takes up to `blocks`, with the one that has begun, would still reveal.
    fn is_in_time(&self, expiry: Height, blocks: Height) -> bool {
        self.chain.height() + self.chain.distance_blocks(self.settings) + blocks.saturating_sub(1)
            < self.settings.margins().last_deadline(expiry)
    }

    /// A claim's own margin has room for the relay's delay, unless that is long or worse may come.
    fn is_quick_enough(&self, expiry: Height, link_blocks: Height) -> bool {
        let is_slow =
            self.pace.was_strained(self.context.now_ms) || self.pace.delay_ms() >= SLOW_COMMIT_MS;
        let delay = self.pace.delay_blocks(self.settings, self.context.now_ms) + SETTLE_BLOCKS;
        // The close comes only after the overtime.
        let delay = delay.saturating_sub(self.settings.margins().overtime());
        !is_slow || self.is_in_time(expiry, link_blocks + delay)
    }

    /// Two round trips, and the block that has begun. With less, the relay would close over the lock.
    fn reveal_blocks(&self, connection: ConnectionId) -> Height {
        let round_trip_ms = self.sessions[&connection].presence().round_trip_ms();
        let blocks = 1 + (2 * round_trip_ms).div_ceil(self.settings.directory.block_ms);
        blocks.clamp(REVEAL_BLOCKS.into(), SLOW_REVEAL_BLOCKS.into()) as Height
    }
}
