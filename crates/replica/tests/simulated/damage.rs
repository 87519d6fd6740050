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
