//! What goes ahead of the reveal of a payment for an order.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::docket::{DocketPage, NO_UPLOAD};
use tallyfern_wire::phone::ToRelay;

const TRADER: usize = 1;
const UP: (Party, Party) = (Party::Phone(TRADER), Party::Replica(1, 0));

fn with_a_paid_order() -> World {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.pay_order((0, TRADER), (17, 5000), 5000, Expiry::After(900)).unwrap();
    world.wake(0);
    world.run_for(5000);
    world
}

fn is_received(world: &World) -> bool {
    world.events(TRADER).any(|it| matches!(it, Event::Received { .. }))
}

/// All such reveals have one name and one key, so only their order tells whose a docket is.
#[test]
fn no_docket_goes_ahead_of_a_reveal_with_no_gate() {
    let (mut world, said) = (with_a_paid_order(), Rc::new(RefCell::new(Vec::new())));
    let noted = said.clone();
    world.rewrite(UP, move |all: &mut Vec<ToRelay>| {
        all.retain(|it| !matches!(it, ToRelay::Upload(_)));
        noted.borrow_mut().extend(all.iter().filter_map(|it| match it {
            ToRelay::Reveal(_) => Some("reveal"),
            ToRelay::Docket(it) => match &it.page {
                DocketPage::Gated(it) if it.upload == NO_UPLOAD => Some("docket"),
                _ => None,
            },
            _ => None,
        }));
    });
    world.wake(TRADER);
    assert!(world.run_until(30_000, is_received));
    assert_eq!(said.take(), ["reveal", "docket"]);
}

/// Each wake ends in the first docket or herald that it sends, unless the reveal has left by then.
#[test]
fn heralds_keep_a_reveal_from_one_wake_at_most() {
    let mut world = with_a_paid_order();
    world.partition(&[&[UP.0], &[0, 1, 2].map(Party::Tower)]);
    for _ in 0..2 {
        let mut is_cut = false;
        world.rewrite(UP, move |all: &mut Vec<ToRelay>| {
            all.retain(|it| {
                is_cut |= matches!(it, ToRelay::Docket(_));
                !is_cut
            })
        });
        world.wake(TRADER);
        world.run_for(1500);
        world.vanish(TRADER);
        world.remove_taps();
    }
    world.run_for(2000);
    assert!(world.events(0).any(|it| matches!(it, Event::Delivered { .. })));
}

#[test]
fn nothing_goes_ahead_of_a_reveal_after_a_slow_dial() {
    let mut world = World::new(Shape { phones: 2, phone_rtt_ms: 600, ..Shape::default() });
    world.pay_order((0, TRADER), (17, 5000), 5000, Expiry::After(900)).unwrap();
    world.wake(0);
    world.run_for(10_000);
    world.partition(&[&[UP.0], &[0, 1, 2].map(Party::Tower)]);
    let mut is_cut = false;
    world.rewrite(UP, move |all: &mut Vec<ToRelay>| {
        all.retain(|it| {
            is_cut |= matches!(it, ToRelay::Docket(_));
            !is_cut
        })
    });
    world.wake(TRADER);
    world.run_for(4000);
    world.vanish(TRADER);
    world.run_for(2000);
    assert!(world.events(0).any(|it| matches!(it, Event::Delivered { .. })));
}
