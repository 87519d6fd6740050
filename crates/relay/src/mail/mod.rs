//! The payee's side: one replicated record for each payment in a phone's mailbox.

mod mailboxes;
mod record;
mod rivals;

use tallyfern_wire::crypto::Secret;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::{ToPhone, Verdict};
use tallyfern_wire::{PaymentHash, PhoneId, Preimage, RelayId, Tag, deadlines};

pub(crate) use self::mailboxes::Mailboxes;
pub(crate) use self::record::{Mail, Turn, Upstream};
pub(crate) use self::rivals::Rivals;
use crate::Relay;
use crate::blocks::Due;
use crate::claims::last_chance;
use crate::closing::Settled;
use crate::outbox::Errand;

impl Relay {
    /// For a new leader.
    pub(crate) fn take_up_mail(&mut self, hash: PaymentHash) {
        let mail = self.mail.get(&hash).expect("it is in the table");
        let (origin, face) = (mail.origin, mail.letter.face);
        let is_unanswered = mail.preimage.is_some() && mail.verdict.is_none();
        if mail.upstream.is_some() && mail.claim.is_none() {
            // Its payee lost its session with the last leader.
            self.chain.due.insert((0, Due::Mail(hash)));
        }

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
        let posted = self.mail.get(&face.hash).filter(|mail| mail.origin == origin);
        let taken = match posted.map(|it| it.letter.face).or(self.rivals.face((origin, face.hash)))
        {
            Some(known) => known == face,
            // Its payer's relay will refund it at its next block.
            None if self.height() > self.margins().cutoff(face.expiry) => true,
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
        self.may_have_mail(origin, &face.hash).then_some(())?;
        let (payee, letter) = match key {
            Some(key) => notice.open_with(key, face)?,
            None => notice.open(&self.link_key, face)?,
        };
        self.members.get(&payee)?;
        self.could_fit(&payee, origin, face).then_some(())?;
        let mail = Mail::new(payee, origin, letter, crowded);
        self.mail.has_room_for(&mail).then_some(())?;
        if self.mail.get(&face.hash).is_none() {
            self.put_in_mailbox(mail);
        } else {
            self.rivals.has_room_for(origin).then(|| self.rivals.add(mail))?;
            self.tend_rival((origin, face.hash));
        }
        Some(())
    }

    /// A trunk has one lock for each hash, so no hash may be paid in both directions.
    fn may_have_mail(&self, origin: RelayId, hash: &PaymentHash) -> bool {
        origin == self.settings.id || self.payments.get(hash).is_none()
    }

    fn put_in_mailbox(&mut self, mail: Mail) {
        let (payee, crowded, face) = (mail.payee, mail.crowded, mail.letter.face);
        self.chain.due.insert(mail.past_cutoff(self.margins()));
        self.mail.post(mail);
        match self.touch(&payee) {
            Some(session) => session.letters.shown.queue((crowded, face.expiry, face.hash)),
            None => self.summon(&payee),
        }
    }

    /// No top-up gives more than `max_room`, though a payee's own payments can. Funds do not count,
    /// nor do other relays' letters, or strangers could have others' payments refunded.
    fn could_fit(&self, payee: &PhoneId, origin: RelayId, Face { amount, .. }: Face) -> bool {
        let record = || self.channels.current(payee).and_then(|tag| self.channels.get(&tag));
        let with_rivals = || {
            let waiting = self.mail.of(*payee).filter(|it| it.origin == origin);
            let waiting = waiting.filter(|it| it.is_claimable(self.height(), self.margins()));
            let amounts = waiting.map(|it| it.letter.face.amount);
            amounts.filter(|&it| it > self.settings.max_room).fold(amount, u64::saturating_add)
        };
        amount <= self.settings.max_room
            || record().is_some_and(|it| with_rivals() <= it.channel.newest_state().balances.host)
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
            let mail =
                self.mail.keep_upstream(&face.hash, trunk.map_or(Upstream::Hold, Upstream::Trunk));
            self.chain.due.insert(mail.past_cutoff(self.settings.directory.margins));
        }
        keeps
    }

    /// Gives the lock upstream up, if nothing downstream rests on it (R2).
    pub(crate) fn give_back(&mut self, hash: PaymentHash) {
        let idle =
            self.mail.get(&hash).filter(|mail| mail.claim.is_none() && mail.preimage.is_none());
        let Some(mail @ &Mail { origin, payee, upstream: Some(upstream), .. }) = idle else {
            return self.tidy_mail(hash);
        };
        let (face, is_past_cutoff) =
            (mail.letter.face, self.height() >= mail.past_cutoff(self.margins()).0);
        match upstream {
            Upstream::Hold => self.on_attempt_failed(hash),
            Upstream::Trunk(tag) if self.open_channel(&tag).is_none() => {
                if is_past_cutoff {
                    self.withdraw_letter(payee, face);
                }
                return;
            }
            Upstream::Trunk(tag) => self.wish(origin, tag, Wish::Return(hash)),
        }
        self.on_upstream_gone(hash, upstream);
    }

    pub(crate) fn on_upstream_gone(&mut self, hash: PaymentHash, upstream: Upstream) {
        if self.mail.drop_upstream(&hash, upstream) {
            self.tidy_mail(hash);
        }
    }

    pub(crate) fn on_preimage(&mut self, preimage: Preimage) {
        let hash = preimage.hash();
        let Some(mail) = self.mail.reveal(preimage) else { return };
        let Mail { payee, origin, upstream, verdict, .. } = *mail;
        let face = mail.letter.face;
        self.liquidity.note_claimed(face.amount);
        self.use_top_up(payee, face.amount);
        if let Some(Upstream::Trunk(tag)) = upstream {
            self.wish(origin, tag, Wish::Settle(preimage));
            self.resolve_again(tag);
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
        self.mail.end_claim(&hash);
        self.give_back(hash);
    }

    pub(crate) fn on_claim_fate(&mut self, tag: Tag, hash: PaymentHash, fate: Settled) {
        if self.mail.get(&hash).is_none_or(|mail| mail.claim != Some(tag)) {
            return;
        }
        match fate {
            Settled::Open => return,
            Settled::Succeeded(preimage) => self.on_preimage(preimage),
            Settled::TimedOut | Settled::Returned | Settled::Absent | Settled::Breached => {}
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
        if let Some(mail) = self.mail.decide(origin, &hash, verdict) {
            let (payee, untold) = (mail.payee, mail.untold_verdict());
            self.gauge_verdict(&payee);
            if let Some((verdict, session)) = untold.zip(self.touch(&payee)) {
                session.tell(&ToPhone::Verdict(hash, verdict));
            }
        }
    }

    /// The payee has stored the verdict, handed back a refunded payment, or declined the letter.
    pub(crate) fn on_payee_done(&mut self, phone: PhoneId, hash: PaymentHash) {
        if let Some(mail) = self.mail.dismiss(phone, &hash) {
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
        let (height, margins) = (self.height(), self.margins());
        if let Some(session) = self.touch(&payee).filter(|it| it.letters.is_ready(face)) {
            // A payee that has fallen silent must not keep the lock until its trunk closes, nor
            // past the cutoff if it has not released the payment.
            let last = match session.letters.shown.token(&hash) {
                Some(_) => last_chance(face, margins),
                None => margins.cutoff(face.expiry),
            };
            if height <= last {
                self.chain.due.insert((last + 1, Due::Mail(hash)));
                return;
            }
            session.letters.unready(face);
        }
        self.give_back(hash);
    }

    fn tidy_mail(&mut self, hash: PaymentHash) {
        let Some(mail) = self.mail.get(&hash) else { return };
        if self.height() < mail.past_cutoff(self.margins()).0 {
            // In the middle of a reorg, the cutoff may have been passed once already.
            self.chain.due.insert(mail.past_cutoff(self.margins()));
        }
        let Some(mail) = self.mail.remove_if_over(&hash, self.height(), self.margins()) else {
            return;
        };
        let face = mail.letter.face;
        self.tidy_receipts(&hash);
        self.chain.due.remove(&mail.past_cutoff(self.margins()));
        self.withdraw_letter(mail.payee, face);
        self.other_relays().for_each(|origin| self.tend_rival((origin, hash)));
    }

    pub(crate) fn withdraw_letter(&mut self, payee: PhoneId, face: Face) {
        if let Some(session) = self.touch(&payee)
            && session.letters.forget(face)
        {
            session.tell(&ToPhone::LetterWithdrawn(face.hash));
        }
    }
}
