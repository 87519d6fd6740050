//! Keeping a wallet in step with its network: a new directory, a wake token, and news of updates.

use std::fmt;
use std::path::Path;

use serde::Serialize;
use tallyfern_wallet::phone::Phone;
use tallyfern_wallet::{Update, WakeToken, WakeTokenTooLong};
use tallyfern_wire::{Amount, Height};

use super::Printer;
use super::line::Line;
use super::making::fitting_directory;
use crate::terminal::count;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Upkeep {
    Directory {
        serial: u32,
        is_new: bool,
    },
    WakeToken,
    OrdersAllowed {
        count: u64,
        /// Of a batch's rows.
        amount: Option<Amount>,
        doubts: Vec<String>,
        #[serde(skip)]
        sum: Option<String>,
    },
    UpdateSoon {
        from: Height,
        message: String,
    },
    UpdateNeeded {
        message: String,
    },
}

impl From<Update> for Upkeep {
    fn from(update: Update) -> Self {
        let message = update.to_string();
        match update {
            Update::Soon { from, .. } => Self::UpdateSoon { from, message },
            Update::Needed { .. } => Self::UpdateNeeded { message },
        }
    }
}

impl fmt::Display for Upkeep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory { serial, is_new: true } => {
                write!(f, "The wallet now has directory {serial}. Run `sync` next.")
            }
            Self::Directory { serial, is_new: false } => {
                write!(f, "The wallet keeps its directory {serial}, as that one is no later.")
            }
            Self::WakeToken => f.write_str("The token is saved. A sync takes it to the relay."),
            Self::OrdersAllowed { count: allowed, doubts, sum, .. } => {
                doubts.iter().try_for_each(|it| writeln!(f, "In doubt: {it}."))?;
                match sum {
                    Some(sum) => write!(f, "Allowed: {}, for {sum}.", count(*allowed, "row")),
                    None if doubts.is_empty() => {
                        f.write_str("No order of this wallet is in doubt.")
                    }
                    None => write!(f, "Allowed: {} in all.", count(*allowed, "unknown order")),
                }
            }
            Self::UpdateSoon { message, .. } | Self::UpdateNeeded { message } => {
                write!(f, "Note: {message}.")
            }
        }
    }
}

pub fn take_directory(mut phone: Phone, path: &Path, printer: &Printer) -> anyhow::Result<()> {
    let (directory, known) = (fitting_directory(&phone, path, None)?, phone.directory().clone());
    phone.take_directory(&directory)?;
    let (serial, is_new) = (phone.directory().serial, *phone.directory() != known);
    printer.line(&Line::Upkeep(Upkeep::Directory { serial, is_new }));
    Ok(())
}

pub fn wake_token(text: &str) -> Result<WakeToken, WakeTokenTooLong> {
    WakeToken::new(text.into())
}

pub fn set_wake_token(
    phone: &mut Phone,
    token: &WakeToken,
    printer: &Printer,
) -> anyhow::Result<()> {
    phone.set_wake_token(token.clone())?;
    printer.line(&Line::Upkeep(Upkeep::WakeToken));
    Ok(())
}

pub fn mention_update(phone: &Phone, printer: &Printer) {
    phone.wallet().update().inspect(|&update| printer.line(&Line::Upkeep(update.into())));
}
