//! R22: waiting for what a relay owes for a void channel.

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToPhone;

use super::{LONG, hold, shown, visit};

/// The phone knows at once that the channel is void, and its relay only after 100 blocks.
#[test]
fn a_payee_outwaits_a_relay_that_cannot_see_why_its_channel_is_void() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    let ancestor = world.wallet(0).channel().unwrap().terms().funding.txid;
    world.set_status(0, RelayStatus::Draining);
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 2));
    visit(&mut world, 0);

    // The claim is settled, and the payee hears from no tower that it is guarded.
    hold(&mut world, 1, 0, LONG);
    let balance = |world: &World| world.wallet(0).channel().unwrap().state().balances.guest;
    let before = balance(&world);
    world.wake(0);
    assert!(world.run_until(10_000, |world| shown!(world, 0, Pending) == 1));
    world.tap(|frame, _| {
        if let (Party::Replica(..), Party::Phone(0)) = (frame.from, frame.to) {
            let mut all = frame.messages::<ToPhone>();
            if all.extract_if(.., |it| matches!(it, ToPhone::Attestation { .. })).count() > 0 {
                frame.set_messages(&all);
            }
        }
        Action::Pass
    });
    assert!(world.run_until(10_000, |world| balance(world) > before));
    world.sleep(0);
    world.remove_taps();
    (0..3).for_each(|tower| world.set_paused(Party::Tower(tower), true));
    assert_eq!((shown!(world, 0, Pending), shown!(world, 0, Received)), (1, 0));

    let depth = world.height() + 1 - world.ledger().height_of(ancestor).unwrap();
    let undone = world.reorg_and_drop(depth);
    let funding = undone.iter().find(|tx| tx.compute_txid() == ancestor).unwrap();
    assert!(world.confirm_instead(world.respend(funding).unwrap()));
    let reorged_at = world.height();
    world.run_to_height(reorged_at + 2);
    world.wake(0);
    world.run_to_height(reorged_at + 6);
    (0..3).for_each(|tower| world.set_paused(Party::Tower(tower), false));
    // The relay does not count these.
    world.flood(8, 10.0);
    world.run_to_height(reorged_at + 90);
    assert_eq!(shown!(world, 0, Received), 0);
    world.run_to_height(reorged_at + 140);
    assert_eq!(shown!(world, 0, Received), 1);
    world.finish();
}
