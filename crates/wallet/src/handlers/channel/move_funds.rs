//! Moving money between the channel and the chain: deposit, withdraw, leave, and a splice's end.

use tallyfern_channel::holds::need_prepaid_kind;
use tallyfern_channel::tx::Farewell;
use tallyfern_channel::{Violation, require};
use tallyfern_wire::StateNumber;
use tallyfern_wire::channel::{ChannelKind, Sides};
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::phone::ToRelay;

use crate::borrows::MoveFundsHandler;
use crate::io::Event;
use crate::parts::channels::Channels;
use crate::records::coins::Wish;
use crate::records::home::Custody;
use crate::records::outgoing::{Outgoing, OutgoingStage};
use crate::timing::LETTERS_FIRST_MS;

/// Whether it needs no more of its channel. A note comes back for free only while that is open.
fn is_only_held(sent: &Outgoing) -> bool {
    sent.stage == OutgoingStage::Saved && sent.outcome.is_none() && !sent.is_note()
}

impl MoveFundsHandler<'_> {
    /// Only a wallet with many notes needs the kind whose reserve pays for hundreds of holds.
    pub fn next_kind(&self) -> ChannelKind {
        let is_needed = self.channels.usable_home().is_some_and(|home| {
            let (kind, holds) = (home.channel.terms().kind, home.channel.state().locks.len());
            kind == ChannelKind::PrepaidPhone
                || (need_prepaid_kind(kind, holds) && !self.purses.all.is_empty())
        });
        if is_needed { ChannelKind::PrepaidPhone } else { ChannelKind::Phone }
    }

    pub fn ask_for_splice(&mut self) {
        let Some(home) = self.conversation().trading_session().and(self.channels.usable_home())
        else {
            return;
        };
        let withdraws = matches!(self.funds.wish, Some(Wish::Withdraw { .. }))
            && !(self.money().withdrawal_needs_coins() && self.money().unspent_coins().is_none());
        let needs_new_seed =
            home.custody == Custody::Shared || self.ownership.named_heir().is_some();
        let has_lost_splice = self.unburied.has_lost_splice(home);
        let has_unpaid_notes = self.next_kind() == ChannelKind::PrepaidPhone
            && home.channel.terms().kind != ChannelKind::PrepaidPhone;
        let may_wait = (withdraws || self.money().deposit_coins().is_some())
            || (home.cover.has_gap() || has_unpaid_notes);
        let is_due = may_wait && !self.letters_go_first() && !self.offers_go_first();
        let is_wanted = needs_new_seed || has_lost_splice || is_due;
        if is_wanted && self.link.talk().application.ask_for_splice() {
            self.link.say(&ToRelay::WantSplice);
            has_unpaid_notes.then(|| self.link.talk().application.await_invitation());
        }
    }

    /// On a slow link a splice would keep them from being saved for half a minute.
    fn offers_go_first(&mut self) -> bool {
        let until_ms = self.context.online_since_ms() + LETTERS_FIRST_MS;
        self.link.session().is_some_and(|it| !it.offers.standing().is_empty())
            && self.link.slow_round_trip_ms().is_some()
            && !self.effects.is_due(self.context, until_ms)
    }

    /// On a slow link a splice would make them late.
    fn letters_go_first(&mut self) -> bool {
        let has_letters =
            self.link.session().is_some_and(|it| !it.inbox.is_empty() || it.inbox.has_more());
        let until_ms = self.context.online_since_ms() + LETTERS_FIRST_MS;
        let go_first = has_letters
            && self.link.slow_round_trip_ms().is_some()
            && !self.effects.is_due(self.context, until_ms);
        let is_idle = self.channels.usable_home().is_some_and(|it| it.channel.is_at_rest());
        let counts = go_first && is_idle && self.patience.waited_ms < LETTERS_FIRST_MS;
        self.choose_relay().count_idle_letters(counts);
        go_first && !(is_idle && self.patience.waited_ms >= LETTERS_FIRST_MS)
    }

    /// Revokes the spliced channel, and moves to the new one once towers have that (R12).
    pub fn finish_splice(&mut self) {
        let confirmed = self.channels.next.as_ref().and_then(|next| next.confirmed);
        let (Some(height), Some(home)) = (confirmed, &self.channels.home) else { return };
        // With a splice this deep, the old channel's last state needs no revoking.
        let is_buried = self.chain.covered_tip().is_some_and(|tip| tip >= height + BURIED_BLOCKS);
        let is_ending = !home.is_usable();
        if is_ending || is_buried || (home.replaced && home.owed.is_empty()) {
            return self.move_to_next();
        }
        let Some(secret) = self.link.session_mut().and_then(|it| it.application.take_last_secret())
        else {
            return;
        };
        let Some(own) = self.channels.revoke_spliced(secret) else {
            return self
                .effects
                .emit(Event::Trouble("the relay does not revoke the spliced channel".into()));
        };
        self.link.say(&ToRelay::LastSecret(own));
        let next = self.channels.next.as_ref().map(|next| &next.home);
        let tag = next.filter(|it| it.custody == Custody::Own).map(|it| it.ticket.tag);
        if let Some(tag) = tag.filter(|_| self.may_switch()) {
            self.link.say(&ToRelay::SwitchAhead(tag));
        }
    }

    /// Whether the session could go on in the spliced channel.
    fn may_switch(&self) -> bool {
        self.ownership.named_heir().is_none()
            && !self.conversation().is_visiting()
            && self.link.session().is_some_and(|session| session.is_named())
    }

    /// Once the old channel is revoked, any update or invitation is for the new one.
    pub fn follow_switch(&mut self) {
        let is_spliced = |channels: &Channels| channels.home.as_ref().is_some_and(|it| it.replaced);
        if is_spliced(self.channels) && self.link.session().is_some() && !self.ownership.is_inert()
        {
            self.finish_splice();
            // R12: the relay took the towers' answers for a quorum, and the phone does not.
            if is_spliced(self.channels) {
                self.flush_link().hang_up();
            }
        }
    }

    pub fn move_to_next(&mut self) {
        self.end_payment().on_states_covered(StateNumber::MAX);
        let (old, fee, withdrawn) = self.channels.move_to_next();
        let is_plain = old.replaced && old.owed.is_empty() && old.is_usable();
        let (line, tag) = (self.channels.home().line, self.channels.home().ticket.tag);
        let [before, after] =
            [&old, self.channels.home()].map(|it| it.channel.state().balances.guest);
        let deposit = Event::Deposited { amount: (after + fee).saturating_sub(before), fee };
        self.incoming.count_states_afresh(line);
        self.unburied.keep_spliced(old);
        self.funds.on_spliced(fee, withdrawn);
        self.effects.emit(Event::Spliced { fee, withdrawn });
        self.effects.emit_all((after > before || (fee > 0 && withdrawn == 0)).then_some(deposit));
        if !is_plain || !self.may_switch() {
            self.towers.forget_towers(self.context, self.effects);
            return self.flush_link().redial();
        }
        self.consult_towers().switch_towers();
        self.link.talk().switch_channel();
        self.link.say(&ToRelay::Switch(tag));
    }

    /// Call it before the till asks for its float, as a wallet that parts gives that back.
    pub fn weigh_parting(&mut self) {
        let is_parting = self.is_ready_to_part();
        self.link.session_mut().into_iter().for_each(|it| it.inquiries.set_parting(is_parting));
    }

    pub fn ask_to_leave(&mut self) {
        let is_due = self
            .link
            .session()
            .is_some_and(|it| it.inquiries.is_parting() && !it.float.is_unanswered());
        let Some(payout) = self.money().farewell_payout().filter(|_| is_due) else { return };
        let number = self.channels.usable_home().expect("it trades").channel.state().number;
        if self.link.talk().inquiries.ask_to_leave(number) {
            self.link.say(&ToRelay::Leave(payout));
        }
    }

    fn is_ready_to_part(&self) -> bool {
        let (Some(_), Some(session)) =
            (self.money().farewell_payout(), self.conversation().trading_session())
        else {
            return false;
        };
        let home = self.channels.usable_home().expect("it trades");
        // A payer that goes on paying may never be without a hold.
        let leaves_holds = session.offers.has_added_hold()
            && session.promises.awaited_until_ms().is_none()
            && self.funds.wish.is_none()
            && self.incoming.iter().all(|got| got.line != home.line)
            && self.outgoing.iter().all(|sent| sent.line != home.line || is_only_held(sent));
        home.channel.is_at_rest()
            && session.inbox.is_empty()
            && (leaves_holds || !self.money().has_payments(home.line))
            // A ticket is sure only at the relay that has pinned its letter (R29).
            && self.accepted.is_empty()
    }

    pub fn on_farewell(&mut self, payout: VerifyKey, host: Signature) -> Result<(), Violation> {
        let wanted = self.money().farewell_payout();
        // A signed splice could still win, and the close would then hide the new channel.
        let home = self
            .channels
            .usable_home()
            .filter(|home| home.channel.is_at_rest() && self.channels.next.is_none());
        let channel = home
            .map(|home| &home.channel)
            .filter(|it| [wanted, Some(it.terms().keys.guest)].contains(&Some(payout)));
        // Its relay has stopped trading, and waits for a signature that will not come.
        let is_called_off = wanted.is_none()
            && channel.is_none()
            && home.is_some_and(|it| it.custody == Custody::Own);
        if let Some((channel, farewell)) =
            channel.and_then(|it| Some((it, Farewell::new(it.terms(), it.state(), &payout)?)))
        {
            require(
                channel.terms().keys.host.verifies(farewell.digest(), &host),
                "a friendly close is not signed",
            )?;
            let guest = channel.keys().signer().sign(farewell.digest());
            let tx = farewell.signed(Sides { host, guest });
            self.channels.sign_farewell(tx);
        }
        self.close_channel().begin_closing(is_called_off);
        Ok(())
    }
}
