//! The letters that one session has been shown, until each is claimed, declined or withdrawn.

mod sales;

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::{Violation, require};
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::limits::MAX_ANNOUNCED_LETTERS;
use tallyfern_wire::payment::{Face, Letter, Note, PaymentSecret};
use tallyfern_wire::phone::{Extent, Goods, Release, ToRelay};
use tallyfern_wire::sale::Bill;
use tallyfern_wire::{PaymentHash, Preimage, RefundHash};

use crate::invariants::{Broken, holds};
use crate::parts::payee::IncomingPayments;
use crate::parts::payee::contests::{Bid, BidsByOrder, Headway, Ruling, Unshown};
use crate::records::accepted::Accepted;
use crate::records::incoming::{counted_bill, sale_hash};

const MAX_LETTERS: usize = 2 * MAX_ANNOUNCED_LETTERS;

pub(crate) struct OpenLetter {
    pub face: Face,
    pub(super) secret: PaymentSecret,
    pub(super) note: Note,
    /// Only a rider says that it is for an order.
    has_loose_bill: bool,
}

impl OpenLetter {
    pub fn new(letter: &Letter, key: &DhKey) -> Option<Self> {
        let (secret, note) = letter.open(key)?;
        let has_loose_bill = note.slip.bill().is_some() && letter.has_rider(key);
        Some(Self { face: letter.face, secret, note, has_loose_bill })
    }

    /// A bound note's letter can lack the words of its code, or have others.
    pub fn take_words_of(&mut self, accepted: &Accepted) {
        (self.note.memo, self.note.slip) = (accepted.memo.clone(), accepted.slip.clone());
    }

    pub fn refund_hash(&self) -> RefundHash {
        self.note.refund_hash
    }

    fn is_note(&self) -> bool {
        self.note.slip.details().part_of.is_some()
    }

    fn sale(&self) -> PaymentHash {
        sale_hash(self.face, &self.note.slip)
    }

    fn bill(&self) -> Option<&Bill> {
        counted_bill(self.face, &self.note.slip)
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    payment_key: Option<DhKey>,
    letters: BTreeMap<PaymentHash, OpenLetter>,
    unreleased: Vec<PaymentHash>,
    /// Other payments for their orders are under way. They are neither released nor claimed.
    waiting: BTreeSet<PaymentHash>,
    /// Those of them that are [`Ruling::Incomplete`].
    incomplete: BTreeSet<PaymentHash>,
    /// The relay has seen these payments' locks time out on chain, and the phone has yet to.
    /// A letter that does not open is `None`.
    early: BTreeMap<PaymentHash, Option<OpenLetter>>,
    /// Those of this turn, for `Wallet::decline_repeats`.
    new: Vec<PaymentHash>,
    has_declined: bool,
    /// As what the relay has last been told of each.
    named: BTreeMap<PaymentHash, (Extent, Goods)>,
    /// The relay has letters that it has yet to show.
    has_more: bool,
    /// It shows those in the places of notes that the phone keeps waiting.
    makes_way: bool,
    /// The diary has no room for another payment.
    is_shut: bool,
}

impl Inbox {
    /// Whether no letter is left that could be collected.
    pub fn is_empty(&self) -> bool {
        self.letters.len() == self.incomplete.len()
            || (self.is_shut && self.letters.len() == self.unreleased.len())
    }

    pub fn shut(&mut self, is_shut: bool) {
        self.is_shut = is_shut;
    }

    pub fn face(&self, hash: &PaymentHash) -> Option<Face> {
        self.letters.get(hash).map(|letter| letter.face)
    }

    /// Only for a payment whose money this wallet has already.
    pub fn preimage(&self, hash: &PaymentHash) -> Option<Preimage> {
        let letter = self.letters.get(hash).or_else(|| self.early.get(hash)?.as_ref());
        letter.map(|it| it.secret.preimage())
    }

    /// `None` for a letter that must not be claimed now.
    pub fn claimable_face(&self, hash: &PaymentHash) -> Option<Face> {
        self.face(hash).filter(|_| !self.waiting.contains(hash))
    }

    pub fn has_bids(&self) -> bool {
        self.letters.values().any(|letter| letter.bill().is_some())
    }

    /// The letters that are for orders. `locked` are in claim locks.
    pub fn bids(&self, locked: &BTreeSet<PaymentHash>) -> BidsByOrder {
        let (unreleased, mut bids) = (BTreeSet::from_iter(&self.unreleased), BidsByOrder::new());
        for (hash, letter) in &self.letters {
            let Some(bill) = letter.bill() else { continue };
            let headway = match (locked.contains(hash), unreleased.contains(hash)) {
                (true, _) => Headway::Locked,
                (false, false) => Headway::Released,
                (false, true) => Headway::Shown,
            };
            let bid =
                Bid { face: letter.face, sale: sale_hash(letter.face, &letter.note.slip), headway };
            bids.entry(bill.identity()).or_insert_with(|| (bill.clone(), Vec::new())).1.push(bid);
        }
        bids
    }

    #[must_use]
    pub fn follow(&mut self, hash: PaymentHash, ruling: Ruling) -> Option<ToRelay> {
        self.incomplete.remove(&hash);
        match ruling {
            Ruling::Take => self.waiting.remove(&hash),
            Ruling::Wait => self.waiting.insert(hash),
            Ruling::Incomplete => self.waiting.insert(hash) | self.incomplete.insert(hash),
            // R30: it must stay held, as its payer could still buy something else with its code.
            Ruling::Decline if self.letters.get(&hash)?.has_loose_bill => {
                return self.decline(hash);
            }
            Ruling::Decline => return self.decline(hash).and(Some(ToRelay::DeclinePaid(hash))),
        };
        None
    }

    pub fn faces(&self) -> impl ExactSizeIterator<Item = Face> {
        self.letters.values().map(|letter| letter.face)
    }

    /// Whether a lock may be for a letter that the relay has yet to show.
    pub fn may_follow(&self, hash: &PaymentHash) -> bool {
        !self.has_declined && !self.letters.contains_key(hash)
    }

    pub fn has_more(&self) -> bool {
        self.has_more
    }

    pub fn expect_more(&mut self, has_more: bool) {
        self.has_more = has_more;
    }

    pub fn expect_way(&mut self, makes_way: bool) {
        self.makes_way = makes_way;
    }

    pub fn unshown(&self) -> Unshown {
        match (self.has_more, self.makes_way) {
            (false, _) => Unshown::None,
            (true, true) => Unshown::Coming,
            (true, false) => Unshown::Hidden,
        }
    }

    pub fn open(&mut self, letter: &Letter, seed: &Secret) -> Option<OpenLetter> {
        OpenLetter::new(letter, self.payment_key.get_or_insert_with(|| seed.payment_key()))
    }

    pub fn require_room(&self) -> Result<(), Violation> {
        require(self.letters.len() + self.early.len() < MAX_LETTERS, "too many letters at once")
    }

    /// Gives the refusal of a letter that does not open.
    #[must_use]
    pub fn take(&mut self, letter: &Letter, seed: &Secret) -> Option<ToRelay> {
        self.new.push(letter.face.hash);
        let opened = self.open(letter, seed);
        self.keep(letter.face.hash, opened)
    }

    /// It waits until its payment has ended in an earlier channel.
    pub fn take_early(&mut self, letter: &Letter, seed: &Secret) {
        self.new.push(letter.face.hash);
        let opened = self.open(letter, seed);
        self.early.insert(letter.face.hash, opened);
    }

    /// A late page or backup can tell of an earlier claim of a letter that has come already.
    pub fn set_aside_claimed(&mut self, incoming: &IncomingPayments) {
        for hash in incoming.select(|got| self.letters.contains_key(&got.face.hash)) {
            let letter = self.claim(&hash);
            self.early.insert(hash, letter);
        }
    }

    fn keep(&mut self, hash: PaymentHash, opened: Option<OpenLetter>) -> Option<ToRelay> {
        let Some(opened) = opened else { return Some(self.refusal(hash)) };
        let is_for_order = opened.bill().is_some();
        if self.letters.insert(hash, opened).is_none() {
            self.unreleased.push(hash);
            // Until it has a ruling.
            self.waiting.extend(is_for_order.then_some(hash));
        }
        None
    }

    fn refusal(&mut self, hash: PaymentHash) -> ToRelay {
        self.has_declined = true;
        ToRelay::Decline(hash)
    }

    pub fn take_new(&mut self) -> Vec<PaymentHash> {
        std::mem::take(&mut self.new)
    }

    /// The early letters whose payments have ended.
    pub fn freed(&self, incoming: &IncomingPayments) -> impl Iterator<Item = PaymentHash> {
        self.early.keys().copied().filter(|hash| incoming.get(hash).is_none())
    }

    /// Takes up the early letters whose payments have ended, and gives the refusals.
    #[must_use]
    pub fn sort(&mut self, incoming: &IncomingPayments) -> Vec<ToRelay> {
        self.new.clear();
        let freed: Vec<_> = self.early.extract_if(.., |it, _| incoming.get(it).is_none()).collect();
        freed.into_iter().filter_map(|(hash, letter)| self.keep(hash, letter)).collect()
    }

    pub fn has_unreleased(&self) -> bool {
        self.unreleased.iter().any(|hash| !self.waiting.contains(hash))
    }

    /// Those that must wait if only so many letters may be released and unclaimed at once.
    pub fn unreleased_beyond(&self, places: usize) -> impl Iterator<Item = PaymentHash> {
        let released = self.letters.len() - self.unreleased.len();
        let due = self.unreleased.iter().filter(|hash| !self.waiting.contains(hash));
        due.skip(places.saturating_sub(released)).copied()
    }

    /// Each letter is released once. A sale's notes follow each other, in the place of its last.
    #[must_use]
    pub fn release_all_but(&mut self, kept: &BTreeSet<PaymentHash>) -> Vec<ToRelay> {
        let due = self
            .unreleased
            .extract_if(.., |hash| !kept.contains(hash) && !self.waiting.contains(hash));
        let mut due = Vec::from_iter(due.filter_map(|hash| self.letters.get(&hash)));
        let places = BTreeMap::from_iter(due.iter().map(|it| it.sale()).zip(0..));
        due.sort_by_cached_key(|it| places[&it.sale()]);
        let release =
            |it: &OpenLetter| Release { hash: it.face.hash, token: it.secret.release_token() };
        due.into_iter().map(release).map(ToRelay::Release).collect()
    }

    /// No other lock can be paid by it after this.
    pub fn claim(&mut self, hash: &PaymentHash) -> Option<OpenLetter> {
        self.unreleased.retain(|it| it != hash);
        self.waiting.remove(hash);
        self.named.remove(hash);
        self.incomplete.remove(hash);
        self.letters.remove(hash)
    }

    /// Tells whether there was such a letter.
    pub fn withdraw(&mut self, hash: &PaymentHash) -> bool {
        self.claim(hash).is_some() | self.early.remove(hash).is_some()
    }

    #[must_use]
    pub fn decline(&mut self, hash: PaymentHash) -> Option<ToRelay> {
        self.withdraw(&hash).then(|| self.refusal(hash))
    }

    pub fn check(&self, incoming: &IncomingPayments) -> Result<(), Broken> {
        holds(self.letters.len() + self.early.len() <= MAX_LETTERS, "letters are bounded")?;
        let is_kept = |hash| self.letters.contains_key(hash);
        holds(
            self.unreleased.iter().all(is_kept),
            "only a letter that is kept awaits its release",
        )?;
        holds(self.waiting.iter().all(is_kept), "only a letter that is kept waits")?;
        holds(self.new.is_empty(), "each letter is sorted in the turn that brings it")?;
        let is_unclaimed = |hash| incoming.get(hash).is_none();
        holds(self.letters.keys().all(is_unclaimed), "no letter is of a payment that is open")
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::invoice::Payee;
    use tallyfern_wire::payment::Notice;
    use tallyfern_wire::{RefundToken, RelayId, codec};

    use super::*;

    const SEED: Secret = Secret([1; 32]);

    fn letter() -> Letter {
        let (phone, identity) = (SEED.link_key().public(), SEED.identity_key().public());
        let fields = ([0u8; 4], RelayId(0), phone, SEED.payment_key().public(), identity);
        let payee: Payee = codec::decode(&codec::encode(&fields)).unwrap();
        let (ephemeral, relay) = (DhKey::new(Secret([2; 32])), Secret([3; 32]).link_key());
        let secret = PaymentSecret::for_payer(&ephemeral, &payee).unwrap();
        let face = Face { hash: secret.preimage().hash(), amount: 500, expiry: 900 };
        let note = Note::new(RefundToken([4; 32]).hash(), String::new());
        let to = (&relay.public(), &payee.phone, &payee.identity_key);
        let (notice, _) = Notice::seal(&ephemeral, &secret, to, &face, &note).unwrap();
        notice.open(&relay, face).unwrap().1
    }

    #[test]
    fn a_letter_that_is_shown_and_withdrawn_over_and_over_is_released_once() {
        let (mut inbox, letter) = (Inbox::default(), letter());
        for _ in 0..3 {
            assert_eq!(inbox.take(&letter, &SEED), None);
            assert!(inbox.withdraw(&letter.face.hash));
        }
        assert!(!inbox.has_unreleased());
        assert_eq!(inbox.take(&letter, &SEED), None);
        assert_eq!(inbox.release_all_but(&BTreeSet::new()).len(), 1);
    }
}
