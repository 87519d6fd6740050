//! What a generated script holds.

use clap::{Args, FromArgMatches, ValueEnum};
use serde::Serialize;
use tallyfern_wire::Amount;

use super::LinkOptions;
use crate::script::json::within;

const MAX_SECONDS: u32 = 30 * 86_400;

#[derive(Clone, Debug, Args)]
pub struct Options {
    /// The same seed and options give the same script.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    #[arg(long, default_value_t = 1000)]
    pub phones: u32,
    #[arg(long, default_value_t = 4)]
    pub relays: u16,
    /// Processes for each relay: 1, 3 or 4.
    #[arg(long, default_value_t = 3)]
    pub replicas: u8,
    #[arg(long, default_value_t = 8)]
    pub towers: u16,
    #[command(flatten)]
    pub sites: SiteOptions,
    /// While the script plays, all servers share this many cores, and the phones have the others.
    #[arg(long)]
    pub server_cores: Option<u16>,
    /// Payments a second.
    #[arg(long, default_value_t = 40.0)]
    pub rate: f64,
    /// The length of the script.
    #[arg(long, default_value_t = 60)]
    pub seconds: u32,
    /// The round trip between a phone and any server.
    #[arg(long, default_value_t = 0)]
    pub rtt_ms: u32,
    #[arg(long, default_value_t = 2000)]
    pub block_ms: u64,
    /// Blocks in which a breach can be penalized.
    #[arg(long, default_value_t = 1800)]
    pub penalty_window: u16,
    /// Older records that each tower holds at the start.
    #[arg(long, default_value_t = 0)]
    pub tower_history: u64,
    #[arg(long, default_value_t = 1_000_000)]
    pub phone_balance: Amount,
    /// Each phone's room to receive [default: enough for the busiest merchant]
    #[arg(long)]
    pub phone_inbound: Option<Amount>,

    /// Each phone wakes once in this time, and stays for about a twentieth of it.
    #[arg(long, default_value_t = 3600, help_heading = "Traffic")]
    pub cycle_s: u32,
    /// Busy payees that are mostly awake. At most a tenth of the phones.
    #[arg(long, default_value_t = 10, help_heading = "Traffic")]
    pub merchants: u32,
    /// The merchants are dealt out to this many regions, which get equal shares of the payments.
    #[arg(skip = 1u32)]
    pub regions: u32,
    /// The share of payments that go to merchants.
    #[arg(long, default_value_t = 0.3, help_heading = "Traffic")]
    pub merchant_share: f64,
    /// Small payees that are mostly awake, beside the merchants. At most a tenth of the phones.
    #[arg(long, default_value_t = 0, help_heading = "Traffic")]
    pub tills: u32,
    /// The share of payments that go to tills, evenly.
    #[arg(long, default_value_t = 0.15, help_heading = "Traffic")]
    pub till_share: f64,
    /// The share of taps that are made with no coverage, and sent when the payer wakes.
    #[arg(long, default_value_t = 0.75, help_heading = "Traffic")]
    pub offline_share: f64,
    /// Amounts are log-normal: one in a hundred is over 30 times this.
    #[arg(long, default_value_t = 200, help_heading = "Traffic")]
    pub median_amount: u32,
    /// The share of payments whose payee sleeps through a short expiry.
    #[arg(long, default_value_t = 0.02, help_heading = "Traffic")]
    pub expiring_share: f64,
    /// Payments held at the start [default: what would be waiting for the phones that wake]
    #[arg(long, help_heading = "Traffic")]
    pub held: Option<u64>,
    /// The share of wakes after which the phone's releases are replayed.
    #[arg(long, default_value_t = 0.02, help_heading = "Traffic")]
    pub replay_share: f64,

    /// Extra phones that wake in a storm, half of them in its first tenth.
    #[arg(long, default_value_t = 0, help_heading = "Storm")]
    pub storm_phones: u32,
    /// When the storm begins [default: a quarter into the script]
    #[arg(long, help_heading = "Storm")]
    pub storm_at_s: Option<u32>,
    /// How long the storm lasts, unless the script ends first.
    #[arg(long, default_value_t = 600, help_heading = "Storm")]
    pub storm_s: u32,
    /// The end of the script cuts the storm off, and does not make it shorter and fiercer.
    #[arg(skip)]
    pub storm_is_cut_off: bool,
    /// Extra held payments whose payee wakes in the storm within a few blocks of the cutoff.
    #[arg(long, default_value_t = 0, help_heading = "Storm")]
    pub storm_near_cutoff: u32,

    /// Channels on which a thief with relay 0's keys publishes a revoked state.
    #[arg(long, default_value_t = 0, help_heading = "Faults")]
    pub breach_channels: u32,
    /// When the thief strikes [default: two thirds into the script]
    #[arg(long, help_heading = "Faults")]
    pub breach_at_s: Option<u32>,
    /// Kill every process at this time.
    #[arg(long, help_heading = "Faults")]
    pub kill_all_at_s: Option<u32>,
    /// Kill a tenth of the leaders and towers at this time, as a failed machine would.
    #[arg(long, help_heading = "Faults")]
    pub kill_machine_at_s: Option<u32>,
    /// Site 0 falls silent at this time, and later starts again with its disks.
    #[arg(long, help_heading = "Faults")]
    pub lose_site_at_s: Option<u32>,
    /// How long a fault lasts: at most this for a random one.
    #[arg(long, default_value_t = 5, help_heading = "Faults")]
    pub down_s: u32,
    /// Kinds of random faults, separated by commas.
    #[arg(long, value_delimiter = ',', ignore_case = true, help_heading = "Faults")]
    pub faults: Vec<FaultKind>,
    /// The mean time from the end of one random server fault to the next.
    #[arg(long, default_value_t = 5, help_heading = "Faults")]
    pub fault_gap_s: u32,
    /// The share of wakes that suffer one of the chosen phone faults.
    #[arg(long, default_value_t = 0.1, help_heading = "Faults")]
    pub phone_fault_share: f64,

    #[command(flatten)]
    pub link: LinkOptions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Args, Serialize)]
pub struct SiteOptions {
    /// The sites that the servers lie in. With several, the chain has three replicas [default: 1]
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sites: Option<u8>,
    /// The round trip between any two sites [default: 0]
    #[arg(long, requires = "sites")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site_rtt_ms: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// Every kind below.
    All,
    /// A leader, a replica, a tower or the chain is killed and started again.
    Kill,
    /// One of them hangs.
    Pause,
    /// One of them is cut off from the other servers.
    Partition,
    /// A leader, a replica or a tower comes back with an old or empty disk.
    Disk,
    /// A phone loses coverage after a few frames.
    Cut,
    /// A phone leaves without closing its connection.
    Silent,
    /// A wallet restarts from its storage.
    Restart,
    /// A wallet restarts from its seed alone.
    LostPhone,
}

impl Default for Options {
    fn default() -> Self {
        let matches = Self::augment_args(clap::Command::new("")).get_matches_from([""]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }
}

impl Options {
    /// Nine taps in ten are sent at once and singly, which gives servers a steady stream of them.
    pub(crate) fn mostly_online() -> Self {
        Self { offline_share: 0.1, ..Self::default() }
    }

    pub(super) fn check(&self) -> Result<(), String> {
        self.link.check()?;
        within("--phones", self.phones, 2..=u32::MAX)?;
        within("--rate", self.rate, 0.0..=1_000_000.0)?;
        within("--median-amount", self.median_amount, 1..=u32::MAX)?;
        within("--storm-phones", self.storm_phones, 0..=self.phones - self.trader_count())?;
        for (name, seconds) in [
            ("--seconds", self.seconds),
            ("--cycle-s", self.cycle_s),
            ("--storm-s", self.storm_s),
            ("--down-s", self.down_s),
        ] {
            within(name, seconds, 1..=MAX_SECONDS)?;
        }
        for (name, share) in [
            ("--merchant-share", self.merchant_share),
            ("--till-share", self.till_share),
            ("--offline-share", self.offline_share),
            ("--expiring-share", self.expiring_share),
            ("--replay-share", self.replay_share),
            ("--phone-fault-share", self.phone_fault_share),
        ] {
            within(name, share, 0.0..=1.0)?;
        }
        for (name, at_s) in [
            ("--storm-at-s", self.storm_at_s),
            ("--breach-at-s", self.breach_at_s),
            ("--kill-all-at-s", self.kill_all_at_s),
            ("--kill-machine-at-s", self.kill_machine_at_s),
            ("--lose-site-at-s", self.lose_site_at_s),
        ] {
            within(name, at_s.unwrap_or(0), 0..=self.seconds - 1)?;
        }
        if self.tills > 0 && self.merchant_share + self.till_share > 1.0 {
            return Err("`--merchant-share` and `--till-share` add up to more than 1".into());
        }
        if self.lose_site_at_s.is_some() && self.sites.sites.unwrap_or(1) < 2 {
            return Err("a lost site needs `--sites`, and at least 2".into());
        }
        if self.storm_phones == 0 && (self.storm_near_cutoff > 0 || self.storm_at_s.is_some()) {
            return Err("a storm needs `--storm-phones`".into());
        }
        if self.breach_channels == 0 && self.breach_at_s.is_some() {
            return Err("a breach needs `--breach-channels`".into());
        }
        Ok(())
    }

    /// Merchants are the phones with the lowest numbers, so they spread over the relays.
    pub(crate) fn merchant_count(&self) -> u32 {
        self.merchants.min(self.phones / 10)
    }

    pub(super) fn till_count(&self) -> u32 {
        self.tills.min(self.phones / 10)
    }

    /// The merchants, and after them the tills. All other phones are ordinary.
    pub(crate) fn trader_count(&self) -> u32 {
        self.merchant_count() + self.till_count()
    }

    /// Those of `kinds` that were asked for.
    pub(super) fn faults_among(&self, kinds: &[FaultKind]) -> Vec<FaultKind> {
        let all = self.faults.contains(&FaultKind::All);
        kinds.iter().copied().filter(|kind| all || self.faults.contains(kind)).collect()
    }
}
