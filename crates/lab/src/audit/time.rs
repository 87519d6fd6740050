//! When phones had coverage, and when the chain was at each height.

use std::collections::BTreeMap;

use crate::script::{Millis, Phone, RunHeight};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub t: Millis,
    pub height: RunHeight,
}

/// Later than any line, with room to add to it.
pub const NEVER: Moment = Moment { t: Millis::MAX / 2, height: RunHeight::MAX / 2 };

/// An `online` or `offline` line.
pub struct Edge {
    pub phone: Phone,
    pub online: bool,
    pub at: Moment,
}

/// One unbroken coverage.
#[derive(Clone, Copy, Debug)]
pub struct Stay {
    phone: Phone,
    pub from: Moment,
    pub until_t: Millis,
}

/// In order of phone, then time.
#[derive(Default)]
pub struct Coverage(Vec<Stay>);

impl Coverage {
    pub fn new(mut edges: Vec<Edge>) -> Self {
        edges.sort_unstable_by_key(|edge| (edge.phone, edge.at.t));
        let mut stays: Vec<Stay> = Vec::new();
        // Lines within one millisecond are in no order, but a phone's changes must alternate.
        for tied in edges.chunk_by(|a, b| (a.phone, a.at.t) == (b.phone, b.at.t)) {
            let Edge { phone, at, .. } = tied[0];
            let starts = tied.iter().filter(|edge| edge.online).count();
            let ends = tied.len() - starts;
            let open = stays.last_mut().filter(|s| s.phone == phone && s.until_t == NEVER.t);
            let was_online = open.is_some();
            match open {
                Some(_) if ends == 0 => continue,
                Some(stay) => stay.until_t = at.t,
                None => {}
            }
            if starts > 0 {
                let is_online = starts + usize::from(was_online) > ends;
                stays.push(Stay {
                    phone,
                    from: at,
                    until_t: if is_online { NEVER.t } else { at.t },
                });
            }
        }
        Self(stays)
    }

    /// The phone's stays that had not ended before `t`.
    pub fn since(&self, phone: Phone, t: Millis) -> impl Iterator<Item = &Stay> {
        let first = self.0.partition_point(|stay| (stay.phone, stay.until_t) < (phone, t));
        self.0[first..].iter().take_while(move |stay| stay.phone == phone)
    }

    /// The start of the coverage in which something happened at `t`.
    pub fn start_before(&self, phone: Phone, t: Millis) -> Option<Millis> {
        let later = self.0.partition_point(|stay| (stay.phone, stay.from.t) <= (phone, t));
        self.0[..later].last().filter(|stay| stay.phone == phone).map(|stay| stay.from.t)
    }
}

/// The first and the last time at which each height was seen.
#[derive(Default)]
pub struct Clock(BTreeMap<RunHeight, (Millis, Millis)>);

impl Clock {
    pub fn observe(&mut self, at: Moment) {
        let (first, last) = self.0.entry(at.height).or_insert((at.t, at.t));
        (*first, *last) = (at.t.min(*first), at.t.max(*last));
    }

    /// A time by which the chain surely had `height`.
    pub fn first_seen_t(&self, height: RunHeight) -> Millis {
        self.0.range(height..).next().map_or(NEVER.t, |(_, &(first_t, _))| first_t)
    }

    /// Until when the chain was at `height` or below. Between lines it errs on the early side, as
    /// the chain may have stopped or sped up.
    pub fn time_until(&self, height: RunHeight, block_ms: u64) -> Millis {
        let Some((&below, &(_, seen_t))) = self.0.range(..=height).next_back() else {
            return -NEVER.t;
        };
        let Some((&above, &(next_t, _))) = self.0.range(height + 1..).next() else { return seen_t };
        let pace_ms = ((next_t - seen_t) / (above - below)).clamp(0, block_ms as Millis);
        next_t.min(seen_t + (height - below) * pace_ms)
    }
}
