//! A payee that owes a repayment is restored with less than its lost phone knew.

use tallyfern_wallet::Event;
use tallyfern_wire::tower::ToTower;

use super::*;

/// It is lost `lost_ms` after it has heard of the refund, and leaves before it reaches a tower.
fn leaves_with_the_debt(lost_ms: u64) -> bool {
    let mut world = reveal_to_a_dead_relay(crate::expiries::world());
    world.wake(PAYEE);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Closed) == 1));
    world.sleep(PAYEE);
    visit(&mut world, PAYER);
    world.wake(PAYEE);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
    world.run_for(lost_ms);
    keeps_it_by_leaving(world)
}

fn restore_with_no_towers(world: &mut World) {
    world.vanish(PAYEE);
    world.remove_taps();
    world.restore_from_seed(PAYEE);
    world.partition(&[&[Party::Phone(PAYEE)], &[0, 1, 2].map(Party::Tower)]);
    world.wake(PAYEE);
}

fn keeps_it_by_leaving(mut world: World) -> bool {
    restore_with_no_towers(&mut world);
    for _ in 0..60 {
        world.run_for(1000);
        _ = world.leave(PAYEE);
    }
    world.sleep(PAYEE);
    mend(&mut world);
    worth(&world) + banked(&world) > BALANCE
}

#[test]
fn a_debt_that_only_the_diary_has_is_not_spent_before_a_tower_is_reached() {
    let kept = (0..3000).step_by(200).find(|&lost_ms| leaves_with_the_debt(lost_ms));
    assert_eq!(kept, None, "it is both refunded and kept");
}

fn moved_and_told_of_the_refund(is_lost: fn(&ToRelay) -> bool) -> World {
    let mut world = moved_with_pending_money();
    world.sleep(PAYEE);
    let ends = (Party::Phone(PAYEE), Party::Replica(0, 0));
    world.rewrite(ends, move |all| all.retain(|it| !is_lost(it)));
    bring_relay_back(&mut world);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
    world
}

#[test]
fn a_debt_that_has_long_been_in_a_later_channel_is_not_spent_before_a_tower_is_reached() {
    let mut world = moved_and_told_of_the_refund(|it| matches!(it, ToRelay::HandBack(..)));
    world.run_for(60_000);
    world.mine(200);
    world.run_for(60_000);
    assert!(!keeps_it_by_leaving(world), "it is both refunded and kept");
}

#[test]
#[should_panic(expected = "it is both refunded and kept")]
fn a_debt_is_not_spent_while_its_towers_and_the_relay_that_paid_it_are_silent() {
    let mut world = moved_and_told_of_the_refund(|it| matches!(it, ToRelay::HandBack(..)));
    world.run_for(60_000);
    world.kill_relay(1);
    assert!(!keeps_it_by_leaving(world), "it is both refunded and kept");
}

#[test]
fn a_debt_that_a_backup_tells_of_before_the_diary_is_handed_back_once() {
    for lost_ms in (0..2000).step_by(200) {
        let mut world = moved_and_told_of_the_refund(|_| false);
        world.run_for(lost_ms);
        restore_with_no_towers(&mut world);
        world.run_for(60_000);
        world.sleep(PAYEE);
        println!("lost after {lost_ms} ms");
        assert_not_kept(world);
    }
}

#[test]
fn an_earlier_relay_may_forget_a_debt_once_that_is_handed_back() {
    let mut world = moved_and_told_of_the_refund(|_| false);
    run_until_dropped(&mut world, |frame| {
        (frame.from, frame.to) == (Party::Phone(PAYEE), Party::Replica(1, 0))
            && frame.messages().iter().any(|it| matches!(it, ToRelay::VerdictStored(_)))
    });
    let balance = world.wallet(PAYEE).balance();
    assert_eq!(balance.channel, balance.spendable, "it is still held back");
}

/// The payer has yet to hear of its refund, so the payment is pending in an open channel.
fn pending_past_its_expiry() -> World {
    let (mut world, expiry) = paid_unheard();
    world.run_to_height(expiry + 1);
    world.heal();
    world.start_relay(1);
    world.run_for(20_000);
    world
}

#[test]
fn a_verdict_that_is_told_again_hands_no_debt_back_before_its_page_is_stored() {
    let (mut world, phone) = (pending_past_its_expiry(), Party::Phone(PAYEE));
    let ends = (phone, Party::Replica(1, 0));
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    world.run_for(240_000);
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    world.partition(&[&[phone], &[0, 1, 2].map(Party::Tower)]);
    let before = world.wallet(PAYEE).balance().channel;
    visit(&mut world, PAYER);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
    world.sleep(PAYEE);
    world.wake(PAYEE);
    world.run_for(30_000);
    assert_eq!(world.wallet(PAYEE).balance().channel, before, "a restore would repay it again");
    let is_refusal = |it: &Event| matches!(it, Event::Trouble(it) if it.contains("not owed"));
    assert!(!world.events(PAYEE).any(is_refusal), "it refuses what it has offered");
    world.sleep(PAYEE);
    world.remove_taps();
    assert_handed_back(&mut world);
}

#[test]
fn a_late_page_from_before_a_splice_drops_no_debt() {
    let mut world = pending_past_its_expiry();
    world.deposit(PAYEE, AMOUNT).unwrap();
    world.wake(PAYEE);
    assert!(world.run_until(120_000, |it| shown!(it, PAYEE, Spliced) == 1));
    restore_with_no_towers(&mut world);
    world.run_for(30_000);
    world.sleep(PAYEE);
    world.heal();
    visit(&mut world, PAYEE);
    mend(&mut world);
    assert_eq!(stage(&world), Some(IncomingStage::Lapsed));
    assert!(worth(&world) <= BALANCE + AMOUNT, "it is both refunded and kept");
    world.finish();
}

#[test]
fn a_payee_that_owes_a_repayment_and_is_lost_in_mid_backlog_has_received_all() {
    let (phone, relay) = (Party::Phone(PAYEE), Party::Replica(1, 0));
    for lost_ms in [58_000, 52_000, 46_000, 40_000] {
        let mut world = refunded_unheard();
        world.sleep(PAYEE);
        // So the debt stays.
        world.rewrite((phone, relay), |all| {
            all.retain(|it| !matches!(it, ToRelay::Repay(_) | ToRelay::HandBack(..)))
        });
        bring_relay_back(&mut world);
        assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
        world.vanish(PAYEE);
        (1000..1120).for_each(|it| _ = world.pay(PAYER, PAYEE, it, Expiry::After(2000)).unwrap());
        visit(&mut world, PAYER);
        world.rewrite((phone, relay), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
        for tower in [0, 1, 2].map(Party::Tower) {
            world.rewrite((phone, tower), |all| all.retain(|it| !matches!(it, ToTower::Diary(_))));
        }
        (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (1000, Some(8));
        world.wake(PAYEE);
        world.run_for(lost_ms);
        world.vanish(PAYEE);
        world.run_for(5000);
        world.remove_taps();
        (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (100, None);
        world.restore_from_seed(PAYEE);
        mend(&mut world);
        let lines = world.env.phone_stores[PAYEE].payments.values();
        let received = lines.filter(|it| matches!(&it.direction, Direction::Incoming(got) if got.stage == IncomingStage::Received));
        assert_eq!(received.count(), 120, "some are not received after {lost_ms} ms");
    }
}
