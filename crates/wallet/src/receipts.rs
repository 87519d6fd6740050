//! Notes that the phone leaves with its relay, for what a published state cannot prove (R18).
//!
//! Most say that a payment's money is in the phone's balance from some state of a channel on.

use std::collections::BTreeMap;

use tallyfern_wire::backup::{MAX_RECEIPTS, Receipt};
use tallyfern_wire::channel::Step;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, PaymentHash, StateNumber, Tag, codec};

use crate::{Incoming, IncomingStage, Wallet};

/// With each update of a claim on a slow link. They take 0.4 s at 8 kbit/s.
const MAX_SLOW_RENEWALS: usize = 10;

/// Those of claims name the amount, as a payer can write two letters with one hash.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    ReturnedHold,
    /// Once the preimages are out, the next state can only settle their locks (R4).
    Claim(Amount),
    /// A lock of this channel pays it in full. That names no state, and the chain must prove the rest.
    FairLock(Amount),
}

/// Those of one backup, by payment.
pub(crate) struct Receipts(BTreeMap<PaymentHash, Vec<Receipt>>);

impl Receipts {
    pub fn new(listed: &[(PaymentHash, Receipt)]) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        listed.iter().for_each(|&(hash, receipt)| all.entry(hash).or_default().push(receipt));
        Self(all)
    }
}

impl Wallet {
    fn receipt(&self, kind: Kind, tag: Tag, hash: PaymentHash, state: StateNumber) -> Receipt {
        let subject = (tag, hash, state);
        let (purpose, text) = match kind {
            Kind::ReturnedHold => ("returned hold", codec::encode(&subject)),
            Kind::Claim(amount) => ("revealed amount", codec::encode(&(subject, amount))),
            Kind::FairLock(amount) => ("fair lock", codec::encode(&(subject, amount))),
        };
        let secret = self.setup.seed.derive(purpose, &[&text]);
        Receipt { state, mac: *secret.0.first_chunk().expect("a secret is longer") }
    }

    fn leave_receipt(&mut self, kind: Kind, tag: Tag, hash: PaymentHash, state: StateNumber) {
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
                self.leave_receipt(Kind::ReturnedHold, tag, hash, step.state);
                self.outgoing.prove_return(&hash, step.state);
            }
        }
        if step.commitment.is_some() {
            self.renew_claim_receipts(step.state);
        }
        let signs_first = step.commitment.is_some() && step.revocation.is_none();
        if let Some((state, hash)) =
            self.channel().filter(|_| signs_first).map(|it| it.hash_ahead())
        {
            self.say(&ToRelay::HashAhead(state, hash));
        }
        self.say(&ToRelay::Step(Box::new(step)));
    }

    /// Any later state could hand a pending payment back, so each that does not says so.
    fn renew_claim_receipts(&mut self, state: StateNumber) {
        let Some(home) = &self.account.home else { return };
        let (line, tag) = (home.line, home.ticket.tag);
        let kept = self.incoming.iter().filter(|got| {
            (got.line, got.stage) == (line, IncomingStage::Pending)
                && (got.settled || got.paying_state().is_some_and(|from| from < state))
        });
        let kept: Vec<_> = kept.map(|got| got.face).collect();
        // More would make a backlog late. Without them a restore ends a payment as *elsewhere*.
        let is_claiming = (home.channel.pending_changes())
            .is_none_or(|changes| !changes.claims.is_empty() || changes.claim_end.is_some());
        if is_claiming && self.slow_round_trip_ms().is_some() && kept.len() > MAX_SLOW_RENEWALS {
            return;
        }
        for face in kept {
            self.leave_receipt(Kind::Claim(face.amount), tag, face.hash, state);
            self.incoming.note_kept(&face.hash, state);
        }
    }

    /// They go ahead of the preimages, so a relay that has the ones has the others.
    pub(crate) fn leave_claim_receipts(&mut self) {
        let (Some(session), Some(home)) = (self.session(), self.account.usable_home()) else {
            return;
        };
        let (tag, state) = (home.ticket.tag, home.channel.state());
        let number = state.number;
        if session.is_named() && home.has_revealed() && !session.answers.has_receipted(number) {
            // A payment that has finished needs no receipt, and only keeps its place in the list.
            let amount = |hash| self.incoming.get(&hash).map_or(0, |got| got.face.amount);
            let mac = |&hash| self.receipt(Kind::Claim(amount(hash)), tag, hash, number + 1).mac;
            let macs = state.claimed_hashes().map(mac).collect();
            self.talk().answers.receipt(number);
            self.say(&ToRelay::ClaimReceipts(number, macs));
        }
    }

    /// Only all the letters of a lock show that it pays in full, and the relay drops each once it is
    /// shown. So a payment that is left pending needs a receipt, and its first may never have arrived.
    pub(crate) fn vouch_for_ended_claims(&mut self) {
        if !self.session().is_some_and(|it| it.is_welcomed()) {
            return;
        }
        let ended_tag = |got: &Incoming| {
            let home = self.account.line(got.line).filter(|it| !it.is_usable());
            home.filter(|_| self.is_here(got.line)).map(|it| it.ticket.tag)
        };
        let due =
            self.incoming.iter().filter(|got| got.stage == IncomingStage::Pending && got.guarded);
        let due: Vec<_> = due.filter_map(|got| Some((ended_tag(got)?, got.face))).collect();
        for (tag, face) in due {
            if self.talk().answers.vouch(face.hash) {
                self.leave_receipt(Kind::FairLock(face.amount), tag, face.hash, 0);
            }
        }
    }

    /// A receipt holds for one channel, so a splice needs its own. The relay keeps only the latest
    /// few, and the splice may fail, so the old channel's are given again.
    pub(crate) fn carry_receipts_over(&mut self, splice: Tag) {
        let Some(home) = &self.account.home else { return };
        let (line, tag, state) = (home.line, home.ticket.tag, home.channel.state().number);
        let returned = self.outgoing.select(|it| it.line == line && it.returned_after.is_some());
        let mut all: Vec<_> = returned.into_iter().map(|it| (Kind::ReturnedHold, it)).collect();
        let claimed = self.incoming.iter().filter(|it| it.line == line && it.settled);
        all.extend(claimed.map(|it| (Kind::Claim(it.face.amount), it.face.hash)));
        for (kind, hash) in all {
            self.leave_receipt(kind, tag, hash, state);
            self.leave_receipt(kind, splice, hash, 0);
        }
    }

    /// The first state of `tag` that the lost phone has vouched for.
    pub(crate) fn vouched_from(
        &self,
        (kind, tag): (Kind, Tag),
        receipts: &Receipts,
        hash: PaymentHash,
    ) -> Option<StateNumber> {
        self.vouched_states((kind, tag), receipts, hash).min()
    }

    pub(crate) fn vouched_states(
        &self,
        (kind, tag): (Kind, Tag),
        receipts: &Receipts,
        hash: PaymentHash,
    ) -> impl Iterator<Item = StateNumber> {
        let given = receipts.0.get(&hash).into_iter().flatten().take(MAX_RECEIPTS);
        given.filter(move |it| **it == self.receipt(kind, tag, hash, it.state)).map(|it| it.state)
    }
}
