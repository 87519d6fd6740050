//! Before 0.7.0 a payment's cutoff was 30 blocks before its expiry. No claim window fits after such
//! a cutoff, so an upgrade waits until those payments have ended.

use std::path::Path;

use tallyfern_replica::StateView;
use tallyfern_replica::store::DiskStore;

use crate::parts::payments::Payment;
use crate::store::{LoadError, Prefix, read_record};

/// Every release before 0.7.0 wrote its records in this version.
const EARLY_RECORD_VERSION: u8 = 1;

/// The undecided payments that a release before 0.7.0 has left in a stopped replica's store.
/// An empty store cannot tell. Opening a store can write to it.
pub fn payments_with_old_cutoffs(data_dir: &Path) -> Result<Option<u64>, LoadError> {
    let store = DiskStore::open(data_dir)?;
    if StateView::of(&store).log_end()?.1 == 0 {
        return Ok(None);
    }
    let (state, mut count) = (StateView::of(&store).with_unapplied()?, 0);
    for pair in state.scan(&[Prefix::Payments as u8]) {
        let (_, record) = pair?;
        if record.first() == Some(&EARLY_RECORD_VERSION) {
            count += u64::from(read_record::<Payment>(&record)?.outcome().is_none());
        }
    }
    Ok(Some(count))
}
