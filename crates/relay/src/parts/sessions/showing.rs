//! Which of an awake payee's letters it is shown, and how many at once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use tallyfern_wire::limits::{
    LETTER_BATCH_MS, MAX_ANNOUNCED_LETTERS, MAX_CLAIM_HASHES, MAX_CLAIMED_PAYMENTS, NAP_MS,
};
use tallyfern_wire::payment::Face;
use tallyfern_wire::purse::MAX_AWAITED_NOTES;
use tallyfern_wire::{Height, PaymentHash, ReleaseToken};

use crate::parts::mail::LetterRank;
use crate::timing::{APPETITE_MS, GATHER_MS, LONGEST_RELEASE_GAP_MS, ROTATION_MS};

/// A phone's first claim waits behind all that it was shown, so a link must prove itself before it
/// gets much of a long backlog. The greeting has these, which are enough to measure it.
pub(super) const FIRST_PLACES: usize = 20;
/// A greeting has a whole backlog of up to this many, which fit the first answer to a hello.
pub(super) const WHOLE_BACKLOG: usize = 110;
/// A greeting also has those that are in a claim lock, up to these, or the phone must cancel it.
const RESUMED_PLACES: usize = 128;
/// The narrowest link carries the record of this many in time.
const NARROW_BATCH: usize = 32;
/// A link is taken for the narrowest unless it is measured at more than this.
const NARROW_MEASURE: u16 = 40;
/// One batch's letters come down while another's records go up.
const BATCHES_SHOWN: usize = 2;
/// Once the phone has answered.
const LEAST_PLACES: usize = BATCHES_SHOWN * NARROW_BATCH;
/// More do not fit 30 s at 8 kbit/s.
const LONG_BACKLOG: usize = 4 * FIRST_PLACES;
/// Their claim record has the second smallest size.
const FIRST_BATCH: usize = 5;
/// For a phone that has found its link wide enough.
const USUAL_PLACES: usize = MAX_CLAIMED_PAYMENTS;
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

/// What a phone's link has shown that it can take.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Appetite {
    #[default]
    Unknown,
    Narrow,
    Earned {
        places: usize,
        at_ms: u64,
    },
}

impl Appetite {
    fn places(self) -> usize {
        if let Self::Earned { places, .. } = self { places } else { 0 }
    }

    pub fn is_worth_keeping(self) -> bool {
        self == Self::Narrow || self.places() > WHOLE_BACKLOG
    }

    /// For a leader that has just taken over, and so knows only the claims that stand. Their phone
    /// would cancel them for want of their letters, and they were made to fit its link.
    pub fn or_of_claims(self, in_claims: usize, at_ms: u64) -> Self {
        match self {
            Self::Unknown if in_claims > NARROW_BATCH => Self::Earned {
                places: (BATCHES_SHOWN * in_claims).min(MAX_ANNOUNCED_LETTERS),
                at_ms,
            },
            _ => self,
        }
    }

    pub fn at(self, now_ms: u64) -> Self {
        match self {
            Self::Earned { at_ms, .. } if now_ms > at_ms + NAP_MS => Self::Unknown,
            _ => self,
        }
    }
}

/// Every place in the line that a letter can have.
fn turns_of(Face { hash, expiry, .. }: Face) -> [LetterRank; 3] {
    [(false, expiry, hash), (true, expiry, hash), (true, SET_ASIDE, hash)]
}

#[derive(Default)]
pub(crate) struct Showing {
    line: BTreeSet<LetterRank>,
    /// Taken out of the line while they cannot be paid.
    passed_over: BTreeSet<LetterRank>,
    /// With its release token, once the phone has sent that.
    shown: BTreeMap<PaymentHash, Option<ReleaseToken>>,
    /// Those of them that have given their places to others.
    placeless: BTreeSet<PaymentHash>,
    crowded: BTreeSet<PaymentHash>,
    /// Shown again after being set aside.
    retried: BTreeSet<PaymentHash>,
    /// Those that were set aside are shown in turn, from this hash on.
    last_retried: Option<PaymentHash>,
    /// When the last rotation began, and how many more places it may free.
    rotation: (u64, usize),
    /// In the line, and to be shown before the rest.
    favoured: Option<LetterRank>,
    /// In the line, and in a state that the phone has signed. The last is shown first.
    resumed: Vec<LetterRank>,
    /// `None` until it is known.
    pub(super) round_trip_ms: Option<u64>,
    /// How many more crowded letters go in small batches.
    shared_letters: usize,
    appetite: Appetite,
    /// The places that it had earned before this session.
    places_before: usize,
    /// What the phone has said that its link can carry.
    most: Option<usize>,
    in_claims: usize,
    counted_since_ms: u64,
    /// The payments claimed in the last period, and in this one.
    claimed: [usize; 2],
    /// How many letters waited at the start.
    backlog: usize,
    has_batched: bool,
    /// How many batches the phone has claimed.
    claims: usize,
}

impl Showing {
    /// Starts again, on the same link. The `resumed` letters are in a claim lock already, which fails
    /// unless the phone has them all. So they are shown first.
    pub fn afresh(
        &self,
        line: BTreeSet<LetterRank>,
        appetite: Appetite,
        mut resumed: Vec<LetterRank>,
    ) -> Self {
        let Self { round_trip_ms, most, .. } = *self;
        let (backlog, in_claims) = (line.len(), resumed.len());
        resumed.reverse();
        let known =
            Self { round_trip_ms, most, places_before: appetite.places(), ..Self::default() };
        Self { line, resumed, appetite, in_claims, backlog, ..known }
    }

    pub fn show_at_most(&mut self, letters: u16) {
        self.most = Some(if letters > NARROW_MEASURE { letters.into() } else { NARROW_BATCH });
    }

    /// How many letters the link carries in the time of one batch, if the phone has said.
    pub fn most(&self) -> Option<usize> {
        self.most
    }

    /// The places that the phone has earned by its claims, if those are more than any greeting has.
    pub fn busy_places(&self) -> Option<usize> {
        Some(self.appetite.places()).filter(|&places| places > WHOLE_BACKLOG)
    }

    pub fn is_narrow(&self) -> bool {
        self.most == Some(NARROW_BATCH)
    }

    /// The link must carry a batch's claim record before the phone gives its relay up.
    fn most_in_any_batch(&self) -> usize {
        self.most.unwrap_or(usize::MAX).min(MAX_CLAIMED_PAYMENTS)
    }

    pub fn most_in_a_batch(&self) -> usize {
        let is_first = self.is_starting_small() && !self.has_batched;
        if is_first { FIRST_BATCH } else { self.most_in_any_batch() }
    }

    pub fn begin_batch(&mut self) {
        self.has_batched = true;
    }

    /// How long a batch waits for a flight's next release: the round trip that another batch would
    /// cost, and the link's time for two frames of letters.
    pub fn release_gap_ms(&self) -> u64 {
        let frames_ms =
            self.most.map_or(0, |most| FIRST_PLACES as u64 * LETTER_BATCH_MS / most as u64);
        (self.round_trip_ms.unwrap_or(0) + frames_ms).clamp(GATHER_MS.0, LONGEST_RELEASE_GAP_MS)
    }

    /// A second flight would cost the rest of a short backlog a round trip.
    fn first_places(&self) -> usize {
        let whole = if self.appetite == Appetite::Narrow { LEAST_PLACES } else { WHOLE_BACKLOG };
        if (FIRST_PLACES..=whole).contains(&self.backlog) { self.backlog } else { FIRST_PLACES }
    }

    /// No wake on the narrowest link gets through such a backlog, so even a short one is to get some.
    /// Further letters would delay the first claim, or its verdicts.
    fn is_starting_small(&self) -> bool {
        self.is_narrow() && self.backlog > LONG_BACKLOG && self.in_claims == 0 && self.claims < 2
    }

    pub fn round_trip_ms(&self) -> Option<u64> {
        self.round_trip_ms
    }

    pub fn backlog(&self) -> usize {
        self.backlog
    }

    pub fn has_batched(&self) -> bool {
        self.has_batched
    }

    pub fn has_claimed(&self) -> bool {
        self.claimed[1] > 0
    }

    pub fn is_empty(&self) -> bool {
        self.line.is_empty() && self.passed_over.is_empty() && self.shown.is_empty()
    }

    pub fn queue(&mut self, turn: LetterRank) {
        self.line.insert(turn);
        self.shared_letters = if turn.0 { self.shared_letters } else { SHARED_LETTERS };
    }

    fn crowded_places(&self) -> usize {
        let round_trip_ms = self.round_trip_ms.filter(|_| self.shared_letters > 0);
        let places = round_trip_ms.map_or(usize::MAX, |ms| SHARED_PLACES_PER_MS * ms as usize);
        places.clamp(CROWDED_PLACES / 3, CROWDED_PLACES)
    }

    fn places(&self) -> usize {
        let earned = self.appetite.places();
        match (self.most, self.round_trip_ms) {
            _ if self.is_starting_small() && self.has_batched => FIRST_PLACES - FIRST_BATCH,
            _ if self.is_starting_small() => FIRST_PLACES,
            // After a nap its backlog fills two states, and the third's letters must be out by then.
            (Some(most), _) if earned.max(self.places_before) > USUAL_PLACES => {
                (BATCHES_SHOWN * most).min(MAX_ANNOUNCED_LETTERS)
            }
            (Some(most), _) => (BATCHES_SHOWN * most).min(USUAL_PLACES),
            (None, Some(_)) => earned.max(LEAST_PLACES + self.in_claims.min(RESUMED_PLACES)),
            (None, None) => earned.max(self.first_places() + self.in_claims.min(RESUMED_PLACES)),
        }
    }

    fn placed(&self) -> usize {
        self.shown.len() - self.placeless.len()
    }

    fn is_full(&self) -> bool {
        self.placed() >= self.places()
    }

    pub fn can_free_places(&self) -> bool {
        self.placeless.len() < MAX_AWAITED_NOTES
    }

    pub fn free_place_of(&mut self, hash: PaymentHash) {
        if self.can_free_places() && self.has(&hash) && self.placeless.insert(hash) {
            self.crowded.remove(&hash);
            self.retried.remove(&hash);
        }
    }

    /// Whether a letter waits that differs from this one only in its hash.
    pub fn has_in_line_beside(&self, (is_crowded, expiry, _): LetterRank) -> bool {
        let next = self.line.range((is_crowded, expiry, FIRST_HASH)..).next();
        next.is_some_and(|it| (it.0, it.1) == (is_crowded, expiry))
    }

    fn first_from(&self, expiry: Height) -> Option<&LetterRank> {
        self.line.range((true, expiry, FIRST_HASH)..).next()
    }

    /// The first in line of the ordinary letters, the crowded ones and those that were set aside.
    fn heads(&self) -> [Option<&LetterRank>; 3] {
        let front = self.line.first().filter(|turn| !turn.0);
        let crowded = self.first_from(0).filter(|turn| turn.1 != SET_ASIDE);
        let later = |hash| self.line.range((Excluded((true, SET_ASIDE, hash)), Unbounded)).next();
        [front, crowded, self.last_retried.and_then(later).or(self.first_from(SET_ASIDE))]
    }

    /// A narrow link would take minutes over a long line. Tells whether it had such a letter.
    pub fn favour(&mut self, is_likely: impl Fn(&PaymentHash) -> bool) -> bool {
        let is_narrow = self.places() < USUAL_PLACES;
        self.favoured =
            self.line.iter().take_while(|_| is_narrow).find(|it| is_likely(&it.2)).copied();
        self.favoured.is_some()
    }

    /// Whether a refused letter may now give its place to one that was set aside before it.
    pub fn may_rotate(&mut self, now_ms: u64) -> bool {
        if self.rotation.0 + ROTATION_MS <= now_ms {
            self.rotation = (now_ms, self.places() / 2);
        }
        self.rotation.1 > 0
    }

    /// How many places letters that cannot be paid keep, so that they go as soon as they can.
    pub fn places_for_stuck(&self) -> usize {
        self.places().min(self.crowded_places()) / 2
    }

    /// Leaves none of them at a head of the line.
    pub fn pass_over(&mut self, is_stuck: impl Fn(&PaymentHash) -> bool) {
        let first =
            |it: &Self| it.heads().into_iter().flatten().find(|it| is_stuck(&it.2)).copied();
        while let Some(turn) = first(self) {
            self.line.remove(&turn);
            self.passed_over.insert(turn);
        }
    }

    pub fn give_way(&mut self, turn: LetterRank) {
        self.withdraw(&turn.2);
        self.passed_over.insert(turn);
    }

    pub fn line_up_again(&mut self) {
        self.line.append(&mut self.passed_over);
    }

    /// The letter to send now, if one waits and has a place.
    pub fn show_next(&mut self) -> Option<PaymentHash> {
        while self.resumed.pop_if(|it| !self.line.contains(it)).is_some() {}
        let favoured = self.favoured.take().or(self.resumed.last().copied());
        let [front, crowded, aside] = self.heads();
        let sure = SURE_PLACES.min(self.places() / 4);
        let by_right = [
            favoured.as_ref(),
            aside.filter(|_| self.retried.len() < sure),
            crowded.filter(|_| self.crowded.len() < sure),
            front,
            crowded.filter(|_| self.crowded.len() < self.crowded_places()),
            aside.filter(|_| self.retried.len() < CROWDED_PLACES),
            self.passed_over.first().filter(|_| self.placed() < self.places_for_stuck()),
        ];
        let turn @ (is_crowded, expiry, hash) =
            *by_right.into_iter().flatten().next().filter(|_| !self.is_full())?;
        self.line.remove(&turn);
        self.passed_over.remove(&turn);
        self.shown.insert(hash, None);
        let is_in_turn = expiry == SET_ASIDE && favoured != Some(turn);
        self.last_retried = is_in_turn.then_some(hash).or(self.last_retried);
        let kind = if expiry == SET_ASIDE { &mut self.retried } else { &mut self.crowded };
        kind.extend(is_crowded.then_some(hash));
        self.shared_letters = self.shared_letters.saturating_sub(is_crowded.into());
        Some(hash)
    }

    pub fn in_places(&self) -> impl ExactSizeIterator<Item = &PaymentHash> {
        self.shown.keys()
    }

    pub fn in_line(&self) -> impl Iterator<Item = &PaymentHash> {
        self.line.iter().chain(&self.passed_over).map(|(.., hash)| hash)
    }

    /// Whether a letter that might be paid waits for a place.
    pub fn hides_any(&self) -> bool {
        !self.line.is_empty()
    }

    /// Whether a letter that has not been tried waits for a place.
    pub fn hides_untried(&self) -> bool {
        self.line.first().is_some_and(|(_, expiry, _)| *expiry != SET_ASIDE)
    }

    /// Whether one that waits could have this letter's place.
    pub fn is_in_the_way(&self, hash: &PaymentHash) -> bool {
        self.is_full()
            || self.crowded.contains(hash)
            || (self.retried.contains(hash) && !self.hides_untried())
    }

    pub fn set_aside(&mut self, hash: PaymentHash) {
        self.rotation.1 = self.rotation.1.saturating_sub((!self.hides_untried()).into());
        self.withdraw(&hash);
        self.line.insert((true, SET_ASIDE, hash));
    }

    /// Tells whether the letter was shown.
    pub fn withdraw(&mut self, hash: &PaymentHash) -> bool {
        self.crowded.remove(hash);
        self.retried.remove(hash);
        self.placeless.remove(hash);
        self.shown.remove(hash).is_some()
    }

    /// Tells whether the letter was shown.
    pub fn forget(&mut self, face @ Face { hash, .. }: Face) -> bool {
        for turn in turns_of(face) {
            self.line.remove(&turn);
            self.passed_over.remove(&turn);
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

    /// Whether the letter is shown, or waits to be.
    pub fn knows(&self, face: Face) -> bool {
        let waits = |turn: &_| self.line.contains(turn) || self.passed_over.contains(turn);
        self.has(&face.hash) || turns_of(face).iter().any(waits)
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
        self.claims += 1;
        let places = 2 * self.claimed[0].max(self.claimed[1]);
        // A busy payee whose link is measured keeps over a nap what it has had while awake.
        let is_busy = places > WHOLE_BACKLOG && self.most.is_some();
        let places = if is_busy { places.max(USUAL_PLACES) } else { places };
        let carried = self.most.map_or(usize::MAX, |most| BATCHES_SHOWN * most);
        let places = places.min(carried).min(MAX_ANNOUNCED_LETTERS);
        (self.appetite, self.in_claims) = (Appetite::Earned { places, at_ms: now_ms }, 0);
        self.appetite
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rank(is_crowded: bool, number: u32) -> LetterRank {
        let mut hash = FIRST_HASH;
        hash.0[..4].copy_from_slice(&number.to_be_bytes());
        (is_crowded, 100, hash)
    }

    fn on_a_wide_link(line: BTreeSet<LetterRank>) -> Showing {
        let mut showing = Showing::default().afresh(line, Appetite::default(), Vec::new());
        showing.show_at_most(u16::MAX);
        showing
    }

    fn show_all(showing: &mut Showing) -> Vec<PaymentHash> {
        std::iter::from_fn(|| showing.show_next()).collect()
    }

    #[test]
    fn the_back_of_the_line_gets_the_next_place_though_the_front_is_never_empty() {
        let mut showing = on_a_wide_link((0..3000).map(|it| rank(false, it)).collect());
        let shown = show_all(&mut showing);
        assert_eq!(shown.len(), USUAL_PLACES);
        showing.set_aside(shown[0]);
        showing.queue(rank(true, 5000));
        showing.withdraw(&shown[1]);
        assert_eq!(show_all(&mut showing), [shown[0], rank(true, 5000).2]);
    }

    #[test]
    fn a_flood_leaves_places_for_others() {
        let mut showing = on_a_wide_link((0..3000).map(|it| rank(true, it)).collect());
        assert_eq!(show_all(&mut showing).len(), CROWDED_PLACES);
        showing.queue(rank(false, 5000));
        assert_eq!(show_all(&mut showing), [rank(false, 5000).2]);
    }

    #[test]
    fn a_flood_goes_in_smaller_batches_only_beside_other_payers_on_a_fast_link() {
        for (round_trip_ms, has_others, places) in
            [(50, true, 150), (50, false, 450), (300, true, 450)]
        {
            let mut showing = on_a_wide_link((0..3000).map(|it| rank(true, it)).collect());
            showing.round_trip_ms = Some(round_trip_ms);
            showing.queue(rank(!has_others, 5000));
            assert_eq!(show_all(&mut showing).len(), places + usize::from(has_others));
        }
    }

    #[test]
    fn only_a_phone_that_claims_quickly_is_shown_more_at_once() {
        for (gap_ms, places) in [(700, MAX_ANNOUNCED_LETTERS), (20_000, USUAL_PLACES)] {
            let line = (0..9000).map(|it| rank(false, it)).collect();
            let mut showing = on_a_wide_link(line);
            (0..7).for_each(|batch| _ = showing.count_claimed(400, batch * gap_ms));
            assert_eq!(show_all(&mut showing).len(), places);
        }
    }

    #[test]
    fn a_link_gets_few_letters_until_it_has_proved_itself_and_a_flood_not_all_of_them() {
        let line = (0..3000).map(|it| rank(it > 0, it)).collect();
        let mut showing = Showing::default().afresh(line, Appetite::default(), Vec::new());
        let first = show_all(&mut showing);
        assert!(first.len() == FIRST_PLACES && first.contains(&rank(false, 0).2));
        showing.round_trip_ms = Some(2000);
        assert_eq!(show_all(&mut showing).len(), LEAST_PLACES - FIRST_PLACES);
        showing.show_at_most(0);
        assert!(!showing.count_claimed(LEAST_PLACES, 0).is_worth_keeping());
        assert_eq!(show_all(&mut showing), []);
    }

    #[test]
    fn the_busiest_payee_is_shown_more_after_its_greeting_though_its_first_claim_is_small() {
        let appetite = on_a_wide_link(BTreeSet::new()).count_claimed(1500, 0);
        let line = (0..9000).map(|it| rank(false, it)).collect();
        let mut showing = Showing::default().afresh(line, appetite, Vec::new());
        assert_eq!(show_all(&mut showing).len(), 3000);
        showing.show_at_most(u16::MAX);
        showing.count_claimed(80, 8000);
        assert_eq!(show_all(&mut showing).len(), MAX_ANNOUNCED_LETTERS - 3000);
    }

    #[test]
    fn an_appetite_outlasts_only_a_nap() {
        let appetite = on_a_wide_link(BTreeSet::new()).count_claimed(400, 0);
        for (woke_ms, places) in [(NAP_MS, USUAL_PLACES), (NAP_MS + 1, FIRST_PLACES)] {
            let line = (0..3000).map(|it| rank(false, it)).collect();
            let mut showing = Showing::default().afresh(line, appetite.at(woke_ms), Vec::new());
            assert_eq!(show_all(&mut showing).len(), places);
        }
    }
}
