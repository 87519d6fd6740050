//! What relays' disks show of their users' money.

use tallyfern_relay::Prefix;
use tallyfern_sim::World;

use crate::scene::*;

#[test]
#[should_panic(expected = "the relay knows the balance")]
fn a_relays_disk_does_not_show_a_phones_balance() {
    let mut world = world();
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    let known = world.hosted_channel(PAYEE).state().balances.guest;
    assert_ne!(known, START + AMOUNT, "the relay knows the balance");
}

#[test]
#[should_panic(expected = "both have the payment's hash")]
fn two_relays_disks_do_not_link_a_payer_to_a_payee() {
    let mut world = World::new(shape(2));
    hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash().0;
    let has_hash = |relay: usize, table: Prefix| {
        let mut rows = world.env.relay_stores[relay].scan(table as u8);
        rows.any(|(key, value)| [&key[..], &value[..]].concat().windows(32).any(|it| it == hash))
    };
    let is_linked = has_hash(0, Prefix::Payments) && has_hash(1, Prefix::Mail);
    assert!(!is_linked, "both have the payment's hash");
}
