//! The payee's side: from a letter to received.

mod record;

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::{Violation, require};
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::{self, MAX_EXPIRY_BLOCKS};
use tallyfern_wire::limits::MAX_ANNOUNCED_LETTERS;
use tallyfern_wire::payment::{Face, Letter, Note, PaymentSecret};
use tallyfern_wire::phone::{Release, ToRelay, Verdict};
use tallyfern_wire::{Amount, Height, PaymentHash, StateNumber};

pub use self::record::{Incoming, IncomingStage};
use crate::account::{Claims, Custody, Home, Line};
use crate::receipts::{Kind, Receipts};
use crate::towers::{Heights, Placing};
use crate::{Event, Wallet};

/// R5: with no refund token for 30 days, the payee keeps the money.
const TOKEN_WAIT_BLOCKS: Height = MAX_EXPIRY_BLOCKS;

pub(crate) struct OpenLetter {
    pub face: Face,
    secret: PaymentSecret,
    note: Note,
}

impl Wallet {
    pub(crate) fn on_letter(&mut self, letter: &Letter) -> Result<(), Violation> {
        let (hash, session) = (letter.face.hash, self.talk());
        let count = session.letters.len() + session.early_letters.len();
        require(count < 2 * MAX_ANNOUNCED_LETTERS, "too many letters at once")?;
        match self.incoming.get(&hash) {
            Some(got) if self.is_open(got.line) => return Ok(()),
            Some(_) => drop(self.talk().early_letters.insert(hash, letter.clone())),
            None => self.take_letter(letter),
        }
        self.talk().new_letters.push(hash);
        Ok(())
    }

    fn take_letter(&mut self, letter: &Letter) {
        let hash = letter.face.hash;
        let Some(opened) = self.open_letter(letter) else {
            return self.talk().decline(hash);
        };
        let session = self.talk();
        if session.letters.insert(hash, opened).is_none() {
            session.unreleased.push(hash);
        }
    }

    pub(crate) fn open_letter(&mut self, letter: &Letter) -> Option<OpenLetter> {
        let seed = self.setup.seed;
        let key = self.talk().payment_key.get_or_insert_with(|| seed.payment_key());
        letter.open(key).map(|(secret, note)| OpenLetter { face: letter.face, secret, note })
    }

    pub(crate) fn on_letter_withdrawn(&mut self, hash: &PaymentHash) {
        self.talk().letters.remove(hash);
        self.talk().early_letters.remove(hash);
    }

    fn take_early_letters(&mut self) {
        let Some(session) = self.session_mut() else { return };
        session.new_letters.clear();
        let mut early = std::mem::take(&mut session.early_letters);
        let freed: Vec<_> = early.extract_if(.., |it, _| self.incoming.get(it).is_none()).collect();
        self.talk().early_letters = early;
        freed.iter().for_each(|(_, letter)| self.take_letter(letter));
    }

    /// Only while towers answer, as a claim that they cannot guard would tie up the relays.
    pub(crate) fn release_letters(&mut self) {
        self.take_early_letters();
        let is_due = self.trading_session().is_some_and(|it| !it.unreleased.is_empty());
        let home = self.account.usable_home().filter(|home| home.custody == Custody::Own);
        let Some(home) = home.filter(|_| is_due && self.reckoned_height().is_some()) else {
            return;
        };
        // A letter in a claim lock needs its release only if that is cancelled.
        let claimed = home.channel.newest_state().claimed_hashes();
        let claimed: BTreeSet<_> =
            claimed.copied().filter(|_| home.claims != Claims::Refused).collect();
        let session = self.talk();
        for hash in session.unreleased.extract_if(.., |hash| !claimed.contains(hash)) {
            if let Some(letter) = session.letters.get(&hash) {
                let token = letter.secret.release_token();
                session.frames.push(&ToRelay::Release(Release { hash, token }));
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
        // A draft that the phone has signed may wait for the preimages.
        let is_over = home.channel.pending_changes().is_some() && home.claims != Claims::Guarded;
        if state.claims.is_empty() || is_over {
            return;
        }
        match (home.claims, self.height()) {
            _ if session.answered == Some(number) => {}
            // It has signed on an old height. The lock would stand until towers are back.
            (Claims::Untouched, None) if self.has_lost_towers() => {
                self.account.edit_home().claims = Claims::Refused;
                // Its releases last as long as the session, and would bring the lock again.
                self.redial();
            }
            (Claims::Untouched, None) | (Claims::Sent | Claims::Unknown, _) => {}
            (Claims::Untouched, Some(height)) => {
                let hashes: Vec<_> = state.claimed_hashes().copied().collect();
                if self.are_fair(&state.claims, height) && home.custody == Custody::Own {
                    match self.placing(height.high) {
                        Placing::Placed => return self.reveal(&hashes),
                        Placing::Asking => return,
                        Placing::Refused => {}
                    }
                } else {
                    // In case the fault is in this phone's reckoning of the height.
                    self.forget_height();
                }
                self.account.edit_home().claims = Claims::Refused;
                self.decide_claims();
            }
            (Claims::Refused, _) => {
                self.talk().answered = Some(number);
                self.say(&ToRelay::CancelClaims(number));
            }
            (Claims::Guarded, _) => {
                self.talk().answered = Some(number);
                self.say(&ToRelay::Reveal(self.claimed_preimages()));
            }
        }
    }

    pub(crate) fn are_fair(&self, claims: &[ClaimLock], height: Heights) -> bool {
        self.session().is_some_and(|session| pays_in_full(claims, &session.letters))
            && claims.iter().all(|claim| self.leaves_time(claim, height))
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
        let (line, paid_from) = (home.line, Some(home.channel.state().number + 1));
        for hash in hashes {
            let letter = self.talk().letters.remove(hash).expect("the claim was found fair");
            self.add_incoming(letter, line, paid_from);
        }
    }

    pub(crate) fn add_incoming(
        &mut self,
        OpenLetter { face, secret, note }: OpenLetter,
        line: Line,
        paid_from: Option<StateNumber>,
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
            refund_hash: Some(note.refund_hash),
            settled,
            guarded,
            delivered,
            known_to_relay: false,
            paid_from,
        };
        self.incoming.add(hash, self.account.take_number(), payment);
    }

    /// The relay has letters that were never claimed too, and a payer can show any preimage. So each
    /// needs a claim lock that pays it in full, or the lost phone's receipt.
    pub(crate) fn restore_claimed(&mut self, home: &Home, receipts: &Receipts, claimed: &[Letter]) {
        let key = self.setup.seed.payment_key();
        let opened = claimed.iter().filter_map(|it| Some((it.face, it.open(&key)?)));
        let letters: BTreeMap<_, _> = opened
            .map(|(face, (secret, note))| (face.hash, OpenLetter { face, secret, note }))
            .collect();
        let claims = home.states().flat_map(|state| &state.claims);
        let fair = claims.filter(|claim| pays_in_full(std::slice::from_ref(claim), &letters));
        let locked: BTreeSet<_> = fair.flat_map(|claim| &claim.hashes).collect();
        for (hash, letter) in letters {
            let amount = letter.face.amount;
            let vouched = |kind| self.vouched_from((kind, home.ticket.tag), receipts, hash);
            let paid_from = vouched(Kind::Claim(amount)).or(vouched(Kind::ClaimOfAnyAmount));
            let is_fair = locked.contains(&hash) || vouched(Kind::FairLock(amount)).is_some();
            let is_restored = |line| self.account.line(line).is_some_and(Home::is_restored);
            match self.incoming.get(&hash) {
                _ if paid_from.is_none() && !is_fair => {}
                None if self.has_shown(home, &hash) => {}
                None => self.add_incoming(letter, home.line, paid_from),
                Some(got) if !is_restored(got.line) => {}
                // The file knew it, perhaps in a channel that a later copy has spliced.
                Some(_) => {
                    let got = self.incoming.edit(&hash).expect("it is open");
                    let is_same = std::mem::replace(&mut got.line, home.line) == home.line;
                    got.paid_from = paid_from.or(got.paid_from.filter(|_| is_same));
                }
            }
        }
    }

    pub(crate) fn pays_incoming_in_full(&self, claim: &ClaimLock) -> bool {
        pays_faces(std::slice::from_ref(claim), |hash| Some(self.incoming.get(hash)?.face))
    }

    pub(crate) fn on_verdict(&mut self, hash: PaymentHash, verdict: Verdict) {
        match (verdict, self.incoming.get(&hash)) {
            // A backup that is still to come may have the payment.
            (_, None) if self.account.unasked.contains_key(&self.dialled_relay()) => return,
            (_, None) => {}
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
                if got.refund_hash.is_none() {
                    self.leave_unproved(&hash);
                    return self.say(&ToRelay::VerdictStored(hash));
                }
                let waits = self.is_open(got.line);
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

    /// R18: whatever the claim has paid is kept, and nothing is said of the payer.
    pub(crate) fn leave_unproved(&mut self, hash: &PaymentHash) {
        let Some(got) = self.incoming.edit(hash) else { return };
        if got.stage == IncomingStage::Pending {
            got.stage = IncomingStage::Elsewhere;
        }
        let (is_settled, line) = (got.settled, got.line);
        // R19: a lock that stands opens only with all its preimages.
        if is_settled || self.account.line(line).is_none_or(Home::is_closed) {
            self.incoming.finish(hash);
        }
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
        let (is_told, is_settled, line) = (got.delivered, got.settled, got.line);
        // Its letter may have come again while it was pending.
        self.decline_repeat(*hash);
        if is_settled {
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
            got.settled
                && got.guarded
                && height >= got.face.expiry.saturating_add(TOKEN_WAIT_BLOCKS)
        };
        self.incoming.select(unclaimed).iter().for_each(|hash| self.show_received(hash));
    }
}

/// R4: each claimed letter is known, and is paid once, in full, by its own timeout.
pub(crate) fn pays_in_full(
    claims: &[ClaimLock],
    letters: &BTreeMap<PaymentHash, OpenLetter>,
) -> bool {
    pays_faces(claims, |hash| Some(letters.get(hash)?.face))
}

fn pays_faces(claims: &[ClaimLock], face_of: impl Fn(&PaymentHash) -> Option<Face>) -> bool {
    let mut seen = BTreeSet::new();
    claims.iter().all(|claim| {
        let total = claim.hashes.iter().try_fold(0, |sum: Amount, hash| {
            let face = face_of(hash)?;
            let is_in_time = claim.timeout <= deadlines::claim_timeout(face.expiry);
            sum.checked_add(face.amount).filter(|_| is_in_time && seen.insert(hash))
        });
        total == Some(claim.amount)
    })
}
