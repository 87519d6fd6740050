//! Reading all that is whole in a damaged log, past any gap.

use std::collections::BTreeMap;
use std::path::Path;

use super::FILE_NAMES;
use super::sectors::{self, Found, SECTOR_BYTES, Sector};
use super::stream::Unpacker;
use crate::spoiled::readable_bytes;
use crate::{Change, Fault};

#[derive(Default)]
pub(crate) struct Gleanings {
    /// The batches of each whole record, in order.
    pub whole: Vec<Vec<u8>>,
    /// Each stretch of sound sectors of the other records, in order.
    pub fragments: Vec<Vec<u8>>,
}

/// Of the records from number `first` on.
pub(crate) fn glean(folder: &Path, first: u64) -> Result<Gleanings, Fault> {
    let (mut whole, mut fragments) = (BTreeMap::new(), BTreeMap::new());
    for name in FILE_NAMES {
        let bytes = readable_bytes(&folder.join(name))?;
        let sectors = Vec::from_iter((0..).step_by(SECTOR_BYTES).zip(Sector::all(&bytes)));
        for stretch in sectors.chunk_by(|one, next| one.1.number() == next.1.number()) {
            let (at, sector) = &stretch[0];
            let Some(number) = sector.number().filter(|&it| it >= first) else { continue };
            if let Found::Whole { contents, .. } = sectors::decode(number, &bytes[*at..]) {
                whole.insert(number, contents);
            } else {
                let rooms = stretch.iter().flat_map(|(_, sector)| sector.room());
                fragments.insert((number, *at), rooms.copied().collect());
            }
        }
    }
    let (mut unpacker, mut next) = (Unpacker::default(), first);
    let whole = whole.into_iter().filter_map(|(number, contents)| {
        // An older release's record means nothing without those before it.
        if std::mem::replace(&mut next, number + 1) != number {
            unpacker = Unpacker::default();
        }
        unpacker.unpack(&contents).ok()
    });
    Ok(Gleanings { whole: whole.collect(), fragments: fragments.into_values().collect() })
}

/// The changes that lie wholly in a fragment. Nothing marks where the first begins, so it is the
/// first place with one of the owner's keys.
pub(crate) fn changes_in(fragment: &[u8], is_key: fn(&[u8]) -> bool) -> Vec<Change<'_>> {
    let from = |at: usize| {
        let changes = crate::changes(&fragment[at..]).map_while(Result::ok);
        Vec::from_iter(changes.take_while(|(key, _)| is_key(key)))
    };
    (0..fragment.len()).map(from).find(|changes| !changes.is_empty()).unwrap_or_default()
}
