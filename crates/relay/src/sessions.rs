//! One phone's connection: its hello, the greeting, and where each of its messages goes.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::forwarding::MAX_LOOKUPS;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::phone::{ChannelStatus, Hello, Outcome, ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, Height, PaymentHash, PhoneId, StateNumber, Tag, codec};

use crate::channels::{Party, Phase};
use crate::claims::Letters;
use crate::opening::Offered;
use crate::pace::Place;
use crate::proposals::Agenda;
use crate::relay::Timer;
use crate::splicing::Splice;
use crate::{Output, Relay};

/// How long the greeting waits for a quorum of towers, so that the height can ride on it.
const TOWER_WAIT_MS: u64 = 150;

/// From this round trip on, a top-up goes before the payments that would fit without it.
const SLOW_LINK_MS: u64 = 700;

/// An honest phone sends a few in a session. Each costs the relay far more than it costs the phone.
const MAX_UNPAID_EFFORTS: u32 = 32;

pub(crate) struct Session {
    pub phone: PhoneId,
    pub generation: Option<Generation>,
    attempt: u64,
    unpaid_efforts: u32,
    /// The phone's channel, if this relay has the one that the hello named.
    pub tag: Option<Tag>,
    /// The hello named a channel that has been spliced or forgotten.
    pub names_gone_channel: bool,
    pub stage: Stage,
    /// Its link is slow, and it has had no top-up yet.
    pub splices_first: bool,
    frames: Frames,
    pub agenda: Agenda,
    pub letters: Letters,
    pub splice: Splice,
    /// The phone has asked for one.
    pub wants_splice: bool,
    pub offered: Option<Box<Offered>>,
    /// Until the greeting.
    hello: Option<Box<Hello>>,
    /// In the line of sessions that wait to start something.
    pub place: Option<Place>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Greeting {
        at_ms: u64,
    },
    /// The hello may be a replay, and the phone has yet to say what it wants.
    Welcomed {
        at_ms: u64,
    },
    Ready,
}

impl Session {
    fn is_greeted(&self) -> bool {
        !matches!(self.stage, Stage::Greeting { .. })
    }

    /// News before the greeting is dropped, as the greeting is made from the records.
    pub fn tell(&mut self, message: &ToPhone) {
        if self.is_greeted() || matches!(message, ToPhone::Attestation { .. }) {
            self.frames.push(message);
        }
    }

    pub fn tell_outcome(&mut self, outcome: Outcome) {
        self.tell(&ToPhone::Outcome(outcome));
        self.agenda.ended.insert(outcome.ending.hash());
    }

    /// Counts a message that makes the relay sign, or copy a channel, and may move nothing.
    pub fn count_unpaid_effort(&mut self) -> Result<(), Violation> {
        self.unpaid_efforts += 1;
        require(self.unpaid_efforts <= MAX_UNPAID_EFFORTS, "too many messages that lead nowhere")
    }

    /// Letters and their releases carry over a splice. Offers are made again.
    pub fn switch_channel(&mut self, tag: Tag) {
        (self.tag, self.splice, self.wants_splice) = (Some(tag), Splice::NotBefore(0), false);
        (self.unpaid_efforts, self.splices_first) = (0, false);
        self.names_gone_channel = false;
        self.letters.look_again();
        self.agenda = Agenda::default();
    }

    pub fn greet_now(&mut self) {
        if let Stage::Greeting { at_ms } = &mut self.stage {
            *at_ms = 0;
        }
    }

    pub fn take_frames(&mut self) -> Option<impl Iterator<Item = Vec<u8>> + use<>> {
        self.is_greeted().then(|| self.frames.take())
    }
}

impl Relay {
    pub(crate) fn session(&mut self, connection: ConnectionId) -> &mut Session {
        &mut self.sessions[&connection]
    }

    /// The phone's session, if it is awake. It is looked over before the turn ends.
    pub(crate) fn touch(&mut self, phone: &PhoneId) -> Option<&mut Session> {
        self.sessions.touch(self.sessions.connection_of(phone)?)
    }

    pub(crate) fn on_hello(&mut self, connection: ConnectionId, phone: PhoneId, hello: &[u8]) {
        let Some(hello) = self.admit_hello(connection, phone, hello) else { return };
        let is_theirs = |tag: &Tag| {
            self.channels.get(tag).is_some_and(
                |record| matches!(record.party, Party::Phone { id, .. } if id == phone),
            )
        };
        let Hello { attempt, generation, channel, question, .. } = hello;
        let tag = channel.map(|(tag, _)| tag).filter(is_theirs);
        if tag.is_some() && tag == self.channels.current(&phone) {
            self.leave_replaced(phone, Height::MAX);
        }
        let record = tag.and_then(|tag| self.channels.get(&tag));
        let is_gone = record.is_none_or(|it| matches!(it.phase, Phase::Replaced { .. }));
        let session = Session {
            phone,
            names_gone_channel: channel.is_some() && is_gone,
            generation,
            attempt,
            tag,
            stage: Stage::Greeting { at_ms: self.now_ms + TOWER_WAIT_MS },
            splices_first: false,
            unpaid_efforts: 0,
            frames: Frames::default(),
            agenda: Agenda::default(),
            letters: Letters::default(),
            splice: Splice::NotBefore(0),
            wants_splice: false,
            offered: None,
            hello: Some(Box::new(hello)),
            place: None,
        };
        self.sessions.begin(connection, session);
        if !question.is_some_and(|question| self.ask_towers(connection, question)) {
            self.session(connection).greet_now();
        }
    }

    /// Ends the phone's older session, or this connection.
    fn admit_hello(
        &mut self,
        connection: ConnectionId,
        phone: PhoneId,
        hello: &[u8],
    ) -> Option<Hello> {
        let hello = codec::decode::<Hello>(hello).ok().filter(|it| it.lookups.len() <= MAX_LOOKUPS);
        if let Some(later) =
            hello.as_ref().and_then(|it| self.later_generation(&phone, it.generation))
        {
            let bytes = codec::encode(&ToPhone::Superseded(later));
            let refusal = [Output::Send { connection, bytes }, Output::Close { connection }];
            self.turn.after_commit.extend(refusal);
            return None;
        }
        let older = self.sessions.connection_of(&phone);
        let rank =
            |generation: Option<Generation>, attempt| (generation.map(|it| it.number), attempt);
        let held = older.map(|old| &self.sessions[&old]).map(|it| rank(it.generation, it.attempt));
        let mut hello = hello.filter(|it| held < Some(rank(it.generation, it.attempt)));
        if let Some(generation) = hello.as_ref().map(|it| it.generation) {
            older.into_iter().for_each(|old| self.hang_up(old));
            self.admit_generation(phone, generation);
        }
        hello.take_if(|it| it.restore && self.is_opening(&phone));
        if hello.is_none() {
            self.turn.at_once.push(Output::Close { connection });
        }
        hello
    }

    pub(crate) fn end_session(&mut self, connection: ConnectionId) {
        let Some(session) = self.sessions.end(connection) else { return };

        self.drop_offered(session.offered);
        self.pace.leave(session.place);
        session.letters.into_ready().for_each(|hash| self.give_back(hash));
    }

    pub(crate) fn advance_session(&mut self, connection: ConnectionId) {
        let Some(session) = self.sessions.get(&connection) else { return };
        if let Stage::Greeting { at_ms } = session.stage {
            if self.is_due(at_ms, Timer::Session(connection)) {
                self.greet(connection);
            }
            return;
        }
        let until_ms = session.offered.as_ref().map(|offered| offered.until_ms);
        if until_ms.is_some_and(|at_ms| self.is_due(at_ms, Timer::Session(connection))) {
            return self.hang_up(connection);
        }
        self.announce_letters(connection);
        self.pass_releases_on(connection);
        self.consider_splice(connection);
        self.propose_to_phone(connection);
        self.invite_to_splice(connection);
    }

    /// The welcome comes last, so the phone acts on the whole greeting even if it takes many frames.
    fn greet(&mut self, connection: ConnectionId) {
        let (signed, at_ms) = (self.settings.signed_directory.clone(), self.now_ms);
        let (serial, session) = (self.settings.directory.serial, self.session(connection));
        session.stage = Stage::Welcomed { at_ms };
        let hello = session.hello.take().expect("a session is greeted once");
        if let Some(signed) = signed.filter(|_| hello.directory < serial) {
            session.tell(&ToPhone::Directory(Box::new((*signed).clone())));
        }
        let (tag, their_state) = (session.tag, hello.channel.map_or(0, |(_, state)| state));
        let (status, news) = self.channel_news(tag, their_state);
        if hello.restore {
            self.send_backup(connection);
        } else {
            hello.lookups.iter().for_each(|&bucket| self.show_bucket(connection, bucket));
            // The phone must store each outcome before it signs the hold away, or calls it saved.
            let (steps, standing): (Vec<_>, Vec<_>) =
                news.into_iter().partition(|it| matches!(it, ToPhone::Step(_) | ToPhone::Saved(_)));
            standing.iter().for_each(|message| self.session(connection).tell(message));
            self.tell_endings(connection);
            steps.iter().for_each(|message| self.session(connection).tell(message));
            self.show_mailbox(connection);
        }
        self.session(connection).tell(&ToPhone::Welcome(status));
    }

    fn channel_news(
        &self,
        tag: Option<Tag>,
        their_state: StateNumber,
    ) -> (ChannelStatus, Vec<ToPhone>) {
        let Some((tag, record)) = tag.and_then(|tag| Some((tag, self.channels.get(&tag)?))) else {
            return (ChannelStatus::Unknown, Vec::new());
        };
        let (channel, state) = (&record.channel, record.channel.state().number);
        let proof = (their_state < state).then(|| channel.their_secret(state - 1)).flatten();
        let mut news: Vec<_> =
            proof.map(|secret| ToPhone::LastRevoked(state - 1, secret)).into_iter().collect();
        let steps =
            || channel.resume(their_state).into_iter().map(|step| ToPhone::Step(Box::new(step)));
        let status = match record.phase {
            Phase::Funding(_) => ChannelStatus::Funding,
            Phase::Open => {
                news.extend(steps());
                ChannelStatus::Open(state)
            }
            Phase::Splicing => ChannelStatus::Splicing,
            Phase::Replaced { .. } => {
                news.push(ToPhone::LastSecret(channel.last_secret()));
                ChannelStatus::Splicing
            }
            Phase::Closing(_) => {
                news.extend([ToPhone::Saved(state), self.closing_news(&tag)]);
                ChannelStatus::Closing
            }
        };
        (status, news)
    }

    pub(crate) fn tell_endings(&mut self, connection: ConnectionId) {
        let session = &mut self.sessions[&connection];

        for payment in self.payments.of(session.phone) {
            payment.untold_outcome().inspect(|&outcome| session.tell_outcome(outcome));
            session.agenda.ended.extend(payment.outcome().map(|_| payment.face.hash));
        }
        for mail in self.mail.of(session.phone) {
            let revealed = mail.preimage.filter(|_| mail.claim.is_some() || mail.verdict.is_none());
            revealed.inspect(|&preimage| session.tell(&ToPhone::Revealed(preimage)));
            let (hash, verdict) = (mail.letter.face.hash, mail.untold_verdict());
            verdict.inspect(|&verdict| session.tell(&ToPhone::Verdict(hash, verdict)));
        }
    }

    pub(crate) fn on_phone_message(
        &mut self,
        connection: ConnectionId,
        message: ToRelay,
    ) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&connection) else { return Ok(()) };
        require(session.is_greeted(), "a message before the welcome")?;
        let (phone, tag) = (session.phone, session.tag);
        match message {
            ToRelay::Ready => {
                if let Stage::Welcomed { at_ms } = session.stage {
                    let round_trip_ms = self.now_ms - at_ms;
                    session.splices_first = round_trip_ms >= SLOW_LINK_MS;
                    session.letters.shown.round_trip_ms = Some(round_trip_ms);
                }
                session.stage = Stage::Ready;
            }
            ToRelay::Switch(new) => self.on_switch(connection, new),
            // Only a phone that is given no session is asked for it.
            ToRelay::Revoked(_) => {}
            ToRelay::Ping => session.tell(&ToPhone::Pong),
            ToRelay::Request { request, uploader, index } => {
                session.count_unpaid_effort()?;
                return self.on_phone_request(connection, *request, (uploader, index));
            }
            ToRelay::Open(message) => {
                session.count_unpaid_effort()?;
                return self.on_phone_open(connection, *message);
            }
            ToRelay::WantSplice => session.wants_splice = true,
            ToRelay::LastSecret(secret) => return self.on_last_secret(tag, secret),
            ToRelay::Leave(payout) => return self.on_leave(connection, payout),
            ToRelay::Moved(record) => {
                session.count_unpaid_effort()?;
                return self.on_moved(connection, *record);
            }
            ToRelay::Step(step) => return self.on_phone_step(connection, *step),
            ToRelay::Offer(offer) => return self.on_offer(connection, *offer),
            ToRelay::Presigned(presigned) => session.agenda.presigned = Some(presigned),
            ToRelay::CancelClaims(state) => session.agenda.cancelled = Some(state),
            ToRelay::Repay(hash) => self.on_repay(connection, hash),
            ToRelay::Release(release) => self.on_phone_release(connection, release),
            ToRelay::Ask(question) => drop(self.ask_towers(connection, question)),
            ToRelay::TakePlaces { request, group, state } => {
                self.take_places((connection, request), group, state)
            }
            ToRelay::LeavePlaces { request, group, state, proofs } => {
                self.leave_places((connection, request), group, state, &proofs)
            }
            ToRelay::Upload(upload) => return self.upload(connection, *upload),
            ToRelay::Reveal(preimages) => {
                tag.into_iter().for_each(|tag| self.on_reveal(tag, &preimages))
            }
            ToRelay::AskVerdict(hash) => self.answer_verdict(connection, hash),
            ToRelay::Closing => tag.into_iter().for_each(|tag| self.await_close(tag)),
            ToRelay::ClaimReceipts(state, macs) => {
                tag.into_iter().for_each(|tag| self.on_claim_receipts(phone, (tag, state), &macs))
            }
            ToRelay::AskLetter(hash) => self.answer_letter(connection, hash),
            ToRelay::AskOutcome(hash) => self.answer_outcome(connection, hash),
            ToRelay::Receipt(hash, receipt) => self.on_receipt(phone, hash, receipt),
            ToRelay::VerdictStored(_) | ToRelay::OutcomeStored(_)
                if !self.is_newest_copy(connection) => {}
            ToRelay::Decline(hash) | ToRelay::VerdictStored(hash) => {
                self.on_payee_done(phone, hash)
            }
            ToRelay::OutcomeStored(hash) => self.on_outcome_stored(phone, hash),
            ToRelay::RefundToken(hash, token) => self.on_refund_token(phone, hash, token),
        }
        Ok(())
    }

    fn answer_verdict(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.session(connection).phone;
        let mail = self.mail.get(&hash).filter(|mail| mail.payee == phone);
        if mail.is_none_or(|mail| mail.preimage.is_none() && mail.claim.is_none()) {
            self.session(connection).tell(&ToPhone::Unclaimed(hash));
        }
    }
}
