//! What the checkers get to see of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use bitcoin::Transaction;
use tallyfern_channel::Channel;
use tallyfern_wallet::{Event, Payment};
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::{Face, Letter};
use tallyfern_wire::phone::Release;
use tallyfern_wire::{Amount, Height, PaymentHash, Tag};

use crate::Party;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Noted<T> {
    pub at_ms: u64,
    pub height: Height,
    pub party: Party,
    /// The same, unless a phone's second handset did it.
    pub handset: Party,
    pub what: T,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub check: &'static str,
    pub detail: String,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] {}", self.check, self.detail)
    }
}

/// What a user asked its wallet to pay.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub from: usize,
    pub to: usize,
    pub amount: Amount,
    pub sale: Option<Sale>,
}

/// One of a payee's orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sale {
    pub number: u64,
    pub price: Amount,
}

/// One showing of a note.
pub struct TenderedNote {
    /// Of its order.
    pub id: u64,
    /// Names its sale.
    pub memo: String,
    /// Its buyer's wallet has not stored it as spent.
    pub is_forgotten: bool,
}

#[derive(Default)]
pub struct History {
    pub margins: Margins,
    /// By id.
    pub orders: BTreeMap<u64, Order>,
    pub notes: BTreeMap<PaymentHash, Vec<TenderedNote>>,
    pub events: Vec<Noted<Event>>,
    /// What relays, replicas and towers have logged.
    pub logs: Vec<Noted<String>>,
    /// Each party's first broadcast of each commitment.
    pub commitments: Vec<Noted<Transaction>>,
    /// The transactions that reorgs have undone, with the height at which each first confirmed.
    pub undone: BTreeMap<bitcoin::Txid, Height>,
    /// The commitments that were, when first broadcast, a relay's only way to end a splice with a void coin.
    pub void_splice_closes: BTreeSet<(Party, bitcoin::Txid)>,
    /// The tip at the last reorg.
    pub last_reorg: Option<Height>,
    /// All that anybody has offered to the chain.
    pub broadcasts: BTreeMap<bitcoin::Txid, Transaction>,
    /// How often each party has called the chain.
    pub chain_calls: BTreeMap<Party, u64>,
    /// No promise is made to these, and nothing that they do is a finding.
    pub cheats: BTreeSet<Party>,
    /// Those made while the world ran.
    pub findings: Vec<Finding>,
    /// Each phone's side of each of its channels, in the newest state that it has stored.
    pub channels: BTreeMap<Tag, (usize, Channel)>,
    /// The channels in which a phone has stored a hold or a claim lock for each payment.
    pub locks: BTreeMap<PaymentHash, BTreeSet<Tag>>,
    /// The payee's deadline under the last claim lock that it stored for each payment.
    pub claim_deadlines: BTreeMap<PaymentHash, Height>,
    /// The draft's deadline under the last claim lock that a relay has sent for each payment.
    pub offered_deadlines: BTreeMap<PaymentHash, Height>,
    /// The withdrawals that a wallet has called cancelled by a reorg, if the chain then showed that cause.
    pub cancellations: Vec<Noted<Amount>>,
    /// When each phone was last told to leave.
    pub told_to_leave_ms: BTreeMap<usize, u64>,
    /// When each relay was first listed as retired.
    pub retired_ms: BTreeMap<u16, u64>,
    /// The channels whose users asked for a close.
    pub user_closes: BTreeSet<Tag>,
    /// The channels in which a revoked state was published, with their phone and the side that did it.
    pub thefts: BTreeMap<Tag, (usize, Side)>,
    /// What the faucet has paid each phone since the start.
    pub deposits: BTreeMap<usize, Amount>,
    /// What was in the stores of phones that were lost or replaced, oldest first.
    pub lost_payments: BTreeMap<usize, Vec<Payment>>,
    /// When that last happened to each phone, or to its second handset.
    pub store_lost_ms: BTreeMap<usize, u64>,
    /// The phones that run a copy of their wallet that may be old.
    pub old_copies: BTreeSet<usize>,
    /// The phones whose words are in use on a second handset.
    pub twins: BTreeSet<usize>,
    /// The phones that have been told to hand over, and whose heirs are waiting.
    pub handovers: BTreeSet<usize>,
    /// The payer's and the payee's relay, by each payment's last offer.
    pub routes: BTreeMap<PaymentHash, [u16; 2]>,
    /// The payments that a relay has called refunded in doubt.
    pub doubts: BTreeSet<PaymentHash>,
    /// The first that was sent for each payment.
    pub releases: BTreeMap<PaymentHash, Noted<Release>>,
    /// When each payment's payee first said that its order was paid.
    pub declines: BTreeMap<PaymentHash, Noted<()>>,
    /// The handset from which each payment's preimage first left for a relay, and when.
    pub reveals: BTreeMap<PaymentHash, (Party, u64)>,
    /// Those that have left for each handset.
    pub letters: BTreeMap<(usize, PaymentHash), Letter>,
    /// Heights that passed while a relay could not commit, or could not reach another.
    pub outages: BTreeSet<(u16, Height)>,
    /// Those of them in which it could not follow the chain. No cut between relays causes that.
    pub downtime: BTreeSet<(u16, Height)>,
    /// Each spell without coverage: the phone, its start and its end.
    pub sleeps: Vec<(usize, u64, u64)>,
    /// The tip, by the time at which it was mined.
    pub tips: BTreeMap<u64, Height>,
    /// When any fault was seen to be in force.
    pub disturbed_ms: BTreeSet<u64>,
    /// The heights at which a relay had heard from no witness since its start, and so could not publish (R24).
    pub unconfirmed: BTreeSet<(u16, Height)>,
    /// Set it if all the disks of a relay go back in time.
    pub has_old_disks: bool,
    /// The distrusted relays are honest again, so their phones can finish.
    pub liars_have_reformed: bool,
    /// Set it if the run breaks the chain assumption. Relays may then lose money.
    pub chain_is_harsh: bool,
}

impl History {
    /// Whether the relay could not act on chain at that height.
    pub(crate) fn was_down(&self, relay: u16, height: Height) -> bool {
        self.downtime.contains(&(relay, height)) || self.unconfirmed.contains(&(relay, height))
    }

    pub(crate) fn missed_blocks(&self, relay: u16, heights: RangeInclusive<Height>) -> usize {
        self.outages.range((relay, *heights.start())..=(relay, *heights.end())).count()
    }

    pub(crate) fn note_locks(&mut self, channel: &Channel) {
        let tag = channel.terms().tag();
        for state in channel.live_states().map(|live| &live.state) {
            for hash in state.locks.iter().map(|it| &it.hash).chain(state.claimed_hashes()) {
                self.locks.entry(*hash).or_default().insert(tag);
            }
            for claim in &state.claims {
                let deadline = self.margins.payee_deadline(claim);
                self.claim_deadlines.extend(claim.hashes.iter().map(|&hash| (hash, deadline)));
            }
        }
    }

    /// The channels of `phone` that have had a lock for this payment.
    pub(crate) fn carriers(
        &self,
        phone: usize,
        hash: &PaymentHash,
    ) -> impl Iterator<Item = &Channel> {
        let channels = self.locks.get(hash).into_iter().flatten().map(|tag| &self.channels[tag]);
        channels.filter(move |(owner, _)| *owner == phone).map(|(_, channel)| channel)
    }

    /// The side that published a revoked state of it.
    pub(crate) fn thief_of(&self, channel: &Channel) -> Option<Side> {
        self.thefts.get(&channel.terms().tag()).map(|&(_, side)| side)
    }

    pub(crate) fn was_unconfirmed(&self, relay: u16, mut heights: RangeInclusive<Height>) -> bool {
        heights.any(|height| self.unconfirmed.contains(&(relay, height)))
    }

    /// Whether an outage or R24 kept the relay from giving back the trunk lock of a claim that its payee never
    /// signed, in every block from when that was due until the expiry.
    pub(crate) fn could_not_return(&self, relay: u16, Face { hash, expiry, .. }: Face) -> bool {
        let cutoff = self.margins.cutoff(expiry);
        let due = self.offered_deadlines.get(&hash).map_or(cutoff, |&it| it.max(cutoff));
        !self.claim_deadlines.contains_key(&hash)
            && (due..expiry).all(|height| self.was_down(relay, height))
    }

    pub(crate) fn calm_since_ms(&self, at_ms: u64) -> u64 {
        self.disturbed_ms.range(..=at_ms).next_back().copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_block_of_service_after_a_drafts_deadline_leaves_a_doubt_with_no_cause() {
        let face = Face { hash: PaymentHash([1; 32]), amount: 1, expiry: 2000 };
        let mut history = History::default();
        history.offered_deadlines.insert(face.hash, 1990);
        history.unconfirmed.extend((1990..2000).map(|height| (1, height)));
        assert!(history.could_not_return(1, face) && !history.could_not_return(0, face));
        history.unconfirmed.remove(&(1, 1995));
        assert!(!history.could_not_return(1, face));
    }
}
