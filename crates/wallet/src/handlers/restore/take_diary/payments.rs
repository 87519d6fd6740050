//! Joining each payment that a backup or the diary tells of with the line that the history has for it.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::StateNumber;

use crate::borrows::TakeDiaryHandler;
use crate::io::{Event, StoredLines};
use crate::parts::diary::entry::ChannelStage;
use crate::parts::diary::reading::{Dating, RecalledChannel};
use crate::records::home::{Home, Line, NO_LINE, Undone};
use crate::records::incoming::{IncomingStage, is_owed_back};
use crate::records::joining::{PaymentKey, Reach};
use crate::records::outgoing::OutgoingStage;
use crate::records::payment::{Direction, Payment};
use crate::records::repeats::is_paid;

/// The diary has whole seconds, and reads the clock a moment before the file does.
const DATE_SLACK_MS: u64 = 2000;

/// The lines that are no longer open.
pub(super) struct History<'a> {
    stored: StoredLines<'a>,
    /// Those of this turn.
    unstored: BTreeMap<PaymentKey, Vec<Payment>>,
    /// The numbers of the claims whose ends the diary has told of already.
    told: BTreeSet<u64>,
}

impl History<'_> {
    /// With the Unix time of each stored line, open or not, by its number.
    fn lines_of(&mut self, told: &Payment) -> (Vec<Payment>, BTreeMap<u64, u64>) {
        let stored = (self.stored)(told);
        let dates = stored.iter().map(|(at_ms, it)| (it.number, *at_ms)).collect();
        let stored = stored.into_iter().map(|(_, it)| it);
        let unstored = self.unstored.get(&told.key()).into_iter().flatten().cloned();
        let all = BTreeMap::from_iter(stored.chain(unstored).map(|it| (it.number, it)));
        // A note's record in the purse ends with its sale, which has another.
        let is_line = |it: &Payment| {
            !it.open
                && it.key() == told.key()
                && !(it.is_unspent_note() && it.reach() == Reach::Elsewhere)
        };
        (all.into_values().filter(is_line).collect(), dates)
    }
}

impl TakeDiaryHandler<'_> {
    pub(super) fn history<'a>(&self, stored: StoredLines<'a>) -> History<'a> {
        let mut unstored = BTreeMap::<_, Vec<_>>::new();
        for it in self.outgoing.finished_records().chain(self.incoming.finished_records()) {
            unstored.entry(it.key()).or_default().push(it);
        }
        History { stored, unstored, told: BTreeSet::new() }
    }

    /// Those that backups have brought in this turn. Its other inputs may have ended them already.
    pub fn join_backups(&mut self, stored: StoredLines) {
        let listed = [self.outgoing.take_restored(), self.incoming.take_restored()].concat();
        let mut history = History { stored, unstored: BTreeMap::new(), told: BTreeSet::new() };
        for told in listed {
            if self.is_repeat(&told, &mut history) {
                self.discard(&told);
                self.effects.retain_events(|event| !event.is_about(&told));
                continue;
            }
            let ((mut lines, dates), hash) = (history.lines_of(&told), told.hash());
            lines.extend(told.outgoing().and(self.outgoing.stranded(&hash)));
            lines.retain(|it| it.may_become(&told) && !self.is_claimed_again(it, &told));
            let Some(at) = told.place_among(lines.iter().enumerate()) else {
                if !dates.is_empty() {
                    self.end_rival_of(&told);
                }
                continue;
            };
            let known = lines.swap_remove(at);
            self.discard(&told);
            if told.progress() <= known.progress() {
                self.effects.retain_events(|event| !event.is_about(&told));
                continue;
            }
            let mut joined = Payment { number: known.number, ..known.join(&told) };
            // Only its label can show that no state has had its hold.
            if let (Direction::Outgoing(sent), Some(told)) =
                (&mut joined.direction, told.outgoing())
                && sent.is_queued()
            {
                (sent.payee, sent.origin) = (None, told.origin);
            }
            self.replace(Some(known), joined);
        }
    }

    /// R5: whether a backup has locked another letter with the hash of a payment that was received.
    /// With no receipt, no phone is known to have claimed it, and none would.
    fn is_repeat(&self, told: &Payment, history: &mut History) -> bool {
        let is_other = |(_, it): &(u64, Payment)| {
            it.received_hash() == Some(told.hash())
                && it.key() != told.key()
                && !self.is_claimed_again(it, told)
        };
        told.incoming().is_some_and(|got| !got.is_vouched())
            && (history.stored)(told).iter().any(is_other)
    }

    /// Whether `told` may be a second claim, with money of its own, of one that the history has ended.
    fn is_claimed_again(&self, ended: &Payment, told: &Payment) -> bool {
        let Some(got) = ended.incoming().filter(|_| told.reach() == Reach::Locked) else {
            return false;
        };
        let had_it = |home: &&Home| home.line == told.line() || home.shown.contains(&got.face.hash);
        let may_be_undone =
            self.channels.homes().filter(had_it).any(|it| it.undone == Undone::Final);
        (got.is_received() && may_be_undone)
            || (is_paid(got) && ![told.line(), NO_LINE].contains(&got.line))
    }

    /// `number` is its first writer's. `home` is its line here and the last state that the diary has of that, if the wallet follows it.
    pub(super) fn recall_payment(
        &mut self,
        (mut told, mut dating, is_docketed): (Payment, Dating, bool),
        (number, home): (u64, Option<(Line, StateNumber)>),
        channels: &[RecalledChannel],
        history: &mut History,
    ) {
        let told_reach = told.reach();
        settle_in(&mut told, home);
        let is_held_delivery = self.note_lost_phones_end(&told, channels);
        let (hash, own) = (told.hash(), self.open_record(&told));
        let (mut lines, dates) = history.lines_of(&told);
        lines.retain(|it| {
            !history.told.contains(&it.number)
                && own.as_ref().is_none_or(|own| own.number != it.number)
                && (it.may_become(&told) || told.may_become(it))
        });
        // A claim that lapsed unpaid may have been made again since.
        let is_its = |own: &Payment| {
            let is_restored = self.channels.is_restored_line(own.line());
            own.key() == told.key()
                && (own.outgoing().is_some() || (is_restored && !told.has_lapsed_unpaid()))
        };
        if told.open && own.is_some() {
            lines.clear();
        }
        lines.extend(own.clone().filter(is_its));
        let Some(at) = told.place_among(lines.iter().enumerate()) else {
            let home = self.channels.line(told.line());
            let has_ended = home.is_some_and(|it| self.channels.has_shown(it, &hash));
            if (told.open && own.is_some()) || (told.is_unspent_note() && (has_ended || !told.open))
            {
                return;
            }
            if let Some(lapsed) = self.outgoing.take_renewed(number, &told) {
                return self.enter(Some(lapsed), told, Some(&dating), true);
            }
            // The last event with its id was of another payment.
            let may_pay = matches!(told.reach(), Reach::Offered | Reach::Locked | Reach::Paid);
            let has_rival = may_pay && told.outgoing().is_some() && !dates.is_empty();
            if has_rival {
                self.end_rival_of(&told);
            }
            let is_news = told.reach() != told_reach || has_rival || is_docketed;
            // While its hold stands, it is written before it is shown. The phone may be lost in between.
            return self.enter(None, told, Some(&dating), is_news || is_held_delivery);
        };
        let known = lines.swap_remove(at);
        // Of equals, the history's record stands.
        let joined = Payment { number: u64::MAX, ..known.clone() }.join(&told);
        let mut joined = Payment { number: known.number, ..joined };
        if told.ends_claim() && told.reach() == joined.reach() {
            history.told.insert(known.number);
        }
        if known.open && told.open && known.reach() != Reach::Stranded {
            joined = self.follow_both(&known, &told, joined);
        } else if !joined.open {
            joined.move_to(known.line());
        }
        joined.take_ticket(known.ticket().or(told.ticket()));
        let has_more =
            joined.open != known.open || (known.open && joined.ticket() != known.ticket());
        let is_named = known.lacks_sale() && !told.lacks_sale();
        let since_ms = dating.shown_from_ms().saturating_add(DATE_SLACK_MS);
        let is_earlier = dates.get(&known.number).is_none_or(|&at_ms| since_ms <= at_ms);
        let is_earlier = is_earlier && known.lacks_sale() == told.lacks_sale();
        let is_news = joined.reach() != known.reach();
        if is_news || is_named || is_earlier || has_more {
            let is_dated = is_named || is_earlier || (is_news && !told.lacks_sale());
            if is_dated
                && (told.reach() == joined.reach()
                    || (is_named && told.change() == joined.change()))
            {
                self.effects.revise_afresh(known.number);
            } else {
                dating.revisions.clear();
            }
            let is_unsent = |it: &Payment| matches!(it.reach(), Reach::Rejected | Reach::Cancelled);
            let is_news = is_news && !(is_unsent(&known) && is_unsent(&joined));
            self.enter(Some(known), joined, is_dated.then_some(&dating), is_news);
        } else {
            // A history that the restore began with has its line, but not the doubt about its sale.
            let note = joined.outgoing().filter(|it| it.is_note() && !joined.open);
            self.diary.judge_notes(note.into_iter());
        }
    }

    fn open_record(&self, told: &Payment) -> Option<Payment> {
        let hash = told.hash();
        match told.direction {
            Direction::Outgoing(_) => self.outgoing.record(&hash).or(self.outgoing.stranded(&hash)),
            Direction::Incoming(_) => self.incoming.record(&hash),
        }
    }

    /// Tells whether it is a delivery whose hold still stands.
    fn note_lost_phones_end(&mut self, told: &Payment, channels: &[RecalledChannel]) -> bool {
        // A backup that came first may have a later state than the lost phone ever saw complete.
        let open = channels.iter().filter(|it| it.stage != ChannelStage::Over);
        let written = open.flat_map(|it| &it.states).map(|it| &it.state);
        let states = || self.channels.homes().flat_map(Home::states).chain(written.clone());
        let is_held_delivery = told
            .outgoing()
            .is_some_and(|it| told.reach() == Reach::Paid || it.delivery().is_some())
            && states().any(|it| it.lock(&told.hash()).is_some());
        if is_held_delivery || (!told.open && told.incoming().is_some_and(is_owed_back)) {
            self.channels.note_shown_by_lost_phone(told.hash());
        }
        is_held_delivery
    }

    /// For two open records, each of which may have receipts that the other lacks.
    fn follow_both(&mut self, own: &Payment, told: &Payment, joined: Payment) -> Payment {
        if joined.reach() == Reach::Returned && own.reach() < Reach::Returned {
            return joined;
        }
        let (hash, line) = (told.hash(), told.line());
        if self.channels.is_restored_line(own.line()) && !self.channels.is_before(line, own.line())
        {
            match &told.direction {
                Direction::Outgoing(sent) => self.outgoing.rejoin(&hash, line, sent.back_from),
                Direction::Incoming(got) => {
                    // Each state that either of them proves has the money.
                    let proved = own.incoming().filter(|it| it.line == line);
                    let proved = proved.and_then(|it| it.paying_state());
                    let paid_from = proved.into_iter().chain(got.paid_from).min();
                    self.incoming.rejoin(&hash, line, paid_from);
                    let kept = proved.into_iter().chain(got.paid_until).max();
                    kept.inspect(|&state| self.incoming.note_kept(&hash, state));
                }
            }
        }
        let mut both = self.open_record(own).expect("it is open");
        match (&mut both.direction, joined.direction) {
            (Direction::Outgoing(sent), Direction::Outgoing(joined)) => {
                sent.take_terms(&joined);
                sent.stage = joined.stage;
            }
            (Direction::Incoming(got), Direction::Incoming(joined)) if joined.is_received() => {
                (got.stage, both.open) = (joined.stage, !got.settled);
            }
            _ => {}
        }
        both
    }

    /// With `is_news`, its user is told how it stands.
    fn enter(
        &mut self,
        mut known: Option<Payment>,
        mut line: Payment,
        dating: Option<&Dating>,
        is_news: bool,
    ) {
        // A note comes into the history at its sale.
        if let Some(note) = known.take_if(|it| it.is_unspent_note() && !line.lacks_sale())
            && note.open
        {
            self.outgoing.take_note(&note.hash());
        }
        line.number = known.as_ref().map_or_else(|| self.numbers.take(), |it| it.number);
        if let Some(Dating { began_s, revisions }) = dating {
            self.effects.recall_line(line.number, began_s.saturating_mul(1000), revisions);
            if line.open {
                self.diary.reopen_line(line.number, *began_s);
            }
        }
        if is_news {
            self.effects.emit_all(self.events_of(&line));
        } else if known.as_ref().is_none_or(|it| !it.open) {
            self.effects.note_old_news(line.number);
        }
        self.replace(known, line);
    }

    fn replace(&mut self, known: Option<Payment>, Payment { number, open, direction }: Payment) {
        if let Some(ended) = known.clone().filter(|it| !it.open && !self.discard(it)) {
            self.effects.replace_line(ended);
        }
        match direction {
            Direction::Outgoing(mut sent) => {
                if open
                    && sent.is_undecided()
                    && known.is_some_and(|it| it.reach() == Reach::Elsewhere)
                {
                    sent.handling.note_elsewhere();
                    let is_saved = |it: &Event| matches!(it, Event::Saved { hash, .. } if *hash == sent.face.hash);
                    self.effects.retain_events(|it| !is_saved(it));
                }
                self.outgoing.put(number, *sent, open)
            }
            Direction::Incoming(mut got) => {
                let known = known.as_ref().and_then(Payment::incoming);
                got.settled |= !open && known.is_some_and(|it| it.settled);
                // It is open again only for its verdict.
                if let Some(paid) = known.filter(|it| is_paid(it) && it.line == got.line)
                    && got.stage == IncomingStage::Pending
                    && !got.delivered
                {
                    (got.settled, got.guarded) = (true, true);
                    got.known_to_relay |= paid.known_to_relay;
                }
                self.incoming.put(number, got, open);
            }
        }
    }

    /// Tells whether it had finished in this turn.
    fn discard(&mut self, line: &Payment) -> bool {
        match line.direction {
            Direction::Outgoing(_) => self.outgoing.discard(line.number, &line.hash()),
            Direction::Incoming(_) => self.incoming.discard(line.number, &line.hash()),
        }
    }

    /// The event for *elsewhere* is the driver's to give.
    fn events_of(&self, line: &Payment) -> Vec<Event> {
        match &line.direction {
            Direction::Outgoing(sent) => {
                let (id, fee, hash, expiry) = (sent.id, sent.fee, sent.face.hash, sent.face.expiry);
                let cutoff = self.directory.margins.cutoff(expiry);
                let event = match sent.stage {
                    OutgoingStage::Queued | OutgoingStage::Elsewhere => return Vec::new(),
                    OutgoingStage::Saved => Event::Saved { id, hash, expiry, cutoff, fee },
                    OutgoingStage::Delivered { decided } => Event::Delivered { id, decided },
                    OutgoingStage::Refunded { decided } => Event::Refunded { id, decided },
                    OutgoingStage::Rejected(reason) => Event::Rejected { id, reason },
                };
                let declined = sent.is_declined().then_some(Event::Declined { id });
                [event].into_iter().chain(declined).collect()
            }
            Direction::Incoming(got) => {
                let (hash, amount, memo) = (got.face.hash, got.face.amount, got.memo.clone());
                match got.stage {
                    IncomingStage::Pending => vec![Event::Pending { hash, amount, memo }],
                    IncomingStage::Received => vec![Event::Received { hash, amount, memo }],
                    IncomingStage::Lapsed => vec![Event::Lapsed { hash, amount }],
                    IncomingStage::Interrupted => vec![Event::Interrupted { hash, amount }],
                    IncomingStage::Elsewhere => Vec::new(),
                }
            }
        }
    }
}

/// Moves the diary's record to the line that the wallet follows it in, or else ends it.
fn settle_in(told: &mut Payment, home: Option<(Line, StateNumber)>) {
    // A debt stays open, as its channel's end shows whether the lost phone has repaid it.
    let is_over = told.outgoing().is_some() && told.reach() == Reach::Paid;
    let Some((line, state)) = home.filter(|_| told.open && !is_over) else {
        told.give_up();
        return told.move_to(NO_LINE);
    };
    told.move_to(line);
    let Direction::Incoming(got) = &mut told.direction else { return };
    if got.stage == IncomingStage::Pending {
        // The page with that state would have told of a repayment.
        got.paid_until = got.settled.then_some(state);
        // A later one may have been dropped, so the channel's end must prove the money afresh.
        got.guarded = false;
    } else if is_owed_back(got) {
        // A debt names each state that has not handed it back.
        got.paid_until = got.paying_state().map(|named| named.min(state));
    }
}
