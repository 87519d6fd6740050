//! A wallet's file in each version, and the rows that are sealed in it.

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use rusqlite::Connection;
use tallyfern_net::names::Hosts;
use tallyfern_wallet::phone::{FolderKeystore, Intent, Key, Phone, Store};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::{Secret, sha256};
use tempfile::TempDir;

use super::spoiled;
use crate::dice::Dice;

const VERSION_1: &[u8] = include_bytes!("../../../../crates/wallet/fixtures/version-1.wallet");
const KEY: Key = Key::Raw(Secret([7; 32]));
const CHECKSUM_BYTES: usize = 8;
const PAGE_BYTES: usize = 4096;

struct Samples {
    /// Of versions 1 to 5.
    files: [Vec<u8>; 5],
    row_key: Secret,
}

static SAMPLES: LazyLock<Samples> = LazyLock::new(|| {
    let dir = TempDir::new().unwrap();
    let (path, older) = (dir.path().join("w"), dir.path().join("older"));
    fs::write(&path, VERSION_1).unwrap();
    let seed = Store::open(&path, &KEY).unwrap().words().seed();
    fs::copy(&path, &older).unwrap();
    let unbook = "DROP INDEX spare_payments; DROP TABLE transfers; DROP TABLE unreported; DROP TABLE received;
        DELETE FROM parts WHERE name IN ('books', 'tally'); PRAGMA user_version = 2";
    Connection::open(&older).unwrap().execute_batch(unbook).unwrap();
    let mut phone = open(&path).unwrap();
    phone.id_for(&Intent::faucet(5)).unwrap();
    phone.leave(phone.wallet().address()).unwrap();
    drop(phone);
    let row_key = seed.derive("wallet file", &[]);
    let event = codec::encode_versioned(1, &tallyfern_wallet::Event::Trouble("text".into()));
    let event = [&[0; 12], &row_key.seal([0; 12], &[2], event)[..]].concat();
    let keep = "INSERT INTO events (created_ms, body) VALUES (1, ?)";
    Connection::open(&path).unwrap().execute(keep, [event]).unwrap();
    let hosts = Hosts::from([("a.test".into(), vec![[127, 0, 0, 1].into()])]);
    let place = codec::encode(&(0u8, "hosts"));
    let hosts = row_key.seal([0; 12], &place, codec::encode_versioned(1, &hosts));
    let keep = "INSERT INTO parts VALUES ('hosts', ?)";
    Connection::open(&path).unwrap().execute(keep, [[&[0; 12], &hosts[..]].concat()]).unwrap();
    let (bookless, current) = (fs::read(older).unwrap(), fs::read(&path).unwrap());
    let go_back = |statements: &str| {
        Connection::open(&path).unwrap().execute_batch(statements).unwrap();
        fs::read(&path).unwrap()
    };
    let untallied = go_back(
        "DROP INDEX spare_payments; DROP INDEX spare_transfers;
        DELETE FROM parts WHERE name = 'tally'; PRAGMA user_version = 4",
    );
    let unindexed = go_back("DROP TABLE received; PRAGMA user_version = 3");
    let files = [VERSION_1.into(), bookless, unindexed, untallied, current];
    Samples { files, row_key }
});

fn open(path: &Path) -> Option<Phone> {
    Phone::open(path, &KEY, Arc::new(FolderKeystore::new(path.with_file_name("marks")))).ok()
}

/// Damaged in its pages, or in one row, outside its seal or checksum or inside.
pub fn file(dice: &mut Dice) -> Option<()> {
    let (dir, version) = (TempDir::new().unwrap(), 1 + dice.below(5));
    let (path, mut bytes) = (dir.path().join("w"), SAMPLES.files[version - 1].clone());
    let is_torn = dice.one_in(4);
    for _ in 0..if is_torn { 1 + dice.below(4) } else { 0 } {
        // SQLite fills a page from both ends.
        let (page, depth) = (dice.below(bytes.len() / PAGE_BYTES), dice.below(512));
        bytes[page * PAGE_BYTES + dice.of([depth % 128, PAGE_BYTES - 1 - depth])] = dice.byte();
    }
    fs::write(&path, bytes).unwrap();
    if !is_torn {
        spoil_row(&Connection::open(&path).unwrap(), version, dice)?;
    }
    let _ = Store::key_kind(&path);
    let phone = open(&path)?;
    let _ = (phone.wallet().holdings().total(), phone.wallet().status(), phone.store().events(99));
    phone.store().history(None, 99).ok()?.iter().for_each(|line| _ = line.change());
    Some(())
}

fn spoil_row(file: &Connection, version: usize, dice: &mut Dice) -> Option<()> {
    let table = dice.of(["parts", "parts", "parts", "payments", "transfers", "events"]);
    let name = if table == "parts" { "name" } else { "''" };
    let mut query = file.prepare(&format!("SELECT rowid, {name}, body FROM {table}")).ok()?;
    let rows = query.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap);
    let rows: Vec<(u64, String, Vec<u8>)> = rows.collect();
    let (number, name, stored) = rows.get(dice.below(rows.len()))?;
    let body = if dice.one_in(4) {
        spoiled(&stored[..], dice)
    } else if version == 1 || name == "words" {
        let body = spoiled(&stored[..stored.len() - CHECKSUM_BYTES], dice);
        [&body, &sha256(&body)[..CHECKSUM_BYTES]].concat()
    } else {
        let place = match table {
            "parts" => codec::encode(&(0u8, name)),
            "payments" => codec::encode(&(1u8, number)),
            "events" => vec![2],
            _ => codec::encode(&(4u8, number)),
        };
        let (key, (nonce, sealed)) = (SAMPLES.row_key, stored.split_first_chunk()?);
        let plain = key.open(*nonce, &place, sealed).expect("the harness knows a row's seal");
        [nonce, &key.seal(*nonce, &place, spoiled(plain, dice))[..]].concat()
    };
    let update = format!("UPDATE {table} SET body = ? WHERE rowid = ?");
    file.execute(&update, (body, number)).map(drop).ok()
}

/// The first release's account, in version 1 or 2, and one of its payments.
pub fn early_rows(dice: &mut Dice) -> (Vec<u8>, Vec<u8>) {
    static ROWS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("w"), VERSION_1).unwrap();
        let file = Connection::open(dir.path().join("w")).unwrap();
        let both =
            "SELECT body FROM parts WHERE name = 'account' UNION ALL SELECT body FROM payments";
        let mut query = file.prepare(both).unwrap();
        let rows = query.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap().map(Result::unwrap);
        rows.map(|row| row[..row.len() - CHECKSUM_BYTES].to_vec()).collect()
    });
    let (account, payments) = ROWS.split_first().unwrap();
    let accounts = [account.clone(), [&[2], &account[1..], &[0; 3]].concat()];
    (accounts[dice.below(2)].clone(), payments[dice.below(payments.len())].clone())
}
