//! With every page refused and thousands of endings unacknowledged, payments are as quick as ever.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tallyfern_sim::{Shape, World};

use super::{DAY, OTHER, OWNER, pay_batch, records, refuse_pages, seeds, shape};
use crate::{AMOUNT, hold, shown};

const ENDINGS: u64 = 2000;
const SERVERS_MS: u64 = 150;

/// Wakes the owner with letters and an order, and gives its waits for *saved* and for *received*.
fn wake(world: &mut World, letters: usize, link: (u64, Option<u64>)) -> [u64; 2] {
    (0..letters).for_each(|_| _ = hold(world, OTHER, OWNER, DAY));
    let (saved, received) = (shown!(world, OWNER, Saved), shown!(world, OWNER, Received));
    world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    let usual = (world.env.shape.phone_rtt_ms, None);
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = link;
    let woke_ms = world.now_ms();
    world.wake(OWNER);
    assert!(world.run_until(300_000, |it| shown!(it, OWNER, Saved) > saved));
    let saved_ms = world.now_ms();
    assert!(world.run_until(300_000, |it| shown!(it, OWNER, Received) == received + letters));
    let waits = [saved_ms, world.now_ms()].map(|ms| ms - woke_ms);
    assert!(world.run_until(300_000, |it| it.wallet(OWNER).is_synced()), "the sync does not end");
    world.sleep(OWNER);
    world.run_for(60_000);
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = usual;
    waits
}

#[test]
fn endings_that_wait_for_a_page_hold_no_payment_up() {
    for seed in seeds(0..1) {
        let mut dice = StdRng::seed_from_u64(seed);
        let mut world = World::new(Shape { seed, ..shape() });
        refuse_pages(&mut world);
        let sent = dice.random_range(ENDINGS / 4..3 * ENDINGS / 4);
        pay_batch(&mut world, (OWNER, OTHER), 0..sent);
        pay_batch(&mut world, (OTHER, OWNER), sent..ENDINGS);
        [OWNER, OTHER].into_iter().for_each(|phone| world.sleep(phone));
        assert_eq!(records(&world) as u64, ENDINGS);

        let rtt_ms = dice.random_range(200..=3000);
        let [saved_ms, received_ms] = wake(&mut world, 2, (rtt_ms, None));
        // The simulator's links take a round trip to dial.
        assert!(saved_ms <= 3 * rtt_ms + SERVERS_MS, "seed {seed}: {saved_ms} at {rtt_ms}");
        assert!(received_ms <= 5 * rtt_ms + SERVERS_MS, "seed {seed}: {received_ms} at {rtt_ms}");
        for rtt_ms in [dice.random_range(200..3000), 3000] {
            let [_, wait_ms] = wake(&mut world, dice.random_range(1..=5), (rtt_ms, Some(8)));
            assert!(wait_ms <= 30_000, "seed {seed}: {wait_ms} at {rtt_ms}");
        }

        world.remove_taps();
        [OWNER, OTHER].into_iter().for_each(|phone| world.wake(phone));
        world.run_for(30_000);
        assert_eq!(records(&world), 0, "seed {seed}");
    }
}
