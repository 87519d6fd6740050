//! Turns that are so large that other threads sign and verify for them.

use tallyfern_sim::{Shape, World};
use tallyfern_wallet::Expiry;

use crate::common::shown;

const PHONES: usize = 140;

#[test]
fn a_crowd_that_pays_at_one_instant_is_served_alike_in_every_run() {
    let run = || {
        let shape = Shape { phones: PHONES, relays: 1, replicas: 1, ..Shape::default() };
        let mut world = World::new(shape);
        (0..PHONES).for_each(|phone| world.wake(phone));
        world.run_until_quiet();
        for phone in 0..PHONES {
            world.pay(phone, (phone + 1) % PHONES, 5000, Expiry::After(200)).unwrap();
        }
        world.run_until_quiet();
        assert!((0..PHONES).all(|phone| shown!(world, phone, Received) == 1));
        world.env.digest()
    };
    assert_eq!(run(), run());
}
