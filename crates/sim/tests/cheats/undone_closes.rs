//! A reorg undoes a close that was not yet final, and so takes no payment back (R5).

use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Party, World};
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;
use crate::tools::received;

const PHONE: Party = Party::Phone(PAYEE);

/// The payee sees its relay's commitment in the last block, then in none, and then for good.
fn close_over_a_reorg(world: &mut World) {
    let commitment = Job::new(&world.hosted_channel(PAYEE)).commitment(world.ledger());
    let sees_close = |world: &World| {
        world.wallet(PAYEE).close_report().is_some_and(|report| report.ending.is_some())
    };
    world.env.chain.is_mining = false;
    assert!(world.confirm_instead(commitment.clone()));
    world.mine(1);
    world.wake(PAYEE);
    wait(world, sees_close);
    world.reorg_and_drop(1);
    wait(world, |world| !sees_close(world));
    world.confirm_instead(commitment);
    world.env.chain.is_mining = true;
}

/// Nobody cheats. The relay never hears that the payment was shown, so its backup lists it.
#[test]
fn a_restored_file_does_not_receive_again_after_a_reorg_of_one_block() {
    let mut world = world();
    hold(&mut world, FAR);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::VerdictStored(_))));
    visit(&mut world, PAYEE);
    assert_eq!(received(&world, PAYEE), AMOUNT);
    close_over_a_reorg(&mut world);
    wait(&mut world, |world| world.wallet(PAYEE).is_closed());
    world.take_over(PAYEE);
    world.run_for(30_000);
    assert_eq!(received(&world, PAYEE), AMOUNT, "what one payment was shown as");
}

#[test]
fn a_replayed_letter_is_declined_after_a_reorg_of_one_block() {
    let mut world = world();
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, PHONE));
    // The payment is shown only once its channel has ended.
    world.withhold_verdicts((RELAY, PHONE));
    visit(&mut world, PAYEE);
    close_over_a_reorg(&mut world);
    world.remove_taps();
    wait(&mut world, |world| {
        received(world, PAYEE) == AMOUNT && world.wallet(PAYEE).balance().channel > START
    });
    world.run_for(3000);

    let letter = told.take().into_iter().find(|it| matches!(it, ToPhone::Letter(_))).unwrap();
    let heard = overhear(&mut world, (PHONE, RELAY));
    assert!(say(&mut world.env, RELAY, PHONE, &letter));
    world.run_for(1000);
    let heard = heard.take();
    assert!(heard.iter().any(|it| matches!(it, ToRelay::Decline(_))), "{heard:?}");
}
