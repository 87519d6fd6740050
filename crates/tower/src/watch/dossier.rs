//! Finding a remedy for a closing among the records.

use std::thread;

use bitcoin::Transaction;
use tallyfern_channel::records::{Remedy, state_number};
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::{Height, Tag};

use super::case::Case;
use crate::archive::keys::CLAIMS;
use crate::archive::{Archive, Closing};
use crate::store::{Result, Store};

/// A few milliseconds of work in all, so that uploads hardly wait.
pub(super) const DOSSIERS_AT_ONCE: usize = 3 * DOSSIERS_PER_THREAD;
const DOSSIERS_PER_THREAD: usize = 32;

/// A closing, with every uploader's records for the state that it published (R14).
pub(super) struct Dossier {
    pub tag: Tag,
    pub height: Height,
    commitment: Option<Transaction>,
    /// Penalties first: one takes the claim locks too, and shows no preimages.
    records: Vec<Record>,
}

impl Dossier {
    /// `None` if the funding is unspent, or the channel has been cleared out.
    pub fn gather<S: Store>(archive: &mut Archive<S>, tag: Tag) -> Result<Option<Self>> {
        let Some(spent) = archive.spent(&tag)? else { return Ok(None) };
        let Some(Closing { height, commitment, .. }) = archive.closing(spent.height, tag)? else {
            return Ok(None);
        };
        let mut records = Vec::new();
        if let Some(state) = commitment.as_ref().and_then(state_number) {
            for entry in archive.shelves_of(&tag) {
                let (_, shelf) = entry?;
                records.extend(archive.record(&shelf, RecordKind::Penalty, state)?);
                records.extend(archive.record(&shelf, CLAIMS, state)?);
            }
        }
        records.sort_by_key(|record| record.kind);
        Ok(Some(Self { tag, height, commitment, records }))
    }

    /// Puts `record` in place of the stored ones.
    pub fn with(self, record: Record) -> Self {
        Self { records: vec![record], ..self }
    }

    pub fn open(&self, penalty_window: u16) -> Option<Case> {
        let commitment = self.commitment.as_ref()?;
        let open = |it: &Record| Remedy::new(commitment, it.kind, &it.bytes, penalty_window);
        Some(Case::new(self.height, self.records.iter().find_map(open)?, penalty_window))
    }
}

/// In order. Checking signatures is most of a mass breach's work, so it is shared between threads.
pub(super) fn open_all(dossiers: &[Dossier], penalty_window: u16) -> Vec<Option<Case>> {
    let open = |lot: &[Dossier]| Vec::from_iter(lot.iter().map(|it| it.open(penalty_window)));
    let mut lots = dossiers.chunks(DOSSIERS_PER_THREAD);
    let own = lots.next().unwrap_or_default();
    thread::scope(|scope| {
        let helpers: Vec<_> = lots.map(|lot| scope.spawn(|| open(lot))).collect();
        let mut cases = open(own);
        cases.extend(helpers.into_iter().flat_map(|it| it.join().expect("opening never panics")));
        cases
    })
}
