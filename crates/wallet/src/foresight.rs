//! Guessing the relay's next update, and signing its splits ahead.
//!
//! With holds, a right guess makes an update three messages instead of four. A wrong one is free.
//! Claim locks are not guessed, as a payee is paid just as soon when the relay signs last.

use std::collections::BTreeSet;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::{Changes, ClaimEnd, Presigned};
use tallyfern_wire::phone::{Ending, ToRelay};

use crate::Wallet;
use crate::account::{Claims, Home};

/// Why the phone's last guess no longer holds, weakest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cue {
    #[default]
    None,
    /// An offer, or the end of an update.
    Change,
    /// After which the relay resolves holds even if nothing else is to be done.
    Greeting,
}

/// Whether a session has a guess to make.
#[derive(Default)]
pub(crate) struct Foresight {
    cue: Cue,
}

impl Wallet {
    pub(crate) fn cue(&mut self, cue: Cue) {
        let foresight = &mut self.talk().foresight;
        foresight.cue = foresight.cue.max(cue);
    }

    pub(crate) fn presign(&mut self) {
        let Some(session) = self.trading_session().filter(|it| it.foresight.cue != Cue::None)
        else {
            return;
        };
        let presigned =
            self.presigned_with(session.offers.standing(), session.foresight.cue == Cue::Greeting);
        self.talk().foresight.cue = Cue::None;
        presigned.into_iter().for_each(|it| self.say(&ToRelay::Presigned(Box::new(it))));
    }

    pub(crate) fn presigned_with(
        &self,
        offered: &BTreeSet<PaymentHash>,
        is_greeting: bool,
    ) -> Option<Presigned> {
        let home = self.account.usable_home()?;
        let expected = self.expected_changes(offered, home)?;
        home.channel.presign((is_greeting || !expected.only_settles()).then_some(expected)?)
    }

    /// `None` if the next update must wait, or leaves no hold.
    fn expected_changes(&self, offered: &BTreeSet<PaymentHash>, home: &Home) -> Option<Changes> {
        let (state, mut expected) = (home.channel.state(), Changes::default());
        if !state.claims.is_empty() && home.claims == Claims::Refused {
            // Nothing rides on a cancellation.
            expected.claim_end = Some(ClaimEnd::Cancelled);
            return (!state.locks.is_empty()).then_some(expected);
        } else if !state.claims.is_empty() {
            expected.claim_end = Some(home.has_revealed().then_some(ClaimEnd::Settled)?);
        }
        let is_put_off = |hash| self.session().is_some_and(|it| it.offers.is_put_off(hash));
        for sent in self.outgoing.iter() {
            match (state.lock(&sent.face.hash), sent.outcome.map(|told| told.ending)) {
                (Some(_), _) if is_put_off(&sent.face.hash) => {}
                (Some(_), Some(Ending::Delivered(preimage))) => expected.settled.push(preimage),
                (Some(_), Some(_)) => expected.returned.push(sent.face.hash),
                (None, _) if offered.contains(&sent.face.hash) => expected.added.push(sent.hold()),
                _ => {}
            }
        }
        let resolved = expected.settled.len() + expected.returned.len();
        (state.locks.len() + expected.added.len() > resolved).then_some(expected)
    }
}
