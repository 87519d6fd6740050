//! Asking what has become of outputs. Anyone can spend many with one padded transaction, so each
//! spend is fetched and kept once.

use std::collections::HashMap;

use bitcoin::OutPoint;
use tallyfern_wire::chain::{OutputStatus, Spend};

use super::{ChainClient, ChainError, check_height};
use crate::Refusal;
use crate::protocol::{MAX_REQUEST_ITEMS, Request};

impl ChainClient {
    /// One status for each outpoint. A long list takes several requests, and a block may come
    /// between two of them.
    pub async fn outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<OutputStatus>, ChainError> {
        self.complete_outputs(outpoints, Vec::new()).await
    }

    /// As [`Self::outputs`], but keeps of each spend only what `trim` leaves.
    pub async fn outputs_trimmed(
        &self,
        outpoints: &[OutPoint],
        trim: impl Fn(Spend) -> Spend,
    ) -> Result<Vec<OutputStatus>, ChainError> {
        self.gather(outpoints, Vec::new(), trim).await
    }

    /// `first` answers for as many of the outpoints as it has.
    pub(super) async fn complete_outputs(
        &self,
        outpoints: &[OutPoint],
        first: Vec<OutputStatus>,
    ) -> Result<Vec<OutputStatus>, ChainError> {
        self.gather(outpoints, first, |whole| whole).await
    }

    async fn gather(
        &self,
        outpoints: &[OutPoint],
        first: Vec<OutputStatus>,
        trim: impl Fn(Spend) -> Spend,
    ) -> Result<Vec<OutputStatus>, ChainError> {
        let mut found = Found(outpoints.iter().map(|&outpoint| (outpoint, None)).collect());
        found.add(outpoints, first)?;
        let mut statuses = Vec::with_capacity(outpoints.len());
        while let rest @ [next, ..] = &outpoints[statuses.len()..] {
            if let Some(status) = found.get(next) {
                statuses.push(status.clone());
                continue;
            }
            let unknown = rest.iter().filter(|outpoint| found.get(outpoint).is_none());
            let asked = Vec::from_iter(unknown.take(MAX_REQUEST_ITEMS).copied());
            let answered: Vec<OutputStatus> = self.call(&Request::Outputs(asked.clone())).await?;
            if answered.is_empty() {
                return Err(Refusal("it answers for no output".into()).into());
            }
            let trim = |status| match status {
                OutputStatus::Spent(spend) => OutputStatus::Spent(trim(spend)),
                unspent => unspent,
            };
            found.add(&asked, answered.into_iter().map(trim).collect())?;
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

    fn add(&mut self, asked: &[OutPoint], answered: Vec<OutputStatus>) -> Result<(), Refusal> {
        for (&outpoint, status) in asked.iter().zip(answered) {
            match &status {
                OutputStatus::Unknown => {}
                OutputStatus::Unspent { height, .. } => check_height(*height)?,
                OutputStatus::Spent(spend) => {
                    check_height(spend.height)?;
                    spend.inputs().for_each(|input| self.fill(input, &status));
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
