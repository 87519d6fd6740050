//! What the relay's welcome means for the channel.

use tallyfern_wire::channel::Open;
use tallyfern_wire::phone::{ChannelStatus, ToRelay};
use tallyfern_wire::{RevocationSecret, StateNumber};

use crate::borrows::TakeWelcomeHandler;
use crate::parts::link::presigning::Cue;
use crate::records::home::{Custody, Home};
use crate::timing::SERVICE_MS;

impl TakeWelcomeHandler<'_> {
    pub fn on_welcome(&mut self, status: ChannelStatus) {
        if !self.link.talk().welcome() {
            return;
        }
        self.end_payment().finish_untold_refunds();
        if self.conversation().is_visiting() {
            self.ask_outcomes().ask_for_news();
            return self.link.say(&ToRelay::Ping);
        }
        self.link.on_welcome();
        // The phone has stopped signing, so a close that the relay does not know of is its own to make.
        // A splice inherits one from the channel whose commitment it has outrun.
        let is_left_to_phone = |it: &Home| {
            // A retired relay comes to it by itself, and the phone's money then waits for no window.
            let is_retired = self.directory.status(it.ticket.relay).has_ended();
            let is_unknown = it.phase.is_unconfirmed() && it.farewell.is_none();
            it.phase.will_publish() || (is_unknown && it.custody == Custody::Own && !is_retired)
        };
        if matches!(status, ChannelStatus::Open(_))
            && self.channels.home.as_ref().is_some_and(is_left_to_phone)
        {
            self.close_channel().begin_closing(true);
        }
        self.link.talk().enter(&status);
        self.link.talk().presigning.give(Cue::Greeting);
        if let Some(next) = self.channels.next.as_ref().filter(|next| next.confirmed.is_none()) {
            self.link.say(&ToRelay::Open(Box::new(Open::Signed(next.tx.clone()))));
        }
        // The phone has given the splice up, and the relay may not have seen why.
        let is_unspliced = self.channels.next.is_none() && self.channels.usable_home().is_some();
        if matches!(status, ChannelStatus::Splicing) && is_unspliced {
            self.link.say(&ToRelay::WantSplice);
        }
        match status {
            ChannelStatus::Open(state) => {
                self.offer_payment().on_saved(state);
                let steps = self.channels.usable_home().map(|home| home.channel.resume(state));
                steps.into_iter().flatten().for_each(|step| self.vouch_for_state().say_step(step));
            }
            ChannelStatus::Funding => {}
            ChannelStatus::Unknown | ChannelStatus::Splicing | ChannelStatus::Closing => {
                self.suspect_close().suspect_close()
            }
        }
        let now_ms = self.context.now_ms();
        let late_ms = now_ms + self.link.towers_patience_ms(now_ms).max(SERVICE_MS);
        self.towers.give_up_first_question(late_ms, self.context);
    }

    /// Only a copy with the same mark, as from an image of the whole disk, can have given it.
    pub fn on_last_revoked(&mut self, state: StateNumber, secret: RevocationSecret) {
        let is_unrevoked = |home: &Home| {
            state >= home.first_unrevoked() && home.channel.keys().revokes(state, &secret)
        };
        if self.channels.home.as_ref().is_some_and(is_unrevoked) {
            self.yield_to_successor().on_later_copy("its relay has a later state");
        }
    }
}
