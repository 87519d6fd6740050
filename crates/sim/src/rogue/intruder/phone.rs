//! A dishonest phone. It pays and is paid, signs whatever its relay proposes, and has no towers.

use tallyfern_channel::tx::Farewell;
use tallyfern_channel::{Basis, Channel, ChannelKeys, Draft, Stake};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::{Changes, ChannelKind, Lock, Open, SPLICE_FEE, Side, Sides, Step};
use tallyfern_wire::crypto::{Secret, Signature, VerifyKey};
use tallyfern_wire::envelope::Challenge;
use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::{
    ChannelStatus, EarlyOffer, Ending, Hello, Offer, Question, Release, ToPhone, ToRelay,
};
use tallyfern_wire::{
    ConnectionId, GroupId, Height, RefundToken, RelayId, ReleaseToken, RevocationHash, Tag, codec,
};

use super::line::{Ambush, Line, Withheld};
use super::loot::Loot;
use super::moves::Move;
use super::notes::as_note;
use crate::{Dial, Env, Party};

/// How long it waits for a funding before it asks for another.
const FUNDING_BLOCKS: Height = 8;

pub(super) struct Handset {
    number: usize,
    seed: Secret,
    relay: u16,
    /// It asks for one channel with no money, and leaves before the funding.
    is_stranger: bool,
    /// Numbers its hellos.
    count: u32,
    generation: Option<Generation>,
    /// Oldest first.
    tags: Vec<Tag>,
    funded_at: Option<Height>,
    silent_until: Height,
    /// When it will show the preimages of the claim locks that stand.
    /// What it may yet say of its notes.
    of_notes: Vec<ToRelay>,
    reveal_at: Option<Height>,
    session: Option<Session>,
}

struct Session {
    connection: ConnectionId,
    tag: Option<Tag>,
    is_welcomed: bool,
    withheld: Withheld,
    /// The relay's revocation hash for the state after its proposal.
    hash_ahead: Option<RevocationHash>,
    opening: Option<Opening>,
    unsent: Vec<ToRelay>,
}

enum Opening {
    /// With the fee of a splice.
    Requested(Box<Stake>, Option<u64>),
    Committed(Box<Draft>),
}

impl Handset {
    pub fn new(env: &Env, number: usize, relay: u16) -> Self {
        Self { seed: env.shape.seed_of(Party::Phone(number)), ..Self::at(number, relay) }
    }

    fn at(number: usize, relay: u16) -> Self {
        let (count, generation, tags, funded_at, silent_until, reveal_at, session) =
            Default::default();
        Self {
            of_notes: Vec::new(),
            number,
            seed: Secret([0; 32]),
            relay,
            is_stranger: false,
            count,
            generation,
            tags,
            funded_at,
            silent_until,
            reveal_at,
            session,
        }
    }

    /// With the same words, at another of these relays.
    pub fn twin(&self, relays: &[u16]) -> Option<Self> {
        let relay = relays.iter().find(|&&it| it != self.relay)?;
        Some(Self { seed: self.seed, ..Self::at(self.number, *relay) })
    }

    pub fn stranger(&self, seed: Secret) -> Self {
        Self { seed, is_stranger: true, ..Self::at(self.number, self.relay) }
    }

    pub fn has_left(&self) -> bool {
        self.is_stranger && self.count > 0 && self.session.is_none()
    }

    /// Its relay's deadline, if it lies in ambush.
    pub fn closes_at(&self, loot: &Loot) -> Option<Height> {
        self.tags.iter().rev().find_map(|tag| Some(loot.lines[tag].ambush?.closes_at))
    }

    pub fn is_on(&self, connection: ConnectionId) -> bool {
        self.session.as_ref().is_some_and(|it| it.connection == connection)
    }

    pub fn hang_up(&mut self, env: &mut Env) {
        self.session.take().into_iter().for_each(|it| env.close(it.connection));
    }

    fn say(&mut self, message: ToRelay) {
        self.session.iter_mut().for_each(|it| it.unsent.push(message.clone()));
    }

    fn flush(&mut self, env: &mut Env) {
        let Some(session) = self.session.as_mut().filter(|it| it.is_welcomed) else { return };
        let bytes = Vec::from_iter(session.unsent.drain(..).flat_map(|it| codec::encode(&it)));
        if !bytes.is_empty() {
            env.send(session.connection, bytes);
        }
    }

    fn tag(&self) -> Option<Tag> {
        self.session.as_ref()?.tag
    }

    pub fn turn(&mut self, env: &mut Env, loot: &mut Loot) {
        if self.is_stranger {
            return self.crowd_in(env, loot);
        }
        let is_open = |tag: &&Tag| loot.lines[tag].is_open(&env.chain.ledger);
        let current = self.tags.iter().rfind(is_open).copied();
        let Some(session) = &self.session else {
            if env.height() >= self.silent_until && loot.dice.one_in(6) {
                self.dial(env, loot, current);
            }
            return;
        };
        if !session.is_welcomed {
            return;
        }
        if loot.dice.one_in(if session.tag == current { 40 } else { 12 }) {
            return self.hang_up(env);
        }
        match session.tag {
            Some(tag) => self.use_channel(env, loot, tag),
            None if session.opening.is_some() || loot.is_cashing_out => {}
            None if self.funded_at.is_some_and(|at| env.height() < at + FUNDING_BLOCKS) => {}
            None => {
                self.funded_at = Some(env.height());
                let stake = loot.stake(env, env.shape.phone_balance);
                stake.into_iter().for_each(|stake| self.request(env, stake, None));
            }
        }
        if loot.dice.one_in(8) && loot.dice.plays(env, Move::Chatter) {
            self.chatter(loot);
        }
        self.flush(env);
    }

    fn crowd_in(&mut self, env: &mut Env, loot: &mut Loot) {
        match &self.session {
            None if self.count == 0 => self.dial(env, loot, None),
            Some(Session { opening: None, .. }) if self.funded_at.is_some() => self.hang_up(env),
            Some(Session { opening: None, is_welcomed: true, .. }) => {
                self.funded_at = Some(env.height());
                let (keys, change) = (ChannelKeys::new(loot.dice.secret()), self.seed.coin_key());
                self.request(env, Stake::new(keys, 0, Vec::new(), change.public()), None);
                self.flush(env);
            }
            _ => {}
        }
    }

    fn dial(&mut self, env: &mut Env, loot: &mut Loot, tag: Option<Tag>) {
        self.count += 1;
        let mut hello = Hello { attempt: self.count.into(), ..Hello::default() };
        let is_splicing = self.tags.last() != tag.as_ref();
        if (is_splicing || loot.dice.one_in(6)) && loot.dice.plays(env, Move::Restore) {
            self.generation = Some(Generation::new(&self.seed, self.count.into()));
            hello.restore = loot.dice.one_in(2);
        }
        hello.generation = self.generation;
        if let Some(tag) = tag {
            if loot.dice.plays(env, Move::DenySignature) {
                loot.line(tag).retreat();
            }
            let channel = &loot.lines[&tag].channel;
            hello.channel = Some((tag, channel.state().number));
            hello.signed_ahead = channel.live_changes().count() as u8;
            // A greeting has claim locks only if towers have answered it.
            let (group, challenge) = (GroupId(0), Challenge([0; 16]));
            let question = Question { request: 1, group, challenge, reserve: None };
            hello.question = (!loot.dice.one_in(4)).then_some(question);
            if !loot.is_cashing_out && loot.dice.plays(env, Move::EarlyOffer) {
                offer_early(&mut hello, loot.write(env, self.relay), &loot.lines[&tag].channel);
            }
        }
        let to = env.shape.replicas_of(self.relay).collect();
        let dial =
            Dial { to, own_key: self.seed.link_key().public(), hello: codec::encode(&hello) };
        let (connection, (is_welcomed, withheld, hash_ahead, opening, unsent)) =
            (env.dial(Party::Phone(self.number), dial), Default::default());
        self.session =
            Some(Session { connection, tag, is_welcomed, withheld, hash_ahead, opening, unsent });
    }

    fn use_channel(&mut self, env: &Env, loot: &mut Loot, tag: Tag) {
        if self.reveal_at.take_if(|at| *at <= env.height()).is_some() {
            let claimed = loot.lines[&tag].channel.state().claimed_hashes();
            self.say(ToRelay::Reveal(claimed.filter_map(|it| loot.preimage(it)).collect()));
        }
        if loot.is_cashing_out {
            return;
        }
        if loot.dice.one_in(30) {
            let offer = loot.write(env, self.relay);
            if env.shape.has_market() {
                let (offer, sequels) =
                    as_note(offer, &self.seed.identity_key(), RelayId(self.relay), &mut loot.dice);
                self.of_notes.extend(sequels);
                self.say(offer);
            } else {
                self.say(ToRelay::Offer(offer.into()));
            }
        }
        if !self.of_notes.is_empty() && loot.dice.one_in(4) {
            let at = loot.dice.between(1..=self.of_notes.len() as u32) as usize - 1;
            let message = self.of_notes.swap_remove(at);
            self.say(message);
        }
        if loot.dice.plays_rarely(env, Move::Splice) {
            self.say(ToRelay::WantSplice);
        }
        if loot.dice.plays_rarely(env, Move::Leave) {
            self.say(ToRelay::Leave(self.seed.coin_key().public()));
        }
        let from = env.shape.relay_of(self.number);
        if loot.dice.plays_rarely(env, Move::Forward) {
            let moves = env.now_ms() as u32;
            let (key, to) = (self.seed.identity_key(), RelayId(self.relay));
            self.say(ToRelay::Moved(Forwarding::new(&key, RelayId(from), to, moves).into()));
        }
    }

    fn chatter(&mut self, loot: &mut Loot) {
        let Some(hash) = loot.any_face().map(|it| it.hash) else { return };
        let state = self.tag().map_or(0, |tag| loot.lines[&tag].channel.state().number);
        let messages = [
            ToRelay::Decline(hash),
            ToRelay::VerdictStored(hash),
            ToRelay::OutcomeStored(hash),
            ToRelay::RefundToken(hash, RefundToken(hash.0)),
            ToRelay::Repay(hash),
            ToRelay::AskVerdict(hash),
            ToRelay::AskOutcome(hash),
            ToRelay::AskLetter(hash),
            ToRelay::Reveal(Vec::from_iter(loot.preimage(&hash))),
            ToRelay::CancelClaims(state + u64::from(loot.dice.between(0..=1))),
            ToRelay::Refuse(state + u64::from(loot.dice.between(1..=2))),
        ];
        let messages = (messages.into_iter())
            .chain(loot.release(hash).map(ToRelay::Release))
            .chain(self.tags.last().map(|&tag| ToRelay::Switch(tag)))
            .chain(loot.dice.one_in(4).then_some(ToRelay::Closing));
        loot.dice.any(messages).into_iter().for_each(|it| self.say(it));
    }

    pub fn hear(&mut self, env: &mut Env, loot: &mut Loot, messages: Vec<ToPhone>) {
        messages.into_iter().for_each(|it| self.on_message(env, loot, it));
        self.flush(env);
        let margins = env.shape.margins;
        let has_much = |tag: &Tag| !loot.lines[tag].deadlines(margins).is_empty();
        if let Some(ambush) = self.tag().and_then(|tag| loot.lines[&tag].ambush) {
            self.silent_until = ambush.strikes_at;
            self.hang_up(env);
        } else if let Some(tag) = self.tag().filter(has_much)
            && loot.dice.one_in(6)
            && loot.dice.plays(env, Move::Vanish)
        {
            self.silent_until = loot.moment(env, tag);
            self.hang_up(env);
        }
    }

    fn on_message(&mut self, env: &mut Env, loot: &mut Loot, message: ToPhone) {
        match (message, self.tag()) {
            (ToPhone::Welcome(status), tag) => {
                self.session.iter_mut().for_each(|it| it.is_welcomed = true);
                if let (ChannelStatus::Open(state), Some(tag)) = (status, tag) {
                    let steps = loot.lines[&tag].channel.resume(state);
                    steps.into_iter().for_each(|step| self.send_step(env, loot, tag, step));
                    self.answer_claims(env, loot, tag);
                }
                self.say(ToRelay::Ready);
            }
            (ToPhone::HashAhead(_, hash), _) => {
                self.session.iter_mut().for_each(|it| it.hash_ahead = Some(hash))
            }
            (ToPhone::Draft(step), Some(tag))
                if !step.successes.is_empty() && loot.dice.plays(env, Move::KeepSuccesses) =>
            {
                loot.line(tag).successes.insert(step.state, step.successes);
                // The relay gives back the locks of a refused draft, if they were not released again.
                match self.session.as_ref().is_some_and(|it| it.is_welcomed) {
                    true => self.hang_up(env),
                    false => self.say(ToRelay::Refuse(step.state)),
                }
            }
            (ToPhone::Successes(tag, state, given), _) => {
                loot.line(tag).successes.insert(state, given);
            }
            (ToPhone::Step(step) | ToPhone::Draft(step), Some(tag))
                if !loot.lines[&tag].is_frozen =>
            {
                let hash = self.session.as_ref().and_then(|it| it.hash_ahead);
                if let Some(reply) = hash.and_then(|it| loot.line(tag).sign_ahead(&step, it)) {
                    return self.send_step(env, loot, tag, reply);
                }
                let (reply, completed) = loot.line(tag).receive(*step);
                reply.into_iter().for_each(|step| self.send_step(env, loot, tag, step));
                completed.iter().for_each(|_| self.answer_claims(env, loot, tag));
            }
            (ToPhone::Letter(letter), _) => {
                loot.read(&letter, &self.seed);
                let mut release = loot.release(letter.face.hash);
                if loot.dice.plays(env, Move::Unreleased) {
                    let wrong = Release { hash: letter.face.hash, token: ReleaseToken([1; 32]) };
                    release = loot.dice.one_in(2).then_some(wrong);
                }
                release.into_iter().for_each(|it| self.say(ToRelay::Release(it)));
            }
            (ToPhone::Outcome(outcome), tag) => {
                let hash = outcome.ending.hash();
                self.say(ToRelay::OutcomeStored(hash));
                match outcome.ending {
                    Ending::Delivered(_) if loot.dice.one_in(2) => {
                        tag.into_iter().for_each(|tag| loot.close_if_odd(env, tag))
                    }
                    Ending::RefundedInDoubt(_) => {
                        self.say(ToRelay::RefundToken(hash, RefundToken(hash.0)))
                    }
                    _ => {}
                }
            }
            (ToPhone::Verdict(hash, _), _) => self.say(ToRelay::VerdictStored(hash)),
            (ToPhone::Invitation, Some(tag)) => {
                let balance = loot.lines[&tag].channel.state().balances.guest;
                let taken = if loot.dice.one_in(2) { balance / 10 } else { 0 };
                let (keys, change) = (ChannelKeys::new(loot.dice.secret()), self.seed.coin_key());
                let stake = Stake::new(keys, balance - taken, Vec::new(), change.public());
                self.request(env, stake, Some(if taken > 0 { SPLICE_FEE } else { 0 }));
            }
            (ToPhone::Open(message), _) => _ = self.go_on_opening(env, loot, *message),
            (ToPhone::OpenRefused(_), _) => {
                self.session.iter_mut().for_each(|it| it.opening = None)
            }
            (ToPhone::LastSecret(_), Some(tag)) if !loot.dice.plays(env, Move::KeepLastSecret) => {
                self.say(ToRelay::LastSecret(loot.lines[&tag].channel.last_secret()))
            }
            (ToPhone::Farewell(payout, host), Some(tag)) => {
                keep_farewell(env, loot, tag, payout, host)
            }
            _ => {}
        }
    }

    fn send_step(&mut self, env: &Env, loot: &mut Loot, tag: Tag, step: Step) {
        let Some(session) = &mut self.session else { return };
        if session.withheld == Withheld::Nothing {
            session.withheld = loot.choose_withheld(env);
        }
        if session.withheld != Withheld::Nothing {
            loot.close_if_odd(env, tag);
        }
        session.unsent.push(ToRelay::Step(loot.spoil(env, session.withheld.strip(step)).into()));
    }

    fn answer_claims(&mut self, env: &mut Env, loot: &mut Loot, tag: Tag) {
        let state = loot.lines[&tag].channel.state();
        let (number, first) = (state.number, state.claims.first().cloned());
        let Some(claim) = first else { return self.reveal_at = None };
        let line = &loot.lines[&tag];
        let is_blank = line.channel.current().is_blank;
        if is_blank
            && line.successes.contains_key(&number)
            && loot.dice.plays(env, Move::OldSuccesses)
        {
            // Successes fit the relay's commitment, which it publishes for a restored phone.
            loot.line(tag).is_frozen = true;
            self.generation = Some(Generation::new(&self.seed, self.count.into()));
            return self.hang_up(env);
        }
        is_blank.then(|| loot.close_if_odd(env, tag));
        if self.reveal_at.is_none() && loot.dice.plays(env, Move::Ambush) {
            let (hash, closes_at) = (claim.hashes[0], env.shape.margins.payee_deadline(&claim));
            let strikes_at = claim.timeout + env.shape.margins.claim_timeout_blocks() + 1;
            loot.line(tag).lie_in(Ambush { hash, closes_at, strikes_at });
        } else if loot.dice.plays(env, Move::Cancel) {
            self.say(ToRelay::CancelClaims(number));
            loot.close_if_odd(env, tag);
        } else if self.reveal_at.is_none() && loot.dice.plays(env, Move::Sit) {
            self.reveal_at = Some(loot.moment(env, tag));
            loot.close_if_odd(env, tag);
        } else {
            self.reveal_at.get_or_insert(0);
        }
    }

    fn request(&mut self, env: &Env, stake: Stake, splice_fee: Option<u64>) {
        let (kind, guest) = (ChannelKind::Phone, stake.contribution.clone());
        let host_balance = if self.is_stranger { 0 } else { env.shape.phone_room };
        let request = Open::Request { kind, guest, host_balance, splice_fee };
        let (uploader, index) = (self.seed.link_key().public(), self.tags.len() as u32);
        self.say(ToRelay::Request { request: request.into(), uploader, index });
        let opening = Some(Opening::Requested(stake.into(), splice_fee));
        self.session.as_mut().expect("it is connected").opening = opening;
    }

    fn go_on_opening(&mut self, env: &mut Env, loot: &mut Loot, message: Open) -> Option<()> {
        let session = self.session.as_mut()?;
        let (funded, tx) = match session.opening.take()? {
            Opening::Requested(stake, fee) => {
                let splice = session.tag.map(|tag| &loot.lines[&tag].channel).zip(fee);
                let (kind, penalty_window) = (ChannelKind::Phone, env.shape.penalty_window);
                let basis = Basis { kind, penalty_window, splice };
                let (draft, commit) = Draft::commit(basis, *stake, message).ok()?;
                session.opening = Some(Opening::Committed(draft.into()));
                self.say(ToRelay::Open(commit.into()));
                return Some(());
            }
            Opening::Committed(_) if self.is_stranger => return None,
            Opening::Committed(draft) => draft.sign(message).ok()?,
        };
        let (old, tag) = (session.tag, funded.channel.terms().tag());
        self.tags.push(tag);
        self.funded_at = Some(env.height());
        loot.lines.insert(tag, Line::new(funded.channel));
        if old.is_some() && loot.dice.plays(env, Move::Race) {
            loot.line(tag).is_racing = true;
            loot.line(tag).kept_back.push((env.height() + 2 * FUNDING_BLOCKS, tx));
        } else if loot.dice.plays(env, Move::KeepFunding) {
            let at = loot.moment(env, tag) + loot.dice.between(0..=6);
            loot.line(tag).kept_back.push((at, tx));
            old.into_iter().chain([tag]).for_each(|tag| loot.close_if_odd(env, tag));
        } else {
            env.chain.ledger.submit(tx.clone()).ok();
            self.say(ToRelay::Open(Open::Signed(tx).into()));
        }
        Some(())
    }
}

/// With all that a blank draft needs to follow the proposal at once.
fn offer_early(hello: &mut Hello, offer: Offer, channel: &Channel) {
    let Face { hash, amount, expiry } = offer.face;
    let hold = Lock { hash, amount: amount + offer.fee, expiry, offered_by: Side::Guest };
    hello.presigned =
        channel.presign(Changes { added: vec![hold], ..Changes::default() }).map(Box::new);
    hello.hash_ahead = Some(channel.hash_behind_proposal());
    hello.offers.push(EarlyOffer { offer, guess: None });
}

fn keep_farewell(env: &Env, loot: &mut Loot, tag: Tag, payout: VerifyKey, host: Signature) {
    let (at, line) = (env.height() + loot.dice.between(0..=10), loot.line(tag));
    let channel = &line.channel;
    if let Some(farewell) = Farewell::new(channel.terms(), channel.state(), &payout)
        && !matches!(line.funding(&env.chain.ledger), OutputStatus::Spent(_))
    {
        let guest = channel.keys().signer().sign(farewell.digest());
        line.kept_back.push((at, farewell.signed(Sides { host, guest })));
    }
    loot.close_if_odd(env, tag);
}
