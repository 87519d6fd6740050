//! One measurement, and what it should be.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figure {
    /// With its unit.
    pub name: String,
    /// `None` if there was nothing to measure, which meets no target.
    pub value: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_least: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_most: Option<f64>,
    /// The p99 of the run that gave it. If that is large, the load was lighter than the script's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub script_lag_ms: Option<f64>,
}

impl Figure {
    pub(super) fn new(name: impl Into<String>, value: impl Into<Option<f64>>) -> Self {
        let (name, value) = (name.into(), value.into());
        Self { name, value, at_least: None, at_most: None, script_lag_ms: None }
    }

    pub(super) fn count<T>(name: impl Into<String>, items: impl IntoIterator<Item = T>) -> Self {
        Self::new(name, items.into_iter().count() as f64)
    }

    pub(super) fn at_most(self, limit: impl Into<f64>) -> Self {
        Self { at_most: Some(limit.into()), ..self }
    }

    pub(super) fn at_least(self, limit: impl Into<f64>) -> Self {
        Self { at_least: Some(limit.into()), ..self }
    }

    pub(super) fn with_lag(self, script_lag_ms: f64) -> Self {
        Self { script_lag_ms: Some(script_lag_ms), ..self }
    }

    pub fn is_met(&self) -> bool {
        self.at_most.is_none_or(|limit| self.value.is_some_and(|value| value <= limit))
            && self.at_least.is_none_or(|limit| self.value.is_some_and(|value| value >= limit))
    }

    pub fn shown_value(&self) -> String {
        match self.value {
            None => "none".into(),
            Some(f64::INFINITY) => "never".into(),
            Some(value) => shown(value),
        }
    }

    pub fn targets(&self) -> impl Iterator<Item = String> {
        let bounds = [("at least", self.at_least), ("at most", self.at_most)].into_iter();
        bounds.filter_map(|(bound, limit)| Some(format!("{bound} {}", shown(limit?))))
    }
}

fn shown(value: f64) -> String {
    format!("{value:.*}", usize::from(value < 100.0 && value.fract() != 0.0))
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:<62}{:>8}", self.name, self.shown_value())?;
        self.script_lag_ms.iter().try_for_each(|ms| write!(f, "  (script lag {ms:.0} ms)"))?;
        let verdict = if self.is_met() { "met" } else { "MISSED" };
        self.targets().try_for_each(|target| write!(f, "  {verdict}: {target}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_is_met_only_by_a_value_within_it() {
        let met = |value: Option<f64>| Figure::new("", value).at_least(1).at_most(2).is_met();
        assert!(met(Some(1.0)) && met(Some(2.0)));
        assert!(!met(Some(0.0)) && !met(Some(2.1)) && !met(Some(f64::INFINITY)) && !met(None));
        assert!(Figure::new("", None).is_met());
    }
}
