//! A relay cheats a payee. It also hosts the payer, so a preimage is worth the hold to it.

use bitcoin::Transaction;
use tallyfern_sim::cheats::{Colluder, Forger, Job, Miner, Trick, say};
use tallyfern_sim::{Action, Death, Party, World};
use tallyfern_wallet::Event;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Repayment, Side};
use tallyfern_wire::phone::{ToPhone, Verdict};
use tallyfern_wire::{GroupId, Height, PaymentHash, RefundToken};

use crate::groups::{grow, retire};
use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

/// The payee is awake and has released. The real relay would now propose `Changes`.
fn released(lifetime: Height) -> (World, Forger, Changes, Height) {
    released_in(world(), lifetime)
}

fn released_in(mut world: World, lifetime: Height) -> (World, Forger, Changes, Height) {
    let expiry = hold(&mut world, lifetime);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    (world, forger, changes, expiry)
}

fn propose(world: &mut World, forger: &Forger, changes: Changes) {
    forger.propose(&mut world.env, changes);
    world.run_for(700);
}

fn ending(claim_end: ClaimEnd) -> Changes {
    Changes { claim_end: Some(claim_end), ..Changes::default() }
}

/// The relay absconds with what it has learnt. The payment must then be whole, or undone.
#[track_caller]
fn assert_outcome(world: &mut World, forger: &Forger, expiry: Height, is_paid: bool, case: &str) {
    world.sleep(PAYEE);
    let channel = forger.state().channel.clone();
    let preimages = forger.state().preimages.clone();
    abscond(world, &[channel, world.hosted_channel(PAYER)], &preimages);
    outwait(world, expiry);
    let (payee, payer) = if is_paid { (START + AMOUNT, START - COST) } else { (START, START) };
    assert_eq!((coins(world, PAYEE), cash_out(world, PAYER)), (payee, payer), "{case}");
}

#[test]
fn a_fair_claim_lock_is_paid_even_by_a_forger() {
    let (mut world, forger, changes, expiry) = released(FAR);
    propose(&mut world, &forger, changes);
    assert_outcome(&mut world, &forger, expiry, true, "fair");
}

#[test]
fn a_payee_reveals_nothing_under_a_shaved_claim_lock() {
    type Shave = fn(&mut ClaimLock);
    let shaves: [(&str, Shave); 5] = [
        ("amount", |claim| claim.amount -= 1),
        ("window", |claim| claim.window -= 1),
        ("a later timeout", |claim| claim.timeout += 1),
        ("no time to reveal", |claim| claim.timeout = u32::from(claim.window) + 3),
        ("a hash that nobody can open", |claim| claim.hashes.push(PaymentHash([9; 32]))),
    ];
    for (case, shave) in shaves {
        let (mut world, forger, mut changes, expiry) = released(FAR);
        shave(&mut changes.claims[0]);
        propose(&mut world, &forger, changes);
        assert!(!shows(&world, PAYEE, is_pending), "{case}");
        assert_outcome(&mut world, &forger, expiry, false, case);
    }
}

#[test]
fn a_payee_reveals_nothing_until_the_state_without_the_lock_is_revoked() {
    let (mut world, forger, changes, expiry) = released(FAR);
    let unrevoked = forger.state().channel.clone();
    forger.state().spoil = |step| step.revocation = None;
    propose(&mut world, &forger, changes);
    forger.state().channel = unrevoked;
    assert_outcome(&mut world, &forger, expiry, false, "unrevoked");
}

#[test]
fn a_revealed_claim_cannot_be_cancelled() {
    let (mut world, forger, changes, expiry) = released(FAR);
    propose(&mut world, &forger, changes);
    propose(&mut world, &forger, ending(ClaimEnd::Cancelled));
    assert_outcome(&mut world, &forger, expiry, true, "cancelled");
}

#[test]
fn a_forged_refund_token_takes_nothing_back() {
    let (mut world, forger, changes, expiry) = released(FAR);
    let hash = changes.claims[0].hashes[0];
    propose(&mut world, &forger, changes);
    propose(&mut world, &forger, ending(ClaimEnd::Settled));
    let verdict = ToPhone::Verdict(hash, Verdict::Refunded(RefundToken([7; 32])));
    say(&mut world.env, RELAY, PHONE, &verdict);
    let repaid = vec![Repayment { hash, amount: AMOUNT, by: Side::Guest }];
    propose(&mut world, &forger, Changes { repaid, ..Changes::default() });
    assert_outcome(&mut world, &forger, expiry, true, "forged token");
}

#[test]
fn a_payee_shows_received_only_for_money_that_its_relay_cannot_take_back() {
    for settles in [false, true] {
        let (mut world, forger, changes, expiry) = released(FAR);
        let before = forger.state().channel.clone();
        world.play(0, Trick::SayDeliveredEarly);
        forger.propose(&mut world.env, changes);
        world.run_for(300);
        if settles {
            forger.propose(&mut world.env, ending(ClaimEnd::Settled));
            world.run_for(300);
            forger.state().channel = before;
        }
        assert!(shows(&world, PAYEE, is_pending) && !shows(&world, PAYEE, is_received));
        assert_outcome(&mut world, &forger, expiry, false, "said delivered");
    }
}

#[test]
fn forged_acknowledgements_do_not_draw_the_preimages_out() {
    let (mut world, forger, changes, expiry) = released(FAR);
    world.play(0, Trick::ForgeAcknowledgements);
    world.partition(&[&[PHONE], &TOWERS]);
    propose(&mut world, &forger, changes);
    world.sleep(PAYEE);
    visit(&mut world, PAYEE);
    assert_outcome(&mut world, &forger, expiry, false, "forged acknowledgements");
}

#[test]
fn a_payee_that_is_told_an_old_height_still_reveals_nothing_past_its_deadline() {
    // The phone's clock cannot know of these blocks, so only its towers stand in the way.
    let (mut world, forger, changes, expiry) = released(NEAR);
    world.partition(&[&[Party::Chain], &[RELAY]]);
    world.mine(world.margins().payee_deadline(&changes.claims[0]) - world.height());
    propose(&mut world, &forger, changes);
    assert!(shows(&world, PAYEE, is_pending));
    world.run_for(5000);
    world.heal();
    assert_outcome(&mut world, &forger, expiry, false, "old height");
}

#[test]
fn a_phone_takes_no_height_from_its_relay() {
    let mut world = world();
    world.mine(100);
    world.play(0, Trick::ForgeHeights);
    world.pay(PAYER, PAYEE, AMOUNT, tallyfern_wallet::Expiry::After(FAR)).unwrap();
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Saved { .. })));
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Saved { expiry, .. } if *expiry > 250)));
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).balance().channel == START + AMOUNT);
}

#[test]
fn a_relay_that_has_closed_unseen_gets_no_preimage() {
    let (mut world, forger, changes, expiry) = released(FAR);
    let job = Job::new(&forger.state().channel);
    world.turn_thief(ACCOMPLICE, vec![job], Miner::Bribed);
    world.partition(&[&[Party::Chain], &[RELAY, PHONE]]);
    world.mine(1);
    propose(&mut world, &forger, changes);
    assert!(shows(&world, PAYEE, is_pending) && forger.state().preimages.is_empty());
    world.heal();
    // The phone's records for the state came late, but they still count (R15).
    world.sleep(PAYEE);
    let payers = world.hosted_channel(PAYER);
    abscond(&mut world, &[payers], &[]);
    outwait(&mut world, expiry);
    assert_avenged(&world, &own_channel(&world, PAYEE), Side::Guest, "unseen");
    assert_eq!(cash_out(&mut world, PAYER), START);
}

/// A relay and the first tower, after the payee's reveal.
pub struct Plot {
    pub world: World,
    pub forger: Forger,
    pub colluder: Colluder,
    pub commitment: Transaction,
    expiry: Height,
}

impl Plot {
    /// The relay gives the payee's upload to so many towers, its own first.
    fn new(towers: u16) -> Self {
        Self::within(world(), towers)
    }

    pub fn within(world: World, towers: u16) -> Self {
        Self::with_colluder(world, towers, TOWERS[0])
    }

    pub fn with_colluder(world: World, towers: u16, colluder: Party) -> Self {
        let (mut world, forger, changes, expiry) = released_in(world, FAR);
        world.tap(move |frame, _| match (frame.from, frame.to) {
            (RELAY, Party::Tower(tower)) if tower >= towers && frame.bytes.len() > 500 => {
                Action::Drop
            }
            _ => Action::Pass,
        });
        let colluder = world.collude(colluder);
        propose(&mut world, &forger, changes);
        assert!(shows(&world, PAYEE, is_pending));
        let commitment = Job::new(&forger.state().channel).commitment(world.ledger());
        Self { world, forger, colluder, commitment, expiry }
    }

    fn offer_to(&mut self, mate: Party) {
        self.world.run_for(1100);
        let tag = self.forger.state().channel.terms().tag();
        self.colluder.offer(&mut self.world.env, tag, mate, false);
        self.world.run_for(300);
    }

    /// The two get the preimage exactly if the payee is paid.
    #[track_caller]
    pub fn assert_outcome(mut self, is_paid: bool) {
        let read = self.colluder.read(&self.world.env, &self.commitment);
        self.forger.state().preimages.extend(read);
        assert_eq!(self.forger.state().preimages.is_empty(), !is_paid);
        assert_outcome(&mut self.world, &self.forger, self.expiry, is_paid, "a colluder");
    }
}

#[test]
fn a_colluding_tower_cannot_rob_a_payee_that_keeps_its_coverage() {
    let mut plot = Plot::new(1);
    plot.world.run_for(12_000);
    plot.assert_outcome(true);
}

#[test]
fn a_colluding_tower_cannot_rob_a_payee_that_loses_coverage() {
    let mut plot = Plot::new(1);
    plot.world.vanish(PAYEE);
    plot.world.run_for(12_000);
    plot.assert_outcome(false);
}

/// The relay publishes as soon as it has an honest tower's share. The third has never seen the record.
#[test]
fn a_colluding_tower_that_keeps_its_own_share_does_not_keep_the_others_from_claiming() {
    let mut plot = Plot::new(2);
    plot.world.vanish(PAYEE);
    plot.assert_outcome(true);
}

#[test]
fn a_colluding_tower_gets_the_key_only_from_a_mate_that_then_claims() {
    for is_published in [false, true] {
        let mut plot = Plot::new(1);
        plot.world.vanish(PAYEE);
        plot.world.kill(TOWERS[2], Death::Crash);
        if is_published {
            assert!(plot.world.confirm_instead(plot.commitment.clone()));
        }
        plot.offer_to(TOWERS[1]);
        plot.assert_outcome(true);
    }
}

/// The colluder keeps the record until the heirs have finished, and asks a mate for the key just
/// before their group is switched off.
#[test]
fn a_colluding_tower_cannot_rob_a_payee_as_its_group_is_removed() {
    let mut plot = Plot::new(1);
    plot.world.vanish(PAYEE);
    grow(&mut plot.world);
    retire(&mut plot.world, GroupId(0));
    let tag = plot.forger.state().channel.terms().tag();
    plot.colluder.offer(&mut plot.world.env, tag, TOWERS[1], false);
    _ = plot.world.run_until(3000, |_| plot.colluder.has_opened(tag));
    plot.world.remove_group(GroupId(0), false).unwrap();
    plot.assert_outcome(false);
}

/// The colluder does not tell its mates that it has no more to offer.
#[test]
fn heirs_copy_whatever_a_retiring_tower_has_given_the_key_for() {
    let mut plot = Plot::new(1);
    plot.world.vanish(PAYEE);
    grow(&mut plot.world);
    plot.world.retire_group(GroupId(0)).unwrap();
    (1..6).for_each(|tower| plot.world.restart_tower(tower));
    plot.world.run_for(4000);
    plot.offer_to(TOWERS[1]);
    plot.world.restart_tower(0);
    let is_removed = (0..1000).any(|_| {
        plot.world.run_for(10);
        plot.world.remove_group(GroupId(0), false).is_ok()
    });
    assert!(is_removed);
    plot.assert_outcome(true);
}

/// A group of three has no witnesses, so one of its towers may collude or be down, but not both.
#[test]
fn known_limit_in_a_group_of_three_a_colluding_tower_robs_a_payee_if_a_second_tower_stays_down() {
    let mut plot = Plot::new(2);
    plot.world.vanish(PAYEE);
    plot.world.kill(TOWERS[2], Death::Crash);
    let Plot { mut world, forger, expiry, .. } = plot;
    let channel = forger.state().channel.clone();
    let (preimages, payers) = (forger.state().preimages.clone(), world.hosted_channel(PAYER));
    abscond(&mut world, &[channel, payers], &preimages);
    outwait(&mut world, expiry);
    assert_eq!((coins(&world, PAYEE), cash_out(&mut world, PAYER)), (START, START - COST));
}

#[test]
fn a_payment_that_a_penalty_has_paid_is_not_received_again_in_the_next_channel() {
    let mut world = World::new(shape(2));
    // An earlier payment gives the relay a revoked state.
    hold(&mut world, FAR);
    world.wake(PAYEE);
    world.run_for(5000);
    world.sleep(PAYEE);
    let count =
        |world: &World, test: fn(&Event) -> bool| world.events(PAYEE).filter(|it| test(it)).count();
    assert_eq!(count(&world, is_received), 1);

    let expiry = hold(&mut world, FAR);
    world.play(1, Trick::SayDeliveredEarly);
    world.wake(PAYEE);
    wait(&mut world, |world| count(world, is_pending) == 2);
    world.run_for(500);
    world.sleep(PAYEE);
    world.remove_taps();
    assert!(world.steal(PAYEE, Side::Host));
    pass_blocks(&mut world, 6);
    world.wake(PAYEE);
    wait(&mut world, |world| count(world, is_received) >= 2);
    pass_blocks(&mut world, 20);
    assert!(world.wallet(PAYEE).channel().is_some() && world.height() < expiry - 60);
    assert_eq!((count(&world, is_pending), count(&world, is_received)), (2, 2));
    world.finish();
}
