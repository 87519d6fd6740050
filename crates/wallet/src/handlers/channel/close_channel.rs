//! Deciding to close a channel, and beginning to.

use tallyfern_wire::phone::{Rejection, ToRelay};

use crate::borrows::CloseChannelHandler;
use crate::io::Event;
use crate::records::coins::Wish;
use crate::records::home::{Custody, Line};
use crate::records::orders::CloseError;
use crate::records::outgoing::OutgoingStage;

const SHARED_CLOSE: &str = "a channel from before 0.3.0 needs its relay to close. If that is gone or \
                            refuses, and no other copy of this wallet has been used, close it unchecked";

impl CloseChannelHandler<'_> {
    pub fn close(&mut self) -> Result<(), CloseError> {
        self.resolve_to_close()?;
        self.channels.note_ordered_close();
        Ok(())
    }

    pub fn resolve_to_close(&mut self) -> Result<(), CloseError> {
        if let Some(cause) = self.ownership.read_only().filter(|_| self.ownership.is_inert()) {
            return Err(CloseError::ReadOnly(cause));
        }
        let home = self.channels.home.as_ref().ok_or(CloseError::NoChannel)?;
        let is_ending = home.phase.will_publish() || !home.is_exposed();
        if home.custody != Custody::Shared {
            self.begin_closing(true);
        } else if !is_ending {
            self.funds.take_wish(Wish::Close);
            self.effects.emit(Event::Delayed(SHARED_CLOSE.into()));
        }
        Ok(())
    }

    pub fn begin_closing(&mut self, resolved: bool) {
        let Some(line) = self.channels.home.as_ref().map(|home| home.line) else { return };
        self.funds.drop_channel_wish();
        if self.channels.begin_close(resolved) {
            self.effects.emit(Event::Closing);
            self.drop_unsigned_payments(line);
        }
        if resolved
            && self.link.session().is_some_and(|it| it.is_welcomed())
            && !self.conversation().is_visiting()
        {
            self.link.say(&ToRelay::Closing);
        }
        self.chain.outdate();
    }

    fn drop_unsigned_payments(&mut self, line: Line) {
        let unsigned =
            self.outgoing.select(|sent| sent.line == line && self.channels.is_unsigned(sent));
        unsigned
            .iter()
            .for_each(|hash| self.outgoing.withdraw(hash, Rejection::ChannelClosed, self.effects));
        let proven =
            self.outgoing.select(|sent| matches!(sent.stage, OutgoingStage::Delivered { .. }));
        proven.iter().for_each(|hash| self.outgoing.finish(hash));
    }

    pub fn close_if_due(&mut self) {
        let is_own = self.channels.home.as_ref().is_some_and(|home| home.custody == Custody::Own);
        if self.funds.wish == Some(Wish::Close) && is_own {
            self.begin_closing(true);
        }
    }
}
