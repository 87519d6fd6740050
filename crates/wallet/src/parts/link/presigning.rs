//! Whether the relay's next update is to be guessed in this turn.

use tallyfern_wire::{RevocationHash, StateNumber};

/// Why the phone's last guess no longer holds, weakest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cue {
    #[default]
    None,
    /// An offer, or the phone's last part of an update.
    Change,
    /// After which the relay resolves holds even if nothing else is to be done.
    Greeting,
}

/// Whether a session has a guess to make.
#[derive(Default)]
pub(crate) struct Presigning {
    cue: Cue,
    relays_hash: Option<(StateNumber, RevocationHash)>,
    /// A guess has asked to go ahead of the letters' claim.
    has_gone_first: bool,
}

impl Presigning {
    pub fn cue(&self) -> Cue {
        self.cue
    }

    /// Of several cues in one turn, the strongest counts.
    pub fn give(&mut self, cue: Cue) {
        self.cue = self.cue.max(cue);
    }

    pub fn on_hash_ahead(&mut self, state: StateNumber, hash: RevocationHash) {
        self.relays_hash = Some((state, hash));
    }

    pub fn relays_hash(&self, state: StateNumber) -> Option<RevocationHash> {
        self.relays_hash.filter(|it| it.0 == state).map(|it| it.1)
    }

    pub fn go_first(&mut self) {
        self.has_gone_first = true;
    }

    pub fn has_gone_first(&self) -> bool {
        self.has_gone_first
    }

    pub fn clear(&mut self) {
        self.cue = Cue::None;
    }
}
