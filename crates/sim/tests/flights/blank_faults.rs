//! Every fault at every stage of a blank draft (R32).

use std::cell::Cell;
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Frame, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::{ClaimEnd, Side};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Release, ToPhone, ToRelay};
use tallyfern_wire::{Amount, Height};

use crate::common::publish_hosted;
use crate::scene::*;

/// Stands for six hours.
const LEAD_BLOCKS: Height = 60;
const LIFE: Expiry = Expiry::After(260);
const QUEUED_AMOUNT: Amount = 3000;
const PHONE: Party = Party::Phone(PAYEE);

/// A payee has time to take a published lock.
pub fn blank_shape() -> Shape {
    let margins = Margins::new(60, 2, 8).unwrap();
    Shape { margins, blank_lead_blocks: Some(LEAD_BLOCKS), phone_rtt_ms: 300, ..shape() }
}

/// What the draft follows.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Behind {
    Nothing,
    /// The payee has a payment of its own in its hello.
    Proposal,
    /// The payee is awake, and the draft settles its last claim.
    Claim,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Drafted,
    SignedUnheard,
    SignatureKept,
    Backed,
    SignedBlank,
    CancellationSigned,
}

const STAGES: [Stage; 6] = {
    use Stage::*;
    [Drafted, SignedUnheard, SignatureKept, Backed, SignedBlank, CancellationSigned]
};

struct Scene {
    world: World,
    /// How many payments the payee is due, and when the last expires.
    due: usize,
    expiry: Height,
}

/// Drops all that the phone sends and is sent from the first such frame on, and stops the world there.
fn cut_at(world: &mut World, mut test: impl FnMut(&Frame) -> bool + 'static) {
    let is_cut = Rc::new(Cell::new(false));
    let seen = is_cut.clone();
    world.tap(move |frame, _| {
        let is_own = [frame.from, frame.to].contains(&PHONE);
        seen.set(seen.get() || (is_own && test(frame)));
        if is_own && seen.get() { Action::Drop } else { Action::Pass }
    });
    wait(world, |_| is_cut.get());
}

fn is_down(frame: &Frame, test: impl Fn(&ToPhone) -> bool) -> bool {
    frame.from.relay().is_some() && frame.messages().iter().any(test)
}

fn is_up(frame: &Frame, test: impl Fn(&ToRelay) -> bool) -> bool {
    frame.to.relay().is_some() && frame.messages().iter().any(test)
}

/// The payer's relay hears no release for the second payment that is released.
fn miss_a_lock(world: &mut World) {
    let (ends, mut seen) = ((world.leader(1).unwrap(), world.leader(0).unwrap()), Vec::new());
    world.rewrite(ends, move |all: &mut Vec<ToPeer>| {
        all.retain(|message| {
            let ToPeer::Release(Release { hash, .. }) = message else { return true };
            seen.extend((!seen.contains(hash)).then_some(*hash));
            seen.get(1) != Some(hash)
        })
    });
}

/// Two letters wait, and the payee is about to be shown them.
fn with_letters(shape: Shape, behind: Behind) -> Scene {
    let mut world = new_world(shape);
    // So that there is a revoked state.
    hold(&mut world, PAYEE, PAYER, LIFE);
    [PAYER, PAYEE].into_iter().for_each(|phone| visit(&mut world, phone));
    if behind == Behind::Claim {
        hold(&mut world, PAYER, PAYEE, LIFE);
        // Its letters reach the payee's relay while the first claim's draft is out.
        (0..2).for_each(|_| _ = world.pay(PAYER, PAYEE, AMOUNT, LIFE).unwrap());
        world.wake(PAYER);
        world.run_for(world.env.shape.phone_rtt_ms);
        world.wake(PAYEE);
        wait(&mut world, |world| shown!(world, PAYER, Saved) == 3);
        world.sleep(PAYER);
    } else {
        (0..2).for_each(|_| _ = hold(&mut world, PAYER, PAYEE, LIFE));
    }
    if behind == Behind::Proposal {
        world.pay(PAYEE, PAYER, QUEUED_AMOUNT, LIFE).unwrap();
    }
    let expiry = last_expiry(&world, PAYER);
    Scene { world, due: 2 + usize::from(behind == Behind::Claim), expiry }
}

/// The payee is still awake, and hears nothing.
fn reach(shape: Shape, behind: Behind, stage: Stage) -> Scene {
    let mut scene = with_letters(shape, behind);
    let world = &mut scene.world;
    let first = world.hosted_channel(PAYEE).state().number;
    let number = first + 1 + u64::from(behind != Behind::Nothing);
    let signs = |number| {
        move |it: &ToRelay| {
            is_signature(it) && matches!(it, ToRelay::Step(it) if it.state == number)
        }
    };
    let answers = move |it: &ToPhone| matches!(it, ToPhone::Step(it) if it.state == number);
    if matches!(stage, Stage::SignedBlank | Stage::CancellationSigned) {
        miss_a_lock(world);
    }
    world.wake(PAYEE);
    match stage {
        Stage::Drafted => cut_at(world, move |it| {
            is_down(it, |it| {
                has_blank_locks(it) && matches!(it, ToPhone::Draft(it) if it.state == number)
            })
        }),
        Stage::SignedUnheard => cut_at(world, move |it| is_up(it, signs(number))),
        Stage::SignatureKept => {
            let (payers, payees) = (world.leader(0).unwrap(), world.leader(1).unwrap());
            let mut has_signed = false;
            wait(world, |world| world.hosted_channel(PAYEE).newest_state().number == number);
            world.delay(payers, payees, 1500);
            cut_at(world, move |it| {
                let was_signed = has_signed;
                has_signed |= is_up(it, signs(number));
                was_signed && it.to == PHONE
            });
            world.delay(payers, payees, 0);
        }
        Stage::Backed | Stage::SignedBlank => cut_at(world, move |it| is_down(it, answers)),
        Stage::CancellationSigned => cut_at(world, move |it| is_up(it, signs(number + 1))),
    }
    let hosted = world.hosted_channel(PAYEE);
    let live = hosted.live_states().find(|it| it.state.number == number).unwrap();
    let is_signed = !matches!(stage, Stage::Drafted | Stage::SignedUnheard | Stage::SignatureKept);
    assert_eq!(
        (live.is_blank, live.their_commitment.is_some()),
        (stage != Stage::Backed, is_signed)
    );
    let changes = hosted.changes_to(number);
    assert!(changes.is_none_or(|it| (it.claim_end == Some(ClaimEnd::Settled)) == (behind == Behind::Claim)));
    scene
}

fn received(world: &World) -> usize {
    let hashes = world.events(PAYEE).filter_map(|event| match event {
        Event::Received { hash, .. } => Some(*hash),
        _ => None,
    });
    BTreeSet::from_iter(hashes).len()
}

fn has_signed_blank(world: &World) -> bool {
    world.rarities().contains(&"states signed blank")
}

impl Scene {
    fn lose_coverage(&mut self) {
        self.world.vanish(PAYEE);
        self.world.remove_taps();
    }

    /// The payee stays awake, and has every payment before the cutoff.
    fn collect(&mut self) {
        let Self { world, due, expiry } = self;
        world.wake(PAYEE);
        let cutoff = world.cutoff(*expiry);
        let is_over = |it: &World| received(it) >= *due || it.height() > cutoff;
        assert!(world.run_until(u64::from(cutoff) * world.env.shape.block_ms, is_over));
        assert_eq!(received(world), *due, "payments by the cutoff");
        world.finish();
        assert_eq!(shown!(world, PAYER, Refunded), 0);
    }

    fn collect_with_no_close(&mut self) {
        self.collect();
        assert_eq!(closers(&self.world), []);
    }
}

/// Names every case that fails.
fn at_every_stage(replicas: usize, upset: fn(&mut Scene, Stage)) {
    let cases =
        [Behind::Nothing, Behind::Proposal, Behind::Claim].map(|it| STAGES.map(|at| (it, at)));
    let fails = |&(behind, stage): &(Behind, Stage)| {
        println!("{behind:?}, {stage:?}");
        let shape = || Shape { replicas, ..blank_shape() };
        catch_unwind(|| upset(&mut reach(shape(), behind, stage), stage)).is_err()
    };
    assert_eq!(Vec::from_iter(cases.into_iter().flatten().filter(fails)), []);
}

#[test]
fn a_payee_that_returns_within_the_lead_is_paid_with_no_close() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        scene.world.run_to_height(scene.world.height() + LEAD_BLOCKS);
        scene.collect_with_no_close();
    });
}

/// By then the lock can no longer be backed, and the payments take the long way.
#[test]
fn a_payee_that_returns_just_before_the_cutoff_is_paid_with_no_close() {
    at_every_stage(1, |scene, stage| {
        scene.lose_coverage();
        scene.world.run_to_height(scene.world.cutoff(scene.expiry) - 10);
        scene.collect_with_no_close();
        assert!(stage != Stage::SignedUnheard || has_signed_blank(&scene.world));
    });
}

/// Only locks that the relay has taken upstream can cost a channel.
#[test]
fn a_payee_that_returns_after_the_expiry_has_no_close_over_a_blank_lock() {
    at_every_stage(1, |scene, stage| {
        scene.lose_coverage();
        let world = &mut scene.world;
        world.run_for(3000);
        let hosted = world.hosted_channel(PAYEE);
        let is_backed = hosted.live_states().any(|it| !it.backed_claims().is_empty());
        let is_behind_claim = scene.due == 3;
        assert!(
            !is_backed
                || is_behind_claim
                || !matches!(stage, Stage::Drafted | Stage::SignedUnheard)
        );
        world.run_to_height(scene.expiry + 5);
        world.wake(PAYEE);
        world.run_for(20_000);
        world.finish();
        assert!(is_backed || closers(world).is_empty(), "{:?}", closers(world));
    });
}

#[test]
fn a_payee_that_vanishes_over_a_state_signed_blank_keeps_its_channel() {
    let mut scene = with_letters(blank_shape(), Behind::Nothing);
    let world = &mut scene.world;
    withhold_releases(world);
    world.wake(PAYEE);
    cut_at(world, |it| is_down(it, |it| matches!(it, ToPhone::Step(_))));
    scene.lose_coverage();
    let world = &mut scene.world;
    assert!(world.hosted_channel(PAYEE).publishable().is_blank);
    world.run_to_height(scene.expiry + 5);
    visit(world, PAYEE);
    assert!(world.hosted_channel(PAYEE).is_at_rest());
    finish_with_no_close(world);
}

pub fn withhold_releases(world: &mut World) {
    world.rewrite(UP, |all: &mut Vec<ToRelay>| all.retain(|it| !matches!(it, ToRelay::Release(_))));
}

#[test]
fn a_new_leader_goes_on_while_a_replica_returns_with_an_old_disk() {
    at_every_stage(3, |scene, _| {
        let world = &mut scene.world;
        let leader = world.leader(1).unwrap();
        world.kill(leader, Death::PowerCut);
        world.remove_taps();
        world.run_for(2000);
        world.start(leader, Disk::Old);
        scene.collect_with_no_close();
    });
}

#[test]
fn a_restored_payee_gets_every_payment() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        scene.world.run_for(4000);
        scene.world.restore_from_seed(PAYEE);
        scene.collect();
    });
}

#[test]
fn a_payee_that_closes_gets_every_payment() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        scene.world.close(PAYEE).unwrap();
        scene.collect();
    });
}

/// The close overtakes the successes, if there are any.
#[test]
fn a_payee_whose_relay_publishes_gets_every_payment() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        scene.world.run_for(4000);
        publish_hosted(&mut scene.world, PAYEE);
        scene.world.run_to_height(scene.world.height() + 1);
        scene.collect();
    });
}

#[test]
fn a_payee_whose_relay_publishes_a_revoked_state_gets_every_payment() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        assert!(scene.world.steal(PAYEE, Side::Host));
        scene.collect();
    });
}

#[test]
fn a_payee_that_withdraws_gets_every_payment_with_no_close() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        scene.world.withdraw(PAYEE, 100_000).unwrap();
        scene.collect_with_no_close();
        assert_eq!(shown!(scene.world, PAYEE, Spliced), 1);
    });
}

#[test]
fn a_payee_that_hands_over_gets_every_payment_with_no_close() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        scene.world.begin_handover(PAYEE).unwrap();
        scene.world.wake(PAYEE);
        scene.world.run_for(30_000);
        assert!(scene.world.finish_handover(PAYEE));
        scene.collect_with_no_close();
    });
}

#[test]
fn a_payee_whose_relay_drains_moves_and_gets_every_payment() {
    at_every_stage(1, |scene, _| {
        scene.lose_coverage();
        scene.world.set_status(1, RelayStatus::Draining);
        scene.collect();
        assert_eq!(scene.world.wallet(PAYEE).relay().0, 0);
    });
}

/// The image says that it has signed nothing, and the relay may believe it.
#[test]
fn an_image_from_before_the_wake_gets_every_payment() {
    for (behind, stage) in
        [Behind::Nothing, Behind::Proposal].map(|it| STAGES.map(|at| (it, at))).concat()
    {
        println!("{behind:?}, {stage:?}");
        let image = with_letters(blank_shape(), behind).world.image(PAYEE);
        let mut scene = reach(blank_shape(), behind, stage);
        scene.lose_coverage();
        scene.world.run_image(PAYEE, image);
        visit(&mut scene.world, PAYEE);
        // It complains of updates that it knows nothing of.
        let is_complaint = |it: &Event| matches!(it, Event::Trouble(it) if it.contains("not proposed") || it.contains("not offered"));
        scene.world.env.history.events.retain(|it| !is_complaint(&it.what));
        scene.world.restore_from_seed(PAYEE);
        scene.collect();
    }
}

#[test]
fn a_sale_in_open_notes_that_comes_meanwhile_is_paid_whole() {
    at_every_stage(1, |scene, _| sell_meanwhile(scene, None));
}

#[test]
fn a_sale_in_bound_notes_that_comes_meanwhile_is_paid_whole() {
    at_every_stage(1, |scene, _| sell_meanwhile(scene, Some(PAYEE)));
}

fn sell_meanwhile(scene: &mut Scene, bound_to: Option<usize>) {
    scene.lose_coverage();
    let world = &mut scene.world;
    world.with_wallet(PAYEE, |it| it.set_note_cap(20_000)).unwrap();
    world.keep_purse(PAYER, 20_000, 300, bound_to).unwrap();
    visit(world, PAYER);
    let code = world.pay_from_purse(PAYER, PAYEE, 7000).unwrap();
    world.accept_notes(PAYEE, &code).unwrap();
    visit(world, PAYER);
    visit(world, PAYEE);
    let amounts = world.events(PAYEE).map(|event| match event {
        Event::Received { amount, .. } => *amount,
        _ => 0,
    });
    assert_eq!(amounts.sum::<Amount>(), scene.due as Amount * AMOUNT + 7000);
    finish_with_no_close(world);
}

#[test]
fn locks_that_come_just_before_or_after_the_miss_pay_once_with_no_close() {
    let mut misses = 0;
    for delay_ms in (400..=1400).step_by(50) {
        let mut scene = with_letters(blank_shape(), Behind::Nothing);
        scene.world.delay(PAYERS_RELAY, PAYEES_RELAY, delay_ms);
        scene.collect_with_no_close();
        misses += usize::from(has_signed_blank(&scene.world));
    }
    assert!((1..20).contains(&misses), "{misses} misses");
}

/// It goes on talking to the payee, which sleeps for good if it is told that it has been paid.
#[test]
fn a_leader_that_is_cut_from_its_followers_at_any_moment_loses_nothing() {
    for after_ms in (0..1100).step_by(25) {
        println!("{after_ms} ms");
        let shape = Shape { replicas: 3, server_rtt_ms: 20, ..blank_shape() };
        let mut scene = with_letters(shape, Behind::Nothing);
        let world = &mut scene.world;
        let leader = world.leader(1).unwrap();
        let others = Vec::from_iter(world.env.shape.replicas_of(1).filter(|it| *it != leader));
        world.wake(PAYEE);
        world.run_for(after_ms);
        world.partition(&[&[leader], &others]);
        let is_paid = world.run_until(5000, |world| received(world) == 2);
        is_paid.then(|| world.vanish(PAYEE));
        world.kill(leader, Death::PowerCut);
        world.heal();
        world.run_for(3000);
        world.start(leader, Disk::Empty);
        world.run_to_height(scene.expiry + 5);
        finish_with_no_close(world);
        assert_eq!(shown!(world, PAYER, Refunded), 0);
    }
}
