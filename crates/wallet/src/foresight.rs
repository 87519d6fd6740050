//! Guessing the relay's next update, and signing its splits ahead.
//!
//! With holds, a right guess makes an update three messages instead of four. A wrong one is free.

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::Height;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock};
use tallyfern_wire::phone::{Ending, ToRelay};

use crate::Wallet;
use crate::account::Home;
use crate::session::Session;

/// Why the phone's last guess no longer holds, weakest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cue {
    #[default]
    None,
    /// Letters keep coming to a merchant, so they are worth a guess only while an offer waits.
    Release,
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
        let least = if session.offered.is_empty() { Cue::Change } else { Cue::Release };
        let is_due = session.cue >= least && home.channel.pending_changes().is_none();
        let presigned = self.height().filter(|_| is_due).and_then(|height| {
            let expected = self.expected_changes(session, home, height.high)?;
            home.channel.presign(expected, height.high)
        });
        self.talk().cue = Cue::None;
        presigned.into_iter().for_each(|it| self.say(&ToRelay::Presigned(Box::new(it))));
    }

    /// `None` if no update is coming, or it leaves no hold.
    fn expected_changes(&self, session: &Session, home: &Home, height: Height) -> Option<Changes> {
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
        expected.claims = self.expected_claims(session, height);
        (session.cue == Cue::Greeting || !expected.only_settles()).then_some(expected)
    }

    fn expected_claims(&self, session: &Session, height: Height) -> Vec<ClaimLock> {
        let mut faces: Vec<_> = session.letters.values().map(|letter| letter.face).collect();
        faces.sort_by_key(|face| face.expiry);
        let mut batch = ClaimBatch::new(height, self.setup.directory.penalty_window);
        for face in faces {
            if !batch.has_place(face.expiry) {
                break;
            }
            batch.add(face);
        }
        batch.into_locks()
    }
}
