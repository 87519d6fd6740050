//! The answer to a hello: all that waits for the phone, made from the records.

mod offers;

use tallyfern_channel::Violation;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::directory::{DirectoryDifference, DirectoryDigests};
use tallyfern_wire::phone::{Hello, ToPhone};
use tallyfern_wire::{ConnectionId, StateNumber};

use crate::borrows::GreetPhoneHandler;

impl GreetPhoneHandler<'_> {
    /// All but the welcome. The frames are held until then, and later news joins them.
    pub fn begin_greeting(
        &mut self,
        connection: ConnectionId,
        hello: Hello,
    ) -> Result<(), Violation> {
        let session = &mut self.sessions[&connection];
        if self.settings.signed_directory.is_some() && session.lacks_directory(self.settings) {
            // A large network's directory takes a narrow link over 20 s, so payments go first,
            // if they can do without it.
            let is_open = session.tag().is_some_and(|tag| self.channels.open(&tag).is_some());
            let has_towers =
                hello.question.is_some_and(|it| self.settings.directory.is_serving(it.group));
            match is_open && has_towers && !hello.restore {
                true => session.tell(&ToPhone::LaterDirectory),
                false => session.tell_directory(self.settings),
            }
        }
        if let Some(date) = self.context.date {
            session.tell(&ToPhone::Date(date));
        }
        let features = hello.features.shared_with(self.settings.features_in_use());
        if !features.is_empty() {
            session.tell(&ToPhone::Features(features));
        }
        if self.settings.own_status() != RelayStatus::Serving {
            let waiting = self.mail.of(session.phone()).filter(|it| it.is_waiting());
            let all = waiting.map(|it| Credit::payment(it.letter.face.amount)).reduce(Credit::with);
            all.inspect(|&it| session.tell(&ToPhone::Following(it)));
        }
        let (tag, their_state) = (session.tag(), hello.channel.map_or(0, |(_, state)| state));
        let news = self.channels.news(tag, their_state);
        for &bucket in &hello.lookups {
            self.sessions[&connection].show_bucket(bucket, self.forwardings);
        }
        if hello.restore {
            self.send_backup().send_backup(connection, hello.backup_start);
        } else {
            self.take_word_on_draft(connection, their_state, hello.signed_ahead);
            // The phone must store each outcome before it signs the hold away, or calls it saved.
            let (steps, standing): (Vec<_>, Vec<_>) =
                news.into_iter().partition(|it| matches!(it, ToPhone::Step(_) | ToPhone::Saved(_)));
            standing.iter().for_each(|message| self.sessions[&connection].tell(message));
            self.sessions[&connection].tell_endings(
                their_state.saturating_add(hello.signed_ahead.into()),
                &self.channels,
                &self.mail,
                &self.payments,
            );
            self.answer_payer().ask_visitor_back(connection);
            steps.iter().for_each(|message| self.sessions[&connection].tell(message));
            self.claim_letters().show_mailbox(connection);
            self.sessions[&connection].agenda_mut().set_presigned(hello.presigned);
            if let Some(hash) = hello.hash_ahead {
                let state = their_state.saturating_add(2);
                self.sessions[&connection].agenda_mut().on_hash_ahead(state, hash);
            }
            if hello.lacks_offers {
                self.sessions[&connection].tell(&ToPhone::OffersMissed);
            }
            hello.offers.into_iter().try_for_each(|it| self.on_early_offer(connection, it))?;
        }
        Ok(())
    }

    pub fn on_directory_asked(
        &mut self,
        connection: ConnectionId,
        known: &DirectoryDigests,
    ) -> Result<(), Violation> {
        let session = &mut self.sessions[&connection];
        session.count_unpaid_effort()?;
        if let Some(signed) = self.settings.signed_directory.as_deref() {
            let difference = DirectoryDifference::new(signed.clone(), known);
            session.tell(&ToPhone::DirectoryDifference(difference.into()));
            session.note_directory_sent(self.settings);
        }
        Ok(())
    }

    /// An old copy of the wallet has no say on a draft, and would sign none.
    fn take_word_on_draft(&mut self, connection: ConnectionId, state: StateNumber, more: u8) {
        let (signed, now_ms) = (state.saturating_add(more.into()), self.context.now_ms);
        let channel = self.sessions[&connection].tag().and_then(|tag| self.channels.open(&tag));
        if channel.is_some_and(|it| signed < it.publishable().state.number) {
            self.sessions[&connection].presence_mut().turn_wary(now_ms);
        }
        self.update_channel().withdraw_draft(connection, signed);
    }

    /// The towers have answered, or are waited for no longer. Adds a draft or an invitation.
    pub fn finish_greeting(&mut self, connection: ConnectionId) {
        self.sessions[&connection].put_early_offers_off();
        let has_backlog = self.sessions[&connection].drafts_behind_backlog(&self.channels);
        if !has_backlog {
            self.update_channel().propose_to_phone(connection);
        }
        self.claim_letters().end_drafted_sales(connection);
        self.sessions[&connection].note_lack_of_room(
            &self.channels,
            &self.mail,
            &self.peers,
            self.recent,
        );
        self.invite_splice().invite_in_greeting(connection);
        self.update_channel().draft_blank(connection);
        self.sessions[&connection].welcome(&self.channels, &self.mail, self.context.now_ms);
        self.sessions[&connection].follow_greeting_in_brief(&self.payments);
        if has_backlog {
            self.update_channel().propose_to_phone(connection);
            self.update_channel().draft_blank(connection);
        }
    }
}
