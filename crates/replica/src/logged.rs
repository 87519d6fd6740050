//! A store as it would be with its whole log applied.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyfern_disk::overlay;

use crate::Error;
use crate::applying::Stretch;
use crate::delta::Unpacker;
use crate::layout::Header;
use crate::store::{Bytes, Pairs, View};

pub(crate) struct Logged {
    unapplied: BTreeMap<Vec<u8>, Option<Bytes>>,
    stored: Arc<dyn View>,
}

impl Logged {
    pub fn read(stored: Arc<dyn View>, header: &Header) -> Result<Self, Error> {
        let entries = header.applied.index + 1..header.last.index + 1;
        let stretch = Stretch { copy: header.live_copy, entries };
        let changes = stretch.redo(&*stored, &mut Unpacker::default())?;
        let unapplied =
            changes.iter().map(|(key, value)| (key.into(), value.map(Bytes::new))).collect();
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
