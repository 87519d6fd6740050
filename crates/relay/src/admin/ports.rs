//! Trying the public ports of a replica's mates. No phone needs a follower's until that one leads.

use std::time::Duration;

use tallyfern_net::names;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const TRY_EVERY: Duration = Duration::from_secs(2);
const DIAL_PATIENCE: Duration = Duration::from_secs(3);
const FAILURES_IN_A_ROW: u32 = 3;

/// Gives the mates that cannot be dialled, by their places in `addresses`.
pub(super) fn watch_ports(addresses: &[String], own: usize) -> watch::Receiver<Vec<usize>> {
    let (unreached, watched) = watch::channel(Vec::new());
    for (mate, address) in addresses.iter().cloned().enumerate().filter(|(it, _)| *it != own) {
        let unreached = unreached.clone();
        tokio::spawn(async move {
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
    watched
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
        let (_open, mut unreached) = (open.listen(64).unwrap(), watch_ports(&addresses, 0));
        assert_eq!(*unreached.wait_for(|it| !it.is_empty()).await.unwrap(), [2]);
        let _opened = shut.listen(64).unwrap();
        unreached.wait_for(Vec::is_empty).await.unwrap();
    }
}
