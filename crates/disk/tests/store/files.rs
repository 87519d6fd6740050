//! A store that lacks one of its files is damaged, or else whole.

use std::fs;
use std::path::Path;

use fjall::KeyspaceCreateOptions;
use tallyfern_disk::{Batch, Fault, LoggedStore, Tables};

fn open(folder: &Path) -> Result<LoggedStore, Fault> {
    let keyspaces = vec![("a", KeyspaceCreateOptions::default())];
    LoggedStore::open(Tables::open(folder, 1 << 20, keyspaces, |_| 0)?, usize::MAX)
}

fn put(store: &LoggedStore, value: &str) {
    let mut batch = Batch::default();
    batch.put(b"key".into(), value.into());
    store.write(&batch, true).and_then(|()| store.save()).unwrap();
}

/// `0.jnl` is empty and the manual calls it unused, so a copy or a clean-up can well leave it out.
#[test]
#[should_panic(expected = "left: (0, \"old\")")]
fn a_store_without_its_empty_journal_loses_no_later_write() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    (0..20).for_each(|_| put(&store, "old"));
    drop(store);
    let journal = folder.path().join("0.jnl");
    assert_eq!(journal.metadata().unwrap().len(), 0);
    fs::remove_file(journal).unwrap();

    let store = match open(folder.path()) {
        Err(Fault::Damaged(_)) => return,
        opened => opened.unwrap(),
    };
    let scanned = store.view().range(b"a".to_vec()..b"z".to_vec()).count();
    put(&store, "new");
    drop(store);
    let store = open(folder.path()).unwrap();
    store.tables().rewrite(b"key").unwrap();
    let value = String::from_utf8(store.get(b"key").unwrap().unwrap().to_vec()).unwrap();
    assert_eq!((scanned, &*value), (1, "new"));
}

/// fjall makes `lock`, `keyspaces` and `0.jnl`, and syncs twice, before it makes `version`.
#[test]
#[should_panic(expected = "called `Result::unwrap()` on an `Err` value: Damaged(\"File exist")]
fn a_store_whose_making_was_cut_short_is_new_and_not_damaged() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("keyspaces")).unwrap();
    for name in ["lock", "0.jnl"] {
        fs::write(folder.path().join(name), []).unwrap();
    }
    open(folder.path()).unwrap();
}
