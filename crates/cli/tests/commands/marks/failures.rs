//! A keystore or a disk that fails in mid-order: no call refuses what it has stored.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tallyfern_wallet::phone::{Error, FolderKeystore, Key, Keystore, Phone};
use tallyfern_wallet::{Expiry, Mark, Order, OutgoingStage};

use crate::rig::{KEY, MARKS, SMALL_CLUSTER, Shell};

struct Filling(FolderKeystore, AtomicBool);

impl Keystore for Filling {
    fn read(&self, name: &str) -> io::Result<Option<Mark>> {
        self.0.read(name)
    }

    fn write(&self, name: &str, mark: Mark) -> io::Result<()> {
        match self.1.load(Ordering::Relaxed) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => self.0.write(name, mark),
        }
    }

    fn lock_folder(&self) -> io::Result<PathBuf> {
        self.0.lock_folder()
    }
}

fn alice_with_a_full_keystore(shell: &Shell) -> Phone {
    let key = Key::Raw(serde_json::from_value(shell.read(KEY).trim().into()).unwrap());
    let marks = Arc::new(Filling(FolderKeystore::new(shell.path(MARKS)), false.into()));
    let phone = Phone::open(&shell.wallet_file("alice"), &key, marks.clone()).unwrap();
    marks.1.store(true, Ordering::Relaxed);
    phone
}

#[tokio::test]
async fn just_the_orders_that_succeed_are_paid_when_the_keystore_fails() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let order = |id, amount| {
        let (invoice, expiry) = (bob.parse().unwrap(), Expiry::After(44_400));
        Order { id, invoice, amount, memo: String::new(), expiry }
    };
    let mut phone = alice_with_a_full_keystore(&shell);
    assert_eq!(phone.pay(order(1, 700)).expect("it is stored").stage, OutgoingStage::Queued);
    assert!(matches!(phone.pay(order(2, 50)), Err(Error::Keystore(_))));
    assert!(matches!(phone.sync(Duration::from_secs(9), drop).await, Err(Error::Keystore(_))));
    drop(phone);
    shell.ok("wallet sync -w alice --wait 90");
    assert_eq!(shell.payments("alice").len(), 1);
    shell.sync_until("bob", |it| it["spendable"] == 1_000_700);

    shell.ok(&format!("wallet pay -w bob {} 9 --id 1 --wait 90", shell.invoice("alice")));
    let ticket = shell.json("wallet ticket -w bob 1").pop().unwrap();
    let code = ticket["ticket"].as_str().or(ticket["code"].as_str()).unwrap();
    alice_with_a_full_keystore(&shell).accept(code, None).expect("it is stored");

    let to = shell.ok("wallet deposit -w bob --offline").parse().unwrap();
    alice_with_a_full_keystore(&shell).withdraw_as(1, 5000, to).expect("it is stored");
}

#[test]
fn a_command_whose_disk_fails_after_its_order_says_that_the_order_stands() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let sql = |statement: &str| {
        let connection = rusqlite::Connection::open(shell.wallet_file("alice")).unwrap();
        connection.execute_batch(statement).unwrap();
    };
    let fail_after_order = |table: &str| {
        sql(&format!(
            "CREATE TRIGGER full BEFORE INSERT ON parts
            WHEN NEW.name = 'account' AND EXISTS (SELECT * FROM {table} WHERE order_id = 7)
            BEGIN SELECT RAISE(FAIL, 'no room'); END"
        ))
    };
    fail_after_order("payments");
    let said = shell.ok(&format!("wallet pay -w alice {bob} 700 --id 7"));
    assert!(said.contains("goes out with the next sync") && said.contains("no room"), "{said}");
    sql("DROP TRIGGER full");
    shell.ok("wallet sync -w alice --wait 90");
    shell.sync_until("bob", |it| it["spendable"] == 1_000_700);

    fail_after_order("transfers");
    let to = shell.ok("wallet deposit -w bob --offline");
    shell.fails(&format!("wallet withdraw -w alice 5000 {to} --id 7"), 1, "the order is stored");
}

#[test]
fn a_leave_that_is_stored_is_not_refused_by_a_failing_keystore_or_disk() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let connection = rusqlite::Connection::open(shell.wallet_file("bob")).unwrap();
    let fail_after_order = "CREATE TRIGGER full BEFORE INSERT ON parts
        WHEN NEW.name = 'account' AND EXISTS (SELECT * FROM parts WHERE name = 'exit')
        BEGIN SELECT RAISE(FAIL, 'no room'); END";
    connection.execute_batch(fail_after_order).unwrap();
    let said = shell.feed("wallet leave -w bob --wait 90", "").unwrap_err();
    assert!(said.contains("the order is stored") && said.contains("no room"), "{said}");
    connection.execute_batch("DROP TRIGGER full").unwrap();
    shell.sync_until("bob", |it| it["spendable"] == 0);

    let to = shell.ok("wallet deposit -w alice --offline").parse().unwrap();
    alice_with_a_full_keystore(&shell).leave(to).expect("it is stored");
    shell.sync_until("alice", |it| it["spendable"] == 0);
}
