//! A payment whose claim lock has timed out with a nearer one.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wallet::IncomingStage::{self, Elsewhere, Interrupted, Lapsed, Received};
use tallyfern_wire::Height;
use tallyfern_wire::phone::ToRelay;

use crate::{hold, run_until_dropped, shown};

const PAYEE: usize = 1;

fn stay(world: &mut World) {
    world.restart_phone(PAYEE);
    world.wake(PAYEE);
    world.run_for(60_000);
    world.sleep(PAYEE);
}

fn stages(world: &World) -> Vec<IncomingStage> {
    let all = world.env.phone_stores[PAYEE].payments.values().filter_map(|it| it.incoming());
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|it| it.face.expiry);
    all.into_iter().map(|it| it.stage).collect()
}

/// The relay has closed over both, and their lock has timed out. Gives the later expiry too.
fn timed_out() -> (World, Height) {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let near = hold(&mut world, 0, PAYEE, Expiry::After(36));
    let far = hold(&mut world, 0, PAYEE, Expiry::After(300));
    world.wake(PAYEE);
    run_until_dropped(&mut world, |frame| {
        let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
        frame.from == Party::Phone(PAYEE) && frame.messages().iter().any(reveals)
    });
    world.sleep(PAYEE);
    world.run_to_height(near + 20);
    (world, far)
}

/// Its payer's relay is down, so it cannot be claimed again yet.
fn interrupted() -> (World, Height) {
    let (mut world, far) = timed_out();
    world.kill_relay(0);
    stay(&mut world);
    assert_eq!(stages(&world), [Lapsed, Interrupted]);
    assert_eq!(world.wallet(PAYEE).balance().pending, 0);
    (world, far)
}

#[test]
fn an_interrupted_payment_is_received_on_a_line_of_its_own() {
    let (mut world, _) = interrupted();
    world.start_relay(0);
    stay(&mut world);
    assert_eq!(stages(&world), [Lapsed, Interrupted, Received]);
    assert_eq!([shown!(world, PAYEE, Pending), shown!(world, PAYEE, Interrupted)], [3, 1]);
    assert_eq!([shown!(world, PAYEE, Lapsed), shown!(world, PAYEE, Received)], [1, 1]);
    world.finish();
}

#[test]
fn an_interrupted_payment_that_is_refunded_leaves_nothing_open_with_or_without_a_channel() {
    for closes in [false, true] {
        let (mut world, expiry) = interrupted();
        if closes {
            world.close(PAYEE).unwrap();
            stay(&mut world);
        }
        world.start_relay(0);
        world.run_to_height(expiry);
        stay(&mut world);
        assert_eq!(stages(&world), [Lapsed, Interrupted]);
        assert_eq!((shown!(world, PAYEE, Lapsed), world.wallet(PAYEE).balance().pending), (1, 0));
        world.finish();
    }
}

#[test]
fn an_interrupted_payment_is_received_once_by_a_restored_phone_and_by_its_old_file() {
    let (mut world, expiry) = interrupted();
    let first = world.image(PAYEE);
    world.start_relay(0);
    world.restore_from_seed(PAYEE);
    stay(&mut world);
    assert_eq!(stages(&world), [Lapsed, Interrupted, Received]);
    assert_eq!([shown!(world, PAYEE, Interrupted), shown!(world, PAYEE, Received)], [1, 1]);
    assert_eq!([shown!(world, PAYEE, Lapsed), shown!(world, PAYEE, Elsewhere)], [1, 0]);
    world.run_to_height(expiry);
    world.run_image(PAYEE, first);
    stay(&mut world);
    assert_eq!(stages(&world), [Lapsed, Interrupted]);
    world.take_over(PAYEE);
    stay(&mut world);
    assert_eq!(stages(&world), [Lapsed, Interrupted, Received]);
}

/// Towers lose more and more of the last pages, until the diary ends at the first claim.
#[test]
fn a_paid_claim_does_not_lapse_in_a_restore_that_lacks_its_last_pages() {
    restore_with_fewer_and_fewer_pages(true, Received);
    restore_with_fewer_and_fewer_pages(false, Elsewhere);
}

fn restore_with_fewer_and_fewer_pages(has_dockets: bool, end: IncomingStage) {
    for lost in 1.. {
        let (mut world, expiry) = interrupted();
        world.start_relay(0);
        stay(&mut world);
        assert_eq!(stages(&world), [Lapsed, Interrupted, Received]);
        world.run_to_height(expiry);
        (0..lost).for_each(|_| world.erase_last_page(PAYEE));
        (!has_dockets).then(|| world.erase_dockets(PAYEE));
        world.restore_from_seed(PAYEE);
        stay(&mut world);
        let stages = stages(&world);
        assert!(!stages[1..].contains(&Lapsed), "{stages:?}, with {lost} pages lost");
        if !stages.contains(&Interrupted) {
            assert_eq!(stages, [Lapsed, end]);
            assert_eq!(world.wallet(PAYEE).balance().pending, 0);
            break;
        }
    }
}

#[test]
fn a_paid_claim_does_not_lapse_in_a_file_that_a_restore_has_superseded() {
    let (mut world, expiry) = timed_out();
    let lost = world.image(PAYEE);
    world.restore_from_seed(PAYEE);
    stay(&mut world);
    assert_eq!(stages(&world).last(), Some(&Received));
    world.run_to_height(expiry);
    world.run_image(PAYEE, lost);
    stay(&mut world);
    assert_eq!(stages(&world), [Lapsed, Elsewhere]);
}
