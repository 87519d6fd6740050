//! A payer or a payee cheats. Each has its own honest relay.

use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Death, Disk, Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::{ClaimEnd, Side};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Offer, Release, ToPhone, ToRelay};
use tallyfern_wire::{Amount, Preimage, ReleaseToken, Tag, codec};

use crate::scene::*;

const PAYEES_RELAY: Party = Party::Replica(1, 0);

fn turn_thief(world: &mut World, phone: usize, job: Job) {
    world.turn_thief(Party::Phone(phone), vec![job], Miner::Bribed);
}

fn spendable(world: &mut World, phone: usize) -> Amount {
    visit(world, phone);
    world.wallet(phone).balance().spendable
}

/// What has crossed from the payer's relay to the payee's.
fn crossed(world: &World) -> Amount {
    let trunk = world.env.relay_stores[1].channel(world.trunks(1, 0)[0]).unwrap().channel;
    assert!(trunk.state().locks.is_empty());
    trunk.state().balances.guest - world.env.shape.trunk_balance
}

/// The payee has a signed claim lock, and has told nobody the preimage.
fn locked(world: &mut World) -> Preimage {
    let phone = Party::Phone(PAYEE);
    world.rewrite((phone, PAYEES_RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    world.wake(PAYEE);
    wait(world, |world| shows(world, PAYEE, is_pending));
    payment_secret(world, PAYER, 0).preimage()
}

#[test]
fn a_payer_that_publishes_its_balance_from_before_a_payment_loses_the_channel() {
    for has_hold in [false, true] {
        let mut world = World::new(shape(2));
        let mut revoked = own_channel(&world, PAYER);
        hold(&mut world, FAR);
        if has_hold {
            revoked = own_channel(&world, PAYER);
        }
        visit(&mut world, PAYEE);
        visit(&mut world, PAYER);
        world.kill(RELAY, Death::PowerCut);
        turn_thief(&mut world, PAYER, Job::new(&revoked));
        pass_blocks(&mut world, 20);
        world.start(RELAY, Disk::Kept);
        world.run_for(1000);
        outwait(&mut world, 0);
        assert_avenged(&world, &revoked, Side::Host, has_hold);
        assert_eq!(spendable(&mut world, PAYEE), START + AMOUNT);
    }
}

#[test]
fn a_payer_that_closes_over_its_hold_still_pays_for_a_delivery() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, FAR);
    let channel = own_channel(&world, PAYER);
    turn_thief(&mut world, PAYER, Job::new(&channel));
    pass_blocks(&mut world, 40);
    assert_eq!(spendable(&mut world, PAYEE), START + AMOUNT);
    outwait(&mut world, expiry);
    assert_eq!((coins(&world, PAYER), crossed(&world)), (START - COST, AMOUNT));
}

#[test]
fn a_hold_whose_earlier_state_is_unrevoked_is_not_forwarded() {
    let mut world = World::new(shape(2));
    let unrevoked = own_channel(&world, PAYER);
    world.rewrite((Party::Phone(PAYER), RELAY), |all| {
        for message in all {
            if let ToRelay::Step(step) = message {
                step.revocation = None;
            }
        }
    });
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYER);
    visit(&mut world, PAYEE);
    turn_thief(&mut world, PAYER, Job::new(&unrevoked));
    outwait(&mut world, 0);
    assert_swept(coins(&world, PAYER), START, "unrevoked");
    assert_eq!((spendable(&mut world, PAYEE), crossed(&world)), (START, 0));
}

#[test]
fn a_relay_turns_down_a_crooked_offer_and_nobody_is_paid() {
    type Twist = fn(&mut Offer);
    let twists: [(&str, Twist); 4] = [
        ("no fee", |offer| offer.fee = 0),
        ("overdrawn", |offer| (offer.face.amount, offer.fee) = (2 * START, 2001)),
        ("overflowing", |offer| offer.face.amount = u64::MAX),
        ("expired", |offer| offer.face.expiry = 20),
    ];
    for (case, twist) in twists {
        let mut world = World::new(shape(2));
        world.rewrite_offers(PAYER, twist);
        world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(FAR)).unwrap();
        visit(&mut world, PAYER);
        assert!(shows(&world, PAYER, |it| matches!(it, Event::Rejected { .. })), "{case}");
        assert_eq!([PAYER, PAYEE].map(|phone| spendable(&mut world, phone)), [START; 2], "{case}");
    }
}

#[test]
fn a_release_with_the_wrong_token_locks_nothing() {
    let mut world = World::new(shape(2));
    hold(&mut world, NEAR);
    let answers = overhear(&mut world, (RELAY, PAYEES_RELAY));
    world.rewrite((Party::Phone(PAYEE), PAYEES_RELAY), |all| {
        for message in all {
            if let ToRelay::Release(Release { token, .. }) = message {
                *token = ReleaseToken([1; 32]);
            }
        }
    });
    world.wake(PAYEE);
    wait(&mut world, |_| answers.borrow().iter().any(|it| matches!(it, ToPeer::ReleaseRefused(_))));
    pass_blocks(&mut world, 6);
    assert!(!answers.borrow().iter().any(|it| matches!(it, ToPeer::Step(..))));
    assert_eq!([PAYER, PAYEE].map(|phone| spendable(&mut world, phone)), [START; 2]);
}

#[test]
fn a_payee_that_cancels_and_then_claims_on_chain_is_paid_by_the_payer_and_not_by_a_relay() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR);
    let phone = Party::Phone(PAYEE);
    // It signs no settlement, as it means to cancel.
    world.rewrite((PAYEES_RELAY, phone), |all| {
        all.retain(|it| !matches!(it, ToPhone::Step(it) | ToPhone::Draft(it) if it.state > 1))
    });
    let preimage = locked(&mut world);
    let channel = own_channel(&world, PAYEE);
    say(&mut world.env, phone, PAYEES_RELAY, &ToRelay::CancelClaims(1));
    world.run_for(300);
    let ending = world.hosted_channel(PAYEE).pending_changes().and_then(|it| it.claim_end);
    assert_eq!(ending, Some(ClaimEnd::Cancelled));
    world.sleep(PAYEE);
    pass_blocks(&mut world, 6);
    turn_thief(&mut world, PAYEE, Job::new(&channel).knowing(&[preimage]));
    outwait(&mut world, expiry);
    assert_swept(coins(&world, PAYEE), START + AMOUNT, "claimed on chain");
    assert_eq!((spendable(&mut world, PAYER), crossed(&world)), (START - COST, AMOUNT));
}

#[test]
fn a_payee_that_sits_on_a_claim_lock_cannot_take_it_after_the_payer_is_refunded() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR);
    let preimage = locked(&mut world);
    world.sleep(PAYEE);
    outwait(&mut world, expiry);
    assert_eq!(spendable(&mut world, PAYER), START);
    let job = Job::new(&own_channel(&world, PAYEE)).knowing(&[preimage]);
    turn_thief(&mut world, PAYEE, job);
    outwait(&mut world, 0);
    assert_eq!((coins(&world, PAYEE), crossed(&world)), (START, 0));
}

#[test]
fn a_payee_that_publishes_a_settled_claim_lock_again_loses_it_and_its_second_stage() {
    let mut world = World::new(shape(2));
    hold(&mut world, FAR);
    let preimage = locked(&mut world);
    let revoked = own_channel(&world, PAYEE);
    world.remove_taps();
    world.sleep(PAYEE);
    assert_eq!(spendable(&mut world, PAYEE), START + AMOUNT);
    turn_thief(&mut world, PAYEE, Job::new(&revoked).knowing(&[preimage]));
    outwait(&mut world, 0);
    assert_avenged(&world, &revoked, Side::Host, "second stage");
}

/// Seed 95007135. The relay's next step leaves while the false name is still on its way.
#[test]
fn a_switch_to_a_channel_that_is_not_its_own_blames_no_relay() {
    for is_made_up in [true, false] {
        let mut world = World::new(shape(1));
        let name = if is_made_up { Tag([7; 16]) } else { own_channel(&world, PAYEE).terms().tag() };
        world.wake(PAYER);
        world.run_for(1500);
        let heard = overhear::<ToPhone>(&mut world, (RELAY, Party::Phone(PAYER)));
        world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(FAR)).unwrap();
        world.run_for(world.env.shape.phone_rtt_ms / 4);
        let link = world.env.connection(Party::Phone(PAYER), RELAY).unwrap();
        world.env.send(link, codec::encode(&ToRelay::Switch(name)));
        world.run_for(world.env.shape.phone_rtt_ms / 2);
        assert!(heard.borrow().iter().any(|it| matches!(it, ToPhone::Step(_) | ToPhone::Draft(_))));
        assert_eq!(world.env.history.findings, []);
    }
}
