//! A buyer uses his note's hash again, from other wallets. The trader is paid all the same.

use tallyfern_sim::Party;
use tallyfern_wire::payment::{Face, Note, Notice};
use tallyfern_wire::phone::{Offer, Release, ToPhone, ToRelay};
use tallyfern_wire::purse::NoteAddress;
use tallyfern_wire::{Amount, RefundToken, ReleaseToken};

use super::{Buyer, NOTE, RIVAL, WORTH, wallet_at};
use crate::handset::Handset;
use crate::scene::*;

/// No payee's wallet knows it.
const TOKEN: ReleaseToken = ReleaseToken([3; 32]);

impl Buyer {
    fn pay_with_hash(&mut self, relay: u16, payee: usize, amount: Amount) {
        let face = Face { amount, ..self.offer.face };
        let NoteAddress { notice, .. } = self.address(payee, face);
        self.pay_again(relay, payee, face, notice);
    }

    fn pay_again(&mut self, relay: u16, payee: usize, face: Face, notice: Notice) {
        let world = &mut self.world;
        let (mut phone, mut channel) = wallet_at(world, 1 + usize::from(relay), relay);
        let offer = phone.offer(world, payee, face.amount, face.expiry);
        phone.pay(
            world,
            &mut channel,
            vec![Offer { face, notice, release_hash: TOKEN.hash(), ..offer }],
        );
        world.run_for(1000);
    }

    /// Pays an accomplice at his own relay from the trader's. Gives the accomplice.
    fn pay_the_other_way(&mut self) -> Handset {
        let (mut accomplice, channel) = {
            let mut phone = Handset::new(&mut self.world, 5, 0);
            let channel = phone.open(&mut self.world, 10_000, 10_000).unwrap();
            (phone, channel)
        };
        let (face, key) = (Face { amount: 1, ..self.offer.face }, accomplice.seed.link_key());
        let to =
            (&self.world.env.directory.relays[0].link_key, &key.public(), &outside_key("nobody"));
        let note = Note::new(RefundToken([1; 32]).hash(), String::new());
        let (notice, _) = Notice::seal(&key, &NOTE.payment_secret(), to, &face, &note).unwrap();
        self.pay_again(1, PAYER, face, notice);
        accomplice.connect(&mut self.world, Some(&channel));
        accomplice
    }

    fn assert_trader_is_paid(&mut self, case: impl std::fmt::Debug) {
        self.world.wake(PAYEE);
        let is_paid = self.world.run_until(30_000, |it| shows(it, PAYEE, is_received));
        assert!(is_paid, "the trader is not paid: {case:?}");
        assert_eq!(self.trader_collects(), WORTH, "{case:?}");
    }
}

#[test]
fn an_open_note_whose_hash_is_used_at_its_traders_relay_is_paid() {
    let mut buyer = Buyer::buy(false);
    buyer.pay_with_hash(1, RIVAL, 1);
    buyer.assert_trader_is_paid("a hold");
}

#[test]
fn a_smaller_letter_that_comes_just_before_a_note_is_accepted_is_not_claimed() {
    for is_bound in [false, true] {
        let mut buyer = Buyer::new(is_bound);
        buyer.lock();
        let code = buyer.code().unwrap();
        buyer.pay_with_hash(2, PAYEE, 1);
        let said =
            overhear::<ToRelay>(&mut buyer.world, (Party::Phone(PAYEE), Party::Replica(1, 0)));
        buyer.world.wake(PAYEE);
        wait(&mut buyer.world, |_| {
            said.borrow().iter().any(|it| matches!(it, ToRelay::Release(_)))
        });
        buyer.world.accept_notes(PAYEE, &code).unwrap();
        buyer.assert_trader_is_paid(is_bound);
    }
}

#[test]
fn a_note_is_paid_though_its_trader_has_false_letters_for_it_from_two_relays() {
    for amounts in [[1, 1], [WORTH, WORTH], [WORTH, 1], [1, WORTH]] {
        let mut buyer = Buyer::buy(false);
        (1..).zip(amounts).for_each(|(relay, amount)| buyer.pay_with_hash(relay, PAYEE, amount));
        buyer.world.kill_relay(1);
        buyer.world.start_relay(1);
        pass_blocks(&mut buyer.world, 3);
        buyer.assert_trader_is_paid(amounts);
    }
}

#[test]
fn a_note_is_paid_though_a_lock_with_its_hash_stands_on_its_trunk() {
    let mut buyer = Buyer::buy(false);
    let accomplice = buyer.pay_the_other_way();
    accomplice.say(&mut buyer.world, ToRelay::Release(Release { hash: NOTE.hash(), token: TOKEN }));
    accomplice.expect(&mut buyer.world, |it| matches!(it, ToPhone::Draft(_)));
    buyer.assert_trader_is_paid("a lock");
}

#[test]
fn two_locks_with_one_hash_that_cross_on_a_trunk_both_arrive() {
    let relays = [RELAY, Party::Replica(1, 0)];
    for lead_ms in (0..2400).step_by(200) {
        let mut buyer = Buyer::buy(false);
        let (key, address) = (buyer.key.clone(), buyer.address(PAYEE, buyer.offer.face));
        let accomplice = buyer.pay_the_other_way();
        buyer.phone.connect(&mut buyer.world, Some(&buyer.channel));
        buyer.assign(&key, Some(address));
        let world = &mut buyer.world;
        let link = world.env.connection(relays[0], relays[1]);
        [0, 1].into_iter().for_each(|it| world.delay(relays[it], relays[1 - it], 400));
        let release = ToRelay::Release(Release { hash: NOTE.hash(), token: TOKEN });
        for at_ms in (0..2400).step_by(200) {
            (at_ms == 1000).then(|| world.wake(PAYEE));
            (at_ms == lead_ms).then(|| accomplice.say(world, release.clone()));
            world.run_for(200);
        }
        let has_lock = (0..15).any(|_| {
            accomplice.say(world, ToRelay::Ping);
            accomplice.hear(world, 2000, |it| matches!(it, ToPhone::Draft(_))).is_some()
        });
        assert!(has_lock, "{lead_ms}");
        buyer.assert_trader_is_paid(lead_ms);
        assert_eq!(buyer.world.env.connection(relays[0], relays[1]), link, "{lead_ms}");
    }
}

fn collect_with_one_trunk(has_lock: bool) {
    let mut buyer = Buyer::buy(false);
    let accomplice = buyer.pay_the_other_way();
    // As if every relay's funds stayed too low, they agree on no further trunk.
    for ends in [[0, 1], [1, 0]].map(|it| it.map(|relay| Party::Replica(relay, 0))) {
        buyer.world.rewrite(ends.into(), |all| {
            all.retain(|it| !matches!(it, tallyfern_wire::peer::ToPeer::Open(_)))
        });
    }
    if has_lock {
        let release = ToRelay::Release(Release { hash: NOTE.hash(), token: TOKEN });
        accomplice.say(&mut buyer.world, release);
        accomplice.expect(&mut buyer.world, |it| matches!(it, ToPhone::Draft(_)));
    }
    buyer.assert_trader_is_paid(has_lock);
}

#[test]
#[should_panic(expected = "the trader is not paid: true")]
fn a_note_is_paid_beside_a_lock_with_its_hash_though_no_second_trunk_opens() {
    [false, true].into_iter().for_each(collect_with_one_trunk);
}
