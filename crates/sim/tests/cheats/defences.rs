//! R19: nothing that a relay says, or leaves unsaid, switches a phone's defence off or delays it.
//!
//! Where the relay has the preimage without the gate, a colluding tower has read the claim record.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Forger, Job, edit, say};
use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry, Payment};
use tallyfern_wire::channel::{Changes, ClaimEnd};
use tallyfern_wire::phone::{ChannelStatus, ToPhone, ToRelay, Verdict};
use tallyfern_wire::{Height, Preimage, RefundToken};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

struct Plot {
    world: World,
    forger: Forger,
    changes: Changes,
    expiry: Height,
    preimage: Preimage,
}

impl Plot {
    /// The payee has released a payment to a relay that will swallow its uploads.
    fn new() -> Self {
        let mut world = world();
        let expiry = hold(&mut world, FAR);
        let preimage = payment_secret(&world, PAYER, 0).preimage();
        let forger = forger(&mut world, PAYEE);
        world.wake(PAYEE);
        let changes = intended(&mut world, &forger);
        swallow_uploads(&mut world, PHONE);
        Self { world, forger, changes, expiry, preimage }
    }

    /// Gives the state with the claim lock.
    fn draw_reveal(&mut self) -> Channel {
        self.forger.propose(&mut self.world.env, self.changes.clone());
        self.world.run_for(200);
        assert!(shows(&self.world, PAYEE, is_pending));
        self.forger.state().channel.clone()
    }

    /// The payee sleeps, and the relay takes what it can.
    fn rob(&mut self, channel: Channel) {
        self.world.sleep(PAYEE);
        self.world.kill(TOWERS[0], Death::Crash);
        let channels = [channel, self.world.hosted_channel(PAYER)];
        abscond(&mut self.world, &channels, &[self.preimage]);
        outwait(&mut self.world, self.expiry);
    }
}

fn swallow_uploads(world: &mut World, phone: Party) {
    world.rewrite((phone, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
}

#[test]
fn the_claim_record_reaches_the_towers_whatever_the_relay_says_after_the_reveal() {
    for trick in ["nothing", "closing", "half a settlement", "no revocation", "closing, restart"] {
        let mut plot = Plot::new();
        let channel = plot.draw_reveal();
        let Plot { world, forger, .. } = &mut plot;
        let settle = Changes { claim_end: Some(ClaimEnd::Settled), ..Changes::default() };
        match trick {
            "closing" | "closing, restart" => {
                world.remove_taps();
                world.rewrite((PHONE, RELAY), |all| all.retain(|it| matches!(it, ToRelay::Ping)));
                assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Closing));
            }
            "half a settlement" => {
                forger.state().spoil = |step| (step.commitment, step.revocation) = (None, None);
                forger.propose(&mut world.env, settle);
            }
            "no revocation" => {
                forger.state().spoil = |step| step.revocation = None;
                forger.propose(&mut world.env, settle);
            }
            _ => {}
        }
        if trick == "closing, restart" {
            world.run_for(200);
            world.restart_phone(PAYEE);
            world.wake(PAYEE);
        }
        world.run_for(6000);
        plot.rob(channel);
        let got = (cash_out(&mut plot.world, PAYEE), cash_out(&mut plot.world, PAYER));
        assert_eq!(got, (START + AMOUNT, START - COST), "{trick}");
    }
}

/// Each line has the account and the payment of a payee whose upload was swallowed. The second's
/// relay then said that it was closing.
#[test]
fn a_wallet_that_0_2_0_left_in_mid_claim_uploads_its_claim_record() {
    let bytes = |text| <Vec<u8> as bitcoin::hex::FromHex>::from_hex(text).unwrap();
    for line in include_str!("mid-claim-0.2.0.txt").lines() {
        let (account, payment) = line.split_once(' ').unwrap();
        let mut world = World::without_channels(shape(1));
        world.kill(RELAY, Death::Crash);
        let store = &mut world.env.phone_stores[PAYEE];
        store.account = bytes(account);
        store.payments.insert(0, Payment::decode(&bytes(payment)).unwrap());
        world.restart_phone(PAYEE);
        world.wake(PAYEE);
        world.run_for(6000);
        for tower in 0..3 {
            let is_claim = |key: &Vec<u8>| matches!(key[0], b'C' | b'G');
            let has_claim = world.tower_store(tower).contents().keys().any(is_claim);
            assert!(has_claim, "tower {tower}");
        }
    }
}

#[test]
fn a_claim_that_is_offered_at_its_last_block_goes_to_the_towers_at_once() {
    let mut plot = Plot::new();
    // Its wake must have begun by the lock's cutoff.
    let lock = &plot.changes.claims[0];
    let blocks = MARGINS.payee_deadline(lock) - MARGINS.claim_cutoff(lock.timeout);
    plot.world.run_to_height(plot.world.height() + blocks);
    plot.world.env.chain.is_mining = false;
    // By its clock, too, that block has come.
    plot.world.run_for(1000);
    let lock = &mut plot.changes.claims[0];
    lock.timeout -= plot.world.margins().payee_deadline(lock) - (plot.world.height() + 1);
    let channel = plot.draw_reveal();
    plot.world.run_for(500);
    plot.world.mine(1);
    plot.rob(channel);
    assert_eq!(cash_out(&mut plot.world, PAYEE), START + AMOUNT);
}

#[test]
fn answers_that_the_relay_has_sat_on_give_no_height_to_reveal_by() {
    let mut world = world();
    hold(&mut world, FAR);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let mut changes = intended(&mut world, &forger);
    let kept = Rc::<RefCell<Vec<ToPhone>>>::default();
    let shelf = kept.clone();
    world.rewrite((RELAY, PHONE), move |all| {
        let answers = all.extract_if(.., |it| matches!(it, ToPhone::Attestation { .. }));
        shelf.borrow_mut().extend(answers);
    });
    world.partition(&[&[PHONE], &TOWERS]);
    assert!(world.run_until(70_000, |_| kept.borrow().len() >= 2));
    let (answers, lock) = (kept.take(), &mut changes.claims[0]);
    lock.timeout -= world.margins().payee_deadline(lock) - (world.height() + 2);
    world.run_for(8000);
    answers.iter().for_each(|answer| assert!(say(&mut world.env, RELAY, PHONE, answer)));
    forger.propose(&mut world.env, changes);
    world.run_for(500);
    assert!(!forger.state().channel.state().claims.is_empty());
    assert!(!shows(&world, PAYEE, is_pending));
}

#[test]
fn a_refund_of_one_payment_does_not_keep_the_payee_from_claiming_its_batch() {
    let mut world = world();
    world.pay(PAYER, PAYEE, 1, Expiry::At(world.height() + FAR)).unwrap();
    hold(&mut world, FAR);
    let seed = world.env.shape.seed_of(Party::Phone(PAYER));
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let token = RefundToken(seed.derive("refund token", &[&hash.0]).0);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    assert_eq!(changes.claims[0].hashes.len(), 2);
    swallow_uploads(&mut world, PHONE);
    forger.propose(&mut world.env, changes);
    world.run_for(200);
    for lie in [ToPhone::Closing, ToPhone::Verdict(hash, Verdict::Refunded(token))] {
        assert!(say(&mut world.env, RELAY, PHONE, &lie));
    }
    world.run_for(200);
    assert!(shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. })));
    let channel = forger.state().channel.clone();
    abscond(&mut world, &[channel], &[]);
    pass_blocks(&mut world, 6);
    assert_eq!(cash_out(&mut world, PAYEE), START + AMOUNT + 1);
}

/// How long the payer's next penalty record takes to reach a quorum, from when it is saved.
fn cover_ms(world: &mut World) -> u64 {
    // With a fixed expiry it is one update, however long the relay stalls.
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::At(world.height() + FAR)).unwrap();
    world.wake(PAYER);
    assert!(world.run_until(300_000, |it| own_channel(it, PAYER).state().number == 1));
    let since_ms = world.now_ms();
    wait(world, |world| shows(world, PAYER, |it| matches!(it, Event::TowerAck { state: 0, .. })));
    world.now_ms() - since_ms
}

#[test]
fn a_relay_that_keeps_hanging_up_neither_pauses_uploads_nor_holds_them_to_a_dead_group() {
    for passes_answers in [false, true] {
        let mut world = World::new(Shape { towers: 6, ..shape(1) });
        let home = world.env.directory.home_group(&own_channel(&world, PAYER).terms().tag());
        (0..3).for_each(|at| world.kill(Party::Tower(3 * home.0 + at), Death::PowerCut));
        world.distrust(RELAY);
        let mut has_turned = false;
        world.tap(move |frame, _| {
            let is_upload = |it: &ToRelay| matches!(it, ToRelay::Upload(_));
            if frame.from == Party::Phone(PAYER) && frame.messages().iter().any(is_upload) {
                has_turned |= frame.to == RELAY;
                return if frame.to == RELAY { Action::Cut } else { Action::Pass };
            }
            if has_turned
                && !passes_answers
                && (frame.from, frame.to) == (RELAY, Party::Phone(PAYER))
            {
                edit(frame, |all| all.retain(|it| !matches!(it, ToPhone::Attestation { .. })));
            }
            Action::Pass
        });
        assert!(cover_ms(&mut world) < 10_000, "{passes_answers}");
    }
}

#[test]
fn a_relay_that_has_taught_the_phone_patience_does_not_delay_its_records() {
    let mut world = world();
    world.distrust(RELAY);
    let mut dials = 0;
    world.tap(move |frame, _| {
        dials += u32::from(frame.is_hello && frame.from == Party::Phone(PAYER));
        match dials {
            ..=4 if (frame.from, frame.to) == (RELAY, Party::Phone(PAYER)) => Action::Drop,
            5 if frame.is_hello && frame.to == RELAY => Action::Delay(3500),
            _ => Action::Pass,
        }
    });
    swallow_uploads(&mut world, Party::Phone(PAYER));
    assert!(cover_ms(&mut world) < 5000);
}

#[test]
fn a_relay_that_talks_but_passes_no_question_on_cannot_hide_its_close() {
    for chatter in [ToPhone::Pong, ToPhone::Welcome(ChannelStatus::Open(0))] {
        let mut world = world();
        world.distrust(RELAY);
        let commitment = Job::new(&world.hosted_channel(PAYEE)).commitment(world.ledger());
        world.env.chain.ledger.force(commitment).unwrap();
        let said = chatter.clone();
        world.rewrite((RELAY, PHONE), move |all| *all = vec![said.clone()]);
        world.wake(PAYEE);
        world.run_for(25_000);
        assert!(shows(&world, PAYEE, |it| *it == Event::Closing), "{chatter:?}");
    }
}
