//! Carrying the pages of phones' diaries to their towers. No envelope waits or pays for them.

use std::collections::VecDeque;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::diary::{DiaryRequest, MAX_PAGE_BYTES, PageUpload};
use tallyfern_wire::envelope::{Attestation, Finding};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::tower::{RequestId, Ticket, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, TowerId};

use super::allowances::{Cargo, Source};
use super::{MAX_REQUESTS, SHELVING_BYTES};
use crate::Relay;
use crate::channels::Party;

/// Marks a page's request on the towers' links, where no session's number is so high.
const PAGE_SESSION: u64 = 1 << 63;
/// What a session may send with no funded channel. The page of a new channel is far smaller.
const UNFUNDED_BYTES: u64 = 8192;

/// One session's pages.
#[derive(Default)]
pub(crate) struct Pages {
    /// The latest requests, and the acknowledgements that each still lacks.
    awaited: VecDeque<(u32, usize)>,
    /// Of the last channel that the relay has offered.
    pub ticket: Option<Ticket>,
    unfunded_bytes: u64,
}

impl Relay {
    pub(crate) fn carry_page(
        &mut self,
        connection: ConnectionId,
        (number, group): (u32, GroupId),
        upload: PageUpload,
    ) -> Result<(), Violation> {
        require(upload.page.sealed.len() <= MAX_PAGE_BYTES, "a page does not fit")?;
        let directory = self.settings.directory.clone();
        let bytes = upload.page.sealed.len() as u64 + SHELVING_BYTES;
        let is_down = self.towers.is_down(group, &directory, self.now_ms);
        let paid = if is_down { None } else { self.pay_for_page(connection, bytes) };
        let Some((ticket, is_earned)) = paid else {
            self.session(connection).tell(&ToPhone::PageUncarried(number));
            return Ok(());
        };
        let request = RequestId { session: connection.0 | PAGE_SESSION, number };
        let write = DiaryRequest::Write { request, ticket, is_earned, upload };
        let message = ToTower::Diary(Box::new(write));
        for tower in directory.group(group) {
            let link = &mut self.towers.links[usize::from(tower.id.0)];
            link.iter_mut().for_each(|(_, frames)| frames.push(&message));
        }
        let awaited = &mut self.session(connection).pages.awaited;
        awaited.drain(..awaited.len().saturating_sub(MAX_REQUESTS - 1));
        awaited.push_back((number, directory.quorum(group)));
        Ok(())
    }

    /// Gives the ticket under which the page goes, and whether its channel has earned the room.
    fn pay_for_page(&mut self, connection: ConnectionId, bytes: u64) -> Option<(Ticket, bool)> {
        let record = self.sessions[&connection].tag.and_then(|tag| self.channels.get(&tag));
        let mut own = None;
        if let Some(record) = record
            && let Party::Phone { ticket, .. } = record.party
        {
            let (account, allowances) = ((ticket.tag, Cargo::Pages), &mut self.towers.allowances);
            if record.funding().is_none_or(|funding| funding.is_in_a_block()) {
                let source = allowances.take(account, &record.channel, bytes, self.now_ms)?;
                return Some((ticket, source == Source::Earned));
            }
            own = Some(ticket);
        }
        let pages = &mut self.session(connection).pages;
        pages.unfunded_bytes += bytes;
        Some((own.or(pages.ticket).filter(|_| pages.unfunded_bytes <= UNFUNDED_BYTES)?, false))
    }

    /// Tells whether the answer is about a page.
    pub(super) fn on_page_answer(
        &mut self,
        RequestId { session, number }: RequestId,
        tower: TowerId,
        attestation: Attestation,
    ) -> bool {
        if session & PAGE_SESSION == 0 {
            return false;
        }
        let connection = ConnectionId(session & !PAGE_SESSION);
        if let Some(session) = self.sessions.get_mut(&connection)
            && let Some((_, lacks)) =
                session.pages.awaited.iter_mut().find(|it| it.0 == number && it.1 > 0)
        {
            *lacks -= usize::from(attestation.finding == Finding::Good);
            session.tell(&ToPhone::PageAttestation { request: number, tower, attestation });
            self.sessions.touch(connection);
        }
        true
    }
}
