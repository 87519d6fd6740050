//! The credit between two relays: what it costs, and what it outlasts.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Party};
use tallyfern_wallet::Expiry;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;

use super::*;
use crate::shown;

const BUYER: usize = 0;
const TRADER: usize = 1;
const FIRM: usize = 3;
const WORKER: usize = 5;

fn is_about_credit(message: &ToPeer) -> bool {
    matches!(message, ToPeer::Grant(_) | ToPeer::Draws(_) | ToPeer::Ask(..) | ToPeer::Allowed(..))
}

/// Counts the messages between relays that `is_counted` picks.
fn count(world: &mut World, is_counted: impl Fn(&ToPeer) -> bool + 'static) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let seen = count.clone();
    world.tap(move |frame, _| {
        if frame.from.relay().zip(frame.to.relay()).is_some_and(|(from, to)| from != to) {
            seen.set(seen.get() + frame.messages().into_iter().filter(&is_counted).count());
        }
        Action::Pass
    });
    count
}

#[test]
fn usual_payments_and_idle_relays_send_no_message_about_credit() {
    let mut world = rich_and_poor(100_000_000);
    let messages = count(&mut world, is_about_credit);
    for _ in 0..10 {
        pay(&mut world, BUYER, TRADER, &[5000; 4]);
        pay(&mut world, FIRM, 2, &[5000]);
    }
    run_blocks(&mut world, 100);
    assert_eq!(messages.get(), 0);
}

#[test]
fn a_steady_flow_of_many_times_the_credit_never_asks() {
    let mut world = World::new(Shape { phone_room: 30_000_000, ..shape(2, 2, 10_000_000) });
    fund(&mut world, 0, [200_000_000]);
    run_blocks(&mut world, 20);
    let asks = count(&mut world, |it| matches!(it, ToPeer::Ask(..)));
    (0..20).for_each(|_| pay(&mut world, BUYER, TRADER, &[50_000; 10]));
    assert_eq!(asks.get(), 0);
}

#[test]
fn credit_that_a_delivery_has_spent_is_not_used_again_after_a_cut() {
    let mut world = rich_and_poor(10_000_000);
    let first = offer(&mut world, BUYER, TRADER, &[100_000; 50]);
    collect(&mut world, TRADER, first);
    world.partition(&[&[Party::Replica(0, 0)], &[Party::Replica(1, 0)]]);
    let (wages, sales) =
        (fill(&mut world, FIRM, WORKER), offer(&mut world, BUYER, 7, &[100_000; 50]));
    world.heal();
    run_blocks(&mut world, 10);
    collect(&mut world, WORKER, wages);
    collect(&mut world, 7, sales);
}

/// The sender or the receiver of each message of a large payment loses its leader just then.
#[test]
fn a_failover_at_any_word_about_a_payment_promises_nothing_twice_and_leaks_nothing() {
    for (word, relay) in (1..=6).flat_map(|word| [(word, 0), (word, 1)]) {
        let mut world = World::new(Shape { replicas: 3, ..shape(2, 6, 10_000_000) });
        fund(&mut world, 0, [200_000_000]);
        run_blocks(&mut world, 20);
        let words = count(&mut world, |it| {
            is_about_credit(it) || matches!(it, ToPeer::Notice { .. } | ToPeer::NoticeTaken(_))
        });
        world.pay(BUYER, TRADER, 1_200_000, Expiry::After(20_000)).unwrap();
        world.wake(BUYER);
        assert!(world.run_until(PROMISE_MS, |_| words.get() >= word));
        world.kill(world.leader(relay).unwrap(), Death::PowerCut);
        assert!(world.run_until(PROMISE_MS, |it| shown!(it, BUYER, Saved) == 1), "word {word}");
        run_blocks(&mut world, 10);
        let wages = fill(&mut world, FIRM, WORKER);
        collect(&mut world, WORKER, wages);
        collect(&mut world, TRADER, 1_200_000);
        run_blocks(&mut world, 5);
        assert_eq!(world.leader_status(1).liquidity.needed, 0, "word {word}");
    }
}

#[test]
fn a_draining_relay_is_sent_only_what_it_can_deliver() {
    let mut world = rich_and_poor(3_000_000);
    world.set_status(1, RelayStatus::Draining);
    run_blocks(&mut world, 10);
    assert_eq!(offer(&mut world, BUYER, TRADER, &[5_000_000, 200_000]), 200_000);
    collect(&mut world, TRADER, 200_000);
}

#[test]
fn an_abandoned_peers_credit_is_free_again() {
    let mut world = rich_and_poor(10_000_000);
    world.kill_relay(0);
    run_blocks(&mut world, 5);
    assert_eq!(offer(&mut world, FIRM, WORKER, &[5_000_000]), 0);
    world.set_status(0, RelayStatus::Abandoned);
    run_blocks(&mut world, 5);
    pay(&mut world, FIRM, WORKER, &[5_000_000]);
}

#[test]
fn a_purse_of_tiny_bound_notes_ties_up_little_more_than_it_is_worth() {
    let mut world = World::new(shape(2, 200, 16_000_000));
    run_blocks(&mut world, 20);
    for trader in (1..16).step_by(2) {
        world.keep_purse(BUYER, 500, 100_000, Some(trader)).unwrap();
    }
    visit(&mut world, BUYER);
    run_blocks(&mut world, 3);
    let notes = world.leader_status(0).notes.count;
    let needed = world.leader_status(1).liquidity.needed;
    assert!(notes > 100 && needed < 150_000, "{notes} notes keep {needed}");
}

#[test]
fn a_retired_peer_that_is_down_keeps_the_coins_behind_its_bound_notes() {
    let mut world = rich_and_poor(10_000_000);
    world.keep_purse(BUYER, 1_000_000, 100_000, Some(TRADER)).unwrap();
    visit(&mut world, BUYER);
    let code = world.pay_from_purse(BUYER, TRADER, 1_000_000).unwrap();
    world.accept_notes(TRADER, &code).unwrap();
    world.set_status(0, RelayStatus::Retired);
    run_blocks(&mut world, 10);
    world.kill_relay(0);
    run_blocks(&mut world, 4);
    assert!(world.leader_status(1).liquidity.needed >= 1_000_000, "the notes' coins are free");
    let wages = fill(&mut world, FIRM, WORKER);
    world.start_relay(0);
    run_blocks(&mut world, 5);
    collect(&mut world, WORKER, wages);
    collect(&mut world, TRADER, 1_000_000);
}

#[test]
fn a_payee_that_must_move_goes_to_a_relay_that_can_deliver_what_follows_her() {
    // She draws her next relay, so each of the two is the rich one in turn.
    for rich in [0, 2] {
        let mut world = World::new(shape(3, 3, 3_000_000));
        [1, rich].into_iter().for_each(|relay| fund(&mut world, relay, [200_000_000]));
        run_blocks(&mut world, 20);
        assert_eq!(offer(&mut world, rich.into(), TRADER, &[5_000_000]), 5_000_000);
        world.set_status(1, RelayStatus::Retired);
        run_blocks(&mut world, 10);
        collect_within(&mut world, TRADER, 5_000_000, 2 * PROMISE_MS);
    }
}

#[test]
fn a_large_purse_that_has_lapsed_keeps_no_cap_beside_small_ones() {
    let mut world = rich_and_poor(10_000_000);
    let needed = |it: &World| it.leader_status(1).liquidity.needed;
    for buyer in (2..18).step_by(2) {
        world.keep_purse(buyer, 100_000, 100_000, Some(TRADER)).unwrap();
        visit(&mut world, buyer);
    }
    run_blocks(&mut world, 10);
    let (before, blocks) = (needed(&world), world.margins().cutoff_blocks() + 40);
    world.keep_purse(BUYER, 800_000, blocks, Some(TRADER)).unwrap();
    visit(&mut world, BUYER);
    run_blocks(&mut world, 2);
    assert!(needed(&world) > before + 2_000_000);
    run_blocks(&mut world, blocks + 10);
    assert!(needed(&world) < before + 50_000, "{} is kept, and was {before}", needed(&world));
}

#[test]
fn a_hundred_usual_payments_are_saved_while_one_of_four_relays_is_down() {
    let mut world = World::new(shape(4, 8, 10_000_000));
    run_blocks(&mut world, 30);
    world.kill_relay(1);
    assert_eq!(offer(&mut world, BUYER, TRADER, &[10_000; 100]), 1_000_000);
    world.start_relay(1);
    run_blocks(&mut world, 5);
    collect(&mut world, TRADER, 1_000_000);
}

#[test]
fn twelve_relays_with_busy_merchants_reject_no_ordinary_payment() {
    let (relays, phones) = (12, 48);
    let mut world = World::new(shape(relays, phones, 10_000_000));
    run_blocks(&mut world, 30);
    (0..phones).for_each(|phone| world.wake(phone));
    for round in 0..20 {
        for payer in 2..phones {
            let amount = [300, 1200, 700, 15_000, 2500][(round + payer) % 5];
            let payee = if round % 2 == 0 { payer % 2 } else { (payer + round) % phones };
            world.pay(payer, payee, amount, Expiry::After(20_000)).unwrap();
        }
        world.run_for(1000);
    }
    let sum = |of: &dyn Fn(usize) -> usize| (0..phones).map(of).sum::<usize>();
    let ended =
        |it: &World| sum(&|phone| shown!(it, phone, Delivered) + shown!(it, phone, Rejected));
    assert!(world.run_until(4 * PROMISE_MS, |it| ended(it) == 20 * (phones - 2)));
    assert_eq!(sum(&|phone| shown!(world, phone, Rejected)), 0);
    assert_covered(&world);
}
