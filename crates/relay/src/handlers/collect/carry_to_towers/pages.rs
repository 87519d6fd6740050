//! Carrying the pages of phones' diaries to their towers. No envelope waits or pays for them.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::diary::{DiaryRequest, MAX_PAGE_BYTES, PageUpload};
use tallyfern_wire::directory::MAX_GROUP_TOWERS;
use tallyfern_wire::envelope::{Attestation, Finding};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::tower::{RequestId, Ticket, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, TowerId};

use super::SHELVING_BYTES;
use crate::borrows::CarryToTowersHandler;
use crate::parts::channels::Party;
use crate::parts::towers::{Cargo, Haste, PaidFrom};

/// Marks a page's request on the towers' links, where no session's number is so high.
pub(super) const PAGE_SESSION: u64 = 1 << 63;

impl CarryToTowersHandler<'_> {
    pub fn carry_page(
        &mut self,
        connection: ConnectionId,
        (number, group): (u32, GroupId),
        upload: PageUpload,
    ) -> Result<(), Violation> {
        let fits =
            upload.page.sealed.len() <= MAX_PAGE_BYTES && upload.marks.len() <= MAX_GROUP_TOWERS;
        require(fits, "a page does not fit")?;
        self.renew_grants(connection, Some(upload.diary));
        self.introduce_towers(connection, group);
        let directory = self.settings.directory.clone();
        let bytes = upload.page.sealed.len() as u64 + SHELVING_BYTES;
        let is_down = self.towers.is_down(group, &directory, self.context.now_ms);
        let paid = if is_down { None } else { self.pay_for_page(connection, bytes) };
        let Some((ticket, is_earned)) = paid else {
            self.sessions[&connection].tell(&ToPhone::PageUncarried(number));
            return Ok(());
        };
        let request = RequestId { session: connection.0 | PAGE_SESSION, number };
        self.time_upload(connection, request, group);
        let page = upload.page.id;
        let write = DiaryRequest::Write { request, ticket, is_earned, upload };
        let (message, haste) = (ToTower::Diary(Box::new(write)), Haste::Soon);
        for tower in directory.group(group) {
            self.towers.tell(tower.id, &message, haste);
        }
        self.sessions[&connection].pages_mut().on_carried((number, page), directory.quorum(group));
        Ok(())
    }

    /// Gives the ticket under which the page goes, and whether its channel has earned the room.
    pub(super) fn pay_for_page(
        &mut self,
        connection: ConnectionId,
        bytes: u64,
    ) -> Option<(Ticket, bool)> {
        let record = self.sessions[&connection].tag().and_then(|tag| self.channels.get(&tag));
        let mut own = None;
        if let Some(record) = record
            && let Party::Phone { ticket, .. } = record.party
        {
            let (account, allowances) = ((ticket.tag, Cargo::Pages), self.towers.allowances_mut());
            let source = allowances.take(account, &record.channel, bytes, self.context.now_ms);
            // A signed funding ties up one of the relay's coins, so strangers cannot have many. It earns
            // the room for its own page, or else their free pages could stop every opening.
            if source == Some(PaidFrom::Earned)
                || record.funding().is_none_or(|it| it.is_in_a_block())
            {
                return source.map(|source| (ticket, source == PaidFrom::Earned));
            }
            own = Some(ticket);
        }
        Some((self.sessions[&connection].pages_mut().pay_unfunded(bytes, own)?, false))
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
            && let Some((page, lacking)) =
                session.pages_mut().on_answer(number, attestation.finding)
        {
            session.pass_on(&ToPhone::PageAttestation { request: number, tower, attestation });
            if let Some(tag) = session.tag().filter(|_| lacking == 0) {
                self.towers.bulletins_mut().on_page_stored(&tag, page);
            }
            if lacking == 0 || attestation.finding != Finding::Good {
                self.sessions.touch(connection);
            }
        }
        true
    }
}
