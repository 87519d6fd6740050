//! How a claimed payment ends for its payee: received, lapsed or elsewhere.

use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::phone::{ToRelay, Verdict};
use tallyfern_wire::{Height, PaymentHash, Preimage};

use crate::borrows::EndClaimHandler;
use crate::io::Event;
use crate::parts::payee::Progress;
use crate::parts::payee::unopened::is_mortal;
use crate::records::debts::{Debt, awaits_burial, is_carried};
use crate::records::home::Home;
use crate::records::incoming::{Incoming, IncomingStage, awaits_only_verdict, is_owed_back};
use crate::records::receipts::Kind;

/// R5: with no refund token for 30 days, the payee keeps the money.
const TOKEN_WAIT_BLOCKS: Height = MAX_EXPIRY_BLOCKS;

impl EndClaimHandler<'_> {
    pub fn time_verdicts(&mut self) {
        let is_claiming =
            self.incoming.has_unfinished_claims(|line| self.channels.is_restored_line(line));
        let due_ms = self.waits.time_verdicts(is_claiming, self.context.now_ms());
        if due_ms < u64::MAX && self.incoming.len() > 0 {
            self.effects.is_due(self.context, due_ms);
        }
    }

    /// See [`Debt::by_diary`] for `has_all_pages`.
    pub fn on_verdict(&mut self, hash: PaymentHash, verdict: Verdict, has_all_pages: Option<bool>) {
        match (verdict, self.incoming.get(&hash)) {
            // A backup that is still to come may have the payment.
            (_, None)
                if self.recovery.unasked.contains_key(&self.conversation().dialled_relay()) =>
            {
                return;
            }
            (_, None) => {}
            (_, Some(got)) if !self.conversation().is_here(got.line) => {}
            // The relay keeps it for a restored wallet until the payment is shown.
            (Verdict::Delivered, Some(got)) if got.stage == IncomingStage::Pending => {
                return self.incoming.note(&hash, Progress::Delivered);
            }
            // Towers may have its docket already.
            (_, Some(got)) if got.awaits_docket() => return,
            (Verdict::Refunded(token), Some(got)) if got.stage != IncomingStage::Received => {
                // No relay can check a token, so an honest one passes on a payer's forgery too.
                if got.refund_hash.is_some_and(|hash| hash != token.hash()) {
                    return self.effects.emit(Event::Trouble("a refund token is forged".into()));
                }
                let home = self.channels.line(got.line);
                let debt = self.channels.debt(got, self.recovery.restored_at());
                let debt =
                    if got.stage == IncomingStage::Pending && home.is_some_and(Home::is_restored) {
                        debt.of_restored_claim(has_all_pages)
                    } else {
                        debt.by_diary(has_all_pages)
                    };
                // R19: a lock that stands opens only with all its preimages. The chain ends it.
                let is_unpaid = !got.settled && home.is_none_or(Home::is_closed);
                if got.refund_hash.is_none() || debt == Debt::Unprovable {
                    self.leave_unproved(&hash);
                } else if debt == Debt::OwedAtClose
                    || (debt == Debt::Undecided && home.is_some_and(Home::is_restored))
                    || (home.is_some_and(|home| awaits_burial(got, home))
                        && !self.incoming.is_claimed_late(got))
                {
                    // It waits until the wallet has read the close and the diary.
                    return self.link.talk().inquiries.put_off_verdict(hash, verdict);
                } else {
                    let is_open = self.channels.is_open(got.line);
                    self.incoming.show_lapsed(&hash, self.effects);
                    if is_open {
                        return self.offer_repayment(hash);
                    } else if is_unpaid {
                        self.incoming.finish(&hash);
                    }
                }
            }
            _ => {}
        }
        self.acknowledge_end().acknowledge(&ToRelay::VerdictStored(hash));
    }

    /// R18: whatever the claim has paid is kept, and nothing is said of the payer.
    pub fn leave_unproved(&mut self, hash: &PaymentHash) {
        // Then the relay must have had the preimage, whatever it says or has lost since.
        if self.incoming.get(hash).is_some_and(|got| self.channels.is_paid_by_relay(got)) {
            self.incoming.note(hash, Progress::KnownToRelay);
        }
        self.incoming
            .leave_unproved(hash, |line| self.channels.line(line).is_none_or(Home::is_closed));
    }

    /// The relay says that it never had the preimage.
    pub fn on_claim_denied(&mut self, hash: &PaymentHash, has_all_pages: Option<bool>) {
        let Some(got) = self.incoming.get(hash).filter(|it| !it.awaits_docket()) else { return };
        // It says the same once a lost phone has taken the verdict, but a page tells of that first.
        let is_forfeited = self.channels.is_forfeited(got.line)
            || (has_all_pages == Some(true) && self.channels.was_forfeited_by_lost_phone(got));
        if is_forfeited && !got.known_to_relay {
            self.incoming.undo_claim(hash);
        }
        self.leave_unproved(hash);
    }

    pub fn on_revealed(&mut self, preimage: &Preimage) {
        self.link.talk().expect_news();
        self.incoming.note(&preimage.hash(), Progress::KnownToRelay);
    }

    pub fn on_claim_guarded(&mut self, hash: &PaymentHash) {
        self.incoming.note(hash, Progress::Guarded);
    }

    /// R5: the relay's word alone shows nothing, as it could still time the claim out.
    pub fn on_docketed(&mut self, number: u64, hash: &PaymentHash) {
        let pending = |it: &(_, &Incoming)| it.0 == number && it.1.stage == IncomingStage::Pending;
        if let Some(is_guarded) =
            self.incoming.numbered(hash).filter(pending).map(|it| it.1.guarded)
        {
            self.incoming.note(hash, Progress::Delivered);
            if is_guarded {
                self.show_received(hash);
            }
        }
    }

    pub fn show_received(&mut self, hash: &PaymentHash) {
        let pending = self.incoming.get(hash).filter(|got| got.stage == IncomingStage::Pending);
        if let Some(&Incoming { delivered: is_told, line, face, .. }) = pending {
            // Its letter may have come again while it was pending.
            self.acknowledge_end().decline_repeat(*hash);
            if is_told && self.conversation().is_here(line) {
                // It stands for the page until towers have that, whatever the phone signs meanwhile.
                // So does its docket, and a slow link needs the time for the next claim.
                let is_needed = self.link.slow_round_trip_ms().is_none();
                if let Some(home) =
                    self.channels.usable_home().filter(|it| it.line == line && is_needed)
                {
                    let (kind, seed) = (Kind::Received(face.amount), &self.settings.seed);
                    self.link.say(&ToRelay::Receipt(
                        *hash,
                        kind.receipt(seed, home.ticket.tag, *hash, 0),
                    ));
                }
                self.acknowledge_end().acknowledge(&ToRelay::VerdictStored(*hash));
            }
        }
        self.effects.emit_all(self.incoming.receive(hash));
    }

    /// R27: the relay signs such an update only with the preimage. A restore needs a page to know that.
    pub fn on_settled_by_update(&mut self, hash: &PaymentHash) {
        self.incoming.note(hash, Progress::KnownToRelay);
        self.on_claim_settled(hash);
    }

    pub fn on_claim_settled(&mut self, hash: &PaymentHash) {
        if self.incoming.settle(hash) {
            self.offer_repayment(*hash);
        }
    }

    /// In the channel that paid it, the relay knows the amount, and checks that it was refunded.
    /// It may hold a docket, so towers must first have the page that says that the payment has lapsed.
    fn offer_repayment(&mut self, hash: PaymentHash) {
        if self
            .incoming
            .get(&hash)
            .is_some_and(|got| got.settled && self.channels.is_open(got.line))
            && !is_carried(&hash, &self.channels.ended)
        {
            self.acknowledge_end().acknowledge(&ToRelay::Repay(hash));
        }
    }

    /// Time proves nothing: the payer may have been refunded, and be asleep.
    pub fn keep_unclaimed_money(&mut self, height: Height) {
        // Its close may yet show a claim that is buried.
        let is_paying_out = |home: &Home| {
            home.phase.is_closing() && home.report().is_some_and(|it| it.ending.is_some())
        };
        let unclaimed = |got: &Incoming| {
            let is_overdue = height >= got.face.expiry.saturating_add(TOKEN_WAIT_BLOCKS);
            // Only releases before 0.5.0 have claimed such a letter.
            let never_expires = !is_mortal(got.face, height);
            let debt = || self.channels.debt(got, self.recovery.restored_at());
            let is_unread =
                is_owed_back(got) && matches!(debt(), Debt::OwedAtClose | Debt::Unprovable);
            (awaits_only_verdict(got) || is_unread)
                && (is_overdue || never_expires)
                && !self.channels.line(got.line).is_some_and(is_paying_out)
        };
        for hash in self.incoming.select(unclaimed) {
            // A restored wallet would keep it too by now, so it needs no docket.
            match self.incoming.get(&hash).is_some_and(Incoming::awaits_docket) {
                true => self.show_received(&hash),
                false => self.leave_unproved(&hash),
            }
        }
    }
}
