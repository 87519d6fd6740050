//! Letters, outcomes and verdicts, true or not.

use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::phone::{Ending, Outcome, Rejection, ToPhone, Verdict};
use tallyfern_wire::{ConnectionId, PaymentHash, PhoneId, RefundToken, RelayId};

use super::moves::Move;
use super::{Host, Stage};
use crate::Env;
use crate::rogue::life;

impl Host {
    /// All that a fair relay would have said by now.
    pub(super) fn tell_news(&mut self, env: &Env, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let (phone, post) = (session.phone, &self.post);
        let is_open = |&hash: &PaymentHash| !post.finished.contains(&(phone, hash));
        let mut news = Vec::new();
        for letter in post.letters_to(phone).filter(|it| is_open(&it.face.hash)) {
            let hash = letter.face.hash;
            let is_late = post.late_letters.get(&hash).is_some_and(|&at| env.height() < at);
            let is_due = !is_late
                && post.due.contains(&hash)
                && env.height() <= env.shape.margins.cutoff(letter.face.expiry);
            match self.verdict(hash, session.lies) {
                Some(verdict) => news.extend((!session.hides_news).then_some(verdict)),
                None if is_due && !session.hides_letters && session.tag.is_some() => {
                    let newest = post.letter(phone, hash).expect("there is this one");
                    news.push(ToPhone::Letter(Box::new(newest.clone())));
                }
                None => {}
            }
        }
        let held = post.offers_of(phone).map(|it| it.face.hash).filter(|it| post.held.contains(it));
        let told = held.filter(|it| is_open(it) && !session.hides_news);
        news.extend(told.filter_map(|hash| self.outcome(env, phone, hash, session.lies)));
        for message in news {
            if self.may_say(&message) {
                self.session(connection).tell_once(&message);
            }
        }
    }

    fn may_say(&mut self, message: &ToPhone) -> bool {
        let ToPhone::Outcome(Outcome { ending: ending @ Ending::Delivered(_), .. }) = message
        else {
            return true;
        };
        let has_token = self.post.tokens.contains_key(&ending.hash());
        self.post.called_delivered.extend((!has_token).then(|| ending.hash()));
        !has_token
    }

    /// With a token it takes the payment back. That of its own letter is used only by a liar.
    fn verdict(&self, hash: PaymentHash, lies: bool) -> Option<ToPhone> {
        self.post.preimages.get(&hash)?;
        let token = self.post.tokens.get(&hash).filter(|it| lies || it.0 != hash.0);
        Some(ToPhone::Verdict(hash, token.map_or(Verdict::Delivered, |&it| Verdict::Refunded(it))))
    }

    fn outcome(&self, env: &Env, phone: PhoneId, hash: PaymentHash, lies: bool) -> Option<ToPhone> {
        let expiry = self.post.offers_of(phone).rfind(|it| it.face.hash == hash)?.face.expiry;
        let is_returned = self.post.returned.contains(&hash);
        let ending = match self.post.preimages.get(&hash) {
            Some(&preimage) if is_returned == lies => Ending::Delivered(preimage),
            Some(_) => Ending::RefundedInDoubt(hash),
            None if lies => Ending::RefundedInDoubt(hash),
            None if is_returned || env.height() > env.shape.margins.cutoff(expiry) => {
                Ending::Refunded(hash)
            }
            None => return None,
        };
        Some(ToPhone::Outcome(Outcome { ending, decided: env.shape.margins.cutoff(expiry) }))
    }

    pub(super) fn answer_outcome(
        &mut self,
        env: &Env,
        connection: ConnectionId,
        hash: PaymentHash,
    ) {
        let session = &self.sessions[&connection];
        if !session.hides_news {
            let outcome = self.outcome(env, session.phone, hash, session.lies);
            outcome
                .filter(|it| self.may_say(it))
                .inspect(|outcome| self.session(connection).tell(outcome));
        }
    }

    pub(super) fn answer_verdict(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let session = &self.sessions[&connection];
        if !session.hides_news {
            let unclaimed = match session.lies && self.dice.one_in(2) {
                true => ToPhone::Verdict(hash, Verdict::Delivered),
                false => ToPhone::Unclaimed(hash),
            };
            let verdict = self.verdict(hash, session.lies).unwrap_or(unclaimed);
            self.session(connection).tell(&verdict);
        }
    }

    pub(super) fn answer_letter(&mut self, env: &Env, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.session(connection).phone;
        let answer =
            ToPhone::LockedLetter(hash, self.post.letter(phone, hash).cloned().map(Box::new));
        let mut at = self.post.late_letters.get(&hash).copied().unwrap_or(0);
        if at == 0 && self.dice.plays(env, Move::LateLetter) {
            let states = self.lines.values().flat_map(|line| line.states());
            let locks = states.flat_map(|it| &it.claims).filter(|it| it.hashes.contains(&hash));
            let timeout = locks.last().map_or(0, |lock| lock.timeout);
            let most = self.dice.of([6, 20]);
            at = timeout.saturating_sub(self.dice.between(2..=most));
            self.post.late_letters.insert(hash, at);
        }
        let successes = self.published_successes(env, hash);
        self.session(connection)
            .late
            .extend(successes.into_iter().chain([answer]).map(|it| (at, it)));
    }

    /// What it may say or write at any turn.
    pub(super) fn chatter(&mut self, env: &Env, connection: ConnectionId) {
        let phone = self.session(connection).phone;
        if self.stage == Stage::Hosting && self.dice.plays_rarely(env, Move::OwnLetter) {
            // So few secrets that two letters often have one hash.
            let secret = self.seed.derive("letter", &[&phone.0, &[self.dice.of([0, 1, 2, 3])]]);
            let (soon, amount) = (
                env.height() + self.dice.between(life(0)..=life(120)),
                self.dice.of([1, 40_000, 300_000]),
            );
            let expiry = self.dice.of([soon, soon, soon, MAX_HEIGHT]);
            self.post.write(env, phone, secret, (amount, expiry));
        }
        if self.dice.plays_rarely(env, Move::Invite) {
            self.session(connection).wants_splice = true;
        }
        if self.dice.one_in(3) && self.dice.plays_rarely(env, Move::Farewell) {
            self.say_farewell(connection);
        }
        if self.dice.plays_rarely(env, Move::FalseStatus) {
            let word = self.dice.of([
                ToPhone::Closing,
                ToPhone::Closing,
                ToPhone::Behind,
                ToPhone::Halted,
            ]);
            self.session(connection).tell(&word);
        }
        if self.dice.one_in(4) && self.dice.plays(env, Move::Chatter) {
            let word = self.any_word(env, phone);
            word.filter(|it| self.may_say(it)).inspect(|word| self.session(connection).tell(word));
        }
    }

    fn any_word(&mut self, env: &Env, phone: PhoneId) -> Option<ToPhone> {
        let (dice, post) = (&mut self.dice, &self.post);
        if dice.one_in(2) {
            let letter = dice.recent(post.letters_to(phone))?;
            let hash = letter.face.hash;
            let token = post.tokens.get(&hash).copied().unwrap_or(RefundToken([7; 32]));
            return Some(dice.of([
                ToPhone::Letter(Box::new(letter.clone())),
                ToPhone::LockedLetter(hash, Some(Box::new(letter.clone()))),
                ToPhone::LockedLetter(hash, None),
                ToPhone::LetterWithdrawn(hash),
                ToPhone::Verdict(hash, Verdict::Delivered),
                ToPhone::Verdict(hash, Verdict::Refunded(token)),
                ToPhone::Unclaimed(hash),
                ToPhone::Forgotten(hash),
                post.preimages.get(&hash).map_or(ToPhone::Pong, |&it| ToPhone::Revealed(it)),
            ]));
        }
        let face = dice.recent(post.offers_of(phone))?.face;
        let (hash, end) =
            (face.hash, |ending| ToPhone::Outcome(Outcome { ending, decided: env.height() }));
        let state = dice.between(0..=20).into();
        Some(dice.of([
            end(Ending::Refunded(hash)),
            end(Ending::RefundedInDoubt(hash)),
            end(Ending::NeverSaved(hash)),
            post.preimages.get(&hash).map_or(ToPhone::Pong, |&it| end(Ending::Delivered(it))),
            ToPhone::Rejected(hash, Rejection::Lapsed),
            ToPhone::LookAgain(hash),
            ToPhone::Forgotten(hash),
            ToPhone::TokenStored(hash),
            ToPhone::Saved(state),
            ToPhone::ReportedUnclaimed(RelayId(0), hash, face.expiry),
        ]))
    }
}
