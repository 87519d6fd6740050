//! What a leader remembers of its closes' packages: their coins, and the rivals in their way.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use tallyfern_channel::closing::Bid;
use tallyfern_wire::{Amount, Height, Tag};

use super::shared_pins::SharedPins;
use crate::io::Outbid;
use crate::timing::OWN_PACKAGE_BLOCKS;

/// The outputs of a channel that a package spends.
pub(crate) type Lot = Vec<OutPoint>;

/// The fee coins behind each.
pub(crate) type LentCoins = BTreeMap<Lot, Vec<OutPoint>>;

#[derive(Default)]
pub(crate) struct Bids {
    closes: BTreeMap<Tag, Bidding>,
    senders: BTreeMap<Txid, Tag>,
    shared: SharedPins,
}

#[derive(Default)]
struct Bidding {
    coins: LentCoins,
    /// With the last tip at which each was offered.
    sent: BTreeMap<Txid, (Lot, Height)>,
    /// What it last cost to replace each lot's rivals.
    prices: BTreeMap<Lot, Amount>,
    /// When each output was first found to have a rival.
    contested: BTreeMap<OutPoint, Height>,
    /// Locks whose receiver has had a success in the mempool.
    shown: BTreeSet<OutPoint>,
    /// The tip at which each trunk lock was first offered alone, unless a rival was in its way.
    alone: BTreeMap<OutPoint, Option<Height>>,
}

impl Bids {
    /// The closes that have something on offer.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.closes.keys().copied()
    }

    pub fn take_coins(&mut self, tag: Tag) -> LentCoins {
        self.closes.get_mut(&tag).map(|it| std::mem::take(&mut it.coins)).unwrap_or_default()
    }

    /// A rival that pays the going rate is in the next block. One that outlasts it is a pin.
    pub fn pin(&self, tag: Tag, lot: &[OutPoint], tip: Height) -> Option<Amount> {
        let Bidding { prices, contested, .. } = self.closes.get(&tag)?;
        let price = *prices.get(lot)?;
        lot.iter().any(|it| contested.get(it).is_some_and(|&since| since < tip)).then_some(price)
    }

    /// What a lot may pay for a pin that holds back others too.
    pub fn granted(&self, tag: Tag, lot: &[OutPoint]) -> Amount {
        self.shared.granted(tag, lot)
    }

    /// Tells whether it is news.
    pub fn on_shown(&mut self, tag: Tag, lock: OutPoint) -> bool {
        self.closes.entry(tag).or_default().shown.insert(lock)
    }

    /// Whether a rival spend of one lock can take the others' out of the mempool, and show nothing of theirs.
    pub fn is_spoilt(&self, tag: Tag, lot: &[OutPoint]) -> bool {
        let Some(Bidding { shown, .. }) = self.closes.get(&tag) else { return false };
        (1..lot.len()).contains(&lot.iter().filter(|it| shown.contains(it)).count())
    }

    /// Whether an overdue lock has yet to have its first block alone. A joint timeout would take its
    /// place, and a rival for any neighbour would then remove that, and show nothing of this lock's.
    pub fn goes_alone(&self, tag: Tag, lock: &OutPoint, tip: Height) -> bool {
        let Some(Bidding { alone, contested, .. }) = self.closes.get(&tag) else { return true };
        // A rival that was in the way has shown its locks, and its group may have a pin to buy out.
        !contested.contains_key(lock) && alone.get(lock).is_none_or(|&first| first == Some(tip))
    }

    pub fn on_offered_alone(&mut self, tag: Tag, locks: Vec<OutPoint>, tip: Height) {
        for lock in locks {
            self.closes.entry(tag).or_default().alone.entry(lock).or_insert(Some(tip));
        }
    }

    pub fn on_offered(&mut self, tag: Tag, (bids, coins): (&[Bid], LentCoins), tip: Height) {
        self.shared.on_offered(tag, bids);
        let bidding = self.closes.entry(tag).or_default();
        bidding.coins = coins;
        for bid in bids.iter().filter(|bid| bid.stake > 0) {
            bidding.sent.insert(bid.txid, (bid.lot.clone(), tip));
            self.senders.insert(bid.txid, tag);
        }
        let is_old =
            |_: &_, (_, at): &mut (_, Height)| bids.is_empty() || *at + OWN_PACKAGE_BLOCKS < tip;
        bidding.sent.extract_if(.., is_old).for_each(|(txid, _)| _ = self.senders.remove(&txid));
        bidding.prices.retain(|lot, _| bids.iter().any(|bid| bid.lot == *lot));
        if bids.is_empty() {
            self.closes.remove(&tag);
        }
    }

    /// Gives the closes that should bid again at once.
    pub fn on_refusals(&mut self, all: Vec<Outbid>, tip: Height) -> Vec<Tag> {
        let mut tags: Vec<_> = all.iter().filter_map(|it| self.on_kept_out(it.txid, tip)).collect();
        tags.extend(all.into_iter().filter_map(|it| self.on_outbid(it, tip)));
        tags.extend(self.shared.grant(tip));
        tags
    }

    /// A lock that cannot get in alone has nothing to lose by its group's offer, which may be stuck.
    fn on_kept_out(&mut self, txid: Txid, tip: Height) -> Option<Tag> {
        let tag = *self.senders.get(&txid)?;
        let Bidding { sent, alone, .. } = self.closes.get_mut(&tag)?;
        let [lock] = &sent.get(&txid)?.0[..] else { return None };
        alone.get_mut(lock)?.take_if(|first| *first == tip).map(|_| tag)
    }

    fn on_outbid(&mut self, outbid: Outbid, tip: Height) -> Option<Tag> {
        let tag = *self.senders.get(&outbid.txid)?;
        let Bidding { sent, prices, contested, .. } = self.closes.get_mut(&tag)?;
        // A trunk's locks are offered both together and alone, which must not raise each other.
        let (lot, _) =
            sent.get(&outbid.txid).filter(|_| !sent.contains_key(&outbid.rival))?.clone();
        lot.iter().for_each(|&outpoint| _ = contested.entry(outpoint).or_insert(tip));
        let is_news = prices.insert(lot.clone(), outbid.price) != Some(outbid.price);
        let price = self.pin(tag, &lot, tip)?;
        let may_be_freed = self.shared.on_pinned(tag, &lot, price, tip);
        (is_news || may_be_freed).then_some(tag)
    }
}
