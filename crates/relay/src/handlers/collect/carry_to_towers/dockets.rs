//! Filing payees' dockets at their towers (R5).
//!
//! A docket at a tower is this relay's word that its payments are delivered, and a restored wallet
//! then hands none of them back. So the relay files it only once those verdicts are committed (R7).

use tallyfern_channel::{Violation, require};
use tallyfern_wire::diary::{DiaryRequest, MAX_PAGE_BYTES, PageUpload};
use tallyfern_wire::docket::{Docket, DocketPage, NO_GATE, NO_UPLOAD};
use tallyfern_wire::envelope::{Attestation, Finding};
use tallyfern_wire::phone::{ToPhone, Verdict};
use tallyfern_wire::tower::{RequestId, ToTower};
use tallyfern_wire::{ConnectionId, Preimage, TowerId, codec};

use super::SHELVING_BYTES;
use crate::borrows::CarryToTowersHandler;
use crate::io::TurnNumber;
use crate::parts::sessions::dockets::{Decider, Filing};
use crate::parts::towers::Haste;

/// Marks a docket's request on the towers' links, where no session's number is so high.
pub(super) const DOCKET_SESSION: u64 = 1 << 60;
/// A page with its name, its signature and its marks.
const MAX_DOCKET_BYTES: usize = MAX_PAGE_BYTES + 256;

impl CarryToTowersHandler<'_> {
    pub fn carry_docket(
        &mut self,
        connection: ConnectionId,
        Docket { request, group, page }: Docket,
    ) -> Result<(), Violation> {
        let bytes = match &page {
            DocketPage::Open(page) => codec::encode(page).len(),
            DocketPage::Gated(page) => page.sealed_bytes(),
        };
        require(bytes <= MAX_DOCKET_BYTES, "a docket does not fit")?;
        self.introduce_towers(connection, group);
        let Some((ticket, is_earned)) =
            self.pay_for_page(connection, bytes as u64 + SHELVING_BYTES)
        else {
            self.sessions[&connection].pass_on(&ToPhone::DocketUncarried(request));
            return Ok(());
        };
        let filing = Filing { request, group, ticket, is_earned };
        match page {
            DocketPage::Open(page) => self.file_docket(connection, filing, page, None),
            DocketPage::Gated(page) => self.sessions[&connection].dockets_mut().keep(filing, page),
        }
        Ok(())
    }

    /// From a phone that has reached its towers by itself.
    pub fn on_bare_reveal(&mut self, connection: ConnectionId, preimages: &[Preimage]) {
        let session = &mut self.sessions[&connection];
        session.dockets_mut().on_reveal((NO_UPLOAD, NO_GATE), preimages);
        session.tag().inspect(|&tag| self.take_reveal().on_reveal(tag, preimages));
    }

    pub fn file_due_dockets(&mut self, connection: ConnectionId) {
        let session = &mut self.sessions[&connection];
        let (payee, own) = (session.phone(), self.settings.id);
        let delivered_by = |hash| {
            let mail = self.mail.get((payee, hash))?;
            let decider = if mail.origin == own { Decider::Own } else { Decider::Peer };
            (mail.untold_verdict() == Some(Verdict::Delivered)).then_some(decider)
        };
        for held in session.dockets_mut().take_due(self.effects.turn_number(), delivered_by) {
            self.file_docket(connection, held.filing, held.page, held.rests_on);
        }
    }

    fn file_docket(
        &mut self,
        connection: ConnectionId,
        Filing { request: number, group, ticket, is_earned }: Filing,
        upload: PageUpload,
        rests_on: Option<TurnNumber>,
    ) {
        if self.is_down(group, true) {
            return self.sessions[&connection].pass_on(&ToPhone::DocketUncarried(number));
        }
        let request = RequestId { session: connection.0 | DOCKET_SESSION, number };
        let write = DiaryRequest::Write { request, ticket, is_earned, upload };
        let (message, directory) = (ToTower::Diary(Box::new(write)), &self.settings.directory);
        for tower in directory.group(group) {
            match rests_on {
                Some(turn) => self.towers.tell_after(turn, tower.id, &message, self.effects),
                None => self.towers.tell(tower.id, &message, Haste::Now),
            }
        }
        self.sessions[&connection].dockets_mut().on_filed(number, directory.claim_quorum(group));
    }

    /// Tells whether the answer is about a docket.
    pub(super) fn on_docket_answer(
        &mut self,
        RequestId { session, number }: RequestId,
        tower: TowerId,
        attestation: Attestation,
    ) -> bool {
        if session & DOCKET_SESSION == 0 {
            return false;
        }
        let connection = ConnectionId(session & !DOCKET_SESSION);
        if let Some(session) = self.sessions.get_mut(&connection)
            && let Some(lacking) = session.dockets_mut().on_answer(number, attestation.finding)
        {
            session.pass_on(&ToPhone::DocketAttestation { request: number, tower, attestation });
            if lacking == 0 || attestation.finding != Finding::Good {
                self.sessions.touch(connection);
            }
        }
        true
    }
}
