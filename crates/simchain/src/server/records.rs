//! The ledger's records in the replicated state. Outputs stay on disk, so memory and the time of
//! a failover do not grow with them.

use std::fmt::Display;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, anyhow};
use tallyfern_disk::overlay;
use tallyfern_replica::{Batch, Error, Observer, StateView};
use tallyfern_wire::codec;

use super::log::{Deposed, Log};
use crate::{Read, Store, Writes};

pub(super) const FORMAT_KEY: &[u8] = b"v";
pub(super) const FORMAT_VERSION: u8 = 3;
/// Has the term and number of the last write, which tell what a state still lacks.
const LAST_WRITE_KEY: &[u8] = b"w";

/// The records as they were after one committed write.
#[derive(Clone)]
pub(super) struct View {
    applied: StateView,
    /// The committed writes that the replica has yet to apply, by number, oldest first.
    recent: Vec<(u64, Arc<Writes>)>,
    failure: Arc<OnceLock<Failure>>,
}

enum Failure {
    Deposed,
    /// Of this replica's disk, so the others may have the record whole.
    Damage(String),
    Other(String),
}

/// A leader's store.
pub(super) struct Records {
    view: View,
    log: Log,
    replica: Observer,
    writes: u64,
}

impl View {
    pub fn of(applied: StateView) -> Result<Self> {
        if let Some(format) = applied.get(FORMAT_KEY)? {
            codec::decode_versioned::<()>(FORMAT_VERSION, &format)?;
        }
        Ok(Self { applied, recent: Vec::new(), failure: Arc::default() })
    }

    /// Whatever was read or written since a failure must not be passed on.
    pub fn check(&self) -> Result<()> {
        match self.failure.get() {
            None => Ok(()),
            Some(Failure::Deposed) => Err(Deposed.into()),
            Some(Failure::Damage(cause)) => Err(Error::Damaged(cause.clone()).into()),
            Some(Failure::Other(cause)) => Err(anyhow!("the chain's storage failed: {cause}")),
        }
    }

    fn fail(&self, failure: Failure) {
        self.failure.get_or_init(|| failure);
    }

    fn succeeded<T>(&self, outcome: Result<T, Error>) -> Option<T> {
        let fail = |error| match error {
            Error::Damaged(cause) => self.fail(Failure::Damage(cause)),
            other => self.report_damage(&other),
        };
        outcome.map_err(fail).ok()
    }
}

impl Read for View {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        match self.recent.iter().rev().find_map(|(_, writes)| writes.get(key)) {
            Some(value) => value.clone(),
            None => Some(self.succeeded(self.applied.get(key))??.to_vec()),
        }
    }

    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let applied = self.applied.range(&from, &to);
        let mut pairs: Box<dyn Iterator<Item = _>> =
            Box::new(applied.map(|pair| pair.map(|(key, value)| (key.to_vec(), value.to_vec()))));
        for (_, writes) in &self.recent {
            let changes = writes.range::<Vec<u8>, _>(&from..&to);
            pairs =
                Box::new(overlay(changes.map(|(key, value)| (key.clone(), value.clone())), pairs));
        }
        pairs.map_while(|pair| self.succeeded(pair))
    }

    fn report_damage(&self, cause: &dyn Display) {
        self.fail(Failure::Other(cause.to_string()));
    }
}

impl Records {
    /// It blocks.
    pub fn open(log: Log, replica: Observer) -> Result<Self> {
        let mut records = Self { view: View::of(replica.applied())?, log, replica, writes: 0 };
        if records.get(FORMAT_KEY).is_none() {
            records.commit([(FORMAT_KEY.into(), Some(vec![FORMAT_VERSION]))].into());
        }
        Ok(records)
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    fn forget_applied_writes(&mut self) {
        let applied = self.replica.applied();
        if let Some(Some(last)) = self.view.succeeded(applied.get(LAST_WRITE_KEY))
            && let Some((term, last)) = self.intact::<(u64, u64)>(codec::decode(&last))
            && term == self.log.lead().term
        {
            self.view.recent.retain(|(number, _)| *number > last);
            self.view.applied = applied;
        }
    }
}

impl Read for Records {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.view.get(key)
    }

    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.view.range(from, to)
    }

    fn report_damage(&self, cause: &dyn Display) {
        self.view.report_damage(cause);
    }
}

impl Store for Records {
    fn commit(&mut self, writes: Writes) {
        if self.view.check().is_err() {
            return;
        }
        self.writes += 1;
        let mut batch = Batch::default();
        writes.iter().for_each(|(key, value)| batch.push((key, value.as_deref())));
        batch.put(LAST_WRITE_KEY.into(), codec::encode(&(self.log.lead().term, self.writes)));
        if self.log.commit(batch).is_err() {
            return self.view.fail(Failure::Deposed);
        }
        self.view.recent.push((self.writes, Arc::new(writes)));
        self.forget_applied_writes();
    }
}
