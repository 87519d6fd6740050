//! `status` stays red for as long as nothing has been mended.

use tallyfern_deploy::deployment::Deployment;
use tallyfern_lab::cluster::Cluster;
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::Directory;

use crate::deploying::status;
use crate::old_disks::control_chain;
use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell, eventually, wait_for_page};
use crate::theft::PENALTY_WINDOW;

fn leader_of_relay_1(shell: &Shell) -> serde_json::Value {
    status(shell)["relays"][1]["replicas"][0]["status"]["leader"].take()
}

#[tokio::test]
async fn a_payee_counts_as_unpaid_while_it_waits_and_as_a_doubt_once_it_has_given_up() {
    let shell = Rehearsal::start(SMALL_CLUSTER);
    let control = control_chain(&shell);
    shell.ok("wallet new -w alice --relay 0 --balance 50000000 --wait 90");
    shell.ok("wallet new -w bob --relay 1 --wait 90");
    shell.ok(&format!("wallet pay -w alice {} 40000000 --wait 90", shell.invoice("bob")));
    let expect = |path: &str, count: u64| {
        eventually(|| match leader_of_relay_1(&shell) {
            leader if leader.pointer(path) == Some(&count.into()) => Ok(()),
            leader => Err(format!("{path}: {leader}")),
        })
    };
    expect("/mailbox_letters", 1);
    // Full blocks keep its top-up out.
    control.set_block_txs(10).await.unwrap();
    control.flood(20, 10_000, 100_000.0).await.unwrap();
    let syncing = shell.start("wallet sync -w bob --wait 90");
    expect("/phones_waiting/payments", 1);
    assert_eq!(status(&shell)["service"]["paid"], "not_everybody");
    syncing.stop(rustix::process::Signal::TERM);
    expect("/phones_online", 0);
    expect("/phones_gave_up/payments", 1);
    assert_eq!(status(&shell)["service"]["paid"], "unknown");
    let said = shell.feed("status", "").expect_err("all is well beside a warning");
    assert!(said.contains("Users may not be paid") && said.contains("gave up"), "{said}");
    let row = said.lines().find(|it| it.starts_with("relay-1")).unwrap();
    assert!(row.contains(" > "), "the wait is left out of the p99: {said}");

    control.end_floods().await.unwrap();
    control.set_block_txs(2000).await.unwrap();
    shell.sync_until("bob", |it| it["spendable"] == 41_000_000);
    expect("/phones_waiting/payments", 0);
    expect("/phones_gave_up/payments", 0);
}

#[tokio::test]
async fn a_relay_that_has_cheated_is_a_problem_until_it_is_drained() {
    let shell = Shell::new();
    let options = format!("{SMALL_CLUSTER} --penalty-window {PENALTY_WINDOW}");
    shell.up(&options).stop(rustix::process::Signal::TERM);
    let (dir, program) = (shell.path("tallyfern-data"), env!("CARGO_BIN_EXE_tallyfern"));
    let seed = Cluster::open(&dir, program.as_ref()).unwrap().shape().relay_seed(RelayId(1));
    let up = shell.up("");
    let bob = shell.alice_and_bob();
    shell.copy_wallet("bob", "bob-old");
    shell.ok(&format!("wallet pay -w alice {bob} 7000 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_007_000);
    let commitment = shell.relays_commitment(shell.loot("bob", Side::Host), &seed).await;
    shell.assert_punished(commitment).await;
    for round in 0.. {
        shell.control().mine(PENALTY_WINDOW).await.unwrap();
        shell.feed("wallet sync -w bob --wait 5", "").ok();
        if leader_of_relay_1(&shell)["own_breaches"]["latest"] == serde_json::json!([]) {
            break;
        }
        assert!(round < 60, "the relay never forgot the channel");
    }
    up.stop(rustix::process::Signal::TERM);
    let _up = shell.up("");
    let expect_blame = |is_due: bool| {
        eventually(|| {
            let said = shell.feed("status", "").unwrap_or_else(|it| it);
            let is_blamed = said.contains("relay-1 has published an old state");
            if is_blamed == is_due
                && !said.contains("not being paid")
                && !said.contains("Nobody is")
                && !said.contains("may not be paid")
            {
                Ok(())
            } else {
                Err(said)
            }
        })
    };
    expect_blame(true);
    shell.ok("relays drain 1");
    expect_blame(false);
}

#[test]
fn a_held_payment_is_shown_in_its_currency_and_by_the_time_left_to_collect() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --currency KES:2"));
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 25.00KES --expiry 2900 --wait 90"));
    let said = eventually(|| shell.feed("status", ""));
    let row = said.lines().find(|it| it.ends_with(" 25.00 KES"));
    assert!(row.is_some_and(|it| it.starts_with("within 1,800 blocks")), "{said}");
    wait_for_page(&shell.start("dashboard").dashboard_link(), &["worth 25.00 KES"]);
}

#[test]
fn a_follower_that_cannot_reach_the_chain_ends_a_rolling_restart() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    let deployment = Deployment::open(&shell.path("tallyfern-data")).unwrap();
    let key = deployment.signing_key(&shell.path("signing.key")).unwrap();
    drop(deployment);
    // As with a name that no longer resolves, only a node that starts from now on lacks the chain.
    let misled = Directory { chain: format!("{}:1", shell.host(2)), ..shell.directory() };
    for host in 2..=5 {
        let path = shell.path(&format!("tallyfern-data/hosts/{}/directory.toml", shell.host(host)));
        let config = path.with_file_name("config");
        std::fs::write(config.join("misled"), misled.signed_toml(&key)).unwrap();
        for file in
            (0..3).map(|it| config.join(format!("relay-0.{it}.toml"))).filter(|it| it.exists())
        {
            let text = std::fs::read_to_string(&file).unwrap();
            std::fs::write(file, text.replace("../installed.toml", "misled")).unwrap();
        }
    }
    shell.fails("deploy restart relay-0 --wait 10", 1, "has not come back");
    let overview = status(&shell);
    assert!(overview["problems"].to_string().contains("the chain's tip"), "{overview}");
    assert!(overview["relays"][0]["leader"].is_u64(), "the relay is down: {overview}");
}

#[test]
fn an_online_payees_wait_is_timed_and_its_payment_is_counted_under_the_next_leader() {
    let shell = Rehearsal::start(&format!("{SMALL_CLUSTER} --currency KES:2"));
    assert_eq!(status(&shell)["service"]["paid"], "unknown");
    shell.ok("wallet new -w alice --relay 1 --wait 90");
    shell.ok("wallet new -w bob --relay 1 --wait 90");
    let (bob, mut till) =
        (shell.invoice("bob"), shell.start("wallet serve -w bob --listen 127.0.0.1:0"));
    till.read_until("Serving");
    let expect = |is_so: fn(&serde_json::Value) -> bool| {
        eventually(|| Some(leader_of_relay_1(&shell)).filter(is_so).ok_or("it is not so".into()))
    };
    expect(|it| it["phones_online"] == 1);
    shell.ok(&format!("wallet pay -w alice {bob} 25KES --wait 90"));
    expect(|it| it["wake_to_paid"]["counts"].as_array().unwrap().iter().any(|it| it == 1));
    let line = shell.payments("alice").remove(0);
    let found = shell.ok(&format!("payment {}", line["reference"].as_str().unwrap()));
    assert!(found.contains("amount   25.00 KES"), "{found}");

    shell.ok("deploy stop relay-1 --force");
    shell.ok("deploy start");
    expect(|it| it["all_time"]["delivered"] == 1 && it["delivered"]["count"] == 0);
}

#[test]
fn a_poor_relay_is_named_while_payments_to_it_are_rejected() {
    let shell = Rehearsal::start(&format!("{SMALL_CLUSTER} --relay-funds 50000000"));
    shell.ok("deploy fund relay-0 100000000000");
    shell.ok("wallet new -w alice --relay 0 --balance 500000000 --wait 90");
    shell.ok("wallet new -w bob --relay 1 --wait 90");
    let pay = format!("wallet pay -w alice {} 100000000 --wait 90", shell.invoice("bob"));
    assert!(shell.feed(&pay, "").unwrap_or_else(|said| said).contains("short of funds"));
    let said = shell.feed("status", "").unwrap_or_else(|said| said);
    for words in ["Some users are not being paid", "relay-1 lacks funds", "deploy fund relay-1 "] {
        assert!(said.contains(words), "{said}");
    }
}
