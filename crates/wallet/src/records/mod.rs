//! The values that the wallet stores and shows. They know nothing of its parts.

pub(crate) mod accepted;
pub(crate) mod address;
pub(crate) mod balance;
pub(crate) mod coins;
pub(crate) mod cover;
pub(crate) mod custody;
pub(crate) mod evidence;
pub(crate) mod handling;
pub(crate) mod home;
pub(crate) mod ids;
pub(crate) mod incoming;
pub(crate) mod life;
pub(crate) mod mark;
pub(crate) mod note;
pub(crate) mod orders;
pub(crate) mod outgoing;
pub(crate) mod payment;
pub(crate) mod phase;
pub(crate) mod purchase;
pub(crate) mod purse;
pub(crate) mod receipts;
pub(crate) mod repeats;
pub(crate) mod revision;
pub(crate) mod status;
pub mod text;
pub(crate) mod transfer;
