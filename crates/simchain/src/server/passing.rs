//! How a follower passes its callers on to the leader.

use std::convert::Infallible;
use std::io;
use std::net::{self, IpAddr};
use std::sync::Arc;
use std::time::Duration;

use tallyfern_net::{Ferry, Group, names};
use tokio::io::{BufReader, copy, copy_buf};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

use super::Replicas;

/// Dialling fails while the leader is dead. Thousands of callers may wait, so the pause doubles.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// So many callers are on their way through the Raft port at once. A leader that is slow to greet a
/// crowd would otherwise get all of it there too.
const BROUGHT_AT_ONCE: usize = 64;
/// Of the leader's public address, so that callers seldom share Raft's port and network.
const HEAD_START: Duration = Duration::from_millis(200);
const PASSED_ON_BYTES: usize = 32 << 10;

/// A caller that a follower has brought through the Raft port, and its address.
pub(super) type Carried = (net::TcpStream, IpAddr);

pub(super) fn start_ferry(replicas: &Replicas, port: mpsc::Sender<Carried>) -> io::Result<Ferry> {
    let all = replicas.raft_addresses.iter().cloned().enumerate();
    let ferry = Ferry::start(Group {
        key: replicas.key.derive("ferry key", &[]),
        others: all.filter(|(index, _)| *index != replicas.index).collect(),
    })?;
    // A follower that finds no place dials again.
    ferry.set_entrance(Box::new(move |tunnel, caller| _ = port.try_send((tunnel, caller))));
    Ok(ferry)
}

/// The leader mines for as long as Raft reaches it, so its callers must be able to go that way too.
#[derive(Clone)]
pub(super) struct WaysToLeader {
    leader: usize,
    public_address: String,
    ferry: Ferry,
    ferry_places: Arc<Semaphore>,
}

impl WaysToLeader {
    pub fn new(leader: usize, replicas: &Replicas, ferry: Ferry) -> Self {
        let ferry_places = Arc::new(Semaphore::new(BROUGHT_AT_ONCE));
        Self { leader, public_address: replicas.addresses[leader].clone(), ferry, ferry_places }
    }

    pub fn leader(&self) -> usize {
        self.leader
    }

    pub async fn connect(&self, caller: IpAddr) -> TcpStream {
        let through_raft_port = async {
            sleep(HEAD_START).await;
            let _place = self.ferry_places.acquire().await;
            until_greeted(|| self.ferry.bring(caller, self.leader)).await
        };
        tokio::select! {
            leader = until_greeted(|| names::connect(&self.public_address)) => leader,
            leader = through_raft_port => leader,
        }
    }
}

/// A leader that hangs still takes connections, but does not greet.
async fn until_greeted<F>(dial: impl Fn() -> F) -> TcpStream
where
    F: Future<Output = io::Result<TcpStream>>,
{
    let [mut pause, longest_pause] = RETRY_DELAYS;
    loop {
        if let Ok(leader) = dial().await
            && let Ok(1) = leader.peek(&mut [0]).await
        {
            return leader;
        }
        sleep(pause).await;
        pause = longest_pause.min(2 * pause);
    }
}

/// Until either side ends. The leader applies its limits, and ends an idle connection.
pub(super) async fn pass_on(
    mut caller: TcpStream,
    mut leader: TcpStream,
) -> io::Result<Infallible> {
    caller.set_nodelay(true)?;
    leader.set_nodelay(true)?;
    let (mut from_caller, mut to_caller) = caller.split();
    let (from_leader, mut to_leader) = leader.split();
    let mut from_leader = BufReader::with_capacity(PASSED_ON_BYTES, from_leader);
    tokio::select! {
        copied = copy(&mut from_caller, &mut to_leader) => copied?,
        copied = copy_buf(&mut from_leader, &mut to_caller) => copied?,
    };
    Err(io::ErrorKind::UnexpectedEof.into())
}
