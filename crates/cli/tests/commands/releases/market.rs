//! Today's program on a release's deployment, left on a market day. `market.sh` tells its story.

use std::net::TcpListener;
use std::path::Path;

use serde_json::{Value, json};
use tallyfern_net::own_loopback;
use tallyfern_wire::channel::ChannelKind;

use super::{assert_wallets_show_the_same, extract, renew_marks};
use crate::business::rig::Daemon;
use crate::month::{assert_nothing_is_lost_or_won, total};
use crate::rig::{MARKS, Shell, eventually, new_id, take_turn};

/// Every file is as the release left it, addresses too. Its nodes are stopped when it is dropped.
struct Market {
    shell: Shell,
    /// Keeps another run of the tests off the same addresses.
    _turn: TcpListener,
}

impl Market {
    fn unpack(name: &str) -> Self {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/market");
        let shell = extract(&folder.join(format!("{name}.tar.xz")));
        renew_marks(&shell.path(MARKS));
        let hosts = shell.read("hosts.txt");
        let _turn = take_turn(hosts.split_whitespace().next().unwrap());
        Self { shell, _turn }
    }
}

impl Drop for Market {
    fn drop(&mut self) {
        self.shell.command("deploy stop --force").output().ok();
    }
}

fn code(shell: &Shell, name: &str) -> String {
    shell.read(&format!("codes/{name}")).trim().into()
}

fn the_trader_collects_all_that_she_accepted(shell: &Shell) {
    for used in ["open-notes", "bound-notes", "accepted-ticket"] {
        let again = shell.feed(&format!("wallet accept -w trader {}", code(shell, used)), "");
        assert!(again.is_err(), "{used} counts twice");
    }
    let (before, wage) = (1_001_999, 8000);
    let has = |sum: u64| shell.sync_until("trader", |it| it["spendable"] == sum);
    let balance = has(before + wage + 325 + 3100 + 140);
    assert!(balance["accepted"] == 0 && balance["unconfirmed"] == 0, "{balance}");

    shell.ok(&format!("wallet pay -w buyer '{}' --id 5 --wait 90", code(shell, "unpaid")));
    has(before + wage + 325 + 3100 + 140 + 700);
    for order in ["paid", "ticket", "unpaid"] {
        assert_eq!(shell.json(&format!("wallet order -w trader {order}"))[0]["state"], "paid");
    }
    shell.sync_until("buyer", |it| it["sending"] == 0);
    let statuses = shell.statuses("buyer");
    assert!(statuses.iter().all(|it| it == "delivered" || it == "received"), "{statuses:?}");
}

fn the_office_knows_its_token_key_batch_and_cursor(shell: &Shell) {
    let daemon = Daemon::start(shell, "firm");
    let client = daemon.client(shell.read("token").trim());
    let bill = |amount| json!({ "to": code(shell, "worker"), "amount": amount });
    client.expect(200, "PUT /v1/payments/bill-7", &bill("900"));
    client.expect(409, "PUT /v1/payments/bill-7", &bill("901"));
    let said = shell.ok("wallet pay-batch -w firm wages.csv --batch week-1");
    assert!(said.contains("ordered 0 rows"), "{said}");
    let cursor: Value = shell.read_json("cursor");
    assert_eq!(client.get("/v1/consumers")["consumers"]["till"]["after"], cursor);
    assert_eq!(client.get("/v1/balance")["spendable"], "978527");
}

fn the_lost_phones_ids_come_back_from_its_diary(shell: &Shell) {
    shell.feed("wallet restore -w found --wait 90", &shell.read("lost.words")).unwrap();
    for (id, amount) in [(1, 4000), (2, 600)] {
        let pay = format!("wallet pay -w found {} {amount} --id {id}", code(shell, "worker"));
        assert!(shell.ok(&pay).contains("is not paid twice"), "{id} is paid again");
    }
}

fn the_market_goes_on(name: &str) {
    its_day_ends(&Market::unpack(name).shell);
}

fn its_day_ends(shell: &Shell) {
    assert_wallets_show_the_same(shell, false);
    shell.ok("deploy apply");
    let books = shell.read("books");
    let books = books.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let earned: i64 = books.map(|it| it["period"]["payment_fees"].as_i64().unwrap()).sum();
    assert_eq!(total(shell, "payment_fees"), earned);

    the_trader_collects_all_that_she_accepted(shell);
    the_office_knows_its_token_key_batch_and_cursor(shell);
    the_lost_phones_ids_come_back_from_its_diary(shell);
    shell.sync_until("worker", |it| it["spendable"] == 1_004_000 + 600 + 900 + 12_550);
    assert_eq!(shell.statuses("worker"), ["received"; 4]);
    assert_nothing_is_lost_or_won(shell);
    for name in ["buyer", "trader", "firm", "worker"] {
        assert_eq!(shell.transfers(name), [("deposited".into(), 1_000_000)], "{name}");
    }
}

fn numbers_contacts_and_passes_hold(shell: &Shell) {
    // The registrar is still down, so these are what the phones and the relays have kept.
    shell.ok("wallet pay -w buyer 523456 11 --offline");
    let contacts = shell.json("wallet contact list -w found");
    assert!(matches!(&contacts[..], [it] if it["name"] == "Amina Otieno"), "{contacts:?}");
    let pay =
        |name, amount| format!("wallet pay -w {name} {} {amount} --wait 90", code(shell, "worker"));
    shell.fails(&pay("barred", 5), 1, "has suspended this wallet");
    shell.fails(&pay("found", 401), 1, "limit for a day");

    shell.ok("registrar recover --complete");
    let mut registrar = shell.start(&format!("registrar serve --http {}:0", own_loopback()));
    registrar.read_until("Serving on ");
    shell.ok("wallet pay -w found 0712345678 400 --name 'Amina Otieno' --wait 90");
    let barred = code(shell, "barred");
    assert!(shell.ok(&format!("registrar pass {barred}")).contains(r#""is_suspended":true"#));
    shell.ok(&format!("registrar reinstate {barred}"));
    eventually(|| shell.feed(&format!("{} {}", pay("barred", 6), new_id()), ""));
}

fn the_hoarder_gives_its_notes_back_and_pays(shell: &Shell) {
    shell.ok("wallet purse -w hoarder --keep 0 --wait 90");
    shell.ok(&format!("wallet pay -w hoarder {} 777 --wait 90", code(shell, "buyer")));
    shell.sync_until("buyer", |_| shell.payments("buyer").iter().any(|it| it["amount"] == 777));
    shell.sync_until("hoarder", |_| shell.statuses("hoarder").iter().any(|it| it == "delivered"));
}

fn a_market_with_passes_goes_on(name: &str, replicas: usize) {
    let shell = &Market::unpack(name).shell;
    assert!(shell.directory().relays.iter().all(|it| it.addresses.len() == replicas));
    assert!(shell.channel("sleeper").live_states().any(|it| it.is_blank));
    let pieces = "SELECT count(*) FROM parts WHERE name LIKE 'account %'";
    let hoarder = rusqlite::Connection::open(shell.wallet_file("hoarder")).unwrap();
    assert!(hoarder.query_row(pieces, [], |row| row.get::<_, u32>(0)).unwrap() > 1);
    drop(hoarder);

    its_day_ends(shell);
    shell.sync_until("sleeper", |it| it["spendable"] == 1_000_450);
    assert_eq!(shell.transfers("sleeper"), [("deposited".into(), 1_000_000)]);
    numbers_contacts_and_passes_hold(shell);
    the_hoarder_gives_its_notes_back_and_pays(shell);
}

#[test]
fn a_market_that_0_7_0_stopped_goes_on() {
    the_market_goes_on("0.7.0-stopped");
}

#[test]
fn a_market_that_lost_power_under_0_7_0_goes_on() {
    the_market_goes_on("0.7.0-power-cut");
}

#[test]
fn a_market_that_0_8_0_stopped_goes_on() {
    the_market_goes_on("0.8.0-stopped");
}

/// It has a group of four, with witnesses.
#[test]
fn a_market_that_lost_power_under_0_8_0_goes_on() {
    the_market_goes_on("0.8.0-power-cut");
}

#[test]
fn a_market_that_0_9_0_stopped_goes_on() {
    a_market_with_passes_goes_on("0.9.0-stopped", 3);
}

#[test]
fn a_market_that_lost_power_under_0_9_0_goes_on() {
    a_market_with_passes_goes_on("0.9.0-power-cut", 4);
}

#[test]
fn a_prepaid_channel_of_0_8_0_gives_its_notes_back_and_pays() {
    let shell = &Market::unpack("0.8.0-power-cut").shell;
    assert_eq!(shell.channel("hoarder").terms().kind, ChannelKind::PrepaidPhone);
    shell.ok("deploy apply");
    the_hoarder_gives_its_notes_back_and_pays(shell);
}

#[test]
fn status_fails_until_a_group_of_three_has_grown_and_then_no_site_is_needed() {
    let shell = &Market::unpack("0.8.0-stopped").shell;
    shell.ok("deploy apply");
    let said = shell.feed("status", "").unwrap_err();
    assert!(said.contains("group-0 has fewer than four towers"), "{said}");
    let said = shell.ok("deploy add-tower group-0 --key signing.key");
    assert!(said.contains("tower-3") && said.contains("tower-4"), "{said}");
    shell.ok("deploy apply");
    eventually(|| shell.feed("status", ""));
    let hosts = shell.read("hosts.txt");
    eventually(|| shell.feed(&format!("deploy stop {}", hosts.lines().next().unwrap()), ""));
    the_trader_collects_all_that_she_accepted(shell);
    the_lost_phones_ids_come_back_from_its_diary(shell);
}
