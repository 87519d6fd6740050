//! The wallet's thread: it keeps the phone online, and does its callers' work between turns.

use std::fs::File;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::poll_fn;
use tallyfern_wallet::phone::{Keystore, Phone};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Notify, mpsc};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep_until};

use crate::clerk::{self, SharedOffice};
use crate::desk::Desk;
use crate::jobs::Jobs;
use crate::seat::SharedPhone;
use crate::{Access, Caller, Door, Office, Refusal, Seat, follow, http, office, webhooks};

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
    pub fn bind(
        phone: Phone,
        keystore: Arc<dyn Keystore>,
        address: SocketAddr,
    ) -> Result<Self, Refusal> {
        let deaf = |error| Refusal::invalid(format!("cannot listen on {address}: {error}"));
        let listener = http::listen(address).map_err(deaf)?;
        let (address, store) = (listener.local_addr().map_err(deaf)?, phone.store());
        // First, as commands wait for it, and a long history takes time to follow.
        let door = Door::put_up(store, address).map_err(office::unusable)?;
        let office = Access::new(Office::open(store)?, store, keystore).into_checked()?;
        follow(&office, store)?;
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
        let (desk, jobs, clerks_jobs) = Desk::new(&phone)?;
        let (pass, store) = (door.pass(phone.store()), phone.store().reader()?);
        let office =
            Arc::new(SharedOffice { office: Arc::new(Mutex::new(office)), bell: Notify::new() });
        let mut clerk = JoinSet::new();
        clerk.spawn(clerk::work(office.clone(), store, desk.clone(), clerks_jobs));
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
            Some(Ok(failure)) = clerk.join_next() => failure?,
            () = stop => {}
        }
        tasks.shutdown().await;
        clerk.shutdown().await;
        let mut phone = shared.hold().await;
        phone.run_until(LAST_PAGE_WAIT, drop, |it| !it.wallet().is_writing_diary()).await?;
        phone.go_offline().await;
        // The readers go first, so that the wallet's own connection is the last, and empties its log.
        drop((desk, phone));
        Ok(())
    }
}

async fn drive(
    shared: &SharedPhone,
    office: &SharedOffice,
    desk: &Desk,
    mut jobs: Jobs<Phone>,
) -> Result<(), Refusal> {
    let mut next_wake = Instant::now() + WAKE;
    loop {
        let mut phone = shared.hold().await;
        office.bell.notify_one();
        desk.renew_outline(&phone);
        tokio::select! {
            stepped = phone.step() => stepped?,
            round = jobs.next_round() => {
                let office = office.office.lock().await;
                let replies = phone.without_storing(|phone| office.transact(|| round.work(&office, phone)));
                drop(office);
                // Payments are stored after their keys and charges, and never without them.
                let replies = replies.inspect_err(|_| phone.halt())?;
                phone.store_queued()?;
                replies.send();
            }
            () = sleep_until(next_wake) => {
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
