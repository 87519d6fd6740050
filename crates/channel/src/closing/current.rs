//! A commitment of a live state: its vault, and its split if it has holds.

use bitcoin::{OutPoint, TxOut};
use tallyfern_wire::chain::Spend;
use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::{Amount, Height};

use super::locks::LockOutputs;
use super::resolver::{Resolver, worth_taking};
use super::{Closing, Fate, HoldChoice, Waiver};
use crate::LiveState;
use crate::tx::Commitment;
use crate::tx::bidding::Urgency;
use crate::tx::commitment::{FIRST_HOLD, FIRST_LOCK, Joint, VAULT};
use crate::tx::fees::{BUDGET, LOCK_SPEND_FEE, SplitFees};
use crate::tx::published::{Outline, secrets_shown};
use crate::tx::sweep::Take;

/// A published commitment, and the state that it was built from.
#[derive(Clone, Copy)]
pub(super) struct Current<'a> {
    pub outline: &'a Outline<'a>,
    pub height: Height,
    pub live: &'a LiveState,
}

impl Resolver<'_> {
    /// The most urgent outputs come first, since there may be only one fee coin.
    pub(super) fn follow_live(
        &mut self,
        outline: &Outline,
        height: Height,
        live: &LiveState,
        commitment: &Commitment,
    ) {
        let current = Current { outline, height, live };
        self.set_every_fate(Fate::Absent);
        self.out.locks.extend(live.state.locks.iter().map(|lock| (lock.hash, Fate::Open)));
        for (at, stage) in commitment.second_stages.iter().enumerate() {
            self.follow_claim(current, at, stage);
        }
        if self.is_trunk() {
            let (tx, first, allowance) = (outline.tx, FIRST_LOCK, LOCK_SPEND_FEE);
            self.follow_locks(&live.state.locks, LockOutputs { tx, height, first, allowance });
        }
        match &commitment.split {
            Some(split) => self.follow_split(current, split),
            None => {
                self.follow_revocable(
                    current,
                    outline.outpoint(VAULT),
                    outline.value(VAULT),
                    height,
                );
            }
        }
    }

    /// If a revoked commitment has reached its split, its holds end as a live one's would.
    pub(super) fn follow_unpunished(&mut self, current: Current, commitment: &Commitment) {
        let vault = current.outline.outpoint(VAULT);
        let is_split = |spend: &Spend| secrets_shown(&spend.tx, vault).is_empty();
        if let Some(split) = &commitment.split
            && self.chain.spends.spend(&vault).is_some_and(is_split)
        {
            for (hash, fate) in &mut self.out.locks {
                *fate = current.live.state.lock(hash).map_or(Fate::Absent, |_| Fate::Open);
            }
            self.follow_split(current, split);
        }
    }

    /// The publisher sweeps a plain vault or a second stage's output after the penalty window.
    /// Returns the height of a penalty that came first.
    pub(super) fn follow_revocable(
        &mut self,
        current: Current,
        outpoint: OutPoint,
        value: Amount,
        confirmed: Height,
    ) -> Option<Height> {
        let publisher = current.outline.publisher;
        if publisher != self.closing.side && self.closing.may_be_behind {
            match self.spend(outpoint) {
                Some(spend) if !secrets_shown(&spend.tx, outpoint).is_empty() => {
                    self.penalized(publisher, value)
                }
                Some(_) => {}
                None => self.wait_for_them(confirmed),
            }
            return None;
        }
        if publisher != self.closing.side {
            if publisher == Side::Guest && !self.is_trunk() && self.spend(outpoint).is_none() {
                self.leave_to_guest(value);
            }
            return None;
        }
        let path =
            self.scripts.revocable(publisher, &current.live.state.revocation_hashes[publisher]);
        let take =
            Take { outpoint, value, path, secrets: Vec::new(), wait: self.scripts.penalty_wait() };
        match self.spend(outpoint) {
            Some(spend) if !secrets_shown(&spend.tx, outpoint).is_empty() => {
                self.penalized(publisher, value);
                return Some(spend.height);
            }
            None if worth_taking(&take) => {
                let from = take.wait.first_tip(confirmed);
                if self.reached(from) {
                    self.offer_sweep(&[&take], Urgency::None { from }, 0);
                }
            }
            _ => self.wins(publisher, value),
        }
        None
    }

    /// What this side has, or may come to have, behind a split.
    fn own_in_split(&self, publisher: Side, holds: &[Lock], split: &Joint) -> Amount {
        let value = |output: &TxOut| output.value.to_sat();
        let held = holds.iter().zip(&split.tx.output[FIRST_HOLD as usize..]);
        let held = held.filter(|(hold, _)| (self.closing.hold)(hold) != HoldChoice::Leave);
        let balance = if publisher == self.closing.side { value(&split.tx.output[0]) } else { 0 };
        balance + held.map(|(_, output)| value(output)).sum::<Amount>()
    }

    /// Either side publishes the split, so that neither can hold the vault hostage (R9).
    fn follow_split(&mut self, Current { outline, height, live }: Current, split: &Joint) {
        let (publisher, holds, vault) =
            (outline.publisher, &live.state.locks, outline.outpoint(VAULT));
        let fees = SplitFees::new(self.closing.terms.kind, holds.len(), live.state.claims.len());
        let (first, allowance) = (FIRST_HOLD, fees.lock_spend_fee);
        let Some(spend) = self.spend(vault) else {
            self.wait();
            if let Some(theirs) = live.their_splits
                && self.reached(self.scripts.penalty_wait().first_tip(height))
            {
                self.offer_signed_split(publisher, holds, split, theirs[publisher]);
            } else if let Some((early, theirs)) = self.early_split(holds, split) {
                self.offer_signed_split(publisher, holds, &early, theirs);
                // The waived holds go in the same wake.
                let height = self.chain.tip + 1;
                self.follow_locks(holds, LockOutputs { tx: &early.tx, height, first, allowance });
            }
            return;
        };
        if !secrets_shown(&spend.tx, vault).is_empty() {
            self.penalized(publisher, split.value);
            let fate = Fate::Penalized { height: spend.height };
            return self.out.locks.extend(holds.iter().map(|hold| (hold.hash, fate)));
        }
        self.wins(Side::Host, fees.from_reserve);
        self.wins(publisher, split.tx.output[0].value.to_sat());
        let early = Some(split.at_once()).filter(|early| early.tx.compute_txid() == spend.txid());
        let (tx, height) = (&early.as_ref().unwrap_or(split).tx, spend.height);
        self.follow_locks(holds, LockOutputs { tx, height, first, allowance });
    }

    fn offer_signed_split(
        &mut self,
        publisher: Side,
        holds: &[Lock],
        split: &Joint,
        theirs: Signature,
    ) {
        let signatures = self.countersign(split.digest(), theirs);
        let most = BUDGET + self.own_in_split(publisher, holds, split);
        self.offer_split(split.signed(&signatures, &[]), split.value, most);
    }

    /// With the host's signature on it. It ends the window for a penalty, so a phone that cannot tell
    /// whether the state is revoked never signs it.
    fn early_split(&self, holds: &[Lock], split: &Joint) -> Option<(Joint, Signature)> {
        let Closing { terms, may_be_behind, .. } = self.closing;
        let signed = |hold: &Lock| match (self.waivers)(&hold.hash)? {
            Waiver::OfHold { split, .. } => split,
            Waiver::Given | Waiver::Got(_) | Waiver::InReserve(_) => None,
        };
        let may_sign = terms.kind.waives_holds() && !may_be_behind;
        let (theirs, early) =
            (holds.iter().find_map(signed).filter(|_| may_sign)?, split.at_once());
        terms.keys.host.verifies(early.digest(), &theirs).then_some((early, theirs))
    }
}
