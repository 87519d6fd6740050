//! Which letters are the notes of one sale. The relay moves them as one payment once it has been told.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::phone::{Extent, ToRelay};
use tallyfern_wire::purse::MAX_PURSE_NOTES;

use super::Inbox;

/// The notes of a sale that have been shown.
type Sale = (Vec<PaymentHash>, Extent);

impl Inbox {
    /// `accepted` are the sales that the phone knows from their codes. Their buyers cannot add to those.
    fn sales(&self, mut accepted: Vec<Sale>) -> Vec<Sale> {
        let known = BTreeSet::from_iter(accepted.iter().flat_map(|(notes, _)| notes.clone()));
        let mut others = BTreeMap::new();
        for (hash, letter) in &self.letters {
            if (letter.is_note() || self.named.contains_key(hash))
                && !known.contains(hash)
                && !self.waiting.contains(hash)
            {
                // An order's notes wait until they add up to its price.
                let is_whole = !letter.is_note() || letter.bill().is_some();
                let new = (Vec::new(), if is_whole { Extent::Whole } else { Extent::Unknown });
                others.entry((letter.sale(), letter.face.expiry)).or_insert(new).0.push(*hash);
            }
        }
        accepted.extend(others.into_values());
        accepted
    }

    /// What the relay has yet to hear. Those that are `locked` are named if their lock is cancelled.
    #[must_use]
    pub fn name_sales(&mut self, accepted: Vec<Sale>, locked: &[ClaimLock]) -> Vec<ToRelay> {
        if accepted.is_empty()
            && self.named.is_empty()
            && !self.letters.values().any(|it| it.is_note())
        {
            return Vec::new();
        }
        let locked = BTreeSet::from_iter(locked.iter().flat_map(|it| &it.hashes));
        let mut sales = self.sales(accepted);
        // They would hide other letters, or pass for unread.
        if self.has_more || sales.iter().any(|(_, extent)| *extent == Extent::Unknown) {
            let in_sales = BTreeSet::from_iter(sales.iter().flat_map(|(notes, _)| notes));
            let waiting = self.waiting.iter().chain(self.early.keys());
            sales.push((
                waiting.filter(|it| !in_sales.contains(it)).copied().collect(),
                Extent::Lacking,
            ));
        }
        for (notes, extent) in &mut sales {
            let still_lacks =
                |it: &_| *extent == Extent::Lacking && self.named.get(it) == Some(extent);
            notes.retain(|it| !locked.contains(it) && !still_lacks(it));
        }
        sales.retain(|(notes, extent)| notes.iter().any(|it| self.named.get(it) != Some(extent)));
        let mut messages = Vec::new();
        for (notes, extent) in sales {
            self.named.extend(notes.iter().map(|&it| (it, extent)));
            // Anybody can call any number of payments one sale.
            let lists = notes.chunks(MAX_PURSE_NOTES);
            messages.extend(lists.map(|it| ToRelay::Together(it.into(), extent)));
        }
        messages
    }
}
