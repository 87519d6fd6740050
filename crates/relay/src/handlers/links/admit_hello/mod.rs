//! Which hellos start a session, and when. Each is taken once, by any leader, and only in order
//! (R26).

mod generations;

use tallyfern_net::takeover_token;
use tallyfern_wire::forwarding::MAX_LOOKUPS;
use tallyfern_wire::phone::{Hello, MAX_EARLY_OFFERS, ToPhone};
use tallyfern_wire::{ConnectionId, Height, PhoneId, Tag, codec};

use crate::borrows::AdmitHelloHandler;
use crate::parts::channels::{Party, Phase};
use crate::parts::members::LastHello;
use crate::parts::pace::{BEGUN, Call, IDLE, LAST};
use crate::parts::sessions::Session;
use crate::parts::towers::{Need, Prospect};

/// For a hello that only waits. A payer with more is taken to have an outcome among them.
const MOST_READ_PAYMENTS: usize = 16;

impl AdmitHelloHandler<'_> {
    /// The next session to look over in this turn.
    pub fn next_session(&mut self) -> Option<ConnectionId> {
        self.pace.end_visit().then_some(())?;
        self.sessions.next_touched().or_else(|| {
            let (towers, directory, now_ms) =
                (&*self.towers, &self.settings.directory, self.context.now_ms);
            let prospect_of = |need| towers.prospect(need, directory, now_ms);
            self.pace.look_aside(prospect_of, now_ms);
            let mut connection = self.pace.call(now_ms)?;
            while self.pace.sets_aside(connection, prospect_of, now_ms) {
                self.pace.end_visit();
                connection = self.pace.call(now_ms)?;
            }
            if let Some((phone, hello)) = self.pace.take_caller(connection) {
                self.let_in(connection, phone, &hello);
            }
            Some(connection)
        })
    }

    /// The hello is taken at once, unless more urgent work waits. A stranger's costs no record and no
    /// tower, and is how tools find the leader.
    pub fn on_caller(&mut self, connection: ConnectionId, phone: PhoneId, hello: Vec<u8>) {
        let read = codec::decode_padded::<Hello>(&hello).ok().filter(|_| self.members.has(&phone));
        let Some(Hello { generation, attempt, channel, lookups, question, .. }) = read else {
            return self.on_hello(connection, phone, &hello, self.context.now_ms);
        };
        let deadline = match self.channels.has_work_under_way(&phone, channel.map(|it| it.0)) {
            true => BEGUN,
            // A hello has a lookup for each payee in its outbox.
            false => self.mail.first_expiry(&phone).unwrap_or(if lookups.is_empty() {
                IDLE
            } else {
                LAST
            }),
        };
        let (need, now_ms) =
            (question.map(|it| Need::of(it, deadline < LAST)), self.context.now_ms);
        if self.pace.may_greet(&phone, deadline, now_ms)
            && need.is_none_or(|it| {
                self.towers.prospect(it, &self.settings.directory, now_ms) == Prospect::AtOnce
            })
        {
            return self.let_in(connection, phone, &hello);
        }
        if let Some(session) = self.sessions.connection_of(&phone) {
            self.pace.keep_place(session, now_ms);
        }
        // Promise 1 gives a payer its outcome in 30 s too.
        let has_news = deadline == IDLE && self.has_outcomes(phone);
        let deadline = if has_news { LAST } else { deadline };
        let order = (generation.map(|it| it.number), attempt);
        let call = Call { connection, hello, order, deadline, need };
        self.pace.enter_lobby(phone, call, self.context.now_ms, self.effects);
    }

    fn has_outcomes(&self, payer: PhoneId) -> bool {
        self.payments.count_of(&payer) > MOST_READ_PAYMENTS
            || self.payments.of(payer).any(|it| it.untold_outcome().is_some())
    }

    fn let_in(&mut self, connection: ConnectionId, phone: PhoneId, hello: &[u8]) {
        let displaced = self.sessions.connection_of(&phone);
        let woke_ms = self.pace.on_let_in((connection, phone), displaced, self.context.now_ms);
        self.on_hello(connection, phone, hello, woke_ms);
    }

    fn on_hello(&mut self, connection: ConnectionId, phone: PhoneId, hello: &[u8], woke_ms: u64) {
        let Some((hello, taken)) = self.admit_hello(connection, phone, hello) else { return };
        let older = self.sessions.connection_of(&phone);
        // Locks that were given back could not be had again at once.
        let locked =
            older.map(|old| self.sessions[&old].letters_mut().take_locked()).unwrap_or_default();
        older.into_iter().for_each(|old| self.end_session().hang_up(old));
        self.admit_generation(phone, hello.generation);
        if hello.restore && self.channels.is_opening(&phone, self.chain, self.recent) {
            locked.into_hashes().for_each(|hash| self.keep_mailbox().give_back((phone, hash)));
            return self.effects.close_at_once(connection);
        }
        let is_theirs = |tag: &Tag| {
            self.channels.get(tag).is_some_and(
                |record| matches!(record.party, Party::Phone { id, .. } if id == phone),
            )
        };
        let tag = hello.channel.map(|(tag, _)| tag).filter(is_theirs);
        if tag.is_some() && tag == self.channels.current(&phone) {
            self.enter_phase().leave_replaced(phone, Height::MAX);
        }
        let record = tag.and_then(|tag| self.channels.get(&tag));
        let is_gone = record.is_none_or(|it| matches!(it.phase, Phase::Replaced { .. }));
        let (question, names_gone_channel) = (hello.question, hello.channel.is_some() && is_gone);
        let session = Session::new(
            (connection, phone),
            (hello, taken),
            (tag, names_gone_channel),
            locked,
            self.context.now_ms,
        );
        self.sessions.begin(connection, session);
        self.gauges.on_wake(connection, woke_ms);
        self.gauges.stopwatches_mut().on_let_in(connection, woke_ms, self.context.now_ms);
        if !question.is_some_and(|question| self.carry_to_towers().ask_towers(connection, question))
        {
            self.sessions[&connection].greet_now();
        }
    }

    /// A hello that is turned away displaces nobody, and its answer shows nothing of the mailbox.
    fn admit_hello(
        &mut self,
        connection: ConnectionId,
        phone: PhoneId,
        bytes: &[u8],
    ) -> Option<(Hello, LastHello)> {
        let hello = codec::decode_padded::<Hello>(bytes)
            .ok()
            .filter(|it| it.lookups.len() <= MAX_LOOKUPS && it.offers.len() <= MAX_EARLY_OFFERS);
        let Some(hello) = hello else {
            self.effects.close_at_once(connection);
            return None;
        };
        let awake = self.sessions.of(&phone);
        let last = self.members.later_attempt(&phone, &hello, awake.map(Session::taken));
        let later = self.members.later_generation(
            &phone,
            hello.generation,
            awake.and_then(Session::generation),
        );
        let superseded = later.map(ToPhone::Superseded);
        if let Some(refusal) = superseded.or(last.map(|it| ToPhone::Stale(it.to_le_bytes()))) {
            self.effects.send(connection, codec::encode(&refusal));
            self.effects.close(connection);
            return None;
        }
        let stand_in = hello.stand_in();
        let token = takeover_token(&phone, stand_in.as_deref().unwrap_or(bytes));
        let taken = LastHello::new(&hello, token);
        self.members.on_hello_taken(phone, taken);
        Some((hello, taken))
    }
}
