//! Closes with a live state: every output ends with its owner.

use tallyfern_channel::closing::{Fate, HoldChoice, Published, Standing};
use tallyfern_wire::channel::ChannelKind::Phone;
use tallyfern_wire::channel::Side::{Guest, Host};
use tallyfern_wire::deadlines::is_final;

use crate::world::*;

#[test]
fn each_side_gets_its_balance_even_if_it_is_zero_or_dust() {
    for (publisher, balance) in
        SIDES.into_iter().flat_map(|side| [0, 1, 70_000, BALANCES].map(|it| (side, it)))
    {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(balance, vec![], vec![]);
        let [mut host, mut guest] = SIDES.map(|side| channel.node(side, &state));
        (host.publish, guest.publish) = (publisher == Host, publisher == Guest);
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!((won(&host), won(&guest)), (BALANCES - balance + channel.reserve(), balance));
        assert!(host.chain_fees < 700);
        assert!(guest.chain_fees <= if publisher == Guest { 160 } else { 0 });
        let published = Published { by: publisher, state: 7, standing: Standing::Live };
        assert_eq!(guest.ending.unwrap().commitment, Some(published));
    }
}

#[test]
fn only_the_newest_signed_state_is_published_and_only_on_request() {
    let (ledger, channel) = open(Phone);
    let mut states = [1, 2, 3].map(|balance| channel.state(balance, vec![], vec![]));
    states.iter_mut().zip(7..).for_each(|(state, number)| state.number = number);
    let mut node = channel.node(Host, &states[0]);
    node.live = states.iter().flat_map(|state| channel.node(Host, state).live).collect();
    node.live[2].their_commitment = None;
    let idle = node.resolve(&ledger);
    assert!(idle.packages.is_empty() && !idle.done);
    assert_eq!(
        node.publishing().resolve(&ledger).packages,
        [[channel.commitment(&states[1], Host)]]
    );
}

#[test]
fn a_lock_of_another_live_state_is_absent() {
    let (mut ledger, channel) = open(Phone);
    let older = channel.state(500, vec![], vec![]);
    let mut newer = channel.state(0, vec![hold(1, 500)], vec![claim(2..3, 9)]);
    newer.number += 1;
    let mut host = channel.node(Host, &older);
    host.live.extend(channel.node(Host, &newer).live);
    let [host, _] = finish(&mut ledger, [&host, &channel.node(Guest, &older).publishing()]);
    assert_eq!(host.locks[&preimage(1).hash()], Fate::Absent);
    assert_eq!(host.claims[&preimage(2).hash()], Fate::Absent);
}

#[test]
fn holds_go_where_the_record_says_whoever_publishes() {
    for publisher in SIDES {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(9000, vec![hold(1, 1000), hold(2, 200), hold(3, 1)], vec![]);
        // The relay knows the second preimage too, but has refunded that payment.
        let mut host = channel.node(Host, &state).knowing([1, 2]).leaving([2, 3]);
        let mut guest = channel.node(Guest, &state);
        (host.publish, guest.publish) = (publisher == Host, publisher == Guest);
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!((received(&guest), guest.chain_fees), (9201, 0));
        assert_eq!(won(&host) + won(&guest), channel.terms.capacity);
        let fate = |payment| guest.locks[&preimage(payment).hash()];
        assert!(matches!(fate(1), Fate::Succeeded { preimage: shown, .. } if shown == preimage(1)));
        assert_eq!(fate(2), Fate::TimedOut { height: 60 + u32::from(WINDOW) + 1 });
    }
}

#[test]
fn a_phone_with_no_coins_recovers_its_holds_from_a_dead_relay() {
    for (holds, most_fees) in [(1, 0), (50, 0), (600, 600 * 125)] {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(0, (0..holds).map(|it| hold(it, 1000)).collect(), vec![]);
        ledger.submit(channel.commitment(&state, Host)).unwrap();
        ledger.mine(1);
        let [guest] = finish(&mut ledger, [&channel.node(Guest, &state)]);
        assert_eq!(won(&guest), u64::from(holds) * 1000);
        assert!(guest.chain_fees <= most_fees, "{holds} holds cost {}", guest.chain_fees);
    }
}

#[test]
fn the_largest_split_pays_its_own_way() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(0, (0..8192).map(|it| hold(it, 1000)).collect(), vec![]);
    ledger.submit(channel.commitment(&state, Host)).unwrap();
    ledger.mine(WINDOW.into());
    let split = channel.node(Guest, &state).resolve(&ledger).packages.remove(0);
    assert_eq!(split[0].output.len(), 2 + 8192);
    assert_eq!(ledger.submit_package(split), Ok(()));
}

#[test]
fn an_undecided_hold_keeps_the_close_open_until_the_record_decides() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(0, vec![hold(1, 1000)], vec![]);
    let mut host = channel.node(Host, &state).knowing([1]).publishing();
    host.holds.insert(preimage(1).hash(), HoldChoice::Wait);
    for _ in 0..2 * WINDOW {
        assert!(!host.act(&mut ledger).done);
        ledger.mine(1);
    }
    assert_eq!(host.resolve(&ledger).locks[&preimage(1).hash()], Fate::Open);
    host.holds.clear();
    let [host] = finish(&mut ledger, [&host]);
    assert_eq!(won(&host), channel.terms.capacity);
}

#[test]
fn each_claim_lock_has_its_own_fate_whoever_publishes() {
    for (publisher, hashes) in [(Host, 1), (Guest, 1), (Host, 499), (Guest, 499)] {
        let (mut ledger, channel) = open(Phone);
        let claims = vec![claim(0..hashes, 5000), claim(900..901, 700)];
        let state = channel.state(3000, vec![hold(800, 40)], claims);
        let mut host = channel.node(Host, &state).leaving([800]);
        let mut guest = channel.node(Guest, &state).knowing(0..hashes);
        (host.publish, guest.publish) = (publisher == Host, publisher == Guest);
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!(host.claims, guest.claims);
        for preimage in (0..hashes).map(preimage) {
            assert_eq!(host.claims[&preimage.hash()], Fate::Succeeded { preimage, height: 4 });
        }
        assert_eq!(host.claims[&preimage(900).hash()], Fate::TimedOut { height: 13 });
        assert_eq!((won(&host), won(&guest)), (channel.terms.capacity - 8040, 8040));
        assert!(guest.chain_fees <= if publisher == Guest { 160 } else { 0 });
    }
}

#[test]
fn a_late_commitment_still_gives_the_payee_its_window() {
    for publisher in SIDES {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(0, vec![], vec![claim(0..1, 5000)]);
        ledger.mine(50);
        ledger.submit(channel.commitment(&state, publisher)).unwrap();
        let published = ledger.mine(1).height;
        let [host] = finish(&mut ledger, [&channel.node(Host, &state)]);
        assert_eq!(host.claims[&preimage(0).hash()], Fate::TimedOut { height: published + 5 });
    }
}

#[test]
fn trunk_locks_of_any_size_are_decided_by_their_expiry() {
    for publisher in SIDES {
        let (mut ledger, channel) = open(TRUNK);
        // Payments below 100 are delivered. The host offers the even ones.
        let locks =
            (0..200).map(|it| lock(it, 1 + u64::from(it % 2) * 999, 30, SIDES[it as usize % 2]));
        let state = channel.state(4_000_000, locks.collect(), vec![]);
        let [mut host, mut guest] = SIDES.map(|side| channel.node(side, &state).knowing(0..100));
        (host.publish, guest.publish) = (publisher == Host, publisher == Guest);
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!(host.locks, guest.locks);
        for (payment, preimage) in (0..200).map(preimage).enumerate() {
            let timed_out = Fate::TimedOut { height: TRUNK.trunk_timeout(30).unwrap() + 1 };
            let fate =
                if payment < 100 { Fate::Succeeded { preimage, height: 4 } } else { timed_out };
            assert_eq!(host.locks[&preimage.hash()], fate);
        }
        assert_eq!(won(&guest), 4_000_000 + 50 + 50 * 1000);
        assert_eq!(won(&host) + won(&guest), channel.terms.capacity);
    }
}

#[test]
fn a_rival_spend_stuck_in_the_mempool_holds_up_only_its_own_lock() {
    let (mut ledger, channel) = open(TRUNK);
    let locks = vec![lock(1, 90_000, 30, Host), lock(2, 90_000, 30, Host)];
    let state = channel.state(4_000_000, locks, vec![]);
    ledger.submit(channel.commitment(&state, Host)).unwrap();
    ledger.mine(TRUNK.trunk_timeout(30).unwrap() + 1 - ledger.height());
    // Past its deadline, this success pays far more than the group of timeouts.
    channel.node(Guest, &state).knowing([1]).act(&mut ledger);
    let host = channel.node(Host, &state);
    host.act(&mut ledger);
    let height = ledger.mine(1).height;
    assert_eq!(host.resolve(&ledger).locks[&preimage(2).hash()], Fate::TimedOut { height });
}

#[test]
fn a_fee_coin_gets_a_commitment_and_its_second_stage_through_a_flood() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(0, vec![], vec![claim(0..1, 5000)]);
    let mut host = channel.node(Host, &state).publishing();
    let coins = [fee_coin(&mut ledger), fee_coin(&mut ledger)];
    ledger.set_block_txs(4);
    ledger.flood(8, 100, 50.0).unwrap();
    ledger.mine(1);
    assert!(host.act(&mut ledger).bids[0].coin_wanted.is_some());
    ledger.mine(1);
    assert_eq!(host.resolve(&ledger).ending, None);
    for (coin, tip) in coins.into_iter().zip([4, 12]) {
        ledger.mine(tip - ledger.height());
        host.fee_coin = coin;
        assert_eq!(host.act(&mut ledger).packages[0].len(), 2);
        ledger.mine(1);
    }
    assert_eq!(host.resolve(&ledger).claims[&preimage(0).hash()], Fate::TimedOut { height: 13 });
}

#[test]
fn a_phone_pays_for_its_claim_only_when_the_budget_is_outbid() {
    for (flood, phone_pays) in [(50.0, false), (100.0, true)] {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(0, vec![], vec![claim(0..1, 500_000)]);
        ledger.submit(channel.commitment(&state, Host)).unwrap();
        ledger.mine(1);
        ledger.set_block_txs(4);
        ledger.flood(8, 100, flood).unwrap();
        let [guest] = finish(&mut ledger, [&channel.node(Guest, &state).knowing([0])]);
        assert!(guest.last_spend < Some(12));
        assert_eq!((won(&guest), guest.chain_fees > 0), (500_000, phone_pays));
    }
}

#[test]
fn a_reorg_at_any_height_changes_no_outcome() {
    for reorg_at in (4..90).step_by(3) {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(3000, vec![hold(1, 100), hold(2, 20)], vec![claim(3..5, 5000)]);
        let host = channel.node(Host, &state).knowing([1]).leaving([2]).publishing();
        let guest = channel.node(Guest, &state).knowing(3..5);
        while ledger.height() < reorg_at {
            for node in [&host, &guest] {
                let resolution = node.act(&mut ledger);
                assert!(
                    !resolution.done || is_final(resolution.last_spend.unwrap(), ledger.height())
                );
            }
            ledger.mine(1);
        }
        ledger.reorg(3.min(reorg_at - 2)).unwrap();
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!((received(&guest), won(&host)), (8020, channel.terms.capacity - 8020));
    }
}

#[test]
fn a_side_that_lost_its_state_still_finds_its_balance() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(3000, vec![], vec![]);
    let mut guest = channel.victim(Guest);
    guest.revoked_below = 0;
    let [_, guest] = finish(&mut ledger, [&channel.node(Host, &state).publishing(), &guest]);
    assert_eq!(guest.ending.unwrap().commitment.unwrap().standing, Standing::Unknown);
    assert_eq!(received(&guest), 3000);
}

/// A restored wallet may know a state that it published only from its relay's word.
#[test]
fn a_claim_lock_that_lacks_its_second_stage_is_followed_to_its_timeout() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(0, vec![], vec![claim(0..1, 5000)]);
    let mut payee = channel.node(Guest, &state).knowing(0..1);
    payee.live[0].their_commitment = None;
    ledger.force(channel.commitment(&state, Guest)).unwrap();
    ledger.mine(3);
    assert!(!payee.resolve(&ledger).done);
    let [_, ended] = finish(&mut ledger, [&channel.node(Host, &state), &payee]);
    assert!(matches!(ended.claims[&preimage(0).hash()], Fate::TimedOut { .. }));
}

#[test]
fn a_commitment_is_worth_only_the_locks_that_its_publisher_would_take() {
    let (ledger, trunk) = open(TRUNK);
    let locks = vec![lock(1, 1000, 30, Host), lock(2, 20_000, 30, Guest), lock(3, 400, 30, Guest)];
    let host = trunk.node(Host, &trunk.state(4_000_000, locks, vec![])).knowing([3]).publishing();
    assert_eq!(host.resolve(&ledger).bids[0].stake, 1400);

    let (ledger, channel) = open(Phone);
    let state = channel.state(0, vec![], vec![claim(0..1, 5000), claim(1..2, 90_000)]);
    let host = channel.node(Host, &state).knowing([1]).publishing();
    assert_eq!(host.resolve(&ledger).bids[0].stake, 5000 + tallyfern_channel::tx::BUDGET);
}
