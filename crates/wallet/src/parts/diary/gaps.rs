//! Whether the diary that a restore has read ends before the lost phone did.
//!
//! Towers that have all lost their latest pages show a diary that looks whole. But a relay's backup
//! has the last state that the phone signed, and the diary should have come as far.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::{StateNumber, Tag};

use crate::io::Event;

/// One update adds a hold, and the next can take it away. Until then the backup has its id.
const UPDATES_OF_A_PAYMENT: StateNumber = 2;
const NEWS: &str = "the towers lack the lost phone's latest history, so this wallet cannot tell \
                    which orders it has paid. It takes no order until you allow that";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Gaps {
    /// The diary's last state of each recent channel. `None` until it has been read.
    told: Option<BTreeMap<Tag, StateNumber>>,
    backed_up: BTreeMap<Tag, BackedUp>,
    verdict: Verdict,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BackedUp {
    pub state: StateNumber,
    /// A channel from before diaries may never have been in one.
    pub was_told: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Verdict {
    #[default]
    NoneFound,
    Found,
    /// The user has taken the risk.
    Accepted,
}

impl Gaps {
    /// For a file that is restored again. A gap stays one.
    pub fn begin_again(&mut self) {
        let verdict = if self.stops_orders() { Verdict::Found } else { Verdict::NoneFound };
        *self = Self { verdict, ..Self::default() };
    }

    pub fn stops_orders(&self) -> bool {
        self.verdict == Verdict::Found
    }

    pub fn accept(&mut self) {
        if self.stops_orders() {
            *self = Self { verdict: Verdict::Accepted, ..Self::default() };
        }
    }

    /// `had_gap` if the diary's last writer had found one. Gives what to tell the user.
    pub fn on_diary(&mut self, told: BTreeMap<Tag, StateNumber>, had_gap: bool) -> Option<Event> {
        self.told = Some(told);
        self.judge(had_gap)
    }

    /// Gives what to tell the user.
    pub fn on_backup(&mut self, tag: Tag, channel: BackedUp) -> Option<Event> {
        self.backed_up.insert(tag, channel);
        self.judge(false)
    }

    fn judge(&mut self, had_gap: bool) -> Option<Event> {
        let told = self.told.as_ref()?;
        let is_ahead = |(tag, it): (Tag, BackedUp)| match told.get(&tag) {
            Some(&last) => it.state.saturating_sub(last) >= UPDATES_OF_A_PAYMENT,
            None => it.was_told,
        };
        let has_gap = std::mem::take(&mut self.backed_up).into_iter().any(is_ahead) || had_gap;
        (has_gap && self.verdict == Verdict::NoneFound).then(|| {
            self.verdict = Verdict::Found;
            Event::Delayed(NEWS.into())
        })
    }
}
