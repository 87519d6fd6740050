//! Trying the public ports of a replica's mates. No phone needs a follower's until that one leads.

use std::time::Duration;

use tallyfern_admin::DirectoryFeed;
use tallyfern_net::names;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Config;

const TRY_EVERY: Duration = Duration::from_secs(2);
const DIAL_PATIENCE: Duration = Duration::from_secs(3);
const FAILURES_IN_A_ROW: u32 = 3;

/// Gives the mates that cannot be dialled, by their places in the latest directory.
pub(super) fn watch_mates(feed: &DirectoryFeed, config: &Config) -> watch::Receiver<Vec<usize>> {
    let ((unreached, watched), mut latest) = (watch::channel(Vec::new()), feed.watch());
    let (id, own) = (config.id, config.replica);
    tokio::spawn(async move {
        loop {
            let entry = latest.borrow_and_update().directory.relay(id).cloned();
            let _tries = watch_ports(&entry.expect("it was checked").addresses, own, &unreached);
            if latest.changed().await.is_err() {
                return;
            }
        }
    });
    watched
}

fn watch_ports(
    addresses: &[String],
    own: usize,
    unreached: &watch::Sender<Vec<usize>>,
) -> JoinSet<()> {
    let mut tries = JoinSet::new();
    for (mate, address) in addresses.iter().cloned().enumerate().filter(|(it, _)| *it != own) {
        let unreached = unreached.clone();
        tries.spawn(async move {
            let mut failures = 0u32;
            while !unreached.is_closed() {
                sleep(TRY_EVERY).await;
                // A failed look-up says nothing of the port.
                if names::resolve(&address).await.is_err() {
                    continue;
                }
                let dialled = timeout(DIAL_PATIENCE, names::connect(&address)).await;
                failures =
                    if matches!(dialled, Ok(Ok(_))) { 0 } else { failures.saturating_add(1) };
                unreached.send_modify(|all| {
                    all.retain(|&it| it != mate);
                    all.extend((failures >= FAILURES_IN_A_ROW).then_some(mate));
                });
            }
        });
    }
    tries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_mate_is_unreached_for_as_long_as_its_port_is_shut() {
        let bound = || {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind((tallyfern_net::own_loopback(), 0).into()).map(|()| socket).unwrap()
        };
        let [own, open, shut] = [bound(), bound(), bound()];
        let bound = [&own, &open, &shut].map(|it| it.local_addr().unwrap().to_string());
        // The resolver refuses an empty label without asking a server.
        let addresses = [&bound[..], &["no..name:1".into()]].concat();
        let (told, mut unreached) = watch::channel(Vec::new());
        let (_open, _tries) = (open.listen(64).unwrap(), watch_ports(&addresses, 0, &told));
        assert_eq!(*unreached.wait_for(|it| !it.is_empty()).await.unwrap(), [2]);
        let _opened = shut.listen(64).unwrap();
        unreached.wait_for(Vec::is_empty).await.unwrap();
    }
}
