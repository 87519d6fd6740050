//! Asking what has become of outputs. Anyone can spend many with one padded transaction, so each
//! spend is fetched and kept once.

use std::collections::{BTreeSet, HashMap};

use bitcoin::OutPoint;
use serde::de::DeserializeOwned;
use tallyfern_wire::chain::{OutputStatus, Spend};

use super::{ChainClient, ChainError, check_height};
use crate::Refusal;
use crate::lean::Finding;
use crate::protocol::{MAX_REQUEST_ITEMS, Request};

impl ChainClient {
    /// One status for each outpoint. A long list takes several requests, and a block may come
    /// between two of them.
    pub async fn outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<OutputStatus>, ChainError> {
        self.outputs_trimmed(outpoints, |whole| whole).await
    }

    /// As [`Self::outputs`], but keeps of each spend only what `trim` leaves.
    pub async fn outputs_trimmed(
        &self,
        outpoints: &[OutPoint],
        trim: impl Fn(Spend) -> Spend,
    ) -> Result<Vec<OutputStatus>, ChainError> {
        let trim = |status| match status {
            OutputStatus::Spent(spend) => Some(OutputStatus::Spent(trim(spend))),
            unspent => Some(unspent),
        };
        self.gather(outpoints, Vec::new(), Request::Outputs, trim).await
    }

    /// `first` answers for as many of the outpoints as it has.
    pub(super) async fn complete_outputs(
        &self,
        outpoints: &[OutPoint],
        first: Vec<Finding>,
    ) -> Result<Vec<OutputStatus>, ChainError> {
        self.gather(outpoints, first, Request::LeanOutputs, Finding::into_status).await
    }

    async fn gather<T: DeserializeOwned>(
        &self,
        outpoints: &[OutPoint],
        first: Vec<T>,
        request: fn(Vec<OutPoint>) -> Request,
        read: impl Fn(T) -> Option<OutputStatus>,
    ) -> Result<Vec<OutputStatus>, ChainError> {
        let mut found = Found(outpoints.iter().map(|&outpoint| (outpoint, None)).collect());
        let asked = &outpoints[..outpoints.len().min(MAX_REQUEST_ITEMS)];
        found.add(asked, first.into_iter().map(&read))?;
        let mut statuses = Vec::with_capacity(outpoints.len());
        while let rest @ [next, ..] = &outpoints[statuses.len()..] {
            if let Some(status) = found.get(next) {
                statuses.push(status.clone());
                continue;
            }
            let unknown = rest.iter().filter(|outpoint| found.get(outpoint).is_none());
            let asked = Vec::from_iter(unknown.take(MAX_REQUEST_ITEMS).copied());
            let answered: Vec<T> = self.call(&request(asked.clone())).await?;
            found.add(&asked, answered.into_iter().map(&read))?;
            if found.get(next).is_none() {
                return Err(Refusal("it answers for no output".into()).into());
            }
        }
        Ok(statuses)
    }
}

/// Has a place for each outpoint that is wanted.
struct Found(HashMap<OutPoint, Option<OutputStatus>>);

impl Found {
    fn get(&self, outpoint: &OutPoint) -> Option<&OutputStatus> {
        self.0.get(outpoint)?.as_ref()
    }

    /// `None` stands for a spend that has come already.
    fn add(
        &mut self,
        asked: &[OutPoint],
        answered: impl Iterator<Item = Option<OutputStatus>>,
    ) -> Result<(), Refusal> {
        let all_asked = BTreeSet::from_iter(asked);
        for (&outpoint, status) in asked.iter().zip(answered) {
            let Some(status) = status else { continue };
            match &status {
                OutputStatus::Unknown => {}
                OutputStatus::Unspent { height, .. } => check_height(*height)?,
                OutputStatus::Spent(spend) => {
                    check_height(spend.height)?;
                    // A part has no secrets for any other input.
                    let told =
                        spend.inputs().filter(|it| spend.is_whole() || all_asked.contains(it));
                    told.for_each(|input| self.fill(input, &status));
                }
            }
            self.fill(outpoint, &status);
        }
        Ok(())
    }

    fn fill(&mut self, outpoint: OutPoint, status: &OutputStatus) {
        if let Some(place) = self.0.get_mut(&outpoint) {
            place.get_or_insert_with(|| status.clone());
        }
    }
}
