//! The side of a link that is copied from.

use tallyfern_wire::diary::DiaryName;
use tallyfern_wire::{Height, StateNumber, TowerId};

use super::diaries::{self, DiarySupplier};
use super::grown::Grown;
use super::{Arrears, FromMate, MAX_OFFERS, MAX_SHELVES, Offer, PAGE_BYTES, Reply, ToMate};
use crate::archive::{Archive, Intake, ShelfName};
use crate::store::{Result, Store};

/// Everything is listed again this often, for a mate that had no room the last time.
const SWEEP_INTERVAL_MS: u64 = 60 * 60 * 1000;

pub(crate) struct Supplier {
    sweep: Sweep,
    /// The first byte of the name at which each sweep begins.
    start: u8,
    /// `None` for an heir.
    mate: Option<TowerId>,
    grown: Grown<ShelfName>,
    diaries: DiarySupplier,
    has_listed_diaries_last: bool,
    arrears: Arrears,
}

/// A pass over all shelves.
enum Sweep {
    After(Option<ShelfName>),
    Ended { at_ms: u64 },
}

impl Supplier {
    pub fn for_heir(start: u8) -> Self {
        Self {
            sweep: Sweep::After(None),
            start,
            mate: None,
            grown: Grown::new(),
            diaries: DiarySupplier::new(),
            has_listed_diaries_last: false,
            arrears: Arrears::default(),
        }
    }

    pub fn for_mate(mate: TowerId, start: u8, arrears: Arrears) -> Self {
        Self { mate: Some(mate), arrears, ..Self::for_heir(start) }
    }

    pub fn arrears_mut(&mut self) -> &mut Arrears {
        &mut self.arrears
    }

    pub fn mate(&self) -> Option<TowerId> {
        self.mate
    }

    fn is_for_heir(&self) -> bool {
        self.mate.is_none()
    }

    /// The link's first frame, if it is not to be empty. An heir waits for it.
    pub fn greeting(&self) -> Option<FromMate> {
        self.is_for_heir().then(|| FromMate::Listing {
            shelves: Vec::new(),
            more: true,
            since: Height::MAX,
        })
    }

    pub fn note_growth(&mut self, name: ShelfName) {
        // A sweep lists unstamped copies, after the tower's own.
        if name.mate().is_none() && !self.grown.note(name) {
            self.sweep = Sweep::After(None);
        }
    }

    pub fn note_diary_growth(&mut self, key: DiaryName) {
        self.diaries.note_growth(key);
    }

    pub fn answer<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        now_ms: u64,
        request: ToMate,
        mut take_offer: impl FnMut(&mut Archive<S>, (Offer, TowerId)) -> Result<Reply>,
    ) -> Result<Option<FromMate>> {
        let answer = match request {
            ToMate::NoMoreOffers | ToMate::NoMoreShares | ToMate::NoMoreKeys => return Ok(None),
            ToMate::Offer(offers) => {
                let offers =
                    offers.into_iter().take(MAX_OFFERS).filter_map(|it| Some((it, self.mate?)));
                offers
                    .map(|it| take_offer(archive, it))
                    .collect::<Result<_>>()
                    .map(FromMate::Replies)
            }
            ToMate::List => self.list(archive, now_ms),
            ToMate::ListAgain => {
                self.diaries = DiarySupplier::new();
                self.sweep = Sweep::After(None);
                self.list(archive, now_ms)
            }
            ToMate::Fetch(wants) => copy(archive, wants),
            ToMate::FetchDiaries(wants) => diaries::copy(archive, &wants),
        };
        answer.map(Some)
    }

    fn list<S: Store>(&mut self, archive: &mut Archive<S>, now_ms: u64) -> Result<FromMate> {
        // An heir would fetch everything again.
        if !self.is_for_heir()
            && matches!(self.sweep, Sweep::Ended { at_ms } if now_ms >= at_ms + SWEEP_INTERVAL_MS)
        {
            (self.sweep, self.diaries) = (Sweep::After(None), DiarySupplier::new());
        }
        if !std::mem::take(&mut self.has_listed_diaries_last)
            && let Some(diaries) = self.diaries.list(archive, self.start)?
        {
            self.has_listed_diaries_last = true;
            return Ok(diaries);
        }
        let mut shelves = Vec::new();
        // Half at most, so that steady uploads cannot keep a sweep from ending.
        while shelves.len() < MAX_SHELVES / 2
            && let Some(name) = self.grown.take()
        {
            shelves.extend(archive.shelf(&name)?.map(|shelf| (name, shelf.summary)));
        }
        let mut more = shelves.len() == MAX_SHELVES / 2;
        if let Sweep::After(last) = self.sweep {
            for entry in archive.shelves_after(last, self.start).take(MAX_SHELVES - shelves.len()) {
                shelves.push(entry.map(|(name, shelf)| (name, shelf.summary))?);
            }
            self.sweep = match shelves.get(MAX_SHELVES - 1) {
                Some(&(last, _)) => Sweep::After(Some(last)),
                None => Sweep::Ended { at_ms: now_ms },
            };
            more |= shelves.len() == MAX_SHELVES;
        }
        // An heir cannot open this group's claim records, so it has all only once no key can come.
        let is_final = archive.totals.intake == Intake::Sealed && !archive.keyless.awaits_keys();
        more |= self.is_for_heir() && !is_final;
        more |= self.arrears.are_left(archive)?;
        let (more, since) = (more || self.diaries.has_backlog(), archive.totals.records_since);
        Ok(FromMate::Listing { shelves, more, since })
    }
}

fn copy<S: Store>(
    archive: &mut Archive<S>,
    wants: Vec<(ShelfName, StateNumber)>,
) -> Result<FromMate> {
    let (mut copies, mut budget_bytes) = (Vec::new(), PAGE_BYTES);
    for (name, from) in wants.into_iter().take(MAX_SHELVES) {
        copies.push(match archive.shelf(&name)? {
            Some(shelf) => {
                Some((shelf.summary, archive.copies(&name, &shelf, from, &mut budget_bytes)?))
            }
            None => None,
        });
        if budget_bytes == 0 {
            break;
        }
    }
    Ok(FromMate::Copies(copies))
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::VerifyKey;
    use tallyfern_wire::{RelayId, Tag};

    use super::*;
    use crate::{MemoryStore, Quotas, Writer};

    #[test]
    fn shelves_that_keep_growing_do_not_hide_anothers_growth() {
        let mut archive = Archive::open(MemoryStore::default(), Quotas::UNLIMITED).unwrap();
        let mut supplier = Supplier::for_mate(TowerId(1), 0, Arrears::default());
        supplier.list(&mut archive, 0).unwrap();
        let name =
            |tag| ShelfName { tag: Tag([tag; 16]), writer: Writer::Stamp(VerifyKey([0; 32])) };
        for name in (0..=255).map(name) {
            archive.save_shelf(&name, None, Some(&archive.blank_shelf(&name, RelayId(0))));
        }
        supplier.note_growth(name(255));
        let is_listed = (0..2).any(|_| {
            (0..200).for_each(|tag| supplier.note_growth(name(tag)));
            let Ok(FromMate::Listing { shelves, .. }) = supplier.list(&mut archive, 0) else {
                panic!()
            };
            shelves.iter().any(|(listed, _)| *listed == name(255))
        });
        assert!(is_listed);
    }
}
