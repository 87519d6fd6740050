//! What the chain or a late message does while a channel is being made.

mod recalls;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::recoin;
use tallyfern_sim::{Action, Frame, Party, Shape, World};
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::{Coin, Open};
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, LONG, closers, hold, run_until_dropped, shown};

const PHONE: usize = 1;
const PROMISED_MS: u64 = 30_000;
/// Long enough for a block to come between.
const DELAY_MS: u64 = 500;

fn opening_messages(frame: &Frame) -> Vec<Open> {
    match (frame.from, frame.to) {
        (Party::Phone(_), Party::Replica(..)) => (frame.messages().into_iter())
            .filter_map(|it| match it {
                ToRelay::Open(open) | ToRelay::Request { request: open, .. } => Some(*open),
                _ => None,
            })
            .collect(),
        (Party::Replica(..), Party::Phone(_)) => (frame.messages().into_iter())
            .filter_map(|it| if let ToPhone::Open(open) = it { Some(*open) } else { None })
            .collect(),
        _ => Vec::new(),
    }
}

/// Spends the first coin that `owner` brings to a channel, before the other side hears of it.
fn spend_offered_coin(world: &mut World, owner: Party) -> OutPoint {
    let key = world.env.shape.seed_of(owner).coin_key();
    let offered = std::rc::Rc::new(std::cell::Cell::new(None::<Coin>));
    let seen = offered.clone();
    world.tap(move |frame, _| {
        let coin = opening_messages(frame).into_iter().find_map(|it| match it {
            Open::Request { guest: own, .. } | Open::Accept { host: own, .. } => {
                own.coins.first().copied().filter(|_| frame.from == owner)
            }
            _ => None,
        });
        seen.set(seen.get().or(coin));
        coin.map_or(Action::Pass, |_| Action::Delay(DELAY_MS))
    });
    assert!(world.run_until(PROMISED_MS, |_| offered.get().is_some()));
    world.remove_taps();
    let coin = offered.get().unwrap();
    assert!(world.confirm_instead(recoin(&coin, &key, &[], USUAL_FEE_RATE, 0).unwrap()));
    world.mine(1);
    coin.outpoint
}

fn spenders(world: &World, coin: OutPoint) -> usize {
    let spends = |tx: &&Transaction| tx.input.iter().any(|it| it.previous_output == coin);
    world.env.history.broadcasts.values().filter(spends).count()
}

/// As when a sleeping phone completes a funding whose coins the relay has taken back.
#[test]
fn a_relay_signs_no_splice_whose_coin_a_block_has_just_spent() {
    let mut world = World::new(Shape { phone_room: 0, ..Shape::default() });
    hold(&mut world, 0, PHONE, LONG);
    world.wake(PHONE);
    let coin = spend_offered_coin(&mut world, Party::Replica(1, 0));
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PHONE, Received) == 1));
    assert_eq!((spenders(&world, coin), closers(&world)), (0, vec![]));
}

/// The phone's forwarding record goes with its signature, so it reaches a relay that has refused.
#[test]
fn a_move_is_announced_again_after_the_new_relay_has_lost_the_coin_that_it_offered() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.set_status(1, tallyfern_wire::directory::RelayStatus::Retired);
    world.wake(PHONE);
    // After the first refusal the phone visits its old relay, and so begins a new session anyway.
    for refusals in 1..=2 {
        spend_offered_coin(&mut world, Party::Replica(0, 0));
        assert!(world.run_until(PROMISED_MS, |world| shown!(world, PHONE, Delayed) == refusals));
    }
    let moves = std::rc::Rc::new(std::cell::Cell::new(0));
    let seen = moves.clone();
    world.rewrite((Party::Phone(PHONE), Party::Replica(0, 0)), move |all: &mut Vec<ToRelay>| {
        if all
            .iter()
            .any(|it| matches!(it, ToRelay::Open(open) if matches!(**open, Open::Commit { .. })))
        {
            seen.set(all.iter().filter(|it| matches!(it, ToRelay::Moved(_))).count());
        }
    });
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PHONE, Opened) == 2));
    assert_eq!(moves.get(), 1, "the record goes with the last signature too");
    world.finish();
}

/// The relay watches a phone's coins only from its own signature on, so it never sees this spend.
#[test]
fn a_channel_goes_on_after_a_splice_whose_deposit_was_spent_beforehand() {
    let mut world = World::new(Shape::default());
    world.deposit(PHONE, 50_000).unwrap();
    world.wake(PHONE);
    spend_offered_coin(&mut world, Party::Phone(PHONE));
    world.run_for(2 * DELAY_MS);
    world.pay(PHONE, 0, AMOUNT, LONG).unwrap();
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PHONE, Saved) == 1));
    assert_eq!(closers(&world), []);
}

/// A release that is repeated has the relay propose as soon as it has seen the funding final.
#[test]
fn a_proposal_that_comes_before_the_phone_has_seen_its_funding_is_answered() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, PHONE, LONG);
    world.wake(PHONE);
    let releases = |it: &ToRelay| matches!(it, ToRelay::Release(_));
    run_until_dropped(&mut world, move |frame| {
        frame.from == Party::Phone(PHONE) && frame.messages().iter().any(releases)
    });
    world.sleep(PHONE);
    world.close(PHONE).unwrap();
    world.wake(PHONE);
    let is_signed = |it: &Open| matches!(it, Open::Signed(_));
    run_until_dropped(&mut world, move |frame| opening_messages(frame).iter().any(is_signed));
    assert!(world.replay_releases(PHONE));
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PHONE, Received) == 1));
    world.finish();
}

#[test]
fn a_funding_that_confirms_after_its_wallet_was_restored_is_closed() {
    let mut world = World::new(Shape::default());
    world.close(PHONE).unwrap();
    world.wake(PHONE);
    let is_signed = |it: &Open| matches!(it, Open::Signed(_));
    let signed = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = signed.clone();
    world.tap(move |frame, _| {
        seen.set(seen.get() || opening_messages(frame).iter().any(is_signed));
        Action::Pass
    });
    assert!(world.run_until(PROMISED_MS, |_| signed.get()));
    world.env.chain.is_mining = false;
    world.run_for(DELAY_MS);
    world.take_over(PHONE);
    world.run_for(5000);
    world.sleep(PHONE);
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + 5);
    assert_eq!(closers(&world).last(), Some(&Party::Replica(1, 0)));
    // No wallet has had that channel yet.
    assert!(!world.check().iter().any(|it| it.to_string().contains("unexpected close")));
    world.finish();
}

/// The host keeps the record of what it signed, and after 30 blocks takes the same coin again.
#[test]
fn a_trunk_opens_after_its_guest_missed_the_hosts_signature_and_stayed_away() {
    use tallyfern_wire::peer::ToPeer;
    let mut world = World::without_channels(Shape { phones: 2, ..Shape::default() });
    let funds =
        |it: &ToPeer| matches!(it, ToPeer::Open(open) if matches!(**open, Open::Fund { .. }));
    run_until_dropped(&mut world, move |frame| {
        matches!((frame.from, frame.to), (Party::Replica(0, _), Party::Replica(1, _)))
            && frame.messages().iter().any(funds)
    });
    world.kill_relay(1);
    world.run_to_height(world.height() + 40);
    // A refusal leads only to smaller caps, which a host that holds a large payment refuses too.
    world.rewrite((Party::Replica(0, 0), Party::Replica(1, 0)), |all: &mut Vec<ToPeer>| {
        assert!(!all.iter().any(|it| matches!(it, ToPeer::OpenRefused)), "the trunk is refused");
    });
    world.start_relay(1);
    assert!(world.run_until(PROMISED_MS, |world| !world.trunks(0, 1).is_empty()), "no trunk");
    world.remove_taps();
    for phone in [0, PHONE] {
        world.open(phone);
        assert!(world.run_until(PROMISED_MS, |world| shown!(world, phone, Opened) == 1));
    }
    world.pay(0, PHONE, AMOUNT, LONG).unwrap();
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PHONE, Received) == 1));
    world.finish();
}
