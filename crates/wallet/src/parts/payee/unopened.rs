//! The locks that a channel closed over unopened, and the letters that are gathered for them.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::ClaimBatch;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, deadlines};

use crate::invariants::{Broken, holds};
use crate::parts::payee::inbox::OpenLetter;
use crate::parts::payee::pays_faces;
use crate::records::home::Line;

/// What one coverage knows of such locks.
#[derive(Default)]
pub(crate) struct Unopened {
    /// With the tip at which they were found.
    locks: BTreeMap<Line, (Vec<ClaimLock>, Height)>,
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
    pub fn find(&mut self, line: Line, locks: Vec<ClaimLock>, tip: Height) {
        let hashes = locks.iter().flat_map(|lock| &lock.hashes);
        let unanswered = hashes.filter(|&&it| !self.answered.contains(&(line, it)));
        self.wanted.retain(|_, it| *it != line);
        self.wanted.extend(unanswered.map(|&it| (it, line)));
        self.locks.insert(line, (locks, tip));
    }

    pub fn wanted(&self) -> &BTreeMap<PaymentHash, Line> {
        &self.wanted
    }

    pub(super) fn lacks_letters(&self, line: Line) -> bool {
        self.wanted.values().any(|&it| it == line)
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
    pub fn take_fair_locks(&mut self, line: Line) -> Vec<ClaimLock> {
        if self.lacks_letters(line) {
            return Vec::new();
        }
        let (locks, tip) = self.locks.remove(&line).unwrap_or_default();
        let mut hashes = locks.iter().flat_map(|lock| &lock.hashes);
        let amount = |hash| Some(self.letters.get(hash)?.face.amount);
        let is_fair = pays_in_full(&locks, &self.letters)
            && !locks
                .iter()
                .any(|lock| ClaimBatch::is_padded(lock.hashes.iter().filter_map(amount)))
            && hashes.all(|hash| is_mortal(self.letters[hash].face, tip));
        if is_fair { locks } else { Vec::new() }
    }

    pub fn claim(&mut self, hash: &PaymentHash) -> OpenLetter {
        self.letters.remove(hash).expect("a fair lock pays it")
    }

    pub fn check(&self) -> Result<(), Broken> {
        self.wanted.iter().try_for_each(|(hash, line)| {
            holds(!self.answered.contains(&(*line, *hash)), "no locked letter is wanted twice")?;
            let mut locks = self.locks.get(line).into_iter().flat_map(|it| &it.0);
            holds(locks.any(|it| it.hashes.contains(hash)), "a letter is wanted only for a lock")
        })
    }

    pub fn lacks_locked_letters(&self, line: Line) -> bool {
        self.lacks_letters(line)
    }

    pub fn new_locked_letters(&self) -> Vec<PaymentHash> {
        self.arrivals().collect()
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
