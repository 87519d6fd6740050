//! The payee's side: one replicated record for each payment in a phone's mailbox.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::limits::{MAX_AMOUNT, MAX_MAILBOX};
use tallyfern_wire::payment::{Face, Letter, Notice};
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::{ToPhone, Verdict};
use tallyfern_wire::{Height, PaymentHash, PhoneId, Preimage, RelayId, Tag, deadlines};

use crate::Relay;
use crate::blocks::Due;
use crate::claims::last_chance;
use crate::closing::Settled;
use crate::outbox::Errand;

#[derive(Serialize, Deserialize)]
pub(crate) struct Mail {
    pub payee: PhoneId,
    pub origin: RelayId,
    pub letter: Letter,
    /// Its payer has many payments held, so it goes behind the others.
    pub crowded: bool,
    /// An irrevocable lock that the relay has not given up.
    pub upstream: Option<Upstream>,
    /// The channel in which a live state, or the chain, has it in a claim lock.
    pub claim: Option<Tag>,
    pub preimage: Option<Preimage>,
    pub verdict: Option<Verdict>,
    /// The payee needs to hear no more of it.
    payee_done: bool,
}

/// The order in which letters are shown: crowded ones last, and then nearest expiry first.
pub(crate) type Turn = (bool, Height, PaymentHash);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Upstream {
    /// The payer is this relay's own phone.
    Hold,
    Trunk(Tag),
}

impl Mail {
    /// Whether the payee has yet to reveal, and could.
    pub fn is_waiting(&self) -> bool {
        self.preimage.is_none() && !self.payee_done
    }

    /// Whether the payee has revealed, and has yet to store the verdict.
    pub fn is_pending(&self) -> bool {
        self.preimage.is_some() && !self.payee_done
    }

    pub fn turn(&self) -> Turn {
        // The phone must have the letters of a claim lock to reveal.
        let expiry = if self.claim.is_some() { 0 } else { self.letter.face.expiry };
        (self.crowded && self.claim.is_none(), expiry, self.letter.face.hash)
    }

    /// A refund matters to the payee only if it has been paid. While the claim lock stands it is in
    /// the backup, and so a restored wallet may need to hear it.
    pub fn untold_verdict(&self) -> Option<Verdict> {
        self.verdict
            .filter(|_| self.preimage.is_some() && (!self.payee_done || self.claim.is_some()))
    }

    /// Whether it only waits for its payee.
    pub fn is_resting(&self) -> bool {
        self.upstream.is_none() && (self.preimage.is_none() || self.verdict.is_some())
    }

    pub fn past_cutoff(&self) -> (Height, Due) {
        (deadlines::cutoff(self.letter.face.expiry) + 1, Due::Mail(self.letter.face.hash))
    }
}

impl Relay {
    pub(crate) fn index_mail(&mut self, hash: PaymentHash) {
        let mail = self.mail.get(&hash).expect("it is in the table");
        let (payee, origin, face) = (mail.payee, mail.origin, mail.letter.face);
        let is_unanswered = mail.preimage.is_some() && mail.verdict.is_none();
        self.chain.due.insert(mail.past_cutoff());
        if mail.upstream.is_some() && mail.claim.is_none() {
            // Its payee lost its session with the last leader.
            self.chain.due.insert((0, Due::Mail(hash)));
        }
        self.account(payee).mailbox.insert((face.expiry, hash));
        if is_unanswered {
            self.peer(origin).outbox.push(Errand::Claimed, face);
        }
    }

    pub(crate) fn on_notice(
        &mut self,
        origin: RelayId,
        face: Face,
        notice: (&Notice, Option<Secret>),
        crowded: bool,
    ) {
        let taken = match self.mail.get(&face.hash) {
            Some(mail) => mail.origin == origin && mail.letter.face == face,
            // Its payer's relay will refund it at its next block.
            None if self.height() > deadlines::cutoff(face.expiry) => true,
            None => self.post(origin, face, notice, crowded).is_some(),
        };
        let answer = if taken { ToPeer::NoticeTaken } else { ToPeer::NoticeRefused };
        self.tell_peer(origin, answer(face.hash));
    }

    fn post(
        &mut self,
        origin: RelayId,
        face: Face,
        (notice, key): (&Notice, Option<Secret>),
        crowded: bool,
    ) -> Option<()> {
        let latest = self.height() + 2 * deadlines::MAX_EXPIRY_BLOCKS;
        ((1..=MAX_AMOUNT).contains(&face.amount) && face.expiry <= latest).then_some(())?;
        // A trunk has one lock for each hash, so no hash may be paid in both directions.
        (origin == self.settings.id || self.payments.get(&face.hash).is_none()).then_some(())?;
        let (payee, letter) = match key {
            Some(key) => notice.open_with(key, face)?,
            None => notice.open(&self.link_key, face)?,
        };
        self.members.get(&payee)?;
        (self.account(payee).mailbox.len() < if crowded { MAX_MAILBOX / 2 } else { MAX_MAILBOX })
            .then_some(())?;
        let (upstream, claim, preimage, verdict) = (None, None, None, None);
        let mail = Mail {
            payee,
            origin,
            letter,
            crowded,
            upstream,
            claim,
            preimage,
            verdict,
            payee_done: false,
        };
        self.mail.insert(face.hash, mail);
        self.index_mail(face.hash);
        if let Some(session) = self.touch(&payee) {
            session.letters.shown.queue((crowded, face.expiry, face.hash));
        }
        Some(())
    }

    /// An irrevocable lock has arrived. Tells whether the relay keeps it for a claim.
    pub(crate) fn on_upstream_lock(
        &mut self,
        origin: RelayId,
        face: Face,
        trunk: Option<Tag>,
    ) -> bool {
        let fits = |mail: &&Mail| {
            (mail.origin, mail.letter.face) == (origin, face)
                && mail.is_waiting()
                && mail.verdict.is_none()
                && mail.upstream.is_none()
                && mail.claim.is_none()
        };
        let Some(payee) = self.mail.get(&face.hash).filter(fits).map(|mail| mail.payee) else {
            return false;
        };
        let is_wanted = self.touch(&payee).is_some_and(|session| session.letters.on_locked(face));
        // A lock on chain cannot be given back, so it waits for the payee there.
        let keeps = is_wanted || trunk.is_some_and(|tag| self.open_channel(&tag).is_none());
        if keeps {
            let mail = self.mail.edit(&face.hash).expect("it was just found");
            mail.upstream = Some(trunk.map_or(Upstream::Hold, Upstream::Trunk));
            self.chain.due.insert(mail.past_cutoff());
        }
        keeps
    }

    /// Gives the lock upstream up, if nothing downstream rests on it (R2).
    pub(crate) fn give_back(&mut self, hash: PaymentHash) {
        let idle =
            self.mail.get(&hash).filter(|mail| mail.claim.is_none() && mail.preimage.is_none());
        let Some((origin, Some(upstream))) = idle.map(|mail| (mail.origin, mail.upstream)) else {
            return self.tidy_mail(hash);
        };
        match upstream {
            Upstream::Hold => self.on_attempt_failed(hash),
            Upstream::Trunk(tag) if self.open_channel(&tag).is_none() => return,
            Upstream::Trunk(tag) => self.wish(origin, tag, Wish::Return(hash)),
        }
        self.on_upstream_gone(hash, upstream);
    }

    pub(crate) fn on_upstream_gone(&mut self, hash: PaymentHash, upstream: Upstream) {
        if self.mail.get(&hash).is_some_and(|mail| mail.upstream == Some(upstream)) {
            self.mail.edit(&hash).expect("it was just found").upstream = None;
            self.tidy_mail(hash);
        }
    }

    pub(crate) fn on_preimage(&mut self, preimage: Preimage) {
        let hash = preimage.hash();
        let Some(mail) = self.mail.edit(&hash).filter(|mail| mail.preimage.is_none()) else {
            return;
        };
        mail.preimage = Some(preimage);
        mail.payee_done = false;
        let Mail { payee, origin, upstream, verdict, .. } = *mail;
        let face = mail.letter.face;
        match upstream {
            Some(Upstream::Trunk(tag)) => {
                self.wish(origin, tag, Wish::Settle(preimage));
                self.resolve_again(tag);
            }
            _ => mail.upstream = None,
        }
        if verdict.is_none() {
            self.peer(origin).outbox.push(Errand::Claimed, face);
        }
        if let Some(session) = self.touch(&payee) {
            session.letters.forget(face);
            verdict.inspect(|&verdict| session.tell(&ToPhone::Verdict(hash, verdict)));
        }
    }

    /// The claim lock is irrevocably gone: settled, cancelled or timed out.
    pub(crate) fn on_claim_gone(&mut self, hash: PaymentHash) {
        self.mail.edit(&hash).expect("a claim lock keeps its mail").claim = None;
        self.give_back(hash);
    }

    pub(crate) fn on_claim_fate(&mut self, tag: Tag, hash: PaymentHash, fate: Settled) {
        if self.mail.get(&hash).is_none_or(|mail| mail.claim != Some(tag)) {
            return;
        }
        match fate {
            Settled::Open => return,
            Settled::Succeeded(preimage) => self.on_preimage(preimage),
            Settled::TimedOut | Settled::Absent | Settled::Breached => {}
        }
        self.on_claim_gone(hash);
        let freed = self.mail.get(&hash).filter(|mail| mail.is_waiting());
        if let Some((payee, turn)) = freed.map(|mail| (mail.payee, mail.turn()))
            && let Some(session) = self.touch(&payee).filter(|it| !it.letters.shown.has(&hash))
        {
            session.letters.shown.queue(turn);
        }
    }

    pub(crate) fn on_verdict(&mut self, origin: RelayId, hash: PaymentHash, verdict: Verdict) {
        self.peer(origin).outbox.done(Errand::Claimed, hash);
        if let Verdict::Refunded(_) = verdict {
            self.tell_peer(origin, ToPeer::VerdictTaken(hash));
        }
        if self.mail.get(&hash).is_some_and(|mail| mail.origin == origin && mail.verdict.is_none())
        {
            let mail = self.mail.edit(&hash).expect("it was just found");
            mail.verdict = Some(verdict);
            let (payee, untold) = (mail.payee, mail.untold_verdict());
            self.gauge_verdict(&payee);
            if let Some((verdict, session)) = untold.zip(self.touch(&payee)) {
                session.tell(&ToPhone::Verdict(hash, verdict));
            }
        }
    }

    /// The payee has stored the verdict, handed back a refunded payment, or declined the letter.
    pub(crate) fn on_payee_done(&mut self, phone: PhoneId, hash: PaymentHash) {
        let can_end =
            |mail: &Mail| mail.payee == phone && (mail.is_waiting() || mail.verdict.is_some());
        if self.mail.get(&hash).is_some_and(can_end) {
            let mail = self.mail.edit(&hash).expect("it was just found");
            mail.payee_done = true;
            let face = mail.letter.face;
            if let Some(session) = self.touch(&phone) {
                session.letters.forget(face);
            }
            self.give_back(hash);
            self.on_news_shown(phone);
        }
    }

    pub(crate) fn on_mail_due(&mut self, hash: PaymentHash) {
        let Some((payee, face)) = self.mail.get(&hash).map(|mail| (mail.payee, mail.letter.face))
        else {
            return;
        };
        let (height, last_chance) = (self.height(), last_chance(face));
        if self.touch(&payee).is_some_and(|session| session.letters.is_ready(face)) {
            if height <= last_chance {
                self.chain.due.insert((last_chance + 1, Due::Mail(hash)));
                return;
            }
            // A payee that has fallen silent must not keep the lock until its trunk closes.
            self.touch(&payee).expect("it was just found").letters.unready(face);
        }
        self.give_back(hash);
    }

    fn tidy_mail(&mut self, hash: PaymentHash) {
        let Some(mail) = self.mail.get(&hash) else { return };
        if self.height() < mail.past_cutoff().0 {
            // In the middle of a reorg, the cutoff may have been passed once already.
            self.chain.due.insert(mail.past_cutoff());
        }
        let has_lapsed = mail.preimage.is_none() && self.height() >= mail.past_cutoff().0;
        if mail.upstream.is_some() || mail.claim.is_some() || !(mail.payee_done || has_lapsed) {
            return;
        }
        let mail = self.mail.remove(&hash).expect("it was just found");
        let face = mail.letter.face;
        self.tidy_receipts(&hash);
        self.chain.due.remove(&mail.past_cutoff());
        self.account(mail.payee).mailbox.remove(&(face.expiry, hash));
        if let Some(session) = self.touch(&mail.payee)
            && session.letters.forget(face)
        {
            session.tell(&ToPhone::LetterWithdrawn(hash));
        }
    }
}
