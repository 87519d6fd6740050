//! Damage, refills and lost disks back to back, and links that stay cut.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use tallyfern_replica::store::MemoryStore;

use crate::cluster::{CALM, Cluster, Conditions};
use crate::{assert_no_seed_fails, seeds_or};

/// A cluster, and what the driver and the data folders add to it.
struct Site {
    cluster: Cluster,
    backups: [Vec<MemoryStore>; 3],
    /// The one whose disk is old or empty, until it has recovered.
    amnesiac: Option<usize>,
    damaged: [bool; 3],
    refilling: [bool; 3],
}

impl Site {
    fn new(mut cluster: Cluster) -> Self {
        assert!(cluster.reaches(3000, |it| it.commits > 20));
        cluster.run_for(500);
        let backups = std::array::from_fn(|_| vec![MemoryStore::default()]);
        let (amnesiac, damaged, refilling) = Default::default();
        Self { cluster, backups, amnesiac, damaged, refilling }
    }

    fn start(&mut self, index: usize) {
        if self.cluster.processes[index].is_some() {
            return;
        }
        self.cluster.start(index);
        if self.refilling[index] {
            self.cluster.processes[index].as_mut().unwrap().machine.begin_refill();
        }
    }

    fn restart(&mut self, index: usize) {
        self.cluster.crash(index);
        if self.cluster.random.random_bool(0.5) {
            self.cluster.close_links(index);
        }
        // Damage is met again later, if at all.
        self.damaged[index] = false;
        self.start(index);
    }

    fn may_lose(&self, index: usize) -> bool {
        self.amnesiac.is_none_or(|it| it == index) && self.damaged == [false; 3]
    }

    fn lose_disk(&mut self, index: usize) {
        self.cluster.crash(index);
        let old = self.backups[index].choose(&mut self.cluster.random).unwrap();
        self.cluster.stores[index] = Arc::new(old.backup());
        (self.amnesiac, self.refilling[index]) = (Some(index), false);
        self.restart(index);
    }

    /// Stops early once `is_over`. A damaged replica gives its store up as soon as it may.
    fn run(&mut self, within_ms: u64, is_over: impl Fn(&Self) -> bool) -> bool {
        (0..within_ms).any(|_| {
            self.cluster.run_for(1);
            self.amnesiac = self.amnesiac.filter(|&it| !self.cluster.has_recovered(it));
            for index in 0..3 {
                self.refilling[index] &= !self.cluster.has_recovered(index);
                let process = self.cluster.processes[index].as_ref();
                let awake = process.filter(|it| it.paused_until_ms <= self.cluster.now_ms);
                if awake.is_some_and(|it| it.machine.may_give_up_store()) {
                    assert!(self.amnesiac.is_none_or(|it| it == index), "two stores are gone");
                    self.cluster.crash(index);
                    self.cluster.stores[index] = Arc::default();
                    (self.amnesiac, self.refilling[index]) = (Some(index), true);
                    self.restart(index);
                }
            }
            is_over(self)
        })
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let any = cluster.random.random_range(0..3);
        let index = cluster.leader().filter(|_| cluster.random.random_bool(0.4)).unwrap_or(any);
        match cluster.random.random_range(0..18) {
            0 => cluster.crash(index),
            1 | 2 => self.restart(index),
            3 => {
                (0..3).for_each(|it| cluster.crash(it));
                if self.may_lose(index) {
                    self.lose_disk(index);
                }
                (0..3).for_each(|it| self.start(it));
            }
            4..=7 => {
                if self.may_lose(index) {
                    self.lose_disk(index);
                }
            }
            8 => self.backups[index].push(cluster.stores[index].backup()),
            9 => cluster.isolate(index),
            10 => cluster.cut[index][cluster.random.random_range(0..3)] = true,
            11 => {
                let until_ms = cluster.now_ms + cluster.random.random_range(300..900);
                cluster.processes[index].iter_mut().for_each(|it| it.paused_until_ms = until_ms);
            }
            12 => {
                let random = &mut cluster.random;
                cluster.conditions = Conditions {
                    has_deltas: true,
                    loss: *[0.0, 0.0, 0.1].choose(random).unwrap(),
                    max_delay_ms: *[1, 10, 60].choose(random).unwrap(),
                    echo: *[0.0, 0.2].choose(random).unwrap(),
                    write_ms: (1, *[2, 20, 200].choose(random).unwrap()),
                    load: *[0.005, 0.05, 0.2].choose(random).unwrap(),
                }
            }
            13 | 14 if self.damaged == [false; 3] => {
                let gives_way = cluster.random.random_bool(0.5);
                if let Some(process) = &mut cluster.processes[index] {
                    self.damaged[index] = true;
                    process.machine.note_damage();
                    gives_way.then(|| process.machine.give_way());
                }
            }
            _ => {
                cluster.cut = Default::default();
                (0..3).for_each(|it| self.start(it));
            }
        }
    }

    /// The next fault comes at a moment that matters.
    fn wait_for_a_moment(&mut self) {
        let (term, commits) = (self.cluster.newest_term(), self.cluster.commits);
        let terms = |site: &Self| {
            site.cluster.processes.each_ref().map(|it| Some(it.as_ref()?.machine.standing().term))
        };
        let (before, gap_ms) = (terms(self), self.cluster.random.random_range(0..700));
        match self.cluster.random.random_range(0..5) {
            0 => self.run(1500, |it| it.amnesiac.is_none()),
            1 => self.run(1500, |it| it.cluster.newest_term() > term),
            2 => self.run(1500, |it| it.cluster.commits > commits),
            3 => self.run(1500, |it| terms(it) != before),
            _ => self.run(gap_ms, |_| false),
        };
    }

    fn commits_within(&mut self, within_ms: u64) -> bool {
        let before = self.cluster.commits;
        self.run(within_ms, |it| it.cluster.commits > before)
    }
}

#[test]
fn lost_disks_and_refills_back_to_back_lose_no_batch() {
    assert_no_seed_fails(seeds_or("0..10"), |seed| {
        let mut site = Site::new(Cluster::for_faults(seed));
        for _ in 0..80 {
            site.inject_fault();
            site.wait_for_a_moment();
        }
        (site.cluster.cut, site.cluster.conditions) = (Default::default(), CALM);
        (0..3).for_each(|index| site.start(index));
        site.run(4000, |_| false);
        assert!(site.commits_within(10_000), "the group did not come back");
        site.cluster.conditions.load = 0.0;
        let is_well = |it: &Site| (0..3).all(|index| it.cluster.has_recovered(index));
        assert!(site.run(30_000, |it| is_well(it) && it.cluster.has_converged()), "one lags");
    });
}

#[test]
fn two_that_hear_each_other_serve_steadily_whatever_else_stays_cut() {
    assert_no_seed_fails(seeds_or("0..10"), |seed| {
        let mut site = Site::new(Cluster::for_faults(seed));
        for _ in 0..6 {
            let (cluster, pair) = (&mut site.cluster, seed as usize % 3);
            cluster.cut = cluster.random.random();
            let [one, other] = [pair, (pair + 1) % 3];
            (cluster.cut[one][other], cluster.cut[other][one]) = (false, false);
            let cut = cluster.cut;
            site.run(5000, |_| false);
            let term = site.cluster.newest_term();
            assert!((0..10).all(|_| site.commits_within(1000)), "no commits with {cut:?}");
            assert_eq!(site.cluster.newest_term(), term, "leaders change with {cut:?}");
        }
    });
}
