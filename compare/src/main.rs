//! Tallyfern beside LDK, in one thread with no disk. `docs/comparison.md` is the manual.

mod ldk;
mod meter;
mod ours;

use clap::{Parser, ValueEnum, value_parser};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use meter::{Meter, Party};

/// A payer, two relays and a payee, with their channels open.
trait Path {
    /// Makes the payments together, and runs until no lock is left.
    /// Panics unless each arrived once, in full, and the payer knows it.
    fn pay(&mut self, amounts: &[u64], meter: &mut Meter);
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Side {
    Ldk,
    /// Both phones stay connected, as LDK's nodes must.
    Awake,
    /// The phones are never online together, so a batch takes three wakes.
    Waking,
}

/// Measures CPU and bytes for a payment, on Tallyfern and on LDK in turn.
#[derive(Parser)]
struct Options {
    /// Payments in each run.
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u16).range(1..=1500))]
    payments: u16,
    /// Runs of each side, each on fresh channels.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    runs: u16,
    /// Payments made together.
    #[arg(long, value_delimiter = ',', default_value = "1,5", value_parser = value_parser!(u8).range(1..=25))]
    batches: Vec<u8>,
    #[arg(long, value_delimiter = ',', default_value = "ldk,awake,waking")]
    sides: Vec<Side>,
    /// For the amounts.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn main() {
    let options = Options::parse();
    let mut rng = StdRng::seed_from_u64(options.seed);
    for batch in options.batches.iter().map(|&it| usize::from(it)) {
        let payments = usize::from(options.payments).next_multiple_of(batch);
        let mut meters = vec![Vec::new(); options.sides.len()];
        for _ in 0..options.runs {
            // Above Lightning's dust limit, so that both sides can enforce every lock on chain.
            let amounts: Vec<_> = (0..payments).map(|_| rng.random_range(4000..8000)).collect();
            for (&side, meters) in options.sides.iter().zip(&mut meters) {
                meters.push(run(side, &amounts, batch));
            }
        }
        report(&options.sides, &meters, batch, payments);
    }
}

fn run(side: Side, amounts: &[u64], batch: usize) -> Meter {
    let mut path: Box<dyn Path> = match side {
        Side::Ldk => Box::new(ldk::Network::new()),
        Side::Awake | Side::Waking => Box::new(ours::Network::new(side == Side::Waking)),
    };
    path.pay(&amounts[..batch], &mut Meter::default());
    let mut meter = Meter::default();
    amounts.chunks(batch).for_each(|amounts| path.pay(amounts, &mut meter));
    meter
}

/// The least, the median and the most.
fn spread(values: impl Iterator<Item = f64>) -> [f64; 3] {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    [values[0], values[values.len() / 2], values[values.len() - 1]]
}

fn report(sides: &[Side], meters: &[Vec<Meter>], batch: usize, payments: usize) {
    println!("\nBatches of {batch}: CPU in µs and bytes for each payment, median (range)\n");
    println!(
        "| side | four parties | LDK ÷ this | payer | its relay | payee's relay | payee | towers \
         | handshakes | payer's link | payee's link | both links |\n|{}",
        " --- |".repeat(12)
    );
    let ldk = sides.iter().position(|&side| side == Side::Ldk).map(|at| &meters[at]);
    for (side, runs) in sides.iter().zip(meters) {
        let each = |of: &dyn Fn(&Meter) -> u64, unit: f64| {
            spread(runs.iter().map(|meter| of(meter) as f64 / unit / payments as f64))
        };
        let [least, median, most] = each(&Meter::path_cpu_ns, 1000.0);
        print!("| {side:?} | {median:.0} ({least:.0}–{most:.0}) |");
        let ratio =
            |(ldk, own): (&Meter, &Meter)| ldk.path_cpu_ns() as f64 / own.path_cpu_ns() as f64;
        match ldk.map(|ldk| spread(ldk.iter().zip(runs).map(ratio))) {
            Some([least, median, most]) => print!(" {median:.1} ({least:.1}–{most:.1}) |"),
            None => print!(" |"),
        }
        for party in Party::PATH.into_iter().chain([Party::Towers, Party::Handshakes]) {
            print!(" {:.0} |", each(&|meter| meter.cpu_ns[party], 1000.0)[1]);
        }
        let [payer, payee] =
            [Party::Payer, Party::Payee].map(|it| each(&|meter| meter.link_bytes[it], 1.0)[1]);
        println!(" {payer:.0} | {payee:.0} | {:.0} |", payer + payee);
    }
}
