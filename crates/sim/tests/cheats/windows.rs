//! R20: every claim lock has the network's window, which holds all that a relay could stall.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_channel::tx::Commitment;
use tallyfern_sim::cheats::{Job, Miner, Trick};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::phone::Obstacle;
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, Height, Preimage};

use crate::scene::*;

const SMALL: Amount = 200;

fn received(world: &World) -> usize {
    world.events(PAYEE).filter(|it| is_received(it)).count()
}

/// The relay stalls every claim, and publishes all after their timeout. A block has one slot.
fn assert_stalls_are_paid(payees: usize, lifetime: Height) {
    let mut world = World::new(Shape { phones: payees + 1, ..shape(1) });
    world.env.chain.is_mining = false;
    world.env.chain.ledger.set_block_txs(1);
    world.play(0, Trick::Stall);
    let (payer, expiry) = (payees, world.height() + lifetime);
    (0..payees).for_each(|payee| _ = world.pay(payer, payee, SMALL, Expiry::At(expiry)).unwrap());
    visit(&mut world, payer);
    (0..payees).for_each(|payee| world.wake(payee));
    world.run_for(3000);
    (0..payees).for_each(|payee| world.sleep(payee));
    assert!((0..payees).all(|payee| shows(&world, payee, is_pending)));
    let late = Some(expiry);
    let jobs = (0..payees).map(|payee| Job::new(&world.hosted_channel(payee)).publishing_at(late));
    world.turn_thief(RELAY, jobs.collect(), Miner::Bribed);
    pass_blocks(&mut world, lifetime + Height::from(MARGINS.window() + 2 * WINDOW));
    let robbed = (0..payees).filter(|&payee| coins(&world, payee) == START).count();
    assert!(robbed == 0, "the relay has kept {robbed} payments");
}

#[test]
fn fifty_stalled_claims_that_are_published_together_are_all_paid() {
    assert_stalls_are_paid(50, FAR);
}

#[test]
fn fifty_claims_that_were_stalled_at_their_cutoff_are_all_paid() {
    assert_stalls_are_paid(50, life(0));
}

#[test]
fn a_batch_has_the_whole_window_and_its_first_timeout_in_every_lock() {
    let mut world = world();
    let first = hold(&mut world, NEAR + 20);
    for _ in 0..20 {
        world.pay(PAYER, PAYEE, SMALL, Expiry::After(43_200)).unwrap();
    }
    visit(&mut world, PAYER);
    world.play(0, Trick::Stall);
    visit(&mut world, PAYEE);
    let locks = own_channel(&world, PAYEE).state().claims.clone();
    assert_eq!(locks.iter().map(|lock| lock.hashes.len()).sum::<usize>(), 21);
    for lock in locks {
        assert_eq!((lock.timeout, lock.window), (MARGINS.claim_timeout(first), MARGINS.window()));
    }
}

/// Nobody cheats. The payee has signed for both, and its relay closes at the first one's deadline.
fn wake_beside_a_lapsed_neighbour() -> World {
    let mut world = world();
    let first = hold(&mut world, NEAR);
    hold(&mut world, 43_200);
    let channel = own_channel(&world, PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| !world.hosted_channel(PAYEE).publishable().state.claims.is_empty());
    world.vanish(PAYEE);
    world.run_to_height(MARGINS.last_deadline(first));
    assert!(world.run_until(100_000, |world| is_spent(world, &channel)));
    world.wake(PAYEE);
    world
}

#[test]
fn no_sync_succeeds_while_a_payment_waits_for_a_lapsed_neighbour() {
    let mut world = wake_beside_a_lapsed_neighbour();
    swallow_waivers(&mut world);
    assert!(world.run_until(60_000, |world| world.wallet(PAYEE).is_up_to_date()));
    world.sleep(PAYEE);
    assert_eq!(world.wallet(PAYEE).lasting_obstacle(), Some(Obstacle::Locked(1)));
    pass_blocks(&mut world, MARGINS.cutoff_blocks());
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    assert_eq!(world.wallet(PAYEE).lasting_obstacle(), None);
}

#[test]
fn a_payment_does_not_wait_for_a_lapsed_neighbour() {
    let mut world = wake_beside_a_lapsed_neighbour();
    assert!(world.run_until(30_000, |world| world.wallet(PAYEE).is_up_to_date()));
    assert_eq!(received(&world), 1, "it waits for the timeout");
    assert_eq!(world.wallet(PAYEE).lasting_obstacle(), None);
    world.finish();
    let refunds = world.events(PAYER).filter(|it| matches!(it, Event::Refunded { id: 0, .. }));
    assert_eq!(refunds.count(), 1, "the lapsed payment is paid too");
}

#[test]
#[should_panic(expected = "it waits for the timeout")]
fn a_restored_payees_payment_does_not_wait_for_a_lapsed_neighbour() {
    let mut world = wake_beside_a_lapsed_neighbour();
    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    assert!(world.run_until(60_000, |world| received(world) == 1), "it waits for the timeout");
}

/// Gives how many the payee has sent.
fn swallow_waivers(world: &mut World) -> Rc<Cell<usize>> {
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    world.rewrite((Party::Phone(PAYEE), RELAY), move |all| {
        let waivers = all.extract_if(.., |it| matches!(it, ToRelay::WaiveClaim(..)));
        count.set(count.get() + waivers.count());
    });
    sent
}

/// The relay has the gated reveal, and no tower has its record.
#[test]
fn a_lock_whose_reveal_has_left_is_never_waived_not_even_after_a_restore() {
    for restore in [
        "none",
        "from the words",
        "of an earlier file",
        "by copying that file",
        "of the whole handset",
    ] {
        let mut world = world();
        hold(&mut world, NEAR);
        hold(&mut world, 43_200);
        let waivers = swallow_waivers(&mut world);
        world.rewrite((Party::Phone(PAYEE), RELAY), |all| {
            all.retain(|it| {
                !matches!(
                    it,
                    ToRelay::Upload(_) | ToRelay::Page { .. } | ToRelay::ClaimReceipts(..)
                )
            })
        });
        world.wake(PAYEE);
        wait(&mut world, |world| own_channel(world, PAYEE).pending_changes().is_some());
        let earlier = world.image(PAYEE);
        wait(&mut world, |world| shows(world, PAYEE, is_pending));
        world.vanish(PAYEE);
        let channel = own_channel(&world, PAYEE);
        let lock = channel.state().claims[0].clone();
        assert!(lock.is_waivable);
        world.run_to_height(MARGINS.payee_deadline(&lock) + 3);
        assert_published(&world, &channel);
        match restore {
            "from the words" => world.restore_from_seed(PAYEE),
            "of an earlier file" => {
                world.run_copy(PAYEE, earlier.0);
                world.take_over(PAYEE);
            }
            "by copying that file" => _ = world.run_copy(PAYEE, earlier.0),
            "of the whole handset" => world.run_image(PAYEE, earlier),
            _ => {}
        }
        world.wake(PAYEE);
        world.run_for(60_000);
        assert_eq!(waivers.get(), 0, "restore: {restore}");
    }
}

/// The relay's commitment is on chain, with the claim lock of the channel's newest state that has one.
#[track_caller]
fn assert_published(world: &World, channel: &Channel) {
    let live = channel.live_states().filter(|it| !it.state.claims.is_empty()).last().unwrap();
    let txid = Commitment::new(channel.terms(), &live.state, Side::Host).txid();
    assert!(world.ledger().height_of(txid).is_some(), "the lock is not published");
}

/// The relay has published a lock that its sleeping payee has not opened. Gives its cutoff.
fn published_before_the_cutoff() -> (World, Height) {
    let mut world = world();
    let cutoff = MARGINS.cutoff(hold(&mut world, life(30)));
    hold(&mut world, 43_200);
    world.wake(PAYEE);
    wait(&mut world, |world| !world.hosted_channel(PAYEE).publishable().state.claims.is_empty());
    world.vanish(PAYEE);
    let channel = world.hosted_channel(PAYEE);
    world.set_status(0, RelayStatus::Retired);
    world.run_to_height(cutoff - 10);
    assert_published(&world, &channel);
    (world, cutoff)
}

#[test]
fn a_published_lock_is_opened_before_its_cutoff_and_waived_only_well_after_it() {
    for (blocks, expected) in [(0, (2, 0)), (11, (0, 0)), (11 + MARGINS.grace(), (0, 1))] {
        let (mut world, _) = published_before_the_cutoff();
        let waivers = swallow_waivers(&mut world);
        world.run_to_height(world.height() + blocks);
        world.wake(PAYEE);
        world.run_for(20_000);
        assert_eq!((received(&world), waivers.get()), expected, "after {blocks} blocks");
    }
}

/// The second world is the first one's past.
#[test]
fn a_waived_lock_is_not_opened_at_a_later_wake_that_sees_a_lower_height() {
    let (mut world, cutoff) = published_before_the_cutoff();
    let waivers = swallow_waivers(&mut world);
    world.run_to_height(cutoff + 1);
    world.wake(PAYEE);
    wait(&mut world, |_| waivers.get() == 1);
    let (mut past, _) = published_before_the_cutoff();
    past.run_image(PAYEE, world.image(PAYEE));
    past.wake(PAYEE);
    past.run_for(20_000);
    assert!(!shows(&past, PAYEE, |it| is_pending(it) || is_received(it)), "it is opened too");
}

/// The relay keeps the letters until the lost phone could have waived the lock.
#[test]
fn a_restored_wallet_opens_no_lock_that_its_lost_phone_may_have_waived() {
    for is_late in [false, true] {
        let (mut world, cutoff) = published_before_the_cutoff();
        let hashes = Vec::from_iter(world.events(PAYER).filter_map(|it| match it {
            Event::Saved { hash, .. } => Some(*hash),
            _ => None,
        }));
        if is_late {
            world.kill_relay(0);
        }
        world.restore_from_seed(PAYEE);
        world.wake(PAYEE);
        world.run_to_height(cutoff + MARGINS.grace() + 1);
        if is_late {
            world.start_relay(0);
        }
        world.run_for(120_000);
        let claims =
            (cutoff - 10..=world.height()).filter_map(|height| world.ledger().block(height));
        let mut witnesses = claims.flat_map(|it| it.txs.clone()).flat_map(|tx| tx.input.clone());
        let is_preimage =
            |item: &[u8]| item.try_into().is_ok_and(|it| hashes.contains(&Preimage(it).hash()));
        assert_eq!(
            witnesses.any(|it| it.witness.iter().any(is_preimage)),
            !is_late,
            "late: {is_late}"
        );
    }
}
