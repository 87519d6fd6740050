//! A relay chooses when a phone opens a published lock, and how large the claim is (R4).

use std::ops::Range;

use tallyfern_channel::Channel;
use tallyfern_channel::rescue::sending_blocks;
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wire::channel::{Changes, ClaimLock, Side};
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::places::SHORT_WINDOW_BLOCKS;
use tallyfern_wire::{Height, Preimage};

use crate::scene::*;
use crate::tools::*;

const PHONE: Party = Party::Phone(PAYEE);
/// A claim has each hash in its script, and each preimage in its witness.
const CLAIM_BYTES_PER_HASH: usize = 70;
/// The chain's share, and a fade of 20 s.
const MARGIN: Height = SETTLE_BLOCKS + 10;
/// Half the window that the honest payment would get alone is a little longer than a fade.
const ENOUGH: Height = MARGIN + 4;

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
    /// The relay fills the lock up to `hashes` with letters of 1, and shows none. The payee is awake.
    fn new(hashes: usize, publisher: Side) -> Self {
        Self::timing_out(hashes, publisher, 20)
    }

    fn timing_out(hashes: usize, publisher: Side, after: Height) -> Self {
        Self::of_payment(FAR, hashes, publisher, after)
    }

    fn of_payment(lifetime: Height, hashes: usize, publisher: Side, after: Height) -> Self {
        let mut world = world();
        let expiry = hold(&mut world, lifetime);
        let preimage = payment_secret(&world, PAYER, 0).preimage();
        let told = overhear(&mut world, (RELAY, PHONE));
        let forger = forger(&mut world, PAYEE);
        world.wake(PAYEE);
        intended(&mut world, &forger);
        let honest = told.take().into_iter().find_map(|it| match it {
            ToPhone::Letter(letter) => Some(*letter),
            _ => None,
        });
        let padding = (1..hashes).map(|it| write_letter(&world, PAYEE, it, 1, expiry));
        let letters: Vec<_> = padding.chain(honest).collect();
        let timeout = world.height() + after;
        let claims = vec![ClaimLock {
            hashes: letters.iter().map(|it| it.face.hash).collect(),
            amount: letters.iter().map(|it| it.face.amount).sum(),
            timeout,
            window: 5,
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
        assert!(world.run_until(300_000, |world| world.height() == height));
        for letter in &self.letters {
            let answer = ToPhone::LockedLetter(letter.face.hash, Some(letter.clone().into()));
            assert!(say(&mut world.env, RELAY, PHONE, &answer));
        }
        world.run_until(500, |world| shows(world, PAYEE, is_pending))
    }

    /// The relay knows only what the mempool shows it, and then times the lock out.
    #[track_caller]
    fn assert_not_robbed(self, case: &str) {
        let Self { mut world, channel, preimage, timeout, expiry, .. } = self;
        _ = world.run_until(200_000, |world| {
            world.height() >= timeout && public_claim(world, preimage).is_some()
        });
        let claim = public_claim(&world, preimage).map(|tx| (tx.total_size(), world.height()));
        let known: Vec<_> = claim.map(|_| preimage).into_iter().collect();
        let payers = world.hosted_channel(PAYER);
        abscond(&mut world, &[channel.clone(), payers], &known);
        world.run_for(10_000);
        world.delay(PHONE, Party::Chain, 0);
        outwait(&mut world, expiry);
        world.sleep(PAYEE);
        let gained = on_chain(&world, &channel, Side::Guest).saturating_sub(START);
        let spent = START - cash_out(&mut world, PAYER);
        assert!(
            spent <= gained + 2 * SWEEPS,
            "{case}: the payer has spent {spent}, and the payee has got {gained}. The lock timed \
             out at {timeout}, and the claim's bytes and the tip were {claim:?}"
        );
    }
}

/// The simulator's chain calls take no bandwidth, so the claim's is added by hand.
#[test]
fn a_padded_lock_is_not_opened_when_its_claim_cannot_be_sent_in_time() {
    const KBIT_S: usize = 32;
    let mut bait = Bait::new(MAX_CLAIM_HASHES, Side::Host);
    if bait.hand_over_letters(SETTLE_BLOCKS) {
        // A question is on its way, and the next one carries the claim.
        let sending_ms = MAX_CLAIM_HASHES * CLAIM_BYTES_PER_HASH * 8 / KBIT_S;
        bait.world.delay(PHONE, Party::Chain, sending_ms as u64);
    }
    bait.assert_not_robbed("at 32 kbit/s");
}

/// The answer waits in a fade, or between two calls of `Phone::run_until`.
#[test]
fn a_claim_is_not_timed_by_an_old_answer_from_the_chain() {
    let mut bait = Bait::new(1, Side::Host);
    if bait.hand_over_letters(SETTLE_BLOCKS) {
        bait.world.set_paused(PHONE, true);
        bait.world.run_for(7000);
        bait.world.set_paused(PHONE, false);
    }
    bait.assert_not_robbed("after 7 s");
}

/// The second stage's fee is fixed, and the phone has no coin to add. No tower has its record.
#[test]
fn a_padded_lock_is_not_opened_when_its_second_stage_cannot_pay_the_going_rate() {
    let mut bait = Bait::new(MAX_CLAIM_HASHES, Side::Guest);
    let height = bait.timeout - 2 * SETTLE_BLOCKS;
    wait(&mut bait.world, |world| world.height() == height);
    bait.world.flood(2 * SETTLE_BLOCKS, 2.0);
    bait.hand_over_letters(SETTLE_BLOCKS + 1);
    bait.assert_not_robbed("at twice the usual rate");
}

/// The same steps, with nothing in the claim's way.
#[test]
fn a_small_lock_is_opened_and_claimed_with_time_for_a_fade() {
    for publisher in [Side::Host, Side::Guest] {
        let mut bait = Bait::timing_out(1, publisher, 40);
        assert!(bait.hand_over_letters(ENOUGH));
        let preimage = bait.preimage;
        assert!(bait.world.run_until(3000, |world| public_claim(world, preimage).is_some()));
        bait.assert_not_robbed("in time");
    }
}

/// The claim leaves in time, and is 18 s on its way.
#[test]
fn a_claim_outlasts_a_fade_after_it_is_sent_or_is_not_made() {
    for blocks_left in [SETTLE_BLOCKS, 8, MARGIN, ENOUGH] {
        let mut bait = Bait::timing_out(1, Side::Host, 40);
        if bait.hand_over_letters(blocks_left) {
            bait.world.delay(PHONE, Party::Chain, 18_000);
        }
        bait.assert_not_robbed(&format!("with {blocks_left} blocks left"));
    }
}

#[test]
fn a_lock_is_not_claimed_with_under_half_of_its_payments_own_window() {
    let mut bait = Bait::timing_out(1, Side::Host, 40);
    assert!(!bait.hand_over_letters(MARGIN + 1), "it is pending, and can only lapse");
    let preimage = bait.preimage;
    assert!(!bait.world.run_until(10_000, |world| public_claim(world, preimage).is_some()));
}

/// Half its own window is only two blocks.
#[test]
fn a_short_payments_lock_is_claimed_only_with_time_for_a_fade() {
    let is_claimed = |blocks_left| {
        let mut bait = Bait::of_payment(60, 1, Side::Host, 40);
        bait.hand_over_letters(blocks_left);
        bait.world.run_until(3000, |world| public_claim(world, bait.preimage).is_some())
    };
    assert_eq!([MARGIN - 1, MARGIN + 1].map(is_claimed), [false, true]);
}

/// A flood begins once the chain has the claim. The payee would not have begun at that rate.
fn assert_raised(blocks_left: Height, hears_answer: bool) {
    let mut bait = Bait::timing_out(1, Side::Host, 40);
    assert!(bait.hand_over_letters(blocks_left));
    let Bait { mut world, preimage, timeout, .. } = bait;
    world.env.chain.is_mining = false;
    wait(&mut world, |world| public_claim(world, preimage).is_some());
    if hears_answer {
        world.run_for(500);
    } else {
        world.sleep(PAYEE);
    }
    world.flood(2 * blocks_left, 100.0);
    if !hears_answer {
        world.mine(5);
        world.wake(PAYEE);
    }
    let blocks = timeout - world.height();
    pass_blocks(&mut world, blocks);
    let claim = public_claim(&world, preimage).expect("it is not forgotten");
    assert!(world.ledger().height_of(claim.compute_txid()).is_some(), "it was never raised");
}

#[test]
fn a_claim_that_is_out_is_raised_whatever_it_costs() {
    assert_raised(ENOUGH, true);
}

#[test]
fn a_claim_whose_answer_was_lost_is_raised_while_it_has_time_for_a_fade() {
    assert_raised(ENOUGH + 10, false);
}

/// The payee cannot tell it from a claim that never left, so it sends only a child.
#[test]
fn a_claim_whose_answer_was_lost_is_raised_however_late() {
    assert_raised(ENOUGH, false);
}

/// The lock is opened with time for a fade, and the answer that would time its claim waits longer.
#[test]
fn an_old_answer_does_not_use_up_the_time_for_a_fade() {
    let mut bait = Bait::timing_out(1, Side::Host, 40);
    assert!(bait.hand_over_letters(ENOUGH));
    bait.world.set_paused(PHONE, true);
    bait.world.run_for(40_000);
    bait.world.set_paused(PHONE, false);
    bait.assert_not_robbed("after 40 s");
}

/// There is time for a fade, and not for 7 s of sending besides. Or there is, and the budget does
/// not cover the deadline fee.
#[test]
fn a_padded_lock_is_not_opened_for_its_bytes_or_its_fee() {
    for (hashes, blocks_left) in [(100, MARGIN + 1), (200, MARGIN + 12)] {
        let mut bait = Bait::timing_out(hashes, Side::Host, 60);
        assert!(!bait.hand_over_letters(blocks_left), "{hashes} hashes");
    }
    assert!(Bait::timing_out(100, Side::Host, 60).hand_over_letters(MARGIN + 5));
}

/// Fills the lock, which is `at` that place in its state, with the relay's own payments.
fn pad(world: &mut World, lock: &mut ClaimLock, at: usize, hashes: usize, expiry: Height) {
    for number in lock.hashes.len()..hashes {
        let letter = write_letter(world, PAYEE, at * MAX_CLAIM_HASHES + number, 1, expiry);
        lock.hashes.push(letter.face.hash);
        lock.amount += 1;
        assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Letter(letter.into())));
    }
}

/// Gives the relay's channel if the payee reveals for `locks` of so many hashes, which time out
/// `after` so many blocks, with at least that `window`. The first has the honest payment.
fn draw_padded(world: &mut World, locks: &[usize], after: Height, window: u16) -> Option<Channel> {
    let expiry = hold(world, after + 15);
    let forger = forger(world, PAYEE);
    world.wake(PAYEE);
    let mut changes = intended(world, &forger);
    changes.claims[0].window = changes.claims[0].window.max(window);
    let empty = ClaimLock { hashes: Vec::new(), amount: 0, ..changes.claims[0] };
    changes.claims.resize(locks.len(), empty);
    for (at, (lock, &hashes)) in changes.claims.iter_mut().zip(locks).enumerate() {
        pad(world, lock, at, hashes, expiry);
    }
    assert!(put_to_phone(world, &forger, changes));
    let has_revealed = world.run_until(3000, |world| shows(world, PAYEE, is_pending));
    has_revealed.then(|| forger.state().channel.clone())
}

/// The budget would pay for the honest payment's claim in this flood.
fn claim_padded_in_a_flood(hashes: usize) {
    let tower_quotas = Quotas { relay_bytes: 0, ..Quotas::UNLIMITED };
    let mut world = World::new(Shape { block_txs: 8, tower_quotas, ..shape(1) });
    let channel = draw_padded(&mut world, &[hashes], 30, 0).expect("it reveals");
    world.env.chain.ledger.force(Job::new(&channel).commitment(world.ledger())).unwrap();
    world.flood(30, 45.0);
    world.run_to_height(world.height() + 45);
    let coins = world.ledger().coins(&channel.terms().keys.guest);
    let gained = coins.iter().map(|it| it.amount).sum::<u64>() - START;
    assert!(gained > 0, "it has not claimed");
    assert!(gained >= AMOUNT, "it has paid for the padding, and kept {gained} of {AMOUNT}");
}

#[test]
fn control_a_flood_that_the_budget_meets_costs_a_payee_nothing() {
    claim_padded_in_a_flood(1);
}

/// Seed 97200011.
#[test]
#[should_panic(expected = "it has paid for the padding, and kept 142347 of")]
fn a_payee_does_not_pay_for_its_relays_padding_in_a_flood() {
    claim_padded_in_a_flood(44);
}

fn reveals_padded(hashes: usize, after: Height) -> bool {
    draw_padded(&mut world(), &[hashes], after, 0).is_some()
}

/// R19. Towers may refuse its record, and one of them read it.
#[test]
fn a_payee_reveals_no_batch_that_it_could_not_claim_alone() {
    assert!(reveals_padded(100, 18));
    assert!(!reveals_padded(145, 16), "its bytes");
    assert!(reveals_padded(150, 36));
    assert!(!reveals_padded(200, 36), "its fee");
    assert!(reveals_padded(MAX_CLAIM_HASHES, 100));
}

/// R19. The relay's quota is full, and one tower reads the record for it. It swallows the upload, so
/// the payee learns of the refusal late. The payee stays awake. Gives the timeouts that rob it.
fn robberies(penalty_window: u16, locks: &[usize], timeouts: Range<Height>) -> Vec<Height> {
    let mut reveals = 0;
    let is_robbed = |&after: &Height| {
        let tower_quotas = Quotas { relay_bytes: 6000, ..Quotas::UNLIMITED };
        let mut world = World::new(Shape { tower_quotas, penalty_window, towers: 6, ..shape(1) });
        world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
        let Some(channel) = draw_padded(&mut world, locks, after, SHORT_WINDOW_BLOCKS) else {
            return false;
        };
        reveals += 1;
        world.run_to_height(channel.state().claims[0].timeout + 40);
        public_claim(&world, payment_secret(&world, PAYER, 0).preimage()).is_none()
    };
    let robberies = timeouts.clone().filter(is_robbed).collect();
    assert!((1..timeouts.len()).contains(&reveals), "they span the first that is revealed for");
    robberies
}

#[test]
fn a_payee_that_stays_awake_claims_the_largest_batch_that_it_would_reveal() {
    assert_eq!(robberies(1800, &[150; 4], 38..50), [0; 0]);
}

#[test]
fn a_payee_that_stays_awake_claims_the_dearest_lock_that_it_would_reveal() {
    assert_eq!(robberies(128, &[MAX_CLAIM_HASHES], 132..144), [0; 0]);
}

/// As in `robberies`, for one payment on a slow link. Gives the wakes near the cutoff that rob it.
fn slow_robberies(phone_rtt_ms: u64) -> Vec<u64> {
    let mut reveals = 0;
    let is_robbed = |&delay_ms: &u64| {
        let tower_quotas = Quotas { relay_bytes: 0, ..Quotas::UNLIMITED };
        let mut world = World::new(Shape { tower_quotas, towers: 6, ..shape(1) });
        let expiry = hold(&mut world, 60);
        world.run_to_height(world.cutoff(expiry) - 11);
        world.run_for(delay_ms);
        world.env.shape.phone_rtt_ms = phone_rtt_ms;
        world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
        world.wake(PAYEE);
        world.run_to_height(expiry);
        let has_revealed = shows(&world, PAYEE, is_pending);
        reveals += usize::from(has_revealed);
        has_revealed
            && !shows(&world, PAYEE, is_received)
            && public_claim(&world, payment_secret(&world, PAYER, 0).preimage()).is_none()
    };
    let robberies = (0..24_000).step_by(500).filter(is_robbed).collect();
    assert!(reveals > 0);
    robberies
}

#[test]
fn control_a_payee_at_2_seconds_that_stays_awake_claims_what_it_revealed_at_the_cutoff() {
    assert_eq!(slow_robberies(2000), [0; 0]);
}

/// It would see its commitment too late for a window of 5 blocks.
#[test]
fn a_payee_at_3_seconds_that_stays_awake_claims_what_it_revealed_at_the_cutoff() {
    assert_eq!(slow_robberies(3000), [0; 0], "it is robbed");
}

/// How the payee's next connection is made.
#[derive(Clone, Copy)]
enum Link {
    Tcp(u64),
    Datagram(u64),
    /// And the relay, which knows when a ping is due, sends its pong as the ping leaves.
    EarlyPongs(u64),
}

impl Link {
    fn rtt_ms(self) -> u64 {
        let (Self::Tcp(ms) | Self::Datagram(ms) | Self::EarlyPongs(ms)) = self;
        ms
    }

    fn dial_ms(self) -> u64 {
        if matches!(self, Self::Tcp(_)) { 2 * self.rtt_ms() } else { self.rtt_ms() }
    }

    /// The simulator's dials take two round trips, so a datagram's are halved until the phone speaks.
    fn set_up(self, world: &mut World) {
        world.env.shape.phone_rtt_ms = self.dial_ms() / 2;
        world.tap(move |frame, env| {
            if (frame.from, frame.to) != (PHONE, RELAY) || frame.is_hello {
                return Action::Pass;
            }
            env.shape.phone_rtt_ms = self.rtt_ms();
            if matches!((self, &frame.messages()[..]), (Self::EarlyPongs(_), [ToRelay::Ping])) {
                say(env, RELAY, PHONE, &ToPhone::Pong);
                return Action::Drop;
            }
            Action::Pass
        });
    }
}

/// The relay holds its lock back until `left_ms` before the timeout, and no tower takes the record.
/// It may publish some blocks after the reveal. `None` unless the payee reveals.
fn claims_held_back_lock(
    link: Link,
    (hashes, earlier): (usize, Height),
    left_ms: u64,
    publishes: Option<Height>,
) -> Option<bool> {
    let tower_quotas = Quotas { relay_bytes: 0, ..Quotas::UNLIMITED };
    let mut world = World::new(Shape { tower_quotas, towers: 6, ..shape(1) });
    let expiry = hold(&mut world, 60);
    let timeout = world.margins().claim_timeout(expiry);
    // The lock is made just late enough for the shortest window, or so many blocks earlier.
    let blocks = 30 + earlier;
    world.run_to_height(timeout - blocks);
    let timeout_ms = world.now_ms() + u64::from(blocks) * 2000;
    world.run_for(14_000 - link.dial_ms());
    link.set_up(&mut world);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let mut changes = intended(&mut world, &forger);
    pad(&mut world, &mut changes.claims[0], 0, hashes, expiry);
    world.run_for((timeout_ms - left_ms).saturating_sub(world.now_ms()));
    forger.propose(&mut world.env, changes);
    if !world.run_until(3 * link.rtt_ms() + 1000, |world| shows(world, PAYEE, is_pending)) {
        return None;
    }
    if let Some(blocks) = publishes {
        world.run_to_height(world.height() + blocks);
        let channel = forger.state().channel.clone();
        if !is_spent(&world, &channel) {
            let commitment = Job::new(&channel).commitment(world.ledger());
            world.env.chain.ledger.force(commitment).unwrap();
        }
    }
    world.run_to_height(timeout + 15);
    Some(public_claim(&world, payment_secret(&world, PAYER, 0).preimage()).is_some())
}

/// Tries the last moments at which the payee reveals, whoever then publishes.
fn assert_held_back_lock_is_claimed(link: Link) {
    assert_padded_lock_is_claimed(link, 1);
}

fn assert_padded_lock_is_claimed(link: Link, hashes: usize) {
    let lock = (hashes, sending_blocks(hashes));
    let is_revealed = |&left_ms: &u64| claims_held_back_lock(link, lock, left_ms, None).is_some();
    let earliest_ms = 46_000 + 2000 * u64::from(sending_blocks(hashes));
    let last_ms = (14_000..earliest_ms).step_by(700).find(is_revealed).expect("it never reveals");
    for left_ms in (last_ms..).step_by(700).take(4) {
        for publishes in [None, Some(0), Some(3), Some(4), Some(7), Some(8)] {
            let claims = claims_held_back_lock(link, lock, left_ms, publishes);
            assert_ne!(claims, Some(false), "it is robbed: {left_ms} ms, {publishes:?}");
        }
    }
}

#[test]
fn a_lock_that_is_held_back_is_claimed_or_not_revealed_on_a_fast_link() {
    [300, 1400].map(Link::Tcp).into_iter().for_each(assert_held_back_lock_is_claimed);
}

#[test]
fn a_lock_that_is_held_back_is_claimed_or_not_revealed_at_2_seconds() {
    assert_held_back_lock_is_claimed(Link::Tcp(2000));
}

#[test]
fn a_lock_that_is_held_back_is_claimed_or_not_revealed_at_3_seconds() {
    assert_held_back_lock_is_claimed(Link::Tcp(3000));
}

#[test]
fn control_a_lock_that_is_held_back_is_claimed_or_not_revealed_after_a_dial_by_datagram() {
    [2000, 3000].map(Link::Datagram).into_iter().for_each(assert_held_back_lock_is_claimed);
}

#[test]
fn early_pongs_do_not_rob_a_payee_at_3_seconds() {
    assert_held_back_lock_is_claimed(Link::EarlyPongs(3000));
}

#[test]
fn early_pongs_do_not_rob_a_payee_at_2_seconds() {
    assert_held_back_lock_is_claimed(Link::EarlyPongs(2000));
}

/// It is not enough to judge one payment by the whole dial: the blocks for a batch hide the difference.
#[test]
fn early_pongs_do_not_rob_a_payee_of_a_padded_lock() {
    assert_padded_lock_is_claimed(Link::EarlyPongs(3000), 108);
}

/// This lock has no blocks to spare for its padding, so the payee may well never reveal.
#[test]
fn early_pongs_do_not_rob_a_payee_of_a_padded_lock_that_is_made_late() {
    for left_ms in (36_000..46_000).step_by(1400) {
        let claims = claims_held_back_lock(Link::EarlyPongs(3000), (108, 0), left_ms, None);
        assert_ne!(claims, Some(false), "it is robbed: {left_ms} ms");
    }
}
