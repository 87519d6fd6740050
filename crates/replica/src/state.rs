//! Reading the replicated state.

use std::sync::Arc;

use crate::layout::{Header, PREFIX_BYTES, Position, state_key};
use crate::store::{Bytes, Store, View};
use crate::{Error, MAX_KEY_BYTES};

/// The state at one moment. Drop it soon: it keeps overwritten values on the disk.
#[derive(Clone)]
pub struct StateView {
    view: Arc<dyn View>,
    copy: u64,
    pub(crate) applied: Position,
}

impl StateView {
    /// What the replica that owns `store` has applied. It need not be running.
    pub fn of(store: &dyn Store) -> Result<Self, Error> {
        let view = store.view();
        let header = Header::read(&*view)?.unwrap_or_default();
        Ok(Self::new(view, &header))
    }

    pub(crate) fn new(view: Box<dyn View>, header: &Header) -> Self {
        Self { view: view.into(), copy: header.live_copy, applied: header.applied }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        if key.len() > MAX_KEY_BYTES {
            return Ok(None);
        }
        self.view.get(&state_key(self.copy, key))
    }

    /// The keys that begin with `prefix`, in order, and their values.
    pub fn scan<'a>(
        &'a self,
        prefix: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Error>> + use<'a> {
        let prefix = &prefix[..prefix.len().min(MAX_KEY_BYTES + 1)];
        self.scan_from(prefix, prefix)
    }

    pub(crate) fn scan_from<'a>(
        &'a self,
        prefix: &[u8],
        start: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Error>> + use<'a> {
        let end = state_key(self.copy, &[prefix, &[u8::MAX; MAX_KEY_BYTES + 1]].concat());
        let pairs = self.view.range(state_key(self.copy, start), end);
        pairs.map(|pair| pair.map(|(key, value)| (key.skip(PREFIX_BYTES), value)))
    }
}

impl std::fmt::Debug for StateView {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "StateView(through entry {})", self.applied.index)
    }
}
