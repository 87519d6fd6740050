//! Failures in the background reach the log.

use std::fs::{self, File};
use std::sync::Arc;

use crate::{NEVER, Rig};

#[test]
fn a_failed_save_logs_its_cause_and_its_folder() {
    let mut rig = Rig::new();
    // The save has a thread of its own, which only the process's subscriber hears.
    let log = Arc::new(File::create(rig.path("log")).unwrap());
    tracing_subscriber::fmt()
        .with_writer(log)
        .with_max_level(tracing::Level::ERROR)
        .with_ansi(false)
        .init();
    let store = rig.open(NEVER).unwrap();
    rig.write(&store, 100, true);
    for keyspace in fs::read_dir(rig.path("store/keyspaces")).unwrap() {
        let tables = keyspace.unwrap().path().join("tables");
        fs::remove_dir_all(&tables).and_then(|()| fs::write(tables, "")).unwrap();
    }
    assert!(store.save().is_err());
    let (log, folder) = (fs::read_to_string(rig.path("log")).unwrap(), rig.path("store"));
    let line = log.lines().find(|line| line.contains(folder.to_str().unwrap()));
    assert!(line.is_some_and(|it| it.contains("Not a directory")), "{log}");
}
