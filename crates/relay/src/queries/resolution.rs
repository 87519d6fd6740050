//! What the relay should broadcast for a closing channel, and what has become of each lock in it.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::closing::{Backing, Closing, HoldChoice, Resolution};
use tallyfern_channel::tx::{ChainView, waive_holds};
use tallyfern_wire::chain::Spend;
use tallyfern_wire::channel::{HoldWaivers, Lock};
use tallyfern_wire::{PaymentHash, PhoneId, Preimage, Tag};

use crate::borrows::ResolutionQuery;
use crate::parts::channels::Party;

impl ResolutionQuery<'_> {
    /// R25: for those of `hashes` that `phone` has paid and the records have refunded.
    pub fn waive_holds(&self, phone: PhoneId, hashes: &[PaymentHash]) -> Vec<HoldWaivers> {
        let refunded = hashes.iter().filter_map(|hash| self.payments.get(hash));
        let refunded = refunded
            .filter(|it| it.payer == phone && it.outcome().is_some() && it.preimage().is_none());
        let refunded = BTreeSet::from_iter(refunded.map(|it| (it.channel, it.face.hash)));
        let waive = |tag: Tag| {
            let close = self.channels.close(&tag)?;
            let (commitment, split) =
                (close.spends().first()?, close.vault_spend().map(Spend::txid));
            let is_refunded = |&hash: &PaymentHash| refunded.contains(&(tag, hash));
            let channel = &self.channels.seen(&tag).channel;
            let (terms, key) = (channel.terms(), channel.keys().signer());
            let states = channel.live_states().map(|live| &live.state);
            // A splice revokes the last state, and leaves it in the record.
            let mut states = states.filter(|state| channel.their_secret(state.number).is_none());
            states.find_map(|it| waive_holds((terms, it), key, &commitment.tx, split, is_refunded))
        };
        // With old disks, a state that looks live may be revoked, and a refund a delivery (R24).
        let tags = refunded.iter().map(|&(tag, _)| tag).filter(|_| self.rollback.may_publish());
        BTreeSet::from_iter(tags).into_iter().filter_map(waive).collect()
    }

    pub fn plan<'a>(
        &self,
        tag: Tag,
        backer: &dyn Fn(&[OutPoint]) -> Backing<'a>,
    ) -> Option<Resolution> {
        let (close, channel) = (self.channels.close(&tag)?, &self.channels.get(&tag)?.channel);
        if let Some(height) = self.channels.void_since(&tag, self.recent) {
            let void = Resolution::void(
                channel.terms(),
                channel.live_states(),
                height,
                self.chain.height(),
            );
            // Its funding may be only missing an ancestor, and confirm long after.
            return Some(Resolution { guest_has_more: true, ..void });
        }
        let spends = close.spends_by_input();
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live: &channel.live_states().cloned().collect::<Vec<_>>(),
            publish: close.will_publish()
                && (self.rollback.may_publish() || self.channels.is_last_call(tag, self.chain)),
            may_be_behind: false,
            their_secret: &|state| channel.their_secret(state),
            preimage: &|hash| self.known_preimage(tag, hash),
            hold: &|hold| self.hold_choice(hold),
        };
        let (tip, fee_rate) = (self.chain.height(), self.chain.fee_rate());
        let chain = ChainView { spends: &spends, tip, fee_rate, fee_coin: None };
        Some(closing.resolve_backed(chain, &|&hash| self.closes.waivers().get(tag, hash), &|lot| {
            backer(lot)
        }))
    }

    /// One that a reorg has taken off the chain still keeps the relay's hands off the claim.
    fn known_preimage(&self, tag: Tag, hash: &PaymentHash) -> Option<Preimage> {
        let (origin, payee) = match self.channels.get(&tag)?.party {
            Party::Phone { id, .. } => (self.settings.id, Some(id)),
            Party::Relay(peer) => (peer, None),
        };
        let claimed = payee.and_then(|it| self.mail.get((it, *hash)));
        let mail = claimed.or_else(|| self.mail.get((origin, *hash)));
        let mail = mail.filter(|_| payee.is_some() || !self.channels.has_own_lock(&tag, hash));
        if self.rollback.is_old() && payee.is_some() && mail.is_none() {
            return self.rollback.true_preimage(hash, self.chain, self.payments);
        }
        let own_hold = self.payments.get(hash).filter(|payment| payment.channel == tag);
        (own_hold.and_then(|payment| payment.preimage()))
            .or_else(|| mail?.preimage)
            .or_else(|| self.undone_preimage(tag, hash))
    }

    /// Anybody can show a preimage anywhere, so for a claim lock only a commitment's child counts.
    fn undone_preimage(&self, tag: Tag, hash: &PaymentHash) -> Option<Preimage> {
        let (preimage, parents) = self.recent.undone_preimage(hash)?;
        let channel = &self.channels.get(&tag)?.channel;
        let mut claimed = channel.live_states().flat_map(|live| live.state.claimed_hashes());
        let published = self.channels.close(&tag).and_then(|close| close.spends().first());
        let endings = self.recent.spenders_of(channel.terms().funding);
        let mut endings = endings.chain(published.map(|it| &*it.tx)).map(Transaction::compute_txid);
        let counts = claimed.all(|it| it != hash) || endings.any(|txid| parents.contains(&txid));
        counts.then_some(preimage)
    }

    /// R3: a relay never takes a hold that it refunded.
    fn hold_choice(&self, hold: &Lock) -> HoldChoice {
        match self.payments.get(&hold.hash) {
            _ if self.rollback.is_old() => self
                .rollback
                .true_preimage(&hold.hash, self.chain, self.payments)
                .map_or(HoldChoice::Leave, |_| HoldChoice::Take),
            Some(payment) if payment.outcome().is_none() => HoldChoice::Wait,
            Some(payment) if payment.preimage().is_some() => HoldChoice::Take,
            _ => HoldChoice::Leave,
        }
    }
}
