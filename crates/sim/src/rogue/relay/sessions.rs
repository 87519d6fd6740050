//! Hearing phones, and greeting them.

use std::collections::BTreeSet;

use tallyfern_wire::backup::Receipt;
use tallyfern_wire::chain::{OutputStatus, is_commitment};
use tallyfern_wire::channel::{ClaimEnd, Lock};
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::frame::{self, Frames};
use tallyfern_wire::phone::{ChannelStatus, Hello, Offer, ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, Height, PaymentHash, PhoneId, Tag, codec};

use super::moves::Move;
use super::openings::Offered;
use super::updates::Withheld;
use super::{Host, post};
use crate::{Env, Party};

pub(super) struct Session {
    pub phone: PhoneId,
    pub tag: Option<Tag>,
    /// Until it is answered.
    hello: Option<Hello>,
    pub offered: Option<Offered>,
    pub wants_splice: bool,
    pub is_invited: bool,
    pub holds: Vec<Lock>,
    pub released: BTreeSet<PaymentHash>,
    pub withheld: Withheld,
    /// It sends no further blank draft.
    pub has_had_blank: bool,
    pub is_stalled: bool,
    pub hides_letters: bool,
    pub hides_news: bool,
    pub lies: bool,
    pub keeps_last_secret: bool,
    pub keeps_holds: bool,
    /// What it says only once, encoded.
    said: BTreeSet<Vec<u8>>,
    /// What it says at a height.
    pub late: Vec<(Height, ToPhone)>,
    frames: Frames,
}

impl Session {
    pub fn tell(&mut self, message: &ToPhone) {
        self.frames.push(message);
    }

    pub fn tell_once(&mut self, message: &ToPhone) {
        if self.said.insert(codec::encode(message)) {
            self.tell(message);
        }
    }

    pub fn flush(&mut self, env: &mut Env, connection: ConnectionId) {
        let due: Vec<_> = self.late.extract_if(.., |it| it.0 <= env.height()).collect();
        due.iter().for_each(|(_, message)| self.tell(message));
        if self.hello.is_none() {
            self.frames.take().for_each(|frame| env.send(connection, frame));
        }
    }
}

impl Host {
    pub(super) fn session(&mut self, connection: ConnectionId) -> &mut Session {
        self.sessions.get_mut(&connection).expect("the caller has seen it")
    }

    pub(super) fn on_hello(
        &mut self,
        env: &mut Env,
        connection: ConnectionId,
        phone: PhoneId,
        hello: &[u8],
    ) {
        let mut phones = (0..env.shape.phones).map(|it| env.shape.seed_of(Party::Phone(it)));
        let is_phone = phones.any(|seed| seed.link_key().public() == phone);
        let Some(hello) = codec::decode::<Hello>(hello).ok().filter(|_| is_phone) else {
            return env.close(connection);
        };
        self.sessions.retain(|_, session| session.phone != phone);
        let session = Session {
            phone,
            tag: hello.channel.map(|it| it.0).filter(|tag| self.lines.contains_key(tag)),
            hello: Some(hello.clone()),
            offered: None,
            wants_splice: false,
            is_invited: false,
            holds: Vec::new(),
            released: BTreeSet::new(),
            withheld: Withheld::Nothing,
            has_had_blank: false,
            is_stalled: self.dice.one_in(2) && self.dice.plays(env, Move::Stall),
            hides_letters: self.dice.plays(env, Move::HideLetters),
            hides_news: self.dice.plays(env, Move::HideNews),
            lies: self.dice.plays(env, Move::FalseNews)
                || (self.misled.contains(&phone) && self.dice.plays(env, Move::ForgeBackup)),
            keeps_holds: self.dice.plays(env, Move::KeepHold),
            keeps_last_secret: self.dice.plays(env, Move::KeepLastSecret),
            said: BTreeSet::new(),
            late: Vec::new(),
            frames: Frames::default(),
        };
        self.sessions.insert(connection, session);
        hello.question.into_iter().for_each(|question| self.ask_towers(env, connection, question));
    }

    pub(super) fn greet(&mut self, env: &mut Env, connection: ConnectionId) {
        let Some(hello) = self.sessions.get_mut(&connection).and_then(|it| it.hello.take()) else {
            return;
        };
        let phone = self.session(connection).phone;
        let generation = hello.generation.map_or(0, |it| it.number);
        if generation > self.generations.get(&phone).copied().unwrap_or(0) {
            self.generations.insert(phone, generation);
            self.close_for_restore(env, phone);
        }
        if hello.restore {
            let backup = codec::encode(&self.backup(env, phone));
            self.session(connection).tell(&ToPhone::BackupPart(backup));
            return self.session(connection).tell(&ToPhone::Welcome(ChannelStatus::Unknown));
        }
        for &bucket in &hello.lookups {
            self.session(connection).tell(&ToPhone::Bucket(bucket, 0));
        }
        self.tell_news(env, connection);
        self.resume(env, connection, &hello);
        hello.offers.into_iter().for_each(|it| self.on_offer(env, connection, it.offer));
        // A phone signs a draft in its greeting without the letters.
        if self.dice.one_in(2) {
            self.update(env, connection, true);
        }
        let line = self.sessions[&connection].tag.map(|tag| &self.lines[&tag]);
        if line.is_some_and(|it| !it.channel.terms().kind.has_bell()) && self.dice.one_in(4) {
            self.session(connection).wants_splice = true;
            self.splice(env, connection);
        }
        let status = self.status(env, connection);
        self.session(connection).tell(&ToPhone::Welcome(status));
    }

    fn status(&mut self, env: &Env, connection: ConnectionId) -> ChannelStatus {
        let Some(line) = self.sessions[&connection].tag.map(|tag| &self.lines[&tag]) else {
            return ChannelStatus::Unknown;
        };
        let open = ChannelStatus::Open(line.channel.state().number);
        if self.dice.one_in(3) && self.dice.plays(env, Move::FalseStatus) {
            use ChannelStatus::{Closing, Funding, Splicing, Unknown};
            return self.dice.of([open, open, open, Closing, Funding, Splicing, Unknown]);
        }
        match line.funding(&env.chain.ledger) {
            OutputStatus::Spent(spend) if is_commitment(&spend.tx) => ChannelStatus::Closing,
            _ if line.is_frozen && self.dice.one_in(2) => ChannelStatus::Closing,
            _ if line.splice.is_some() => ChannelStatus::Splicing,
            OutputStatus::Unspent { height, .. } if is_final(height, env.height()) => open,
            _ => ChannelStatus::Funding,
        }
    }

    pub(super) fn on_phone_frame(&mut self, env: &mut Env, connection: ConnectionId, bytes: &[u8]) {
        if self.sessions.contains_key(&connection) {
            for message in frame::messages(bytes).unwrap_or_default() {
                self.hear(env, connection, message);
            }
            self.serve(env, connection, false);
        }
    }

    pub(super) fn serve(&mut self, env: &mut Env, connection: ConnectionId, is_idle: bool) {
        if self.session(connection).hello.is_none() {
            self.tell_news(env, connection);
            self.splice(env, connection);
            let may_twist = is_idle && self.dice.one_in(12);
            self.update(env, connection, may_twist);
        }
    }

    fn on_offer(&mut self, env: &Env, connection: ConnectionId, offer: Offer) {
        let (hold, session) = (post::hold(&offer), self.session(connection));
        session.holds.retain(|it| it.hash != hold.hash);
        session.holds.push(hold);
        let phone = session.phone;
        self.post.take_offer(phone, offer, &self.seed.link_key());
        if self.dice.plays(env, Move::EarlyLetter) {
            self.post.due.insert(hold.hash);
        }
    }

    fn hear(&mut self, env: &mut Env, connection: ConnectionId, message: ToRelay) {
        let session = self.sessions.get_mut(&connection).expect("the caller has seen it");
        let (phone, line) = (session.phone, session.tag.and_then(|tag| self.lines.get_mut(&tag)));
        match (message, line) {
            (ToRelay::Ping, _) => session.tell(&ToPhone::Pong),
            (ToRelay::Moved(_), _) => session.tell(&ToPhone::MoveStored),
            (ToRelay::Request { request, uploader, index }, _) => {
                self.on_request(env, connection, *request, (uploader, index))
            }
            (ToRelay::Open(message), _) => self.on_open(env, connection, *message),
            (ToRelay::WantSplice, _) => session.wants_splice = true,
            (ToRelay::Switch(tag), _) => self.on_switch(connection, tag),
            (ToRelay::Offer(offer), _) => self.on_offer(env, connection, *offer),
            (ToRelay::OfferNote(note), _) => {
                let offer = self.offer_of(*note);
                self.on_offer(env, connection, offer)
            }
            (ToRelay::AskBacking(hashes), _) => self.back(env, connection, &hashes),
            (ToRelay::Assign(assignment), _) => self.assign(env, connection, &assignment),
            (ToRelay::Release(release), _) => drop(session.released.insert(release.hash)),
            (ToRelay::Ask(question), _) => self.ask_towers(env, connection, question),
            (ToRelay::Upload(upload), _) => self.upload(env, connection, *upload),
            (ToRelay::AskLetter(hash), _) => self.answer_letter(env, connection, hash),
            (ToRelay::AskVerdict(hash), _) => self.answer_verdict(connection, hash),
            (ToRelay::AskOutcome(hash), _) => self.answer_outcome(env, connection, hash),
            (
                ToRelay::Decline(hash)
                | ToRelay::VerdictStored(hash)
                | ToRelay::OutcomeStored(hash),
                _,
            ) => {
                self.post.finished.insert((phone, hash));
            }
            (ToRelay::RefundToken(hash, token), _) => {
                if !self.post.called_delivered.contains(&hash) {
                    self.post.tokens.insert(hash, token);
                }
                self.post.finished.insert((phone, hash));
                session.tell(&ToPhone::TokenStored(hash));
            }
            (ToRelay::Repay(hash), _) => drop(self.post.repayable.insert(hash)),
            (ToRelay::Receipt(hash, receipt), _) => {
                let own = self.lines.values_mut().filter(|line| line.phone == phone);
                own.for_each(|line| line.receipts.push((hash, receipt)));
            }
            (ToRelay::Step(step), Some(_)) => self.on_step(env, connection, *step),
            (ToRelay::LastSecret(secret), Some(line)) => {
                line.channel.take_last_secret(secret).ok();
            }
            (ToRelay::Reveal(preimages), Some(line)) => {
                line.claim_end = Some((line.channel.state().number, ClaimEnd::Settled));
                self.post.learn(preimages);
            }
            (ToRelay::CancelClaims(state), Some(line)) => {
                line.claim_end = Some((state, ClaimEnd::Cancelled));
            }
            (ToRelay::Refuse(_), Some(line)) => drop(line.channel.withdraw_draft()),
            (ToRelay::ClaimReceipts(number, macs), Some(line)) => {
                let state = line.channel.live_states().find(|it| it.state.number == number);
                let hashes = state.into_iter().flat_map(|it| it.state.claimed_hashes().copied());
                let receipts = macs.into_iter().map(|mac| Receipt { state: number + 1, mac });
                line.receipts.extend(hashes.zip(receipts));
            }
            _ => {}
        }
    }
}
