//! The pages of a phone's diary that are on their way to its towers.

use std::collections::VecDeque;

use tallyfern_wire::diary::PageId;
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::tower::Ticket;

use crate::parts::towers::MAX_REQUESTS;

/// What a session may send with no funded channel. The page of a new channel is far smaller.
const UNFUNDED_BYTES: u64 = 8192;

/// One session's pages.
#[derive(Default)]
pub(crate) struct Pages {
    /// The latest requests, and the acknowledgements that each still lacks.
    awaited: VecDeque<((u32, PageId), usize)>,
    /// As the phone has said ahead of its last revocation.
    next: PageId,
    /// Of the last channel that the relay has offered.
    ticket: Option<Ticket>,
    unfunded_bytes: u64,
}

impl Pages {
    pub(super) fn on_offered(&mut self, ticket: Ticket) {
        self.ticket = Some(ticket);
    }

    /// For a page with no funded channel. Gives the ticket under which it may go: `own`, or the offer's.
    pub fn pay_unfunded(&mut self, bytes: u64, own: Option<Ticket>) -> Option<Ticket> {
        self.unfunded_bytes += bytes;
        own.or(self.ticket).filter(|_| self.unfunded_bytes <= UNFUNDED_BYTES)
    }

    pub fn next(&self) -> PageId {
        self.next
    }

    pub fn set_next(&mut self, page: PageId) {
        self.next = page;
    }

    pub fn on_carried(&mut self, request: (u32, PageId), quorum: usize) {
        self.awaited.drain(..self.awaited.len().saturating_sub(MAX_REQUESTS - 1));
        self.awaited.push_back((request, quorum));
    }

    /// If the phone was waiting for it, gives the page, and how many acknowledgements it still lacks.
    pub fn on_answer(&mut self, number: u32, finding: Finding) -> Option<(PageId, usize)> {
        let ((_, page), lacks) = self.awaited.iter_mut().find(|it| it.0.0 == number && it.1 > 0)?;
        *lacks -= usize::from(finding == Finding::Good);
        Some((*page, *lacks))
    }
}
