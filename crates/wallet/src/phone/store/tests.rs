use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{PaymentHash, RelayId, TowerId};
use tempfile::TempDir;

use super::*;
use crate::parts::book::Book;
use crate::phone::Phone;
use crate::phone::tests::{KEY, Rig, keystore, turn};
use crate::{Direction, Event, Outgoing, OutgoingStage};

/// Made by the first release: a delivered, a received, a saved and a queued payment.
const VERSION_1: &[u8] = include_bytes!("../../../fixtures/version-1.wallet");
const ITS_WORDS: &str =
    "flat amateur cruise art more home announce canyon mule become enough sting";
const OTHER_KEY: Key = Key::Raw(Secret([8; 32]));
/// Shorter than any secret, and too long to match by chance.
const TRACE_BYTES: usize = 16;

/// A version 1 file as a crash leaves it, with old values in its log and in free pages.
struct OldFile {
    dir: TempDir,
    path: PathBuf,
    values: Vec<Vec<u8>>,
}

impl OldFile {
    fn new() -> Self {
        let (dir, live) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        fs::write(live.path().join("w"), VERSION_1).unwrap();
        let connection = Connection::open(live.path().join("w")).unwrap();
        let churn = "PRAGMA secure_delete = OFF;
            CREATE TABLE old AS SELECT parts.body FROM parts, payments, payments; DROP TABLE old;";
        connection.execute_batch(&format!("{churn} PRAGMA wal_checkpoint; {churn}")).unwrap();
        let values = connection
            .prepare("SELECT body FROM parts UNION ALL SELECT body FROM payments")
            .and_then(|mut all| all.query_map([], |row| row.get(0))?.collect())
            .unwrap();
        for name in ["w", "w-wal"] {
            fs::copy(live.path().join(name), dir.path().join(name)).unwrap();
        }
        Self { path: dir.path().join("w"), dir, values }
    }

    fn shows_plain_text(&self) -> bool {
        self.values.iter().any(|value| shows(self.dir.path(), value))
    }
}

/// Whether a file in `dir` has any stretch of `value` that is not mere padding.
fn shows(dir: &Path, value: &[u8]) -> bool {
    let is_varied = |trace: &&[u8]| trace.iter().filter(|&&byte| byte == 0).count() < 8;
    let traces: std::collections::BTreeSet<_> =
        value.windows(TRACE_BYTES).filter(is_varied).collect();
    let mut files = fs::read_dir(dir).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
    files.any(|bytes| bytes.windows(TRACE_BYTES).any(|stretch| traces.contains(stretch)))
}

pub(super) fn problem<T>(result: Result<T, Error>) -> Problem {
    match result.err() {
        Some(Error::Store { problem, .. }) => problem,
        other => panic!("{other:?}"),
    }
}

fn assert_whole(store: &Store) {
    let memo = |entry: Entry| match entry.payment.direction {
        Direction::Outgoing(sent) => sent.memo,
        Direction::Incoming(got) => got.memo,
    };
    let memos: Vec<_> = store.payments(None, 9).unwrap().into_iter().map(memo).collect();
    assert_eq!(memos, ["memo queued", "memo saved", "memo received", "memo delivered"]);
    assert_eq!(store.order(1).unwrap().map(memo).unwrap(), "memo delivered");
    let balance = store.wallet().unwrap().balance();
    assert_eq!((balance.spendable, balance.sending), (997_750, 47));
    assert_eq!(store.words().reveal(), ITS_WORDS);
}

#[test]
fn a_version_1_file_opens_whole_and_no_plain_text_is_left() {
    let old = OldFile::new();
    assert!(old.shows_plain_text());
    let phone = Phone::open(&old.path, &KEY, keystore(old.path.parent().unwrap())).unwrap();
    assert!(!old.shows_plain_text());
    assert_whole(phone.store());
    assert_eq!(problem(Store::open(&old.path, &OTHER_KEY)), Problem::WrongKey(KeyKind::Raw));
}

#[test]
fn a_received_payment_is_found_by_its_hash_whether_it_was_upgraded_written_or_inherited() {
    let old = OldFile::new();
    let mut store = Store::open(&old.path, &KEY).unwrap();
    let mut payments: Vec<_> =
        store.payments(None, 9).unwrap().into_iter().map(|it| it.payment).collect();
    payments.extend(turn(9..10, &[]).payments);
    let hashes = payments.iter().map(|it| match &it.direction {
        Direction::Outgoing(sent) => sent.face.hash,
        Direction::Incoming(got) => got.face.hash,
    });
    let hashes: Vec<_> = hashes.collect();
    let check_and_forget = |store: &Store| {
        let found: Vec<_> = hashes.iter().map(|it| store.has_received(it).unwrap()).collect();
        assert_eq!(found, [false, false, true, false, false]);
        store.connection.execute_batch("DELETE FROM received").unwrap();
    };
    check_and_forget(&store);
    store.write(&Turn { payments, ..Turn::default() }, &Booked::default(), 0).unwrap();
    check_and_forget(&store);
    let (directory, seed) = (store.wallet().unwrap().parts.directory, store.seed);
    let heir = Wallet::await_handover(Setup { directory, seed, entropy: seed }).heir().unwrap();
    let extras = Extras { inheritance: Some((heir, store.papers().unwrap())), ..Extras::default() };
    store.write_with(&turn(9..10, &[]), &Booked::default(), &extras, 0).unwrap();
    check_and_forget(&store);
}

#[test]
fn an_upgrade_that_was_cut_short_before_its_wipe_is_finished() {
    let old = OldFile::new();
    let mut killed = file::connect(&old.path).unwrap();
    upgrade::encrypt(&mut killed, &KEY).unwrap();
    assert!(old.shows_plain_text());
    let store = Store::open(&old.path, &KEY).unwrap();
    assert!(!old.shows_plain_text());
    assert_whole(&store);
}

#[test]
fn an_upgrade_that_fails_midway_leaves_version_1() {
    let old = OldFile::new();
    let sql = |statements| Connection::open(&old.path).unwrap().execute_batch(statements).unwrap();
    sql("CREATE TRIGGER full BEFORE UPDATE ON payments WHEN NEW.number = 2
        BEGIN SELECT RAISE(FAIL, 'full'); END");
    assert!(matches!(problem(Store::open(&old.path, &OTHER_KEY)), Problem::Io(_)));
    assert_eq!(Store::key_kind(&old.path).unwrap(), None);
    sql("DROP TRIGGER full");
    assert_whole(&Store::open(&old.path, &KEY).unwrap());
}

#[test]
fn a_damaged_row_of_version_1_stays_damaged_and_blocks_nothing_else() {
    let old = OldFile::new();
    let cut = "UPDATE payments SET body = substr(body, 1, length(body) - 1) WHERE number = 0";
    Connection::open(&old.path).unwrap().execute_batch(cut).unwrap();
    let store = Store::open(&old.path, &KEY).unwrap();
    assert!(!old.shows_plain_text());
    assert!(matches!(problem(store.order(1)), Problem::Damaged(_)));
    assert_eq!(store.payments(None, 3).unwrap().len(), 3);
}

#[test]
fn a_new_file_shows_no_words_account_payment_or_event() {
    let mut rig = Rig::new();
    let (account, memo) = (Secret::random().0.repeat(2), "a memo of some length");
    let events = vec![Event::Trouble(memo.into())];
    let turn = Turn { account: Some(account.clone()), events, ..turn(1..2, &[]) };
    rig.phone.store.write(&turn, &Booked::default(), 0).unwrap();
    let (words, payment) = (rig.phone.store.words.reveal(), turn.payments[0].encode());
    for value in [words.as_bytes(), &rig.phone.store.seed.0, &account, &payment, memo.as_bytes()] {
        assert!(!shows(rig.dir.path(), value));
    }
}

#[test]
fn a_payment_does_not_open_in_another_row() {
    let mut rig = Rig::new();
    rig.phone.store.write(&turn(1..3, &[]), &Booked::default(), 0).unwrap();
    rig.sql("UPDATE payments SET body = (SELECT body FROM payments WHERE number = 1)");
    assert!(matches!(problem(rig.phone.store.wallet()), Problem::Damaged(_)));
}

#[test]
fn the_words_alone_change_the_key_and_the_old_one_opens_nothing_in_the_file() {
    let (old, words) = (OldFile::new(), ITS_WORDS.parse().unwrap());
    let change = |words, key| Store::change_key(&old.path, words, key);
    let (strange, composed) = (Words::random(), Key::Passphrase("caf\u{e9} au lait".into()));
    assert_eq!(problem(change(&strange, &KEY)), Problem::WrongWords);
    change(&words, &KEY).unwrap();
    let under_old_key = raw_part(&file::connect(&old.path).unwrap(), "words").unwrap();
    assert_eq!(problem(change(&strange, &OTHER_KEY)), Problem::WrongWords);

    change(&words, &composed).unwrap();
    assert!(!shows(old.dir.path(), &under_old_key));
    for wrong in [KEY, Key::Passphrase("cafe au lait".into())] {
        assert_eq!(problem(Store::open(&old.path, &wrong)), Problem::WrongKey(KeyKind::Passphrase));
    }
    assert_whole(&Store::open(&old.path, &Key::Passphrase("cafe\u{301} au lait".into())).unwrap());
}

#[test]
fn an_event_comes_back_until_it_is_acknowledged_and_its_number_never_does() {
    let Rig { mut phone, dir, .. } = Rig::new();
    let mut happen = |events: &[Event]| {
        phone
            .store
            .write(&Turn { events: events.into(), ..Turn::default() }, &Booked::default(), 0)
            .unwrap();
    };
    let reopened = || Store::open(&dir.path().join("w"), &KEY).unwrap();
    let kept = || -> Vec<_> {
        reopened().events(9).unwrap().into_iter().map(|it| (it.number, it.event)).collect()
    };
    happen(&[Event::Opened, Event::TowerAck { state: 0, tower: TowerId(0) }, Event::Closing]);
    assert_eq!(kept(), [(1, Event::Opened), (2, Event::Closing)]);
    reopened().acknowledge(1).unwrap();
    assert_eq!(kept(), [(2, Event::Closing)]);
    assert!(matches!(reopened().acknowledge(3), Err(Error::UnknownEvent(3))));
    (0..2).for_each(|_| reopened().acknowledge(2).unwrap());
    happen(&[Event::Trouble("a".into()), Event::Closed, Event::Trouble("b".into())]);
    assert_eq!(kept(), [(4, Event::Closed), (5, Event::Trouble("b".into()))]);
}

#[test]
fn events_are_stored_as_they_always_were() {
    let (hash, text) = (PaymentHash([9; 32]), || String::from("a"));
    let hashed = |before: &[u8], after: &[u8]| [before, &hash.0, after].concat();
    for (event, stored) in [
        (Event::Opened, vec![0]),
        (Event::OpenRefused(text()), vec![1, 1, b'a']),
        (Event::Delayed(text()), vec![2, 1, b'a']),
        (Event::Spliced { fee: 1, withdrawn: 2 }, vec![3, 1, 2]),
        (Event::Moved { from: RelayId(1), to: RelayId(2) }, vec![4, 1, 2]),
        (Event::Restored { found: true }, vec![5, 1]),
        (Event::Queued { id: 1, amount: 2, fee: 3 }, vec![6, 1, 2, 3]),
        (Event::Rejected { id: 1, reason: Rejection::Lapsed }, vec![7, 1, 10]),
        (Event::Saved { id: 1, hash, expiry: 2, cutoff: 3, fee: 4 }, hashed(&[8, 1], &[2, 3, 4])),
        (Event::Delivered { id: 1, decided: 2 }, vec![9, 1, 2]),
        (Event::Refunded { id: 1, decided: 2 }, vec![10, 1, 2]),
        (Event::Pending { hash, amount: 2, memo: text() }, hashed(&[11], &[2, 1, b'a'])),
        (Event::Received { hash, amount: 2, memo: text() }, hashed(&[12], &[2, 1, b'a'])),
        (Event::Lapsed { hash, amount: 2 }, hashed(&[13], &[2])),
        (Event::Closing, vec![15]),
        (Event::Closed, vec![16]),
        (Event::Trouble(text()), vec![17, 1, b'a']),
        (Event::Elsewhere { id: Some(2), hash }, hashed(&[18, 1, 2], &[])),
    ] {
        assert_eq!(codec::decode(&stored), Ok(event));
    }
}

/// Before it, a write that races another connection's checkpoint can be lost. `acknowledge` is such a writer.
#[test]
fn sqlite_is_recent_enough_for_two_connections_to_write() {
    assert!(rusqlite::version_number() >= 3_051_003, "{}", rusqlite::version());
}

#[test]
fn a_writer_starts_only_once_all_that_it_reads_is_in_the_synced_file() {
    let old = OldFile::new();
    let reader = Store::open(&old.path, &KEY).unwrap();
    reader.connection.execute(PUT_PART, ("left by a killed process", [])).unwrap();
    let log_bytes = || fs::metadata(old.dir.path().join("w-wal")).unwrap().len();
    assert!(log_bytes() > 0);
    let _writer = Store::open_locked(&old.path, &KEY).unwrap();
    assert_eq!(log_bytes(), 0);
}

/// Stores a saved payment whose hash follows from its amount.
pub(super) fn saved(number: u8, id: u64, amount: u8) -> Turn {
    let face = Face { hash: PaymentHash([amount; 32]), amount: amount.into(), expiry: 900 };
    let sent = Outgoing {
        handling: Default::default(),
        is_stranded: false,
        purchase: Default::default(),
        id,
        payee: None,
        face,
        fee: 1,
        memo: String::new(),
        stage: OutgoingStage::Saved,
        line: 0,
        origin: crate::records::outgoing::Origin::UnmarkedLabel,
        outcome: None,
        returned_after: None,
        safe: false,
        back_from: None,
    };
    let (mut book, mut turn) = (Book::default(), Turn::default());
    book.add(face.hash, number.into(), sent);
    book.take_writes(|sent| Direction::Outgoing(Box::new(sent)), &mut turn.payments);
    turn
}

/// A restored wallet pays under an id, and then a relay that was down brings the lost phone's
/// payment with that id.
#[test]
fn a_payment_from_a_late_backup_does_not_overwrite_another_with_its_id() {
    let mut rig = Rig::new();
    for number in [2, 3] {
        rig.phone.store.write(&saved(number, 7, number), &Booked::default(), 0).unwrap();
    }
    let wallet = rig.phone.store.wallet().unwrap();
    let amounts: Vec<_> = wallet.parts.outgoing.iter().map(|sent| sent.face.amount).collect();
    assert_eq!(amounts, [2, 3], "the open payments of the next start");
}

#[test]
fn an_id_stays_with_its_first_payment_which_a_restore_may_number_afresh() {
    let mut rig = Rig::new();
    for (number, amount) in [(2, 2), (3, 3), (3, 3), (4, 2)] {
        rig.phone.store.write(&saved(number, 7, amount), &Booked::default(), 0).unwrap();
    }
    let store = &rig.phone.store;
    let numbers: Vec<_> =
        store.payments(None, 9).unwrap().iter().map(|it| it.payment.number).collect();
    assert_eq!((numbers, store.order(7).unwrap().unwrap().payment.number), (vec![4, 3], 4));
}

/// Leaves only the first entry of an index that has one page.
pub(super) fn cut_index_short(path: &Path, index: &str) {
    let connection = Connection::open(path).unwrap();
    let query = "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size
        WHERE name = ?";
    let page: usize = connection.query_row(query, [index], |row| row.get(0)).unwrap();
    connection.close().unwrap();
    let mut bytes = fs::read(path).unwrap();
    // The low byte of the page's count of entries.
    bytes[page + 4] = 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_damaged_index_does_not_hide_an_orders_id() {
    for index in ["sqlite_autoindex_payments_1", "spare_payments"] {
        let old = OldFile::new();
        assert!(Store::open(&old.path, &KEY).unwrap().order(2).unwrap().is_some());
        cut_index_short(&old.path, index);
        let last = Store::open(&old.path, &KEY).and_then(|store| store.order(2));
        assert!(!matches!(last, Ok(None)), "a used id is taken for a new one");
    }
}

#[test]
fn a_reader_leaves_a_wipe_to_whoever_has_the_lock() {
    let old = OldFile::new();
    let mut rekeying = file::connect(&old.path).unwrap();
    let its_lock = lock(&old.path).unwrap();
    upgrade::encrypt(&mut rekeying, &KEY).unwrap();
    drop(its_lock);
    Store::open(&old.path, &KEY).unwrap();

    let its_lock = lock(&old.path).unwrap();
    let under_old_key = raw_part(&rekeying, "words").unwrap();
    upgrade::change_key(&mut rekeying, &ITS_WORDS.parse().unwrap(), &OTHER_KEY).unwrap();
    rekeying.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_whole(&Store::open_to_read(&old.path, &OTHER_KEY).unwrap());

    rekeying.execute_batch("ROLLBACK").unwrap();
    assert!(shows(old.dir.path(), &under_old_key));
    drop(its_lock);
    let _writer = Store::open_locked(&old.path, &OTHER_KEY).unwrap();
    assert!(!shows(old.dir.path(), &under_old_key));
}

/// A process that closes any descriptor of a file loses SQLite's locks on it, and keeps the wallet's.
#[test]
fn only_the_writer_removes_the_log_while_it_has_the_lock() {
    let Rig { phone, dir, .. } = Rig::new();
    let (path, log) = (dir.path().join("w"), dir.path().join("w-wal"));
    let reader = Store::open(&path, &KEY).unwrap();
    drop(phone);
    let writers_lock = lock(&path).unwrap();
    drop(reader);
    Store::key_kind(&path).unwrap();
    assert_eq!(problem(Store::open(&path, &OTHER_KEY)), Problem::WrongKey(KeyKind::Raw));
    assert!(fs::metadata(&log).is_ok_and(|it| it.len() > 0), "the writer's log is gone");

    drop(writers_lock);
    Store::open(&path, &KEY).unwrap();
    assert!(!log.exists());
    Store::open_locked(&path, &KEY).unwrap();
    assert!(!log.exists());
}
