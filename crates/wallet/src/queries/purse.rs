//! Which notes the wallet has, lacks and must ask its relay about.

use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::purse::{Assignment, MAX_NOTES};
use tallyfern_wire::{Amount, PaymentHash};

use crate::borrows::PurseQuery;
use crate::parts::payee::accepted::is_unclaimed;
use crate::parts::purse::asks::Ask;
use crate::parts::purse::float_ask::{FloatAsk, FloatNeed};
use crate::parts::purse::till::Taking;
use crate::parts::purse::{Purse, Submission};
use crate::records::note::PurseId;
use crate::records::outgoing::{Outgoing, OutgoingStage};
use crate::records::purse::{PurseSummary, PurseWish};

impl<'a> PurseQuery<'a> {
    /// Those that have no outcome, smallest first.
    pub fn notes_in(&self, purse: PurseId) -> Vec<&'a Outgoing> {
        let is_in = |it: &&Outgoing| it.purse() == Some(purse) && it.outcome.is_none();
        let mut notes = Vec::from_iter(self.outgoing.iter().filter(is_in));
        notes.sort_by_key(|it| it.face.amount);
        notes
    }

    /// Each with its place in the backing, smallest first.
    pub fn spendable(&self, purse: &Purse) -> Vec<(u8, &'a Outgoing)> {
        let is_usable = self.ownership.check_writer().is_ok()
            && self.channels.is_open(purse.line)
            && !purse.is_handed_back()
            && !self.has_old_key(purse);
        let hashes = purse.backed.iter().filter(|_| is_usable).flat_map(|it| &it.hashes);
        let placed =
            (0..).zip(hashes).filter_map(|(at, hash)| Some((at, self.outgoing.get(hash)?)));
        placed.filter(|(_, it)| it.purse() == Some(purse.id) && it.outcome.is_none()).collect()
    }

    /// Whether its payee could no longer check its notes, as her relay's key has been replaced.
    pub fn has_old_key(&self, purse: &Purse) -> bool {
        let relay = purse.wish.payee.and_then(|payee| self.directory.relay(payee.relay));
        relay.map(|it| it.link_key) != purse.relay_key
    }

    /// The notes to lock now, as far as the balance goes.
    pub fn missing(&self, wish: &PurseWish) -> Vec<Amount> {
        let may_refill = self.conversation().trading_session().is_some_and(|session| {
            session.inquiries.notes.may_refill(self.context.now_ms())
                && self.ownership.check_writer().is_ok()
                && self.ownership.named_heir().is_none()
                && self.funds.wish.is_none()
                // Letters come first, as a purse can fill a narrow link for half a minute.
                && session.inbox.is_empty()
                && !self.incoming.has_unfinished_claims(|line| self.channels.is_restored_line(line))
                && self.money().farewell_payout().is_none()
        });
        let amounts = if may_refill { self.lacking(wish) } else { Vec::new() };
        if amounts.is_empty() {
            return amounts;
        }
        let (mut funds, mut holds) = (self.money().balance().spendable, Vec::new());
        let fits = |&amount: &Amount| {
            let hold = amount.saturating_add(self.payments().fee(amount));
            holds.push(hold);
            funds.checked_sub(hold).map(|left| funds = left).is_some()
                && self.payments().has_room_for_holds(&holds, |_| true)
        };
        // An earlier release let a wallet wish for more.
        let kept = self.purses.all.iter().filter(|it| !it.is_retired);
        let places = MAX_NOTES.saturating_sub(kept.map(|it| self.notes_in(it.id).len()).sum());
        amounts.into_iter().take(places).take_while(fits).collect()
    }

    /// The notes of the wish that are neither locked nor in the outbox.
    pub fn lacking(&self, wish: &PurseWish) -> Vec<Amount> {
        let mut amounts = wish.amounts().unwrap_or_default();
        for note in self.purses.kept_for(wish).iter().flat_map(|it| self.notes_in(it.id)) {
            amounts.binary_search(&note.face.amount).map(|at| amounts.remove(at)).ok();
        }
        amounts
    }

    fn is_awaited(&self, hash: PaymentHash) -> bool {
        self.accepted.get(&hash).is_some()
            && is_unclaimed(self.incoming, &hash)
            && self.link.session().is_none_or(|it| it.inbox.face(&hash).is_none())
    }

    /// Whether it is for notes that this wallet has accepted, and has yet to be shown.
    pub fn is_for_takings(&self, ask: &Ask) -> bool {
        let mut takings = self.till.takings.iter().map(|it| &it.assignment);
        takings
            .any(|it| *ask == Ask::Assign(it.id()) && it.hashes().any(|hash| self.is_awaited(hash)))
    }

    /// Those that the relay must hear of: as their buyer once, and as their payee until the letters come.
    pub fn assignments(&self) -> impl Iterator<Item = &'a Assignment> {
        let status = |it: &Assignment| self.directory.status(it.relay);
        // Those that the relay has yet to show may be the letters, and a repeat would fill a narrow link.
        let has_more = self.link.session().is_some_and(|it| it.inbox.has_more());
        let is_due = move |it: &&Taking| {
            !has_more && it.assignment.hashes().any(|hash| self.is_awaited(hash))
                || !(it.is_answered || status(&it.assignment).has_ended())
        };
        let taken = self.till.takings.iter().filter(is_due).map(|it| &it.assignment);
        let sold = self
            .purses
            .sales
            .iter()
            .filter(|it| matches!(it.stage, Submission::Due | Submission::Sent));
        let all = taken.chain(sold.map(|it| &it.assignment));
        // A retired relay runs on for as long as it holds any note.
        all.filter(move |it| status(it) != RelayStatus::Abandoned)
    }

    pub fn asks(&self) -> Vec<Ask> {
        let of_purse = |purse: &Purse| {
            let notes = self.notes_in(purse.id);
            let are_saved = notes.iter().all(|it| it.stage == OutgoingStage::Saved);
            let hashes = Vec::from_iter(notes.iter().map(|it| it.face.hash));
            let is_backed = |hash| purse.backed.as_ref().is_some_and(|it| it.hashes.contains(hash));
            match purse.is_handed_back() {
                _ if hashes.is_empty() || !are_saved => None,
                true if self.directory.status(purse.name.relay).has_ended() => None,
                true => Some(Ask::HandBack(hashes)),
                false if purse.is_retired || hashes.iter().all(is_backed) => None,
                false => Some(Ask::Backing(hashes)),
            }
        };
        let assignments = self.assignments().map(|it| Ask::Assign(it.id()));
        assignments.chain(self.purses.all.iter().filter_map(of_purse)).collect()
    }

    pub fn float_need(&self) -> FloatNeed {
        let left = self.till.float_in(self.channels.home.as_ref()).map_or(0, |it| it.left);
        let is_parting = self.link.session().is_some_and(|it| it.inquiries.is_parting());
        let cap = if is_parting { 0 } else { self.till.cap };
        FloatNeed { cap, awaited: self.accepted.awaited(self.incoming, false), left }
    }

    /// `None` if the float is as the cap calls for, or this session has had the relay's answer.
    pub fn float_to_ask_for(&self) -> Option<FloatNeed> {
        let float = self.till.float_in(Some(self.channels.home.as_ref()?));
        (self.till.cap > 0 || float.is_some()).then_some(())?;
        let session = self.link.session().filter(|it| it.is_trading())?;
        (!self.conversation().is_visiting() && self.ownership.check_writer().is_ok())
            .then_some(())?;
        let need = self.float_need();
        // The longest note can then be accepted after two weeks with no coverage.
        let far = self.last_height.map_or(0, |it| it.height()) + MAX_EXPIRY_BLOCKS / 2 * 3;
        let is_met = float.is_some_and(|it| it.granted <= need.wanted() && it.until >= far)
            && need.left.saturating_add(need.awaited) >= need.cap;
        let is_news = match session.float {
            FloatAsk::Unsent => true,
            FloatAsk::Unanswered { .. } | FloatAsk::Skipped => false,
            FloatAsk::Answered(last) => last != need,
        };
        (is_news && !is_met).then_some(need)
    }

    /// Whether a sync has yet to lock, submit or collect notes.
    pub fn has_work(&self) -> bool {
        let may_wait = |ask| {
            let asks = self.link.session().map(|it| &it.inquiries.notes);
            asks.is_some_and(|it| {
                it.is_denied(ask) || (it.is_unanswered(ask) && !self.is_for_takings(ask))
            })
        };
        !self.asks().iter().all(may_wait)
            || self.float_to_ask_for().is_some()
            || self.link.session().is_some_and(|it| it.float.is_unanswered())
            || self.purses.wishes.iter().any(|wish| !self.missing(wish).is_empty())
    }

    /// Nearest cutoff first.
    pub fn summaries(&self) -> Vec<PurseSummary> {
        let is_locked = |it: &&Outgoing| it.purse().is_some() && it.is_undecided();
        let mut notes = Vec::from_iter(self.outgoing.iter().filter(is_locked));
        notes.sort_by_key(|it| (it.face.expiry, it.purse()));
        let summary = |notes: &[&Outgoing]| {
            let purse = notes[0].purse().and_then(|id| self.purses.get(id));
            let spendable = purse.iter().flat_map(|it| self.spendable(it));
            PurseSummary {
                payee: purse.and_then(|it| it.wish.payee),
                notes: spendable.map(|(_, note)| note.face.amount).collect(),
                locked: notes.iter().map(|it| it.total()).sum(),
                cutoff: self.directory.margins.cutoff(notes[0].face.expiry),
            }
        };
        notes.chunk_by(|one, other| one.purse() == other.purse()).map(summary).collect()
    }
}
