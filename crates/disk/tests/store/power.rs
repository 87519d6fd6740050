//! A store of two keyspaces under the power-cut rig.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{env, fs, thread};

use fjall::AbstractTree;
use tallyfern_disk::{Batch, LoggedStore};

use crate::steps::{Steps, setting};
use crate::{contents, tables};

#[test]
#[ignore = "`torture.py` runs it"]
fn worker() {
    let folder = PathBuf::from(setting("POWER_DIR")).join("store");
    let save_at_bytes = rand::random_range(20_000..400_000);
    let store = LoggedStore::open(tables(&folder).unwrap(), save_at_bytes).unwrap();
    store.reread_log(None).and(store.tables().scrub().whole_pass()).unwrap();
    let mut steps = Steps::resume(&contents(&store.view()), 12_000);
    thread::scope(|scope| {
        // As a tower's chores do.
        let ((_writing, stop), store) = (mpsc::channel::<()>(), &store);
        let pause = || Duration::from_millis(rand::random_range(0..400));
        scope.spawn(move || {
            while stop.recv_timeout(pause()) == Err(RecvTimeoutError::Timeout) {
                if store.save().is_ok() && rand::random_bool(0.3) {
                    store.tables().rewrite(b"a").ok();
                }
            }
        });
        loop {
            let sync = rand::random_bool(0.7);
            if let Err(fault) = store.write(&steps.next(), sync) {
                println!("refused: {fault:?}");
                // With the store open, as a kill just then would leave it.
                std::process::exit(3);
            } else if sync {
                println!("ack {} {}", steps.last, steps.life);
            }
        }
    });
}

/// Runs the current test again under the rig's shim, where it calls `test` with its folder.
fn under_the_shim(test: impl FnOnce(&Path)) {
    if let Some(folder) = env::var_os("POWER_DIR") {
        test(folder.as_ref());
        std::process::exit(0);
    }
    let run = |command: &mut Command| {
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let rig = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tools/powercut");
    let work = tempfile::tempdir().unwrap();
    let (shim, folder) = (work.path().join("shim.so"), work.path().join("disk"));
    run(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&shim).arg(rig.join("shim.c")));
    run(Command::new("python3").arg(rig.join("cut.py")).arg(&folder));
    let mut again = Command::new(env::current_exe().unwrap());
    again.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
    run(again.env("LD_PRELOAD", shim).env("POWER_DIR", folder));
}

/// A list of tables comes into force with an error, and no later one can be written.
const FAILED_LIST: &str = "5 once sync current\n28 always write keyspaces /v";

fn opens_after(faults: &str, meet_them: impl FnOnce(&LoggedStore, &Path)) {
    under_the_shim(|disk| {
        let (folder, fault) = (disk.join("store"), disk.with_extension("power").join("fault"));
        let store = LoggedStore::open(tables(&folder).unwrap(), 1 << 20).unwrap();
        assert!(write_and_save(&store));
        while store.tables().is_compacting() {
            thread::yield_now();
        }
        fs::write(&fault, faults).unwrap();
        meet_them(&store, &fault);
        drop(store);
        fs::remove_file(fault).unwrap();
        // Not a panic, which a test that expects one would take for success.
        if let Err(fault) = tables(&folder) {
            println!("the store does not open: {fault:?}");
            std::process::exit(1);
        }
    });
}

fn write_and_save(store: &LoggedStore) -> bool {
    write_and_save_at(store, b"a")
}

fn write_and_save_at(store: &LoggedStore, key: &[u8]) -> bool {
    let mut batch = Batch::default();
    // So large that a rewrite writes some of it before it locks the list.
    batch.push((key, Some(&Vec::from_iter(rand::random_iter().take(500_000)))));
    store.write(&batch, true).and_then(|()| store.save()).is_ok()
}

#[test]
fn a_save_after_a_failed_rewrite_leaves_the_list_of_tables_whole() {
    opens_after(FAILED_LIST, |store, _| {
        assert!(store.tables().rewrite(b"a").is_err() && !write_and_save(store));
    });
}

/// fjall takes the list's number when a compaction ends.
#[test]
fn a_rewrite_under_way_when_a_save_fails_leaves_the_list_of_tables_whole() {
    opens_after(&format!("-5000 once write tables\n{FAILED_LIST}"), |store, fault| {
        thread::scope(|scope| {
            scope.spawn(|| store.tables().rewrite(b"a"));
            while !fs::read_to_string(fault).is_ok_and(|it| it == FAILED_LIST) {
                thread::yield_now();
            }
            assert!(!write_and_save(store));
        });
    });
}

/// A tower does not watch while it waits for its store to close.
#[test]
fn a_rewrite_that_is_halted_ends_at_once_and_changes_nothing() {
    opens_after("", |store, fault| {
        let more = (0..3u8).all(|it| write_and_save_at(store, &[b'a', it]));
        let before = contents(&store.view());
        while more && store.tables().is_compacting() {
            thread::yield_now();
        }
        let next = "-1 always write nowhere";
        fs::write(fault, format!("-3000 once write tables\n{next}")).unwrap();
        thread::scope(|scope| {
            let rewrite = scope.spawn(|| store.tables().rewrite(b"a"));
            while !fs::read_to_string(fault).is_ok_and(|it| it == next) {
                thread::yield_now();
            }
            store.tables().halt_compactions();
            assert!(more && rewrite.join().unwrap().is_err());
        });
        assert!(contents(&store.view()) == before);
    });
}

/// fjall opens the folder after it has put a list in force.
#[test]
fn a_save_that_runs_out_of_descriptors_in_a_new_list_of_tables_goes_on() {
    opens_after("24 once sync current", |store, fault| {
        assert!(write_and_save(store) && write_and_save(store));
        assert!(fs::read_to_string(fault).unwrap_or_default().is_empty());
        fs::write(fault, "").unwrap();
    });
}

#[test]
fn a_list_of_tables_that_was_taken_back_leaves_a_store_that_opens() {
    opens_after(&FAILED_LIST.replacen('5', "24", 1), |store, _| assert!(!write_and_save(store)));
}

/// A new checksum would make the change pass, and fjall deletes the tables that a list leaves out.
#[test]
fn a_list_of_tables_that_has_changed_is_not_taken_back() {
    under_the_shim(|disk| {
        let (folder, fault) = (disk.join("store"), disk.with_extension("power").join("fault"));
        let store = LoggedStore::open(tables(&folder).unwrap(), 1 << 20).unwrap();
        let list = || {
            while store.tables().is_compacting() {
                thread::yield_now();
            }
            let keyspace = store.tables().keyspace_of(b"a");
            keyspace.path().join(format!("v{}", keyspace.tree.current_version().id()))
        };
        assert!(write_and_save(&store));
        let earlier = fs::read(list()).unwrap();
        // More than the log holds.
        assert!((0..3).all(|it| write_and_save_at(&store, &[b'a', it])));
        fs::write(list(), earlier).unwrap();
        let before = contents(&store.view());
        fs::write(&fault, FAILED_LIST.replacen('5', "24", 1)).unwrap();
        assert!(store.tables().rewrite(b"a").is_err());
        drop(store);
        fs::remove_file(fault).unwrap();
        let store = LoggedStore::open(tables(&folder).unwrap(), 1 << 20).unwrap();
        assert!(contents(&store.view()) == before);
    });
}
