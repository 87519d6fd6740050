//! Drafts whose claim locks have no locks upstream yet (R32).
//!
//! The host signs every spend that a phone can make of a claim lock. Until it has, the lock is
//! *blank:* no preimage opens it, and it can only go back to the host. The host either *backs* it when
//! it signs the state, or signs the state blank and cancels the lock in the next.

use tallyfern_wire::channel::{Changes, Side, Step};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::{Amount, PaymentHash, RevocationHash, StateNumber};

use super::drafts::Updates;
use super::{Channel, Examined, Pending, Turn};
use crate::signing::Digests;
use crate::{LiveState, Violation, require};

impl Channel {
    /// Whether the host has yet to give the successes for a step's claim locks.
    pub fn is_blank_draft(&self, step: &Step) -> bool {
        let has_claims = step.changes.as_ref().is_some_and(|it| !it.claims.is_empty());
        (has_claims && self.terms.kind.has_joint_successes())
            && (step.successes.is_empty() && step.commitment.is_none())
    }

    pub fn has_blank_draft(&self) -> bool {
        self.updates.draft().is_some_and(|draft| draft.next.is_blank)
    }

    /// The payments in the blank draft, if there is one.
    pub fn blank_drafts_hashes(&self) -> impl Iterator<Item = &PaymentHash> {
        let blank = self.updates.draft().filter(|draft| draft.next.is_blank);
        blank.into_iter().flat_map(|draft| draft.next.state.claimed_hashes())
    }

    /// The last of the live states, with its signatures.
    pub fn newest(&self) -> &LiveState {
        self.live_states().last().expect("the current state is live")
    }

    /// What the host has for further claim locks. A blank lock has taken nothing for good.
    pub fn room(&self) -> Amount {
        let LiveState { state, is_blank, .. } = self.newest();
        let blank = state.claims.iter().filter(|_| *is_blank).map(|claim| claim.amount);
        state.balances.host + blank.sum::<Amount>()
    }

    /// 0.8.0 did not store it, and a draft can be two states ahead.
    pub(super) fn last_backed_draft(&self) -> StateNumber {
        self.last_backed_draft.unwrap_or(self.state().number + 2)
    }

    /// On the host. A blank draft follows what any draft may, unless that is blank too. It may also
    /// follow a proposal that the guest can sign and revoke for at once, if no claim lock stands.
    pub fn may_draft_blank(&self) -> bool {
        let follows_proposal = matches!(&self.updates, Updates::Pending(it) if it.next.their_splits.is_some())
            && self.live_states().all(|live| live.state.claims.is_empty());
        (self.side == Side::Host && self.terms.kind.has_joint_successes())
            && (self.draft_base().is_some() || follows_proposal)
            && self.live_states().all(|live| !live.is_blank)
            // A withdrawn draft's successes would fit a blank one with the same number and locks.
            && self.newest_state().number >= self.last_backed_draft()
    }

    /// As `plan_draft`.
    pub fn plan_blank_draft(
        &mut self,
        changes: Changes,
        hash_ahead: Option<RevocationHash>,
    ) -> Result<(), Violation> {
        let hash = if self.updates.is_empty() { Some(self.their_next_hash) } else { hash_ahead };
        let hash = hash.filter(|_| self.may_draft_blank() && !changes.claims.is_empty());
        let draft =
            self.begin_blank(changes, hash.ok_or(Violation("a blank draft out of turn"))?)?;
        self.updates.replace_draft(Some(draft));
        Ok(())
    }

    fn begin_blank(
        &self,
        changes: Changes,
        their_hash: RevocationHash,
    ) -> Result<Box<Pending>, Violation> {
        let mut draft = self.begin_after(self.newest_state(), their_hash, changes)?;
        draft.next.is_blank = true;
        Ok(draft)
    }

    /// On the host: its signature on the blank draft will bring the successes.
    pub fn back_draft(&mut self) {
        if let Updates::Draft(draft) = &mut self.updates {
            draft.is_backed_late |= std::mem::take(&mut draft.next.is_blank);
        }
    }

    /// As `examine`, for a step that is taken later. By then a blank draft has usually been backed.
    pub fn examine_for_later(&self, step: Step) -> Examined {
        if !self.has_blank_draft() || self.updates.pending().is_some() {
            return self.examine(step);
        }
        let mut backed = self.clone();
        backed.back_draft();
        backed.examine(step)
    }

    /// On a guest: its hash for a blank draft behind the next proposal.
    pub fn hash_behind_proposal(&self) -> RevocationHash {
        self.keys.revocation_secret(self.newest_state().number + 2).hash()
    }

    /// On the guest: whether `step` is a blank draft behind an update that lacks only the host's
    /// revocation.
    pub fn may_sign_ahead(&self, step: &Step) -> bool {
        let Updates::Pending(last) = &self.updates else { return false };
        let only_claims =
            |it: &Changes| *it == Changes { claims: it.claims.clone(), ..Changes::default() };
        (self.side == Side::Guest && self.keys.has_seed())
            && (last.next.their_commitment.is_some() && step.state == last.next.state.number + 1)
            && self.live_states().all(|live| live.state.claims.is_empty())
            && (self.is_blank_draft(step) && step.changes.as_ref().is_some_and(only_claims))
    }

    /// Signs such a draft. The host's revocation must then bring `hosts_hash`.
    pub fn sign_ahead(
        &mut self,
        step: Step,
        hosts_hash: RevocationHash,
    ) -> Result<Step, Violation> {
        require(self.may_sign_ahead(&step), "a step skips a state")?;
        let mut draft = self.begin_blank(step.changes.unwrap_or_default(), hosts_hash)?;
        if let Some(splits) = step.splits {
            draft.digests(&self.terms).check_splits(self.their_key(), &splits)?;
            draft.next.their_splits = Some(splits);
        }
        require(draft.turn(&self.terms) == Turn::Commitment, "split signatures are missing")?;
        let reply = self.parts_after(Turn::Unproposed, &draft).expect("its commitment is due");
        self.updates.replace_draft(Some(draft));
        Ok(reply)
    }

    /// On the host: the successes of a live state that both sides have signed, for a guest that has
    /// missed them. There are none for a blank one.
    pub fn successes(&self, state: StateNumber) -> Vec<Signature> {
        let mut signed = self.live_states().filter(|live| live.their_commitment.is_some());
        let digests =
            signed.find(|it| it.state.number == state).map(|it| Digests::of(&self.terms, it));
        digests.map(|it| it.sign_successes(self.keys.signer())).unwrap_or_default()
    }

    /// On the guest, for a state whose commitment has been published.
    pub fn keep_successes(
        &mut self,
        state: StateNumber,
        given: Vec<Signature>,
    ) -> Result<(), Violation> {
        let host = self.their_key();
        let later = self.updates.all_mut().map(|update| &mut update.next);
        let live = [&mut self.current].into_iter().chain(later).find(|it| it.state.number == state);
        let live = live.ok_or(Violation("successes for a state that is not live"))?;
        require(
            !live.is_blank || live.their_commitment.is_none(),
            "successes for a state that stayed blank",
        )?;
        Digests::new(&self.terms, &live.state).check_successes(host, &given)?;
        (live.their_successes, live.is_blank) = (given, false);
        Ok(())
    }
}
