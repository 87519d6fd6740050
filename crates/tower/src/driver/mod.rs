//! A tower on real sockets and a real disk.

mod admin;
mod chain;
mod listings;
mod lobby;
mod salvage;
mod shift;
mod trim;
mod upkeep;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use shift::{Ending, Shift};
use tallyfern_admin::DirectoryFeed;
use tallyfern_net::{Dial, Event, Limits, Switchboard, event_loop};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::store::DiskStore;
use crate::{Config, Input, Settings, StoreError, Tower};

/// Between tries to open a store that was open before.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// An opening syncs, so it lasts as long as the disk hangs.
const OPENING_PATIENCE: Duration = Duration::from_secs(15);

type Opened = Result<(Tower<DiskStore>, DiskStore), StoreError>;

/// Serves until an error that it cannot get over. It is safe to kill at any moment.
pub async fn run(config: Config) -> Result<()> {
    let Server { ended, stop: _running, admin: _serving, .. } = Server::start(config).await?;
    ended.await?
}

/// A tower inside this process. It stops when dropped.
pub struct Server {
    address: SocketAddr,
    stop: oneshot::Sender<()>,
    admin: tallyfern_admin::Server,
    ended: oneshot::Receiver<Result<()>>,
}

/// What outlasts the reopening of a store.
struct Post {
    settings: Settings,
    later_settings: watch::Receiver<Settings>,
    feed: DirectoryFeed,
    data_dir: PathBuf,
    /// It has taken too long, so the tower watches from what it can read meanwhile.
    opening: Option<JoinHandle<Opened>>,
    switchboard: Switchboard,
    links: mpsc::Receiver<Event>,
    questions: mpsc::Receiver<admin::Question>,
    stopped: oneshot::Receiver<()>,
    /// They run in turn as the event loop's logic, where they may block.
    writers: mpsc::UnboundedSender<Pin<Box<dyn Future<Output = ()> + Send>>>,
}

impl Server {
    pub async fn start(config: Config) -> Result<Self> {
        let (feed, mut later_settings) = listings::follow(&config).await?;
        let settings = later_settings.borrow_and_update().clone();
        let mut opening = None;
        let opened = open(&settings, &config.data_dir, false, &mut opening).await?;
        let opened = opened.context(unusable(&config.data_dir))?;
        let (id, records) = (settings.id, opened.0.stats().records);
        let (clerk, questions) = admin::Clerk::new(&feed);
        let ((stop, stopped), (ending, ended)) = (oneshot::channel(), oneshot::channel());
        let (listening, bound) = oneshot::channel();
        let (wanted, data_dir) = (config.listen, config.data_dir.clone());
        let serving = async move {
            let (switchboard, links) = Switchboard::new();
            let roles = later_settings.clone();
            let limits_for = move |key: &_| Some(roles.borrow().limits_for(key));
            let address =
                switchboard.listen_for_phones(&wanted, settings.own_keys(), limits_for).await?;
            listening.send(address).ok();
            let (writers, mut waiting) = mpsc::unbounded_channel();
            let post = Post {
                settings,
                later_settings,
                feed,
                data_dir,
                opening,
                switchboard,
                links,
                questions,
                stopped,
                writers,
            };
            let post = tokio::spawn(post.serve(opened));
            while let Some(writer) = waiting.recv().await {
                writer.await;
            }
            post.await?
        };
        thread::Builder::new().name("tower".into()).spawn(move || {
            let outcome = event_loop::run(serving);
            ending.send(outcome.unwrap_or_else(|error| Err(error.into()))).ok();
        })?;
        let Ok(address) = bound.await else {
            return Err(ended.await?.expect_err("only an error ends a start"));
        };
        let admin = tallyfern_admin::serve(config.admin, &config.data_dir, clerk).await?;
        tracing::info!(%id, %address, records, "the tower is up");
        Ok(Self { address, stop, admin, ended })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns once the port and the data folder are free, with the error if it had failed.
    pub async fn stop(self) -> Result<()> {
        self.admin.stop().await;
        drop(self.stop);
        self.ended.await?
    }
}

impl Post {
    async fn serve(mut self, mut opened: (Tower<DiskStore>, DiskStore)) -> Result<()> {
        'serving: loop {
            // A slow opening began with earlier ones.
            _ = opened.0.take_settings(self.settings.clone());
            self.dial_mates(&mut opened.0);
            let mut failure = match Shift::work(&mut self, opened).await {
                Ok(Ending::Stopped) => break,
                Ok(Ending::Reopen) => None,
                Err(error) => Some(error),
            };
            let damage = failure.take_if(|error| error.is_damage());
            let mut is_damaged =
                damage.inspect(|error| tracing::error!(%error, "starting a new store")).is_some();
            // Askers send again on a new link, and mates list everything again.
            self.switchboard.close_all();
            opened = loop {
                match failure {
                    Some(StoreError::Io(error)) => {
                        tracing::error!(%error, "not watching until the store opens again");
                        if timeout(RETRY_PAUSE, &mut self.stopped).await.is_ok() {
                            break 'serving;
                        }
                    }
                    Some(error) => return Err(error).context(unusable(&self.data_dir)),
                    None => {}
                }
                let is_damaged = std::mem::take(&mut is_damaged);
                match open(&self.settings, &self.data_dir, is_damaged, &mut self.opening).await? {
                    Ok(opened) => break opened,
                    Err(error) => failure = Some(error),
                }
            };
        }
        self.switchboard.shut_down().await;
        if let Some(opening) = self.opening {
            drop(opening.await?);
        }
        Ok(())
    }

    fn dial_mates(&self, tower: &mut Tower<DiskStore>) {
        let own_key = self.settings.link_keys.current().clone();
        for mate in self.settings.sources() {
            let link = self.switchboard.keep_dialling(Dial {
                addresses: vec![mate.address.clone()],
                own_key: own_key.clone(),
                peer_key: mate.link_key,
                hello: Vec::new(),
                limits: Limits::towers(),
            });
            tower.name_link(link, mate.id);
        }
    }
}

pub(crate) fn store_folder(data_dir: &Path) -> PathBuf {
    data_dir.join("store")
}

/// It goes on with the opening that is `under_way`, and leaves one there that takes too long.
async fn open(
    settings: &Settings,
    data_dir: &Path,
    known_damaged: bool,
    under_way: &mut Option<JoinHandle<Opened>>,
) -> Result<Opened> {
    let mut opening =
        under_way.take().unwrap_or_else(|| begin_opening(settings, data_dir, known_damaged));
    let (settings, folder) = (settings.clone(), store_folder(data_dir));
    let reading = async {
        sleep(OPENING_PATIENCE).await;
        spawn_blocking(move || only_watch(&settings, DiskStore::read_while_it_opens(&folder)?))
            .await
    };
    tokio::select! {
        biased;
        opened = &mut opening => Ok(opened?),
        Ok(read @ Ok(_)) = reading => {
            tracing::error!("the store is slow to open: refusing uploads, still watching");
            *under_way = Some(opening);
            Ok(read)
        }
    }
}

/// A damaged store is set aside, never deleted, once the disk can take a new one. Until the disk
/// takes writes, the tower watches from what can be read.
fn begin_opening(settings: &Settings, data_dir: &Path, known_damaged: bool) -> JoinHandle<Opened> {
    let (settings, folder) = (settings.clone(), data_dir.to_owned());
    spawn_blocking(move || {
        let attempt = || {
            let store = match DiskStore::open(&store_folder(&folder)) {
                Err(error @ StoreError::Io(_)) => return open_to_read(&settings, &folder, error),
                store => store?,
            };
            Ok((Tower::open(settings.clone(), store.clone())?, store))
        };
        if !known_damaged {
            match attempt() {
                Err(error @ StoreError::Damaged(_)) => {
                    tracing::error!(%error, "starting a new store");
                }
                outcome => return outcome,
            }
        }
        if let Err(refusal) = upkeep::probe(&folder) {
            tracing::error!(%refusal, "no new store can be made: refusing uploads, still watching");
            return only_watch(&settings, DiskStore::Empty);
        }
        salvage::set_aside(&folder)?;
        attempt()
    })
}

/// If it fails, the error is the disk's `refusal` to write.
fn open_to_read(settings: &Settings, data_dir: &Path, refusal: StoreError) -> Opened {
    let store = DiskStore::open_unchecked(&store_folder(data_dir));
    let opened = match store.and_then(|it| only_watch(settings, it)) {
        Ok(opened) => opened,
        Err(error) if error.is_damage() => only_watch(settings, DiskStore::Empty)?,
        Err(_) => return Err(refusal),
    };
    tracing::error!(%refusal, "the disk refuses writes: refusing uploads, still watching");
    Ok(opened)
}

fn only_watch(settings: &Settings, store: DiskStore) -> Opened {
    let mut tower = Tower::open(settings.clone(), store.clone())?;
    tower.handle(0, Input::WriteFailed)?;
    Ok((tower, store))
}

fn unusable(data_dir: &Path) -> String {
    format!("cannot use the data folder {}", data_dir.display())
}
