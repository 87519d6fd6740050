//! A backup that is longer than a link's queue, and one that does not come.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tallyfern_net::Limits;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::phone::Obstacle;
use tallyfern_wallet::{Expiry, Order, Profile};
use tallyfern_wire::RelayId;
use tallyfern_wire::limits::MAX_MEMO_BYTES;
use tallyfern_wire::name::{Card, MAX_NAME_BYTES};
use tallyfern_wire::phone::ToPhone;

use crate::{LONG, hold, shown};

const FIRM: usize = 0;
const WORKER: usize = 1;
const RELAY: Party = Party::Replica(0, 0);

/// A real link ends if one turn's frames overflow its queue. Gives the bytes that the firm is sent.
fn forbid_overflows(world: &mut World) -> Rc<Cell<usize>> {
    let (mut queued, sent) = (BTreeMap::<_, usize>::new(), Rc::new(Cell::new(0)));
    let counted = sent.clone();
    world.tap(move |frame, env| {
        if (frame.from, frame.to) != (RELAY, Party::Phone(FIRM)) {
            return Action::Pass;
        }
        let bytes = queued.entry((frame.connection, env.now_ms())).or_default();
        *bytes += frame.bytes.len();
        counted.set(counted.get() + frame.bytes.len());
        assert!(*bytes <= Limits::phones().max_queued_bytes, "the link's queue overflows");
        Action::Pass
    });
    sent
}

#[test]
fn a_firm_with_a_whole_payroll_held_gets_its_backup_and_can_pay_again() {
    const ROWS: u64 = 6700;
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let name = "é".repeat(MAX_NAME_BYTES / 2).parse().unwrap();
    let profile = Profile { card: Some(Card { name, certificate: None }), ..Profile::default() };
    world.with_wallet(WORKER, |it| it.set_profile(profile)).unwrap();
    let (invoice, memo) = (world.wallet(WORKER).invoice(), "x".repeat(MAX_MEMO_BYTES));
    let first = Order { id: 1, invoice, amount: 50, memo, expiry: Expiry::After(4000) };
    let batch = (1..=ROWS).map(|id| Order { id, ..first.clone() }).collect();
    world.with_wallet(FIRM, |wallet| wallet.pay_all(batch)).unwrap();
    world.wake(FIRM);
    world.run_for(8000);
    assert_eq!(shown!(world, FIRM, Saved), ROWS as usize);

    world.restore_from_seed(FIRM);
    let sent = forbid_overflows(&mut world);
    world.wake(FIRM);
    let is_longer = || sent.get() > Limits::phones().max_queued_bytes;
    let is_sure = world.run_until(60_000, |it| is_longer() && it.wallet(FIRM).doubts().is_empty());
    assert!(is_sure, "{} bytes have come, and {}", sent.get(), world.wallet(FIRM).doubts());
    assert_eq!(world.wallet(FIRM).lasting_obstacle(), None);
}

#[test]
fn a_sync_is_unfinished_while_a_backup_is_missing() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, FIRM, WORKER, LONG);
    world.restore_from_seed(FIRM);
    world.tap(|frame, _| {
        let is_backup = frame.messages().iter().any(|it| matches!(it, ToPhone::BackupPart(_)));
        if frame.from == RELAY && is_backup { Action::Cut } else { Action::Pass }
    });
    world.wake(FIRM);
    world.run_for(60_000);
    assert!(!world.wallet(FIRM).doubts().is_empty());
    assert_eq!(world.wallet(FIRM).lasting_obstacle(), Some(Obstacle::Unanswered(RelayId(0))));
    world.remove_taps();
    world.run_for(60_000);
    assert_eq!(world.wallet(FIRM).lasting_obstacle(), None);
    world.finish();
}

#[test]
fn a_sync_waits_for_no_backup_once_the_lost_phones_own_close_has_paid() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.kill_relay(0);
    world.close(FIRM).unwrap();
    world.wake(FIRM);
    world.run_for(30_000);
    world.restore_from_seed(FIRM);
    world.wake(FIRM);
    world.run_for(60_000);
    assert!(!world.wallet(FIRM).doubts().is_empty());
    assert_eq!(world.wallet(FIRM).lasting_obstacle(), None);
}
