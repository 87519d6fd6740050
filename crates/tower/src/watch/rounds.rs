//! A round takes some due cases, asks the chain what has become of their outputs, and offers what
//! is left to take. It watches outpoints, since anyone can rewrap a tower's transaction.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_admin::BreachOutcome;
use tallyfern_chain::Rejection;
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, Height, Tag};

use super::bid::Offered;
use super::case::{Case, Rank, Refusals};
use super::{Watch, search};
use crate::archive::Archive;
use crate::store::{Result as StoreResult, Store};

const CASES_PER_ROUND: usize = 256;
const MAX_ROUNDS: usize = 4;
/// A case with a large remedy counts as so many in a round.
const LARGE_CASE: usize = 32;
/// Beside a round's claims, of which anybody can keep more open than a block has rounds for.
const PENALTIES_BESIDE_CLAIMS: usize = 32;
/// With more cases, large remedies are read again for each round. Anybody can make any number.
pub(super) const MAX_CASES_AT_HAND: usize = 32;

/// Pairs a request with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(pub(super) u64);

impl Round {
    /// Of the one request that is not the watch's.
    pub(crate) const OLD_SPENDS: Self = Self(u64::MAX);
}

#[derive(Clone, Debug)]
pub enum ChainRequest {
    Survey {
        outpoints: Vec<OutPoint>,
        coins_of: Option<VerifyKey>,
    },
    /// Each is a package by itself.
    Broadcast(Vec<Transaction>),
    /// In the blocks up to this one, which the tower has not read.
    OldSpends(tallyfern_chain::Cursor, Vec<Tag>),
}

#[derive(Clone, Debug)]
pub enum ChainAnswer {
    Survey(Survey),
    /// One for each transaction.
    Broadcast(Vec<Result<(), Rejection>>),
    /// One for each tag.
    OldSpends(Vec<Option<tallyfern_chain::OldSpend>>),
    /// The cases come up again at the next block.
    Failed,
}

#[derive(Clone, Debug)]
pub struct Survey {
    /// One for each outpoint.
    pub statuses: Vec<OutputStatus>,
    pub fee_rate: Amount,
    /// If they were asked for.
    pub coins: Option<Vec<Coin>>,
}

pub(super) enum Stage {
    /// A case whose remedy has changed since then has other outpoints.
    Surveying(Vec<(Tag, Vec<OutPoint>)>),
    /// Each with the output that names its bid. They follow the purse's cuts.
    Offering { cuts: Vec<Txid>, offers: Vec<(Tag, OutPoint, Offered)> },
    /// What a reorg has undone. Only blocks tell what comes of it.
    OfferingAgain,
}

impl Watch {
    pub(super) fn start_round<S: Store>(&mut self, archive: &mut Archive<S>) -> StoreResult<bool> {
        // While cases are still being opened, a fuller round is worth a few milliseconds' wait.
        let filling = self.unexamined.has_first_looks() && !self.rounds.is_empty();
        let enough = if filling { CASES_PER_ROUND } else { 1 };
        if self.rounds.len() >= MAX_ROUNDS || self.due.len() < enough {
            return Ok(false);
        }
        let (mut watched, mut claims_open, mut load) = (Vec::new(), false, 0);
        while load < CASES_PER_ROUND
            && let Some((_, tag)) = self.due.pop_first()
        {
            self.fetch_remedy(archive, tag)?;
            if let Some(case) = self.cases.get(&tag) {
                claims_open |= !case.is_penalty();
                load += if case.is_large { LARGE_CASE } else { 1 };
                watched.push((tag, case.watch()));
            }
        }
        if claims_open {
            let penalties = self.due.extract_if(Rank::PENALTIES, |_| true);
            let watch = |(_, tag)| Some((tag, self.cases.get(&tag)?.watch()));
            watched.extend(penalties.take(PENALTIES_BESIDE_CLAIMS).filter_map(watch));
        }
        let outpoints = watched.iter().flat_map(|(_, outpoints)| outpoints).copied().collect();
        let coins_of = self.purse.key_to_list(archive.totals.cursor.height, claims_open);
        self.request(Stage::Surveying(watched), ChainRequest::Survey { outpoints, coins_of });
        Ok(true)
    }

    fn fetch_remedy<S: Store>(&mut self, archive: &mut Archive<S>, tag: Tag) -> StoreResult<()> {
        let Some(case) = self.cases.get_mut(&tag).filter(|case| case.remedy.is_none()) else {
            return Ok(());
        };
        let closings = Vec::from_iter(archive.closing(tag)?);
        match search::find_cases(archive, &closings, self.penalty_window)?.pop().flatten() {
            Some(found) if !found.is_penalty() => case.remedy = found.remedy,
            // A penalty record has taken its place.
            _ => {
                self.cases.remove(&tag);
                self.reexamine(tag);
            }
        }
        Ok(())
    }

    /// One batch at a time, so that a slow chain leaves the cases their rounds.
    pub(super) fn offer_undone<S: Store>(&mut self, archive: &Archive<S>) -> StoreResult<bool> {
        let is_busy = self.rounds.values().any(|stage| matches!(stage, Stage::OfferingAgain));
        let txs = if is_busy { Vec::new() } else { self.undone.take_offers(archive)? };
        if txs.is_empty() {
            return Ok(false);
        }
        self.request(Stage::OfferingAgain, ChainRequest::Broadcast(txs));
        Ok(true)
    }

    pub fn hear(&mut self, round: Round, answer: ChainAnswer, tip: Height) {
        match (self.rounds.remove(&round), answer) {
            (Some(Stage::Surveying(watched)), ChainAnswer::Survey(survey)) => {
                self.offer(watched, survey, tip);
            }
            (Some(Stage::Offering { cuts, offers }), ChainAnswer::Broadcast(results)) => {
                cuts.iter().zip(&results).for_each(|(&cut, result)| self.purse.hear(cut, result));
                self.note_results(&offers, results.get(cuts.len()..).unwrap_or_default(), tip);
            }
            (Some(Stage::Surveying(watched)), _) if self.cases.len() > MAX_CASES_AT_HAND => {
                for (tag, _) in watched {
                    self.cases.entry(tag).and_modify(Case::put_away);
                }
            }
            _ => {}
        }
    }

    fn offer(&mut self, watched: Vec<(Tag, Vec<OutPoint>)>, survey: Survey, tip: Height) {
        if let Some(coins) = survey.coins {
            self.purse.list(coins, self.cases.values().flat_map(Case::coins), survey.fee_rate);
        }
        let is_crowded = self.cases.len() > MAX_CASES_AT_HAND;
        let is_busy = self.cases.len() + self.unexamined.len() > CASES_PER_ROUND;
        self.purse.expect(self.cases.len());
        let (mut statuses, mut offers, mut txs) = (survey.statuses.into_iter(), vec![], vec![]);
        for (tag, outpoints) in watched {
            let spend = |(&outpoint, status)| match status {
                OutputStatus::Spent(spend) => Some((outpoint, spend)),
                _ => None,
            };
            let spends: BTreeMap<_, _> =
                outpoints.iter().zip(&mut statuses).filter_map(spend).collect();
            let case = self.cases.get_mut(&tag).filter(|case| case.watch() == outpoints);
            let Some(case) = case else { continue };
            let rank = case.rank(&tag, &self.purse, tip);
            let (plan, bids) =
                case.plan(&spends, tip, survey.fee_rate, is_busy, &mut self.pace, &mut self.purse);
            if is_crowded {
                case.put_away();
            }
            // A spend in a block that the tower has not read could be undone without a word.
            if let Some(last_spend) = plan.finished.filter(|&height| height <= tip) {
                let outcome =
                    if plan.missed { BreachOutcome::Missed } else { BreachOutcome::Penalized };
                case.breach(tag, outcome).inspect(|&breach| self.breaches.note(breach));
                if plan.missed && !self.is_deep(last_spend, tip) {
                    tracing::warn!(%tag, "a commitment's publisher took an output first");
                }
                self.cases.remove(&tag);
                self.rest(tag, last_spend, tip);
            }
            for (outpoint, bid) in bids {
                self.coinless.extend(bid.is_coinless.then_some((rank, tag)));
                for (offered, tx) in bid.txs {
                    offers.push((tag, outpoint, offered));
                    txs.push(tx);
                }
            }
        }
        if !txs.is_empty() {
            let cuts = self.purse.cuts().iter().map(Transaction::compute_txid).collect();
            txs.splice(..0, self.purse.cuts().iter().cloned());
            self.request(Stage::Offering { cuts, offers }, ChainRequest::Broadcast(txs));
        }
    }

    fn note_results(
        &mut self,
        offers: &[(Tag, OutPoint, Offered)],
        results: &[Result<(), Rejection>],
        tip: Height,
    ) {
        let mut refusals = BTreeMap::<_, Refusals>::new();
        for (&(tag, outpoint, offer), result) in offers.iter().zip(results) {
            let refused = refusals.entry(tag).or_default().entry(outpoint).or_default();
            if let Err(rejection) = result {
                tracing::debug!(%tag, %rejection, "an offer was not taken");
                refused.push((offer, rejection));
            }
        }
        for (tag, refused) in refusals {
            let Some(case) = self.cases.get_mut(&tag) else { continue };
            for (bid, coin) in case.hear(&refused, tip) {
                self.purse.take_back(coin, bid);
                self.due.extend(self.coinless.pop_first());
            }
        }
    }

    fn request(&mut self, stage: Stage, request: ChainRequest) {
        self.next_round.0 += 1;
        self.rounds.insert(self.next_round, stage);
        self.requests.push((self.next_round, request));
    }
}
