//! What goes on beside a leader's logic, in case that hangs.

use std::time::Duration;

use tallyfern_net::Switchboard;
use tallyfern_replica::{Observer, Replica};
use tokio::task::JoinSet;
use tokio::time::sleep;

/// Far more often than the replica asks for.
pub(super) const PULSE_EVERY: Duration = Duration::from_secs(1);
/// A load that takes longer may be stuck on the disk, and counts as a hang from then on.
const LOAD_PULSES: u32 = 60;

/// Waits for a load that runs on another thread.
pub(super) async fn pulsing<T>(replica: &Replica, load: impl Future<Output = T>) -> T {
    let pulses = async {
        for _ in 0..LOAD_PULSES {
            replica.pulse();
            sleep(PULSE_EVERY).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        loaded = load => loaded,
        never = pulses => never,
    }
}

/// Sends everybody on to the next leader once `term` is over, unless it is dropped first. Links stay
/// up, and dials are taken, with no help from the logic.
pub(super) fn hang_up_after(term: u64, replica: Observer, switchboard: Switchboard) -> JoinSet<()> {
    JoinSet::from_iter([async move {
        while replica.standing().ended_term < term {
            sleep(PULSE_EVERY).await;
        }
        switchboard.set_accepting(false);
        switchboard.close_all();
    }])
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyfern_net::{Dial, Event as Link, Limits};
    use tallyfern_replica::{Batch, Config, Event, MAX_KEY_BYTES};
    use tallyfern_wire::crypto::Secret;

    use super::*;

    #[tokio::test]
    async fn links_end_with_the_term_though_nobody_reads_the_replicas_events() {
        let folder = tempfile::tempdir().unwrap();
        let (addresses, data_dir) = (vec!["127.0.0.1:0".into()], folder.path().join("store"));
        let config =
            Config { index: 0, addresses, seats: Vec::new(), data_dir, key: Secret::random() };
        let (replica, mut events) = Replica::start(config).await.unwrap();
        let Some(Event::Leading { term, .. }) = events.recv().await else { panic!("no leader") };
        let ((relay, mut unread), (phone, mut heard)) = (Switchboard::new(), Switchboard::new());
        let key = Arc::new(Secret::random().link_key());
        let address = relay.listen("127.0.0.1:0", key.clone(), |_| Some(Limits::servers()));
        let addresses = vec![address.await.unwrap().to_string()];
        let _guard = hang_up_after(term, replica.observer(), relay.clone());
        let (peer_key, limits) = (key.public(), Limits::servers());
        phone.dial(Dial { addresses, own_key: key, peer_key, hello: Vec::new(), limits });
        let Some(Link::Accepted { connection, .. }) = unread.recv().await else {
            panic!("no link")
        };
        // A dial that is never answered ends by itself.
        relay.send(connection, vec![0]);
        while !matches!(heard.recv().await, Some(Link::Frame { .. })) {}

        let mut deposing = Batch::default();
        deposing.put(vec![0; MAX_KEY_BYTES + 1], Vec::new());
        replica.propose(term, 1, deposing);
        let closed = async { while !matches!(heard.recv().await, Some(Link::Closed { .. })) {} };
        tokio::time::timeout(Duration::from_secs(60), closed).await.expect("the link stays up");
    }
}
