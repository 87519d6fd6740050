//! The tail of a set of measurements.

use std::fmt;

use serde::{Deserialize, Serialize};

/// By nearest rank, so each is a value that occurred. All are 0 if there were none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Percentiles {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Self {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_unstable_by(f64::total_cmp);
        let rank = |per_mille: usize| {
            let at = (values.len() * per_mille).div_ceil(1000).checked_sub(1);
            at.map_or(0.0, |at| values[at])
        };
        let count = values.len() as u64;
        Self { count, p50: rank(500), p99: rank(990), p999: rank(999), max: rank(1000) }
    }

    /// `None` if there were no values.
    pub fn any(self) -> Option<Self> {
        (self.count > 0).then_some(self)
    }

    /// To two decimals.
    pub(super) fn in_units_of(self, unit: f64) -> Self {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max]
            .map(|value| (value / unit * 100.0).round() / 100.0);
        Self { p50, p99, p999, max, ..self }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50, p99, p999, max } = self;
        if *count == 0 {
            return f.write_str("none");
        }
        let digits = f.precision().unwrap_or(0);
        write!(f, "p50 {p50:.digits$}, p99 {p99:.digits$}, ")?;
        write!(f, "p99.9 {p999:.digits$}, max {max:.digits$}")
    }
}
