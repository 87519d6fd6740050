//! Which of a pair has the slow host.
//!
//! Every relay and tower waits for the chain's leader, so it must not stay behind a full link. Three
//! replicas tell that by timing each other. Two see the same link from both ends, so each times a
//! dial to the towers' hosts instead. The kernel answers those, and no caller has a say.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use tallyfern_net::names;
use tallyfern_replica::{Liaison, Vitals};
use tallyfern_wire::directory::Directory;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

const DIAL_EVERY: Duration = Duration::from_millis(250);
/// For the host that was quickest last time. A lost packet costs this much, which counts as far.
const HEAD_START: Duration = Duration::from_millis(300);
const NO_ANSWER: Duration = Duration::from_millis(Vitals::NO_ANSWER_MS as u64);
const MAX_HOSTS: usize = 16;

pub(super) async fn keep_reporting(replica: Liaison, directory: Option<PathBuf>) -> Infallible {
    let mut quickest = None;
    loop {
        let mut hosts_ms = None;
        if let Some(directory) = directory.as_ref().filter(|_| replica.standing().away.is_some()) {
            let began = Instant::now();
            let answer = timeout(NO_ANSWER, first_to_answer(quickest.take(), directory.clone()));
            quickest = answer.await.ok().flatten();
            let took = if quickest.is_some() { began.elapsed() } else { NO_ANSWER };
            hosts_ms = Some(took.as_millis() as u32);
        }
        replica.report(Vitals { hosts_ms, ..Vitals::default() });
        sleep(DIAL_EVERY).await;
    }
}

/// Gives its address.
async fn first_to_answer(favourite: Option<String>, directory: PathBuf) -> Option<String> {
    let mut dials = JoinSet::from_iter(favourite.map(dial));
    if let Ok(Some(address)) = timeout(HEAD_START, first_answer(&mut dials)).await {
        return Some(address);
    }
    let directory = spawn_blocking(move || Directory::read(&directory, None)).await.ok()?.ok()?;
    for address in one_tower_of_each_host(&directory) {
        dials.spawn(dial(address));
    }
    first_answer(&mut dials).await
}

async fn first_answer(dials: &mut JoinSet<Option<String>>) -> Option<String> {
    loop {
        if let Ok(Some(address)) = dials.join_next().await? {
            return Some(address);
        }
    }
}

/// A refusal is an answer too: the tower may be stopped, and its host is what is timed.
async fn dial(address: String) -> Option<String> {
    let servers = names::resolve(&address).await.ok()?;
    if servers.into_iter().any(|it| is_own_host(it).unwrap_or(false)) {
        return None;
    }
    let failure = names::connect(&address).await.err();
    failure.is_none_or(|it| it.kind() == io::ErrorKind::ConnectionRefused).then_some(address)
}

/// A tower there says nothing of this replica's link. This sends no packet.
fn is_own_host(server: SocketAddr) -> io::Result<bool> {
    let any = if server.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
    let socket = UdpSocket::bind(any)?;
    socket.connect(server)?;
    Ok(socket.local_addr()?.ip() == server.ip())
}

fn one_tower_of_each_host(directory: &Directory) -> impl Iterator<Item = String> {
    let towers = directory.keeping_groups().flat_map(|group| directory.group(group));
    let by_host = towers.filter_map(|it| Some((it.address.rsplit_once(':')?.0, &it.address)));
    BTreeMap::from_iter(by_host).into_values().take(MAX_HOSTS).cloned()
}
