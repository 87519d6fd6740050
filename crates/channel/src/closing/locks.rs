//! Holds in a split, and trunk locks in a commitment.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::chain::{Spend, USUAL_FEE_RATE};
use tallyfern_wire::channel::Lock;
use tallyfern_wire::{Amount, Height, PaymentHash, Preimage};

use super::resolver::{Resolver, worth_taking};
use super::{Fate, HoldChoice, Waiver};
use crate::tx::bidding::{Urgency, Window};
use crate::tx::fees::HOLD_INPUT_FEE;
use crate::tx::path::Path;
use crate::tx::published::secrets_shown;
use crate::tx::scripts::Wait;
use crate::tx::sweep::{Take, vbytes};

/// Neighbours share a transaction, and so a block slot. The groups are fixed, so that a new
/// preimage replaces only one transaction; and small, as checking one is quadratic in its inputs.
const LOCKS_PER_SWEEP: usize = 64;

/// Where a state's locks are on chain.
#[derive(Clone, Copy)]
pub(super) struct LockOutputs<'a> {
    pub tx: &'a Transaction,
    pub height: Height,
    pub first: u32,
    /// What each has from the reserve.
    pub allowance: Amount,
}

/// Spends in one group go in one transaction.
#[derive(Default)]
struct Groups {
    /// The other side has no rival spend yet, so it cannot hold these up.
    successes: Vec<(Take, Window)>,
    late_successes: Vec<(Take, Window)>,
    timeouts: Vec<(Take, Window)>,
    /// A waiver fixes the lock time and the payout, so these cannot go with timeouts.
    returns: Vec<Take>,
    /// Waived holds. Only their lock time is fixed.
    refunds: Vec<(Take, Window)>,
    /// The receiver has taken a trunk lock that was due. It could take one more in each block, and so
    /// replace each joint timeout without showing the preimage of the lock that it wants.
    is_raided: bool,
}

impl Resolver<'_> {
    pub(super) fn follow_locks(&mut self, locks: &[Lock], outputs: LockOutputs) {
        let txid = outputs.tx.compute_txid();
        let mut places = (outputs.first..).map(|vout| OutPoint::new(txid, vout));
        for neighbours in locks.chunks(LOCKS_PER_SWEEP) {
            let mut groups = Groups::default();
            for (lock, outpoint) in neighbours.iter().zip(&mut places) {
                match self.spend(outpoint) {
                    Some(spend) => {
                        self.lock_spent(lock, outpoint, spend);
                        groups.is_raided |= self.was_taken_late(lock, outputs.height);
                    }
                    None => self.take_lock(lock, outpoint, outputs, &mut groups),
                }
            }
            self.offer_group(&groups.successes, outputs.allowance);
            self.offer_group(&groups.refunds, outputs.allowance);
            if !groups.returns.is_empty() {
                self.offer_returns(&Vec::from_iter(&groups.returns));
            }
            if groups.is_raided {
                for alone in std::mem::take(&mut groups.timeouts) {
                    self.offer_group(&[alone], outputs.allowance);
                }
            }
            for contested in [groups.late_successes, groups.timeouts] {
                self.offer_group(&contested, outputs.allowance);
                // A rival spend of one lock, stuck in the mempool, would keep the whole group out.
                let overdue = contested.iter().filter(|(_, window)| self.chain.tip > window.from);
                if self.is_trunk() && contested.len() > 1 {
                    for alone in overdue.collect::<Vec<_>>() {
                        self.offer_group(std::slice::from_ref(alone), outputs.allowance);
                    }
                }
            }
        }
    }

    /// Guards against a caller's wrong answer, which would make a whole group invalid.
    pub(super) fn preimage(&self, hash: &PaymentHash) -> Option<Preimage> {
        (self.closing.preimage)(hash).filter(|preimage| preimage.hash() == *hash)
    }

    fn lock_spent(&mut self, lock: &Lock, outpoint: OutPoint, spend: &Spend) {
        let (height, shown) = (spend.height, secrets_shown(&spend.tx, outpoint));
        // Only a waiver spares the wait. A miner can change a witness, but not the lock time.
        let until = self.scripts.lock_wait(self.closing.terms.kind, lock).until;
        let is_early = spend.tx.lock_time.to_consensus_u32() < until;
        let (fate, taker) = match shown.first().copied().map(Preimage) {
            Some(preimage) => (Fate::Succeeded { preimage, height }, lock.offered_by.other()),
            None if is_early => (Fate::Returned { height }, lock.offered_by),
            None => (Fate::TimedOut { height }, lock.offered_by),
        };
        self.out.locks.insert(lock.hash, fate);
        self.wins(taker, lock.amount);
    }

    fn was_taken_late(&self, lock: &Lock, confirmed: Height) -> bool {
        let timeout = self.scripts.lock_wait(self.closing.terms.kind, lock).first_tip(confirmed);
        self.is_trunk()
            && lock.offered_by == self.closing.side
            && matches!(self.out.locks[&lock.hash], Fate::Succeeded { height, .. } if height > timeout)
    }

    fn take_lock(
        &mut self,
        lock: &Lock,
        outpoint: OutPoint,
        outputs: LockOutputs,
        groups: &mut Groups,
    ) {
        match if self.is_trunk() { HoldChoice::Take } else { (self.closing.hold)(lock) } {
            HoldChoice::Take => {}
            HoldChoice::Leave => {
                return self
                    .leave_to_guest(outputs.tx.output[outpoint.vout as usize].value.to_sat());
            }
            HoldChoice::Wait => return self.wait(),
        }
        let (kind, side) = (self.closing.terms.kind, self.closing.side);
        let wait = self.scripts.lock_wait(kind, lock);
        let timeout = wait.first_tip(outputs.height);
        let (value, scripts) =
            (outputs.tx.output[outpoint.vout as usize].value.to_sat(), self.scripts);
        let take = |secrets, wait| Take {
            outpoint,
            value,
            path: Path::p2wsh(scripts.lock(kind, lock)),
            secrets,
            wait,
        };
        let waiver =
            (self.waivers)(&lock.hash).filter(|_| kind.has_waivers() || kind.waives_holds());
        let (take, window, group) = if let Some(Waiver::OfHold { hold, .. }) = waiver
            && self.chain.tip < timeout
            && let Some(waived) =
                take(Vec::new(), Wait::default()).waived_hold(&hold, &scripts.keys.host)
        {
            (waived, Window::at_once(outputs.height), &mut groups.refunds)
        } else if lock.offered_by == side {
            if !self.reached(timeout) {
                let Some(Waiver::Got(signature)) = waiver else { return };
                let (own, receiver) = (&scripts.keys[side], &scripts.keys[side.other()]);
                let waived = take(Vec::new(), Wait::default()).waived(&signature, own, receiver);
                // A payee waits for this, so it is made even if a fee coin has to help.
                return groups.returns.extend(waived);
            }
            (take(Vec::new(), wait), Window::at_once(timeout), &mut groups.timeouts)
        } else if waiver == Some(Waiver::Given) {
            if self.chain.tip < timeout {
                let (lock_output, offerer) =
                    (take(Vec::new(), Wait::default()), &scripts.keys[lock.offered_by]);
                let signature = lock_output.sign_waiver(offerer, self.closing.key);
                self.out.waivers.push((lock.hash, signature));
            }
            return self.wait_for_them(timeout);
        } else {
            let Some(preimage) = self.preimage(&lock.hash) else {
                return self.wait_for_them(timeout);
            };
            let late = self.chain.tip >= timeout;
            let group = if late { &mut groups.late_successes } else { &mut groups.successes };
            (take(vec![preimage.0], Wait::default()), wait.window(outputs.height), group)
        };
        // Holds that each pay for their input share the rest of one transaction.
        let goes_along = !self.is_trunk() && outputs.allowance >= HOLD_INPUT_FEE;
        if goes_along || worth_taking(&take) {
            group.push((take, window));
        } else {
            self.wins(side, lock.amount);
        }
    }

    fn offer_group(&mut self, group: &[(Take, Window)], allowance: Amount) {
        let Some((first, window)) = group.iter().min_by_key(|(_, window)| window.deadline) else {
            return;
        };
        let urgency = match (self.is_trunk(), first.secrets.is_empty()) {
            (true, _) => Urgency::Race(*window),
            (false, false) => Urgency::Hold(*window),
            (false, true) => Urgency::None { from: window.from },
        };
        let takes: Vec<_> = group.iter().map(|(take, _)| take).collect();
        let value: Amount = takes.iter().map(|take| take.value).sum();
        let prepaid = allowance * takes.len() as u64;
        match value > vbytes(takes.iter().copied(), 1) * USUAL_FEE_RATE {
            true => self.offer_sweep(&takes, urgency, prepaid),
            false => self.wins(self.closing.side, value.saturating_sub(prepaid)),
        }
    }
}
