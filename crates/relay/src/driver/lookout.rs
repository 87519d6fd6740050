//! Runs the [`Lookout`] on sockets of its own, beside the relay's turns.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_chain::ChainClient;
use tallyfern_net::{Event, Switchboard};
use tallyfern_replica::Liaison;
use tallyfern_wire::crypto::DhKey;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::dial_to;
use crate::tip::READ_MS;
use crate::{Errand, LOOK_MS, Lookout, Needs, Target};

/// `leading` is for [`Lookout::look`].
pub async fn run(
    mut lookout: Lookout,
    mut replica: Liaison,
    leading: watch::Receiver<Option<(u64, Needs)>>,
    link_key: Arc<DhKey>,
    chain_address: String,
) {
    let (switchboard, mut events) = Switchboard::new();
    let (mut dials, mut reads) = (HashMap::new(), JoinSet::new());
    let (started, mut looks) = (Instant::now(), interval(Duration::from_millis(LOOK_MS)));
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let now_ms = || started.elapsed().as_millis() as u64;
    loop {
        let errands = tokio::select! {
            _ = looks.tick() => lookout.look(now_ms(), leading.borrow().clone(), replica.seeks_heir()),
            Some((from, note)) = replica.next_note() => lookout.hear(now_ms(), from, &note),
            Some(read) = reads.join_next() => lookout.on_probed(Target::Chain, read.unwrap_or(false)),
            Some(event) = events.recv() => {
                let (Event::Frame { connection, .. } | Event::Closed { connection, .. }) = event
                else {
                    continue;
                };
                let Some(node) = dials.remove(&connection) else { continue };
                switchboard.close(connection);
                lookout.on_probed(Target::Server(node), matches!(event, Event::Frame { .. }))
            }
        };
        for errand in errands {
            match errand {
                Errand::Tell { replica: to, note } => replica.tell(to, note),
                Errand::HandOver { term, heir } => replica.hand_over(term, heir),
                Errand::NameHeirs(heirs) => replica.name_heirs(heirs),
                Errand::Read => {
                    // A new link, as a new leader would need one.
                    let chain = ChainClient::new(&chain_address);
                    reads.spawn(async move {
                        let tip = timeout(Duration::from_millis(READ_MS), chain.tip()).await;
                        matches!(tip, Ok(Ok(_)))
                    });
                }
                Errand::Dial { node, addresses, peer_key, hello } => {
                    let dial = dial_to(node, addresses, link_key.clone(), peer_key, hello);
                    dials.insert(switchboard.dial(dial), node);
                }
            }
        }
    }
}
