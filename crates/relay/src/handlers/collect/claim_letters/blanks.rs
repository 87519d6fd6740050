//! Claim locks for letters that have no locks upstream yet, and backing them once they have (R32).

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, ConnectionId, Tag};

use crate::borrows::ClaimLettersHandler;
use crate::effects::Timer;
use crate::parts::mail::Mail;

/// What the relay does with a blank draft that the phone has signed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Backing {
    /// Its letters are now in its claim locks.
    Given,
    Awaited,
    Missed,
}

impl ClaimLettersHandler<'_> {
    /// Locks for the letters that are locked or likely to be, if that saves any of them a wait. No
    /// letter is taken.
    pub fn batch_blanks(
        &self,
        connection: ConnectionId,
        most: Amount,
        is_behind_claim: bool,
    ) -> Vec<ClaimLock> {
        let (session, now_ms) = (&self.sessions[&connection], self.context.now_ms);
        let (letters, mailbox) = (session.letters(), self.mail.mailbox(session.phone()));
        // A busy payee's next draft comes soon, and the latest letters' locks would hold this one up.
        let least_age_ms =
            if is_behind_claim && session.is_ready() { self.usual_lock_ms() } else { 0 };
        let likely = session.likely_letters(least_age_ms, now_ms).unwrap_or_default();
        let may_get_lock = |it: &&Mail| {
            letters.is_ready(it.letter.face)
                || (self.peers.reaches(it.origin, now_ms) && !letters.is_doubted(it.origin))
        };
        let free = likely.iter().filter_map(|it| mailbox.get(it)).filter(|it| it.claim.is_none());
        let mut faces = Vec::from_iter(free.filter(may_get_lock).map(|it| it.letter.face));
        // An urgent letter must not wait behind a miss, and a sale's notes go only together.
        let is_plain = |it: &Face| self.has_blank_lead(*it) && !letters.is_in_a_sale(&it.hash);
        if !faces.iter().all(is_plain) {
            return Vec::new();
        }
        faces.sort_by_key(|it| it.expiry);
        let (mut batch, mut places) =
            (ClaimBatch::new(self.settings.margins()), 0..session.shown().most_in_a_batch());
        faces.retain(|&face| {
            let fits = batch.has_place(face.amount) && places.next().is_some();
            fits.then(|| batch.add(face)).is_some()
        });
        if total(&faces) > most || faces.iter().all(|&it| letters.is_ready(it)) {
            return Vec::new();
        }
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
