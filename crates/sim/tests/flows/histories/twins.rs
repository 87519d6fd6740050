//! That a restored wallet has the transfers of a twin that was never lost.

mod found_coins;
mod in_flight;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wallet::phone::Status;
use tallyfern_wallet::phone::TransferStatus::{self, *};
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use super::PHONE;
use crate::{AMOUNT, BALANCE, LONG, hold, shown};

type Lines = Vec<(TransferStatus, i64)>;

/// Each restore closes a channel, at no cost.
fn lines(world: &World) -> Lines {
    let all = world.env.phone_stores[PHONE].transfers.values().map(|it| (it.status, it.change()));
    let mut lines = Vec::from_iter(all.filter(|it| !matches!(it, (Closing | Closed, 0))));
    lines.sort_by_key(|&(status, change)| (status.name(), change));
    lines
}

fn sync(world: &mut World) {
    world.sleep(PHONE);
    world.wake(PHONE);
    world.run_for(40_000);
}

fn find_coins(world: &mut World) {
    let coins = world.ledger().coins(&world.wallet(PHONE).address().key());
    world.with_wallet(PHONE, |wallet| wallet.keep_found_coins(coins));
}

fn send_coin(world: &mut World, amount: u64) {
    let key = world.wallet(PHONE).address().key();
    world.env.chain.ledger.faucet(&[(key, amount)]).unwrap();
    world.mine(3);
}

/// As the command does it.
fn restore(world: &mut World) {
    world.restore_from_seed(PHONE);
    find_coins(world);
    sync(world);
}

fn restore_in_place(world: &mut World) {
    world.take_over(PHONE);
    find_coins(world);
    sync(world);
}

fn without_towers(world: &mut World, act: impl FnOnce(&mut World)) {
    let towers = Vec::from_iter(world.env.directory.towers.iter().map(|it| Party::Tower(it.id.0)));
    towers.iter().for_each(|&it| world.kill(it, Death::Crash));
    act(world);
    towers.iter().for_each(|&it| world.start(it, Disk::Kept));
    world.run_for(10_000);
}

/// Both twins do the same, and `lose` comes after each of their acts.
fn life(seed: u64, mut lose: impl FnMut(&mut World)) -> Lines {
    let (mut world, mut dice) = (World::new(Shape::default()), ChaCha8Rng::seed_from_u64(seed));
    sync(&mut world);
    for _ in 0..5 {
        // Equal amounts must still make lines of their own.
        let amount = AMOUNT * dice.random_range(1..3);
        match dice.random_range(0..3) {
            0 => world.deposit(PHONE, amount).unwrap(),
            1 => world.withdraw(PHONE, amount).unwrap(),
            _ => {
                world.pay(PHONE, 0, amount, LONG).unwrap();
                world.wake(0);
            }
        }
        sync(&mut world);
        lose(&mut world);
    }
    world.run_to_height(world.height() + BURIED_BLOCKS);
    sync(&mut world);
    lines(&world)
}

#[test]
fn any_restores_leave_the_transfers_of_a_twin_that_was_never_lost() {
    for seed in 0..24 {
        let (mut dice, mut copies, mut ways) = (ChaCha8Rng::seed_from_u64(!seed), vec![], vec![]);
        let restored = life(seed, |world| {
            copies.push(world.image(PHONE).0);
            let way = dice.random_range(0..6);
            ways.push(way);
            match way {
                0 => restore(world),
                1 => restore_in_place(world),
                2 => {
                    world.run_copy(PHONE, copies[dice.random_range(0..copies.len())].clone());
                    restore_in_place(world);
                }
                3 => {
                    without_towers(world, restore);
                    sync(world);
                }
                4 => {
                    without_towers(world, |world| {
                        restore(world);
                        world.sleep(PHONE);
                    });
                    restore_in_place(world);
                }
                _ => {}
            }
        });
        assert_eq!(restored, life(seed, |_| {}), "seed {seed}, restored in the ways {ways:?}");
    }
}

/// It has no channel, and all its money is at its address.
fn with_plain_coins() -> World {
    let mut world = World::new(Shape::default());
    let own = world.wallet(PHONE).address().key();
    world.with_wallet(PHONE, |wallet| wallet.leave(own)).unwrap();
    sync(&mut world);
    find_coins(&mut world);
    sync(&mut world);
    world
}

#[test]
fn the_change_of_a_withdrawal_is_no_deposit_whenever_a_restore_finds_it() {
    for looks_first in [true, false] {
        let mut world = with_plain_coins();
        world.withdraw(PHONE, AMOUNT).unwrap();
        sync(&mut world);
        let before = lines(&world);
        world.restore_from_seed(PHONE);
        if !looks_first {
            sync(&mut world);
        }
        find_coins(&mut world);
        sync(&mut world);
        // A coin that is found late is spliced into the restore's channel.
        let mut after = lines(&world);
        after.retain(|it| looks_first || it.0 != ChainFee);
        assert_eq!(after, before);
    }
}

#[test]
fn a_deposit_that_a_restore_finds_outlasts_the_next_restore() {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    let expected = [vec![(Deposited, 20_000)], lines(&world)].concat();
    send_coin(&mut world, 20_000);
    for _ in 0..2 {
        restore(&mut world);
        assert_eq!(lines(&world), expected);
    }
}

#[test]
fn a_new_coin_is_a_deposit_though_other_money_is_brought_forward() {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    world.erase_diary(PHONE);
    restore(&mut world);
    let expected = [lines(&world), vec![(Deposited, 20_000)]].concat();
    assert_eq!(expected[0].0, BroughtForward);
    send_coin(&mut world, 20_000);
    for _ in 0..2 {
        restore(&mut world);
        assert_eq!(lines(&world), expected);
    }
}

#[test]
fn a_replaced_file_that_is_restored_has_given_nothing_away() {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    let (before, old) = (lines(&world), world.image(PHONE));
    restore(&mut world);
    world.run_image(PHONE, old);
    world.wake(PHONE);
    assert!(world.run_until(600_000, |it| lines(it).iter().any(|line| line.0 == Elsewhere)));
    assert_eq!(world.wallet(PHONE).status(), Status::Superseded);
    restore_in_place(&mut world);
    assert_eq!(lines(&world), before);
}

#[test]
fn a_refund_after_a_restore_comes_off_the_penalty() {
    let story = |lose: fn(&mut World)| {
        let mut world = World::new(Shape::default());
        world.sleep(0);
        world.pay(PHONE, 0, 120_000, Expiry::After(1000)).unwrap();
        sync(&mut world);
        world.kill_relay(1);
        assert!(world.steal(PHONE, Side::Host));
        sync(&mut world);
        assert!(world.run_until(200_000, |it| lines(it).iter().any(|line| line.0 == Penalized)));
        sync(&mut world);
        assert_eq!(shown!(world, PHONE, Refunded), 0);
        lose(&mut world);
        world.start_relay(1);
        world.run_to_height(world.height() + 1100);
        sync(&mut world);
        assert_eq!(shown!(world, PHONE, Refunded), 1);
        let shown = lines(&world);
        restore(&mut world);
        assert_eq!(lines(&world), shown);
        shown
    };
    let twin = story(|_| {});
    assert_eq!(story(restore), twin);
    assert_eq!(story(restore_in_place), twin);
    assert_eq!(story(|world| world.restore_from_seed(PHONE)), twin);
}

/// A fee that left the line for one turn would move to the day of the restore in a statement.
#[test]
fn a_restore_never_takes_a_fee_off_a_close_that_is_under_way() {
    let fees = |world: &World| -> u64 {
        world.env.phone_stores[PHONE].transfers.values().map(|it| it.fee).sum()
    };
    for lose in [World::restore_with_history, World::restore_from_seed, World::take_over] {
        let mut world = World::new(Shape::default());
        world.sleep(0);
        let [first, _] = [100, 2000].map(|it| hold(&mut world, PHONE, 0, Expiry::After(it)));
        restore(&mut world);
        world.run_to_height(first + 60);
        sync(&mut world);
        let paid = fees(&world);
        assert!(lines(&world).contains(&(Closing, -paid.cast_signed())), "{:?}", lines(&world));

        lose(&mut world, PHONE);
        world.wake(PHONE);
        let has_line = |it: &World| super::lines(it).iter().any(|line| line.0 == Closing);
        assert!(world.run_until(40_000, has_line));
        assert!(!world.run_until(40_000, |it| fees(it) != paid), "{:?}", lines(&world));
        world.run_to_height(first + 2100);
        sync(&mut world);
        let (had, has) = (BALANCE.cast_signed(), world.wallet(PHONE).holdings().total());
        assert_eq!(lines(&world), [(Closed, has.cast_signed() - had), (Deposited, had)]);
    }
}

#[test]
fn a_relay_that_returns_after_an_exit_adds_no_transfer() {
    let mut world = World::new(Shape::default());
    world.sleep(0);
    world.pay(PHONE, 0, AMOUNT, LONG).unwrap();
    sync(&mut world);
    world.kill_relay(1);
    restore(&mut world);
    assert!(world.run_until(3_600_000, |it| it.wallet(PHONE).exit_height().is_some()));
    world.sleep(PHONE);
    world.mine(world.wallet(PHONE).exit_height().unwrap() - world.height());
    (0..3).for_each(|_| sync(&mut world));
    let before = lines(&world);
    assert!(before.iter().any(|line| line.0 == Penalized), "{before:?}");
    world.start_relay(1);
    sync(&mut world);
    restore(&mut world);
    assert_eq!(lines(&world), before);
}

#[test]
fn a_withdrawal_that_the_close_of_a_restore_overtakes_is_cancelled() {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    let expected = [vec![(Cancelled, 0)], lines(&world)].concat();
    world.flood(60, 1.5);
    world.withdraw(PHONE, 400_000).unwrap();
    world.run_for(5000);
    assert!(world.wallet(PHONE).next_channel().is_some());
    restore(&mut world);
    world.sleep(PHONE);
    world.run_to_height(world.height() + 2 * BURIED_BLOCKS);
    sync(&mut world);
    assert_eq!(world.ledger().coins(&world.bank_key(PHONE)), []);
    assert_eq!(lines(&world), expected);
    restore(&mut world);
    assert_eq!(lines(&world), expected);
}

/// The phone is lost before the chain has its transaction.
fn lose_with_plain_coins(act: fn(&mut World)) -> [Lines; 2] {
    [restore, sync].map(|lose| {
        let mut world = with_plain_coins();
        world.env.chain.is_mining = false;
        act(&mut world);
        world.run_for(5000);
        world.vanish(PHONE);
        world.env.chain.is_mining = true;
        world.run_for(10_000);
        lose(&mut world);
        lines(&world)
    })
}

#[test]
fn a_withdrawal_from_plain_coins_whose_phone_is_lost_is_withdrawn() {
    let [restored, twin] = lose_with_plain_coins(|it| it.withdraw(PHONE, AMOUNT).unwrap());
    assert_eq!(restored, twin);
}

#[test]
fn a_leave_from_plain_coins_whose_phone_is_lost_has_its_line() {
    let [restored, twin] = lose_with_plain_coins(|it| it.leave(PHONE).unwrap());
    assert_eq!(restored, twin, "the leave has no line");
}

#[test]
fn a_second_equal_leave_whose_phone_is_lost_has_a_line_of_its_own() {
    let [restored, twin] = lose_with_plain_coins(|world| {
        world.env.chain.is_mining = true;
        let to = world.wallet(0).address().key();
        for round in 0..3 {
            if round > 0 {
                send_coin(world, 30_000);
                find_coins(world);
            }
            world.env.chain.is_mining = round < 2;
            world.with_wallet(PHONE, |wallet| wallet.leave(to)).unwrap();
            sync(world);
        }
    });
    assert_eq!(twin.iter().filter(|&&it| it == (Left, -30_000)).count(), 2, "{twin:?}");
    assert_eq!(restored, twin);
}

#[test]
fn a_leave_from_plain_coins_that_reaches_no_tower_has_its_line() {
    let [restored, twin] = lose_with_plain_coins(|world| {
        without_towers(world, |world| {
            world.leave(PHONE).unwrap();
            world.run_for(5000);
            world.vanish(PHONE);
        })
    });
    assert_eq!(restored, twin, "the leave has no line");
}
