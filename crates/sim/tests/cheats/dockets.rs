//! A payment is shown as received only once three towers have a docket that says so (R5).

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wallet::{Event, Expiry, IncomingStage};
use tallyfern_wire::channel::{Changes, Repayment, Side};
use tallyfern_wire::diary::{DiaryRequest, Excerpt, PageId};
use tallyfern_wire::phone::{ToPhone, ToRelay, Verdict};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Amount, RefundToken, codec};

use crate::scene::*;
use crate::tools::put_to_phone;

const PHONE: Party = Party::Phone(PAYEE);
const GROUP: [Party; 4] = [Party::Tower(0), Party::Tower(1), Party::Tower(2), Party::Tower(3)];

fn with_a_letter() -> World {
    let mut world = World::new(Shape { towers: 4, group_towers: 4, ..shape(1) });
    hold(&mut world, FAR);
    world
}

fn lines(world: &World) -> Vec<(IncomingStage, Amount)> {
    let lines = world.env.phone_stores[PAYEE].payments.values();
    lines.filter_map(|it| it.incoming()).map(|it| (it.stage, it.face.amount)).collect()
}

fn is_shown(world: &World) -> bool {
    shows(world, PAYEE, is_received)
}

fn is_write(message: &ToTower) -> bool {
    matches!(message, ToTower::Diary(it) if matches!(**it, DiaryRequest::Write { .. }))
}

/// No page of the diary and no receipt gets out, so only a docket can tell a restore anything.
fn drop_pages(world: &mut World) {
    let is_told = |it: &ToRelay| {
        matches!(it, ToRelay::Page { .. } | ToRelay::Receipt(..) | ToRelay::ClaimReceipts(..))
    };
    world.rewrite((PHONE, RELAY), move |all| all.retain(|it| !is_told(it)));
    for tower in GROUP {
        world.rewrite((PHONE, tower), |all| all.retain(|it| !is_write(it)));
    }
}

fn lose_it_as_it_shows(world: &mut World) {
    drop_pages(world);
    world.wake(PAYEE);
    wait(world, is_shown);
    world.vanish(PAYEE);
    world.remove_taps();
}

fn restore(world: &mut World) {
    lose_phone(world, PAYEE);
    world.wake(PAYEE);
    world.run_for(30_000);
}

#[test]
fn a_restore_with_no_relay_and_no_page_has_the_line_though_one_tower_lies_and_one_is_down() {
    let mut world = with_a_letter();
    let [liar, dead, honest, slow] = GROUP;
    world.delay(RELAY, honest, 300);
    world.delay(RELAY, slow, 600);
    lose_it_as_it_shows(&mut world);
    world.kill_relay(0);
    world.kill(dead, Death::Crash);
    world.partition(&[&[liar], &[honest, slow]]);
    world.tap(move |frame, _| {
        if (frame.from, frame.to) == (liar, PHONE) && codec::decode::<Excerpt>(&frame.bytes).is_ok()
        {
            frame.bytes = codec::encode(&Excerpt::default());
        }
        Action::Pass
    });
    restore(&mut world);
    assert_eq!(lines(&world), [(IncomingStage::Received, AMOUNT)]);
}

/// The restored wallet's own dockets let the lost phone's go.
#[test]
fn a_line_that_only_a_docket_had_outlasts_a_second_restore() {
    let mut world = with_a_letter();
    lose_it_as_it_shows(&mut world);
    restore(&mut world);
    for _ in 0..2 {
        hold(&mut world, FAR);
        world.wake(PAYEE);
        world.run_for(30_000);
    }
    restore(&mut world);
    assert_eq!(lines(&world), [(IncomingStage::Received, AMOUNT); 3]);
    assert_eq!(world.wallet(PAYEE).balance().pending, 0);
    world.finish();
}

#[test]
fn two_towers_show_no_payment() {
    let mut world = with_a_letter();
    for (sender, tower) in
        [PHONE, RELAY].into_iter().flat_map(|it| [(it, GROUP[2]), (it, GROUP[3])])
    {
        world.rewrite((sender, tower), |all| all.retain(|it| !is_write(it)));
    }
    world.wake(PAYEE);
    world.run_for(20_000);
    assert!(!is_shown(&world) && world.wallet(PAYEE).lasting_obstacle().is_some());
    world.vanish(PAYEE);
    world.restart_phone(PAYEE);
    world.remove_taps();
    world.wake(PAYEE);
    wait(&mut world, is_shown);
}

/// As a relay of 0.9.0 does.
#[test]
fn a_payee_whose_relay_skips_dockets_takes_them_to_its_towers_itself() {
    let mut world = with_a_letter();
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Docket(_))));
    world.wake(PAYEE);
    assert!(world.run_until(15_000, is_shown));
    world.finish();
}

/// The dockets that towers are sent, each with the first that it keeps.
fn watch_dockets(world: &mut World) -> Rc<RefCell<Vec<[PageId; 2]>>> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let (noted, is_docket) = (seen.clone(), world.docket_test());
    world.rewrite((RELAY, GROUP[0]), move |all: &mut Vec<ToTower>| {
        for message in all.iter().filter(|it| is_docket(it)) {
            if let ToTower::Diary(request) = message
                && let DiaryRequest::Write { upload, .. } = &**request
            {
                noted.borrow_mut().push([upload.page.id, upload.page.keep_from]);
            }
        }
    });
    seen
}

#[test]
fn a_docket_goes_once_the_diary_has_its_payments_end_and_no_sooner() {
    for has_pages in [true, false] {
        let mut world = with_a_letter();
        let dockets = watch_dockets(&mut world);
        (!has_pages).then(|| drop_pages(&mut world));
        visit(&mut world, PAYEE);
        hold(&mut world, FAR);
        visit(&mut world, PAYEE);
        let [[first, _], [second, keep_from]] = dockets.take()[..] else { panic!("not two") };
        assert_eq!(keep_from, if has_pages { second } else { first });
    }
}

/// Its payer's relay is down from the reveal on, so a restored payee must still hand it back.
#[test]
fn a_relay_files_no_docket_of_a_payment_with_no_verdict_and_the_others_get_their_own() {
    let mut world = World::new(Shape { phones: 4, towers: 4, group_towers: 4, ..shape(2) });
    let (near, own_relay) = (3, Party::Replica(1, 0));
    for (payer, amount) in [(PAYER, AMOUNT), (near, 700)] {
        world.pay(payer, PAYEE, amount, Expiry::After(FAR)).unwrap();
        visit(&mut world, payer);
    }
    world.delay(own_relay, GROUP[0], 100);
    world.delay(own_relay, GROUP[1], 100);
    world.wake(PAYEE);
    wait(&mut world, |world| world.events(PAYEE).filter(|it| is_pending(it)).count() == 2);
    world.kill_relay(0);
    assert!(world.run_until(5000, is_shown));
    world.vanish(PAYEE);
    world.kill_relay(1);
    restore(&mut world);
    let mut lines = lines(&world);
    lines.sort_by_key(|it| it.1);
    assert_eq!(lines, [(IncomingStage::Received, 700), (IncomingStage::Pending, AMOUNT)]);
}

/// The relay has filed the docket, and tells the payee that the payment was refunded.
#[test]
fn a_payment_whose_docket_is_filed_goes_back_only_once_a_page_says_that_it_has_lapsed() {
    let mut world = with_a_letter();
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let payers_seed = world.env.shape.seed_of(Party::Phone(PAYER));
    let refund = Verdict::Refunded(RefundToken(payers_seed.derive("refund token", &[&hash.0]).0));
    let is_news = |it: &ToPhone| {
        matches!(it, ToPhone::Verdict(_, Verdict::Delivered) | ToPhone::DocketAttestation { .. })
    };
    world.distrust(RELAY);
    world.rewrite((RELAY, PHONE), move |all| all.retain(|it| !is_news(it)));
    visit(&mut world, PAYEE);
    drop_pages(&mut world);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Verdict(hash, refund)));
    wait(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::Lapsed { .. })));
    let repaid = vec![Repayment { hash, amount: AMOUNT, by: Side::Guest }];
    assert!(!put_to_phone(&mut world, &forger, Changes { repaid, ..Changes::default() }));

    world.remove_taps();
    world.kill_relay(0);
    world.run_for(30_000);
    restore(&mut world);
    assert_eq!(lines(&world), [(IncomingStage::Lapsed, AMOUNT)]);
}

#[test]
fn a_payment_is_received_though_one_tower_has_no_room_for_dockets_and_another_is_down() {
    let mut world = with_a_letter();
    let quotas = Quotas { relay_bytes: 0, disk_bytes: 0, ..Quotas::UNLIMITED };
    let usual = std::mem::replace(&mut world.env.shape.tower_quotas, quotas);
    world.restart_tower(0);
    world.env.shape.tower_quotas = usual;
    world.kill(GROUP[3], Death::Crash);
    world.run_for(5000);
    world.wake(PAYEE);
    assert!(world.run_until(25_000, is_shown));
}
