//! Copying diaries, in the pauses of the same conversation as records.

use std::borrow::Cow;
use std::collections::VecDeque;

use tallyfern_wire::GroupId;
use tallyfern_wire::diary::{
    self, DiaryName, Excerpt, MAX_READ_BYTES, MIN_PAGE_BYTES, PageId, Wanted,
};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::tower::Ticket;

use super::grown::Grown;
use super::{FromMate, MAX_SHELVES, ToMate};
use crate::archive::{Archive, Contents, Filed, Origin};
use crate::store::{Result, Store};

/// More than an honest mate's answer has. Each takes a signature to check.
const MAX_PAGES: usize = MAX_READ_BYTES as usize / MIN_PAGE_BYTES;

/// Lists every diary once, and from then on those that grow.
pub(super) struct DiarySupplier {
    /// The last that has been listed, while a pass over all of them goes on.
    sweep: Option<Option<DiaryName>>,
    grown: Grown<DiaryName>,
}

impl DiarySupplier {
    pub fn new() -> Self {
        Self { sweep: Some(None), grown: Grown::new() }
    }

    pub fn note_growth(&mut self, key: DiaryName) {
        if !self.grown.note(key) {
            self.sweep = Some(None);
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.sweep.is_some() || self.grown.len() >= MAX_SHELVES / 2
    }

    /// `None` if there is nothing to list.
    pub fn list<S: Store>(&mut self, archive: &Archive<S>, start: u8) -> Result<Option<FromMate>> {
        let mut listed = Vec::new();
        for key in std::iter::from_fn(|| self.grown.take()).take(MAX_SHELVES / 2) {
            listed.extend(archive.listed_contents(&key)?.map(|it| (key, it.into_owned())));
        }
        if let Some(last) = self.sweep {
            for entry in archive.diaries_after(last, start).take(MAX_SHELVES - listed.len()) {
                listed.push(entry.map(|(key, it)| (key, it.contents))?);
            }
            self.sweep = listed.get(MAX_SHELVES - 1).map(|(key, _)| Some(*key));
        }
        Ok((!listed.is_empty()).then_some(FromMate::Diaries(listed)))
    }
}

pub(super) fn copy<S: Store>(
    archive: &Archive<S>,
    wants: &[(DiaryName, Wanted)],
) -> Result<FromMate> {
    let (mut copies, mut budget_bytes) = (Vec::new(), MAX_READ_BYTES.into());
    for (key, wanted) in wants.iter().take(MAX_SHELVES) {
        copies.push(match archive.diary(key)? {
            Some(it) => {
                Some((it.ticket, archive.excerpt((key, &it.contents), wanted, &mut budget_bytes)?))
            }
            None => None,
        });
        if budget_bytes == 0 {
            break;
        }
    }
    Ok(FromMate::DiaryCopies(copies))
}

/// The diaries of which a mate has pages that this tower lacks.
#[derive(Default)]
pub(super) struct DiaryWants(VecDeque<(DiaryName, Wanted)>);

impl DiaryWants {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn request(&self) -> Option<ToMate> {
        let wants = self.0.iter().take(MAX_PAGES).cloned();
        (!self.is_empty()).then(|| ToMate::FetchDiaries(wants.collect()))
    }

    /// An `heir` takes only the diaries whose home it is.
    pub fn hear_listing<S: Store>(
        &mut self,
        archive: &Archive<S>,
        (directory, heir): (&Directory, Option<GroupId>),
        listed: Vec<(DiaryName, Contents)>,
    ) -> Result<()> {
        self.0.clear();
        for (key, theirs) in listed.into_iter().take(MAX_SHELVES) {
            let own = own_contents(archive, &key)?;
            let from = own.keep_from.max(theirs.keep_from);
            if heir.is_none_or(|heir| directory.home_group(&diary::tag(&key)) == heir)
                && let Some(first) = theirs.pages.first_lacked_by(&own.pages, from)
            {
                self.0.push_back((key, Wanted::new(first, &own.pages)));
            }
        }
        Ok(())
    }

    /// Tells whether all found room.
    pub fn hear_copies<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        directory: &Directory,
        copies: Vec<Option<(Ticket, Excerpt)>>,
    ) -> Result<bool> {
        let pages = copies.iter().flatten().map(|(_, it)| it.pages.len()).sum::<usize>();
        if copies.is_empty() || pages > MAX_PAGES {
            self.0.clear();
        }
        let mut had_room = true;
        for copies in copies {
            let Some((key, Wanted { from, .. })) = self.0.pop_front() else { break };
            let Some((ticket, Excerpt { pages, next })) = copies else { continue };
            let mut worst = Filed::Needless;
            for page in &pages {
                let page = (page, Origin::Unknown);
                worst = worst.max(archive.file_page(directory, (&key, &ticket), page)?);
                // A phone can sign its own pages badly, and each of them would be checked again and again.
                if worst == Filed::Refused && !page.0.is_of(&key) {
                    break;
                }
            }
            had_room &= worst != Filed::Full;
            // Only genuine pages move it on, so no mate can keep it fetching.
            let last = pages.last().map(|it| it.id).filter(|&id| id >= from);
            let goes_on =
                |next: &PageId| worst <= Filed::Stored && last.is_some_and(|it| it < *next);
            if let Some(next) = next.filter(goes_on) {
                self.0.push_back((key, Wanted::new(next, &own_contents(archive, &key)?.pages)));
            }
        }
        Ok(had_room)
    }
}

fn own_contents<'a, S: Store>(
    archive: &'a Archive<S>,
    key: &DiaryName,
) -> Result<Cow<'a, Contents>> {
    Ok(archive.listed_contents(key)?.unwrap_or_default())
}
