//! A restore that is left unfinished, and gets coverage later.

use tallyfern_sim::Action;

use super::*;

fn stay(world: &mut World, phone: usize) {
    world.wake(phone);
    world.run_for(60_000);
    world.sleep(phone);
}

fn gives_way_after(first_wake: fn(&mut World, usize)) {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let abandoned = world.start_twin(0, blank(&world));
    first_wake(&mut world, abandoned);
    world.run_for(10_000);
    world.restore_from_seed(0);
    stay(&mut world, 0);
    world.restart_phone(abandoned);
    stay(&mut world, abandoned);
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    stay(&mut world, 0);
    assert_eq!(world.wallet(0).read_only(), None, "the phone in use has turned read-only");
    assert_eq!(shown!(world, 0, Saved), 1);
    assert_eq!(world.wallet(abandoned).read_only(), Some(ReadOnly::Superseded));
    assert_eq!(world.wallet(abandoned).holdings().total(), 0);

    world.take_over(abandoned);
    stay(&mut world, abandoned);
    assert_eq!(world.wallet(abandoned).balance().spendable, BALANCE - AMOUNT - FEE);
}

#[test]
fn a_restore_that_has_reached_nobody_gives_way_to_a_later_one() {
    gives_way_after(|_, _| {});
}

#[test]
fn a_restore_that_has_reached_only_the_chain_gives_way_to_a_later_one() {
    gives_way_after(|world, phone| {
        let from = Party::Phone(phone);
        world.tap(move |frame, _| if frame.from == from { Action::Drop } else { Action::Pass });
        stay(world, phone);
        world.remove_taps();
        assert!(!world.wallet(phone).is_about_to_take_over(), "it has a generation");
    });
}

#[test]
fn a_restore_that_has_waited_takes_over_from_one_of_a_moment_before() {
    for gap_ms in [1000, 2000, 3000] {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        world.restore_from_seed(0);
        world.wake(0);
        world.run_for(gap_ms);
        let later = world.start_twin(0, blank(&world));
        stay(&mut world, 0);
        world.run_for(10_000);
        stay(&mut world, later);
        assert_eq!(world.wallet(later).read_only(), None, "{gap_ms} ms later");
    }
}

#[test]
fn a_restore_that_has_waited_takes_over_from_an_earlier_one_whatever_that_ones_clock() {
    for ahead_ms in [0, 100_000, -100_000] {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        world.shift_clock(0, ahead_ms);
        world.restore_from_seed(0);
        stay(&mut world, 0);
        let later = world.start_twin(0, blank(&world));
        world.run_for(200_000);
        stay(&mut world, later);
        assert_eq!(world.wallet(later).balance().spendable, BALANCE, "{ahead_ms} ms ahead");
    }
}

#[test]
fn a_restore_gives_way_to_a_later_one_whose_clock_is_far_behind() {
    gives_way_after(|world, phone| {
        world.shift_clock(phone, 86_400_000);
        world.take_over(phone);
    });
}

#[test]
fn a_restore_whose_clock_is_set_as_it_finds_coverage_takes_over_from_an_earlier_one() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.restore_from_seed(0);
    stay(&mut world, 0);
    let later = world.start_twin(0, blank(&world));
    world.shift_clock(later, 86_400_000);
    stay(&mut world, later);
    assert_eq!(world.wallet(later).balance().spendable, BALANCE);
}

/// The phone sees just what it would if the other were the later, and had a clock that is behind.
#[test]
fn a_restore_that_has_waited_out_a_stopped_chain_gives_way_to_an_earlier_one_until_it_is_repeated()
{
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.restore_from_seed(0);
    stay(&mut world, 0);
    let later = world.start_twin(0, blank(&world));
    world.kill(Party::Chain, tallyfern_sim::Death::Crash);
    world.run_for(600_000);
    world.start(Party::Chain, tallyfern_sim::Disk::Kept);
    stay(&mut world, later);
    assert_eq!(world.wallet(later).read_only(), Some(ReadOnly::Superseded));
    world.take_over(later);
    stay(&mut world, later);
    assert_eq!(world.wallet(later).balance().spendable, BALANCE);
}
