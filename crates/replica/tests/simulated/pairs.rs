//! While one replica is away, the other two carry on through restarts and lost disks.

mod young;

use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use tallyfern_replica::store::MemoryStore;
use tallyfern_replica::{AWAY_AFTER, Standing};

use crate::cluster::{CALM, Cluster};
use crate::{all_recovered, assert_no_seed_fails, commits_within, seeds_or, serving};

const AWAY_MS: u64 = AWAY_AFTER.as_millis() as u64;

fn standing(cluster: &Cluster, index: usize) -> Standing {
    cluster.processes[index].as_ref().unwrap().machine.standing()
}

fn has_no_mark(cluster: &Cluster) -> bool {
    cluster.processes.iter().flatten().all(|it| it.machine.standing().away.is_none())
}

fn kill(cluster: &mut Cluster, index: usize) {
    cluster.crash(index);
    cluster.run_for(1);
    cluster.close_links(index);
}

/// A group whose replica `gone` has been killed and marked, and the other two.
fn pair_without(gone: usize, seed: u64) -> (Cluster, [usize; 2]) {
    let (mut cluster, _) = serving(seed);
    kill(&mut cluster, gone);
    cluster.run_for(2500);
    (cluster, [(gone + 1) % 3, (gone + 2) % 3])
}

#[test]
fn a_pair_carries_on_through_restarts_and_lost_disks_and_takes_the_third_back() {
    assert_no_seed_fails(seeds_or("0..20"), |seed| {
        let gone = seed as usize % 3;
        let (mut cluster, pair) = pair_without(gone, seed);
        let mut backups: [Vec<MemoryStore>; 3] = std::array::from_fn(|_| vec![Default::default()]);
        for _ in 0..10 {
            let index = *pair.choose(&mut cluster.random).unwrap();
            let partner = 3 - gone - index;
            backups[index].push(cluster.stores[index].backup());
            cluster.run_for(1000);
            cluster.crash(index);
            if cluster.random.random_bool(0.6) {
                let old = backups[index].choose(&mut cluster.random).unwrap();
                cluster.stores[index] = Arc::new(old.backup());
            }
            cluster.start(index);
            if cluster.random.random_bool(0.4) {
                let gap_ms = cluster.random.random_range(0..300);
                cluster.run_for(gap_ms);
                cluster.crash(partner);
                cluster.start(partner);
            }
            assert!(cluster.reaches(5000, |it| pair.iter().all(|&one| it.has_recovered(one))));
            assert!(commits_within(&mut cluster, 3000));
        }
        if cluster.random.random_bool(0.5) {
            cluster.stores[gone] = Arc::default();
        }
        cluster.start(gone);
        assert!(cluster.reaches(5000, |it| all_recovered(it) && has_no_mark(it)));
        cluster.crash(pair[seed as usize % 2]);
        assert!(commits_within(&mut cluster, 3000), "the third does not count again");
    });
}

#[test]
fn a_pair_that_restarts_together_recovers_though_one_disk_is_from_before_the_pair() {
    for gone in 0..3 {
        let (mut cluster, _) = serving(0);
        let pair = [(gone + 1) % 3, (gone + 2) % 3];
        let old = cluster.stores[pair[0]].backup();
        kill(&mut cluster, gone);
        cluster.run_for(5000);
        pair.iter().for_each(|&it| cluster.crash(it));
        cluster.stores[pair[0]] = Arc::new(old);
        pair.iter().for_each(|&it| cluster.start(it));
        assert!(cluster.reaches(5000, |it| pair.iter().all(|&one| it.has_recovered(one))));
        assert!(commits_within(&mut cluster, 3000));
    }
}

#[test]
fn a_replica_that_has_ended_is_marked_within_a_second_and_a_silent_one_after_the_delay() {
    for (has_ended, least_ms, most_ms) in [(true, 0, 1000), (false, AWAY_MS - 200, AWAY_MS + 1000)]
    {
        for gone in 0..3 {
            let (mut cluster, _) = serving(0);
            if has_ended {
                kill(&mut cluster, gone)
            } else {
                cluster.isolate(gone)
            }
            assert!(!cluster.reaches(least_ms, |it| !has_no_mark(it)));
            let is_marked = |it: &Cluster| {
                (0..3).all(|one| one == gone || standing(it, one).away == Some(gone))
            };
            assert!(cluster.reaches(most_ms - least_ms, is_marked), "{gone}, {has_ended}");
        }
    }
}

/// A follower gets no answers, so none tells it that a replica whose link closed is there again.
#[test]
fn a_restart_long_ago_does_not_shorten_the_delay() {
    let (mut cluster, restarted) = serving(0);
    kill(&mut cluster, restarted);
    cluster.run_for(2000);
    cluster.start(restarted);
    cluster.run_for(3000);
    // The longer log decides each election.
    let interim = cluster.leader().unwrap();
    let bystander = 3 - restarted - interim;
    cluster.slowness_ms[bystander] = 40;
    cluster.run_for(5000);
    cluster.isolate(interim);
    assert!(cluster.reaches(3000, |it| it.believes_it_leads(restarted)));
    (cluster.cut, cluster.slowness_ms) = Default::default();
    cluster.run_for(3000);
    cluster.isolate(interim);
    cluster.run_for(200);
    cluster.cut = Default::default();
    cluster.isolate(restarted);
    assert!(cluster.reaches(3000, |it| it.believes_it_leads(bystander)));
    assert!(!cluster.reaches(AWAY_MS - 200, |it| !has_no_mark(it)), "it is marked early");
}

#[test]
fn a_replica_that_the_other_follower_hears_is_not_marked_or_is_taken_back() {
    for was_marked in [false, true] {
        let (mut cluster, leader) = serving(0);
        let hidden = (leader + 1) % 3;
        if was_marked {
            cluster.isolate(hidden);
            assert!(cluster.reaches(2 * AWAY_MS, |it| !has_no_mark(it)));
            cluster.cut = Default::default();
        }
        (cluster.cut[leader][hidden], cluster.cut[hidden][leader]) = (true, true);
        cluster.processes[leader].as_mut().unwrap().machine.link_closed(hidden);
        assert!(cluster.reaches(1000, has_no_mark));
        assert!(!cluster.reaches(2 * AWAY_MS, |it| !has_no_mark(it)));
        cluster.crash(leader);
        assert!(commits_within(&mut cluster, 3000));
    }
}

/// A mark that reached the follower would keep the two from serving for as long as the cut lasts.
#[test]
fn a_leader_that_goes_deaf_link_by_link_leaves_the_other_two_able_to_serve() {
    for gap_ms in (0..800).step_by(25) {
        let (mut cluster, leader) = serving(gap_ms);
        let [first, second] = [1, 2].map(|place| (leader + place) % 3);
        // Unanswered entries would hold the mark back.
        cluster.conditions.load = 0.0;
        (cluster.cut[leader][first], cluster.cut[first][leader]) = (true, true);
        cluster.processes[leader].as_mut().unwrap().machine.link_closed(first);
        cluster.run_for(gap_ms);
        cluster.cut[second][leader] = true;
        cluster.run_for(3000);
        cluster.conditions = CALM;
        assert!(commits_within(&mut cluster, 3000), "no commits after a gap of {gap_ms} ms");
    }
}

/// What a pair costs. If these two served, the one that is down could not recover from its partner.
#[test]
fn a_pair_that_loses_a_member_waits_for_it_or_its_replacement_though_the_third_returns() {
    for lost in [1, 2] {
        let (mut cluster, leader) = serving(0);
        let (away, lost) = ((leader + 1) % 3, (leader + 1 + lost) % 3);
        cluster.isolate(away);
        cluster.run_for(AWAY_MS + 1000);
        cluster.crash(lost);
        cluster.run_for(10);
        cluster.cut = Default::default();
        assert!(!commits_within(&mut cluster, 10_000));
        cluster.stores[lost] = Arc::default();
        cluster.start(lost);
        assert!(commits_within(&mut cluster, 3000));
        assert!(cluster.reaches(3000, |it| all_recovered(it) && has_no_mark(it)));
    }
}

#[test]
fn a_replica_that_has_recovered_can_stand_in_for_either_of_the_pair_at_once() {
    for seed in 0..30 {
        let gone = seed as usize % 3;
        let (mut cluster, pair) = pair_without(gone, seed);
        cluster.start(gone);
        assert!(cluster.reaches(3000, |it| it.has_recovered(gone)));
        cluster.crash(pair[seed as usize % 2]);
        cluster.run_for(10);
        assert!(commits_within(&mut cluster, 3000), "seed {seed}");
    }
}

#[test]
fn an_old_disk_from_the_time_of_a_pair_does_not_hide_what_its_partner_missed() {
    let (mut cluster, [old, lagging]) = pair_without(2, 0);
    let backup = cluster.stores[old].backup();
    cluster.start(2);
    assert!(cluster.reaches(3000, |it| all_recovered(it) && has_no_mark(it)));
    cluster.isolate(lagging);
    cluster.run_for(3000);
    (0..3).for_each(|index| cluster.crash(index));
    (cluster.stores[old], cluster.cut) = (Arc::new(backup), Default::default());
    [old, lagging].into_iter().for_each(|index| cluster.start(index));
    assert!(!cluster.reaches(15_000, |it| it.leader().is_some()));
    cluster.start(2);
    assert!(commits_within(&mut cluster, 3000));
}

#[test]
fn two_old_disks_from_the_time_of_a_pair_catch_up_from_a_third_that_is_there() {
    for seed in 0..10 {
        let (mut cluster, pair) = pair_without(2, seed);
        let backups = pair.map(|index| Arc::new(cluster.stores[index].backup()));
        cluster.start(2);
        cluster.run_for(3000);
        cluster.conditions.load = 0.0;
        assert!(cluster.reaches(3000, Cluster::has_converged));
        for (index, backup) in pair.into_iter().zip(backups) {
            cluster.crash(index);
            cluster.stores[index] = backup;
            cluster.start(index);
        }
        assert!(cluster.reaches(5000, |it| it.leader().is_some() && all_recovered(it)));
    }
}

#[test]
fn a_pair_whose_two_stores_are_lost_waits_for_the_operator() {
    let (mut cluster, pair) = pair_without(2, 0);
    for index in pair {
        cluster.crash(index);
        cluster.stores[index] = Arc::default();
    }
    (0..3).for_each(|index| cluster.start(index));
    assert!(!cluster.reaches(15_000, |it| it.leader().is_some()));
}

/// The third counts the vote of only one of them.
#[test]
fn the_operators_word_to_either_of_two_emptied_replicas_is_enough_beside_an_uncommitted_mark() {
    for told in [1, 2] {
        let (mut cluster, leader) = serving(0);
        let emptied = [1, 2].map(|place| (leader + place) % 3);
        cluster.conditions.load = 0.0;
        kill(&mut cluster, emptied[0]);
        assert!(cluster.reaches(2000, |it| standing(it, leader).away.is_some()));
        for index in emptied {
            cluster.crash(index);
            cluster.stores[index] = Arc::default();
        }
        cluster.run_for(2000);
        emptied.into_iter().for_each(|index| cluster.start(index));
        assert!(!cluster.reaches(5000, |it| it.leader().is_some()));
        cluster.processes[(leader + told) % 3].as_mut().unwrap().machine.go_on_from_third();
        assert!(cluster.reaches(5000, |it| all_recovered(it) && it.leader().is_some()));
    }
}

#[test]
#[should_panic(expected = "the two wait for the third")]
fn two_serve_though_one_restarts_just_after_the_third_falls_silent() {
    let (mut cluster, leader) = serving(0);
    let [silent, restarted] = [1, 2].map(|place| (leader + place) % 3);
    cluster.isolate(silent);
    assert!(commits_within(&mut cluster, AWAY_MS / 2));
    cluster.crash(restarted);
    cluster.start(restarted);
    assert!(commits_within(&mut cluster, 3 * AWAY_MS), "the two wait for the third");
}

/// A replica that hears nobody closes its links after 3 s, as if its process had ended.
#[test]
fn a_deaf_replica_is_marked_no_sooner_than_a_silent_one() {
    for seed in 0..9 {
        let ((mut cluster, _), deaf) = (serving(seed), seed as usize % 3);
        (0..3).for_each(|from| cluster.cut[from][deaf] = true);
        assert!(!cluster.reaches(3000, |it| !has_no_mark(it)));
        cluster.close_links(deaf);
        assert!(!cluster.reaches(AWAY_MS - 3200, |it| !has_no_mark(it)), "it is marked early");
        assert!(cluster.reaches(3000, |it| !has_no_mark(it)), "it is never marked");
    }
}
