//! Telling every earlier relay where the wallet has moved.

use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::phone::ToRelay;

use crate::borrows::AnnounceMoveHandler;
use crate::parts::link::session::Session;

impl AnnounceMoveHandler<'_> {
    /// Printed invoices name earlier relays, so every relay is told where the phone is now. That
    /// goes with its signature on the new channel, so that a phone lost later has been heard of.
    pub fn announce_move(&mut self) {
        let is_known = |it: &&Session| {
            self.conversation().trading_session().is_some() || it.application.has_sent_commit()
        };
        if !self.relays.move_is_stored
            && self.link.session().filter(is_known).is_some_and(|it| !it.announcement.is_made())
        {
            let identity = self.settings.seed.identity_key();
            let record =
                |&from| Forwarding::new(&identity, from, self.relays.relay, self.relays.moves);
            let records: Vec<_> = self.relays.past_relays.iter().map(record).collect();
            self.link.talk().announcement.make(records.len());
            records.into_iter().for_each(|record| self.link.say(&ToRelay::Moved(Box::new(record))));
        }
    }

    pub fn on_move_stored(&mut self) {
        if self.link.talk().announcement.on_stored() {
            self.relays.on_move_stored();
        }
    }
}
