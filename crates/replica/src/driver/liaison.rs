//! An owner's line to the owners of the other replicas.

use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::watch;

use super::Command;
use crate::Standing;

/// A note, with the replica that it is from.
pub(super) type Note = (usize, Vec<u8>);

/// Nothing here blocks, and all is lost if the replica has stopped.
pub struct Liaison {
    commands: UnboundedSender<Command>,
    notes: broadcast::Receiver<Note>,
    standing: watch::Receiver<Standing>,
}

impl Liaison {
    pub(super) fn new(
        commands: UnboundedSender<Command>,
        notes: broadcast::Receiver<Note>,
        standing: watch::Receiver<Standing>,
    ) -> Self {
        Self { commands, notes, standing }
    }

    /// See [`Machine::tell`](crate::Machine::tell).
    pub fn tell(&self, peer: usize, note: Vec<u8>) {
        let _ = self.commands.send(Command::Tell { peer, note });
    }

    /// See [`Machine::hand_over`](crate::Machine::hand_over).
    pub fn hand_over(&self, term: u64, heir: usize) {
        let _ = self.commands.send(Command::HandOver { term, heir });
    }

    /// See [`Standing::seeks_heir`].
    pub fn seeks_heir(&self) -> bool {
        self.standing.borrow().seeks_heir
    }

    /// See [`Machine::name_heirs`](crate::Machine::name_heirs).
    pub fn name_heirs(&self, heirs: Vec<usize>) {
        let _ = self.commands.send(Command::NameHeirs(heirs));
    }

    pub async fn next_note(&mut self) -> Option<Note> {
        loop {
            match self.notes.recv().await {
                Err(RecvError::Lagged(_)) => {}
                note => return note.ok(),
            }
        }
    }
}
