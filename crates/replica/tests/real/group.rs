//! A group on loopback sockets and temporary folders.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tallyfern_net::{Reservations, own_loopback};
use tallyfern_replica::store::Store;
use tallyfern_replica::{Batch, Config, Event, Replica, StateView};
use tallyfern_wire::crypto::Secret;
use tempfile::TempDir;
use tokio::sync::mpsc::Receiver;

pub type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

/// Only ends a test that would otherwise hang.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Group {
    folder: TempDir,
    pub addresses: Vec<String>,
    pub running: BTreeMap<usize, (Replica, Receiver<Event>)>,
    pub leader: usize,
    pub term: u64,
    pub sequence: u64,
    /// All that has been committed.
    pub expected: Contents,
}

/// Each on a loopback address of its own, where nothing else takes its port while it is unused.
pub fn own_addresses(count: usize) -> Vec<String> {
    let address = |_| Reservations::default().any_on(own_loopback()).unwrap().to_string();
    (0..count).map(address).collect()
}

pub fn contents(state: &StateView) -> Contents {
    state.scan(&[]).map(Result::unwrap).map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

pub fn put(key: impl ToString, value_bytes: usize) -> Batch {
    let key = key.to_string().into_bytes();
    let mut batch = Batch::default();
    batch.put(key.clone(), key.into_iter().cycle().take(value_bytes).collect());
    batch
}

pub fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()));
        } else {
            std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

impl Group {
    pub fn stopped(size: usize) -> Self {
        Self {
            running: BTreeMap::new(),
            folder: tempfile::tempdir().unwrap(),
            addresses: own_addresses(size),
            leader: 0,
            term: 0,
            sequence: 0,
            expected: Contents::new(),
        }
    }

    pub async fn started(size: usize) -> Self {
        let mut group = Self::stopped(size);
        group.start_all().await;
        group
    }

    pub fn path(&self, name: impl ToString) -> PathBuf {
        self.folder.path().join(name.to_string())
    }

    pub fn config(&self, index: usize) -> Config {
        let (addresses, data_dir) = (self.addresses.clone(), self.path(index));
        Config { index, addresses, seats: Vec::new(), data_dir, key: Secret([7; 32]) }
    }

    pub async fn start(&mut self, index: usize) {
        self.running.insert(index, Replica::start(self.config(index)).await.unwrap());
    }

    pub async fn start_on(&mut self, index: usize, store: Arc<dyn Store>) {
        self.running.insert(index, Replica::start_on(self.config(index), store).await.unwrap());
    }

    /// Returns once all have recovered, so that any one may be stopped.
    pub async fn start_all(&mut self) {
        for index in 0..self.addresses.len() {
            self.start(index).await;
        }
        self.elect().await;
        self.commit([put(format!("term {}", self.term), 1)]).await;
        for index in 0..self.addresses.len() {
            self.catch_up(index).await;
        }
    }

    pub fn stop(&mut self, index: usize) {
        self.running.remove(&index).unwrap().0.stop().unwrap();
    }

    pub fn followers(&self) -> (usize, usize) {
        ((self.leader + 1) % 3, (self.leader + 2) % 3)
    }

    pub async fn next_event(&mut self) -> (usize, Option<Event>) {
        let any = std::future::poll_fn(|context| {
            let mut polls = self
                .running
                .iter_mut()
                .map(|(&index, (_, events))| events.poll_recv(context).map(|event| (index, event)));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        tokio::time::timeout(PATIENCE, any).await.expect("no event came")
    }

    pub async fn expect_no_event(&mut self) {
        let event = tokio::time::timeout(Duration::from_secs(2), self.next_event()).await;
        assert!(event.is_err(), "{event:?}");
    }

    /// Waits for a leader, and checks that it holds exactly what has been committed.
    pub async fn elect(&mut self) {
        loop {
            if let (index, Some(Event::Leading { term, state })) = self.next_event().await {
                assert!(term > self.term);
                assert!(contents(&state) == self.expected, "the new leader's state differs");
                (self.leader, self.term, self.sequence) = (index, term, 0);
                return;
            }
        }
    }

    pub fn propose(&mut self, batch: Batch) {
        self.sequence += 1;
        self.running[&self.leader].0.propose(self.term, self.sequence, batch);
    }

    pub async fn commit(&mut self, batches: impl IntoIterator<Item = Batch>) {
        for batch in batches {
            self.expect(&batch);
            self.propose(batch);
        }
        loop {
            match self.next_event().await {
                (_, Some(Event::Committed { sequence, .. })) if sequence == self.sequence => return,
                (_, Some(Event::Committed { .. })) => {}
                other => panic!("instead of a commit: {other:?}"),
            }
        }
    }

    /// For large batches: on a busy machine, one keeps an unoptimised leader silent for too long.
    pub async fn commit_under_any_leader(&mut self, batches: Vec<Batch>) {
        self.try_commit(batches).await.expect("a replica stopped");
        for index in 0..self.addresses.len() {
            self.catch_up(index).await;
        }
    }

    /// A new leader must hold all that was committed, and whole batches in order. It gets the rest.
    /// The error is a replica that has stopped.
    pub async fn try_commit(&mut self, batches: Vec<Batch>) -> Result<(), usize> {
        let mut left = VecDeque::from(batches);
        left.iter().for_each(|batch| self.propose(batch.clone()));
        let commits = async {
            while !left.is_empty() {
                match self.next_event().await {
                    (_, Some(Event::Committed { term, sequence })) if term == self.term => {
                        let done = left.len() - (self.sequence - sequence) as usize;
                        left.drain(..done).for_each(|batch| self.expect(&batch));
                    }
                    (index, Some(Event::Leading { term, state })) if term > self.term => {
                        (self.leader, self.term, self.sequence) = (index, term, 0);
                        let found = contents(&state);
                        while found != self.expected {
                            self.expect(&left.pop_front().expect("the new leader's state differs"));
                        }
                        left.iter().for_each(|batch| self.propose(batch.clone()));
                    }
                    (index, None) => return Err(index),
                    _ => {}
                }
            }
            Ok(())
        };
        tokio::time::timeout(5 * PATIENCE, commits).await.expect("the batches never commit")
    }

    pub fn expect(&mut self, batch: &Batch) {
        for (key, value) in batch.iter() {
            match value {
                Some(value) => self.expected.insert(key.to_vec(), value.to_vec()),
                None => self.expected.remove(key),
            };
        }
    }

    pub async fn catch_up(&self, index: usize) {
        let caught_up = async {
            while contents(&self.running[&index].0.applied()) != self.expected {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(PATIENCE, caught_up).await.expect("the replica did not catch up");
    }
}
