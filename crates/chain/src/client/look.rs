//! All that a phone wants of the chain, in one round trip.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::SignedDirectory;
use tallyfern_wire::{Amount, channel};

use super::{ChainClient, ChainError, Greeting, check_height};
use crate::package::check_package_size;
use crate::protocol::{MAX_REQUEST_ITEMS, Request};
use crate::{Anchor, Cursor, KnownDirectory, Rejection};

/// What is sent before any answer is read must fit the sockets' buffers, or both ends would wait.
const MAX_KEYS_AT_ONCE: usize = 256;
const MAX_BROADCAST_BYTES: usize = 64 << 10;

pub struct Look {
    /// Why each package that the chain did not take was refused.
    pub rejections: Vec<Rejection>,
    pub tip: Cursor,
    pub fee_rate: Amount,
    pub outputs: Vec<OutputStatus>,
    pub coins: Vec<Vec<Coin>>,
    /// Those of the promised coins that the chain has.
    pub found: Vec<channel::Coin>,
    pub directory: Option<Box<SignedDirectory>>,
}

impl ChainClient {
    /// As [`Self::broadcast`], [`Self::tip`], [`Self::fee_rate`], [`Self::outputs`] and
    /// [`Self::coins`], in that order. Only what is too large for one flight takes another. A padded
    /// spend comes [in part](crate::without_padding).
    pub async fn look(
        &self,
        packages: Vec<Vec<Transaction>>,
        outpoints: &[OutPoint],
        keys: &[VerifyKey],
    ) -> Result<Look, ChainError> {
        self.look_after(None, None, packages, outpoints, keys, &[]).await
    }

    /// As [`Self::look`], but a chain that has lost the `anchor` refuses. With `known`, it
    /// also asks for the network's directory.
    pub async fn look_after(
        &self,
        anchor: Option<Anchor>,
        known: Option<KnownDirectory>,
        mut packages: Vec<Vec<Transaction>>,
        outpoints: &[OutPoint],
        keys: &[VerifyKey],
        promised: &[channel::Coin],
    ) -> Result<Look, ChainError> {
        let bytes: usize = packages.iter().flatten().map(Transaction::total_size).sum();
        let rides = bytes <= MAX_BROADCAST_BYTES
            && packages.len() <= MAX_REQUEST_ITEMS
            && packages.iter().all(|txs| check_package_size(txs).is_ok());
        let mut results = Vec::new();
        if !rides {
            results = self.broadcast(std::mem::take(&mut packages)).await?;
        }
        let has_packages = !packages.is_empty();
        let first_outpoints = outpoints.chunks(MAX_REQUEST_ITEMS).next();
        let (first_keys, other_keys) = keys.split_at(keys.len().min(MAX_KEYS_AT_ONCE));
        let mut promised =
            promised.chunks(MAX_KEYS_AT_ONCE).map(|it| Request::Unspent(it.to_vec()));
        let first_promised = promised.next();
        let has_promised = first_promised.is_some();
        let requests: Vec<_> = (has_packages.then_some(Request::Broadcast(packages)).into_iter())
            .chain([anchor.map_or(Request::Tip, Request::TipAfter), Request::FeeRate])
            .chain(known.map(Request::Directory))
            .chain(first_promised)
            .chain(first_outpoints.map(|first| Request::LeanOutputs(first.to_vec())))
            .chain(first_keys.iter().copied().map(Request::Coins))
            .collect();
        let mut answers = self.exchange(&requests, Greeting::Rides).await?.into_iter();
        let mut next = || answers.next().expect("each request has its answer");

        if has_packages {
            results = self.read(&next())?;
        }
        let (tip, fee_rate) = (self.read::<Cursor>(&next())?, self.read(&next())?);
        let directory = known.map_or(Ok(None), |_| self.read(&next()))?;
        let mut found: Vec<_> = if has_promised { self.read(&next())? } else { Vec::new() };
        let first = first_outpoints.map_or(Ok(Vec::new()), |_| self.read(&next()))?;
        check_height(tip.height)?;
        let outputs = self.complete_outputs(outpoints, first).await?;
        let mut coins = answers.map(|frame| self.read(&frame)).collect::<Result<Vec<_>, _>>()?;
        for key in other_keys {
            coins.push(self.coins(key).await?);
        }
        for request in promised {
            found.append(&mut self.call(&request).await?);
        }
        let rejections = results.into_iter().filter_map(Result::err).collect();
        Ok(Look { rejections, tip, fee_rate, outputs, coins, found, directory })
    }
}
