//! A relay with enough money delivers all that it has saved, and an idle one spends nothing.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wire::Amount;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;

use super::scene::{
    PROMISE_MS, assert_idle, collect, collect_within, fill, fund, offer, offer_again, pay,
    run_blocks, shape, vanish_in_mid_claim, withdraw_all,
};
use crate::visit;

#[test]
fn spent_trunks_make_way_though_their_receiver_holds_payments_for_a_sleeper() {
    let [alice, bob, sleeper, erin] = [0, 1, 2, 3];
    let shape = Shape { trunk_balance: 1_000_000, ..shape(2, 4, 1_000_000_000) };
    let mut world = World::new(Shape { phone_room: 60_000_000, ..shape });
    let held = offer(&mut world, erin, sleeper, &[50_000; 30]);
    (0..16).for_each(|_| pay(&mut world, alice, bob, &[50_000; 40]));
    collect(&mut world, sleeper, held);
}

#[test]
fn a_payment_too_large_for_the_peer_holds_up_no_small_one() {
    for (rich, large) in [(1, 2_500_000), (0, 2_500_000), (1, 5_000_000), (0, 5_000_000)] {
        let poor = 1 - rich;
        let [alice, dan, bob, carol] = [rich, rich + 2, poor, poor + 2];
        let mut world = World::new(shape(2, 4, 10_000_000));
        fund(&mut world, rich as u16, [12 * large]);
        run_blocks(&mut world, 20);
        pay(&mut world, dan, carol, &[100]);
        offer(&mut world, alice, bob, &[large]);
        world.wake(bob);
        run_blocks(&mut world, 70);
        pay(&mut world, dan, carol, &[100]);
        world.sleep(bob);
        run_blocks(&mut world, 20);
        pay(&mut world, dan, carol, &[100]);
        run_blocks(&mut world, 40);
        assert_idle(&mut world, 50);
    }
}

#[test]
fn a_large_payment_reaches_a_poorer_relay_that_can_afford_it() {
    for (rich, poor) in [(1, 0), (0, 1)] {
        let mut world = World::new(shape(2, 2, 10_000_000));
        fund(&mut world, rich as u16, [30_000_000]);
        run_blocks(&mut world, 20);
        pay(&mut world, rich, poor, &[1_800_000]);
    }
}

#[test]
fn a_guest_that_insists_with_no_refusal_as_one_of_0_7_0_does_gets_its_cap() {
    let mut world = World::new(shape(2, 2, 10_000_000));
    fund(&mut world, 1, [30_000_000]);
    run_blocks(&mut world, 20);
    world.rewrite((Party::Replica(1, 0), Party::Replica(0, 0)), |all| {
        all.retain(|it| !matches!(it, ToPeer::OpenRefused))
    });
    pay(&mut world, 1, 0, &[1_800_000]);
}

#[test]
fn a_retired_trunk_with_a_standing_lock_hides_no_need_for_a_larger_one() {
    let [alice, rider, shop, carol] = [0, 1, 2, 3];
    let mut world = World::new(shape(2, 4, 10_000_000));
    offer(&mut world, alice, rider, &[100]);
    vanish_in_mid_claim(&mut world, rider);
    let coins = |world: &World| world.leader_status(0).liquidity.coins;
    let mut left = coins(&world);
    while left > 300_000 {
        pay(&mut world, alice, shop, &[left / 2]);
        left = coins(&world).min(left / 2);
    }
    run_blocks(&mut world, 16);
    pay(&mut world, shop, carol, &[100_000]);
}

/// Relay 0 holds two thirds of what each relay owns for phone 1, and 100 for phone 2.
fn laden() -> World {
    let mut world = World::new(shape(3, 3, 10_000_000));
    run_blocks(&mut world, 20);
    offer(&mut world, 0, 2, &[100]);
    offer_again(&mut world, 0, 1, &[100_000; 65]);
    run_blocks(&mut world, 60);
    world
}

#[test]
fn an_idle_relay_that_holds_most_of_its_worth_for_a_sleeper_spends_nothing() {
    let mut world = laden();
    assert_idle(&mut world, 100);
    collect(&mut world, 2, 100);
}

#[test]
fn a_backlog_of_most_of_both_relays_worth_is_paid_in_time() {
    collect(&mut laden(), 1, 6_500_000);
}

#[test]
fn no_payment_is_saved_that_its_payees_relay_cannot_afford() {
    let mut world = World::new(shape(2, 2, 2_000_000));
    fund(&mut world, 0, [100_000_000]);
    run_blocks(&mut world, 5);
    let saved = offer(&mut world, 0, 1, &[5_000_000]);
    collect(&mut world, 1, saved);
}

#[test]
fn a_relay_whose_last_free_coins_made_room_still_matches_a_cap() {
    let [alice, bob, carol, dan] = [0, 2, 5, 8];
    let mut world = World::new(shape(3, 9, 10_000_000));
    run_blocks(&mut world, 20);
    assert_eq!(offer(&mut world, alice, bob, &[200_000]), 200_000);
    let saved = fill(&mut world, carol, dan);
    assert!(saved > 6_000_000, "{saved} is saved");
    collect(&mut world, dan, saved);
    collect(&mut world, bob, 200_000);
}

#[test]
fn trunks_that_open_all_at_once_in_a_mesh_get_fair_caps() {
    const RELAYS: u16 = 16;
    const FUNDS: Amount = 1_000_000_000;
    let mut world = World::new(shape(RELAYS, 1, FUNDS));
    run_blocks(&mut world, 30);
    let usual = FUNDS / (20 * Amount::from(RELAYS));
    for (relay, store) in (0..).zip(&world.env.relay_stores) {
        for peer in (0..RELAYS).filter(|&it| it != relay) {
            let trunks = store.channels().filter(|it| it.peer() == Some(peer));
            let cap = trunks.filter_map(|it| it.channel.terms().kind.in_flight_cap()).max();
            assert!(cap >= Some(usual / 8), "relays {relay} and {peer} have a cap of {cap:?}");
        }
    }
}

#[test]
fn a_relay_whose_money_is_in_many_coins_makes_a_large_top_up() {
    let mut world = World::new(shape(1, 2, 2_000_000));
    fund(&mut world, 0, 1_000_000..1_000_100);
    run_blocks(&mut world, 10);
    pay(&mut world, 0, 1, &[40_000_000]);
}

#[test]
fn a_withdrawal_leaves_enough_for_the_trunk_that_a_saved_payment_needs() {
    let mut world = World::new(shape(2, 2, 40_000_000));
    run_blocks(&mut world, 10);
    offer(&mut world, 0, 1, &[3_000_000]);
    assert!(withdraw_all(&mut world, 0) > 10_000_000);
    collect(&mut world, 1, 3_000_000);
}

#[test]
fn a_withdrawal_leaves_enough_for_the_room_that_letters_need() {
    let mut world = World::new(shape(2, 2, 20_000_000));
    run_blocks(&mut world, 10);
    offer(&mut world, 0, 1, &[1_500_000; 4]);
    run_blocks(&mut world, 10);
    withdraw_all(&mut world, 1);
    collect(&mut world, 1, 6_000_000);
}

#[test]
fn a_withdrawal_leaves_enough_for_the_channel_that_a_payee_lacks() {
    let mut world = World::new(Shape { assures_room: false, ..shape(1, 2, 20_000_000) });
    world.close(1).unwrap();
    world.wake(1);
    run_blocks(&mut world, 1);
    world.sleep(1);
    run_blocks(&mut world, 40);
    offer(&mut world, 0, 1, &[500_000]);
    assert!(withdraw_all(&mut world, 0) > 10_000_000);
    collect(&mut world, 1, 500_000);
}

#[test]
fn a_withdrawal_leaves_a_retired_relay_enough_for_its_notes() {
    let [buyer, trader] = [0, 1];
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.keep_purse(buyer, 50_000, 1000, Some(trader)).unwrap();
    visit(&mut world, buyer);
    let code = world.pay_from_purse(buyer, trader, 20_000).unwrap();
    world.accept_notes(trader, &code).unwrap();
    world.set_status(0, RelayStatus::Retired);
    run_blocks(&mut world, 60);
    assert!(withdraw_all(&mut world, 0) > 10_000_000);
    collect(&mut world, trader, 20_000);
}

#[test]
fn two_peers_large_letters_are_paid_though_a_lock_holds_the_first_ones_trunk_up() {
    let mut world = World::new(shape(3, 4, 10_000_000));
    (1..3).for_each(|relay| fund(&mut world, relay, [100_000_000]));
    run_blocks(&mut world, 20);
    assert_eq!(offer(&mut world, 1, 0, &[1_700_000]), 1_700_000);
    run_blocks(&mut world, 10);
    // The largest that fits, once the relay has taken its idle trunks back.
    let mut sizes = [1_700_000, 1_700_000, 1_700_000, 800_000, 400_000].into_iter();
    let second = sizes.find(|&it| offer(&mut world, 2, 3, &[it]) > 0).expect("none is saved");
    run_blocks(&mut world, 10);
    vanish_in_mid_claim(&mut world, 0);
    collect(&mut world, 3, second);
    collect(&mut world, 0, 1_700_000);
}

#[test]
fn room_for_one_payee_strands_no_other() {
    let [alice, bob, carol, dan] = [0, 1, 2, 3];
    let mut world = World::new(shape(2, 4, 10_000_000));
    fund(&mut world, 1, [93_000_000]);
    run_blocks(&mut world, 20);
    assert_eq!(offer(&mut world, alice, bob, &[500_000; 9]), 4_500_000);
    offer(&mut world, dan, carol, &[2_120_000; 3]);
    run_blocks(&mut world, 16);
    world.wake(carol);
    run_blocks(&mut world, 40);
    world.sleep(carol);
    run_blocks(&mut world, 20);
    collect(&mut world, bob, 4_500_000);
}

#[test]
fn a_held_payment_whose_payee_has_room_gets_no_other_rejected() {
    let [alice, shop, dan, carol] = [0, 1, 2, 3];
    let mut world = World::new(shape(1, 4, 10_000_000));
    pay(&mut world, shop, alice, &[6_000_000]);
    run_blocks(&mut world, 20);
    visit(&mut world, shop);
    assert_eq!(offer(&mut world, alice, shop, &[4_000_000]), 4_000_000);
    pay(&mut world, dan, carol, &[30_000]);
}

#[test]
fn a_payee_that_is_restored_at_a_full_relay_needs_none_of_her_old_room() {
    let [alice, shop, dan, carol] = [0, 1, 2, 3];
    let mut world = World::new(Shape { penalty_window: 400, ..shape(1, 4, 10_000_000) });
    pay(&mut world, shop, alice, &[6_000_000]);
    run_blocks(&mut world, 20);
    visit(&mut world, shop);
    // The coins allow this much, so her room does not count for it.
    let saved = offer(&mut world, alice, shop, &[2_000_000]);
    let wages = fill(&mut world, dan, carol);
    assert!(saved >= 2_000_000 && wages >= 30_000, "{saved} and {wages} are saved");
    collect(&mut world, carol, wages);
    world.restore_from_seed(shop);
    collect_within(&mut world, shop, saved, 4 * PROMISE_MS);
}

#[test]
fn a_withdrawal_leaves_a_retired_relay_a_trunks_fees_for_each_payee_that_has_yet_to_move() {
    let mut world = World::new(Shape { phones: 10, ..Shape::default() });
    let payees = [2, 4, 6, 8];
    payees.into_iter().for_each(|payee| assert_eq!(offer(&mut world, 0, payee, &[100]), 100));
    world.set_status(0, RelayStatus::Retired);
    run_blocks(&mut world, 80);
    assert!(withdraw_all(&mut world, 0) > 10_000_000);
    for payee in payees {
        collect_within(&mut world, payee, 100, 4 * PROMISE_MS);
        run_blocks(&mut world, 20);
    }
}
