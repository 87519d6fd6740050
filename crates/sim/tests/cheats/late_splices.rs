//! A phone has one open channel at a relay.

use tallyfern_sim::World;
use tallyfern_wire::backup::Generation;

use crate::handset::Handset;
use crate::scene::*;

/// A stranger has a splice signed, broadcasts it, says that it was restored, and opens a channel. Tells
/// whether the relay then gives it one more.
fn gets_a_second_channel(world: &mut World, number: usize, in_one_block: bool) -> bool {
    let mut stranger = Handset::new(world, number, 0);
    let old = stranger.open(world, 0, 0).unwrap();
    let (_, splice) = stranger.ask_for_splice(world, &old);
    world.run_to_height(world.height() + 1);
    world.env.chain.ledger.submit(splice).unwrap();
    stranger.generation = Some(Generation::new(&stranger.seed, 1));
    stranger.connect(world, None);
    let (new, funding) = stranger.ask_for_channel(world, 0, 0).unwrap();
    world.run_to_height(world.height() + u32::from(!in_one_block));
    world.env.chain.ledger.submit(funding).unwrap();
    world.run_to_height(world.height() + 5);
    assert!(!is_spent(world, &new));
    stranger.open(world, 0, 0).is_some()
}

/// Which of the two fundings the relay looks at first depends on their tags.
fn count_second_channels(in_one_block: bool) -> usize {
    let mut world = world();
    (0..8).filter(|&number| gets_a_second_channel(&mut world, number, in_one_block)).count()
}

#[test]
fn control_a_channel_that_opens_after_a_late_splice_is_the_phones_only_one() {
    assert_eq!(count_second_channels(false), 0);
}

#[test]
fn a_late_splice_does_not_make_the_relay_forget_the_phones_open_channel() {
    assert_eq!(count_second_channels(true), 0, "of 8 strangers, so many have two open channels");
}
