//! R24: what an abandoned relay says of its payments.

use tallyfern_sim::{Disk, Party, RelayStore, World};
use tallyfern_wallet::{Event, Expiry, Order};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;

use crate::returns::move_payee;
use crate::scene::*;

const PAYEES_RELAY: Party = Party::Replica(1, 0);
const THIRD_RELAY: Party = Party::Replica(2, 0);

#[derive(Clone, Copy, PartialEq)]
enum Backup {
    /// It has the payment as held for the second relay, whose claim was never answered.
    InMidClaim,
    /// It is older than the payment, of which the second relay has kept nothing either.
    WithNoRecord,
}

/// The second relay has paid the payee since the backup. `liar` reports the payment as unclaimed,
/// before the second relay can show a preimage.
fn abandon_after_a_claim(backup: Backup, liar: Option<Party>) -> World {
    let mut world = World::new(shape(3));
    let offers = overhear_offers(&mut world, PAYER);
    world.snapshot(RELAY);
    hold(&mut world, life(70));
    let face = offers.borrow().last().unwrap().face;
    if backup == Backup::InMidClaim {
        world.snapshot(RELAY);
        world.rewrite((PAYEES_RELAY, RELAY), |all| {
            all.retain(|it| !matches!(it, ToPeer::Claimed(_) | ToPeer::Wish(..)))
        });
    }
    visit(&mut world, PAYEE);
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);

    roll_back(&mut world);
    if let Some(liar) = liar {
        world.rewrite((liar, RELAY), move |all| {
            if all.iter().any(|it| matches!(it, ToPeer::Witness(..))) {
                all.push(ToPeer::Letters(vec![(face, None)], None));
            }
        });
    }
    world.delay(PAYEES_RELAY, RELAY, 100);
    abandon(&mut world, &[PAYER, PAYEE]);
    world
}

fn roll_back(world: &mut World) {
    world.env.history.has_old_disks = true;
    world.kill_relay(0);
    world.remove_taps();
    world.env.relay_stores[0] = RelayStore::default();
    world.start(RELAY, Disk::Old);
    world.run_for(5000);
}

fn abandon(world: &mut World, awake: &[usize]) {
    world.set_status(0, RelayStatus::Abandoned);
    world.run_for(5000);
    awake.iter().for_each(|&phone| world.wake(phone));
    world.run_to_height(world.height() + life(170));
}

fn is_refunded(world: &World) -> bool {
    shows(world, PAYER, |it| matches!(it, Event::Refunded { .. }))
}

fn abandon_in_mid_claim(liar: Option<Party>) {
    let world = abandon_after_a_claim(Backup::InMidClaim, liar);
    let is_refunded = is_refunded(&world);
    let (payer, payee) = (worth(&world, PAYER), worth(&world, PAYEE));
    assert!(
        !is_refunded && payer <= START - AMOUNT && shows(&world, PAYEE, is_received),
        "refunded: {is_refunded}, and the payer has {payer} and the payee {payee}"
    );
}

#[test]
fn control_an_abandoned_relay_takes_the_hold_of_a_payment_that_was_claimed() {
    abandon_in_mid_claim(None);
}

#[test]
fn a_third_relay_cannot_have_an_abandoned_relay_refund_a_payment_that_was_claimed() {
    abandon_in_mid_claim(Some(THIRD_RELAY));
}

#[test]
fn a_third_relay_cannot_have_an_abandoned_relay_refund_a_payment_that_is_in_no_record() {
    let world = abandon_after_a_claim(Backup::WithNoRecord, Some(THIRD_RELAY));
    assert!(shows(&world, PAYEE, is_received));
    assert!(!is_refunded(&world), "it is both paid and refunded");
}

#[test]
fn a_preimage_outweighs_an_earlier_report_that_a_payment_is_unclaimed() {
    abandon_in_mid_claim(Some(PAYEES_RELAY));
}

/// No relay has the preimage any more. The abandoned relay bears the loss.
#[test]
#[should_panic(expected = "it is both paid and refunded")]
fn a_payees_relay_cannot_deny_a_claim_to_an_abandoned_relay() {
    let world = abandon_after_a_claim(Backup::WithNoRecord, Some(PAYEES_RELAY));
    assert!(shows(&world, PAYEE, is_received));
    assert!(!is_refunded(&world), "it is both paid and refunded");
}

#[test]
fn an_unclaimed_payment_in_no_record_is_refunded_though_its_invoice_names_an_earlier_relay() {
    let mut world = World::new(shape(3));
    let invoice = world.wallet(PAYEE).invoice();
    move_payee(&mut world, 2);
    world.set_status(0, RelayStatus::Serving);
    world.run_for(5000);
    world.snapshot(RELAY);
    let expiry = Expiry::After(life(70));
    let order = Order { id: 1, invoice, amount: AMOUNT, memo: String::new(), expiry };
    world.with_wallet(PAYER, |wallet| wallet.pay(order)).unwrap();
    visit(&mut world, PAYER);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Saved { .. })));
    roll_back(&mut world);
    abandon(&mut world, &[PAYER]);
    assert!(is_refunded(&world), "the true report is not believed");
}

#[test]
fn a_wallet_hears_its_outcomes_beside_a_report() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, life(70));
    world.snapshot(RELAY);
    let lifetime = expiry - world.height();
    hold(&mut world, lifetime);
    roll_back(&mut world);
    abandon(&mut world, &[PAYER]);
    assert!(is_refunded(&world), "the recorded payment has no outcome");
    assert!(world.wallet(PAYER).is_settled(), "the other one never ends");
}
