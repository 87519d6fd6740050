//! Losses and floods that are beyond what the network outlasts today.

mod old_wallets;

use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wallet::Event;
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;

use crate::{AMOUNT, BALANCE, LONG, hold, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;

fn after_a_payment() -> World {
    let mut world = World::new(Shape { phones: 2, towers: 6, block_txs: 20, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, LONG);
    [PAYEE, PAYER].into_iter().for_each(|phone| visit(&mut world, phone));
    world
}

fn pay_after_a_restore_past_a_gone_relay(world: &mut World) {
    world.set_status(1, RelayStatus::Retired);
    world.run_to_height(world.height() + 40);
    world.mine(150);
    world.run_for(5000);
    world.kill_relay(1);
    world.erase_diary(PAYEE);
    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    world.run_for(60_000);
    world.pay(PAYER, PAYEE, AMOUNT, LONG).unwrap();
    world.wake(PAYER);
}

#[test]
#[should_panic(expected = "the breach is not punished")]
fn an_old_state_is_guarded_though_its_group_was_removed_by_force() {
    let mut world = after_a_payment();
    let lost = world
        .events(PAYEE)
        .find_map(|it| match it {
            Event::TowerAck { tower, .. } => Some(world.env.directory.tower(*tower)?.group),
            _ => None,
        })
        .unwrap();
    for tower in world.env.directory.clone().group(lost) {
        world.kill(Party::Tower(tower.id.0), Death::Crash);
    }
    world.retire_group(lost).unwrap();
    world.restart_towers();
    world.run_for(4000);
    world.remove_group(lost, true).unwrap();
    world.restart_towers();
    world.run_for(4000);
    assert!(world.steal(PAYEE, Side::Host));
    world.run_to_height(world.height() + 60);
    world.wake(PAYEE);
    world.run_for(60_000);
    let left = world.wallet(PAYEE).holdings().total();
    assert!(left > 2 * BALANCE, "the breach is not punished: the payee has {left}");
}

#[test]
#[should_panic(expected = "no penalty confirms in the window")]
fn a_breach_is_punished_in_a_flood_that_outbids_everybody() {
    let is_punished = |fee_multiple| {
        let mut world = after_a_payment();
        let funding = world.wallet(PAYEE).channel().unwrap().terms().funding;
        let window = u32::from(world.env.shape.penalty_window);
        world.flood(2 * window, fee_multiple);
        assert!(world.steal(PAYEE, Side::Host));
        world.run_to_height(world.height() + window - 1);
        let spender = |it| match world.ledger().output(it) {
            tallyfern_wire::chain::OutputStatus::Spent(spend) => Some(spend.tx.compute_txid()),
            _ => None,
        };
        spender(bitcoin::OutPoint::new(spender(funding).unwrap(), 0)).is_some()
    };
    assert!(is_punished(2.0));
    assert!(is_punished(20_000.0), "no penalty confirms in the window");
}

fn is_back_after_the_loss_of_two_disks(has_diary: bool, is_abandoned: bool) -> bool {
    let mut world = World::new(Shape { phones: 2, replicas: 3, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, LONG);
    visit(&mut world, PAYEE);
    let lost = [0, 1].map(|it| Party::Replica(1, it));
    lost.iter().for_each(|&it| world.kill(it, Death::Crash));
    lost.iter().for_each(|&it| world.start(it, Disk::Empty));
    if !has_diary {
        world.erase_diary(PAYEE);
    }
    if is_abandoned {
        world.set_status(1, RelayStatus::Abandoned);
    }
    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    world.run_for(120_000);
    if let Some(exit) = world.wallet(PAYEE).exit_height() {
        world.mine(exit.saturating_sub(world.height()));
    }
    world.run_until(200_000, |it| it.wallet(PAYEE).balance().spendable >= BALANCE)
}

#[test]
fn a_channels_money_comes_back_though_its_phone_and_two_of_its_relays_disks_are_lost() {
    for case @ (has_diary, is_abandoned) in [(true, true), (true, false), (false, true)] {
        let is_back = is_back_after_the_loss_of_two_disks(has_diary, is_abandoned);
        assert!(is_back, "its money stays locked: {case:?}");
    }
}

#[test]
fn a_wallet_with_no_diary_that_is_restored_after_its_relay_has_gone_is_paid() {
    let mut world = after_a_payment();
    pay_after_a_restore_past_a_gone_relay(&mut world);
    let before = shown!(world, PAYEE, Received);
    assert!(
        world.run_until(120_000, |it| shown!(it, PAYEE, Received) > before),
        "the payment waits"
    );
}

#[test]
fn strangers_who_pay_each_other_do_not_use_up_their_relays_quota() {
    let is_finished = |strangers_payments| {
        let tower_quotas = Quotas { relay_bytes: 80_000, ..Quotas::UNLIMITED };
        let mut world = World::new(Shape { relays: 1, tower_quotas, ..Shape::default() });
        [2, 3].into_iter().for_each(|stranger| world.wake(stranger));
        for _ in 0..strangers_payments {
            _ = world.pay(2, 3, 1, LONG);
            world.run_for(1000);
        }
        [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
        (1..=5).all(|count| {
            world.pay(PAYER, PAYEE, AMOUNT, LONG).unwrap();
            world.run_until(30_000, |it| shown!(it, PAYEE, Received) == count)
        })
    };
    assert!(is_finished(0));
    assert!(is_finished(100), "the payment does not finish");
}
