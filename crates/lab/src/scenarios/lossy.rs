//! Everyday traffic on seven kinds of link at once, so that all meet the same servers and load.

use super::draft::Draft;
use super::evidence::Evidence;
use super::{Figure, Options, Scenario};
use crate::generate;
use crate::report::{Percentiles, Waits};
use crate::script::{Event, Links, Phone, Weather};

const RTT_MS: u32 = 300;
const PAID_MS: u32 = 4 * RTT_MS + 250;
/// As measured over TCP alone, at 3.5% loss.
const PAID_BY_TCP_MS: u32 = 4185;
const MERCHANTS_ON_EACH_KIND: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Clear,
    Lossy,
    Congested,
    Fading,
    NoUdp,
    LossyNoUdp,
    Far,
}

impl Kind {
    /// Seven, so that each has phones of all four relays.
    const ALL: [Self; 7] = {
        use Kind::*;
        [Clear, Lossy, Congested, Fading, NoUdp, LossyNoUdp, Far]
    };

    fn of(phone: Phone) -> Self {
        Self::ALL[phone as usize % Self::ALL.len()]
    }

    fn weather(self) -> Weather {
        let loss_percent = match self {
            Self::Lossy | Self::LossyNoUdp => Some(3.5),
            Self::Congested | Self::Fading => Some(7.0),
            Self::Clear | Self::NoUdp | Self::Far => None,
        };
        let udp = matches!(self, Self::NoUdp | Self::LossyNoUdp).then_some(false);
        Weather { loss_percent, fade_ms: (self == Self::Fading).then_some(200), udp, mtu: None }
    }
}

pub(super) fn lossy(options: &Options) -> anyhow::Result<Scenario> {
    let mut traffic = generate::Options {
        seed: options.seed,
        phones: options.scaled(60_000),
        rate: options.scaled(300).into(),
        seconds: 240,
        cycle_s: 600,
        merchants: MERCHANTS_ON_EACH_KIND * Kind::ALL.len() as u32,
        rtt_ms: RTT_MS,
        ..generate::Options::mostly_online()
    };
    // Each wake draws a long round trip, which only the far phones keep.
    (traffic.link.far_share, traffic.link.links) = (Some(1.0), Some(Links::Packets));
    let mut draft = Draft::busy(&traffic)?;
    for event in draft.events_mut() {
        if let Event::Wake { phone, rtt_ms, weather, .. } = event {
            let kind = Kind::of(*phone);
            (*rtt_ms, *weather) = (rtt_ms.filter(|_| kind == Kind::Far), kind.weather());
        }
    }
    Scenario::new(draft, move |evidence| Ok(figures(evidence, traffic.merchant_count())))
}

fn figures(evidence: &Evidence, merchants: u32) -> Vec<Figure> {
    use Kind::*;
    let by_kind = Waits::grouped(&evidence.record, |phone, _| Kind::of(phone));
    let seen = |kind, pick: fn(&Waits) -> Percentiles| by_kind.get(&kind).map(pick)?.any();
    let p99 = |kind, pick| seen(kind, pick).map(|it| it.p99);
    let paid = |name, kind| Figure::new(name, p99(kind, |it| it.wake_to_paid_ms));
    let saved = |name, kind| Figure::new(name, p99(kind, |it| it.pay_to_saved_ms));
    let [near, far] = [Clear, Far].map(|kind| seen(kind, |it| it.wake_to_paid_round_trips));
    let far_trips = |name, pick: fn(Percentiles) -> f64| {
        Figure::new(name, far.map(pick)).at_most(near.map_or(0.0, pick) + 0.5)
    };
    let by_role = Waits::grouped(&evidence.record, |phone, _| (Kind::of(phone), phone < merchants));
    let merchant = by_role.get(&(Clear, true)).and_then(|it| it.wake_to_paid_ms.any());
    let waking = by_role.get(&(Clear, false)).map_or(0.0, |it| it.held_wake_to_paid_ms.p99);
    let measured = &evidence.report.measured;
    let extra = |key: &str| measured.extra.get(key)?.as_f64();
    vec![
        paid("wake-to-paid p99, ms: no loss", Clear).at_most(PAID_MS),
        paid("  3.5% loss", Lossy).at_most(2050),
        paid("  7% loss", Congested).at_most(2800),
        paid("  7% loss, in fades of 200 ms", Fading).at_most(2800),
        paid("  UDP blocked, no loss", NoUdp).at_most(PAID_MS + RTT_MS),
        paid("  UDP blocked, 3.5% loss", LossyNoUdp).at_most(PAID_BY_TCP_MS),
        Figure::new("  merchants, no loss", merchant.map(|it| it.p99)).at_most(waking),
        saved("pay-to-saved p99, ms: no loss", Clear).at_most(750),
        saved("  3.5% loss", Lossy).at_most(1350),
        far_trips("wake-to-paid at 1 to 3 s, round trips: p50", |it| it.p50),
        far_trips("  p99", |it| it.p99),
        evidence.no_misses(),
        Figure::new("IP bytes a wake", extra("phone_ip_bytes_per_wake")),
        Figure::new("packets lost for want of CPU", extra("phone_packets_overrun")).at_most(0),
        Figure::new("script lag p99, ms", measured.script_lag_ms.p99),
    ]
}
