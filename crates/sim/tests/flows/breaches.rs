use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::{CloseError, ReadOnly, Wallet};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::envelope::{Envelope, PairKey, Record, RecordKind};
use tallyfern_wire::phone::{ToPhone, ToRelay, Upload};
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::{GroupId, codec};

use crate::{BALANCE, LONG, closers, hold, left_elsewhere, shown, visit};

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
    world.wallet(1).close_report().unwrap().on_chain() > 2 * BALANCE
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
fn a_victim_that_is_lost_before_it_wakes_still_hears_how_its_payments_ended() {
    let mut world = after_a_payment();
    hold(&mut world, 1, 0, LONG);
    visit(&mut world, 0);
    hold(&mut world, 1, 0, LONG);
    hold(&mut world, 1, 0, LONG);
    let delivered = shown!(world, 1, Delivered);
    assert!(world.steal(1, Side::Host));
    world.run_to_height(world.height() + 10);
    world.restore_from_seed(1);
    world.finish();
    assert_eq!((delivered, shown!(world, 1, Refunded), left_elsewhere(&world, 1)), (1, 0, 2));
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

#[test]
fn not_even_its_uploader_overwrites_a_record() {
    let mut world = after_a_payment();
    let channel = world.wallet(1).channel().unwrap();
    let (uploader, tag) = (DhKey::new(channel.keys().uploader_secret()), channel.terms().tag());
    let towers = world.env.directory.towers.iter();
    let keys: Vec<_> =
        towers.filter_map(|it| PairKey::new(&uploader, &it.link_key, &tag)).collect();
    let junk = [0, 1].map(|state| Record { state, kind: RecordKind::Penalty, bytes: vec![7; 96] });
    let ticket = world.env.relay_stores[1].channel(tag).unwrap().ticket().unwrap();
    let key = tallyfern_channel::records::stamp_signer(channel.terms(), channel.keys().signer());
    let parcel = Parcel::stamp(&key, &ticket, RecordHash::START, junk.into(), None);
    let (envelope, _) = Envelope::seal(Secret([1; 32]), &parcel, &keys);
    let upload = Upload { request: 99, group: GroupId(0), envelope, reveal: None };
    world.wake(1);
    world.run_until_quiet();
    let connection = world.env.connection(Party::Phone(1), Party::Replica(1, 0)).unwrap();
    world.env.inject(connection, codec::encode(&ToRelay::Upload(Box::new(upload))));
    visit(&mut world, 1);
    assert!(world.steal(1, Side::Host));
    assert!(victim_takes_all(world));
}

#[test]
fn a_wallet_that_learns_that_its_store_is_old_will_not_publish() {
    let mut world = World::new(Shape::default());
    // An image of the whole disk has the mark too.
    let image = world.image(0);
    hold(&mut world, 0, 1, LONG);
    hold(&mut world, 0, 1, LONG);
    world.run_image(0, image);
    world.close(0).unwrap();
    visit(&mut world, 0);
    let refusal = Err(CloseError::ReadOnly(ReadOnly::Outdated));
    assert_eq!(
        (world.close(0), world.with_wallet(0, Wallet::close_unchecked)),
        (refusal.clone(), refusal)
    );
    visit(&mut world, 0);
    assert_eq!(closers(&world), []);
}

#[test]
fn one_replica_with_no_quorum_punishes_a_cheating_phone() {
    let mut world = World::new(Shape { replicas: 3, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    [0, 1].into_iter().for_each(|index| world.kill(Party::Replica(0, index), Death::PowerCut));
    assert!(world.steal(0, Side::Guest));
    world.run_to_height(world.height() + 30);
    world.finish();
    assert_eq!(world.wallet(0).close_report().unwrap().penalty_suffered, BALANCE);
}

fn assert_image_closes_unpunished(dead_towers: u16) -> World {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let image = world.image(0);
    (0..2).for_each(|_| _ = hold(&mut world, 0, 1, LONG));
    world.kill_relay(0);
    (0..dead_towers).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.run_image(0, image);
    world.close(0).unwrap();
    world.wake(0);
    world.run_to_height(world.height() + 6);
    world.start_relay(0);
    world.run_to_height(world.height() + 30);
    let penalty = world.wallet(0).close_report().map_or(0, |it| it.penalty_suffered);
    assert!(penalty == 0, "it has forfeited its channel");
    world
}

#[test]
fn an_image_of_a_whole_phone_does_not_forfeit_its_channel_while_the_relay_is_away() {
    let world = assert_image_closes_unpunished(0);
    assert_eq!((world.wallet(0).read_only(), closers(&world)), (Some(ReadOnly::Outdated), vec![]));
}

#[test]
fn an_image_of_a_whole_phone_does_not_forfeit_its_channel_while_its_towers_are_away_too() {
    assert_image_closes_unpunished(3);
}

/// The relay greets the image as if it were the latest, and does not close by itself.
#[test]
fn an_old_image_does_not_forfeit_its_channel_to_a_relay_that_lies() {
    for is_steered in [false, true] {
        let mut world = World::new(Shape { phones: 2, towers: 6, ..Shape::default() });
        let (phone, relay) = (Party::Phone(0), Party::Replica(0, 0));
        let image = world.image(0);
        let (greeting, group) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(None)));
        let (heard, first) = (greeting.clone(), group.clone());
        world.tap(move |frame, _| {
            if (frame.from, frame.to) == (relay, phone) {
                let is_welcome = |it: &ToPhone| matches!(it, ToPhone::Welcome(_));
                if heard.borrow().is_empty() && frame.messages().iter().any(is_welcome) {
                    heard.replace(frame.bytes.clone());
                }
            } else if (frame.from, frame.to) == (phone, relay) && is_steered && !frame.is_hello {
                let mut all = frame.messages::<ToRelay>();
                all.retain(|it| match it {
                    ToRelay::Page { group, .. } => {
                        first.replace(first.get().or(Some(*group))).is_some_and(|it| it != *group)
                    }
                    _ => true,
                });
                frame.set_messages(&all);
            }
            Action::Pass
        });
        visit(&mut world, 0);
        world.wake(0);
        for _ in 0..2 {
            world.pay(0, 1, 5000, LONG).unwrap();
            world.run_for(20_000);
        }
        world.sleep(0);
        world.remove_taps();
        world.distrust(relay);
        world.tap(move |frame, _| {
            if (frame.from, frame.to) == (relay, phone) {
                frame.bytes = greeting.take();
            }
            let is_dropped = (frame.from, frame.to) == (phone, relay) && !frame.is_hello;
            if is_dropped || frame.bytes.is_empty() && frame.from == relay {
                Action::Drop
            } else {
                Action::Pass
            }
        });
        world.run_image(0, image);
        world.close(0).unwrap();
        world.wake(0);
        world.run_to_height(world.height() + 30);
        assert_eq!(closers(&world), [], "steered: {is_steered}");
        assert_eq!(world.wallet(0).read_only(), Some(ReadOnly::Outdated));
    }
}

#[test]
fn an_old_image_that_finds_its_page_taken_neither_cancels_nor_closes() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let id = world.pay(0, 1, 5000, LONG).unwrap();
    let image = world.image(0);
    [0, 1].into_iter().for_each(|phone| visit(&mut world, phone));
    world.kill_relay(0);
    world.run_image(0, image);
    world.cancel(0, id);
    world.wake(0);
    world.run_for(60_000);
    assert_eq!(shown!(world, 0, Rejected), 0);
    assert_eq!(world.close(0), Err(CloseError::ReadOnly(ReadOnly::Outdated)));
}
