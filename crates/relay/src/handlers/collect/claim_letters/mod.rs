//! An awake payee's letters: released, locked upstream, and batched into claim locks.

mod batches;
mod blanks;
mod judging;
mod sales;

use std::collections::BTreeSet;

use tallyfern_channel::Channel;
use tallyfern_wire::limits::NAP_MS;
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Release;
use tallyfern_wire::{Amount, ConnectionId};

pub(crate) use self::blanks::Backing;
use crate::borrows::ClaimLettersHandler;
use crate::effects::Timer;
use crate::parts::gauges::Goal;
use crate::parts::mail::{LetterName, Mail};
use crate::parts::sessions::Splice;
use crate::timing::{COMMITS_IN_A_LOCK, SAME_URGENCY_BLOCKS};

impl ClaimLettersHandler<'_> {
    pub fn show_mailbox(&mut self, connection: ConnectionId) {
        let phone = self.sessions[&connection].phone();
        let mail = self.mail.of(phone).filter(|mail| mail.is_waiting());
        let claimed = mail.clone().filter(|mail| mail.claim.is_some());
        let channel = self.sessions[&connection].tag().and_then(|tag| self.channels.open(&tag));
        let blank = channel.into_iter().flat_map(Channel::blank_drafts_hashes);
        let blank = blank.filter_map(|&hash| self.mail.get((phone, hash)));
        let resumed = claimed.chain(blank.filter(|it| it.is_waiting() && it.claim.is_none()));
        let resumed = Vec::from_iter(resumed.map(Mail::rank));
        let waiting: BTreeSet<_> = mail.map(Mail::rank).collect();
        self.gauges.on_greeted(connection, waiting.len());
        for &(.., hash) in &waiting {
            self.gauges.stopwatches_mut().start(connection, Goal::Paid, hash, self.context.now_ms);
        }
        // A phone that now has a slower link gets fewer letters the next time.
        let now_ms = self.context.now_ms;
        let mut appetite = self.sessions.take_appetite(&phone).at(now_ms);
        if !self.pace.has_led_for(NAP_MS, now_ms) {
            appetite = appetite.or_of_claims(resumed.len(), now_ms);
        }
        let drafted = self.sessions[&connection].letters().notes();
        let locked =
            self.sessions[&connection].letters_mut().start_afresh(waiting, appetite, resumed);
        self.announce_letters(connection);
        if drafted.iter().all(|it| self.sessions[&connection].shown().has(&it.hash)) {
            self.keep_drafted_sales(connection, drafted.iter().map(|it| it.hash));
        }
        for hash in locked.into_hashes() {
            match self.sessions[&connection].shown().has(&hash) {
                true => self.keep_for_next_claim(connection, (phone, hash)),
                false => self.keep_mailbox().give_back((phone, hash)),
            }
        }
    }

    /// For a letter that has left a draft or a session, and may still have its lock upstream. Near
    /// the cutoff it needs its release, or a new lock (R21): the payee may have slept since before it came.
    /// So does a note whose sale is not known, as that is named with the release.
    pub fn keep_for_next_claim(&mut self, connection: ConnectionId, name: impl LetterName) {
        let (session, shown) = (&self.sessions[&connection], self.sessions[&connection].shown());
        let has_sale = |hash| !session.is_greeted() && session.letters().is_in_a_sale(&hash);
        let is_kept = |it: &&Mail| {
            (it.is_waiting() && it.upstream.is_some() && it.claim.is_none())
                && (shown.token(&it.letter.face.hash).is_some()
                    || (!it.is_note || has_sale(it.letter.face.hash))
                        && self.chain.is_far_from_cutoff(
                            it.letter.face,
                            self.settings,
                            self.context.now_ms,
                        ))
        };
        let Some(mail) = self.mail.get(name).filter(is_kept) else {
            self.keep_mailbox().give_back(name);
            return self.keep_mailbox().retry_release(name);
        };
        self.effects.watch(mail.past_cutoff(self.settings.margins()));
        self.sessions[&connection].letters_mut().keep_ready(mail.letter.face);
    }

    /// Shows the phone the letters that have a place now.
    pub fn announce_letters(&mut self, connection: ConnectionId) {
        if self.sessions[&connection].shown().in_line().next().is_some() {
            let mailbox = self.mail.mailbox(self.sessions[&connection].phone());
            let final_room = self.final_room(connection);
            self.sessions[&connection].letters_mut().note_obstacles(
                final_room,
                mailbox,
                self.peers,
                self.context.now_ms,
            );
        }
        self.sessions[&connection].show_letters(
            self.chain,
            self.channels,
            self.mail,
            self.settings,
            self.context.now_ms,
        );
        self.sessions[&connection].tell_of_more_letters(self.chain, self.mail, self.settings);
    }

    /// Sends each release whose payer's relay is up, while the payee has room for the payment.
    pub fn pass_releases_on(&mut self, connection: ConnectionId) {
        self.judge_sales(connection);
        self.tend_sales(connection);
        let (now_ms, session) = (self.context.now_ms, &self.sessions[&connection]);
        if !session.letters().has_attempts() {
            // The phone has yet to answer a top-up that its greeting has offered.
            let is_offered = !session.is_ready() && session.splice() == Splice::Invited;
            if !is_offered {
                self.sessions[&connection].letters_mut().set_blocked(None);
            }
            return;
        }
        let Some(room) = self.sessions[&connection].room_to_claim(self.channels, self.recent)
        else {
            return;
        };
        if session.letters().next_look_ms() <= now_ms {
            self.release_twins(connection);
            let mailbox = self.mail.mailbox(self.sessions[&connection].phone());
            self.sessions[&connection].letters_mut().doubt_slow_peers(mailbox, self.context.now_ms);
            let session = &self.sessions[&connection];
            let record = session.tag().and_then(|tag| self.channels.get(&tag));
            let is_unused = record.is_some_and(|record| room >= record.first_room);
            let (all, promised) = self.sessions[&connection].letters().due_releases(
                mailbox,
                self.peers,
                self.context.now_ms,
            );
            let (mut room, mut blocked) = (room.saturating_sub(promised), None::<Amount>);
            let sales = all.chunk_by(|(.., one), (.., other)| one == other);
            let fitting = sales.filter(|sale| {
                let amount =
                    sale.iter().map(|(face, ..)| face.amount).fold(0, Amount::saturating_add);
                let left = room.checked_sub(amount);
                blocked = blocked.into_iter().chain(left.is_none().then_some(amount)).min();
                left.map(|left| room = left).is_some()
            });
            let mut due = Vec::from_iter(fitting.flatten().copied());
            if !session.is_ready() && blocked.is_some() {
                // Whether the top-up goes first is known once the phone has answered.
                due.clear();
            } else if session.splices_first(is_unused) && self.tops_up_first(connection, blocked) {
                due.retain(|(face, ..)| self.chain.cannot_await_top_up(*face, self.settings));
            } else {
                // New room is used before more is added, or a busy payee would go from splice to splice.
                blocked.take_if(|_| is_unused && (promised > 0 || !due.is_empty()));
            }
            let deadline = due.iter().map(|(face, ..)| face.expiry).min();
            // Payments that have time do not jump the line along with an urgent one.
            let latest = self.pace.first_deadline().saturating_add(SAME_URGENCY_BLOCKS);
            if deadline.is_some_and(|deadline| deadline <= latest) {
                due.retain(|(face, ..)| face.expiry <= latest);
            }
            if deadline.is_some_and(|deadline| {
                !self.pace.may_start(connection, deadline, due.len(), self.context.now_ms)
            }) {
                return;
            }
            let usual_ms = self.usual_lock_ms();
            for (Face { hash, .. }, token, origin, _) in due {
                let link = self.peers.link_to(origin).expect("only releases that can go are due");
                let release = Release { hash, token };
                self.peers.lock_times_mut().on_release(origin, now_ms);
                match self.sessions[&connection].letters_mut().on_sent(hash, link, usual_ms, now_ms)
                {
                    true => self.peers.pass_on(origin, ToPeer::Release(release)),
                    false => self.peers.release_again(origin, release),
                }
            }
            self.sessions[&connection].letters_mut().on_looked_over(blocked, now_ms);
            if blocked.is_some_and(|amount| !self.utxos.can_spare(amount.saturating_mul(4))) {
                self.liquidity.note_shortage(self.chain.height());
            }
            blocked.into_iter().for_each(|amount| self.note_lack_of_room(connection, amount));
        }
        let next_look_ms = self.sessions[&connection].letters().next_look_ms();
        self.effects.is_due(next_look_ms, Timer::Session(connection));
    }

    /// The letter that the payee has released may be a payer's copy, which nobody will lock.
    fn release_twins(&mut self, connection: ConnectionId) {
        if !self.sessions[&connection].letters_mut().take_turn_for_twins(self.context.now_ms) {
            return;
        }
        let session = &self.sessions[&connection];
        for hash in session.letters().without_locks() {
            let first = self.mail.get((session.phone(), hash));
            let Some((first, token)) = first.zip(session.shown().token(&hash)) else { continue };
            for twin in self.mail.twins_of(first) {
                self.peers.release_again(twin.origin, Release { hash, token });
            }
        }
    }

    fn note_lack_of_room(&mut self, connection: ConnectionId, amount: Amount) {
        let channel = self.sessions[&connection].tag().and_then(|tag| self.channels.open(&tag));
        let phone = self.sessions[&connection].phone();
        let most = self.room().most_room(phone, amount);
        if let Some(room) = channel.filter(|_| amount <= most).map(|it| it.state().balances.host) {
            let all = self.room().room_for_letters(phone, room).0.min(most);
            for lack in [amount, all].map(|it| it.saturating_sub(room)) {
                self.liquidity.note_top_up(lack, self.utxos, self.chain.height());
            }
        }
    }

    /// With only one peer, or just after a takeover, the relay has only its own commits to go by.
    fn usual_lock_ms(&self) -> u64 {
        self.peers.lock_times().usual_ms().max(COMMITS_IN_A_LOCK * self.pace.delay_ms())
    }

    /// On a slow link, claiming what fits would add three round trips to the wait of all the rest.
    fn tops_up_first(&mut self, connection: ConnectionId, blocked: Option<Amount>) -> bool {
        let session = &self.sessions[&connection];
        if session.splice() == Splice::NotBefore(0) && blocked.is_some() {
            self.sessions[&connection].letters_mut().set_blocked(blocked);
            return self.room().wanted_room(connection).is_some();
        }
        false
    }

    /// The channel's room, if some letter lacks room and no top-up is on its way.
    fn final_room(&self, connection: ConnectionId) -> Option<Amount> {
        let session = &self.sessions[&connection];
        session.letters().blocked()?;
        let is_put_off = session.splice() != Splice::NotBefore(0);
        self.sessions[&connection]
            .room_to_claim(self.channels, self.recent)
            .filter(|_| is_put_off || self.room().wanted_room(connection).is_none())
    }
}
