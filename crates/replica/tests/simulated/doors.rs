//! A leader whose public port its followers cannot use gives way, but only to one that is seen to do better.

use tallyfern_replica::{Cause, Tuning, Vitals};

use crate::cluster::Cluster;

const KNOCK_EVERY_MS: u64 = 2000;

/// Replica 0 leads, and all else being equal the lead would return to it.
fn calm<const N: usize>() -> Cluster<N> {
    let mut cluster = Cluster::of_sizes([N; N], Tuning::default().away_ticks, 0);
    cluster.conditions.load = 0.001;
    cluster.run_for(5000);
    let calm = Vitals { has_time: true, ..Vitals::default() };
    cluster.processes.iter_mut().flatten().for_each(|it| it.machine.report(calm));
    assert_eq!(cluster.leader(), Some(0));
    cluster
}

/// Each knocks at all others so many times. Gives the hand-overs meanwhile, each by its heir.
fn knock<const N: usize>(
    cluster: &mut Cluster<N>,
    times: usize,
    is_answered: impl Fn(usize, usize) -> bool,
) -> Vec<(usize, Cause)> {
    let (mut moves, mut term) = (Vec::new(), cluster.newest_term());
    for _ in 0..times {
        for (from, process) in cluster.processes.iter_mut().enumerate() {
            for to in (0..N).filter(|&to| to != from) {
                process.iter_mut().for_each(|it| it.machine.note_knock(to, is_answered(from, to)));
            }
        }
        cluster.run_for(KNOCK_EVERY_MS);
        if let Some(leader) = cluster.leader().filter(|_| cluster.newest_term() > term) {
            let inherited =
                cluster.processes[leader].as_ref().unwrap().machine.standing().inherited;
            moves.extend(inherited.map(|it| (leader, it.cause)));
            term = cluster.newest_term();
        }
    }
    moves
}

fn assert_gives_way_until_its_door_opens<const N: usize>() {
    let mut cluster = calm::<N>();
    assert_eq!(knock(&mut cluster, 4, |_, to| to != 0), [(1, Cause::ShutDoor)]);
    assert_eq!(knock(&mut cluster, 130, |_, to| to != 0), []);
    assert_eq!(knock(&mut cluster, 20, |_, _| true), [(0, Cause::Order)]);
}

#[test]
fn a_leader_with_a_shut_door_gives_way_until_that_opens() {
    assert_gives_way_until_its_door_opens::<3>();
    assert_gives_way_until_its_door_opens::<4>();
}

#[test]
fn the_heir_is_one_whose_door_a_mate_has_found_open() {
    assert_eq!(knock(&mut calm::<3>(), 4, |_, to| to == 2), [(2, Cause::ShutDoor)]);
    let is_off_the_public_network = |from, to| from != 0 && to != 0;
    assert_eq!(knock(&mut calm::<3>(), 4, is_off_the_public_network), [(1, Cause::ShutDoor)]);
}

#[test]
fn a_pairs_leader_gives_way_though_it_has_just_done_so() {
    let mut cluster = calm::<3>();
    assert_eq!(knock(&mut cluster, 4, |_, to| to != 0), [(1, Cause::ShutDoor)]);
    cluster.conditions.load = 0.0;
    cluster.run_for(1000);
    cluster.crash(1);
    assert!(cluster.reaches(2000, |it| it.leader() == Some(0)));
    assert_eq!(knock(&mut cluster, 2, |_, to| to == 2), [(2, Cause::ShutDoor)]);
}

#[test]
fn the_lead_stays_if_a_follower_gets_through_or_if_no_door_is_open() {
    assert_eq!(knock(&mut calm::<3>(), 15, |from, to| (from, to) != (1, 0)), []);
    assert_eq!(knock(&mut calm::<3>(), 15, |_, _| false), []);
}

#[test]
fn knocks_that_a_full_network_loses_move_no_lead() {
    let mut cluster = calm::<3>();
    cluster.conditions.max_delay_ms = 400;
    cluster.run_for(6000);
    let leader = cluster.leader().unwrap();
    let moves = knock(&mut cluster, 30, |_, to| to != leader);
    assert!(moves.iter().all(|&(_, cause)| cause != Cause::ShutDoor), "{moves:?}");
}
