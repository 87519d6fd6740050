//! The waivers by which locks come back from a trunk that has ended (R25).

use tallyfern_channel::closing::Waiver;
use tallyfern_replica::StateView;
use tallyfern_wire::{PaymentHash, Tag};

use crate::store::{LoadError, Prefix, Table, stored};

/// At most one for each lock of a closed trunk. They last as long as its record, since a reorg can
/// bring a lock back.
pub(crate) struct Waivers(Table<(Tag, PaymentHash), Waiver>);

stored!(Waivers: 0);

impl Waivers {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Table::load(state, Prefix::Waivers).map(Self)
    }

    pub fn get(&self, tag: Tag, hash: PaymentHash) -> Option<Waiver> {
        self.0.get(&(tag, hash)).copied()
    }

    /// Tells whether it is news. A lock that was given up stays so.
    pub fn keep(&mut self, tag: Tag, hash: PaymentHash, waiver: Waiver) -> bool {
        let is_news = self.get(tag, hash).is_none_or(|it| it != Waiver::Given && it != waiver);
        is_news.then(|| self.0.insert((tag, hash), waiver)).is_some()
    }

    pub fn forget_trunk(&mut self, tag: Tag) {
        let keys = self.0.iter().map(|(key, _)| *key).filter(|(of, _)| *of == tag);
        for key in keys.collect::<Vec<_>>() {
            self.0.remove(&key);
        }
    }
}
