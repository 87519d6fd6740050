//! One published commitment that the tower has a remedy for.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use tallyfern_admin::{Breach, BreachOutcome};
use tallyfern_chain::Rejection;
use tallyfern_channel::records::{Plan, Remedy};
use tallyfern_channel::tx::{ChainView, FeeCoin};
use tallyfern_wire::chain::{Coin, Spend};
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::deadlines::CONFIRM_BLOCKS;
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::{Amount, Height, Tag, channel};

use super::pace::Pace;

/// What a mate's coin and its change add to an offer.
const COIN_VBYTES: u64 = 101;

pub(super) struct Case {
    pub published: Height,
    pub remedy: Remedy,
    /// The tip at its last offer.
    offered: Height,
    pub deadline: Height,
    /// Kept to the end, since a transaction that spends it may still be in the mempool.
    pub coin: Option<Coin>,
    rival: Option<Rival>,
}

/// Another spend in the mempool, which the last offers were too cheap to replace.
#[derive(Clone, Copy)]
struct Rival {
    offer: Offered,
    since: Height,
    fee_to_replace: Amount,
}

/// What is remembered of a transaction while the chain considers it.
#[derive(Clone, Copy)]
pub(super) struct Offered {
    /// Its first input.
    pub outpoint: OutPoint,
    pub vbytes: u64,
}

/// Claims come first. Then whatever has waited longest, so that none starves when a round takes
/// longer than a block, and then the nearest deadline.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    is_penalty: bool,
    offered: Height,
    deadline: Height,
    /// Differs between mates, so that they spend their coins on different cases.
    lot: u8,
}

/// The tower's own coins.
pub(super) struct Purse {
    key: SignKey,
    owner: VerifyKey,
    /// Listing costs the chain, so it is done only in an emergency, and once a block.
    listed: Option<Height>,
    wanted: bool,
    confirmed: BTreeSet<Coin>,
    free: BTreeSet<(Amount, OutPoint)>,
}

impl Case {
    pub fn new(published: Height, remedy: Remedy, penalty_window: u16) -> Self {
        // The first plan makes it exact.
        let deadline = published.saturating_add(penalty_window.into());
        Self { published, remedy, offered: 0, deadline, coin: None, rival: None }
    }

    pub fn is_penalty(&self) -> bool {
        self.remedy.kind() == RecordKind::Penalty
    }

    pub fn breach(&self, tag: Tag, outcome: BreachOutcome) -> Option<Breach> {
        let (height, penalty) = (self.published, self.remedy.value());
        self.is_penalty().then_some(Breach { tag, height, penalty, outcome })
    }

    pub fn rank(&self, tag: &Tag, purse: &Purse) -> Rank {
        let (&Self { offered, deadline, .. }, lot) = (self, tag.0[0] ^ purse.owner.0[0]);
        Rank { is_penalty: self.is_penalty(), offered, deadline, lot }
    }

    pub fn plan(
        &mut self,
        spends: &BTreeMap<OutPoint, Spend>,
        tip: Height,
        going_rate: Amount,
        pace: &mut Pace,
        purse: &mut Purse,
    ) -> Plan {
        let fee_rate = match self.rate_to_unpin(tip, going_rate) {
            Some(rate) => rate,
            None if self.is_penalty() => pace.rate(going_rate, tip, self.deadline),
            None => going_rate,
        };
        let chain = ChainView { spends, tip, fee_rate, fee_coin: None };
        let mut plan = self.remedy.plan(self.published, chain);
        if let Some(coin) = plan.coin_wanted.and_then(|amount| purse.lend(self.coin, amount)) {
            self.coin = Some(coin);
            let (Coin { outpoint, amount }, key) = (coin, &purse.key);
            let coin = channel::Coin { outpoint, amount, key: purse.owner };
            let fee_coin = Some(FeeCoin { coin, key });
            plan = self.remedy.plan(self.published, ChainView { fee_coin, ..chain });
        }
        (self.offered, self.deadline) = (tip, plan.deadline.unwrap_or(self.deadline));
        plan
    }

    /// `None` if every offer was taken.
    pub fn note_refusal(&mut self, refused: Option<(Offered, &Rejection)>, tip: Height) {
        let Some((offer, &Rejection::ReplacementTooCheap { required, .. })) = refused else {
            self.rival = None;
            return;
        };
        let earlier = self.rival.filter(|rival| rival.offer.outpoint == offer.outpoint);
        let since = earlier.map_or(tip, |rival| rival.since);
        self.rival = Some(Rival { offer, since, fee_to_replace: required });
    }

    /// A tower bids under twice the going rate, and a higher bid would confirm at once. So a rival
    /// that is dearer than that to replace, and yet lingers, is not a tower's: it is a large
    /// transaction at a low rate, made to keep the remedy out.
    fn rate_to_unpin(&self, tip: Height, going_rate: Amount) -> Option<Amount> {
        let Rival { offer, since, fee_to_replace } = self.rival?;
        let lingers = tip >= since.saturating_add(CONFIRM_BLOCKS);
        let is_dear = fee_to_replace / (offer.vbytes + COIN_VBYTES) / 2 > going_rate;
        (lingers && is_dear).then_some(fee_to_replace.div_ceil(offer.vbytes))
    }
}

impl Purse {
    pub fn new(key: SignKey) -> Self {
        let (confirmed, free) = Default::default();
        Self { owner: key.public(), key, listed: None, wanted: false, confirmed, free }
    }

    /// The key whose coins to list now, if it is time to.
    pub fn key_to_list(&mut self, tip: Height, claims_open: bool) -> Option<VerifyKey> {
        // A claim's window can be too short to spend a block on finding out that it needs a coin.
        let due = (self.wanted || claims_open) && self.listed != Some(tip);
        due.then(|| {
            (self.listed, self.wanted) = (Some(tip), false);
            self.owner
        })
    }

    pub fn list(&mut self, coins: Vec<Coin>, lent: impl Iterator<Item = Coin>) {
        self.free = coins.iter().map(|coin| (coin.amount, coin.outpoint)).collect();
        self.confirmed = coins.into_iter().collect();
        for coin in lent {
            self.free.remove(&(coin.amount, coin.outpoint));
        }
    }

    /// The coin that a case holds if that will do, or else the smallest free one that will.
    fn lend(&mut self, held: Option<Coin>, amount: Amount) -> Option<Coin> {
        self.wanted = true;
        held.filter(|coin| coin.amount >= amount && self.confirmed.contains(coin)).or_else(|| {
            let smallest = (amount, OutPoint { vout: 0, ..OutPoint::null() });
            let (amount, outpoint) = self.free.extract_if(smallest.., |_| true).next()?;
            Some(Coin { outpoint, amount })
        })
    }
}
