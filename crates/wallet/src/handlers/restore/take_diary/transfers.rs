//! Giving the books what a diary tells of transfers, and what the chain shows of them.

use std::collections::BTreeMap;

use tallyfern_channel::tx::{payout, payout_fee};
use tallyfern_wire::chain::{Coin, OutputStatus, Spend, coin_script, is_commitment, is_exit};
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, FINALITY_BLOCKS, is_final};
use tallyfern_wire::{Height, Tag};

use crate::borrows::TakeDiaryHandler;
use crate::parts::chain::facts::Facts;
use crate::parts::diary::reading::RecalledTransfer;
use crate::parts::diary::transfers::{InFlight, MAX_SOURCES};
use crate::records::coins::OwnCoin;
use crate::records::home::{Home, funding_txid};
use crate::records::transfer::{Transfer, TransferFact, TransferStatus};

impl TakeDiaryHandler<'_> {
    pub(super) fn recall_transfer(
        &mut self,
        RecalledTransfer { mut transfer, closed, place, spent, dating }: RecalledTransfer,
    ) {
        let began_s = dating.shown_from_ms() / 1000;
        self.diary.recall_close(closed.filter(|_| !transfer.is_under_way()));
        transfer.number = self.numbers.take();
        let began_ms = dating.began_s.saturating_mul(1000);
        self.effects.recall_line(transfer.number, began_ms.max(began_s * 1000), &dating.revisions);
        self.effects.learn_of_transfer(TransferFact {
            transfer,
            closed,
            began_s,
            place: Some(place),
            spent,
        });
    }

    pub fn follow_recalled_withdrawals(&mut self, facts: &Facts) {
        if self.ownership.read_only().is_some() {
            return;
        }
        for at in (0..self.diary.transfers.in_flight().len()).rev() {
            let open = &self.diary.transfers.in_flight()[at];
            let is_paid = is_paid(open, facts);
            if !is_paid && !self.is_ruled_out(&open.sources, facts, BURIED_BLOCKS) {
                if self.is_past_proof(open, facts) {
                    self.diary.take_in_flight(at);
                } else if open.spliced.is_none()
                    && !open.transfer.is_unpaid_so_far()
                    && self.is_ruled_out(&open.sources, facts, FINALITY_BLOCKS)
                {
                    let InFlight { transfer, began_s, .. } = self.diary.note_unpaid(at);
                    self.prove_transfer(transfer, None, began_s);
                }
                continue;
            }
            let InFlight { mut transfer, began_s, spliced, funding, .. } =
                self.diary.take_in_flight(at);
            let (status, fee) = match (is_paid, spliced) {
                (true, Some(_)) => (TransferStatus::ChainFee, transfer.fee),
                (true, None) if transfer.status == TransferStatus::Left => {
                    // 0.8.0 stored it only beside the line.
                    transfer.output = Some(funding);
                    (transfer.status, transfer.fee)
                }
                (true, None) => (TransferStatus::Withdrawn, transfer.fee.max(SPLICE_FEE)),
                (false, Some(_)) => continue,
                (false, None) => (TransferStatus::Cancelled, 0),
            };
            self.prove_transfer(Transfer { status, fee, ..transfer }, spliced, began_s);
        }
        self.follow_watched_coins(facts);
    }

    /// A leave waits for no tower, so only the chain may know of it. It is dated by its block.
    fn follow_watched_coins(&mut self, facts: &Facts) {
        let watched = self.diary.transfers.watched_coins().to_vec();
        let spend_of = |own: &OwnCoin| facts.final_spend(&own.coin.outpoint);
        let spends =
            BTreeMap::from_iter(watched.iter().filter_map(spend_of).map(|it| (it.txid(), it)));
        for spend in spends.values() {
            let Some(line) = self.leave_in(spend, &watched) else { continue };
            let age_ms =
                u64::from(facts.tip - spend.height).saturating_mul(self.directory.block_ms);
            self.prove_transfer(line, None, self.context.date_ms().saturating_sub(age_ms) / 1000);
        }
        if !spends.is_empty() {
            self.diary
                .watch_coins(watched.into_iter().filter(|it| spend_of(it).is_none()).collect());
        }
    }

    /// Its line, if it is the very transaction that a leave makes of some of the `coins`.
    fn leave_in(&self, spend: &Spend, coins: &[OwnCoin]) -> Option<Transfer> {
        let find = |outpoint| coins.iter().find(|own| own.coin.outpoint == outpoint).copied();
        let spent: Vec<_> = spend.inputs().map(find).collect::<Option<_>>()?;
        let to = VerifyKey(*spend.tx.output.first()?.script_pubkey.as_bytes().last_chunk()?);
        let keyed = Vec::from_iter(spent.iter().map(|own| (own.coin, self.money().key_of(own))));
        // Calling a funding off pays a coin back to its own key.
        if to.point().is_none() || keyed.first()?.1.public() == to {
            return None;
        }
        let tx = payout(&keyed, None, &to).filter(|it| it.compute_txid() == spend.txid())?;
        Some(Transfer::of_leave(&tx, to, payout_fee(spent.len(), OwnCoin::sum(&spent), None)))
    }

    fn prove_transfer(&mut self, mut transfer: Transfer, closed: Option<Tag>, began_s: u64) {
        transfer.number = self.numbers.take();
        self.effects.recall_line(transfer.number, began_s.saturating_mul(1000), &[]);
        let proof = TransferFact { transfer, closed, began_s, place: None, spent: None };
        self.effects.learn_of_transfer(proof);
    }

    /// All that the restore has done is buried, so no later answer of the chain would say more.
    fn is_past_proof(&self, open: &InFlight, facts: &Facts) -> bool {
        open.sources.iter().all(|it| facts.status(&it.outpoint).is_some())
            && self.channels.home.is_some()
            && !self.channels.is_closing()
            && self.unburied.is_empty()
    }

    /// Whether each of them has gone, `depth` blocks deep, to where the lost phone can pay nothing from it.
    fn is_ruled_out(&self, sources: &[Coin], facts: &Facts, depth: Height) -> bool {
        let is_buried = |height| facts.tip >= height + depth;
        let is_out_of_reach = |home: &Home| {
            let ending = home.report().and_then(|it| it.ending);
            !home.is_restored()
                || ending.is_some_and(|it| it.commitment.is_some() && is_buried(it.height))
        };
        let ends_it = |spend: &Spend| {
            let mut homes = self.channels.homes().chain(self.unburied.spare_homes());
            is_commitment(&spend.tx)
                || is_exit(&spend.tx)
                || sources.iter().any(|it| it.outpoint.txid == spend.txid())
                || homes.any(|it| funding_txid(it) == spend.txid() && is_out_of_reach(it))
        };
        // A part of a transaction may lack the output that pays.
        let is_gone = |coin: &Coin| {
            let spend = facts.spends.get(&coin.outpoint);
            spend.is_some_and(|it| it.is_whole() && is_buried(it.height) && ends_it(it))
        };
        (1..MAX_SOURCES).contains(&sources.len()) && sources.iter().all(is_gone)
    }
}

fn is_paid(InFlight { funding, transfer, sources, .. }: &InFlight, facts: &Facts) -> bool {
    let is_funded = match facts.status(funding) {
        Some(&OutputStatus::Unspent { height, .. }) => is_final(height, facts.tip),
        Some(OutputStatus::Spent(spend)) => is_final(spend.height, facts.tip),
        Some(OutputStatus::Unknown) | None => false,
    };
    let paid = (transfer.amount.unsigned_abs(), transfer.to.as_ref().and_then(coin_script));
    let spends = sources.iter().filter_map(|it| facts.final_spend(&it.outpoint));
    let mut outputs = spends.flat_map(|it| &it.tx.output);
    is_funded || outputs.any(|it| (it.value.to_sat(), Some(it.script_pubkey.clone())) == paid)
}
