//! Named, seeded scripts, each with figures of its own and targets for them.
//! See `docs/internals/scenarios.md`.

mod bad_links;
mod blackout;
mod breach;
mod bursts;
mod draft;
mod evidence;
mod failover;
mod figure;
mod headline;
mod liquidity;
mod lossy;
mod mesh;
mod outage;
mod saturation;
mod sites;
mod squeezed;
mod storm;

use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use bitcoin::hashes::{Hash, sha256};
use clap::{Args, ValueEnum};
use procfs::{Current, LoadAverage};
use serde::Serialize;

pub use figure::Figure;

use self::breach::Hardship;
use self::draft::Draft;
use self::evidence::Evidence;
use self::failover::Blow;
use crate::audit::{self, Audit};
use crate::report::{self, Report};
use crate::script::json::within;
use crate::{generate, run};

/// The figures in a scenario's folder.
pub const FILE_NAME: &str = "scenario.json";
const VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Name {
    /// 2 million phones pay 3,000 times a second, in a storm, while a machine fails.
    Headline,
    /// The same, and 5,000 small tills take 15% of the payments.
    SmallTills,
    /// A tenth of that network, with its servers on four cores, loses a site in the storm.
    Squeezed,
    /// The same, but the storm's first minute comes in 8 s.
    Stampede,
    /// The headline's storm at two relays of 400,000 phones and a million held payments each.
    LargeRelays,
    /// 100 relays carry 12,000 payments a second between 300,000 phones, with no storm or fault.
    ManyRelays,
    /// 60,000 phones on links that lose packets, block UDP or are far away.
    Lossy,
    /// Two relays are offered 4,000 payments a second: server CPU for each.
    Saturation,
    /// 20,000 channels of one relay are breached in one block.
    Breach,
    /// All 50,000 are.
    BreachAll,
    /// The victims wake as the breach confirms.
    BreachAwake,
    /// The revoked states queue in the mempool.
    BreachSpread,
    /// Only one tower of each group is alive.
    #[value(alias = "breach-two-dead")]
    BreachOneLeft,
    /// Every tower misses the breach, and returns 60 blocks later.
    BreachTowersLate,
    /// Strangers fill every block at 50 times the usual fee.
    BreachFlood,
    /// A reorg undoes the breach and its first penalties.
    BreachReorg,
    /// 5,000 phones cheat while their relay has no quorum.
    Cheats,
    /// A leader is killed, three times, under load.
    LeaderKilled,
    /// A leader hangs.
    LeaderPaused,
    /// A leader is cut off from every other server.
    LeaderCutOff,
    /// A leader alone becomes slow to its towers, to two peers, and to the chain.
    BadLinks,
    /// 3,000 payments a second and no fault: nobody may call an election.
    FullLoad,
    /// Replicas return with old and empty disks, under load.
    Disks,
    /// The only replicas up are one with an empty disk and one that lagged.
    Amnesiac,
    /// A replica restarts while another is dead, and again while another is silent.
    Pair,
    /// Each of three sites loses its power and its disks, and one more node restarts meanwhile.
    SiteLost,
    /// Four sites have a blackout, restarts beside a silent site, and two emptied disks.
    Blackout,
    /// A relay with 50,000 channels and 300,000 held payments restarts, and then loses its leader.
    Restart,
    /// A whole relay is dead for a minute.
    Outage,
    /// A whole relay is dead until after its claims in flight expire.
    OutagePastExpiry,
    /// Phones wake in a storm, to 40,000 payments on both sides of their cutoff.
    Storm,
    /// A relay is offered far more new payments than it can take.
    Overload,
    /// A till wakes to 20,000 payments, at a 50 ms round trip.
    Till,
    /// A till wakes to 1,000 payments, at a 2 s round trip.
    SlowTill,
    /// A till with 307 payments a second naps for 5 s at a time, on a link that loses packets.
    NappingTill,
    /// An employer queues 5,000 wages with no coverage, and wakes.
    Payroll,
    /// Towns pay villages, through relays with limited funds, to payees with little room.
    OneWay,
    /// The same, with no room at all.
    OneWayNoRoom,
    /// The same for twelve minutes, to payees that wake often and start with room for a few payments.
    OneWaySteady,
    /// A relay is offered twice its funds, and then the flow turns.
    Shortage,
    /// Payments that are larger than their trunk's cap.
    LargePayments,
    /// A payer floods a mailbox, and payees release and never claim.
    Jamming,
}

#[derive(Clone, Copy, Debug, Args, Serialize)]
pub struct Options {
    #[arg(ignore_case = true)]
    pub name: Name,
    /// Multiplies the numbers of phones and payments, and the rates.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// The same name, scale and seed give the same script.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Multiplies the rates of payments and of everyday wakes, and nothing else [default: 1]
    #[arg(long, help_heading = "Headline")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<f64>,
    /// For `many-relays`. Each relay keeps its phones, towers and traffic [default: 100]
    #[arg(long, help_heading = "Headline")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relays: Option<u16>,
    /// The storm's length: a shorter one is as fierce, with fewer phones [default: 600]. For
    /// `many-relays`, the script's [default: 120]
    #[arg(long, help_heading = "Headline")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seconds: Option<u32>,
    /// Older records on each tower, at about 320 bytes of disk each [default: 5000000, a day's;
    /// none for `many-relays`]
    #[arg(long, value_name = "RECORDS", help_heading = "Headline")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tower_history: Option<u64>,
    // Off, as the headline's target includes the failure. It leaves the fault to whoever has the
    // machines: use it for `remote`, or to measure load alone. The gain was not measured (journal
    // 132).
    /// Leaves the machine's failure out of the script, as `remote` needs.
    #[arg(long, help_heading = "Headline")]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_kill: bool,
    #[command(flatten)]
    #[serde(flatten)]
    pub sites: generate::SiteOptions,
    #[command(flatten)]
    #[serde(flatten)]
    pub link: generate::LinkOptions,
}

/// Reads a scenario's figures from its finished run.
type Judge = Box<dyn FnOnce(&Evidence) -> anyhow::Result<Vec<Figure>> + Send>;

enum Script {
    Drafted(Box<Draft>),
    /// Written as it is generated, as it may be too long to keep.
    Generated(Box<generate::Options>),
}

impl From<Draft> for Script {
    fn from(draft: Draft) -> Self {
        Self::Drafted(Box::new(draft))
    }
}

impl Script {
    fn write(self, out: impl Write) -> anyhow::Result<()> {
        match self {
            Self::Drafted(draft) => Ok(draft.write(out)?),
            Self::Generated(traffic) => generate::write(&traffic, out),
        }
    }
}

struct Scenario {
    script: Script,
    judge: Judge,
}

impl Scenario {
    fn new(
        script: impl Into<Script>,
        judge: impl FnOnce(&Evidence) -> anyhow::Result<Vec<Figure>> + Send + 'static,
    ) -> anyhow::Result<Self> {
        Ok(Self { script: script.into(), judge: Box::new(judge) })
    }
}

impl Options {
    /// No fewer than make a world.
    fn scaled(&self, count: u32) -> u32 {
        ((f64::from(count) * self.scale).round() as u32).max(10)
    }

    fn scenario(&self) -> anyhow::Result<Scenario> {
        within("--scale", self.scale, 0.001..=20.0).map_err(anyhow::Error::msg)?;
        within("--load", self.load.unwrap_or(1.0), 0.01..=100.0).map_err(anyhow::Error::msg)?;
        within("--seconds", self.seconds.unwrap_or(20), 20..=1800).map_err(anyhow::Error::msg)?;
        ensure!(
            self.relays.is_none() || self.name == Name::ManyRelays,
            "only `many-relays` takes --relays"
        );
        let is_tuned = self.load.is_some()
            || self.seconds.is_some()
            || self.tower_history.is_some()
            || self.no_kill
            || self.sites != generate::SiteOptions::default()
            || self.link != generate::LinkOptions::default();
        ensure!(
            !is_tuned
                || matches!(
                    self.name,
                    Name::Headline | Name::SmallTills | Name::LargeRelays | Name::ManyRelays
                ),
            "only `headline`, `small-tills`, `large-relays` and `many-relays` take --load, --seconds, --tower-history, --no-kill and the options of sites and links"
        );
        match self.name {
            Name::Headline => headline::headline(self),
            Name::SmallTills => headline::small_tills(self),
            Name::Squeezed => squeezed::storm(self),
            Name::Stampede => squeezed::stampede(self),
            Name::LargeRelays => headline::large_relays(self),
            Name::ManyRelays => mesh::many_relays(self),
            Name::Lossy => lossy::lossy(self),
            Name::Saturation => saturation::saturation(self),
            Name::Breach => breach::mass(self, 20_000, Hardship::None),
            Name::BreachAll => breach::mass(self, 50_000, Hardship::None),
            Name::BreachAwake => breach::mass(self, 20_000, Hardship::VictimsWake),
            Name::BreachSpread => breach::mass(self, 20_000, Hardship::Spread),
            Name::BreachOneLeft => breach::mass(self, 20_000, Hardship::OneTowerLeft),
            Name::BreachTowersLate => breach::mass(self, 20_000, Hardship::TowersLate),
            Name::BreachFlood => breach::mass(self, 20_000, Hardship::Flood),
            Name::BreachReorg => breach::mass(self, 20_000, Hardship::Reorg),
            Name::Cheats => breach::cheats(self),
            Name::LeaderKilled => failover::leader(self, Blow::Kill),
            Name::LeaderPaused => failover::leader(self, Blow::Pause),
            Name::LeaderCutOff => failover::leader(self, Blow::CutOff),
            Name::BadLinks => bad_links::bad_links(self),
            Name::FullLoad => failover::full_load(self),
            Name::Disks => failover::disks(self),
            Name::Amnesiac => failover::amnesiac(self),
            Name::Pair => failover::pair(self),
            Name::SiteLost => sites::lost(self),
            Name::Blackout => blackout::with_four_sites(self),
            Name::Restart => failover::restart(self),
            Name::Outage => outage::for_a_minute(self),
            Name::OutagePastExpiry => outage::past_expiry(self),
            Name::Storm => storm::storm(self),
            Name::Overload => storm::overload(self),
            Name::Till => bursts::till(self, 20_000, 50),
            Name::SlowTill => bursts::till(self, 1000, 2000),
            Name::NappingTill => bursts::napping_till(self),
            Name::Payroll => bursts::payroll(self),
            Name::OneWay => liquidity::one_way(self, 10_000),
            Name::OneWayNoRoom => liquidity::one_way(self, 0),
            Name::OneWaySteady => liquidity::one_way_steady(self),
            Name::Shortage => liquidity::shortage(self),
            Name::LargePayments => liquidity::large_payments(self),
            Name::Jamming => liquidity::jamming(self),
        }
    }
}

#[derive(Serialize)]
pub struct Outcome {
    version: u8,
    #[serde(flatten)]
    options: Options,
    pub figures: Vec<Figure>,
    /// The machine's, over the last minute of the run.
    load_average: f32,
    #[serde(skip)]
    pub report: Report,
}

impl Outcome {
    pub fn met_targets(&self) -> bool {
        self.figures.iter().all(Figure::is_met)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.report)?;
        writeln!(f, "load average  {:.0}\n", self.load_average)?;
        self.figures.iter().try_for_each(|figure| writeln!(f, "{figure}"))
    }
}

/// Writes the script, and plays nothing.
pub fn write_script(options: &Options, out: impl Write) -> anyhow::Result<()> {
    options.scenario()?.script.write(out)
}

/// As [`run::run`], which gets the scenario's script.
pub fn play(options: &Options, out: &Path, run: run::Options) -> anyhow::Result<Outcome> {
    let Scenario { script, judge } = options.scenario()?;
    let file = tempfile::NamedTempFile::new().context("cannot make a temporary file")?;
    script.write(file.as_file()).context("cannot write the script")?;
    let (report, audit) = run::run_and_keep_audit(file.path(), out, run)?;
    conclude(options, out, judge, report, audit)
}

/// Audits a finished run of the scenario's script again, and gives its figures.
pub fn judge(options: &Options, dir: &Path) -> anyhow::Result<Outcome> {
    let Scenario { script, judge } = options.scenario()?;
    let (mut wanted, mut played) = (sha256::Hash::engine(), sha256::Hash::engine());
    script.write(&mut wanted)?;
    let read = |name| File::open(dir.join(name)).with_context(|| format!("cannot read {name}"));
    io::copy(&mut read(crate::script::FILE_NAME)?, &mut played)?;
    ensure!(
        sha256::Hash::from_engine(wanted) == sha256::Hash::from_engine(played),
        "{} played another script; give the options that wrote it",
        dir.display()
    );
    let measured = serde_json::from_reader(BufReader::new(read(report::FILE_NAME)?));
    let (measured, audit) = (measured.context(report::FILE_NAME)?, audit::audit(dir)?);
    conclude(options, dir, judge, Report::new(&audit, &measured), audit)
}

fn conclude(
    options: &Options,
    out: &Path,
    judge: Judge,
    report: Report,
    audit: Audit,
) -> anyhow::Result<Outcome> {
    let load_average = LoadAverage::current()?.one;
    let figures = judge(&Evidence { dir: out, report: &report, record: audit.record })?;
    let name = options.name.to_possible_value().expect("no scenario is hidden");
    report.save_page(out, &format!("scenario {}", name.get_name()), &figures)?;
    let outcome = Outcome { version: VERSION, options: *options, figures, load_average, report };
    let path = out.join(FILE_NAME);
    std::fs::write(&path, serde_json::to_string_pretty(&outcome)? + "\n")
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(outcome)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::script;

    pub(super) fn options(name: Name, scale: f64, seed: u64) -> Options {
        Options {
            name,
            scale,
            seed,
            load: None,
            relays: None,
            seconds: None,
            tower_history: None,
            no_kill: false,
            sites: generate::SiteOptions::default(),
            link: generate::LinkOptions::default(),
        }
    }

    fn script_of(name: Name, scale: f64, seed: u64) -> Vec<u8> {
        let mut script = Vec::new();
        write_script(&options(name, scale, seed), &mut script).unwrap();
        script
    }

    #[test]
    fn every_scenario_is_a_sound_script_that_its_seed_repeats() {
        for (&name, scale) in Name::value_variants().iter().flat_map(|it| [(it, 0.001), (it, 0.02)])
        {
            let (script, file) =
                (script_of(name, scale, 1), tempfile::NamedTempFile::new().unwrap());
            std::fs::write(&file, &script).unwrap();
            let checked = script::check(file.path()).unwrap_or_else(|it| panic!("{name:?}: {it}"));
            assert!(checked.warnings.is_empty(), "{name:?}");
            assert!(script == script_of(name, scale, 1), "{name:?}");
            assert!(script != script_of(name, scale, 2), "{name:?}");
        }
    }

    #[test]
    fn a_smaller_mesh_has_the_same_traffic_for_each_relay_and_its_busiest_merchant() {
        let payments_a_second = |relays: u16| {
            let mut script = Vec::new();
            let options = Options { relays: Some(relays), ..options(Name::ManyRelays, 0.05, 1) };
            write_script(&options, &mut script).unwrap();
            let lines = serde_json::Deserializer::from_slice(&script).into_iter();
            let lines = lines.map(|line: Result<serde_json::Value, _>| line.unwrap());
            let played = lines.filter(|line| line["t"].as_i64() >= Some(0));
            let payees = Vec::from_iter(played.filter_map(|line| line["to"].as_u64()));
            let busiest = payees.iter().filter(|&&payee| payee == 0).count();
            [payees.len() / usize::from(relays), busiest].map(|count| count * 20 / 120)
        };
        for [each_relay, busiest] in [40, 100].map(payments_a_second) {
            assert!((115..125).contains(&each_relay), "{each_relay}");
            assert!((220..265).contains(&busiest), "{busiest}");
        }
    }

    #[test]
    fn a_senseless_scale_is_refused_by_name() {
        for scale in [0.0, -1.0, f64::NAN, 1e9] {
            let error = options(Name::Till, scale, 0).scenario().err().unwrap();
            assert!(error.to_string().contains("--scale"), "{error}");
        }
    }
}
