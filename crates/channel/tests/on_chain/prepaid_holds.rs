//! What the reserve pays for the spends of many holds.

use tallyfern_channel::closing::Fate;
use tallyfern_wire::Amount;
use tallyfern_wire::channel::ChannelKind::{self, Phone, PrepaidPhone};
use tallyfern_wire::channel::Side::{self, Guest, Host};
use tallyfern_wire::purse::MAX_NOTES;

use crate::world::*;

/// Two of three are too small for a transaction of their own, as in a purse.
fn notes(count: u32) -> Vec<tallyfern_wire::channel::Lock> {
    (0..count).map(|it| hold(it, [2, 40, 400][it as usize % 3])).collect()
}

/// Every hold is refunded. Gives the phone's fees, and how many holds stay on chain.
fn close(kind: ChannelKind, by: Side, holds: u32, claims: u32) -> (Amount, usize) {
    let (mut ledger, channel) = open(kind);
    let claims = (0..claims).map(|it| claim(9000 + it..9001 + it, 1)).collect();
    let state = channel.state(0, notes(holds), claims);
    ledger.submit(channel.commitment(&state, by)).unwrap();
    ledger.mine(1);
    let nodes = [channel.node(Guest, &state), channel.node(Host, &state).leaving(0..holds)];
    let [phone, relay] = finish(&mut ledger, nodes.each_ref());
    assert_eq!(won(&phone), state.locks.iter().map(|it| it.amount).sum::<Amount>());
    assert_eq!(won(&phone) + won(&relay), channel.terms.capacity);
    assert!(relay.chain_fees <= channel.reserve());
    (phone.chain_fees, phone.locks.values().filter(|&&it| it == Fate::Open).count())
}

#[test]
fn hundreds_of_small_holds_come_back_whole() {
    for (by, holds) in SIDES.into_iter().flat_map(|by| [57, 58, 102, 272].map(|it| (by, it))) {
        assert_eq!(close(PrepaidPhone, by, holds, 0), (0, 0), "{by:?} {holds}");
    }
}

#[test]
fn control_in_the_kind_before_they_pay_for_themselves() {
    let (fees, left) = close(Phone, Host, 102, 0);
    assert!(fees > 4500 && left == 68, "{fees} {left}");
}

#[test]
fn the_most_notes_that_a_wallet_keeps_come_back_whole() {
    for by in SIDES {
        assert_eq!(close(PrepaidPhone, by, MAX_NOTES as u32, 0), (0, 0), "{by:?}");
    }
}

#[test]
fn holds_take_nothing_from_a_claims_budget() {
    for claims in 1..=4 {
        for holds in [59, 150, 300] {
            close(PrepaidPhone, Guest, holds, claims);
        }
    }
}

/// A modified phone pays the least fee, and keeps the rest.
#[test]
fn more_holds_let_a_phone_keep_no_more_of_the_reserve() {
    let surplus = |kind, holds: u32| {
        let (_, channel) = open(kind);
        let state = channel.state(0, (0..holds).map(|it| hold(it, 100)).collect(), vec![]);
        let vault = channel.commitment(&state, Guest).output[0].value.to_sat();
        vault.saturating_sub(180 + Amount::from(holds) * (100 + 43 + 104))
    };
    assert_eq!(surplus(Phone, 57), 3192);
    for holds in [58, 102, 272, 380, 2000] {
        assert!(surplus(PrepaidPhone, holds) <= 3200, "{holds}");
    }
}
