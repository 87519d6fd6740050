//! Giving out copies, and taking in those that prove their writer (R14).

use serde::{Deserialize, Serialize};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::Record;
use tallyfern_wire::stamp::Run;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{RelayId, StateNumber};

use super::{Archive, Bearer, Filed, Page, Room, Shelf, ShelfName, Summary, Writer};
use crate::store::{Result, Store};

/// A page of one shelf.
#[derive(Debug, Serialize, Deserialize)]
pub enum Copies {
    Stamped(Box<Ticket>, Page<Run>),
    Unstamped(RelayId, Page<Record>),
}

impl Copies {
    pub(crate) fn resume(&self) -> Option<StateNumber> {
        match self {
            Self::Stamped(_, page) => page.resume,
            Self::Unstamped(_, page) => page.resume,
        }
    }

    /// What it takes to check, in the reads of one record. A run has a signature besides.
    pub(crate) fn work(&self) -> usize {
        match self {
            Self::Stamped(_, page) => 4 * page.items.len(),
            Self::Unstamped(_, page) => page.items.len(),
        }
    }
}

impl<S: Store> Archive<S> {
    pub fn copies(
        &self,
        name: &ShelfName,
        shelf: &Shelf,
        from: StateNumber,
        budget_bytes: &mut usize,
    ) -> Result<Copies> {
        Ok(if name.is_stamped() {
            let page = self.runs(&name.tag, shelf, from, budget_bytes)?;
            Copies::Stamped(Box::new(self.ticket(shelf)?), page)
        } else {
            Copies::Unstamped(shelf.relay, self.records(shelf, from, budget_bytes)?)
        })
    }

    /// The ticket that a mate's runs for this shelf must be stamped for, if `given` can be it.
    pub fn ticket_for(
        &self,
        directory: &Directory,
        name: &ShelfName,
        given: &Ticket,
    ) -> Result<Option<Ticket>> {
        match self.shelf(name)?.filter(|_| name.is_stamped()) {
            Some(shelf) => self.ticket(&shelf).map(Some),
            None => Ok(Some(*given).filter(|it| it.tag == name.tag && it.is_valid(directory))),
        }
    }

    /// Passes over a run that it refuses, and stops when it is full. A copy is never late (R15).
    /// `source` is the summary of the shelf that they are from.
    pub fn file_copies(
        &mut self,
        directory: &Directory,
        name: &ShelfName,
        copies: &Copies,
        source: Option<Summary>,
    ) -> Result<Filed> {
        let (key, ticket, runs) = match (name.writer, copies) {
            (Writer::Stamp(key), Copies::Stamped(ticket, page)) => (key, ticket, &page.items),
            (Writer::Stamp(_), _) | (_, Copies::Stamped(..)) => return Ok(Filed::Refused),
            (_, Copies::Unstamped(relay, page)) => {
                let completes = source.filter(|_| page.resume.is_none());
                return self.file_unstamped(name, *relay, &page.items, completes);
            }
        };
        let Some(ticket) = &self.ticket_for(directory, name, ticket)? else {
            return Ok(Filed::Refused);
        };
        let mut worst = Filed::Needless;
        for run in runs {
            let mut filed = match run.is_stamped_by(&key, ticket) {
                true => self.file_penalties(name, ticket, run, Bearer::Copier)?,
                false => Filed::Refused,
            };
            if filed <= Filed::Stored {
                filed = filed.max(self.file_claim(name, ticket, run, Room::Copy)?);
            }
            if filed == Filed::Full {
                return Ok(filed);
            }
            worst = worst.max(filed);
        }
        Ok(worst)
    }
}
