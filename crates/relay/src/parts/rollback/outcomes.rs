//! What an abandoned relay can still say truly of its payments.
//!
//! One that its records call held may have been delivered since, so it is never refunded on their
//! word. The payee's relay still has every letter that was not claimed, and reports those.
//! Only the relay that a record names is believed, and only once no other can show a preimage.
//! Where there is no record, the payer is told who has reported, and judges that.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_chain::Cursor;
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::{Ending, Outcome, ToPhone};
use tallyfern_wire::{Height, PaymentHash, Preimage, RelayId};

use super::{Rollback, Service};
use crate::parts::chain::Chain;
use crate::parts::payments::Payments;
use crate::store::{LoadError, Prefix, read_all, read_one};

/// Past this, payments that are in no record end with no outcome.
const MAX_OUTCOMES: usize = 1 << 20;

/// The peers whose letters are being read, and whether they must then be read again.
#[derive(Default)]
pub(super) struct Reading(BTreeMap<RelayId, bool>);

impl Rollback {
    /// The reported refunds whose payers have yet to ask, for up to 30 days after their expiry.
    pub fn count_untold_refunds(state: &StateView) -> Result<u64, LoadError> {
        let tip = read_one::<Cursor>(state, Prefix::Cursor, &())?.map_or(0, |it| it.height);
        let halt = read_one::<Service>(state, Prefix::Standing, &())?.and_then(|it| it.halt);
        // A peer chooses the expiry that it reports, and must not keep the relay for good.
        let latest = halt.and_then(|it| it.height).unwrap_or(tip) + MAX_EXPIRY_BLOCKS;
        let is_awaited = |expiry: Height| tip < expiry.min(latest) + MAX_EXPIRY_BLOCKS;
        let mut untold = BTreeSet::new();
        for entry in read_all::<PaymentHash, Outcome>(state, Prefix::ReportedOutcomes) {
            let (hash, Outcome { ending, decided }) = entry?;
            let is_refund = matches!(ending, Ending::Refunded(_));
            untold.extend((is_refund && is_awaited(decided)).then_some(hash));
        }
        for entry in read_all(state, Prefix::UnclaimedLetters) {
            let ((hash, _), (_, expiry)): ((PaymentHash, RelayId), (RelayId, Height)) = entry?;
            untold.extend(is_awaited(expiry).then_some(hash));
        }
        for entry in read_all::<PaymentHash, ()>(state, Prefix::ToldRefunds) {
            untold.remove(&entry?.0);
        }
        Ok(untold.len() as u64)
    }

    pub fn begin_reading(&mut self, relay: RelayId) {
        self.reading.0.insert(relay, false);
    }

    /// Tells whether the peer's letters must be read again.
    pub fn end_reading(&mut self, relay: RelayId) -> bool {
        self.reading.0.remove(&relay) == Some(true)
    }

    /// Tells whether a reading is under way. If so, another will follow it.
    pub fn read_again_later(&mut self, relay: RelayId) -> bool {
        self.reading.0.get_mut(&relay).map(|again| *again = true).is_some()
    }

    fn true_outcome(
        &self,
        hash: &PaymentHash,
        chain: &Chain,
        payments: &Payments,
    ) -> Option<Outcome> {
        let started_at = self.service.get(&())?.started_at;
        let is_true =
            |it: &Outcome| matches!(it.ending, Ending::Delivered(_)) || it.decided < started_at;
        let recorded = payments.get(hash).and_then(|payment| payment.outcome());
        let reported =
            self.outcomes.get(hash).copied().filter(|it| {
                matches!(it.ending, Ending::Delivered(_)) || it.decided <= chain.height()
            });
        recorded.filter(is_true).or(reported)
    }

    /// All that the payer can be told.
    pub fn tell_news(
        &mut self,
        hash: PaymentHash,
        chain: &Chain,
        payments: &Payments,
    ) -> Vec<ToPhone> {
        let news = self.news_of(hash, chain, payments);
        if !news.is_empty() {
            self.told.insert(hash, ());
        }
        news
    }

    fn news_of(&self, hash: PaymentHash, chain: &Chain, payments: &Payments) -> Vec<ToPhone> {
        if let Some(outcome) = self.true_outcome(&hash, chain, payments) {
            return vec![ToPhone::Outcome(outcome)];
        }
        let reports = self.unclaimed.range((hash, RelayId(0))..=(hash, RelayId(u16::MAX)));
        let expired = reports.filter(|(_, expiry)| *expiry <= chain.height());
        expired.map(|&(relay, expiry)| ToPhone::ReportedUnclaimed(relay, hash, expiry)).collect()
    }

    pub fn true_preimage(
        &self,
        hash: &PaymentHash,
        chain: &Chain,
        payments: &Payments,
    ) -> Option<Preimage> {
        let Ending::Delivered(preimage) = self.true_outcome(hash, chain, payments)?.ending else {
            return None;
        };
        Some(preimage)
    }

    /// Takes a peer's report of one letter. Tells whether the payment has a new outcome.
    pub fn note_report(
        &mut self,
        relay: RelayId,
        face: Face,
        preimage: Option<Preimage>,
        chain: &Chain,
        payments: &Payments,
    ) -> bool {
        let (hash, halted_at) = (face.hash, self.halt().and_then(|halt| halt.height));
        let recorded = payments.get(&hash);
        let expiry = recorded.map_or(face.expiry, |payment| payment.face.expiry);
        let outcome = match preimage {
            // The lost records may have sent it after its payee, so any relay may yet have paid it.
            None => (recorded.is_some_and(|payment| payment.payee_relay == relay))
                .then_some(Outcome { ending: Ending::Refunded(hash), decided: expiry }),
            // At its expiry, the lost records may have refunded it in doubt.
            Some(preimage) => (preimage.hash() == hash && halted_at.is_some_and(|at| at < expiry))
                .then(|| Outcome {
                    ending: Ending::Delivered(preimage),
                    decided: chain.height().min(expiry),
                }),
        };
        // A peer can make up letters, but not records.
        let kept = self.outcomes.len() + self.unclaimed.len();
        let has_room = recorded.is_some() || kept < MAX_OUTCOMES;
        if has_room && recorded.is_none() && preimage.is_none() {
            self.unclaimed.insert((hash, relay), (relay, expiry));
        }
        let news =
            outcome.filter(|_| has_room && self.true_outcome(&hash, chain, payments).is_none());
        news.map(|outcome| self.outcomes.insert(hash, outcome)).is_some()
    }
}
