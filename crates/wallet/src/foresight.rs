//! Guessing the relay's next update, and signing its splits ahead.
//!
//! With holds, a right guess makes an update three messages instead of four. A wrong one is free.
//! Claim locks are not guessed, as a payee is paid just as soon when the relay signs last.

use tallyfern_wire::channel::{Changes, ClaimEnd};
use tallyfern_wire::phone::{Ending, ToRelay};

use crate::Wallet;
use crate::account::Home;
use crate::session::Session;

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

impl Wallet {
    pub(crate) fn cue(&mut self, cue: Cue) {
        let session = self.talk();
        session.cue = session.cue.max(cue);
    }

    pub(crate) fn presign(&mut self) {
        let (Some(session), Some(home)) = (self.trading_session(), self.account.usable_home())
        else {
            return;
        };
        let is_due = session.cue != Cue::None && home.channel.pending_changes().is_none();
        let expected = is_due.then(|| self.expected_changes(session, home)).flatten();
        let presigned = expected.and_then(|changes| home.channel.presign(changes));
        self.talk().cue = Cue::None;
        presigned.into_iter().for_each(|it| self.say(&ToRelay::Presigned(Box::new(it))));
    }

    /// `None` if no update is coming, or it leaves no hold.
    fn expected_changes(&self, session: &Session, home: &Home) -> Option<Changes> {
        let (state, mut expected) = (home.channel.state(), Changes::default());
        if !state.claims.is_empty() {
            expected.claim_end = Some(home.has_revealed().then_some(ClaimEnd::Settled)?);
        }
        for sent in self.outgoing.iter() {
            match (state.lock(&sent.face.hash), sent.outcome.map(|told| told.ending)) {
                (Some(_), Some(Ending::Delivered(preimage))) => expected.settled.push(preimage),
                (Some(_), Some(_)) => expected.returned.push(sent.face.hash),
                (None, _) if session.offered.contains(&sent.face.hash) => {
                    expected.added.push(sent.hold())
                }
                _ => {}
            }
        }
        let resolved = expected.settled.len() + expected.returned.len();
        (state.locks.len() + expected.added.len() > resolved).then_some(())?;
        (session.cue == Cue::Greeting || !expected.only_settles()).then_some(expected)
    }
}
