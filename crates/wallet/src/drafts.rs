//! Signing or refusing a draft: an update that the relay signs last (R27).

use tallyfern_channel::{Violation, require};
use tallyfern_wire::channel::{Changes, ClaimEnd, Step};
use tallyfern_wire::phone::ToRelay;

use crate::Wallet;
use crate::account::Claims;

/// The one that a session has not answered, if any.
#[derive(Default)]
pub(crate) struct Drafts {
    waiting: Option<Draft>,
}

impl Drafts {
    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }
}

struct Draft {
    step: Step,
    came_ms: u64,
    is_in_greeting: bool,
}

enum Answer {
    Sign,
    Refuse,
    /// The phone's cancellation withdraws it.
    Ignore,
    AfterReveal,
    AfterHeight,
}

impl Wallet {
    pub(crate) fn on_draft(&mut self, step: Step) -> Result<(), Violation> {
        // R10: to refuse it would be to say that the phone has signed nothing with its number.
        let is_new = self.channel().is_none_or(|it| it.newest_state().number < step.state);
        require(is_new && step.changes.is_some(), "a draft of a state that was signed")?;
        let (came_ms, is_in_greeting) = (self.now_ms, !self.talk().is_welcomed());
        self.talk().drafts.waiting = Some(Draft { step, came_ms, is_in_greeting });
        Ok(())
    }

    pub(crate) fn answer_draft(&mut self) {
        let session = self.session_mut().filter(|session| session.is_welcomed());
        let Some(draft) = session.and_then(|session| session.drafts.waiting.take()) else { return };
        let (answer, until_ms) = (self.judge_draft(&draft), draft.came_ms + self.patience_ms(2));
        match answer {
            Answer::Ignore => {}
            Answer::AfterReveal => self.talk().drafts.waiting = Some(draft),
            Answer::AfterHeight if !self.is_due(until_ms) => {
                self.talk().drafts.waiting = Some(draft)
            }
            Answer::AfterHeight | Answer::Refuse => {
                // The relay keeps the locks of what is released, and gives the others back.
                self.release_letters();
                self.say(&ToRelay::Refuse(draft.step.state));
            }
            Answer::Sign => {
                if let Err(violation) = self.on_step(draft.step) {
                    self.on_violation(violation);
                }
            }
        }
    }

    fn judge_draft(&self, draft: &Draft) -> Answer {
        let changes = draft.step.changes.as_ref().expect("it was checked as it came");
        let home = self.trading_session().and(self.account.usable_home());
        let Some(home) = home.filter(|home| self.may_trade(home)) else {
            return Answer::Refuse;
        };
        let settles = changes.claim_end == Some(ClaimEnd::Settled);
        // Signing gives nothing away, and `decide_claims` judges the locks again by a fresh height.
        let is_fair =
            || self.reckoned_height().is_some_and(|it| self.are_fair(&changes.claims, it.heights));
        match (home.claims, self.height()) {
            (Claims::Refused, _) if settles => Answer::Ignore,
            (Claims::Untouched, _) if settles => Answer::AfterReveal,
            _ if changes.claims.is_empty() || is_fair() => Answer::Sign,
            (_, None) => Answer::AfterHeight,
            // Its letters may follow the welcome. A signature gives nothing away, and the reveal is judged anew.
            (_, Some(_)) if draft.is_in_greeting && self.may_letters_follow(changes) => {
                Answer::Sign
            }
            (_, Some(_)) => Answer::Refuse,
        }
    }

    fn may_letters_follow(&self, changes: &Changes) -> bool {
        let last = changes.claims.last().and_then(|claim| claim.hashes.last());
        self.session().zip(last).is_some_and(|(session, hash)| session.inbox.may_follow(hash))
    }
}
