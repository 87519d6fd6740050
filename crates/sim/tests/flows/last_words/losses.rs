//! A phone is lost after each frame of a wake, with its pages stalled since some earlier moment.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tallyfern_sim::{PhoneStore, Shape, World};
use tallyfern_wallet::Expiry;

use super::{DAY, OTHER, OWNER, lines, refuse_pages, seeds};
use crate::{AMOUNT, shown, visit};

const STEPS: u64 = 8;
const ENDS: [&str; 3] = ["Delivered", "Received", "Refunded"];

struct Story {
    world: World,
    dice: StdRng,
    /// The owner's orders that have had a payment.
    orders: Vec<u64>,
    old_file: PhoneStore,
}

impl Story {
    fn new(seed: u64) -> Self {
        let world = World::new(Shape { seed, phones: 2, ..Shape::default() });
        let (dice, old_file) = (StdRng::seed_from_u64(seed), world.image(OWNER).0);
        let mut story = Self { world, dice, orders: Vec::new(), old_file };
        let [stalls_at, copied_at] = [(); 2].map(|()| story.dice.random_range(0..STEPS + 2));
        for step in 0..STEPS {
            if step == stalls_at {
                refuse_pages(&mut story.world);
            }
            story.take_step(step);
            if step == copied_at {
                story.old_file = story.world.image(OWNER).0;
            }
            for phone in [OTHER, OWNER, OTHER] {
                if phone == OTHER || (step + 2 < STEPS && story.dice.random_bool(0.7)) {
                    visit(&mut story.world, phone);
                }
            }
        }
        story
    }

    fn take_step(&mut self, step: u64) {
        let world = &mut self.world;
        match self.dice.random_range(0..6) {
            0 | 1 => drop(world.pay(OWNER, OTHER, AMOUNT + step, DAY).unwrap()),
            2 | 3 => {
                world.pay_order((OTHER, OWNER), (step, AMOUNT), AMOUNT, DAY).unwrap();
                self.orders.push(step);
            }
            4 => {
                world.pay(OWNER, OTHER, AMOUNT + step, Expiry::After(40)).unwrap();
                visit(world, OWNER);
                world.run_to_height(world.height() + 40);
            }
            _ => {
                world.wake(OWNER);
                world.run_for(20_000);
                world.sleep(OWNER);
            }
        }
    }

    /// All but the last restore may be cut short.
    fn restore(&mut self) {
        for left in (0..self.dice.random_range(1..=3)).rev() {
            match self.dice.random_range(0..4) {
                0 => {
                    self.world.run_copy(OWNER, self.old_file.clone());
                    self.world.take_over(OWNER);
                }
                1 => self.world.take_over(OWNER),
                _ => self.world.restore_from_seed(OWNER),
            }
            self.world.wake(OWNER);
            if left > 0 && self.dice.random_bool(0.5) {
                self.world.cut_after(OWNER, self.dice.random_range(1..60));
            }
            self.world.run_for(40_000);
            self.world.vanish(OWNER);
        }
    }
}

/// Tells whether the wake had so many frames.
fn lose_after(seed: u64, frames: u32) -> bool {
    let mut story = Story::new(seed);
    story.dice = StdRng::seed_from_u64(seed << 8 | u64::from(frames));
    story.world.cut_after(OWNER, frames);
    story.world.wake(OWNER);
    story.world.run_for(1500);
    let was_cut = !story.world.phone(OWNER).is_online();
    story.world.vanish(OWNER);
    let lost = lines(&story.world, OWNER);
    story.world.run_for(1000);
    story.world.remove_taps();
    story.restore();

    let Story { mut world, orders, .. } = story;
    for &order in &orders {
        world.pay_order((OTHER, OWNER), (order, AMOUNT), AMOUNT, DAY).unwrap();
    }
    [OWNER, OTHER].into_iter().for_each(|phone| world.wake(phone));
    world.run_to_height(world.height() + 70);
    let (restored, others) = (lines(&world, OWNER), lines(&world, OTHER));
    let case = format!("seed {seed}, {frames} frames: {lost:?} became {restored:?}");
    assert_eq!(shown!(world, OTHER, Declined), orders.len(), "an order is paid twice: {case}");
    let by_hash = BTreeMap::from_iter(restored.iter().map(|(hash, it)| (hash, it.as_str())));
    assert_eq!(by_hash.len(), restored.len(), "a payment has two lines: {case}");
    for (hash, stage) in lost.iter().filter(|it| ENDS.contains(&it.1.as_str())) {
        assert_eq!(by_hash.get(hash), Some(&stage.as_str()), "a shown line is lost: {case}");
    }
    // The other phone knows what an unlost one would show. A line keeps its id from a second use.
    for (hash, stage) in &others {
        let own = match stage.as_str() {
            "Received" => "Delivered",
            "Delivered" => "Received",
            _ => continue,
        };
        assert_eq!(by_hash.get(hash), Some(&own), "a paid id is not known: {case}");
    }
    was_cut
}

#[test]
fn a_phone_that_is_lost_after_any_frame_pays_nothing_twice_and_loses_no_line() {
    for seed in seeds(0..8) {
        let cuts = (1..).take_while(|&frames| lose_after(seed, frames)).count();
        assert!(cuts > 1, "seed {seed}");
    }
}
