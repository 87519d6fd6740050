//! A relay cheats a payer.

use tallyfern_sim::cheats::{Forger, Job, Miner, Trick, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::{Changes, Lock, Repayment, Side};
use tallyfern_wire::phone::{Ending, Outcome, ToPhone, ToRelay};
use tallyfern_wire::{Height, PaymentHash, Preimage};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYER);

fn is_refunded(event: &Event) -> bool {
    matches!(event, Event::Refunded { .. })
}

fn has_token(forger: &Forger) -> bool {
    forger.state().heard.iter().any(|it| matches!(it, ToRelay::RefundToken(..)))
}

fn say_in_doubt(world: &mut World, hash: PaymentHash) {
    let outcome = Outcome { ending: Ending::RefundedInDoubt(hash), decided: world.height() };
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Outcome(outcome)));
    world.run_for(700);
}

/// The payer is awake and has offered. The real relay would now propose `Changes`.
fn offered() -> (World, Forger, Changes) {
    let mut world = world();
    let forger = forger(&mut world, PAYER);
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(NEAR)).unwrap();
    world.wake(PAYER);
    let changes = intended(&mut world, &forger);
    (world, forger, changes)
}

/// The payee has been paid, and the payer is awake but has not been told.
fn delivered() -> (World, Forger, Preimage, Height) {
    let mut world = world();
    let expiry = hold(&mut world, NEAR);
    visit(&mut world, PAYEE);
    let forger = forger(&mut world, PAYER);
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Outcome(_))));
    world.wake(PAYER);
    let preimage = intended(&mut world, &forger).settled[0];
    (world, forger, preimage, expiry)
}

fn leave(world: &mut World, forger: &Forger, preimages: &[Preimage], expiry: Height) {
    world.sleep(PAYER);
    let channel = forger.state().channel.clone();
    abscond(world, &[channel], preimages);
    outwait(world, expiry);
}

#[test]
fn a_payer_signs_no_debit_that_it_did_not_offer() {
    const OWN: Preimage = Preimage([5; 32]);
    type Twist = fn(&mut Changes);
    let twists: [(&str, Twist); 4] = [
        ("another hold", |it| it.added.push(Lock { hash: OWN.hash(), ..it.added[0] })),
        ("a larger hold", |it| it.added[0].amount += 1),
        ("a longer hold", |it| it.added[0].expiry += 1000),
        ("a repayment", |it| {
            it.repaid.push(Repayment { hash: OWN.hash(), amount: 5000, by: Side::Guest });
        }),
    ];
    for (case, twist) in twists {
        let (mut world, forger, mut changes) = offered();
        twist(&mut changes);
        forger.propose(&mut world.env, changes);
        world.run_for(700);
        leave(&mut world, &forger, &[OWN], 0);
        assert_eq!(coins(&world, PAYER), START, "{case}");
    }
}

#[test]
fn a_relay_that_withholds_its_split_signatures_gets_no_commitment_to_hold_hostage() {
    let (mut world, forger, changes) = offered();
    forger.state().spoil = |step| step.splits = None;
    forger.propose(&mut world.env, changes);
    world.run_for(700);
    world.sleep(PAYER);
    let commitment = Job::new(&forger.state().channel).commitment(world.ledger());
    world.turn_thief(RELAY, Vec::new(), Miner::Bribed);
    world.env.chain.ledger.force(commitment).unwrap();
    assert_eq!(cash_out(&mut world, PAYER), START);
}

#[test]
fn a_payer_signs_one_content_for_a_state_so_an_abandoned_one_is_still_its_own() {
    let (mut world, forger, changes) = offered();
    let before = forger.state().channel.clone();
    forger.state().spoil = |step| (step.commitment, step.revocation) = (None, None);
    forger.propose(&mut world.env, changes.clone());
    world.run_for(700);
    let abandoned = std::mem::replace(&mut forger.state().channel, before);
    assert_eq!(abandoned.publishable().state.locks.len(), 1);

    forger.state().spoil = |_| {};
    world.pay(PAYER, PAYEE, 1000, Expiry::After(NEAR)).unwrap();
    world.run_for(700);
    let mut offers = forger.state().heard.clone().into_iter().filter_map(|it| match it {
        ToRelay::Offer(offer) => Some((offer.face, offer.fee)),
        _ => None,
    });
    let (face, fee) = offers.next_back().unwrap();
    let other = Lock {
        hash: face.hash,
        amount: face.amount + fee,
        expiry: face.expiry,
        ..changes.added[0]
    };
    forger.propose(&mut world.env, Changes { added: vec![other], ..changes });
    world.run_for(700);
    forger.state().channel = abandoned;
    leave(&mut world, &forger, &[], face.expiry);
    assert_eq!(cash_out(&mut world, PAYER), START);
}

#[test]
fn a_payer_keeps_its_token_while_the_hold_stands() {
    let (mut world, forger, preimage, expiry) = delivered();
    say_in_doubt(&mut world, preimage.hash());
    assert!(!has_token(&forger) && !shows(&world, PAYER, is_refunded));
    leave(&mut world, &forger, &[preimage], expiry);
    assert_eq!(cash_out(&mut world, PAYER), START - COST);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. })));
}

#[test]
fn a_payer_keeps_its_token_until_towers_cover_every_state_with_the_hold() {
    let (mut world, forger, preimage, expiry) = delivered();
    let with_hold = forger.state().channel.clone();
    world.play(0, Trick::DropUploads);
    world.partition(&[&[PHONE], &TOWERS]);
    forger
        .propose(&mut world.env, Changes { returned: vec![preimage.hash()], ..Changes::default() });
    world.run_for(700);
    say_in_doubt(&mut world, preimage.hash());
    assert!(!has_token(&forger) && !shows(&world, PAYER, is_refunded));
    forger.state().channel = with_hold;
    leave(&mut world, &forger, &[preimage], expiry);
    assert_eq!(cash_out(&mut world, PAYER), START - COST);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. })));
}

#[test]
fn a_payer_keeps_its_token_when_a_settlement_that_it_signed_is_published_unfinished() {
    let (mut world, forger, preimage, _) = delivered();
    forger.state().spoil = |step| step.revocation = None;
    forger.propose(&mut world.env, Changes { settled: vec![preimage], ..Changes::default() });
    world.run_for(700);
    let job = Job::new(&forger.state().channel);
    world.turn_thief(ACCOMPLICE, vec![job], Miner::Bribed);
    pass_blocks(&mut world, 3);
    say(&mut world.env, RELAY, PHONE, &ToPhone::Closing);
    pass_blocks(&mut world, 2);
    say_in_doubt(&mut world, preimage.hash());
    assert!(!has_token(&forger) && !shows(&world, PAYER, is_refunded));
    assert_eq!(cash_out(&mut world, PAYER), START - COST);
}

#[test]
fn a_relay_that_calls_every_outcome_a_refund_in_doubt_gets_no_token_for_a_paid_hold() {
    let mut world = world();
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    world.play(0, Trick::AskForRefundTokens);
    world.rewrite((PHONE, RELAY), |all| {
        assert!(!all.iter().any(|it| matches!(it, ToRelay::RefundToken(..))));
    });
    visit(&mut world, PAYER);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. })));
    let balances = [PAYER, PAYEE].map(|phone| world.wallet(phone).balance().spendable);
    assert_eq!(balances, [START - COST, START + AMOUNT]);
}

#[test]
fn a_hold_comes_back_from_a_relay_that_closed_unseen_and_then_returned_it_off_chain() {
    let mut world = world();
    hold(&mut world, NEAR);
    let forger = forger(&mut world, PAYER);
    let hash = forger.state().channel.state().locks[0].hash;
    let job = Job::new(&forger.state().channel);
    world.turn_thief(ACCOMPLICE, vec![job], Miner::Bribed);
    pass_blocks(&mut world, Height::from(WINDOW) + 3);
    world.partition(&[&[Party::Chain], &[PHONE]]);
    world.wake(PAYER);
    world.run_for(500);
    forger.propose(&mut world.env, Changes { returned: vec![hash], ..Changes::default() });
    world.run_for(700);
    assert!(own_channel(&world, PAYER).state().locks.is_empty());
    world.sleep(PAYER);
    world.heal();
    assert_eq!(cash_out(&mut world, PAYER), START);
}

#[test]
fn a_relay_cannot_make_a_current_wallet_think_that_it_is_old() {
    let mut world = world();
    hold(&mut world, NEAR);
    world.wake(PAYER);
    world.run_for(500);
    let secret = world.hosted_channel(PAYER).their_secret(0).unwrap();
    for state in [0, 1, 2, u64::MAX] {
        assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::LastRevoked(state, secret)));
    }
    world.run_for(500);
    world.turn_thief(RELAY, Vec::new(), Miner::Bribed);
    assert_swept(cash_out(&mut world, PAYER), START, "still current");
}
