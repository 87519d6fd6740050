//! What handlers ask about one channel, or about one phone's channels.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use tallyfern_channel::Channel;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Height, PaymentHash, PhoneId, StateNumber, Tag};

use super::Channels;
use super::funding::Unconfirmed;
use super::record::{ChannelRecord, Phase};
use crate::parts::chain::Chain;
use crate::parts::recent::Recent;

impl Channels {
    pub fn open(&self, tag: &Tag) -> Option<&Channel> {
        self.get(tag).filter(|record| record.is_open()).map(|record| &*record.channel)
    }

    /// `None` for a trunk.
    pub fn phone_of(&self, tag: &Tag) -> Option<PhoneId> {
        self.get(tag)?.phone()
    }

    pub fn seen(&self, tag: &Tag) -> &ChannelRecord {
        self.get(tag).expect("the caller has seen the channel")
    }

    /// A close that began now would wait for a spend that has already been.
    pub fn is_spent_by_splice(&self, old: Tag) -> bool {
        let Some(id) = self.phone_of(&old) else { return false };
        self.attempts_of(id).any(|(_, it)| it.replaces == Some(old) && it.is_in_a_block())
            || self.has_closed_splice(id, old)
    }

    pub fn funding(&self, tag: &Tag) -> Option<&Unconfirmed> {
        self.get(tag)?.funding()
    }

    /// The phone's signed fundings that are not final.
    pub fn attempts_of(&self, phone: PhoneId) -> impl Iterator<Item = (Tag, &Unconfirmed)> {
        self.attempts(phone).filter_map(|tag| Some((tag, self.funding(&tag)?)))
    }

    /// A backup now would leave out a channel that is about to exist, so the phone must ask again.
    pub fn is_opening(&self, phone: &PhoneId, chain: &Chain, recent: &Recent) -> bool {
        // A void channel's record goes in the end, and that of its splice stays.
        let stands = |old| self.get(&old).is_some() && self.void_since(&old, recent).is_none();
        self.attempts_of(*phone).any(|(tag, it)| {
            // A phone broadcasts what it signs at once, and its diary has the channel before that.
            let is_fresh =
                self.get(&tag).is_some_and(|it| chain.height() <= it.signed_at + SETTLE_BLOCKS);
            let is_due = !it.abandoned && (it.tx.is_some() || is_fresh);
            (it.replaces.is_some() || is_due || it.is_in_a_block())
                && it.can_confirm(chain.height())
                && it.replaces.is_none_or(stands)
        })
    }

    /// Whether the phone's channel, or the one that it has `named`, is in a claim, a funding or a close.
    pub fn has_work_under_way(&self, phone: &PhoneId, named: Option<Tag>) -> bool {
        let mut records =
            self.current(phone).into_iter().chain(named).filter_map(|it| self.get(&it));
        records.any(|record| record.phone() == Some(*phone) && !record.is_resting())
    }

    /// Whether a reorg has taken the channel's funding off the chain. It then takes no payment.
    pub fn is_unfunded(&self, tag: &Tag, recent: &Recent) -> bool {
        recent.lacks_any() && self.funding_txid(tag).is_some_and(|txid| recent.is_absent(&txid))
    }

    /// The height at which the relay gave the channel's funding up.
    pub fn void_since(&self, tag: &Tag, recent: &Recent) -> Option<Height> {
        recent.void_since(&self.funding_txid(tag)?)
    }

    pub fn funding_txid(&self, tag: &Tag) -> Option<Txid> {
        Some(self.get(tag)?.channel.terms().funding.txid)
    }

    pub fn at(&self, funding: OutPoint) -> Option<Tag> {
        let is_its = |tag: &Tag| self.funding_txid(tag) == Some(funding.txid);
        self.watchers(funding).find(is_its)
    }

    pub fn news(&self, tag: Option<Tag>, their_state: StateNumber) -> Vec<ToPhone> {
        let Some((tag, record)) = tag.and_then(|tag| Some((tag, self.get(&tag)?))) else {
            return Vec::new();
        };
        let (channel, state) = (&record.channel, record.channel.state().number);
        let proof = (their_state < state).then(|| channel.their_secret(state - 1)).flatten();
        let mut news: Vec<_> =
            proof.map(|secret| ToPhone::LastRevoked(state - 1, secret)).into_iter().collect();
        let step = |step| ToPhone::Step(Box::new(step));
        match record.phase {
            Phase::Funding(_) | Phase::Splicing => {}
            Phase::Open => news.extend(channel.resume(their_state).into_iter().map(step)),
            Phase::Replaced { .. } => news.push(ToPhone::LastSecret(channel.last_secret())),
            Phase::Closing(_) => news.extend([ToPhone::Saved(state), self.closing_news(&tag)]),
        }
        news
    }

    pub fn can_splice(&self, tag: &Tag) -> bool {
        self.get(tag).is_some_and(|it| matches!(it.phase, Phase::Open | Phase::Splicing))
    }

    /// The signed splices of `old` that may yet confirm.
    pub fn splices_of(&self, phone: PhoneId, old: Tag, chain: &Chain) -> impl Iterator<Item = Tag> {
        self.attempts_of(phone)
            .filter(move |(_, it)| it.replaces == Some(old) && it.can_confirm(chain.height()))
            .map(|(tag, _)| tag)
    }

    pub fn holds_only_in(&self, one: Tag, other: Tag) -> Vec<PaymentHash> {
        let holds = |tag| {
            let states = self.get(&tag).into_iter().flat_map(|it| it.channel.live_states());
            BTreeSet::from_iter(states.flat_map(|live| &live.state.locks).map(|lock| lock.hash))
        };
        holds(one).difference(&holds(other)).copied().collect()
    }

    /// Whether the old channel has ended a hold since the splice was signed. Its record may be gone.
    pub fn is_outdated_splice(&self, old: Tag, new: Tag) -> bool {
        self.get(&old).is_some() && !self.holds_only_in(new, old).is_empty()
    }

    pub fn is_replaced(&self, tag: &Tag) -> bool {
        self.get(tag).is_some_and(|it| matches!(it.phase, Phase::Replaced { .. }))
    }

    pub fn can_part(&self, tag: &Tag) -> bool {
        self.open(tag).is_some_and(|it| it.is_at_rest() && it.state().locks.is_empty())
    }

    pub fn has_own_lock(&self, tag: &Tag, hash: &PaymentHash) -> bool {
        let channel = &self.seen(tag).channel;
        let mut locks = channel.live_states().filter_map(|live| live.state.lock(hash));
        locks.any(|lock| lock.offered_by == channel.side())
    }

    /// Any other debt that was placed on a closed trunk goes to the next.
    pub fn has_published_repayment(&self, tag: &Tag, hash: &PaymentHash) -> bool {
        let channel = &self.seen(tag).channel;
        let mut repaid = channel.pending_changes().into_iter().flat_map(|it| &it.repaid);
        self.published_state(tag) == Some(channel.newest_state().number)
            && repaid.any(|it| it.hash == *hash && it.by == channel.side())
    }

    pub fn takes_waivers(&self, tag: &Tag) -> bool {
        self.is_published(tag)
            && self.get(tag).is_some_and(|it| it.channel.terms().kind.has_waivers())
    }
}
