//! A line to a replica, for a task beside its owner.

use std::convert::Infallible;
use std::time::Duration;

use tallyfern_net::{Ferry, knock};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Command;
use crate::{Standing, Vitals};

const KNOCK_EVERY: Duration = Duration::from_secs(2);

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

    /// Tries the other replicas' public ports, so that none leads which callers cannot use. `mates`
    /// gives the index and the address of each.
    pub async fn keep_knocking(&self, mates: impl Fn() -> Vec<(usize, String)>) -> Infallible {
        let mut knocks = JoinSet::new();
        loop {
            let patience = KNOCK_EVERY + Duration::from_millis(self.standing().way_ms.into());
            for (peer, address) in mates() {
                let commands = self.commands.clone();
                knocks.spawn(async move {
                    let is_answered = knock(&address, patience).await?;
                    commands.send(Command::Knocked { peer, is_answered }).ok()
                });
            }
            sleep(KNOCK_EVERY).await;
            while knocks.try_join_next().is_some() {}
        }
    }

    /// The other owners' ferries reach this one at the replica's address.
    pub fn pass_tunnels_to(&self, ferry: Ferry) {
        let _ = self.commands.send(Command::PassTunnelsTo(ferry));
    }

    pub fn standing(&self) -> Standing {
        *self.standing.borrow()
    }
}
