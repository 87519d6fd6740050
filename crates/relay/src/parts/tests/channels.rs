use bitcoin::Transaction;
use tallyfern_channel::tx::payout;
use tallyfern_wire::Tag;

use crate::fixtures::*;
use crate::parts::Parts;
use crate::timing::SHORTAGE_BLOCKS;

#[test]
fn a_funding_has_its_coin_and_counts_as_a_loan_until_it_is_abandoned() {
    let mut parts = parts();
    let tag = fund(&mut parts, 1);
    assert!(parts.utxos.idle(coin(1)).is_none() && parts.loans.total() > 50_000);
    assert!(
        parts.channels.watchers(coin(1)).eq([tag]) && parts.channels.current(&phone(1)).is_none()
    );
    parts.follow_funding().abandon(tag);
    assert!(parts.utxos.idle(coin(1)).is_some() && parts.loans.total() == 0);
    assert_eq!(parts.invariants().check(), Ok(()));
}

#[test]
fn a_closed_channel_takes_no_update_and_is_resolved_once() {
    let mut parts = parts();
    let (closed, other) = (open(&mut parts, 1), open(&mut parts, 2));
    parts.close_channel().force_close(closed, "a test");
    [closed, other].into_iter().for_each(|tag| parts.closes.resolve_again(tag, &parts.channels));
    assert_eq!([(); 2].map(|()| parts.closes.next_unresolved()), [Some(closed), None]);
    let channels = reloaded(parts).channels;
    assert!(channels.open(&closed).is_none() && channels.close(&closed).unwrap().will_publish());
    assert_eq!([1, 2].map(|it| channels.current(&phone(it))), [None, Some(other)]);
}

#[test]
fn two_attempts_on_one_coin_share_a_signer_and_no_revocation_secret() {
    let mut seeds = parts().seeds;
    let [one, other] = [(); 2].map(|()| seeds.draw_keys(coin(1), &settings()));
    assert!(one.signing_secret() == other.signing_secret());
    assert!(one.revocation_secret(0) != other.revocation_secret(0));
}

#[test]
fn a_shortage_is_forgotten_and_one_coin_is_split_at_a_time() {
    let Parts { mut liquidity, mut utxos, .. } = parts();
    liquidity.note_shortage(10);
    assert!(liquidity.is_short(9 + SHORTAGE_BLOCKS) && !liquidity.is_short(10 + SHORTAGE_BLOCKS));
    [1, 2].into_iter().for_each(|it| utxos.add(coin(it), 100_000_000, None));
    assert_eq!(
        [10, 11].map(|height| liquidity.recoin(&mut utxos, (height, 1), true).is_some()),
        [true, false]
    );
}

fn spend_of_a_coin(parts: &mut Parts) -> Transaction {
    parts.utxos.add(coin(1), 100_000, None);
    payout(&[parts.utxos.idle(coin(1)).unwrap()], None, &secret(1).coin_key().public()).unwrap()
}

#[test]
fn an_undone_spend_keeps_its_coin_until_it_is_given_up() {
    let mut parts = parts();
    let tx = spend_of_a_coin(&mut parts);
    let Parts { mut recent, mut utxos, .. } = parts;
    recent.confirm(&tx, 10, &mut utxos);
    assert_eq!(utxos.total(), 0);
    recent.rewind(10, 9, &mut utxos);
    assert!(recent.undone().eq([&tx]) && utxos.total() == 100_000 && utxos.idle(coin(1)).is_none());
    recent.give_up(tx.compute_txid(), 12, &mut utxos);
    assert!(recent.void_since(&tx.compute_txid()) == Some(12) && utxos.idle(coin(1)).is_some());
}

#[test]
fn amends_are_owed_once_and_again_if_their_payment_is_void() {
    let (mut amends, tag, to) = (parts().amends, Tag([1; 16]), secret(1).coin_key().public());
    amends.owe(tag, to, 700);
    amends.on_offered(&tag, coin(1).txid);
    amends.owe(tag, to, 900);
    assert!(amends.iter().map(|(_, it)| (it.amount, it.txid)).eq([(700, Some(coin(1).txid))]));
    amends.on_void(coin(1).txid);
    assert!(amends.iter().map(|(_, it)| (it.amount, it.txid)).eq([(700, None)]));
}
