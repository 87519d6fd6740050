//! Which of the letters that are shown belong to one sale.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::phone::Extent;

use crate::borrows::SalesQuery;
use crate::parts::purse::asks::Ask;
use crate::parts::purse::till::Taking;

impl SalesQuery<'_> {
    /// The letters of each sale that was accepted. Its goods are gone, so it waits for no note that
    /// has been asked for in vain.
    pub fn accepted_sales(&self) -> Vec<(Vec<PaymentHash>, Extent)> {
        let Some(session) = self.link.session() else { return Vec::new() };
        let sale = |Taking { assignment, .. }: &Taking| {
            let is_open = |it: &_| {
                self.accepted.get(it).is_some()
                    && self.incoming.get(it).is_none()
                    && self.incoming.finished().all(|got| got.face.hash != *it)
            };
            let (shown, missing): (Vec<_>, _) = assignment
                .hashes()
                .filter(is_open)
                .partition(|it| session.inbox.face(it).is_some());
            shown.first()?;
            let is_whole = missing.is_empty()
                || session.inquiries.notes.is_denied(&Ask::Assign(assignment.id()));
            Some((shown, if is_whole { Extent::Whole } else { Extent::Lacking }))
        };
        self.till.takings.iter().filter_map(sale).collect()
    }
}
