//! The limits on a package of transactions, which a client checks before it sends one.

use bitcoin::{Transaction, Weight};

use crate::Rejection;

/// Bitcoin's consensus limit, for a transaction and here for a whole package too.
pub const MAX_WEIGHT: u64 = Weight::MAX_BLOCK.to_wu();
pub const MAX_PACKAGE_TXS: usize = 25;
/// Of a package that is offered to the mempool: each transaction's inputs times its bytes.
pub const MAX_CHECK_COST: u64 = 200_000_000;

pub fn check_package_size(package: &[Transaction]) -> Result<(), Rejection> {
    if !(1..=MAX_PACKAGE_TXS).contains(&package.len()) {
        return Err(Rejection::PackageSize { txs: package.len(), limit: MAX_PACKAGE_TXS });
    }
    match package.iter().map(|tx| tx.weight().to_wu()).sum() {
        weight if weight > MAX_WEIGHT => Err(Rejection::TooHeavy { weight, limit: MAX_WEIGHT }),
        _ => Ok(()),
    }
}

/// The library reads the whole transaction again for each input.
pub fn check_cost<'a>(txs: impl IntoIterator<Item = &'a Transaction>) -> u64 {
    txs.into_iter().map(|tx| tx.input.len() as u64 * tx.total_size() as u64).sum()
}

pub fn check_package_cost(package: &[Transaction]) -> Result<(), Rejection> {
    match check_cost(package) {
        cost if cost > MAX_CHECK_COST => Err(Rejection::TooCostly { cost, limit: MAX_CHECK_COST }),
        _ => Ok(()),
    }
}
