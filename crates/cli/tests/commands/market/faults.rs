//! Machines with a bad disk, a wrong clock or few files.

use std::net::TcpStream;

use super::rig::Market;
use super::tickets::buy;
use crate::business::rig::{Daemon, token};
use crate::rig::{SMALL_CLUSTER, Shell};

pub const SHIFT_CLOCK: &str = include_str!("../../../../../tools/promises/shift_clock.c");

#[test]
fn a_backup_that_does_not_reach_the_disk_replaces_no_earlier_one() {
    let (market, line) = (Market::open(), "wallet backup -w bob bob.history");
    market.ok(line);
    let read = || std::fs::read(market.path("bob.history")).unwrap();
    let before = read();
    market.ok(&format!("wallet pay -w bob {} 5 --offline", market.invoice("alice")));
    let failing = "#include <errno.h>\nint fsync(int file) { errno = EIO; return -1; }";
    let said =
        String::from_utf8(market.preloading(failing, line).output().unwrap().stderr).unwrap();
    assert!(said.contains("bob.history") && said.contains("os error 5"), "{said}");
    assert!(read() == before, "the earlier backup is gone");
}

#[test]
fn a_trader_sells_on_whichever_way_his_clock_is_set() {
    let market = Market::open();
    let accept = |id, days: i32| -> serde_json::Value {
        let line =
            format!("wallet accept -w bob {} --json", buy(&market, id, "50 --collect-within 1d"));
        let mut accept = market.preloading(SHIFT_CLOCK, &line);
        let output = accept.env("SHIFT_CLOCK_S", (days * 86_400).to_string()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    };
    assert!(accept(1, -9000).get("clock_unchecked").is_none());
    let presumed = accept(2, 30)["clock_unchecked"].take();
    assert!(presumed.is_string(), "{presumed}");
    assert_eq!(market.ok("wallet accepted -w bob").matches("Check the time").count(), 1);

    let (secret, shell) = (token(&market, "bob", "a --may read"), market.end_coverage());
    let all = Daemon::start(&shell, "bob").client(&secret).list("/v1/accepted", "accepted");
    assert_eq!(all.iter().filter(|it| it["clock_unchecked"].is_string()).count(), 1, "{all:?}");
}

fn sell_with_a_clock_that_is_ahead(market: &Market, days: u32) {
    market.ok(&format!("wallet pay -w alice {} 600 --wait 90", market.invoice("bob")));
    let mut sync = market.preloading(SHIFT_CLOCK, "wallet sync -w bob --wait 90");
    sync.env("SHIFT_CLOCK_S", (days * 86_400).to_string());
    assert!(sync.output().unwrap().status.success());
    assert_eq!(market.statuses("bob"), ["received"]);
}

#[test]
fn a_sale_is_in_todays_statement_whatever_the_traders_clock_shows() {
    let market = Market::open();
    for (days, sales) in [(365, 1), (-7, 2), (-20_000, 3)] {
        market.ok(&format!(
            "wallet pay -w alice {} 600 --id {sales} --wait 90",
            market.invoice("bob")
        ));
        let run = |line| {
            let mut command =
                market.preloading(SHIFT_CLOCK, &format!("wallet {line} -w bob --json"));
            let output =
                command.env("SHIFT_CLOCK_S", (days * 86_400).to_string()).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            output.stdout
        };
        run("sync --wait 90");
        let today: serde_json::Value = serde_json::from_slice(&run("statement")).unwrap();
        assert_eq!(today["total"]["closing"], 1_000_000 + 600 * sales, "{days} days");
        let sale = market.json("wallet history -w bob").pop().unwrap();
        let dated = humantime::parse_rfc3339(sale["time"].as_str().unwrap()).unwrap();
        assert!(dated.elapsed().unwrap().as_secs() < 3600, "{days} days: {sale}");
    }
}

#[test]
fn a_statement_closes_at_the_balance_once_a_fast_clock_is_put_right() {
    let market = Market::open();
    sell_with_a_clock_that_is_ahead(&market, 365);
    market.ok(&format!("wallet pay -w alice {} 700 --wait 90", market.invoice("bob")));
    market.sync_until("bob", |it| it["spendable"] == 1_001_300);
    let (secret, daemon) = (token(&market, "bob", "a --may read"), Daemon::start(&market, "bob"));
    let today = daemon.client(&secret).get("/v1/statement?zone=UTC");
    let closing = today["total"]["closing"].as_str().unwrap();
    assert_eq!(closing, "1001300", "the statement lacks a sale");
}

#[test]
fn event_numbers_rise_on_a_new_machine_though_the_old_ones_clock_was_fast() {
    let market = Market::open();
    let number_of_sale = |wallet, amount: &str| {
        let secret = token(&market, wallet, "a --may read");
        let daemon = Daemon::start(&market, wallet);
        let find = |page: &serde_json::Value| {
            let mut events = page["events"].as_array()?.iter();
            events.find(|it| it["kind"] == "received" && it["amount"] == amount)?["number"].as_u64()
        };
        find(&daemon.client(&secret).get_until("/v1/events", |it| find(it).is_some())).unwrap()
    };
    sell_with_a_clock_that_is_ahead(&market, 1);
    let (first, bob) = (number_of_sale("bob", "600"), market.invoice("bob"));
    market.feed("wallet restore -w new --wait 90", &market.ok("wallet words -w bob")).unwrap();
    market.ok(&format!("wallet pay -w alice {bob} 700 --wait 90"));
    assert!(number_of_sale("new", "700") > first, "the numbers fall");
}

#[test]
fn idle_connections_leave_the_servers_their_own_files() {
    let shell = Shell::new();
    let mut limited = shell.command_of("prlimit");
    limited.args(["--nofile=200", env!("CARGO_BIN_EXE_tallyfern"), "up"]);
    let network = shell.up_with(limited.args(SMALL_CLUSTER.split(' ')));
    let (bob, directory, nodes) = (shell.alice_and_bob(), shell.directory(), network.children());
    for (sales, address) in (1..).zip([
        &directory.relays[1].addresses[0],
        &directory.towers[0].address,
        &directory.chain,
    ]) {
        let _idle = Vec::from_iter((0..250).map(|_| TcpStream::connect(address).unwrap()));
        shell.ok(&format!("wallet pay -w alice {bob} 700 --id {sales} --wait 90"));
        shell.sync_until("bob", |it| it["spendable"] == 1_000_000 + 700 * sales);
    }
    assert_eq!(network.children(), nodes);
}

#[test]
fn a_statement_refuses_a_mistyped_zone_in_the_environment() {
    let market = Market::open();
    let works_in = |zone| {
        market.command("wallet statement -w bob").env("TZ", zone).output().unwrap().status.success()
    };
    assert!(works_in("UTC"));
    assert!(!works_in("Africa/Nairoby"), "a mistyped zone is taken for UTC");
}

#[test]
fn a_sync_that_is_collecting_goes_on_though_its_calls_to_the_chain_fail() {
    /// Well past the time after which a sync would give the chain up.
    const SILENCE: std::time::Duration = std::time::Duration::from_secs(10);
    let (market, mut sync) = (Market::open(), None);
    market.ok(&format!("wallet pay -w alice {} 600 --wait 90", market.invoice("bob")));
    let port = market.directory().chain.rsplit(':').next().unwrap().to_owned();
    let no_chain = format!(
        "#include <errno.h>\n#include <sys/syscall.h>\nlong syscall(long, ...);
        int connect(int socket, unsigned char *to, unsigned size) {{
            if (to[2] * 256 + to[3] != {port}) return syscall(SYS_connect, socket, to, size);
            errno = ETIMEDOUT; return -1; }}"
    );
    market.with_silent_towers(|| {
        sync = market.preloading(&no_chain, "wallet sync -w bob --wait 90").spawn().ok();
        std::thread::sleep(SILENCE);
    });
    sync.unwrap().wait().unwrap();
    assert_eq!(market.statuses("bob"), ["received"]);
}

#[test]
fn events_keep_their_numbers_through_a_restore_in_place_and_a_handover_without_the_office() {
    let market = Market::open();
    let numbers = |wallet: &str, sales: usize| {
        for end in ["", "-wal", "-shm", "-stamp"] {
            let file = market.wallet_file(wallet).with_extension(format!("wallet-office{end}"));
            std::fs::remove_file(file).ok();
        }
        // An office that was still there would refuse the token's name.
        let secret = token(&market, wallet, "a --may read");
        let daemon = Daemon::start(&market, wallet);
        let find = |page: &serde_json::Value| {
            let all = page["events"].as_array().into_iter().flatten();
            Vec::from_iter(
                all.filter(|it| it["kind"] == "received").map(|it| it["number"].as_u64()),
            )
        };
        find(&daemon.client(&secret).get_until("/v1/events", |it| find(it).len() >= sales))
    };
    let bob = market.invoice("bob");
    market.ok(&format!("wallet pay -w alice {bob} 600 --wait 90"));
    let (first, words) = (numbers("bob", 1), market.ok("wallet words -w bob"));
    market.feed("wallet restore -w other --wait 90", &words).unwrap();
    market.command("wallet sync -w bob --wait 90").output().unwrap();
    market.feed("wallet restore -w bob --wait 90", &words).unwrap();
    market.ok(&format!("wallet pay -w alice {bob} 700 --wait 90"));
    let both = numbers("bob", 2);
    assert_eq!(both[..1], first, "an old event has a new number");
    assert!(both[1] > Some(1 << 52));

    let code = market.feed("wallet heir -w heir", &words).unwrap();
    market.ok(&format!("wallet hand-over -w bob {} my.estate --wait 90", code.trim()));
    market.ok("wallet inherit -w heir my.estate");
    assert_eq!(numbers("heir", 2), both);
}
