//! Routes the chain's events, and the deadlines that its height brings.

use std::collections::BTreeSet;

use tallyfern_chain::{Block, ChainEvent, Cursor};
use tallyfern_wire::Height;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use super::Relay;
use crate::effects::Due;
use crate::parts::Parts;

/// Bounds on one turn, so that a crowded height does not hold up the phones that are awake.
const DEADLINES_PER_TURN: usize = 2000;
const CLOSES_PER_TURN: usize = 16;

impl Relay {
    pub(super) fn on_chain_event(&mut self, event: ChainEvent) {
        let (was_ready, old_tip) = (self.is_ready(), self.parts.chain.height());
        self.parts.chain.on_event(&event, self.parts.context.now_ms);
        if let ChainEvent::AtTip { .. } = event {
            self.end_outage();
            let Parts { chain, recent, utxos, .. } = &mut self.parts;
            utxos.set_unfinal(recent.unfinal(chain.height()));
        }
        match event {
            ChainEvent::Connected(block) => self.on_block(&block),
            ChainEvent::Rewound { to } => self.rewind(old_tip, to),
            ChainEvent::AtTip { .. } if !was_ready => {
                self.parts.pace.on_ready(self.parts.context.now_ms)
            }
            ChainEvent::AtTip { .. } | ChainEvent::WasTip | ChainEvent::Lost => {}
        }
        self.parts.chain.after_event();
    }

    /// A relay that awaits its witnesses turns every phone away, and so is still out (R24).
    pub(super) fn end_outage(&mut self) {
        let Parts { chain, loans, rollback, .. } = &mut self.parts;
        if rollback.waits_since().is_none() {
            chain.end_outage().inspect(|&blocks| loans.discount_outage(blocks, chain.height()));
        }
    }

    fn on_block(&mut self, block: &Block) {
        for tx in &block.txs {
            let had = self.parts.utxos.total();
            self.parts.halt_if_old().look_for_lost_records(tx);
            let pays_stray = self.parts.utxos.total() > had;
            self.parts.close_channel().hear_summons(tx);
            let mut concerned = BTreeSet::new();
            for input in &tx.input {
                concerned.extend(self.parts.channels.watchers(input.previous_output));
                concerned.extend(self.parts.closes.followers(input.previous_output.txid));
            }
            // R22: the payee's own relay may have missed the claim that its payer is charged for.
            let (height, payments) = (self.parts.chain.height(), &mut self.parts.payments);
            let delivered = shown_preimages(tx).filter(|&it| payments.sight(it, height)).count();
            self.parts
                .undo_reorg()
                .note_transaction(tx, pays_stray || delivered > 0 || !concerned.is_empty());
            self.book_movements();
            for tag in concerned {
                self.parts.follow_funding().on_funding_input_spent(tag, tx);
                self.parts.close_channel().on_channel_spend(tag, tx);
            }
        }
        self.parts.undo_reorg().give_up_beaten();
        self.parts.undo_reorg().forget_buried();
    }

    fn book_movements(&mut self) {
        let movements = self.parts.recent.take_movements();
        self.parts.keep_books().book_movements(movements);
    }

    fn rewind(&mut self, old_tip: Height, to: Cursor) {
        self.parts.recent.rewind(old_tip, to.height, &mut self.parts.utxos);
        self.book_movements();
        for tag in self.parts.channels.unsettled().collect::<Vec<_>>() {
            self.parts.follow_funding().rewind_funding(tag);
            self.parts.close_channel().rewind_close(tag);
        }
        for hash in self.parts.payments.rewind(to.height) {
            self.parts.decide_payment().take_up_payment(hash);
        }
    }

    /// One more than a turn meets, so that the turn knows if more are left.
    fn read_cutoffs(&mut self, tip: Height) {
        let Parts { payments, mail, effects, settings, .. } = &mut self.parts;
        let (margins, most) = (settings.margins(), DEADLINES_PER_TURN + 1);
        let due = payments.take_due(tip, margins, most).chain(mail.take_due(tip, margins, most));
        due.for_each(|deadline| effects.watch(deadline));
    }

    /// Does a bounded share of what is due, nearest deadline first. Tells whether more is left.
    pub(super) fn meet_deadlines(&mut self) -> bool {
        // A later block may show that a payment was claimed, so nothing is refunded on the way.
        if self.parts.chain.is_catching_up() {
            return false;
        }
        // A relay that still waits for its witnesses decides on time, and tells nobody yet (R24).
        let (height, is_old) = (self.parts.chain.height(), self.parts.rollback.is_old());
        self.parts.withdraw_funds().tend_withdrawal();
        if self.parts.rollback.is_serving() && self.parts.chain.begin_tending() {
            self.parts.bid_for_close().keep_fee_coins();
            self.parts.undo_reorg().tend_undone();
            self.parts.keep_cover().review_cover();
            self.parts.follow_plan().plan_funds();
            self.parts.keep_cover().review_credit();
            self.parts.decide_payment().repeat_put_off_notices();
            // Or else a trunk would take the largest coin in each block, and it would never be split.
            self.parts.tend_funds().tend_coins();
            self.parts
                .settings
                .other_relays()
                .for_each(|relay| self.parts.update_trunk().tend_trunks(relay));
            self.parts.notes.forget_expired(height);
            self.parts.tend_funds().close_if_retired();
            self.parts.tend_funds().close_obsolete_channels();
        }
        self.read_cutoffs(height);
        for _ in 0..DEADLINES_PER_TURN {
            let Some(due) = self.parts.effects.next_deadline_by(height) else { break };
            match due {
                // R24: what has become of them is in the records that are lost.
                Due::Claims(_) | Due::Payment(_) | Due::Mail(_) if is_old => {}
                Due::Claims(tag) => self.parts.update_channel().on_claim_deadline(tag),
                Due::Funding(tag) => self.parts.follow_funding().on_funding_due(tag),
                Due::Close(tag) => self.parts.closes.resolve_again(tag, &self.parts.channels),
                Due::Replaced(tag) if self.parts.undo_reorg().has_recent_splice(&tag) => {
                    self.parts.effects.watch((height + BURIED_BLOCKS / 10, due));
                }
                Due::Replaced(tag) => self.parts.forget_channel().on_replaced_due(tag),
                Due::Payment(hash) => self.parts.decide_payment().on_payment_due(hash),
                Due::Mail(key) => self.parts.keep_mailbox().on_mail_due(key),
            }
        }
        for _ in 0..CLOSES_PER_TURN {
            let Some(tag) = self.parts.closes.next_unresolved() else { break };
            self.parts.resolve_close().resolve(tag);
        }
        self.parts.effects.has_deadline_by(height) || self.parts.closes.has_unresolved()
    }
}
