//! An awake payee's letters: released, locked upstream, and batched into claim locks.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::{self, claim_timeout};
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Release, ToPhone};
use tallyfern_wire::places::SHORT_WINDOW_BLOCKS;
use tallyfern_wire::{Amount, ConnectionId, Height, PaymentHash, Preimage, RelayId, Tag};

use crate::Relay;
use crate::blocks::Due;
use crate::mail::Mail;
use crate::relay::Timer;
use crate::showing::Showing;
use crate::splicing::Splice;

/// How long a batch waits for the locks of its releases. A slow payer's relay misses the batch.
const GATHER_MS: u64 = 120;
/// How often releases are looked over for a payer's relay that has come back.
const RELEASE_POLL_MS: u64 = 100;
/// The pause before a release that failed is tried again.
const RELEASE_RETRY_MS: u64 = 500;
/// Expiries this close to the first in line count as just as urgent.
const SAME_URGENCY_BLOCKS: Height = 100;
/// A top-up on the slowest link takes less.
const TOP_UP_BLOCKS: Height = 15;
/// Blocks that the payee gets to sign and reveal.
const REVEAL_BLOCKS: Height = 2;
/// It moves a window by one block at most.
const HEIGHT_LEEWAY_BLOCKS: Height = 2;

/// The last height at which a claim lock for this payment leaves its payee time to reveal.
pub(crate) fn last_chance(face: Face) -> Height {
    let shortest_window = deadlines::MIN_CLAIM_WINDOW_BLOCKS as u16;
    let deadline = deadlines::payee_deadline(claim_timeout(face.expiry), shortest_window);
    deadline.saturating_sub(REVEAL_BLOCKS)
}

#[derive(Default)]
pub(crate) struct Letters {
    pub shown: Showing,
    has_told_of_more: bool,
    /// The smallest released payment that the channel has no room for.
    pub blocked: Option<Amount>,
    /// Released, and with no lock upstream yet.
    attempts: BTreeMap<PaymentHash, Attempt>,
    /// Announced, and failed at least once.
    failed: BTreeSet<PaymentHash>,
    next_look_ms: u64,
    /// Locked upstream and in no claim lock yet, nearest expiry first.
    ready: BTreeSet<(Height, PaymentHash)>,
    /// The releases that the next batch waits for, and until when.
    awaited: BTreeSet<PaymentHash>,
    gather_until_ms: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Attempt {
    NotBefore(u64),
    /// On this link to the payer's relay. It is lost if the link is.
    Sent(Option<ConnectionId>),
}

impl Letters {
    /// Tells whether the phone wants the payment.
    pub fn on_locked(&mut self, face: Face) -> bool {
        self.awaited.remove(&face.hash);
        self.attempts.remove(&face.hash).is_some() && self.ready.insert((face.expiry, face.hash))
    }

    /// The next batch waits for a first attempt, unless it could be made already and the phone has
    /// not foreseen it.
    fn on_sent(
        &mut self,
        hash: PaymentHash,
        link: Option<ConnectionId>,
        now_ms: u64,
        is_foreseen: bool,
    ) {
        let is_first =
            self.attempts.insert(hash, Attempt::Sent(link)) == Some(Attempt::NotBefore(0));
        if is_first && (self.ready.is_empty() || is_foreseen) {
            if self.awaited.is_empty() {
                self.gather_until_ms = now_ms + GATHER_MS;
            }
            self.awaited.insert(hash);
        }
    }

    pub fn look_again(&mut self) {
        (self.blocked, self.next_look_ms) = (None, 0);
    }

    pub fn is_ready(&self, face: Face) -> bool {
        self.ready.contains(&(face.expiry, face.hash))
    }

    /// Where the next batch begins. A long payment that has failed goes without the short ones,
    /// which may get no place again (R20).
    fn batch_start(&self, batch: &ClaimBatch) -> Option<(Height, PaymentHash)> {
        let long = self.ready.iter().skip_while(|it| batch.window(it.0) < SHORT_WINDOW_BLOCKS);
        let has_failed = long.clone().any(|(_, hash)| self.failed.contains(hash));
        if has_failed { long.clone().next() } else { self.ready.first() }.copied()
    }

    pub fn unready(&mut self, face: Face) {
        self.ready.remove(&(face.expiry, face.hash));
    }

    pub fn try_again(&mut self, hash: PaymentHash, at_ms: u64) {
        self.awaited.remove(&hash);
        if self.shown.token(&hash).is_some() {
            self.attempts.insert(hash, Attempt::NotBefore(at_ms));
            self.failed.extend((at_ms > 0).then_some(hash));
            self.next_look_ms = self.next_look_ms.min(at_ms);
        }
    }

    /// Gives up a letter that has failed, so that those which cannot be claimed do not hide others.
    fn set_one_aside(&mut self) -> Option<PaymentHash> {
        let is_idle = |hash: &_| {
            matches!(self.attempts.get(hash), Some(Attempt::NotBefore(_)))
                && self.shown.is_in_the_way(hash)
        };
        let hash = self.failed.extract_if(.., is_idle).next()?;
        self.attempts.remove(&hash);
        self.shown.set_aside(hash);
        Some(hash)
    }

    /// Tells whether the phone had been shown the letter.
    pub fn forget(&mut self, face @ Face { hash, expiry, .. }: Face) -> bool {
        self.failed.remove(&hash);
        self.ready.remove(&(expiry, hash));
        self.attempts.remove(&hash);
        self.awaited.remove(&hash);
        self.shown.forget(face)
    }

    pub fn into_ready(self) -> impl Iterator<Item = PaymentHash> {
        self.ready.into_iter().map(|(_, hash)| hash)
    }
}

impl Relay {
    pub(crate) fn show_mailbox(&mut self, connection: ConnectionId) {
        let phone = self.sessions[&connection].phone;
        let mail = self.mail.of(phone);
        let waiting: BTreeSet<_> = mail.filter(|mail| mail.is_waiting()).map(Mail::turn).collect();
        self.gauges.on_greeted(connection, waiting.len());
        // A phone that now has a slower link gets fewer letters the next time.
        let shown = Showing::new(waiting, self.sessions.take_appetite(&phone));
        let session = self.session(connection);
        let has_told_of_more = session.letters.has_told_of_more;
        session.letters = Letters { shown, has_told_of_more, ..Letters::default() };
        self.announce_letters(connection);
    }

    /// A phone that is shown no letter must still know whether its sync is done.
    pub(crate) fn announce_letters(&mut self, connection: ConnectionId) {
        self.show_letters(connection);
        let session = &mut self.sessions[&connection];
        let is_free = |mail: &Mail| mail.is_waiting() && mail.claim.is_none();
        let more = session.letters.shown.in_line().any(|it| self.mail.get(it).is_some_and(is_free));
        if std::mem::replace(&mut session.letters.has_told_of_more, more) != more {
            session.tell(&ToPhone::MoreLetters(more));
        }
    }

    fn show_letters(&mut self, connection: ConnectionId) {
        let session = &mut self.sessions[&connection];
        if session
            .tag
            .and_then(|tag| self.channels.get(&tag))
            .is_none_or(|record| !record.is_alive())
        {
            return;
        }
        loop {
            if let Some(hash) = session.letters.shown.show_next() {
                // The chain decides a claim lock of an earlier channel, and may take a day over it.
                let is_free = |mail: &Mail| mail.claim.is_none() || mail.claim == session.tag;
                match self.mail.get(&hash).filter(|mail| mail.is_waiting() && is_free(mail)) {
                    Some(mail) => session.tell(&ToPhone::Letter(Box::new(mail.letter.clone()))),
                    None => drop(session.letters.shown.withdraw(&hash)),
                }
            } else if session.letters.shown.hides_untried()
                && let Some(hash) = session.letters.set_one_aside()
            {
                session.tell(&ToPhone::LetterWithdrawn(hash));
            } else {
                return;
            }
        }
    }

    pub(crate) fn on_phone_release(
        &mut self,
        connection: ConnectionId,
        Release { hash, token }: Release,
    ) {
        let session = &mut self.sessions[&connection];
        let letters = &mut session.letters;
        let Some(mail) = self.mail.get(&hash) else { return };
        if !letters.shown.take_token(hash, token) || mail.claim.is_some() {
            return;
        }
        letters.try_again(hash, 0);
        if mail.upstream.is_some() {
            letters.on_locked(mail.letter.face);
        }
    }

    /// Sends each release whose payer's relay is up, while the payee has room for the payment.
    pub(crate) fn pass_releases_on(&mut self, connection: ConnectionId) {
        let (now_ms, session) = (self.now_ms, &self.sessions[&connection]);
        if session.letters.attempts.is_empty() {
            self.session(connection).letters.blocked = None;
            return;
        }
        let funded = session.tag.filter(|tag| !self.is_unfunded(tag));
        let channel = funded.and_then(|tag| self.open_channel(&tag));
        let moving = channel.filter(|_| matches!(session.splice, Splice::NotBefore(_)));
        let Some(room) = moving.map(|channel| channel.newest_state().balances.host) else { return };
        if session.letters.next_look_ms <= now_ms {
            let record = session.tag.and_then(|tag| self.channels.get(&tag));
            let is_unused = record.is_some_and(|record| room >= record.first_room);
            let (mut due, promised) = self.due_releases(&session.letters);
            let (mut room, mut blocked) = (room.saturating_sub(promised), None::<Amount>);
            due.retain(|(Face { amount, .. }, ..)| {
                let left = room.checked_sub(*amount);
                blocked = blocked.into_iter().chain(left.is_none().then_some(*amount)).min();
                left.map(|left| room = left).is_some()
            });
            if self.tops_up_first(connection, blocked) {
                let latest = self.height() + TOP_UP_BLOCKS;
                due.retain(|(face, ..)| deadlines::cutoff(face.expiry) <= latest);
            } else {
                // New room is used before more is added, or a busy payee would go from splice to splice.
                blocked.take_if(|_| is_unused && (promised > 0 || !due.is_empty()));
            }
            let deadline = due.first().map(|(face, ..)| face.expiry);
            // Payments that have time do not jump the line along with an urgent one.
            let latest = self.pace.first_deadline().saturating_add(SAME_URGENCY_BLOCKS);
            if deadline.is_some_and(|deadline| deadline <= latest) {
                due.retain(|(face, ..)| face.expiry <= latest);
            }
            if deadline.is_some_and(|deadline| !self.may_start(connection, deadline, due.len())) {
                return;
            }
            for (_, release, origin) in due {
                let link = self.link_to(origin).expect("only releases that can go are due");
                let session = self.session(connection);
                session.letters.on_sent(release.hash, link, now_ms, session.agenda.is_foreseen());
                self.tell_peer(origin, ToPeer::Release(release));
            }
            let letters = &mut self.session(connection).letters;
            (letters.blocked, letters.next_look_ms) = (blocked, now_ms + RELEASE_POLL_MS);
            if blocked.is_some_and(|amount| !self.can_spare(amount.saturating_mul(4))) {
                self.note_shortage();
            }
        }
        let next_look_ms = self.session(connection).letters.next_look_ms;
        self.is_due(next_look_ms, Timer::Session(connection));
    }

    /// On a slow link, claiming what fits would add three round trips to the wait of all the rest.
    fn tops_up_first(&mut self, connection: ConnectionId, blocked: Option<Amount>) -> bool {
        let session = &self.sessions[&connection];
        if session.splices_first && session.splice == Splice::NotBefore(0) && blocked.is_some() {
            self.session(connection).letters.blocked = blocked;
            return self.wanted_room(connection).is_some();
        }
        false
    }

    /// The releases to send now, nearest expiry first, and the room that earlier ones will take.
    fn due_releases(&self, letters: &Letters) -> (Vec<(Face, Release, RelayId)>, Amount) {
        let amount = |hash| self.mail.get(hash).map_or(0, |mail| mail.letter.face.amount);
        let (mut due, mut promised) =
            (Vec::new(), letters.ready.iter().map(|(_, hash)| amount(hash)).sum());
        for (&hash, &attempt) in &letters.attempts {
            let (Some(mail), Some(token)) = (self.mail.get(&hash), letters.shown.token(&hash))
            else {
                continue;
            };
            match attempt {
                Attempt::NotBefore(at_ms) if at_ms > self.now_ms => {}
                Attempt::Sent(link) if self.link_to(mail.origin) == Some(link) => {
                    promised += mail.letter.face.amount
                }
                _ if self.link_to(mail.origin).is_none() => {}
                _ => due.push((mail.letter.face, Release { hash, token }, mail.origin)),
            }
        }
        due.sort_by_key(|(face, ..)| face.expiry);
        (due, promised)
    }

    /// For a release that was refused, or whose lock has gone back.
    pub(crate) fn retry_release(&mut self, hash: PaymentHash) {
        let at_ms = self.now_ms + RELEASE_RETRY_MS;
        let idle = self.mail.get(&hash).filter(|mail| mail.is_waiting() && mail.claim.is_none());
        let Some((payee, face, locked)) =
            idle.map(|it| (it.payee, it.letter.face, it.upstream.is_some()))
        else {
            return;
        };
        if let Some(session) = self.touch(&payee).filter(|session| !session.letters.is_ready(face))
        {
            session.letters.try_again(hash, at_ms);
            if locked {
                session.letters.on_locked(face);
            }
        }
    }

    pub(crate) fn is_gathering(&mut self, connection: ConnectionId) -> bool {
        let letters = &self.session(connection).letters;
        let (awaits, until_ms) = (!letters.awaited.is_empty(), letters.gather_until_ms);
        let is_gathering = awaits && !self.is_due(until_ms, Timer::Session(connection));
        if !is_gathering {
            self.session(connection).letters.awaited.clear();
        }
        is_gathering
    }

    /// Takes ready payments, nearest expiry first, into locks worth at most `room`. Their windows
    /// count from `phones_height` if that is near enough, so that the phone's guess holds.
    pub(crate) fn batch_claims(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        mut room: Amount,
        phones_height: Option<Height>,
    ) -> Vec<ClaimLock> {
        let (height, penalty_window) = (self.height(), self.settings.directory.penalty_window);
        let near = phones_height.filter(|it| it.abs_diff(height) <= HEIGHT_LEEWAY_BLOCKS);
        let mut batch = ClaimBatch::new(near.unwrap_or(height), penalty_window);
        let Some(start) = self.session(connection).letters.batch_start(&batch) else {
            return Vec::new();
        };
        while let Some(&(expiry, hash)) =
            self.session(connection).letters.ready.range(start..).next()
            && batch.has_place(expiry)
        {
            self.session(connection).letters.ready.remove(&(expiry, hash));
            let Some(mail) = self.mail.get(&hash).filter(|mail| mail.claim.is_none()) else {
                continue;
            };
            let face @ Face { amount, .. } = mail.letter.face;
            let deadline = deadlines::payee_deadline(claim_timeout(expiry), batch.window(expiry));
            let in_time = height + REVEAL_BLOCKS <= deadline;
            if !(in_time && self.is_fresh() && amount <= room && mail.upstream.is_some()) {
                self.give_back(hash);
                let at_ms = self.now_ms + RELEASE_RETRY_MS;
                self.session(connection).letters.try_again(hash, at_ms);
                continue;
            }
            batch.add(face);
            room -= amount;
            self.mail.begin_claim(&hash, tag);
        }
        batch.into_locks()
    }

    /// R4: all the locks of a state, or none. A channel that is closing takes no reveal (R3).
    pub(crate) fn on_reveal(&mut self, tag: Tag, preimages: &[Preimage]) {
        let opens_all = self.open_channel(&tag).is_some_and(|channel| {
            channel.pending_changes().is_none()
                && preimages
                    .iter()
                    .map(Preimage::hash)
                    .eq(channel.state().claimed_hashes().copied())
        });
        if opens_all {
            preimages.iter().for_each(|&preimage| self.on_preimage(preimage));
            self.count_claimed(tag, preimages.len());
        }
    }

    fn count_claimed(&mut self, tag: Tag, payments: usize) {
        let Some(id) = self.phone_of(&tag) else {
            return;
        };
        let now_ms = self.now_ms;
        if let Some(session) = self.touch(&id) {
            let appetite = session.letters.shown.count_claimed(payments, now_ms);
            self.sessions.keep_appetite(id, appetite);
        }
    }

    /// The first payee's deadline among the live claim locks whose preimages the relay lacks.
    fn claim_deadline(&self, tag: &Tag) -> Option<Height> {
        let claims =
            self.channels.get(tag)?.channel.live_states().flat_map(|live| &live.state.claims);
        let is_open = |claim: &&ClaimLock| {
            self.mail.get(&claim.hashes[0]).is_some_and(|mail| mail.preimage.is_none())
        };
        claims.filter(is_open).map(ClaimLock::payee_deadline).min()
    }

    pub(crate) fn watch_claim_deadline(&mut self, tag: Tag) {
        self.chain.due.extend(self.claim_deadline(&tag).map(|height| (height, Due::Claims(tag))));
    }

    pub(crate) fn unwatch_claim_deadlines(&mut self, tag: Tag, claims: &[ClaimLock]) {
        for claim in claims {
            self.chain.due.remove(&(claim.payee_deadline(), Due::Claims(tag)));
        }
        self.watch_claim_deadline(tag);
    }

    pub(crate) fn on_claim_deadline(&mut self, tag: Tag) {
        match self.claim_deadline(&tag) {
            _ if self.is_published(&tag) => {}
            Some(deadline) if deadline <= self.height() => {
                self.force_close(
                    tag,
                    "its phone vanished in mid-claim, and the payment is about to expire",
                );
            }
            _ => self.watch_claim_deadline(tag),
        }
    }
}
