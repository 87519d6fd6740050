//! One channel's keys for its towers, each worked out once.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyfern_channel::records::stamp_signer;
use tallyfern_wire::crypto::{DhKey, DhPublic, SignKey};
use tallyfern_wire::directory::TowerEntry;
use tallyfern_wire::envelope::PairKey;

use crate::invariants::{Broken, holds};
use crate::records::home::Home;

#[derive(Default)]
pub(crate) struct Keys {
    uploader: Option<Arc<DhKey>>,
    stamp: Option<SignKey>,
    /// By the tower's link key, which a later directory may replace.
    pairs: BTreeMap<DhPublic, PairKey>,
}

impl Keys {
    pub fn uploader(&mut self, home: &Home) -> Arc<DhKey> {
        let make = || DhKey::new(home.channel.keys().uploader_secret()).into();
        self.uploader.get_or_insert_with(make).clone()
    }

    pub fn stamp(&mut self, home: &Home) -> &SignKey {
        let channel = &home.channel;
        self.stamp.get_or_insert_with(|| stamp_signer(channel.terms(), channel.keys().signer()))
    }

    /// `None` for a tower whose key is of low order.
    pub fn pair(&mut self, home: &Home, tower: &TowerEntry) -> Option<PairKey> {
        if let Some(key) = self.pairs.get(&tower.link_key) {
            return Some(*key);
        }
        let key = PairKey::new(&self.uploader(home), &tower.link_key, &home.ticket.tag)?;
        self.pairs.insert(tower.link_key, key);
        Some(key)
    }

    pub fn check(&self, home: Option<&Home>) -> Result<(), Broken> {
        let is_its = |(key, home): (&Arc<DhKey>, &Home)| key.public() == home.ticket.uploader;
        holds(self.uploader.as_ref().zip(home).is_none_or(is_its), "tower keys are the channel's")
    }
}
