//! Four replicas, and three that grow to four.

use std::sync::Arc;

use rand::Rng;
use tallyfern_replica::{Machine, Tuning};

use crate::cluster::{CALM, Cluster};
use crate::{assert_no_seed_fails, commits_within, inject_faults, random_conditions, seeds};

type Four = Cluster<4>;

fn machine(cluster: &mut Four, index: usize) -> &mut Machine {
    &mut cluster.processes[index].as_mut().unwrap().machine
}

fn is_whole(cluster: &Four) -> bool {
    let mut machines = cluster.processes.iter().map(|it| Some(&it.as_ref()?.machine));
    machines.all(|it| it.is_some_and(|it| it.has_settled() && !it.standing().is_growing))
}

/// A calm group, and its replicas from its leader on.
fn serving(seed: u64) -> (Four, [usize; 4]) {
    let mut cluster = Four::of_sizes([4; 4], Tuning::default().away_ticks, seed);
    assert!(cluster.reaches(4000, |it| it.commits > 20 && is_whole(it)), "it never counts four");
    cluster.run_for(500);
    let leader = cluster.leader().unwrap();
    (cluster, [0, 1, 2, 3].map(|place| (leader + place) % 4))
}

fn restart(cluster: &mut Four, index: usize) {
    cluster.crash(index);
    cluster.close_links(index);
    cluster.start(index);
}

fn restart_empty(cluster: &mut Four, index: usize) {
    cluster.crash(index);
    cluster.stores[index] = Arc::default();
    cluster.start(index);
}

fn heal(cluster: &mut Four) {
    (cluster.cut, cluster.conditions) = (Default::default(), CALM);
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(3000);
    assert!(commits_within(cluster, 5000), "the group did not come back");
    cluster.conditions.load = 0.0;
    assert!(cluster.reaches(12_000, |it| is_whole(it) && it.has_converged()), "one lags");
}

#[test]
fn four_lose_no_batch_whatever_the_faults() {
    assert_no_seed_fails(seeds(), |seed| {
        let (mut cluster, _) = serving(seed);
        inject_faults(&mut cluster);
        heal(&mut cluster);
    });
}

#[test]
fn four_lose_no_batch_with_two_disks_emptied_at_a_time() {
    assert_no_seed_fails(seeds(), |seed| {
        let ((mut cluster, _), mut emptied) = (serving(seed), Vec::new());
        for _ in 0..60 {
            let (index, other) =
                (cluster.random.random_range(0..4), cluster.random.random_range(0..4));
            emptied.retain(|&it| !cluster.has_settled(it));
            match cluster.random.random_range(0..10) {
                0..=2 if emptied.len() < 2 || emptied.contains(&index) => {
                    restart_empty(&mut cluster, index);
                    emptied.retain(|&it| it != index);
                    emptied.push(index);
                }
                3 => restart(&mut cluster, index),
                4 => cluster.isolate(index),
                5 => cluster.cut[index][other] = true,
                6 => cluster.conditions = random_conditions(&mut cluster),
                _ => cluster.cut = Default::default(),
            }
            let gap_ms = cluster.random.random_range(0..[5, 200, 1500][other % 3]);
            cluster.run_for(gap_ms);
        }
        heal(&mut cluster);
    });
}

/// Each of the three gets its new config at its next start. Pairs form and end meanwhile.
#[test]
fn three_that_grow_to_four_lose_no_batch_whatever_the_faults() {
    assert_no_seed_fails(seeds(), |seed| {
        let away_ticks = [Tuning::default().away_ticks, 8, 20][seed as usize % 3];
        let mut cluster = Four::of_sizes([3, 3, 3, 4], away_ticks, seed);
        assert!(cluster.reaches(4000, |it| it.commits > 20 && (0..3).all(|at| it.has_settled(at))));
        cluster.sizes = [4; 4];
        inject_faults(&mut cluster);
        for index in 0..3 {
            if cluster.processes[index].as_ref().is_some_and(|it| it.size == 3) {
                restart(&mut cluster, index);
            }
        }
        heal(&mut cluster);
    });
}

#[test]
fn an_idle_group_counts_its_fourth_though_a_link_has_failed() {
    let mut cluster = Four::of_sizes([4, 3, 4, 4], Tuning::default().away_ticks, 0);
    cluster.conditions.load = 0.0;
    cluster.run_for(3000);
    assert_eq!(cluster.leader(), Some(0));
    machine(&mut cluster, 0).link_failed(2);
    cluster.sizes[1] = 4;
    cluster.crash(1);
    cluster.start(1);
    assert!(cluster.reaches(5000, is_whole));
}

#[test]
fn after_a_blackout_any_three_serve() {
    for lost in 0..4 {
        let (mut cluster, _) = serving(lost as u64);
        (0..4).for_each(|index| cluster.crash(index));
        (0..4).filter(|&index| index != lost).for_each(|index| cluster.start(index));
        assert!(commits_within(&mut cluster, 1500), "they wait for replica {lost}");
    }
}

/// A candidate answers questions at once, and asks for votes only once its disk has its term.
#[test]
fn after_a_blackout_three_with_slow_disks_elect_a_leader() {
    for seed in 0..8 {
        let (mut cluster, _) = serving(seed);
        (0..4).for_each(|index| cluster.crash(index));
        (cluster.slowness_ms, cluster.conditions.load) = ([300; 4], 0.005);
        (0..4).filter(|&index| index as u64 != seed % 4).for_each(|index| cluster.start(index));
        assert!(commits_within(&mut cluster, 5000), "{seed}: they forgo each vote");
    }
}

#[test]
fn a_replica_can_restart_just_after_another_fell_silent() {
    let (mut cluster, [leader, silent, ..]) = serving(0);
    cluster.isolate(silent);
    restart(&mut cluster, leader);
    assert!(commits_within(&mut cluster, 1500));
}

#[test]
fn a_replica_that_was_long_away_stands_in_for_another() {
    let (mut cluster, [leader, away, ..]) = serving(0);
    cluster.isolate(away);
    cluster.run_for(15_000);
    cluster.crash(leader);
    cluster.cut = Default::default();
    assert!(commits_within(&mut cluster, 4000));
}

#[test]
fn two_emptied_disks_need_no_operator_and_three_do() {
    let (mut cluster, [leader, second, third, _]) = serving(0);
    [leader, second].into_iter().for_each(|index| restart_empty(&mut cluster, index));
    assert!(commits_within(&mut cluster, 4000));
    cluster.conditions.load = 0.0;
    assert!(cluster.reaches(5000, |it| is_whole(it) && it.has_converged()));

    [leader, second, third].into_iter().for_each(|index| restart_empty(&mut cluster, index));
    cluster.conditions = CALM;
    assert!(!commits_within(&mut cluster, 5000));
    machine(&mut cluster, second).go_on_from_third();
    heal(&mut cluster);
}

/// Replica 2 answers the fourth and dies, so the fourth has the whole log and does not count.
#[test]
fn the_group_goes_on_from_a_fourth_that_did_not_count_yet() {
    for emptied in [0..3, 0..2] {
        let mut cluster = Four::of_sizes([4, 4, 3, 4], Tuning::default().away_ticks, 0);
        assert!(cluster.reaches(4000, |it| it.commits > 20));
        cluster.sizes = [4; 4];
        cluster.isolate(2);
        (cluster.cut[2][3], cluster.cut[3][2]) = (false, false);
        restart(&mut cluster, 2);
        assert!(cluster.reaches(4000, |it| it.has_recovered(3)));
        cluster.crash(2);
        cluster.run_for(3000);
        (cluster.cut, cluster.conditions.load) = (Default::default(), 0.0);
        cluster.run_for(1000);
        assert!(machine(&mut cluster, 3).standing().is_growing);
        (0..3).for_each(|index| cluster.crash(index));
        emptied.for_each(|index| restart_empty(&mut cluster, index));
        cluster.start(2);
        cluster.conditions = CALM;
        assert!(!commits_within(&mut cluster, 5000));
        machine(&mut cluster, 0).go_on_from_third();
        heal(&mut cluster);
    }
}

#[test]
fn an_emptied_replica_serves_beside_a_dead_one_but_does_not_lead() {
    let (mut cluster, [leader, dead, ..]) = serving(0);
    cluster.crash(dead);
    restart_empty(&mut cluster, leader);
    assert!(commits_within(&mut cluster, 4000));
    assert!(cluster.reaches(2000, |it| it.has_recovered(leader)) && !cluster.has_settled(leader));
    for _ in 0..4 {
        let (current, term) = (cluster.leader().unwrap(), cluster.newest_term());
        assert_ne!(current, leader);
        machine(&mut cluster, current).resign_from(term);
        assert!(cluster.reaches(3000, |it| it.newest_term() > term));
    }
    cluster.start(dead);
    assert!(cluster.reaches(3000, is_whole));
}

#[test]
fn the_slowest_of_three_followers_is_spared_unless_it_is_the_first_in_turn() {
    let (mut cluster, [_, followers @ ..]) = serving(0);
    for slow in followers {
        (cluster.slowness_ms, cluster.conditions) = ([0; 4], CALM);
        cluster.slowness_ms[slow] = 15;
        cluster.run_for(5000);
        cluster.conditions.load = 0.0;
        cluster.run_for(100);
        let syncs = cluster.syncs;
        for _ in 0..300 {
            cluster.propose_on_leader(false);
            assert!(commits_within(&mut cluster, 8), "a commit waits for replica {slow}");
            cluster.run_for(16);
        }
        let (syncs, is_first_in_turn) =
            (cluster.syncs - syncs, Some(&slow) == followers.iter().min());
        assert!(syncs < 300 * (3 + u64::from(is_first_in_turn)) + 200, "{syncs} fsyncs");
    }
}

/// Those two meet every quorum, so no other replica can be leading.
#[test]
#[should_panic(expected = "a read waits for the slow one")]
fn with_one_of_four_gone_a_leader_and_one_follower_confirm_the_lead() {
    let (mut cluster, [_, _, slow, gone]) = serving(0);
    cluster.isolate(gone);
    cluster.conditions.load = 0.0;
    cluster.run_for(2000);
    cluster.distance_ms[slow] = 200;
    cluster.propose_on_leader(true);
    assert!(commits_within(&mut cluster, 100), "a read waits for the slow one");
}
