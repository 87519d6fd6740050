//! Following the directory, and keeping a link to each relay while the network requires passes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_chain::{ChainClient, KnownDirectory};
use tallyfern_net::{Event, LinkId, Switchboard};
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::directory::{Directory, RelayEntry, RelayStatus};
use tallyfern_wire::pass::PASS_LINK_HELLO;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::links::dial_only;
use crate::{Folder, Liaison};

const ASK_CHAIN_EVERY: Duration = Duration::from_secs(1);
const CHAIN_PATIENCE: Duration = Duration::from_secs(3);
/// A change to a pass waits this long at most.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The folder's directory, after it has taken any later one that the chain gives in time.
pub async fn latest_directory(folder: &Folder) -> anyhow::Result<Directory> {
    let known = folder.directory()?;
    let later = later_directory(folder, &known, &ChainClient::new(known.chain.as_str())).await;
    Ok(later?.unwrap_or(known))
}

async fn later_directory(
    folder: &Folder,
    known: &Directory,
    chain: &ChainClient,
) -> anyhow::Result<Option<Directory>> {
    let asked = timeout(CHAIN_PATIENCE, chain.directory(KnownDirectory::of(known))).await;
    if let Ok(Ok(Some(signed))) = asked {
        folder.keep_directory(&signed)?;
    }
    // The operator can also put one there.
    Ok(Some(folder.directory()?).filter(|it| it.is_later_than(known)))
}

pub(crate) async fn follow_directory(folder: Folder, latest: watch::Sender<Directory>) {
    let mut chain = ChainClient::new(latest.borrow().chain.as_str());
    loop {
        let known = latest.borrow().clone();
        match later_directory(&folder, &known, &chain).await {
            Ok(Some(later)) => {
                chain = ChainClient::new(later.chain.as_str());
                latest.send_replace(later);
            }
            Ok(None) => {}
            Err(error) => tracing::warn!("a later directory cannot be taken: {error:#}"),
        }
        sleep(ASK_CHAIN_EVERY).await;
    }
}

/// It ends only if it fails.
pub(crate) async fn serve_relays(
    mut liaison: Liaison,
    own_key: Arc<DhKey>,
    mut directory: watch::Receiver<Directory>,
) -> anyhow::Result<()> {
    let (switchboard, mut events) = Switchboard::new();
    let mut links = BTreeMap::new();
    directory.mark_changed();
    loop {
        if directory.has_changed()? {
            redial(&switchboard, &own_key, &directory.borrow_and_update(), &mut links);
        }
        let mut batch = Vec::new();
        timeout(LOOK_EVERY, events.recv_many(&mut batch, 256)).await.ok();
        let (switchboard, known) = (switchboard.clone(), links);
        (liaison, links) = spawn_blocking(move || {
            batch.into_iter().for_each(|it| take(&mut liaison, &switchboard, &known, it));
            let news = liaison.take_news();
            let news = news.inspect_err(|error| tracing::error!(%error, "no news can be read"));
            news.into_iter().flatten().for_each(|(to, frame)| switchboard.send(to, frame));
            (liaison, known)
        })
        .await?;
    }
}

fn take(
    liaison: &mut Liaison,
    switchboard: &Switchboard,
    links: &BTreeMap<LinkId, RelayEntry>,
    event: Event,
) {
    match event {
        Event::Dialled { link, connection } => {
            links.get(&link).into_iter().for_each(|it| liaison.on_dialled(connection, it.id))
        }
        Event::Frame { connection, bytes } => match liaison.on_frame(connection, &bytes) {
            Ok(answer) => answer.into_iter().for_each(|it| switchboard.send(connection, it)),
            Err(error) => {
                tracing::warn!("a relay's link is ended: {error:#}");
                switchboard.close(connection);
            }
        },
        Event::Closed { connection, .. } => liaison.on_closed(connection),
        Event::Accepted { .. } => {}
    }
}

fn redial(
    switchboard: &Switchboard,
    own_key: &Arc<DhKey>,
    directory: &Directory,
    links: &mut BTreeMap<LinkId, RelayEntry>,
) {
    // Until it is listed, its book may lack passes.
    let serves = directory.pass_rules().is_some() && directory.is_registrars_key(&own_key.public());
    let is_wanted = |it: &&RelayEntry| serves && it.status != RelayStatus::Abandoned;
    let wanted = Vec::from_iter(directory.relays.iter().filter(is_wanted));
    dial_only(switchboard, (own_key, PASS_LINK_HELLO), &wanted, links);
}
