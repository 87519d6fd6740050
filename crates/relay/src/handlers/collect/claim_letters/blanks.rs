//! Claim locks for letters that have no locks upstream yet, and backing them once they have (R32).

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, ConnectionId, Tag};

use crate::borrows::ClaimLettersHandler;
use crate::effects::Timer;

/// What the relay does with a blank draft that the phone has signed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Backing {
    /// Its letters are now in its claim locks.
    Given,
    Awaited,
    Missed,
}

impl ClaimLettersHandler<'_> {
    /// Locks for the letters that the phone is about to release, or none. No letter is taken.
    pub fn batch_blanks(&self, connection: ConnectionId, most: Amount) -> Vec<ClaimLock> {
        let (session, now_ms) = (&self.sessions[&connection], self.context.now_ms);
        let mailbox = self.mail.mailbox(session.phone());
        let fresh = session.letters().fresh().into_iter().flatten();
        let mut letters = Vec::from_iter(fresh.filter_map(|hash| mailbox.get(hash)));
        // An urgent letter must not wait behind a miss.
        if !letters.iter().all(|it| it.is_idle() && self.has_blank_lead(it.letter.face)) {
            return Vec::new();
        }
        letters.retain(|it| self.peers.reaches(it.origin, now_ms));
        let mut faces = Vec::from_iter(letters.iter().map(|it| it.letter.face));
        faces.sort_by_key(|it| it.expiry);
        let mut batch = ClaimBatch::new(self.settings.margins());
        if total(&faces) > most || !batch.has_places(&faces) {
            return Vec::new();
        }
        faces.iter().for_each(|&face| batch.add(face));
        // No payer's choice makes a blank lock stand longer than a payee can ask for.
        let margins = self.settings.margins();
        let life =
            self.settings.directory.longest_collect().max(2 * self.settings.blank_lead_blocks);
        let latest = margins.claim_timeout(self.chain.height() + life + margins.cutoff_blocks());
        let finish = |lock: ClaimLock| ClaimLock {
            timeout: lock.timeout.min(latest),
            is_waivable: faces.len() > 1,
            ..lock
        };
        batch.into_locks().into_iter().map(finish).collect()
    }

    fn has_blank_lead(&self, face: Face) -> bool {
        self.chain.height() + self.settings.blank_lead_blocks
            <= self.settings.margins().cutoff(face.expiry)
    }

    /// R2: takes all the payments of a blank draft once each has its lock upstream.
    pub fn back_blanks(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        claims: &[ClaimLock],
    ) -> Backing {
        let Some(faces) = self.backable_faces(connection, tag, claims) else {
            return Backing::Missed;
        };
        let (session, now_ms) = (&self.sessions[&connection], self.context.now_ms);
        let (phone, letters) = (session.phone(), session.letters());
        // In a later session the phone repeats its signature ahead of its releases.
        let may_come = |face: &Face| {
            letters.expects_lock(&face.hash)
                || (!session.is_ready() && session.shown().has(&face.hash))
        };
        let (locked, lacking): (Vec<Face>, Vec<Face>) =
            faces.into_iter().partition(|&it| letters.is_ready(it));
        if !lacking.iter().all(may_come)
            || !locked.iter().all(|&it| self.can_be_claimed(connection, it))
        {
            return Backing::Missed;
        }
        if lacking.is_empty() {
            self.sessions[&connection].shown_mut().begin_batch();
            for Face { hash, expiry, .. } in locked {
                self.sessions[&connection].letters_mut().unready(expiry, hash);
                self.mail.begin_claim((phone, hash), tag);
            }
            return Backing::Given;
        }
        let are_held_up = letters.nearest_ready().is_some() || session.agenda().offer_count() > 0;
        let (usual_ms, letters) = (self.usual_lock_ms(), self.sessions[&connection].letters_mut());
        if self.pace.is_waiting(connection) {
            letters.stop_awaiting_backing();
            return Backing::Awaited;
        }
        let due_ms = letters.backing_due_ms(are_held_up, usual_ms, now_ms);
        match self.effects.is_due(due_ms, Timer::Session(connection)) {
            true => Backing::Missed,
            false => Backing::Awaited,
        }
    }

    /// `None` if the locks no longer fit their letters. Others may have taken the hashes (R31), and
    /// the phone may have slept since it signed.
    fn backable_faces(
        &self,
        connection: ConnectionId,
        tag: Tag,
        claims: &[ClaimLock],
    ) -> Option<Vec<Face>> {
        let (session, margins) = (&self.sessions[&connection], self.settings.margins());
        let mut all = Vec::new();
        for claim in claims {
            let face = |&hash| {
                let mail = self.mail.get((session.phone(), hash));
                let face = mail.filter(|it| it.is_waiting() && it.claim.is_none())?.letter.face;
                let outlasts = claim.timeout <= margins.claim_timeout(face.expiry);
                (outlasts && !session.letters().is_in_a_sale(&hash)).then_some(face)
            };
            let faces: Vec<_> = claim.hashes.iter().map(face).collect::<Option<_>>()?;
            let lead = margins.claim_cutoff(claim.timeout).checked_sub(self.chain.height())?;
            (total(&faces) == claim.amount && lead >= self.settings.blank_lead_blocks)
                .then_some(())?;
            all.extend(faces);
        }
        let is_funded = !self.channels.is_unfunded(&tag, self.recent);
        (is_funded && self.chain.is_fresh(self.context.now_ms)).then_some(all)
    }
}

fn total(faces: &[Face]) -> Amount {
    faces.iter().map(|it| it.amount).fold(0, Amount::saturating_add)
}
