//! A site falls silent: what its two towers of a group, and its leaders, cost a payee.

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::ToRelay;

use crate::{hold, shown, visit};

const RTT_MS: u64 = 300;
const PAYER: usize = 0;
const PAYEE: usize = 1;
const DAY: Expiry = Expiry::After(43_200);

fn with_backlog(payments: usize) -> World {
    let shape = Shape { towers: 8, group_towers: 4, phone_rtt_ms: RTT_MS, ..Shape::default() };
    let mut world = World::new(Shape { penalty_window: 40, ..shape });
    (0..payments).for_each(|_| _ = world.pay(PAYER, PAYEE, 100, DAY).unwrap());
    visit(&mut world, PAYER);
    world
}

/// Two towers of the group at this place in the payee's order.
fn pause_two(world: &mut World, place: usize, is_paused: bool) {
    let directory = world.env.directory.clone();
    let order = directory.group_order(&world.wallet(PAYEE).channel().unwrap().terms().tag());
    let two = directory.group(order[place]).take(2);
    two.for_each(|tower| world.set_paused(Party::Tower(tower.id.0), is_paused));
}

fn wait_ms(world: &mut World, payments: usize, meanwhile: impl FnOnce(&mut World)) -> u64 {
    let (woke_ms, before) = (world.now_ms(), shown!(world, PAYEE, Received));
    world.wake(PAYEE);
    meanwhile(world);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Received) == before + payments));
    world.now_ms() - woke_ms
}

#[test]
fn two_towers_that_fall_silent_at_any_moment_cost_a_payee_under_a_second() {
    for payments in [1, 60] {
        let usual_ms = wait_ms(&mut with_backlog(payments), payments, |_| ());
        for at_ms in (0..usual_ms).step_by(200) {
            let mut world = with_backlog(payments);
            let took_ms = wait_ms(&mut world, payments, |world| {
                world.run_for(at_ms);
                pause_two(world, 0, true);
            });
            assert!(took_ms < usual_ms + 1000, "{took_ms} for {usual_ms}, at {at_ms}");
            pause_two(&mut world, 0, false);
            world.finish();
        }
    }
}

#[test]
fn silent_towers_of_its_second_group_cost_a_payee_nothing() {
    let usual_ms = wait_ms(&mut with_backlog(1), 1, |_| ());
    let mut world = with_backlog(1);
    pause_two(&mut world, 1, true);
    assert!(wait_ms(&mut world, 1, |_| ()) < usual_ms + RTT_MS / 2);
}

/// Gives how many trunk locks the payee's next leader returns, if the last one hangs with such a lock.
fn locks_returned(expiry: Expiry) -> usize {
    let mut world = World::new(Shape { replicas: 3, phone_rtt_ms: RTT_MS, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, expiry);
    world.run_for(2000);
    // The batch waits for the release of a letter that comes behind the first.
    hold(&mut world, PAYER, PAYEE, expiry);
    let mut releases = 0;
    world.rewrite((Party::Phone(PAYEE), world.leader(1).unwrap()), move |all| {
        all.retain(|it| {
            releases += usize::from(matches!(it, ToRelay::Release(_)));
            releases <= 1 && matches!(it, ToRelay::Release(_))
        })
    });
    world.wake(PAYEE);
    let trunks = world.trunks(1, 0);
    let is_locked = |it: &World| {
        let mut trunks = trunks.iter().filter_map(|&tag| it.env.relay_stores[1].channel(tag));
        trunks.any(|it| !it.channel.state().locks.is_empty())
    };
    assert!(world.run_until(5000, is_locked));
    world.run_for(40);
    world.set_paused(world.leader(1).unwrap(), true);
    let returned = std::rc::Rc::new(std::cell::Cell::new(0));
    let seen = returned.clone();
    world.tap(move |frame, _| {
        if matches!((frame.from, frame.to), (Party::Replica(1, _), Party::Replica(0, _))) {
            let is_return = |it: &&ToPeer| matches!(it, ToPeer::Wish(_, Wish::Return(_)));
            seen.set(seen.get() + frame.messages().iter().filter(is_return).count());
        }
        Action::Pass
    });
    assert!(world.run_until(30_000, |it| shown!(it, PAYEE, Received) == 2));
    returned.get()
}

#[test]
fn a_new_leader_keeps_a_lock_for_its_payee_unless_the_cutoff_is_near() {
    assert_eq!([DAY, Expiry::After(60)].map(locks_returned), [0, 1]);
}
