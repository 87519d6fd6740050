//! Starting again on an empty store, wherever damage has been met.

use std::os::unix::process::CommandExt;
use std::panic;
use std::process::Command;

use anyhow::{Context, Result};
use tallyfern_replica::{self as replica, Error};

use crate::LoadError;

/// Carries the cause of a restart to the next program, which logs it. This one's log may be stuck.
const CAUSE_VARIABLE: &str = "TALLYFERN_RESTART_CAUSE";

pub(super) fn store_error(error: &anyhow::Error) -> Option<&Error> {
    match error.downcast_ref() {
        Some(LoadError::Store(cause)) => Some(cause),
        _ => error.downcast_ref(),
    }
}

#[derive(Clone)]
pub(super) struct Restart {
    config: replica::Config,
    drain_log: fn(),
}

impl Restart {
    /// A leader's logic cannot go on without a record, so it panics with the store's error.
    pub fn install(config: replica::Config, drain_log: fn()) -> Self {
        if let Ok(error) = std::env::var(CAUSE_VARIABLE) {
            tracing::error!(%error, "starting again, to copy the other replicas' state");
        }
        let (restart, report) = (Self { config, drain_log }, panic::take_hook());
        let hooked = restart.clone();
        panic::set_hook(Box::new(move |info| {
            if let Some(error) = info.payload().downcast_ref::<Error>() {
                tracing::error!("a record cannot be read: {error}");
                if let Err(error) = hooked.if_damaged(error) {
                    tracing::error!("{error:#}");
                }
            }
            report(info);
        }));
        restart
    }

    /// Returns only if starting again would not help.
    pub fn after(&self, error: anyhow::Error) -> Result<()> {
        let restarted = store_error(&error).map(|it| self.if_damaged(it));
        restarted.transpose().with_context(|| error.to_string())?;
        Err(error)
    }

    /// The program replaces itself, which ends every reader of the old store at once and needs no
    /// supervisor.
    fn if_damaged(&self, error: &Error) -> Result<()> {
        if !matches!(error, Error::Damaged(_)) {
            return Ok(());
        }
        anyhow::ensure!(
            self.config.condemn_store()?,
            "this is the relay's only replica, so its store has been left as it is"
        );
        (self.drain_log)();
        let mut arguments = std::env::args_os();
        // Its file may have been moved or replaced since it started.
        let mut again = Command::new("/proc/self/exe");
        again.arg0(arguments.next().unwrap_or_default());
        // A cause can quote damaged bytes, and no variable can hold a zero.
        again.args(arguments).env(CAUSE_VARIABLE, error.to_string().replace('\0', " "));
        Err(again.exec()).context("cannot start again")
    }
}

#[cfg(test)]
mod tests {
    use std::{env, thread};

    use tallyfern_wire::crypto::Secret;

    use super::*;

    /// The test runs itself under a name that leads nowhere, and that process starts again.
    #[test]
    fn a_damaged_replica_starts_again_though_its_program_has_moved() {
        const FOLDER_VARIABLE: &str = "DAMAGED_FOLDER";
        if env::var_os(CAUSE_VARIABLE).is_some() {
            return println!("it has started again");
        } else if let Some(folder) = env::var_os(FOLDER_VARIABLE) {
            let (addresses, key) = (vec![String::new(); 3], Secret([0; 32]));
            let config = replica::Config {
                index: 0,
                addresses,
                seats: Vec::new(),
                data_dir: folder.into(),
                key,
            };
            let restart = Restart { config, drain_log: || () };
            return restart.if_damaged(&Error::Damaged("a table".into())).unwrap();
        }
        let (folder, mut moved) =
            (tempfile::tempdir().unwrap(), Command::new(env::current_exe().unwrap()));
        moved.arg0(folder.path().join("moved")).env(FOLDER_VARIABLE, folder.path());
        moved.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
        let output = moved.output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stdout).contains("has started again"),
            "{output:?}"
        );
    }
}
