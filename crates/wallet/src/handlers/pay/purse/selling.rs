//! Paying from a purse, with no coverage.

use std::cmp::Reverse;

use tallyfern_wire::Amount;
use tallyfern_wire::purse::{SaleWords, Tender, TenderedNote};

use crate::borrows::PurseHandler;
use crate::io::Event;
use crate::parts::purse::{Purse, Sale, Submission, is_same_payee};
use crate::records::note::{NotePlace, OwnNote};
use crate::records::orders::{Order, PayError};
use crate::records::outgoing::Outgoing;
use crate::records::purchase::Purchase;
use crate::records::purse::{PaidInNotes, PurseError, pay_exactly};

/// Notes are not shown in the last part in so many of their life. Of three days, that is a little
/// more than a payee usually asks for.
const LIFE_TO_SPARE: u32 = 10;

/// A note, and its place in its purse's backing.
type Placed<'a> = (u8, &'a Outgoing);

fn fee_of(notes: &[Placed]) -> Amount {
    notes.iter().map(|(_, it)| it.fee).sum()
}

impl PurseHandler<'_> {
    pub fn fee_from_purse(&self, order: &Order) -> Result<Amount, PurseError> {
        self.choose_notes(order).map(|(_, notes)| fee_of(&notes))
    }

    /// The code must not be shown before the next turn is stored.
    pub fn pay_from_purse(
        &mut self,
        order: Order,
        purchase: Purchase,
    ) -> Result<PaidInNotes, PurseError> {
        let (purse, notes) = self.choose_notes(&order)?;
        let (fee, is_bound) = (fee_of(&notes), purse.wish.payee.is_some());
        // A bound note keeps the invoice that it was locked for, and follows its payee from there.
        let payee = purse.wish.payee.unwrap_or(order.invoice.payee);
        let tendered = |&(place, it): &Placed| {
            Some(TenderedNote { place, secret: it.purchase.note?.secret, amount: it.face.amount })
        };
        let backed = purse.backed.as_ref().expect("it has notes to spend");
        let words = SaleWords { memo: order.memo.clone(), slip: purchase.slip.clone() };
        let signed = Tender::sign(
            (&purse.key(), purse.name, is_bound),
            (backed.backing, &backed.nodes),
            notes.iter().filter_map(tendered).collect(),
            (&payee, words),
            self.directory,
        );
        let (tender, assignment) = signed.or(Err(PayError::Keys))?;
        let code = tender.seal(&payee).ok_or(PayError::Keys)?;

        let purchase = Purchase { slip: tender.words_of_notes().slip, ..purchase };
        let mut ids = Vec::new();
        for (hash, _) in assignment.notes.iter().rev() {
            let id = if ids.is_empty() { order.id } else { self.draw_id() };
            let mut part = self.outgoing.take_note(hash);
            let note =
                part.purchase.note.map(|it| OwnNote { place: NotePlace::Sale(order.amount), ..it });
            (part.id, part.payee) = (id, Some(payee));
            (part.memo, part.purchase) =
                (order.memo.clone(), Purchase { note, ..purchase.clone() });
            let (fee, expiry) = (part.fee, part.face.expiry);
            let cutoff = self.directory.margins.cutoff(expiry);
            self.effects.emit(Event::Saved { id, hash: *hash, expiry, cutoff, fee });
            self.outgoing.add_part(self.numbers.take(), part);
            ids.push(id);
        }
        let paid = PaidInNotes { code, fee, ids, is_bound };
        self.purses.add_sale(Sale {
            id: order.id,
            paid: paid.clone(),
            assignment,
            stage: Submission::Due,
        });
        Ok(paid)
    }

    /// Bound notes come first, and then those with the most time left.
    fn choose_notes(&self, order: &Order) -> Result<(&Purse, Vec<Placed<'_>>), PurseError> {
        self.payments().check_orders(&[])?;
        self.payments().check_terms(order)?;
        let (now, block_ms) = (self.context.clocks(), self.directory.block_ms);
        let height = self.last_height.map_or(0, |last| last.presumed_at(now, block_ms));
        let fits = |purse: &&Purse| {
            let cutoff = self.directory.margins.cutoff(purse.name.expiry);
            cutoff.saturating_sub(height) >= purse.wish.blocks / LIFE_TO_SPARE
                && (purse.wish.payee.is_none()
                    || is_same_payee(purse.wish.payee, Some(order.invoice.payee)))
        };
        let mut purses = Vec::from_iter(self.purses.all.iter().filter(fits));
        purses.sort_by_key(|it| (it.wish.payee.is_none(), Reverse(it.name.expiry)));
        let mut most = Vec::new();
        for purse in purses {
            let notes = self.notes().spendable(purse);
            if let Some(taken) = pay_exactly(&notes, |(_, it)| it.face.amount, order.amount) {
                return Ok((purse, taken));
            }
            let amounts = Vec::from_iter(notes.iter().map(|(_, it)| it.face.amount));
            most = std::cmp::max_by_key(most, amounts, |it| it.iter().sum::<u64>());
        }
        Err(match most.iter().sum() {
            0 => PurseError::Empty,
            sum if sum < order.amount => PurseError::Short(sum),
            _ => PurseError::NoChange(most),
        })
    }
}
