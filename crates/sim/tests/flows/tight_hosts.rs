//! A storm on hosts whose links pass only so many packets.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::Margins;

use crate::{closers, shown, visit};

const WAKES_A_SECOND: usize = 25;
const PAYEES: usize = 20 * WAKES_A_SECOND;
const PROMISE_MS: u64 = 30_000;

/// What a storm's payees came to.
struct Waits {
    longest_ms: u64,
    /// How many have dialled towers.
    diallers: usize,
}

/// The leader's host has a tower too. From the third second, it passes `slow` packets a second for 12 s.
fn storm(usual: u64, slow: u64) -> Waits {
    let shape = Shape { relays: 1, replicas: 3, phones: PAYEES + 1, ..Shape::default() };
    let shape = Shape { margins: Margins::LONG, penalty_window: 1800, ..shape };
    let mut world = World::new(Shape { phone_rtt_ms: 300, server_rtt_ms: 20, ..shape });
    (1..=PAYEES).for_each(|payee| _ = world.pay(0, payee, 100, Expiry::After(43_200)).unwrap());
    visit(&mut world, 0);
    let diallers = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = diallers.clone();
    world.tap(move |frame, _| {
        if let (Party::Phone(phone), Party::Tower(_)) = (frame.from, frame.to) {
            noted.borrow_mut().insert(phone);
        }
        Action::Pass
    });
    let (host, began_ms) = ([world.leader(0).unwrap(), Party::Tower(0)], world.now_ms());
    let (mut waiting, mut longest_ms) = (Vec::new(), 0);
    for payee in 1.. {
        let (now_ms, is_over) = (world.now_ms(), payee > PAYEES);
        let is_slow = (3000..15_000).contains(&(now_ms - began_ms));
        world.env.limit_packets(&host, if is_slow { slow } else { usual });
        if !is_over {
            world.wake(payee);
            waiting.push((payee, now_ms));
        }
        waiting.retain(|&(payee, _)| shown!(world, payee, Received) == 0);
        longest_ms = waiting.first().map_or(0, |it| now_ms - it.1).max(longest_ms);
        if (is_over && waiting.is_empty()) || longest_ms > 2 * PROMISE_MS {
            break;
        }
        world.run_for(1000 / WAKES_A_SECOND as u64);
    }
    assert_eq!(closers(&world), []);
    Waits { longest_ms, diallers: diallers.take().len() }
}

/// With no brake, a few payees wait for answers so long that they dial towers.
#[test]
fn a_storm_waits_out_a_slow_host_in_line_and_dials_no_tower() {
    let Waits { longest_ms, diallers } = storm(1000, 500);
    assert!(longest_ms < PROMISE_MS && diallers == 0, "{longest_ms} ms, and {diallers} dialled");
}
