use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wire::channel::Side;

use crate::{BALANCE, LONG, hold, visit};

/// Phone 0 has paid phone 1, and both sleep.
fn after_a_payment() -> World {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    visit(&mut world, 0);
    world
}

fn empty_tower_0(world: &mut World) {
    world.kill(Party::Tower(0), Death::Crash);
    world.start(Party::Tower(0), Disk::Empty);
}

/// Lets the window pass, and tells whether phone 1 has ended up with its whole channel.
fn victim_takes_all(mut world: World) -> bool {
    world.run_to_height(world.height() + 30);
    world.finish();
    world.wallet(1).balance().on_chain > 2 * BALANCE
}

#[test]
fn a_breach_is_punished_while_its_victim_sleeps_and_only_a_refilled_tower_runs() {
    for side in [Side::Host, Side::Guest] {
        let mut world = after_a_payment();
        empty_tower_0(&mut world);
        world.run_for(5000);
        [1, 2].into_iter().for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
        assert!(world.steal(0, side) && world.steal(1, side));
        assert_eq!(victim_takes_all(world), side == Side::Host);
    }
}

#[test]
fn a_tower_acts_on_a_record_that_it_copies_only_after_the_breach() {
    let (mut world, mates) = (after_a_payment(), [Party::Tower(1), Party::Tower(2)]);
    world.partition(&[&mates, &[Party::Chain, Party::Tower(0)]]);
    empty_tower_0(&mut world);
    assert!(world.steal(1, Side::Host));
    world.run_to_height(world.height() + 5);
    world.partition(&[&mates, &[Party::Chain]]);
    assert!(victim_takes_all(world));
}

#[test]
fn towers_keep_their_records_through_a_close_that_a_deep_reorg_turns_into_a_breach() {
    let mut world = after_a_payment();
    world.close(1).unwrap();
    visit(&mut world, 1);
    world.run_to_height(world.height() + 8);
    world.env.history.chain_is_harsh = true;
    world.reorg(9);
    world.kill(Party::Chain, Death::Crash);
    world.start(Party::Chain, Disk::Kept);
    assert!(world.steal(1, Side::Host));
    assert!(victim_takes_all(world));
}
