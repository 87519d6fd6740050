//! Beginning a channel's close, and recording what the chain shows of it.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::closing::Waiver;
use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::chain::{Spend, coin_script, is_commitment, is_summons};
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{ConnectionId, PaymentHash, PhoneId, RelayId, Tag};

use crate::borrows::CloseChannelHandler;
use crate::parts::channels::{Close, Party, Phase, spends_from};
use crate::parts::sessions::Splice;
use crate::timing::MUTUAL_CLOSE_BLOCKS;

impl CloseChannelHandler<'_> {
    /// Stops all updates, if that has not happened yet.
    pub fn edit_close(&mut self, tag: Tag) -> &mut Close {
        if self.channels.close(&tag).is_none() {
            self.begin_close(tag, Close::default());
        }

        self.closes.resolve_again(tag, self.channels);
        self.channels.edit_close(&tag)
    }

    fn begin_close(&mut self, tag: Tag, mut close: Close) {
        if self.channels.funding(&tag).is_some_and(|funding| funding.is_in_a_block()) {
            self.count_losses().count_funding(tag);
        }
        close.set_replaces(self.channels.funding(&tag).and_then(|funding| funding.replaces));
        let party = self.enter_phase().enter_phase(tag, Phase::Closing(Box::new(close)));
        self.loans.recount(party, self.channels, self.recent);
        match party {
            Party::Phone { id, .. } => {
                let news = self.channels.closing_news(&tag);
                if let Some(session) =
                    self.sessions.touch_phone(&id).filter(|session| session.tag() == Some(tag))
                {
                    session.tell(&news);
                }
            }
            Party::Relay(relay) => {
                tracing::info!(%relay, %tag, "a trunk is closing");
                self.wish_on_trunk().send_sync(relay);
            }
        }
    }

    pub fn close_mutually(&mut self, tag: Tag, guest_payout: VerifyKey, tx: Option<Transaction>) {
        let is_trunk = matches!(self.channels.seen(&tag).party, Party::Relay(_));
        let patient_until = self.chain.height()
            + if is_trunk { MUTUAL_CLOSE_BLOCKS.0 } else { MUTUAL_CLOSE_BLOCKS.1 };
        self.begin_close(tag, Close::mutual(guest_payout, tx, patient_until));
    }

    pub fn force_close(&mut self, tag: Tag, cause: &str) {
        if !self.context.is_sentry
            && self.channels.close(&tag).is_none_or(|close| !close.will_publish())
            && !self.channels.is_spent_by_splice(tag)
        {
            tracing::warn!(%tag, cause, "closing a channel");
            self.edit_close(tag).resolve_to_publish();
        }
    }

    /// Should the funding confirm after all, the relay publishes.
    pub fn close_void(&mut self, tag: Tag) {
        tracing::warn!(%tag, "a reorg has undone a channel's funding for good");
        let may_publish = !self.context.is_sentry;
        self.edit_close(tag).on_funding_void(may_publish);
    }

    /// The phone has resolved to publish. If it does not, the relay will.
    pub fn await_close(&mut self, tag: Tag) {
        if self.channels.open(&tag).is_some() {
            self.edit_close(tag);
        }
    }

    /// Its funding is being spent by a transaction that only lost records knew of (R24).
    pub fn follow_unknown_end(&mut self, tag: Tag) {
        self.edit_close(tag);
    }

    /// Tells whether a close has paid `outpoint` to the relay. If so, the pool is not given it again.
    pub fn note_spent_payout(&mut self, outpoint: OutPoint) -> bool {
        let is_paid_by = |tag: &Tag| {
            let key = self.channels.get(tag)?.channel.keys().signer().public();
            let mut spends = self.channels.close(tag)?.spends().iter().map(|spend| &spend.tx);
            let tx = spends.find(|tx| tx.compute_txid() == outpoint.txid)?;
            Some(tx.output.get(outpoint.vout as usize)?.script_pubkey == coin_script(&key)?)
        };
        let tag = self.closes.followers(outpoint.txid).find(|tag| is_paid_by(tag) == Some(true));
        tag.inspect(|&tag| self.edit_close(tag).collect(outpoint)).is_some()
    }

    /// For each transaction of a block. A summons rules out every splice, as those spend the bell too.
    pub fn hear_summons(&mut self, tx: &Transaction) {
        let rung = is_summons(tx).then(|| self.channels.with_bell(tx.input[0].previous_output));
        // A reorg may yet bring back the splice that has revoked a channel's last state (R22).
        let Some(tag) = rung.flatten().filter(|tag| !self.channels.is_replaced(tag)) else {
            return;
        };
        tracing::warn!(%tag, "a phone has summoned the relay to close its channel");
        let height = self.chain.height();
        self.edit_close(tag).on_summons(height, tx);
    }

    pub fn on_channel_spend(&mut self, tag: Tag, tx: &Transaction) {
        let funding = self.channels.get(&tag).expect("it is watched").channel.terms().funding;
        let is_ending = tx.input.iter().any(|input| input.previous_output == funding);
        let is_splice = is_ending && !is_commitment(tx) && self.channels.close(&tag).is_none();
        // A splice that had lost finds the old channel in use again, which then ends as by a close.
        let had_lost = || {
            let new = self.channels.at(OutPoint::new(tx.compute_txid(), 0));
            self.channels.open(&tag).is_some() && new.is_some()
        };
        // A channel that opened or closed on a branch that was undone sees its spend again.
        if (is_splice && !had_lost()) || is_ending == self.channels.is_published(&tag) {
            return;
        }
        let height = self.chain.height();
        let close = self.edit_close(tag);
        close.add_spend(Spend::new(height, tx.clone()));
        if is_ending || spends_from(tx, close.spends()[0].tx.compute_txid()) {
            self.closes.follow(tx.compute_txid(), tag);
        }
    }

    pub fn on_claim_waived(&mut self, phone: PhoneId, hash: PaymentHash, signature: Signature) {
        let tag = self.mail.get((phone, hash)).and_then(|it| it.claim);
        if let Some(tag) = tag.filter(|tag| self.channels.close(tag).is_some())
            && self.closes.waivers_mut().keep(tag, hash, Waiver::Got(signature))
        {
            self.closes.resolve_again(tag, self.channels);
        }
    }

    /// The close has nothing more for the relay, so no blank lock ties its money up.
    pub fn on_all_taken(&mut self, tag: Tag) {
        self.channels.blanks_mut().forget(tag);
    }

    pub fn rewind_close(&mut self, tag: Tag) {
        let height = self.chain.height();
        if self.channels.close(&tag).is_some() {
            self.retain_spends(tag, |spend| spend.height <= height);
            if self.channels.close(&tag).and_then(Close::summoned_at) > Some(height) {
                self.edit_close(tag).on_summons_undone();
            }
            self.closes.resolve_again(tag, self.channels);
        }
    }

    pub fn retain_spends(&mut self, tag: Tag, keep: impl Fn(&Spend) -> bool) {
        if self.channels.close(&tag).is_some_and(|close| !close.spends().iter().all(&keep)) {
            self.closes.set_followed(tag, false, self.channels);
            self.edit_close(tag).retain_spends(keep);
            self.closes.set_followed(tag, true, self.channels);
        }
    }

    /// A funding is closed once it is final.
    pub fn close_earlier_channels(&mut self, phone: PhoneId) {
        for tag in self.members.earlier_channels(&phone) {
            let stands = self.channels.current(&phone) == Some(tag)
                || self.channels.closing(phone).any(|it| it == tag);
            if stands && !self.channels.is_published(&tag) {
                self.force_close(tag, "its phone's words were restored");
            }
        }
    }

    /// The abandoned relay cannot, as any of its commitments may be revoked.
    pub fn close_if_abandoned(&mut self, relay: RelayId) {
        if self.settings.directory.status(relay) == RelayStatus::Abandoned {
            let trunks = self.peers.trunks(relay).tags().copied();
            for tag in trunks.filter(|tag| self.channels.open(tag).is_some()).collect::<Vec<_>>() {
                self.force_close(tag, "the relay at its other end is abandoned");
            }
        }
    }

    /// A phone in mid-update gets no answer, and asks again when it is at rest. A friendly close carries
    /// no holds, so a phone with some gets none either, unless the relay has long been draining. Its
    /// commitment carries them, and also pays the phone at once.
    pub fn on_leave(
        &mut self,
        connection: ConnectionId,
        payout: VerifyKey,
    ) -> Result<(), Violation> {
        require(payout.point().is_some(), "a payout key is not valid")?;
        self.sessions[&connection].end_greetings_invitation();
        let tag = self.sessions[&connection]
            .tag()
            .filter(|_| self.sessions[&connection].splice() != Splice::Invited);
        let Some(tag) = tag else { return Ok(()) };
        let is_moving = |it: &Channel| it.is_at_rest() && it.terms().keys.guest == payout;
        if self.channels.can_part(&tag) {
            self.close_mutually(tag, payout, None);
        } else if self.settings.own_status() == RelayStatus::Draining
            && self.channels.open(&tag).is_some_and(is_moving)
            && self.closes.has_waited_for_busy_payers(self.chain.height())
        {
            self.force_close(tag, "the relay is draining, and its phone always has a payment held");
        }
        Ok(())
    }
}
