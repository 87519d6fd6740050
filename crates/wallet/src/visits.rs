//! Going back to earlier relays, which keep the last word on the payments made there (R3).

use std::collections::BTreeSet;

use tallyfern_wire::RelayId;

use crate::account::{Home, spend_try};
use crate::{IncomingStage, Outgoing, OutgoingStage, Wallet};

/// The pause between visits in one coverage doubles within these bounds.
const PAUSE_MS: (u64, u64) = (2000, 64_000);
/// A relay that only waits to hear that its news was shown is given up after this many failures.
const OWED_TRIES: u8 = 32;

#[derive(Default)]
pub(crate) struct Revisit {
    at_ms: Option<u64>,
    pause_ms: u64,
}

impl Wallet {
    /// The earlier relays that have word of a payment, wait for a refund token, or must close a channel.
    /// After a leave in mid-move, payments still go to the last one.
    fn awaited_relays(&self) -> BTreeSet<RelayId> {
        let is_untold = |sent: &Outgoing| {
            sent.outcome.is_none() || !sent.is_undecided() || self.wants_waiver(sent)
        };
        let awaits = |home: &&Home| {
            home.is_stuck()
                || self.is_still_paid_at(home.ticket.relay)
                || self.lacks_locked_letters(home.line)
                || self.outgoing.iter().any(|sent| sent.line == home.line && is_untold(sent))
                || (self.incoming.iter())
                    .any(|got| got.line == home.line && got.stage == IncomingStage::Pending)
        };
        let earlier = self.account.ended.iter().filter(|it| it.ticket.relay != self.account.relay);
        earlier.filter(awaits).map(|home| home.ticket.relay).collect()
    }

    fn is_still_paid_at(&self, relay: RelayId) -> bool {
        self.account.past_relays.first() == Some(&relay)
            && !self.setup.directory.status(relay).has_ended()
            && self.has_left_in_mid_move()
    }

    pub(crate) fn plan_visits(&mut self) {
        self.covered().visits = self.awaited_relays();
        self.covered().put_off_visits.clear();
    }

    /// An earlier relay that is switched off can use up every short wake, and so can the current one.
    /// So after a wake that has not reached the current one, either may come first.
    pub(crate) fn put_visits_off_at_times(&mut self) {
        if self.is_visiting() && self.draw().0[0].is_multiple_of(2) {
            let coverage = self.covered();
            coverage.put_off_visits = std::mem::take(&mut coverage.visits);
        }
    }

    /// The current relay is silent, so the phone will never be idle there.
    pub(crate) fn make_put_off_visits(&mut self) {
        if !self.covered().put_off_visits.is_empty() {
            self.plan_visits();
            self.redial();
        }
    }

    /// Whether this coverage has yet to give `relay` its chance.
    pub(crate) fn has_yet_to_visit(&self, relay: RelayId) -> bool {
        let coverage = self.coverage.as_ref();
        coverage.is_none_or(|it| it.visits.contains(&relay) || it.put_off_visits.contains(&relay))
    }

    /// A payment of an ended channel may finish with its relay out of earshot. That relay keeps the
    /// payment, and the channel, until it hears.
    pub(crate) fn owe_visits(&mut self) {
        let sent = self.outgoing.finished().map(|sent| sent.line);
        let lines = sent.chain(self.incoming.finished().map(|got| got.line));
        let ended = lines.filter_map(|it| self.account.line(it)).filter(|it| !it.is_usable());
        for relay in ended.map(|home| home.ticket.relay).collect::<BTreeSet<_>>() {
            self.owe_visit(relay);
        }
    }

    /// Also when a channel ends, as its relay may have news of payments that the phone never signed.
    pub(crate) fn owe_visit(&mut self, relay: RelayId) {
        self.account.edit().owed_visits.insert(relay, OWED_TRIES);
        self.session_mut().into_iter().for_each(|session| session.expect_news());
        self.revisit_soon();
    }

    pub(crate) fn revisit_soon(&mut self) {
        self.covered().revisit = Revisit::default();
    }

    /// News can come while the phone is awake. It goes for that only when it has nothing else to do.
    pub(crate) fn revisit(&mut self) {
        let mut relays = self.awaited_relays();
        relays.extend(self.account.owed_visits.keys().filter(|&&it| it != self.account.relay));
        if relays.is_empty() || self.is_visiting() || self.session().is_none() {
            return;
        }
        let (now_ms, revisit) = (self.now_ms, &mut self.covered().revisit);
        let pause_ms = (2 * revisit.pause_ms).clamp(PAUSE_MS.0, PAUSE_MS.1);
        let at_ms = *revisit.at_ms.get_or_insert(now_ms + pause_ms);
        // A phone may never stay awake for as long as a pause.
        let at_ms = if self.owes_first_visit() && !self.is_offering() { now_ms } else { at_ms };
        let is_idle =
            self.session().is_some_and(|it| it.is_idle() && it.offers.standing().is_empty())
                && self.account.next.is_none()
                && !self.has_channel_work();
        if self.is_due(at_ms) && is_idle {
            let coverage = self.covered();
            (coverage.visits, coverage.revisit) = (relays, Revisit { at_ms: None, pause_ms });
            coverage.put_off_visits.clear();
            self.redial();
        }
    }

    /// A payment that the relay may take now has until the pause is over.
    fn is_offering(&self) -> bool {
        let mut queued = self.outgoing.iter().filter(|sent| sent.stage == OutgoingStage::Queued);
        self.trading_session().is_some() && queued.next().is_some()
    }

    /// Whether an earlier relay waits for the phone's word, and has not been tried since.
    pub(crate) fn owes_first_visit(&self) -> bool {
        let mut put_off = self.coverage.iter().flat_map(|it| &it.put_off_visits);
        let is_put_off = put_off.any(|relay| self.awaited_relays().contains(relay));
        (is_put_off || self.account.owed_visits.keys().any(|&relay| relay != self.account.relay))
            && !self.has_revisited()
    }

    pub(crate) fn has_revisited(&self) -> bool {
        self.coverage.as_ref().is_some_and(|coverage| coverage.revisit.pause_ms > 0)
    }

    /// Whether the visit is for the sake of a relay that has ended, and has probably been switched off.
    pub(crate) fn is_last_courtesy(&self) -> bool {
        let relay = self.dialled_relay();
        self.setup.directory.status(relay).has_ended() && !self.awaited_relays().contains(&relay)
    }

    pub(crate) fn is_visiting(&self) -> bool {
        self.dialled_relay() != self.account.relay
    }

    pub(crate) fn dialled_relay(&self) -> RelayId {
        let visit = self.coverage.as_ref().and_then(|coverage| coverage.visits.first().copied());
        visit.unwrap_or(self.account.relay)
    }

    /// The relay has answered all that the phone had to say to its greeting.
    pub(crate) fn complete_visit(&mut self) {
        let relay = self.dialled_relay();
        if !self.talk().expects_news() && self.account.owed_visits.contains_key(&relay) {
            self.account.edit().owed_visits.remove(&relay);
        }
        self.end_visit();
    }

    pub(crate) fn end_visit(&mut self) {
        let relay = self.dialled_relay();
        if self.account.owed_visits.contains_key(&relay) {
            spend_try(&mut self.account.edit().owed_visits, relay);
        }
        self.covered().visits.pop_first();
        self.redial();
    }
}
