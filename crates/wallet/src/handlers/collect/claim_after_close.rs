//! Claiming the locks that a channel closed over before two towers had their record (R4).
//!
//! While such a lock stands, its payments can be paid in no other way. One that is too late is waived.
//! Letters last only for a session, so the phone asks the channel's relay for them again. A state's
//! locks are opened all or none, so that any two records of one state take the same locks.

use tallyfern_channel::closing::{Fate, Resolution};
use tallyfern_channel::tx::waive_claims;
use tallyfern_channel::{LiveState, State};
use tallyfern_wire::channel::{ClaimLock, Side};
use tallyfern_wire::deadlines::{MAX_EXPIRY_BLOCKS, SETTLE_BLOCKS, is_final};
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Height, PaymentHash};

use crate::borrows::ClaimAfterCloseHandler;
use crate::parts::payee::unopened::{Found, is_mortal};
use crate::records::home::{Home, Line};

impl ClaimAfterCloseHandler<'_> {
    pub fn note_unopened_locks(&mut self, line: Line, resolution: &Resolution, tip: Height) {
        self.towers.note_awake_at(tip);
        let home = self.channels.line(line).expect("it was just resolved");
        let is_unopened = |hash: &PaymentHash| {
            resolution.claims.get(hash) == Some(&Fate::Open) && self.incoming.get(hash).is_none()
        };
        // What the phone has revealed, it follows by its payments.
        let unopened = irrevocable_state(home, resolution, tip).filter(|(live, _)| {
            !has_revealed_in(home, &live.state) && live.state.claimed_hashes().all(is_unopened)
        });
        let mut locks = unopened.map(|(live, _)| live.state.claims.clone()).unwrap_or_default();
        let state = unopened.map(|(live, _)| live.state.number);
        let is_in_time = unopened.is_some_and(|(_, published)| {
            !home.has_waived
                // No payment lives longer, whatever timeout the relay has put on the lock.
                && tip < published.saturating_add(MAX_EXPIRY_BLOCKS)
                && self.claims().may_begin_claim(home, &locks, published, tip)
                && locks.iter().all(|lock| tip + SETTLE_BLOCKS <= lock.timeout)
        });
        if let Some((live, _)) = unopened.filter(|_| !is_in_time)
            && !self.unopened.has_waived(line)
            && self.may_waive(home, resolution, &live.state, tip)
        {
            let (terms, key) = (home.channel.terms(), home.channel.keys().signer());
            self.unopened.waive(line, waive_claims(terms, &live.state, key), tip);
        }
        let is_over = |fate: &Fate| match *fate {
            Fate::TimedOut { height } => is_final(height, tip),
            fate => fate != Fate::Open,
        };
        self.unopened.follow_waivers(
            line,
            resolution.done || resolution.claims.values().all(is_over),
            tip,
        );
        // A relay that the phone has left must hold up no sync over a lock that stays shut.
        locks.retain(|_| is_in_time || home.ticket.relay == self.relays.relay);
        let is_unfinal = resolution.has_unopened
            && resolution.ending.is_some_and(|it| !is_final(it.height, tip));
        if self.channels.home.as_ref().is_some_and(|it| it.line == line) {
            self.unopened.await_finality(line, is_unfinal);
        }
        // A relay that has given its backup is closing the channel.
        let is_coming = home.has_had_backup
            && resolution.ending.is_none()
            && home.report().is_none_or(|it| it.exit_height.is_none());
        // The waiver leaves only once this is stored.
        if self.unopened.has_waived(line) && !home.has_waived {
            self.channels.edit_line(line).has_waived = true;
        }
        self.guard_claim().note_owed_claim(line, is_unfinal || is_coming);
        self.unopened.find(line, Found { state, locks, tip, is_in_time });
        self.open_fair_locks(line);
        self.guard_opened_locks(line, resolution, tip);
    }

    /// R25: only if no preimage has left the wallet, and the cutoff is so long past that no
    /// copy of it could wake in time. A restored wallet cannot know what its lost phone has revealed.
    fn may_waive(&self, home: &Home, resolution: &Resolution, state: &State, tip: Height) -> bool {
        let publisher = resolution.ending.and_then(|it| it.commitment).map(|it| it.by);
        publisher == Some(Side::Host)
            && !home.is_restored()
            && !home.was_undone()
            && state.claimed_hashes().all(|hash| !home.shown.contains(hash))
            && state.claims.iter().all(|lock| self.claims().is_past_waiting(lock, tip))
    }

    fn guard_opened_locks(&mut self, line: Line, resolution: &Resolution, tip: Height) {
        let home = self.channels.line(line).expect("it was just resolved");
        let Some((live, published)) = irrevocable_state(home, resolution, tip) else { return };
        let locks = &live.state.claims;
        let preimages = locks.iter().map(|lock| self.claims().preimages_of(home, lock));
        let Some(preimages) = preimages.collect::<Option<Vec<_>>>() else { return };
        let payments = || live.state.claimed_hashes().filter_map(|hash| self.incoming.get(hash));
        // A payment from before 0.3.0 names no paying state, and only its channel tells.
        let has_revealed = payments().all(|got| got.paying_state().is_some())
            || (!home.is_restored() && has_revealed_in(home, &live.state));
        // A backup may show a claim lock that was cancelled, and only towers can tell. A penalty bids
        // patiently, so a relay could keep it out for a while.
        let crowded_at = self.chain.crowded_at();
        let has_stood = tip >= published.max(crowded_at) + SETTLE_BLOCKS || !home.is_restored();
        let may_begin = (resolution.penalty_taken == 0 || !home.is_restored())
            && self.claims().may_begin_claim(home, locks, published, tip)
            && payments().all(|got| is_mortal(got.face, tip));
        // A diary lacks the relay's signatures on second stages, so towers could not use the record.
        let publisher = resolution.ending.and_then(|it| it.commitment).map(|it| it.by);
        let is_usable = publisher == Some(Side::Host) || live.their_commitment.is_some();
        if is_usable && !home.has_waived && (has_revealed || may_begin) {
            let live = live.clone();
            self.guard_claim().note_owed_claim(line, true);
            if has_revealed || has_stood {
                self.guard_claim().send_closed_claim(line, &live, &preimages.concat());
            }
        }
    }

    pub fn ask_for_locked_letters(&mut self) {
        let wanted = self.unopened.wanted().iter();
        let here = wanted.filter(|(_, it)| self.conversation().is_here(**it));
        for (hash, line) in Vec::from_iter(here.map(|(&hash, &line)| (hash, line))) {
            if self.link.talk().inquiries.ask_for_letter(line, hash) {
                self.link.say(&ToRelay::AskLetter(hash));
            }
        }
        for (line, hash, signature) in Vec::from_iter(self.unopened.waivers()) {
            if self.conversation().is_here(line) && self.link.talk().inquiries.waive_claim(hash) {
                self.link.say(&ToRelay::WaiveClaim(hash, signature));
            }
        }
    }

    pub fn on_locked_letter(&mut self, hash: PaymentHash, letter: Option<&Letter>) {
        let line = self.unopened.wanted().get(&hash).copied();
        let Some(line) = line.filter(|&line| self.conversation().is_here(line)) else { return };
        let (letter, seed) = (letter.filter(|it| it.face.hash == hash), self.settings.seed);
        let opened = letter.and_then(|it| self.link.talk().inbox.open(it, &seed));
        self.unopened.hear(hash, line, opened);
    }

    pub fn take_locked_letters(&mut self) {
        while let Some(line) = self.unopened.take_arrival() {
            let was_awaited = self.channels.line(line).is_some_and(|it| !it.is_closed());
            self.open_fair_locks(line);
            // The close may be over with the last answer.
            if was_awaited && !self.unopened.may_yet_open(line) {
                self.chain.read_chain_now();
            }
        }
    }

    /// Storing the payments comes first. Their record then follows a reading of the chain.
    fn open_fair_locks(&mut self, line: Line) {
        // Without them the locks may be blank, and their letters belong to another channel (R32).
        let channel = self.channels.line(line).map(|home| &home.channel);
        let lacks_successes = |state| {
            channel.is_some_and(|it| {
                it.live_states()
                    .any(|live| live.state.number == state && live.lacks_successes(it.terms().kind))
            })
        };
        let locks: Vec<ClaimLock> =
            self.unopened.take_fair_locks(line, lacks_successes, self.directory.margins);
        let hashes = || locks.iter().flat_map(|lock| &lock.hashes);
        if locks.is_empty() || hashes().any(|hash| self.incoming.get(hash).is_some()) {
            return;
        }
        for hash in hashes() {
            let letter = self.unopened.claim(hash);
            // No other channel may claim it too.
            self.link.session_mut().into_iter().for_each(|session| drop(session.inbox.claim(hash)));
            self.claim_letters().add_incoming(letter, line, None);
        }
        self.chain.read_chain_now();
    }
}

fn has_revealed_in(home: &Home, state: &State) -> bool {
    home.has_revealed() && home.channel.state().number == state.number
}

/// The published state and its block, if it has locks that the phone has not shown. Only a final
/// commitment makes them irrevocable. A revoked one's go with the penalty.
fn irrevocable_state<'a>(
    home: &'a Home,
    resolution: &Resolution,
    tip: Height,
) -> Option<(&'a LiveState, Height)> {
    let ending =
        resolution.ending.filter(|it| resolution.has_unopened && is_final(it.height, tip))?;
    let mut states = home.unheard.iter().map(|it| it.live()).chain(home.channel.live_states());
    Some((states.find(|live| home.is_commitment_of(&live.state, ending.txid))?, ending.height))
}
