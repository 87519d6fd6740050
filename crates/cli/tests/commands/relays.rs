//! An operator replaces a relay, or a group of towers, while payments flow.

use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::Signal;

use crate::rig::{SMALL_CLUSTER, Shell, command_line, eventually, new_id};

/// Alice pays `invoice` 10 again and again while `work` runs.
fn while_paying(shell: &Shell, invoice: &str, work: impl FnOnce() + Send) {
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                shell.ok(&format!("wallet pay -w alice {invoice} 10 {} --wait 90", new_id()));
                std::thread::sleep(Duration::from_millis(100));
            }
        });
        let worked = scope.spawn(work).join();
        is_over.store(true, Ordering::Relaxed);
        worked.and(payer.join()).unwrap()
    })
}

#[tokio::test]
async fn a_relay_is_replaced_while_payments_flow_and_old_invoices_keep_working() {
    let shell = Shell::new();
    let up = shell.up("--block-ms 200 --penalty-window 20");
    let bob = shell.alice_and_bob();
    while_paying(&shell, &bob, || {
        shell.ok("wallet new -w sleeper --relay 1 --wait 90");
        shell.fails("relays retire 1", 1, "drain relay-1 first");
        assert!(shell.ok("relays add").contains("Every node has the change"));
        shell.ok("wallet new -w carol --relay 2 --wait 90");
        shell.ok(&format!("wallet pay -w carol {bob} 7"));
        // Bob's wallet has not heard of relay 2 yet.
        shell.ok(&format!("wallet pay -w bob {} 107 --wait 90", shell.invoice("carol")));
        shell.sync_until("carol", |balance| balance["spendable"] == 1_000_099);

        shell.ok("relays drain 1");
        shell.fails("wallet new -w dave --relay 1", 1, "being retired");
        shell.fails("relays retire 1", 1, "has 2 channels");
        shell.sync_until("bob", |it| it["status"] == "open" && shell.invoice("bob") != bob);
    });
    assert_eq!(shell.force_closes().await, 0);

    let sleeper = shell.invoice("sleeper");
    while_paying(&shell, &bob, || drop(shell.ok("relays retire 1 --force")));
    shell.fails("relays stop 1", 1, "must run until nothing is left");
    let list = |words| Some(shell.ok("relays list")).filter(|it| it.contains(words));
    let control = shell.control();
    eventually(|| list("0 channels, 0 trunks").ok_or_else(|| shell.ok("relays list")));
    // Closes must be buried, which takes 100 blocks after the last sweep.
    let (started, step_blocks) = (shell.chain().tip().await.unwrap().height, 20);
    while list("nothing left").is_none() {
        let height = control.mine(step_blocks).await.unwrap().height;
        assert!(height < started + 4000, "{}", shell.ok("relays list"));
        std::thread::sleep(Duration::from_millis(100));
    }
    shell.ok("relays stop 1");
    let asked = shell.command("payment 3f9a-07c2-55e1-b0d4").output().unwrap();
    assert!(
        String::from_utf8_lossy(&asked.stdout).contains("relay-1 has been stopped"),
        "{asked:?}"
    );
    assert!(up.stop(Signal::TERM).success());

    let up = shell.up("--relays 2");
    assert!(up.children().into_iter().all(|id| !command_line(id).contains("relay-1")));
    eventually(|| shell.feed("wallet sync -w sleeper --wait 90", ""));
    shell.ok(&format!("wallet pay -w carol {sleeper} 5"));
    shell.sync_until("sleeper", |balance| balance["spendable"] == 1_000_005);
    shell.sync_until("bob", |_| true);
    shell.sync_until("alice", |balance| balance["sending"] == 0);
    let history = shell.payments("alice");
    let delivered = history.iter().filter(|row| row["status"] == "delivered").count() as u64;
    assert_eq!(delivered, history.len() as u64);
    assert_eq!(shell.balance("alice")["spendable"], 1_000_000 - 11 * delivered);
    assert_eq!(shell.balance("bob")["spendable"], 1_000_000 + 7 - 108 + 10 * delivered);
    assert_eq!(shell.force_closes().await, 1);
}

#[tokio::test]
async fn a_wallet_that_has_left_hears_from_another_relay_that_its_own_is_gone() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 30"));
    for wallet in ["refused", "ignored"] {
        shell.ok(&format!("wallet new -w {wallet} --relay 1 --wait 90"));
        shell.ok(&format!("wallet leave -w {wallet} --wait 90"));
    }
    let step = |step| {
        eventually(|| shell.feed(&format!("relays {step} 1"), ""));
        let said = shell.feed("status", "").unwrap_or_else(|said| said);
        assert!(!said.contains("different directories"), "after {step}: {said}");
    };
    step("drain");
    step("retire");
    for round in 0.. {
        if shell.ok("relays list").contains("nothing left") {
            break;
        }
        assert!(round < 200, "{}", shell.ok("relays list"));
        shell.control().mine(20).await.unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
    step("stop");
    shell.ok("wallet sync -w refused");
    // As a machine that is switched off, it neither answers nor refuses.
    let _silent = TcpListener::bind(&shell.directory().relays[1].addresses[0]).unwrap();
    shell.ok("wallet sync -w ignored");
}

#[tokio::test]
async fn a_clusters_only_group_of_towers_is_replaced_while_payments_flow() {
    let shell = Shell::new();
    let up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 30"));
    let bob = shell.alice_and_bob();
    while_paying(&shell, &bob, || {
        assert!(shell.ok("groups add").contains("group-1 is now listed as joining"));
        eventually(|| {
            let said = shell.command("status --json").output().unwrap().stdout;
            let said = String::from_utf8_lossy(&said).into_owned();
            if said.matches(r#""is_joining":true"#).count() == 4 { Ok(()) } else { Err(said) }
        });
        for step in ["open 1", "retire 0", "remove 0"] {
            eventually(|| shell.feed(&format!("groups {step}"), ""));
        }
    });
    shell.fails("groups open 0", 1, "no way back");
    assert_eq!(shell.ok("groups list"), "group-0   retired\ngroup-1   serving\n");
    up.stop(Signal::INT);

    let up = shell.up("--towers 4");
    let is_tower = |&process: &i32| command_line(process).contains("tower-");
    assert_eq!(up.children().into_iter().filter(is_tower).count(), 4);
    let paid = shell.payments("alice").len() as u64;
    shell.sync_until("bob", |it| it["spendable"] == 1_000_000 + 10 * paid);
    assert_eq!(shell.force_closes().await, 0);
}
