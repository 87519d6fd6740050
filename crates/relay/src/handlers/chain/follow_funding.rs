//! Seeing a signed funding through to final or to a conflict, and the end of the channel that it
//! splices.

use bitcoin::Transaction;
use tallyfern_channel::Violation;
use tallyfern_channel::tx::payout;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, FINALITY_BLOCKS, is_final};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{PhoneId, RevocationSecret, Tag};

use crate::borrows::FollowFundingHandler;
use crate::effects::Due;
use crate::parts::channels::{Party, Phase, Spent, Unconfirmed};
use crate::parts::closes::Settled;

impl FollowFundingHandler<'_> {
    pub fn on_funding_input_spent(&mut self, tag: Tag, tx: &Transaction) {
        let Some(funding) = self.channels.funding(&tag).filter(|funding| funding.spent.is_none())
        else {
            return;
        };
        if tx.input.iter().any(|input| funding.inputs().contains(&input.previous_output)) {
            let funding_txid = self.channels.seen(&tag).channel.terms().funding.txid;
            let (height, by_funding) = (self.chain.height(), tx.compute_txid() == funding_txid);
            self.channels.set_funding_spent(&tag, Some(Spent { height, by_funding }));
            self.effects.watch((height + FINALITY_BLOCKS, Due::Funding(tag)));
        }
    }

    pub fn rewind_funding(&mut self, tag: Tag) {
        let height = self.chain.height();
        if self
            .channels
            .funding(&tag)
            .is_some_and(|funding| funding.spent.is_some_and(|s| s.height > height))
        {
            self.channels.set_funding_spent(&tag, None);
            self.effects.watch((height, Due::Funding(tag)));
        }
    }

    pub fn on_funding_due(&mut self, tag: Tag) {
        let Some((record, funding)) = self.channels.get(&tag).zip(self.channels.funding(&tag))
        else {
            return;
        };
        let (tip, replaces) = (self.chain.height(), funding.replaces);
        let look_again_at = match funding.spent {
            Some(Spent { height, .. }) if !is_final(height, tip) => height + FINALITY_BLOCKS,
            Some(Spent { by_funding: true, .. }) => return self.on_funding_final(tag),
            Some(Spent { height, .. }) => {
                self.abandon(tag);
                replaces.into_iter().for_each(|old| self.resume_unspliced(old));
                if tip >= height + BURIED_BLOCKS {
                    return self.forget_channel().delete_channel(tag);
                }
                height + BURIED_BLOCKS
            }
            None if self.is_void_splice(funding) => {
                self.call_splice_off(tag);
                tip + 1
            }
            None if tip >= record.signed_at + funding.patience() => {
                self.abandon(tag);
                if self.settings.own_status() != RelayStatus::Retired || self.context.is_sentry {
                    return;
                }
                self.offer_rival(tag);
                tip + 1
            }
            None => {
                // Nobody waits on a phone's new channel, and thousands may open during a breach.
                let is_urgent = replaces.is_some() || matches!(record.party, Party::Relay(_));
                let package =
                    funding.tx.clone().map(|tx| self.utxos.with_cpfp(tx, is_urgent, self.chain));
                self.effects.broadcast(package);
                tip + 1
            }
        };
        self.effects.watch((look_again_at, Due::Funding(tag)));
    }

    /// Whether its phone waits for it, though a reorg has replaced what made one of its coins.
    fn is_void_splice(&self, funding: &Unconfirmed) -> bool {
        let old = funding.replaces.and_then(|old| self.channels.get(&old));
        funding.tx.is_some()
            && funding.inputs().iter().any(|input| self.recent.void_since(&input.txid).is_some())
            && old.is_some_and(|old| matches!(old.phase, Phase::Splicing))
    }

    /// The coin could yet return, so only a spend of another input ends the splice: of one of the
    /// relay's coins, or else of the old channel.
    fn call_splice_off(&mut self, tag: Tag) {
        self.abandon(tag);
        let funding = self.channels.funding(&tag).expect("it was just abandoned");
        let old = funding.replaces.filter(|_| !self.context.is_sentry);
        let Some((old, phone)) = old.zip(self.channels.phone_of(&tag)) else { return };
        let is_hopeless = |tag| {
            self.channels
                .funding(&tag)
                .is_some_and(|it| self.is_void_splice(it) || (it.abandoned && it.tx.is_none()))
        };
        if funding.inputs().iter().any(|&input| self.utxos.spendable(input).is_some()) {
            self.offer_rival(tag);
        } else if self.channels.splices_of(phone, old, self.chain).all(is_hopeless) {
            self.close_channel().force_close(old, "a reorg has taken a coin of its splice away");
        }
    }

    /// For a funding that no other will spend a coin of in time. A retired relay makes no other.
    fn offer_rival(&mut self, tag: Tag) {
        let mut inputs =
            self.channels.funding(&tag).into_iter().flat_map(|funding| funding.inputs());
        let coin = inputs.find_map(|&input| self.utxos.idle(input));
        let rival = coin.and_then(|coin| payout(&[coin], None, &self.utxos.change_key()));
        self.effects.broadcast(rival.map(|tx| vec![tx]));
    }

    /// A phone that asks again has dropped the attempts that it never signed. Otherwise a few phones
    /// with bad coverage would hold all of the relay's coins.
    pub fn abandon_unsigned(&mut self, phone: PhoneId) {
        let unsigned = self
            .channels
            .attempts_of(phone)
            .filter(|(_, it)| it.tx.is_none() && it.spent.is_none());
        for tag in unsigned.map(|(tag, _)| tag).collect::<Vec<_>>() {
            self.abandon(tag);
        }
    }

    pub fn abandon(&mut self, tag: Tag) {
        if let Some(inputs) = self.channels.abandon_funding(&tag) {
            inputs.iter().for_each(|&input| self.utxos.release(input));
            self.loans.recount(
                self.channels.get(&tag).expect("it was just edited").party,
                self.channels,
                self.recent,
            );
        }
    }

    fn on_funding_final(&mut self, tag: Tag) {
        self.count_losses().count_funding(tag);
        let replaces = self.channels.funding(&tag).and_then(|funding| funding.replaces);
        // A phone has only one open channel here, whatever its copies have signed or spliced.
        if let Party::Phone { id, .. } = self.channels.seen(&tag).party
            && self.channels.current(&id).is_some_and(|current| Some(current) != replaces)
        {
            replaces.into_iter().for_each(|old| self.on_spliced(old, tag));
            return self
                .close_channel()
                .force_close(tag, "its phone has opened another channel meanwhile");
        }
        if let Some(old) = replaces.filter(|&old| self.channels.is_outdated_splice(old, tag)) {
            self.on_spliced(old, tag);
            return self
                .close_channel()
                .force_close(tag, "a reorg has brought back holds that had ended");
        }
        let party = self.enter_phase().enter_phase(tag, Phase::Open);
        replaces.into_iter().for_each(|old| self.on_spliced(old, tag));

        self.loans.recount(party, self.channels, self.recent);
        match party {
            Party::Phone { id, .. } => {
                self.grant_room().on_opened(tag, replaces);
                self.close_channel().close_earlier_channels(id);
                self.sessions.touch_phone(&id);
            }
            Party::Relay(relay) => {
                self.peers.trunks_mut(relay).on_opened();
                self.wish_on_trunk().send_sync(relay);
            }
        }
    }

    /// R12: once every splice has met a conflicting spend, the old channel goes on.
    fn resume_unspliced(&mut self, old: Tag) {
        let frozen =
            self.channels.get(&old).filter(|record| matches!(record.phase, Phase::Splicing));
        let Some(Party::Phone { id, .. }) = frozen.map(|record| record.party) else { return };
        // The session follows the attempt that has won.
        let has_won = |tag| self.channels.funding(&tag).is_some_and(Unconfirmed::is_in_a_block);
        if self.channels.splices_of(id, old, self.chain).any(has_won) {
            return;
        }
        if self.channels.splices_of(id, old, self.chain).next().is_none()
            && !self.channels.has_closed_splice(id, old)
        {
            self.channels.set_phase(old, Phase::Open);
            self.close_channel().close_earlier_channels(id);
        }
        // The phone learns the channel's standing when it connects.
        if let Some(connection) = self.sessions.connection_of(&id) {
            self.end_session().hang_up(connection);
        }
    }

    pub fn on_spliced(&mut self, old: Tag, new: Tag) {
        // R2: a splice that had lost lacks the holds that came after it.
        for hash in self.channels.holds_only_in(old, new) {
            self.decide_payment().on_hold_fate(old, hash, Settled::Absent);
        }
        // Those whose refund the phone has yet to show go along with those that are held.
        for hash in
            self.payments.in_channel(old, self.channels).map(|it| it.face.hash).collect::<Vec<_>>()
        {
            self.payments.move_to_channel(&hash, new);
        }
        let Some(record) = self.channels.get(&old).filter(|it| matches!(it.phase, Phase::Splicing))
        else {
            return;
        };
        let secret = record.channel.last_secret();
        let party = self.enter_phase().enter_phase(old, Phase::Replaced { phone_has_left: false });
        if let Party::Phone { id, .. } = party
            && let Some(session) =
                self.sessions.touch_phone(&id).filter(|session| session.tag() == Some(old))
        {
            session.tell(&ToPhone::LastSecret(secret));
        }
    }

    pub fn on_last_secret(
        &mut self,
        tag: Option<Tag>,
        secret: RevocationSecret,
    ) -> Result<(), Violation> {
        let replaced = tag.filter(|tag| self.channels.is_replaced(tag));
        replaced.map_or(Ok(()), |tag| self.channels.update(&tag).take_last_secret(secret))
    }
}
