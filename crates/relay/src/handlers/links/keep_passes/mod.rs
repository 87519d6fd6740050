//! Learning wallets' passes from the registrar, and telling their phones.

mod saving;
mod telling;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::pass::{Barrier, FromRegistrar, MAX_PASS_ENTRIES, PassEntry, ToRegistrar};
use tallyfern_wire::{ConnectionId, PhoneId, codec};

use crate::borrows::KeepPassesHandler;
use crate::parts::registrar::{Asked, ChannelRequest};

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
                let asked =
                    self.registrar.on_answered().ok_or(Violation("an answer out of turn"))?;
                answers.into_iter().for_each(|(phone, answer)| self.take_answer(phone, answer));
                asked.census.inspect(|&last| self.members.passes_mut().on_census_page(key, last));
            }
            FromRegistrar::News(news) => {
                require(news.len() <= MAX_PASS_ENTRIES, "too much news")?;
                let take = |(phone, entry): (PhoneId, PassEntry)| {
                    let usage = (!entry.is_home).then(|| self.limits().usage(phone));
                    self.take_answer(phone, Ok(entry));
                    usage
                };
                let taken = ToRegistrar::Taken(news.into_iter().map(take).collect());
                self.effects.send(connection, codec::encode(&taken));
            }
        }
        Ok(())
    }

    fn take_answer(&mut self, phone: PhoneId, answer: Result<PassEntry, Barrier>) {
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
        self.members.passes_mut().keep(phone, entry);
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
        // A claim also has its other relays say again what it has there.
        let is_stale = !record.entry.is_home || record.entry.elsewhere.balance > 0;
        if is_stale && self.channels.current(&phone).is_some() {
            self.registrar.claim(phone);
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
        self.registrar.hold(phone, request, self.context.now_ms)
    }

    /// Once in a turn.
    pub fn ask_registrar(&mut self) {
        let link = self.registrar.free_link();
        let has_work = |(_, key)| {
            self.registrar.has_claims() || self.members.passes().census_for(key).is_some()
        };
        let Some((connection, key)) = link.filter(|&it| has_work(it)) else { return };
        if self.settings.directory.pass_rules().is_none() || !self.rollback.is_serving() {
            return;
        }
        let claims = self.registrar.take_claims();
        let page = self.members.passes().census_for(key).map(|last| {
            let has_channel = |it: &PhoneId| {
                self.channels.current(it).is_some() || self.channels.attempts(*it).next().is_some()
            };
            let members = self.members.after(last).take(MAX_PASS_ENTRIES);
            Vec::from_iter(members.map(|it| (it, has_channel(&it))))
        });
        let census = page.as_ref().map(|it| it.last().map(|(phone, _)| *phone));
        self.registrar.on_asked(Asked { claims: claims.clone(), census });
        let question = ToRegistrar::Ask { claims, earlier: page.unwrap_or_default() };
        self.effects.send(connection, codec::encode(&question));
    }
}
