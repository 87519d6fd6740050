//! A store with a lost or changed file is damaged, or else whole.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use fjall::KeyspaceCreateOptions;
use fjall::config::{FilterPolicy, PartitioningPolicy, PinningPolicy};
use tallyfern_disk::{Batch, Fault, LoggedStore, Remains, Tables};

use crate::{Model, NEVER, Rig, folder_in_memory};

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
fn a_store_without_its_empty_journal_loses_no_later_write() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path()).unwrap();
    (0..20).for_each(|_| put(&store, "old"));
    drop(store);
    let journal = folder.path().join("0.jnl");
    assert_eq!(journal.metadata().unwrap().len(), 0);
    fs::remove_file(journal).unwrap();

    let store = open(folder.path()).unwrap();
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
fn a_store_whose_making_was_cut_short_is_new_and_not_damaged() {
    for version in [None, Some(&b""[..]), Some(&[0; 4])] {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("keyspaces")).unwrap();
        for name in ["lock", "0.jnl"] {
            fs::write(folder.path().join(name), []).unwrap();
        }
        version.inspect(|it| fs::write(folder.path().join("version"), it).unwrap());
        put(&open(folder.path()).unwrap(), "new");
    }
}

/// fjall deletes a keyspace that it had not named yet, and a power cut can bring some of its files back.
#[test]
fn a_keyspace_whose_deletion_was_cut_short_is_no_damage() {
    let folder = tempfile::tempdir().unwrap();
    drop(open(folder.path()).unwrap());
    let [named, unnamed] = ["1", "7"].map(|it| folder.path().join("keyspaces").join(it));
    fs::create_dir(&unnamed).unwrap();
    fs::copy(named.join("current"), unnamed.join("current")).unwrap();
    drop(open(folder.path()).unwrap());
    fs::remove_file(named.join("v0")).unwrap();
    assert!(matches!(open(folder.path()), Err(Fault::Damaged(_))));
}

#[test]
fn only_its_owner_can_read_a_store() {
    let folder = tempfile::tempdir().unwrap();
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o755)).unwrap();
    open(folder.path()).unwrap();
    assert_eq!(folder.path().metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

fn remains(folder: &Path) -> Result<Remains, Fault> {
    Remains::open(folder, 1 << 20, &["a", "b"], |key| usize::from(key[0] == b'b'))
}

fn found_in(remains: &Remains) -> Model {
    let pairs = [b'a', b'b'].into_iter().flat_map(|it| remains.range(vec![it]..vec![it + 1]));
    let pairs = pairs.map(Result::unwrap).map(|(key, value)| (key.to_vec(), value.to_vec()));
    pairs.inspect(|(key, value)| assert!(*remains.get(key).unwrap().unwrap() == **value)).collect()
}

#[test]
fn a_store_reads_the_same_without_fjall_and_not_beside_its_owner() {
    let mut rig = Rig::new();
    let store = rig.used();
    assert!(matches!(remains(&rig.path("store")), Err(Fault::Locked)));
    drop(store);
    assert!(found_in(&remains(&rig.path("store")).unwrap()) == rig.model);
    assert!(found_in(&remains(&rig.path("nothing")).unwrap()).is_empty());
}

/// Each save has keys of its own, and the last two are still in the log.
#[test]
fn a_cut_or_lost_file_costs_only_what_no_other_file_holds() {
    let rig = Rig::new();
    let (store, mut all) = (rig.open(NEVER).unwrap(), Model::new());
    for save in 0..4 {
        let mut batch = Batch::default();
        for key in [[b'a', save], [b'b', save]] {
            batch.put(key.into(), vec![save; 100]);
            all.insert(key.into(), vec![save; 100]);
        }
        store.write(&batch, true).unwrap();
        (save < 3).then(|| store.save().unwrap());
    }
    drop(store);
    let (whole, spoiled, mut losses) = (rig.path("store"), rig.path("spoiled"), 0);
    for folder in ["0", "0/tables", "1", "1/tables", "2", "2/tables"] {
        let entries = fs::read_dir(whole.join("keyspaces").join(folder)).unwrap();
        for file in entries.map(|it| it.unwrap().path()).filter(|it| it.is_file()) {
            for is_lost in [false, true] {
                crate::copy(&whole, &spoiled);
                let target = spoiled.join(file.strip_prefix(&whole).unwrap());
                if is_lost { fs::remove_file(target) } else { fs::write(target, []) }.unwrap();
                let (found, held) =
                    (found_in(&remains(&spoiled).unwrap()), fs::read(&file).unwrap());
                assert!(found.iter().all(|(key, value)| all[key] == *value));
                for (key, value) in all.iter().filter(|(key, _)| !found.contains_key(*key)) {
                    assert!(held.windows(8).any(|it| it == &value[..8]), "{key:?} with {file:?}");
                    assert!(folder.ends_with("tables") && key[1] < 3, "{key:?} with {file:?}");
                    losses += 1;
                }
            }
        }
    }
    assert!(losses > 0);
}

#[test]
fn a_spoiled_file_of_the_log_costs_no_record_of_the_other() {
    let spoils: [fn(&Path); 2] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, [b"?", &fs::read(file).unwrap()[1..]].concat()).unwrap(),
    ];
    for (saves, spoil) in [1, 2].into_iter().flat_map(|it| spoils.map(|spoil| (it, spoil))) {
        let mut rig = Rig::new();
        let (store, folder) = (rig.open(NEVER).unwrap(), rig.path("store"));
        for _ in 0..saves {
            (0..2).for_each(|_| rig.write(&store, 10, true));
            store.save().unwrap();
        }
        let logs = ["0.wal", "1.wal"].map(|it| folder.join(it));
        let before = logs.clone().map(|it| (fs::read(&it).unwrap(), it));
        rig.write(&store, 10, true);
        drop(store);
        let idle = before.iter().find(|(bytes, file)| fs::read(file).unwrap() == *bytes);
        spoil(&idle.unwrap().1);
        assert!(found_in(&remains(&folder).unwrap()) == rig.model);
        let salvaged = LoggedStore::open_damaged(crate::tables(&folder).unwrap()).unwrap();
        assert!(crate::contents(&salvaged.view()) == rig.model);
    }
}

/// A want of descriptors is such a refusal.
#[test]
fn a_log_that_the_system_refuses_to_open_does_not_pass_for_an_empty_one() {
    let mut rig = Rig::new();
    drop(rig.used());
    let log = rig.path("store/1.wal");
    fs::remove_file(&log).unwrap();
    std::os::unix::fs::symlink(&log, &log).unwrap();
    let salvaged = LoggedStore::open_damaged(crate::tables(&rig.path("store")).unwrap());
    assert!(matches!(salvaged, Err(Fault::Io(_))));
}

/// Its tables have the layouts of a replica's and of a tower's: a pinned filter, and an index in parts.
struct Sample {
    rig: Rig,
    /// By their paths within the store.
    files: BTreeMap<PathBuf, Vec<u8>>,
}

impl Sample {
    fn new() -> Self {
        let mut rig = Rig::new();
        let store = Self::open(&rig.path("store")).unwrap();
        for _ in 0..2 {
            (0..2).for_each(|_| rig.write(&store, 10, true));
            store.save().unwrap();
        }
        rig.write(&store, 10, true);
        drop(store);
        // This start deletes the tables and lists that are no longer in use.
        drop(Self::open(&rig.path("store")).unwrap());
        let folder = rig.path("store");
        let read = |it: PathBuf| (it.strip_prefix(&folder).unwrap().into(), fs::read(&it).unwrap());
        Self { files: files(&folder).into_iter().map(read).collect(), rig }
    }

    fn open(folder: &Path) -> Result<LoggedStore, Fault> {
        let pinned = KeyspaceCreateOptions::default()
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true));
        let parted = KeyspaceCreateOptions::default()
            .filter_policy(FilterPolicy::disabled())
            .index_block_partitioning_policy(PartitioningPolicy::all(true));
        let keyspaces = vec![("a", pinned), ("b", parted)];
        let tables = Tables::open(folder, 1 << 20, keyspaces, |key| usize::from(key[0] == b'b'));
        LoggedStore::open(tables?, NEVER)
    }

    /// Of a copy after `spoil`. Any other error would end the process at each start.
    fn is_damaged(&self, case: &str, spoil: impl FnOnce(&Path)) -> bool {
        let copy = folder_in_memory();
        for (name, bytes) in &self.files {
            let path = copy.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        spoil(copy.path());
        let read_all = |store: LoggedStore| {
            let mut found = Model::new();
            for pair in
                [b'a', b'b'].into_iter().flat_map(|it| store.view().range(vec![it]..vec![it + 1]))
            {
                let (key, value) = pair?;
                assert_eq!(store.get(&key)?.as_ref(), Some(&value), "{case}");
                found.insert(key.to_vec(), value.to_vec());
            }
            assert!(found == self.rig.model, "{case} changes the contents");
            store.tables().scrub().whole_pass()
        };
        match Self::open(copy.path()).and_then(read_all) {
            Ok(()) => false,
            Err(Fault::Damaged(_)) => true,
            Err(other) => panic!("{case} is taken for {other:?}"),
        }
    }

    /// The log has tests of its own.
    fn others_than_the_log(&self) -> impl Iterator<Item = (&PathBuf, &Vec<u8>)> {
        self.files.iter().filter(|(name, _)| name.extension().is_none_or(|it| it != "wal"))
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// The first keyspace is fjall's own, and parts of its tables are never read.
fn holds_data(name: &Path) -> bool {
    name.parent().is_some_and(|it| it.ends_with("tables")) && !name.starts_with("keyspaces/0")
}

/// Every byte of a file's last 300, where the lengths are, and a sample of the others.
fn places(bytes: &[u8]) -> impl Iterator<Item = usize> {
    (0..bytes.len()).filter(|at| at % 7 == 0 || at + 300 >= bytes.len())
}

#[test]
fn a_changed_byte_anywhere_in_any_file_is_damage_or_does_no_harm() {
    let sample = Sample::new();
    assert!(!sample.is_damaged("nothing", |_| {}));
    assert!(sample.files.keys().filter(|it| holds_data(it)).count() >= 2);
    for (name, bytes) in sample.others_than_the_log() {
        for at in places(bytes) {
            let mut changed = bytes.clone();
            changed[at] ^= 0xff;
            let case = format!("byte {at} of {} in {name:?}", bytes.len());
            let is_damaged =
                sample.is_damaged(&case, |it| fs::write(it.join(name), changed).unwrap());
            assert!(is_damaged || !holds_data(name), "{case} goes unnoticed");
        }
    }
}

#[test]
fn a_file_of_another_length_is_damage_or_does_no_harm() {
    let sample = Sample::new();
    for (name, bytes) in sample.others_than_the_log() {
        let size = bytes.len();
        let shorter = (0..size).filter(|at| at % 61 == 0 || *at < 48 || at + 48 >= size);
        for (length, filler) in shorter.map(|it| (it, 0)).chain([(size + 1, 1), (size + 4096, 0)]) {
            let mut changed = bytes.clone();
            changed.resize(length, filler);
            let case = format!("{length} bytes for {size} in {name:?}");
            let is_damaged =
                sample.is_damaged(&case, |it| fs::write(it.join(name), changed).unwrap());
            assert!(is_damaged || !holds_data(name), "{case} goes unnoticed");
        }
    }
}

#[test]
fn a_lost_file_or_folder_is_damage_or_does_no_harm_and_costs_no_other_table() {
    let sample = Sample::new();
    let names = sample.files.keys().flat_map(|it| it.ancestors());
    for name in BTreeSet::from_iter(names.filter(|it| *it != Path::new(""))) {
        let is_damaged = sample.is_damaged(&format!("the loss of {name:?}"), |copy| {
            let path = copy.join(name);
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
            drop(Sample::open(copy));
            let mut others =
                sample.files.keys().filter(|it| holds_data(it) && !it.starts_with(name));
            assert!(others.all(|it| copy.join(it).exists()), "tables go with {name:?}");
        });
        assert_eq!(is_damaged, name != "lock" && name != "0.jnl", "{name:?}");
    }
}
