//! While the chain is out, towers give no height, and every phone that is awake turns to the chain.

use tallyfern_sim::{Party, Shape, World};

const PHONE: Party = Party::Phone(0);

fn questions(world: &World) -> u64 {
    world.env.history.chain_calls.get(&PHONE).copied().unwrap_or(0)
}

#[test]
fn a_phone_with_nothing_at_stake_asks_a_silent_chain_ever_more_seldom() {
    let mut world = World::new(Shape { relays: 1, phones: 1, ..Shape::default() });
    world.sleep(0);
    let others = [world.env.shape.servers(), vec![PHONE]].concat();
    world.partition(&[&[Party::Chain], &others]);
    // A question then fails after 5 s, as one to replicas with no leader does.
    world.delay(PHONE, Party::Chain, 3000);
    world.run_for(30_000);
    world.wake(0);
    let before = questions(&world);
    world.run_for(300_000);
    let in_vain = questions(&world);
    assert!((4..=8).contains(&(in_vain - before)), "it asked {} times", in_vain - before);

    world.heal();
    assert!(world.run_until(70_000, |it| questions(it) > in_vain), "it has dropped its suspicion");
}
