//! Summoning a relay that has failed to close a restored wallet's channel, and taking the exit (R28).

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::Channel;
use tallyfern_channel::tx::Exit;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{OutputStatus, is_summons, summons_blocks};

use crate::parts::chain::facts::Facts;
use crate::records::home::Home;

/// Blocks in which a relay that has heard of a restore gets its commitment confirmed.
const PATIENCE_BLOCKS: Height = 10;

/// The way out of a channel whose states this wallet must not publish.
pub(crate) struct WayOut<'a> {
    channel: &'a Channel,
    bell: OutPoint,
}

impl<'a> WayOut<'a> {
    pub fn of(home: &'a Home) -> Option<Self> {
        let channel = &home.channel;
        let bell = channel.terms().bell().filter(|_| channel.exit().is_some())?;
        (home.is_restored() && home.is_stuck()).then_some(Self { channel, bell })
    }

    pub fn bell(&self) -> OutPoint {
        self.bell
    }

    /// The first block that can have the exit. `None` until the summons is in a block.
    pub fn exit_height(&self, facts: &Facts) -> Option<Height> {
        let summons = facts.spends.get(&self.bell).filter(|spend| is_summons(&spend.tx))?;
        Some(summons.height + Height::from(summons_blocks(self.channel.terms().penalty_window)))
    }

    /// The summons or the exit, once it is due. `asked_at` is the height of the restore, once
    /// that has called every relay.
    pub fn next(&self, facts: &Facts, asked_at: Option<Height>) -> Option<Transaction> {
        let (terms, key) = (self.channel.terms(), self.channel.keys().signer());
        let &OutputStatus::Unspent { height: funded_at, .. } = facts.status(&terms.funding)? else {
            return None;
        };
        let signatures = self.channel.exit()?;
        match self.exit_height(facts) {
            Some(height) if height <= facts.tip + 1 => {
                Some(Exit::new(terms)?.signed_exit(&signatures, key))
            }
            None if facts.tip >= asked_at?.max(funded_at) + PATIENCE_BLOCKS => {
                Some(Exit::new(terms)?.signed_summons(&signatures, key))
            }
            _ => None,
        }
    }
}
