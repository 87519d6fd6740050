//! A payer whose wake ends before its payment is saved, and who returns much later.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Event, Expiry, OutgoingStage};
use tallyfern_wire::backup::Backup;
use tallyfern_wire::phone::{Rejection, ToPhone, ToRelay};
use tallyfern_wire::{Height, codec};

use crate::scene::*;

const LIFE: Height = 4000;
const RTT_MS: u64 = 300;
/// Of the wake in which the payment is offered again.
const WAKE_MS: u64 = 10 * RTT_MS;
const PAYERS_UP: (Party, Party) = (Party::Phone(PAYER), PAYERS_RELAY);

/// What is lost as the payer's wake ends.
#[derive(Clone, Copy, Debug)]
enum Lost {
    Proposal,
    Signature,
    /// The payer's update is complete, so its diary gets the payment.
    Revocation,
}

const ALL_LOST: [Lost; 3] = [Lost::Proposal, Lost::Signature, Lost::Revocation];

/// The relay has proposed the hold of order 0, and so many blocks have passed.
fn pay_in_a_short_wake(lost: Lost, blocks: Height) -> World {
    let mut world = new_world(Shape { phone_rtt_ms: RTT_MS, ..shape() });
    visit(&mut world, PAYER);
    if let Lost::Revocation = lost {
        world.wake(PAYER);
        world.run_until_quiet();
        world.rewrite(PAYERS_UP, |all| all.retain(|it| !matches!(it, ToRelay::Presigned(_))));
    }
    assert_eq!(world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(LIFE)), Ok(0));
    world.wake(PAYER);
    let revokes = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.revocation.is_some());
    match lost {
        Lost::Proposal => lose(&mut world, (PAYERS_UP.1, PAYERS_UP.0), is_welcome),
        Lost::Signature | Lost::Revocation => lose(&mut world, PAYERS_UP, revokes),
    }
    world.vanish(PAYER);
    world.remove_taps();
    world.run_for(RTT_MS);
    assert!(world.hosted_channel(PAYER).pending_changes().is_some());
    world.mine(blocks);
    world.run_for(5000);
    world
}

/// Runs `then` for each way to be cut, with the next wake cut too at each moment.
fn cut_again(step_ms: usize, mut then: impl FnMut(World, (Lost, u64))) {
    for lost in ALL_LOST {
        for after_ms in (0..WAKE_MS).step_by(step_ms) {
            let mut world = pay_in_a_short_wake(lost, LIFE / 20);
            world.wake(PAYER);
            world.run_for(after_ms);
            world.vanish(PAYER);
            then(world, (lost, after_ms));
        }
    }
}

/// How often the payee has received the order. A run ends with another payment.
fn paid(world: &World) -> usize {
    world.events(PAYEE).filter(|it| matches!(it, Event::Received { amount: AMOUNT, .. })).count()
}

/// The stages of the order's lines in the history.
fn lines(world: &World) -> Vec<OutgoingStage> {
    let lines = world.env.phone_stores[PAYER].payments.values().filter_map(|it| it.outgoing());
    lines.filter(|it| it.id == 0).map(|it| it.stage).collect()
}

#[test]
fn a_payment_has_its_whole_time_from_the_wake_in_which_it_is_saved() {
    for lost in ALL_LOST {
        for blocks in [5, 30, LIFE / 2, LIFE + 50] {
            let mut world = pay_in_a_short_wake(lost, blocks);
            let woke_at = world.height();
            world.wake(PAYER);
            wait(&mut world, |world| world.wallet(PAYER).is_synced());
            assert_eq!((shown!(world, PAYER, Saved), shown!(world, PAYER, Rejected)), (1, 0));
            let life = last_expiry(&world, PAYER) - woke_at;
            assert!((LIFE..=LIFE + LIFE / 100).contains(&life), "{life}: {lost:?}, {blocks}");
            finish_with_no_close(&mut world);
            assert!(matches!(lines(&world)[..], [OutgoingStage::Delivered { .. }]));
        }
    }
}

#[test]
fn a_payer_that_is_soon_back_only_signs() {
    for lost in ALL_LOST {
        let mut world = pay_in_a_short_wake(lost, 5);
        let up = Heard::between(&mut world, PAYERS_UP);
        visit(&mut world, PAYER);
        let is_again = |it: &ToRelay| matches!(it, ToRelay::CallOff(_) | ToRelay::Offer(_));
        assert_eq!((up.count(is_again), shown!(world, PAYER, Saved)), (0, 1));
    }
}

#[test]
fn a_payer_whose_wakes_keep_being_cut_pays_once() {
    cut_again(300, |mut world, case| {
        world.restart_phone(PAYER);
        world.mine(100);
        finish_with_no_close(&mut world);
        let is_delivered = matches!(lines(&world)[..], [OutgoingStage::Delivered { .. }]);
        assert!(is_delivered && paid(&world) == 1, "{case:?}");
    });
}

/// Each wake comes too late for the last one's offer. Tells whether three of them save the order.
fn is_saved_in_wakes_of(wake_ms: u64) -> bool {
    let mut world = pay_in_a_short_wake(Lost::Proposal, LIFE / 20);
    (0..3).any(|_| {
        world.wake(PAYER);
        world.run_for(wake_ms);
        world.vanish(PAYER);
        world.run_to_height(world.height() + LIFE / 100);
        shown!(world, PAYER, Saved) == 1
    })
}

#[test]
fn wakes_that_are_too_short_for_a_renewal_save_the_order_all_the_same() {
    for wake_ms in (3 * RTT_MS + 100..8 * RTT_MS).step_by(100) {
        assert!(is_saved_in_wakes_of(wake_ms), "{wake_ms} ms");
    }
}

#[test]
#[should_panic = "it is never saved"]
fn a_lapsed_order_is_saved_in_wakes_of_under_three_round_trips() {
    assert!(is_saved_in_wakes_of(3 * RTT_MS - 100), "it is never saved");
}

fn restore_a_file_from_before_the_renewal(lost: Lost, has_pages: bool) {
    let mut world = pay_in_a_short_wake(lost, LIFE / 20);
    let old = world.image(PAYER).0;
    world.rewrite(PAYERS_UP, move |all| {
        all.retain(|it| has_pages || !matches!(it, ToRelay::Page { .. }))
    });
    world.wake(PAYER);
    wait(&mut world, |world| shown!(world, PAYER, Saved) == 1);
    world.run_for(RTT_MS);
    world.vanish(PAYER);
    world.remove_taps();
    visit(&mut world, PAYEE);
    world.run_copy(PAYER, old);
    world.take_over(PAYER);
    world.finish();
    let is_one = matches!(lines(&world)[..], [OutgoingStage::Delivered { .. }]);
    assert!(is_one, "it has two lines: {lost:?}");
}

#[test]
fn a_file_from_before_the_renewal_has_one_line_for_the_order_once_it_is_restored() {
    ALL_LOST.into_iter().for_each(|lost| restore_a_file_from_before_the_renewal(lost, true));
}

#[test]
#[should_panic = "it has two lines"]
fn a_file_from_before_a_renewal_that_no_page_has_gets_one_line() {
    restore_a_file_from_before_the_renewal(Lost::Proposal, false);
}

/// Another offer would lapse as well, or could not keep to the expiry that was ordered.
#[test]
fn a_hold_that_lapses_in_its_own_session_or_has_a_fixed_expiry_is_rejected() {
    for is_fixed in [false, true] {
        let mut world = new_world(shape());
        visit(&mut world, PAYER);
        let expiry = if is_fixed { Expiry::At(world.height() + 40) } else { SHORT };
        world.pay(PAYER, PAYEE, AMOUNT, expiry).unwrap();
        let signs = |it: &ToRelay| matches!(it, ToRelay::Step(_));
        let late = Rc::new(RefCell::new(Vec::new()));
        let kept = late.clone();
        world.rewrite(PAYERS_UP, move |all| {
            kept.borrow_mut().extend(all.extract_if(.., |it| signs(it)))
        });
        world.wake(PAYER);
        wait(&mut world, |_| !late.borrow().is_empty());
        is_fixed.then(|| world.vanish(PAYER));
        world.remove_taps();
        world.mine(50);
        world.run_for(1000);
        let up = Heard::between(&mut world, PAYERS_UP);
        match is_fixed {
            true => world.wake(PAYER),
            false => late
                .take()
                .iter()
                .for_each(|it| assert!(say(&mut world.env, PAYERS_UP.0, PAYERS_UP.1, it))),
        }
        world.run_for(20_000);
        assert_eq!(lines(&world), [OutgoingStage::Rejected(Rejection::Lapsed)], "{is_fixed}");
        assert_eq!(up.count(|it| matches!(it, ToRelay::Offer(_))), 0);
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_restore_at_any_moment_shows_one_line_at_most_and_rejects_nothing_that_is_paid() {
    let mut payments = 0;
    cut_again(150, |mut world, case| {
        payments += restore_and_count(&mut world, case);
    });
    assert!(payments >= ALL_LOST.len());
}

/// Gives how often the order is paid.
fn restore_and_count(world: &mut World, case: impl std::fmt::Debug) -> usize {
    world.restore_from_seed(PAYER);
    world.finish();
    let rejected = world.events(PAYER).filter(|it| matches!(it, Event::Rejected { id: 0, .. }));
    match (paid(world), rejected.count(), &lines(world)[..]) {
        (0, _, [] | [OutgoingStage::Rejected(_)]) => 0,
        (1, 0, [OutgoingStage::Delivered { .. }]) => 1,
        wrong => panic!("{wrong:?}: {case:?}"),
    }
}

/// A slow link carries no page while payments wait, and this payer always has another.
#[test]
fn on_a_slow_link_the_order_does_not_wait_behind_other_payments() {
    const SLOW_MS: u64 = 2000;
    for lost in ALL_LOST {
        let mut world = pay_in_a_short_wake(lost, LIFE / 20);
        world.env.shape.phone_rtt_ms = SLOW_MS;
        world.wake(PAYER);
        let is_saved =
            |world: &World| world.events(PAYER).any(|it| matches!(it, Event::Saved { id: 0, .. }));
        let is_in_time = (0..30).any(|_| {
            world.pay(PAYER, PAYEE, 1000, Expiry::After(LIFE)).unwrap();
            world.run_until(1000, is_saved)
        });
        assert!(is_in_time, "{lost:?}");
        world.vanish(PAYER);
        world.env.shape.phone_rtt_ms = RTT_MS;
        assert_eq!(restore_and_count(&mut world, lost), 1);
    }
}

#[test]
fn a_cancel_or_a_close_at_any_moment_ends_it_unless_it_is_saved() {
    let ends: [fn(&mut World); 2] = [|it| it.cancel(PAYER, 0), |it| it.close(PAYER).unwrap()];
    for end in ends {
        cut_again(300, |mut world, case @ (_, after_ms)| {
            end(&mut world);
            world.finish();
            let shown = [shown!(world, PAYER, Rejected), paid(&world)];
            assert!(shown == [1, 0] || (shown == [0, 1] && after_ms > 3 * RTT_MS), "{case:?}");
            assert_eq!(lines(&world).len(), 1);
        });
    }
}

#[test]
fn it_is_not_offered_again_once_its_day_in_the_outbox_is_over() {
    let mut world = pay_in_a_short_wake(Lost::Proposal, LIFE / 2);
    world.reboot_phone(PAYER, None);
    world.shift_clock(PAYER, 25 * 3_600_000);
    visit(&mut world, PAYER);
    assert_eq!(lines(&world), [OutgoingStage::Rejected(Rejection::Unsent)]);
    finish_with_no_close(&mut world);
}

/// The relay keeps the lapsed offer with its receipt, and no page or backup has the renewed one.
#[test]
fn no_relay_has_a_restored_wallet_reject_an_order_that_was_renewed_and_paid() {
    for lost in ALL_LOST {
        let mut world = pay_in_a_short_wake(lost, LIFE / 2);
        world.distrust(PAYERS_RELAY);
        let mut is_renewed = false;
        world.rewrite(PAYERS_UP, move |all| {
            is_renewed |= all.iter().any(|it| matches!(it, ToRelay::Offer(_)));
            all.retain(|it| match it {
                ToRelay::Page { .. } => !is_renewed,
                _ => !matches!(it, ToRelay::OutcomeStored(_)),
            })
        });
        world.wake(PAYER);
        wait(&mut world, |world| shown!(world, PAYER, Saved) == 1);
        world.vanish(PAYER);
        world.remove_taps();
        visit(&mut world, PAYEE);
        world.rewrite((PAYERS_UP.1, PAYERS_UP.0), |all| {
            for message in all {
                if let ToPhone::BackupPart(part) = message
                    && let Ok((mut backup, end)) = Backup::decode(part)
                {
                    backup.channels.iter_mut().for_each(|it| it.sent.retain(|it| !it.is_saved));
                    assert!(backup.channels.iter().any(|it| !it.receipts.is_empty()));
                    *part = codec::encode(&(backup, end));
                }
            }
        });
        world.restore_from_seed(PAYER);
        world.wake(PAYER);
        world.run_to_height(world.height() + 200);
        assert_eq!((paid(&world), shown!(world, PAYER, Rejected)), (1, 0), "{lost:?}");
    }
}
