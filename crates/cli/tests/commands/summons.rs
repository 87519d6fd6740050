//! A restored wallet and a relay that does not close its channel.

use serde_json::Value;
use tallyfern_chain::ChainControl;

use crate::old_disks::{control_chain, pages};
use crate::rig::{MARKS, Rehearsal, Shell, eventually};

/// A summons gives a relay 36 of them.
const WINDOW: u64 = 1800;

/// Alice has paid and been paid since her channel opened. Her file then loses its mark.
fn start(options: &str) -> (Rehearsal, ChainControl) {
    let shell = Rehearsal::start(&format!("--block-ms 200 --penalty-window {WINDOW} {options}"));
    let control = control_chain(&shell);
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w bob {} 700 --wait 90", shell.invoice("alice")));
    shell.ok("wallet sync -w alice --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 5000 --wait 90"));
    shell.copy_wallet("alice", "copy");
    std::fs::remove_dir_all(shell.path(MARKS)).unwrap();
    (shell, control)
}

/// Restores `copy` until it has rung, and gives the first height of its exit.
fn summon(shell: &Shell, words: &str) -> u64 {
    eventually(|| {
        let said = shell.feed("wallet restore -w copy --wait 30", words).unwrap_err();
        let height = shell.balance("copy")["exit_height"].as_u64().ok_or(said.clone())?;
        assert!(said.contains(&format!("from block {height}")), "{said}");
        Ok(height)
    })
}

async fn mine_to(control: &ChainControl, height: u64) {
    let tip = u64::from(control.mine(1).await.unwrap().height);
    control.mine(height.saturating_sub(tip).try_into().unwrap()).await.unwrap();
}

fn sync_until_spendable(shell: &Shell, least: u64) -> u64 {
    eventually(|| {
        let said = shell.feed("wallet sync -w copy --wait 20", "");
        let spendable = shell.balance("copy")["spendable"].as_u64().unwrap();
        if spendable > least { Ok(spendable) } else { Err(format!("{spendable}: {said:?}")) }
    })
}

#[tokio::test]
async fn a_relay_that_never_returns_forfeits_the_channel_to_a_restored_file() {
    let (shell, control) = start("--replicas 1");
    shell.ok("deploy stop relay-0 --force");
    shell.fails("wallet close -w copy --unchecked", 1, "Once its file is restored");
    let exit = summon(&shell, &shell.ok("wallet words -w copy"));
    shell.fails("wallet close -w copy --unchecked", 1, "Once its file is restored");

    mine_to(&control, exit).await;
    sync_until_spendable(&shell, 1_000_700);
    let balance = shell.balance("copy");
    assert!(balance["stuck"] == 0 && balance["exit_height"].is_null(), "{balance}");
    assert_eq!(shell.force_closes().await, 0, "no state is published");
    let lines = shell.transfers("copy");
    assert!(lines.iter().any(|(status, _)| status == "penalized"), "{lines:?}");
}

#[tokio::test]
async fn the_words_alone_get_the_money_and_the_history_from_a_relay_that_never_returns() {
    let (shell, control) = start("--replicas 1");
    let before = shell.payments("copy");
    let words = shell.ok("wallet words -w copy");
    shell.ok("deploy stop relay-0 --force");
    for lost in ["alice", "copy"] {
        std::fs::remove_file(shell.wallet_file(lost)).unwrap();
    }
    let exit = summon(&shell, &words);
    assert_eq!(shell.balance("copy")["stuck"], 995_694);

    let rows = |rows: Vec<Value>| {
        Vec::from_iter(rows.iter().map(|it| ["id", "amount", "status"].map(|key| it[key].clone())))
    };
    assert_eq!(rows(shell.payments("copy")), rows(before));

    mine_to(&control, exit).await;
    sync_until_spendable(&shell, 1_000_700);
    // Only the relay knew how the held payment ended.
    shell.sync_until("copy", |_| shell.statuses("copy").iter().all(|it| it != "saved"));
    let mut statuses = shell.statuses("copy");
    statuses.sort();
    assert_eq!(statuses, ["elsewhere", "received"]);
    assert_eq!(shell.force_closes().await, 0, "no state is published");
}

#[tokio::test]
async fn a_wallet_that_is_lost_again_as_it_takes_its_exit_has_each_line_and_id_once() {
    let (shell, control) = start("--replicas 1");
    let words = shell.ok("wallet words -w copy");
    shell.ok("deploy stop relay-0 --force");
    std::fs::remove_file(shell.wallet_file("copy")).unwrap();
    mine_to(&control, summon(&shell, &words)).await;
    let penalties = |name| shell.transfers(name).iter().filter(|it| it.0 == "penalized").count();
    eventually(|| {
        let said = shell.feed("wallet sync -w copy --wait 2", "");
        if penalties("copy") == 1 { Ok(()) } else { Err(format!("{said:?}")) }
    });

    eventually(|| shell.feed("wallet restore -w again --wait 30", &words));
    assert_eq!((penalties("again"), shell.payments("again").len()), (1, 2));
    assert_eq!(shell.transfers("again")[0], ("deposited".into(), 1_000_000));
    shell.sync_until("again", |it| it["spendable"].as_u64() > Some(1_000_700));
    let pay = format!("wallet pay -w again {} 5000 --wait 30", shell.invoice("bob"));
    assert!(shell.feed(&pay, "").is_err() && shell.payments("again").len() == 2);
}

#[tokio::test]
async fn a_close_does_not_call_a_summoned_channel_closed() {
    let (shell, _control) = start("--replicas 1");
    shell.ok("deploy stop relay-0 --force");
    summon(&shell, &shell.ok("wallet words -w copy"));
    eventually(|| {
        let said = shell.feed("wallet sync -w copy --wait 30", "").unwrap_err();
        if shell.balance("copy")["status"] == "open" { Ok(()) } else { Err(said) }
    });
    shell.fails("wallet close -w copy --channel 0", 1, "each sync asks the relay to close");
    let events = shell.ok("wallet events -w copy");
    assert!(events.contains("Delayed: relay-0 has not closed the old channel"), "{events}");
}

#[tokio::test]
async fn a_replica_with_no_quorum_raises_the_alarm_and_answers_at_the_last_call() {
    let (shell, control) = start("--replicas 3");
    shell.ok("deploy stop relay-0.0 relay-0.1 --force");
    let exit = summon(&shell, &shell.ok("wallet words -w copy"));
    eventually(|| {
        let said = pages(&shell, "/metrics");
        if said.contains("tallyfern_summons_blocks_left") { Ok(()) } else { Err(said) }
    });
    let status = shell.command("status").output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("relay-0 is summoned"));
    assert_eq!(shell.force_closes().await, 0);

    mine_to(&control, exit - WINDOW).await;
    assert!(sync_until_spendable(&shell, 990_000) < 1_000_000, "the relay keeps its side");
}

#[tokio::test]
async fn a_refund_comes_at_once_though_the_channel_has_closed() {
    let shell = Shell::new();
    let _up = shell.up(&format!("--replicas 1 --block-ms 200 --penalty-window {WINDOW}"));
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 5000 --expiry 1300 --wait 90"));
    shell.ok("wallet close -w alice --wait 90");
    shell.control().mine(101).await.unwrap();
    shell.sync_until("alice", |it| it["sending"] == 0 && it["closing"] == 0);
    assert_eq!(shell.statuses("alice"), ["refunded"]);
    assert!(u64::from(shell.control().mine(1).await.unwrap().height) < 1300);
}
