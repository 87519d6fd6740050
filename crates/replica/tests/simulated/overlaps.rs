//! What pairs gain and cost: the outage when two replicas fail at once, by the delay before a mark.

use std::sync::Arc;

use rand::Rng;

use crate::cluster::Cluster;
use crate::{all_recovered, commits_within};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The process ends, and its links close.
    Restart,
    Reboot,
    /// It is silent, and returns with an empty disk. Five minutes stand for hours.
    LostMachine,
    /// It is silent, and returns with its process alive.
    Cut,
}

const FAULTS: [Fault; 4] = [Fault::Restart, Fault::Reboot, Fault::LostMachine, Fault::Cut];
const USUAL_DELAY_S: u64 = 10;
/// `None` marks nobody.
const DELAYS_S: [Option<u64>; 6] = [None, Some(1), Some(3), Some(10), Some(30), Some(60)];
const EPISODES: u64 = 24;

impl Fault {
    /// Even on a logarithmic scale.
    fn draw_ms(self, random: &mut impl Rng) -> u64 {
        let (least_s, most_s): (f64, f64) = match self {
            Self::Restart => (1.0, 5.0),
            Self::Reboot => (30.0, 180.0),
            Self::LostMachine => (200.0, 300.0),
            Self::Cut => (1.0, 120.0),
        };
        (1000.0 * random.random_range(least_s.ln()..most_s.ln()).exp()) as u64
    }
}

/// The seconds without commits, if the second fault begins at a random moment of the first.
fn outage_s(faults: [Fault; 2], delay_s: Option<u64>, seed: u64) -> f64 {
    let mut cluster = Cluster::marking_after(delay_s.map_or(u64::MAX, |it| it * 20), seed);
    let [first_ms, second_ms] = faults.map(|fault| fault.draw_ms(&mut cluster.random));
    let from_ms = cluster.random.random_range(0..first_ms);
    let victims = [seed % 3, (seed + 1 + seed / 3 % 2) % 3].map(|it| it as usize);
    let spans = [0..first_ms / 100, from_ms / 100..(from_ms + second_ms) / 100];
    cluster.conditions.load = 0.02;
    assert!(cluster.reaches(3000, |it| it.commits > 20 && all_recovered(it)));
    let (mut idle_tenths, mut lost_tenths) = (0, 0);
    for tenth in 0..spans[0].end.max(spans[1].end) + 50 {
        cluster.cut = Default::default();
        for ((fault, span), victim) in faults.into_iter().zip(&spans).zip(victims) {
            match fault {
                Fault::Cut if span.contains(&tenth) => cluster.isolate(victim),
                Fault::Cut => {}
                _ if tenth == span.end => cluster.start(victim),
                Fault::LostMachine if tenth == span.start => {
                    cluster.crash(victim);
                    cluster.stores[victim] = Arc::default();
                }
                _ if tenth == span.start => {
                    cluster.crash(victim);
                    cluster.run_for(1);
                    delay_s.inspect(|_| cluster.close_links(victim));
                }
                _ => {}
            }
        }
        let commits = cluster.commits;
        cluster.run_for(100);
        // The load has gaps of its own.
        idle_tenths = if cluster.commits > commits { 0 } else { idle_tenths + 1 };
        lost_tenths += u32::from(idle_tenths > 4);
    }
    assert!(commits_within(&mut cluster, 5000), "{faults:?}, seed {seed}");
    f64::from(lost_tenths) / 10.0
}

fn for_each_pair_of_faults(play: impl Fn([Fault; 2]) + Sync) {
    // Two lost stores can wait for the operator.
    let (is_played, play) = (|faults: &[Fault; 2]| *faults != [Fault::LostMachine; 2], &play);
    std::thread::scope(|scope| {
        for first in FAULTS {
            scope.spawn(move || {
                FAULTS.map(|it| [first, it]).into_iter().filter(is_played).for_each(play)
            });
        }
    });
}

#[test]
fn the_group_comes_back_from_any_two_faults_at_once() {
    for_each_pair_of_faults(|faults| {
        let seed = faults[0] as u64 * FAULTS.len() as u64 + faults[1] as u64;
        outage_s(faults, Some(USUAL_DELAY_S), seed);
    });
}

#[test]
#[ignore = "it takes minutes, and prints the table of journal 2170"]
fn the_group_comes_back_from_two_faults_whatever_the_delay_before_a_mark() {
    println!("mean outage in seconds, with marks after {DELAYS_S:?}");
    for_each_pair_of_faults(|faults| {
        let mean = |delay_s| {
            (0..EPISODES).map(|seed| outage_s(faults, delay_s, seed)).sum::<f64>() / EPISODES as f64
        };
        println!("{faults:?}: {:.1?}", DELAYS_S.map(mean));
    });
}
