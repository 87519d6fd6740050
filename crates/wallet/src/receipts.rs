//! Notes that the phone leaves with its relay, for what a backup's signed state cannot prove.

use std::collections::BTreeMap;

use tallyfern_wire::backup::{MAX_RECEIPTS, Receipt};
use tallyfern_wire::channel::Step;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{PaymentHash, StateNumber, Tag, codec};

use crate::Wallet;
use crate::account::Home;

const RETURNED: &str = "returned hold";
const REFUSED: &str = "refused claim";

/// Those of one backup, by payment.
pub(crate) struct Receipts(BTreeMap<PaymentHash, Vec<Receipt>>);

impl Receipts {
    pub fn new(listed: &[(PaymentHash, Receipt)]) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        listed.iter().for_each(|&(hash, receipt)| all.entry(hash).or_default().push(receipt));
        Self(all)
    }

    fn of(&self, hash: &PaymentHash) -> impl Iterator<Item = &Receipt> {
        self.0.get(hash).into_iter().flatten().take(MAX_RECEIPTS)
    }
}

impl Wallet {
    fn receipt(&self, kind: &str, tag: Tag, hash: PaymentHash, state: StateNumber) -> Receipt {
        let secret = self.setup.seed.derive(kind, &[&codec::encode(&(tag, hash, state))]);
        Receipt { state, mac: *secret.0.first_chunk().expect("a secret is longer") }
    }

    fn leave_receipt(&mut self, kind: &str, tag: Tag, hash: PaymentHash, state: StateNumber) {
        self.say(&ToRelay::Receipt(hash, self.receipt(kind, tag, hash, state)));
    }

    /// Once the relay has the phone's signature, its backup no longer shows the returned holds.
    pub(crate) fn say_step(&mut self, step: Step) {
        let signed = self.account.home.as_ref().filter(|_| step.commitment.is_some());
        if let Some((home, changes)) =
            signed.and_then(|it| Some((it, it.channel.pending_changes()?)))
        {
            let tag = home.ticket.tag;
            for hash in changes.returned.clone() {
                self.leave_receipt(RETURNED, tag, hash, step.state);
            }
        }
        self.say(&ToRelay::Step(Box::new(step)));
    }

    /// A receipt holds for one channel, so a splice needs its own. The relay keeps only the latest
    /// few, and the splice may fail, so the old channel's are given again.
    pub(crate) fn carry_receipts_over(&mut self, splice: Tag) {
        let Some(home) = &self.account.home else { return };
        let (line, tag, state) = (home.line, home.ticket.tag, home.channel.state().number);
        for hash in self.outgoing.select(|it| it.line == line && it.returned_after.is_some()) {
            self.leave_receipt(RETURNED, tag, hash, state);
            self.leave_receipt(RETURNED, splice, hash, 0);
        }
    }

    /// The receipt is the phone's word that it will never reveal under these locks.
    pub(crate) fn say_cancel(&mut self) {
        let home = self.account.home.as_ref().expect("it has claim locks");
        let (tag, state) = (home.ticket.tag, home.channel.state());
        let (first, number) = (state.claimed_hashes().next().copied(), state.number);
        first.into_iter().for_each(|hash| self.leave_receipt(REFUSED, tag, hash, number));
        self.say(&ToRelay::CancelClaims(number));
    }

    /// Whether the lost phone signed this hold back, by the state that `home` was restored in.
    pub(crate) fn was_returned(&self, home: &Home, receipts: &Receipts, hash: PaymentHash) -> bool {
        receipts.of(&hash).any(|it| {
            it.state <= home.channel.state().number
                && *it == self.receipt(RETURNED, home.ticket.tag, hash, it.state)
        })
    }

    /// Whether the lost phone refused the claim locks of the state that `home` was restored in.
    pub(crate) fn was_refused(&self, home: &Home, receipts: &Receipts) -> bool {
        let state = home.channel.state();
        state.claimed_hashes().next().is_some_and(|&hash| {
            let genuine = self.receipt(REFUSED, home.ticket.tag, hash, state.number);
            receipts.of(&hash).any(|it| *it == genuine)
        })
    }
}
