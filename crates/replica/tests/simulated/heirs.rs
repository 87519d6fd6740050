//! Placement spreads leaders by the replicas' order, so the first in turn must win an election.

use crate::cluster::Cluster;
use crate::serving;

/// Sites are 20 ms apart. Gives the first in turn, and the other follower.
fn on_three_sites(seed: u64) -> (Cluster, usize, [usize; 2]) {
    let (mut cluster, leader) = serving(seed);
    cluster.distance_ms = [10; 3];
    let mut followers = (0..3).filter(|&it| it != leader);
    (cluster, leader, [(); 2].map(|()| followers.next().unwrap()))
}

/// The winner, and how many milliseconds it took.
fn elect_without(cluster: &mut Cluster, leader: usize) -> (usize, u64) {
    let (term, lost_ms) = (cluster.newest_term(), cluster.now_ms);
    cluster.crash(leader);
    assert!(cluster.reaches(5000, |it| it.newest_term() > term));
    (cluster.leader().unwrap(), cluster.now_ms - lost_ms)
}

#[test]
fn the_first_in_turn_wins_though_its_disk_is_the_slower() {
    let loses = |&seed: &u64| {
        let (mut cluster, leader, [first, _]) = on_three_sites(seed);
        cluster.slowness_ms[first] = 4;
        cluster.run_for(5000 + 67 * seed);
        elect_without(&mut cluster, leader).0 != first
    };
    assert_eq!(Vec::from_iter((0..30).filter(loses)), []);
}

#[test]
fn the_first_in_turn_wins_at_once_though_it_has_borne_the_leaders_silence_for_longer() {
    let outcome = |seed: u64| {
        let (mut cluster, leader, [first, _]) = on_three_sites(seed);
        cluster.run_for(1000);
        cluster.cut[leader][first] = true;
        cluster.run_for(260);
        cluster.cut[leader][first] = false;
        cluster.run_for(3000 + 67 * seed);
        let (winner, took_ms) = elect_without(&mut cluster, leader);
        (winner != first || took_ms > 750).then_some((seed, winner, took_ms))
    };
    assert_eq!(Vec::from_iter((0..30).filter_map(outcome)), []);
}
