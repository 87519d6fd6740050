//! Judging claim locks, and revealing or cancelling them (R4).

mod letters;

use tallyfern_wire::docket::{NO_GATE, NO_UPLOAD};
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{PaymentHash, StateNumber};

use crate::borrows::ClaimLettersHandler;
use crate::parts::payee::inbox::OpenLetter;
use crate::parts::towers::SentReveal;
use crate::records::home::{Claims, Line};

impl ClaimLettersHandler<'_> {
    /// Reveals or cancels, for all the claim locks of the current state together.
    pub fn decide_claims(&mut self) {
        self.link
            .session_mut()
            .into_iter()
            .for_each(|it| it.inbox.set_aside_claimed(self.incoming));
        let (Some(session), Some(home)) =
            (self.conversation().trading_session(), self.channels.usable_home())
        else {
            return;
        };
        let state = home.channel.state();
        let number = state.number;
        // A draft that the phone has signed may wait for the preimages.
        let is_over = home.channel.pending_changes().is_some() && home.claims != Claims::Guarded;
        if state.claims.is_empty() || is_over {
            return;
        }
        match (home.claims, self.heights().height()) {
            _ if session.answers.has_answered(number) => {}
            // R4: the relay has not backed the locks, so no preimage would open them.
            (Claims::Untouched, _) if home.channel.current().is_blank => {
                self.channels.note_claims(Claims::Refused);
                self.decide_claims();
            }
            // It has signed on an old height. The lock would stand until towers are back.
            (Claims::Untouched, None) if self.heights().has_lost_towers() => {
                self.channels.note_claims(Claims::Refused);
                // Its releases last as long as the session, and would bring the lock again.
                self.flush_link().redial();
            }
            (Claims::Untouched, None) | (Claims::Sent | Claims::Unknown, _) => {}
            (Claims::Untouched, Some(height)) => {
                let hashes: Vec<_> = state.claimed_hashes().copied().collect();
                if self.claims().are_fair(&state.claims, height) && self.unburied.may_trade(home) {
                    return self.reveal(&hashes);
                }
                // In case the fault is in this phone's reckoning of the height.
                self.towers.forget_height();
                self.channels.note_claims(Claims::Refused);
                self.decide_claims();
            }
            (Claims::Refused, _) => {
                self.link.talk().answers.answer(number);
                self.link.say(&ToRelay::CancelClaims(number));
            }
            (Claims::Guarded, _) => {
                self.link.talk().answers.answer(number);
                self.link.say(&ToRelay::Reveal(self.claims().claimed_preimages()));
                let group = self.towers.routing.route().group(&self.heights().group_order());
                let payments = state.claimed_hashes().copied().collect();
                self.towers.note_sent_reveal(SentReveal {
                    request: NO_UPLOAD,
                    group,
                    key: NO_GATE,
                    payments,
                });
            }
        }
    }

    /// Storing the payments comes first; `consult_towers` then sends the preimages.
    fn reveal(&mut self, hashes: &[PaymentHash]) {
        self.channels.note_claims(Claims::Sent);
        let home = self.channels.home();
        let (line, paid_from) = (home.line, Some(home.channel.state().number + 1));
        for hash in hashes {
            let letter = self.link.talk().inbox.claim(hash).expect("the claim was found fair");
            self.add_incoming(letter, line, paid_from);
        }
    }

    pub fn add_incoming(
        &mut self,
        mut letter: OpenLetter,
        line: Line,
        paid_from: Option<StateNumber>,
    ) {
        self.accepted.get(&letter.face.hash).inspect(|it| letter.take_words_of(it));
        self.effects.emit(self.incoming.claim(self.numbers.take(), letter, line, paid_from));
    }
}
