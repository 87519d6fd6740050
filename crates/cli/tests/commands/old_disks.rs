//! An operator puts all three disks of a relay back from a backup.

use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use tallyfern_admin::Access;
use tallyfern_chain::ChainControl;
use tallyfern_deploy::Node;
use tallyfern_wire::config::read_toml;

use crate::month;
use crate::rig::{Rehearsal, Shell, eventually};

const BALANCE: u64 = 1_000_000;
/// More than a close's sweeps and a deposit cost.
const CHAIN_FEES: u64 = 3000;

pub fn on_some_host(shell: &Shell, relative: &str) -> PathBuf {
    let hosts = std::fs::read_dir(shell.path("tallyfern-data/hosts")).unwrap();
    hosts.map(|host| host.unwrap().path().join(relative)).find(|path| path.exists()).unwrap()
}

fn disks(shell: &Shell) -> [PathBuf; 3] {
    [0, 1, 2].map(|replica| on_some_host(shell, &format!("data/relay-0.{replica}")))
}

/// A deployment's chain takes no orders, and the test cannot wait for expiries.
pub fn control_chain(shell: &Rehearsal) -> ChainControl {
    let open = |(replica, node): (u8, Node)| {
        let config = on_some_host(shell, &format!("config/{node}.toml"));
        let (address, rest) = (
            format!("{}:6999", shell.host(2 + replica)),
            std::fs::read_to_string(&config).unwrap(),
        );
        std::fs::write(config, format!("control = {address:?}\n{rest}")).unwrap();
        address
    };
    let nodes = Node::of_chain(shell.directory().chain_addresses().count() as u8);
    let address = Vec::from_iter((0..).zip(nodes).map(open)).join(",");
    shell.ok("deploy restart chain");
    ChainControl::new(address)
}

fn copy(from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Stops relay 0, keeps its disks under one name, puts back those under another, and starts it.
fn swap_disks(shell: &Shell, keep_as: &str, put_back: &str) -> Result<String, String> {
    shell.ok("deploy stop relay-0 --force");
    for (place, disk) in disks(shell).iter().enumerate() {
        copy(disk, &shell.path(&format!("{keep_as}-{place}")));
        copy(&shell.path(&format!("{put_back}-{place}")), disk);
    }
    shell.feed("deploy start relay-0", "")
}

/// What each replica of relay 0 that is up serves at `path`.
pub fn pages(shell: &Shell, path: &str) -> String {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let client: ureq::Agent = config.build().into();
    let page = |disk: &PathBuf| {
        let Access { address, token } = read_toml(&disk.join(Access::FILE)).ok()?;
        let request = client.get(format!("http://{address}{path}"));
        let request = request.header("Authorization", format!("Bearer {}", hex::encode(token.0)));
        request.call().ok()?.body_mut().read_to_string().ok()
    };
    disks(shell).iter().filter_map(page).collect()
}

#[tokio::test]
async fn a_relay_with_three_old_disks_halts_and_is_abandoned_at_no_users_cost() {
    let shell = Rehearsal::start("--block-ms 100 --penalty-window 30");
    let control = control_chain(&shell);
    let bob = shell.alice_and_bob();
    shell.ok("wallet new -w carol --relay 1 --wait 90");
    let (alice, carol) = (shell.invoice("alice"), shell.invoice("carol"));
    shell.fails(
        "deploy abandon relay-0 --key signing.key",
        1,
        "does not say that its disks are old",
    );
    shell.ok(&format!("wallet pay -w alice {bob} 10000 --expiry 2000"));
    swap_disks(&shell, "backup", "backup").unwrap();
    shell.sync_until("bob", |it| it["spendable"] == BALANCE + 10_000);

    // With its latest disks back, it goes on as if nothing had happened.
    assert!(swap_disks(&shell, "latest", "backup").unwrap_err().contains("relay-0 has old disks"));
    swap_disks(&shell, "halted", "latest").unwrap();
    shell.ok(&format!("wallet pay -w alice {carol} 20000 --expiry 2000 --wait 90"));
    shell.ok(&format!("wallet pay -w bob {alice} 40000 --expiry 30000"));
    eventually(|| shell.feed("status", ""));

    swap_disks(&shell, "latest", "backup").unwrap_err();
    assert!(shell.feed("status", "").unwrap_err().contains("relay-0 has old disks"));
    assert!(pages(&shell, "/health").contains("has old disks"));
    assert!(pages(&shell, "/metrics").contains("tallyfern_old_disks 1"));
    let said = shell.feed("wallet sync -w alice --wait 2", "").unwrap_err();
    assert!(said.contains("relay-0 has lost its latest records"), "{said}");
    assert_eq!(shell.force_closes().await, 0);

    shell.ok("deploy abandon relay-0 --key signing.key");
    shell.ok("deploy apply");
    shell.fails("deploy remove relay-0", 1, "must run until nothing is left");
    shell.ok(&format!("deploy withdraw relay-0 9000 {} --id a --key signing.key", month::bank()));
    assert_eq!(month::at_bank(&shell).await, [9000]);
    let has_all = |it: serde_json::Value| {
        it["status"] == "open" && it["spendable"].as_u64() > Some(BALANCE + 30_000 - CHAIN_FEES)
    };
    let sync = || drop(shell.feed("wallet sync -w alice --wait 3", ""));
    eventually(|| {
        sync();
        let statuses = shell.statuses("alice");
        statuses.contains(&"received".into()).then_some(()).ok_or(format!("{statuses:?}"))
    });
    for round in 0.. {
        sync();
        let has_only_coins =
            || shell.feed("deploy remove relay-0", "").unwrap_err().contains("to withdraw");
        if has_all(shell.balance("alice")) && has_only_coins() {
            break;
        }
        assert!(round < 60, "{}\n{:?}", shell.balance("alice"), shell.feed("status", ""));
        control.mine(100).await.unwrap();
    }
    shell.ok(&format!("deploy withdraw relay-0 all {} --id b --key signing.key", month::bank()));
    shell.ok("deploy remove relay-0");
    let statuses = shell.statuses("alice");
    let count = |status| statuses.iter().filter(|it| *it == status).count();
    assert_eq!(["delivered", "refunded", "received"].map(count), [1, 1, 1], "{statuses:?}");
    shell.sync_until("carol", |it| it["spendable"] == BALANCE);
    shell.ok("deploy apply");
    eventually(|| shell.feed("status", ""));
}

#[test]
fn a_relay_with_two_empty_disks_is_abandoned_and_a_lost_phone_finds_its_channel() {
    let shell = Rehearsal::start("--block-ms 100 --penalty-window 30");
    shell.alice_and_bob();
    shell.ok("deploy stop --force relay-0 group-0");
    let towers = (0..shell.directory().towers.len()).map(|it| format!("data/tower-{it}"));
    let towers = towers.map(|it| on_some_host(&shell, &it));
    towers.chain(disks(&shell).into_iter().skip(1)).for_each(|disk| {
        std::fs::remove_dir_all(disk).unwrap();
    });
    shell.feed("deploy --wait 1 start", "").unwrap_err();
    eventually(|| {
        let health = pages(&shell, "/health");
        (health.matches("is recovering").count() == 2).then_some(()).ok_or(health)
    });

    shell.ok("deploy abandon relay-0 --force --key signing.key");
    shell.ok("deploy apply");
    shell.feed("wallet restore -w new --wait 5", &shell.ok("wallet words -w alice")).ok();
    eventually(|| {
        shell.feed("wallet sync -w new --wait 3", "").ok();
        let balance = shell.balance("new");
        balance["exit_height"].is_u64().then_some(()).ok_or(balance.to_string())
    });
}

#[tokio::test]
async fn a_relay_with_old_disks_is_abandoned_under_up_and_its_phones_move() {
    let shell = Shell::new();
    let up = shell.up("--block-ms 100 --penalty-window 30");
    let bob = shell.alice_and_bob();
    shell.ok("wallet new -w gone --relay 0 --wait 90");
    let to = shell.ok("wallet deposit -w gone --offline");
    shell.ok(&format!("wallet leave -w gone {to} --wait 90"));
    shell.fails("relays abandon 0", 1, "does not say that its disks are old");
    let copy_disks = |from: &str, to: &str| {
        let disk = |folder, replica| shell.path(&format!("{folder}relay-0.{replica}"));
        (0..3).for_each(|replica| copy(&disk(from, replica), &disk(to, replica)));
    };
    assert!(up.stop(Signal::TERM).success());
    copy_disks("tallyfern-data/data/", "backup-");
    let up = shell.up("");
    shell.ok(&format!("wallet pay -w alice {bob} 10000 --expiry 2000 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == BALANCE + 10_000);
    shell.sync_until("alice", |it| it["sending"] == 0);
    assert!(up.stop(Signal::TERM).success());
    copy_disks("backup-", "tallyfern-data/data/");

    let _up = shell.up("");
    eventually(|| {
        let said = shell.feed("status", "").unwrap_or_else(|said| said);
        said.contains("relay-0 has old disks").then_some(()).ok_or(said)
    });
    assert!(shell.ok("relays abandon 0 --wait 90").contains("Every node has the change"));
    shell.fails("relays stop 0", 1, "must run until nothing is left");
    eventually(|| shell.feed("wallet sync -w gone --wait 90", ""));
    for round in 0.. {
        shell.feed("wallet sync -w alice --wait 3", "").ok();
        let balance = shell.balance("alice");
        let has_all = balance["spendable"].as_u64() > Some(BALANCE - 10_000 - CHAIN_FEES);
        if has_all && balance["status"] == "open" && shell.feed("relays stop 0", "").is_ok() {
            break;
        }
        assert!(round < 60, "{balance}\n{}", shell.ok("relays list"));
        shell.control().mine(100).await.unwrap();
    }
    shell.ok(&format!("wallet pay -w alice {bob} 5 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == BALANCE + 10_005);
    eventually(|| shell.feed("status", ""));
}

#[tokio::test]
async fn a_relay_that_has_lost_its_disks_passes_for_neither_well_nor_empty_nor_down() {
    let shell = Rehearsal::start("--block-ms 300");
    shell.ok("wallet new -w alice --relay 0 --wait 90");
    shell.ok("deploy stop relay-0 --force");
    disks(&shell).iter().for_each(|disk| std::fs::remove_dir_all(disk).unwrap());
    shell.ok("deploy drain relay-0 --key signing.key");
    shell.fails("deploy apply", 1, "relay-0 has old disks");
    shell.fails("deploy retire relay-0 --key signing.key", 1, "relay-0 has old disks");
    shell.fails("deploy apply", 1, "relay-0 has old disks");
    assert!(!shell.feed("status", "").unwrap_err().contains("nothing left"));

    shell.ok("deploy abandon relay-0 --key signing.key");
    shell.ok("deploy apply");
    shell.fails("deploy remove relay-0", 1, "must run until nothing is left");
    let said = shell.feed("payment 0000-0000-0000-0001", "").unwrap_err();
    assert!(said.contains("relay-0 has halted") && !said.contains("is down"), "{said}");
}

#[tokio::test]
async fn an_abandoned_relay_is_kept_until_its_payers_can_hear_their_refunds() {
    let shell = Shell::new();
    let up = shell.up("--block-ms 100 --penalty-window 30");
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 10000 --expiry 30000 --wait 90"));
    let reference = shell.payments("alice").pop().unwrap()["reference"].clone();
    eventually(|| {
        let said = shell.feed(&format!("payment {}", reference.as_str().unwrap()), "")?;
        said.contains("waits for the payee").then_some(()).ok_or(said)
    });
    assert!(up.stop(Signal::TERM).success());
    for replica in 0..3 {
        let disk = shell.path(&format!("tallyfern-data/data/relay-0.{replica}"));
        std::fs::remove_dir_all(disk).unwrap();
    }
    let _up = shell.up("");
    eventually(|| shell.feed("relays abandon 0 --wait 90", ""));
    let is_stopped = eventually(|| {
        shell.feed("wallet sync -w alice --wait 3", "").ok();
        match shell.feed("relays stop 0", "") {
            Ok(_) => Ok(true),
            Err(said) if said.contains("1 held payment") => Ok(false),
            Err(said) => Err(said),
        }
    });
    assert!(!is_stopped, "it is stopped before its payer can hear of the refund");
}

#[test]
fn a_relay_whose_witnesses_have_all_lost_their_disks_waits_for_its_operators_word() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1 --replicas 1");
    for name in ["alice", "bob"] {
        shell.ok(&format!("wallet new -w {name} --wait 90"));
    }
    shell.ok(&format!("wallet pay -w alice {} 2500 --wait 90", shell.invoice("bob")));
    shell.ok("deploy stop relay-0 group-0 --force");
    for tower in 0..4 {
        std::fs::remove_dir_all(on_some_host(&shell, &format!("data/tower-{tower}"))).unwrap();
    }
    // One that comes back with an old disk does not count.
    let word = on_some_host(&shell, "data/relay-0.0").join("disks-are-latest");
    std::fs::write(&word, "").unwrap();
    shell.ok("deploy start group-0");
    shell.fails("deploy start --wait 6", 1, "not well");
    eventually(|| match shell.feed("status", "") {
        Err(said) if said.contains("All disks old") => Ok(()),
        other => Err(format!("{other:?}")),
    });

    std::fs::write(&word, "").unwrap();
    shell.sync_until("bob", |it| it["spendable"].as_u64() > Some(BALANCE));
    assert_eq!(shell.statuses("bob"), ["received"]);
}

#[tokio::test]
async fn the_repeat_of_an_overdue_payment_succeeds_and_pays_nothing() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1 --replicas 1");
    let control = control_chain(&shell);
    for name in ["alice", "bob"] {
        shell.ok(&format!("wallet new -w {name} --wait 90"));
    }
    let pay = format!("wallet pay -w alice {} 2500 --id 7 --expiry 1500", shell.invoice("bob"));
    shell.ok(&format!("{pay} --wait 90"));
    shell.ok("deploy stop relay-0 --force");
    control.mine(1600).await.unwrap();
    eventually(|| {
        shell.feed("wallet close -w alice --wait 8", "").ok();
        let statuses = shell.statuses("alice");
        (statuses == ["overdue"]).then_some(()).ok_or(format!("{statuses:?}"))
    });
    shell.ok(&pay);
    assert_eq!(shell.statuses("alice"), ["overdue"]);
}
