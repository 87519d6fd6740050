//! Going back to earlier relays, which keep the last word on the payments made there (R3).

use std::collections::BTreeSet;

use tallyfern_wire::RelayId;

use crate::borrows::VisitOldRelaysHandler;
use crate::io::Event;
use crate::records::home::Home;
use crate::records::incoming::is_owed_back;
use crate::records::outgoing::OutgoingStage;

impl VisitOldRelaysHandler<'_> {
    pub fn plan_visits(&mut self) {
        let relays = self.standing().awaited_relays();
        self.visits.plan(relays);
    }

    /// An earlier relay that is switched off can use up every short wake, and so can the current one.
    /// So after a wake that has not reached the current one, either may come first.
    pub fn put_visits_off_at_times(&mut self) {
        if self.conversation().is_visiting() && self.effects.draw().0[0].is_multiple_of(2) {
            self.visits.put_all_off();
        }
    }

    /// A call for a backup takes the place of a visit, and its answer makes another owed. So a relay
    /// that does not answer keeps the phone from no other.
    pub fn skip_called_relays(&mut self) {
        let is_free = self.link.relay_link().is_none() && self.recovery.restore.is_none();
        while is_free
            && self.visits.current().is_some_and(|relay| self.backup_fetch.is_calling(relay))
        {
            self.visits.end_current();
        }
    }

    /// The current relay is silent, so the phone will never be idle there.
    pub fn make_put_off_visits(&mut self) {
        if !self.visits.put_off().is_empty() {
            self.plan_visits();
            self.flush_link().redial();
        }
    }

    /// A payment of an ended channel may finish with its relay out of earshot. That relay keeps the
    /// payment, and the channel, until it hears.
    pub fn owe_visits(&mut self) {
        let sent = self.outgoing.finished().map(|sent| sent.line);
        let lines = sent.chain(self.incoming.finished().map(|got| got.line));
        let ended = lines.filter_map(|it| self.channels.line(it)).filter(|it| !it.is_usable());
        // A debt may have been handed back in a later channel than the one that paid it.
        let debts = Vec::from_iter(self.incoming.finished().filter(|got| is_owed_back(got)));
        let may_have_paid = |home: &&Home| {
            debts.iter().any(|got| home.is_restored() || home.shown.contains(&got.face.hash))
        };
        let ended = ended.chain(self.channels.ended.iter().filter(may_have_paid));
        for relay in ended.map(|home| home.ticket.relay).collect::<BTreeSet<_>>() {
            self.owe_visit(relay);
        }
    }

    /// Also when a channel ends, as its relay may have news of payments that the phone never signed.
    pub fn owe_visit(&mut self, relay: RelayId) {
        self.relays.owe_visit(relay);
        self.link.session_mut().into_iter().for_each(|session| session.expect_news());
        self.visits.revisit_soon();
    }

    /// News can come while the phone is awake. It goes for that only when it has nothing else to do.
    pub fn revisit(&mut self) {
        let mut relays = self.standing().awaited_relays();
        relays.extend(self.relays.owed_visits.keys().filter(|&&it| it != self.relays.relay));
        if relays.is_empty() || self.conversation().is_visiting() || self.link.session().is_none() {
            return;
        }
        let (now_ms, at_ms) =
            (self.context.now_ms(), self.visits.time_revisit(self.context.now_ms()));
        // A phone may never stay awake for as long as a pause.
        let at_ms =
            if self.standing().owes_first_visit() && !self.is_offering() { now_ms } else { at_ms };
        let is_idle =
            self.link.session().is_some_and(|it| it.is_idle() && it.offers.standing().is_empty())
                && self.channels.next.is_none()
                && !self.diary_calls.courier.is_busy()
                && !self.channels.has_channel_work();
        if self.effects.is_due(self.context, at_ms) && is_idle {
            self.visits.revisit(relays);
            self.flush_link().redial();
        }
    }

    /// A payment that the relay may take now has until the pause is over.
    fn is_offering(&self) -> bool {
        let mut queued = self.outgoing.iter().filter(|sent| sent.stage == OutgoingStage::Queued);
        self.conversation().trading_session().is_some() && queued.next().is_some()
    }

    /// The relay has answered all that the phone had to say to its greeting.
    pub fn complete_visit(&mut self) {
        let relay = self.conversation().dialled_relay();
        // A visit is too short to wait for a page, so another follows.
        if !self.diary_calls.last_words.is_empty() {
            self.relays.owe_visit(relay);
        } else if self.visits.has_letters_here() {
            // The visit stays owed, so later wakes ask again, until its tries are spent.
            self.tell_of_letters_behind(relay);
        } else if !self.link.talk().expects_news() && self.relays.owed_visits.contains_key(&relay) {
            self.relays.on_visited(relay);
        }
        if self.standing().awaited_relays().contains(&relay) {
            self.visits.expect_more_news();
        }
        self.end_visit();
    }

    /// No sync waits for them, or any payer could make each one fail until its payment's cutoff.
    fn tell_of_letters_behind(&mut self, relay: RelayId) {
        if self.channels.home.is_some() && self.visits.name_once(relay) {
            self.effects.emit(Event::Delayed(format!(
                "payments for this wallet are waiting at {relay}, which it has left. They come once \
                 their payers' relays have heard of the move, or go back at their cutoff"
            )));
        }
    }

    pub fn end_visit(&mut self) {
        let relay = self.conversation().dialled_relay();
        if self.relays.owed_visits.contains_key(&relay) {
            self.relays.spend_try(relay);
        }
        self.visits.end_current();
        self.flush_link().redial();
    }
}
