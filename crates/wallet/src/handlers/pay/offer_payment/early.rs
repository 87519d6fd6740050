//! Offers that ride on the hello, before towers have given the height.

use std::collections::BTreeSet;

use tallyfern_wire::limits::SLOW_LINK_MS;
use tallyfern_wire::phone::{
    EarlyOffer, Hello, MAX_EARLY_OFFERS, MAX_LONG_HELLO_BYTES, MAX_QUICK_HELLO_BYTES,
};
use tallyfern_wire::{Height, PaymentHash, codec};

use crate::borrows::OfferPaymentHandler;
use crate::parts::link::session::Session;
use crate::parts::payer::early::LastHeight;
use crate::parts::payer::lookups::Lookups;
use crate::parts::payer::offers::QUICK_OFFERS;
use crate::records::calendar::DRIFT_MS;
use crate::records::clocks::Elapsed;
use crate::records::life::head_start;
use crate::records::outgoing::Expiry;
use crate::timing::HEIGHT_KEPT_MS;

/// The clock may add one part in this many to a payee's time to collect. The relay checks the guess, so only
/// a wrong clock and a dishonest relay together can stretch a hold, and by no more.
const LIFE_TO_GUESS: Height = 8;
/// A newer height is worth a write when a guess from the stored one is this far out.
const DRIFT_BLOCKS: Height = 2;
/// A guess of the update that also ends a few holds, and the hash for the state after it.
const PRESIGNED_BYTES: usize = 282;

impl OfferPaymentHandler<'_> {
    pub fn remember_height(&mut self) {
        // A new wallet has read the chain, and may sleep before its towers have answered.
        let first = self.chain.covered_tip().filter(|_| self.last_height.is_none());
        let Some(height) = self.heights().height().map(|it| it.low).or(first) else { return };
        let (now, block_ms) = (self.context.clocks(), self.directory.block_ms);
        let (at_ms, mut date) = (now.unix_ms(), self.context.date());
        // A date in doubt may be ahead, and would put off every deadline. The chain's count never is.
        if let Some(last) = self.last_height.filter(|_| self.context.calendar().is_in_doubt(now)) {
            date = date.min(last.date_of(height, block_ms));
        }
        let may_pay = |at| self.directory.features.let_pay(self.wake_token.features(), at);
        let serves = |last: LastHeight| {
            let guess = last.blocks_since(at_ms, block_ms).map(|it| last.height.saturating_add(it));
            let drift_ms = last.date_of(height, block_ms).unix_ms().abs_diff(date.unix_ms());
            at_ms < last.at().unix_ms().saturating_add(HEIGHT_KEPT_MS)
                && drift_ms <= DRIFT_MS + u64::from(DRIFT_BLOCKS + 1) * block_ms
                && (now.boot().is_none() || now.since(last.at()).is_some_and(Elapsed::is_measured))
                && may_pay(last.height) == may_pay(height)
                && guess.is_some_and(|it| it.abs_diff(height) <= DRIFT_BLOCKS)
        };
        if !self.last_height.is_some_and(serves) {
            self.last_height.note(LastHeight::new(height, now, date));
        }
    }

    /// The rest of a long outbox waits for the greeting, which shows how wide the link is.
    pub fn offer_early(&mut self, hello: &mut Hello) {
        if self.add_early_offers(hello).is_none() {
            (hello.offers, hello.presigned, hello.hash_ahead) = (Vec::new(), None, None);
        }
        let hashes = hello.offers.iter().map(|it| it.offer.face.hash).collect();
        self.offered_early.replace(hashes);
    }

    /// The hello's offers stand in the session that it has begun.
    pub fn adopt_early_offers(&mut self) {
        let hashes = self.offered_early.replace(Vec::new());
        if !hashes.is_empty() {
            self.link.talk().offers.adopt(hashes);
        }
    }

    /// If the link has become narrow, it is still carrying them. A long outbox has then had its share
    /// of the link, and leaves it to the letters for a while.
    pub fn on_offers_missed(&mut self) {
        let (count, now_ms) = (self.link.talk().offers.standing().len(), self.context.now_ms());
        self.link.talk().offers.forget_all();
        let bytes = (count * MAX_LONG_HELLO_BYTES / MAX_EARLY_OFFERS) as u64;
        if let Some(connection) = self.link.connection_mut().filter(|it| !it.is_quick()) {
            let until_ms = connection.share(bytes, now_ms);
            if count > MAX_EARLY_OFFERS / 2 {
                connection.session_mut().offers.give_way_until(until_ms);
            }
        }
    }

    /// Whether offers that have missed the hello are about to ask for the next update.
    pub fn will_offer_first(&self) -> bool {
        let is_due = |(session, home): (&Session, _)| {
            !self.payments().offerable(home, session.offers.standing()).is_empty()
        };
        self.link.may_offers_go_first()
            && self.link.session().zip(self.channels.usable_home()).is_some_and(is_due)
    }

    pub(super) fn gives_way_to_letters(&mut self) -> bool {
        let until_ms = self.link.session().map_or(0, |it| it.offers.gives_way_until_ms());
        self.channels.usable_home().is_some_and(|home| self.link.is_collecting(home))
            && !self.effects.is_due(self.context, until_ms)
    }

    fn add_early_offers(&mut self, hello: &mut Hello) -> Option<()> {
        // A hello has a question only if the channel is in use.
        let home = self.channels.usable_home().filter(|_| hello.question.is_some())?;
        (home.channel.is_at_rest() && self.funds.wish.is_none() && !self.reorgs().is_unfunded())
            .then_some(())?;
        let chosen = self.payments().offerable(home, &BTreeSet::new());
        let mut bytes = codec::encode(hello).len();
        let most_bytes = if self.may_send_long_hello() {
            MAX_LONG_HELLO_BYTES
        } else {
            // On a narrow link the rest could not follow at once, and would wait for those that went.
            (chosen.len() <= QUICK_OFFERS).then_some(MAX_QUICK_HELLO_BYTES.saturating_sub(bytes))?
        };
        for hash in self.within_diarys_room(chosen).into_iter().take(MAX_EARLY_OFFERS) {
            // One that needs the true height follows the greeting, and is saved no later for these.
            let Some((height, guess)) = self.early_terms(&hash) else { continue };
            let offer = self.make_offer(hash, height, &Lookups::default()).ok()?;
            let early = EarlyOffer { offer, guess };
            bytes += codec::encode(&early).len();
            if bytes + PRESIGNED_BYTES > MAX_LONG_HELLO_BYTES {
                break;
            }
            hello.offers.push(early);
        }
        let offered = BTreeSet::from_iter(hello.offers.iter().map(|it| it.offer.face.hash));
        offered.first()?;
        hello.presigned = self.payments().presigned_with(&offered, true).map(Box::new);
        let fits = |hello: &Hello| codec::encode(hello).len() <= most_bytes;
        let channel = self.channels.channel().filter(|_| hello.presigned.is_some());
        hello.hash_ahead = channel.map(|it| it.hash_behind_proposal());
        if !fits(hello) {
            hello.hash_ahead = None;
        }
        // Without the guess they take a round trip more, but still wait for no claim.
        if !fits(hello) {
            hello.presigned = None;
        }
        fits(hello).then_some(())
    }

    /// The link may have become narrow since it was measured, so only a first dial risks the bytes.
    fn may_send_long_hello(&self) -> bool {
        self.link.failures() == 0
            && !self.link.seemed_narrow()
            && self.link_history.round_trip_ms() < SLOW_LINK_MS
    }

    /// The height to count the expiry from, and the same if the relay is to check it.
    fn early_terms(&self, hash: &PaymentHash) -> Option<(Height, Option<Height>)> {
        let sent = self.outgoing.get(hash)?;
        let Expiry::After(life) = sent.sealing()?.expiry else { return Some((0, None)) };
        // The relay may have proposed an earlier offer, so its terms stand until a greeting.
        let height = if sent.face.expiry > 0 {
            let now = self.payments().height_by_clock();
            let is_late = now.is_some_and(|it| self.payments().is_too_late_at(it, sent));
            sent.face.expiry.checked_sub(life).filter(|_| !is_late)?
        } else {
            let last = self.last_height.as_ref()?;
            let blocks = last.blocks_since(self.context.now_ms(), self.directory.block_ms)?;
            let added = blocks.saturating_add(head_start(life, self.directory.margins));
            (added <= self.directory.margins.blocks_to_collect(life) / LIFE_TO_GUESS)
                .then(|| last.height.saturating_add(added))?
        };
        Some((height, Some(height)))
    }
}
