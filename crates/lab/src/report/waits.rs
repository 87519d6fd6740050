//! How long payments waited, in all and by the kind of link.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Percentiles;
use crate::audit::Record;
use crate::script::{Link, Millis, Phone};

pub(super) struct Wait {
    /// The payee, or for `saved` the payer.
    phone: Phone,
    pub end_t: Millis,
    pub ms: Millis,
    /// The payment was there before the coverage.
    pub was_held: bool,
}

impl Wait {
    fn new(phone: Phone, due_t: Millis, woke_t: Millis, end_t: Millis) -> Self {
        Self { phone, end_t, ms: (end_t - woke_t.max(due_t)).max(0), was_held: due_t <= woke_t }
    }

    fn link(&self, record: &Record) -> Link {
        record.link_at(self.phone, self.end_t - self.ms)
    }
}

pub(super) fn waits_to_paid(record: &Record) -> impl Iterator<Item = Wait> {
    record.payments.iter().filter_map(|payment| {
        let paid_t = payment.received_t.filter(|t| (0..record.drain_t).contains(t))?;
        let woke_t = record.coverage.start_before(payment.to, paid_t)?;
        let saved_t = payment.saved?.t;
        // A payer on a slow link can hear `saved` after the payee has the money.
        Some(Wait::new(payment.to, saved_t, woke_t, paid_t))
    })
}

pub(super) fn waits_to_saved(record: &Record) -> impl Iterator<Item = Wait> {
    record.payments.iter().filter(|payment| payment.tap_t >= 0).filter_map(|payment| {
        let saved_t = payment.saved.filter(|saved| saved.t < record.drain_t)?.t;
        let woke_t = record.coverage.start_before(payment.from, saved_t)?;
        Some(Wait::new(payment.from, payment.tap_t, woke_t, saved_t))
    })
}

/// The report's waits, for some of the phones or links.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Waits {
    pub wake_to_paid_ms: Percentiles,
    pub held_wake_to_paid_ms: Percentiles,
    /// Each in units of its own link's round trip, unless that is 0.
    pub wake_to_paid_round_trips: Percentiles,
    pub pay_to_saved_ms: Percentiles,
}

#[derive(Default)]
struct Samples {
    paid: Vec<f64>,
    held: Vec<f64>,
    round_trips: Vec<f64>,
    saved: Vec<f64>,
}

impl Waits {
    pub(crate) fn grouped<K: Ord>(
        record: &Record,
        group: impl Fn(Phone, &Link) -> K,
    ) -> BTreeMap<K, Self> {
        let mut groups = BTreeMap::<K, Samples>::new();
        for wait in waits_to_paid(record) {
            let (link, ms) = (wait.link(record), wait.ms as f64);
            let samples = groups.entry(group(wait.phone, &link)).or_default();
            samples.paid.push(ms);
            samples.held.extend(wait.was_held.then_some(ms));
            let hundredths = (link.rtt_ms > 0).then(|| ms * 100.0 / f64::from(link.rtt_ms));
            samples.round_trips.extend(hundredths.map(|it| it.round() / 100.0));
        }
        for wait in waits_to_saved(record) {
            let samples = groups.entry(group(wait.phone, &wait.link(record))).or_default();
            samples.saved.push(wait.ms as f64);
        }
        let summed_up = |samples: Samples| Self {
            wake_to_paid_ms: Percentiles::of(samples.paid),
            held_wake_to_paid_ms: Percentiles::of(samples.held),
            wake_to_paid_round_trips: Percentiles::of(samples.round_trips),
            pay_to_saved_ms: Percentiles::of(samples.saved),
        };
        groups.into_iter().map(|(key, samples)| (key, summed_up(samples))).collect()
    }

    /// There are at most 72 kinds, however much the links vary.
    pub(super) fn by_link(record: &Record) -> BTreeMap<String, Self> {
        let name =
            |words: [Option<&str>; 5]| Vec::from_iter(words.into_iter().flatten()).join(", ");
        let kinds = Self::grouped(record, |_, link| kind_of(link));
        kinds.into_iter().map(|(words, waits)| (name(words), waits)).collect()
    }
}

fn kind_of(link: &Link) -> [Option<&'static str>; 5] {
    let distance = match link.rtt_ms {
        ..1000 => "under 1 s",
        1000..=3000 => "1 to 3 s",
        3001.. => "over 3 s",
    };
    [
        Some(distance),
        (link.loss_percent > 0.0).then_some(if link.fade_ms > 0 { "fades" } else { "loss" }),
        (!link.udp).then_some("no UDP"),
        link.kbit_s.map(|_| "limited rate"),
        (link.mtu < Link::FULL_MTU).then_some("small MTU"),
    ]
}
