//! An operator runs, restarts, grows and repairs a deployment while phones pay each other.
//!
//! `PHONES=40 cargo test --release -p tallyfern --test commands deploying -- --nocapture` is a larger load.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyfern_deploy::deployment::Deployment;
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::Side;

use crate::month;
use crate::old_disks::on_some_host;
use crate::rig::{Rehearsal, Shell, eventually, new_id, wait_for_page};
use crate::theft::PENALTY_WINDOW;

const BALANCE: u64 = 1_000_000;

pub struct Phones<'a> {
    shell: &'a Shell,
    invoices: Vec<String>,
}

impl<'a> Phones<'a> {
    pub fn new(shell: &'a Shell) -> Self {
        let count = std::env::var("PHONES").map_or(4, |text| text.parse().unwrap());
        shell.ok("wallet new -w p0 --relay 0 --wait 90");
        let mut phones = Self { shell, invoices: vec![String::new(); count] };
        phones.each(|n| {
            drop(
                (n > 0)
                    .then(|| shell.ok(&format!("wallet new -w p{n} --relay {} --wait 90", n % 2))),
            )
        });
        phones.invoices = (0..count).map(|n| shell.invoice(&format!("p{n}"))).collect();
        phones
    }

    fn each(&self, work: impl Fn(usize) + Sync) {
        let work = &work;
        std::thread::scope(|scope| {
            (0..self.invoices.len()).for_each(|n| drop(scope.spawn(move || work(n))))
        });
    }

    /// Each phone pays the others in turn, and collects, while `work` runs.
    pub fn pay_during(&self, work: impl FnOnce() + Send) {
        let (is_over, count) = (AtomicBool::new(false), self.invoices.len());
        std::thread::scope(|scope| {
            let paying = scope.spawn(|| {
                self.each(|n| {
                    for step in (1..count).cycle().take_while(|_| !is_over.load(Ordering::Relaxed))
                    {
                        let invoice = &self.invoices[(n + step) % count];
                        let paid = self.shell.feed(
                            &format!(
                                "wallet pay -w p{n} {invoice} {} {} --wait 90",
                                10 + step,
                                new_id()
                            ),
                            "",
                        );
                        if let Some(said) = paid.err().filter(|it| !it.contains("was refunded")) {
                            self.finish_move(n, &said);
                        }
                        std::thread::sleep(Duration::from_millis(100));
                    }
                })
            });
            let worked = scope.spawn(work).join();
            is_over.store(true, Ordering::Relaxed);
            worked.and(paying.join()).unwrap()
        })
    }

    /// The only refusal that is allowed: the phone's relay is drained, and its money is between channels.
    fn finish_move(&self, n: usize, refusal: &str) {
        let wallet = format!("p{n}");
        let is_drained = status(self.shell)["relays"][1].to_string().contains("draining");
        let balance = self.shell.balance(&wallet);
        let is_between = (balance["status"] == "closing" || balance["status"] == "reopening")
            && refusal.contains("this wallet has no open channel");
        assert!(n % 2 == 1 && is_drained && is_between, "{refusal}{balance}");
        self.shell.sync_until(&wallet, |it| it["status"] == "open");
    }

    /// Every payment is delivered once or refunded, and every balance is right. Gives those refunded.
    pub fn settle(&self) -> usize {
        self.each(|n| {
            drop(self.shell.sync_until(&format!("p{n}"), |it| {
                it["sending"] == 0
                    && it["pending"] == 0
                    && it["status"] == "open"
                    && self.nothing_is_held()
            }))
        });
        let (mut delivered, mut received, mut refunded) = (BTreeSet::new(), BTreeSet::new(), 0);
        for wallet in (0..self.invoices.len()).map(|n| format!("p{n}")) {
            let mut balance = BALANCE;
            let shown = self.shell.sync_until(&wallet, |it| it["pending"] == 0);
            for row in self.shell.payments(&wallet) {
                let (amount, hash) = (row["amount"].as_u64().unwrap(), row["hash"].to_string());
                match row["status"].as_str().unwrap() {
                    "delivered" if delivered.insert((hash.clone(), amount)) => {
                        balance -= amount + row["fee"].as_u64().unwrap()
                    }
                    "received" if received.insert((hash, amount)) => balance += amount,
                    "refunded" => refunded += 1,
                    _ => panic!("{wallet} has {row}"),
                }
            }
            assert_eq!(shown["spendable"], balance, "{wallet}");
        }
        assert!(!delivered.is_empty() && delivered == received);
        println!("{} payments delivered, {refunded} refunded", delivered.len());
        refunded
    }

    fn nothing_is_held(&self) -> bool {
        let is_empty = |band: &Value| band["count"] == 0;
        let status = status(self.shell);
        let mut leaders = status["relays"].as_array().unwrap().iter().map(leader);
        leaders.all(|leader| leader["held"].as_array().is_some_and(|it| it.iter().all(is_empty)))
    }
}

pub fn status(shell: &Shell) -> Value {
    serde_json::from_slice(&shell.command("status --json").output().unwrap().stdout).unwrap()
}

fn leader(relay: &Value) -> &Value {
    &relay["replicas"][relay["leader"].as_u64().unwrap_or(0) as usize]["status"]["leader"]
}

pub fn wipe(shell: &Shell, node: &str) {
    let hosts = fs::read_dir(shell.path("tallyfern-data/hosts")).unwrap();
    let mut disks = hosts.map(|host| host.unwrap().path().join("data").join(node));
    fs::remove_dir_all(disks.find(|disk| disk.exists()).unwrap()).unwrap();
}

fn restarted(output: &str) -> Vec<&str> {
    output.lines().filter_map(|line| line.strip_prefix("Restarting ")?.split(' ').next()).collect()
}

#[tokio::test]
async fn no_payment_is_lost_or_refunded_while_nodes_are_restarted_replaced_and_added() {
    let shell = Rehearsal::start("--block-ms 300");
    let phones = Phones::new(&shell);
    phones.pay_during(|| {
        let leader = format!("relay-1.{}", status(&shell)["relays"][1]["leader"]);
        let output = shell.ok("deploy restart");
        assert_eq!((restarted(&output).len(), *restarted(&output).last().unwrap()), (13, &*leader));

        eventually(|| shell.feed("deploy stop relay-0.1", ""));
        shell.fails("deploy stop relay-0.0", 1, "relay-0.1 does not answer");
        shell.fails("deploy restart relay-0.2 --wait 1", 1, "cannot be spared, and was left alone");
        assert!(shell.feed("status", "").unwrap_err().contains("relay-0 has no slack"));
        wait_for_page(&shell.start("dashboard").dashboard_link(), &["relay-0.1 does not answer"]);
        wipe(&shell, "relay-0.1");
        shell.ok("deploy apply relay-0.1");

        // A new machine takes over a host's name, with another private address.
        eventually(|| shell.feed(&format!("deploy stop {}", shell.host(3)), ""));
        ["relay-0.1", "relay-1.2"].into_iter().for_each(|node| wipe(&shell, node));
        shell.ok(&format!("deploy host {} {}", shell.host(3), shell.host(13)));
        shell.ok("deploy apply");
        shell.ok("deploy restart relay-0 relay-1");

        eventually(|| shell.feed("deploy stop tower-1", ""));
        shell.fails("deploy stop tower-0", 1, "tower-1 does not answer");
        wipe(&shell, "tower-1");
        shell.ok("deploy apply");

        shell.ok(&format!("deploy host {}", shell.host(6)));
        shell.ok(&format!("deploy host {}", shell.host(7)));
        eventually(|| {
            shell
                .feed(&format!("deploy move-tower tower-2 {} --key signing.key", shell.host(6)), "")
        });
        shell.fails(
            &format!("deploy move-tower tower-1 {} --key signing.key", shell.host(7)),
            1,
            "cannot be spared",
        );
        shell.ok("deploy apply");
        shell.ok("deploy add-tower group-0 --key signing.key");
        shell.ok("deploy add-relay --key signing.key");
        shell.ok("deploy apply");
        assert!(restarted(&shell.ok("deploy apply")).is_empty());
    });
    shell.ok(&format!("wallet pay -w p0 {} 5", phones.invoices[1]));
    shell.fails("deploy stop", 1, "payments would stop");
    shell.ok("deploy stop --force");
    shell.ok("deploy start");
    assert!(!shell.ok("deploy start").contains("Starting"), "they all run already");
    assert_eq!(phones.settle(), 0);
    assert_eq!(shell.force_closes().await, 0);
    eventually(|| {
        let status = status(&shell);
        let towers = status["groups"][0]["towers"].as_array().unwrap();
        let records: BTreeSet<_> =
            towers.iter().map(|it| it["status"]["records"].as_u64()).collect();
        let is_copied = towers.len() == 5 && records.len() == 1 && records.first() > Some(&Some(0));
        if is_copied { shell.feed("status", "") } else { Err(status.to_string()) }
    });
}

#[tokio::test]
async fn a_deployed_relay_is_replaced_while_its_phones_pay() {
    // With a shorter window a payee closes over five silent blocks, which here is one restart.
    let shell = Rehearsal::start("--block-ms 100 --penalty-window 30");
    let phones = Phones::new(&shell);
    phones.pay_during(|| {
        shell.ok("deploy add-relay --key signing.key");
        shell.ok("deploy apply");
        shell.ok("deploy drain relay-1 --key signing.key");
        shell.fails("deploy retire relay-1 --key signing.key", 1, "on an older directory");
        shell.ok("deploy apply");
    });
    assert_eq!(shell.force_closes().await, 0);
    // A phone moves only once its own payments have ended.
    phones.each(|n| {
        drop(shell.sync_until(&format!("p{n}"), |_| {
            leader(&status(&shell)["relays"][1])["remains"]["channels"] == 0
        }))
    });
    shell.ok("deploy retire relay-1 --key signing.key");
    shell.fails("deploy remove relay-1", 1, "must run until nothing is left");
    shell.ok("deploy apply");
    phones.settle();
    eventually(|| {
        let leader = leader(&status(&shell)["relays"][1]).clone();
        (leader["channels"] == 0).then_some(()).ok_or(leader.to_string())
    });
    shell.ok(&format!("deploy withdraw relay-1 all {} --id last --key signing.key", month::bank()));
    assert_eq!(month::at_bank(&shell).await.len(), 1);
    assert_eq!(shell.json("books relay-1")[0]["held"]["total_held"], 0);
    month::assert_nothing_is_lost_or_won(&shell);
    eventually(|| shell.feed("deploy remove relay-1", ""));
    shell.ok("deploy apply");
    assert!(!eventually(|| shell.feed("status", "")).contains("relay-1"));
    assert_eq!(shell.force_closes().await, 0);
}

#[tokio::test]
async fn groups_of_towers_are_added_and_retired_while_phones_pay_and_a_sleeper_stays_guarded() {
    let shell = Rehearsal::start(&format!("--block-ms 200 --penalty-window {PENALTY_WINDOW}"));
    let phones = Phones::new(&shell);
    for sleeper in ["victim", "late"] {
        shell.ok(&format!("wallet new -w {sleeper} --relay 1 --wait 90"));
    }
    shell.copy_wallet("victim", "victim-old");
    shell.ok(&format!("wallet pay -w victim {} 7 --wait 90", shell.invoice("late")));
    shell.sync_until("late", |it| it["spendable"] == BALANCE + 7);
    shell.sync_until("victim", |it| it["sending"] == 0);

    let change =
        |words: &str| eventually(|| shell.feed(&format!("deploy {words} --key signing.key"), ""));
    let refuses =
        |words, cause| shell.fails(&format!("deploy {words} --key signing.key"), 1, cause);
    phones.pay_during(|| {
        refuses("retire-group 0", "no group would serve without group-0");
        change("add-group");
        change("add-group");
        refuses("open-group 1", "does not have the last change yet");
        for step in ["open-group 1", "open-group 2"] {
            shell.ok("deploy apply");
            change(step);
        }
        shell.ok("deploy apply");
        refuses("remove-group 0", "retire group-0 first");
        change("retire-group 0");
        refuses("remove-group 0 --force", "does not have the last change yet");
        shell.ok("deploy apply");
        change("remove-group 0");
        shell.ok("deploy apply");
    });
    assert_eq!((phones.settle(), shell.force_closes().await), (0, 0));
    assert!(!eventually(|| shell.feed("status", "")).contains("group-0"));

    // Its directory names no tower that still runs.
    shell.ok(&format!("wallet pay -w p0 {} 5", shell.invoice("late")));
    shell.sync_until("late", |it| it["spendable"] == BALANCE + 12);
    let seed =
        Deployment::open(&shell.path("tallyfern-data")).unwrap().shape().relay_seed(RelayId(1));
    let commitment = shell.relays_commitment(shell.loot("victim", Side::Host), &seed).await;
    shell.assert_punished(commitment).await;
}

#[tokio::test]
async fn a_node_that_is_silent_as_apply_looks_is_given_the_directory_too() {
    let shell = Rehearsal::start("--block-ms 300");
    shell.ok("deploy drain relay-1 --key signing.key");
    let pid = fs::read_to_string(on_some_host(&shell, "logs/tower-2.pid")).unwrap();
    let pid = Pid::from_raw(pid.parse().unwrap()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let mut apply = shell.command("deploy apply tower-2").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(apply.stdout.take().unwrap()).lines().map(Result::unwrap);
    let is_taken_for_missing = lines.any(|line| line.starts_with("Starting tower-2"));
    kill_process(pid, Signal::CONT).unwrap();
    lines.for_each(drop);
    assert!(apply.wait().unwrap().success() && is_taken_for_missing);
    assert_eq!(status(&shell)["groups"][0]["towers"][2]["status"]["directory_serial"], 1);
}

#[test]
fn a_relay_that_is_asked_for_a_trunk_before_its_first_coins_is_not_short() {
    let shell = Rehearsal::plan("--block-ms 200 --replicas 1");
    shell.ok("deploy apply chain group-0 relay-0");
    let config = on_some_host(&shell, "config/relay-1.0.toml");
    let _unfunded = shell.start(&format!("relay --config '{}'", config.display()));
    let height = || status(&shell)["chain"]["status"]["height"].as_u64().unwrap();
    let is_linked = |relay: &Value| leader(relay)["peers"][0]["is_linked"] == true;
    eventually(|| is_linked(&status(&shell)["relays"][1]).then_some(()).ok_or("no link".into()));
    let linked_at = height();
    while height() < linked_at + 10 {
        let status = status(&shell);
        assert_ne!(leader(&status["relays"][1])["liquidity"]["is_short"], true, "{status}");
        std::thread::sleep(Duration::from_millis(100));
    }
    shell.ok("deploy fund relay-1 800000000000");
    eventually(|| {
        let relay = leader(&status(&shell)["relays"][1]).clone();
        assert_ne!(relay["liquidity"]["is_short"], true, "{relay}");
        (relay["liquidity"]["trunk_spare"].as_u64() > Some(0))
            .then_some(())
            .ok_or(relay.to_string())
    });
}

#[test]
fn one_apply_moves_a_tower_and_adds_a_relay() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    shell.ok(&format!("deploy host {}", shell.host(6)));
    shell.ok(&format!("deploy move-tower 1 {} --key signing.key", shell.host(6)));
    shell.ok("deploy add-relay --key signing.key");
    let said = shell.ok("deploy apply");
    let steps = ["Starting tower-1", "Starting relay-1"];
    let spans = steps.map(|it| [said.find(it), said.rfind(it)].map(|at| at.expect(&said)));
    assert!(spans.as_flattened().is_sorted() && restarted(&said).is_empty(), "{said}");
}
