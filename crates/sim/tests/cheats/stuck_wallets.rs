//! Wallets that are left stuck.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::recoin;
use tallyfern_channel::{Basis, Channel, ChannelKeys, Draft, Stake};
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Death, Party, Shape, World};
use tallyfern_wallet::{Direction, Event};
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Coin, Open};
use tallyfern_wire::deadlines::{DEFAULT_EXPIRY_BLOCKS, MAX_HEIGHT};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{Ending, ToPhone, ToRelay};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Height, RelayId};

use crate::scene::*;
use crate::tools::*;

const PHONE: Party = Party::Phone(PAYER);

/// The relay signs the payer's next channel with a coin that it has yet to make. Gives the
/// transaction that makes it, and the funding.
fn fund_with_later_coin(world: &mut World) -> [Transaction; 2] {
    world.env.chain.finds_any_coin = true;
    let seed = world.env.shape.seed_of(RELAY);
    let key = seed.derive("another key", &[]).coin_key();
    let given = world.env.chain.ledger.faucet(&[(key.public(), START)]).unwrap()[0];
    let coin = Coin { outpoint: given.outpoint, amount: given.amount, key: key.public() };
    let parent = recoin(&coin, &key, &[], 1, 0).unwrap();
    let later = (OutPoint::new(parent.compute_txid(), 0), parent.output[0].value.to_sat(), key);
    let stake = Stake::new(ChannelKeys::new(seed), 0, vec![later], seed.coin_key().public());
    let (heard, mut draft) = (overhear(world, (PHONE, RELAY)), None);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| matches!(it, ToRelay::Ping)));
    world.wake(PAYER);
    loop {
        wait(world, |_| !heard.borrow().is_empty());
        for message in heard.take() {
            let answer = match message {
                ToRelay::Request { request, uploader, .. } => {
                    let Open::Request { kind, guest, .. } = *request else { unreachable!() };
                    let basis = Basis { kind, penalty_window: WINDOW, splice: None };
                    let (drafted, accept) = Draft::accept(basis, stake.clone(), guest).unwrap();
                    let ticket =
                        Ticket::new(RelayId(0), &seed.identity_key(), drafted.tag(), uploader);
                    say(&mut world.env, RELAY, PHONE, &ToPhone::Ticket(ticket.into()));
                    draft = Some(drafted);
                    accept
                }
                ToRelay::Open(open) => match *open {
                    Open::Signed(funding) => return [parent, funding],
                    commit => draft.take().unwrap().fund(commit).unwrap().1,
                },
                _ => continue,
            };
            say(&mut world.env, RELAY, PHONE, &ToPhone::Open(answer.into()));
        }
    }
}

/// R8. The phone's one coin is too small to cancel a funding with, so it only gives that up.
#[test]
fn a_funding_that_confirms_after_it_was_given_up_is_not_taken_for_another_phones() {
    let mut world = World::new(Shape { phone_balance: 100, ..shape(2) });
    world.distrust(RELAY);
    let commitment = Job::new(&world.hosted_channel(PAYER)).commitment(world.ledger());
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(&mut world, 2);
    let withheld = fund_with_later_coin(&mut world);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Moved { .. })));
    world.sleep(PAYER);
    withheld.into_iter().for_each(|tx| world.env.chain.ledger.force(tx).unwrap());
    pass_blocks(&mut world, 2);
    world.wake(PAYER);
    world.run_for(30_000);
    assert_eq!(world.wallet(PAYER).read_only(), None, "no other phone has its words");
}

/// Nobody cheats. The relay is retired by force, and removed once it has dropped the channel.
#[test]
fn a_hold_that_came_back_on_chain_ends_though_its_retired_relay_is_gone() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR + 10);
    world.set_status(0, RelayStatus::Retired);
    world.run_for(10_000);
    outwait(&mut world, expiry + u32::from(WINDOW));
    world.kill_relay(0);
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Moved { .. })));
    world.run_for(60_000);
    assert!(world.wallet(PAYER).is_closed() && worth(&world, PAYER) == START, "its money is back");

    pass_days(&mut world, PAYER, 61);
    let balance = world.wallet(PAYER).balance();
    assert_eq!(balance.sending, 0, "{balance:?}");
}

/// The phone sleeps through them, and is then awake for a minute.
fn pass_days(world: &mut World, phone: usize, days: Height) {
    world.sleep(phone);
    world.mine(days * DEFAULT_EXPIRY_BLOCKS);
    world.run_for(10_000);
    world.wake(phone);
    world.run_for(60_000);
}

/// The relay pays its phone 1 by a letter of its own, and gives no verdict. Gives the relay's side.
fn pay_1(world: &mut World, expiry: Height) -> Channel {
    let letter = write_letter(world, PAYER, 0, 1, expiry);
    let (hashes, timeout) = (vec![letter.face.hash], MARGINS.claim_timeout(world.height() + FAR));
    let forger = forger(world, PAYER);
    world.wake(PAYER);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Letter(letter.into())));
    let claims = vec![ClaimLock {
        hashes,
        amount: 1,
        timeout,
        window: MARGINS.window(),
        is_waivable: false,
    }];
    assert!(put_to_phone(world, &forger, Changes { claims, ..Changes::default() }));
    let claim_end = Some(ClaimEnd::Settled);
    put_to_phone(world, &forger, Changes { claim_end, ..Changes::default() });
    forger.state().channel.clone()
}

/// The quick form of the test below.
#[test]
fn a_letter_that_outlives_every_payment_is_not_claimed() {
    let mut world = world();
    pay_1(&mut world, MAX_HEIGHT);
    assert_eq!(world.wallet(PAYER).balance().pending, 0, "it is pending for 25 years");
}

/// The relay then closes, and is gone. The phone moves to another.
fn move_after_unjudged_payment(expiry: Height) -> World {
    let mut world = World::new(shape(2));
    let channel = pay_1(&mut world, expiry);
    abscond(&mut world, &[channel], &[]);
    world.kill(RELAY, Death::Crash);
    pass_blocks(&mut world, 2);
    world.sleep(PAYER);
    world.wake(PAYER);
    assert!(world.run_until(200_000, |world| {
        world.wallet(PAYER).relay() == RelayId(1) && world.wallet(PAYER).balance().spendable > 0
    }));
    world
}

/// Tells whether the phone can sync there, 31 days later.
fn syncs_after_unjudged_payment(expiry: Height) -> bool {
    let mut world = move_after_unjudged_payment(expiry);
    pass_days(&mut world, PAYER, 31);
    let has_ended = |world: &World| world.wallet(PAYER).balance().pending == 0;
    world.run_until(60_000, |world| world.wallet(PAYER).is_synced() && has_ended(world))
}

#[test]
fn an_earlier_relay_that_never_confirms_a_refund_token_holds_up_no_sync() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR + 10);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::RefundToken(..))));
    world.rewrite((RELAY, PHONE), |all: &mut Vec<ToPhone>| {
        for message in all {
            if let ToPhone::Outcome(outcome) = message {
                outcome.ending = Ending::RefundedInDoubt(outcome.ending.hash());
            }
        }
    });
    outwait(&mut world, expiry);
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Refunded { .. })));
    world.kill_relay(0);
    world.close(PAYER).unwrap();
    assert!(world.run_until(200_000, |world| {
        world.wallet(PAYER).relay() == RelayId(1) && world.wallet(PAYER).balance().spendable > 0
    }));
    world.sleep(PAYER);
    world.wake(PAYER);
    assert!(world.run_until(30_000, |world| world.wallet(PAYER).is_synced()), "no sync finishes");
    assert!(!world.wallet(PAYER).is_settled(), "the token is still owed");
}

#[test]
fn control_a_payment_of_1_with_a_usual_expiry_does_not_stay_pending_for_good() {
    assert!(syncs_after_unjudged_payment(2 * FAR));
}

/// R5's 30 days count from the expiry, which the letter's writer chooses.
#[test]
fn a_payment_of_1_that_never_expires_does_not_stay_pending_for_good() {
    assert!(syncs_after_unjudged_payment(MAX_HEIGHT), "no sync can finish, at any relay");
}

/// Tells whether a payee closes, if it is not run for 11 s after it has revealed a short claim.
fn closes_after_pause(polls_first: bool) -> bool {
    let (mut world, payee) = (world(), Party::Phone(PAYEE));
    hold(&mut world, life(70));
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    // The stall's blocks count from the next turn, whatever brings that about.
    world.with_wallet(PAYEE, |_| ());
    world.set_paused(payee, true);
    world.run_for(11_000);
    let hosted = world.hosted_channel(PAYEE);
    assert!(hosted.publishable().state.claims.is_empty(), "its relay has settled");
    if polls_first {
        world.with_wallet(PAYEE, |_| ());
    }
    world.set_paused(payee, false);
    world.run_for(5000);
    shows(&world, PAYEE, |it| *it == Event::Closing)
}

/// R6. Nobody cheats. `Phone::run_until` and `Phone::pay` poll before they read what has come.
#[test]
fn a_wallet_that_is_polled_late_reads_the_settlement_before_it_closes() {
    assert_eq!([false, true].map(closes_after_pause), [false, false]);
}

#[test]
fn a_letter_that_never_expires_and_that_0_4_0_has_claimed_does_not_stay_pending() {
    let mut world = move_after_unjudged_payment(2 * FAR);
    world.sleep(PAYER);
    assert_eq!(world.wallet(PAYER).balance().pending, 1);
    for payment in world.env.phone_stores[PAYER].payments.values_mut() {
        let Direction::Incoming(got) = &mut payment.direction else { unreachable!() };
        got.face.expiry = MAX_HEIGHT;
    }
    world.restart_phone(PAYER);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().pending, 0, "it is pending for 25 years");
}
