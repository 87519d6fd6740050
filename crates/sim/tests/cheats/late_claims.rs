//! A relay chooses when a phone opens a published lock, and how large the claim is (R4).

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Party, World};
use tallyfern_wire::channel::{Changes, ClaimLock, Side};
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Height, Preimage};

use crate::scene::*;
use crate::tools::*;

const PHONE: Party = Party::Phone(PAYEE);
/// A claim has each hash in its script, and each preimage in its witness.
const CLAIM_BYTES_PER_HASH: usize = 70;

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
        let mut world = world();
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
        let padding = (1..hashes).map(|it| write_letter(&world, PAYEE, it, 1, expiry));
        let letters: Vec<_> = padding.chain(honest).collect();
        let timeout = world.height() + 20;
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
        wait(world, |world| world.height() == height);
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
        _ = world.run_until(40_000, |world| {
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
#[should_panic(expected = "and the claim's bytes and the tip were Some")]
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
#[should_panic(expected = "and the claim's bytes and the tip were Some")]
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
fn a_small_lock_is_opened_and_claimed_with_three_blocks_left() {
    for publisher in [Side::Host, Side::Guest] {
        let mut bait = Bait::new(1, publisher);
        assert!(bait.hand_over_letters(SETTLE_BLOCKS));
        bait.assert_not_robbed("in time");
    }
}
