//! Giving up a damaged store must neither stop the group nor lose what it has committed.

use std::sync::Arc;

use tallyfern_replica::Machine;

use crate::cluster::Cluster;
use crate::{all_recovered, commits_within, random_conditions, seeds, serving};

fn machine(cluster: &mut Cluster, index: usize) -> &mut Machine {
    &mut cluster.processes[index].as_mut().unwrap().machine
}

fn may_give_up(cluster: &Cluster, index: usize) -> bool {
    cluster.processes[index].as_ref().is_some_and(|it| it.machine.may_give_up_store())
}

fn refill(cluster: &mut Cluster, index: usize) {
    cluster.crash(index);
    cluster.close_links(index);
    cluster.stores[index] = Arc::default();
    cluster.start(index);
    machine(cluster, index).begin_refill();
}

#[test]
fn a_damaged_replica_hands_over_the_lead_and_keeps_its_store_while_another_is_down() {
    for seed in 0..10 {
        let (mut cluster, damaged) = serving(seed);
        let down = (damaged + 1 + seed as usize % 2) % 3;
        cluster.crash(down);
        machine(&mut cluster, damaged).note_damage();
        assert!(!cluster.reaches(10_000, |it| may_give_up(it, damaged)));
        assert_eq!(cluster.leader(), Some(3 - damaged - down));
        assert!(commits_within(&mut cluster, 500));
        cluster.start(down);
        assert!(cluster.reaches(5000, |it| may_give_up(it, damaged)));
        assert!(cluster.has_recovered(down));
    }
}

#[test]
fn a_damaged_leader_hands_over_though_all_disks_are_slow() {
    for seed in 0..3 {
        let (mut cluster, damaged) = serving(seed);
        cluster.conditions.load = 0.005;
        cluster.slowness_ms = [800; 3];
        cluster.run_for(3000);
        machine(&mut cluster, damaged).note_damage();
        let is_replaced = |it: &Cluster| it.leader().is_some_and(|leader| leader != damaged);
        assert!(cluster.reaches(30_000, is_replaced), "seed {seed}: it keeps the lead");
    }
}

#[test]
fn two_damaged_replicas_refill_one_after_the_other() {
    for seed in seeds().take(30) {
        let (mut cluster, _) = serving(seed);
        cluster.conditions.max_delay_ms = random_conditions(&mut cluster).max_delay_ms;
        let mut left = vec![seed as usize % 3, (seed as usize + 1) % 3];
        left.iter().for_each(|&index| machine(&mut cluster, index).note_damage());
        while !left.is_empty() {
            assert!(cluster.reaches(60_000, |it| left.iter().any(|&one| may_give_up(it, one))));
            let going = Vec::from_iter(left.extract_if(.., |&mut it| may_give_up(&cluster, it)));
            assert!(going.len() == 1 && all_recovered(&cluster), "seed {seed}");
            refill(&mut cluster, going[0]);
        }
        assert!(cluster.reaches(60_000, all_recovered) && commits_within(&mut cluster, 5000));
    }
}

#[test]
fn a_replica_that_lagged_does_not_lead_two_that_have_lost_their_stores() {
    for is_second_blank in [false, true] {
        let (mut cluster, leader) = serving(0);
        let (lagging, second) = ((leader + 1) % 3, (leader + 2) % 3);
        cluster.isolate(lagging);
        cluster.run_for(500);
        refill(&mut cluster, leader);
        refill(&mut cluster, second);
        if is_second_blank {
            cluster.crash(second);
            cluster.start(second);
        }
        cluster.cut = Default::default();
        assert!(!cluster.reaches(10_000, |it| it.leader().is_some()));
    }
}

fn empty(cluster: &mut Cluster, index: usize) {
    cluster.crash(index);
    cluster.stores[index] = Arc::default();
    cluster.start(index);
}

#[test]
fn a_replica_that_lagged_does_not_lead_two_emptied_ones_however_often_they_restart() {
    let (mut cluster, leader) = serving(0);
    let (lagging, second) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.isolate(lagging);
    cluster.run_for(500);
    empty(&mut cluster, leader);
    empty(&mut cluster, second);
    cluster.cut = Default::default();
    for restarted in [leader, second, lagging, leader] {
        assert!(!cluster.reaches(3000, |it| it.leader().is_some()));
        cluster.crash(restarted);
        cluster.start(restarted);
    }
}

/// An old disk cannot tell that it is old, so it passes for a witness.
#[test]
#[should_panic(expected = "a committed batch is missing")]
fn a_replica_that_lagged_does_not_lead_an_emptied_one_and_one_with_an_old_disk() {
    let (mut cluster, leader) = serving(0);
    let (lagging, second) = ((leader + 1) % 3, (leader + 2) % 3);
    let old = cluster.stores[second].backup();
    cluster.isolate(lagging);
    cluster.run_for(500);
    cluster.crash(second);
    empty(&mut cluster, leader);
    cluster.stores[second] = Arc::new(old);
    cluster.start(second);
    cluster.cut = Default::default();
    cluster.run_for(5000);
}

#[test]
fn an_emptied_replica_that_restarts_before_it_has_caught_up_is_no_witness_for_another() {
    let mut cases = 0;
    for after_ms in (0..400).step_by(3) {
        let (mut cluster, leader) = serving(0);
        let (lagging, first) = ((leader + 1) % 3, (leader + 2) % 3);
        cluster.cut[leader][lagging] = true;
        cluster.run_for(300);
        empty(&mut cluster, first);
        cluster.run_for(after_ms);
        if cluster.has_recovered(first) {
            break;
        }
        cases += 1;
        cluster.crash(first);
        empty(&mut cluster, leader);
        cluster.start(first);
        cluster.cut = Default::default();
        // Any new leader is checked to hold all that was committed.
        cluster.run_for(3000);
    }
    assert!(cases > 10);
}

#[test]
fn the_operators_word_to_one_of_two_emptied_replicas_lets_them_copy_the_third() {
    for told in 0..2 {
        let (mut cluster, _) = serving(0);
        cluster.conditions.load = 0.0;
        cluster.run_for(1000);
        (0..2).for_each(|index| empty(&mut cluster, index));
        cluster.run_for(2000);
        assert!(!cluster.has_recovered(0) && !cluster.has_recovered(1));
        machine(&mut cluster, told).go_on_from_third();
        assert!(cluster.reaches(5000, |it| all_recovered(it) && it.has_converged()));
    }
}

#[test]
fn a_new_group_forms_whichever_replicas_die_at_whichever_write() {
    for (seed, victims) in (0..4).flat_map(|seed| (1..8).map(move |victims| (seed, victims))) {
        let start = || {
            let mut cluster = Cluster::new(seed);
            (cluster.conditions.max_delay_ms, cluster.conditions.write_ms) =
                (1 + seed * 20, (2, 30));
            cluster
        };
        for syncs in 1.. {
            for later_ms in [0, 1, 10] {
                let mut cluster = start();
                assert!(cluster.reaches(10_000, |it| it.syncs >= syncs));
                cluster.run_for(later_ms);
                let victims = || (0..3).filter(|index| victims >> index & 1 == 1);
                victims().for_each(|index| cluster.crash(index));
                cluster.run_for(later_ms * 100);
                victims().for_each(|index| cluster.start(index));
                let is_formed =
                    cluster.reaches(10_000, all_recovered) && commits_within(&mut cluster, 10_000);
                assert!(is_formed, "seed {seed}, {later_ms} ms after write {syncs}");
            }
            let mut unharmed = start();
            if unharmed.reaches(10_000, |it| it.syncs >= syncs) && unharmed.commits > 0 {
                break;
            }
        }
    }
}

#[test]
fn a_new_group_forms_though_one_replica_hears_the_others_late() {
    for (late, after_ms) in (0..3).flat_map(|late| [150, 3000].map(|it| (late, it))) {
        let mut cluster = Cluster::new(0);
        // It answers, but asks nothing.
        cluster.processes[late].as_mut().unwrap().next_tick_ms = after_ms;
        cluster.run_for(after_ms);
        assert!(cluster.reaches(5000, all_recovered) && commits_within(&mut cluster, 2000));
    }
}

#[test]
fn a_damaged_replica_forgets_that_another_was_sound_when_their_link_closes() {
    let (mut cluster, leader) = serving(0);
    let damaged = (leader + 1) % 3;
    machine(&mut cluster, damaged).note_damage();
    assert!(cluster.reaches(5000, |it| may_give_up(it, damaged)));
    cluster.crash(leader);
    cluster.close_links(leader);
    assert!(!may_give_up(&cluster, damaged));
}

#[test]
fn a_group_that_restarts_all_at_once_refills_any_one() {
    for damaged in 0..3 {
        let (mut cluster, _) = serving(0);
        (0..3).for_each(|index| cluster.crash(index));
        refill(&mut cluster, damaged);
        (0..3).for_each(|index| cluster.start(index));
        assert!(cluster.reaches(5000, all_recovered) && commits_within(&mut cluster, 1000));
    }
}

/// It was killed before it had deleted its file `refilling`.
#[test]
fn a_replica_that_begins_a_refill_with_nothing_left_to_copy_is_a_witness_afterwards() {
    let (mut cluster, leader) = serving(0);
    let (refilled, emptied) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.conditions.load = 0.0;
    cluster.run_for(1000);
    cluster.crash(refilled);
    cluster.start(refilled);
    machine(&mut cluster, refilled).begin_refill();
    cluster.run_for(1000);
    assert!(all_recovered(&cluster));
    cluster.propose_on_leader(false);
    cluster.run_for(1000);
    cluster.crash(refilled);
    empty(&mut cluster, emptied);
    cluster.start(refilled);
    assert!(cluster.reaches(5000, all_recovered), "it still counts as a lost store");
}
