//! Log entries that hold only what is new in a batch.
//!
//! Most values are written again within seconds, with a few bytes changed. So the leader compresses
//! a batch against the last values of its keys, the *bases*, and names those keys. Entries are
//! applied in order, so every replica finds the same bases in its own state.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{self, CCtx, DCtx};

use crate::batch::DELTA;
use crate::latest::Latest;
use crate::{Error, MAX_VALUE_BYTES};

/// Each with the most bases in which its table still finds its way.
const QUICK_LEVELS: [(i32, usize); 2] = [(-1, 32 << 10), (1, 128 << 10)];
const THOROUGH_LEVEL: i32 = 3;
/// It keeps zstd from taking the bases for a trained dictionary.
const BASES_START: u8 = 0;
/// The leader remembers two spans. So a replica has a base in memory, or has only just saved it.
const SPAN_TICKS: u64 = 100;
const SPAN_BYTES: usize = 2 << 20;
/// A base that is so many times the size of its new value is not worth reading.
const MAX_SHRINKAGE: usize = 8;
/// Nor is one that is shorter than this.
const MIN_BASE_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
pub(crate) struct Delta<'a> {
    batch_bytes: usize,
    /// Of the batch. It also shows a replica whose state differs from the leader's.
    checksum: [u8; 8],
    #[serde(borrow)]
    based_on: Vec<&'a Bytes>,
    compressed: &'a Bytes,
}

impl<'a> Delta<'a> {
    /// `None` for a plain batch.
    pub fn of(entry: &'a [u8]) -> Result<Option<Self>, Error> {
        entry.strip_prefix(&DELTA).map(postcard::from_bytes).transpose().map_err(Error::damaged)
    }
}

/// The size of the batch that an entry stands for.
pub(crate) fn batch_bytes(entry: &[u8]) -> usize {
    let stated = entry.strip_prefix(&DELTA).and_then(|delta| postcard::from_bytes(delta).ok());
    stated.map_or(entry.len(), |bytes: usize| bytes.min(MAX_VALUE_BYTES))
}

fn add_base(bases: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    bases.extend_from_slice(key);
    bases.extend_from_slice(value);
}

/// One for each term of a leader. It must see all that goes into the log, in order.
#[derive(Default)]
pub(crate) struct Packer {
    context: CCtx<'static>,
    newer: Span,
    older: Span,
    bases: Vec<u8>,
}

/// The batches of a few seconds.
#[derive(Default)]
struct Span {
    first_tick: u64,
    changes: Latest,
}

impl Span {
    fn begin_anew(&mut self, tick: u64) {
        self.first_tick = tick;
        self.changes.clear();
    }
}

impl Packer {
    /// For an entry that goes into the log without `pack`.
    pub fn forget(&mut self, tick: u64) {
        self.newer.begin_anew(tick);
        self.older.begin_anew(tick);
    }

    pub fn pack(&mut self, batch: &[u8], tick: u64) -> Vec<u8> {
        let age = tick - self.newer.first_tick;
        if age >= 2 * SPAN_TICKS {
            self.forget(tick);
        } else if age >= SPAN_TICKS || self.newer.changes.bytes() + batch.len() > SPAN_BYTES {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.begin_anew(tick);
        }
        let (Self { newer, older, bases, .. }, mut based_on) = (&mut *self, Vec::new());
        bases.clear();
        bases.push(BASES_START);
        let added = newer.changes.add(batch, |(key, value), earlier| {
            if let Some(value) = value.filter(|it| it.len() * MAX_SHRINKAGE > MIN_BASE_BYTES)
                && let Some(base) = earlier.or_else(|| older.changes.get(key)).flatten()
                && (MIN_BASE_BYTES..value.len() * MAX_SHRINKAGE).contains(&base.len())
            {
                add_base(bases, key, base);
                based_on.push(Bytes::new(key));
            }
        });
        added.expect("a batch holds what it encoded");
        let mut compressed = Vec::with_capacity(zstd_safe::compress_bound(batch.len()));
        let quick = QUICK_LEVELS.iter().find(|(_, most)| bases.len() <= *most);
        let level = quick.map_or(THOROUGH_LEVEL, |(level, _)| *level);
        let compressing =
            self.context.compress_using_dict(&mut compressed, batch, &self.bases, level);
        compressing.expect("there is room for any batch");
        let (batch_bytes, checksum) = (batch.len(), xxh3_64(batch).to_le_bytes());
        let key_bytes: usize = based_on.iter().map(|key| key.len() + 2).sum();
        let mut entry = Vec::with_capacity(key_bytes + compressed.len() + 32);
        entry.extend(DELTA);
        let delta = Delta { batch_bytes, checksum, based_on, compressed: Bytes::new(&compressed) };
        postcard::to_io(&delta, entry).expect("a vector takes any bytes")
    }
}

#[derive(Default)]
pub(crate) struct Unpacker {
    context: DCtx<'static>,
    bases: Vec<u8>,
    batch: Vec<u8>,
}

impl Unpacker {
    /// `value_of` reads the state as the entries before this one have left it.
    pub fn unpack<V: AsRef<[u8]>>(
        &mut self,
        delta: &Delta,
        value_of: impl Fn(&[u8]) -> Result<Option<V>, Error>,
    ) -> Result<&[u8], Error> {
        let misfit = || Error::damaged("a log entry does not fit the state before it");
        self.bases.clear();
        self.bases.push(BASES_START);
        for key in &delta.based_on {
            add_base(&mut self.bases, key, value_of(key)?.ok_or_else(misfit)?.as_ref());
        }
        self.batch.clear();
        self.batch.reserve(delta.batch_bytes.min(MAX_VALUE_BYTES));
        let unpacked =
            self.context.decompress_using_dict(&mut self.batch, delta.compressed, &self.bases);
        let fits = unpacked.is_ok() && xxh3_64(&self.batch).to_le_bytes() == delta.checksum;
        fits.then_some(&self.batch[..]).ok_or_else(misfit)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Batch;

    type State = BTreeMap<Vec<u8>, Vec<u8>>;

    fn unpack(entry: &[u8], state: &State) -> Result<Vec<u8>, Error> {
        Unpacker::default()
            .unpack(&Delta::of(entry)?.unwrap(), |key| Ok(state.get(key)))
            .map(Vec::from)
    }

    #[test]
    fn each_batch_comes_back_from_the_state_before_it() {
        let (mut random, mut packer) = (ChaCha8Rng::seed_from_u64(1), Packer::default());
        let (mut state, mut tick) = (State::new(), 0);
        for _ in 0..3000 {
            let (before, mut batch) = (state.clone(), Batch::default());
            for _ in 0..random.random_range(1..12) {
                let key = vec![random.random_range(0..10); random.random_range(0..3)];
                let mut value = state.remove(&key).unwrap_or_default();
                value.resize_with(random.random_range(0..4000), || random.random());
                state.extend(random.random_bool(0.8).then(|| (key.clone(), value)));
                batch.push((&key, state.get(&key).map(Vec::as_slice)));
            }
            tick += if random.random_bool(0.01) { random.random_range(0..300) } else { 0 };
            let batch = batch.into_encoded();
            let entry = packer.pack(&batch, tick);
            assert!(
                batch_bytes(&entry) == batch.len() && unpack(&entry, &before).unwrap() == batch
            );
        }
    }

    #[test]
    fn a_base_that_is_missing_or_differs_is_damage() {
        let (mut packer, mut batch) = (Packer::default(), Batch::default());
        let mut state = State::from([(vec![1], (0..200).collect())]);
        batch.push((&[1], Some(&state[&vec![1]])));
        let batch = batch.into_encoded();
        let [_, entry] = [0, 1].map(|tick| packer.pack(&batch, tick));
        assert!(entry.len() < 50 && unpack(&entry, &state).is_ok());
        state.values_mut().for_each(|value| value[100] = 0);
        for state in [state, State::new()] {
            assert!(matches!(unpack(&entry, &state), Err(Error::Damaged(_))));
        }
    }
}
