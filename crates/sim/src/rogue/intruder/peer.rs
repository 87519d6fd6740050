//! A dishonest relay's link to one honest peer. Its only phone is its accomplice, whose secrets it has.

mod trunks;

use std::collections::BTreeMap;

use tallyfern_channel::Completed;
use tallyfern_channel::closing::Waiver;
use tallyfern_wire::channel::{Lock, Repayment, Side};
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{ConnectionId, Height, PaymentHash, RefundToken, RelayId, Tag, codec};

use self::trunks::Trunks;
use super::line::Ambush;
use super::loot::Loot;
use super::moves::Move;
use crate::{Env, Party};

pub(super) struct Link {
    own: u16,
    pub relay: u16,
    pub connection: Option<ConnectionId>,
    trunks: Trunks,
    unsent: Vec<ToPeer>,
    /// What it will say from a height on.
    later: Vec<(Height, ToPeer)>,
    /// The letters that it has sent this peer.
    letters: BTreeMap<PaymentHash, Face>,
    silent_until: Height,
}

impl Link {
    pub fn new(own: u16, relay: u16) -> Self {
        let (connection, unsent, later, letters, silent_until) = Default::default();
        let trunks = Trunks::new(if own < relay { Side::Host } else { Side::Guest });
        Self { own, relay, connection, trunks, unsent, later, letters, silent_until }
    }

    pub fn on_linked(&mut self, connection: ConnectionId) {
        self.connection = Some(connection);
        self.unsent = vec![ToPeer::Witness(None, Vec::new())];
        self.trunks.on_linked();
    }

    pub fn flush(&mut self, env: &mut Env, loot: &mut Loot) {
        let Some(connection) = self.connection else { return };
        self.unsent.extend(self.trunks.advance(env, loot));
        let bytes = Vec::from_iter(self.unsent.drain(..).flat_map(|it| codec::encode(&it)));
        if !bytes.is_empty() && env.height() >= self.silent_until {
            env.send(connection, bytes);
        }
    }

    pub fn turn(&mut self, env: &mut Env, loot: &mut Loot) {
        let Some(connection) = self.connection else { return };
        if env.height() < self.silent_until {
            return;
        }
        // Only a new link brings again what it has left unanswered.
        if std::mem::take(&mut self.silent_until) > 0 || loot.dice.one_in(100) {
            self.connection = None;
            return env.cut(connection);
        }
        let height = env.height();
        for (_, message) in Vec::from_iter(self.later.extract_if(.., |it| it.0 <= height)) {
            self.say(message);
        }
        if !loot.is_cashing_out && loot.dice.one_in(20) {
            let offer = loot.write(env, self.own);
            if offer.payee_relay == RelayId(self.relay) {
                self.letters.insert(offer.face.hash, offer.face);
                let (face, notice) = (offer.face, offer.notice.into());
                self.say(ToPeer::Notice { face, notice, key: None, marks: <_>::default() });
            }
        }
        if loot.dice.one_in(8) && loot.dice.plays(env, Move::Chatter) {
            self.chatter(loot);
        }
        if loot.dice.one_in(16) && loot.dice.plays(env, Move::AnyWish) {
            let face = loot.any_face();
            face.into_iter().for_each(|face| self.wish_anything(env, loot, face));
        }
        if let Some(hash) = loot.dice.recent(self.letters.keys().copied())
            && loot.dice.one_in(4)
            && loot.dice.plays(env, Move::Recall)
        {
            self.say(ToPeer::Recall(hash));
        }
        self.flush(env, loot);
    }

    /// A payee waits 30 days for a verdict that is withheld.
    pub fn relent(&mut self) {
        self.silent_until = self.silent_until.min(1);
    }

    fn say(&mut self, message: ToPeer) {
        match message {
            ToPeer::Wish(tag, wish) if self.trunks.side() == Side::Host => {
                self.trunks.grant(tag, wish)
            }
            message => self.unsent.push(message),
        }
    }

    fn chatter(&mut self, loot: &mut Loot) {
        let Some(hash) = loot.any_face().map(|it| it.hash) else { return };
        let messages = [
            ToPeer::NoticeTaken(hash),
            ToPeer::NoticeRefused(hash),
            ToPeer::ReleaseRefused(hash),
            ToPeer::VerdictTaken(hash),
            ToPeer::Withdrawn(hash),
            ToPeer::Recall(hash),
            ToPeer::Unclaimed(hash),
        ];
        let messages = (messages.into_iter())
            .chain(loot.release(hash).map(ToPeer::Release))
            .chain(loot.preimage(&hash).map(ToPeer::Claimed))
            .chain(self.trunks.any(loot).filter(|_| loot.dice.one_in(4)).map(ToPeer::Retire));
        loot.dice.any(messages).into_iter().for_each(|it| self.say(it));
    }

    fn wish_anything(&mut self, env: &Env, loot: &mut Loot, Face { hash, amount, expiry }: Face) {
        let Some(tag) = self.trunks.any(loot) else { return };
        let (own, amount) = (self.trunks.side(), loot.dice.of([1, amount]));
        let (by, expiry) = (loot.dice.of([own, own, own.other()]), expiry.max(env.height() + 12));
        let wishes = [
            Wish::Add(Lock { hash, amount, expiry, offered_by: by }),
            Wish::Return(hash),
            // A gift would hide a theft.
            Wish::Repay(Repayment { hash, amount: if by == own { 1 } else { amount }, by }),
        ];
        let wish = loot.dice.any(wishes.into_iter().chain(loot.preimage(&hash).map(Wish::Settle)));
        wish.into_iter().for_each(|wish| self.say(ToPeer::Wish(tag, wish)));
    }

    pub fn hear(&mut self, env: &mut Env, loot: &mut Loot, messages: Vec<ToPeer>) {
        if env.height() >= self.silent_until {
            messages.into_iter().for_each(|it| self.on_message(env, loot, it));
            self.flush(env, loot);
        }
    }

    fn on_message(&mut self, env: &mut Env, loot: &mut Loot, message: ToPeer) {
        match message {
            ToPeer::Notice { face, notice, .. } => {
                let key = env.shape.seed_of(Party::Replica(self.own, 0)).link_key();
                let accomplice = env.shape.seed_of(Party::Phone(self.own.into()));
                notice.open(&key, face).into_iter().for_each(|it| loot.read(&it.1, &accomplice));
                self.say(ToPeer::NoticeTaken(face.hash));
                let late = env.shape.margins.cutoff(face.expiry) + loot.dice.between(0..=2) - 1;
                let at = if loot.dice.one_in(5) { late } else { 0 };
                let message = match loot.dice.plays(env, Move::ClaimUnlocked) {
                    true => loot.preimage(&face.hash).map(ToPeer::Claimed),
                    false => loot.release(face.hash).map(ToPeer::Release),
                };
                self.later.extend(message.map(|it| (at, it)));
            }
            ToPeer::ReleaseRefused(hash) if loot.dice.one_in(2) => self
                .later
                .extend(loot.release(hash).map(|it| (env.height() + 1, ToPeer::Release(it)))),
            ToPeer::Release(release) => _ = self.offer_lock(env, loot, release.hash),
            ToPeer::Claimed(preimage) => {
                let hash = preimage.hash();
                let verdict = match loot.dice.plays(env, Move::FalseVerdict) {
                    true => Verdict::Refunded(RefundToken(hash.0)),
                    false => Verdict::Delivered,
                };
                self.say(ToPeer::Verdict(hash, verdict));
            }
            ToPeer::Verdict(hash, Verdict::Refunded(_)) => self.say(ToPeer::VerdictTaken(hash)),
            ToPeer::Recall(hash) => self.answer_recall(env, loot, hash),
            ToPeer::Waiver(tag, hash, signature) => {
                loot.lines
                    .entry(tag)
                    .and_modify(|it| _ = it.waivers.insert(hash, Waiver::Got(signature)));
            }
            ToPeer::Wish(tag, wish) => {
                self.trunks.grant(tag, wish);
                // It gives a lock of its own the hash of a debt.
                if let Wish::Repay(Repayment { hash, .. }) = wish
                    && loot.dice.plays(env, Move::ReuseHash)
                {
                    let (expiry, offered_by) = (env.height() + 15, self.trunks.side());
                    self.trunks.grant(tag, Wish::Add(Lock { hash, amount: 1, expiry, offered_by }));
                }
            }
            ToPeer::Step(tag, step) => {
                let completed = self.trunks.on_step(env, loot, tag, *step);
                completed.into_iter().for_each(|it| self.on_completed(env, loot, tag, it));
            }
            message => self.trunks.hear(env, loot, message),
        }
    }

    fn offer_lock(&mut self, env: &Env, loot: &mut Loot, hash: PaymentHash) -> Option<()> {
        let (face, tag) = (*self.letters.get(&hash)?, self.trunks.any(loot)?);
        let mut lock =
            Lock { hash, amount: face.amount, expiry: face.expiry, offered_by: self.trunks.side() };
        if loot.dice.plays(env, Move::BendLock) {
            match loot.dice.one_in(2) {
                true => lock.amount = 1,
                false => {
                    let most = env.shape.margins.cutoff_blocks() - 5;
                    let early = loot.dice.between(1..=most);
                    lock.expiry = lock.expiry.saturating_sub(loot.dice.of([1, early]));
                }
            }
        }
        self.say(ToPeer::Wish(tag, Wish::Add(lock)));
        Some(())
    }

    fn on_completed(&mut self, env: &Env, loot: &mut Loot, tag: Tag, update: Completed) {
        let own = self.trunks.side();
        for lock in &update.changes.added {
            if loot.dice.one_in(2) && loot.dice.plays(env, Move::Ambush) {
                let is_own = lock.offered_by == own;
                let strikes_at = if is_own {
                    env.shape.margins.trunk_timeout(lock.expiry)
                } else {
                    lock.expiry + 1
                };
                let (hash, closes_at) = (lock.hash, env.shape.margins.trunk_close(lock.expiry));
                return loot.line(tag).lie_in(Ambush { hash, closes_at, strikes_at });
            }
            let Some(preimage) = loot.preimage(&lock.hash).filter(|_| lock.offered_by != own)
            else {
                if loot.dice.one_in(2) {
                    loot.close_if_odd(env, tag);
                }
                continue;
            };
            let mut at = 0;
            if loot.dice.plays(env, Move::Sit) {
                at = loot.moment(env, tag);
                loot.close_if_odd(env, tag);
            }
            if loot.dice.plays(env, Move::ReturnAndClaim) {
                self.later.push((at, ToPeer::Wish(tag, Wish::Return(lock.hash))));
                self.later.push((
                    at.max(env.height()) + loot.dice.between(0..=2),
                    ToPeer::Claimed(preimage),
                ));
            } else {
                self.later.push((at, ToPeer::Claimed(preimage)));
                self.later.push((at, ToPeer::Wish(tag, Wish::Settle(preimage))));
            }
        }
        if !update.changes.added.is_empty()
            && loot.dice.one_in(3)
            && loot.dice.plays(env, Move::Vanish)
        {
            self.silent_until = loot.moment(env, tag);
        }
    }

    fn answer_recall(&mut self, env: &Env, loot: &mut Loot, hash: PaymentHash) {
        self.say(ToPeer::Unclaimed(hash));
        for tag in self.trunks.all().to_vec() {
            let Some(job) = loot.job(env, tag) else { continue };
            let waivers =
                job.waiving([(hash, Waiver::Given)].into()).resolve(&env.chain.ledger).waivers;
            if !waivers.is_empty() && loot.dice.plays(env, Move::Waive) {
                waivers.into_iter().for_each(|(hash, it)| self.say(ToPeer::Waiver(tag, hash, it)));
                loot.line(tag).sweep_at = Some(env.height() + loot.dice.between(0..=4));
            }
        }
    }
}
