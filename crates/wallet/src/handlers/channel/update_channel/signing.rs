//! Which of the relay's updates the phone signs. No update is signed without this judgement.

use std::collections::BTreeSet;

use tallyfern_channel::holds::{SMALL_HOLD, every_split_is_paid, split_is_paid};
use tallyfern_channel::{State, Violation, require};
use tallyfern_wire::channel::{Changes, ClaimEnd, Lock};

use crate::borrows::UpdateChannelHandler;
use crate::records::home::{Home, Line, MAX_OWED_RECORDS};
use crate::records::outgoing::Outgoing;

impl UpdateChannelHandler<'_> {
    /// A payment gives rights in one channel and its splices, and there only once.
    pub(super) fn may_sign(&self, home: &Home, changes: &Changes) -> Result<(), Violation> {
        let (line, revealed) = (home.line, home.has_revealed());
        require(home.owed.len() < MAX_OWED_RECORDS, "updates go on while no tower answers")?;
        // R4: once the preimages are out, only a settlement may end the locks.
        let takes_back = revealed && changes.claim_end == Some(ClaimEnd::Cancelled);
        require(!takes_back, "it cancels a claim that was revealed")?;
        // Money would arrive with nothing to show for it.
        require(
            revealed || changes.claim_end != Some(ClaimEnd::Settled),
            "it settles a claim that was not revealed",
        )?;
        require(self.incoming.locks_each_once(line, changes), "it locks a payment twice")?;
        let is_offered = changes.added.iter().all(|hold| self.is_offered(line, hold));
        require(is_offered, "it adds a hold that was not offered")?;
        let is_owed = changes.repaid.is_sorted_by(|a, b| a.hash < b.hash)
            && changes.repaid.iter().all(|repayment| self.incoming.is_owed(line, repayment))
            && changes.repaid.iter().all(|repayment| self.diary.has_debt(&repayment.hash));
        require(is_owed, "it takes a repayment that is not owed")?;
        let is_paid = keeps_split_paid(home.channel.state(), changes);
        require(is_paid, "it leaves holds that cannot pay for their split")
    }

    fn is_offered(&self, line: Line, hold: &Lock) -> bool {
        let is_due = |sent: &&Outgoing| {
            sent.line == line && sent.face.expiry > 0 && self.channels.is_unsigned(sent)
        };
        self.outgoing.get(&hold.hash).filter(is_due).map(Outgoing::hold) == Some(*hold)
    }
}

/// Only a state from before 0.5.0 can have too many small holds. Its large ones then have to stay.
fn keeps_split_paid(state: &State, changes: &Changes) -> bool {
    let resolved: BTreeSet<_> = changes.resolved().collect();
    let kept = state.locks.iter().filter(|hold| !resolved.contains(&hold.hash));
    let next = kept.chain(&changes.added).map(|hold| hold.amount);
    if changes.added.iter().any(|hold| hold.amount < SMALL_HOLD) {
        return every_split_is_paid(next);
    }
    split_is_paid(next) || !split_is_paid(state.locks.iter().map(|hold| hold.amount))
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::channel::{Side, Sides};
    use tallyfern_wire::{Amount, PaymentHash, RevocationHash};

    use super::*;

    fn hold(number: u16, amount: Amount) -> Lock {
        let mut hash = PaymentHash([0; 32]);
        hash.0[..2].copy_from_slice(&number.to_be_bytes());
        Lock { hash, amount, expiry: 900, offered_by: Side::Guest }
    }

    /// Only 0.4.0 has signed such a state.
    #[test]
    fn a_large_hold_that_pays_for_the_split_of_400_small_ones_goes_only_with_them() {
        let locks = (0..400).map(|it| hold(it, 11)).chain([hold(400, 200_000)]).collect();
        let hash = RevocationHash([0; 32]);
        let state = State {
            number: 1,
            balances: Sides { host: 0, guest: 0 },
            locks,
            claims: Vec::new(),
            revocation_hashes: Sides { host: hash, guest: hash },
        };
        let returning = |first: usize| Changes {
            returned: state.locks[first..].iter().map(|it| it.hash).collect(),
            ..Changes::default()
        };
        let adding = |amount| Changes { added: vec![hold(401, amount)], ..Changes::default() };
        let updates = [returning(400), returning(300), adding(11), adding(SMALL_HOLD)];
        assert_eq!(updates.map(|it| keeps_split_paid(&state, &it)), [false, true, false, true]);
    }
}
