//! The side of a link that copies.

use std::collections::VecDeque;

use tallyfern_net::LinkId;
use tallyfern_wire::StateNumber;

use super::{Copies, FromMate, MAX_SHELVES, ToMate};
use crate::archive::{Archive, Filed, ShelfName, Summary};
use crate::store::{Result, Store};

const LIST_INTERVAL_MS: u64 = 1000;
/// While a shelf still differs, each try reaches this many times further back.
const REACH_GROWTH: u64 = 16;

pub(crate) struct Puller {
    pub link: LinkId,
    /// Whether the mate has listed every shelf.
    is_swept: bool,
    has_lacked_room: bool,
    wants: VecDeque<Want>,
    awaiting_answer: bool,
    next_list_ms: u64,
}

/// A shelf on which the mate has something that this tower lacks.
struct Want {
    name: ShelfName,
    /// The lowest state that has been asked for.
    floor: StateNumber,
    reach: u64,
    from: StateNumber,
}

impl Puller {
    pub fn new(link: LinkId) -> Self {
        Self {
            link,
            is_swept: false,
            has_lacked_room: false,
            wants: VecDeque::new(),
            awaiting_answer: false,
            next_list_ms: 0,
        }
    }

    /// Whether this tower has all that the mate had when the link opened.
    pub fn is_refilled(&self) -> bool {
        self.is_swept && self.wants.is_empty() && !self.has_lacked_room
    }

    pub fn next_request(&mut self, now_ms: u64) -> Option<ToMate> {
        if self.awaiting_answer || (self.wants.is_empty() && now_ms < self.next_list_ms) {
            return None;
        }
        self.awaiting_answer = true;
        let wants: Vec<_> = self.wants.iter().map(|want| (want.name, want.from)).collect();
        Some(if wants.is_empty() { ToMate::List } else { ToMate::Fetch(wants) })
    }

    pub fn hear<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        now_ms: u64,
        answer: FromMate,
    ) -> Result<()> {
        self.awaiting_answer = false;
        match answer {
            FromMate::Listing { shelves, more } => {
                self.next_list_ms = if more { now_ms } else { now_ms + LIST_INTERVAL_MS };
                self.is_swept |= !more;
                self.wants.clear();
                for (name, theirs) in shelves.into_iter().take(MAX_SHELVES) {
                    if let Some(from) = lacks(archive, &name, &theirs)? {
                        self.wants.push_back(Want { name, floor: from, reach: 1, from });
                    }
                }
            }
            FromMate::Copies(copies) => {
                for copies in copies {
                    if let (Some(want), Some(copies)) = (self.wants.pop_front(), copies) {
                        // A copy is never late (R15).
                        match archive.file(&want.name, copies.relay, &copies.page.records)? {
                            Filed::Full => self.has_lacked_room = true,
                            _ => self.wants.extend(still_wanted(archive, want, &copies)?),
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

fn still_wanted<S: Store>(
    archive: &mut Archive<S>,
    want: Want,
    copies: &Copies,
) -> Result<Option<Want>> {
    let differs = lacks(archive, &want.name, &copies.summary)?.is_some();
    let reach = want.reach.saturating_mul(REACH_GROWTH);
    let floor = want.floor.saturating_sub(reach);
    Ok(match copies.page.resume {
        Some(from) if differs && from > want.from => Some(Want { from, ..want }),
        _ if differs && want.floor > 0 => Some(Want { floor, reach, from: floor, ..want }),
        _ => None,
    })
}

/// The state after this tower's last, if the mate is sure to have something that it lacks.
///
/// A lighter shelf may have something too. But the mate then copies from this tower, which makes
/// its shelf the heavier, and lists it again.
fn lacks<S: Store>(
    archive: &mut Archive<S>,
    name: &ShelfName,
    theirs: &Summary,
) -> Result<Option<StateNumber>> {
    let (own, next_state) = match archive.shelf(name)? {
        Some(shelf) => (shelf.summary, shelf.next_state),
        None => (Summary::default(), 0),
    };
    let lacking = own != *theirs
        && own.weight() <= theirs.weight()
        && !archive.spent(&name.tag)?.is_some_and(|spent| spent.buried);
    Ok(lacking.then_some(next_state))
}
