//! Replicas on real sockets and real disks.

mod damage;
mod deltas;
mod folders;
mod group;
mod pairs;
mod power;
mod slow_disks;
mod upgrade;

use group::{Group, copy_folder, own_addresses, put};
use tallyfern_replica::{Batch, Config, Event, MAX_KEY_BYTES, MAX_VALUE_BYTES, Replica};
use tallyfern_wire::crypto::Secret;

#[tokio::test]
async fn a_lone_replica_keeps_the_last_write_to_each_key_over_a_restart() {
    let mut group = Group::started(1).await;
    let mut batch = put("gone", 5);
    batch.delete(b"gone".into());
    batch.delete(b"back".into());
    batch.put(b"back".into(), b"again".into());
    batch.put(Vec::new(), Vec::new());
    batch.put(vec![0xff; MAX_KEY_BYTES], vec![1]);
    group.commit([put("back", 9), batch, Batch::default()]).await;
    group.stop(0);
    group.start_all().await;
    let state = group.running[&0].0.applied();
    assert_eq!(state.get(b"back").unwrap().as_deref(), Some(&b"again"[..]));
    assert!(state.get(b"gone").unwrap().is_none());
    assert_eq!([&b"b"[..], b"c", b"\xff"].map(|prefix| state.scan(prefix).count()), [1, 0, 1]);
}

#[tokio::test]
async fn each_new_leader_holds_all_that_was_committed() {
    let mut group = Group::started(3).await;
    for round in 0..3 {
        group.commit((0..200).map(|key| put(key * round, 100 + key))).await;
        group.commit_under_any_leader(vec![put("large", 5 << 20), Batch::default()]).await;
        let old_leader = group.leader;
        group.stop(old_leader);
        group.elect().await;
        group.commit([put(format!("without {old_leader}"), 10)]).await;
        group.start(old_leader).await;
        group.catch_up(old_leader).await;
    }
}

#[tokio::test]
async fn a_group_that_restarts_all_at_once_recovers_though_one_disk_is_empty_and_one_lags() {
    let mut group = Group::started(3).await;
    let (lagging, emptied) = group.followers();
    group.stop(lagging);
    group.commit([put("on two disks", 10)]).await;
    group.running.clear();
    std::fs::remove_dir_all(group.path(emptied)).unwrap();
    group.start_all().await;
    group.catch_up(lagging).await;
    group.catch_up(emptied).await;
}

#[tokio::test]
async fn a_replica_with_an_old_disk_and_one_that_lagged_wait_for_the_third() {
    let mut group = Group::started(3).await;
    group.running.clear();
    (0..3).for_each(|index| copy_folder(&group.path(index), &group.path(format!("old {index}"))));
    group.start_all().await;
    let (third, (lagging, amnesiac)) = (group.leader, group.followers());
    group.stop(lagging);
    group.commit([put("on two disks", 10)]).await;
    group.running.clear();
    std::fs::remove_dir_all(group.path(amnesiac)).unwrap();
    std::fs::rename(group.path(format!("old {amnesiac}")), group.path(amnesiac)).unwrap();
    group.start(lagging).await;
    group.start(amnesiac).await;
    group.expect_no_event().await;
    group.start(third).await;
    group.elect().await;
}

#[tokio::test]
async fn an_empty_replacement_at_a_new_address_copies_the_state_while_the_leader_serves() {
    let mut group = Group::started(3).await;
    group.commit((0..2000).map(|key| put(key, 2000))).await;
    let (replaced, other) = group.followers();
    group.catch_up(replaced).await;
    group.stop(replaced);
    std::fs::remove_dir_all(group.path(replaced)).unwrap();
    group.addresses[replaced] = own_addresses(1).remove(0);
    group.start(replaced).await;
    for key in 0..100 {
        group.commit([put(key, 10)]).await;
    }
    group.catch_up(replaced).await;
    group.stop(other);
    group.commit([put("on the replacement", 10)]).await;
}

#[tokio::test]
async fn a_leader_with_no_followers_confirms_nothing_and_is_deposed() {
    let mut group = Group::started(3).await;
    group.commit([Batch::default()]).await;
    let (one, other) = group.followers();
    group.stop(one);
    group.stop(other);
    group.propose(Batch::default());
    group.propose(put("alone", 10));
    assert!(matches!(group.next_event().await, (_, Some(Event::Deposed))));
}

#[tokio::test]
async fn a_replica_with_another_key_is_not_heard() {
    let mut group = Group::stopped(3);
    group.start(0).await;
    group.start(1).await;
    let stranger = Config { key: Secret([8; 32]), ..group.config(2) };
    group.running.insert(2, Replica::start(stranger).await.unwrap());
    group.expect_no_event().await;
}

#[tokio::test]
async fn a_batch_past_a_limit_deposes_the_leader_and_is_not_applied() {
    let mut group = Group::started(1).await;
    for too_large in [put("value", MAX_VALUE_BYTES + 1), put("k".repeat(MAX_KEY_BYTES + 1), 1)] {
        group.propose(too_large);
        assert!(matches!(group.next_event().await, (_, Some(Event::Deposed))));
        group.running[&0].0.propose(group.term, 2, put("of an ended term", 1));
        group.elect().await;
    }
}

/// That these cause no election is checked in simulated time, which a busy machine cannot stretch.
#[tokio::test]
async fn a_burst_of_large_batches_commits() {
    let mut group = Group::started(3).await;
    let numbered = |number| {
        let mut batch = put("large", 6 << 20);
        batch.append(put("number", number));
        batch
    };
    group.commit_under_any_leader((0..30).map(numbered).collect()).await;
}

#[tokio::test]
async fn a_batch_larger_than_any_frame_commits_whole() {
    let (mut group, mut batch) = (Group::started(3).await, Batch::default());
    (0..40).for_each(|number| batch.append(put(format!("large {number}"), 1 << 20)));
    group.commit_under_any_leader(vec![batch]).await;
}
