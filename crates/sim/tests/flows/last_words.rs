//! A wallet never lets a relay forget what no tower has, and no payment waits for that.

mod fundings;
mod liveness;
mod losses;
mod twins;

use std::ops::Range;

use tallyfern_relay::Prefix;
use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::{Direction, Expiry, Order, Payment};
use tallyfern_wire::PaymentHash;
use tallyfern_wire::diary::DiaryRequest;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::tower::ToTower;

use crate::{LONG, hold, shown, visit};

const OWNER: usize = 0;
const OTHER: usize = 1;
const PHONE: Party = Party::Phone(OWNER);
const RELAY: Party = Party::Replica(0, 0);
const TOWERS: [Party; 3] = [Party::Tower(0), Party::Tower(1), Party::Tower(2)];
const DAY: Expiry = Expiry::After(43_200);

fn shape() -> Shape {
    Shape { phones: 2, phone_balance: 6_000_000, phone_room: 6_000_000, ..Shape::default() }
}

fn world() -> World {
    World::new(shape())
}

/// `SEEDS=100..200` runs others.
fn seeds(usual: Range<u64>) -> Range<u64> {
    std::env::var("SEEDS").map_or(usual, |text| {
        let (first, end) = text.split_once("..").expect("SEEDS is a range");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

/// Towers still take records and dockets, and show the pages that they have.
fn refuse_pages(world: &mut World) {
    let is_write = |it: &ToTower| matches!(it, ToTower::Diary(it) if matches!(**it, DiaryRequest::Write { .. }));
    let is_docket = world.docket_test();
    let is_page = move |it: &ToTower| is_write(it) && !is_docket(it);
    world.tap(move |frame, _| {
        if !matches!(
            (frame.from, frame.to),
            (Party::Phone(_) | Party::Replica(..), Party::Tower(_))
        ) {
            return Action::Pass;
        }
        let (pages, rest): (Vec<_>, Vec<_>) = frame.messages().into_iter().partition(&is_page);
        if pages.is_empty() {
            return Action::Pass;
        }
        frame.set_messages(&rest);
        if rest.is_empty() { Action::Drop } else { Action::Pass }
    });
}

/// Each of the phone's payments, with the name of its stage.
fn lines(world: &World, phone: usize) -> Vec<(PaymentHash, String)> {
    let name = |stage: String| stage.split([' ', '(']).next().unwrap().to_string();
    let line = |it: &Payment| match &it.direction {
        Direction::Outgoing(sent) => (sent.face.hash, name(format!("{:?}", sent.stage))),
        Direction::Incoming(got) => (got.face.hash, name(format!("{:?}", got.stage))),
    };
    world.env.phone_stores[phone].payments.values().map(line).collect()
}

fn stages(world: &World) -> Vec<String> {
    lines(world, OWNER).into_iter().map(|it| it.1).collect()
}

fn count(world: &World, stage: &str) -> usize {
    stages(world).iter().filter(|it| *it == stage).count()
}

/// The payments and letters that the owner's first relay has.
fn records(world: &World) -> usize {
    let count = |table| world.env.relay_stores[0].scan(table as u8).count();
    count(Prefix::Payments) + count(Prefix::Mail)
}

fn restore(world: &mut World) {
    world.restore_from_seed(OWNER);
    world.wake(OWNER);
    world.run_to_height(world.height() + 15);
}

fn pay_batch(world: &mut World, (from, to): (usize, usize), ids: Range<u64>) {
    let (invoice, memo) = (world.wallet(to).invoice(), String::new());
    let first = Order { id: 0, invoice, amount: 1000, memo, expiry: DAY };
    let batch = ids.map(|id| Order { id: 1000 + id, ..first.clone() }).collect();
    world.with_wallet(from, |wallet| wallet.pay_all(batch)).unwrap();
    [from, to].into_iter().for_each(|phone| world.wake(phone));
    while !(world.wallet(from).is_settled() && world.wallet(to).is_settled()) {
        assert!(world.now_ms() < 1_000_000, "the batch does not end");
        world.run_for(200);
    }
}

#[test]
fn a_sync_ends_with_its_pages_refused_and_its_relay_keeps_what_they_say() {
    for has_dockets in [false, true] {
        let mut world = world();
        refuse_pages(&mut world);
        hold(&mut world, OWNER, OTHER, LONG);
        hold(&mut world, OTHER, OWNER, LONG);
        world.wake(OWNER);
        assert!(world.run_until(60_000, |it| it.wallet(OWNER).is_synced()));
        world.run_for(20_000);
        assert_eq!((stages(&world).join(" "), records(&world)), ("Delivered Received".into(), 2));
        world.vanish(OWNER);
        world.remove_taps();
        (!has_dockets).then(|| world.erase_dockets(OWNER));
        restore(&mut world);
        let mut stages = stages(&world);
        // A backup dates no line, so its lines follow those that a docket dates.
        has_dockets.then(|| stages.reverse());
        assert_eq!(stages, ["Delivered", "Received"]);
        world.finish();
    }
}

#[test]
fn a_visit_lets_an_earlier_relay_forget_nothing_that_towers_lack() {
    for is_lost in [true, false] {
        let mut world = world();
        hold(&mut world, OWNER, OTHER, DAY);
        world.set_status(0, RelayStatus::Draining);
        world.close(OWNER).unwrap();
        world.wake(OWNER);
        let has_moved = |it: &World| it.wallet(OWNER).relay().0 == 1;
        assert!(world.run_until(300_000, |it| has_moved(it) && it.wallet(OWNER).is_synced()));
        world.sleep(OWNER);
        visit(&mut world, OTHER);
        refuse_pages(&mut world);
        world.wake(OWNER);
        world.run_for(600_000);
        assert_eq!((count(&world, "Delivered"), records(&world)), (1, 1));
        world.vanish(OWNER);
        world.remove_taps();
        if is_lost {
            restore(&mut world);
        }
        world.finish();
        assert_eq!(stages(&world)[0], "Delivered");
    }
}

#[test]
fn a_diary_that_comes_after_the_backup_loses_no_delivery() {
    let mut world = world();
    hold(&mut world, OWNER, OTHER, LONG);
    visit(&mut world, OTHER);
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    world.wake(OWNER);
    assert!(world.run_until(20_000, |it| shown!(it, OWNER, Delivered) == 1));
    world.run_for(500);
    world.vanish(OWNER);
    restore(&mut world);
    TOWERS.into_iter().for_each(|tower| world.start(tower, Disk::Kept));
    world.run_for(90_000);
    assert_eq!(stages(&world), ["Delivered"]);
    world.finish();
}

#[test]
fn a_file_whose_first_restore_read_no_diary_gets_its_sales_at_the_next() {
    let mut world = world();
    hold(&mut world, OTHER, OWNER, LONG);
    visit(&mut world, OWNER);
    world.partition(&[&[PHONE], &TOWERS]);
    restore(&mut world);
    world.sleep(OWNER);
    world.heal();
    world.take_over(OWNER);
    world.wake(OWNER);
    world.run_for(60_000);
    assert_eq!(stages(&world), ["Received"]);
}

#[test]
fn a_restored_claim_that_can_only_wait_holds_no_sync_up() {
    let mut pending = 0;
    for frames in 3..12 {
        let mut world = world();
        let expiry = hold(&mut world, OTHER, OWNER, LONG);
        world.cut_after(OWNER, frames);
        visit(&mut world, OWNER);
        world.run_to_height(world.cutoff(expiry) + 1);
        world.restore_from_seed(OWNER);
        world.wake(OWNER);
        assert!(world.run_until(300_000, |it| it.wallet(OWNER).is_synced()));
        pending += count(&world, "Pending");
    }
    assert!(pending > 0, "each sync has waited for its claim to end");
}

#[test]
fn pages_go_again_as_soon_as_towers_take_records() {
    // At each part of the longest pause.
    for outage_ms in (60_000..80_000).step_by(4000) {
        let mut world = world();
        hold(&mut world, OWNER, OTHER, LONG);
        hold(&mut world, OTHER, OWNER, LONG);
        refuse_pages(&mut world);
        world.wake(OWNER);
        world.run_for(outage_ms);
        world.remove_taps();
        hold(&mut world, OTHER, OWNER, LONG);
        assert!(world.run_until(20_000, |it| it.wallet(OWNER).is_synced()));
        world.vanish(OWNER);
        world.kill_relay(0);
        restore(&mut world);
        assert_eq!(stages(&world), ["Delivered", "Received", "Received"], "{outage_ms}");
    }
}

#[test]
fn a_diary_that_has_gone_round_its_relay_keeps_up_with_a_payroll() {
    let mut world = world();
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    pay_batch(&mut world, (OWNER, OTHER), 0..1);
    world.run_for(20_000);
    world.remove_taps();
    pay_batch(&mut world, (OWNER, OTHER), 1..600);
    world.run_for(1000);
    world.vanish(OWNER);
    world.kill_relay(0);
    restore(&mut world);
    assert_eq!(count(&world, "Delivered"), 600);
}

#[test]
fn no_line_is_dropped_however_many_wait_for_a_page() {
    let mut world = world();
    refuse_pages(&mut world);
    pay_batch(&mut world, (OWNER, OTHER), 0..2500);
    pay_batch(&mut world, (OWNER, OTHER), 2500..5000);
    [OWNER, OTHER].into_iter().for_each(|phone| world.sleep(phone));
    world.remove_taps();
    world.wake(OWNER);
    world.run_for(30_000);
    assert_eq!(records(&world), 0);
    world.vanish(OWNER);
    world.kill_relay(0);
    restore(&mut world);
    assert_eq!(count(&world, "Delivered"), 5000);
}
