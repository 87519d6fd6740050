//! A split with no wait, and the holds that a relay waives in it.

use bitcoin::{Sequence, Transaction, Witness};
use tallyfern_chain::Rejection;
use tallyfern_channel::closing::{Fate, Waiver};
use tallyfern_channel::tx::waive_holds;
use tallyfern_simchain::Ledger;
use tallyfern_wire::channel::ChannelKind::{NoBellPhone, Phone};
use tallyfern_wire::channel::Side::{Guest, Host};
use tallyfern_wire::channel::{ChannelKind, Side};
use tallyfern_wire::{Amount, PaymentHash};

use crate::world::*;

fn hash(payment: u32) -> PaymentHash {
    preimage(payment).hash()
}

/// Holds 0 and 1 are in a published vault. The host has waived the first, and has the second's preimage.
fn waived(kind: ChannelKind, publisher: Side, amount: Amount) -> (Ledger, Node, Node) {
    let (mut ledger, channel) = open(kind);
    let state = channel.state(5000, vec![hold(0, amount), hold(1, 700)], vec![]);
    let commitment = channel.commitment(&state, publisher);
    ledger.submit(commitment.clone()).unwrap();
    ledger.mine(1);
    let [host, mut guest] = SIDES.map(|side| channel.node(side, &state));
    let is_refunded = |it: &PaymentHash| *it == hash(0);
    let given = waive_holds((&channel.terms, &state), &host.key, &commitment, None, is_refunded);
    for given in given.iter() {
        let waiver = |&(hash, hold)| (hash, Waiver::OfHold { split: given.split, hold });
        guest.waivers.extend(given.holds.iter().map(waiver));
    }
    (ledger, host.leaving([0]).knowing([1]), guest)
}

fn offers(node: &Node, ledger: &Ledger) -> Vec<Transaction> {
    node.resolve(ledger).packages.concat()
}

#[test]
fn a_waived_hold_is_back_in_the_next_block_and_the_host_takes_its_neighbour() {
    for (publisher, amount) in SIDES.into_iter().flat_map(|it| [(it, 50), (it, 90_000)]) {
        let (mut ledger, host, guest) = waived(Phone, publisher, amount);
        let height = ledger.height() + 1;
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!(host.locks, guest.locks);
        assert_eq!(guest.locks[&hash(0)], Fate::Returned { height });
        assert!(matches!(guest.locks[&hash(1)], Fate::Succeeded { .. }));
        assert_eq!(won(&guest), 5000 + amount);
        assert!(guest.chain_fees < 30, "the reserve pays nearly all: {}", guest.chain_fees);
    }
}

#[test]
fn the_host_waits_for_no_waived_hold_that_the_phone_leaves_as_too_small() {
    for amount in 1..=25 {
        let (mut ledger, host, guest) = waived(Phone, Guest, amount);
        let [host, guest] = finish(&mut ledger, [&host, &guest]);
        assert_eq!((host.guest_has_more, won(&guest)), (false, 5000 + amount));
    }
}

#[test]
fn the_usual_split_cannot_be_hurried() {
    let (mut ledger, host, _) = waived(Phone, Host, 900);
    let before = ledger.clone();
    ledger.mine(WINDOW.into());
    let [mut split] = offers(&host, &ledger).try_into().unwrap();
    assert!(before.clone().submit(split.clone()).is_err());
    split.input[0].sequence = Sequence::ZERO;
    assert!(matches!(before.clone().submit(split), Err(Rejection::Script { .. })));
}

#[test]
fn a_phone_that_may_be_behind_signs_no_early_split() {
    let (ledger, _, mut guest) = waived(Phone, Host, 900);
    assert_eq!(offers(&guest, &ledger).len(), 2);
    guest.may_be_behind = true;
    assert_eq!(offers(&guest, &ledger), []);
}

#[test]
fn a_phone_that_has_the_secret_punishes_and_signs_no_early_split() {
    let (mut ledger, _, mut guest) = waived(Phone, Host, 900);
    guest.revoked_below = 8;
    let [guest] = finish(&mut ledger, [&guest]);
    assert!(guest.penalty_taken > BALANCES - 5000);
}

#[test]
fn a_waiver_serves_only_the_phone_and_only_its_own_hold() {
    let (mut ledger, _, mut guest) = waived(Phone, Guest, 900);
    guest.waivers.insert(hash(1), guest.waivers[&hash(0)]);
    let [split, mut tx] = offers(&guest, &ledger).try_into().unwrap();
    assert_eq!(tx.input.len(), 1);
    ledger.force(split).unwrap();
    assert_eq!(ledger.clone().force(tx.clone()), Ok(()));
    let [own, waiver, script] = tx.input[0].witness.to_vec().try_into().unwrap();
    let (own, waiver, secret) = (&own[..], &waiver[..], &preimage(0).0[..]);
    for (below, top) in [(waiver, secret), (waiver, waiver), (own, own), (own, &[][..])] {
        tx.input[0].witness = Witness::from_slice(&[below, top, &script]);
        assert!(matches!(ledger.clone().force(tx.clone()), Err(Rejection::Script { .. })));
    }
}

#[test]
fn a_channel_of_an_earlier_kind_has_no_waivers() {
    assert!(waived(NoBellPhone, Host, 900).2.waivers.is_empty());
}
