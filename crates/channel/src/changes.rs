//! The rules that lead from one state to the next.

use std::collections::BTreeSet;

use tallyfern_wire::channel::{Changes, ChannelKind, ClaimEnd, ClaimLock, Lock, Side, Sides};
use tallyfern_wire::deadlines::{MAX_HEIGHT, MIN_CLAIM_WINDOW_BLOCKS};
use tallyfern_wire::limits::{
    MAX_AMOUNT, MAX_CLAIM_HASHES, MAX_CLAIM_LOCKS, MAX_HOLDS, MAX_TRUNK_LOCKS,
};
use tallyfern_wire::{Amount, PaymentHash, RevocationHash};

use crate::tx::lock_cost;
use crate::{State, Terms, Violation};

impl State {
    pub fn lock(&self, hash: &PaymentHash) -> Option<&Lock> {
        let position = self.locks.binary_search_by_key(hash, |lock| lock.hash);
        position.ok().map(|position| &self.locks[position])
    }

    /// The hashes of all claim locks, in order.
    pub fn claimed_hashes(&self) -> impl Iterator<Item = &PaymentHash> {
        self.claims.iter().flat_map(|claim| &claim.hashes)
    }

    pub(crate) fn after(
        &self,
        terms: &Terms,
        changes: &Changes,
        revocation_hashes: Sides<RevocationHash>,
    ) -> Result<State, Violation> {
        require(*changes != Changes::default(), "an update changes nothing")?;
        let mut balances = self.balances;
        let mut locks = self.remove_locks(changes, &mut balances)?;
        self.end_claims(changes.claim_end, &mut balances)?;
        for repayment in &changes.repaid {
            debit(&mut balances[repayment.by], repayment.amount)?;
            balances[repayment.by.other()] += repayment.amount;
        }
        for lock in &changes.added {
            require(self.lock(&lock.hash).is_none(), "a lock is added twice")?;

            debit(&mut balances[lock.offered_by], lock.amount)?;
        }
        locks.extend(&changes.added);
        locks.sort_by_key(|lock| lock.hash);
        check_locks(&locks)?;
        for claim in &changes.claims {
            check_claim(claim)?;
            debit(&mut balances.host, claim.amount)?;
        }
        let claims = changes.claims.clone();
        let next = State { number: self.number + 1, balances, locks, claims, revocation_hashes };
        next.check_limits(terms.kind)?;
        Ok(next)
    }

    fn remove_locks(
        &self,
        changes: &Changes,
        balances: &mut Sides<Amount>,
    ) -> Result<Vec<Lock>, Violation> {
        let settled = changes.settled.iter().map(|preimage| (preimage.hash(), true));
        let mut removed = BTreeSet::new();
        for (hash, is_settled) in settled.chain(changes.returned.iter().map(|&hash| (hash, false)))
        {
            let lock = self.lock(&hash).filter(|_| removed.insert(hash));
            let lock = lock.ok_or(Violation("a lock that is not there is removed"))?;
            let owner = if is_settled { lock.offered_by.other() } else { lock.offered_by };
            balances[owner] += lock.amount;
        }
        Ok(self.locks.iter().filter(|lock| !removed.contains(&lock.hash)).copied().collect())
    }

    fn end_claims(
        &self,
        end: Option<ClaimEnd>,
        balances: &mut Sides<Amount>,
    ) -> Result<(), Violation> {
        require(end.is_none() == self.claims.is_empty(), "claim locks must end in the next state")?;
        let owner = if end == Some(ClaimEnd::Settled) { Side::Guest } else { Side::Host };
        balances[owner] += self.claims.iter().map(|claim| claim.amount).sum::<Amount>();
        Ok(())
    }

    /// Checks a state that came from the other side whole.
    pub(crate) fn check_whole(&self, terms: &Terms) -> Result<(), Violation> {
        let locked = self
            .locks
            .iter()
            .map(|lock| lock.amount)
            .chain(self.claims.iter().map(|claim| claim.amount));
        let mut amounts = locked.chain([self.balances.host, self.balances.guest]);
        let total = amounts.try_fold(crate::tx::reserve(terms.kind), Amount::checked_add);
        require(total == Some(terms.capacity), "a state does not add up")?;
        check_locks(&self.locks)?;
        self.claims.iter().try_for_each(check_claim)?;
        self.check_limits(terms.kind)
    }

    pub(crate) fn check_limits(&self, kind: ChannelKind) -> Result<(), Violation> {
        let offered = |side| self.locks.iter().filter(move |lock| lock.offered_by == side);
        let Some(in_flight_cap) = kind.in_flight_cap() else {
            require(offered(Side::Host).next().is_none(), "only the phone offers holds")?;
            require(self.locks.len() <= MAX_HOLDS, "too many holds")?;
            require(self.claims.len() <= MAX_CLAIM_LOCKS, "too many claim locks")?;
            let fits = |claim: &ClaimLock| claim.hashes.len() <= MAX_CLAIM_HASHES;
            return require(self.claims.iter().all(fits), "too many claims");
        };
        require(self.claims.is_empty(), "a trunk carries no claim locks")?;
        [Side::Host, Side::Guest].into_iter().try_for_each(|side| {
            let in_flight: Amount = offered(side).map(|lock| lock.amount + lock_cost(kind)).sum();
            require(in_flight <= in_flight_cap / 2, "a trunk has too much in flight")?;
            require(offered(side).count() <= MAX_TRUNK_LOCKS, "a trunk has too many locks")?;
            // R11: trunk locks have no revocation path, so the vault alone must outweigh them
            // and their costs.
            require(self.balances[side] > in_flight_cap, "a trunk balance falls to the cap")
        })
    }
}

fn check_locks(locks: &[Lock]) -> Result<(), Violation> {
    let is_height = |lock: &Lock| (1..=MAX_HEIGHT).contains(&lock.expiry);
    require(locks.iter().all(is_height), "a lock's expiry is not a height")?;
    require(locks.is_sorted_by(|a, b| a.hash < b.hash), "a lock is added twice")
}

fn check_claim(claim: &ClaimLock) -> Result<(), Violation> {
    require(!claim.hashes.is_empty(), "a claim lock is empty")?;
    require(claim.timeout <= MAX_HEIGHT, "a claim lock's timeout is not a height")?;
    require(MIN_CLAIM_WINDOW_BLOCKS <= claim.window.into(), "a claim lock's window is out of range")
}

fn debit(balance: &mut Amount, amount: Amount) -> Result<(), Violation> {
    require((1..=MAX_AMOUNT).contains(&amount), "an amount is out of range")?;
    *balance = balance.checked_sub(amount).ok_or(Violation("a balance is overdrawn"))?;
    Ok(())
}

/// Refuses with `violation` unless `holds`.
pub fn require(holds: bool, violation: &'static str) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation(violation)) }
}
