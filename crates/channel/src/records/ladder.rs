//! Spends of one output that are signed whole, at rising fees.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::Amount;

use super::penalty::TOP_RATES;
use crate::tx::ChainView;
use crate::tx::bidding::{PATIENT_FEE_RATE, Urgency};
use crate::tx::sweep::child_shortfall;

/// Nobody can add an input to a rung, so only a dearer rung replaces it.
///
/// Only the top rung has an anchor. A cheat that has every rung could otherwise hold a cheap one in
/// the mempool with a large child, or bring it back with a dear child that it then withdraws.
#[derive(Clone)]
pub(crate) struct Ladder {
    /// Of the output.
    value: Amount,
    rungs: Vec<Transaction>,
    /// Above the top, and valid only at the end of the window.
    late: Option<Transaction>,
}

impl Ladder {
    /// `rungs` are signed, have one input, and come cheapest first.
    ///
    /// # Panics
    /// If there is none.
    pub fn new(value: Amount, rungs: Vec<Transaction>) -> Self {
        assert!(!rungs.is_empty(), "a ladder has a top rung");
        Self { value, rungs, late: None }
    }

    pub fn with_late(self, rung: Transaction) -> Self {
        Self { late: Some(rung), ..self }
    }

    /// With its fee rate.
    pub fn late(&self) -> Option<(&Transaction, Amount)> {
        self.late.as_ref().map(|rung| (rung, self.rate(rung)))
    }

    pub fn value(&self) -> Amount {
        self.value
    }

    pub fn outpoint(&self) -> OutPoint {
        self.top().input[0].previous_output
    }

    pub fn top(&self) -> &Transaction {
        self.rungs.last().expect("checked when made")
    }

    pub fn top_rate(&self) -> Amount {
        self.rate(self.top())
    }

    /// A revoked claim lock's middle rung, while it takes the place of the top: it meets the quote, or
    /// that quote may come from the vaults' top rungs, which a lock can wait for.
    fn middle(&self, urgency: Urgency, chain: &ChainView) -> Option<&Transaction> {
        let ([_, middle, _], Urgency::Patient(window)) = (&self.rungs[..], urgency) else {
            return None;
        };
        // The quote is one above the last in a full block.
        let last = chain.fee_rate.saturating_sub(1);
        let serves = last <= self.rate(middle) || TOP_RATES.contains(&last);
        (serves && !window.is_in_last(8, chain.tip)).then_some(middle)
    }

    /// The first rung if it meets the bid, or else the middle or the top, and what a child must add to it.
    pub fn offer(&self, urgency: Urgency, chain: &ChainView) -> (&Transaction, Amount) {
        let (rate, top) = (urgency.bid(1, Amount::MAX, chain).fee, self.top());
        let is_patient = matches!(urgency, Urgency::Patient(_));
        // A patient bid starts on the first rung, however little that pays.
        let meets = |rung: &&Transaction| {
            is_patient && rate <= PATIENT_FEE_RATE || self.fee(rung) >= rate * rung.vsize() as u64
        };
        let first = self.rungs[..self.rungs.len() - 1].first().filter(meets);
        if let Some(rung) = first.or_else(|| self.middle(urgency, chain)) {
            return (rung, 0);
        }
        let waits =
            is_patient && urgency.bid(top.vsize() as u64, self.fee(top), chain).shortfall == 0;
        // The quote is one above the last in a full block, which may be a claim like this one. A
        // child would then only take another claim's slot.
        let is_level = matches!(urgency, Urgency::Race(window)
            if chain.fee_rate <= self.top_rate() + 1 && window.can_wait(chain.tip));
        let shortfall = if waits || is_level { 0 } else { child_shortfall(top, self.value, chain) };
        // At one going rate, a claim's child outranks a penalty's.
        (top, if is_patient { shortfall } else { shortfall + shortfall / 16 })
    }

    fn rate(&self, rung: &Transaction) -> Amount {
        self.fee(rung) / rung.vsize() as u64
    }

    fn fee(&self, rung: &Transaction) -> Amount {
        self.value.saturating_sub(rung.output.iter().map(|output| output.value.to_sat()).sum())
    }
}
