//! Seeing a signed funding transaction through to final, or to a conflict.

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_channel::Funded;
use tallyfern_wire::deadlines::{FINALITY_BLOCKS, is_final};
use tallyfern_wire::{Height, Tag};

use crate::Relay;
use crate::blocks::{BURIED_BLOCKS, Due};
use crate::channels::{ChannelRecord, Party, Phase};

/// After this long, the relay's coins may fund something else.
const PATIENCE_BLOCKS: Height = 30;

#[derive(Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    inputs: Vec<OutPoint>,
    /// Only the host has all the signatures.
    tx: Option<Transaction>,
    pub signed_at: Height,
    /// The record stays, as the other side might still get the funding confirmed.
    pub abandoned: bool,
    spent: Option<Spent>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Spent {
    height: Height,
    by_funding: bool,
}

impl Relay {
    pub(crate) fn add_channel(
        &mut self,
        party: Party,
        funded: Funded,
        tx: Option<Transaction>,
    ) -> Tag {
        let Funded { channel, inputs } = funded;
        let tag = channel.terms().tag();
        let funding =
            Unconfirmed { inputs, tx, signed_at: self.height(), abandoned: false, spent: None };
        let phase = Phase::Funding(Box::new(funding));
        self.channels.insert(tag, ChannelRecord { party, channel: Box::new(channel), phase });
        self.index_channel(tag);
        tag
    }

    pub(crate) fn funding(&self, tag: &Tag) -> Option<&Unconfirmed> {
        match &self.channels.get(tag)?.phase {
            Phase::Funding(funding) => Some(funding),
            _ => None,
        }
    }

    fn edit_funding(&mut self, tag: &Tag) -> &mut Unconfirmed {
        let Phase::Funding(funding) = &mut self.edit_channel(tag).phase else {
            unreachable!("the caller has seen the funding")
        };
        funding
    }

    pub(crate) fn index_funding(&mut self, tag: Tag) {
        let Some(Phase::Funding(funding)) = self.channels.get(&tag).map(|record| &record.phase)
        else {
            return;
        };
        for &input in &funding.inputs {
            self.chain.watched.insert((input, tag));
            if !funding.abandoned {
                self.purse.reserve(input);
            }
        }
        self.chain.unsettled.insert(tag);
        self.chain.due.insert((0, Due::Funding(tag)));
    }

    pub(crate) fn unindex_funding(&mut self, tag: Tag) {
        for input in self.funding(&tag).map(|funding| funding.inputs.clone()).unwrap_or_default() {
            self.chain.watched.remove(&(input, tag));
        }
        self.chain.unsettled.remove(&tag);
    }

    pub(crate) fn on_funding_input_spent(&mut self, tag: Tag, tx: &Transaction) {
        let Some(funding) = self.funding(&tag).filter(|funding| funding.spent.is_none()) else {
            return;
        };
        if tx.input.iter().any(|input| funding.inputs.contains(&input.previous_output)) {
            let funding_txid = self.edit_channel(&tag).channel.terms().funding.txid;
            let (height, by_funding) = (self.height(), tx.compute_txid() == funding_txid);
            self.edit_funding(&tag).spent = Some(Spent { height, by_funding });
            self.chain.due.insert((height + FINALITY_BLOCKS, Due::Funding(tag)));
        }
    }

    pub(crate) fn rewind_funding(&mut self, tag: Tag) {
        let height = self.height();
        if self
            .funding(&tag)
            .is_some_and(|funding| funding.spent.is_some_and(|s| s.height > height))
        {
            self.edit_funding(&tag).spent = None;
            self.chain.due.insert((height, Due::Funding(tag)));
        }
    }

    pub(crate) fn on_funding_due(&mut self, tag: Tag) {
        let Some(funding) = self.funding(&tag) else { return };
        let tip = self.height();
        let look_again_at = match funding.spent {
            Some(Spent { height, .. }) if !is_final(height, tip) => height + FINALITY_BLOCKS,
            Some(Spent { by_funding: true, .. }) => return self.on_funding_final(tag),
            Some(Spent { height, .. }) if tip >= height + BURIED_BLOCKS => {
                self.abandon(tag);
                self.unindex_funding(tag);
                return self.delete_channel(tag);
            }
            Some(Spent { height, .. }) => {
                self.abandon(tag);
                height + BURIED_BLOCKS
            }
            None if tip >= funding.signed_at + PATIENCE_BLOCKS => return self.abandon(tag),
            None => {
                let package = funding.tx.clone().map(|tx| vec![tx]);
                self.chain.packages.extend(package);
                tip + 1
            }
        };
        self.chain.due.insert((look_again_at, Due::Funding(tag)));
    }

    fn abandon(&mut self, tag: Tag) {
        let funding = self.edit_funding(&tag);
        if !std::mem::replace(&mut funding.abandoned, true) {
            funding.inputs.clone().into_iter().for_each(|input| self.purse.release(input));
            self.retire_channel(tag);
            self.restart_talks(tag);
        }
    }

    fn on_funding_final(&mut self, tag: Tag) {
        let was_abandoned = self.funding(&tag).is_some_and(|funding| funding.abandoned);
        self.unindex_funding(tag);
        self.edit_channel(&tag).phase = Phase::Open;
        self.index_channel(tag);
        match self.edit_channel(&tag).party {
            _ if was_abandoned => self.restart_talks(tag),
            Party::Phone { id, .. } => self.touched.extend(self.session_of.get(&id)),
            Party::Relay(relay) => self.send_sync(relay),
        }
    }

    /// The other side learns a channel's standing when it connects.
    fn restart_talks(&mut self, tag: Tag) {
        match self.edit_channel(&tag).party {
            Party::Phone { id, .. } => {
                if let Some(&connection) = self.session_of.get(&id) {
                    self.hang_up(connection);
                }
            }
            Party::Relay(relay) => self.send_sync(relay),
        }
    }
}
