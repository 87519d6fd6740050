//! A store of two keyspaces that writes until its power is cut.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use tallyfern_disk::LoggedStore;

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
    std::thread::scope(|scope| {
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
                return println!("refused: {fault:?}");
            } else if sync {
                println!("ack {} {}", steps.last, steps.life);
            }
        }
    });
    // A node also closes its store before it exits.
    drop(store);
    std::process::exit(3);
}
