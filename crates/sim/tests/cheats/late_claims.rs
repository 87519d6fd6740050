//! A relay chooses when a phone opens a published lock, and how large the claim is (R4).

use tallyfern_channel::{Channel, ClaimBatch};
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::{Changes, ClaimLock, Side};
use tallyfern_wire::limits::MAX_CLAIM_HASHES;
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{Amount, Height, Preimage};

use crate::scene::*;
use crate::tools::*;

const PHONE: Party = Party::Phone(PAYEE);
const LARGE_PAYMENT: Amount = ClaimBatch::LARGE_PAYMENT;
const MAX_RIDERS: usize = ClaimBatch::MAX_RIDERS;
const CLAIM_WINDOW: u16 = MARGINS.window();
/// Towers take a phone's record with more blocks left than this.
const TWO_THIRDS: Height = 2 * CLAIM_WINDOW as Height / 3;

/// A published lock that pays an honest payment in full, and that the payee has not opened.
struct Bait {
    world: World,
    channel: Channel,
    letters: Vec<Letter>,
    preimage: Preimage,
    timeout: Height,
    expiry: Height,
}

impl Bait {
    /// The relay fills the lock up to `hashes` with letters of its own, and shows none. The payee is awake.
    fn new(hashes: usize, publisher: Side) -> Self {
        Self::with((hashes, LARGE_PAYMENT), publisher, CLAIM_WINDOW)
    }

    fn with((hashes, each): (usize, Amount), publisher: Side, window: u16) -> Self {
        let mut world = World::new(Shape { phone_room: 2 * START, ..shape(1) });
        let expiry = hold(&mut world, FAR);
        let preimage = payment_secret(&world, PAYER, 0).preimage();
        let told = overhear(&mut world, (RELAY, PHONE));
        let forger = forger(&mut world, PAYEE);
        world.wake(PAYEE);
        intended(&mut world, &forger);
        let honest = told.take().into_iter().find_map(|it| match it {
            ToPhone::Letter(letter) => Some(*letter),
            _ => None,
        });
        let padding = (1..hashes).map(|it| write_letter(&world, PAYEE, it, each, expiry));
        let letters: Vec<_> = padding.chain(honest).collect();
        let timeout = world.margins().claim_timeout(expiry);
        let claims = vec![ClaimLock {
            hashes: letters.iter().map(|it| it.face.hash).collect(),
            amount: letters.iter().map(|it| it.face.amount).sum(),
            timeout,
            window,
            is_waivable: false,
        }];
        forger.state().spoil = |step| step.revocation = None;
        assert!(put_to_phone(&mut world, &forger, Changes { claims, ..Changes::default() }));
        bind_real_relay(&mut world);
        let channel = forger.state().channel.clone();
        if publisher == Side::Host {
            let commitment = Job::new(&channel).commitment(world.ledger());
            world.env.chain.ledger.force(commitment).unwrap();
        } else {
            // A phone publishes if its relay calls a channel open that it had called closing.
            assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Closing));
            world.run_for(200);
            world.sleep(PAYEE);
            world.wake(PAYEE);
        }
        wait(&mut world, |world| is_spent(world, &channel));
        world.sleep(PAYEE);
        world.remove_taps();
        world.rewrite((RELAY, PHONE), |all| {
            all.retain(|it| !matches!(it, ToPhone::Letter(_) | ToPhone::LockedLetter(..)));
        });
        world.wake(PAYEE);
        Self { world, channel, letters, preimage, timeout, expiry }
    }

    /// Tells whether the payee takes the letters up.
    fn hand_over_letters(&mut self, blocks_left: Height) -> bool {
        let (world, height) = (&mut self.world, self.timeout - blocks_left);
        world.run_to_height(height);
        for letter in &self.letters {
            let answer = ToPhone::LockedLetter(letter.face.hash, Some(letter.clone().into()));
            assert!(say(&mut world.env, RELAY, PHONE, &answer));
        }
        world.run_until(500, |world| shows(world, PAYEE, is_pending))
    }

    /// The relay learns all that is offered to the chain, and times the lock out. Tells whether the
    /// payee is paid.
    #[track_caller]
    fn ends_paid_or_else_refunded(self, case: &str) -> bool {
        let Self { mut world, channel, preimage, timeout, expiry, .. } = self;
        let padding = channel.state().claims[0].amount - AMOUNT;
        world.run_for(60_000);
        world.sleep(PAYEE);
        let blocks = timeout.saturating_sub(world.height());
        pass_blocks(&mut world, blocks);
        let mut offers = world.env.history.broadcasts.values();
        let is_shown = offers.any(|tx| shown_preimages(tx).any(|it| it == preimage));
        let (known, payers) = (is_shown.then_some(preimage), world.hosted_channel(PAYER));
        abscond(&mut world, &[channel.clone(), payers], known.as_slice());
        outwait(&mut world, expiry);
        let gained = cash_out(&mut world, PAYEE).saturating_sub(START + padding);
        let spent = START - cash_out(&mut world, PAYER);
        assert!(
            spent <= gained + 2 * SWEEPS,
            "{case}: the payer has spent {spent}, and the payee has got {gained}"
        );
        gained > 0
    }
}

#[test]
fn a_lock_is_opened_with_two_thirds_of_its_window_left_and_not_with_less() {
    for publisher in [Side::Host, Side::Guest] {
        for (blocks_left, is_paid) in [(TWO_THIRDS + 4, true), (TWO_THIRDS - 1, false)] {
            let mut bait = Bait::new(1, publisher);
            assert_eq!(bait.hand_over_letters(blocks_left), is_paid);
            assert_eq!(bait.ends_paid_or_else_refunded("in calm"), is_paid);
        }
    }
}

/// Towers would take its record until a few blocks before its timeout.
#[test]
fn a_lock_with_a_shorter_window_is_not_opened() {
    let mut bait = Bait::with((1, 0), Side::Host, CLAIM_WINDOW - 1);
    assert!(!bait.hand_over_letters(TWO_THIRDS + 400));
    assert!(!bait.ends_paid_or_else_refunded("a shorter window"));
}

/// The answer waits in a fade, or between two calls of `Phone::run_until`.
#[test]
fn a_claim_is_not_timed_by_an_old_answer_from_the_chain() {
    for blocks in [3, 20, TWO_THIRDS - 2] {
        let mut bait = Bait::new(1, Side::Host);
        assert!(bait.hand_over_letters(TWO_THIRDS + 2));
        bait.world.set_paused(PHONE, true);
        bait.world.run_to_height(bait.world.height() + blocks);
        bait.world.set_paused(PHONE, false);
        bait.ends_paid_or_else_refunded(&format!("after {blocks} blocks"));
    }
}

#[test]
fn a_lock_that_is_padded_with_small_payments_is_not_opened() {
    let mut bait = Bait::with((MAX_RIDERS + 2, LARGE_PAYMENT - 1), Side::Host, CLAIM_WINDOW);
    assert!(!bait.hand_over_letters(TWO_THIRDS + 300));
    assert!(!bait.ends_paid_or_else_refunded("small payments"));
}

#[test]
fn a_padded_lock_is_paid_over_a_narrow_link_or_stays_shut() {
    for (blocks_left, is_paid) in [(TWO_THIRDS + 300, true), (TWO_THIRDS + 2, false)] {
        let mut bait = Bait::new(MAX_CLAIM_HASHES, Side::Host);
        assert!(bait.hand_over_letters(blocks_left));
        bait.world.env.shape.phone_kbit_s = Some(8);
        assert_eq!(bait.ends_paid_or_else_refunded("at 8 kbit/s"), is_paid);
    }
}

/// The second stage's fee is fixed, and the phone has no coin to add.
#[test]
fn a_padded_lock_is_paid_when_its_second_stage_cannot_pay_the_going_rate() {
    let mut bait = Bait::new(MAX_CLAIM_HASHES, Side::Guest);
    bait.world.env.chain.ledger.set_block_txs(8);
    assert!(bait.hand_over_letters(TWO_THIRDS + 4));
    bait.world.flood(TWO_THIRDS + 6, 3.0);
    assert!(bait.ends_paid_or_else_refunded("at three times the usual rate"));
}

#[test]
fn a_payee_that_reaches_no_towers_keeps_its_preimage_and_its_payer_is_refunded() {
    let mut bait = Bait::new(1, Side::Host);
    bait.world.partition(&[&[PHONE], &TOWERS]);
    assert!(bait.hand_over_letters(TWO_THIRDS + 300));
    assert!(!bait.ends_paid_or_else_refunded("no towers"));
}

#[test]
fn a_payee_is_paid_after_a_close_though_one_tower_is_down() {
    let mut bait = Bait::new(1, Side::Host);
    bait.world.kill(TOWERS[1], Death::Crash);
    assert!(bait.hand_over_letters(TWO_THIRDS + 300));
    assert!(bait.ends_paid_or_else_refunded("two towers"));
}

/// Gives the relay's channel once the payee has revealed for `locks` of so many hashes. The first has
/// the honest payment, and the others are the relay's own.
fn draw_padded(world: &mut World, locks: &[usize], each: Amount) -> Option<Channel> {
    let expiry = hold(world, FAR);
    let forger = forger(world, PAYEE);
    world.wake(PAYEE);
    let mut changes = intended(world, &forger);
    let empty = ClaimLock { hashes: Vec::new(), amount: 0, ..changes.claims[0] };
    changes.claims.resize(locks.len(), empty);
    for (at, (lock, &hashes)) in changes.claims.iter_mut().zip(locks).enumerate() {
        for number in lock.hashes.len()..hashes {
            let letter = write_letter(world, PAYEE, at * MAX_CLAIM_HASHES + number, each, expiry);
            lock.hashes.push(letter.face.hash);
            lock.amount += each;
            assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Letter(letter.into())));
        }
    }
    let has_revealed = put_to_phone(world, &forger, changes)
        && world.run_until(3000, |world| shows(world, PAYEE, is_pending));
    has_revealed.then(|| forger.state().channel.clone())
}

/// The budget would pay for the honest payment's claim in this flood. The towers stop once they have
/// the record.
fn claim_padded_in_a_flood(hashes: usize, each: Amount) {
    let mut world = World::new(Shape { block_txs: 8, ..shape(1) });
    let channel = draw_padded(&mut world, &[hashes], each).expect("it reveals");
    world.run_for(5000);
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    world.env.chain.ledger.force(Job::new(&channel).commitment(world.ledger())).unwrap();
    let blocks = channel.state().claims[0].timeout - world.height();
    world.flood(blocks, 45.0);
    pass_blocks(&mut world, blocks + 15);
    let coins = world.ledger().coins(&channel.terms().keys.guest);
    let gained = coins.iter().map(|it| it.amount).sum::<u64>() - START;
    assert!(gained > 0, "it has not claimed");
    assert!(gained >= AMOUNT, "it has paid for the padding, and kept {gained} of {AMOUNT}");
}

#[test]
fn control_a_flood_that_the_budget_meets_costs_a_payee_nothing() {
    claim_padded_in_a_flood(1, 0);
}

#[test]
fn a_payee_does_not_pay_for_its_relays_padding_in_a_flood() {
    assert!(draw_padded(&mut world(), &[44], LARGE_PAYMENT - 1).is_none());
    claim_padded_in_a_flood(44, LARGE_PAYMENT);
}

#[test]
#[should_panic(expected = "it has paid for the padding")]
fn a_payee_does_not_pay_for_the_few_small_payments_that_ride_with_a_large_one() {
    claim_padded_in_a_flood(1 + MAX_RIDERS, 1);
}

/// The relay's quota is full at every tower, and it swallows the upload.
#[test]
fn the_largest_batch_is_paid_after_a_close_though_every_quota_is_full() {
    let mut world = world();
    world.env.shape.tower_quotas = Quotas { relay_bytes: 6000, ..Quotas::UNLIMITED };
    crate::quotas::withhold_grants(&mut world);
    for tower in TOWERS {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Kept);
    }
    world.run_for(3000);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    let channel = draw_padded(&mut world, &[1, MAX_CLAIM_HASHES, MAX_CLAIM_HASHES], 1).unwrap();
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    world.run_for(30_000);
    assert!(public_claim(&world, preimage).is_none());
    world.env.chain.ledger.force(Job::new(&channel).commitment(world.ledger())).unwrap();
    wait(&mut world, |world| on_chain(world, &channel, Side::Guest) == START + AMOUNT + 1000);
}
