//! The places that each relay's short claims hold (R20).
//!
//! A place never lapses by time: the phone may have revealed, and left its claim record with
//! another group. Only the phone ends it, or the chain.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_admin::PlaceUse;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::places::{Allowance, SHORT_WINDOW_BLOCKS, Windows};
use tallyfern_wire::{Height, RelayId, StateNumber, Tag, codec};

use super::{Archive, DiskState, keys};
use crate::store::{Result, Store};

/// One channel's places under one relay.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holder {
    /// Only this key can give them up.
    pub uploader: DhPublic,
    /// The last state that they are for.
    pub state: StateNumber,
    pub windows: Windows,
}

/// For each window, the places with windows up to it.
type Counts = [u64; SHORT_WINDOW_BLOCKS as usize];

#[derive(Default)]
pub(super) struct Places {
    holders: BTreeMap<(Tag, RelayId), Holder>,
    counts: BTreeMap<RelayId, Counts>,
    /// Holders whose funding is spent, by the height at which their claims have had their blocks.
    ending: BTreeSet<(Height, Tag, RelayId)>,
    usage: PlaceUse,
}

impl Places {
    fn of(&self, tag: Tag) -> impl Iterator<Item = (RelayId, &Holder)> {
        let all = self.holders.range((tag, RelayId(0))..=(tag, RelayId(u16::MAX)));
        all.map(|(&(_, relay), holder)| (relay, holder))
    }

    fn counts_with(&self, key: (Tag, RelayId), windows: &Windows) -> Counts {
        let mut counts = self.counts.get(&key.1).copied().unwrap_or_default();
        let old = self.holders.get(&key).map(|holder| &holder.windows);
        for (window, count) in (0..).zip(&mut counts) {
            *count += windows.count_up_to(window);
            *count -= old.map_or(0, |old| old.count_up_to(window));
        }
        counts
    }

    fn set(&mut self, key: (Tag, RelayId), holder: Option<Holder>) {
        let windows = holder.as_ref().map(|holder| holder.windows.clone()).unwrap_or_default();
        self.counts.insert(key.1, self.counts_with(key, &windows));
        match holder {
            Some(holder) => self.holders.insert(key, holder),
            None => self.holders.remove(&key),
        };
    }

    /// Of the counts that `windows` would raise, the one nearest its cap, and that cap.
    fn tightest(&self, key: (Tag, RelayId), windows: &Windows, caps: Allowance) -> (u64, u64) {
        let (old, new) = (self.counts.get(&key.1), self.counts_with(key, windows));
        let raised = (0..).zip(new).filter(|&(at, count)| count > old.map_or(0, |it| it[at]));
        raised.map(|(window, count)| (count, caps.up_to(window as u16))).fold((0, 0), fuller)
    }

    pub fn note_spend(&mut self, tag: Tag, height: Height) {
        let ends: Vec<_> = self.of(tag).map(|(relay, it)| (end(height, it), tag, relay)).collect();
        self.ending.extend(ends);
    }
}

/// Of two pairs of a count and its cap.
fn fuller(a: (u64, u64), b: (u64, u64)) -> (u64, u64) {
    let times = |count: u64, cap: u64| u128::from(count) * u128::from(cap);
    if a.0 == 0 || times(b.0, a.1) > times(a.0, b.1) { b } else { a }
}

fn end(spent_at: Height, holder: &Holder) -> Height {
    spent_at + Height::from(holder.windows.longest().unwrap_or(0))
}

impl<S: Store> Archive<S> {
    pub(super) fn load_places(&mut self) -> Result<()> {
        for (key, row) in self.staged.range(keys::holders()).collect::<Result<Vec<_>>>()? {
            let key @ (tag, _) = keys::holder_name(&key)?;
            self.places.set(key, Some(codec::decode(&row)?));
            if let Some(spent) = self.spent(&tag)? {
                self.places.note_spend(tag, spent.height);
            }
        }
        Ok(())
    }

    pub fn place_use(&self, caps: Allowance) -> PlaceUse {
        let held = self.places.counts.values().filter_map(|counts| counts.last()).sum();
        let counts = || self.places.counts.values().flat_map(|counts| (0..).zip(*counts));
        PlaceUse {
            held,
            is_overdrawn: counts().any(|(window, count)| count > caps.up_to(window)),
            held_ppm: counts()
                .map(|(window, count)| caps.part_ppm(window, count))
                .max()
                .unwrap_or(0),
            ..self.places.usage
        }
    }

    /// Gives the refusal, if any. The caller vouches that `relay` itself has asked.
    pub fn take_places(
        &mut self,
        key: (Tag, RelayId),
        mut wanted: Holder,
        caps: Allowance,
    ) -> Option<Finding> {
        let old = self.places.holders.get(&key);
        if wanted.windows.longest().is_none()
            || old.is_some_and(|it| it.uploader != wanted.uploader)
        {
            return Some(Finding::Denied);
        }
        if let Some(old) = old {
            (wanted.state, wanted.windows) =
                (wanted.state.max(old.state), wanted.windows.or(&old.windows));
        }
        if old == Some(&wanted) {
            return None;
        }
        let (count, cap) = self.places.tightest(key, &wanted.windows, caps);
        let usage = &mut self.places.usage;
        if count > cap || self.disk != DiskState::Sound {
            usage.refused += 1;
            return Some(Finding::Full);
        }
        usage.given += 1;
        (usage.peak, usage.cap_at_peak) = fuller((usage.peak, usage.cap_at_peak), (count, cap));
        self.save_holder(key, Some(wanted));
        None
    }

    /// The caller vouches for `uploader`'s word that towers can punish all states up to `covered`.
    pub fn leave_places(&mut self, tag: Tag, uploader: DhPublic, covered: StateNumber) {
        let done =
            self.places.of(tag).filter(|(_, it)| it.uploader == uploader && it.state <= covered);
        for relay in done.map(|(relay, _)| relay).collect::<Vec<_>>() {
            self.save_holder((tag, relay), None);
        }
    }

    /// Frees the places of closed channels whose windows have passed.
    pub fn end_places(&mut self) -> Result<()> {
        let tip = self.totals.cursor.height;
        while let Some(&(_, tag, relay)) = self.places.ending.first().filter(|it| it.0 <= tip) {
            self.places.ending.pop_first();
            // A reorg may have undone the spend, or moved it.
            let (spent, holder) = (self.spent(&tag)?, self.places.holders.get(&(tag, relay)));
            if spent.zip(holder).is_some_and(|(spent, holder)| end(spent.height, holder) <= tip) {
                self.save_holder((tag, relay), None);
            }
        }
        Ok(())
    }

    fn save_holder(&mut self, key: (Tag, RelayId), holder: Option<Holder>) {
        match &holder {
            Some(holder) => self.staged.put(keys::holder(key), codec::encode(holder)),
            None => self.staged.delete(keys::holder(key)),
        }
        self.places.set(key, holder);
    }
}
