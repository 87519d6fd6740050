//! Seeded scripts of everyday traffic, with storms and faults on request.
//!
//! Memory grows with the number of phones, and not with the number of payments.

mod churn;
mod faults;
mod links;
mod options;
mod traffic;

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyfern_wire::Amount;
use tallyfern_wire::limits::MAX_AMOUNT;

pub use links::LinkOptions;
pub use options::{FaultKind, Options, SiteOptions};

use crate::script::{Event, Line, Millis, World};
use churn::Churn;
use traffic::Traffic;

/// Held payments are locked during set-up, where only their order matters.
pub(crate) const SET_UP_T: Millis = -1;

/// Writes a whole script. Bad options are refused before anything is written.
pub fn write(options: &Options, out: impl Write) -> anyhow::Result<()> {
    let world = checked_world(options)?;
    let mut out = BufWriter::with_capacity(256 * 1024, out);
    writeln!(out, "{}", world.to_line())?;
    let mut emit = |t, event| write_line(&mut out, &Line { t, event });
    events(options, &world, &mut emit)?;
    emit(ms(options.seconds), Event::End)?;
    Ok(out.flush()?)
}

pub(crate) fn write_line(mut out: impl Write, line: &Line) -> io::Result<()> {
    serde_json::to_writer(&mut out, line)?;
    out.write_all(b"\n")
}

pub(crate) fn checked_world(options: &Options) -> anyhow::Result<World> {
    options.check().map_err(anyhow::Error::msg)?;
    let world = world(options);
    world.check().map_err(anyhow::Error::msg)?;
    Ok(world)
}

/// All but `end`, in order. Payments are numbered from 1.
pub(crate) fn events(
    options: &Options,
    world: &World,
    mut emit: impl FnMut(Millis, Event) -> io::Result<()>,
) -> io::Result<()> {
    let end_t = ms(options.seconds);
    let mut churn = Churn::new(options);
    let mut traffic = Traffic::new(options, world);
    let mut faults = faults::plan(options, world);
    let mut links = random(options, Stream::Links);
    traffic.hold(&churn, |pay| emit(SET_UP_T, Event::Pay(pay)))?;
    for t in 0..end_t {
        while let Some(mut event) = faults.pop_due(t).or_else(|| churn.pop_due(t)) {
            options.link.vary(&mut event, world.rtt_ms, &mut links);
            emit(t, event)?;
        }
        while let Some(pay) = traffic.pop_due(t, &churn) {
            emit(t, Event::Pay(pay))?;
        }
    }
    Ok(())
}

fn world(options: &Options) -> World {
    let usual = World::new(options.phones).in_sites(options.sites.sites.unwrap_or(1));
    // Every phone gets the busiest one's room, and the chain's money must also do for the relays.
    let affordable = MAX_AMOUNT / 2 / Amount::from(options.phones);
    let inbound = || traffic::room_needed(options).min(affordable).max(usual.phone_inbound);
    World {
        relays: options.relays,
        replicas: options.replicas,
        towers: options.towers,
        site_rtt_ms: options.sites.site_rtt_ms.unwrap_or(0),
        server_cores: options.server_cores,
        block_ms: options.block_ms,
        penalty_window: options.penalty_window,
        phone_balance: options.phone_balance,
        phone_inbound: options.phone_inbound.unwrap_or_else(inbound),
        rtt_ms: options.rtt_ms,
        weather: options.link.weather(),
        links: options.link.links,
        tower_history: options.tower_history,
        seed: options.seed,
        ..usual
    }
}

fn ms(seconds: u32) -> Millis {
    Millis::from(seconds) * 1000
}

/// Each part draws from its own stream, so that adding server faults leaves the traffic as it was.
enum Stream {
    Churn,
    Traffic,
    Faults,
    Links,
}

fn random(options: &Options, stream: Stream) -> ChaCha8Rng {
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    rng.set_stream(stream as u64);
    rng
}

/// What is still to happen, in order of time and then of planning.
struct Agenda<T> {
    entries: BTreeMap<(Millis, u64), T>,
    planned: u64,
}

impl<T> Agenda<T> {
    fn new() -> Self {
        Self { entries: BTreeMap::new(), planned: 0 }
    }

    fn add(&mut self, t: Millis, entry: T) {
        self.planned += 1;
        self.entries.insert((t, self.planned), entry);
    }

    fn pop_due(&mut self, t: Millis) -> Option<T> {
        self.entries.first_entry().filter(|entry| entry.key().0 <= t).map(|entry| entry.remove())
    }
}
