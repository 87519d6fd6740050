//! What the relay keeps only for the data and the channels of earlier releases.

mod receipt_files;
mod receipts;
mod secrets;
mod sunset;

pub(crate) use self::receipt_files::ReceiptFiles;
pub(crate) use self::receipts::OwnerlessReceipts;
pub(crate) use self::secrets::may_share_secrets;
pub(crate) use self::sunset::{SUNSET_CAUSE, Sunset, is_obsolete, is_outdated};
