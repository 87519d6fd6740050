//! A debit that the phone has signed in one channel is put to it again in the next.

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::RefundToken;
use tallyfern_wire::channel::{Changes, Repayment, Side};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, Verdict};

use crate::scene::*;
use crate::tools::put_to_phone;

/// The relay publishes `channel`, and the phone opens its next one there.
fn publish_and_reopen(world: &mut World, phone: usize, channel: &Channel) {
    let commitment = Job::new(channel).commitment(world.ledger());
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(world, 2);
    world.wake(phone);
    wait(world, |world| {
        world.wallet(phone).channel().is_some_and(|it| it.terms() != channel.terms())
    });
    world.run_for(3000);
}

#[test]
fn a_hold_that_stands_in_a_closed_channel_is_not_signed_again_in_the_next() {
    let (mut world, phone) = (world(), Party::Phone(PAYER));
    world.distrust(RELAY);
    // The relay holds and delivers the payment as ever, and tells its payer nothing.
    world.rewrite((RELAY, phone), |all| {
        all.retain(|it| !matches!(it, ToPhone::Saved(_) | ToPhone::Outcome(_)));
    });
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYER);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    let first = world.hosted_channel(PAYER);
    let (hold, preimage) = (first.state().locks[0], payment_secret(&world, PAYER, 0).preimage());
    publish_and_reopen(&mut world, PAYER, &first);
    assert_eq!(world.wallet(PAYER).balance().channel, START - COST);

    let forger = forger(&mut world, PAYER);
    if put_to_phone(&mut world, &forger, Changes { added: vec![hold], ..Changes::default() }) {
        let settled = vec![preimage];
        put_to_phone(&mut world, &forger, Changes { settled, ..Changes::default() });
    }
    // The relay takes the first hold on chain.
    world.sleep(PAYER);
    pass_blocks(&mut world, u32::from(WINDOW) + 10);
    assert!(on_chain(&world, &first, Side::Host) > START + COST);
    let spent = START - world.wallet(PAYER).balance().channel;
    assert_eq!(spent, COST, "what one payment of {AMOUNT} has cost its payer");
}

/// The payer is the relay's accomplice, and gives it the refund token.
#[test]
fn a_repayment_that_a_close_has_made_is_not_signed_again_in_the_next_channel() {
    let (mut world, phone) = (world(), Party::Phone(PAYEE));
    let hide_verdicts = |world: &mut World| {
        world.withhold_verdicts((RELAY, phone));
    };
    hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let seed = world.env.shape.seed_of(Party::Phone(PAYER));
    let token = RefundToken(seed.derive("refund token", &[&hash.0]).0);
    hide_verdicts(&mut world);
    visit(&mut world, PAYEE);
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);

    // The real relay halts at a commitment whose number it has not reached, so it proposes too.
    world.pay(PAYEE, PAYER, 1, Expiry::After(FAR)).unwrap();
    let first = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    intended(&mut world, &first);
    assert!(say(&mut world.env, RELAY, phone, &ToPhone::Verdict(hash, Verdict::Refunded(token))));
    world.run_for(200);
    wait(&mut world, |world| world.wallet(PAYEE).is_diary_stored());
    let repaid = vec![Repayment { hash, amount: AMOUNT, by: Side::Guest }];
    let repay = Changes { repaid, ..Changes::default() };
    first.state().spoil = |step| step.revocation = None;
    assert!(put_to_phone(&mut world, &first, repay.clone()));
    assert!(shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. })));
    world.sleep(PAYEE);
    world.remove_taps();
    hide_verdicts(&mut world);
    let first = first.state().channel.clone();
    publish_and_reopen(&mut world, PAYEE, &first);
    assert_eq!(world.wallet(PAYEE).balance().channel, START, "the payment has been handed back");

    let second = forger(&mut world, PAYEE);
    put_to_phone(&mut world, &second, repay);
    assert_eq!(world.wallet(PAYEE).balance().channel, START, "it has been handed back twice");
}

/// Nobody cheats. The payee hands a refunded payment back, and loses coverage before its relay's
/// revocation comes.
fn sign_a_repayment_and_vanish() -> World {
    let (mut world, payees_relay) =
        (World::new(Shape { margins: MARGINS, ..Shape::default() }), Party::Replica(1, 0));
    let expiry = hold(&mut world, life(10));
    world.tap(move |frame, _| {
        let is_claimed = frame.messages().iter().any(|it| matches!(it, ToPeer::Claimed(_)));
        let is_lost = (frame.from, frame.to) == (payees_relay, RELAY) && is_claimed;
        if is_lost { Action::Drop } else { Action::Pass }
    });
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).balance().channel == START + AMOUNT);
    world.kill_relay(1);
    world.sleep(PAYEE);
    world.remove_taps();
    world.run_to_height(expiry + 1);
    visit(&mut world, PAYER);
    world.start_relay(1);
    world.run_to_height(world.height() + 20);
    visit(&mut world, PAYER);

    let has_signed = |world: &World| {
        own_channel(world, PAYEE).pending_changes().is_some_and(|it| !it.repaid.is_empty())
    };
    world.wake(PAYEE);
    wait(&mut world, has_signed);
    world.vanish(PAYEE);
    world.run_for(5000);
    world
}

#[track_caller]
fn assert_next_channel_is_free(world: &mut World) {
    world.wake(PAYEE);
    assert!(world.run_until(300_000, |world| world.wallet(PAYEE).is_closed()));
    world.run_for(60_000);
    world.restart_phone(PAYEE);
    world.run_for(60_000);
    let (wallet, balance) = (world.wallet(PAYEE), world.wallet(PAYEE).balance());
    assert!(balance.channel > START - 2 * SWEEPS, "{balance:?}");
    assert_eq!((balance.spendable, wallet.is_synced()), (balance.channel, true));
    assert_eq!(balance.pending, 0);
}

#[test]
fn a_repayment_that_a_close_has_made_holds_nothing_back_in_the_next_channel() {
    let mut world = sign_a_repayment_and_vanish();
    world.close(PAYEE).unwrap();
    assert_next_channel_is_free(&mut world);
}

#[test]
fn a_repayment_holds_nothing_back_after_its_file_is_restored() {
    let mut world = sign_a_repayment_and_vanish();
    world.take_over(PAYEE);
    assert_next_channel_is_free(&mut world);
}
