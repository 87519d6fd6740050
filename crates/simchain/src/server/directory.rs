//! The network's latest directory, for phones and for servers that have missed a change. Relays and
//! towers come and go, and may lie.
//!
//! A leader commits the one in its host's file, so an heir whose host has missed it hands it out too.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_chain::{KnownDirectory, Refusal};
use tallyfern_wire::codec;
use tallyfern_wire::directory::{Directory, SignedDirectory};

use super::node::Answer;
use super::records::Records;
use crate::{Read, Store};

const KEY: &[u8] = b"u";
/// The chain is not restarted for a new directory.
pub(super) const REREAD_EVERY: Duration = Duration::from_millis(500);

/// A directory whose signature has been checked.
pub(super) struct Listing {
    directory: Directory,
    signed: SignedDirectory,
    answer: Answer,
}

impl Listing {
    fn new(signed: SignedDirectory) -> Option<Self> {
        let directory = signed.verified(None).ok()?.clone();
        Some(Self { directory, answer: encoded(Some(&signed)), signed })
    }

    pub fn committed(store: &Records) -> Option<Self> {
        Self::new(store.intact(codec::decode(&store.get(KEY)?))?)
    }

    /// The one in the file, if it is to take the place of `current`. It blocks.
    pub fn news_in(path: &Path, current: Option<&Self>) -> Option<Self> {
        let signed = SignedDirectory::read(path).ok()?;
        let news = current.is_none_or(|it| it.signed != signed).then(|| Self::new(signed))??;
        current.is_none_or(|it| it.gives_way_to(&news.directory)).then_some(news)
    }

    /// With the same serial, only the routes of a cluster on one machine can differ.
    fn gives_way_to(&self, other: &Directory) -> bool {
        let own = &self.directory;
        own.authority != other.authority
            || !own.is_later_than(other) && other.check_follows(own).is_ok()
    }

    pub fn commit(&self, store: &mut Records) {
        store.commit([(KEY.into(), Some(codec::encode(&self.signed)))].into());
    }

    pub fn serial(&self) -> u32 {
        self.directory.serial
    }

    pub fn answer(own: Option<&Self>, known: KnownDirectory) -> Answer {
        let news = own.filter(|it| known.lacks(KnownDirectory::of(&it.directory)));
        news.map_or_else(|| encoded(None), |it| it.answer.clone())
    }
}

fn encoded(directory: Option<&SignedDirectory>) -> Answer {
    Arc::new(codec::encode(&Ok::<_, Refusal>(directory)))
}
