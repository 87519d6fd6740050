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
#[should_panic(expected = "the pair waits for the third")]
fn a_young_pair_that_restarts_on_its_own_disks_recovers() {
    assert_recovers(false);
}

#[test]
#[should_panic(expected = "the pair waits for the third")]
fn a_young_pair_that_restarts_with_one_empty_disk_recovers() {
    assert_recovers(true);
}
