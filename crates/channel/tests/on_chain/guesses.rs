//! Splits that a phone has signed for a state that never came.

use tallyfern_chain::Ledger;
use tallyfern_channel::tx::host_cost;
use tallyfern_channel::{Basis, ChannelKeys, Draft, Stake};
use tallyfern_wire::channel::ChannelKind::{self, Phone, UnsealedPhone};
use tallyfern_wire::channel::{Changes, Side};
use tallyfern_wire::crypto::Secret;

use crate::world::*;

/// The phone guessed a hold for payment 1, and then signed a state with one for payment 2.
/// Tells whether the relay, with the first preimage alone, gets that payment's money.
fn guess_takes_the_vault(kind: ChannelKind, publisher: Side) -> bool {
    let (mut ledger, channel) = open(kind);
    let [guess, signed] = [1, 2].map(|it| channel.state(1000, vec![hold(it, 50_000)], vec![]));
    ledger.force(channel.commitment(&signed, publisher)).unwrap();
    ledger.mine(1);
    let thief = channel.node(Side::Host, &guess).knowing([1]);
    for _ in 0..2 * WINDOW {
        thief.act(&mut ledger);
        ledger.mine(1);
    }
    channel.on_chain(&ledger, Side::Host) > BALANCES + channel.reserve() - 50_000
}

#[test]
fn a_split_for_a_wrong_guess_spends_a_commitment_only_if_that_has_no_seal() {
    for publisher in SIDES {
        assert!(!guess_takes_the_vault(Phone, publisher), "{publisher:?}");
        assert!(guess_takes_the_vault(UnsealedPhone, publisher), "{publisher:?}");
    }
}

/// A new channel, or a splice of `old`: the host's side and the guest's.
fn make(kind: ChannelKind, old: Option<&Both>, number: u8) -> Both {
    let mut stakes = [(BALANCES, host_cost(kind, BALANCES, 2)), (5000, 5000)].into_iter().zip(0..);
    let [host, guest] = [(); 2].map(|()| {
        let ((balance, worth), side) = stakes.next().unwrap();
        let signer = key(&format!("coins {side}"));
        let coin = coin(&mut Ledger::default(), &signer, worth + u64::from(number));
        let keys = ChannelKeys::new(Secret([2 * number + side; 32]));
        Stake::new(keys, balance, vec![(coin.outpoint, coin.amount, signer)], coin.key)
    });
    let basis = |side: usize| Basis {
        kind,
        penalty_window: WINDOW,
        splice: old.map(|old| (&old[side], 0)),
    };
    let (host, accept) = Draft::accept(basis(0), host, guest.contribution.clone()).unwrap();
    let (guest, commit) = Draft::commit(basis(1), guest, accept).unwrap();
    let (host, fund) = host.fund(commit).unwrap();
    [host.channel, guest.sign(fund).unwrap().0.channel]
}

type Both = [tallyfern_channel::Channel; 2];

#[test]
fn a_phone_guesses_nothing_in_an_unsealed_channel_until_that_is_spliced() {
    let guess = |[_, guest]: &Both| {
        guest.presign(Changes { added: vec![hold(1, 300)], ..Changes::default() }, 0)
    };
    let old = make(UnsealedPhone, None, 0);
    assert!(guess(&old).is_none());
    assert!(guess(&make(UnsealedPhone, Some(&old), 1)).is_some());
}
