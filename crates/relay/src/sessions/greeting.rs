//! The answer to a hello: all that waits for the phone, made from the records.

use tallyfern_channel::Violation;
use tallyfern_wire::phone::{ChannelStatus, Hello, ToPhone};
use tallyfern_wire::{ConnectionId, StateNumber, Tag};

use super::Stage;
use crate::Relay;
use crate::channels::Phase;

/// The first answer to a datagram is short. More letters than these could push the draft out of it.
const LETTERS_BEFORE_WELCOME: usize = 4;

impl Relay {
    /// All but the welcome. The frames are held until then, and later news joins them.
    pub(super) fn begin_greeting(
        &mut self,
        connection: ConnectionId,
        hello: Hello,
    ) -> Result<(), Violation> {
        let signed = self.settings.signed_directory.clone();
        let (serial, session) = (self.settings.directory.serial, self.session(connection));
        if let Some(signed) = signed.filter(|_| hello.directory < serial) {
            session.tell(&ToPhone::Directory(Box::new((*signed).clone())));
        }
        let (tag, their_state) = (session.tag, hello.channel.map_or(0, |(_, state)| state));
        let news = self.channel_news(tag, their_state);
        if hello.restore {
            self.send_backup(connection, hello.backup_start);
        } else {
            self.take_word_on_draft(connection, their_state, hello.has_signed_next);
            hello.lookups.iter().for_each(|&bucket| self.show_bucket(connection, bucket));
            // The phone must store each outcome before it signs the hold away, or calls it saved.
            let (steps, standing): (Vec<_>, Vec<_>) =
                news.into_iter().partition(|it| matches!(it, ToPhone::Step(_) | ToPhone::Saved(_)));
            standing.iter().for_each(|message| self.session(connection).tell(message));
            self.tell_endings(connection, their_state.saturating_add(hello.has_signed_next.into()));
            self.ask_visitor_back(connection);
            steps.iter().for_each(|message| self.session(connection).tell(message));
            self.show_mailbox(connection);
            self.session(connection).agenda.presigned = hello.presigned;
            hello.offers.into_iter().try_for_each(|it| self.on_early_offer(connection, it))?;
        }
        Ok(())
    }

    /// An old copy of the wallet has no say on a draft, and would sign none.
    fn take_word_on_draft(&mut self, connection: ConnectionId, state: StateNumber, more: bool) {
        let (signed, now_ms) = (state.saturating_add(more.into()), self.now_ms);
        let channel = self.sessions[&connection].tag.and_then(|tag| self.open_channel(&tag));
        if channel.is_some_and(|it| signed < it.publishable().state.number) {
            self.session(connection).presence.turn_wary(now_ms);
        }
        self.withdraw_draft(connection, signed);
    }

    /// The phone acts on the whole greeting at the welcome. It can sign a draft without the letters,
    /// which then have another round trip to arrive.
    pub(super) fn welcome(&mut self, connection: ConnectionId) {
        let record = self.sessions[&connection].tag.and_then(|tag| self.channels.get(&tag));
        let status = record.map_or(ChannelStatus::Unknown, |record| match record.phase {
            Phase::Funding(_) => ChannelStatus::Funding,
            Phase::Open => ChannelStatus::Open(record.channel.state().number),
            Phase::Splicing | Phase::Replaced { .. } => ChannelStatus::Splicing,
            Phase::Closing(_) => ChannelStatus::Closing,
        });
        let draft = record.and_then(|record| record.channel.draft_changes());
        let has_claims = draft.is_some_and(|changes| !changes.claims.is_empty());
        let mut rest = self.take_greetings_letters(connection);
        let goes_first = has_claims && rest.len() > LETTERS_BEFORE_WELCOME;
        let (at_ms, session) = (self.now_ms, self.session(connection));
        session.stage = Stage::Welcomed { at_ms };
        if !goes_first {
            rest.drain(..).for_each(|letter| session.tell(&letter));
        }
        session.tell(&ToPhone::Welcome(status));
        if goes_first {
            session.frames.end_frame();
        }
        rest.iter().for_each(|letter| session.tell(letter));
    }

    fn channel_news(&self, tag: Option<Tag>, their_state: StateNumber) -> Vec<ToPhone> {
        let Some((tag, record)) = tag.and_then(|tag| Some((tag, self.channels.get(&tag)?))) else {
            return Vec::new();
        };
        let (channel, state) = (&record.channel, record.channel.state().number);
        let proof = (their_state < state).then(|| channel.their_secret(state - 1)).flatten();
        let mut news: Vec<_> =
            proof.map(|secret| ToPhone::LastRevoked(state - 1, secret)).into_iter().collect();
        let step = |step| ToPhone::Step(Box::new(step));
        match record.phase {
            Phase::Funding(_) | Phase::Splicing => {}
            Phase::Open => news.extend(channel.resume(their_state).into_iter().map(step)),
            Phase::Replaced { .. } => news.push(ToPhone::LastSecret(channel.last_secret())),
            Phase::Closing(_) => news.extend([ToPhone::Saved(state), self.closing_news(&tag)]),
        }
        news
    }

    pub(crate) fn tell_endings(&mut self, connection: ConnectionId, signed: StateNumber) {
        self.tell_outcomes(connection, signed);
        let record = self.sessions[&connection].tag.and_then(|tag| self.channels.get(&tag));
        // Its lock may stand untaken, long after the relay has stopped waiting for that.
        let is_closing = record.is_some_and(|it| matches!(it.phase, Phase::Closing(_)));
        let session = &mut self.sessions[&connection];
        for mail in self.mail.of(session.phone) {
            let may_stand = mail.claim.is_some() || mail.verdict.is_none() || is_closing;
            let revealed = mail.preimage.filter(|_| may_stand);
            revealed.inspect(|&preimage| session.tell(&ToPhone::Revealed(preimage)));
            let (hash, verdict) = (mail.letter.face.hash, mail.untold_verdict());
            verdict.inspect(|&verdict| session.tell(&ToPhone::Verdict(hash, verdict)));
        }
    }
}
