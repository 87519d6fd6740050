//! One replica is 400 ms further from the others by round trip.

use tallyfern_replica::{Tuning, Vitals};

use crate::cluster::Cluster;

fn assert_far_leader_leaves_for_good<const N: usize>() {
    let mut cluster = Cluster::of_sizes([N; N], Tuning::default().away_ticks, 0);
    cluster.conditions.load = 0.005;
    cluster.run_for(5000);
    // All else being equal, the lead would return to it.
    let calm = Vitals { has_time: true, ..Vitals::default() };
    cluster.processes.iter_mut().flatten().for_each(|it| it.machine.report(calm));
    assert_eq!(cluster.leader(), Some(0));
    cluster.distance_ms[0] = 200;
    assert!(cluster.reaches(10_000, |it| it.leader().is_some_and(|it| it != 0)), "it stays");
    cluster.run_for(1000);
    assert!(!cluster.reaches(180_000, |it| it.believes_it_leads(0)), "it returns");

    let term = cluster.newest_term();
    // With no time to spare, the lead does not return for the order's sake.
    cluster.processes.iter_mut().flatten().for_each(|it| it.machine.report(Vitals::default()));
    cluster.distance_ms = [200; N];
    cluster.run_for(30_000);
    assert_eq!(cluster.newest_term(), term, "a distance that all share has moved the lead");
}

#[test]
fn a_leader_that_is_far_from_the_others_leaves_for_good() {
    assert_far_leader_leaves_for_good::<3>();
    assert_far_leader_leaves_for_good::<4>();
}

#[test]
fn jitter_is_no_distance() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed);
        cluster.conditions.load = 0.001;
        for delay_ms in [1, 2000].repeat(12) {
            cluster.conditions.max_delay_ms = delay_ms;
            cluster.run_for(2500);
            let moves =
                cluster.processes.iter().flatten().map(|it| it.machine.standing().inherited);
            assert_eq!(moves.flatten().next().map(|it| it.cause), None, "seed {seed}");
        }
    }
}

#[test]
fn a_replica_tells_how_long_the_way_is_and_not_how_slow_the_disks_or_the_queues_are() {
    for (distance_ms, way_ms) in [(0, 0..=50), (200, 350..=450)] {
        let mut cluster = Cluster::new(0);
        (cluster.conditions.load, cluster.distance_ms) = (0.005, [distance_ms; 3]);
        cluster.run_for(10_000);
        (cluster.slowness_ms, cluster.distance_ms) = ([300; 3], [distance_ms + 100; 3]);
        cluster.run_for(5000);
        let leader = cluster.leader().unwrap();
        let standing = cluster.processes[leader].as_ref().unwrap().machine.standing();
        assert!(way_ms.contains(&standing.way_ms) && standing.disks_ms >= 250, "{standing:?}");
    }
}
