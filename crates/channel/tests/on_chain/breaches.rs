//! A side punishes a revoked commitment by itself, with nothing but the terms and the secret.

use tallyfern_channel::closing::{Fate, Standing};
use tallyfern_channel::tx::BUDGET;
use tallyfern_wire::channel::ChannelKind::Phone;
use tallyfern_wire::channel::Side::{Guest, Host};
use tallyfern_wire::deadlines::Margins;

use crate::world::*;

#[test]
fn the_victim_takes_the_whole_channel_in_one_block() {
    let claims = vec![claim(0..3, 5000), claim(3..4, 1)];
    for cheater in SIDES {
        for (holds, claims) in [(vec![], vec![]), (vec![hold(8, 90), hold(9, 1)], claims.clone())] {
            let (mut ledger, channel) = open(Phone);
            let seal_fee = if holds.is_empty() { 0 } else { 86 };
            let txs = 1 + claims.len();
            let state = channel.state(70_000, holds, claims);
            let thief = channel.node(cheater, &state).publishing();
            let [victim, thief] = finish(&mut ledger, [&channel.victim(cheater.other()), &thief]);
            assert_eq!(victim.ending.unwrap().commitment.unwrap().standing, Standing::Revoked);
            assert_eq!((victim.last_spend, ledger.block(4).unwrap().txs.len()), (Some(4), txs));
            assert!(
                received(&victim)
                    > channel.terms.capacity - 1500 - seal_fee - 500 * (txs as u64 - 1)
            );
            assert_eq!(won(&victim) + won(&thief), channel.terms.capacity);
            assert_eq!((received(&thief), thief.penalty_suffered), (0, victim.penalty_taken));
            let mut fates = thief.locks.values().chain(thief.claims.values());
            assert!(fates.all(|&fate| fate == Fate::Penalized { height: 4 }));
        }
    }
}

#[test]
fn a_second_stage_that_wins_the_race_is_punished_too() {
    for cheater in SIDES {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(70_000, vec![], vec![claim(0..3, 5000)]);
        let thief = channel.node(cheater, &state).knowing((0..3).filter(|_| cheater == Guest));
        let thief = thief.publishing();
        while ledger.height() < 14 {
            thief.act(&mut ledger);
            ledger.mine(1);
        }
        assert_ne!(thief.resolve(&ledger).claims[&preimage(0).hash()], Fate::Open);
        let [victim, thief] = finish(&mut ledger, [&channel.victim(cheater.other()), &thief]);
        assert_eq!(received(&thief), 0);
        assert!(received(&victim) > channel.terms.capacity - BUDGET - 8000);
    }
}

#[test]
fn a_state_that_is_still_kept_is_punished_once_its_secret_is_known() {
    let (mut ledger, channel) = open(Phone);
    let state = channel.state(70_000, vec![hold(9, 50)], vec![claim(0..1, 5000)]);
    let mut guest = channel.node(Guest, &state).knowing([0]);
    guest.revoked_below = 8;
    let [guest, _] = finish(&mut ledger, [&guest, &channel.node(Host, &state).publishing()]);
    assert_eq!(guest.locks[&preimage(9).hash()], Fate::Penalized { height: 4 });
    let shown = ledger.block(4).unwrap().txs[0]
        .input
        .iter()
        .any(|input| input.witness.iter().any(|item| item == preimage(0).0));
    assert!(!shown, "a penalty must not give a cheater the preimage");
}

#[test]
fn a_trunk_cheater_keeps_at_most_the_old_locks() {
    for (kind, cheater) in
        [(HOST_PAID_TRUNK, Host), (HOST_PAID_TRUNK, Guest), (TRUNK, Host), (TRUNK, Guest)]
    {
        let (mut ledger, channel) = open(kind);
        let locks = vec![lock(1, 400_000, 30, Host), lock(2, 500_000, 30, Guest)];
        let state = channel.state(4_000_000, locks, vec![]);
        let thief = channel.node(cheater, &state).knowing([1, 2]).publishing();
        let [victim, thief] = finish(&mut ledger, [&channel.victim(cheater.other()), &thief]);
        assert!((890_000..=900_000).contains(&received(&thief)));
        assert_eq!(won(&victim) + won(&thief), channel.terms.capacity);
    }
}

#[test]
fn the_books_of_a_trunk_breach_add_up_whoever_offered_its_locks() {
    let (mut ledger, channel) = open(TRUNK);
    let locks = vec![lock(1, 400_000, 30, Host), lock(2, 500_000, 30, Guest)];
    let thief = channel.node(Host, &channel.state(4_000_000, locks, vec![])).knowing([1, 2]);
    let [victim, thief] = finish(&mut ledger, [&channel.victim(Guest), &thief.publishing()]);
    assert_eq!(won(&victim) + won(&thief), channel.terms.capacity, "the books are off");
}

/// R11. Both directions are full of locks of 1, and the cheater's balance is the least that it may be.
#[test]
fn a_trunk_cheater_costs_its_victim_no_more_than_the_balance_that_it_must_keep() {
    let in_flight_cap = 2 * 100 * 247;
    for cheater in SIDES {
        let (mut ledger, channel) =
            open(tallyfern_wire::channel::ChannelKind::trunk(in_flight_cap, Margins::SHORT));
        let locks = (0..200).map(|it| lock(it, 1, 30, SIDES[it as usize % 2])).collect();
        let least = in_flight_cap + 1;
        let guest = if cheater == Guest { least } else { BALANCES - 200 - least };
        let thief = channel.node(cheater, &channel.state(guest, locks, vec![]));
        let thief = thief.knowing(0..200).publishing();
        let [victim, _] = finish(&mut ledger, [&channel.victim(cheater.other()), &thief]);
        assert!(received(&victim) > BALANCES - least + channel.reserve() - 1000);
    }
}

#[test]
fn an_unwatched_thief_takes_everything_that_the_old_state_gave_it() {
    let (mut ledger, channel) = open(Phone);
    let old = channel.state(10, vec![hold(9, 500)], vec![claim(0..1, 5000)]);
    let [thief] = finish(&mut ledger, [&channel.node(Host, &old).knowing([9]).publishing()]);
    assert_eq!(won(&thief), channel.terms.capacity - 10);

    let mut current = channel.state(10, vec![hold(11, 500)], vec![]);
    current.number += 1;
    let mut victim = channel.node(Guest, &current);
    victim.revoked_below = 8;
    let [victim] = finish(&mut ledger, [&victim]);
    assert_eq!(victim.locks[&preimage(11).hash()], Fate::Stolen { height: 3 + u32::from(WINDOW) });
    assert_eq!((received(&victim), victim.penalty_taken), (10, 0));
}

#[test]
fn a_side_whose_old_commitment_was_published_sees_its_locks_go() {
    let (mut ledger, channel) = open(Phone);
    ledger.submit(channel.commitment(&channel.state(10, vec![], vec![]), Host)).unwrap();
    ledger.mine(1);
    let mut current = channel.state(10, vec![hold(11, 500)], vec![]);
    current.number += 1;
    let [guest, host] =
        finish(&mut ledger, [&channel.victim(Guest), &channel.node(Host, &current)]);
    assert_eq!(host.ending.unwrap().commitment.unwrap().standing, Standing::Revoked);
    assert_eq!(host.locks[&preimage(11).hash()], Fate::Penalized { height: 4 });
    assert_eq!(host.penalty_suffered, guest.penalty_taken);
}

#[test]
fn an_empty_vault_needs_no_penalty() {
    let (mut ledger, channel) = open(Phone);
    let thief = channel.node(Guest, &channel.state(0, vec![], vec![])).publishing();
    let [host, _] = finish(&mut ledger, [&channel.victim(Host), &thief]);
    assert_eq!((won(&host), host.last_spend), (channel.terms.capacity, Some(3)));
}

/// The cheater could replace one that also took a lock by its second stage, and so cycle it out.
#[test]
fn the_victims_own_penalty_of_a_vault_has_no_input_that_the_cheater_can_spend() {
    for cheater in SIDES {
        let (mut ledger, channel) = open(Phone);
        let state = channel.state(5_000_000, vec![], vec![claim(0..1, 500_000)]);
        let commitment = channel.commitment(&state, cheater);
        let vault = bitcoin::OutPoint::new(commitment.compute_txid(), 0);
        ledger.force(commitment).unwrap();
        ledger.mine(1);
        let victim = channel.victim(cheater.other());
        for _ in 1..WINDOW {
            let offers = victim.resolve(&ledger).packages.concat();
            let takes_vault = |tx: &&bitcoin::Transaction| tx.input[0].previous_output == vault;
            assert_eq!(offers.iter().find(takes_vault).unwrap().input.len(), 1);
            ledger.mine(1);
        }
    }
}
