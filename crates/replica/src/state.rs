//! Reading the replicated state.

use std::sync::{Arc, OnceLock};

use crate::layout::{Header, PREFIX_BYTES, state_key};
use crate::logged::Logged;
use crate::store::{Bytes, MemoryStore, Pairs, Store, View};
use crate::{Batch, Error, MAX_KEY_BYTES};

/// The state at one moment. While it is kept, so are the files that the store had then.
#[derive(Clone)]
pub struct StateView(Arc<dyn View>, Arc<OnceLock<Header>>);

type Pair = Result<(Bytes, Bytes), Error>;

impl StateView {
    /// What the replica that owns `store` has applied. It need not be running.
    pub fn of(store: &dyn Store) -> Self {
        Self(store.view().into(), Arc::default())
    }

    /// With the rest of the replica's log applied too. That may never commit, so act only on what
    /// proves itself.
    pub fn with_unapplied(&self) -> Result<Self, Error> {
        Ok(Self(Arc::new(Logged::read(self.0.clone(), self.header()?)?), self.1.clone()))
    }

    /// With just the keys that begin with one of these bytes.
    pub fn only(&self, first_bytes: Vec<u8>) -> Result<Self, Error> {
        self.header()?;
        Ok(Self(Arc::new(Excerpt { whole: self.0.clone(), first_bytes }), self.1.clone()))
    }

    /// The term of the leader that last changed it.
    pub fn term(&self) -> Result<u64, Error> {
        Ok(self.header()?.applied.term)
    }

    /// The term and index of the last entry in the replica's log.
    pub fn log_end(&self) -> Result<(u64, u64), Error> {
        self.header().map(|header| (header.last.term, header.last.index))
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        if key.len() > MAX_KEY_BYTES {
            return Ok(None);
        }
        self.0.get(&state_key(self.header()?.live_copy, key))
    }

    /// The keys that begin with `prefix`, in order, and their values.
    pub fn scan<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = Pair> + use<'a> {
        let prefix = &prefix[..prefix.len().min(MAX_KEY_BYTES + 1)];
        self.scan_from(prefix, prefix)
    }

    /// A state in memory with just these pairs, which may be kept for any time.
    pub fn of_pairs<E>(pairs: impl Iterator<Item = Result<(Bytes, Bytes), E>>) -> Result<Self, E> {
        let store = MemoryStore::default();
        for pair in pairs {
            let ((key, value), mut batch) = (pair?, Batch::default());
            batch.push((&state_key(0, &key), Some(&value)));
            store.write(&batch, true).expect("memory does not fail");
        }
        Ok(Self::of(&store))
    }

    pub(crate) fn scan_from<'a>(
        &'a self,
        prefix: &[u8],
        start: &[u8],
    ) -> impl Iterator<Item = Pair> + use<'a> {
        let end = [prefix, &[u8::MAX; MAX_KEY_BYTES + 1]].concat();
        self.range(start, &end)
    }

    /// The keys from `start` up to but excluding `end`, in order, and their values.
    pub fn range<'a>(&'a self, start: &[u8], end: &[u8]) -> impl Iterator<Item = Pair> + use<'a> {
        let pairs = match self.header().map(|header| header.live_copy) {
            Ok(copy) => self.0.range(state_key(copy, start), state_key(copy, end)),
            Err(error) => Box::new(std::iter::once(Err(error))),
        };
        pairs.map(|pair| pair.map(|(key, value)| (key.skip(PREFIX_BYTES), value)))
    }

    pub(crate) fn header(&self) -> Result<&Header, Error> {
        if let Some(header) = self.1.get() {
            return Ok(header);
        }
        let header = Header::read(&*self.0)?.unwrap_or_default();
        Ok(self.1.get_or_init(|| header))
    }
}

struct Excerpt {
    whole: Arc<dyn View>,
    first_bytes: Vec<u8>,
}

impl Excerpt {
    fn has(&self, key: &[u8]) -> bool {
        key.get(PREFIX_BYTES).is_some_and(|first| self.first_bytes.contains(first))
    }
}

impl View for Excerpt {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        if self.has(key) { self.whole.get(key) } else { Ok(None) }
    }

    /// It reads none of the keys that are left out.
    fn range(&self, start: Vec<u8>, end: Vec<u8>) -> Pairs<'_> {
        let kept = (0..=u8::MAX).filter(|first| self.first_bytes.contains(first));
        let stretches = kept.filter_map(move |first| {
            let least = [&start[..PREFIX_BYTES], &[first]].concat();
            let beyond = [&least[..], &[u8::MAX; MAX_KEY_BYTES]].concat();
            let (from, to) = (least.max(start.clone()), beyond.min(end.clone()));
            (from < to).then(|| self.whole.range(from, to))
        });
        Box::new(stretches.flatten())
    }
}

impl std::fmt::Debug for StateView {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("StateView")
    }
}
