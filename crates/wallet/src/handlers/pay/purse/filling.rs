//! Locking the notes that a purse lacks, and replacing a purse that has had its time.

use tallyfern_wire::Height;
use tallyfern_wire::crypto::{DhKey, SignKey};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::payment::{Face, PaymentSecret};
use tallyfern_wire::purse::{MAX_NOTES, MAX_PURSES, NoteSecret, PurseName, SPEND_KEPT_BLOCKS};

use crate::borrows::PurseHandler;
use crate::io::Event;
use crate::parts::payer::Terms;
use crate::parts::purse::{Purse, is_same_payee};
use crate::records::coins::Wish;
use crate::records::note::{NotePlace, OwnNote};
use crate::records::orders::PayError;
use crate::records::outgoing::{Outgoing, OutgoingStage};
use crate::records::purchase::Purchase;
use crate::records::purse::{PurseError, PurseWish};

/// A purse that lasted less would be replaced almost as soon as it is full.
const LEAST_BLOCKS: Height = 30;

impl PurseHandler<'_> {
    pub fn keep_purse(&mut self, wish: PurseWish) -> Result<(), PurseError> {
        self.ownership.check_writer().map_err(PayError::from)?;
        if wish.amount > 0 && !self.purses.wishes.contains(&wish) {
            self.check_wish(&wish)?;
        }
        self.purses.wish(wish);
        self.retire_purses();
        Ok(())
    }

    fn check_wish(&mut self, wish: &PurseWish) -> Result<(), PurseError> {
        let require = |holds: bool, error: PurseError| holds.then_some(()).ok_or(error);
        self.payments().check_orders(&[])?;
        require(wish.amount <= MAX_AMOUNT, PayError::Amount.into())?;
        require(wish.sales > 0 && wish.amount.is_multiple_of(wish.step), PurseError::Terms)?;
        let (least, most) =
            (LEAST_BLOCKS, self.directory.margins.blocks_to_collect(MAX_EXPIRY_BLOCKS));
        require((least..=most).contains(&wish.blocks), PurseError::Life { least, most })?;
        if let Some(payee) = wish.payee {
            payee.check_network(self.directory).map_err(PayError::from)?;
            let secret = PaymentSecret::for_payer(&DhKey::new(self.effects.draw()), &payee);
            secret.ok_or(PayError::Keys)?;
        }
        let others = self.purses.wishes.iter().filter(|it| !is_same_payee(it.payee, wish.payee));
        require(others.clone().count() < MAX_PURSES, PurseError::TooManyPurses)?;
        let amounts = wish.amounts().ok_or(PurseError::TooManyNotes)?;
        let kept = others.filter_map(PurseWish::amounts).map(|it| it.len()).sum::<usize>();
        require(kept + amounts.len() <= MAX_NOTES, PurseError::TooManyNotesInAll(kept))?;
        let needed = amounts.iter().map(|&it| it.saturating_add(self.payments().fee(it)));
        let needed = needed.fold(0, u64::saturating_add);
        // Open notes are handed back, and so pay for those that replace them.
        let replaced = self.purses.all.iter().filter(|it| it.wish.payee.or(wish.payee).is_none());
        let freed = replaced.flat_map(|it| self.notes().notes_in(it.id)).map(Outgoing::total);
        let spendable = self.money().balance().spendable + freed.sum::<u64>();
        require(needed <= spendable, PayError::Funds { needed, spendable }.into())
    }

    fn retire_purses(&mut self) {
        let height = self.heights().reckoned_height().map(|it| it.heights.low);
        let is_due = |purse: &&Purse| {
            // Bound notes cannot be handed back, so their successors lock the money twice.
            let spare = purse.wish.blocks / if purse.wish.payee.is_some() { 4 } else { 2 };
            let cutoff = self.directory.margins.cutoff(purse.name.expiry);
            height.is_some_and(|it| it + spare > cutoff)
                || !self.purses.wishes.contains(&purse.wish)
                || !self.channels.is_open(purse.line)
                || self.money().farewell_payout().is_some()
                || self.notes().has_old_key(purse)
        };
        let due = self.purses.all.iter().filter(|it| !it.is_retired).filter(is_due);
        Vec::from_iter(due.map(|it| it.id)).into_iter().for_each(|id| self.purses.retire(id));
    }

    pub fn fill_purses(&mut self) {
        if matches!(self.funds.wish, Some(Wish::Leave { .. })) && !self.purses.wishes.is_empty() {
            self.purses.end_wishes();
        }
        self.forget_purses();
        self.retire_purses();
        let Some(reckoning) = self.heights().reckoned_height() else { return };
        for wish in self.purses.wishes.clone() {
            for amount in self.notes().missing(&wish) {
                let &Purse { id, name, line, .. } = self.purse_for(wish, reckoning.heights.low);
                let secret = NoteSecret(self.effects.draw_bytes());
                let face = Face { hash: secret.hash(), amount, expiry: name.expiry };
                let note = OwnNote { secret, place: NotePlace::Purse(id) };
                let purchase = Purchase { note: Some(note), ..Purchase::default() };
                let (id, fee) = (self.draw_id(), self.payments().fee(amount));
                let terms = Terms { id, face, fee, memo: String::new(), purchase, line };
                self.outgoing.queue_note(self.numbers.take(), terms);
            }
        }
    }

    pub(super) fn draw_id(&mut self) -> u64 {
        u64::from_le_bytes(self.effects.draw_bytes())
    }

    fn purse_for(&mut self, wish: PurseWish, height: Height) -> &Purse {
        if self.purses.kept_for(&wish).is_none() {
            let (id, secret, home) = (self.draw_id(), self.effects.draw(), self.channels.home());
            let expiry = height + wish.blocks + self.directory.margins.cutoff_blocks();
            let name =
                PurseName { relay: home.ticket.relay, key: SignKey::new(secret).public(), expiry };
            let relay = wish.payee.and_then(|payee| self.directory.relay(payee.relay));
            let (line, relay_key) = (home.line, relay.map(|it| it.link_key));
            self.purses.begin(Purse {
                id,
                name,
                secret,
                line,
                wish,
                relay_key,
                is_retired: false,
                backed: None,
            });
        }
        self.purses.kept_for(&wish).expect("it has just been begun")
    }

    /// After a restore, another copy may have spent any note, so this one must sign for none.
    fn forget_purses(&mut self) {
        let is_over = |purse: &&Purse| {
            self.channels.line(purse.line).is_none_or(|home| home.is_restored())
                || (purse.is_retired && self.notes().notes_in(purse.id).is_empty())
        };
        let over = Vec::from_iter(self.purses.all.iter().filter(is_over).map(|it| it.id));
        over.into_iter().for_each(|id| self.purses.forget(id));
    }

    /// Last in every turn. A note that is not spent is no payment to its user, and so has no events.
    pub fn tidy_notes(&mut self) {
        let (outgoing, accepted) = (&self.outgoing, &self.accepted);
        self.purses.keep_sales_with(|hash| outgoing.get(&hash).is_some_and(Outgoing::is_undecided));
        let height = self.last_height.map_or(0, |it| it.height());
        self.till.keep_takings(|taking| {
            (!taking.is_answered && height <= taking.expiry.saturating_add(SPEND_KEPT_BLOCKS))
                || taking.assignment.hashes().any(|hash| accepted.get(&hash).is_some())
        });
        if self.effects.events().iter().all(|it| it.order_id().is_none()) {
            return;
        }
        let all = self.outgoing.iter().chain(self.outgoing.finished());
        let unspent = Vec::from_iter(all.filter(|it| it.is_unspent_note()));
        self.effects.retain_events(|it| !unspent.iter().any(|note| it.order_id() == Some(note.id)));
        let is_kept = |note: &Outgoing| {
            let purse = note.purse().and_then(|id| self.purses.get(id));
            purse.is_some_and(|it| !it.is_retired)
        };
        let refusal = unspent.iter().find_map(|note| match note.stage {
            OutgoingStage::Rejected(reason) if is_kept(note) => Some(reason),
            _ => None,
        });
        if let Some((reason, session)) = refusal.zip(self.link.session_mut()) {
            session.inquiries.notes.pause_refills(self.context.now_ms());
            self.effects.emit(Event::Delayed(format!("the purse lacks some notes: {reason}")));
        }
    }
}
