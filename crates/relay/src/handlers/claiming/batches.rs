//! Putting locked payments into claim locks, if their payee has time to reveal.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::ops::Bound;

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, ConnectionId, Height, PaymentHash, RelayId, Tag};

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
        let mut batch = ClaimBatch::new(self.settings.margins());
        let (places, mut taken) = (self.sessions[&connection].shown().most_in_a_batch(), 0);
        let (mut start, blocks) = (Bound::Unbounded, self.reveal_blocks(connection));
        let unread = OnceCell::new();
        'fill: while let Some((expiry, hash)) =
            self.sessions[&connection].letters().next_ready(start)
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
            let sale = self.whole_sale(connection, (expiry, hash), &unread);
            if taken > 0 && taken + sale.len() > places {
                break;
            }
            for hash in sale {
                if self.mail.get(&hash).is_some_and(|it| !batch.has_place(it.letter.face.amount)) {
                    break 'fill;
                }
                self.sessions[&connection].shown_mut().begin_batch();
                self.sessions[&connection].letters_mut().unready(expiry, hash);
                if let Some(face) = self.keep_or_give_back(connection, hash, in_time, room) {
                    batch.add(face);
                    (room, taken) = (room - face.amount, taken + 1);
                    self.mail.begin_claim(&hash, tag);
                }
            }
        }
        // A payment on its own can hold no other up.
        let is_waivable = taken > 1 && self.sessions[&connection].presence().can_waive_claims();
        batch.into_locks().into_iter().map(|lock| ClaimLock { is_waivable, ..lock }).collect()
    }

    /// A ready letter, with the other notes of its sale. None while any of those is on its way.
    fn whole_sale(
        &mut self,
        connection: ConnectionId,
        (expiry, hash): (Height, PaymentHash),
        unread: &OnceCell<BTreeSet<(RelayId, Height)>>,
    ) -> Vec<PaymentHash> {
        let session = &self.sessions[&connection];
        let Some(sale) = session.letters().sale_of(&hash) else { return vec![hash] };
        let others = sale.notes.iter().filter(|it| **it != hash).filter_map(|it| self.mail.get(it));
        let others = others.filter(|it| it.claim.is_none()).map(|it| it.letter.face);
        let others = Vec::from_iter(others.filter(|it| it.expiry == expiry));
        let unread = unread.get_or_init(|| session.letters().unread(self.mail));
        let may_grow = self.mail.get(&hash).is_some_and(|it| unread.contains(&(it.origin, expiry)));
        if (may_grow || others.iter().any(|&it| session.letters().is_on_its_way(it)))
            && !self.effects.is_due(sale.waits_until_ms(may_grow), Timer::Session(connection))
        {
            return Vec::new();
        }
        let ready = others.iter().filter(|&&it| session.letters().is_ready(it)).map(|it| it.hash);
        std::iter::once(hash).chain(ready).take(session.shown().most_in_any_batch()).collect()
    }

    /// Gives the face of a letter that can go in a claim lock now. Any other loses its lock upstream.
    fn keep_or_give_back(
        &mut self,
        connection: ConnectionId,
        hash: PaymentHash,
        in_time: bool,
        room: Amount,
    ) -> Option<Face> {
        let mail = self.mail.get(&hash).filter(|mail| mail.claim.is_none())?;
        // A lock that was kept from an earlier session must not spoil a second update.
        let session = &self.sessions[&connection];
        let is_wanted = session.shown().token(&hash).is_some()
            || !session.presence().is_wary(self.context.now_ms);
        let is_backed = mail.letter.face.amount <= room && mail.upstream.is_some();
        if in_time && is_wanted && is_backed && self.chain.is_fresh(self.context.now_ms) {
            return Some(mail.letter.face);
        }
        self.mailing().give_back(hash);
        let at_ms = self.context.now_ms + RELEASE_RETRY_MS;
        self.sessions[&connection].letters_mut().try_again(hash, at_ms);
        None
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
