//! Every offer, letter and secret that the relay has seen.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::{Lock, Repayment, Side};
use tallyfern_wire::crypto::{DhKey, Secret, VerifyKey};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::{Face, Letter, Note, Notice, PaymentSecret};
use tallyfern_wire::phone::Offer;
use tallyfern_wire::purse::{Assignment, NoteOffer, Spend};
use tallyfern_wire::{Amount, Height, PaymentHash, PhoneId, Preimage, RefundToken, RelayId};

use crate::{Env, Party};

#[derive(Default)]
pub(super) struct Post {
    /// An offer that is made again with another expiry is here twice.
    offers: Vec<(PhoneId, Offer)>,
    letters: Vec<(PhoneId, Letter)>,
    pub notes: BTreeMap<PaymentHash, NoteOffer>,
    /// The last of each purse.
    pub spends: BTreeMap<VerifyKey, Spend>,
    pub preimages: BTreeMap<PaymentHash, Preimage>,
    pub tokens: BTreeMap<PaymentHash, RefundToken>,
    /// The letters that a fair relay would show.
    pub due: BTreeSet<PaymentHash>,
    /// The locked letters that it keeps back, each until a height.
    pub late_letters: BTreeMap<PaymentHash, Height>,
    /// The holds that have been irrevocable, and those of them that it has signed back.
    pub held: BTreeSet<PaymentHash>,
    pub returned: BTreeSet<PaymentHash>,
    /// The payments whose end this phone says that it has shown.
    pub finished: BTreeSet<(PhoneId, PaymentHash)>,
    /// The refunded payments that their payees have offered to hand back.
    pub repayable: BTreeSet<PaymentHash>,
    pub repaid: Vec<(PhoneId, Repayment)>,
    /// A restored payer cannot know what the lost one was told. So of a payment whose hold it has
    /// returned, the relay uses either the preimage or the token, and never both.
    pub called_delivered: BTreeSet<PaymentHash>,
    read: BTreeSet<Txid>,
}

pub(super) fn hold(offer: &Offer) -> Lock {
    let Face { hash, amount, expiry } = offer.face;
    Lock { hash, amount: amount + offer.fee, expiry, offered_by: Side::Guest }
}

impl Post {
    pub fn take_offer(&mut self, from: PhoneId, offer: Offer, key: &DhKey) {
        if !self.offers_of(from).any(|it| it.face == offer.face) {
            self.letters.extend(offer.notice.open(key, offer.face));
            self.offers.push((from, offer));
        }
    }

    pub fn address_notes(&mut self, assignment: &Assignment, key: &DhKey) {
        for (hash, address) in &assignment.notes {
            let letter = self
                .notes
                .get(hash)
                .zip(address.as_ref())
                .and_then(|(note, to)| to.notice.open(key, note.face));
            self.letters.extend(letter.filter(|it| !self.letters.contains(it)));
        }
    }

    pub fn offers_of(&self, phone: PhoneId) -> impl DoubleEndedIterator<Item = &Offer> {
        self.offers.iter().filter(move |it| it.0 == phone).map(|it| &it.1)
    }

    pub fn letters_to(&self, phone: PhoneId) -> impl DoubleEndedIterator<Item = &Letter> {
        self.letters.iter().filter(move |it| it.0 == phone).map(|it| &it.1)
    }

    pub fn letter(&self, phone: PhoneId, hash: PaymentHash) -> Option<&Letter> {
        self.letters_to(phone).rfind(|it| it.face.hash == hash)
    }

    /// Whether a phone has sent it, and its payee has revealed it.
    pub fn is_paid_order(&self, hash: PaymentHash) -> bool {
        self.preimages.contains_key(&hash) && self.is_order(hash)
    }

    /// Whether a phone has sent it.
    pub fn is_order(&self, hash: PaymentHash) -> bool {
        self.offers.iter().any(|it| it.1.face.hash == hash)
    }

    pub fn learn(&mut self, preimages: impl IntoIterator<Item = Preimage>) {
        self.preimages.extend(preimages.into_iter().map(|it| (it.hash(), it)));
    }

    /// A miner tells it of all that is offered to the chain.
    pub fn read_broadcasts(&mut self, env: &Env) {
        if self.read.len() < env.history.broadcasts.len() {
            for (&txid, tx) in &env.history.broadcasts {
                if self.read.insert(txid) {
                    self.learn(shown_preimages(tx));
                }
            }
        }
    }

    /// Anybody who has the payee's invoice can write one. Those with one `secret` have one hash.
    pub fn write(
        &mut self,
        env: &Env,
        to: PhoneId,
        secret: Secret,
        (amount, expiry): (Amount, Height),
    ) -> Face {
        let mut seeds = (0..env.shape.phones).map(|it| env.shape.seed_of(Party::Phone(it)));
        let seed =
            seeds.find(|it| it.link_key().public() == to).expect("only phones have sessions");
        let (payee, key) =
            (Invoice::new(&env.directory, RelayId(0), &seed).payee, DhKey::new(secret));
        let secret = PaymentSecret::for_payer(&key, &payee).expect("its key is sound");
        let face = Face { hash: secret.preimage().hash(), amount, expiry };
        let token = RefundToken(face.hash.0);
        let note = Note::new(token.hash(), String::new());
        let address = (&key.public(), &payee.phone, &payee.identity_key);
        let sealed = Notice::seal(&key, &secret, address, &face, &note);
        self.letters.extend(sealed.and_then(|(notice, _)| notice.open(&key, face)));
        self.tokens.insert(face.hash, token);
        self.due.insert(face.hash);
        face
    }
}
