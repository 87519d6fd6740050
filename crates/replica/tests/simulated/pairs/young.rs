//! Both of a pair stop just after their first commit as a pair.

use super::*;

fn recovers(seed: u64, age_ms: u64, loses_disk: bool) -> bool {
    let ((mut cluster, _), gone) = (serving(seed), seed as usize % 3);
    let pair = [(gone + 1) % 3, (gone + 2) % 3];
    kill(&mut cluster, gone);
    let is_marked = |it: &Cluster| pair.iter().all(|&one| standing(it, one).away == Some(gone));
    assert!(cluster.reaches(3000, is_marked) && commits_within(&mut cluster, 3000));
    cluster.run_for(age_ms);
    pair.iter().for_each(|&it| cluster.crash(it));
    if loses_disk {
        cluster.stores[pair[seed as usize % 2]] = Arc::default();
    }
    pair.iter().for_each(|&it| cluster.start(it));
    cluster.reaches(5000, |it| pair.iter().all(|&one| it.has_recovered(one)))
}

fn assert_recovers(loses_disk: bool) {
    assert!((0..6).all(|seed| recovers(seed, 3000, loses_disk)), "an older pair fails too");
    let stuck = Vec::from_iter((0..30).filter(|&seed| !recovers(seed, 0, loses_disk)));
    assert!(stuck.is_empty(), "the pair waits for the third: {stuck:?}");
}

#[test]
fn a_young_pair_that_restarts_on_its_own_disks_recovers() {
    assert_recovers(false);
}

#[test]
fn a_young_pair_that_restarts_with_one_empty_disk_recovers() {
    assert_recovers(true);
}

/// Proposals pile up behind the mark, past what Raft is given at once.
#[test]
fn a_pair_that_forms_under_load_splits_no_batch() {
    for seed in 0..20 {
        let (mut cluster, leader) = serving(seed);
        (cluster.conditions.load, cluster.slowness_ms) = (0.02, [150; 3]);
        kill(&mut cluster, (leader + 1) % 3);
        cluster.run_for(600 + 15 * seed);
        cluster.conditions.load = 1.0;
        cluster.run_for(300);
        (cluster.conditions.load, cluster.slowness_ms) = (0.0, [0; 3]);
        cluster.run_for(2000);
        cluster.start((leader + 1) % 3);
        assert!(cluster.reaches(5000, Cluster::has_converged));
    }
}
