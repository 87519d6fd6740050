//! The work on closing channels: which to look at next, what to follow on chain, and the bids.

mod bids;
mod shared_pins;
mod waivers;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;
use tallyfern_channel::closing::at_stake;
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::{Amount, Height, PhoneId, Tag};

use self::bids::Bids;
pub(crate) use self::bids::{LentCoins, Lot};
use self::waivers::Waivers;
use crate::parts::channels::{Channels, Close, spends_from};
use crate::store::{LoadError, Prefix, Table, stored, tags_at};

/// A fate that is final, or `Open` once the commitment is.
#[derive(Clone, Copy)]
pub(crate) enum Settled {
    /// The lock stands on chain.
    Open,
    Succeeded(tallyfern_wire::Preimage),
    TimedOut,
    /// A trunk lock went back to its offerer, with a waiver (R25).
    Returned,
    /// An unrevoked commitment without the lock was published.
    Absent,
    /// A revoked commitment was published, so the lock is no more.
    Breached,
}

pub(crate) struct Closes {
    /// Transactions of closing channels whose outputs matter.
    followed: BTreeSet<(Txid, Tag)>,
    /// Closing channels with news, by what is at stake in them.
    unresolved: BTreeSet<(Reverse<Amount>, Tag)>,
    /// Closes that are up to the other side, and the height until which they are.
    awaited: BTreeMap<Tag, Height>,
    bids: Bids,
    waivers: Waivers,
    /// When a phone with holds first asked to leave this relay as it drains.
    first_busy_payer: Table<(), Height>,
}

stored!(Closes: waivers, first_busy_payer);

impl Closes {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let (followed, unresolved, awaited, bids) = Default::default();
        let first_busy_payer = Table::load(state, Prefix::FirstBusyPayer)?;
        let waivers = Waivers::load(state)?;
        Ok(Self { followed, unresolved, awaited, bids, waivers, first_busy_payer })
    }

    /// From the first call. A forced close costs fees, and most payers find a moment with no hold
    /// within a payment's usual life.
    pub fn has_waited_for_busy_payers(&mut self, tip: Height) -> bool {
        let first = self.first_busy_payer.get(&()).copied();
        if first.is_none() {
            self.first_busy_payer.insert((), tip);
        }
        first.is_some_and(|it| tip.saturating_sub(it) >= DEFAULT_EXPIRY_BLOCKS)
    }

    pub fn bids(&self) -> &Bids {
        &self.bids
    }

    pub fn bids_mut(&mut self) -> &mut Bids {
        &mut self.bids
    }

    pub fn waivers(&self) -> &Waivers {
        &self.waivers
    }

    pub fn waivers_mut(&mut self) -> &mut Waivers {
        &mut self.waivers
    }

    /// The closes to which a spend of this transaction's outputs matters.
    pub fn followers(&self, txid: Txid) -> impl Iterator<Item = Tag> {
        tags_at(&self.followed, txid)
    }

    pub fn has_unresolved(&self) -> bool {
        !self.unresolved.is_empty()
    }

    pub fn next_unresolved(&mut self) -> Option<Tag> {
        self.unresolved.pop_first().map(|(_, tag)| tag)
    }

    pub fn on_resolved(&mut self, tag: Tag, channels: &Channels) {
        self.unresolved.remove(&place_in_line(tag, channels));
    }

    /// Until when the other side may publish. The first height that is given for a close stands.
    pub fn await_other_side(&mut self, tag: Tag, until: Height) -> Height {
        *self.awaited.entry(tag).or_insert(until)
    }

    pub fn stop_awaiting(&mut self, tag: Tag) {
        self.awaited.remove(&tag);
    }

    pub fn follow(&mut self, txid: Txid, tag: Tag) {
        self.followed.insert((txid, tag));
    }

    /// Every lock is spent from the commitment or from one of its children.
    pub fn set_followed(&mut self, tag: Tag, followed: bool, channels: &Channels) {
        let spends = channels.close(&tag).map_or(&[][..], Close::spends);
        let Some(commitment) = spends.first().map(|spend| spend.tx.compute_txid()) else { return };
        let children =
            spends.iter().map(|spend| &spend.tx).filter(|tx| spends_from(tx, commitment));
        let txids: Vec<_> = children.map(|tx| tx.compute_txid()).chain([commitment]).collect();
        for txid in txids {
            match followed {
                true => self.followed.insert((txid, tag)),
                false => self.followed.remove(&(txid, tag)),
            };
        }
    }

    /// For news that a closing channel's locks depend on.
    pub fn resolve_again(&mut self, tag: Tag, channels: &Channels) {
        if channels.close(&tag).is_some() {
            self.unresolved.insert(place_in_line(tag, channels));
        }
    }

    /// The phone's ended channels may have been kept only for what it has now shown.
    pub fn on_news_shown(&mut self, phone: PhoneId, channels: &Channels) {
        Vec::from_iter(channels.closing(phone))
            .into_iter()
            .for_each(|it| self.resolve_again(it, channels));
    }
}

/// Closes with a deadline come first, for the relay's time and for its coins.
fn place_in_line(tag: Tag, channels: &Channels) -> (Reverse<Amount>, Tag) {
    let channel = &channels.seen(&tag).channel;
    (Reverse(at_stake(channel.terms(), channel.live_states())), tag)
}
