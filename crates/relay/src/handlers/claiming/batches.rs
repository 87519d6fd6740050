//! Putting locked payments into claim locks, if their payee has time to reveal.

use std::ops::Bound;

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, ConnectionId, Height, Tag};

use crate::borrows::ClaimingHandler;
use crate::effects::Timer;
use crate::timing::{RELEASE_RETRY_MS, REVEAL_BLOCKS, SLOW_COMMIT_MS, SLOW_REVEAL_BLOCKS};

impl ClaimingHandler<'_> {
    /// Takes ready payments, nearest expiry first, into locks worth at most `room`.
    pub fn batch_claims(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        mut room: Amount,
    ) -> Vec<ClaimLock> {
        // An empty batch must not count as a narrow link's small first one.
        if self.sessions[&connection].letters().nearest_ready().is_none() {
            return Vec::new();
        }
        let mut batch = ClaimBatch::new(self.settings.margins());
        let mut places = self.sessions[&connection].shown_mut().begin_batch();
        let (mut start, blocks) = (Bound::Unbounded, self.reveal_blocks(connection));
        while let Some((expiry, hash)) = self.sessions[&connection].letters().next_ready(start)
            && places > 0
            && self.mail.get(&hash).is_none_or(|mail| batch.has_place(mail.letter.face.amount))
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
            self.sessions[&connection].letters_mut().unready(expiry, hash);
            let Some(mail) = self.mail.get(&hash).filter(|mail| mail.claim.is_none()) else {
                continue;
            };
            let face @ Face { amount, .. } = mail.letter.face;
            // A lock that was kept from an earlier session must not spoil a second update.
            let session = &self.sessions[&connection];
            let is_wanted = session.shown().token(&hash).is_some()
                || !session.presence().is_wary(self.context.now_ms);
            let is_backed = amount <= room && mail.upstream.is_some();
            if !(in_time && is_wanted && is_backed && self.chain.is_fresh(self.context.now_ms)) {
                self.mailing().give_back(hash);
                let at_ms = self.context.now_ms + RELEASE_RETRY_MS;
                self.sessions[&connection].letters_mut().try_again(hash, at_ms);
                continue;
            }
            batch.add(face);
            (room, places) = (room - amount, places - 1);
            self.mail.begin_claim(&hash, tag);
        }
        batch.into_locks()
    }

    /// Whether a payee that takes up to `blocks`, with the one that has begun, would still reveal.
    fn is_in_time(&self, expiry: Height, blocks: Height) -> bool {
        self.chain.height() + blocks.saturating_sub(1)
            < self.settings.margins().last_deadline(expiry)
    }

    /// A claim's own margin has room for the relay's delay, unless that is long or worse may come.
    fn is_quick_enough(&self, expiry: Height, link_blocks: Height) -> bool {
        let is_slow =
            self.pace.was_strained(self.context.now_ms) || self.pace.delay_ms() >= SLOW_COMMIT_MS;
        !is_slow
            || self.is_in_time(
                expiry,
                link_blocks
                    + self.pace.delay_blocks(self.settings, self.context.now_ms)
                    + SETTLE_BLOCKS,
            )
    }

    /// Two round trips, and the block that has begun. With less, the relay would close over the lock.
    fn reveal_blocks(&self, connection: ConnectionId) -> Height {
        let round_trip_ms = self.sessions[&connection].presence().round_trip_ms();
        let blocks = 1 + (2 * round_trip_ms).div_ceil(self.settings.directory.block_ms);
        blocks.clamp(REVEAL_BLOCKS.into(), SLOW_REVEAL_BLOCKS.into()) as Height
    }
}
