//! Tunnels between the servers of one group, and the thread that copies bytes through them.
//!
//! A tunnel begins with its errand. The far end answers with a random challenge, and carries nothing
//! until it has an HMAC of both under the group's key.

use std::collections::BTreeMap;
use std::io;
use std::net::{self, IpAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::{DhPublic, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::framing::{Opening, put_datagram};
use crate::knock::{answer_knock, take_knock};
use crate::names::{self, Route};
use crate::pace::Pace;

/// For each step before bytes flow.
const SETUP_TIMEOUT: Duration = Duration::from_secs(3);
/// Callers that have yet to ask, and as many tunnels that have yet to prove themselves.
const MAX_UNKNOWN: usize = 512;
/// Each takes two of the file descriptors that a follower keeps for when it leads.
const MAX_CARRIED: usize = 7000;
/// Each second, to a leader that has no time. It tells all whom it hears to wait, so few ask for a
/// detour unless the network loses packets, and then more would add to that.
const RATIONED_CALLERS: usize = 10;

/// Servers with one link key, of which one leads.
pub struct Group {
    pub key: Secret,
    /// By index, where each of the others takes tunnels.
    pub others: BTreeMap<usize, String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Leader {
    pub index: usize,
    /// If not, only a few callers are carried to it.
    pub has_time: bool,
}

#[derive(Serialize, Deserialize)]
enum Errand {
    /// To the address at this place among the server's.
    Out { server: DhPublic, place: usize },
    /// To the leader's own listener.
    In { caller: IpAddr },
}

/// One for each server of a [`Group`]. It has a thread of its own, as a follower's dozes.
#[derive(Clone)]
pub struct Ferry(Arc<Shared>);

type Entrance = Box<dyn Fn(net::TcpStream, IpAddr) + Send + Sync>;

struct Shared {
    group: Group,
    servers: watch::Sender<BTreeMap<DhPublic, Vec<String>>>,
    runtime: Handle,
    leader: watch::Sender<Option<Leader>>,
    entrance: OnceLock<Entrance>,
    unknown_callers: Arc<Semaphore>,
    unknown_tunnels: Arc<Semaphore>,
    carried: Arc<Semaphore>,
    carried_in: AtomicU64,
    ration: Mutex<Pace>,
    is_congested: AtomicBool,
    is_jammed: AtomicBool,
    _running: oneshot::Sender<()>,
}

impl Ferry {
    pub fn start(group: Group) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (_running, ended) = oneshot::channel();
        let ferry = Self(Arc::new(Shared {
            group,
            servers: watch::Sender::default(),
            runtime: runtime.handle().clone(),
            leader: watch::Sender::new(None),
            entrance: OnceLock::new(),
            unknown_callers: Arc::new(Semaphore::new(MAX_UNKNOWN)),
            unknown_tunnels: Arc::new(Semaphore::new(MAX_UNKNOWN)),
            carried: Arc::new(Semaphore::new(MAX_CARRIED)),
            carried_in: AtomicU64::new(0),
            ration: Mutex::new(Pace::new(RATIONED_CALLERS)),
            is_congested: AtomicBool::new(false),
            is_jammed: AtomicBool::new(false),
            _running,
        }));
        thread::Builder::new().name("ferry".into()).spawn(move || runtime.block_on(ended))?;
        Ok(ferry)
    }

    /// The addresses of all that a leader dials, by link key. No tunnel leads anywhere else.
    pub fn set_servers(&self, servers: BTreeMap<DhPublic, Vec<String>>) {
        self.0.servers.send_replace(servers);
    }

    /// Callers that are being carried to an earlier leader are cut off, and so dial again.
    pub fn set_leader(&self, leader: Option<Leader>) {
        self.0.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader);
    }

    /// Whether this server's own packets have lately been late or lost, or it has long had no leader.
    pub fn set_congested(&self, is_congested: bool) {
        self.0.is_congested.store(is_congested, Relaxed);
    }

    pub fn is_congested(&self) -> bool {
        self.0.is_congested.load(Relaxed)
    }

    /// If so, a caller that the leader does not answer would fare no better by TCP, or through here.
    pub(crate) fn is_crowded(&self) -> bool {
        self.is_congested() && !self.0.leader.borrow().is_some_and(|it| it.has_time)
    }

    /// The links within the group are as late as those that leave it. A detour would then win a trial
    /// only by luck, and add its traffic to the links that the group needs most.
    pub fn set_jammed(&self, is_jammed: bool) {
        self.0.is_jammed.store(is_jammed, Relaxed);
    }

    pub(crate) fn is_jammed(&self) -> bool {
        self.0.is_jammed.load(Relaxed)
    }

    /// How many callers the others have brought to this server since it started.
    pub fn carried_in(&self) -> u64 {
        self.0.carried_in.load(Relaxed)
    }

    pub(crate) fn server_count(&self) -> usize {
        self.0.servers.borrow().len()
    }

    pub(crate) fn others(&self) -> impl Iterator<Item = usize> {
        self.0.group.others.keys().copied()
    }

    /// Takes each caller that the others bring, with its address.
    pub fn set_entrance(&self, entrance: Entrance) {
        self.0.entrance.set(entrance).ok();
    }

    /// A tunnel to the entrance of `leader`.
    pub async fn bring(&self, caller: IpAddr, leader: usize) -> io::Result<TcpStream> {
        self.open(leader, &Errand::In { caller }).await
    }

    pub(crate) async fn connect_through(
        &self,
        other: usize,
        server: DhPublic,
        place: usize,
    ) -> io::Result<TcpStream> {
        self.open(other, &Errand::Out { server, place }).await
    }

    /// A socket that has come to this server's listener while it does not lead.
    pub(crate) fn take_caller(&self, caller: TcpStream) {
        let leader = *self.0.leader.borrow();
        if let Some(leader) = leader
            && let Ok(place) = self.0.unknown_callers.clone().try_acquire_owned()
            && let Ok(caller) = caller.into_std()
        {
            self.0.runtime.spawn(self.clone().carry(caller, leader, place));
        }
    }

    /// One whose opening has been read.
    pub(crate) fn answer_knock(&self, knock: net::TcpStream) {
        if let Ok(place) = self.0.unknown_callers.clone().try_acquire_owned() {
            self.0.runtime.spawn(async move {
                let _place = place;
                answer_knock(TcpStream::from_std(knock)?).await
            });
        }
    }

    pub(crate) fn take_tunnel(&self, tunnel: net::TcpStream, errand: Vec<u8>) {
        if let Ok(place) = self.0.unknown_tunnels.clone().try_acquire_owned() {
            self.0.runtime.spawn(self.clone().run_errand(tunnel, errand, place));
        }
    }

    async fn carry(
        self,
        caller: net::TcpStream,
        Leader { index: leader, has_time }: Leader,
        unknown: OwnedSemaphorePermit,
    ) -> io::Result<()> {
        let (mut caller, wanted) = (TcpStream::from_std(caller)?, Opening::Detour.start());
        if timeout(SETUP_TIMEOUT, take_knock(&mut caller)).await?? {
            return answer_knock(caller).await;
        }
        let mut asked = vec![0; wanted.len()];
        timeout(SETUP_TIMEOUT, caller.read_exact(&mut asked)).await??;
        let is_taken = asked == wanted && (has_time || self.take_ration());
        let Some(_place) = self.0.carried.try_acquire().ok().filter(|_| is_taken) else {
            return Ok(());
        };
        drop(unknown);
        let tunnel = self.bring(caller.peer_addr()?.ip(), leader).await?;
        caller.set_nodelay(true)?;
        caller.write_all(&wanted).await?;
        let mut leaders = self.0.leader.subscribe();
        tokio::select! {
            ended = splice(caller, tunnel) => ended,
            _ = leaders.wait_for(|it| it.is_some_and(|it| it.index != leader)) => Ok(()),
        }
    }

    fn take_ration(&self) -> bool {
        let (mut ration, now) = (self.0.ration.lock().expect("no holder panics"), Instant::now());
        ration.rests_until(now).is_none().then(|| ration.spend(1, now)).is_some()
    }

    async fn open(&self, other: usize, errand: &Errand) -> io::Result<TcpStream> {
        let address = self.0.group.others.get(&other).ok_or(io::ErrorKind::NotFound)?;
        let (errand, mut opening) = (codec::encode(errand), Opening::Tunnel.start());
        put_datagram(&mut opening, &errand);
        let opened = async {
            let (mut tunnel, mut challenge) = (connect(address).await?, [0; 32]);
            tunnel.write_all(&opening).await?;
            tunnel.read_exact(&mut challenge).await?;
            tunnel.write_all(&self.proof(&challenge, &errand)).await?;
            Ok(tunnel)
        };
        timeout(SETUP_TIMEOUT, opened).await?
    }

    async fn run_errand(
        self,
        tunnel: net::TcpStream,
        errand: Vec<u8>,
        unknown: OwnedSemaphorePermit,
    ) -> io::Result<()> {
        let mut tunnel = TcpStream::from_std(tunnel)?;
        let (challenge, mut proof) = (Secret::random().0, [0; 32]);
        tunnel.write_all(&challenge).await?;
        timeout(SETUP_TIMEOUT, tunnel.read_exact(&mut proof)).await??;
        if proof != self.proof(&challenge, &errand) {
            return Ok(());
        }
        drop(unknown);
        match codec::decode(&errand).map_err(io::Error::other)? {
            Errand::Out { server, place } => {
                let address =
                    self.0.servers.borrow().get(&server).and_then(|it| it.get(place).cloned());
                let address = address.as_ref();
                let onward = connect(address.ok_or(io::ErrorKind::NotFound)?);
                splice(tunnel, timeout(SETUP_TIMEOUT, onward).await??).await
            }
            Errand::In { caller } => {
                let enter = self.0.entrance.get().ok_or(io::ErrorKind::NotFound)?;
                self.0.carried_in.fetch_add(1, Relaxed);
                enter(tunnel.into_std()?, caller);
                Ok(())
            }
        }
    }

    fn proof(&self, challenge: &[u8; 32], errand: &[u8]) -> [u8; 32] {
        self.0.group.key.derive("tunnel", &[challenge, errand]).0
    }
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    let stream = names::connect_by(address, Route::Wired).await?;
    stream.set_nodelay(true)?;
    stream.set_zero_linger()?;
    Ok(stream)
}

async fn splice(mut one: TcpStream, mut other: TcpStream) -> io::Result<()> {
    copy_bidirectional(&mut one, &mut other).await.map(drop)
}
