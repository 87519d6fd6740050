//! Signing or refusing a draft: an update that the relay signs last (R27).

use tallyfern_channel::{Violation, require};
use tallyfern_wire::RevocationHash;
use tallyfern_wire::channel::{ClaimEnd, Step};
use tallyfern_wire::phone::ToRelay;

use crate::borrows::UpdateChannelHandler;
use crate::parts::link::drafts::Draft;
use crate::records::home::{Claims, Home, MAX_OWED_RECORDS};

enum Answer {
    Sign,
    /// It follows an update that lacks the relay's revocation, which will bring this hash.
    SignAhead(RevocationHash),
    Refuse,
    /// The phone's cancellation withdraws it.
    Ignore,
    AfterReveal,
    AfterHeight,
}

impl UpdateChannelHandler<'_> {
    pub fn on_draft(&mut self, step: Step) -> Result<(), Violation> {
        // R10: to refuse it would be to say that the phone has signed nothing with its number.
        let is_new = self.channels.channel().is_none_or(|it| it.newest_state().number < step.state);
        require(is_new && step.changes.is_some(), "a draft of a state that was signed")?;
        let (came_ms, is_in_greeting) = (self.context.now_ms(), !self.link.talk().is_welcomed());
        self.link.talk().drafts.keep(Draft { step, came_ms, is_in_greeting });
        Ok(())
    }

    pub fn answer_draft(&mut self) {
        let session = self.link.session_mut().filter(|session| session.is_welcomed());
        let Some(draft) = session.and_then(|session| session.drafts.take()) else { return };
        // The relay takes a letter that is not released ahead of the signature for a miss.
        if self.channels.channel().is_some_and(|it| it.is_blank_draft(&draft.step)) {
            self.claim_letters().release_letters();
        }
        let until_ms = draft.came_ms + self.speed().patience_ms(2);
        let answer = if self.holds_offers_up(&draft.step) {
            Answer::Refuse
        } else {
            self.judge_draft(&draft)
        };
        match answer {
            Answer::Ignore => {}
            Answer::AfterReveal => self.link.talk().drafts.keep(draft),
            Answer::AfterHeight if !self.effects.is_due(self.context, until_ms) => {
                self.link.talk().drafts.keep(draft)
            }
            Answer::AfterHeight | Answer::Refuse => {
                // The relay keeps the locks of what is released, and gives the others back.
                self.claim_letters().release_letters();
                self.link.say(&ToRelay::Refuse(draft.step.state));
            }
            Answer::Sign => {
                if let Err(violation) = self.on_step(draft.step) {
                    self.flush_link().on_violation(violation);
                }
            }
            Answer::SignAhead(hash) => {
                if let Err(violation) = self.sign_ahead(draft.step, hash) {
                    self.flush_link().on_violation(violation);
                }
            }
        }
    }

    /// Behind a greeting's blank draft, offers would be saved in the fourth round trip. If the phone
    /// refuses it, they are saved in the third, and the relay drafts it again behind them.
    fn holds_offers_up(&mut self, step: &Step) -> bool {
        let ends_nothing = step.changes.as_ref().is_some_and(|it| it.claim_end.is_none());
        (self.link.talk().is_answering_greeting() && ends_nothing)
            && self.channels.channel().is_some_and(|it| it.is_blank_draft(step))
            && self.offer_payment().will_offer_first()
    }

    fn sign_ahead(&mut self, step: Step, relays_hash: RevocationHash) -> Result<(), Violation> {
        let changes = step.changes.as_ref().expect("it was checked as it came");
        self.may_sign(self.channels.home(), changes)?;
        let reply = self.channels.sign_ahead(step, relays_hash)?;
        self.vouch_for_state().say_step(reply);
        Ok(())
    }

    /// R32. A refusal costs no round trip, so the phone signs only what the relay is likely to back.
    fn judge_blank_draft(&self, home: &Home, step: &Step) -> Answer {
        let session = self.link.session().expect("drafts are answered in a session");
        let claims = step.changes.iter().flat_map(|changes| &changes.claims);
        let is_plain = claims.flat_map(|it| &it.hashes).all(|it| !session.inbox.is_named(it));
        let is_free = self.channels.next.is_none() && !session.application.is_under_way();
        // Each of the two updates leaves a record owed.
        let may_go_ahead =
            home.channel.may_sign_ahead(step) && home.owed.len() + 1 < MAX_OWED_RECORDS;
        match session.presigning.relays_hash(step.state) {
            _ if !is_plain || !is_free => Answer::Refuse,
            _ if home.channel.pending_changes().is_none() => Answer::Sign,
            Some(hash) if may_go_ahead => Answer::SignAhead(hash),
            _ => Answer::Refuse,
        }
    }

    fn judge_draft(&self, draft: &Draft) -> Answer {
        let changes = draft.step.changes.as_ref().expect("it was checked as it came");
        let home = self.conversation().trading_session().and(self.channels.usable_home());
        let Some(home) = home.filter(|home| self.unburied.may_trade(home)) else {
            return Answer::Refuse;
        };
        let settles = changes.claim_end == Some(ClaimEnd::Settled);
        // Signing gives nothing away, and `decide_claims` judges the locks again by a fresh height.
        let is_fair = || {
            self.heights()
                .reckoned_height()
                .is_some_and(|it| self.claims().are_fair(&changes.claims, it.heights))
        };
        let is_blank = home.channel.is_blank_draft(&draft.step);
        match (home.claims, self.heights().height()) {
            (Claims::Refused, _) if settles => Answer::Ignore,
            (Claims::Untouched, _) if settles => Answer::AfterReveal,
            _ if changes.claims.iter().map(|it| it.hashes.len()).sum::<usize>()
                > self.diary.writer.free_places() =>
            {
                Answer::Refuse
            }
            _ if is_blank && is_fair() => self.judge_blank_draft(home, &draft.step),
            _ if changes.claims.is_empty() || is_fair() => Answer::Sign,
            (_, None) => Answer::AfterHeight,
            // Its letters may follow the welcome. A signature gives nothing away, and the reveal is judged anew.
            (_, Some(_))
                if draft.is_in_greeting && !is_blank && self.link.may_letters_follow(changes) =>
            {
                Answer::Sign
            }
            (_, Some(_)) => Answer::Refuse,
        }
    }
}
