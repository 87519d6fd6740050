//! What the mempool has replaced, or dropped for a better offer. It still competes for blocks, or a
//! cheat could replace a spend, then replace the replacement, and leave neither.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::Txid;

use super::MAX_ANCESTORS;
use super::mempool::Bid;
use super::rules::Offer;

#[derive(Clone, Default)]
pub(super) struct Replaced {
    /// By turn, and so oldest first.
    kept: BTreeMap<u64, (Offer, Bid)>,
    turns: HashMap<Txid, u64>,
    next_turn: u64,
    memory_bytes: u64,
    /// What has been replaced since the last block, which nothing can crowd out.
    recent_bytes: u64,
}

impl Replaced {
    pub fn iter(&self) -> impl Iterator<Item = &(Offer, Bid)> {
        self.kept.values()
    }

    pub fn get(&self, txid: Txid) -> Option<&(Offer, Bid)> {
        self.turns.get(&txid).map(|turn| &self.kept[turn])
    }

    pub fn room(&self, max_bytes: u64) -> u64 {
        max_bytes.saturating_sub(self.recent_bytes)
    }

    /// Makes room at the cost of the oldest, which are not recent if it is within [`Self::room`].
    pub fn keep(&mut self, offer: Offer, bid: Bid, max_bytes: u64) {
        self.remove(offer.txid);
        self.memory_bytes += offer.memory_bytes;
        self.recent_bytes += offer.memory_bytes;
        self.turns.insert(offer.txid, self.next_turn);
        self.kept.insert(self.next_turn, (offer, bid));
        self.next_turn += 1;
        while self.memory_bytes > max_bytes
            && let Some((oldest, _)) = self.kept.values().next()
        {
            self.remove(oldest.txid);
        }
    }

    /// Forgets nothing for it. Of two witnesses for one txid, the lighter stays.
    pub fn add(&mut self, offer: Offer, bid: Bid) {
        if self.get(offer.txid).is_none_or(|(kept, _)| offer.vbytes < kept.vbytes) {
            self.keep(offer, bid, u64::MAX);
        }
    }

    pub fn remove(&mut self, txid: Txid) {
        if let Some((offer, _)) = self.turns.remove(&txid).and_then(|at| self.kept.remove(&at)) {
            self.memory_bytes -= offer.memory_bytes;
        }
    }

    pub fn note_block(&mut self) {
        self.recent_bytes = 0;
    }

    /// The transaction after its ancestors that are here, unless it is gone or they are too many.
    pub fn family(&self, txid: Txid) -> Option<Vec<&(Offer, Bid)>> {
        let (mut family, mut seen) = (Vec::new(), HashSet::new());
        self.gather(self.get(txid)?, &mut family, &mut seen)?;
        Some(family)
    }

    fn gather<'a>(
        &'a self,
        member: &'a (Offer, Bid),
        family: &mut Vec<&'a (Offer, Bid)>,
        seen: &mut HashSet<Txid>,
    ) -> Option<()> {
        for input in &member.0.tx.input {
            if let Some(parent) = self.get(input.previous_output.txid)
                && seen.insert(parent.0.txid)
            {
                (seen.len() <= MAX_ANCESTORS).then_some(())?;
                self.gather(parent, family, seen)?;
            }
        }
        family.push(member);
        Some(())
    }
}
