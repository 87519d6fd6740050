//! The office's batches, in pages.

use std::collections::BTreeMap;

use serde::Serialize;
use tallyfern_wallet::phone::Store;
use utoipa::ToSchema;

use super::{Batch, Kept, SENDINGS};
use crate::vouchers::Voucher;
use crate::{Key, Office, Refusal, Time, Units};

const MAX_PAGE: u32 = 20;
/// Each batch reads all of its rows, so a page ends with the one that passes so many.
const PAGE_ROWS: usize = 8192;

#[derive(Serialize, ToSchema)]
pub struct Batches {
    /// Newest first.
    pub batches: Vec<Summary>,
    /// The `before` of the next page, if there may be one.
    pub next: Option<u64>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = BatchSummary)]
pub struct Summary {
    pub key: Key,
    /// When its first row was ordered.
    pub time: Option<Time>,
    pub rows: usize,
    pub amount: Units,
    pub fee: Units,
    /// How many rows have each status.
    pub counts: BTreeMap<String, usize>,
}

impl From<Batch> for Summary {
    fn from(Batch { key, amount, fee, counts, rows }: Batch) -> Self {
        let time = rows.iter().filter_map(|it| it.sent).min_by_key(|it| it.unix_ms());
        Self { key, time, rows: rows.len(), amount, fee, counts }
    }
}

fn key_of(office: &Office, kept: &Kept) -> Result<Option<Key>, Refusal> {
    if kept.key.is_some() {
        return Ok(kept.key.clone());
    }
    let ids = kept.rows.iter().flat_map(|it| it.first_id..=it.first_id + (SENDINGS - 1));
    let voucher = ids.filter_map(|id| Voucher::get(office, id).transpose()).next().transpose()?;
    Ok(voucher.and_then(|it| it.names.batch()))
}

pub fn list(office: &Office, store: &Store, before: Option<u64>) -> Result<Batches, Refusal> {
    let (mut batches, mut next, mut rows) = (Vec::new(), before, 0);
    for _ in 0..MAX_PAGE {
        let Some((place, kept)) = office.page::<Kept>(next, 1)?.pop() else {
            return Ok(Batches { batches, next: None });
        };
        (next, rows) = (Some(place), rows + kept.rows.len());
        if let Some(key) = key_of(office, &kept)? {
            batches.push(kept.report(store, key, false)?.into());
        }
        if rows > PAGE_ROWS {
            break;
        }
    }
    Ok(Batches { batches, next })
}
