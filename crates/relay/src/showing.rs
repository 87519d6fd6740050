//! Which of an awake payee's letters it is shown, and how many at once.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::limits::{MAX_ANNOUNCED_LETTERS, MAX_CLAIM_HASHES};
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, ReleaseToken};

use crate::mail::Turn;

/// A phone's first claim waits until all that it was shown has arrived, so a link must prove itself
/// before it gets more than these.
const USUAL_PLACES: usize = 2 * MAX_CLAIM_HASHES;
/// A phone gets twice as many places as it has claimed payments in this long.
const APPETITE_MS: u64 = 5000;
/// Crowded letters fill less than one lock, so that any other payment joins the next.
const CROWDED_PLACES: usize = MAX_CLAIM_HASHES * 9 / 10;
/// Beside other payers they get this many for each millisecond of the round trip, and at least a
/// third of those. A batch's work then adds little to the others' wait, and the flood still moves.
const SHARED_PLACES_PER_MS: usize = 2;
/// After another payer's letter, this many crowded ones go at that pace.
const SHARED_LETTERS: usize = 2000;
/// Crowded letters are sure of these, and so are those that were set aside, or a payee that is
/// never idle would not get to them.
const SURE_PLACES: usize = 50;
/// In place of an expiry, for a letter that has given its place to another.
const SET_ASIDE: Height = Height::MAX;
const FIRST_HASH: PaymentHash = PaymentHash([0; 32]);

/// The places that a phone has earned.
#[derive(Clone, Copy, Default)]
pub(crate) struct Appetite(u16);

#[derive(Default)]
pub(crate) struct Showing {
    line: BTreeSet<Turn>,
    /// With its release token, once the phone has sent that.
    shown: BTreeMap<PaymentHash, Option<ReleaseToken>>,
    crowded: BTreeSet<PaymentHash>,
    /// Shown again after being set aside.
    retried: BTreeSet<PaymentHash>,
    /// `None` until it is known.
    pub round_trip_ms: Option<u64>,
    /// How many more crowded letters go in small batches.
    shared_letters: usize,
    appetite: Appetite,
    counted_since_ms: u64,
    /// The payments claimed in the last period, and in this one.
    claimed: [usize; 2],
    /// How many letters waited at the start.
    backlog: usize,
}

impl Showing {
    pub fn new(line: BTreeSet<Turn>, appetite: Appetite) -> Self {
        Self { backlog: line.len(), line, appetite, ..Self::default() }
    }

    pub fn backlog(&self) -> usize {
        self.backlog
    }

    pub fn has_claimed(&self) -> bool {
        self.claimed[1] > 0
    }

    pub fn is_empty(&self) -> bool {
        self.line.is_empty() && self.shown.is_empty()
    }

    pub fn queue(&mut self, turn: Turn) {
        self.line.insert(turn);
        self.shared_letters = if turn.0 { self.shared_letters } else { SHARED_LETTERS };
    }

    fn crowded_places(&self) -> usize {
        let round_trip_ms = self.round_trip_ms.filter(|_| self.shared_letters > 0);
        let places = round_trip_ms.map_or(usize::MAX, |ms| SHARED_PLACES_PER_MS * ms as usize);
        places.clamp(CROWDED_PLACES / 3, CROWDED_PLACES)
    }

    fn is_full(&self) -> bool {
        self.shown.len() >= usize::from(self.appetite.0).max(USUAL_PLACES)
    }

    fn first_from(&self, expiry: Height) -> Option<&Turn> {
        self.line.range((true, expiry, FIRST_HASH)..).next()
    }

    /// The letter to send now, if one waits and has a place.
    pub fn show_next(&mut self) -> Option<PaymentHash> {
        let (front, aside) = (self.line.first().filter(|turn| !turn.0), self.first_from(SET_ASIDE));
        let crowded = self.first_from(0).filter(|turn| turn.1 != SET_ASIDE);
        let by_right = [
            aside.filter(|_| self.retried.len() < SURE_PLACES),
            crowded.filter(|_| self.crowded.len() < SURE_PLACES),
            front,
            crowded.filter(|_| self.crowded.len() < self.crowded_places()),
            aside.filter(|_| self.retried.len() < CROWDED_PLACES),
        ];
        let turn @ (is_crowded, expiry, hash) =
            *by_right.into_iter().flatten().next().filter(|_| !self.is_full())?;
        self.line.remove(&turn);
        self.shown.insert(hash, None);
        let kind = if expiry == SET_ASIDE { &mut self.retried } else { &mut self.crowded };
        kind.extend(is_crowded.then_some(hash));
        self.shared_letters = self.shared_letters.saturating_sub(is_crowded.into());
        Some(hash)
    }

    pub fn in_line(&self) -> impl Iterator<Item = &PaymentHash> {
        self.line.iter().map(|(.., hash)| hash)
    }

    /// Whether a letter that has not been tried waits for a place.
    pub fn hides_untried(&self) -> bool {
        self.line.first().is_some_and(|(_, expiry, _)| *expiry != SET_ASIDE)
    }

    /// Whether one that waits could have this letter's place.
    pub fn is_in_the_way(&self, hash: &PaymentHash) -> bool {
        self.is_full() || self.crowded.contains(hash)
    }

    pub fn set_aside(&mut self, hash: PaymentHash) {
        self.withdraw(&hash);
        self.line.insert((true, SET_ASIDE, hash));
    }

    /// Tells whether the letter was shown.
    pub fn withdraw(&mut self, hash: &PaymentHash) -> bool {
        self.crowded.remove(hash);
        self.retried.remove(hash);
        self.shown.remove(hash).is_some()
    }

    /// Tells whether the letter was shown.
    pub fn forget(&mut self, Face { hash, expiry, .. }: Face) -> bool {
        for turn in [(false, expiry, hash), (true, expiry, hash), (true, SET_ASIDE, hash)] {
            self.line.remove(&turn);
        }
        self.withdraw(&hash)
    }

    /// Tells whether this is the first token for a letter that is shown.
    pub fn take_token(&mut self, hash: PaymentHash, token: ReleaseToken) -> bool {
        let slot = self.shown.get_mut(&hash).filter(|slot| slot.is_none());
        slot.map(|slot| *slot = Some(token)).is_some()
    }

    pub fn has(&self, hash: &PaymentHash) -> bool {
        self.shown.contains_key(hash)
    }

    pub fn token(&self, hash: &PaymentHash) -> Option<ReleaseToken> {
        *self.shown.get(hash)?
    }

    pub fn count_claimed(&mut self, payments: usize, now_ms: u64) -> Appetite {
        let periods = (now_ms - self.counted_since_ms) / APPETITE_MS;
        if periods > 0 {
            self.claimed = [if periods == 1 { self.claimed[1] } else { 0 }, 0];
            self.counted_since_ms = now_ms;
        }
        self.claimed[1] += payments;
        let places = 2 * self.claimed[0].max(self.claimed[1]);
        self.appetite = Appetite(places.min(MAX_ANNOUNCED_LETTERS) as u16);
        self.appetite
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn(is_crowded: bool, number: u32) -> Turn {
        let mut hash = FIRST_HASH;
        hash.0[..4].copy_from_slice(&number.to_be_bytes());
        (is_crowded, 100, hash)
    }

    fn show_all(showing: &mut Showing) -> Vec<PaymentHash> {
        std::iter::from_fn(|| showing.show_next()).collect()
    }

    #[test]
    fn the_back_of_the_line_gets_the_next_place_though_the_front_is_never_empty() {
        let mut showing = Showing::new((0..3000).map(|it| turn(false, it)).collect(), Appetite(0));
        let shown = show_all(&mut showing);
        assert_eq!(shown.len(), USUAL_PLACES);
        showing.set_aside(shown[0]);
        showing.queue(turn(true, 5000));
        showing.withdraw(&shown[1]);
        assert_eq!(show_all(&mut showing), [shown[0], turn(true, 5000).2]);
    }

    #[test]
    fn a_flood_leaves_places_for_others() {
        let mut showing = Showing::new((0..3000).map(|it| turn(true, it)).collect(), Appetite(0));
        assert_eq!(show_all(&mut showing).len(), CROWDED_PLACES);
        showing.queue(turn(false, 5000));
        assert_eq!(show_all(&mut showing), [turn(false, 5000).2]);
    }

    #[test]
    fn a_flood_goes_in_smaller_batches_only_beside_other_payers_on_a_fast_link() {
        for (round_trip_ms, has_others, places) in
            [(50, true, 150), (50, false, 450), (300, true, 450)]
        {
            let mut showing =
                Showing::new((0..3000).map(|it| turn(true, it)).collect(), Appetite(0));
            showing.round_trip_ms = Some(round_trip_ms);
            showing.queue(turn(!has_others, 5000));
            assert_eq!(show_all(&mut showing).len(), places + usize::from(has_others));
        }
    }

    #[test]
    fn only_a_phone_that_claims_quickly_is_shown_more_at_once() {
        for (gap_ms, places) in [(700, MAX_ANNOUNCED_LETTERS), (20_000, USUAL_PLACES)] {
            let line = (0..9000).map(|it| turn(false, it)).collect();
            let mut showing = Showing::new(line, Appetite(0));
            (0..7).for_each(|batch| _ = showing.count_claimed(400, batch * gap_ms));
            assert_eq!(show_all(&mut showing).len(), places);
        }
    }
}
