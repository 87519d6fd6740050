//! The locks that a channel closed over unopened, and the letters that are gathered for them.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, StateNumber, deadlines};

use crate::invariants::{Broken, holds};
use crate::parts::payee::inbox::OpenLetter;
use crate::parts::payee::pays_faces;
use crate::records::home::Line;

/// The locks of one published state.
pub(crate) struct Found {
    pub state: Option<StateNumber>,
    pub locks: Vec<ClaimLock>,
    pub tip: Height,
    /// If not, their letters only tell what waits for their timeout.
    pub is_in_time: bool,
}

/// For a waived lock to go back, and its payments to be shown again.
const WAIVER_BLOCKS: Height = 2 * deadlines::SETTLE_BLOCKS;

/// The locks of one published state, once the phone has given them up.
struct Waived {
    signatures: Vec<(PaymentHash, Signature)>,
    since: Height,
    is_awaited: bool,
}

/// What one coverage knows of such locks.
#[derive(Default)]
pub(crate) struct Unopened {
    locks: BTreeMap<Line, Found>,
    /// How many payments that still have time lie in locks that stay shut.
    shut_in: BTreeMap<Line, usize>,
    waived: BTreeMap<Line, Waived>,
    /// The wallet's own channel has closed over such locks, and its commitment is not yet final.
    unfinal: Option<Line>,
    /// The payments of those locks that their relay has not yet answered for.
    wanted: BTreeMap<PaymentHash, Line>,
    /// Each is asked for once, so a lock that does not pay in full holds nothing up.
    answered: BTreeSet<(Line, PaymentHash)>,
    /// This turn's answers, which wait for `Wallet::decline_repeats`.
    arrived: BTreeMap<PaymentHash, (Line, Option<OpenLetter>)>,
    letters: BTreeMap<PaymentHash, OpenLetter>,
}

impl Unopened {
    /// They replace what was known of `line`.
    pub fn find(&mut self, line: Line, found: Found) {
        let hashes = found.locks.iter().flat_map(|lock| &lock.hashes);
        let unanswered = hashes.filter(|&&it| !self.answered.contains(&(line, it)));
        self.wanted.retain(|_, it| *it != line);
        self.wanted.extend(unanswered.map(|&it| (it, line)));
        self.locks.insert(line, found);
    }

    pub fn waive(&mut self, line: Line, signatures: Vec<(PaymentHash, Signature)>, tip: Height) {
        self.waived.insert(line, Waived { signatures, since: tip, is_awaited: true });
    }

    pub fn has_waived(&self, line: Line) -> bool {
        self.waived.contains_key(&line)
    }

    pub fn follow_waivers(&mut self, line: Line, are_back: bool, tip: Height) {
        if let Some(waived) = self.waived.get_mut(&line) {
            waived.is_awaited = !are_back && tip < waived.since + WAIVER_BLOCKS;
        }
    }

    pub fn waivers(&self) -> impl Iterator<Item = (Line, PaymentHash, Signature)> {
        let all = self.waived.iter();
        all.flat_map(|(&line, it)| it.signatures.iter().map(move |&(hash, it)| (line, hash, it)))
    }

    pub fn await_finality(&mut self, line: Line, is_awaited: bool) {
        self.unfinal = is_awaited.then_some(line);
    }

    /// A sync asks what is shut in once it has gone offline.
    pub fn end_coverage(&mut self) {
        *self = Self { shut_in: std::mem::take(&mut self.shut_in), ..Self::default() };
    }

    pub fn shut_in(&self) -> usize {
        self.shut_in.values().sum()
    }

    pub fn wanted(&self) -> &BTreeMap<PaymentHash, Line> {
        &self.wanted
    }

    pub(super) fn lacks_letters(&self, line: Line) -> bool {
        self.wanted.values().any(|&it| it == line)
    }

    /// Whether the phone would claim the line's locks, if its relay's answers allow that.
    pub fn may_yet_open(&self, line: Line) -> bool {
        self.lacks_letters(line) && self.locks.get(&line).is_some_and(|it| it.is_in_time)
    }

    pub fn hear(&mut self, hash: PaymentHash, line: Line, letter: Option<OpenLetter>) {
        self.arrived.insert(hash, (line, letter));
    }

    pub(super) fn arrivals(&self) -> impl Iterator<Item = PaymentHash> {
        self.arrived.keys().copied()
    }

    /// It still counts as an answer, though it may have come long before.
    pub(super) fn decline(&mut self, hash: &PaymentHash) {
        self.arrived.get_mut(hash).into_iter().for_each(|(_, letter)| *letter = None);
        self.letters.remove(hash);
    }

    /// Takes in one answer, and gives its line.
    pub fn take_arrival(&mut self) -> Option<Line> {
        let (hash, (line, letter)) = self.arrived.pop_first()?;
        self.wanted.remove(&hash);
        self.answered.insert((line, hash));
        self.letters.extend(letter.map(|letter| (hash, letter)));
        Some(line)
    }

    /// None until every answer for `line` is in, and then all or none, once.
    pub fn take_fair_locks(
        &mut self,
        line: Line,
        lacks_successes: impl Fn(StateNumber) -> bool,
        margins: Margins,
    ) -> Vec<ClaimLock> {
        if self.lacks_letters(line) {
            return Vec::new();
        }
        let Some(Found { state, mut locks, tip, is_in_time }) = self.locks.remove(&line) else {
            return Vec::new();
        };
        if state.is_some_and(lacks_successes) {
            locks.clear();
        }
        let hashes = locks.iter().flat_map(|lock| &lock.hashes);
        let amount = |hash| Some(self.letters.get(hash)?.face.amount);
        let is_fair = is_in_time
            && pays_in_full(&locks, &self.letters)
            && !locks
                .iter()
                .any(|lock| ClaimBatch::is_padded(lock.hashes.iter().filter_map(amount)))
            && hashes.clone().all(|hash| is_mortal(self.letters[hash].face, tip));
        let letters = hashes.filter_map(|hash| self.letters.get(hash));
        let waiting = letters.filter(|it| !is_fair && tip <= margins.cutoff(it.face.expiry));
        self.shut_in.insert(line, waiting.count());
        if is_fair { locks } else { Vec::new() }
    }

    pub fn claim(&mut self, hash: &PaymentHash) -> OpenLetter {
        self.letters.remove(hash).expect("a fair lock pays it")
    }

    pub fn check(&self) -> Result<(), Broken> {
        self.wanted.iter().try_for_each(|(hash, line)| {
            holds(!self.answered.contains(&(*line, *hash)), "no locked letter is wanted twice")?;
            let mut locks = self.locks.get(line).into_iter().flat_map(|it| &it.locks);
            holds(locks.any(|it| it.hashes.contains(hash)), "a letter is wanted only for a lock")
        })
    }

    pub fn lacks_locked_letters(&self, line: Line) -> bool {
        self.lacks_letters(line)
            || self.unfinal == Some(line)
            || self.waived.get(&line).is_some_and(|it| it.is_awaited)
    }

    pub fn new_locked_letters(&self) -> Vec<PaymentHash> {
        self.arrivals().collect()
    }

    pub fn locked_face(&self, hash: &PaymentHash) -> Option<Face> {
        let arrived = self.arrived.get(hash).and_then(|(_, letter)| letter.as_ref());
        arrived.or(self.letters.get(hash)).map(|it| it.face)
    }

    pub fn drop_locked_letter(&mut self, hash: &PaymentHash) {
        self.decline(hash);
    }
}

/// R5's 30 days count from the expiry, which the letter's writer chooses. No relay holds a payment
/// for half as long as this.
pub(crate) fn is_mortal(face: Face, height: Height) -> bool {
    face.expiry <= height.saturating_add(2 * deadlines::MAX_EXPIRY_BLOCKS)
}

/// R4: each claimed letter is known, and is paid once, in full, by its own timeout.
pub(crate) fn pays_in_full(
    claims: &[ClaimLock],
    letters: &BTreeMap<PaymentHash, OpenLetter>,
) -> bool {
    pays_faces(claims, |hash| Some(letters.get(hash)?.face))
}
