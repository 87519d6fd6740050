use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::phone::Rejection;
use tempfile::TempDir;

use super::*;
use crate::parts::book::Book;
use crate::phone::Phone;
use crate::phone::store::tests::{cut_index_short, problem, saved};
use crate::phone::store::{Booked, Key};
use crate::phone::tests::{KEY, Rig, keystore, turn};
use crate::{Direction, Outgoing, OutgoingStage, ReadOnly, Turn};

/// A wallet that is opened afresh for each step.
struct Closed(TempDir);

impl Closed {
    fn new() -> Self {
        Self(Rig::new().dir)
    }

    fn path(&self, suffix: &str) -> PathBuf {
        self.0.path().join(format!("w{suffix}"))
    }

    fn open(&self) -> Phone {
        Phone::open(&self.path(""), &KEY, keystore(self.0.path())).unwrap()
    }

    /// Stores `turn` along with the account, as every turn is.
    fn store(&self, turn: Turn) -> Phone {
        let mut phone = self.open();
        phone.store.write(&turn, &Booked::default(), 0).unwrap();
        phone.wallet.parts.ownership.own();
        phone.finish_turn().unwrap();
        phone
    }

    /// Leaves the files as a kill would, and then puts `backup` in the place of the main one.
    fn kill(&self, phone: Phone, backup: Option<&[u8]>) {
        let [file, log] = ["", "-wal"].map(|it| fs::read(self.path(it)).unwrap());
        drop(phone);
        fs::write(self.path(""), backup.unwrap_or(&file)).unwrap();
        fs::write(self.path("-wal"), log).unwrap();
    }

    fn is_copy(&self) -> bool {
        let store = Store::open(&self.path(""), &KEY).unwrap();
        store.wallet_on(&*keystore(self.0.path())).unwrap().read_only() == Some(ReadOnly::Copy)
    }

    /// With a backup from before `lost`, and the log of `last`.
    fn pieced_together(generation: u64, kept: Turn, lost: Turn, last: Turn) -> Self {
        let wallet = Self::new();
        wallet.store(kept);
        let backup = fs::read(wallet.path("")).unwrap();
        wallet.store(lost);
        let mut phone = wallet.store(last);
        phone.wallet.parts.recovery.set_generation(generation);
        phone.finish_turn().unwrap();
        wallet.kill(phone, Some(&backup));
        wallet
    }
}

/// Finished payments, whose ids are scattered over the index.
fn rejected(numbers: std::ops::Range<u64>) -> Turn {
    let (mut book, mut turn) = (Book::default(), Turn::default());
    let Direction::Outgoing(model) = saved(0, 0, 1).payments.remove(0).direction else { panic!() };
    for number in numbers {
        let (id, hash) = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15), Secret::random().0);
        let stage = OutgoingStage::Rejected(Rejection::Lapsed);
        book.add(PaymentHash(hash), number, Outgoing { id, stage, ..*model.clone() });
        book.finish(&PaymentHash(hash));
    }
    book.take_writes(|sent| Direction::Outgoing(Box::new(sent)), &mut turn.payments);
    turn
}

#[test]
fn a_file_beside_its_own_log_is_whole() {
    let wallet = Closed::new();
    wallet.store(turn(1..9, &[2]));
    wallet.store(saved(20, 7, 1));
    wallet.store(saved(21, 7, 1));
    wallet.kill(wallet.store(turn(5..12, &[6, 10])), None);
    assert!(!wallet.is_copy());
    assert!(!wallet.path("-wal").exists(), "a reader that has checked the log takes it in");
}

#[test]
fn an_old_file_under_a_later_log_is_a_copy_whatever_it_lacks() {
    let none = Turn::default;
    for generation in [0, 1] {
        for (kept, lost, last) in [
            (none(), turn(1..2, &[1]), none()),
            (turn(1..2, &[]), turn(1..2, &[1]), none()),
            (turn(1..200, &[]), turn(1..2, &[1]), turn(200..201, &[])),
            (rejected(0..2000), rejected(2000..2001), rejected(2001..2002)),
        ] {
            assert!(Closed::pieced_together(generation, kept, lost, last).is_copy());
        }
    }
}

#[test]
fn nothing_but_a_takeover_makes_such_a_file_writable() {
    let wallet = Closed::pieced_together(0, Turn::default(), turn(1..2, &[1]), Turn::default());
    let path = &wallet.path("");
    Store::key_kind(path).unwrap();
    assert!(Store::open(path, &Key::Raw(Secret([8; 32]))).is_err());
    let words = Store::open(path, &KEY).unwrap().words().clone();
    assert!(wallet.is_copy());
    Store::change_key(path, &words, &KEY).unwrap();
    assert!(wallet.is_copy() && !wallet.path("-wal").exists());

    let mut phone = wallet.open();
    assert_eq!(phone.wallet().read_only(), Some(ReadOnly::Copy));
    phone.take_over().unwrap();
    wallet.kill(phone, None);
    assert!(!wallet.is_copy());
}

#[tokio::test]
async fn a_phone_whose_file_another_has_written_stores_and_sends_nothing() {
    for is_idle in [false, true] {
        let Rig { mut phone, dir, .. } = Rig::new();
        // As a forked process, it needs no lock of its own.
        let mut sibling = Store::open(&dir.path().join("w"), &KEY).unwrap();
        sibling.start_writing().unwrap();
        sibling.write(&turn(1..2, &[]), &Booked::default(), 0).unwrap();
        let refused = match is_idle {
            true => phone.sync(Duration::from_secs(1), drop).await.map(drop),
            false => phone.open_with_coins(),
        };
        assert_eq!(problem(refused), Problem::Overtaken);
        sibling.check_turn().unwrap();
    }
}

#[test]
fn a_damaged_index_does_not_hide_an_open_payment() {
    let wallet = Closed::new();
    wallet.store(turn(1..4, &[]));
    cut_index_short(&wallet.path(""), "open_payments");
    assert_eq!(wallet.open().wallet().balance().pending, 1 + 2 + 3);
}

#[test]
#[cfg(target_os = "linux")]
fn opening_a_wallet_and_looking_up_a_new_id_reads_little_of_a_long_history() {
    let bytes_read = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let wallet = Closed::new();
    let cost = || {
        let (before, mut phone) = (bytes_read(), wallet.open());
        assert!(phone.sent(7).unwrap().is_none() && phone.store.withdrawal(7).unwrap().is_none());
        // As a transfer that has come to nothing does, after a handover.
        phone.wallet.parts.numbers.take();
        phone.finish_turn().unwrap();
        drop(phone);
        assert!(!wallet.is_copy());
        bytes_read() - before
    };
    let short = cost();
    wallet.store(rejected(0..20_000));
    let long = cost();
    assert!(long < 2 * short, "{long} bytes, against {short} with no history");
}
