//! How long a merchant waits, in halves of a round trip. From its hello, a phone that wakes waits six,
//! or eight if it has no blank draft.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wire::phone::ToPhone;

use crate::scene::*;

const RTT_MS: u64 = 400;
const HALF_MS: u64 = RTT_MS / 2;
const SERVERS_MS: u64 = 150;
const WAKING: u64 = 8;
const SHORT_WAY: u64 = 6;
/// Several, so that their payments come at any moment of the merchant's round trip.
const CUSTOMERS: [usize; 5] = [0, 2, 4, 6, 8];

struct Shop {
    world: World,
    down: Heard<ToPhone>,
    ids: Vec<u64>,
}

impl Shop {
    fn new() -> Self {
        let mut world = new_world(Shape { phones: 9, phone_rtt_ms: RTT_MS, ..shape() });
        CUSTOMERS.into_iter().for_each(|customer| world.wake(customer));
        world.run_until_quiet();
        Self { down: Heard::between(&mut world, DOWN), world, ids: Vec::new() }
    }

    fn sell(&mut self, count: usize, gap_ms: u64) {
        for _ in 0..count {
            let customer = CUSTOMERS[self.ids.len() % CUSTOMERS.len()];
            self.ids.push(self.world.pay(customer, PAYEE, 10, DAY).unwrap());
            self.world.run_for(gap_ms);
        }
    }

    /// From when its relay had a payment, or from the merchant's last hello if that was later.
    fn longest_wait(mut self) -> u64 {
        self.world.wake(PAYEE);
        self.world.run_until_quiet();
        let (events, welcomes) = (&self.world.env.history.events, self.down.times(is_welcome));
        let wait_ms = |&id: &u64| {
            let is_saved = |it: &Event| matches!(it, Event::Saved { id: own, .. } if *own == id);
            let is_received =
                |it: &Event| matches!(it, Event::Received { memo, .. } if *memo == id.to_string());
            let saved_ms = events.iter().find(|it| is_saved(&it.what)).unwrap().at_ms;
            let mut own = events.iter().filter(|it| it.party == Party::Phone(PAYEE));
            let received_ms = own.find(|it| is_received(&it.what)).unwrap().at_ms;
            let welcome_ms = welcomes.iter().rfind(|&&it| it < received_ms).unwrap();
            received_ms - (saved_ms.max(*welcome_ms) - HALF_MS)
        };
        let longest_ms = self.ids.iter().map(wait_ms).max().unwrap();
        (longest_ms - SERVERS_MS).div_ceil(HALF_MS)
    }
}

#[test]
fn a_merchant_that_wakes_waits_three_round_trips() {
    let mut shop = Shop::new();
    shop.sell(10, 170);
    shop.world.run_until_quiet();
    assert_eq!(shop.longest_wait(), SHORT_WAY);
}

/// A payment that just misses a draft waits a round trip before its own five halves.
#[test]
fn a_merchant_that_stays_awake_waits_at_most_half_a_round_trip_more() {
    for gap_ms in [30, 170, 530, 1130, 5000, 200_000] {
        let mut shop = Shop::new();
        shop.world.wake(PAYEE);
        shop.world.run_until_quiet();
        shop.sell(if gap_ms < 5000 { 40 } else { 3 }, gap_ms);
        let wait = shop.longest_wait();
        assert!(wait <= SHORT_WAY + 1, "{wait} halves, with a payment every {gap_ms} ms");
    }
}

#[test]
fn a_busy_merchant_that_naps_waits_no_longer_than_one_that_wakes() {
    for nap_ms in (0..RTT_MS).step_by(50) {
        let mut shop = Shop::new();
        shop.world.wake(PAYEE);
        shop.sell(15, 170);
        shop.world.run_for(nap_ms);
        shop.world.vanish(PAYEE);
        shop.sell(5, 170);
        shop.world.run_for(2000);
        shop.ids.drain(..10);
        let wait = shop.longest_wait();
        assert!(wait <= WAKING, "{wait} halves, after {nap_ms} ms");
    }
}

#[test]
fn a_merchant_whose_last_signature_was_lost_waits_at_most_one_round_trip_more() {
    let mut shop = Shop::new();
    shop.world.wake(PAYEE);
    shop.sell(15, 170);
    lose(&mut shop.world, UP, is_signature);
    shop.world.vanish(PAYEE);
    shop.sell(5, 170);
    shop.world.run_for(2000);
    let wait = shop.longest_wait();
    assert!(wait <= WAKING + 2, "{wait} halves");
}

#[test]
fn a_merchant_that_slept_through_the_end_of_its_own_payment_waits_no_longer() {
    let mut shop = Shop::new();
    shop.world.sleep(PAYER);
    shop.world.pay(PAYEE, PAYER, AMOUNT, DAY).unwrap();
    shop.world.wake(PAYEE);
    shop.world.run_until_quiet();
    shop.world.vanish(PAYEE);
    shop.world.wake(PAYER);
    shop.sell(5, 170);
    shop.world.run_until_quiet();
    assert_eq!(shop.longest_wait(), SHORT_WAY);
}

#[test]
fn a_long_greeting_with_kept_locks_has_its_draft_and_welcome_first_and_saves_a_round_trip() {
    let mut shop = Shop::new();
    shop.sell(20, 50);
    shop.world.run_until_quiet();
    miss_draft(&mut shop.world);
    let lengths = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let seen = lengths.clone();
    shop.world.tap(move |frame, _| {
        if (frame.from, frame.to) == DOWN {
            seen.borrow_mut().push((frame.bytes.len(), frame.messages().iter().any(is_welcome)));
        }
        tallyfern_sim::Action::Pass
    });
    assert_eq!(shop.longest_wait(), WAKING - 2);
    let lengths = lengths.borrow();
    let first = lengths.split_inclusive(|&(_, has_welcome)| has_welcome).next().unwrap();
    assert!(first.iter().map(|it| it.0).sum::<usize>() < 1200, "{lengths:?}");
}

#[test]
fn a_payee_whose_long_greeting_has_a_draft_is_not_synced_before_it_is_paid() {
    let mut world = new_world(Shape { phone_rtt_ms: RTT_MS, ..shape() });
    (0..6).for_each(|_| _ = hold(&mut world, PAYER, PAYEE, DAY));
    miss_draft(&mut world);
    let down = Heard::between(&mut world, DOWN);
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).is_synced());
    assert_eq!(shown!(world, PAYEE, Received), 6, "after {} drafts", down.count(is_draft));
}
