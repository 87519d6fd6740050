//! The link of each wake.

use std::ops::RangeInclusive;

use clap::Args;
use rand::Rng;
use serde::Serialize;

use crate::script::json::within;
use crate::script::{Event, Links, MAX_DELAY_MS, Weather};

const FAR_RTT_MS: RangeInclusive<u32> = 1000..=3000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Args, Serialize)]
pub struct LinkOptions {
    /// The share of IP packets that are lost in each direction [default: 0]
    #[arg(long, help_heading = "Links")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_percent: Option<f64>,
    /// Packets are lost in fades of this length [default: one by one]
    #[arg(long, requires = "loss_percent", help_heading = "Links")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fade_ms: Option<u32>,
    /// Larger packets vanish without a word [default: 1500]
    #[arg(long, value_name = "BYTES", help_heading = "Links")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mtu: Option<u16>,
    /// The share of wakes on a network that blocks UDP [default: 0]
    #[arg(long, help_heading = "Links")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub no_udp_share: Option<f64>,
    /// The share of wakes with a round trip of 1 to 3 s [default: 0]
    #[arg(long, help_heading = "Links")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub far_share: Option<f64>,
    /// The others' round trips are up to this many times shorter or longer [default: 1]
    #[arg(long, value_name = "FACTOR", help_heading = "Links")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rtt_spread: Option<f64>,
    /// What the links are made of [default: packets if any can be dropped, else frames]
    #[arg(long, ignore_case = true, help_heading = "Links")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub links: Option<Links>,
}

impl LinkOptions {
    pub(super) fn check(&self) -> Result<(), String> {
        let no_udp = within("--no-udp-share", self.no_udp_share.unwrap_or(0.0), 0.0..=1.0)?;
        let far = within("--far-share", self.far_share.unwrap_or(0.0), 0.0..=1.0)?;
        let spread = within("--rtt-spread", self.rtt_spread.unwrap_or(1.0), 1.0..=100.0)?;
        match self.links {
            Some(Links::Frames) if no_udp > 0.0 => Err("`--links frames` cannot block UDP".into()),
            Some(Links::Real) if no_udp > 0.0 || far > 0.0 || spread > 1.0 => {
                Err("with `--links real`, all wakes have the same link".into())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn weather(&self) -> Weather {
        Weather { loss_percent: self.loss_percent, fade_ms: self.fade_ms, udp: None, mtu: self.mtu }
    }

    /// Gives a wake its own link. It draws as much for any options, so that each leaves the
    /// others' choices as they were.
    pub(super) fn vary(&self, event: &mut Event, usual_rtt_ms: u32, rng: &mut impl Rng) {
        let Event::Wake { rtt_ms, weather, .. } = event else { return };
        let (udp_draw, far_draw): (f64, f64) = rng.random();
        let (far_ms, power) = (rng.random_range(FAR_RTT_MS), rng.random_range(-1.0..=1.0));
        let spread = |factor: f64| (f64::from(usual_rtt_ms) * factor.powf(power)).round() as u32;
        weather.udp = (udp_draw < self.no_udp_share.unwrap_or(0.0)).then_some(false);
        *rtt_ms = match far_draw < self.far_share.unwrap_or(0.0) {
            true => Some(far_ms),
            false => self.rtt_spread.map(spread).map(|ms| ms.min(MAX_DELAY_MS)),
        };
    }
}
