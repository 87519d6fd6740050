//! The wallet's thread: it keeps the phone online, and does its callers' work between turns.

use std::fs::File;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::poll_fn;
use tallyfern_wallet::phone::Phone;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep_until};

use crate::desk::{Desk, Job};
use crate::following::forget_old_events;
use crate::seat::SharedPhone;
use crate::{Caller, Door, Office, Refusal, Seat, Time, follow, http, office, webhooks};

/// Jobs that share one write.
const MAX_ROUND: usize = 256;
/// Commands that run at once. As many more can wait.
const MAX_COMMANDS: usize = 256;
/// A wallet tries some things only once in a wake, such as a silent tower or an earlier relay. So
/// the daemon begins a new wake this often.
const WAKE: Duration = Duration::from_secs(300);
/// For towers to get the diary's last pages as the daemon stops.
const LAST_PAGE_WAIT: Duration = Duration::from_secs(4);

pub struct Daemon {
    phone: Phone,
    office: Office,
    listener: TcpListener,
    address: SocketAddr,
    door: (Door, File),
}

impl Daemon {
    /// Callers can connect from now on, and are answered once it [runs](Self::run).
    pub async fn bind(phone: Phone, address: SocketAddr) -> Result<Self, Refusal> {
        let deaf = |error| Refusal::invalid(format!("cannot listen on {address}: {error}"));
        let listener = TcpListener::bind(address).await.map_err(deaf)?;
        let (address, office) =
            (listener.local_addr().map_err(deaf)?, Office::open(phone.store())?);
        follow(&office, phone.store())?;
        let door = Door::put_up(phone.store(), address).map_err(office::unusable)?;
        Ok(Self { phone, office, listener, address, door })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Runs until `stop`, or until a write fails. Writes block the calling thread, so the runtime
    /// needs others for the callers. `run_command` gets what a process has given to [`Door::call`].
    pub async fn run(
        self,
        run_command: impl AsyncFn(Seat, String, Caller),
        stop: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        let Self { phone, office, listener, door: (door, _lock), .. } = self;
        let ((desk, jobs), pass) = (Desk::new(&phone)?, door.pass(phone.store()));
        let (shared, (commands, mut called)) =
            (SharedPhone::new(phone), mpsc::channel(MAX_COMMANDS));
        let mut tasks = JoinSet::new();
        tasks.spawn(http::serve(
            listener,
            http::router(desk.clone(), shared.clone(), &pass, commands),
        ));
        tasks.spawn(webhooks::deliver_all(desk.clone()));
        let attend = async |(command, caller): (String, Caller)| {
            tokio::select! {
                () = async { run_command(shared.seat().await, command, caller.clone()).await } => {}
                () = caller.gone() => {}
            }
        };
        tokio::select! {
            failure = drive(&shared, &office, &desk, jobs) => failure?,
            () = poll_fn(|it| called.poll_recv(it)).for_each_concurrent(MAX_COMMANDS, &attend) => {}
            () = stop => {}
        }
        tasks.shutdown().await;
        let mut phone = shared.hold().await;
        phone.run_until(LAST_PAGE_WAIT, drop, |it| !it.wallet().is_writing_diary()).await?;
        phone.go_offline().await;
        // The readers go first, so that the wallet's own connection is the last, and empties its log.
        drop((desk, phone));
        Ok(())
    }
}

async fn drive(
    shared: &Arc<SharedPhone>,
    office: &Office,
    desk: &Desk,
    mut jobs: mpsc::Receiver<Job>,
) -> Result<(), Refusal> {
    let (mut round, mut next_wake) = (Vec::new(), Instant::now() + WAKE);
    loop {
        let mut phone = shared.hold().await;
        desk.announce(follow(office, phone.store())?, phone.directory());
        tokio::select! {
            stepped = phone.step() => stepped?,
            _ = jobs.recv_many(&mut round, MAX_ROUND) => work(office, &mut phone, round.drain(..))?,
            () = sleep_until(next_wake) => {
                forget_old_events(office, phone.store(), Time::now())?;
                phone.go_offline().await;
                next_wake = Instant::now() + WAKE;
            }
            () = shared.wanted() => continue,
        }
        shared.announce(phone.take_events().collect());
        drop(phone);
        yield_now().await;
    }
}

fn work(
    office: &Office,
    phone: &mut Phone,
    round: impl Iterator<Item = Job>,
) -> Result<(), Refusal> {
    let replies: Vec<_> =
        office.transact_with(phone, |phone| round.map(|job| job(office, phone)).collect())?;
    replies.into_iter().for_each(|reply| reply());
    Ok(())
}
