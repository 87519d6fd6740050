//! Relays with little to spare open and retire one trunk after another, while a payee waits.

use tallyfern_sim::{Shape, World};
use tallyfern_wallet::Expiry;

use crate::shown;

/// Three sleepers at three relays pay each other all that they have, and then wake together.
fn longest_wait_ms(relay_funds: u64, mix: usize) -> u64 {
    let shape = Shape { phones: 3, relays: 3, phone_room: 20_000, ..Shape::default() };
    let mut world = World::new(Shape { relay_funds: Some(relay_funds), ..shape });
    let amounts = [200_000, 5000, 110_000, 50_000, 12_000, 80_000, 30_000];
    for from in 0..3 {
        for at in 0..14 {
            let to = (from + 1 + (at * (mix + from) / 3) % 2) % 3;
            world.pay(from, to, amounts[(at + mix) % 7], Expiry::After(500)).unwrap();
        }
    }
    (0..3).for_each(|phone| world.wake(phone));
    let start_ms = world.env.now_ms();
    world.run_for(10_000);
    let is_paid = |it: &World| {
        let count = |phone| (shown!(it, phone, Saved), shown!(it, phone, Received));
        let (saved, received): (Vec<_>, Vec<_>) = (0..3).map(count).unzip();
        saved.iter().sum::<usize>() == received.iter().sum::<usize>()
    };
    assert!(world.run_until(200_000, is_paid), "a payee waits without end");
    world.env.now_ms() - start_ms
}

#[test]
fn three_tight_relays_pay_a_backlog_between_them_within_30_seconds() {
    for relay_funds in [2_000_000, 2_500_000, 3_000_000, 4_000_000] {
        for mix in 0..6 {
            let wait_ms = longest_wait_ms(relay_funds, mix);
            assert!(wait_ms <= 30_000, "a payee waits for {wait_ms} ms");
        }
    }
}

/// Each of two relays has a payee waiting for a cap that the other does not offer.
#[test]
fn two_tight_relays_do_not_settle_for_ever_on_a_trunk_that_helps_neither() {
    assert!(longest_wait_ms(3_000_000, 1) < 90_000);
}
