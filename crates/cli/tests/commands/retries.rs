//! Orders that are given again. No command can tell whether its user saw the last one succeed.

use std::fs::File;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyfern_wire::channel::SPLICE_FEE;

use crate::leaving::worth;
use crate::rig::{MARKS, Rehearsal, Running, SMALL_CLUSTER, Shell, command_line, eventually};

/// Does `work` while Alice's relay stands still.
fn without_relay(up: &Running, work: impl FnOnce()) {
    let relay = up.children().into_iter().find(|&id| command_line(id).contains("relay-0"));
    let signal = |signal| kill_process(relay.and_then(Pid::from_raw).unwrap(), signal).unwrap();
    signal(Signal::STOP);
    work();
    signal(Signal::CONT);
}

/// The command does all its work, and then cannot tell of it.
#[track_caller]
fn unheard(shell: &Shell, line: &str) {
    let full = File::options().write(true).open("/dev/full").unwrap();
    let said = shell.command(line).stdout(full).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("it is done, but could not be printed"));
}

/// Gives the option that makes it a new order.
#[track_caller]
fn is_equal(shell: &Shell, line: &str) -> String {
    let output = shell.command(&format!("{line} --json")).output().unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert_eq!(output.status.code(), Some(3), "{out}{err}");
    let last: Value = serde_json::from_str(out.lines().last().unwrap()).unwrap();
    let option = err.rsplit_once("add ").unwrap().1.trim();
    assert_eq!(last["kind"], "equal_order");
    assert_eq!(last["next"].as_str(), option.split(' ').nth(1));
    option.into()
}

#[test]
fn an_equal_withdrawal_finishes_the_first_and_pays_again_only_with_an_id() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let to = shell.ok("wallet deposit -w bob --offline");
    let plain = format!("wallet withdraw -w alice 10000 {}", to.trim());
    let times = || {
        let left = shell.sync_until("alice", |_| true)["spendable"].as_u64().unwrap();
        (1_000_000 - left) / (10_000 + SPLICE_FEE)
    };
    let cut_short = |line: &str| {
        without_relay(&up, || shell.fails(&format!("{line} --wait 1"), 1, "is not finished"))
    };

    cut_short(&plain);
    is_equal(&shell, &plain);
    assert_eq!(shell.transfers("alice")[1].0, "withdrawn");
    let numbered = format!("{plain} {}", is_equal(&shell, &plain));
    assert_eq!(times(), 1);

    cut_short(&numbered);
    assert_eq!(times(), 2, "a sync finishes it");
    (0..2).for_each(|_| assert!(shell.ok(&numbered).contains("is withdrawn")));
    shell.fails(&numbered.replacen("10000", "9", 1), 1, "already names");
    assert_eq!(times(), 2);
    assert_eq!(shell.transfers("alice")[1..], vec![("withdrawn".into(), -10_700); 2]);
}

#[test]
fn an_equal_payment_or_deposit_is_new_only_with_an_id_or_once_the_first_has_failed() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    let pay = format!("wallet pay -w alice {} 100 --wait 90", shell.alice_and_bob());
    let times = || shell.payments("alice").len();

    without_relay(&up, || {
        let mut paying = shell.start(&pay);
        paying.read_until("queued");
        paying.stop(Signal::KILL);
    });
    is_equal(&shell, &pay);
    assert_eq!(shell.statuses("alice"), ["saved"]);
    let other = format!("{pay} --memo other");
    shell.ok(&other);
    shell.sync_until("bob", |balance| balance["spendable"] == 1_000_200);
    shell.sync_until("alice", |balance| balance["sending"] == 0);
    is_equal(&shell, &other);
    let numbered = format!("{pay} {}", is_equal(&shell, &pay));
    assert_eq!(times(), 2);
    (0..2).for_each(|_| drop(shell.ok(&numbered)));
    assert_eq!(times(), 3);

    let lapsing = format!("{pay} --memo late --expiry 1220");
    unheard(&shell, &lapsing);
    shell.sync_until("alice", |_| shell.statuses("alice")[3] == "refunded");
    let lasting = format!("{pay} --memo late");
    assert!(shell.ok(&lasting).contains("saved"), "one that has come back is made anew");
    is_equal(&shell, &lasting);
    assert_eq!(times(), 5);

    let deposit = "wallet deposit -w alice --faucet 5000";
    let deposits = || shell.transfers("alice").iter().filter(|it| it.1 == 5000).count();
    without_relay(&up, || shell.fails(&format!("{deposit} --wait 1"), 1, ""));
    let numbered = format!("{deposit} {}", is_equal(&shell, deposit));
    assert_eq!(deposits(), 1);
    (0..2).for_each(|_| drop(shell.ok(&numbered)));
    assert_eq!(deposits(), 2);
}

#[test]
fn an_equal_order_is_known_after_a_rename_and_after_a_restore_from_the_file_or_the_words() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let pay = format!("wallet pay {} 100 --wait 90 -w", shell.alice_and_bob());
    shell.ok(&format!("{pay} alice"));
    let words = shell.ok("wallet words -w alice");
    std::fs::rename(shell.wallet_file("alice"), shell.wallet_file("renamed")).unwrap();
    is_equal(&shell, &format!("{pay} renamed"));
    std::fs::remove_dir_all(shell.path(MARKS)).unwrap();
    for wallet in ["renamed", "found"] {
        shell.feed(&format!("wallet restore -w {wallet} --wait 90"), &words).unwrap();
        is_equal(&shell, &format!("{pay} {wallet}"));
        assert_eq!(shell.payments(wallet).len(), 1);
    }
}

#[test]
fn a_restore_that_has_not_heard_its_towers_takes_no_order_for_a_new_one() {
    let shell = Rehearsal::start("--block-ms 200 --replicas 1");
    let (bob, to) = (shell.alice_and_bob(), shell.ok("wallet deposit -w bob --offline"));
    let orders = [format!("pay {bob} 100"), format!("withdraw 5000 {}", to.trim())]
        .map(|order| format!("wallet {order} --wait 90 -w"));
    orders.iter().for_each(|order| drop(shell.ok(&format!("{order} alice"))));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_100);
    shell.sync_until("alice", |it| it["sending"] == 0);
    // The relay forgets an outcome once a later wake says that it was shown.
    shell.ok("wallet sync -w alice --wait 90");
    let words = shell.ok("wallet words -w alice");

    shell.ok("deploy stop group-0 --force");
    eventually(|| {
        let said = shell.feed("wallet restore -w found --wait 10", &words).unwrap_err();
        if shell.balance("found")["on_chain"] != 0 { Ok(()) } else { Err(said) }
    });
    for order in &orders {
        let order = order.replace("--wait 90", "--wait 5");
        shell.fails(&format!("{order} found"), 1, "the lost phone may have made this order");
    }

    shell.ok("deploy start");
    shell.sync_until("found", |it| it["status"] == "open");
    orders.iter().for_each(|order| drop(is_equal(&shell, &format!("{order} found"))));
    shell.ok(&format!("wallet pay -w found {bob} 200 --wait 90"));
}

#[test]
fn a_close_that_is_repeated_after_a_restore_from_the_words_leaves_the_next_channel_open() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 20"));
    shell.ok("wallet new --wait 90");
    shell.ok("wallet close --wait 90");
    shell.sync_until("default", |it| it["spendable"] != 0 && it["closing"] == 0);
    shell.feed("wallet restore -w found --wait 90", &shell.ok("wallet words")).unwrap();
    let said = shell.command("wallet close -w found --wait 90").output().unwrap();
    assert_eq!(said.status.code(), Some(3), "the next channel is closed too");
}

#[tokio::test]
async fn a_withdrawal_that_confirms_after_its_phone_is_lost_is_restored_as_withdrawn() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let to = shell.ok("wallet deposit -w bob --offline");
    shell.control().set_block_ms(None).await.unwrap();
    let withdraw = format!("wallet withdraw -w alice 5000 {} --id 4 --wait 2", to.trim());
    let address = to.trim().parse().unwrap();
    for tries in 0.. {
        assert!(tries < 30, "the splice is never sent");
        shell.fails(&withdraw, 1, "the withdrawal is not finished");
        shell.control().mine(1).await.unwrap();
        if worth(&shell, address).await == 5000 {
            break;
        }
    }
    shell.control().set_block_ms(Some(200)).await.unwrap();
    shell.feed("wallet restore -w found --wait 90", &shell.ok("wallet words -w alice")).unwrap();
    let lines = shell.transfers("found");
    assert!(lines.contains(&("withdrawn".into(), -5700)), "it has no outcome: {lines:?}");
}

#[test]
fn a_second_close_names_its_channel() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 20"));
    let bob = shell.alice_and_bob();
    let close = "wallet close -w alice --wait 90";
    let closes = || shell.transfers("alice").iter().filter(|it| it.0.starts_with("clos")).count();
    let reopen = || shell.sync_until("alice", |it| it["spendable"] != 0 && it["closing"] == 0);
    unheard(&shell, close);
    reopen();
    let second = format!("{close} {}", is_equal(&shell, close));

    // Nothing that the next channel does tells whether the first close was seen to succeed.
    shell.ok(&format!("wallet pay -w alice {bob} 100 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_100);
    shell.ok("wallet deposit -w alice --faucet 5000 --wait 90");
    shell.ok(&format!("wallet pay -w bob {} 100 --wait 90", shell.invoice("alice")));
    shell.sync_until("alice", |it| it["sending"] == 0);
    is_equal(&shell, close);
    shell.fails(&format!("{close} --channel 9"), 1, "no channel with the number 9");
    assert_eq!(closes(), 1);

    shell.ok(&second);
    reopen();
    shell.ok(&second);
    assert_ne!(format!("{close} {}", is_equal(&shell, close)), second);
    assert_eq!(closes(), 2);
}

#[tokio::test]
async fn a_close_that_ran_out_of_time_is_finished_by_its_repeat() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new --wait 90");
    shell.control().set_block_ms(None).await.unwrap();
    (0..2).for_each(|_| shell.fails("wallet close --wait 2", 1, "the close is not finished"));
    shell.control().set_block_ms(Some(200)).await.unwrap();
    shell.ok("wallet close --wait 90");
    assert_eq!(shell.force_closes().await, 1);
}
