//! Whom the phone is talking to, over what kind of link, and the height that it has heard.

use tallyfern_wire::RelayId;

use crate::borrows::ConversationQuery;
use crate::parts::link::session::Session;
use crate::parts::link::waking::WakeToken;
use crate::records::home::Line;

impl<'a> ConversationQuery<'a> {
    pub fn has_reached_relay(&self) -> bool {
        self.link.session().is_some_and(|session| session.is_welcomed())
    }

    /// The session, if payments can move in it.
    pub fn trading_session(&self) -> Option<&'a Session> {
        let home = self.channels.usable_home().filter(|_| self.channels.next.is_none());
        home.and(self.link.session())
            .filter(|session| session.is_trading() && !self.reorgs().is_unfunded())
    }

    /// Whether the relay that the phone is talking to has the say on `line`'s payments.
    pub fn is_here(&self, line: Line) -> bool {
        self.channels.line(line).is_some_and(|home| home.ticket.relay == self.dialled_relay())
    }

    pub fn is_visiting(&self) -> bool {
        self.dialled_relay() != self.relays.relay
    }

    pub fn dialled_relay(&self) -> RelayId {
        let visit = self.visits.current();
        visit.unwrap_or(self.relays.relay)
    }

    /// A relay keeps tokens only for phones that have a channel with it.
    pub fn owed_wake_token(&self) -> Option<&'a WakeToken> {
        self.trading_session().filter(|session| session.waking.is_offered())?;
        self.wake_token.owed_to(self.relays.relay)
    }
}
