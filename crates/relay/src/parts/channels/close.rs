//! What is stored of a channel that is closing.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_admin::Money;
use tallyfern_channel::records;
use tallyfern_channel::tx::Farewell;
use tallyfern_wire::chain::{Spend, is_commitment};
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::upgrade::{self, Dropped};
use tallyfern_wire::{Height, PhoneId, StateNumber, Tag};

use super::Channels;
use super::record::Phase;
use super::summons::Summons;
use crate::parts::chain::Chain;
use crate::parts::recent::Recent;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Close {
    /// The relay has resolved to publish its own commitment.
    publish: bool,
    /// The commitment, its children and theirs, in the chain's order.
    spends: Vec<Spend>,
    fee_coin: Dropped<Option<OutPoint>>,
    mutual: Option<MutualClose>,
    /// For a splice that was closed before it was final, until the close is.
    replaces: Option<Tag>,
    /// The payouts that the pool has been given.
    collected: BTreeSet<OutPoint>,
    #[serde(with = "upgrade::added")]
    summons: Option<Summons>,
}

#[derive(Serialize, Deserialize)]
struct MutualClose {
    guest_payout: VerifyKey,
    /// Only the guest has both signatures.
    tx: Option<Transaction>,
    /// If it has not confirmed by then, the relay publishes its commitment.
    patient_until: Height,
}

impl Close {
    /// Whether the relay chose to publish.
    pub fn is_own(&self) -> bool {
        self.publish && self.summons.is_none()
    }

    /// If it has not confirmed by `patient_until`, the relay publishes its commitment.
    pub fn mutual(guest_payout: VerifyKey, tx: Option<Transaction>, patient_until: Height) -> Self {
        Self { mutual: Some(MutualClose { guest_payout, tx, patient_until }), ..Self::default() }
    }

    pub fn is_mutual(&self) -> bool {
        self.mutual.is_some()
    }

    /// Until when a mutual close that is in no block is waited for, and its transaction.
    pub fn pending_mutual(&self) -> Option<(Height, Option<&Transaction>)> {
        let mutual = self.mutual.as_ref().filter(|_| self.spends.is_empty())?;
        Some((mutual.patient_until, mutual.tx.as_ref()))
    }

    pub fn will_publish(&self) -> bool {
        self.publish
    }

    pub fn resolve_to_publish(&mut self) {
        self.publish = true;
    }

    pub fn on_funding_void(&mut self, may_publish: bool) {
        (self.publish, self.replaces) = (may_publish, None);
    }

    pub fn replaces(&self) -> Option<Tag> {
        self.replaces
    }

    pub fn set_replaces(&mut self, old: Option<Tag>) {
        self.replaces = old;
    }

    pub fn on_summons(&mut self, height: Height, tx: &Transaction) {
        (self.summons, self.publish) = (Some(Summons::new(height, tx)), true);
    }

    pub fn summoned_at(&self) -> Option<Height> {
        self.summons.as_ref().map(Summons::height)
    }

    pub fn on_summons_undone(&mut self) {
        self.summons = None;
    }

    pub fn spends(&self) -> &[Spend] {
        &self.spends
    }

    /// The split, sweep or penalty that has emptied the commitment's vault.
    pub fn vault_spend(&self) -> Option<&Spend> {
        let (commitment, later) = self.spends.split_first()?;
        let vault = OutPoint::new(commitment.txid(), 0);
        later.iter().find(|it| it.inputs().any(|it| it == vault))
    }

    /// The spends and the summons, by each output that they spend.
    pub fn spends_by_input(&self) -> BTreeMap<OutPoint, &Spend> {
        let inputs = |spend| Spend::inputs(spend).map(move |outpoint| (outpoint, spend));
        let summons = self.summons.iter().flat_map(Summons::spends);
        self.spends.iter().flat_map(inputs).chain(summons).collect()
    }

    pub fn add_spend(&mut self, spend: Spend) {
        self.spends.push(spend);
    }

    pub fn retain_spends(&mut self, keep: impl Fn(&Spend) -> bool) {
        self.spends.retain(keep);
    }

    pub fn has_collected(&self, payout: &OutPoint) -> bool {
        self.collected.contains(payout)
    }

    pub fn collected_worth(&self) -> Money {
        let worth = |payout: &OutPoint| {
            let spend = self.spends.iter().find(|spend| spend.txid() == payout.txid)?;
            Some(Money::from(spend.tx.output.get(payout.vout as usize)?.value.to_sat()))
        };
        self.collected.iter().filter_map(worth).sum()
    }

    pub fn collect(&mut self, payout: OutPoint) {
        self.collected.insert(payout);
    }
}

impl Channels {
    pub fn close(&self, tag: &Tag) -> Option<&Close> {
        match &self.get(tag)?.phase {
            Phase::Closing(close) => Some(close),
            _ => None,
        }
    }

    pub fn closing_news(&self, tag: &Tag) -> ToPhone {
        self.mutual_close(tag)
            .map_or(ToPhone::Closing, |(payout, signature)| ToPhone::Farewell(payout, signature))
    }

    pub fn agreed_payout(&self, tag: &Tag) -> Option<VerifyKey> {
        let close = self.close(tag).filter(|close| !close.publish && close.collected.is_empty())?;
        Some(close.mutual.as_ref()?.guest_payout)
    }

    pub fn has_agreed_to_part(&self, tag: &Tag) -> bool {
        self.close(tag).is_some_and(|close| close.mutual.is_some())
    }

    pub fn is_published(&self, tag: &Tag) -> bool {
        self.close(tag).is_some_and(|close| !close.spends.is_empty())
    }

    pub fn published_state(&self, tag: &Tag) -> Option<StateNumber> {
        records::state_number(&self.close(tag)?.spends.first()?.tx)
    }

    /// The first block that can have the exit, if the channel's phone has summoned the relay.
    pub fn exit_height(&self, tag: &Tag) -> Option<Height> {
        let summons = self.close(tag)?.summons.as_ref()?;
        Some(summons.exit_height(self.seen(tag).channel.terms()))
    }

    /// Whether the channel is closing, and the relay's money is yet to come out of it.
    pub fn is_paying_out(&self, tag: &Tag, recent: &Recent) -> bool {
        self.close(tag).is_some_and(|close| {
            let is_spliced = close.spends.first().is_some_and(|it| !is_commitment(&it.tx));
            close.collected.is_empty() && !is_spliced && self.void_since(tag, recent).is_none()
        })
    }

    /// Whether the close waits for nothing but the chain.
    pub fn is_under_way(&self, tag: &Tag) -> bool {
        self.close(tag).is_some_and(|close| close.publish || !close.spends.is_empty())
    }

    /// Whether `old` was spent by a splice that the phone closed before the relay saw it final.
    pub fn has_closed_splice(&self, phone: PhoneId, old: Tag) -> bool {
        self.closing(phone)
            .filter_map(|tag| self.close(&tag))
            .any(|close| close.replaces == Some(old))
    }

    pub fn last_call(&self, tag: Tag) -> Option<Height> {
        let summons = self.close(&tag)?.summons.as_ref()?;
        Some(summons.last_call(self.get(&tag)?.channel.terms()))
    }

    pub fn is_last_call(&self, tag: Tag, chain: &Chain) -> bool {
        self.last_call(tag).is_some_and(|height| height <= chain.height())
    }

    /// The host's signature on a mutual close that it has agreed to, while that can still confirm.
    pub fn mutual_close(&self, tag: &Tag) -> Option<(VerifyKey, Signature)> {
        let (payout, channel) = (self.agreed_payout(tag)?, &self.get(tag)?.channel);
        let farewell = Farewell::new(channel.terms(), channel.state(), &payout)?;
        Some((payout, channel.keys().signer().sign(farewell.digest())))
    }
}

pub(crate) fn spends_from(tx: &Transaction, parent: bitcoin::Txid) -> bool {
    tx.input.iter().any(|input| input.previous_output.txid == parent)
}
