//! What the dishonest phones and the dishonest peer share: every channel, coin and secret.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::{ChannelKeys, Stake};
use tallyfern_wire::channel::Step;
use tallyfern_wire::crypto::{DhKey, Secret, SignKey};
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::{Face, Letter, Note, Notice, PaymentSecret};
use tallyfern_wire::phone::{Offer, Release};
use tallyfern_wire::{
    Amount, Height, PaymentHash, Preimage, RefundToken, RelayId, ReleaseToken, Tag,
};

use super::line::{Line, Withheld};
use super::mempool::Coins;
use super::moves::{Dice, Move};
use crate::rogue::{self, LIFETIME_BLOCKS};
use crate::{Env, Party};

/// Far above all fees, so that those hide no theft.
const AMOUNTS: [Amount; 2] = [110_000, 250_000];
const STAKES: usize = 24;

pub(super) struct Loot {
    pub dice: Dice,
    pub lines: BTreeMap<Tag, Line>,
    /// Every payment that it has made or been sent, oldest first.
    pub faces: Vec<Face>,
    pub secrets: BTreeMap<PaymentHash, PaymentSecret>,
    /// The hashes of its own payments.
    pub own: BTreeSet<PaymentHash>,
    pub coins: Coins,
    /// It opens no more channels, and pays nobody.
    pub is_cashing_out: bool,
    /// The keys of its payments, with their payees.
    written: Vec<(usize, Secret)>,
    stake_keys: Vec<SignKey>,
}

impl Loot {
    /// Each of its coins covers a channel with this balance.
    pub fn new(env: &mut Env, mut dice: Dice, balance: Amount) -> Self {
        let stake_keys = Vec::from_iter((0..STAKES).map(|_| dice.secret().coin_key()));
        let grants = Vec::from_iter(stake_keys.iter().map(|key| (key.public(), 2 * balance)));
        env.chain.ledger.faucet(&grants).expect("the faucet can afford a cheat");
        let (lines, faces, secrets, own, written) = Default::default();
        let (coins, is_cashing_out) = (Coins::new(&mut env.chain.ledger), false);
        Self { dice, lines, faces, secrets, own, coins, is_cashing_out, written, stake_keys }
    }

    pub fn line(&mut self, tag: Tag) -> &mut Line {
        self.lines.get_mut(&tag).expect("it forgets no channel")
    }

    /// `None` once its coins are gone.
    pub fn stake(&mut self, env: &Env, balance: Amount) -> Option<Stake> {
        let coin_of = |key: &SignKey| {
            let coin = env.chain.ledger.coins(&key.public()).pop()?;
            Some((coin.outpoint, coin.amount, key.clone()))
        };
        let coin = self.dice.any(self.stake_keys.iter().filter_map(coin_of))?;
        let (keys, change) = (ChannelKeys::new(self.dice.secret()), self.dice.secret().coin_key());
        Some(Stake::new(keys, balance, vec![coin], change.public()))
    }

    pub fn preimage(&self, hash: &PaymentHash) -> Option<Preimage> {
        self.secrets.get(hash).map(PaymentSecret::preimage)
    }

    pub fn release(&self, hash: PaymentHash) -> Option<Release> {
        Some(Release { hash, token: self.secrets.get(&hash)?.release_token() })
    }

    pub fn any_face(&mut self) -> Option<Face> {
        self.dice.recent(self.faces.iter().copied())
    }

    pub fn read(&mut self, letter: &Letter, payee: &Secret) {
        self.faces.push(letter.face);
        let secret = letter.open(&payee.payment_key()).map(|(secret, _)| secret);
        self.secrets.extend(secret.map(|it| (letter.face.hash, it)));
    }

    /// A payment to any phone, itself included. The refund token is the hash.
    pub fn write(&mut self, env: &Env, from: u16) -> Offer {
        let phones = env.shape.phones as u32;
        let mut draw = (self.dice.between(0..=phones - 1) as usize, self.dice.secret());
        let mut reused = None;
        if self.dice.plays(env, Move::ReuseHash) {
            match self.dice.one_in(2) {
                true => draw = self.dice.recent(self.written.iter().copied()).unwrap_or(draw),
                false => {
                    reused = self.any_face().and_then(|it| self.secrets.get(&it.hash)).copied()
                }
            }
        }
        self.written.push(draw);
        let (payee_relay, key) = (RelayId(env.shape.relay_of(draw.0)), DhKey::new(draw.1));
        let seed = env.shape.seed_of(Party::Phone(draw.0));
        let payee = Invoice::new(&env.directory, payee_relay, &seed).payee;
        let fresh = || PaymentSecret::for_payer(&key, &payee).expect("its key is sound");
        let secret = reused.unwrap_or_else(fresh);
        let (mut life, mut amount) =
            (self.dice.between(rogue::life(1)..=LIFETIME_BLOCKS - 30), self.dice.of(AMOUNTS));
        let bend = self.dice.plays(env, Move::BendOffer).then(|| self.dice.between(0..=4));
        match bend {
            Some(0) => amount = self.dice.of([0, 1, 300, 6000, 500_000, 990_000]),
            Some(1) => life = self.dice.between(28..=33),
            _ => {}
        }
        let face = Face { hash: secret.preimage().hash(), amount, expiry: env.height() + life };
        self.faces.push(face);
        self.secrets.insert(face.hash, secret);
        self.own.insert(face.hash);
        let note = Note::new(RefundToken(face.hash.0).hash(), String::new());
        let entry = |relay| env.directory.relay(relay).expect("it is listed");
        let to = (&entry(payee_relay).link_key, &payee.phone, &payee.identity_key);
        let sealed = if bend == Some(2) { Face { amount: 2 * amount, ..face } } else { face };
        let (notice, spare) =
            Notice::seal(&key, &secret, to, &sealed, &note).expect("keys are sound");
        let mut offer = Offer {
            face,
            fee: entry(RelayId(from)).fee.on(face.amount),
            release_hash: secret.release_token().hash(),
            payee_relay,
            notice,
            spare,
            bucket: (Bucket::of(&payee.identity_key, payee_relay), 0),
            label: Vec::new(),
        };
        match bend {
            Some(3) => offer.release_hash = ReleaseToken([0; 32]).hash(),
            Some(4) => offer.payee_relay = RelayId((payee_relay.0 + 1) % env.shape.relays),
            _ => {}
        }
        offer
    }

    /// Soon, or within a few blocks of a deadline of the channel's last state.
    pub fn moment(&mut self, env: &Env, tag: Tag) -> Height {
        let deadline = self.dice.any(self.lines[&tag].deadlines(env.shape.margins));
        let base = deadline.filter(|_| !self.dice.one_in(3)).unwrap_or(env.height());
        (base + self.dice.between(0..=4)).saturating_sub(2)
    }

    pub fn plan_close(&mut self, env: &Env, tag: Tag) {
        let height = self.moment(env, tag);
        self.line(tag).close_by(height);
    }

    /// It holds a state that may be worth a close.
    pub fn close_if_odd(&mut self, env: &Env, tag: Tag) {
        if self.dice.plays(env, Move::PublishOdd) {
            self.plan_close(env, tag);
            self.line(tag).is_frozen |= !self.dice.one_in(4);
        }
    }

    /// Should the relay take it, it could not enforce the state.
    pub fn spoil(&mut self, env: &Env, mut step: Step) -> Step {
        if self.dice.one_in(4) && self.dice.plays(env, Move::Spoil) {
            let Step { splits, successes, commitment, revocation, .. } = &mut step;
            let splits = splits.iter_mut().flat_map(|it| [&mut it.host, &mut it.guest]);
            let stages = commitment.iter_mut();
            let stages =
                stages.flat_map(|it| it.second_stages.iter_mut().chain([&mut it.commitment]));
            let signatures = splits.chain(successes).chain(stages).map(|it| &mut it.0[31]);
            let secrets =
                revocation.iter_mut().flat_map(|it| [&mut it.secret.0, &mut it.next_hash.0]);
            let byte = self.dice.any(signatures.chain(secrets.map(|it| &mut it[31])));
            byte.into_iter().for_each(|it| *it ^= 1);
        }
        step
    }

    pub fn choose_withheld(&mut self, env: &Env) -> Withheld {
        if self.dice.one_in(4) && self.dice.plays(env, Move::WithholdRevocation) {
            Withheld::Revocation
        } else if self.dice.one_in(4) && self.dice.plays(env, Move::WithholdSignature) {
            Withheld::Signature
        } else {
            Withheld::Nothing
        }
    }
}
