//! A buyer with a modified app, who knows every secret of his notes (R30).

mod namesakes;

use tallyfern_channel::Channel;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{AcceptError, Event};
use tallyfern_wire::crypto::{Secret, SignKey};
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::{Offer, Rejection, ToPhone, ToRelay};
use tallyfern_wire::purse::{
    Assigned, Assignment, NoteAddress, NoteOffer, NoteSecret, NoteTerms, PurseName, SaleWords,
    SealedTender, Tender, TenderError, TenderedNote,
};
use tallyfern_wire::{Amount, RelayId, ReleaseToken};

use crate::handset::Handset;
use crate::scene::*;

const NOTE: NoteSecret = NoteSecret([7; 16]);
const WORTH: Amount = 3000;
/// At the third relay.
const RIVAL: usize = 2;

/// He has one note, at the first relay. The trader is at the second.
struct Buyer {
    world: World,
    phone: Handset,
    channel: Channel,
    key: SignKey,
    offer: NoteOffer,
}

fn wallet_at(world: &mut World, number: usize, relay: u16) -> (Handset, Channel) {
    let mut phone = Handset::new(world, number, relay);
    let channel = phone.open(world, 10_000, 0).unwrap();
    phone.connect(world, Some(&channel));
    (phone, channel)
}

impl Buyer {
    fn new(is_bound: bool) -> Self {
        let mut world = World::new(Shape { phones: 3, ..shape(3) });
        world.open_till(PAYEE, WORTH);
        let ((phone, channel), key) = (wallet_at(&mut world, 0, 0), SignKey::new(Secret([8; 32])));
        let offer = NoteOffer {
            face: Face { hash: NOTE.hash(), amount: WORTH, expiry: world.height() + FAR },
            fee: world.env.directory.relays[0].fee.on(WORTH),
            release_hash: NOTE.payment_secret().release_token().hash(),
            terms: NoteTerms { purse: key.public(), binding: None },
            label: Vec::new(),
        };
        let mut buyer = Self { world, phone, channel, key, offer };
        buyer.offer.terms.binding =
            is_bound.then(|| buyer.address(PAYEE, buyer.offer.face).binding());
        buyer
    }

    fn address(&self, payee: usize, face: Face) -> NoteAddress {
        let payee = self.world.wallet(payee).invoice().payee;
        let relay = self.world.env.directory.relay(payee.relay).unwrap();
        NOTE.address(&face, (&payee, &relay.link_key), &SaleWords::default()).unwrap()
    }

    fn lock(&mut self) {
        self.phone.connect(&mut self.world, Some(&self.channel));
        self.phone.say(&mut self.world, ToRelay::OfferNote(self.offer.clone().into()));
        self.phone.update(&mut self.world, &mut self.channel);
        self.phone.expect(&mut self.world, |it| matches!(it, ToPhone::Saved(_)));
    }

    /// `None` if the relay gives no backing.
    fn code(&mut self) -> Option<SealedTender> {
        let Self { world, phone, key, offer: NoteOffer { face, terms, .. }, .. } = self;
        phone.say(world, ToRelay::AskBacking(vec![face.hash]));
        let ToPhone::Backing(backing) =
            phone.hear(world, 3000, |it| matches!(it, ToPhone::Backing(_)))?
        else {
            unreachable!()
        };
        let purse = PurseName { relay: RelayId(0), key: key.public(), expiry: face.expiry };
        let (payee, row) = (
            world.wallet(PAYEE).invoice().payee,
            backing.nodes(&[NOTE.leaf(WORTH, terms.binding)]),
        );
        let notes = vec![TenderedNote { place: 0, secret: NOTE, amount: WORTH }];
        let (from, to) = ((&*key, purse, terms.binding.is_some()), (&payee, SaleWords::default()));
        Tender::sign(from, (*backing, &row), notes, to, &world.env.directory)
            .unwrap()
            .0
            .seal(&payee)
    }

    fn buy(is_bound: bool) -> Self {
        let mut buyer = Self::new(is_bound);
        buyer.lock();
        let code = buyer.code().unwrap();
        assert_eq!(buyer.world.accept_notes(PAYEE, &code).unwrap().is_confirmed, is_bound);
        buyer
    }

    fn assign(&mut self, key: &SignKey, address: Option<NoteAddress>) -> Assigned {
        let assignment = Assignment::sign(key, RelayId(0), vec![(NOTE.hash(), address)]);
        self.phone.say(&mut self.world, ToRelay::Assign(assignment.into()));
        let answer = self.phone.expect(&mut self.world, |it| matches!(it, ToPhone::Assigned(_)));
        let ToPhone::Assigned(answer) = answer else { unreachable!() };
        *answer
    }

    /// Offers 1 under the note's hash, from another wallet. Tells whether its relay takes that.
    fn reuse_hash(&mut self, relay: u16, payee: usize) -> bool {
        let face = Face { amount: 1, ..self.offer.face };
        let NoteAddress { notice, spare, .. } = self.address(payee, face);
        let (world, release_hash) = (&mut self.world, self.offer.release_hash);
        let (mut phone, mut channel) = wallet_at(world, 1 + usize::from(relay), relay);
        let offer = Offer {
            face,
            notice,
            spare,
            release_hash,
            ..phone.offer(world, payee, 1, face.expiry)
        };
        phone.say(world, ToRelay::Offer(offer.into()));
        let refusal = ToPhone::Rejected(face.hash, Rejection::Duplicate);
        let is_taken = phone.hear(world, 1000, |it| *it == refusal).is_none();
        is_taken.then(|| phone.update(world, &mut channel));
        world.run_for(1000);
        is_taken
    }

    fn trader_collects(&mut self) -> Amount {
        self.world.wake(PAYEE);
        wait(&mut self.world, |world| world.wallet(PAYEE).is_synced());
        self.world.wallet(PAYEE).balance().spendable - START
    }
}

#[test]
fn a_bound_note_pays_its_payee_whatever_assignment_comes_first() {
    let mut buyer = Buyer::buy(true);
    let (key, face) = (buyer.key.clone(), buyer.offer.face);
    let others = [
        None,
        Some(buyer.address(RIVAL, face)),
        Some(NoteAddress { relay: RelayId(2), ..buyer.address(PAYEE, face) }),
        Some(buyer.address(PAYEE, Face { amount: 1, ..face })),
    ];
    for address in others {
        assert_eq!(buyer.assign(&key, address).lost, [face.hash]);
    }
    buyer.phone.say(&mut buyer.world, ToRelay::CallOff(face.hash));
    assert_eq!(buyer.trader_collects(), WORTH);
}

#[test]
fn a_bound_note_that_was_declined_for_a_paid_order_still_pays_for_another_sale() {
    use tallyfern_wire::sale::{Bill, Details, Moment, Slip};

    let mut buyer = Buyer::new(true);
    buyer.lock();
    let code = buyer.code().unwrap();
    let expiry = tallyfern_wallet::Expiry::After(life(970));
    buyer.world.pay_order((PAYER, PAYEE), (17, WORTH), WORTH, expiry).unwrap();
    visit(&mut buyer.world, PAYER);
    assert_eq!(buyer.trader_collects(), WORTH);

    let key = buyer.world.env.shape.seed_of(Party::Phone(PAYEE)).payment_key();
    let bill = Some(Bill::new(&key, "17".parse().unwrap(), WORTH, None));
    let slip = Slip::new(Moment::default(), Details { bill, ..Details::default() });
    let rider = NOTE.rider(&SaleWords { memo: String::new(), slip });
    let address = NoteAddress { rider, ..buyer.address(PAYEE, buyer.offer.face) };
    assert_eq!(buyer.assign(&buyer.key.clone(), Some(address)).lost, []);
    buyer.world.run_for(5000);
    assert_eq!(buyer.trader_collects(), WORTH, "the order is paid once");

    assert!(buyer.world.accept_notes(PAYEE, &code).unwrap().is_confirmed);
    assert_eq!(buyer.trader_collects(), 2 * WORTH);
}

#[test]
fn a_bound_notes_hash_cannot_be_used_at_its_payees_relay() {
    let mut buyer = Buyer::buy(true);
    buyer.world.kill_relay(1);
    buyer.world.start_relay(1);
    pass_blocks(&mut buyer.world, 3);
    assert!(!buyer.reuse_hash(1, RIVAL) && buyer.reuse_hash(2, PAYEE));
    assert_eq!(buyer.trader_collects(), WORTH);

    let mut early = Buyer::new(true);
    assert!(early.reuse_hash(1, RIVAL));
    early.lock();
    assert_eq!(early.code(), None);
}

#[test]
fn a_trader_is_told_of_an_open_note_whose_notice_is_refused() {
    let mut buyer = Buyer::buy(false);
    crate::tickets::spoil_notices(&mut buyer.world);
    assert_eq!(buyer.trader_collects(), 0);
    assert!(shows(
        &buyer.world,
        PAYEE,
        |it| matches!(it, Event::Delayed(text) if text.contains("notes"))
    ));
    let is_ended = |it: &ToPhone| matches!(it, ToPhone::Outcome(_));
    buyer.phone.connect(&mut buyer.world, Some(&buyer.channel));
    assert_eq!(buyer.phone.hear(&mut buyer.world, 1000, is_ended), None, "it stays locked");
    pass_blocks(&mut buyer.world, 160);
    buyer.world.sleep(PAYEE);
    visit(&mut buyer.world, PAYEE);
    assert!(shows(&buyer.world, PAYEE, |it| matches!(it, Event::Missed { amount: WORTH, .. })));
}

#[test]
fn a_third_relay_takes_nothing_with_a_notes_secrets() {
    use tallyfern_wire::peer::ToPeer;
    use tallyfern_wire::phone::Release;

    let mut buyer = Buyer::buy(true);
    let (key, own, secret) =
        (buyer.key.clone(), buyer.address(PAYEE, buyer.offer.face), NOTE.payment_secret());
    let release = ToPeer::Release(Release { hash: NOTE.hash(), token: secret.release_token() });
    let frame = tallyfern_wire::codec::encode(&(release, ToPeer::Claimed(secret.preimage())));
    for _ in 0..2 {
        let link = buyer.world.env.connection(Party::Replica(2, 0), RELAY).unwrap();
        buyer.world.env.inject(link, frame.clone());
        buyer.world.run_for(500);
        assert_eq!(buyer.assign(&key, Some(own.clone())).lost, []);
    }
    assert_eq!(buyer.trader_collects(), WORTH);
}

/// Going silent is all that either relay need do for the buyer.
#[test]
fn known_limit_a_bound_note_is_missed_if_either_relay_withholds_it() {
    for relay in [0, 1] {
        let Buyer { mut world, .. } = Buyer::buy(true);
        world.kill_relay(relay);
        world.wake(PAYEE);
        pass_blocks(&mut world, 160);
        world.sleep(PAYEE);
        world.start_relay(relay);
        pass_blocks(&mut world, 10);
        visit(&mut world, PAYEE);
        assert!(shows(&world, PAYEE, |it| matches!(it, Event::Missed { amount: WORTH, .. })));
        assert_eq!(world.wallet(PAYEE).balance().spendable, START);
    }
}

#[test]
fn an_open_note_that_is_handed_back_after_its_sale_leaves_a_proof() {
    let mut buyer = Buyer::buy(false);
    assert_eq!(buyer.assign(&SignKey::new(Secret([9; 32])), None).lost, [NOTE.hash()]);
    assert_eq!(buyer.assign(&buyer.key.clone(), None).lost, []);
    assert_eq!((buyer.code(), buyer.trader_collects()), (None, 0));
    assert_eq!(buyer.world.wallet(PAYEE).lost_notes()[0].proof.purse(), buyer.key.public());
}

#[test]
fn a_note_that_could_not_be_collected_buys_nothing() {
    let mut unsigned = Buyer::new(false);
    unsigned.phone.say(&mut unsigned.world, ToRelay::OfferNote(unsigned.offer.clone().into()));
    unsigned.world.run_for(500);
    assert_eq!(unsigned.code(), None);

    let mut buyer = Buyer::new(false);
    buyer.offer.release_hash = ReleaseToken([1; 32]).hash();
    buyer.lock();
    let code = buyer.code().unwrap();
    assert_eq!(
        buyer.world.accept_notes(PAYEE, &code),
        Err(AcceptError::Notes(TenderError::Unfunded))
    );
}
