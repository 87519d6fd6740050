//! Every payment of this relay's phones. A record changes only through the steps here (R1).

mod addresses;
mod credits;
mod deliveries;
mod doubts;
mod expiries;
mod index;
mod offered;
mod record;
mod spending;
mod totals;

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use tallyfern_admin::{HeldBand, Tally};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::Notice;
use tallyfern_wire::phone::{Ending, Outcome};
use tallyfern_wire::{Amount, Height, PaymentHash, PhoneId, Preimage, RefundToken, RelayId, Tag};

pub(crate) use self::addresses::Address;
use self::addresses::Addresses;
use self::credits::Credits;
use self::deliveries::Deliveries;
use self::doubts::Doubts;
use self::index::{Entry, PaymentIndex};
pub(crate) use self::offered::{Destination, Inquiry, Offered};
use self::record::{Draw, NoteState};
pub(crate) use self::record::{Payment, PaymentStatus};
use self::spending::Spendings;
use self::totals::{Summand, Totals};
use crate::effects::Due;
use crate::invariants::{Broken, holds};
use crate::parts::channels::Channels;
use crate::parts::leftovers::Leftovers;
use crate::store::{Indexer, LoadError, PagedTable, Prefix, Readings, Survey, stored};

/// Unfinished payments of one payer.
const CROWD: usize = 64;

pub(crate) struct Payments {
    table: PagedTable<PaymentHash, Payment>,
    index: PaymentIndex,
    totals: Totals,
    addresses: Addresses,
    doubts: Doubts,
    deliveries: Deliveries,
    credits: Credits,
    spendings: Spendings,
    leftovers: Leftovers,
    /// A new leader has none, and its phones ask again.
    wanted_promises: BTreeSet<PaymentHash>,
}

stored!(Payments: table, index, addresses, doubts, deliveries, credits, spendings);

impl Payments {
    pub fn load(
        state: &StateView,
        indexer: &Indexer,
    ) -> Result<(Self, Survey<PaymentHash>), LoadError> {
        let table = PagedTable::open(state, Prefix::Payments)?;
        let mut table = table.with_roster(Prefix::ActivePayments, Payment::is_resting)?;
        let mut index = PaymentIndex::open(state, indexer)?;
        let addresses = Addresses::open(state, indexer, index.is_empty())?;
        table.index_next(indexer, index.is_empty(), |_, payment| {
            index.replace(None, Some(Entry::of(payment)));
        })?;
        let mut survey = Survey { active: Vec::new(), last_relay: index.last_relay() };
        let mut totals = Totals::default();
        for (hash, payment) in table.read_active()? {
            totals.add(Summand::of(payment));
            survey.active.push(hash);
        }
        let (doubts, (leftovers, wanted_promises)) = (Doubts::load(state)?, Default::default());
        let deliveries = Deliveries::open(state)?;
        let payments = Self {
            table,
            index,
            totals,
            addresses,
            doubts,
            deliveries,
            credits: Credits::load(state)?,
            spendings: Spendings::open(state)?,
            leftovers,
            wanted_promises,
        };
        Ok((payments, survey))
    }

    /// The deadlines of the next `most` undecided payments that have passed their cutoffs, and of
    /// those that have just left a stale letter.
    pub fn take_due(
        &mut self,
        tip: Height,
        margins: Margins,
        most: usize,
    ) -> impl Iterator<Item = (Height, Due)> {
        let due = self.index.expiries_mut().take_due(tip, margins, most);
        due.map(|(height, hash)| (height, Due::Payment(hash)))
    }

    pub fn get(&self, hash: &PaymentHash) -> Option<&Payment> {
        self.table.get(hash)
    }

    /// The payment, if its payee is at `relay`.
    pub fn to(&self, relay: RelayId, hash: &PaymentHash) -> Option<&Payment> {
        self.get(hash).filter(|payment| payment.payee_relay == relay)
    }

    /// Only a record or a receipt says so. That neither is left proves nothing.
    pub fn was_delivered(&self, hash: &PaymentHash) -> bool {
        self.get(hash).map_or_else(|| self.deliveries.has(hash), |it| it.preimage().is_some())
    }

    pub fn range(&self, hashes: impl RangeBounds<PaymentHash>) -> impl Iterator<Item = &Payment> {
        self.table.range(hashes)
    }

    pub fn of(&self, payer: PhoneId) -> impl Iterator<Item = &Payment> {
        self.index.by_payer().of(&payer).filter_map(|hash| self.table.get(hash))
    }

    pub fn read_ahead(&self, hash: PaymentHash, readings: &mut Readings) {
        self.table.read_ahead(hash, readings);
    }

    pub fn read_ahead_of(&self, payer: PhoneId, readings: &mut Readings) {
        self.index.by_payer().read_ahead(payer, self.table.reader(), readings);
    }

    pub fn count_of(&self, payer: &PhoneId) -> usize {
        self.index.by_payer().count(payer)
    }

    pub fn unspent_notes_of(&self, payer: &PhoneId) -> usize {
        self.index.unspent_notes_of(payer)
    }

    pub fn unspent_notes(&self, payer: PhoneId) -> impl Iterator<Item = &Payment> {
        self.index.unspent_notes().of(&payer).filter_map(|hash| self.table.get(hash))
    }

    /// The amounts of the unspent notes in one of its purses.
    pub fn notes_in(&self, payer: PhoneId, purse: VerifyKey) -> impl Iterator<Item = Amount> {
        let is_in = move |it: &&Payment| it.unspent_note().is_some_and(|it| it.purse == purse);
        self.unspent_notes(payer).filter(is_in).map(|it| it.face.amount)
    }

    /// Whether its payments go behind others in outboxes and mailboxes.
    pub fn is_crowded(&self, payer: &PhoneId) -> bool {
        self.count_of(payer) - self.unspent_notes_of(payer) >= CROWD
    }

    /// What all unspent notes add up to.
    pub fn in_notes(&self) -> Tally {
        self.index.in_notes()
    }

    /// What the undecided payments to `relay` add up to.
    pub fn held_for(&self, relay: RelayId) -> Amount {
        self.index.held_for(relay)
    }

    pub fn count_for(&self, relay: RelayId) -> u64 {
        self.index.count_for(relay)
    }

    pub fn mean_held_for(&self, relay: RelayId) -> Amount {
        self.index.mean_held_for(relay)
    }

    /// A close bound, or 0 if a small trunk carries each. So too in the next.
    pub fn largest_held_for(&self, relay: RelayId) -> Amount {
        self.index.largest(Some(relay))
    }

    pub fn largest_note(&self) -> Amount {
        self.index.largest(None)
    }

    pub fn held_over(&self, relay: RelayId, amount: Amount) -> Amount {
        self.index.held_over(relay, amount)
    }

    pub fn spendings(&self) -> &Spendings {
        &self.spendings
    }

    /// What must be repaid to `relay`, and is on no trunk yet (R3).
    pub fn debts_to(&self, relay: RelayId) -> impl Iterator<Item = PaymentHash> {
        self.totals.debts.of(&relay).copied()
    }

    /// Forwarded to a peer, with locks that went with a void or breached trunk.
    pub fn lockless_to(&self, relay: RelayId) -> impl Iterator<Item = PaymentHash> {
        self.totals.lockless.of(&relay).copied()
    }

    /// Those that have ended count too.
    pub fn has_any(&self) -> bool {
        self.table.keys(..).next().is_some()
    }

    pub fn held_bands(&self, tip: Height) -> Vec<HeldBand> {
        self.index.expiries().bands(tip)
    }

    pub fn first_forwarded_expiry(&self) -> Option<Height> {
        self.totals.forwarded.first().map(|&(expiry, _)| expiry)
    }

    pub fn addresses(&self) -> &Addresses {
        &self.addresses
    }

    pub fn addresses_mut(&mut self) -> &mut Addresses {
        &mut self.addresses
    }

    pub fn doubts_mut(&mut self) -> &mut Doubts {
        &mut self.doubts
    }

    /// The first step: its hold is about to be proposed.
    pub fn add(&mut self, payment: Payment) {
        self.spendings.count(&payment);
        self.index.replace(None, Some(Entry::of(&payment)));
        self.totals.add(Summand::of(&payment));
        self.table.insert(payment.face.hash, payment);
    }

    /// Its hold is irrevocable. Gives the payment unless it has been refused meanwhile.
    pub fn hold(&mut self, hash: &PaymentHash) -> Option<&Payment> {
        let is_proposed = self.get(hash).is_some_and(Payment::is_proposed);
        let held = self.change(hash, |it| {
            it.status = if is_proposed { PaymentStatus::Held } else { it.status };
        });
        is_proposed.then_some(held)
    }

    pub fn end_hold(&mut self, hash: &PaymentHash) {
        self.change(hash, |it| it.has_hold = false);
    }

    pub fn revive_hold(&mut self, hash: &PaymentHash) {
        self.change(hash, |it| it.has_hold = true);
    }

    pub fn move_to_channel(&mut self, hash: &PaymentHash, channel: Tag) {
        self.change(hash, |it| it.channel = channel);
    }

    /// For an unspent note. Its notice is yet to be sent.
    pub fn spend_note(&mut self, hash: PaymentHash, address: Address) {
        let crowded = self.get(&hash).is_some_and(|it| self.is_crowded(&it.payer));
        self.change(&hash, |it| (it.note, it.crowded) = (Some(NoteState::Spent), crowded));
        self.addresses.keep(hash, address);
    }

    pub fn on_notice_taken(&mut self, hash: &PaymentHash) {
        self.change(hash, |it| it.notice = None);
    }

    pub fn want_promise(&mut self, hash: PaymentHash) {
        self.wanted_promises.insert(hash);
    }

    /// Gives the payment, once, if its promise is wanted and can be given now.
    pub fn take_due_promise(&mut self, hash: &PaymentHash) -> Option<&Payment> {
        let due = self.table.get(self.wanted_promises.get(hash)?).filter(|it| it.can_be_promised());
        due.inspect(|_| _ = self.wanted_promises.remove(hash))
    }

    /// Gives the height of its first promise.
    pub fn promise(&mut self, hash: &PaymentHash, height: Height) -> Height {
        self.get(hash).and_then(|it| it.promised_at).unwrap_or_else(|| {
            self.change(hash, |it| it.promised_at = Some(height));
            height
        })
    }

    /// For a payment that is held, with no lock downstream (R2).
    pub fn redirect(&mut self, hash: &PaymentHash, to: RelayId, notice: Box<Notice>) -> &Payment {
        self.change(hash, |it| {
            it.was_taken_before = it.was_taken();
            (it.payee_relay, it.notice, it.draw) = (to, Some(notice), Draw::None)
        })
    }

    /// For a bound note that has just been given its notice.
    pub fn keep_draw(&mut self, hash: &PaymentHash, purse_size: Option<Amount>) {
        self.change(hash, |it| it.draw = purse_size.map_or(Draw::Own, Draw::InAPurse));
    }

    /// For a payment that is held. One between two of this relay's phones takes no trunk.
    pub fn forward(&mut self, hash: &PaymentHash, trunk: Option<Tag>) {
        self.change(hash, |it| {
            (it.status, it.trunk, it.notice) =
                (PaymentStatus::Forwarded { sighted: None }, trunk, None)
        });
    }

    /// Gives the payment if it was forwarded.
    pub fn hold_again(&mut self, hash: &PaymentHash) -> Option<&Payment> {
        let is_forwarded = self.get(hash)?.is_forwarded();
        let held = self.change(hash, |it| {
            it.status = if is_forwarded { PaymentStatus::Held } else { it.status };
        });
        is_forwarded.then_some(held)
    }

    /// Tells whether this is the first block to show a forwarded payment's preimage.
    pub fn sight(&mut self, preimage: Preimage, height: Height) -> bool {
        let (hash, sighted) = (preimage.hash(), Some((preimage, height)));
        let is_first =
            self.get(&hash).is_some_and(|it| it.is_forwarded() && it.sighted_at().is_none());
        is_first
            .then(|| self.change(&hash, |it| it.status = PaymentStatus::Forwarded { sighted }))
            .is_some()
    }

    /// Forgets what blocks above `tip` showed. Gives all that were sighted.
    pub fn rewind(&mut self, tip: Height) -> Vec<PaymentHash> {
        let hashes = Vec::from_iter(self.totals.sighted.iter().copied());
        for hash in &hashes {
            self.change(hash, |it| {
                if it.sighted_at().is_some_and(|height| height > tip) {
                    it.status = PaymentStatus::Forwarded { sighted: None };
                }
            });
        }
        hashes
    }

    pub fn end(&mut self, outcome: Outcome) -> &Payment {
        let hash = outcome.ending.hash();
        if let Ending::Delivered(_) = outcome.ending {
            self.deliveries.add(hash);
        } else if let Some(payment) = self.table.get(&hash) {
            self.spendings.take_back(payment);
        }
        self.change(&hash, |it| {
            (it.status, it.notice) = (PaymentStatus::Ended(outcome), None);
            it.owes_peer = it.is_debt();
            if it.preimage().is_some() {
                it.uncleared = it.uncleared.saturating_sub_unsigned(it.fee);
            }
        })
    }

    /// For a payment that has been refunded in doubt.
    pub fn send_token_to(&mut self, hash: &PaymentHash, relay: RelayId) {
        self.change(hash, |it| it.payee_relay = relay);
    }

    /// No lock pays the payee's relay, so that must be repaid unless the payment is refunded (R3).
    pub fn owe_peer(&mut self, hash: &PaymentHash) {
        self.change(hash, |it| it.owes_peer = it.outcome().is_none() || it.preimage().is_some());
    }

    pub fn place_debt(&mut self, hash: &PaymentHash, trunk: Tag) {
        self.change(hash, |it| it.trunk = Some(trunk));
    }

    pub fn on_repaid(&mut self, hash: &PaymentHash) {
        self.change(hash, |it| it.owes_peer = false);
    }

    /// Gives the trunk that had its lock or its repayment.
    pub fn leave_trunk(&mut self, hash: &PaymentHash) -> Option<Tag> {
        let trunk = self.get(hash)?.trunk;
        self.change(hash, |it| it.trunk = None);
        trunk
    }

    /// Tells whether `payer` had an outcome to show. One in doubt ends only with its token.
    pub fn on_outcome_shown(&mut self, payer: PhoneId, hash: &PaymentHash) -> bool {
        let is_told =
            |it: &Payment| it.payer == payer && it.outcome().is_some() && !it.is_in_doubt();
        let is_told = self.get(hash).is_some_and(is_told);
        is_told.then(|| self.change(hash, |it| it.payer_done = true)).is_some()
    }

    /// Gives the payment if it was waiting for this payer's token.
    pub fn keep_token(
        &mut self,
        payer: PhoneId,
        hash: &PaymentHash,
        token: RefundToken,
    ) -> Option<&Payment> {
        self.get(hash).filter(|it| it.payer == payer && it.is_in_doubt() && !it.payer_done)?;
        Some(self.change(hash, |it| (it.payer_done, it.refund_token) = (true, Some(token.into()))))
    }

    pub fn on_token_taken(&mut self, hash: &PaymentHash) {
        self.change(hash, |it| it.refund_token = None);
    }

    pub fn note_declined(&mut self, hash: &PaymentHash) {
        self.change(hash, |it| it.is_declined = true);
    }

    pub fn set_stale_letter(&mut self, hash: &PaymentHash, is_stale: bool) {
        let face = self.change(hash, |it| it.has_stale_letter = is_stale).face;
        if is_stale {
            self.index.expiries_mut().remind(face);
        }
    }

    /// A record goes once nobody needs it.
    pub fn remove_if_over(&mut self, hash: &PaymentHash) -> Option<Payment> {
        let is_needed = |it: &Payment| {
            !it.payer_done
                || it.has_hold
                || it.trunk.is_some()
                || it.owes_peer
                || it.refund_token.is_some()
                || it.has_stale_letter
        };
        self.get(hash).filter(|payment| !is_needed(payment))?;
        self.remove(hash)
    }

    pub fn remove_proposed(&mut self, hash: &PaymentHash) -> Payment {
        self.remove(hash).filter(Payment::is_proposed).expect("no signed state has had its hold")
    }

    /// `amount` has come in for the payment, or has gone out if it is negative.
    pub fn clear(&mut self, hash: PaymentHash, amount: i64) {
        match self.table.edit(&hash) {
            Some(record) => record.uncleared = record.uncleared.saturating_add(amount),
            None => self.leftovers.add(hash, amount),
        }
    }

    pub fn take_leftovers(&mut self) -> Leftovers {
        std::mem::take(&mut self.leftovers)
    }

    fn remove(&mut self, hash: &PaymentHash) -> Option<Payment> {
        let payment = self.table.remove(hash)?;
        self.spendings.take_back(&payment);
        self.wanted_promises.remove(hash);
        self.leftovers.add(*hash, payment.uncleared);
        self.index.replace(Some(Entry::of(&payment)), None);
        self.totals.remove(Summand::of(&payment));
        Some(payment)
    }

    fn change(&mut self, hash: &PaymentHash, change: impl FnOnce(&mut Payment)) -> &Payment {
        let payment = self
            .table
            .edit(hash)
            .expect("the caller has seen the payment, or a lock that keeps it");
        let (before, entry) = (Summand::of(payment), Entry::of(payment));
        // Nobody has heard of a proposal, so its draw can serve the next.
        let draw = payment.draws_on().filter(|_| !payment.is_proposed());
        change(payment);
        if let Some(relay) = draw.filter(|&it| payment.draws_on() != Some(it)) {
            self.credits.end(relay, payment.face.amount);
        }
        self.index.replace(Some(entry), Some(Entry::of(payment)));
        if Summand::of(payment) != before {
            self.totals.remove(before);
            self.totals.add(Summand::of(payment));
        }
        payment
    }

    pub fn inspect(
        &self,
        check: impl FnMut(&PaymentHash, &Payment) -> Result<(), Broken>,
    ) -> Result<(), Broken> {
        self.table.inspect(check)
    }

    pub fn check(&self) -> Result<(), Broken> {
        let (mut entries, mut totals) = (Vec::new(), Totals::default());
        self.table.check(|hash, it| {
            entries.push(Entry::of(it));
            // As a new leader would count them.
            if !it.is_resting() {
                totals.add(Summand::of(it));
            }
            let (is_early, has_ended) = (it.is_proposed() || it.is_held(), it.outcome().is_some());
            holds(it.face.hash == *hash, "a payment lies under its hash")?;
            holds(it.outcome().is_none_or(|it| it.ending.hash() == *hash), "an outcome fits")?;
            holds(
                !is_early || it.is_backed(),
                "a payment is held only behind a hold or a promise",
            )?;
            holds(!is_early || it.trunk.is_none(), "a held payment has no lock downstream")?;
            holds(is_early || it.notice.is_none(), "a notice goes with the first release")?;
            holds(has_ended || !it.payer_done, "a payer is done only after the outcome")?;
            holds(it.refund_token.is_none() || it.is_in_doubt(), "only a doubt has a token")?;
            holds(!it.owes_peer || !has_ended || it.is_debt(), "a refund leaves no debt")
        })?;
        self.index.check(&entries)?;
        self.addresses.check()?;
        holds(self.totals == totals, "the totals are those of the payments")
    }

    pub fn in_channel(&self, tag: Tag, channels: &Channels) -> impl Iterator<Item = &Payment> {
        let sent = channels.phone_of(&tag).into_iter().flat_map(|phone| self.of(phone));
        sent.filter(move |it| it.channel == tag)
    }
}
