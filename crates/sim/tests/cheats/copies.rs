//! A relay tries to turn one copy of a wallet against another, or to hold a close back (R8, R18, R19).

use std::collections::BTreeMap;

use tallyfern_channel::Channel;
use tallyfern_channel::closing::{Closing, HoldChoice};
use tallyfern_channel::tx::ChainView;
use tallyfern_sim::cheats::{Forger, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::Event;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Side};
use tallyfern_wire::phone::{ToPhone, ToRelay, Verdict};

use crate::backups::keep_open;
use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

/// The relay offers `phone` made-up claim locks, to walk it forward until it has revoked `state`.
/// Gives its side of the channel after that.
fn draw_secret(world: &mut World, phone: usize, from: Channel, state: u64) -> Channel {
    let party = Party::Phone(phone);
    world.rewrite((RELAY, party), |all| all.retain(|it| !matches!(it, ToPhone::LastRevoked(..))));
    let forger = Forger::take_over(world, RELAY, party, from);
    world.wake(phone);
    world.run_for(1000);
    for round in 0..4000 {
        let channel = forger.state().channel.clone();
        if channel.their_secret(state).is_some() {
            break;
        }
        if channel.pending_changes().is_none() {
            let hashes = vec![PaymentHash([round as u8; 32])];
            let claims = vec![ClaimLock {
                hashes,
                amount: 1,
                timeout: 500,
                window: MARGINS.window(),
                is_waivable: false,
            }];
            let claim_end = (!channel.state().claims.is_empty()).then_some(ClaimEnd::Cancelled);
            forger.propose(&mut world.env, Changes { claims, claim_end, ..Changes::default() });
        }
        world.run_for(1);
    }
    world.sleep(phone);
    forger.state().channel.clone()
}

/// The relay takes whatever its secrets give it of the phone's commitment.
fn punish(world: &mut World, channel: &Channel) {
    let funding = channel.terms().funding;
    let OutputStatus::Spent(spend) = world.ledger().output(funding) else { panic!("it is open") };
    let closing = Closing {
        terms: channel.terms(),
        side: Side::Host,
        key: channel.keys().signer(),
        live: &[],
        publish: false,
        may_be_behind: false,
        their_secret: &|state| channel.their_secret(state),
        preimage: &|_| None,
        hold: &|_| HoldChoice::Take,
    };
    let (spends, tip) = (&BTreeMap::from([(funding, spend)]), world.height());
    let packages = closing.resolve(ChainView { spends, tip, fee_rate: 1, fee_coin: None }).packages;
    for tx in packages.into_iter().flatten() {
        world.env.chain.ledger.submit(tx).unwrap();
    }
    pass_blocks(world, 3);
}

#[test]
fn an_older_copy_that_wakes_after_the_close_cannot_forfeit_it() {
    for is_restored in [false, true] {
        let mut world = world();
        let (copy, old) = (world.env.phone_stores[PAYEE].clone(), world.hosted_channel(PAYEE));
        hold(&mut world, FAR);
        visit(&mut world, PAYEE);
        let state = own_channel(&world, PAYEE).state().number;
        world.close(PAYEE).unwrap();
        world.wake(PAYEE);
        pass_blocks(&mut world, 4);
        world.sleep(PAYEE);
        pass_blocks(&mut world, 15);
        assert!(is_spent(&world, &old) && state >= 2);
        let twin = world.start_twin(PAYEE, copy);
        keep_open(&mut world);
        is_restored.then(|| world.take_over(twin));
        world.rewrite((RELAY, Party::Phone(twin)), |all| {
            all.retain(|it| !matches!(it, ToPhone::Attestation { .. }))
        });
        let channel = draw_secret(&mut world, twin, old, state);
        assert_eq!(channel.their_secret(state), None);
        punish(&mut world, &channel);
        assert_swept(cash_out(&mut world, PAYEE), START + AMOUNT, is_restored);
    }
}

#[test]
fn a_restored_wallet_cannot_forfeit_the_lost_phones_unconfirmed_close() {
    let mut world = world();
    let old = world.hosted_channel(PAYEE);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Closing)));
    world.env.chain.is_mining = false;
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| !world.env.history.commitments.is_empty());
    lose_phone(&mut world, PAYEE);
    keep_open(&mut world);
    world.wake(PAYEE);
    world.run_for(2000);
    let channel = draw_secret(&mut world, PAYEE, old, 0);
    assert_eq!(channel.their_secret(0), None);
    world.mine(1);
    punish(&mut world, &channel);
    assert_swept(cash_out(&mut world, PAYEE), START, "restored");
}

#[test]
fn the_words_do_not_give_a_channels_revocation_secrets() {
    let secrets = [1, 2].map(|entropy_rounds| {
        let mut world = World::without_channels(shape(1));
        (0..entropy_rounds).for_each(|_| world.restart_phone(PAYEE));
        world.open(PAYEE);
        wait(&mut world, |world| world.wallet(PAYEE).channel().is_some());
        let keys = own_channel(&world, PAYEE).keys().clone();
        (keys.signing_secret(), keys.revocation_secret(0))
    });
    assert!(secrets[0].0 == secrets[1].0 && secrets[0].1 != secrets[1].1);
}

#[test]
fn a_relay_that_only_answers_pings_cannot_hold_a_close_back() {
    let mut world = world();
    world.distrust(RELAY);
    world.rewrite((RELAY, PHONE), |all: &mut Vec<ToPhone>| *all = vec![ToPhone::Pong]);
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    world.run_for(3500);
    assert_eq!(world.env.history.commitments.len(), 1);
}

#[test]
fn a_close_waits_for_its_towers_until_it_is_ordered_unchecked() {
    let mut world = world();
    world.kill_relay(1);
    world.partition(&[&[PHONE], &TOWERS]);
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    world.run_for(120_000);
    assert!(world.env.history.commitments.is_empty());
    assert_eq!(world.wallet(PAYEE).obstacle(), Some(tallyfern_wallet::phone::Obstacle::Close));

    world.sleep(PAYEE);
    world.wallet(PAYEE).check_last_resort().unwrap();
    world.with_wallet(PAYEE, |wallet| wallet.close_unchecked()).unwrap();
    world.restart_phone(PAYEE);
    world.wake(PAYEE);
    world.run_for(3500);
    assert_eq!(world.env.history.commitments.len(), 1);
}

#[test]
fn a_payee_shows_a_payment_as_lapsed_once_its_relay_has_got_away_with_the_state_before() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    let (revoked, hash) = (forger.state().channel.clone(), changes.claims[0].hashes[0]);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    forger.propose(&mut world.env, changes);
    world.run_for(200);
    let settle = Changes { claim_end: Some(ClaimEnd::Settled), ..Changes::default() };
    forger.propose(&mut world.env, settle);
    world.run_for(200);
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Verdict(hash, Verdict::Delivered)));
    world.run_for(100);
    world.sleep(PAYEE);
    assert!(shows(&world, PAYEE, is_pending) && forger.state().preimages.is_empty());
    abscond(&mut world, std::slice::from_ref(&revoked), &[]);
    outwait(&mut world, expiry);
    world.wake(PAYEE);
    pass_blocks(&mut world, 12);
    assert_eq!(on_chain(&world, &revoked, Side::Guest), START);
    assert!(!shows(&world, PAYEE, is_received));
    assert!(shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. })));
    assert_swept(cash_out(&mut world, PAYER), START, "the payer has it back");
}
