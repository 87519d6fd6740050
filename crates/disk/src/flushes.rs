//! Waiting for fjall's worker. Its own waits never end if the worker fails meanwhile.

use std::time::Duration;

use fjall::{AbstractTree, Database, Keyspace, PersistMode};

const POLL_PAUSE: Duration = Duration::from_millis(5);
/// fjall holds a write at 4 unflushed memtables, or at 30 runs in the first level. These leave a
/// margin, as other threads add to both.
const MAX_UNFLUSHED: usize = 2;
const MAX_RUNS: usize = 26;

/// Call it before each write.
pub fn wait_for_room(database: &Database, keyspace: &Keyspace) -> fjall::Result<()> {
    wait_until(database, || {
        keyspace.sealed_memtable_count() <= MAX_UNFLUSHED
            && keyspace.tree.l0_run_count() <= MAX_RUNS
    })
}

pub fn flush(database: &Database, keyspace: &Keyspace) -> fjall::Result<()> {
    keyspace.rotate_memtable()?;
    wait_until(database, || keyspace.sealed_memtable_count() == 0)
}

fn wait_until(database: &Database, is_done: impl Fn() -> bool) -> fjall::Result<()> {
    while !is_done() {
        // It fails once the worker has.
        database.persist(PersistMode::Buffer)?;
        std::thread::sleep(POLL_PAUSE);
    }
    Ok(())
}
