//! Visiting every state of a model, within bounds.

use std::collections::HashSet;
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, Hash, Hasher};
use std::sync::{Mutex, OnceLock};
use std::thread;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub entries: u8,
    pub terms: u8,
    pub restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    TwoLeadersInATerm,
    LeaderLacksConfirmedEntry,
    ConfirmedEntryReplaced,
}

/// Each call may have one rule taken out.
pub trait Model: Copy + Hash + PartialEq + Send {
    type Rule: Copy + Sync;
    type Step: Copy + Debug + Send + Sync;

    fn steps(&self, bounds: Bounds, without: Option<Self::Rule>) -> Vec<Self::Step>;

    fn after(self, step: Self::Step, without: Option<Self::Rule>) -> Result<Self, Loss>;
}

/// Stands for a state. Among 100 million states, two share one with a chance of 0.03%.
#[derive(Default)]
struct Fingerprint(u64);

impl Hasher for Fingerprint {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, number: u64) {
        let mixed = (self.0 ^ number).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.0 = mixed ^ mixed >> 29;
    }

    fn write_usize(&mut self, number: usize) {
        self.write_u64(number as u64);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// A loss, and the steps that lead to it.
type Found<M> = (Loss, Vec<<M as Model>::Step>);
/// States, each with the steps that lead to it.
type Shares<M> = Vec<(M, Vec<<M as Model>::Step>)>;

/// The threads share out the states that are this many steps from the start.
const SHARED_OUT_AT: usize = 5;
const MAX_THREADS: usize = 6;
const SHARDS: u64 = 1024;

pub struct Search<M: Model> {
    bounds: Bounds,
    /// With a rule taken out, it looks for one kind of loss alone.
    without: Option<(M::Rule, Loss)>,
    seen: Vec<Mutex<HashSet<u64, BuildHasherDefault<Fingerprint>>>>,
    found: OnceLock<Found<M>>,
}

impl<M: Model> Search<M> {
    /// The number of states, unless a run has a loss.
    pub fn run(
        start: M,
        bounds: Bounds,
        without: Option<(M::Rule, Loss)>,
    ) -> Result<usize, Found<M>> {
        let seen = (0..SHARDS).map(|_| Mutex::default()).collect();
        let search = Self { bounds, without, seen, found: OnceLock::new() };
        let mut shares = Vec::new();
        search.visit(start, &mut Vec::new(), &mut Some(&mut shares));
        let shares = Mutex::new(shares.into_iter());
        let next_share = || shares.lock().unwrap().next();
        thread::scope(|scope| {
            for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS) {
                scope.spawn(|| {
                    while let Some((group, mut path)) = next_share() {
                        search.visit(group, &mut path, &mut None);
                    }
                });
            }
        });
        let states = search.seen.iter().map(|it| it.lock().unwrap().len()).sum();
        search.found.into_inner().map_or(Ok(states), Err)
    }

    fn is_new(&self, group: &M) -> bool {
        let fingerprint = BuildHasherDefault::<Fingerprint>::default().hash_one(group);
        self.seen[(fingerprint % SHARDS) as usize].lock().unwrap().insert(fingerprint)
    }

    fn visit(&self, group: M, path: &mut Vec<M::Step>, shares: &mut Option<&mut Shares<M>>) {
        if let Some(shares) = shares.as_mut().filter(|_| path.len() == SHARED_OUT_AT) {
            return shares.push((group, path.clone()));
        }
        let (without, sought) = self.without.unzip();
        let steps = group.steps(self.bounds, without);
        for step in steps.into_iter().take_while(|_| self.found.get().is_none()) {
            path.push(step);
            match group.after(step, without) {
                Ok(next) if next != group && self.is_new(&next) => self.visit(next, path, shares),
                Err(loss) if sought.is_none_or(|it| it == loss) => {
                    self.found.get_or_init(|| (loss, path.clone()));
                }
                _ => {}
            }
            path.pop();
        }
    }
}
