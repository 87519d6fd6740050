//! The keys of a diary, which the words alone give, and sealing its pages.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyfern_wire::GroupId;
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::crypto::{DhKey, DhPublic, Nonce, SEAL_OVERHEAD_BYTES, Secret};
use tallyfern_wire::diary::{
    self, DiaryKey, DiaryName, DiaryPage, DiarySignature, MAX_PAGE_BYTES, MIN_PAGE_BYTES, PageId,
    PageMark, PageUpload, USUAL_PAGE_BYTES,
};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::envelope::PairKey;
use tallyfern_wire::upgrade::{Format, Layout};

use crate::parts::diary::entry::Entry;

const PAGE: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);
const SEALING_BYTES: usize = size_of::<Nonce>() + SEAL_OVERHEAD_BYTES;
/// It leaves a byte for [`Entry::Ahead`].
pub(crate) const MAX_ENTRY_BYTES: usize = MAX_PAGE_BYTES - SEALING_BYTES - 5;

pub(crate) struct DiaryKeys {
    sealing: Secret,
    key: DiaryKey,
    least_bytes: usize,
    /// By the tower's link key, which a later directory may replace.
    pairs: BTreeMap<DhPublic, PairKey>,
}

impl DiaryKeys {
    pub fn new(seed: &Secret) -> Self {
        Self::under(seed.derive("diary", &[]), USUAL_PAGE_BYTES)
    }

    pub fn of_dockets(seed: &Secret) -> Self {
        Self::under(seed.derive("dockets", &[]), MIN_PAGE_BYTES)
    }

    fn under(root: Secret, least_bytes: usize) -> Self {
        let key = DiaryKey::new(root.derive("key", &[]));
        Self { sealing: root.derive("pages", &[]), key, least_bytes, pairs: BTreeMap::new() }
    }

    pub fn name(&self) -> DiaryName {
        self.key.name()
    }

    pub fn link(&self) -> Arc<DhKey> {
        self.key.link().clone()
    }

    pub fn group_order(&self, directory: &Directory) -> Vec<GroupId> {
        directory.group_order(&diary::tag(&self.name()))
    }

    /// `None` for a tower whose key is of low order.
    pub fn pair(&mut self, tower: &TowerEntry) -> Option<PairKey> {
        if !self.pairs.contains_key(&tower.link_key) {
            self.pairs.insert(
                tower.link_key,
                diary::pair_key(self.key.link(), &tower.link_key, &self.name())?,
            );
        }
        self.pairs.get(&tower.link_key).copied()
    }

    pub fn reading_proof(&self, tower: &TowerEntry) -> DiarySignature {
        self.key.sign(diary::reading_digest(&tower.link_key))
    }

    pub fn upload<'a>(
        &mut self,
        page: DiaryPage,
        towers: impl Iterator<Item = &'a TowerEntry>,
    ) -> PageUpload {
        let subject = page.subject();
        let pairs = towers.filter_map(|tower| self.pair(tower));
        let marks = pairs.map(|pair| PageMark::new(&pair, &subject)).collect();
        PageUpload { diary: self.name(), page, marks }
    }

    /// `nonce` is random, as a copy of a whole phone can give two pages the same id.
    pub fn seal(&self, [id, keep_from]: [PageId; 2], entries: &[Entry], nonce: Nonce) -> DiaryPage {
        let mut plain = write_entries(entries);
        let bytes = match plain.len() + SEALING_BYTES {
            few if few <= self.least_bytes => self.least_bytes,
            ..=USUAL_PAGE_BYTES => USUAL_PAGE_BYTES,
            more => more.next_power_of_two(),
        };
        assert!(bytes <= MAX_PAGE_BYTES, "towers would refuse the page");
        plain.resize(bytes - SEALING_BYTES, 0);
        let sealed = [&nonce[..], &self.sealing.seal(nonce, &[], plain)].concat();
        DiaryPage::new(&self.key, id, keep_from, sealed)
    }

    /// `None` unless these words wrote it. One that only a later release can read says so.
    pub fn open(&self, page: &DiaryPage) -> Option<Vec<Entry>> {
        let (nonce, sealed) =
            page.sealed.split_first_chunk().filter(|_| page.is_of(&self.name()))?;
        Some(read_entries(self.sealing.open(*nonce, &[], sealed)?))
    }
}

pub(super) fn write_entries(entries: &[Entry]) -> Vec<u8> {
    PAGE.encode(entries)
}

pub(super) fn read_entries(plain: Vec<u8>) -> Vec<Entry> {
    let entries = decode_entries(plain).ok().filter(|it| it.iter().all(Entry::is_in_bounds));
    entries.unwrap_or_else(|| vec![Entry::Unreadable])
}

fn decode_entries(mut plain: Vec<u8>) -> Result<Vec<Entry>, DecodeError> {
    if PAGE.layout_of(&plain) == Layout::Current {
        return Ok(PAGE.take(&plain)?.0);
    }
    // 0.8.0 added a second list. A full page of 0.7.0 has no padding to stand for an empty one.
    plain.push(0);
    Ok(PAGE.take::<[Vec<Entry>; 2]>(&plain)?.0.into_iter().flatten().collect())
}
