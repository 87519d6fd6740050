//! A line to a replica, for a task beside its owner.

use tallyfern_net::Ferry;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::watch;

use super::Command;
use crate::{Standing, Vitals};

/// Nothing here blocks, and all is lost if the replica has stopped.
pub struct Liaison {
    commands: UnboundedSender<Command>,
    standing: watch::Receiver<Standing>,
}

impl Liaison {
    pub(super) fn new(
        commands: UnboundedSender<Command>,
        standing: watch::Receiver<Standing>,
    ) -> Self {
        Self { commands, standing }
    }

    /// See [`Machine::report`](crate::Machine::report).
    pub fn report(&self, vitals: Vitals) {
        let _ = self.commands.send(Command::Report(vitals));
    }

    /// The other owners' ferries reach this one at the replica's address.
    pub fn pass_tunnels_to(&self, ferry: Ferry) {
        let _ = self.commands.send(Command::PassTunnelsTo(ferry));
    }

    pub fn standing(&self) -> Standing {
        *self.standing.borrow()
    }
}
