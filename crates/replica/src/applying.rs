//! What a stretch of the log does to the state.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfern_disk::changes;

use crate::batch::Parts;
use crate::delta::{Delta, Unpacker};
use crate::layout::{PREFIX_BYTES, log_key, missing_entry, split_entry, state_key};
use crate::store::View;
use crate::{Batch, Error};

/// Entries of the log, and the copy of the state that has applied all before them.
///
/// It is also the recipe that a store on a disk logs in place of their changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub copy: u64,
    pub entries: Range<u64>,
}

impl Stretch {
    /// Reads the entries from `view` too.
    pub fn redo(&self, view: &dyn View, unpacker: &mut Unpacker) -> Result<Batch, Error> {
        let (mut batches, mut parts) = (Vec::new(), Parts::default());
        for index in self.entries.clone() {
            let entry = view.get(&log_key(index))?.ok_or_else(|| missing_entry(index))?;
            let (term, data) = split_entry(&entry)?;
            batches.extend(parts.join(term, data.to_vec().into()));
        }
        self.changes(&batches, view, unpacker)
    }

    /// The last change that the entries' `batches` make to each of the store's keys, in order of key.
    pub fn changes(
        &self,
        batches: &[Bytes],
        view: &dyn View,
        unpacker: &mut Unpacker,
    ) -> Result<Batch, Error> {
        let mut latest = BTreeMap::<Bytes, Option<Bytes>>::new();
        for batch in batches {
            let value_of = |key: &[u8]| match latest.get(key) {
                Some(value) => Ok(value.clone()),
                None => Ok(view.get(&state_key(self.copy, key))?.map(Bytes::from_owner)),
            };
            let batch = match Delta::of(batch)? {
                Some(delta) => unpacker.unpack(&delta, value_of)?.into(),
                None => batch.clone(),
            };
            for change in changes(&batch) {
                let (key, value) = change.map_err(Error::damaged)?;
                latest.insert(batch.slice_ref(key), value.map(|value| batch.slice_ref(value)));
            }
        }
        let (mut batch, mut stored_key) = (Batch::default(), state_key(self.copy, &[]));
        for (key, value) in latest {
            stored_key.truncate(PREFIX_BYTES);
            stored_key.extend_from_slice(&key);
            batch.push((&stored_key, value.as_deref()));
        }
        Ok(batch)
    }
}
