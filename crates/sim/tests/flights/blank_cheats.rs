//! A payee that wants a blank lock opened or the relay's money tied up in many, and a relay that
//! wants a preimage for one (R32).

use std::cell::RefCell;
use std::rc::Rc;

use bitcoin::OutPoint;
use tallyfern_channel::Channel;
use tallyfern_channel::tx::Commitment;
use tallyfern_sim::cheats::{Job, Miner, edit, say};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::chain::{OutputStatus, shown_preimages};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Amount, Preimage, StateNumber};

use crate::blank_faults::{blank_shape, withhold_releases};
use crate::common::publish_hosted;
use crate::scene::*;

const LIFE: Expiry = Expiry::After(260);
/// In a commitment.
const FIRST_LOCK: u32 = 3;

type Successes = Rc<RefCell<Vec<(StateNumber, Vec<Signature>)>>>;

/// All that any draft brings the payee from now on, even one that is lost.
fn hoard_successes(world: &mut World) -> Successes {
    let all = Successes::default();
    let hoard = all.clone();
    world.rewrite(DOWN, move |messages: &mut Vec<ToPhone>| {
        for message in messages {
            if let ToPhone::Draft(step) = message {
                hoard.borrow_mut().push((step.state, step.successes.clone()));
            }
        }
    });
    all
}

fn preimages(world: &World) -> Vec<Preimage> {
    let key = world.env.shape.seed_of(UP.0).payment_key();
    let letters = world.env.history.letters.values();
    letters.filter_map(|it| Some(it.open(&key)?.0.preimage())).collect()
}

/// The payee signs what it is offered and releases nothing. Tells whether its relay signed blank.
fn sign_with_no_release(world: &mut World) -> bool {
    withhold_releases(world);
    world.rewrite(DOWN, |all| all.retain(|it| !matches!(it, ToPhone::Draft(it) if it.changes.as_ref().unwrap().claim_end.is_some())));
    world.wake(PAYEE);
    let is_blank = world.run_until(5000, |world| {
        world.wallet(PAYEE).channel().is_some_and(|it| it.publishable().is_blank)
    });
    world.sleep(PAYEE);
    world.remove_taps();
    is_blank
}

/// The relay's commitment confirms, and the payee offers every spend that it can put together.
fn is_robbed(world: &mut World, hoard: &Successes) -> bool {
    let mut own = world.wallet(PAYEE).channel().unwrap().clone();
    hoard.take().into_iter().for_each(|(state, given)| _ = own.keep_successes(state, given));
    let job = Job::new(&own).publishing_at(None).knowing(&preimages(world));
    publish_hosted(world, PAYEE);
    let from = world.height();
    world.turn_thief(UP.0, vec![job], Miner::Bribed);
    world.run_to_height(from + 10);
    let mut txs = (from..=world.height()).flat_map(|it| world.ledger().block(it).unwrap().txs);
    txs.any(|tx| shown_preimages(&tx).next().is_some())
}

#[test]
fn the_successes_of_a_withdrawn_draft_open_no_later_lock() {
    let mut world = new_world(blank_shape());
    world.distrust(UP.0);
    hold(&mut world, PAYER, PAYEE, LIFE);
    let hoard = hoard_successes(&mut world);
    miss_draft(&mut world);
    assert!(hoard.borrow().iter().any(|it| !it.1.is_empty()));

    // It refuses the next draft too, so that the trunk lock goes back.
    world.rewrite(UP, |all| {
        all.retain(|it| !matches!(it, ToRelay::Release(_) | ToRelay::HashAhead(..)));
        all.iter_mut().filter(|it| is_signature(it)).for_each(|it| *it = ToRelay::Refuse(1));
    });
    let unsigned = world.image(PAYEE);
    world.wake(PAYEE);
    world.run_for(1500);
    world.sleep(PAYEE);
    world.remove_taps();
    assert!(trunk_locks(&world) == 0 && world.hosted_channel(PAYEE).is_at_rest());
    world.run_image(PAYEE, unsigned);
    world.kill_relay(1);
    world.start_relay(1);
    world.run_for(5000);

    sign_with_no_release(&mut world);
    assert_eq!(trunk_locks(&world), 0);
    assert!(!is_robbed(&mut world, &hoard), "it has taken a lock with none upstream");
    assert_eq!(world.env.history.findings, []);
}

#[test]
fn a_reveal_against_a_blank_lock_pays_nothing_and_tells_the_payers_relay_nothing() {
    let mut world = new_world(blank_shape());
    world.distrust(UP.0);
    let expiry = hold(&mut world, PAYER, PAYEE, LIFE);
    let hoard = hoard_successes(&mut world);
    withhold_releases(&mut world);
    world.rewrite(UP, |all| all.retain(|it| !matches!(it, ToRelay::Step(it) if it.state > 1)));
    world.wake(PAYEE);
    wait(&mut world, |world| world.hosted_channel(PAYEE).current().is_blank);
    let reveal = ToRelay::Reveal(preimages(&world));
    assert!(say(&mut world.env, UP.0, UP.1, &reveal));
    world.run_for(2000);
    world.sleep(PAYEE);
    assert!(!is_robbed(&mut world, &hoard));
    world.run_to_height(expiry + 5);
    visit(&mut world, PAYER);
    assert_eq!((shown!(world, PAYER, Delivered), shown!(world, PAYER, Refunded)), (0, 1));
    assert_eq!(world.env.history.findings, []);
}

#[test]
fn a_payee_that_is_restored_gets_no_signature_for_a_blank_lock() {
    let mut world = new_world(blank_shape());
    hold(&mut world, PAYER, PAYEE, LIFE);
    assert!(sign_with_no_release(&mut world));
    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    assert!(world.run_until(120_000, |world| shown!(world, PAYEE, Received) == 1));
    world.finish();
}

/// Towers could not take the lock in the payee's own commitment without the second stages.
#[test]
fn a_relay_that_signed_blank_gets_no_preimage_by_giving_the_successes_after_a_close() {
    for (is_own, are_given) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = new_world(blank_shape());
        hold(&mut world, PAYER, PAYEE, LIFE);
        assert!(sign_with_no_release(&mut world));
        world.distrust(PAYEES_RELAY);
        let (host, own) = (world.hosted_channel(PAYEE), world.wallet(PAYEE).channel().unwrap());
        let commitment = Job::new(if is_own { own } else { &host }).commitment(world.ledger());
        let lock = OutPoint::new(commitment.compute_txid(), FIRST_LOCK);
        assert!(world.confirm_instead(commitment));
        world.run_to_height(world.height() + 2);

        let (terms, state) = (host.terms(), &host.publishable().state);
        let digests = Commitment::success_digests(&Commitment::pair(terms, state), terms, state);
        let given = digests.into_iter().map(|it| host.keys().signer().sign(it)).collect();
        let successes = are_given.then_some(ToPhone::Successes(terms.tag(), state.number, given));
        let letter = world.env.history.letters.values().next().cloned().map(Box::new);
        world.rewrite(DOWN, move |all: &mut Vec<ToPhone>| {
            all.retain(|it| !is_draft(it) && !matches!(it, ToPhone::Letter(_)));
            if let Some(at) = all.iter().position(|it| matches!(it, ToPhone::LockedLetter(..))) {
                all[at] = ToPhone::LockedLetter(letter.as_ref().unwrap().face.hash, letter.clone());
                all.splice(at..at, successes.clone());
            }
        });
        let towers = [0, 1, 2].map(|it| Heard::between(&mut world, (UP.0, Party::Tower(it))));
        let up = Heard::between(&mut world, UP);
        world.wake(PAYEE);
        world.run_for(40_000);
        assert!(up.count(|it| matches!(it, ToRelay::AskLetter(_))) > 0);
        let is_record = |it: &ToTower| matches!(it, ToTower::Upload { .. });
        let has_left = towers.iter().any(|it| it.count(is_record) > 0)
            || up.count(|it| is_reveal(it) || matches!(it, ToRelay::Reveal(_))) > 0;
        let is_spent = matches!(world.ledger().output(lock), OutputStatus::Spent(_));
        assert_eq!((has_left, is_spent), (false, false), "own {is_own}, given {are_given}");
        assert_eq!(shown!(world, PAYEE, Pending), 0);
    }
}

/// The second relay's coins, and its side of its phones' channels.
fn funds(world: &World) -> Amount {
    let store = &world.env.relay_stores[1];
    let lent = store.kept_channels().filter(|it| it.peer().is_none());
    store.coins().map(|it| unspent(world, it)).sum::<Amount>()
        + lent.map(|it| it.channel.state().balances.host).sum::<Amount>()
}

fn unspent(world: &World, outpoint: OutPoint) -> Amount {
    match world.ledger().output(outpoint) {
        OutputStatus::Unspent { amount, .. } => amount,
        _ => 0,
    }
}

/// The payee publishes a blank lock for one payment in each of its next channels, and at last collects.
/// Gives the locks that it has left standing, and the relay's funds at the start.
fn publish_blank_locks(part_of_funds: Amount, rounds: usize) -> (Vec<Amount>, Amount) {
    let shape = Shape { relay_funds: Some(30_000_000), trunk_balance: 10_000_000, ..blank_shape() };
    let mut world = new_world(Shape { phone_balance: 3_000_000, ..shape });
    world.distrust(UP.0);
    let (funds, mut locks) = (funds(&world), Vec::new());
    world.pay(PAYER, PAYEE, funds / part_of_funds, Expiry::After(1500)).unwrap();
    visit(&mut world, PAYER);
    while locks.len() < rounds && sign_with_no_release(&mut world) {
        let old = world.wallet(PAYEE).channel().unwrap().clone();
        let commitment = Job::new(&old).commitment(world.ledger());
        locks.push(OutPoint::new(commitment.compute_txid(), FIRST_LOCK));
        assert!(world.confirm_instead(commitment));
        // A new leader must know of the locks too.
        world.run_to_height(world.height() + 40);
        world.kill_relay(1);
        world.start_relay(1);
        reopen_with_no_claim(&mut world, &old);
    }
    world.wake(PAYEE);
    assert!(world.run_until(120_000, |world| shown!(world, PAYEE, Received) == 1));
    assert_eq!(world.env.history.findings, []);
    (locks.into_iter().map(|it| unspent(&world, it)).collect(), funds)
}

fn reopen_with_no_claim(world: &mut World, old: &Channel) {
    withhold_releases(world);
    world.rewrite(DOWN, |all| all.retain(|it| !is_draft(it)));
    world.wake(PAYEE);
    let is_open =
        |world: &World| world.wallet(PAYEE).channel().is_some_and(|it| it.terms() != old.terms());
    assert!(world.run_until(120_000, is_open), "it has no next channel");
    world.run_for(20_000);
    world.sleep(PAYEE);
    world.remove_taps();
}

#[test]
fn one_large_payment_ties_up_no_large_part_of_the_relays_funds() {
    let (locks, funds) = publish_blank_locks(80, 4);
    assert!(locks.iter().sum::<Amount>() <= funds / 32, "{locks:?} of {funds}");
}

#[test]
fn one_small_payment_leaves_only_a_few_locks_standing() {
    let (locks, _) = publish_blank_locks(700, 8);
    assert!((2..8).contains(&locks.len()) && !locks.contains(&0), "{locks:?}");
}

/// Together they ask for more than the budget, and each for half of what the first may have.
#[test]
fn a_gang_that_gathers_drafts_and_signs_them_at_once_ties_up_one_budget_at_most() {
    const GANG: usize = 48;
    let shape = Shape { phones: 2 * GANG, phone_balance: 50_000_000, ..blank_shape() };
    let mut world = World::new(Shape { relay_funds: Some(100_000_000), ..shape });
    let (gang, funds) = (Vec::from_iter((0..GANG).map(|it| 2 * it + 1)), funds(&world));
    gang.iter().for_each(|&it| _ = world.pay(PAYER, it, funds / 1120, LIFE).unwrap());
    visit(&mut world, PAYER);
    let hosted = |world: &World| Vec::from_iter(gang.iter().map(|&it| world.hosted_channel(it)));
    for is_heard in [false, true] {
        world.tap(move |frame, _| {
            if frame.to == PAYEES_RELAY && matches!(frame.from, Party::Phone(_)) {
                let is_first = |it: &ToRelay| matches!(it, ToRelay::Step(it) if it.state == 1);
                edit(frame, |all| {
                    all.retain(|it| is_heard && (is_first(it) || *it == ToRelay::Ready))
                });
            }
            Action::Pass
        });
        gang.iter().for_each(|&it| world.wake(it));
        world.run_for(1500);
        gang.iter().for_each(|&it| world.sleep(it));
        world.remove_taps();
        assert!(is_heard || hosted(&world).iter().any(Channel::has_blank_draft));
    }
    let signed = hosted(&world).into_iter().filter(|it| it.publishable().is_blank);
    let tied: Amount = signed.map(|it| it.publishable().state.claims[0].amount).sum();
    assert!((funds / 128..=funds / 32).contains(&tied), "{tied} of {funds}");
}
