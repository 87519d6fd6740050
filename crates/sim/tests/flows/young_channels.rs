//! When a phone looks again at a funding that is not buried (R22).

use tallyfern_sim::{Party, Shape, World};

const PHONE: usize = 1;

fn reads(world: &World) -> u64 {
    world.env.history.chain_calls.get(&Party::Phone(PHONE)).copied().unwrap_or(0)
}

#[test]
fn it_waits_for_its_greeting_but_not_for_good() {
    for (is_silent, quiet_ms) in [(false, 250), (true, 19_000)] {
        let shape = Shape { relays: 1, replicas: 1, phone_rtt_ms: 300, ..Shape::default() };
        let mut world = World::new(shape);
        let before = reads(&world);
        world.set_paused(world.leader(0).unwrap(), is_silent);
        world.wake(PHONE);
        world.run_for(quiet_ms);
        assert_eq!(reads(&world), before);
        world.run_for(2000);
        assert!(reads(&world) > before);
    }
}
