//! What the leaders of all relays together write and allocate.

use std::cell::Cell;

use tallyfern_sim::{Shape, World};
use tallyfern_wallet::{Event, Expiry};

use crate::assert_within_limits;
use crate::traffic::Traffic;

thread_local!(static ALLOCATIONS: Cell<u64> = const { Cell::new(0) });

fn written(world: &World) -> [u64; 2] {
    let all = || world.env.relay_stores.iter().map(|it| it.work_so_far());
    [all().map(|it| it.rows).sum(), all().map(|it| it.bytes).sum()]
}

/// Nearly every input has a turn of its own here. A busy relay's turns share many of their rows.
#[test]
fn relays_do_no_more_for_a_payment_than_their_best_so_far() {
    let mut traffic = Traffic::warmed_up();
    traffic.world.env.around_relays = |step| {
        ALLOCATIONS.set(ALLOCATIONS.get() + allocation_counter::measure(step).count_total);
    };
    let before = written(&traffic.world);
    let payments = traffic.play_round() + traffic.play_round();
    let [rows, bytes] = [0, 1].map(|at| written(&traffic.world)[at] - before[at]);
    assert_within_limits(
        payments,
        &[
            ("rows that leaders write", rows, 62.0),
            ("bytes that leaders write", bytes, 12_000.0),
            ("allocations of leaders' logic", ALLOCATIONS.get(), 720.0),
        ],
    );
}

#[test]
fn a_payer_with_thousands_of_holds_has_only_what_changes_written() {
    const HOLDS: usize = 3000;
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let bytes_for = |world: &mut World, payments: usize| {
        let before = written(world)[1];
        (0..payments).for_each(|_| _ = world.pay(0, 1, 200, Expiry::After(2000)).unwrap());
        world.wake(0);
        world.run_until_quiet();
        world.sleep(0);
        written(world)[1] - before
    };
    bytes_for(&mut world, HOLDS);
    world.kill_relay(0);
    world.start_relay(0);
    world.run_until_quiet();
    let (one_more, whole) = (bytes_for(&mut world, 1), HOLDS as u64 * 38);
    println!("{one_more} bytes for one more payment, beside holds that take {whole}");
    assert!(one_more < whole / 3);
    world.finish();
    assert_eq!(
        world.events(1).filter(|it| matches!(it, Event::Received { amount: 200, .. })).count(),
        HOLDS + 1
    );
}
