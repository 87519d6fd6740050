//! What a restore still waits for, and what the diary has yet to store.

use tallyfern_wire::backup::Generation;

use crate::borrows::BackupsQuery;
use crate::records::coins::Wish;
use crate::records::home::Home;
use crate::records::incoming::Incoming;

impl BackupsQuery<'_> {
    pub fn is_fetching_backups(&self) -> bool {
        let has_failed = |relay| self.backup_fetch.has_failed(relay);
        self.recovery.unasked_relays().any(|relay| !has_failed(relay))
    }

    pub fn awaits_backups(&self) -> bool {
        self.recovery.unasked_relays().any(|it| !self.directory.status(it).has_ended())
    }

    /// A restore writes nothing until it has a volume of its own.
    pub fn keeps_diary(&self) -> bool {
        self.ownership.read_only().is_none() && !self.recovery.awaits_generation()
    }

    pub fn has_pages_to_store(&self) -> bool {
        let writer = &self.diary.writer;
        self.keeps_diary()
            && writer.ticket().is_some()
            && !writer.is_written()
            && !self.diary_calls.courier.is_stuck()
    }

    /// Whether the towers have room only for the ends of the open payments, and for the way out.
    pub fn is_diary_full(&self) -> bool {
        self.keeps_diary() && self.diary.writer.free_places() == 0
    }

    /// Whether some payment is received but for its docket.
    pub fn awaits_dockets(&self) -> bool {
        self.keeps_diary() && self.incoming.iter().any(Incoming::awaits_docket)
    }

    /// A docket that is on its way, or that only the relay has failed to file, says nothing of towers.
    pub fn do_towers_hold_dockets_up(&self) -> bool {
        self.awaits_dockets() && self.diary_calls.filing.courier.has_failed_again()
    }

    /// Whether a restore would lack old lines, which only this file has.
    pub fn owes_history(&self) -> bool {
        let writer = &self.diary.writer;
        self.keeps_diary() && writer.ticket().is_some() && writer.has_untold_history()
    }

    /// Whether no towers take a waiting withdrawal's page just now.
    pub fn is_withdrawal_stuck(&self) -> bool {
        self.withdrawal_awaits_page() && self.diary_calls.courier.is_stuck()
    }

    /// Whether a withdrawal is unsigned for want of its page.
    pub fn withdrawal_awaits_page(&self) -> bool {
        let is_unsigned = match self.funds.wish {
            Some(Wish::PayOut(it)) => it.is_unsigned_withdrawal(),
            Some(Wish::Withdraw { .. }) => self.channels.next.is_none() && self.is_diary_full(),
            _ => false,
        };
        is_unsigned && !self.diary.writer.is_written() && self.diary.writer.ticket().is_some()
    }

    /// On a slow link, payments that wait for their turn come before any page but a new channel's.
    /// Outcomes come in portions from the greeting on, before the link's width is known.
    pub fn is_link_needed(&self) -> bool {
        if self.is_reopening_after_restore() {
            return true;
        }
        let session =
            self.conversation().trading_session().filter(|it| !it.application.is_committed());
        session.is_some_and(|session| {
            let has_work = || {
                !session.inbox.is_empty()
                    || session.inbox.has_more()
                    || self.incoming.iter().any(|got| !got.guarded && !got.settled)
                    || self.is_sending_dockets()
                    // One that has lapsed waits for a page, and so may one that has no place.
                    || self.outgoing.iter().any(|sent| {
                        sent.is_queued()
                            && !sent.has_lapsed()
                            && !session.offers.delays().hold_back(sent)
                    })
            };
            session.offers.has_more_outcomes()
                || (self.link.slow_round_trip_ms().is_some() && has_work() && !self.is_diary_full())
        })
    }

    /// A payee waits for those, and each that goes directly takes the link once for every tower.
    fn is_sending_dockets(&self) -> bool {
        let courier = &self.diary_calls.filing.courier;
        courier.is_busy()
            && courier.has_failed()
            && self.incoming.iter().any(|it| it.awaits_docket())
    }

    /// Its pages only repeat the last volume, and would go to each tower apart, beside its backup.
    /// But a withdrawal or a delivery waits for its page, and a relay that has refused a channel may never give one.
    pub fn is_reopening_after_restore(&self) -> bool {
        self.channels.home.is_none()
            && (self.recovery.restore.is_some() || self.funds.stays)
            && self.channels.ended.iter().any(Home::is_restored)
            && self.diary.writer.has_stored_volume()
            && !matches!(self.funds.wish, Some(Wish::PayOut(_)))
            && !self.outgoing.iter().any(|it| it.is_undecided() && it.delivery().is_some())
            && self.link.session().is_none_or(|session| {
                !session.application.is_committed() && !session.application.has_met_refusal()
            })
    }

    /// Every hello carries it.
    pub fn generation(&self) -> Option<Generation> {
        let number = self.recovery.generation;
        (number > 0).then(|| Generation::new(&self.settings.seed, number))
    }
}
