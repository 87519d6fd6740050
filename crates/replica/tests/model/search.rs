//! Visiting every state of a model, within bounds.

use std::collections::HashSet;
use std::fmt::Debug;
use std::hash::{Hash, Hasher};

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
pub trait Model: Copy + Hash {
    type Rule: Copy;
    type Step: Copy + Debug;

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

pub struct Search<M: Model> {
    bounds: Bounds,
    /// With a rule taken out, it looks for one kind of loss alone.
    without: Option<(M::Rule, Loss)>,
    seen: HashSet<u64>,
    path: Vec<M::Step>,
}

impl<M: Model> Search<M> {
    /// The number of states, or a loss and the steps that lead to it.
    pub fn run(
        start: M,
        bounds: Bounds,
        without: Option<(M::Rule, Loss)>,
    ) -> Result<usize, (Loss, Vec<M::Step>)> {
        let mut search = Self { bounds, without, seen: HashSet::new(), path: Vec::new() };
        search.visit(start).map(|()| search.seen.len()).map_err(|loss| (loss, search.path))
    }

    fn visit(&mut self, group: M) -> Result<(), Loss> {
        let mut fingerprint = Fingerprint::default();
        group.hash(&mut fingerprint);
        if !self.seen.insert(fingerprint.finish()) {
            return Ok(());
        }
        let (without, sought) = self.without.unzip();
        for step in group.steps(self.bounds, without) {
            self.path.push(step);
            match group.after(step, without) {
                Err(loss) if sought.is_some_and(|it| it != loss) => {}
                next => self.visit(next?)?,
            }
            self.path.pop();
        }
        Ok(())
    }
}
