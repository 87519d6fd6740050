//! A store as it would be with its whole log applied.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyfern_disk::{changes, overlay};

use crate::Error;
use crate::batch::Parts;
use crate::layout::{Header, log_key, split_entry, state_key};
use crate::store::{Bytes, Pairs, View};

pub(crate) struct Logged {
    unapplied: BTreeMap<Vec<u8>, Option<Bytes>>,
    stored: Arc<dyn View>,
}

impl Logged {
    pub fn read(stored: Arc<dyn View>, header: &Header) -> Result<Self, Error> {
        let (mut unapplied, mut parts) = (BTreeMap::new(), Parts::default());
        for pair in stored.range(log_key(header.applied.index + 1), log_key(u64::MAX)) {
            let (_, entry) = pair?;
            let (term, data) = split_entry(&entry)?;
            let Some(batch) = parts.join(term, data.to_vec().into()) else { continue };
            for change in changes(&batch) {
                let (key, value) = change.map_err(Error::damaged)?;
                unapplied.insert(state_key(header.live_copy, key), value.map(Bytes::new));
            }
        }
        Ok(Self { unapplied, stored })
    }
}

impl View for Logged {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        self.unapplied.get(key).cloned().map_or_else(|| self.stored.get(key), Ok)
    }

    fn range(&self, start: Vec<u8>, end: Vec<u8>) -> Pairs<'_> {
        let over = self.unapplied.range(start.clone()..end.clone());
        let over = over.map(|(key, value)| (key.clone(), value.clone()));
        let under =
            self.stored.range(start, end).map(|it| it.map(|(key, value)| (key.to_vec(), value)));
        Box::new(overlay(over, under).map(|it| it.map(|(key, value)| (Bytes::new(key), value))))
    }
}
