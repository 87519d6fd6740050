//! Two replicas without the third, and a refill over a narrow link.

use std::time::Duration;

use tallyfern_replica::{Config, Replica};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::group::{Group, copy_folder, own_addresses, put};

async fn until_all_take_for_away(group: &Group, away: Option<usize>) {
    let standings = || group.running.values().map(|(replica, _)| replica.observer().standing());
    let agreed = async {
        while standings().any(|it| it.away != away || it.is_recovering) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), agreed).await.expect("the mark did not come");
}

#[tokio::test]
async fn a_pair_survives_a_kept_an_old_and_an_empty_disk_and_takes_the_third_back() {
    let mut group = Group::started(3).await;
    group.running.clear();
    (0..3).for_each(|it| copy_folder(&group.path(it), &group.path(format!("copy of {it}"))));
    group.start_all().await;
    let (gone, _) = group.followers();
    group.stop(gone);
    until_all_take_for_away(&group, Some(gone)).await;
    for disk in ["kept", "old", "empty"] {
        group.commit([put(disk, 10)]).await;
        let (leader, folder) = (group.leader, group.path(group.leader));
        group.catch_up(3 - gone - leader).await;
        group.stop(leader);
        if disk != "kept" {
            std::fs::remove_dir_all(&folder).unwrap();
        }
        if disk == "old" {
            copy_folder(&group.path(format!("copy of {leader}")), &folder);
        }
        group.start(leader).await;
        group.elect().await;
        until_all_take_for_away(&group, Some(gone)).await;
    }
    group.start(gone).await;
    until_all_take_for_away(&group, None).await;
    group.stop(group.leader);
    group.elect().await;
}

/// Passes on what is sent to `target` at once, and its answers at 1 Mbit/s.
async fn narrow_way_to(target: String) -> String {
    let address = own_addresses(1).remove(0);
    let listener = TcpListener::bind(&address).await.unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let Ok(far) = TcpStream::connect(&target).await else { continue };
            let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                (near.into_split(), far.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut from_near, &mut to_far).await });
            tokio::spawn(async move {
                let mut bytes = [0; 2500];
                while let Ok(count @ 1..) = from_far.read(&mut bytes).await
                    && to_near.write_all(&bytes[..count]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_micros(8 * count as u64)).await;
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn an_empty_replacement_refills_at_one_megabit() {
    let mut group = Group::started(3).await;
    group.commit_under_any_leader((0..100).map(|key| put(key, 20_000)).collect()).await;
    let (replaced, _) = group.followers();
    group.stop(replaced);
    let mut config = Config { data_dir: group.path("new"), ..group.config(replaced) };
    for address in &mut config.addresses {
        *address = narrow_way_to(address.clone()).await;
    }
    config.addresses[replaced] = own_addresses(1).remove(0);
    group.running.insert(replaced, Replica::start(config).await.unwrap());
    group.catch_up(replaced).await;
}
