//! Runs many seeds, or one with a trace.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::Instant;

use clap::Parser;
use tallyfern_sim::{random, rogue};
use tallyfern_wire::deadlines::Margins;

thread_local!(static SEED: Cell<u64> = const { Cell::new(0) });

/// Runs the seeded simulator, and exits with 1 if any check fails.
#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    // Off, as it replaces the faults that ordinary seeds test. It finds thefts that those miss,
    // some only once in thousands of seeds: run it after any change to what is signed or revealed
    // (journal 760, 860).
    /// In place of faults, this party signs whatever it likes, and no check stands down.
    #[arg(long)]
    cheat: Option<rogue::Role>,
    /// The network's margins, for runs with faults. A cheat always meets the long ones.
    #[arg(long, value_enum, default_value_t = MarginsName::Short)]
    margins: MarginsName,
    // Off, as a fifth of the seeds have limited funds anyway. Run it after any change to a relay's
    // cover (journal 11703).
    /// Give each relay so little that it is often full.
    #[arg(long, conflicts_with_all = ["cheat", "margins"])]
    tight: bool,
    // Off, as it buries the findings. It shows how one came about: use it on a seed that fails. The
    // gain was not measured; journal 045 covers the simulator.
    /// Print every frame, event, fault and transaction.
    #[arg(long, conflicts_with = "threads")]
    trace: bool,
    /// Start no more seeds once this many have failed.
    #[arg(long)]
    max_failures: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum MarginsName {
    /// A cutoff 30 blocks before the expiry, so that faults reach every deadline.
    Short,
    /// A real network's.
    Long,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let margins = match options.margins {
        MarginsName::Short => Margins::SHORT,
        MarginsName::Long => Margins::LONG,
    };
    let (started, next) = (Instant::now(), AtomicU64::new(0));
    // Seeds run side by side, and a panic does not say whose it is.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        eprintln!("seed {} panics", SEED.get());
        report_panic(panic);
    }));
    let (sender, reports) = mpsc::channel();
    let (mut counts, mut checks) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    let (mut seeds, mut failures, mut digest) = (0, 0, 0);
    std::thread::scope(|scope| {
        for sender in vec![sender; options.threads.into()] {
            let (options, next) = (&options, &next);
            scope.spawn(move || {
                let offsets = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
                for offset in offsets.take_while(|&offset| offset < options.count) {
                    let seed = options.seed.wrapping_add(offset);
                    SEED.set(seed);
                    let report = match options.cheat {
                        Some(role) => rogue::run(role, seed, options.trace),
                        None if options.tight => random::run_tight(seed, options.trace),
                        None => random::run_with(margins, seed, options.trace),
                    };
                    sender.send((seed, report)).expect("main listens");
                }
            });
        }
        for (seed, report) in reports {
            seeds += 1;
            digest ^= report.digest;
            report.counts.iter().for_each(|(what, n)| *counts.entry(*what).or_default() += n);
            report.findings.iter().for_each(|finding| println!("seed {seed}: {finding}"));
            if let Some(first) = report.findings.first() {
                *checks.entry(first.check).or_default() += 1;
                failures += 1;
            }
            if options.max_failures.is_some_and(|most| failures >= most) {
                next.store(options.count, Ordering::Relaxed);
            }
        }
    });
    counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    println!("digest of all runs: {digest:016x}");
    println!("{seeds} seeds in {:.1?}, {failures} failed {checks:?}", started.elapsed());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
