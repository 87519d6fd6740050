//! Whether claim locks are fair (R4).

mod owing;
mod revealing;

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::payment::Face;

use crate::borrows::ClaimsQuery;
use crate::parts::payee::pays_faces;
use crate::parts::payee::unopened::is_mortal;
use crate::parts::towers::heights::Heights;
use crate::records::home::{Home, Undone};

impl ClaimsQuery<'_> {
    pub fn are_fair(&self, claims: &[ClaimLock], height: Heights) -> bool {
        let face_of = |hash: &_| self.link.session()?.inbox.claimable_face(hash);
        pays_faces(claims, face_of)
            && !claims.iter().any(|it| {
                ClaimBatch::is_padded(it.hashes.iter().filter_map(face_of).map(|it| it.amount))
            })
            && claims
                .iter()
                .all(|claim| self.leaves_time(claim, height) && self.woke_in_time(claim))
    }

    /// R4 and R20: time to reveal, the network's window, and a timeout that its payments outlast.
    fn leaves_time(&self, claim: &ClaimLock, Heights { high, .. }: Heights) -> bool {
        let inbox = &self.link.session().expect("claims are decided in a session").inbox;
        let margins = self.directory.margins;
        let outlasts = |face: Face| {
            is_mortal(face, high) && claim.timeout <= margins.claim_timeout(face.expiry)
        };
        claim.hashes.iter().all(|hash| inbox.face(hash).is_some_and(outlasts))
            && claim.window >= margins.window()
            && high < margins.payee_deadline(claim)
    }

    /// A deep reorg may have taken the first claim back, and an honest relay then offers it again.
    pub fn may_be_undone(&self, hash: PaymentHash) -> bool {
        let line = self.incoming.get(&hash).map(|got| got.line);
        let had_it = |home: &Home| Some(home.line) == line || home.shown.contains(&hash);
        self.channels.homes().any(|home| home.undone == Undone::Final && had_it(home))
    }

    /// R21: no claim is revealed in a wake that began past its cutoff.
    fn woke_in_time(&self, claim: &ClaimLock) -> bool {
        let woke_by = self.towers.height.woke_by();
        woke_by.is_some_and(|height| height <= self.directory.margins.claim_cutoff(claim.timeout))
    }
}
