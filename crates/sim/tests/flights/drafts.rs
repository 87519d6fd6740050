//! R27: drafts that are withdrawn, refused, void, or behind a claim that is not yet revealed.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_lab::thief::Loot;
use tallyfern_relay::Relay;
use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Death, Disk, Party, RelayStore, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::Side;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{Height, codec};

use crate::scene::*;

fn draft_deadline(world: &World) -> Height {
    let channel = world.hosted_channel(PAYEE);
    world.margins().payee_deadline(&channel.drafted_state().unwrap().claims[0])
}

/// The relay's last complete state, and whether it has signed a later one.
fn signed(world: &World) -> (u64, bool) {
    let channel = world.hosted_channel(PAYEE);
    (channel.state().number, channel.pending_changes().is_some())
}

#[test]
fn an_unseen_draft_gives_way_to_one_with_the_same_lock() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    miss_draft(&mut world);
    hold(&mut world, PAYER, PAYEE, LONG);
    let peer = Heard::between(&mut world, (PAYEES_RELAY, PAYERS_RELAY));
    visit(&mut world, PAYEE);
    assert_eq!((shown!(world, PAYEE, Received), signed(&world)), (2, (3, false)));
    assert_eq!(peer.count(|it| matches!(it, ToPeer::Release(_))), 1, "the first lock is kept");
    finish_with_no_close(&mut world);
}

#[test]
fn a_signed_draft_stands_across_a_sleep_and_a_restart() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    sign_unheard(&mut world);
    hold(&mut world, PAYER, PAYEE, LONG);
    world.kill_relay(1);
    world.start_relay(1);
    world.run_for(5000);
    visit(&mut world, PAYEE);
    assert_eq!(shown!(world, PAYEE, Received), 2);
    finish_with_no_close(&mut world);
}

#[test]
fn an_unsigned_void_draft_refunds_the_payer_and_closes_nothing() {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    miss_draft(&mut world);
    world.run_to_height(draft_deadline(&world) - 1);
    assert_eq!(trunk_locks(&world), 1);
    world.run_to_height(world.height() + 2);
    assert_eq!(trunk_locks(&world), 0);
    visit(&mut world, PAYER);
    assert!(world.height() < expiry && shown!(world, PAYER, Refunded) == 1);
    hold(&mut world, PAYER, PAYEE, LONG);
    visit(&mut world, PAYEE);
    assert_eq!((shown!(world, PAYEE, Pending), shown!(world, PAYEE, Received)), (1, 1));
    finish_with_no_close(&mut world);
}

#[test]
fn the_later_payments_of_a_void_draft_are_claimed_in_the_next() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, SHORT);
    hold(&mut world, PAYER, PAYEE, LONG);
    miss_draft(&mut world);
    world.run_to_height(draft_deadline(&world) + 1);
    visit(&mut world, PAYEE);
    visit(&mut world, PAYER);
    assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYER, Delivered)), (1, 1));
    finish_with_no_close(&mut world);
}

#[test]
fn a_signed_void_draft_is_never_signed_by_the_relay_which_closes_once_it_knows() {
    for restarts in [false, true] {
        let mut world = new_world(shape());
        hold(&mut world, PAYER, PAYEE, SHORT);
        sign_unheard(&mut world);
        world.run_to_height(draft_deadline(&world) + 2);
        assert_eq!((closers(&world), trunk_locks(&world)), (vec![], 0));
        if restarts {
            world.kill_relay(1);
            world.start_relay(1);
        }
        let down = Heard::between(&mut world, DOWN);
        world.wake(PAYEE);
        wait(&mut world, |world| closers(world) == [PAYEES_RELAY]);
        assert_eq!(down.count(|it| matches!(it, ToPhone::Step(_))), 0);
        visit(&mut world, PAYER);
        assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYEE, Pending)), (1, 0));
        world.finish();
        assert_eq!(world.wallet(PAYEE).close_report().unwrap().on_chain(), START);
    }
}

#[test]
fn a_signed_void_draft_is_a_cause_to_close_however_late_the_relay_hears_of_it() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, SHORT);
    sign_unheard(&mut world);
    world.run_to_height(draft_deadline(&world) + 2);
    wake_unheard(&mut world, 6);
    world.finish();
}

#[test]
fn the_checks_find_a_draft_that_went_void_while_its_payee_had_coverage() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, SHORT);
    sign_unheard(&mut world);
    let blocks = draft_deadline(&world) + 1 - world.height();
    wake_unheard(&mut world, blocks);
    world.drain();
    assert!(world.check().iter().any(|it| it.check == "unexpected close"));
}

/// The relay hears the payee only after so many blocks, and then closes.
fn wake_unheard(world: &mut World, blocks: Height) {
    let up = (Party::Phone(PAYEE), PAYEES_RELAY);
    world.tap(move |it, _| if (it.from, it.to) == up { Action::Drop } else { Action::Pass });
    world.wake(PAYEE);
    world.run_for(u64::from(blocks) * world.env.shape.block_ms);
    world.remove_taps();
    assert!(world.run_until(120_000, |world| closers(world) == [PAYEES_RELAY]));
}

#[test]
fn a_payee_that_wakes_past_the_cutoff_is_not_paid_with_the_lock_of_an_unseen_draft() {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    miss_draft(&mut world);
    world.run_to_height(world.cutoff(expiry) + 1);
    assert_eq!(trunk_locks(&world), 1);
    visit(&mut world, PAYEE);
    visit(&mut world, PAYER);
    assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYEE, Pending)), (1, 0));
    finish_with_no_close(&mut world);
}

#[test]
fn nor_is_it_if_its_relay_has_yet_to_hear_of_that_block() {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    miss_draft(&mut world);
    world.run_to_height(world.cutoff(expiry));
    world.run_for(1500);
    world.delay(Party::Chain, PAYEES_RELAY, 1200);
    world.run_to_height(world.cutoff(expiry) + 1);
    visit(&mut world, PAYEE);
    visit(&mut world, PAYER);
    assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYEE, Pending)), (1, 0));
}

#[test]
fn a_draft_that_settles_is_signed_only_with_the_preimages() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    let up = Heard::between(&mut world, UP);
    world.rewrite(UP, |all| all.retain(|it| !is_reveal(it)));
    world.wake(PAYEE);
    wait(&mut world, |_| up.count(is_signature) == 2);
    world.run_for(500);
    assert_eq!(signed(&world), (1, false));
    // The phone goes to its towers directly, and then hands the preimages over.
    wait(&mut world, |world| signed(world) == (2, false));
    assert_eq!((up.count(is_signature), shown!(world, PAYEE, Received)), (2, 1));
    finish_with_no_close(&mut world);
}

/// The next letter that reaches the payee does not open.
fn spoil_a_letter(world: &mut World) {
    let mut spoilt = None;
    world.rewrite(DOWN, move |all| {
        for message in all {
            if let ToPhone::Letter(letter) = message
                && *spoilt.get_or_insert(letter.face.hash) == letter.face.hash
            {
                let mut bytes = codec::encode(letter);
                *bytes.last_mut().unwrap() ^= 1;
                *letter = codec::decode(&bytes).unwrap();
            }
        }
    });
}

#[test]
fn a_letter_that_does_not_open_costs_the_others_a_round_trip_and_spoils_no_second_draft() {
    let mut world = new_world(shape());
    (0..3).for_each(|_| _ = hold(&mut world, PAYER, PAYEE, LONG));
    miss_draft(&mut world);
    let down = Heard::between(&mut world, DOWN);
    spoil_a_letter(&mut world);
    world.wake(PAYER);
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 2);
    let trips = (world.now_ms() - down.times(is_welcome)[0]) / world.env.shape.phone_rtt_ms;
    assert_eq!(trips, 3, "after the greeting");

    spoil_a_letter(&mut world);
    (0..2).for_each(|_| _ = world.pay(PAYER, PAYEE, AMOUNT, LONG).unwrap());
    world.run_for(2000);
    assert_eq!((shown!(world, PAYEE, Received), down.count(is_claim_draft)), (3, 1));
    assert_eq!(trunk_locks(&world), 0);

    world.run_for(10_000);
    world.pay(PAYER, PAYEE, AMOUNT, LONG).unwrap();
    world.run_for(2000);
    assert_eq!((shown!(world, PAYEE, Received), down.count(is_claim_draft)), (4, 2));
    world.distrust(PAYEES_RELAY);
    finish_with_no_close(&mut world);
    assert_eq!(shown!(world, PAYER, Refunded), 2);
}

#[test]
fn a_payment_in_a_refused_draft_is_offered_again() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    miss_draft(&mut world);
    spoil_a_letter(&mut world);
    world.pay(PAYEE, PAYER, AMOUNT, DAY).unwrap();
    let down = Heard::between(&mut world, DOWN);
    visit(&mut world, PAYEE);
    assert_eq!((shown!(world, PAYEE, Saved), down.count(is_welcome)), (1, 1));
    assert_eq!(down.count(|it| matches!(it, ToPhone::LookAgain(_))), 1);
    world.distrust(PAYEES_RELAY);
    finish_with_no_close(&mut world);
}

/// The payee must then cancel its claim. It has the letter again with the next frame.
fn withdraw_letter_once_signed(world: &mut World) {
    let (mut letter, mut is_withdrawn) = (None, false);
    world.rewrite(DOWN, move |all: &mut Vec<ToPhone>| {
        if is_withdrawn {
            all.splice(..0, letter.take());
            return;
        }
        letter = all.iter().find(|it| matches!(it, ToPhone::Letter(_))).cloned().or(letter.take());
        let signed = all.iter().position(|it| matches!(it, ToPhone::Step(_)));
        if let (Some(at), Some(ToPhone::Letter(shown))) = (signed, &letter) {
            all.insert(at, ToPhone::LetterWithdrawn(shown.face.hash));
            is_withdrawn = true;
        }
    });
}

#[test]
fn a_claim_whose_letter_is_withdrawn_is_cancelled_though_its_settlement_was_drafted() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, Expiry::After(60));
    let (up, down) = (Heard::between(&mut world, UP), Heard::between(&mut world, DOWN));
    withdraw_letter_once_signed(&mut world);
    world.wake(PAYEE);
    wait(&mut world, |_| up.count(|it| matches!(it, ToRelay::CancelClaims(_))) == 1);
    assert_eq!(down.count(is_draft), 2);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 1);
    assert_eq!(shown!(world, PAYEE, Trouble), 0);
    finish_with_no_close(&mut world);
}

/// A draft is on its way. Another payment is locked before its signature arrives, and the next draft leaves.
fn pay_before_the_signature(world: &mut World, expiry: Expiry) {
    let (down, locks) = (Heard::between(world, DOWN), trunk_locks(world));
    let (mut is_holding, signature) = (true, Rc::<RefCell<Vec<ToRelay>>>::default());
    let held = signature.clone();
    world.rewrite(UP, move |all: &mut Vec<ToRelay>| {
        is_holding &= !all.iter().any(|it| matches!(it, ToRelay::Release(_)));
        let is_held = |it: &mut ToRelay| matches!(it, ToRelay::Step(_) | ToRelay::HashAhead(..));
        held.borrow_mut().extend(all.extract_if(.., |it| is_holding && is_held(it)));
    });
    world.pay(PAYER, PAYEE, AMOUNT, expiry).unwrap();
    wait(world, |world| trunk_locks(world) > locks);
    world.run_for(50);
    signature.take().iter().for_each(|it| assert!(say(&mut world.env, UP.0, UP.1, it)));
    wait(world, |_| down.count(is_draft) == 1);
}

/// A claim with a long window may wait for its towers. A short one in the draft behind it cannot.
#[test]
fn towers_that_fail_in_mid_claim_close_nothing_over_a_short_payment_that_came_next() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    world.wake(PAYER);
    world.wake(PAYEE);
    let down = Heard::between(&mut world, DOWN);
    wait(&mut world, |_| down.count(is_draft) == 1);
    pay_before_the_signature(&mut world, SHORT);
    assert_eq!((down.count(is_draft), trunk_locks(&world)), (2, 2));
    (0..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.run_to_height(world.height() + 25);
    (0..3).for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 1);
    finish_with_no_close(&mut world);
}

/// The payee was paid a payment that its payer has been refunded in doubt, and it has yet to hear.
fn with_debt() -> World {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Pending) == 1);
    world.partition(&[&[PAYERS_RELAY], &[PAYEES_RELAY]]);
    world.run_for(1000);
    world.sleep(PAYEE);
    world.kill_relay(1);
    world.run_to_height(expiry + 2);
    world.heal();
    world.start_relay(1);
    world.wake(PAYER);
    wait(&mut world, |world| shown!(world, PAYER, Refunded) == 1);
    assert!(world.run_until(200_000, |world| !world.trunks(0, 1).is_empty()));
    world.run_for(5000);
    world
}

/// The payee's next greeting has a draft, and its repayment is yet to be made.
fn miss_draft_and_repay_nothing(world: &mut World) {
    world.rewrite(UP, |all| all.retain(|it| !matches!(it, ToRelay::Repay(_))));
    miss_draft(world);
    world.remove_taps();
}

#[test]
fn a_repayment_that_is_asked_for_again_after_a_cut_is_taken_once() {
    let mut world = with_debt();
    hold(&mut world, PAYER, PAYEE, LONG);
    miss_draft_and_repay_nothing(&mut world);
    // The repayment rides on the second draft, as does the next payment.
    world.wake(PAYER);
    world.run_until_quiet();
    world.wake(PAYEE);
    let down = Heard::between(&mut world, DOWN);
    wait(&mut world, |_| down.count(is_draft) == 1);
    pay_before_the_signature(&mut world, LONG);
    let draft = world.hosted_channel(PAYEE).draft_changes().unwrap().clone();
    assert_eq!((draft.repaid.len(), draft.claims.len()), (1, 1));
    world.rewrite(UP, |all| all.retain(|it| !is_signature(it)));
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 1);
    world.sleep(PAYEE);
    world.remove_taps();
    world.wake(PAYEE);
    world.run_for(3000);
    assert_eq!((shown!(world, PAYEE, Trouble), shown!(world, PAYEE, Received)), (0, 2));
    assert_eq!(world.wallet(PAYEE).balance().channel, START + 2 * AMOUNT);
    world.finish();
}

#[test]
fn amends_for_a_void_channel_leave_out_the_claims_of_a_draft() {
    let mut world = new_world(Shape { relays: 1, phone_room: 0, ..shape() });
    world.env.history.chain_is_harsh = true;
    hold(&mut world, PAYER, PAYEE, LONG);
    world.wake(PAYEE);
    lose(&mut world, (PAYERS_RELAY, Party::Phone(PAYEE)), is_draft);
    world.sleep(PAYEE);
    let txid = world.wallet(PAYEE).channel().unwrap().terms().funding.txid;
    let undone = world.reorg_and_drop(world.height() + 1 - world.ledger().height_of(txid).unwrap());
    let splice = undone.iter().find(|tx| tx.compute_txid() == txid).unwrap();
    assert!(world.confirm_instead(world.respend(splice).unwrap()));
    world.run_to_height(world.height() + 8);
    let logged = |text| world.env.history.logs.iter().any(|it| it.what.contains(text));
    assert!(logged("undone a channel's funding") && !logged("what it gained"));
    world.finish();
}

/// R24: only lost records can have signed it.
#[test]
fn a_drafted_state_on_chain_shows_up_old_disks() {
    let mut world = new_world(Shape { relays: 1, ..shape() });
    let (relay, phone) = (PAYERS_RELAY, Party::Phone(PAYEE));
    hold(&mut world, PAYER, PAYEE, LONG);
    world.wake(PAYEE);
    lose(&mut world, (relay, phone), is_draft);
    world.sleep(PAYEE);
    world.run_until_quiet();
    world.snapshot(relay);
    world.wake(PAYEE);
    lose(&mut world, (phone, relay), is_reveal);
    world.kill(relay, Death::Crash);
    world.close(PAYEE).unwrap();
    wait(&mut world, |world| closers(world) == [phone]);
    world.sleep(PAYEE);
    world.run_to_height(world.height() + 2);
    for tower in (0..3).map(Party::Tower) {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Empty);
    }
    world.env.history.has_old_disks = true;
    world.env.relay_stores[0] = RelayStore::default();
    world.start(relay, Disk::Old);
    world.run_for(5000);
    let stored = Relay::load(world.relay_settings(0), &world.replica_state(relay), 0).unwrap();
    assert!(stored.status().old_disks.is_some_and(|proof| proof.contains("chain")));
}

#[test]
fn a_hold_that_a_refused_draft_would_have_settled_goes_in_the_same_session() {
    let mut world = new_world(shape());
    hold(&mut world, PAYEE, PAYER, LONG);
    hold(&mut world, PAYER, PAYEE, LONG);
    miss_draft(&mut world);
    spoil_a_letter(&mut world);
    visit(&mut world, PAYEE);
    assert_eq!(world.wallet(PAYEE).channel().unwrap().state().locks, []);
}

#[test]
fn a_repayment_in_a_withdrawn_draft_is_made_in_the_same_session() {
    let mut world = with_debt();
    hold(&mut world, PAYER, PAYEE, Expiry::After(60));
    let up = Heard::between(&mut world, UP);
    withdraw_letter_once_signed(&mut world);
    // The request for the repayment comes with the signature, and so is left to the second draft.
    let mut repay = Vec::new();
    world.rewrite(UP, move |all| {
        repay.extend(all.extract_if(.., |it| matches!(it, ToRelay::Repay(_))));
        if all.iter().any(is_signature) {
            all.append(&mut repay);
        }
    });
    world.wake(PAYEE);
    wait(&mut world, |_| up.count(|it| matches!(it, ToRelay::CancelClaims(_))) == 1);
    assert_eq!(world.hosted_channel(PAYEE).draft_changes().unwrap().repaid.len(), 1);
    world.run_for(3000);
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);
}

#[test]
fn the_unreleased_locks_of_a_refused_draft_go_back_and_into_no_proposal() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    miss_draft(&mut world);
    world.rewrite(UP, |all| {
        all.retain(|it| !matches!(it, ToRelay::Release(_) | ToRelay::HashAhead(..)));
        all.iter_mut().filter(|it| is_signature(it)).for_each(|it| *it = ToRelay::Refuse(1));
    });
    world.wake(PAYEE);
    world.run_for(600);
    assert_eq!((trunk_locks(&world), signed(&world)), (0, (0, false)));
}

/// The relay could not punish the state that the draft leads to.
#[test]
fn a_revocation_that_brings_another_hash_than_was_given_ahead_is_not_taken() {
    let mut world = new_world(shape());
    world.distrust(UP.0);
    hold(&mut world, PAYER, PAYEE, LONG);
    world.rewrite(UP, |all| {
        for message in all {
            if let ToRelay::HashAhead(_, hash) = message {
                hash.0[0] ^= 1;
            }
        }
    });
    let up = Heard::between(&mut world, UP);
    world.wake(PAYEE);
    wait(&mut world, |_| up.count(is_reveal) == 1);
    world.sleep(PAYEE);
    world.run_for(500);
    assert_eq!(signed(&world), (0, true));
}

/// R10: to refuse it would be to say that the phone has not signed.
#[test]
fn a_second_draft_of_a_signed_state_gets_no_answer() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    let mut first = None;
    world.rewrite(DOWN, move |all: &mut Vec<ToPhone>| match first.take() {
        Some(draft) => *all = vec![draft],
        None => first = all.iter().find(|it| is_draft(it)).cloned(),
    });
    world.wake(PAYEE);
    let is_told =
        |it: &Event| matches!(it, Event::Trouble(it) if it.contains("a draft of a state"));
    wait(&mut world, |world| world.events(PAYEE).any(is_told));
}

/// The phone signs the next draft in the same flight as it revokes, so that shows nothing.
#[test]
fn a_scripted_cheat_takes_only_a_state_whose_revocation_has_arrived() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    let mut loot = Loot::new(Side::Guest, world.wallet(PAYEE).channel().unwrap());
    let mut watch_until = |world: &mut World, state| {
        world.wake(PAYEE);
        wait(world, |world| {
            let channel = world.wallet(PAYEE).channel().unwrap();
            loot.observe(channel);
            (channel.state().number, channel.newest_state().number) == (state, 2)
        });
        (loot.best(), world.hosted_channel(PAYEE).their_secret(0).is_some())
    };
    assert_eq!(watch_until(&mut world, 1), (None, false), "the relay cannot punish it");
    assert_eq!(watch_until(&mut world, 2), (Some(0), true));
}
