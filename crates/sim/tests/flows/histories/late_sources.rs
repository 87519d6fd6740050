//! That a payment keeps its outcome when a restore's sources come late.

use std::cell::Cell;

use tallyfern_sim::{Action, Frame, Party, Shape, World};
use tallyfern_wallet::{Direction, IncomingStage};
use tallyfern_wire::diary::DiaryRequest;
use tallyfern_wire::tower::ToTower;

use crate::common::publish_hosted;
use crate::{AMOUNT, LONG, hold, left_elsewhere, shown, visit};

const OWNER: usize = 0;
const OTHER: usize = 1;

fn asks_tower(frame: &Frame, is_it: fn(&DiaryRequest) -> bool) -> bool {
    matches!(frame.to, Party::Tower(_))
        && !matches!(frame.from, Party::Tower(_))
        && frame.messages().iter().any(|it| matches!(it, ToTower::Diary(it) if is_it(it)))
}

fn restore(world: &mut World) {
    world.restore_from_seed(OWNER);
    world.wake(OWNER);
}

#[test]
fn a_claim_that_only_a_late_backup_proves_is_received() {
    for pages in 1..4 {
        let mut world = World::new(Shape::default());
        visit(&mut world, OWNER);
        hold(&mut world, OTHER, OWNER, LONG);
        let copies = Cell::new(0);
        world.tap(move |frame, _| {
            let is_page = asks_tower(frame, |it| matches!(it, DiaryRequest::Write { .. }));
            copies.set(copies.get() + u32::from(is_page));
            if is_page && copies.get() > 3 * pages { Action::Drop } else { Action::Pass }
        });
        // While it is pending, each state's receipt vouches for it.
        world.withhold_verdicts((Party::Replica(0, 0), Party::Phone(OWNER)));
        world.wake(OWNER);
        assert!(world.run_until(30_000, |it| shown!(it, OWNER, Pending) == 1));
        world.run_for(1000);
        world.pay(OWNER, OTHER, AMOUNT, LONG).unwrap();
        world.wake(OTHER);
        world.run_for(3000);
        world.vanish(OWNER);
        world.remove_taps();
        publish_hosted(&mut world, OWNER);
        world.tap(|frame, _| match (frame.from, frame.to) {
            (Party::Phone(OWNER), Party::Replica(0, _)) => Action::Drop,
            _ => Action::Pass,
        });
        restore(&mut world);
        world.run_to_height(world.height() + u32::from(world.env.directory.penalty_window) + 10);
        world.remove_taps();
        world.sleep(OWNER);
        world.run_for(10_000);
        world.wake(OWNER);
        world.run_for(60_000);
        let payments = world.env.phone_stores[OWNER].payments.values();
        let stages = payments.filter_map(|it| match &it.direction {
            Direction::Incoming(got) => Some(got.stage),
            Direction::Outgoing(_) => None,
        });
        assert_eq!(Vec::from_iter(stages), [IncomingStage::Received], "with {pages} pages");
    }
}

#[test]
fn a_hold_is_refunded_though_a_stopgap_has_the_index_of_its_channel() {
    let mut world = World::new(Shape::default());
    let expiry = hold(&mut world, OWNER, OTHER, LONG);
    world.kill_relay(0);
    world.tap(|frame, _| match asks_tower(frame, |it| matches!(it, DiaryRequest::Read { .. })) {
        true => Action::Drop,
        false => Action::Pass,
    });
    restore(&mut world);
    assert!(world.run_until(200_000, |it| it.wallet(OWNER).next_channel().is_some()));
    world.remove_taps();
    for _ in 0..2 {
        restore(&mut world);
        world.run_for(2000);
    }
    world.start_relay(0);
    world.run_to_height(expiry + 200);
    world.sleep(OWNER);
    world.wake(OWNER);
    world.run_for(60_000);
    assert_eq!((shown!(world, OWNER, Refunded), left_elsewhere(&world, OWNER)), (1, 0));
}
