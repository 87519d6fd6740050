//! Checks that a tower goes on acknowledging as it grows, and after a restart. It takes about ten
//! minutes, and 5 GB of disk.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Duration;

use rand::{RngCore, SeedableRng};
use support::network::seed;
use support::phone::{Uploader, junk};
use support::sockets::{Site, disk_bytes, files};
use tallyfern_wire::Tag;
use tallyfern_wire::envelope::Record;
use tokio::time::timeout;

fn uploader(number: usize) -> Uploader {
    Uploader::new(Tag(*seed("tag", number).0.first_chunk().unwrap()), number, 0, 0)
}

/// Large records only make it quick: the tests of `tallyfern-disk` try the same with usual ones.
#[tokio::main(worker_threads = 2)]
async fn main() {
    support::sockets::become_tower_if_asked().await;
    let site = Site::new(&std::env::temp_dir(), 1, 150).await;
    let uploaders = Vec::from_iter((0..500).map(uploader));
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let mut tower = site.start(0);
    let mut link = site.connect(0).await;
    let mut stalls = Vec::new();
    let lots = (0..250).flat_map(|state| uploaders.chunks(20).map(move |lot| (state, lot)));
    for (state, lot) in lots {
        let uploads = Vec::from_iter(lot.iter().map(|uploader| {
            let mut bytes = vec![0; 40_000];
            random.fill_bytes(&mut bytes);
            uploader.upload(&[Record { bytes, ..junk(state) }])
        }));
        if timeout(Duration::from_secs(90), link.upload(&uploads)).await.is_err() {
            let megabytes = disk_bytes(&files(&site.data_dir(0))) / 1_000_000;
            println!("no answer for 90 s at {megabytes} MB, from process {:?}", tower.id());
            stalls.push(megabytes);
            if stalls.len() == 2 {
                break;
            }
            tower.kill().await.unwrap();
            tower = site.start(0);
            link = site.connect(0).await;
        }
    }
    assert!(stalls.is_empty(), "the tower stopped answering at these sizes, in MB: {stalls:?}");
}
