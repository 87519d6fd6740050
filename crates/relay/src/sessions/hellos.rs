//! Which hellos start a session. Each is taken once, by any leader, and only in order (R26).

use serde::{Deserialize, Serialize};
use tallyfern_net::{TakeoverToken, takeover_token};
use tallyfern_wire::forwarding::MAX_LOOKUPS;
use tallyfern_wire::phone::{Hello, MAX_EARLY_OFFERS, ToPhone};
use tallyfern_wire::{ConnectionId, Height, PhoneId, Tag, codec};

use super::Session;
use crate::channels::{Party, Phase};
use crate::{Output, Relay};

/// A restored wallet counts its attempts afresh.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct HelloRank {
    generation: Option<u64>,
    attempt: u64,
}

impl HelloRank {
    fn of(hello: &Hello) -> Self {
        Self { generation: hello.generation.map(|it| it.number), attempt: hello.attempt }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastHello {
    rank: HelloRank,
    /// By which the next leader can call the phone, if that connection still stands.
    token: TakeoverToken,
}

impl Relay {
    /// For a phone that has mail and no session. Idle phones hear of a takeover only slowly.
    pub(crate) fn summon(&mut self, phone: &PhoneId) {
        self.turn.summons.extend(self.hellos.get(phone).map(|it| it.token));
    }

    pub(crate) fn summon_payees(&mut self) {
        let payees = self.hellos.iter().filter(|(phone, _)| self.mail.has_any_for(phone));
        self.turn.summons.extend(payees.map(|(_, it)| it.token));
    }

    pub(crate) fn on_hello(&mut self, connection: ConnectionId, phone: PhoneId, hello: &[u8]) {
        let Some((hello, taken)) = self.admit_hello(connection, phone, hello) else { return };
        let older = self.sessions.connection_of(&phone);
        // Locks that were given back could not be had again at once.
        let locked = older.map(|old| self.session(old).letters.take_locked()).unwrap_or_default();
        older.into_iter().for_each(|old| self.hang_up(old));
        self.admit_generation(phone, hello.generation);
        if hello.restore && self.is_opening(&phone) {
            locked.into_hashes().for_each(|hash| self.give_back(hash));
            return self.turn.at_once.push(Output::Close { connection });
        }
        let is_theirs = |tag: &Tag| {
            self.channels.get(tag).is_some_and(
                |record| matches!(record.party, Party::Phone { id, .. } if id == phone),
            )
        };
        let tag = hello.channel.map(|(tag, _)| tag).filter(is_theirs);
        if tag.is_some() && tag == self.channels.current(&phone) {
            self.leave_replaced(phone, Height::MAX);
        }
        let record = tag.and_then(|tag| self.channels.get(&tag));
        let is_gone = record.is_none_or(|it| matches!(it.phase, Phase::Replaced { .. }));
        let (question, names_gone_channel) = (hello.question, hello.channel.is_some() && is_gone);
        let mut session = Session::new(phone, (hello, taken), tag, locked, self.now_ms);
        session.names_gone_channel = names_gone_channel;
        self.sessions.begin(connection, session);
        self.gauge_wake(connection);
        if !question.is_some_and(|question| self.ask_towers(connection, question)) {
            self.session(connection).greet_now();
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
            self.turn.at_once.push(Output::Close { connection });
            return None;
        };
        let rank = HelloRank::of(&hello);
        let awake = self.sessions.connection_of(&phone).map(|it| self.sessions[&it].taken.rank);
        let last =
            self.hellos.get(&phone).map(|it| it.rank).max(awake).filter(|&last| last >= rank);
        let superseded = self.later_generation(&phone, hello.generation).map(ToPhone::Superseded);
        if let Some(refusal) =
            superseded.or(last.map(|it| ToPhone::Stale(it.attempt.to_le_bytes())))
        {
            let bytes = codec::encode(&refusal);
            let refusal = [Output::Send { connection, bytes }, Output::Close { connection }];
            self.turn.after_commit.extend(refusal);
            return None;
        }
        let taken = LastHello { rank, token: takeover_token(&phone, bytes) };
        // Strangers leave no record.
        if self.members.get(&phone).is_some() {
            self.hellos.insert(phone, taken);
        }
        Some((hello, taken))
    }

    /// For a phone that was a stranger when it said it.
    pub(crate) fn enrol_hello(&mut self, phone: PhoneId) {
        if let Some(connection) = self.sessions.connection_of(&phone) {
            self.hellos.insert(phone, self.sessions[&connection].taken);
        }
    }
}
