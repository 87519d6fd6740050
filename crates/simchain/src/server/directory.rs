//! The network's latest directory, for phones. Relays and towers come and go, and may lie.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyfern_chain::{KnownDirectory, Refusal};
use tallyfern_wire::codec;
use tallyfern_wire::directory::SignedDirectory;
use tokio::sync::Mutex;

use super::node::Answer;

/// The chain is not restarted for a new directory.
const REREAD_AFTER: Duration = Duration::from_secs(1);

type Contents = Option<(KnownDirectory, Answer)>;

pub(super) struct DirectoryFile {
    path: Option<PathBuf>,
    last_read: Mutex<Option<(Instant, Contents)>>,
}

impl DirectoryFile {
    pub fn new(path: Option<PathBuf>) -> Self {
        Self { path, last_read: Mutex::default() }
    }

    pub async fn answer(&self, known: KnownDirectory) -> Answer {
        let news = self.contents().await.filter(|(own, _)| known.lacks(*own));
        news.map_or_else(|| encoded(None), |(_, answer)| answer)
    }

    async fn contents(&self) -> Contents {
        let (path, mut last_read) = (self.path.clone()?, self.last_read.lock().await);
        if last_read.as_ref().is_none_or(|(at, _)| at.elapsed() >= REREAD_AFTER) {
            let read = move || {
                let signed = SignedDirectory::read(&path).ok()?;
                Some((KnownDirectory::of(signed.verified(None).ok()?), encoded(Some(&signed))))
            };
            let contents = tokio::task::spawn_blocking(read).await.ok()?;
            *last_read = Some((Instant::now(), contents));
        }
        last_read.as_ref()?.1.clone()
    }
}

fn encoded(directory: Option<&SignedDirectory>) -> Answer {
    Arc::new(codec::encode(&Ok::<_, Refusal>(directory)))
}
