//! The trunk that is being opened with one peer, until its funding is signed.

use tallyfern_channel::{Draft, Stake};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::ChannelKind;

use crate::parts::channels::Offered;

/// The guest's part in opening a trunk.
pub(crate) enum Applying {
    Requested(ChannelKind, Box<Stake>),
    Committed(Box<Draft>),
}

impl Applying {
    pub fn stake(&self) -> &Stake {
        match self {
            Applying::Requested(_, stake) => stake,
            Applying::Committed(draft) => draft.stake(),
        }
    }
}

#[derive(Default)]
pub(crate) struct TrunkOpening {
    role: OpeningRole,
    /// Openings on this link that were given up while the peer's next step was awaited.
    given_up: u32,
}

#[derive(Default)]
enum OpeningRole {
    #[default]
    None,
    Guest(Applying),
    Host(Box<Offered>),
}

impl TrunkOpening {
    /// If so, it has coins set aside.
    pub fn is_under_way(&self) -> bool {
        !matches!(self.role, OpeningRole::None)
    }

    /// The balance that those are for.
    pub fn staked(&self) -> Amount {
        match &self.role {
            OpeningRole::None => 0,
            OpeningRole::Guest(applying) => applying.stake().contribution.balance,
            OpeningRole::Host(offered) => offered.draft.stake().contribution.balance,
        }
    }

    pub fn apply(&mut self, applying: Applying) {
        self.role = OpeningRole::Guest(applying);
    }

    pub fn offer(&mut self, offered: Offered) {
        self.role = OpeningRole::Host(Box::new(offered));
    }

    pub fn take_application(&mut self) -> Option<Applying> {
        match std::mem::take(&mut self.role) {
            OpeningRole::Guest(applying) => return Some(applying),
            other => self.role = other,
        }
        None
    }

    pub fn take_offer(&mut self) -> Option<Box<Offered>> {
        match std::mem::take(&mut self.role) {
            OpeningRole::Host(offered) => return Some(offered),
            other => self.role = other,
        }
        None
    }

    pub fn on_given_up(&mut self) {
        self.given_up += 1;
    }

    pub fn has_given_up(&self) -> bool {
        self.given_up > 0
    }

    /// Tells whether an opening that was given up still had an answer to come.
    pub fn count_off_answer(&mut self) -> bool {
        self.given_up.checked_sub(1).map(|left| self.given_up = left).is_some()
    }

    pub fn forget_given_up(&mut self) {
        self.given_up = 0;
    }
}
