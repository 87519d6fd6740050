//! How a later directory reaches a server that runs: from its file, or from the chain.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tallyfern_chain::{ChainAddresses, ChainClient, KnownDirectory};
use tallyfern_wire::directory::{Directory, DirectoryFiles, OwnDirectory, SignedDirectory};
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Only a server whose host was away for a change needs the chain's.
const ASK_EVERY: Duration = Duration::from_secs(30);
/// After a blackout the chain starts with everybody else.
const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(1);

/// The latest directory that a server can run on. It never goes back.
#[derive(Clone)]
pub struct DirectoryFeed(Arc<Shared>);

struct Shared {
    files: DirectoryFiles,
    kept_at: Option<PathBuf>,
    latest: watch::Sender<OwnDirectory>,
    chain: ChainAddresses,
    has_asked_chain: watch::Sender<bool>,
    /// The latest that it could not take, and why. Its keys may yet come.
    refused: Mutex<Option<(SignedDirectory, String)>>,
}

impl DirectoryFeed {
    /// A tower keeps a directory from the chain in this file of its data folder.
    pub const KEPT_FILE: &str = "directory.toml";

    /// With `keeps_in`, no restart takes a directory back. A relay commits its own instead.
    pub fn start(files: DirectoryFiles, keeps_in: Option<&Path>) -> Result<Self> {
        let own = files.read()?;
        let feed = Self(Arc::new(Shared {
            files,
            kept_at: keeps_in.map(|folder| folder.join(Self::KEPT_FILE)),
            chain: own.directory.chain.as_str().into(),
            latest: watch::Sender::new(own),
            has_asked_chain: watch::Sender::new(false),
            refused: Mutex::default(),
        }));
        let kept = feed.0.kept_at.as_deref().and_then(|it| SignedDirectory::read(it).ok());
        kept.into_iter().for_each(|signed| feed.offer(signed));
        // A follower's main thread dozes, and a disk can hang.
        let (runtime, shared) =
            (Builder::new_current_thread().enable_all().build()?, Arc::downgrade(&feed.0));
        thread::Builder::new().name("directory".into()).spawn(move || {
            runtime.spawn(keep_asking(shared.clone()));
            runtime.block_on(keep_looking(shared));
        })?;
        Ok(feed)
    }

    pub fn latest(&self) -> OwnDirectory {
        self.0.latest.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<OwnDirectory> {
        self.0.latest.subscribe()
    }

    /// Always those of the latest directory.
    pub fn chain(&self) -> ChainAddresses {
        self.0.chain.clone()
    }

    /// Returns once the chain has said whether there is a later directory, or has had its time.
    pub async fn catch_up(&self) {
        let mut has_asked = self.0.has_asked_chain.subscribe();
        timeout(FIRST_ANSWER_PATIENCE, has_asked.wait_for(|&it| it)).await.ok();
    }

    /// Takes it if it is later, and can be run on. It may read the server's secrets.
    pub fn offer(&self, signed: SignedDirectory) {
        if let Some(own) = self.admit(signed) {
            self.take(own);
        }
    }

    /// Why it lacks a later directory that it has seen.
    pub fn refusal(&self) -> Option<String> {
        let mut refused = self.refused();
        let (signed, cause) = refused.as_ref()?;
        let refusal =
            self.news_in(signed).map(|it| format!("refuses directory {}: {cause}", it.serial));
        refused.take_if(|_| refusal.is_none());
        refusal
    }

    /// Says why it would refuse a directory, whatever keys came with that.
    pub(crate) fn check(&self, signed: &SignedDirectory) -> Result<(), String> {
        let (later, own) = (signed.verified(None)?, self.latest().directory);
        later.check_is_fit_for(self.0.files.server)?;
        later.check_follows(&own)
    }

    /// A stranger's directory is no news, so it cannot hide the refusal of a true one.
    fn news_in<'a>(&self, signed: &'a SignedDirectory) -> Option<&'a Directory> {
        let own = self.latest().directory;
        signed.verified(Some(&own.authority)).ok().filter(|it| it.is_later_than(&own))
    }

    fn admit(&self, signed: SignedDirectory) -> Option<OwnDirectory> {
        let serial = self.news_in(&signed)?.serial;
        let refuse = |cause: String| {
            let before = self.refused().replace((signed.clone(), cause.clone()));
            if before.is_none_or(|it| it.0 != signed) {
                tracing::warn!(serial, cause, "a later directory is refused");
            }
        };
        self.with_keys(&signed).map_err(refuse).ok()
    }

    fn with_keys(&self, signed: &SignedDirectory) -> Result<OwnDirectory, String> {
        self.check(signed)?;
        let (server, secrets) = (self.0.files.server, self.0.files.read_secrets());
        let own =
            OwnDirectory::new(signed.clone(), server, &secrets.map_err(|it| it.to_string())?)?;
        // Others switch to an announced key as soon as this server says that it has the directory.
        let second_keys = own.directory.rotations.second_keys.iter();
        if own.link_keys.listed().len() <= second_keys.filter(|it| it.server == server).count() {
            return Err("its secrets lack its next link key".into());
        }
        let is_same_server = own.seed == self.latest().seed;
        is_same_server.then_some(own).ok_or_else(|| "its secrets now have another seed".into())
    }

    fn take(&self, own: OwnDirectory) {
        self.0.latest.send_if_modified(|latest| {
            let is_later = own.directory.is_later_than(&latest.directory);
            if is_later {
                tracing::info!(serial = own.directory.serial, "taking a later directory");
                self.0.chain.replace(&own.directory.chain);
                *latest = own;
            }
            is_later
        });
    }

    fn keep_and_take(&self, signed: SignedDirectory) {
        let Some(own) = self.admit(signed.clone()) else { return };
        match self.0.kept_at.as_deref().map_or(Ok(()), |path| keep(&signed, path)) {
            Ok(()) => self.take(own),
            Err(error) => *self.refused() = Some((signed, format!("it cannot be stored: {error}"))),
        }
    }

    fn refused(&self) -> MutexGuard<'_, Option<(SignedDirectory, String)>> {
        self.0.refused.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn keep(signed: &SignedDirectory, path: &Path) -> Result<()> {
    let path = tallyfern_wire::files::behind_links(path)?;
    let folder = path.with_file_name(".");
    let mut file = tempfile::NamedTempFile::new_in(&folder)?;
    file.write_all(toml::to_string(signed)?.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(std::fs::File::open(folder)?.sync_all()?)
}

async fn keep_looking(shared: Weak<Shared>) {
    let mut seen = None;
    while let Some(feed) = shared.upgrade().map(DirectoryFeed) {
        let DirectoryFiles { directory, secrets, link_keys, .. } = &feed.0.files;
        let stamps = [Some(directory), secrets.as_ref(), link_keys.as_ref()].map(|path| {
            let it = path?.metadata().ok()?;
            Some((it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
        });
        // One that is being copied in place is read again at the next look.
        if seen != Some(stamps)
            && let Ok(signed) = SignedDirectory::read(directory)
        {
            seen = Some(stamps);
            let refused = feed.refused().clone();
            feed.offer(signed);
            refused.map(|(signed, _)| spawn_blocking(move || feed.keep_and_take(signed)));
        } else {
            drop(feed);
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn keep_asking(shared: Weak<Shared>) -> Option<()> {
    loop {
        let (chain, own) =
            shared.upgrade().map(DirectoryFeed).map(|it| (it.chain(), it.latest()))?;
        let answer =
            ChainClient::patient(chain).directory(KnownDirectory::of(&own.directory)).await;
        let Ok(news) = answer else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        let feed = DirectoryFeed(shared.upgrade()?);
        let take = move || {
            news.into_iter().for_each(|signed| feed.keep_and_take(signed));
            feed.0.has_asked_chain.send_replace(true);
        };
        spawn_blocking(take).await.ok()?;
        sleep(ASK_EVERY).await;
    }
}
