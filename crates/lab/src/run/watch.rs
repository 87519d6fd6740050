//! Following the chain: its height for every line, and the `published` and `penalized` lines.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;

use anyhow::Context;
use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use tallyfern_chain::{ChainEvent, Cursor};
use tallyfern_channel::records::{funding_tag, state_number};
use tallyfern_wire::chain::{funding_leaf, is_commitment};
use tallyfern_wire::{Height, StateNumber, Tag};

use super::outline::Outline;
use super::{Run, outside};
use crate::cluster::TrunkFinder;
use crate::fleet::Publication;
use crate::history::{Channel, Event, Publisher};
use crate::script::Phone;

/// A commitment's outputs: the publisher's vault, and what the other side has at once.
const VAULT: u32 = 0;
const OTHER_BALANCE: usize = 2;

#[derive(Default)]
pub(super) struct Seen {
    /// Every line for the blocks up to here is on its way.
    pub tip: Height,
    /// The blocks in which some close moved on.
    pub activity: BTreeSet<Height>,
    /// The last block with a transaction.
    pub last_used: Height,
    /// Of every transaction, if the script has a breach: a relay's channel keys come from it.
    pub first_inputs: HashMap<Txid, OutPoint>,
    /// Funding outputs that are spent, or that a thief is spending.
    pub ending: HashSet<OutPoint>,
    /// Each channel's last commitment to confirm.
    pub commitments: HashMap<Tag, Txid>,
    /// The thieves' commitments, by funding, while their vaults are still to be taken.
    pub unpunished: HashMap<OutPoint, Txid>,
}

#[derive(Clone)]
struct Commitment {
    channel: Channel,
    funding: OutPoint,
    by: Publisher,
    state: StateNumber,
    txid: Txid,
    height: Height,
}

struct Watcher<'a> {
    run: &'a Run,
    phones: HashMap<OutPoint, Phone>,
    finder: TrunkFinder,
    trunks: HashMap<OutPoint, String>,
    commitments: HashMap<Txid, Commitment>,
    /// Splits, second stages and whatever else spends from a commitment.
    children: HashSet<Txid>,
}

/// `phones` are by funding output.
pub(super) async fn watch(
    run: &Run,
    phones: HashMap<OutPoint, Phone>,
    outline: &Outline,
) -> anyhow::Result<Infallible> {
    let finder = TrunkFinder::new(run.cluster.shape());
    let (trunks, commitments, children) = Default::default();
    let mut watcher = Watcher { run, phones, finder, trunks, commitments, children };
    let mut events = run.cluster.chain().follow(Some(Cursor::genesis()));
    loop {
        match events.recv().await.context("lost the chain")? {
            ChainEvent::Connected(block) => {
                // A reorg puts back as many blocks as it takes, all at once.
                set_tip(run, run.recorder.tip().max(block.height));
                if block.txs.iter().any(|tx| watcher.spends_unknown_funding(tx)) {
                    watcher.phones.extend(run.fleet.reopened().await?);
                }
                for tx in &block.txs {
                    watcher.read(tx, block.height);
                }
                let kept = block.txs.iter().filter(|_| !outline.needs.breached.is_empty());
                let first_inputs = kept
                    .filter_map(|tx| Some((tx.compute_txid(), tx.input.first()?.previous_output)));
                if !block.txs.is_empty() {
                    run.seen.send_modify(|seen| {
                        seen.last_used = block.height;
                        seen.first_inputs.extend(first_inputs);
                    });
                }
            }
            ChainEvent::AtTip { height } => {
                set_tip(run, height);
                if run.is_remote() && run.recorder.has_started() {
                    outside::tick(run.cluster.folder(), &run.recorder)?;
                }
                run.seen.send_modify(|seen| seen.tip = height);
            }
            ChainEvent::Rewound { to } => {
                watcher.commitments.retain(|_, it| it.height <= to.height)
            }
            ChainEvent::WasTip | ChainEvent::Lost => {}
        }
    }
}

fn set_tip(run: &Run, height: Height) {
    if height != run.recorder.tip() {
        run.recorder.set_tip(height);
        run.fleet.set_tip(height);
    }
}

fn spent_funding(tx: &Transaction) -> Option<OutPoint> {
    let input = tx.input.first()?;
    funding_leaf(input).map(|_| input.previous_output)
}

impl Watcher<'_> {
    fn spends_unknown_funding(&self, tx: &Transaction) -> bool {
        spent_funding(tx)
            .is_some_and(|it| !self.phones.contains_key(&it) && !self.trunks.contains_key(&it))
    }

    /// The phone may sleep through its splice, so the new channel is learnt from the chain.
    fn follow_splice(&mut self, tx: &Transaction) -> Option<()> {
        let old = spent_funding(tx).filter(|_| !is_commitment(tx))?;
        self.run.seen.send_modify(|seen| {
            seen.ending.insert(old);
            seen.unpunished.remove(&old);
        });
        self.phones.insert(OutPoint::new(tx.compute_txid(), 0), *self.phones.get(&old)?);
        Some(())
    }

    fn read(&mut self, tx: &Transaction, height: Height) {
        self.follow_splice(tx);
        if let Some(trunk) = self.finder.read(tx) {
            // Two relays can have several trunks.
            let ((a, b), place) = (trunk.relays, self.trunks.len());
            self.trunks.entry(trunk.funding).or_insert_with(|| format!("{}-{}#{place}", a.0, b.0));
        }
        let mut active = false;
        if let Some(commitment) = self.commitment(tx, height) {
            let Commitment { funding, txid, .. } = commitment;
            self.run.seen.send_modify(|seen| {
                seen.ending.insert(funding);
                seen.commitments.extend(funding_tag(tx).map(|tag| (tag, txid)));
                if seen.unpunished.get(&funding).is_some_and(|theirs| *theirs != txid) {
                    seen.unpunished.remove(&funding);
                }
            });
            self.publish(&commitment, false);
            self.commitments.insert(txid, commitment);
            active = true;
        }
        let mut txid = None;
        for input in &tx.input {
            let OutPoint { txid: parent, vout } = input.previous_output;
            active |= self.children.contains(&parent);
            let Some(commitment) = self.commitments.get(&parent) else { continue };
            let txid = *txid.get_or_insert_with(|| tx.compute_txid());
            self.children.insert(txid);
            active = true;
            if vout == VAULT {
                self.run.seen.send_modify(|seen| _ = seen.unpunished.remove(&commitment.funding));
                if shows_secret(input) {
                    self.penalize(commitment, txid, height);
                }
            }
        }
        if active {
            self.run.seen.send_modify(|seen| _ = seen.activity.insert(height));
        }
    }

    fn commitment(&self, tx: &Transaction, height: Height) -> Option<Commitment> {
        let input = tx.input.first().filter(|_| is_commitment(tx))?;
        let funding = input.previous_output;
        let (channel, by) = match self.phones.get(&funding) {
            Some(&phone) => (Channel::Phone(phone), publisher(tx, input)?),
            None => {
                let name =
                    self.trunks.get(&funding).cloned().unwrap_or_else(|| funding.to_string());
                (Channel::Trunk(name.into()), Publisher::Relay)
            }
        };
        let (state, txid) = (state_number(tx)?, tx.compute_txid());
        Some(Commitment { channel, funding, by, state, txid, height })
    }

    fn publish(&self, commitment: &Commitment, penalized: bool) {
        let Commitment { channel, funding, by, state, txid, height } = commitment.clone();
        if let Channel::Phone(phone) = channel {
            let publication = Publication { phone, funding, by, state, txid, height, penalized };
            return self.run.fleet.published(publication);
        }
        let line = Event::Published { channel, by, state, revoked: penalized, txid: Some(txid) };
        self.run.recorder.record_at(height, line);
    }

    fn penalize(&self, it: &Commitment, txid: Txid, height: Height) {
        let (channel, state, txid) = (it.channel.clone(), it.state, Some(txid));
        self.run.recorder.record_at(height, Event::Penalized { channel, state, txid });
        self.publish(it, true);
    }
}

/// The funding leaf names the relay's key first, and a commitment pays the other side at once.
fn publisher(commitment: &Transaction, input: &TxIn) -> Option<Publisher> {
    let relay_key = funding_leaf(input)?.as_bytes().get(1..33)?;
    let paid_at_once = commitment.output.get(OTHER_BALANCE)?.script_pubkey.as_bytes();
    Some(if paid_at_once.ends_with(relay_key) { Publisher::Phone } else { Publisher::Relay })
}

/// Of the ways to spend a vault, only the penalty has a 32-byte item in its witness.
fn shows_secret(input: &TxIn) -> bool {
    input.witness.iter().any(|item| item.len() == 32)
}
