//! Telling a phone of its pass, and keeping count of the limits that it may believe.

use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::peer::Marks;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, ConnectionId, StateNumber};

use crate::borrows::KeepPassesHandler;
use crate::parts::mail::LetterName;
use crate::parts::passes::limit_of_sales;

impl KeepPassesHandler<'_> {
    pub(super) fn tell(&mut self, connection: ConnectionId) {
        let (phone, directory) = (self.sessions[&connection].phone(), &self.settings.directory);
        let Some(record) = self.members.passes().record(&phone, directory) else {
            // Its last relay may have told it of a limit, before passes went off.
            if directory.has_tiers() && directory.pass_rules().is_none() {
                self.sessions[&connection].tell(&ToPhone::SalesLimit(Amount::MAX));
            }
            return;
        };
        let (limit, mut leeway) =
            (limit_of_sales(record.entry.pass, directory), record.leeway().clone());
        leeway.on_told(limit, || self.limits().balance(phone, record));
        self.members.passes_mut().set_leeway(&phone, leeway);
        let newest = self
            .channels
            .current(&phone)
            .and_then(|tag| Some((tag, self.channels.get(&tag)?.channel.newest_state().number)));
        if self.members.passes_mut().on_told(&phone, limit, newest) {
            self.sessions[&connection].tell_of_lower_limit(self.settings);
        }
        if let Some(allowance) = self.limits().allowance(phone) {
            self.sessions[&connection].tell(&ToPhone::Pass(allowance));
        }
        self.sessions[&connection].tell(&ToPhone::SalesLimit(limit));
    }

    /// For a phone that has been greeted. A sale that was put aside may pass now.
    pub(super) fn tell_news(&mut self, connection: ConnectionId) {
        self.tell(connection);
        let session = self.sessions.touch(connection).expect("it was just told");
        session.await_answer_to_limit();
        for note in self.mail.of(session.phone()).filter(|it| it.unjudged.is_some()) {
            if note.is_idle() && !session.shown().knows(note.letter.face) {
                session.shown_mut().queue(note.rank());
            }
        }
    }

    /// The phone has answered its greeting, or news of its limit.
    pub fn on_answer(&mut self, connection: ConnectionId) {
        if self.sessions[&connection].on_limit_answered() {
            self.count_as_heard(connection);
        }
    }

    /// Nobody collects without this, so an app that withholds its answers gains no more than by sleeping.
    pub fn on_step(&mut self, connection: ConnectionId, state: StateNumber) {
        let session = &self.sessions[&connection];
        let follows = |tag| self.members.passes().follows_news(&session.phone(), (tag, state));
        if session.has_unheard_limit() && session.tag().is_some_and(follows) {
            self.count_as_heard(connection);
        }
    }

    /// A copy of the wallet that lacks its channel is not the one that accepts its sales.
    fn count_as_heard(&mut self, connection: ConnectionId) {
        let session = &mut self.sessions[&connection];
        if session.has_unheard_limit()
            && session.tag().is_some()
            && self.chain.is_fresh(self.context.now_ms)
        {
            // The relay that has backed a note may have seen later blocks than this one.
            let height =
                self.chain.height() + self.chain.distance_blocks(self.settings) + SETTLE_BLOCKS;
            self.members.passes_mut().on_heard(&session.phone(), height);
            session.on_limit_heard();
        }
    }

    /// For one that has just been posted. Its payee's wallet knew nothing of it when it accepted a sale.
    pub fn on_letter(&mut self, name: impl LetterName, marks: Marks) {
        let directory = &self.settings.directory;
        let Some(mail) = self.mail.get(name).filter(|it| it.unjudged.is_none()) else { return };
        let payee = mail.payee;
        let Some(record) = self.members.passes().record(&payee, directory) else { return };
        let mut leeway = record.leeway().clone();
        leeway.on_payment(match directory.tier_of(record.entry.pass) {
            Some(_) if marks.was_taken => self.limits().balance(payee, record),
            Some(tier) => tier.balance,
            None => Amount::MAX,
        });
        self.members.passes_mut().set_leeway(&payee, leeway);
    }
}
