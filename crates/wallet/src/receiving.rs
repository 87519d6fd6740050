//! The payee's side: from a letter to received.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::{Violation, require};
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::{self, MAX_EXPIRY_BLOCKS};
use tallyfern_wire::limits::MAX_ANNOUNCED_LETTERS;
use tallyfern_wire::payment::{Face, Letter, Note, PaymentSecret};
use tallyfern_wire::phone::{Release, ToRelay, Verdict};
use tallyfern_wire::{Amount, Height, PaymentHash, Preimage, RefundHash};

use crate::account::{Claims, Home, Line};
use crate::foresight::Cue;
use crate::receipts::Receipts;
use crate::towers::Heights;
use crate::{Event, Incoming, IncomingStage, Wallet};

/// R5: with no refund token for 30 days, the payee keeps the money.
const TOKEN_WAIT_BLOCKS: Height = MAX_EXPIRY_BLOCKS;

pub(crate) struct OpenLetter {
    pub face: Face,
    secret: PaymentSecret,
    note: Note,
}

impl Wallet {
    pub(crate) fn on_letter(&mut self, letter: &Letter) -> Result<(), Violation> {
        let (face, seed) = (letter.face, self.setup.seed);
        if self.incoming.get(&face.hash).is_some() {
            return Ok(());
        }
        let session = self.talk();
        require(session.letters.len() < 2 * MAX_ANNOUNCED_LETTERS, "too many letters at once")?;
        let key = session.payment_key.get_or_insert_with(|| seed.payment_key());
        let Some((secret, note)) = letter.open(key) else {
            self.say(&ToRelay::Decline(face.hash));
            return Ok(());
        };
        if session.letters.insert(face.hash, OpenLetter { face, secret, note }).is_none() {
            session.unreleased.push(face.hash);
        }
        Ok(())
    }

    pub(crate) fn on_letter_withdrawn(&mut self, hash: &PaymentHash) {
        self.talk().letters.remove(hash);
    }

    /// Only while towers answer, as a claim that they cannot guard would tie up the relays.
    pub(crate) fn release_letters(&mut self) {
        let is_fit = self.account.usable_home().is_some_and(|home| !home.restored);
        if !is_fit || self.trading_session().is_none() || self.height().is_none() {
            return;
        }
        let session = self.talk();
        for hash in std::mem::take(&mut session.unreleased) {
            if let Some(letter) = session.letters.get(&hash) {
                let token = letter.secret.release_token();
                session.frames.push(&ToRelay::Release(Release { hash, token }));
                session.cue = session.cue.max(Cue::Release);
            }
        }
    }

    /// Reveals or cancels, for all the claim locks of the current state together.
    pub(crate) fn decide_claims(&mut self) {
        let (Some(session), Some(home)) = (self.trading_session(), self.account.usable_home())
        else {
            return;
        };
        let state = home.channel.state();
        let number = state.number;
        if state.claims.is_empty() || home.channel.pending_changes().is_some() {
            return;
        }
        match (home.claims, self.height()) {
            _ if session.answered == Some(number) => {}
            (Claims::Untouched, None) | (Claims::Sent | Claims::Unknown, _) => {}
            (Claims::Untouched, Some(height)) => {
                let hashes: Vec<_> = state.claimed_hashes().copied().collect();
                let is_fair = pays_in_full(&state.claims, &session.letters)
                    && state.claims.iter().all(|claim| self.leaves_time(claim, height));
                if is_fair && !home.restored {
                    return self.reveal(&hashes);
                }
                // In case the fault is in this phone's reckoning of the height.
                self.forget_height();
                self.account.edit_home().claims = Claims::Refused;
                self.decide_claims();
            }
            (Claims::Refused, _) => {
                self.talk().answered = Some(number);
                self.say_cancel();
            }
            (Claims::Guarded, _) => {
                self.talk().answered = Some(number);
                self.say(&ToRelay::Reveal(self.claimed_preimages()));
            }
        }
    }

    /// R4: time to reveal, and half the window that each note would get alone.
    fn leaves_time(&self, claim: &ClaimLock, Heights { low, high }: Heights) -> bool {
        let letters = &self.session().expect("claims are decided in a session").letters;
        let penalty_window = self.setup.directory.penalty_window;
        let has_window = |letter: &OpenLetter| {
            let timeout = deadlines::claim_timeout(letter.face.expiry);
            claim.window >= deadlines::claim_window(timeout, low, penalty_window) / 2
        };
        claim.hashes.iter().all(|hash| letters.get(hash).is_some_and(has_window))
            && high < claim.payee_deadline()
    }

    /// Storing the payments comes first; `consult_towers` then sends the preimages.
    fn reveal(&mut self, hashes: &[PaymentHash]) {
        let home = self.account.edit_home();
        home.claims = Claims::Sent;
        let line = home.line;
        for hash in hashes {
            let letter = self.talk().letters.remove(hash).expect("the claim was found fair");
            let refund_hash = Some(letter.note.refund_hash);
            self.add_incoming(letter, line, refund_hash);
        }
    }

    fn add_incoming(
        &mut self,
        OpenLetter { face, secret, note }: OpenLetter,
        line: Line,
        refund_hash: Option<RefundHash>,
    ) {
        let (hash, memo) = (face.hash, note.memo);
        self.emit(Event::Pending { hash, amount: face.amount, memo: memo.clone() });
        let (stage, preimage) = (IncomingStage::Pending, secret.preimage());
        let (settled, guarded, delivered) = (false, false, false);
        let payment = Incoming {
            face,
            memo,
            stage,
            preimage,
            line,
            refund_hash,
            settled,
            guarded,
            delivered,
            known_to_relay: false,
        };
        self.incoming.add(hash, self.account.take_number(), payment);
    }

    /// The relay has letters that were never claimed too, so each needs its proof: claim locks that
    /// pay in full, or a preimage, which the lost phone revealed only under such locks.
    pub(crate) fn restore_claimed(
        &mut self,
        home: &mut Home,
        receipts: &Receipts,
        claimed: &[(Letter, Option<Preimage>)],
    ) {
        let (key, state) = (self.setup.seed.payment_key(), home.channel.state());
        let opened = claimed.iter().filter_map(|(it, _)| Some((it.face, it.open(&key)?)));
        let letters: BTreeMap<_, _> = opened
            .map(|(face, (secret, note))| (face.hash, OpenLetter { face, secret, note }))
            .collect();
        let locked: BTreeSet<_> = state.claimed_hashes().copied().collect();
        let proven: BTreeSet<_> = claimed.iter().filter_map(|it| Some(it.1?.hash())).collect();
        // One copy may have refused what another then revealed.
        let is_refused = self.was_refused(home, receipts) && locked.is_disjoint(&proven);
        let is_whole = !is_refused && pays_in_full(&state.claims, &letters);
        // On chain each lock goes its own way, and the letters of one that has gone are dropped.
        let stands_alone = |claim: &&ClaimLock| {
            home.report().is_some()
                && !is_refused
                && pays_in_full(std::slice::from_ref(claim), &letters)
        };
        let explained = state.claims.iter().filter(|claim| is_whole || stands_alone(claim));
        let explained: BTreeSet<_> = explained.flat_map(|claim| claim.hashes.clone()).collect();
        for (hash, letter) in letters {
            let is_settled = !locked.contains(&hash);
            let is_revealed = proven.contains(&hash);
            if (is_revealed || explained.contains(&hash)) && self.incoming.get(&hash).is_none() {
                self.add_incoming(letter, home.line, None);
                let got = self.incoming.edit(&hash).expect("it was just added");
                (got.settled, got.known_to_relay) = (is_settled, is_revealed);
            }
        }
        // Unless it left its word, the lost phone may have revealed, so the locks are never cancelled.
        if is_refused {
            home.claims = Claims::Refused;
        } else if !locked.is_empty() {
            home.claims = if is_whole { Claims::Sent } else { Claims::Unknown };
        }
    }

    pub(crate) fn on_verdict(&mut self, hash: PaymentHash, verdict: Verdict) {
        match (verdict, self.incoming.get(&hash)) {
            (_, None) if self.has_unrevealed_claim(&hash) => return,
            (_, None) => return self.acknowledge_repeat(&ToRelay::VerdictStored(hash)),
            (_, Some(got)) if !self.is_here(got.line) => {}
            // The relay keeps it for a restored wallet until the payment is shown.
            (Verdict::Delivered, Some(got)) if got.stage == IncomingStage::Pending => {
                return self.note_progress(&hash, |got| got.delivered = true);
            }
            (Verdict::Refunded(token), Some(got)) if got.stage != IncomingStage::Received => {
                // No relay can check a token, so an honest one passes on a payer's forgery too.
                if got.refund_hash.is_some_and(|hash| hash != token.hash()) {
                    return self.emit(Event::Trouble("a refund token is forged".into()));
                }
                let waits = self.is_open(got.line) && (got.refund_hash.is_some() || !got.settled);
                // R19: a lock that stands opens only with all its preimages. The chain ends it.
                let is_locked =
                    !got.settled && self.account.line(got.line).is_some_and(|it| !it.is_closed());
                self.show_lapsed(&hash);
                if waits {
                    return self.offer_repayment(hash);
                }
                if !is_locked {
                    self.incoming.finish(&hash);
                }
            }
            _ => {}
        }
        self.say(&ToRelay::VerdictStored(hash));
    }

    /// A verdict on such a claim is for the copy of the wallet that did reveal.
    fn has_unrevealed_claim(&self, hash: &PaymentHash) -> bool {
        let unrevealed =
            self.account.homes().filter(|home| !home.has_revealed() && !home.is_closed());
        let mut states = unrevealed.flat_map(|home| home.channel.live_states());
        states.any(|live| live.state.claimed_hashes().any(|claimed| claimed == hash))
    }

    pub(crate) fn on_claim_guarded(&mut self, hash: &PaymentHash) {
        self.note_progress(hash, |got| got.guarded = true);
    }

    /// R5: the relay's word alone shows nothing, as it could still time the claim out.
    pub(crate) fn note_progress(&mut self, hash: &PaymentHash, note: impl FnOnce(&mut Incoming)) {
        let Some(got) = self.incoming.edit(hash) else { return };
        note(got);
        if got.delivered && got.guarded {
            self.show_received(hash);
        }
    }

    pub(crate) fn show_received(&mut self, hash: &PaymentHash) {
        let pending = self.incoming.edit(hash).filter(|got| got.stage == IncomingStage::Pending);
        let Some(got) = pending else { return };
        got.stage = IncomingStage::Received;
        let event =
            Event::Received { hash: *hash, amount: got.face.amount, memo: got.memo.clone() };
        let (is_told, line) = (got.delivered, got.line);
        if got.settled {
            self.incoming.finish(hash);
        }
        if is_told && self.is_here(line) {
            self.say(&ToRelay::VerdictStored(*hash));
        }
        self.emit(event);
    }

    pub(crate) fn show_lapsed(&mut self, hash: &PaymentHash) {
        let pending = self.incoming.edit(hash).filter(|got| got.stage == IncomingStage::Pending);
        let Some(got) = pending else { return };
        got.stage = IncomingStage::Lapsed;
        let amount = got.face.amount;
        self.emit(Event::Lapsed { hash: *hash, amount });
    }

    pub(crate) fn on_claim_settled(&mut self, hash: &PaymentHash) {
        let Some(got) = self.incoming.edit(hash) else { return };
        got.settled = true;
        match got.stage {
            IncomingStage::Pending => {}
            IncomingStage::Received | IncomingStage::Elsewhere => self.incoming.finish(hash),
            IncomingStage::Lapsed => self.offer_repayment(*hash),
        }
    }

    fn offer_repayment(&mut self, hash: PaymentHash) {
        let settled = self.incoming.get(&hash).filter(|got| got.settled);
        match settled.map(|got| (got.refund_hash, got.line)) {
            Some((Some(_), line)) if self.is_open(line) => self.say(&ToRelay::Repay(hash)),
            Some(_) => self.incoming.finish(&hash),
            None => {}
        }
    }

    fn is_open(&self, line: Line) -> bool {
        self.account.usable_home().is_some_and(|home| home.line == line)
    }

    pub(crate) fn keep_unclaimed_money(&mut self, height: Height) {
        let unclaimed = |got: &Incoming| {
            got.settled && height >= got.face.expiry.saturating_add(TOKEN_WAIT_BLOCKS)
        };
        self.incoming.select(unclaimed).iter().for_each(|hash| self.show_received(hash));
    }
}

/// R4: each claimed letter is known, and is paid once, in full, by its own timeout.
fn pays_in_full(claims: &[ClaimLock], letters: &BTreeMap<PaymentHash, OpenLetter>) -> bool {
    let mut seen = BTreeSet::new();
    claims.iter().all(|claim| {
        let total = claim.hashes.iter().try_fold(0, |sum: Amount, hash| {
            let face = letters.get(hash)?.face;
            let is_in_time = claim.timeout <= deadlines::claim_timeout(face.expiry);
            sum.checked_add(face.amount).filter(|_| is_in_time && seen.insert(hash))
        });
        total == Some(claim.amount)
    })
}
