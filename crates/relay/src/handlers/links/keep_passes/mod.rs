//! Learning wallets' passes from the registrar, and telling their phones.

mod asking;
mod saving;
mod telling;

use tallyfern_channel::{Violation, require, tx};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::pass::{
    Barrier, EarlierChannel, FromRegistrar, MAX_PASS_ENTRIES, PassEntry, ToRegistrar,
};
use tallyfern_wire::{ConnectionId, PhoneId, codec};

use crate::borrows::KeepPassesHandler;
use crate::parts::registrar::ChannelRequest;

impl KeepPassesHandler<'_> {
    pub fn on_accepted(&mut self, connection: ConnectionId, key: DhPublic) {
        self.registrar.on_accepted(connection, key);
        self.effects.send(connection, Vec::new());
    }

    pub fn on_frame(&mut self, connection: ConnectionId, bytes: &[u8]) -> Result<(), Violation> {
        let key = self
            .registrar
            .key_of(connection)
            .filter(|it| self.settings.directory.is_registrars_key(it));
        let key = key.ok_or(Violation("the registrar's key has been revoked"))?;
        require(self.rollback.is_serving(), "the relay's disks may be old")?;
        require(self.registrar.current() <= Some(connection), "a frame on an earlier link")?;
        if let Some(old) = self.registrar.current().filter(|&it| it != connection) {
            self.registrar.on_closed(old);
            self.effects.close(old);
        }
        self.registrar.adopt(connection);
        if bytes.is_empty() {
            return Ok(());
        }
        match codec::decode(bytes).or(Err(Violation("a frame cannot be read")))? {
            FromRegistrar::Answers(answers) => {
                require(answers.len() <= 2 * MAX_PASS_ENTRIES, "too many answers")?;
                let census =
                    self.registrar.on_answered().ok_or(Violation("an answer out of turn"))?;
                answers.into_iter().for_each(|(phone, it)| self.take_answer(phone, it, false));
                census.inspect(|&last| self.members.passes_mut().on_census_page(key, last));
            }
            FromRegistrar::News(news) => {
                require(news.len() <= MAX_PASS_ENTRIES, "too much news")?;
                news.into_iter().for_each(|(phone, it)| self.take_answer(phone, Ok(it), true));
                self.effects.send(connection, codec::encode(&ToRegistrar::Taken));
            }
        }
        Ok(())
    }

    fn take_answer(&mut self, phone: PhoneId, answer: Result<PassEntry, Barrier>, is_news: bool) {
        let entry = match answer {
            Ok(entry) => entry,
            Err(barrier) => {
                // A member keeps its limits until the census reaches it.
                (!self.members.has(&phone)).then(|| self.members.passes_mut().forget(&phone));
                return self.registrar.on_decided(phone, Some(barrier));
            }
        };
        // A channel that it signed from now on would be missing from what the relay has said it has.
        let is_opening = self.registrar.holds_request_of(&phone)
            || self.sessions.of(&phone).is_some_and(|it| it.offer_lapses_at_ms().is_some());
        let is_away = !entry.is_home && (is_opening || self.channels.current(&phone).is_some());
        self.registrar.on_entry(phone, entry.is_home, is_news);
        self.members.passes_mut().keep(phone, entry, &self.settings.directory);
        if self.is_complete(&phone) {
            self.registrar.on_decided(phone, None);
        }
        match self.sessions.connection_of(&phone) {
            // Its next hello or request makes this relay its home again.
            Some(connection) if is_away => self.end_session().hang_up(connection),
            Some(connection) if self.sessions[&connection].is_greeted() => {
                self.tell_news(connection)
            }
            _ => {}
        }
    }

    fn is_complete(&self, phone: &PhoneId) -> bool {
        let directory = &self.settings.directory;
        self.members
            .passes()
            .limiting(phone, directory)
            .is_some_and(|it| it.0.is_complete(directory))
    }

    /// Ahead of the rest of its greeting.
    pub fn on_hello(&mut self, connection: ConnectionId) {
        let phone = self.sessions[&connection].phone();
        self.tell(connection);
        let Some((record, _)) = self.members.passes().limiting(&phone, &self.settings.directory)
        else {
            return;
        };
        if !record.entry.is_home && self.channels.current(&phone).is_some() {
            self.registrar.claim(phone, self.chain.height());
        }
    }

    /// Gives the request back, unless it waits for the registrar.
    pub fn hold_request(&mut self, request: ChannelRequest) -> Option<ChannelRequest> {
        let phone = self.sessions[&request.connection].phone();
        let is_known = self.settings.directory.pass_rules().is_none()
            || self.channels.current(&phone).is_some()
            || (self.members.has(&phone) && self.is_complete(&phone));
        if is_known {
            self.registrar.release(&phone);
            return Some(request);
        }
        self.registrar.hold(phone, request, (self.context.now_ms, self.chain.height()))
    }

    /// It counts only if the registrar finds that its relay never named its members.
    pub fn on_earlier_channel(
        &mut self,
        connection: ConnectionId,
        shown: &EarlierChannel,
    ) -> Result<(), Violation> {
        let (session, directory) = (&mut self.sessions[&connection], &self.settings.directory);
        if session.earlier_channel().is_some() {
            return Ok(());
        }
        session.count_unpaid_effort()?;
        let ticket = shown.ticket;
        if directory.status(ticket.relay).has_ended()
            && ticket.tag == tx::tag(&shown.keys(), shown.funding)
            && ticket.is_valid(directory)
            && shown.is_signed_for(session.phone())
        {
            session.keep_earlier_channel(ticket.relay, ticket.tag);
        }
        Ok(())
    }
}
