//! What once went wrong, move by move. A fuzzer's bytes would change their meaning with the moves.

use tallyfern_fuzz::villain::{Lure, Villain};
use tallyfern_fuzz::world::Who;
use tallyfern_fuzz::{Plot, Stage};
use tallyfern_wallet::Event;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::Step;
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::limits::{MAX_ANNOUNCED_LETTERS, MAX_BATCH};

use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ChannelStatus, ToPhone, ToRelay};
use tallyfern_wire::{Height, PaymentHash, RefundToken};

fn lure(stage: &Stage, payee: usize) -> Lure {
    let expiry = stage.world.height() + 36;
    Lure { number: 0, payee, amount: 1, expiry, hash: None, is_releasable: true }
}

fn send(stage: &mut Stage, from: Who, lure: Lure) -> PaymentHash {
    stage.villain.lure(&mut stage.world, from, lure).unwrap()
}

fn empty_step() -> Box<Step> {
    Box::new(Step {
        state: 0,
        changes: None,
        splits: None,
        successes: Vec::new(),
        commitment: None,
        revocation: None,
    })
}

fn with_puppet_phones() -> Stage {
    let mut stage = Stage::new(Plot::Phones);
    stage.seize_links_to_others();
    stage
}

#[test]
fn a_payee_that_calls_for_a_lock_and_then_stalls_closes_no_trunk() {
    // A wary relay sends no draft, and proposes nothing to a phone that is not ready.
    for is_wary in [false, true] {
        let mut stage = Stage::new(Plot::Phones);
        stage.world.set_online(3, false);
        stage.villain.toggle_mute(&ToRelay::Ready);
        stage.villain.toggle_mute(&ToRelay::Step(empty_step()));
        stage.world.set_online(3, true);
        stage.wait(0);
        if is_wary {
            Villain::say(&mut stage.world, Who::Phone(3), Who::Relay(1), &ToRelay::Refuse(0));
        }
        stage.world.pay(0, 3, 5, 36).unwrap();
        stage.wait(1000);
        let channels = stage.world.disks.relay_channels(1);
        let has_draft = channels.iter().any(|(_, it)| it.drafted_state().is_some());
        let is_locked =
            channels.iter().any(|it| it.0 == Who::Relay(0) && !it.1.state().locks.is_empty());
        assert_eq!((is_locked, has_draft), (true, !is_wary));
        stage.mine(40);
        stage.check();
        let mut events = stage.world.events.iter();
        assert!(events.any(|(_, event)| matches!(event, Event::Refunded { .. })), "{is_wary}");
    }
}

#[test]
fn a_puppet_phone_is_paid_through_drafts() {
    let mut stage = with_puppet_phones();
    let balance = |stage: &Stage| {
        let mut channels = stage.world.disks.relay_channels(1).into_iter();
        channels.find(|it| it.0 == Who::Phone(3)).unwrap().1.state().balances.guest
    };
    let before = balance(&stage);
    stage.world.pay(0, 3, 5, 1000).unwrap();
    stage.wait(1000);
    assert_eq!(balance(&stage), before + 5);
}

#[test]
fn one_hash_paid_in_both_directions_does_not_upset_the_trunk() {
    let mut stage = with_puppet_phones();
    let (there, back) = (lure(&stage, 3), lure(&stage, 1));
    let hash = send(&mut stage, Who::Phone(1), there);
    send(&mut stage, Who::Phone(3), Lure { hash: Some(hash), ..back });
    stage.mine(40);
    stage.check();
}

#[test]
fn letters_that_cannot_be_claimed_do_not_hide_one_that_can() {
    let mut stage = with_puppet_phones();
    let junk = Lure { is_releasable: false, ..lure(&stage, 2) };
    for number in 0..MAX_ANNOUNCED_LETTERS {
        send(&mut stage, Who::Phone(1), Lure { number: number as u16, ..junk });
        if number % MAX_BATCH == 0 {
            stage.wait(0);
        }
    }
    stage.wait(0);
    stage.must_pay(0, 2);
}

#[test]
fn a_forged_refund_token_does_not_part_a_payee_from_its_relay() {
    let mut stage = Stage::new(Plot::GuestRelay);
    stage.villain.refund_token = Some(RefundToken([9; 32]));
    stage.world.pay(2, 1, 5, 1000).unwrap();
    stage.wait(1000);
    stage.check();
    assert_eq!(stage.world.wallets[1].balance().pending, 5);
}

#[test]
fn one_tower_that_lies_about_the_height_stops_no_payment() {
    let mut stage = Stage::new(Plot::Tower);
    stage.villain.lie = Some((Height::MAX, Finding::Good));
    stage.check();
}

#[test]
fn steps_that_lead_nowhere_cost_a_phone_its_connection() {
    let mut stage = with_puppet_phones();
    let route = stage.world.network.routes(Who::Phone(1)).next().unwrap();
    for _ in 0..100 {
        Villain::say(&mut stage.world, route.from, route.to, &ToRelay::Step(empty_step()));
    }
    stage.wait(0);
    assert!(!stage.world.network.is_heard(route));
}

#[test]
fn a_tower_that_acknowledges_but_withholds_its_share_closes_no_channel() {
    let mut stage = Stage::new(Plot::Tower);
    stage.villain.lie = Some((stage.world.height(), Finding::Good));
    stage.villain.withholds_shares = true;
    stage.world.network.cut_all(Who::Tower(2));
    stage.must_pay(0, 2);
    stage.mine(10);
    stage.check();
}

#[test]
fn a_peer_that_retires_a_phones_channel_harms_nobody() {
    let mut stage = Stage::new(Plot::HostRelay);
    let tag = stage.world.wallets[2].channel().unwrap().terms().tag();
    Villain::say(&mut stage.world, Who::Relay(0), Who::Relay(1), &ToPeer::Retire(tag));
    stage.wait(0);
    stage.check();
}

#[test]
fn a_close_that_waits_for_a_silent_relay_does_not_ask_the_chain_without_pause() {
    let mut stage = Stage::new(Plot::GuestRelay);
    stage.villain.toggle_mute(&ToPhone::Welcome(ChannelStatus::Unknown));
    let funding = stage.world.wallets[2].channel().unwrap().terms().funding;
    stage.world.wallets[2].close().unwrap();
    stage.world.set_online(2, true);
    stage.wait(3000);
    stage.mine(1);
    assert!(matches!(stage.world.disks.ledger.output(funding), OutputStatus::Spent(_)));
}
