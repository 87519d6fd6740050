//! Following the chain, and meeting the deadlines that its height brings.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::{Block, ChainEvent, Cursor};
use tallyfern_replica::Batch;
use tallyfern_wire::chain::{USUAL_FEE_RATE, shown_preimages};
use tallyfern_wire::deadlines::{BURIED_BLOCKS, Margins};
use tallyfern_wire::{Amount, Height, PaymentHash, Tag};

use crate::channels::{ChannelRecord, Phase};
use crate::closing::Bids;
use crate::table::Table;
use crate::tip::TipReads;
use crate::{Output, Relay};

/// Bounds on one turn, so that a crowded height does not hold up the phones that are awake.
const DEADLINES_PER_TURN: usize = 2000;
const CLOSES_PER_TURN: usize = 16;

/// A deadline only says when to look again, so one that is no longer needed does no harm.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Due {
    Claims(Tag),
    Funding(Tag),
    Close(Tag),
    Replaced(Tag),
    Payment(PaymentHash),
    Mail(PaymentHash),
}

pub(crate) struct ChainState {
    cursor: Table<(), Cursor>,
    has_reached_tip: bool,
    pub tip: TipReads,
    pub is_catching_up: bool,
    /// The height at which the trunks were last looked over.
    tended: Option<Height>,
    pub fee_rate: Amount,

    /// Transactions of closing channels whose outputs matter.
    pub followed: BTreeSet<(Txid, Tag)>,

    pub due: BTreeSet<(Height, Due)>,
    /// Closing channels with news, by what is at stake in them.
    pub unresolved: BTreeSet<(Reverse<Amount>, Tag)>,
    /// Closes that are up to the other side, and the height until which they are.
    pub awaited: BTreeMap<Tag, Height>,
    pub bids: Bids,
    pub packages: Vec<Vec<Transaction>>,
}

pub(crate) fn first_outpoint() -> OutPoint {
    OutPoint::new(Txid::all_zeros(), 0)
}

pub(crate) fn tags_at<K: Copy + Ord>(
    index: &BTreeSet<(K, Tag)>,
    key: K,
) -> impl Iterator<Item = Tag> {
    index.range((key, Tag([0; 16]))..=(key, Tag([0xff; 16]))).map(|(_, tag)| *tag)
}

impl ChainState {
    pub fn new(cursor: Table<(), Cursor>) -> Self {
        Self {
            cursor,
            has_reached_tip: false,
            tip: TipReads::default(),
            is_catching_up: true,
            tended: None,
            fee_rate: USUAL_FEE_RATE,

            followed: BTreeSet::new(),

            due: BTreeSet::new(),
            unresolved: BTreeSet::new(),
            awaited: BTreeMap::new(),
            bids: Bids::default(),
            packages: Vec::new(),
        }
    }

    pub fn followers(&self, txid: Txid) -> impl Iterator<Item = Tag> {
        tags_at(&self.followed, txid)
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.cursor.write_changes(batch);
    }
}

impl Relay {
    /// The last block that the relay has read.
    pub fn cursor(&self) -> Cursor {
        self.chain.cursor.get(&()).copied().unwrap_or_else(Cursor::genesis)
    }

    /// Whether the relay has read the chain to the tip, as it must before it acts (R6).
    pub fn is_ready(&self) -> bool {
        self.chain.has_reached_tip
    }

    pub(crate) fn margins(&self) -> Margins {
        self.settings.directory.margins
    }

    pub(crate) fn height(&self) -> Height {
        self.cursor().height
    }

    pub(crate) fn on_chain_event(&mut self, event: ChainEvent) {
        match event {
            ChainEvent::Connected(_) if self.chain.is_catching_up => {
                self.chain.tip.on_backlog(self.now_ms)
            }
            ChainEvent::Connected(_) => self.chain.tip.on_new_block(self.now_ms),
            _ => {}
        }
        self.chain.is_catching_up = !matches!(event, ChainEvent::AtTip { .. });
        match event {
            ChainEvent::Connected(block) => self.on_block(&block),
            ChainEvent::Rewound { to } => self.rewind(to),
            ChainEvent::AtTip { .. } => {
                if !std::mem::replace(&mut self.chain.has_reached_tip, true) {
                    self.pace.on_ready(self.now_ms);
                }
                self.chain.tip.want();
            }
            ChainEvent::WasTip => {}
            ChainEvent::Lost => self.chain.tip.on_chain_lost(),
        }
        let height = self.height();
        self.chain.tip.on_height(height);
    }

    fn on_block(&mut self, block: &Block) {
        self.chain.cursor.insert((), block.cursor());
        for tx in &block.txs {
            self.look_for_lost_records(tx);
            self.hear_summons(tx);
            let mut concerned = BTreeSet::new();
            for input in &tx.input {
                concerned.extend(self.channels.watchers(input.previous_output));
                concerned.extend(self.chain.followers(input.previous_output.txid));
            }
            // R22: the payee's own relay may have missed the claim that its payer is charged for.
            let delivered = shown_preimages(tx).filter(|&it| self.on_preimage_sighted(it)).count();
            self.note_transaction(tx, delivered > 0 || !concerned.is_empty());
            for tag in concerned {
                self.on_funding_input_spent(tag, tx);
                self.on_channel_spend(tag, tx);
            }
        }
        self.give_up_beaten();
        self.forget_buried();
    }

    fn rewind(&mut self, to: Cursor) {
        self.recent.rewind(self.height(), to.height, &mut self.purse);
        self.chain.cursor.insert((), to);
        self.chain.tended = None;
        for tag in self.channels.unsettled().collect::<Vec<_>>() {
            self.rewind_funding(tag);
            self.rewind_close(tag);
        }
        for hash in self.payments.rewind(to.height) {
            self.take_up_payment(hash);
        }
    }

    /// Does a bounded share of what is due, nearest deadline first. Tells whether more is left.
    pub(crate) fn meet_deadlines(&mut self) -> bool {
        // A later block may show that a payment was claimed, so nothing is refunded on the way.
        if self.chain.is_catching_up {
            return false;
        }
        // A relay that still waits for its witnesses decides on time, and tells nobody yet (R24).
        let (height, is_old) = (self.height(), self.rollback.is_old());
        if self.rollback.is_serving() && self.chain.tended.replace(height) != Some(height) {
            self.keep_fee_coins();
            self.tend_undone();
            self.other_relays().for_each(|relay| self.tend_trunks(relay));
            self.tend_coins();
            self.close_if_retired();
            self.close_obsolete_channels();
        }
        let is_due = |chain: &ChainState| chain.due.first().is_some_and(|(at, _)| *at <= height);
        for _ in 0..DEADLINES_PER_TURN {
            match is_due(&self.chain).then(|| self.chain.due.pop_first()).flatten() {
                // R24: what has become of them is in the records that are lost.
                Some((_, Due::Claims(_) | Due::Payment(_) | Due::Mail(_))) if is_old => {}
                Some((_, Due::Claims(tag))) => self.on_claim_deadline(tag),
                Some((_, Due::Funding(tag))) => self.on_funding_due(tag),
                Some((_, Due::Close(tag))) => self.resolve_again(tag),
                Some((_, due @ Due::Replaced(tag))) if self.has_recent_splice(&tag) => {
                    self.chain.due.insert((height + BURIED_BLOCKS / 10, due));
                }
                Some((_, Due::Replaced(tag))) => self.on_replaced_due(tag),
                Some((_, Due::Payment(hash))) => self.on_payment_due(hash),
                Some((_, Due::Mail(hash))) => self.on_mail_due(hash),
                None => break,
            }
        }
        for _ in 0..CLOSES_PER_TURN {
            let Some((_, tag)) = self.chain.unresolved.pop_first() else { break };
            self.resolve(tag);
        }
        is_due(&self.chain) || !self.chain.unresolved.is_empty()
    }

    /// A flood would only make these closes dear.
    fn close_obsolete_channels(&mut self) {
        if self.chain.fee_rate <= USUAL_FEE_RATE {
            let is_live = |it: &ChannelRecord| {
                !matches!(it.phase, Phase::Closing(_) | Phase::Replaced { .. })
            };
            let stands = |tag: &Tag| self.channels.peek(tag, is_live) == Some(true);
            for tag in self.sunset.take_due(self.height(), stands) {
                self.force_close(tag, "it is from before 0.6.0, and its time is up");
            }
        }
    }

    pub(crate) fn send_broadcasts(&mut self) {
        self.chain.packages.retain(|txs| !txs.iter().any(|tx| self.recent.would_displace(tx)));
        if !self.chain.packages.is_empty() {
            self.turn
                .after_commit
                .push(Output::Broadcast(std::mem::take(&mut self.chain.packages)));
        }
    }
}
