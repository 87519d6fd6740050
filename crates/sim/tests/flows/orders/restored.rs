//! A trader is restored with less than her lost phone knew of an order.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use tallyfern_wallet::IncomingStage;
use tallyfern_wallet::phone::Obstacle;
use tallyfern_wire::directory::RelayStatus;

use super::*;

#[test]
fn a_trader_whose_diary_is_unread_collects_nothing_for_an_order() {
    let mut world = world();
    buy(&mut world, FAR, AMOUNT);
    world.wake(TRADER);
    world.run_for(20_000);
    world.sleep(TRADER);
    buy_for_longer(&mut world);
    world.pay(2, TRADER, 7, LONG).unwrap();
    visit(&mut world, 2);
    world.restore_from_seed(TRADER);
    world.partition(&[&[Party::Phone(TRADER)], &[0, 1, 2].map(Party::Tower)]);
    world.wake(TRADER);
    world.run_for(90_000);
    let received = |world: &World| {
        let amount = |it: &Event| if let Event::Received { amount, .. } = it { *amount } else { 0 };
        world.events(TRADER).map(amount).sum::<Amount>()
    };
    assert_eq!(received(&world), AMOUNT + 7, "only the payment for no order is collected");
    assert_eq!(world.wallet(TRADER).obstacle(), Some(Obstacle::Unread));
    world.heal();
    world.run_for(60_000);
    assert_declined(&mut world, NEAR);
    world.finish();
}

#[test]
fn an_order_is_paid_once_though_its_trader_is_lost_with_no_page() {
    let (mut world, phone, relay) = (world(), Party::Phone(TRADER), Party::Replica(1, 0));
    buy(&mut world, NEAR, AMOUNT);
    world.rewrite((phone, relay), |all| {
        all.retain(|it| {
            !matches!(it, ToRelay::Page { .. } | ToRelay::Receipt(..) | ToRelay::ClaimReceipts(..))
        })
    });
    world.partition(&[&[phone], &[0, 1, 2].map(Party::Tower)]);
    world.wake(TRADER);
    assert!(world.run_until(10_000, |it| shown!(it, TRADER, Received) == 1));
    world.run_for(1000);
    world.vanish(TRADER);
    world.remove_taps();
    world.heal();
    world.restore_from_seed(TRADER);
    buy(&mut world, FAR, AMOUNT);
    world.wake(TRADER);
    world.run_for(60_000);
    assert_declined(&mut world, FAR);
}

#[test]
fn a_payment_that_was_received_before_a_splice_is_restored() {
    for lag_ms in (0..3000).step_by(250) {
        let mut world = world();
        visit(&mut world, TRADER);
        buy(&mut world, FAR, AMOUNT);
        // The claim's last receipt and its pages are lost, and the splice's page overtakes those.
        let (phone, lost) = (Party::Phone(TRADER), Rc::new(RefCell::new(BTreeSet::new())));
        let is_losing = Rc::new(Cell::new(true));
        let loses = is_losing.clone();
        world.partition(&[&[phone], &[0, 1, 2].map(Party::Tower)]);
        world.rewrite((phone, Party::Replica(1, 0)), move |all| {
            all.retain(|it| {
                let ToRelay::Page { upload, .. } = it else {
                    return !matches!(it, ToRelay::Receipt(..));
                };
                lost.borrow_mut().extend(loses.get().then_some(upload.page.id));
                !lost.borrow().contains(&upload.page.id)
            })
        });
        world.wake(TRADER);
        assert!(world.run_until(10_000, |it| shown!(it, TRADER, Received) == 1));
        world.run_for(lag_ms);
        is_losing.set(false);
        world.deposit(TRADER, AMOUNT).unwrap();
        world.run_for(60_000);
        world.vanish(TRADER);
        // The relay forgets the spliced channel.
        world.mine(200);
        world.run_for(20_000);
        world.remove_taps();
        world.heal();
        world.restore_from_seed(TRADER);
        world.wake(TRADER);
        world.run_for(60_000);
        let lines = world.env.phone_stores[TRADER].payments.values();
        let stages = Vec::from_iter(lines.filter_map(|it| Some(it.incoming()?.stage)));
        assert_eq!(stages, [IncomingStage::Received], "after {lag_ms} ms");
    }
}

/// Her uplink ends right behind her reveal. With `is_filed` her session lasts until the verdict.
fn lose_trader_and_relay_after_the_reveal(is_filed: bool) -> World {
    let (mut world, phone, relay) = (world(), Party::Phone(TRADER), Party::Replica(1, 0));
    visit(&mut world, TRADER);
    buy(&mut world, FAR, AMOUNT);
    world.partition(&[&[phone], &[0, 1, 2].map(Party::Tower)]);
    let is_cut = Rc::new(Cell::new(false));
    let cuts = is_cut.clone();
    let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
    world.rewrite((phone, relay), move |all| {
        all.retain(|it| !cuts.replace(cuts.get() || reveals(it)))
    });
    if !is_filed {
        world.withhold_dockets((relay, phone));
    }
    world.wake(TRADER);
    assert!(world.run_until(10_000, |_| is_cut.get()));
    world.run_for(1000);
    world.vanish(TRADER);
    world.remove_taps();
    world.heal();
    visit(&mut world, FAR);
    assert_eq!(shown!(world, FAR, Delivered), 1);
    world.kill_relay(1);
    world.distrust(relay);
    world.set_status(1, RelayStatus::Abandoned);
    world.restore_from_seed(TRADER);
    world
}

#[test]
fn an_order_is_paid_once_though_its_trader_and_her_relay_are_lost_right_after_her_reveal() {
    for (is_filed, end) in [(true, IncomingStage::Received), (false, IncomingStage::Elsewhere)] {
        let mut world = lose_trader_and_relay_after_the_reveal(is_filed);
        world.wake(TRADER);
        world.run_for(60_000);
        world.run_to_height(world.height() + 400);
        buy(&mut world, 2, AMOUNT);
        world.run_for(60_000);
        let lines = world.env.phone_stores[TRADER].payments.values();
        assert_eq!(Vec::from_iter(lines.filter_map(|it| Some(it.incoming()?.stage))), [end]);
        assert_declined(&mut world, 2);
    }
}
