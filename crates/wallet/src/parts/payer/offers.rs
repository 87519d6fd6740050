//! What one session has offered, and what it has been told of the outcomes.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::channel::Changes;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash};

use crate::invariants::{Broken, holds};
use crate::parts::payer::OutgoingPayments;
use crate::parts::payer::delays::Delays;
use crate::parts::payer::pace::Pace;

/// No more fit a hello of one datagram.
pub(crate) const QUICK_OFFERS: usize = 3;

#[derive(Default)]
pub(crate) struct Offers {
    /// Offered in this session, and not yet in a complete update.
    standing: BTreeSet<PaymentHash>,
    /// The payments whose outcome the relay has told in its greeting.
    told: BTreeSet<PaymentHash>,
    /// Delivered since the greeting. A busy relay leaves their holds for its next update.
    lingering: BTreeSet<PaymentHash>,
    /// Their payees' relay has ended, and no record tells of a move. Each is offered again at its time.
    /// The height is its first offer's expiry.
    put_aside: BTreeMap<PaymentHash, (u64, Height)>,
    delays: Delays,
    /// The relay has outcomes that it has yet to tell.
    has_more_outcomes: bool,
    /// The standing holds whose outcome it has told in this session.
    ended: BTreeSet<PaymentHash>,
    /// The phone has answered an update that is not complete.
    is_updating: bool,
    /// Offers since the last update or full batch. Older ones would make the link look wide.
    fresh: usize,
    /// Until then none is made beside letters.
    gives_way_until_ms: u64,
    /// Likewise for an order whose renewal a wake has cut before.
    renewals_from_ms: u64,
    pace: Pace,
    has_added_hold: bool,
    /// The offers of this session that the relay has not turned down, until it tells of their ends.
    made: BTreeSet<PaymentHash>,
}

impl Offers {
    pub fn has_more_outcomes(&self) -> bool {
        self.has_more_outcomes
    }

    pub fn expect_more_outcomes(&mut self, has_more: bool) {
        self.has_more_outcomes = has_more;
    }

    pub fn note_ended(&mut self, hash: PaymentHash) {
        self.made.remove(&hash);
        self.ended.insert(hash);
    }

    /// Whether the relay leaves a hold to a later portion, though the phone may know its outcome.
    pub fn is_put_off(&self, hash: &PaymentHash) -> bool {
        self.has_more_outcomes && !self.ended.contains(hash)
    }

    /// How many may stand.
    pub fn most(&self, dial_took_ms: u64, has_letters: bool) -> usize {
        self.pace.most(dial_took_ms, has_letters, self.is_updating)
    }

    /// See [`Pace::try_wider`].
    pub fn try_wider_pace(&mut self) -> bool {
        self.pace.try_wider()
    }

    pub fn have_shown_wide_link(&self) -> bool {
        self.pace.is_wide()
    }

    pub fn give_way_until(&mut self, at_ms: u64) {
        self.gives_way_until_ms = at_ms;
    }

    pub fn gives_way_until_ms(&self) -> u64 {
        self.gives_way_until_ms
    }

    /// Tells whether a ping is to time it.
    pub fn on_full_batch(&mut self, now_ms: u64, round_trip_ms: u64) -> bool {
        self.pace.on_sent(std::mem::take(&mut self.fresh), now_ms, round_trip_ms)
    }

    pub fn on_pong(&mut self, pinged_ms: u64, now_ms: u64) {
        self.pace.on_pong(pinged_ms, now_ms);
    }

    pub fn has_added_hold(&self) -> bool {
        self.has_added_hold
    }

    pub fn standing(&self) -> &BTreeSet<PaymentHash> {
        &self.standing
    }

    pub fn make(&mut self, hash: PaymentHash) {
        self.made.insert(hash);
        self.standing.insert(hash);
        self.fresh += 1;
    }

    /// Those of a long hello show how wide the link is. A short one is no longer for them than its padding.
    pub fn adopt(&mut self, hashes: Vec<PaymentHash>) {
        self.made.extend(&hashes);
        if hashes.len() > QUICK_OFFERS {
            self.pace.on_dial(hashes.len());
        }
        hashes.into_iter().for_each(|hash| self.make(hash));
    }

    /// Tells whether it stood.
    pub fn forget(&mut self, hash: &PaymentHash) -> bool {
        self.made.remove(hash);
        self.standing.remove(hash)
    }

    /// Gives the first offer's expiry, unless this is the first.
    pub fn put_aside(&mut self, face: Face, until_ms: u64) -> Option<Height> {
        let first = self.put_aside.get(&face.hash).map(|it| it.1);
        self.put_aside.insert(face.hash, (until_ms, first.unwrap_or(face.expiry)));
        first
    }

    pub fn is_put_aside(&self, hash: &PaymentHash, now_ms: u64) -> bool {
        self.put_aside.get(hash).is_some_and(|&(until_ms, _)| now_ms < until_ms)
    }

    pub fn next_return_ms(&self, now_ms: u64) -> Option<u64> {
        let all = self.put_aside.values().map(|it| it.0).chain([self.renewals_from_ms]);
        all.filter(|&until_ms| now_ms < until_ms).min()
    }

    pub fn delay_renewals(&mut self, until_ms: u64) {
        self.renewals_from_ms = until_ms.max(self.renewals_from_ms);
    }

    pub fn delays_renewals(&self, now_ms: u64) -> bool {
        now_ms < self.renewals_from_ms
    }

    pub fn delays(&self) -> &Delays {
        &self.delays
    }

    pub fn delays_mut(&mut self) -> &mut Delays {
        &mut self.delays
    }

    pub fn on_step_answered(&mut self) {
        self.is_updating = true;
    }

    pub fn on_update(&mut self, changes: &Changes) {
        (self.is_updating, self.fresh) = (false, 0);
        self.has_added_hold |= !changes.added.is_empty();
        changes.added.iter().for_each(|hold| _ = self.standing.remove(&hold.hash));
        for hash in changes.resolved() {
            self.lingering.remove(&hash);
            self.ended.remove(&hash);
        }
    }

    /// They are made again.
    pub fn forget_all(&mut self) {
        self.made.retain(|hash| !self.standing.contains(hash));
        self.standing.clear();
        self.pace.on_dial(0);
    }

    /// Whether no cut has come between its offer and now.
    pub fn is_of_this_session(&self, hash: &PaymentHash) -> bool {
        self.made.contains(hash)
    }

    pub fn note_told(&mut self, hash: PaymentHash) {
        self.told.insert(hash);
    }

    pub fn end_greeting(&mut self) -> BTreeSet<PaymentHash> {
        std::mem::take(&mut self.told)
    }

    pub fn let_linger(&mut self, hash: PaymentHash) {
        self.lingering.insert(hash);
    }

    pub fn lingers(&self, hash: &PaymentHash) -> bool {
        self.lingering.contains(hash)
    }

    pub fn check(&self, is_welcomed: bool, outgoing: &OutgoingPayments) -> Result<(), Broken> {
        holds(!is_welcomed || self.told.is_empty(), "the welcome ends what a greeting tells")?;
        holds(is_welcomed || self.lingering.is_empty(), "no hold lingers before the welcome")?;
        let mut offered = self.standing.iter().filter_map(|hash| outgoing.get(hash));
        holds(offered.all(|sent| sent.face.expiry > 0), "an offer has an expiry")?;
        let mut lingering = self.lingering.iter().filter_map(|hash| outgoing.get(hash));
        holds(lingering.all(|sent| sent.outcome.is_some()), "only a decided payment's hold lingers")
    }
}
