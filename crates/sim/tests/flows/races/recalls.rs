//! A payee moves while its payment's lock is on a trunk that has ended.

use bitcoin::{OutPoint, Transaction};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{OutputStatus, shown_preimages};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToPhone;

use crate::{AMOUNT, LONG, hold, run_until_dropped, shown, visit};

const PAYEE: usize = 1;
const PAYERS_RELAY: Party = Party::Replica(0, 0);
const OLD_RELAY: Party = Party::Replica(1, 0);
const PROMISED_MS: u64 = 30_000;

/// All that is held has its trunk lock, and the payee has missed the proposal of its claim locks.
fn vanish_in_mid_claim(world: &mut World) {
    world.wake(PAYEE);
    let proposes = |it: &ToPhone| matches!(it, ToPhone::Step(_) | ToPhone::Draft(_));
    run_until_dropped(world, move |frame| {
        frame.to == Party::Phone(PAYEE) && frame.messages().iter().any(proposes)
    });
    world.sleep(PAYEE);
    assert_eq!(shown!(world, PAYEE, Pending), 0);
}

/// Gives a world in which the payee will move when it wakes, and where its lock is on chain.
fn stranded(relays: u16, amount: Amount) -> (World, OutPoint) {
    let mut world = World::new(Shape { phones: 2, relays, ..Shape::default() });
    let urgent = hold(&mut world, 0, PAYEE, Expiry::After(40));
    world.pay(0, PAYEE, amount, LONG).unwrap();
    visit(&mut world, 0);
    vanish_in_mid_claim(&mut world);
    let trunk = world.env.hosted(world.trunks(0, 1)[0]).unwrap().1.channel;
    // The payer's relay closes the trunk over the urgent payment's lock, and so publishes both.
    world.kill_relay(1);
    world.run_to_height(urgent);
    world.set_status(1, RelayStatus::Retired);
    world.start_relay(1);
    world.run_to_height(urgent + 5);
    let commitment = spender(&world, trunk.terms().funding).unwrap().compute_txid();
    let mut locks = [3, 4].into_iter().map(|vout| OutPoint::new(commitment, vout));
    let lock = locks.find(|&it| spender(&world, it).is_none()).unwrap();
    (world, lock)
}

fn spender(world: &World, outpoint: OutPoint) -> Option<Transaction> {
    match world.ledger().output(outpoint) {
        OutputStatus::Spent(spend) => Some((*spend.tx).clone()),
        _ => None,
    }
}

#[track_caller]
fn assert_paid_in_time(world: &mut World) {
    assert!(world.run_until(2 * PROMISED_MS, |world| shown!(world, PAYEE, Opened) == 2));
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Received) == 1));
}

#[test]
fn a_payment_follows_its_payee_from_behind_a_closed_trunks_lock() {
    for (relays, amount) in [(2, AMOUNT), (2, 1), (3, AMOUNT), (4, AMOUNT)] {
        let (mut world, lock) = stranded(relays, amount);
        world.wake(PAYEE);
        assert_paid_in_time(&mut world);
        assert_eq!(shown_preimages(&spender(&world, lock).expect("it is back")).count(), 0);
        assert_ne!(world.wallet(PAYEE).relay().0, 1);
        world.finish();
        assert_eq!(shown!(world, 0, Refunded), 1);
    }
}

#[test]
fn a_recall_resumes_after_either_relay_loses_power_at_any_write() {
    for relay in [PAYERS_RELAY, OLD_RELAY] {
        for edge in 1.. {
            let (mut world, _) = stranded(2, AMOUNT);
            world.wake(PAYEE);
            assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Moved) == 1));
            world.crash_at_write(relay, edge);
            let is_over = |it: &World| !it.is_fused(relay) || shown!(it, PAYEE, Received) == 1;
            assert!(world.run_until(2 * PROMISED_MS, is_over));
            if world.is_fused(relay) {
                assert!(edge > 20, "only {edge} writes");
                break;
            }
            world.start_relay(relay.relay().unwrap());
            assert_paid_in_time(&mut world);
            world.finish();
        }
    }
}

#[test]
fn a_payment_waits_until_its_locks_return_is_final() {
    let (mut world, lock) = stranded(2, AMOUNT);
    world.wake(PAYEE);
    assert!(world.run_until(2 * PROMISED_MS, |world| spender(world, lock).is_some()));
    world.env.chain.is_mining = false;
    world.run_for(5000);
    assert_eq!(shown!(world, PAYEE, Pending), 0);
    // The waiver is stored, so the old relay is needed no more.
    world.kill_relay(1);
    world.kill_relay(0);
    world.reorg_and_drop(1);
    world.start_relay(0);
    world.env.chain.is_mining = true;
    assert_paid_in_time(&mut world);
    world.finish();
}

#[test]
fn a_return_that_a_deep_reorg_undoes_is_made_again() {
    let (mut world, lock) = stranded(2, AMOUNT);
    world.env.history.chain_is_harsh = true;
    world.wake(PAYEE);
    assert_paid_in_time(&mut world);
    let returned = spender(&world, lock).unwrap();
    let height = world.ledger().height_of(returned.compute_txid()).unwrap();
    world.reorg_and_drop(world.height() + 1 - height);
    assert_eq!(spender(&world, lock), None);
    world.run_to_height(height + 10);
    assert_eq!(spender(&world, lock), Some(returned));
    world.finish();
}

#[test]
fn a_payment_follows_its_payee_from_behind_a_void_trunks_lock() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    let trunk = world.env.hosted(world.trunks(0, 1)[0]).unwrap().1.channel.terms().funding.txid;
    hold(&mut world, 0, PAYEE, LONG);
    vanish_in_mid_claim(&mut world);
    let depth = world.height() + 1 - world.ledger().height_of(trunk).unwrap();
    let undone = world.reorg_and_drop(depth);
    let funding = undone.iter().find(|tx| tx.compute_txid() == trunk).unwrap();
    assert!(world.confirm_instead(world.respend(funding).unwrap()));
    world.run_to_height(world.height() + 10);
    world.set_status(1, RelayStatus::Retired);
    world.run_to_height(world.height() + 5);
    world.wake(PAYEE);
    assert_paid_in_time(&mut world);
    assert_eq!(world.wallet(PAYEE).relay().0, 0);
    world.finish();
}
