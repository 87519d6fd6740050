//! Having the relays vouch for the book, as nothing on a disk can show that the whole disk is old.
//!
//! A change is confirmed once most relays hold its checkpoint. Before each answer, half of them must
//! hold none that the book lacks.

mod roll;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_net::{Event, LinkId, Switchboard};
use tallyfern_wire::checkpoint::HELLO;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::directory::{Directory, RelayEntry};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use self::roll::{Need, Question, Roll};
use crate::links::dial_only;
use crate::{BookError, Folder};

/// Long enough for a relay's failover. An HTTP call waits twice, and has 10 s in all.
const PATIENCE: Duration = Duration::from_secs(4);
/// For the changes that nobody waits for, such as a wallet's new home.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const MAX_QUEUED: usize = 256;

/// Who reads the answer.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    /// It prepares a registrar that is not listed yet, which has no witnesses.
    Operator,
    /// It may believe this key by a later directory than the one on an old disk.
    Public,
}

struct Request {
    need: Need,
    reader: Reader,
    done: oneshot::Sender<()>,
}

#[derive(Clone)]
pub struct Witnesses(mpsc::Sender<Request>);

impl Witnesses {
    /// Also gives the work, which ends only if the book is old or cannot be read.
    pub fn start(
        folder: &Folder,
        directory: watch::Receiver<Directory>,
    ) -> anyhow::Result<(Self, impl Future<Output = BookError> + use<>)> {
        let (seed, (requests, queued)) = (folder.seed()?, mpsc::channel(MAX_QUEUED));
        let (roll, own_key) = (Roll::new(folder.book()?, seed.identity_key())?, seed.link_key());
        let work = async move {
            let Err(error) = canvass(roll, Arc::new(own_key), directory, queued).await;
            error
        };
        Ok((Self(requests), work))
    }

    /// Runs the operator's `work` on a book that is the latest, and returns once no old disk can undo it.
    pub async fn confirm<T, E: From<BookError>>(
        &self,
        is_change: bool,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.ask(Need::Latest, Reader::Operator).await.ok_or(BookError::Unvouched)?;
        let done = work.await?;
        if is_change {
            self.ask(Need::Stored, Reader::Operator).await.ok_or(BookError::Unconfirmed)?;
        }
        Ok(done)
    }

    /// Whether phones and relays may be told what the book says now.
    pub(crate) async fn vouch(&self) -> bool {
        self.ask(Need::Latest, Reader::Public).await.is_some()
    }

    async fn ask(&self, need: Need, reader: Reader) -> Option<()> {
        let (done, answered) = oneshot::channel();
        let asking = async {
            self.0.send(Request { need, reader, done }).await.ok();
            match answered.await {
                Ok(()) => (),
                // The work has ended, and tells the true cause.
                Err(_) => std::future::pending().await,
            }
        };
        timeout(PATIENCE, asking).await.ok()
    }
}

async fn canvass(
    mut roll: Roll,
    own_key: Arc<DhKey>,
    mut directory: watch::Receiver<Directory>,
    mut requests: mpsc::Receiver<Request>,
) -> Result<Infallible, BookError> {
    let (switchboard, mut events) = Switchboard::new();
    let (mut links, mut waiting) = (BTreeMap::new(), Vec::<(Question, Request)>::new());
    let mut is_first = true;
    loop {
        if std::mem::take(&mut is_first) || directory.has_changed().unwrap_or(false) {
            let directory = directory.borrow_and_update();
            let is_listed = directory.is_registrars_key(&own_key.public());
            let relays = directory.relays.iter().filter(|it| is_listed && !it.status.has_ended());
            let relays = Vec::from_iter(relays);
            roll.set_relays(&Vec::from_iter(relays.iter().map(|it| it.id)));
            dial_only(&switchboard, (&own_key, HELLO), &relays, &mut links);
        }
        let is_over = |(question, it): &mut (Question, Request)| {
            let needs_none = roll.is_empty() && it.reader == Reader::Operator;
            needs_none || roll.has_answer(*question) || it.done.is_closed()
        };
        waiting.extract_if(.., is_over).for_each(|(_, it)| _ = it.done.send(()));
        roll.take_frames()?.into_iter().for_each(|(to, frame)| switchboard.send(to, frame));
        tokio::select! {
            Some(request) = requests.recv() => waiting.push((roll.ask(request.need)?, request)),
            Some(event) = events.recv() => take(&mut roll, &switchboard, &links, event)?,
            () = sleep(LOOK_EVERY) => {}
        }
    }
}

fn take(
    roll: &mut Roll,
    switchboard: &Switchboard,
    links: &BTreeMap<LinkId, RelayEntry>,
    event: Event,
) -> Result<(), BookError> {
    match event {
        Event::Dialled { link, connection } => {
            links.get(&link).into_iter().for_each(|it| roll.on_dialled(connection, it.id))
        }
        Event::Frame { connection, bytes } => {
            if !roll.on_frame(connection, &bytes)? {
                switchboard.close(connection);
            }
        }
        Event::Closed { connection, .. } => roll.on_closed(connection),
        Event::Accepted { .. } => {}
    }
    Ok(())
}
