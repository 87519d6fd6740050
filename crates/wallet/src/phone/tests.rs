use std::net::TcpListener;
use std::path::PathBuf;

use tallyfern_wire::chain::Coin;
use tallyfern_wire::directory::{FeeRate, RelayEntry, RelayStatus, TowerEntry};
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, GroupId, Preimage, RefundToken, TowerId};
use tempfile::TempDir;

use super::*;
use crate::parts::book::Book;
use crate::{Incoming, IncomingStage, Turn};

pub const KEY: Key = Key::Raw(Secret([7; 32]));

pub fn keystore(dir: &Path) -> Arc<dyn Keystore> {
    Arc::new(FolderKeystore::new(dir))
}

/// By this thread, from any file.
pub fn bytes_read() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.split_whitespace().nth(1).unwrap().parse().unwrap()
}

impl Store {
    pub(in crate::phone) fn write(
        &mut self,
        turn: &Turn,
        booked: &Booked,
        now_ms: u64,
    ) -> Result<(), Error> {
        self.write_with(turn, booked, &Extras::default(), now_ms)
    }
}

/// A phone whose every server is one listener that never answers.
pub struct Rig {
    pub phone: Phone,
    server: TcpListener,
    pub dir: TempDir,
}

impl Rig {
    pub fn new() -> Self {
        let (dir, server) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        server.set_nonblocking(true).unwrap();
        let (seed, address) = (Secret([1; 32]), server.local_addr().unwrap().to_string());
        let (link_key, identity_key) = (seed.link_key().public(), seed.identity_key().public());
        let (fee, addresses) = (FeeRate { base: 1, parts_per_million: 0 }, vec![address.clone()]);
        let directory = Directory {
            authority: identity_key,
            serial: 0,
            chain: address.clone(),
            block_ms: 2000,
            penalty_window: 1800,
            group_changes: Vec::new(),
            margins: Default::default(),
            currency: None,
            features: Default::default(),
            rotations: Default::default(),
            treasury: Default::default(),
            later: Default::default(),
            relays: vec![RelayEntry {
                status: RelayStatus::Serving,
                id: RelayId(0),
                link_key,
                identity_key,
                addresses,
                fee,
            }],
            towers: vec![TowerEntry { id: TowerId(0), group: GroupId(0), link_key, address }],
        };
        let phone =
            Phone::create(&dir.path().join("w"), &KEY, keystore(dir.path()), directory, RelayId(0))
                .unwrap();
        Self { phone, server, dir }
    }

    fn fail_inserts(&self, target: &str) {
        let failure = "BEGIN SELECT RAISE(FAIL, 'full'); END";
        self.sql(&format!("CREATE TRIGGER full BEFORE INSERT ON {target} {failure}"));
    }

    pub fn sql(&self, statements: &str) {
        let connection = rusqlite::Connection::open(self.dir.path().join("w")).unwrap();
        connection.execute_batch(statements).unwrap();
    }
}

fn opening() -> Opening {
    let coins = vec![Coin { outpoint: bitcoin::OutPoint::null(), amount: 9 }];
    Opening { coins, balance: 9, room: 9 }
}

/// Stores pending payments whose amounts are their numbers, and finishes some.
pub fn turn(numbers: std::ops::Range<u8>, finished: &[u8]) -> Turn {
    let (mut book, mut turn) = (Book::default(), Turn::default());
    for number in numbers {
        let preimage = Preimage([number; 32]);
        let face = Face { hash: preimage.hash(), amount: number.into(), expiry: 1 };
        let (memo, refund_hash) = (String::new(), RefundToken([0; 32]).hash());
        let stage = IncomingStage::Pending;
        let (settled, guarded, delivered) = (false, false, false);
        let got = Incoming {
            face,
            memo,
            stage,
            preimage,
            refund_hash: Some(refund_hash),
            line: 0,
            settled,
            guarded,
            delivered,
            known_to_relay: false,
            paid_from: None,
            paid_until: None,
            slip: Default::default(),
        };
        book.add(face.hash, number.into(), got);
    }
    finished.iter().for_each(|&number| book.finish(&Preimage([number; 32]).hash()));
    book.take_writes(Direction::Incoming, &mut turn.payments);
    turn
}

#[test]
fn history_has_every_payment_with_its_first_time_and_a_restart_loads_only_open_ones() {
    let mut rig = Rig::new();
    let store = &mut rig.phone.store;
    store.write(&turn(1..5, &[]), &Booked::default(), 10).unwrap();
    store.write(&turn(3..6, &[3, 5]), &Booked::default(), 20).unwrap();
    let page = |before| {
        let entries = store.payments(before, 3).unwrap().into_iter();
        entries.map(|entry| (entry.payment.number, entry.created_ms)).collect::<Vec<_>>()
    };
    assert_eq!(page(None), [(5, 20), (4, 10), (3, 10)]);
    assert_eq!(page(Some(3)), [(2, 10), (1, 10)]);
    assert_eq!(store.wallet().unwrap().balance().pending, 1 + 2 + 4);
}

#[test]
fn a_later_directory_is_stored() {
    let mut rig = Rig::new();
    let directory = Some(Arc::new(Directory { serial: 7, ..rig.phone.directory().clone() }));
    rig.phone.store.write(&Turn { directory, ..Turn::default() }, &Booked::default(), 0).unwrap();
    assert_eq!(rig.phone.store.wallet().unwrap().parts.directory.serial, 7);
}

#[test]
fn a_turn_is_stored_whole_or_not_at_all() {
    let mut rig = Rig::new();
    rig.fail_inserts("payments WHEN NEW.number = 2");
    let turn = Turn { account: Some(vec![0]), events: vec![Event::Opened], ..turn(1..4, &[]) };
    rig.phone.store.write(&turn, &Booked::default(), 0).unwrap_err();
    assert_eq!(rig.phone.store.payments(None, 9).unwrap(), []);
    assert_eq!(rig.phone.store.events(9).unwrap(), []);
    assert_eq!(rig.phone.store.wallet().unwrap().status(), Status::NoChannel);
}

#[tokio::test]
async fn after_a_failed_write_a_phone_says_nothing_even_if_the_disk_recovers() {
    let mut rig = Rig::new();
    rig.fail_inserts("parts");
    assert!(rig.phone.open_channel(opening()).unwrap_err().to_string().contains("full"));
    rig.sql("DROP TRIGGER full");
    let refused = rig.phone.sync(Duration::from_secs(1), |event| panic!("{event:?}")).await;
    assert!(matches!(refused, Err(Error::Store { problem: Problem::WriteFailedEarlier, .. })));
    assert!(rig.server.accept().is_err());

    drop(rig.phone);
    let mut phone = Phone::open(&rig.dir.path().join("w"), &KEY, keystore(rig.dir.path())).unwrap();
    phone.open_channel(opening()).unwrap();
    assert_eq!(phone.store().wallet().unwrap().status(), Status::Opening);
}

#[tokio::test]
async fn a_sync_with_a_silent_relay_ends_when_its_budget_does() {
    let mut rig = Rig::new();
    assert!(!rig.phone.sync(Duration::from_millis(200), drop).await.unwrap());
    assert!(rig.phone.radio.is_none());
}

#[tokio::test]
async fn what_was_heard_before_a_suspension_is_dropped_with_its_coverage() {
    let (mut rig, sleep) = (Rig::new(), Duration::from_secs(600));
    rig.phone.go_online().unwrap();
    rig.phone.wallet.parts.chain.on_followed(true, &[]);
    assert!(rig.phone.wallet.parts.chain.is_up_to_date());
    rig.phone.clock = Clock::behind_by(sleep);
    let asleep_ms = rig.phone.clock.unix_ms();
    rig.phone.finish_turn().unwrap();
    assert!(!rig.phone.wallet.parts.chain.is_up_to_date());
    assert!(
        rig.phone.wallet.parts.context.online_since_ms()
            >= asleep_ms + sleep.as_millis() as u64 / 2
    );
}

#[test]
fn only_a_blank_file_is_ever_replaced() {
    let rig = Rig::new();
    let path = |name| rig.dir.path().join(name);
    let create = |name| match Phone::create(
        &path(name),
        &KEY,
        keystore(rig.dir.path()),
        rig.phone.directory().clone(),
        RelayId(0),
    ) {
        Err(Error::Store { problem, .. }) => Some(problem),
        made => made.map(|_| None).unwrap(),
    };
    std::fs::write(path("blank"), "").unwrap();
    rusqlite::Connection::open(path("other")).unwrap().execute_batch("CREATE TABLE t (x)").unwrap();
    let problems = ["w", "other", "blank"].map(create);
    assert_eq!(problems, [Some(Problem::Exists), Some(Problem::NotAWallet), None]);
}

#[test]
fn once_an_heirs_code_is_shown_its_file_matches_no_other_device() {
    let (rig, other_device) = (Rig::new(), TempDir::new().unwrap());
    let (path, directory) = (rig.dir.path().join("heir"), rig.phone.directory().clone());
    let (here, words) = (keystore(rig.dir.path()), rig.phone.store().words());
    let code = Phone::await_handover(&path, &KEY, here.clone(), directory, words).unwrap().heir();
    let copy = Phone::open(&path, &KEY, keystore(other_device.path())).unwrap();
    assert_eq!(copy.heir().unwrap_err().read_only(), Some(crate::ReadOnly::Copy));
    drop(copy);
    assert_eq!(Phone::open(&path, &KEY, here).unwrap().heir().unwrap(), code.unwrap());
}

#[tokio::test]
async fn a_turn_whose_mark_is_not_stored_sends_nothing_and_is_finished_at_the_next_opening() {
    let mut rig = Rig::new();
    let files = std::fs::read_dir(rig.dir.path()).unwrap().map(|it| it.unwrap().path());
    let mark = files.filter(|it| it.extension().is_some_and(|it| it == "lock")).last().unwrap();
    let (mark, aside) = (mark.with_extension(""), rig.dir.path().join("aside"));
    std::fs::rename(&mark, &aside).and_then(|()| std::fs::create_dir(&mark)).unwrap();
    assert!(matches!(rig.phone.open_channel(opening()), Err(Error::Keystore(_))));
    std::fs::remove_dir(&mark).and_then(|()| std::fs::rename(&aside, &mark)).unwrap();
    rig.phone.sync(Duration::from_secs(1), |event| panic!("{event:?}")).await.unwrap_err();
    assert!(rig.server.accept().is_err());

    drop(rig.phone);
    let phone = Phone::open(&rig.dir.path().join("w"), &KEY, keystore(rig.dir.path())).unwrap();
    assert_eq!(phone.wallet().status(), Status::Opening);
}

/// It has no mark, and can save none.
struct FullKeystore(PathBuf);

impl Keystore for FullKeystore {
    fn read(&self, _: &str) -> std::io::Result<Option<crate::Mark>> {
        Ok(None)
    }

    fn write(&self, _: &str, _: crate::Mark) -> std::io::Result<()> {
        Err(std::io::ErrorKind::StorageFull.into())
    }

    fn lock_folder(&self) -> std::io::Result<PathBuf> {
        Ok(self.0.clone())
    }
}

#[test]
fn a_takeover_that_is_cut_short_revives_no_old_leave() {
    let Rig { mut phone, dir, .. } = Rig::new();
    phone.leave(phone.wallet().address()).unwrap();
    drop(phone);
    let (path, other_device) = (dir.path().join("w"), TempDir::new().unwrap());

    let full = Arc::new(FullKeystore(other_device.path().into()));
    let mut copy = Phone::open(&path, &KEY, full).unwrap();
    assert!(copy.wallet().read_only().is_some() && copy.exit.is_some());
    copy.take_over().unwrap_err();
    drop(copy);

    let again = Phone::open(&path, &KEY, keystore(other_device.path())).unwrap();
    assert_eq!(again.wallet().read_only(), None, "a repeat would take it over again");
    assert!(!again.is_leaving(), "the old leave stands");
}

#[test]
fn a_leave_that_is_refused_after_a_failed_write_is_not_stored() {
    let Rig { mut phone, dir, .. } = Rig::new();
    phone.halt();
    phone.leave(phone.wallet().address()).unwrap_err();
    drop(phone);
    assert!(!Phone::open(&dir.path().join("w"), &KEY, keystore(dir.path())).unwrap().is_leaving());
}

/// What a restored wallet finds of a payout at that channel's key, if its relay is silent or denies it.
async fn found_of_a_payout(channel: u32, is_denied: bool) -> Amount {
    let rig = Rig::new();
    let config = tallyfern_simchain::Config::new("127.0.0.1:0", rig.dir.path().join("chain"));
    let config = tallyfern_simchain::Config { block_ms: 50, ..config };
    let server = tallyfern_simchain::Server::start(config).await.unwrap();
    let chain = server.address().to_string();
    let directory = Directory { chain, ..rig.phone.wallet().directory().clone() };
    let words = "legal winner thank year wave sausage worth useful legal winner thank yellow";
    let (words, path) = (words.parse::<Words>().unwrap(), rig.dir.path().join("restored"));
    let mut phone =
        Phone::restore(&path, &KEY, keystore(rig.dir.path()), directory, &words).unwrap();
    let key = phone.wallet.payout_keys([channel].into_iter())[0];
    phone.chain.faucet(vec![(key, 50_000)]).await.unwrap();
    while phone.chain.coins(&key).await.unwrap().is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let has_begun = |it: &Phone| it.wallet.parts.recovery.generation > 0;
    assert!(phone.run_until(Duration::from_secs(60), drop, has_begun).await.unwrap());
    // As once another relay has answered, and it has outwaited this one.
    if is_denied {
        phone.wallet.parts.recovery.ask_nobody();
    }
    phone.wallet.parts.recovery.start_scan();
    phone.find_coins().await.unwrap();
    server.stop().await;
    phone.wallet.parts.funds.coins.iter().map(|it| it.coin.amount).sum()
}

#[tokio::test]
#[should_panic(expected = "the payout is missed")]
async fn a_wallet_with_no_diary_finds_a_payout_whose_index_its_relay_has_understated() {
    assert_eq!(found_of_a_payout(200, true).await, 50_000, "the payout is missed");
}

#[tokio::test]
async fn control_a_restore_finds_a_payout_that_is_1000_channels_away() {
    assert_eq!(found_of_a_payout(1000, false).await, 50_000);
}

#[tokio::test]
#[should_panic(expected = "the payout is missed")]
async fn a_restore_finds_a_payout_that_is_1200_channels_away() {
    assert_eq!(found_of_a_payout(1200, false).await, 50_000, "the payout is missed");
}

#[test]
fn what_is_stored_offline_after_a_suspension_has_the_present_time() {
    let (mut rig, before_ms) = (Rig::new(), Clock::now().unix_ms());
    rig.phone.clock = Clock::behind_by(Duration::from_secs(28_800));
    rig.phone.wallet.parts.effects.emit(Event::Opened);
    rig.phone.finish_turn().unwrap();
    assert!(rig.phone.store.events(1).unwrap()[0].created_ms >= before_ms);
}

#[test]
fn no_call_stores_a_turn_while_its_caller_has_records_to_store_first() {
    let mut rig = Rig::new();
    let stored = |phone: &Phone| phone.store.wallet().unwrap().profile().pays_anonymously;
    rig.phone.without_storing(|phone| {
        phone.set_profile(crate::Profile { pays_anonymously: true, ..Default::default() }).unwrap();
        phone.set_note_cap(5).unwrap();
        assert!(!stored(phone));
    });
    rig.phone.store_queued().unwrap();
    assert!(stored(&rig.phone));
}

#[test]
fn a_phone_that_has_halted_lets_the_wallet_be_opened_again_and_writes_no_more() {
    let mut rig = Rig::new();
    rig.phone.halt();
    rig.phone.unlock_if_halted();
    let dir = rig.dir.path();
    let mut again = Phone::open(&dir.join("w"), &KEY, keystore(dir)).unwrap();
    assert!(rig.phone.store.write(&turn(1..2, &[1]), &Booked::default(), 1).is_err());
    drop(rig.phone);
    again.open_channel(opening()).unwrap();
    assert_eq!(again.wallet().read_only(), None);
}

#[test]
fn an_estate_is_weighed_by_its_papers() {
    let mut rig = Rig::new();
    rig.phone.store.write(&turn(1..200, &[]), &Booked::default(), 1).unwrap();
    let bytes = rig.phone.store.papers().unwrap().encode().len() as u64;
    let fits = [bytes - 1, bytes].map(|it| rig.phone.store.check_fits_in_estate(it).is_ok());
    assert_eq!(fits, [false, true]);
}
