//! What the wallet has taken for final, until it is too deep for any reorg.

use bitcoin::{OutPoint, Transaction, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_wire::chain::{OutputStatus, Spend, shown_preimages};
use tallyfern_wire::deadlines::{BURIED_BLOCKS, DEFAULT_EXPIRY_BLOCKS};
use tallyfern_wire::{Amount, Height, PaymentHash, Preimage};

use crate::parts::chain::facts::Facts;
use crate::records::home::Line;

/// Only a close with hundreds of holds has more, and its relay keeps those too.
const MAX_SPENDS: usize = 256;
/// How long the wallet looks out for what may yet turn up.
pub(crate) const LOOKOUT_BLOCKS: Height = DEFAULT_EXPIRY_BLOCKS;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recent(Vec<Entry>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Entry {
    txid: Txid,
    /// `None` for a funding that another phone signed. A part of a padded one has no outputs.
    tx: Option<Transaction>,
    role: Role,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// With the relay's balance in the first state, if the phone has seen that.
    Funding(Option<Amount>),
    /// A funding that has never been seen in a block.
    Attempt,
    Close(Line),
    Plain,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Standing {
    InBlock(Height),
    /// Since this tip.
    Undone(Height),
    /// A rival of it, or of an ancestor, is final.
    Replaced(Height),
    /// It has been left out for too long to be valid.
    GivenUp(Height),
}

impl Entry {
    fn inputs(&self) -> impl Iterator<Item = OutPoint> {
        self.tx.iter().flat_map(|tx| &tx.input).map(|input| input.previous_output)
    }

    fn is_undone(&self) -> bool {
        matches!(self.standing, Standing::Undone(_))
    }

    fn void_since(&self) -> Option<Height> {
        match self.standing {
            Standing::Replaced(height) | Standing::GivenUp(height) => Some(height),
            Standing::InBlock(_) | Standing::Undone(_) => None,
        }
    }

    /// One input shows that it is still there. Any may show why it is not.
    fn to_ask(&self) -> impl Iterator<Item = OutPoint> {
        let count = if self.is_undone() { usize::MAX } else { 1 };
        self.inputs().take(count).chain(self.tx.is_none().then_some(funding_of(self.txid)))
    }

    /// `None` if the facts do not say.
    fn height(&self, facts: &Facts) -> Option<Option<Height>> {
        Some(match (facts.status(&self.to_ask().next()?)?, &self.tx) {
            (OutputStatus::Spent(spend), Some(_)) => {
                (spend.txid() == self.txid).then_some(spend.height)
            }
            (OutputStatus::Spent(Spend { height, .. }), None)
            | (OutputStatus::Unspent { height, .. }, None) => Some(*height),
            _ => None,
        })
    }

    fn has_rival(&self, facts: &Facts) -> bool {
        let mut spends = self.inputs().filter_map(|input| facts.final_spend(&input));
        spends.any(|spend| spend.txid() != self.txid)
    }
}

impl Recent {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_undone(&self) -> bool {
        self.0.iter().any(Entry::is_undone)
    }

    pub fn has_absent(&self) -> bool {
        let mut seen = self.0.iter().filter(|it| it.role != Role::Attempt);
        seen.any(|it| !matches!(it.standing, Standing::InBlock(_)))
    }

    pub fn is_absent(&self, txid: Txid) -> bool {
        self.entry(txid).is_some_and(|it| !matches!(it.standing, Standing::InBlock(_)))
    }

    pub fn void_since(&self, txid: Txid) -> Option<Height> {
        self.entry(txid)?.void_since()
    }

    pub fn knows(&self, txid: Txid) -> bool {
        self.entry(txid).is_some()
    }

    pub fn first_room(&self, funding: Txid) -> Option<Amount> {
        if let Role::Funding(room) = self.entry(funding)?.role { room } else { None }
    }

    pub fn spends(&self, outpoint: OutPoint) -> bool {
        self.0.iter().flat_map(Entry::inputs).any(|input| input == outpoint)
    }

    /// The transaction that spends it in a block.
    pub fn spender_of(&self, outpoint: OutPoint) -> Option<Txid> {
        let mut mined = self.0.iter().filter(|it| matches!(it.standing, Standing::InBlock(_)));
        mined.find(|it| it.inputs().any(|input| input == outpoint)).map(|it| it.txid)
    }

    /// Whether a transaction that is in a block, or may yet come back, spends it.
    pub fn has_moved_on(&self, outpoint: OutPoint) -> bool {
        let live = self.0.iter().filter(|it| it.void_since().is_none());
        live.flat_map(Entry::inputs).any(|it| it == outpoint)
    }

    /// `None` unless it is a part of that line's close, and is in a block or may yet come back.
    pub fn inputs_in_close(&self, txid: Txid, line: Line) -> Option<Vec<OutPoint>> {
        let entry = self.entry(txid).filter(|it| it.role == Role::Close(line))?;
        entry.void_since().is_none().then(|| entry.inputs().collect())
    }

    /// Whether an undone transaction, which may yet come back, spends it.
    pub fn is_pledged(&self, outpoint: OutPoint) -> bool {
        self.0.iter().filter(|it| it.is_undone()).flat_map(Entry::inputs).any(|it| it == outpoint)
    }

    pub fn to_ask(&self) -> impl Iterator<Item = OutPoint> {
        self.0.iter().flat_map(Entry::to_ask)
    }

    pub fn undone(&self) -> impl Iterator<Item = &Transaction> {
        let undone = self.0.iter().filter(|it| it.is_undone()).filter_map(|it| it.tx.as_ref());
        undone.filter(|tx| !tx.output.is_empty())
    }

    /// A claim that has been on chain must be made again, though its payment is finished.
    pub fn shown_preimage(&self, hash: &PaymentHash) -> Option<Preimage> {
        let absent = self.0.iter().filter(|it| !matches!(it.standing, Standing::InBlock(_)));
        absent.flat_map(|it| &it.tx).flat_map(shown_preimages).find(|it| it.hash() == *hash)
    }

    /// The wallet's own copy is whole, and so takes the place of one from the chain.
    pub(super) fn add(&mut self, tx: &Transaction, role: Role, standing: Standing) {
        let txid = tx.compute_txid();
        self.note(txid, tx, role, standing);
        let known = self.0.iter_mut().filter(|it| it.txid == txid).flat_map(|it| &mut it.tx);
        known.for_each(|known| known.clone_from(tx));
    }

    /// A part cannot be offered again, so only its inputs are kept. One that was asked about goes
    /// first, as asking about the padder's own would fetch its false secrets.
    pub(super) fn add_spend(&mut self, spend: &Spend, role: Role) {
        let (txid, standing) = (spend.txid(), Standing::InBlock(spend.height));
        if spend.is_whole() {
            return self.note(txid, &spend.tx, role, standing);
        }
        let mut part =
            Transaction { input: spend.tx.input.clone(), output: Vec::new(), ..*spend.tx };
        part.input.sort_by_key(|input| input.witness.is_empty());
        self.note(txid, &part, role, standing);
    }

    fn note(&mut self, txid: Txid, tx: &Transaction, role: Role, standing: Standing) {
        let has_room =
            self.0.len() < MAX_SPENDS || matches!(role, Role::Funding(_) | Role::Attempt);
        match self.0.iter_mut().find(|it| it.txid == txid) {
            Some(known) if known.role == Role::Plain => known.role = role,
            None if has_room => self.0.push(Entry { txid, tx: Some(tx.clone()), role, standing }),
            _ => {}
        }
    }

    pub fn miss_funding(&mut self, txid: Txid, tip: Height) {
        let (role, standing) = (Role::Funding(None), Standing::Undone(tip));
        if !self.knows(txid) {
            self.0.push(Entry { txid, tx: None, role, standing });
        }
    }

    /// Gives the lines whose closes have lost a transaction. `patience` is in blocks.
    pub fn recheck(&mut self, facts: &Facts, patience: impl Fn(Txid) -> Height) -> Vec<Line> {
        let (tip, mut upset) = (facts.tip, Vec::new());
        for entry in &mut self.0 {
            let Some(height) = entry.height(facts) else { continue };
            if let (None, Standing::InBlock(_), Role::Close(line)) =
                (height, entry.standing, entry.role)
            {
                upset.push(line);
            }
            entry.standing = match (height, entry.standing) {
                (Some(height), _) => Standing::InBlock(height),
                (None, Standing::Replaced(_)) => continue,
                (None, _) if entry.has_rival(facts) => Standing::Replaced(tip),
                (None, Standing::InBlock(_)) => Standing::Undone(tip),
                (None, Standing::Undone(since))
                    if facts.has_room() && tip >= since + patience(entry.txid) =>
                {
                    Standing::GivenUp(tip)
                }
                (None, standing) => standing,
            };
        }
        while let Some((at, standing)) = self.next_orphan() {
            self.0[at].standing = standing;
        }
        upset
    }

    /// An undone transaction with a void parent, and that parent's standing.
    fn next_orphan(&self) -> Option<(usize, Standing)> {
        self.0.iter().enumerate().filter(|(_, it)| it.is_undone()).find_map(|(at, entry)| {
            let mut parents = entry.inputs().filter_map(|input| self.entry(input.txid));
            Some((at, parents.find(|it| it.void_since().is_some())?.standing))
        })
    }

    /// A void channel may yet be paid for, or come back in another reorg.
    pub fn bury(&mut self, tip: Height, kept: &[Txid]) {
        self.0.retain(|entry| match entry.standing {
            _ if kept.contains(&entry.txid) => true,
            Standing::InBlock(height) => tip < height + BURIED_BLOCKS,
            Standing::Undone(_) => true,
            Standing::Replaced(height) if !matches!(entry.role, Role::Funding(_)) => {
                tip < height + BURIED_BLOCKS
            }
            Standing::Replaced(height) | Standing::GivenUp(height) => tip < height + LOOKOUT_BLOCKS,
        });
    }

    fn entry(&self, txid: Txid) -> Option<&Entry> {
        self.0.iter().find(|it| it.txid == txid)
    }
}

fn funding_of(txid: Txid) -> OutPoint {
    OutPoint::new(txid, 0)
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use bitcoin::{TxIn, TxOut, Witness, absolute, transaction};
    use tallyfern_chain::without_padding;
    use tallyfern_wire::codec;

    use super::*;

    fn outpoint(vout: u32) -> OutPoint {
        OutPoint::new(Txid::all_zeros(), vout)
    }

    /// A relay takes hold 1 behind a coin of its own, which shows 500 false secrets.
    fn with_padded_spend(outputs: usize) -> Recent {
        let input = |vout, items| TxIn {
            previous_output: outpoint(vout),
            witness: Witness::from_slice(&vec![[vout as u8; 32]; items]),
            ..TxIn::default()
        };
        let tx = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![input(0, 501), input(1, 2)],
            output: vec![TxOut::NULL; outputs],
        };
        let lean = without_padding(OutputStatus::Spent(Spend::new(1, tx)), &[outpoint(1)].into());
        let OutputStatus::Spent(part) = lean else { panic!("it is spent") };
        let mut recent = Recent::default();
        recent.add_spend(&part, Role::Plain);
        recent
    }

    #[test]
    fn a_padded_spend_is_not_stored_with_its_padding_or_offered_again() {
        let mut recent = with_padded_spend(65_000);
        assert!(codec::encode(&recent).len() < 300, "the padding is stored");
        recent.0[0].standing = Standing::Undone(2);
        assert_eq!(recent.undone().count(), 0);
        assert!(recent.has_undone() && recent.is_pledged(outpoint(0)));
        assert_eq!(recent.shown_preimage(&Preimage([1; 32]).hash()), Some(Preimage([1; 32])));
    }

    #[test]
    fn a_padded_spend_is_looked_at_again_by_an_output_that_the_wallet_chose() {
        assert_eq!(Vec::from_iter(with_padded_spend(1).to_ask()), [outpoint(1)]);
    }
}
