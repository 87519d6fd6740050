//! A backup lists a payment that the file has decided, with another channel.

use tallyfern_channel::State;
use tallyfern_sim::Party;
use tallyfern_sim::cheats::mirror_with;
use tallyfern_wallet::Event;
use tallyfern_wire::phone::{Ending, Outcome, ToPhone, ToRelay};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYER);

/// A refund in doubt stays open until its relay has the token.
#[test]
fn a_refund_that_was_shown_is_not_held_back_again_by_a_backup() {
    let mut world = world();
    let offers = overhear_offers(&mut world, PAYER);
    let expiry = hold(&mut world, NEAR);
    let sent = as_saved(offers.take().remove(0));
    let (hash, hold) = (sent.face.hash, world.hosted_channel(PAYER).state().locks[0]);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::RefundToken(..))));
    world.rewrite((RELAY, PHONE), move |all| {
        for message in all {
            if let ToPhone::Outcome(Outcome { ending, .. }) = message {
                *ending = Ending::RefundedInDoubt(hash);
            }
        }
    });
    pass_blocks(&mut world, expiry);
    visit(&mut world, PAYER);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Refunded { .. })));

    let before = world.env.phone_stores[PAYER].clone();
    world.deposit(PAYER, AMOUNT).unwrap();
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, is_spliced));
    world.run_for(3000);
    world.sleep(PAYER);
    let spliced = world.hosted_channel(PAYER);
    let mut with_hold = State { number: 1, locks: vec![hold], ..spliced.state().clone() };
    with_hold.balances.guest -= hold.amount;
    let (tag, mirror) = (spliced.terms().tag(), mirror_with(&spliced, Some(with_hold)));
    edit_backups(&mut world, PAYER, move |backup| {
        for channel in backup.channels.iter_mut().filter(|it| it.ticket.tag == tag) {
            (channel.mirror, channel.sent) = (mirror.clone(), vec![sent.clone()]);
        }
    });
    world.run_copy(PAYER, before);
    world.take_over(PAYER);
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Restored { .. })));
    assert_eq!(world.env.history.findings, []);
    assert_eq!(world.wallet(PAYER).balance().sending, 0);
}
