//! What a phone's link is like, and what stands for it in a run.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::json::{Fields, within};
use super::world::MAX_DELAY_MS;

/// Every IPv4 host takes packets of this size.
const MIN_MTU: u16 = 576;

/// What the phones' links are made of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Links {
    /// The lab delays whole frames. Cheap, and nothing is ever lost.
    #[default]
    Frames,
    /// The lab delays and drops the phones' IP packets.
    Packets,
    /// The lab adds nothing: the network between the machines is as the world describes it.
    Real,
}

/// The keys of a world or a wake that make a link drop packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weather {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_percent: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fade_ms: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub udp: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mtu: Option<u16>,
}

impl Weather {
    pub(super) fn parse(keys: &mut Fields) -> Result<Self, String> {
        Ok(Self {
            loss_percent: keys.optional("loss_percent")?,
            fade_ms: keys.optional("fade_ms")?,
            udp: keys.optional("udp")?,
            mtu: keys.optional("mtu")?,
        })
    }

    pub(super) fn check(&self, links: Option<Links>) -> Result<(), String> {
        within("loss_percent", self.loss_percent.unwrap_or(0.0), 0.0..=100.0)?;
        within("fade_ms", self.fade_ms.unwrap_or(0), 0..=MAX_DELAY_MS)?;
        within("mtu", self.mtu.unwrap_or(MIN_MTU), MIN_MTU..=Link::FULL_MTU)?;
        if links == Some(Links::Frames) && Link::default().under(self).drops_packets() {
            return Err(r#"`links` is "frames", and those cannot drop packets"#.into());
        }
        Ok(())
    }
}

/// One wake's link. The default is a perfect one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    pub rtt_ms: u32,
    /// This and the loss apply in each direction.
    pub kbit_s: Option<u32>,
    pub loss_percent: f64,
    /// With 0, packets are lost one by one.
    pub fade_ms: u32,
    pub udp: bool,
    /// Larger packets vanish without a word.
    pub mtu: u16,
}

impl Default for Link {
    fn default() -> Self {
        let mtu = Self::FULL_MTU;
        Self { rtt_ms: 0, kbit_s: None, loss_percent: 0.0, fade_ms: 0, udp: true, mtu }
    }
}

impl Link {
    /// What phones and servers believe that every link carries.
    pub const FULL_MTU: u16 = 1500;

    pub fn drops_packets(&self) -> bool {
        self.loss_percent > 0.0 || !self.udp || self.mtu < Self::FULL_MTU
    }

    /// With the keys that `weather` gives.
    pub(super) fn under(self, weather: &Weather) -> Self {
        Self {
            loss_percent: weather.loss_percent.unwrap_or(self.loss_percent),
            fade_ms: weather.fade_ms.unwrap_or(self.fade_ms),
            udp: weather.udp.unwrap_or(self.udp),
            mtu: weather.mtu.unwrap_or(self.mtu),
            ..self
        }
    }
}
