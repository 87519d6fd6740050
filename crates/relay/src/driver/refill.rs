//! Starting again on an empty store, wherever damage has been met.

use std::os::unix::process::CommandExt;
use std::panic;
use std::process::Command;

use anyhow::{Context, Result};
use tallyfern_replica::{self as replica, Error};

use crate::LoadError;

/// A leader's logic cannot go on without a record, so it panics with the store's error.
pub(super) fn after_panics(config: replica::Config) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if let Some(error) = info.payload().downcast_ref::<Error>() {
            tracing::error!("a record cannot be read: {error}");
            if let Err(error) = restart_if_damaged(&config, error) {
                tracing::error!("{error:#}");
            }
        }
        report(info);
    }));
}

pub(super) fn store_error(error: &anyhow::Error) -> Option<&Error> {
    match error.downcast_ref() {
        Some(LoadError::Store(cause)) => Some(cause),
        _ => error.downcast_ref(),
    }
}

/// Returns only if starting again would not help.
pub(super) fn after(config: &replica::Config, error: anyhow::Error) -> Result<()> {
    let restarted = store_error(&error).map(|it| restart_if_damaged(config, it));
    restarted.transpose().with_context(|| error.to_string())?;
    Err(error)
}

/// The program replaces itself, which ends every reader of the old store at once and needs no
/// supervisor.
fn restart_if_damaged(config: &replica::Config, error: &Error) -> Result<()> {
    if !matches!(error, Error::Damaged(_)) {
        return Ok(());
    }
    anyhow::ensure!(
        config.condemn_store()?,
        "this is the relay's only replica, so its store has been left as it is"
    );
    tracing::error!(%error, "starting again, to copy the other replicas' state");
    let mut arguments = std::env::args_os();
    let program = arguments.next().unwrap_or_default();
    Err(Command::new(program).args(arguments).exec()).context("cannot start again")
}
