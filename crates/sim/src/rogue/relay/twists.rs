//! Changes that add up, and that no honest relay would propose.

use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Repayment, Side, Step};
use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, Tag};

use super::moves::Move;
use super::{Host, post};
use crate::Env;

pub(super) fn fair_lock(env: &Env, Face { hash, amount, expiry }: Face) -> ClaimLock {
    let timeout = env.shape.margins.claim_timeout(expiry);
    let window = env.shape.margins.window();
    ClaimLock { hashes: vec![hash], amount, timeout, window, is_waivable: false }
}

impl Host {
    /// A phone hangs up on most twists, so each comes only now and then.
    fn twists(&mut self, env: &Env, it: Move) -> bool {
        self.dice.one_in(2) && self.dice.plays(env, it)
    }

    pub(super) fn twist(&mut self, env: &Env, tag: Tag, changes: &mut Changes) {
        let (phone, state) = (self.lines[&tag].phone, self.lines[&tag].channel.state().clone());
        for _ in 0..2 {
            if self.twists(env, Move::ExtraLock) {
                let face = self.dice.recent(self.post.letters_to(phone)).map(|it| it.face);
                let unknown =
                    Face { hash: PaymentHash(self.dice.secret().0), amount: 1, expiry: 99 };
                let mut lock = fair_lock(env, face.unwrap_or(unknown));
                if self.dice.one_in(2) {
                    self.bend(env, &mut lock);
                }
                let place = self.dice.between(0..=changes.claims.len() as u32);
                changes.claims.insert(place as usize, lock);
            }
        }
        if let Some(lock) = self.dice.any(&mut changes.claims) {
            if self.twists(env, Move::BendLock) {
                self.bend(env, lock);
            }
            if self.twists(env, Move::PadLock) {
                let expiry = lock
                    .timeout
                    .saturating_add(env.shape.margins.claim_timeout_blocks())
                    .min(MAX_HEIGHT);
                for _ in 0..self.dice.of([1, 1, 1, 3, 3, 40]) {
                    let face = self.post.write(env, phone, self.dice.secret(), (1, expiry));
                    lock.hashes.push(face.hash);
                    lock.amount += face.amount;
                }
            }
        }
        let has_locks = !(changes.claims.is_empty() && state.claims.is_empty());
        if has_locks && self.twists(env, Move::TwinLock) {
            self.add_twins(&state.claims, &mut changes.claims);
        }
        if self.twists(env, Move::AddHold) {
            let hold = self.dice.recent(self.post.offers_of(phone)).map(post::hold);
            changes
                .added
                .extend(hold.filter(|it| changes.added.iter().all(|old| old.hash != it.hash)));
        }
        if let Some(hold) =
            self.dice.any(&state.locks).filter(|_| self.twists(env, Move::ReturnHold))
        {
            changes.settled.retain(|preimage| preimage.hash() != hold.hash);
            changes.returned.retain(|&hash| hash != hold.hash);
            changes.returned.push(hold.hash);
        }
        if self.twists(env, Move::Repay) {
            let by = self.dice.of([Side::Guest, Side::Guest, Side::Host]);
            let face = self.dice.recent(self.post.letters_to(phone)).map(|it| it.face);
            let any = face.map(|Face { hash, amount, .. }| Repayment { hash, amount, by });
            let again = self.dice.recent(self.post.repaid.iter().filter(|it| it.0 == phone));
            changes.repaid.extend(self.dice.of([any, again.map(|it| it.1)]));
        }
        let must_end = changes.claim_end.is_none() && *changes != Changes::default();
        if !state.claims.is_empty() && (must_end || self.twists(env, Move::EndClaims)) {
            changes.claim_end = Some(self.dice.of([ClaimEnd::Settled, ClaimEnd::Cancelled]));
        }
    }

    /// Tells whether it has withheld, added or changed a signature on a success or a dear stage.
    pub(super) fn spoil_successes(&mut self, env: &Env, tag: Tag, step: &mut Step) -> bool {
        if step.successes.is_empty() || !self.twists(env, Move::SpoilSuccess) {
            return false;
        }
        let all = &mut step.successes;
        let at = self.dice.between(0..=all.len() as u32 - 1) as usize;
        let wrong = self.lines[&tag].channel.keys().signer().sign(self.dice.secret().0);
        match self.dice.between(0..=5) {
            0 => all.truncate(at),
            1 => drop(all.remove(at)),
            2 => all.insert(at, wrong),
            3 => all.rotate_left(1),
            4 => all[at] = wrong,
            _ => all.fill(wrong),
        }
        true
    }

    /// For payments of the locks that are `ending` or are `added`, before those or after them.
    fn add_twins(&mut self, ending: &[ClaimLock], added: &mut Vec<ClaimLock>) {
        let Some(lock) = self.dice.any(ending.iter().chain(&*added)).cloned() else { return };
        for &hash in lock.hashes.iter().take(2) {
            let (timeout, window) = self.dice.of([(1, 5), (lock.timeout, lock.window)]);
            let twin =
                ClaimLock { hashes: vec![hash], amount: 1, timeout, window, is_waivable: false };
            added.insert(self.dice.of([0, added.len()]), twin);
        }
    }

    fn bend(&mut self, env: &Env, lock: &mut ClaimLock) {
        match self.dice.between(0..=7) {
            0..=2 => lock.amount = 1,
            3 => lock.amount = lock.amount.div_ceil(2),
            4 => {
                lock.window = self.dice.of([
                    5,
                    lock.window.div_ceil(2).max(5),
                    lock.window.max(6) - 1,
                    u16::MAX,
                ])
            }
            5 => {
                // Near now, or so that the payee's deadline is.
                let margins = env.shape.margins;
                let lead = self.dice.of([0, Height::from(margins.window()) + margins.margin()]);
                lock.timeout = env.height() + lead + self.dice.between(0..=30);
            }
            6 => (lock.timeout, lock.window) = (1, 5),
            _ => lock.timeout = self.dice.of([(lock.timeout + 20).min(MAX_HEIGHT), MAX_HEIGHT]),
        }
    }
}
