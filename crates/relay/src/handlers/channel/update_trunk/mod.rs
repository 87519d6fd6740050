//! Trunks: both relays' wishes, the host's proposals, and what each lock's end means.

mod clashes;
mod recalls;

use tallyfern_channel::{Completed, Violation, require};
use tallyfern_wire::channel::{Changes, Lock, Side, Step};
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::{Height, PaymentHash, RelayId, StateNumber, Tag};

use crate::borrows::UpdateTrunkHandler;
use crate::effects::Timer;
use crate::parts::closes::Settled;
use crate::parts::mail::{Mailboxes, Upstream};
use crate::parts::payments::Payments;
use crate::parts::peers::wish_hash;
use crate::parts::signatures::Counterparty;

/// The guest gives up nothing that it has not wished to.
fn approve(
    changes: &Changes,
    tag: Tag,
    payments: &Payments,
    mail: &Mailboxes,
) -> Result<(), Violation> {
    let was_wished = |wish: Wish| {
        let payment = payments.get(&wish_hash(&wish));
        payment.is_some_and(|it| it.trunk == Some(tag) && it.wish(Side::Guest) == wish)
    };
    let mut added = changes.added.iter().filter(|lock| lock.offered_by == Side::Guest);
    require(added.all(|&lock| was_wished(Wish::Add(lock))), "it adds a lock that was not offered")?;
    let is_kept = |hash| mail.behind(tag, hash).is_some();
    require(!changes.returned.iter().any(is_kept), "it takes back a lock that is in use")?;
    let repaid = changes.repaid.iter().filter(|repayment| repayment.by == Side::Guest);
    let is_owed = repaid.clone().is_sorted_by(|a, b| a.hash < b.hash)
        && repaid.copied().map(Wish::Repay).all(was_wished);
    require(is_owed, "it takes what is not owed")
}

impl UpdateTrunkHandler<'_> {
    pub fn on_sync(&mut self, relay: RelayId, theirs: &[(Tag, StateNumber)]) {
        self.peers.trunks_mut(relay).on_sync(theirs.iter().map(|&(tag, _)| tag));
        let (mut resumed, mut dropped) = (Vec::new(), Vec::new());
        for (tag, trunk, channel) in self.peers.open_trunks(relay, self.channels) {
            match theirs.iter().find(|(theirs, _)| *theirs == tag) {
                Some(&(_, state)) if !trunk.is_in_use() => {
                    resumed.push((tag, channel.resume(state)))
                }
                Some(_) => {}
                None => dropped.push(tag),
            }
        }
        dropped.iter().for_each(|tag| self.peers.trunks_mut(relay)[tag].suspend());
        if !resumed.is_empty() {
            // The peer may have called the trunk open before this relay saw its funding.
            self.wish_on_trunk().send_sync(relay);
        }
        for (tag, steps) in resumed {
            self.peers.trunks_mut(relay)[&tag].resume();
            steps
                .into_iter()
                .for_each(|step| self.peers.tell(relay, ToPeer::Step(tag, Box::new(step))));
            self.wish_on_trunk().repeat_wishes(relay, tag);
        }
        self.decide_payment().recall_unproposed_locks(relay);
        self.tend_trunks(relay);
    }

    pub fn propose_on_trunks(&mut self, relay: RelayId) -> Result<(), Violation> {
        let trunks = self.peers.trunks(relay).iter();
        let wished = trunks.filter_map(|(&tag, trunk)| Some((tag, trunk.propose_at_ms()?)));
        let is_idle =
            |tag: &Tag| self.channels.open(tag).is_some_and(|it| it.pending_changes().is_none());
        let waiting: Vec<_> = wished.filter(|(tag, _)| is_idle(tag)).collect();
        for (tag, at_ms) in waiting {
            if !self.effects.is_due(at_ms, Timer::Trunks) {
                continue;
            }
            let is_awaited = |&Lock { hash, amount, expiry, .. }: &Lock| {
                self.mail.get((relay, hash)).is_some_and(|mail| {
                    mail.letter.face == Face { hash, amount, expiry }
                        && self.sessions.connection_of(&mail.payee).is_some()
                })
            };
            let changes = self.peers.trunks_mut(relay)[&tag].take_wishes(is_awaited);
            let settled = changes.settled.clone();
            self.sign_in_parallel().plan_update(tag, changes, Counterparty::Relay(relay), None)?;
            settled
                .into_iter()
                .for_each(|preimage| self.decide_payment().deliver_over(tag, preimage));
        }
        Ok(())
    }

    pub fn on_trunk_step(&mut self, relay: RelayId, tag: Tag, step: Step) -> Result<(), Violation> {
        if self.peers.open_trunk(relay, tag, self.channels).is_none() {
            return Ok(());
        }
        let settled = step.changes.as_ref().map(|changes| changes.settled.clone());
        let examined = self.sign_in_parallel().examined(tag, step);
        let channel = self.channels.update(&tag);
        let side = channel.side();
        let progress = channel.take(examined, |it| approve(it, tag, self.payments, &self.mail))?;
        settled
            .into_iter()
            .flatten()
            .for_each(|preimage| self.decide_payment().deliver_over(tag, preimage));
        if let Some(reply) = progress.reply {
            self.peers.tell(relay, ToPeer::Step(tag, Box::new(reply)));
        }
        let Some(Completed { changes, revoked, .. }) = progress.completed else { return Ok(()) };
        self.clear_payments().clear_update(tag, &revoked, &changes);
        let settled = changes.settled.iter().map(|preimage| preimage.hash());
        if self.peers.trunks(relay).is_crowded(self.chain.height()) {
            self.keep_mailbox().on_trunk_freed(relay, settled.clone());
        }
        for hash in settled.chain(changes.returned.iter().copied()) {
            if revoked.lock(&hash).is_some_and(|lock| lock.offered_by == side) {
                self.decide_payment().on_attempt_failed(hash);
                self.decide_payment().on_own_lock_gone(relay, hash);
            } else {
                self.keep_mailbox().on_upstream_gone(hash, Upstream::Trunk(tag));
                self.keep_mailbox().retry_release((relay, hash));
            }
        }
        for &Lock { hash, amount, expiry, .. } in
            changes.added.iter().filter(|it| it.offered_by != side)
        {
            if !self.keep_mailbox().on_upstream_lock(
                relay,
                Face { hash, amount, expiry },
                Some(tag),
            ) {
                self.wish_on_trunk().wish(relay, tag, Wish::Return(hash));
            }
        }
        for repayment in changes.repaid.iter().filter(|repayment| repayment.by == side) {
            self.payments.on_repaid(&repayment.hash);
            self.decide_payment().on_own_lock_gone(relay, repayment.hash);
        }
        self.yield_to_namesakes(relay, tag, &changes);
        Ok(())
    }

    pub fn on_trunk_lock_fate(
        &mut self,
        (relay, tag): (RelayId, Tag),
        hash: PaymentHash,
        fate: Settled,
    ) {
        if !self.peers.trunks(relay)[&tag].has_offered(&hash) {
            return self.on_their_lock_fate((relay, tag), hash, fate);
        }
        // The peer can give a lock of its own the hash of a debt, or of a lock that was only wished for.
        let is_own_fate =
            self.channels.has_own_lock(&tag, &hash) || matches!(fate, Settled::Breached);
        match if is_own_fate { fate } else { Settled::Absent } {
            Settled::Open => return,
            Settled::Succeeded(preimage) => self.decide_payment().deliver(preimage),
            Settled::Absent if self.channels.has_published_repayment(&tag, &hash) => {
                self.payments.on_repaid(&hash)
            }
            Settled::Returned
                if self.payments.get(&hash).is_some_and(|it| it.preimage().is_some()) =>
            {
                self.payments.owe_peer(&hash)
            }
            Settled::Absent | Settled::Returned => {
                self.decide_payment().call_attempt_off(relay, hash)
            }
            // The payee may have been paid all the same, so a refund waits for the expiry (R3).
            Settled::Breached => {}
            Settled::TimedOut => self.payments.owe_peer(&hash),
        }
        self.decide_payment().on_own_lock_gone(relay, hash);
    }

    fn on_their_lock_fate(
        &mut self,
        (relay, tag): (RelayId, Tag),
        hash: PaymentHash,
        fate: Settled,
    ) {
        let channel = &self.channels.get(&tag).expect("it is closing").channel;
        let lock = channel.live_states().find_map(|live| live.state.lock(&hash).copied());
        match (fate, lock.filter(|lock| lock.offered_by != channel.side())) {
            // R25: its offerer can take it at any time.
            (Settled::Open, Some(_)) if self.closes.waivers().get(tag, hash).is_some() => {}
            (Settled::Open, Some(Lock { amount, expiry, .. })) => {
                self.keep_mailbox().on_upstream_lock(
                    relay,
                    Face { hash, amount, expiry },
                    Some(tag),
                );
            }
            _ => {
                self.keep_mailbox().on_upstream_gone(hash, Upstream::Trunk(tag));
                self.keep_mailbox().retry_release((relay, hash));
            }
        }
    }

    /// Once a block: closes over locks about to expire, repays debts, and keeps a trunk with room.
    pub fn tend_trunks(&mut self, relay: RelayId) {
        self.close_channel().close_if_abandoned(relay);
        let overdue = self.peers.trunks(relay).iter().filter(|(tag, trunk)| {
            let states = self.channels.get(tag).into_iter().flat_map(|it| it.channel.live_states());
            let locked = states.flat_map(|live| &live.state.locks).map(|lock| lock.expiry);
            let offered = trunk.offered().filter_map(|hash| self.payments.get(&hash));
            let mut expiries =
                locked.chain(offered.filter(|it| !it.owes_peer).map(|it| it.face.expiry));
            !self.channels.is_published(tag)
                && expiries.any(|expiry| self.is_overdue(relay, expiry))
        });
        for tag in overdue.map(|(tag, _)| *tag).collect::<Vec<_>>() {
            self.close_channel().force_close(tag, "a trunk lock is about to expire");
        }
        self.recall_locks(relay);
        self.repay_debts(relay);
        self.follow_plan().plan_trunks(relay);
    }

    /// If the relay was out from a lock's trunk close to its expiry, and the peer runs too, the payment
    /// is decided and haste meets no deadline. So they get one wait, to end the lock off chain.
    fn is_overdue(&self, relay: RelayId, expiry: Height) -> bool {
        let margins = self.settings.margins();
        let deadline = margins.trunk_close(expiry);
        let back = self.chain.back_after_missing(deadline);
        let back = back.filter(|&back| back >= expiry && self.peers.link_to(relay).is_some());
        back.map_or(deadline, |back| back + margins.grace()) <= self.chain.height()
    }

    /// A debt takes its place on one trunk as a lock would, so it cannot be paid on two.
    fn repay_debts(&mut self, relay: RelayId) {
        for hash in self.payments.debts_to(relay).take(MAX_BATCH).collect::<Vec<_>>() {
            let face = self.payments.get(&hash).expect("a debt keeps its record").face;
            let Some(tag) = self.wish_on_trunk().reserve_room(relay, face) else { continue };
            self.payments.place_debt(&hash, tag);
            self.wish_on_trunk().wish_for(relay, tag, hash);
        }
    }
}
