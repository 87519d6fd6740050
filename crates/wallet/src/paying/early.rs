//! Offers that ride on the hello, before towers have given the height.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_wire::phone::{EarlyOffer, Hello, MAX_EARLY_OFFERS, MAX_QUICK_HELLO_BYTES};
use tallyfern_wire::{Height, PaymentHash, codec};

use crate::moving::Lookups;
use crate::{Expiry, Wallet};

/// The clock may add one part in this many to a payee's time to collect. The relay checks the guess, so only
/// a wrong clock and a dishonest relay together can stretch a hold, and by no more.
const LIFE_TO_GUESS: Height = 8;
/// A newer height is worth a write when the stored one is this old, or this far out.
const KEPT_MS: u64 = 600_000;
const DRIFT_BLOCKS: Height = 2;

/// The last height that the phone heard, and when by the phone's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastHeight {
    height: Height,
    at_ms: u64,
}

/// The payments in the last hello, until its session begins.
#[derive(Default)]
pub(crate) struct OfferedEarly(Vec<PaymentHash>);

impl LastHeight {
    pub fn height(self) -> Height {
        self.height
    }

    fn blocks_since(self, now_ms: u64, block_ms: u64) -> Option<Height> {
        (now_ms.checked_sub(self.at_ms)? / block_ms.max(1)).try_into().ok()
    }
}

impl Wallet {
    pub(crate) fn remember_height(&mut self) {
        // A new wallet has read the chain, and may sleep before its towers have answered.
        let first = self.covered_tip().filter(|_| self.account.last_height.is_none());
        let Some(height) = self.height().map(|it| it.low).or(first) else { return };
        let (at_ms, block_ms) = (self.now_ms, self.setup.directory.block_ms);
        let may_pay = |at| self.setup.directory.features.let_pay(self.features(), at);
        let serves = |last: LastHeight| {
            let guess = last.blocks_since(at_ms, block_ms).map(|it| last.height.saturating_add(it));
            at_ms < last.at_ms.saturating_add(KEPT_MS)
                && may_pay(last.height) == may_pay(height)
                && guess.is_some_and(|it| it.abs_diff(height) <= DRIFT_BLOCKS)
        };
        if !self.account.last_height.is_some_and(serves) {
            self.account.edit().last_height = Some(LastHeight { height, at_ms });
        }
    }

    /// All that is queued, or nothing: the rest would wait a round trip longer for those that went.
    pub(crate) fn offer_early(&mut self, hello: &mut Hello) {
        if self.add_early_offers(hello).is_none() {
            (hello.offers, hello.presigned) = (Vec::new(), None);
        }
        let hashes = hello.offers.iter().map(|it| it.offer.face.hash).collect();
        self.covered().offered_early = OfferedEarly(hashes);
    }

    /// The hello's offers stand in the session that it has begun.
    pub(crate) fn adopt_early_offers(&mut self) {
        let OfferedEarly(hashes) = std::mem::take(&mut self.covered().offered_early);
        hashes.into_iter().for_each(|hash| self.talk().offers.make(hash));
    }

    fn add_early_offers(&mut self, hello: &mut Hello) -> Option<()> {
        // A hello has a question only if the channel is in use.
        let home = self.account.usable_home().filter(|_| hello.question.is_some())?;
        (home.channel.is_at_rest() && self.account.wish.is_none() && !self.is_unfunded())
            .then_some(())?;
        let chosen = self.offerable(home, &BTreeSet::new());
        (1..=MAX_EARLY_OFFERS).contains(&chosen.len()).then_some(())?;
        let terms: Option<Vec<_>> = chosen.iter().map(|hash| self.early_terms(hash)).collect();
        for (&hash, (height, guess)) in chosen.iter().zip(terms?) {
            let offer = self.make_offer(hash, height, &Lookups::default()).ok()?;
            hello.offers.push(EarlyOffer { offer, guess });
        }
        hello.presigned = self.presigned_with(&chosen.into_iter().collect(), true).map(Box::new);
        (codec::encode(hello).len() <= MAX_QUICK_HELLO_BYTES).then_some(())
    }

    /// The height to count the expiry from, and the same if the relay is to check it.
    fn early_terms(&self, hash: &PaymentHash) -> Option<(Height, Option<Height>)> {
        let sent = self.outgoing.get(hash)?;
        let Expiry::After(life) = sent.sealing()?.expiry else { return Some((0, None)) };
        // The relay may have proposed an earlier offer, so its terms stand until a greeting.
        let height = if sent.face.expiry > 0 {
            sent.face.expiry.checked_sub(life)?
        } else {
            let last = self.account.last_height?;
            let blocks = last.blocks_since(self.now_ms, self.setup.directory.block_ms)?;
            (blocks <= self.margins().blocks_to_collect(life) / LIFE_TO_GUESS)
                .then(|| last.height.saturating_add(blocks))?
        };
        Some((height, Some(height)))
    }
}
