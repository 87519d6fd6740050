//! The quick set of random runs, and that the simulator itself can be trusted.

use std::ops::Range;

use tallyfern_sim::rogue::{self, Role};
use tallyfern_sim::{Action, Party, Shape, World, random};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::Margins;

fn pass(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        assert_eq!(random::run(seed, false).findings, [], "seed {seed}");
    }
}

#[test]
fn even_seeds_keep_every_promise() {
    pass((0..60).step_by(2));
}

#[test]
fn odd_seeds_keep_every_promise() {
    pass((1..60).step_by(2));
}

#[test]
fn seeds_with_notes_keep_every_promise_under_faults_and_cheats() {
    const FIRST: u64 = 500_000_000_000;
    pass(FIRST..FIRST + 12);
    for role in [Role::Relay, Role::Phone, Role::Peer] {
        assert_eq!(rogue::run(role, FIRST, false).findings, [], "{role:?}");
    }
}

#[test]
fn seeds_with_groups_of_four_pass() {
    const FIRST: u64 = 1_000_000_000;
    pass(FIRST..FIRST + 20);
    for role in [Role::Relay, Role::Phone, Role::Peer] {
        assert_eq!(rogue::run(role, FIRST, false).findings, [], "{role:?}");
    }
}

#[test]
fn seeds_with_long_margins_keep_every_promise() {
    for seed in 0..20 {
        assert_eq!(random::run_with(Margins::LONG, seed, false).findings, [], "seed {seed}");
    }
}

/// The relay has just published the channel that it would turn into one of an older kind.
#[test]
fn a_cheat_ages_no_channel_that_it_has_published() {
    assert_eq!(rogue::run(Role::Relay, 242_000_321, false).findings, []);
}

/// The relay drops the pages of a repayment, and tells the restored payee that it was delivered.
#[test]
fn a_restored_payee_does_not_receive_what_the_lost_one_has_repaid() {
    assert_eq!(rogue::run(Role::Relay, 3040, false).findings, []);
}

#[test]
fn a_seed_replays_exactly_on_any_thread_and_with_a_trace() {
    let reports = [0, 1, 2, 3].map(|seed| random::run(seed, false));
    for (report, seed) in reports.iter().zip(0..) {
        let again = std::thread::spawn(move || random::run(seed, seed == 0));
        assert_eq!(again.join().unwrap(), *report);
    }
    assert!(reports.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

/// A relay tells of a violation only in its log, so this fails if the words change.
#[test]
fn junk_between_any_two_honest_parties_is_noticed() {
    let (phone, relay, peer) = (Party::Phone(0), Party::Replica(0, 0), Party::Replica(1, 0));
    for link in [(phone, relay), (relay, phone), (relay, peer), (relay, Party::Tower(0))] {
        let mut world = World::new(Shape::default());
        let mut junk = Some(vec![0xff; 9]);
        world.tap(move |frame, _| {
            let is_chosen = (frame.from, frame.to) == link && !frame.is_hello;
            if let Some(junk) = junk.take_if(|_| is_chosen) {
                frame.bytes = junk;
            }
            Action::Pass
        });
        world.pay(0, 1, 1000, Expiry::After(100)).unwrap();
        world.drain();
        let checks: Vec<_> = world.check().iter().map(|finding| finding.check).collect();
        assert_eq!(checks, ["violation"], "{link:?}");
    }
}

const SLOW_SEEDS: Range<u64> = 1_000_000_000_000..1_000_000_000_010;

/// The next two hold what is true meanwhile.
#[test]
#[should_panic(expected = "has waited for 30 s")]
fn seeds_with_slow_links_keep_every_promise() {
    pass(SLOW_SEEDS.start..SLOW_SEEDS.start + 100);
}

#[test]
fn seeds_with_slow_links_keep_every_promise_but_the_30_seconds() {
    for seed in SLOW_SEEDS {
        let mut findings = random::run(seed, false).findings;
        findings.retain(|it| !["promise 3", "promise 3 end to end"].contains(&it.check));
        assert_eq!(findings, [], "seed {seed}");
    }
}

#[test]
fn seeds_with_slow_links_and_no_splice_pay_within_30_seconds_of_saving() {
    for seed in SLOW_SEEDS.chain(2_000_000_000_000..2_000_000_000_010) {
        let mut findings = random::run_roomy(seed, false).findings;
        // A payer has 30 s to be saved, and its payee 30 s from then.
        findings.retain(|it| it.check != "promise 3 end to end" || it.detail.contains("not saved"));
        assert_eq!(findings, [], "seed {seed}");
    }
}

#[test]
fn phones_that_sign_whatever_they_like_rob_no_relay() {
    for seed in 0..4 {
        assert_eq!(rogue::run(Role::Phone, seed, false).findings, [], "seed {seed}");
    }
}

#[test]
fn a_peer_that_signs_whatever_it_likes_robs_no_relay() {
    for seed in 0..4 {
        assert_eq!(rogue::run(Role::Peer, seed, false).findings, [], "seed {seed}");
    }
}

#[test]
fn a_relay_that_signs_whatever_it_likes_robs_no_phone() {
    for seed in 0..6 {
        assert_eq!(rogue::run(Role::Relay, seed, false).findings, [], "seed {seed}");
    }
}
