//! A payer whose wake ends before its payment is saved, and who returns much later.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Expiry, OutgoingStage};
use tallyfern_wire::Height;
use tallyfern_wire::phone::ToRelay;

use crate::scene::*;

const LIFE: Height = 4000;
const RTT_MS: u64 = 300;
const PAYERS_UP: (Party, Party) = (Party::Phone(PAYER), PAYERS_RELAY);

/// What is lost as the payer's wake ends.
#[derive(Clone, Copy, Debug)]
enum Lost {
    Proposal,
    Signature,
    /// The payer's update is complete, so its diary gets the payment.
    Revocation,
}

const ALL_LOST: [Lost; 3] = [Lost::Proposal, Lost::Signature, Lost::Revocation];

/// The relay has proposed the hold of order 0, and so many blocks have passed.
fn pay_in_a_short_wake(lost: Lost, blocks: Height) -> World {
    let mut world = new_world(Shape { phone_rtt_ms: RTT_MS, ..shape() });
    visit(&mut world, PAYER);
    if let Lost::Revocation = lost {
        world.wake(PAYER);
        world.run_until_quiet();
        world.rewrite(PAYERS_UP, |all| all.retain(|it| !matches!(it, ToRelay::Presigned(_))));
    }
    assert_eq!(world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(LIFE)), Ok(0));
    world.wake(PAYER);
    let revokes = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.revocation.is_some());
    match lost {
        Lost::Proposal => lose(&mut world, (PAYERS_UP.1, PAYERS_UP.0), is_welcome),
        Lost::Signature | Lost::Revocation => lose(&mut world, PAYERS_UP, revokes),
    }
    world.vanish(PAYER);
    world.remove_taps();
    world.run_for(RTT_MS);
    assert!(world.hosted_channel(PAYER).pending_changes().is_some());
    world.mine(blocks);
    world.run_for(5000);
    world
}

/// The stages of the order's lines in the history.
fn lines(world: &World) -> Vec<OutgoingStage> {
    let lines = world.env.phone_stores[PAYER].payments.values().filter_map(|it| it.outgoing());
    lines.filter(|it| it.id == 0).map(|it| it.stage).collect()
}

#[test]
#[should_panic(expected = "blocks are left")]
fn a_payment_has_its_whole_time_from_the_wake_in_which_it_is_saved() {
    for lost in ALL_LOST {
        for blocks in [LIFE / 2, 5, 30, LIFE + 50] {
            let mut world = pay_in_a_short_wake(lost, blocks);
            let woke_at = world.height();
            world.wake(PAYER);
            wait(&mut world, |world| world.wallet(PAYER).is_synced());
            assert_eq!((shown!(world, PAYER, Saved), shown!(world, PAYER, Rejected)), (1, 0));
            let life = last_expiry(&world, PAYER) - woke_at;
            assert!((LIFE..=LIFE + LIFE / 100).contains(&life), "{life} blocks are left: {lost:?}");
            finish_with_no_close(&mut world);
            assert!(matches!(lines(&world)[..], [OutgoingStage::Delivered { .. }]));
        }
    }
}
