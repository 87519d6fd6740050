//! A leader that lacks the chain hands over if that is of use. No peer or tower can move it.
//! The simulator takes no detours: those are tested on sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::peer::ToPeer;

use crate::{AMOUNT, closers, shown};

const TOWERS: [Party; 3] = [Party::Tower(0), Party::Tower(1), Party::Tower(2)];

fn world() -> World {
    World::new(Shape { replicas: 3, ..Shape::default() })
}

fn replicas(relay: u16) -> Vec<Party> {
    (0..3).map(|index| Party::Replica(relay, index)).collect()
}

/// The leaders that `relay` has in that time, after its present one.
fn new_leaders(world: &mut World, relay: u16, ms: u64) -> Vec<Party> {
    let mut leaders = vec![world.leader(relay).unwrap()];
    for _ in 0..ms / 100 {
        world.run_for(100);
        leaders.extend(world.leader(relay));
        leaders.dedup();
    }
    leaders.split_off(1)
}

/// Phone 1 pays phone 0, so near its cutoff that the claim needs a place at the towers.
fn assert_paid_while_cut(mut world: World, cut: &[Party], lost: &[Party]) {
    let relay = cut[0].relay().unwrap();
    world.partition(&[cut, lost]);
    (0..2).for_each(|phone| world.wake(phone));
    world.pay(1, 0, AMOUNT, Expiry::After(100)).unwrap();
    assert_eq!(new_leaders(&mut world, relay, 25_000).len(), 1);
    assert_eq!(shown!(world, 0, Received), 1);
    assert_eq!(new_leaders(&mut world, relay, 30_000), []);
    assert_eq!(closers(&world), []);
    world.heal();
    world.finish();
}

#[test]
fn a_leader_that_alone_lacks_the_chain_hands_over_once() {
    let world = world();
    let leader = world.leader(0).unwrap();
    assert_paid_while_cut(world, &[leader], &[Party::Chain]);
}

#[test]
fn the_lead_goes_straight_to_the_one_replica_that_has_the_link() {
    for spared in 0..2 {
        let world = world();
        let mut cut = replicas(0);
        cut.sort_by_key(|&it| Some(it) == world.leader(0));
        cut.remove(spared);
        assert_paid_while_cut(world, &cut, &[Party::Chain]);
    }
}

#[test]
fn a_link_that_all_three_lack_moves_no_leader_nor_does_its_return() {
    for lost in [vec![Party::Chain], TOWERS.to_vec(), replicas(1)] {
        let mut world = world();
        for cut_ms in [2500, 7300, 12_100, 40_000] {
            world.partition(&[&replicas(0), &lost]);
            assert_eq!(new_leaders(&mut world, 0, cut_ms), []);
            world.heal();
            assert_eq!(new_leaders(&mut world, 0, 10_000), []);
        }
        world.finish();
    }
}

#[test]
fn a_dead_peer_and_dead_towers_move_no_leader_and_do_not_stop_a_hand_over() {
    let mut world = world();
    world.kill_relay(1);
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::PowerCut));
    assert_eq!(new_leaders(&mut world, 0, 60_000), []);
    world.partition(&[&[world.leader(0).unwrap()], &[Party::Chain]]);
    assert_eq!(new_leaders(&mut world, 0, 25_000).len(), 1);
}

/// They turn away whoever leads, and answer the followers.
#[test]
fn liars_move_no_leader() {
    for liars in [replicas(1), TOWERS.to_vec()] {
        let mut world = world();
        let leader = world.leader(0).unwrap();
        let links: Vec<_> = liars.iter().flat_map(|&it| world.env.connection(it, leader)).collect();
        links.into_iter().for_each(|link| world.env.close(link));
        world.tap(move |frame, env| {
            let ends = [frame.from, frame.to];
            let shuns = ends.iter().any(|it| liars.contains(it))
                && ends.iter().any(|&it| env.leader(0) == Some(it));
            if shuns { Action::Cut } else { Action::Pass }
        });
        assert_eq!(new_leaders(&mut world, 0, 120_000), []);
    }
}

#[test]
fn replicas_that_are_far_apart_elect_a_leader_and_keep_it() {
    for delay_ms in [200, 300, 450, 700, 900] {
        let mut world = world();
        let pairs =
            replicas(0).into_iter().flat_map(|it| replicas(0).into_iter().map(move |to| (it, to)));
        pairs.for_each(|(from, to)| world.delay(from, to, delay_ms));
        world.run_for(20_000);
        let old = world.leader(0).expect("it has a leader");
        world.kill(old, Death::PowerCut);
        assert!(world.run_until(20_000, |it| it.leader(0).is_some()), "{delay_ms} ms");
        assert_eq!(new_leaders(&mut world, 0, 30_000), [], "{delay_ms} ms");
    }
}

#[test]
fn each_loss_of_the_chain_is_handed_over() {
    let mut world = world();
    for _ in 0..4 {
        world.partition(&[&[world.leader(0).unwrap()], &[Party::Chain]]);
        assert_eq!(new_leaders(&mut world, 0, 25_000).len(), 1, "the leader stays");
        world.heal();
        world.run_for(10_000);
    }
}

#[test]
fn a_peer_that_is_silent_to_all_is_shown_and_moves_no_leader() {
    let mut world = world();
    world.tap(|frame, _| match (frame.from, frame.to) {
        (Party::Replica(1, _), Party::Replica(0, _)) if !frame.is_hello => Action::Drop,
        _ => Action::Pass,
    });
    assert_eq!(new_leaders(&mut world, 0, 40_000), [], "it owes no answer");
    assert!(world.leader_status(0).peers[0].is_linked);
    world.wake(0);
    world.pay(0, 1, AMOUNT, Expiry::After(1000)).unwrap();
    assert_eq!(new_leaders(&mut world, 0, 60_000), []);
    assert!(!world.leader_status(0).peers[0].is_linked, "it counts as reached");
}

/// The peer would answer any other leader.
#[test]
#[should_panic(expected = "the payee waits")]
fn a_peer_that_withholds_its_verdicts_from_the_leader_alone_keeps_no_payee_waiting() {
    let mut world = world();
    let [leader, peer] = [0, 1].map(|relay| world.leader(relay).unwrap());
    world.rewrite((peer, leader), |all| all.retain(|it| !matches!(it, ToPeer::Verdict(..))));
    (0..2).for_each(|phone| world.wake(phone));
    world.pay(1, 0, AMOUNT, Expiry::After(1000)).unwrap();
    world.run_for(60_000);
    assert_eq!(shown!(world, 1, Delivered), 1);
    assert_eq!(shown!(world, 0, Received), 1, "the payee waits");
}

/// One payment to relay 0's phone every 5 s, as a relay judges its towers only by its phones' requests.
fn pay_under_one_leader(world: &mut World, payments: usize) {
    for _ in 0..payments {
        world.pay(1, 0, AMOUNT, Expiry::After(1000)).unwrap();
        assert_eq!(new_leaders(world, 0, 5000), []);
    }
}

#[test]
fn towers_that_are_linked_but_silent_are_shown_until_they_answer_and_move_no_leader() {
    let (mut world, is_silent) = (world(), Arc::new(AtomicBool::new(true)));
    let seen = is_silent.clone();
    world.tap(move |frame, _| match (frame.from, frame.to) {
        (Party::Tower(1..), Party::Replica(0, _)) if !frame.is_hello && seen.load(Relaxed) => {
            Action::Drop
        }
        _ => Action::Pass,
    });
    (0..2).for_each(|phone| world.wake(phone));
    pay_under_one_leader(&mut world, 8);
    let status = world.leader_status(0);
    assert!(status.reaches_no_group && status.towers_unreached.len() == 2, "they count as reached");
    is_silent.store(false, Relaxed);
    pay_under_one_leader(&mut world, 12);
    assert!(world.run_until(30_000, |it| shown!(it, 0, Received) == 20));
    assert_eq!(world.leader_status(0).towers_unreached, []);
}

/// Each way, between relay 0's leader and the towers.
fn delay_towers(world: &mut World, ms: u64) {
    let leader = world.leader(0).unwrap();
    for tower in TOWERS {
        world.delay(leader, tower, ms);
        world.delay(tower, leader, ms);
    }
}

#[test]
fn towers_that_answer_too_late_are_shown_until_they_are_in_time() {
    let mut world = world();
    delay_towers(&mut world, 1600);
    (0..2).for_each(|phone| world.wake(phone));
    pay_under_one_leader(&mut world, 8);
    let status = world.leader_status(0);
    assert!(status.reaches_no_group && status.towers_unreached.len() == 3, "they count as reached");
    delay_towers(&mut world, 1300);
    pay_under_one_leader(&mut world, 12);
    assert!(world.run_until(30_000, |it| shown!(it, 0, Received) == 20));
    assert_eq!(world.leader_status(0).towers_unreached, []);
}

#[test]
fn towers_that_answer_only_the_leader_too_late_do_not_stop_its_payments() {
    let mut world = world();
    delay_towers(&mut world, 1600);
    (0..2).for_each(|phone| world.wake(phone));
    world.pay(1, 0, AMOUNT, Expiry::After(1000)).unwrap();
    assert!(world.run_until(60_000, |it| shown!(it, 0, Received) == 1), "the leader stays");
}

/// Each way, between relay 0's leader and the chain.
fn far_leader(world: &mut World, ms: u64) -> Party {
    let leader = world.leader(0).unwrap();
    world.delay(leader, Party::Chain, ms);
    world.delay(Party::Chain, leader, ms);
    leader
}

/// The simulator's calls need no dial, so a cut stands for a reset and the dials after it.
#[test]
fn a_far_leader_whose_chain_link_is_reset_every_8_s_hands_over() {
    let mut world = world();
    let leader = far_leader(&mut world, 600);
    let mut leaders = Vec::new();
    for _ in 0..8 {
        world.partition(&[&[leader], &[Party::Chain]]);
        leaders.extend(new_leaders(&mut world, 0, 6000));
        world.heal();
        leaders.extend(new_leaders(&mut world, 0, 2000));
    }
    assert!(!leaders.is_empty(), "the leader stays");
}

/// Each answer is 3 s old, as when real reads queue behind a dial.
#[test]
fn a_leader_whose_reads_of_the_tip_are_all_late_does_not_stop_its_payments() {
    let mut world = world();
    far_leader(&mut world, 1500);
    world.run_for(5000);
    (0..2).for_each(|phone| world.wake(phone));
    world.pay(0, 1, AMOUNT, Expiry::After(100)).unwrap();
    assert!(world.run_until(30_000, |it| shown!(it, 1, Received) == 1), "the leader stays");
}

/// The payee goes to them directly.
#[test]
fn towers_that_are_silent_only_to_the_leader_do_not_stop_its_payments() {
    let mut world = world();
    let leader = world.leader(0).unwrap();
    world.tap(move |frame, _| match frame.from {
        Party::Tower(1..) if frame.to == leader && !frame.is_hello => Action::Drop,
        _ => Action::Pass,
    });
    (0..2).for_each(|phone| world.wake(phone));
    world.pay(1, 0, AMOUNT, Expiry::After(100)).unwrap();
    assert!(world.run_until(60_000, |it| shown!(it, 0, Received) == 1), "the leader stays");
}

/// R5: until then nobody would punish a state that still has the hold.
#[test]
fn a_refund_is_shown_only_once_the_towers_are_back() {
    let mut world = world();
    world.wake(1);
    world.pay(1, 0, AMOUNT, Expiry::After(100)).unwrap();
    assert!(world.run_until(20_000, |it| shown!(it, 1, Saved) == 1));
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    let expired = world.env.height() + 110;
    assert!(world.run_until(1_000_000, |it| it.env.height() >= expired));
    assert_eq!(shown!(world, 1, Refunded), 0);
    TOWERS.into_iter().for_each(|tower| world.start(tower, Disk::Kept));
    assert!(world.run_until(60_000, |it| shown!(it, 1, Refunded) == 1));
    world.finish();
}
