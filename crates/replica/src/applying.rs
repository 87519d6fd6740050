//! What a stretch of the log does to the state.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::Parts;
use crate::delta::{Delta, Unpacker, batch_bytes};
use crate::latest::Latest;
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
        let mut latest = Latest::with_capacity(batches.iter().map(|it| batch_bytes(it)).sum());
        for batch in batches {
            let value_of = |key: &[u8]| match latest.get(key) {
                Some(value) => Ok(value.map(Cow::Borrowed)),
                None => Ok(view.get(&state_key(self.copy, key))?.map(|it| it.to_vec().into())),
            };
            let batch = match Delta::of(batch)? {
                Some(delta) => unpacker.unpack(&delta, value_of)?,
                None => batch,
            };
            latest.add(batch, |_, _| ()).map_err(Error::damaged)?;
        }
        let (mut batch, mut stored_key) =
            (Batch::with_capacity(latest.bytes()), state_key(self.copy, &[]));
        for (key, value) in latest.sorted() {
            stored_key.truncate(PREFIX_BYTES);
            stored_key.extend_from_slice(key);
            batch.push((&stored_key, value));
        }
        Ok(batch)
    }
}
