//! Which letters are the notes of one sale. The relay moves them as one payment once it has been told.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::phone::{Extent, Goods, ToRelay};
use tallyfern_wire::purse::MAX_PURSE_NOTES;
use tallyfern_wire::{Height, PaymentHash};

use super::Inbox;

/// The notes of a sale that have been shown.
type Sale = (Vec<PaymentHash>, Extent);
type NamedSale = (Vec<PaymentHash>, (Extent, Goods));

impl Inbox {
    /// Whether the relay has been told that the letter belongs to a sale.
    pub fn is_named(&self, hash: &PaymentHash) -> bool {
        self.named.contains_key(hash)
    }

    /// `accepted` are the sales that the phone knows from their codes. Their buyers cannot add to those.
    /// A lost phone may have accepted any note that expires by `forgotten_until`.
    fn sales(
        &self,
        accepted: Vec<Sale>,
        (forgotten_until, goods): (Height, Goods),
    ) -> Vec<NamedSale> {
        let known = BTreeSet::from_iter(accepted.iter().flat_map(|(notes, _)| notes.clone()));
        let mut others = BTreeMap::new();
        for (hash, letter) in &self.letters {
            if (letter.is_note() || self.named.contains_key(hash))
                && !known.contains(hash)
                && !self.waiting.contains(hash)
            {
                // An order's notes wait until they add up to its price.
                let is_whole = !letter.is_note() || letter.bill().is_some();
                let extent = if is_whole { Extent::Whole } else { Extent::Unknown };
                let is_forgotten = letter.face.expiry <= forgotten_until;
                let new = (Vec::new(), (extent, if is_forgotten { goods } else { Goods::Kept }));
                others.entry((letter.sale(), letter.face.expiry)).or_insert(new).0.push(*hash);
            }
        }
        let accepted = accepted.into_iter().map(|(notes, extent)| (notes, (extent, Goods::Given)));
        accepted.chain(others.into_values()).collect()
    }

    /// What the relay has yet to hear. Those that are `locked` are named if their lock is cancelled.
    #[must_use]
    pub fn name_sales(
        &mut self,
        accepted: Vec<Sale>,
        forgotten @ (forgotten_until, _): (Height, Goods),
        locked: &[ClaimLock],
    ) -> Vec<ToRelay> {
        if accepted.is_empty()
            && self.named.is_empty()
            && !self.letters.values().any(|it| it.is_note())
        {
            return Vec::new();
        }
        let locked = BTreeSet::from_iter(locked.iter().flat_map(|it| &it.hashes));
        let own = BTreeSet::from_iter(accepted.iter().flat_map(|(notes, _)| notes.clone()));
        let mut sales = self.sales(accepted, forgotten);
        // They would hide other letters, or pass for unread.
        if self.has_more || sales.iter().any(|(_, (extent, _))| *extent == Extent::Unknown) {
            let in_sales = BTreeSet::from_iter(sales.iter().flat_map(|(notes, _)| notes));
            let waiting = self.waiting.iter().chain(self.early.keys());
            sales.push((
                waiting.filter(|it| !in_sales.contains(it)).copied().collect(),
                (Extent::Lacking, Goods::Kept),
            ));
        }
        for (notes, (extent, _)) in &mut sales {
            let lacked = |it: &_| self.named.get(it).is_some_and(|it| it.0 == Extent::Lacking);
            notes.retain(|it| !(locked.contains(it) || *extent == Extent::Lacking && lacked(it)));
        }
        sales.retain(|(notes, name)| notes.iter().any(|it| self.named.get(it) != Some(name)));
        let mut messages = Vec::new();
        for (notes, (extent, goods)) in sales {
            self.named.extend(notes.iter().map(|&it| (it, (extent, goods))));
            // Anybody can call any number of payments one sale.
            for list in notes.chunks(MAX_PURSE_NOTES) {
                let is_forgotten = extent != Extent::Lacking
                    && !own.contains(&list[0])
                    && self.face(&list[0]).is_some_and(|it| it.expiry <= forgotten_until);
                messages.extend(is_forgotten.then_some(ToRelay::OfLostPhone));
                messages.push(ToRelay::Together(list.into(), extent, goods));
            }
        }
        messages
    }
}
