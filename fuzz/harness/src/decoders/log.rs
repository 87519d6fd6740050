//! The log before a replica's or a tower's tables.

use std::fs;

use tallyfern_replica::Batch;
use tallyfern_replica::store::{DiskStore, Store};

use super::spoiled;
use crate::dice::Dice;

const WRITES: u8 = 4;

/// What opens must be the store as one of its writes left it.
pub fn files(dice: &mut Dice) -> Option<()> {
    let folder = tempfile::tempdir().unwrap();
    let store = DiskStore::open(folder.path()).unwrap();
    for number in 0..WRITES {
        let mut batch = Batch::default();
        batch.put(vec![b'k', number], vec![number; dice.below(200)]);
        store.write(&batch, true).unwrap();
    }
    drop(store);
    let path = folder.path().join("1.wal");
    let records = fs::read(&path).unwrap()[..usize::from(WRITES) << 12].to_vec();
    fs::write(&path, spoiled(records, dice)).unwrap();
    let view = DiskStore::open(folder.path()).ok()?.view();
    for (number, pair) in (0..).zip(view.range(b"k".into(), b"l".into())) {
        let (key, value) = pair.unwrap();
        assert!(key[1] == number && value.iter().all(|&byte| byte == number));
    }
    Some(())
}
