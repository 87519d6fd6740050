//! What leaves a relay ahead of its commit, and what must not.

use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wire::Height;
use tallyfern_wire::channel::Side;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

const SITES_MS: u64 = 20;
const RTT_MS: u64 = 300;

/// A payment is held, and its payee has just woken.
struct Claim {
    world: World,
    expiry: Height,
    leader: Party,
    up: Heard<ToRelay>,
    down: Heard<ToPhone>,
    to_payers: Heard<ToPeer>,
    from_payers: Heard<ToPeer>,
}

impl Claim {
    fn new() -> Self {
        let far = Shape { replicas: 3, server_rtt_ms: SITES_MS, phone_rtt_ms: RTT_MS, ..shape() };
        let mut world = new_world(far);
        let expiry = hold(&mut world, PAYER, PAYEE, LONG);
        let [payers, leader] = [0, 1].map(|relay| world.leader(relay).unwrap());
        let up = Heard::between(&mut world, (Party::Phone(PAYEE), leader));
        let down = Heard::between(&mut world, (leader, Party::Phone(PAYEE)));
        let to_payers = Heard::between(&mut world, (leader, payers));
        let from_payers = Heard::between(&mut world, (payers, leader));
        world.wake(PAYEE);
        Self { world, expiry, leader, up, down, to_payers, from_payers }
    }

    /// The payee's leader can commit nothing from `after_ms` after its phone has said this.
    fn cut_leader_off(&mut self, said: fn(&ToRelay) -> bool, after_ms: u64) {
        wait(&mut self.world, |_| self.up.count(said) > 0);
        self.world.run_for(after_ms);
        let replicas = (0..3).map(|it| Party::Replica(1, it));
        let followers = Vec::from_iter(replicas.filter(|&it| it != self.leader));
        self.world.partition(&[&[self.leader], &followers]);
    }

    fn replace_leader(&mut self) {
        self.world.kill(self.leader, Death::PowerCut);
        self.world.heal();
        self.world.run_for(3000);
        self.world.start(self.leader, Disk::Empty);
        self.world.run_for(3000);
    }

    fn finish_paid_once(mut self) {
        finish_with_no_close(&mut self.world);
        let events = self.world.env.history.events.iter();
        let is_first = |it: &&Event| matches!(it, Event::Received { amount: AMOUNT, .. });
        assert_eq!(events.map(|it| &it.what).filter(is_first).count(), 1);
    }
}

fn is_release(message: &ToRelay) -> bool {
    matches!(message, ToRelay::Release(_))
}

fn is_verdict(message: &ToPhone) -> bool {
    matches!(message, ToPhone::Verdict(..))
}

#[test]
fn a_release_waits_for_no_commit_and_a_deposed_leaders_gets_no_claim_signed() {
    let mut claim = Claim::new();
    claim.cut_leader_off(is_release, 0);
    claim.world.run_for(RTT_MS);
    assert_eq!(claim.to_payers.count(|it| matches!(it, ToPeer::Release(_))), 1);
    assert_eq!(
        claim.to_payers.count(|it| matches!(it, ToPeer::Step(..) | ToPeer::Unclaimed(_))),
        0
    );
    assert_eq!(claim.down.count(|it| matches!(it, ToPhone::Step(_))), 0);
    claim.replace_leader();
    claim.finish_paid_once();
}

#[test]
fn a_preimage_waits_for_its_commit() {
    let mut claim = Claim::new();
    claim.cut_leader_off(is_reveal, 0);
    claim.world.run_for(2 * RTT_MS);
    assert_eq!(claim.to_payers.count(|it| matches!(it, ToPeer::Claimed(_))), 0);
    assert_eq!(claim.down.count(is_verdict), 0);
    claim.replace_leader();
    claim.finish_paid_once();
}

#[test]
fn towers_answers_wait_for_no_commit_of_their_own() {
    let far = Shape { replicas: 3, server_rtt_ms: SITES_MS, phone_rtt_ms: RTT_MS, ..shape() };
    let mut world = new_world(far);
    let (payer, leader) = (Party::Phone(PAYER), world.leader(0).unwrap());
    world.wake(PAYER);
    world.run_for(5 * RTT_MS);
    let up = Heard::<ToRelay>::between(&mut world, (payer, leader));
    let down = Heard::<ToPhone>::between(&mut world, (leader, payer));
    world.pay(PAYER, PAYEE, AMOUNT, LONG).unwrap();
    wait(&mut world, |_| up.count(|it| matches!(it, ToRelay::Upload(_))) > 0);
    let (cut_ms, replicas) = (world.env.now_ms(), (0..3).map(|it| Party::Replica(0, it)));
    world.partition(&[&[leader], &Vec::from_iter(replicas.filter(|&it| it != leader))]);
    world.run_for(RTT_MS);
    let is_passed_on = |test: fn(&ToPhone) -> bool| down.times(test).last() > Some(&cut_ms);
    assert!(is_passed_on(|it| matches!(it, ToPhone::Attestation { .. })));
    assert!(is_passed_on(|it| matches!(it, ToPhone::PageAttestation { .. })));
    world.heal();
    finish_with_no_close(&mut world);
}

#[test]
fn another_relays_delivery_is_passed_on_as_it_comes() {
    let mut claim = Claim::new();
    wait(&mut claim.world, |world| shown!(world, PAYEE, Received) == 1);
    let given_ms = claim.from_payers.times(|it| matches!(it, ToPeer::Verdict(..)))[0];
    assert!(claim.down.times(is_verdict)[0] < given_ms + SITES_MS, "it waited for a commit");
}

#[test]
fn a_payee_that_sleeps_on_a_deposed_leaders_verdict_keeps_its_channel() {
    let mut sleepers = 0;
    for after_ms in (RTT_MS / 2..RTT_MS).step_by(10) {
        let mut claim = Claim::new();
        claim.cut_leader_off(is_reveal, after_ms);
        if claim.world.run_until(2 * RTT_MS, |world| shown!(world, PAYEE, Received) == 1) {
            claim.world.vanish(PAYEE);
            sleepers += 1;
        }
        claim.replace_leader();
        claim.world.run_to_height(claim.expiry + 5);
        claim.finish_paid_once();
    }
    assert!(sleepers > 0);
}

/// The payee's relay forgets a preimage, and its revoked state is published. It then gives the trunk
/// lock back, and tells the payee that nothing was claimed.
#[test]
fn a_breach_after_a_forgotten_preimage_hides_no_delivery() {
    let mut claim = Claim::new();
    claim.cut_leader_off(is_reveal, 0);
    claim.world.run_for(2 * RTT_MS);
    let mut world = claim.world;
    world.kill_relay(1);
    wait(&mut world, |world| shown!(world, PAYEE, TowerAck) > 0);
    assert!(world.steal(PAYEE, Side::Host));
    world.run_to_height(world.height() + 1);
    world.drain();
    assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYER, Elsewhere)), (0, 0));
    assert!(world.wallet(PAYEE).holdings().total() >= START + AMOUNT, "the payee has lost money");
    world.finish();
}
