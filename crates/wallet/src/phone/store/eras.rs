//! Which restore each event has followed. A restore in place leaves the earlier events in the file.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;
use tallyfern_wire::upgrade::{Format, Layout};

use super::tally::Writing;
use super::{Store, at};
use crate::phone::{Error, Problem};

const PART: &str = "eras";
const ERAS: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);
/// The events of any older era count as before the first restore, so no number of theirs rises.
const MAX_ERAS: usize = 1000;

/// For each restore, oldest first: the number of the last event before it, and its height.
#[derive(Default, Serialize, Deserialize)]
pub struct Eras(Vec<(u64, Height)>);

impl Eras {
    /// Of a restore that has yet to hear from the chain.
    pub(in crate::phone) const UNKNOWN_HEIGHT: Height = Height::MAX;

    /// The events after this one follow a restore whose height is not known yet.
    pub fn known_through(&self) -> u64 {
        self.0.last().filter(|it| it.1 == Self::UNKNOWN_HEIGHT).map_or(u64::MAX, |it| it.0)
    }

    /// The height of the last restore before this event, if there was one.
    pub fn restore_before(&self, event: u64) -> Option<Height> {
        self.0.iter().rfind(|(last_event, _)| *last_event < event).map(|&(_, height)| height)
    }

    pub(super) fn put(&self, writing: &Writing) -> Result<(), Problem> {
        writing.put_part(PART, &ERAS.encode(self))
    }
}

impl Store {
    /// Read it after the events that it is for.
    pub fn eras(&self) -> Result<Eras, Error> {
        at(&self.path, || self.read_eras())
    }

    /// A damaged row must not stop every write.
    fn read_eras(&self) -> Result<Eras, Problem> {
        match self.read_part(PART, |it| ERAS.decode(it)) {
            Err(Problem::Damaged(_)) => Ok(Eras::default()),
            read => Ok(read?.unwrap_or_default()),
        }
    }

    /// The events from here on follow the restore at `height`, as do those that have waited for it.
    /// Only a file's own restore may begin an era, as another copy numbers its events in its own.
    pub(super) fn note_era(
        &self,
        writing: &Writing,
        height: Height,
        may_begin: bool,
    ) -> Result<(), Problem> {
        let Eras(mut all) = self.read_eras()?;
        if all.last().is_some_and(|it| it.1 == height) {
            return Ok(());
        }
        let begun = all.pop_if(|it| it.1 == Eras::UNKNOWN_HEIGHT);
        if begun.is_none() && !may_begin {
            return Ok(());
        }
        all.push((begun.map_or(self.last_event()?, |it| it.0), height));
        all.drain(..all.len().saturating_sub(MAX_ERAS));
        Eras(all).put(writing)
    }
}
