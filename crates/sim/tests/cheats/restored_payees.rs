//! A payee is restored while its diary has a payment as pending (R5).

use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Action, Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::phone::{ToPhone, ToRelay, Verdict};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{PaymentHash, RefundToken};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

fn hide_verdicts(world: &mut World) {
    let is_true = |it: &ToPhone| matches!(it, ToPhone::Verdict(_, Verdict::Delivered));
    world.rewrite((RELAY, PHONE), move |all| all.retain(|it| !is_true(it)));
    world.withhold_dockets((RELAY, PHONE));
}

/// The lost phone has shown it as received, and the relay has the payer's refund token.
fn call_it_refunded_after_a_restore(is_paid_on_chain: bool) {
    let mut world = world();
    hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    world.distrust(RELAY);
    hide_verdicts(&mut world);
    let settles = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.state > 1);
    world.rewrite((PHONE, RELAY), move |all| all.retain(|it| !(is_paid_on_chain && settles(it))));
    visit(&mut world, PAYEE);
    if is_paid_on_chain {
        let channel = world.hosted_channel(PAYEE);
        assert_eq!(channel.publishable().state.claims.len(), 1);
        assert!(world.confirm_instead(Job::new(&channel).commitment(world.ledger())));
    }
    world.wake(PAYEE);
    world.run_for(30_000);
    assert!(!shows(&world, PAYEE, is_received));

    world.remove_taps();
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| matches!(it, ToRelay::Docket(_))));
    for tower in TOWERS {
        let is_docket = world.docket_test();
        world.rewrite((PHONE, tower), move |all| all.retain(&is_docket));
    }
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Verdict(hash, Verdict::Delivered)));
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    lose_phone(&mut world, PAYEE);
    // The chain alone must do.
    is_paid_on_chain.then(|| world.erase_dockets(PAYEE));

    call_it_refunded(&mut world, hash);
    assert_it_is_kept(&mut world);
    assert_eq!(world.events(PAYEE).filter(|it| is_received(it)).count(), 2);
}

fn call_it_refunded(world: &mut World, hash: PaymentHash) {
    world.remove_taps();
    let payers_seed = world.env.shape.seed_of(Party::Phone(PAYER));
    let token = RefundToken(payers_seed.derive("refund token", &[&hash.0]).0);
    world.rewrite((RELAY, PHONE), move |all| {
        for message in all {
            if let ToPhone::Verdict(_, verdict) = message {
                *verdict = Verdict::Refunded(token);
            }
        }
    });
}

fn assert_it_is_kept(world: &mut World) {
    world.wake(PAYEE);
    world.run_for(30_000);
    pass_blocks(world, BURIED_BLOCKS);
    world.run_for(30_000);
    let has_lapsed = shows(world, PAYEE, |it| matches!(it, Event::Lapsed { .. }));
    assert!(!has_lapsed, "a payment that was received has lapsed");
    assert!(world.wallet(PAYEE).balance().spendable + SWEEPS >= START + AMOUNT);
}

/// Towers have the page that says *received*, and the relay has heard nothing since its verdict.
fn lost_with_its_page_stored() -> World {
    let mut world = world();
    hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    world.distrust(RELAY);
    hide_verdicts(&mut world);
    visit(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(30_000);
    world.remove_taps();
    world.rewrite((PHONE, RELAY), |all: &mut Vec<ToRelay>| all.clear());
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Verdict(hash, Verdict::Delivered)));
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    world.run_for(90_000);
    lose_phone(&mut world, PAYEE);
    call_it_refunded(&mut world, hash);
    world
}

#[test]
fn a_restored_payee_hands_nothing_back_until_it_has_read_its_whole_diary() {
    let mut world = lost_with_its_page_stored();
    world.partition(&[&[PHONE], &TOWERS]);
    world.wake(PAYEE);
    world.run_for(60_000);
    world.heal();
    world.run_for(60_000);
    assert_it_is_kept(&mut world);
    assert_eq!(world.events(PAYEE).filter(|it| is_received(it)).count(), 2);
}

#[test]
fn a_restored_payee_keeps_what_the_chain_has_paid_it_in_time() {
    call_it_refunded_after_a_restore(true);
}

#[test]
fn a_restored_payee_keeps_what_it_had_received_with_no_page() {
    call_it_refunded_after_a_restore(false);
}

#[test]
fn a_restored_payee_hands_nothing_back_if_its_towers_have_lost_pages() {
    let mut world = lost_with_its_page_stored();
    world.erase_diary(PAYEE);
    assert_it_is_kept(&mut world);
}

/// Its lock has timed out beside a neighbour's, so the relay offers it again.
#[test]
fn a_letter_waits_if_a_late_page_has_its_payment_as_pending() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    hold(&mut world, 10 * FAR);
    world.distrust(RELAY);
    let is_reveal = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
    world.rewrite((PHONE, RELAY), move |all| all.retain(|it| !is_reveal(it)));
    for tower in TOWERS {
        world.rewrite((PHONE, tower), |all| all.retain(|it| !matches!(it, ToTower::Upload { .. })));
    }
    visit(&mut world, PAYEE);
    lose_phone(&mut world, PAYEE);
    outwait(&mut world, expiry);

    world.remove_taps();
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Release(_))));
    world.partition(&[&[PHONE], &TOWERS]);
    world.wake(PAYEE);
    world.run_for(60_000);
    world.sleep(PAYEE);
    world.heal();
    TOWERS.into_iter().for_each(|tower| world.delay(tower, PHONE, 300));
    // Only the page tells of the claim, which the chain then ends.
    let has_read =
        |world: &World| shows(world, PAYEE, |it| matches!(it, Event::Interrupted { .. }));
    assert!(!has_read(&world));
    world.wake(PAYEE);
    wait(&mut world, has_read);
    world.run_for(5000);
    let findings = &world.env.history.findings;
    assert!(findings.iter().all(|it| it.check != "invariant"), "{findings:?}");

    world.sleep(PAYEE);
    world.remove_taps();
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_received));
}

/// One hash is then both a hold's and a claim's, and the end of one says nothing of the other.
#[test]
fn a_wallet_that_has_paid_itself_gets_both_lines_back_though_the_outcome_comes_before_the_backup() {
    let mut world = world();
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Release(_))));
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Draft(_))));
    world.pay(PAYEE, PAYEE, AMOUNT, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYEE);
    world.remove_taps();

    // No page tells of the claim, and the phone hears of no end.
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    for tower in TOWERS {
        world.rewrite((PHONE, tower), |all| all.retain(|it| !matches!(it, ToTower::Diary(_))));
    }
    hide_verdicts(&mut world);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_pending));
    lose_phone(&mut world, PAYEE);
    world.remove_taps();

    let is_backup = |it: &ToPhone| matches!(it, ToPhone::BackupPart(_));
    world.tap(move |frame, _| {
        let is_cut =
            (frame.from, frame.to) == (RELAY, PHONE) && frame.messages().iter().any(is_backup);
        if is_cut { Action::Cut } else { Action::Pass }
    });
    world.wake(PAYEE);
    let is_delivered = |world: &World| {
        let lines = world.env.phone_stores[PAYEE].payments.values();
        lines.filter(|it| !it.is_open()).any(|it| it.outgoing().is_some())
    };
    assert!(world.run_until(120_000, is_delivered), "the case is not reached");
    world.remove_taps();
    assert!(
        world.run_until(120_000, |world| shows(world, PAYEE, is_received)),
        "its claim is lost"
    );
}
