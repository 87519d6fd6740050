//! Waiting for the worst moment. Most of a run's time is idle, so faults at random times miss it.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_wire::channel::ClaimEnd;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::FromTower;

use crate::{Action, Frame, Party, World};

/// The frame at which a fault strikes.
#[derive(Clone, Copy)]
pub(super) enum Cue {
    /// Any, once this many more have passed.
    After(u64),
    ClaimLock,
    Reveal,
    TowersShare,
    Claimed,
    Verdict,
    Opening,
    /// A fault here makes a blank draft miss its lock.
    Release,
    Cancellation,
}

impl Cue {
    pub const DELICATE: [Cue; 6] =
        [Cue::ClaimLock, Cue::Reveal, Cue::TowersShare, Cue::Claimed, Cue::Verdict, Cue::Opening];
    pub const AROUND_BLANKS: [Cue; 4] =
        [Cue::ClaimLock, Cue::Release, Cue::Release, Cue::Cancellation];

    fn fits(self, frame: &Frame) -> bool {
        use Party::{Phone, Replica, Tower};
        match (self, frame.from, frame.to) {
            (Cue::ClaimLock, Replica(..), Phone(_)) => frame.messages().iter().any(|it| {
                matches!(it, ToPhone::Step(step) | ToPhone::Draft(step)
                    if step.changes.iter().any(|it| !it.claims.is_empty()))
            }),
            (Cue::Reveal, Phone(_), Replica(..)) => frame
                .messages()
                .iter()
                .any(|it| matches!(it, ToRelay::Upload(it) if it.reveal.is_some())),
            (Cue::TowersShare, Tower(_), Replica(..)) => {
                frame.messages().iter().any(|it: &FromTower| it.share.is_some())
            }
            (Cue::Claimed, Replica(..), Replica(..)) => {
                frame.messages().iter().any(|it| matches!(it, ToPeer::Claimed(_)))
            }
            (Cue::Verdict, Replica(..), Replica(..)) => {
                frame.messages().iter().any(|it| matches!(it, ToPeer::Verdict(..)))
            }
            (Cue::Opening, Phone(_), Replica(..)) => {
                frame.messages().iter().any(|it| matches!(it, ToRelay::Open(_)))
            }
            (Cue::Release, Replica(..), Replica(..)) => {
                frame.messages().iter().any(|it| matches!(it, ToPeer::Release(_)))
            }
            (Cue::Cancellation, Replica(..), Phone(_)) => frame.messages().iter().any(|it| {
                matches!(it, ToPhone::Draft(step)
                    if step.changes.iter().any(|it| it.claim_end == Some(ClaimEnd::Cancelled)))
            }),
            _ => false,
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Ambush {
    /// With what becomes of the frame.
    cue: Rc<Cell<Option<(Cue, Action)>>>,
    /// The frame's sender and receiver.
    sprung: Rc<Cell<Option<[Party; 2]>>>,
}

impl Ambush {
    pub fn lay(world: &mut World) -> Self {
        let (ambush, mut frames_seen) = (Self::default(), 0);
        let Self { cue, sprung } = ambush.clone();
        world.tap(move |frame, env| {
            let is_talk = std::mem::replace(&mut frames_seen, env.links.frames_sent) < frames_seen;
            match cue.get().filter(|_| is_talk) {
                Some((Cue::After(left @ 1..), action)) => {
                    cue.set(Some((Cue::After(left - 1), action)))
                }
                Some((awaited, action))
                    if matches!(awaited, Cue::After(_)) || awaited.fits(frame) =>
                {
                    cue.set(None);
                    sprung.set(Some([frame.from, frame.to]));
                    return action;
                }
                _ => {}
            }
            Action::Pass
        });
        ambush
    }

    pub fn wait_for(&self, cue: Cue, action: Action) {
        self.cue.set(Some((cue, action)));
    }

    /// Tells whether it was still waiting.
    pub fn call_off(&self) -> bool {
        self.cue.take().is_some()
    }

    pub fn take_sprung(&self) -> Option<[Party; 2]> {
        self.sprung.take()
    }
}
