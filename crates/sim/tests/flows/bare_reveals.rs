//! That the check of R4 catches a phone that sends a preimage too soon, and no other.

use tallyfern_sim::{Frame, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::FromTower;
use tallyfern_wire::{PaymentHash, codec};

use crate::common::last_expiry;
use crate::{LONG, hold, run_until_dropped, shown};

const PAYEE: Party = Party::Phone(1);
const RELAY: Party = Party::Replica(1, 0);
const UNGUARDED: &str = "bare preimages leave before towers have the claim";
const UNPAID: &str = "a bare preimage leaves with no lock that has paid for it";

fn world() -> World {
    World::new(Shape { phones: 2, ..Shape::default() })
}

/// Has a payment held for the payee, and wakes it.
fn pay(world: &mut World, expiry: Expiry) -> PaymentHash {
    hold(world, 0, 1, expiry);
    world.wake(1);
    let saved = world.events(0).rev().find_map(|event| match event {
        Event::Saved { hash, .. } => Some(*hash),
        _ => None,
    });
    saved.expect("a payment is saved")
}

fn is_gated_reveal(frame: &Frame) -> bool {
    let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(upload) if upload.reveal.is_some());
    frame.from == PAYEE && frame.messages().iter().any(reveals)
}

fn is_draft(frame: &Frame) -> bool {
    frame.to == PAYEE && frame.messages().iter().any(|it| matches!(it, ToPhone::Draft(_)))
}

fn is_step(frame: &Frame) -> bool {
    frame.to == PAYEE && frame.messages().iter().any(|it| matches!(it, ToPhone::Step(_)))
}

fn is_last_share(frame: &Frame) -> bool {
    frame.from == Party::Tower(2)
        && frame.messages().iter().any(|it: &FromTower| it.share.is_some())
}

/// Sends the preimages in the payee's name, and gives what the checks find in that.
fn reveal(world: &mut World, hashes: &[PaymentHash]) -> Vec<String> {
    assert_eq!(world.env.history.findings, []);
    let key = world.env.shape.seed_of(PAYEE).payment_key();
    let open = |&hash| world.env.history.letters[&(1, hash)].open(&key).unwrap().0.preimage();
    let message = ToRelay::Reveal(hashes.iter().map(open).collect());
    let connection = world.env.connection(PAYEE, RELAY).unwrap();
    world.env.send(connection, codec::encode(&message));
    let findings = std::mem::take(&mut world.env.history.findings);
    assert!(findings.iter().all(|it| it.check == "R4"), "{findings:?}");
    findings.iter().map(|it| it.detail.split_once(": ").unwrap().1.to_owned()).collect()
}

#[test]
fn a_bare_preimage_with_no_lock_is_caught() {
    let mut world = world();
    let hash = pay(&mut world, LONG);
    run_until_dropped(&mut world, is_draft);
    assert_eq!(reveal(&mut world, &[hash]), [UNPAID]);
}

#[test]
fn a_bare_preimage_is_judged_by_its_own_lock() {
    let mut world = world();
    let settled = pay(&mut world, LONG);
    world.run_until_quiet();
    assert_eq!(shown!(world, 1, Received), 1);
    world.sleep(1);
    let unguarded = pay(&mut world, LONG);
    run_until_dropped(&mut world, is_gated_reveal);
    assert_eq!(reveal(&mut world, &[unguarded]), [UNGUARDED]);
    assert_eq!(reveal(&mut world, &[settled, unguarded]), [UNGUARDED]);
    assert_eq!(reveal(&mut world, &[settled]), [""; 0]);
}

#[test]
fn neither_a_cancelled_lock_nor_another_payments_covers_a_bare_preimage() {
    let mut world = world();
    let cancelled = pay(&mut world, Expiry::After(40));
    run_until_dropped(&mut world, is_step);
    world.sleep(1);
    world.run_to_height(world.cutoff(last_expiry(&world, 0)) + 1);
    world.wake(1);
    world.run_until_quiet();
    assert!(world.wallet(1).channel().is_some_and(|it| it.state().number == 2));
    assert_eq!(reveal(&mut world, &[cancelled]), [UNPAID]);

    world.sleep(1);
    let guarded = pay(&mut world, LONG);
    run_until_dropped(&mut world, is_last_share);
    assert_eq!(reveal(&mut world, &[guarded]), [""; 0]);
    assert_eq!(reveal(&mut world, &[guarded, cancelled]), [UNPAID]);
}
