//! What the relay owes phones whose channels a reorg has made void.

use bitcoin::Txid;
use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, Tag};

use crate::store::{LoadError, Prefix, Table, stored};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Compensation {
    pub to: VerifyKey,
    pub amount: Amount,
    /// The transaction that pays it, once the relay has had the coins.
    pub txid: Option<Txid>,
}

/// By the void channel's tag.
pub(crate) struct Amends(Table<Tag, Compensation>);

stored!(Amends: 0);

impl Amends {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Table::load(state, Prefix::Amends).map(Self)
    }

    /// Those that no transaction pays yet.
    pub fn owed(&self) -> Amount {
        let unpaid = self.iter().filter(|(_, it)| it.txid.is_none());
        unpaid.map(|(_, it)| it.amount).fold(0, Amount::saturating_add)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Tag, &Compensation)> {
        self.0.iter()
    }

    /// Nothing is owed twice for one channel.
    pub fn owe(&mut self, tag: Tag, to: VerifyKey, amount: Amount) {
        if amount > 0 && self.0.get(&tag).is_none() {
            tracing::warn!(%tag, amount, "paying a phone what it gained in a void channel");
            self.0.insert(tag, Compensation { to, amount, txid: None });
        }
    }

    pub fn on_offered(&mut self, tag: &Tag, txid: Txid) {
        self.0.edit(tag).into_iter().for_each(|it| it.txid = Some(txid));
    }

    /// What this transaction was to pay is owed again.
    pub fn on_void(&mut self, txid: Txid) {
        let found = self.iter().find(|(_, it)| it.txid == Some(txid)).map(|(&tag, _)| tag);
        found.and_then(|tag| self.0.edit(&tag)).into_iter().for_each(|it| it.txid = None);
    }

    pub fn forget(&mut self, tag: &Tag) {
        self.0.remove(tag);
    }
}
