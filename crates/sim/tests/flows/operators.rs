//! The operator's money: fees, books and withdrawals.

use std::sync::Arc;

use tallyfern_admin::{Flows, Money};
use tallyfern_relay::{FEE_RESERVE, Prefix};
use tallyfern_sim::{Disk, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::{SPLICE_FEE, Side};
use tallyfern_wire::crypto::{Secret, VerifyKey};
use tallyfern_wire::directory::{Directory, FeeRate, RelayStatus};
use tallyfern_wire::treasury::{HonouredFee, WithdrawalOrder};
use tallyfern_wire::{Amount, RelayId};

use crate::rollbacks::{back_up, roll_back};
use crate::{AMOUNT, FEE, hold, shown, visit};

const LONG: Expiry = Expiry::After(2000);
const TAKEN: Amount = 1_234_567;

fn sign(world: &mut World, change: impl FnOnce(&mut Directory)) {
    change(Arc::make_mut(&mut world.env.directory));
    world.set_status(0, world.env.directory.status(RelayId(0)));
}

fn bank() -> VerifyKey {
    Secret([9; 32]).coin_key().public()
}

fn at_bank(world: &World) -> Vec<Amount> {
    world.ledger().coins(&bank()).iter().map(|coin| coin.amount).collect()
}

fn order(world: &mut World, amount: Amount) {
    let coin = world.relay_books(0).quiet_coin.unwrap().outpoint;
    let order = WithdrawalOrder { relay: RelayId(0), amount, to: bank(), coin };
    sign(world, |it| it.treasury.withdrawals = vec![order]);
}

fn run_blocks(world: &mut World, blocks: u32) {
    world.run_to_height(world.height() + blocks);
}

#[track_caller]
fn totals(world: &World, relay: u16) -> Flows {
    let books = world.relay_books(relay);
    assert!(books.reconcile(), "{books:?}");
    books.totals()
}

#[test]
fn a_payment_keeps_its_quote_through_the_grace_and_is_then_rejected_at_no_cost() {
    let mut world = World::new(Shape { phones: 6, ..Shape::default() });
    let (rate, until) = (world.env.directory.relays[0].fee, world.height() + 30);
    let fees = |world: &World, phone| {
        let fee = |it: &Event| if let Event::Saved { fee, .. } = it { Some(*fee) } else { None };
        Vec::from_iter(world.events(phone).filter_map(fee))
    };
    [0, 2, 4].into_iter().for_each(|phone| _ = world.pay(phone, 1, AMOUNT, LONG).unwrap());
    sign(&mut world, |it| {
        it.relays[0].fee.base += 100;
        it.treasury.honoured.push(HonouredFee { relay: RelayId(0), rate, until });
    });
    run_blocks(&mut world, 5);
    visit(&mut world, 0);
    hold(&mut world, 0, 1, LONG);
    assert_eq!(fees(&world, 0), [FEE, FEE + 100]);

    world.run_to_height(until + 5);
    visit(&mut world, 2);
    hold(&mut world, 2, 1, LONG);
    assert_eq!((shown!(world, 2, Rejected), fees(&world, 2)), (1, vec![FEE + 100]));

    sign(&mut world, |it| it.relays[0].fee = FeeRate { base: 0, parts_per_million: 0 });
    run_blocks(&mut world, 5);
    visit(&mut world, 4);
    hold(&mut world, 4, 1, LONG);
    assert_eq!(fees(&world, 4), [FEE, 0]);
    visit(&mut world, 1);
    assert_eq!(totals(&world, 0).payment_fees, Money::from(4 * FEE + 200));
}

#[test]
fn the_relays_chain_fees_are_all_that_their_transactions_have_burned() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    [1, 0].into_iter().for_each(|phone| visit(&mut world, phone));
    world.deposit(0, 50_000).unwrap();
    world.leave(1).unwrap();
    (0..2).for_each(|phone| world.wake(phone));
    run_blocks(&mut world, 20);
    let txs = (1..=world.height()).flat_map(|it| world.ledger().block(it).unwrap().txs);
    let (mut outputs, mut burned) = (std::collections::BTreeMap::new(), 0);
    for tx in txs {
        let values = Vec::from_iter(tx.output.iter().map(|it| it.value.to_sat()));
        let worth = |it: &bitcoin::TxIn| {
            outputs
                .get(&it.previous_output.txid)
                .map(|all: &Vec<u64>| all[it.previous_output.vout as usize])
        };
        let spent: Option<u64> = tx.input.iter().map(worth).sum();
        burned += spent.map_or(0, |it| it - values.iter().sum::<u64>());
        outputs.insert(tx.compute_txid(), values);
    }
    let bells = world.env.relay_stores.iter().flat_map(|it| it.channels());
    let bells = bells.filter_map(|it| match world.ledger().output(it.channel.terms().bell()?) {
        tallyfern_wire::chain::OutputStatus::Unspent { amount, .. } => Some(amount),
        _ => None,
    });
    let both: Flows = (0..2).map(|relay| totals(&world, relay)).sum();
    let expected = Flows {
        paid_in: both.paid_in,
        payment_fees: FEE.into(),
        splice_fees: SPLICE_FEE.into(),
        chain_fees: (burned + bells.sum::<u64>()).into(),
        ..Flows::default()
    };
    assert_eq!(both, expected);
}

#[test]
fn a_penalty_is_won_by_one_relay_and_lost_by_the_other() {
    let mut world = World::new(Shape::default());
    for (from, to) in [(0, 1), (1, 0), (0, 1)] {
        hold(&mut world, from, to, LONG);
        [to, from].into_iter().for_each(|phone| visit(&mut world, phone));
    }
    let [first, second] = [0, 1].map(|phone| world.hosted_channel(phone).state().balances);
    run_blocks(&mut world, 10);
    let (capacity, fees) = (world.hosted_channel(1).terms().capacity, totals(&world, 1).chain_fees);
    assert!(world.steal(0, Side::Guest) && world.steal(1, Side::Host));
    run_blocks(&mut world, 20);
    assert_eq!(totals(&world, 0).won_in_closes, first.guest.into());
    let cheater = totals(&world, 1);
    assert!(cheater.lost_in_closes > second.host.into());
    assert_eq!(
        cheater.lost_in_closes + cheater.chain_fees - fees,
        (capacity - second.guest).into()
    );
    world.finish();
}

#[test]
fn books_that_have_lost_a_record_do_not_reconcile() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    run_blocks(&mut world, 2);
    let leader = world.leader(0).unwrap();
    world.kill_relay(0);
    world.drop_table(leader, Prefix::Payments);
    let stock =
        tallyfern_relay::Stocktaking::of(&world.replica_state(leader), RelayStatus::Serving);
    assert_eq!(stock.unwrap().into_books().difference(), -Money::from(AMOUNT + FEE));

    world.reorg_and_drop(world.height() - 1);
    assert!(world.relay_books(0).missing_on_chain > 0 && !world.relay_books(0).reconcile());
}

#[test]
fn a_withdrawal_is_paid_once_wherever_the_relay_is_killed_and_though_a_reorg_drops_it() {
    for delay_ms in (0..4000).step_by(500) {
        let mut world = World::new(Shape::default());
        world.env.history.chain_is_harsh = true;
        run_blocks(&mut world, 5);
        let start = world.height();
        order(&mut world, TAKEN);
        world.run_for(delay_ms);
        world.kill_relay(0);
        world.start_relay(0);
        run_blocks(&mut world, 8);
        assert_eq!(at_bank(&world), [TAKEN]);
        world.reorg_and_drop(world.height() - start);
        assert!(at_bank(&world).is_empty());
        world.finish();
        assert_eq!((at_bank(&world), totals(&world, 0).withdrawn), (vec![TAKEN], TAKEN.into()));
    }
}

#[test]
fn old_disks_repeat_no_withdrawal_and_can_still_make_the_next() {
    for disk in [Disk::Old, Disk::Empty] {
        let mut world = World::new(Shape::default());
        run_blocks(&mut world, 5);
        back_up(&mut world);
        hold(&mut world, 0, 1, LONG);
        order(&mut world, TAKEN);
        run_blocks(&mut world, 8);
        roll_back(&mut world, disk);
        run_blocks(&mut world, 8);
        assert!(world.leader_status(0).old_disks.is_some());
        assert_eq!((at_bank(&world), totals(&world, 0).withdrawn), (vec![TAKEN], TAKEN.into()));
        order(&mut world, TAKEN);
        run_blocks(&mut world, 8);
        assert_eq!(at_bank(&world), [TAKEN; 2]);
    }
}

#[test]
fn a_withdrawal_waits_while_held_payments_need_the_money() {
    let mut world = World::new(Shape::default());
    run_blocks(&mut world, 10);
    let spare = world.relay_books(0).withdrawable - AMOUNT / 2;
    hold(&mut world, 0, 1, LONG);
    order(&mut world, spare);
    run_blocks(&mut world, 8);
    assert!(at_bank(&world).is_empty());
    visit(&mut world, 1);
    assert!(world.run_until(20_000, |it| totals(it, 0).withdrawn > 0));
    assert_eq!(at_bank(&world), [spare]);
    assert!(world.relay_books(0).holdings.coins >= FEE_RESERVE.into());
    world.finish();
}

#[test]
fn a_retired_relay_pays_out_all_that_it_has() {
    let mut world = World::new(Shape::default());
    world.set_status(0, RelayStatus::Draining);
    world.drain();
    world.set_status(0, RelayStatus::Retired);
    assert!(world.run_until(600_000, |it| it.env.relay_stores[0].kept_channels().count() == 0));
    let books = world.relay_books(0);
    order(&mut world, books.withdrawable);
    run_blocks(&mut world, 8);
    assert_eq!(at_bank(&world), [books.withdrawable]);
    assert_eq!(totals(&world, 0).net(), 0, "{books:?}");
}

#[test]
fn a_close_in_the_middle_of_a_payment_to_oneself_wins_and_loses_nothing() {
    for frames in 4..20 {
        let mut world = World::new(Shape::default());
        world.pay(0, 0, AMOUNT, Expiry::After(100)).unwrap();
        world.wake(0);
        world.cut_after(0, frames);
        world.run_until_quiet();
        world.close(0).unwrap();
        world.finish();
    }
}
