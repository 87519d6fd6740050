//! One phone's connection: its stages, and where each of its messages goes.

mod greeting;
mod hellos;
mod outcomes;
mod presence;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::limits::SLOW_LINK_MS;
use tallyfern_wire::phone::{Hello, MAX_WAIVERS, Outcome, ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, Height, PaymentHash, PhoneId, Tag, codec};

pub(crate) use self::hellos::LastHello;
use self::outcomes::Untold;
use self::presence::Presence;
use crate::Relay;
use crate::claims::{Letters, Locked};
use crate::opening::Offered;
use crate::pace::Place;
use crate::proposals::Agenda;
use crate::relay::Timer;
use crate::splicing::Splice;
use crate::switching::Switch;
use crate::towers::Pages;

/// How long the greeting waits for a quorum of towers, so that the height can ride on it.
const TOWER_WAIT_MS: u64 = 150;

/// A phone on a narrow link waits for a frame of this size unasked.
const LONG_FRAME_BYTES: usize = 2500;

/// An honest phone sends a few in a session. Each costs the relay far more than it costs the phone.
const MAX_UNPAID_EFFORTS: u32 = 32;

pub(crate) struct Session {
    pub phone: PhoneId,
    pub generation: Option<Generation>,
    taken: LastHello,
    pub presence: Presence,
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
    pub untold: Untold,
    pub letters: Letters,
    pub splice: Splice,
    pub switch: Switch,
    pub pages: Pages,
    /// The phone has asked for one.
    pub wants_splice: bool,
    pub offered: Option<Box<Offered>>,
    /// When it was last given waivers.
    waived_at: Option<Height>,
    /// Until the greeting begins.
    hello: Option<Box<Hello>>,
    /// In the line of sessions that wait to start something.
    pub place: Option<Place>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Greeting {
        at_ms: u64,
    },
    /// The phone has yet to say what it wants.
    Welcomed {
        at_ms: u64,
    },
    Ready,
}

impl Session {
    fn new(
        phone: PhoneId,
        (hello, taken): (Hello, LastHello),
        tag: Option<Tag>,
        locked: Locked,
        now_ms: u64,
    ) -> Self {
        Self {
            phone,
            names_gone_channel: false,
            generation: hello.generation,
            taken,
            presence: Presence::new(now_ms),
            tag,
            stage: Stage::Greeting { at_ms: now_ms + TOWER_WAIT_MS },
            splices_first: false,
            unpaid_efforts: 0,
            frames: Frames::small(),
            agenda: Agenda::default(),
            untold: Untold::default(),
            letters: Letters::inheriting(locked),
            splice: Splice::NotBefore(0),
            switch: Switch::None,
            pages: Pages::default(),
            wants_splice: false,
            offered: None,
            waived_at: None,
            hello: Some(Box::new(hello)),
            place: None,
        }
    }

    pub fn is_greeted(&self) -> bool {
        !matches!(self.stage, Stage::Greeting { .. })
    }

    /// News before the greeting is dropped, as the greeting is made from the records.
    pub fn tell(&mut self, message: &ToPhone) {
        self.switch.on_told(message);
        if self.hello.is_none()
            || matches!(message, ToPhone::Attestation { .. } | ToPhone::Unreached(_))
        {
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
        // Only a channel's updates are long, and backups, which have a patience of their own.
        let has_channel = self.tag.is_some();
        let announced = move |frame: Vec<u8>| {
            let notice = ToPhone::LongFrame(frame.len() as u32);
            let notice =
                (has_channel && frame.len() > LONG_FRAME_BYTES).then(|| codec::encode(&notice));
            notice.into_iter().chain([frame])
        };
        self.is_greeted().then(|| self.frames.take().flat_map(announced))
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

    pub(crate) fn end_session(&mut self, connection: ConnectionId) {
        let Some(mut session) = self.sessions.end(connection) else { return };

        self.drop_offered(session.offered);
        self.pace.leave(session.place);
        session.letters.take_locked().into_hashes().for_each(|hash| self.give_back(hash));
    }

    pub(crate) fn advance_session(&mut self, connection: ConnectionId) {
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        let until_ms = session.offered.as_ref().map(|offered| offered.until_ms);
        let hello = session.hello.take();
        if until_ms.is_some_and(|at_ms| self.is_due(at_ms, Timer::Session(connection))) {
            return self.hang_up(connection);
        }
        let outcome = match hello {
            Some(hello) => self.begin_greeting(connection, *hello),
            None => self.resume_draft(connection),
        };
        if let Err(violation) = outcome.and_then(|()| self.answer_lookups(connection)) {
            return self.expel(connection, violation);
        }
        self.switch_if_covered(connection);
        self.announce_letters(connection);
        self.pass_releases_on(connection);
        if let Stage::Greeting { at_ms } = self.session(connection).stage {
            if self.is_due(at_ms, Timer::Session(connection)) {
                self.put_early_offers_off(connection);
                self.propose_to_phone(connection);
                self.note_lack_of_room(connection);
                self.invite_in_greeting(connection);
                self.welcome(connection);
            }
            return;
        }
        self.consider_splice(connection);
        self.tell_more_outcomes(connection);
        self.propose_to_phone(connection);
        self.tell_more_outcomes(connection);
        self.invite_to_splice(connection);
    }

    pub(crate) fn on_phone_message(
        &mut self,
        connection: ConnectionId,
        message: ToRelay,
    ) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&connection) else { return Ok(()) };
        require(session.is_greeted(), "a message before the welcome")?;
        session.presence.on_heard(self.now_ms);
        let (phone, tag) = (session.phone, session.tag);
        match message {
            ToRelay::Ready => {
                self.end_greetings_invitation(connection);
                let session = &mut self.sessions[&connection];
                if let Stage::Welcomed { at_ms } = session.stage {
                    let round_trip_ms = self.now_ms - at_ms;
                    session.splices_first = round_trip_ms >= SLOW_LINK_MS;
                    session.letters.shown.round_trip_ms = Some(round_trip_ms);
                    session.presence.set_round_trip(round_trip_ms);
                }
                session.stage = Stage::Ready;
            }
            ToRelay::Switch(new) => self.on_switch(connection, new),
            ToRelay::SwitchAhead(new) => session.switch = Switch::Asked(new),
            ToRelay::ShowAtMost(letters) => session.letters.shown.show_at_most(letters),
            // Only a phone that is given no session is asked for it.
            ToRelay::Revoked(_) => {}
            // No greeting has offered that feature.
            ToRelay::WakeToken(_) => {}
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
            ToRelay::HashAhead(state, hash) => session.agenda.hash_ahead = Some((state, hash)),
            ToRelay::Refuse(state) => self.on_draft_refused(connection, state),
            ToRelay::CancelClaims(state) => self.on_claims_cancelled(connection, state),
            ToRelay::Repay(hash) => self.on_repay(connection, hash),
            ToRelay::Release(release) => self.on_phone_release(connection, release),
            ToRelay::Ask(question) => drop(self.ask_towers(connection, question)),
            ToRelay::Upload(upload) => {
                self.note_upload(connection, &upload);
                return self.upload(connection, *upload);
            }
            ToRelay::Page { request, group, upload } => {
                return self.carry_page(connection, (request, group), *upload);
            }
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
            ToRelay::AskWaivers(hashes) => {
                require(hashes.len() <= MAX_WAIVERS, "it asks for too many waivers")?;
                let tip = Some(self.height());
                let is_due = std::mem::replace(&mut self.session(connection).waived_at, tip) != tip;
                let waivers = if is_due { self.waive_holds(phone, &hashes) } else { Vec::new() };
                self.session(connection).tell(&ToPhone::Waivers(waivers));
            }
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
