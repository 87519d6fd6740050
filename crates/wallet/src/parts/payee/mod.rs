//! The open payments that this wallet has claimed, and every step by which one of them changes.
//!
//! A step that the user is to be shown gives its event, so that no stage changes in silence.

pub(crate) mod accepted;
pub(crate) mod answers;
pub(crate) mod contests;
pub(crate) mod inbox;
pub(crate) mod unopened;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use bitcoin::Transaction;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::{Changes, ClaimLock, Repayment, Side};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, PaymentHash, StateNumber};

use crate::effects::Effects;
use crate::invariants::{Broken, holds};
use crate::io::Event;
use crate::parts::book::Book;
use crate::parts::payee::inbox::OpenLetter;
use crate::records::home::{Home, Line};
use crate::records::incoming::{
    Incoming, IncomingStage, NO_STATE, awaits_only_verdict, is_owed_back,
};
use crate::records::payment::{Direction, Payment};
use crate::records::repeats::{kept_key, paid_key};

#[derive(Default)]
pub(crate) struct IncomingPayments {
    book: Book<Incoming>,
    /// The debts that have left each ended channel, until the books have seen that.
    carried: BTreeMap<Line, Amount>,
    /// Pending payments whose locks were taken too late to prove a delivery, by the last look at the chain.
    late_claims: BTreeSet<(Line, PaymentHash)>,
    /// Those that 0.8.0 has kept pending in no channel, until the first turn ends them.
    unlocked: Vec<PaymentHash>,
}

/// What the wallet learns of a claim. Each stays true once it is.
#[derive(Clone, Copy)]
pub(crate) enum Progress {
    KnownToRelay,
    Delivered,
    Guarded,
}

impl Deref for IncomingPayments {
    type Target = Book<Incoming>;

    fn deref(&self) -> &Book<Incoming> {
        &self.book
    }
}

impl IncomingPayments {
    pub fn load(&mut self, number: u64, got: Incoming) {
        self.unlocked.extend(got.is_unlocked().then_some(got.face.hash));
        self.book.load(got.face.hash, number, got);
    }

    pub fn has_unlocked(&self) -> bool {
        !self.unlocked.is_empty()
    }

    /// Only a turn does it, as a reader's balance must agree with the lines that are stored.
    pub fn interrupt_unlocked(&mut self, effects: &mut Effects) {
        for hash in std::mem::take(&mut self.unlocked) {
            effects.emit_all(self.interrupt(&hash));
        }
    }

    pub fn to_records(&self) -> impl Iterator<Item = Payment> {
        self.book.records(Direction::Incoming)
    }

    pub fn store_all(&mut self) {
        self.book.store_all();
    }

    pub fn take_writes(&mut self, writes: &mut Vec<Payment>) {
        self.book.take_writes(Direction::Incoming, writes);
    }

    fn pending(&mut self, hash: &PaymentHash) -> Option<&mut Incoming> {
        self.book.edit(hash).filter(|got| got.stage == IncomingStage::Pending)
    }

    #[must_use]
    pub fn claim(
        &mut self,
        number: u64,
        OpenLetter { face, secret, note, .. }: OpenLetter,
        line: Line,
        paid_from: Option<StateNumber>,
    ) -> Event {
        let got = Incoming {
            face,
            memo: note.memo.clone(),
            stage: IncomingStage::Pending,
            preimage: secret.preimage(),
            line,
            refund_hash: Some(note.refund_hash),
            settled: false,
            guarded: false,
            delivered: false,
            known_to_relay: false,
            paid_from,
            paid_until: None,
            slip: note.slip,
        };
        self.book.add(face.hash, number, got);
        Event::Pending { hash: face.hash, amount: face.amount, memo: note.memo }
    }

    pub fn note(&mut self, hash: &PaymentHash, progress: Progress) {
        let Some(got) = self.book.edit(hash) else { return };
        match progress {
            Progress::KnownToRelay => got.known_to_relay = true,
            Progress::Delivered => got.delivered = true,
            Progress::Guarded => got.guarded = true,
        }
    }

    /// It stays open until its money has come.
    #[must_use]
    pub fn receive(&mut self, hash: &PaymentHash) -> Option<Event> {
        let got = self.pending(hash)?;
        got.stage = IncomingStage::Received;
        let received =
            Event::Received { hash: *hash, amount: got.face.amount, memo: got.memo.clone() };
        if got.settled {
            self.book.finish(hash);
        }
        Some(received)
    }

    /// It stays open, as its money may have to go back.
    #[must_use]
    pub fn lapse(&mut self, hash: &PaymentHash) -> Option<Event> {
        let got = self.pending(hash)?;
        got.stage = IncomingStage::Lapsed;
        Some(Event::Lapsed { hash: *hash, amount: got.face.amount })
    }

    /// Ends one that is pending and has paid nothing.
    #[must_use]
    pub fn interrupt(&mut self, hash: &PaymentHash) -> Option<Event> {
        let got = self.pending(hash).filter(|got| !got.settled)?;
        got.stage = IncomingStage::Interrupted;
        let interrupted = Event::Interrupted { hash: *hash, amount: got.face.amount };
        self.book.finish(hash);
        Some(interrupted)
    }

    /// Takes back a lapse of this turn, with which the payment has finished. Tells whether it did.
    /// One whose money had come is no lock's timeout: a refund token has proved it.
    pub fn doubt_lapse(&mut self, hash: &PaymentHash) -> bool {
        let is_it = |got: &&mut Incoming| got.face.hash == *hash && !got.settled;
        let lapsed = self.book.edit_finished().find(is_it);
        lapsed.map(|got| got.stage = IncomingStage::Elsewhere).is_some()
    }

    /// Its money has come. Tells whether that is owed back to the payer.
    pub fn settle(&mut self, hash: &PaymentHash) -> bool {
        let Some(got) = self.book.edit(hash) else { return false };
        got.settled = true;
        let stage = got.stage;
        if matches!(stage, IncomingStage::Received | IncomingStage::Elsewhere) {
            self.book.finish(hash);
        }
        stage == IncomingStage::Lapsed
    }

    /// Its money is in `line`'s balance from `state` on, and goes back from there.
    pub fn carry_debt(&mut self, hash: &PaymentHash, line: Line, state: StateNumber) {
        let got = self.book.edit(hash).expect("the caller has seen it open");
        *self.carried.entry(got.line).or_default() += got.face.amount;
        (got.line, got.paid_from, got.paid_until) = (line, Some(state), None);
    }

    pub fn note_late_claims(&mut self, line: Line, hashes: Vec<PaymentHash>) {
        self.late_claims.retain(|it| it.0 != line && self.book.get(&it.1).is_some());
        self.late_claims.extend(hashes.into_iter().map(|hash| (line, hash)));
    }

    pub fn is_claimed_late(&self, got: &Incoming) -> bool {
        self.late_claims.contains(&(got.line, got.face.hash))
    }

    pub fn take_carried(&mut self) -> BTreeMap<Line, Amount> {
        std::mem::take(&mut self.carried)
    }

    /// One that is pending ends as *elsewhere*.
    pub fn leave_unproved(&mut self, hash: &PaymentHash, has_closed: impl Fn(Line) -> bool) {
        self.pending(hash).into_iter().for_each(|got| got.stage = IncomingStage::Elsewhere);
        // R19: a lock that stands opens only with all its preimages.
        if self.get(hash).is_some_and(|got| got.settled || has_closed(got.line)) {
            self.book.finish(hash);
        }
    }

    /// Nothing more is to be done for a payment that is not pending.
    pub fn finish(&mut self, hash: &PaymentHash) {
        self.book.finish(hash);
    }

    /// A backup has one that the file knew, perhaps in a channel that a later copy has spliced.
    pub fn rejoin(&mut self, hash: &PaymentHash, line: Line, paid_from: Option<StateNumber>) {
        let got = self.book.edit(hash).expect("the caller has seen it open");
        let is_same = std::mem::replace(&mut got.line, line) == line;
        let known = got.paid_from.filter(|_| is_same);
        got.paid_until = got.paid_until.filter(|_| is_same);
        got.paid_from = paid_from.filter(|&state| state != NO_STATE).or(known).or(paid_from);
    }

    /// A phone with these words has signed `state` with the payment's money in its balance.
    pub fn note_kept(&mut self, hash: &PaymentHash, state: StateNumber) {
        self.book
            .edit(hash)
            .into_iter()
            .for_each(|got| got.paid_until = got.paid_until.max(Some(state)));
    }

    /// A later copy may have handed these back, so the channel's end must prove them afresh.
    pub fn doubt_guards(&mut self, line: Line) {
        for hash in self.select(|it| it.line == line && it.stage == IncomingStage::Pending) {
            self.book.edit(&hash).expect("it is open").guarded = false;
        }
    }

    /// Its payer has paid nothing and this phone has got nothing, so it counts towards no order.
    pub fn undo_claim(&mut self, hash: &PaymentHash) {
        self.pending(hash).into_iter().for_each(|got| got.guarded = false);
    }

    pub fn note_restored(&mut self, hash: PaymentHash) {
        self.book.note_restored(&hash);
    }

    /// See [`Book::put`].
    pub fn put(&mut self, number: u64, got: Incoming, is_open: bool) {
        self.book.put(got.face.hash, number, got, is_open);
    }

    pub fn record(&self, hash: &PaymentHash) -> Option<Payment> {
        self.book.record(hash, Direction::Incoming)
    }

    pub fn finished_records(&self) -> impl Iterator<Item = Payment> {
        self.book.finished_records(Direction::Incoming)
    }

    pub fn take_restored(&mut self) -> Vec<Payment> {
        self.book.take_restored(Direction::Incoming)
    }

    /// See [`Book::discard`].
    pub fn discard(&mut self, number: u64, hash: &PaymentHash) -> bool {
        self.book.discard(number, hash)
    }

    /// A splice starts again at state 0, with all that the old channel had settled.
    pub fn count_states_afresh(&mut self, line: Line) {
        for hash in self.select(|it| it.line == line && it.settled) {
            let got = self.book.edit(&hash).expect("it is open");
            (got.paid_from, got.paid_until) = (Some(0), None);
        }
    }

    pub fn check(&self) -> Result<(), Broken> {
        self.iter().try_for_each(|got| {
            let may_go_back = matches!(got.stage, IncomingStage::Pending | IncomingStage::Lapsed);
            holds(
                !got.settled || may_go_back,
                "a settled payment is open only while it may go back",
            )?;
            got.check()
        })
    }

    /// The balance and the won claims of the published state, which may be one ahead of the last
    /// complete one. A pending payment that is not settled is left out, as it is shown apart.
    pub fn due_from_close(&self, home: &Home) -> Amount {
        let last = home.channel.state();
        let commitment = home.report().and_then(|report| report.ending?.commitment);
        let published = home.states().filter(|it| commitment.is_some_and(|c| c.state == it.number));
        let published = published.min_by_key(|it| it.balances.guest);
        let state = published.unwrap_or(last);
        let unsettled = || self.iter().filter(|it| it.line == home.line && !it.settled);
        let is_locked = |got: &Incoming| state.claimed_hashes().any(|it| *it == got.face.hash);
        let apart = unsettled().filter(|it| it.stage == IncomingStage::Pending && !is_locked(it));
        let gain = state.balances.guest.saturating_sub(last.balances.guest);
        let apart = gain.min(apart.map(|it| it.face.amount).sum());
        // From the phone's own commitment, a claim is paid only after the penalty window.
        let is_delayed = published.is_some() && commitment.is_some_and(|it| it.by == Side::Guest);
        let won = |lock: &ClaimLock| {
            let open = || unsettled().filter(|it| lock.hashes.contains(&it.face.hash));
            let was_claimed = |hash| {
                home.shown.contains(hash) || self.get(hash).is_some_and(|it| it.line == home.line)
            };
            if is_delayed && open().next().is_none() && lock.hashes.iter().any(was_claimed) {
                return lock.amount;
            }
            open().filter(|it| it.stage == IncomingStage::Received).map(|it| it.face.amount).sum()
        };
        state.balances.guest - apart + state.claims.iter().map(won).sum::<Amount>()
    }

    pub fn pays_incoming_in_full(&self, claim: &ClaimLock) -> bool {
        pays_faces(std::slice::from_ref(claim), |hash| Some(self.get(hash)?.face))
    }

    pub fn on_claims_broadcast<'a>(&mut self, sent: impl Iterator<Item = &'a Transaction>) {
        for hash in sent.flat_map(shown_preimages).map(|preimage| preimage.hash()) {
            if self.get(&hash).is_some_and(|got| !got.known_to_relay) {
                self.note(&hash, Progress::KnownToRelay);
            }
        }
    }

    /// Only the chain ends one in a restored channel.
    pub fn has_unfinished_claims(&self, is_restored: impl Fn(Line) -> bool) -> bool {
        !self
            .iter()
            .filter(|got| !is_restored(got.line))
            .all(|got| awaits_only_verdict(got) || is_owed_back(got))
    }

    pub fn show_lapsed(&mut self, hash: &PaymentHash, effects: &mut Effects) {
        effects.emit_all(self.lapse(hash));
    }

    pub fn on_claim_lost(&mut self, hash: &PaymentHash, effects: &mut Effects) {
        self.show_lapsed(hash, effects);
        self.finish(hash);
    }

    /// A second lock that times out says nothing of the payer, if an earlier claim was paid.
    pub fn doubt_second_lapses<E>(
        &mut self,
        mut is_stored: impl FnMut(&PaymentHash) -> Result<bool, E>,
        effects: &mut Effects,
    ) -> Result<(), E> {
        for at in (0..effects.events().len()).rev() {
            if let Event::Lapsed { hash, .. } = effects.events()[at]
                && (is_stored(&paid_key(&hash))? || is_stored(&kept_key(&hash))?)
                && self.doubt_lapse(&hash)
            {
                effects.withdraw_event(at);
            }
        }
        Ok(())
    }

    /// A preimage opens every lock with its hash.
    pub fn locks_each_once(&self, line: Line, changes: &Changes) -> bool {
        let mut seen = BTreeSet::new();
        let is_claimed = |hash| self.get(hash).is_some_and(|got| got.line == line);
        let mut hashes = changes.claims.iter().flat_map(|claim| &claim.hashes);
        hashes.all(|hash| seen.insert(hash) && !is_claimed(hash))
    }

    pub fn is_owed(&self, line: Line, Repayment { hash, amount, by }: &Repayment) -> bool {
        let due = self.get(hash).filter(|got| got.line == line && is_owed_back(got));
        *by == Side::Guest && due.is_some_and(|got| *amount <= got.face.amount)
    }
}

pub(crate) fn pays_faces(
    claims: &[ClaimLock],
    face_of: impl Fn(&PaymentHash) -> Option<Face>,
) -> bool {
    let mut seen = BTreeSet::new();
    claims.iter().all(|claim| {
        let total = claim.hashes.iter().try_fold(0, |sum: Amount, hash| {
            let face = face_of(hash)?;
            // A lock from before 0.7.0 has the short margins.
            let is_in_time = claim.timeout <= Margins::SHORT.claim_timeout(face.expiry);
            sum.checked_add(face.amount).filter(|_| is_in_time && seen.insert(hash))
        });
        total == Some(claim.amount)
    })
}
