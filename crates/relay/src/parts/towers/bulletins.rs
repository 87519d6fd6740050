//! The channels whose last revocation no tower may know of. Each is owed a bulletin (R8).

use std::collections::{BTreeMap, VecDeque};

use tallyfern_replica::StateView;
use tallyfern_wire::Tag;
use tallyfern_wire::diary::PageId;
use tallyfern_wire::tower::RequestId;

use crate::store::{LoadError, Prefix, Roster, stored};
use crate::timing::BULLETIN_RETRY_MS;

/// Marks a bulletin's request on the towers' links, where no session's number is so high.
const SESSION: u64 = 1 << 61;

/// About as long as a wake's updates take.
const LISTED_MS: u64 = 2000;
/// More than one, so that the roster shrinks again after a crowd.
const LOOKS_FOR_EACH_LISTING: usize = 2;

/// At most one for each channel.
pub(crate) struct Bulletins {
    owed: BTreeMap<Tag, Owed>,
    /// For the next leader: all that are owed, and some that were lately.
    roster: Roster<Tag>,
    /// Its members, each with when it may leave. Only a revocation's commit takes one off.
    listed: VecDeque<(Tag, u64)>,
    /// The last try of each, with the acknowledgements that it lacks.
    tries: BTreeMap<u32, (Tag, usize)>,
    last_number: u32,
}

struct Owed {
    /// No copy from before the revocation has this page or a later one, so any of those will do.
    proving_page: PageId,
    due_ms: u64,
    tries: u32,
    number: Option<u32>,
}

stored!(Bulletins: roster);

impl Bulletins {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let (owed, listed, tries) = Default::default();
        let roster = Roster::load(state, Prefix::OwedBulletins)?;
        Ok(Self { owed, roster, listed, tries, last_number: 0 })
    }

    /// For a new leader, which cannot tell what page would do instead. Gives their channels.
    pub fn take_up(&mut self, due_ms: u64) -> Vec<Tag> {
        let proving_page = PageId { volume: u64::MAX, number: u32::MAX };
        let tags = Vec::from_iter(self.roster.iter());
        tags.iter().for_each(|&tag| _ = self.on_revoked(tag, proving_page, due_ms));
        self.listed.extend(tags.iter().map(|&tag| (tag, due_ms)));
        tags
    }

    /// Gives when the bulletin is due. Further revocations do not put that off.
    pub fn on_revoked(&mut self, tag: Tag, proving_page: PageId, due_ms: u64) -> u64 {
        let due_ms = self.forget(&tag).map_or(due_ms, |earlier_ms| earlier_ms.min(due_ms));
        self.owed.insert(tag, Owed { proving_page, due_ms, tries: 0, number: None });
        due_ms
    }

    /// A wake's revocations share one row, which usually overwrites that of an earlier wake.
    pub fn list(&mut self, tag: Tag, now_ms: u64) {
        if self.roster.has(&tag) {
            return;
        }
        for _ in 0..LOOKS_FOR_EACH_LISTING {
            match self.listed.pop_front_if(|it| it.1 <= now_ms) {
                Some((old, _)) if self.owed.contains_key(&old) => {
                    self.listed.push_back((old, now_ms + LISTED_MS))
                }
                Some((old, _)) => self.roster.set(old, false),
                None => break,
            }
        }
        self.roster.set(tag, true);
        self.listed.push_back((tag, now_ms + LISTED_MS));
    }

    pub fn on_page_stored(&mut self, tag: &Tag, page: PageId) {
        if self.owed.get(tag).is_some_and(|it| page >= it.proving_page) {
            self.forget(tag);
        }
    }

    /// Gives when it was due.
    pub fn forget(&mut self, tag: &Tag) -> Option<u64> {
        let owed = self.owed.remove(tag)?;
        owed.number.and_then(|it| self.tries.remove(&it));
        Some(owed.due_ms)
    }

    /// If a try is due, gives how many have gone before it, and when the next is due.
    pub fn begin_try(&mut self, tag: &Tag, now_ms: u64) -> Option<(u32, u64)> {
        let owed = self.owed.get_mut(tag).filter(|it| it.due_ms <= now_ms)?;
        let (least_ms, most_ms) = BULLETIN_RETRY_MS;
        owed.number.take().and_then(|it| self.tries.remove(&it));
        owed.due_ms = now_ms + (least_ms << owed.tries.min(16)).min(most_ms);
        owed.tries += 1;
        Some((owed.tries - 1, owed.due_ms))
    }

    /// For the try that has begun.
    pub fn new_request(&mut self, tag: Tag, quorum: usize) -> RequestId {
        self.last_number = self.last_number.wrapping_add(1);
        let number = self.last_number;
        self.owed.get_mut(&tag).expect("its try has begun").number = Some(number);
        self.tries.insert(number, (tag, quorum));
        RequestId { session: SESSION, number }
    }

    /// Tells whether the answer is about a bulletin.
    pub fn on_answer(&mut self, RequestId { session, number }: RequestId, is_good: bool) -> bool {
        if session == SESSION
            && is_good
            && let Some((tag, lacks)) = self.tries.get_mut(&number)
        {
            *lacks = lacks.saturating_sub(1);
            if let (tag, 0) = (*tag, *lacks) {
                self.forget(&tag);
            }
        }
        session == SESSION
    }
}
