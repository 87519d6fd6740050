//! `leave` sends all that the wallet has, wherever it lies.

use std::sync::Arc;
use std::time::Duration;

use tallyfern_wallet::phone::{Address, FolderKeystore, Key, Phone};
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use crate::rig::{KEY, MARKS, Rehearsal, SMALL_CLUSTER, Shell, eventually};

pub fn address(shell: &Shell, wallet: &str) -> Address {
    shell.ok(&format!("wallet deposit -w {wallet} --offline")).parse().unwrap()
}

pub async fn worth(shell: &Shell, at: Address) -> u64 {
    shell.chain().coins(&at.key()).await.unwrap().iter().map(|coin| coin.amount).sum()
}

#[tokio::test]
async fn coins_at_the_address_leave_with_the_channel_and_a_repeat_has_nothing_to_do() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let [own, to] = ["alice", "bob"].map(|name| address(&shell, name));
    shell.chain().faucet(vec![(own.key(), 2000); 36]).await.unwrap();
    shell.control().mine(1).await.unwrap();

    for _ in 0..2 {
        let balance = shell.json(&format!("wallet leave -w alice {to} --wait 90")).pop().unwrap();
        assert_eq!((&balance["status"], &balance["on_chain"]), (&"closed".into(), &0.into()));
        assert_eq!(worth(&shell, own).await, 0);
        assert_eq!(worth(&shell, to).await, 1_000_000 + 36 * 2000 - 4 * SPLICE_FEE);
    }
    let left = shell.transfers("alice").into_iter().filter(|(status, _)| status == "left");
    assert_eq!(left.map(|(_, change)| change).sum::<i64>(), -1_072_000);
}

#[tokio::test]
async fn a_small_hold_that_came_back_after_a_close_leaves_too() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 5"));
    let (bob, to) = (shell.alice_and_bob(), address(&shell, "bob"));
    shell.ok(&format!("wallet pay -w alice {bob} 500 --expiry 1260"));
    shell.ok("wallet close -w alice --wait 90");
    shell.sync_until("alice", |it| it["spendable"] != 0);
    shell.control().mine(1170).await.unwrap();
    let before = shell.sync_until("alice", |it| {
        it["sending"] == 0 && it["closing"] == 0 && it["spendable"] != 0 && it["on_chain"] != 0
    });
    let [in_channel, hold] = ["spendable", "on_chain"].map(|it| before[it].as_u64().unwrap());
    assert!(hold < SPLICE_FEE, "{before}");

    let leave = format!("wallet leave -w alice {to} --wait 90 --json");
    assert!(
        eventually(|| shell.feed(&leave, "")).ends_with("\"on_chain\":0,\"exit_height\":null}\n")
    );
    assert!(worth(&shell, to).await > in_channel + hold / 2);
    assert!(shell.transfers("alice").iter().all(|(status, _)| status != "corrected"));
}

#[tokio::test]
async fn leaving_is_not_finished_until_a_close_has_paid_out() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 900"));
    shell.alice_and_bob();
    let to = address(&shell, "bob");
    shell.ok("wallet close -w alice --wait 90");
    shell.fails(&format!("wallet leave -w alice {to} --wait 90"), 1, "has yet to pay out");

    shell.control().mine(900).await.unwrap();
    let balance = shell.sync_until("alice", |it| it["closing"] == 0);
    assert_eq!((&balance["status"], &balance["on_chain"]), (&"closed".into(), &0.into()));
    assert!(worth(&shell, to).await > 998_000);
}

#[test]
fn a_withdrawal_to_the_wallets_own_address_is_not_shown_as_reversed() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w bob --wait 90");
    shell.ok("wallet leave -w bob --wait 90");
    shell.ok(&format!("wallet withdraw -w bob 5000 {} --wait 90", address(&shell, "bob")));
    let is_reversed = shell.transfers("bob").iter().any(|it| it.0 == "reversed");
    assert!(!is_reversed, "its own coins are shown as reversed");
}

/// The old channel's penalty window lasts for the whole test.
const LONG_WINDOW: &str = "--replicas 1 --block-ms 200 --penalty-window 5000";

/// Bob's words are restored as `new`, which leaves. Gives Bob's invoice, and what `leave` said.
fn restore_and_leave(shell: &Shell) -> (String, Result<String, String>) {
    let (bob, to) = (shell.alice_and_bob(), address(shell, "alice"));
    shell.feed("wallet restore -w new --wait 90", &shell.ok("wallet words -w bob")).unwrap();
    shell.sync_until("new", |it| it["spendable"] != 0);
    (bob, shell.feed(&format!("wallet leave -w new {to} --wait 90"), ""))
}

fn assert_collects(shell: &Shell, wallet: &str, invoice: &str) {
    shell.ok(&format!("wallet pay -w alice {invoice} 2500 --wait 90"));
    shell.feed(&format!("wallet sync -w {wallet} --stay --wait 30"), "").ok();
    assert!(shell.statuses(wallet) == ["received"], "it is not paid within the penalty window");
}

#[test]
fn leaving_after_a_restore_succeeds_once_all_is_sent() {
    let shell = Shell::new();
    let _up = shell.up(LONG_WINDOW);
    let (_, left) = restore_and_leave(&shell);
    let balance = shell.balance("new");
    assert!(["spendable", "closing", "on_chain"].iter().all(|it| balance[it] == 0), "{balance}");
    left.unwrap();
}

#[test]
fn a_wallet_that_has_left_is_paid_after_a_restore() {
    let shell = Shell::new();
    let _up = shell.up(LONG_WINDOW);
    let (bob, _) = restore_and_leave(&shell);
    assert_collects(&shell, "new", &bob);
}

#[test]
fn a_wallet_that_has_left_is_paid_after_a_close() {
    let shell = Shell::new();
    let _up = shell.up(LONG_WINDOW);
    let (bob, to) = (shell.alice_and_bob(), address(&shell, "alice"));
    shell.ok("wallet close -w bob --wait 90");
    shell.fails(&format!("wallet leave -w bob {to} --wait 90"), 1, "has yet to pay out");
    assert_collects(&shell, "bob", &bob);
}

#[test]
fn a_leave_that_waits_for_a_close_comes_back_for_each_payment_of_one_sync() {
    let shell = Shell::new();
    let _up = shell.up(LONG_WINDOW);
    let bob = shell.alice_and_bob();
    shell.ok("wallet close -w bob --wait 90");
    shell.ok("wallet deposit -w bob --faucet 50000 --wait 90");
    shell.fails("wallet leave -w bob --wait 90", 1, "has yet to pay out");
    shell.ok(&format!("wallet pay -w alice {bob} 2500 --wait 90"));
    let mut shop = shell.start("wallet sync -w bob --stay --wait 90 --json");
    shop.read_until(r#""received""#);
    shop.read_until(r#""closed""#);
    shell.ok(&format!("wallet pay -w alice {bob} 3500 --wait 90"));
    assert!(shop.read_until(r#""received""#).contains(r#""amount":3500"#));
}

#[tokio::test]
async fn a_payment_does_not_call_off_a_leave_that_waits_for_a_close() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 900"));
    let (bob, to) = (shell.alice_and_bob(), address(&shell, "alice"));
    shell.ok("wallet close -w bob --wait 90");
    shell.fails(&format!("wallet leave -w bob {to} --wait 90"), 1, "has yet to pay out");
    shell.ok(&format!("wallet pay -w alice {bob} 25000 --wait 90"));
    shell.ok("wallet sync -w bob --wait 90");
    assert_eq!(shell.statuses("bob"), ["received"]);

    shell.control().mine(900).await.unwrap();
    shell.sync_until("bob", |it| it["closing"] == 0 && it["status"] == "closed");
    assert!(worth(&shell, to).await > 1_023_000);
    assert!(shell.transfers("bob").iter().all(|it| it.0 != "corrected" && it.0 != "reversed"));
}

/// Bob has only plain coins, and a payment is held for him. Gives Alice's address.
fn hold_for_one_who_has_left(shell: &Shell) -> Address {
    let bob = shell.alice_and_bob();
    shell.ok("wallet leave -w bob --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 25000 --wait 90"));
    address(shell, "alice")
}

#[tokio::test]
async fn a_leave_sends_on_a_held_payment_that_its_relay_has_told_of() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let to = hold_for_one_who_has_left(&shell);
    // With no blocks, the leave cannot finish before the relay has answered.
    shell.control().set_block_ms(None).await.unwrap();
    let (mut phone, budget) = (open_phone(&shell, "bob"), Duration::from_secs(90));
    phone.leave(to).unwrap();
    assert!(phone.run_until(budget, drop, |it| it.wallet().has_reached_relay()).await.unwrap());
    shell.control().set_block_ms(Some(200)).await.unwrap();
    assert!(phone.run_until(budget, drop, |it| !it.is_leaving()).await.unwrap());
    assert_eq!(worth(&shell, to).await, 1_025_000 - SPLICE_FEE);
    assert_eq!(phone.wallet().holdings().total(), 0);
}

#[tokio::test]
async fn a_silent_relay_holds_no_leave_up_and_its_held_payment_is_collected_later() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let to = hold_for_one_who_has_left(&shell);
    shell.ok("deploy stop --force relay-0 relay-1");
    shell.ok(&format!("wallet leave -w bob {to} --wait 90"));
    assert_eq!(shell.balance("bob")["pending"], 0);

    shell.ok("deploy start relay-0 relay-1");
    shell.sync_until("bob", |it| it["spendable"] == 25_000);
    assert_eq!(shell.statuses("bob"), ["received"]);
    assert_eq!(worth(&shell, to).await, 1_000_000 - SPLICE_FEE);
}

#[tokio::test]
async fn a_leave_that_has_succeeded_sends_no_later_coins_on() {
    let shell = Shell::new();
    let _up = shell.up(LONG_WINDOW);
    restore_and_leave(&shell).1.unwrap();
    let own = address(&shell, "new");
    shell.chain().faucet(vec![(own.key(), 50_000)]).await.unwrap();
    shell.control().mine(101).await.unwrap();
    let balance = shell.json("wallet sync -w new --wait 90").pop().unwrap();
    assert!(balance["on_chain"] == 50_000, "they have gone to the old address: {balance}");
}

#[tokio::test]
async fn a_deposit_calls_off_a_leave_that_has_come_back_for_a_payment() {
    let shell = Shell::new();
    let _up = shell.up(LONG_WINDOW);
    let (bob, to) = (shell.alice_and_bob(), address(&shell, "alice"));
    shell.ok("wallet close -w bob --wait 90");
    shell.fails(&format!("wallet leave -w bob {to} --wait 90"), 1, "has yet to pay out");
    shell.ok(&format!("wallet pay -w alice {bob} 2500 --wait 90"));
    shell.control().set_block_ms(None).await.unwrap();
    eventually(|| {
        shell.feed("wallet sync -w bob --wait 3", "").ok();
        let balance = shell.balance("bob");
        if balance["status"] == "opening" { Ok(()) } else { Err(balance.to_string()) }
    });
    shell.control().set_block_ms(Some(200)).await.unwrap();
    shell.ok("wallet deposit -w bob --faucet 50000 --wait 90");
    assert!(worth(&shell, to).await == 0, "the deposit has gone to the old address");
    assert_eq!(shell.balance("bob")["status"], "open");
}

#[tokio::test]
async fn a_deposit_after_a_leave_that_was_cut_short_stays() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    shell.ok("wallet new -w carol --wait 90");
    let to = address(&shell, "carol");
    // Bob has only coins, and Alice a channel.
    shell.ok("wallet leave -w bob --wait 90");
    shell.control().set_block_ms(None).await.unwrap();
    for name in ["alice", "bob"] {
        eventually(|| {
            shell.feed(&format!("wallet leave -w {name} {to} --wait 3"), "").unwrap_err();
            let balance = shell.balance(name);
            let is_cut = balance["status"] == "leaving" || balance["status"] == "closing";
            if is_cut { Ok(()) } else { Err(balance.to_string()) }
        });
    }
    shell.control().set_block_ms(Some(200)).await.unwrap();
    for name in ["alice", "bob"] {
        shell.ok(&format!("wallet deposit -w {name} --faucet 50000 --wait 90"));
        let balance = shell.balance(name);
        assert!(balance["spendable"] == 50_000, "{name}'s deposit has left too: {balance}");
    }
    assert_eq!(worth(&shell, to).await, 2_000_000 - SPLICE_FEE);
}

#[tokio::test]
async fn a_restore_of_a_copy_revives_no_old_leave() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 5"));
    let (bob, to) = (shell.alice_and_bob(), address(&shell, "bob"));
    shell.ok(&format!("wallet pay -w alice {bob} 5000 --expiry 1230 --wait 90"));
    shell.fails(&format!("wallet leave -w alice {to} --wait 90"), 1, "still held");
    shell.copy_wallet("alice", "copy");
    std::fs::remove_dir_all(shell.path(MARKS)).unwrap();

    shell.feed("wallet restore -w copy --wait 90", &shell.ok("wallet words -w copy")).unwrap();
    shell.control().mine(1170).await.unwrap();
    let balance = shell.sync_until("copy", |it| it["closing"] == 0 && it["sending"] == 0);
    let kept = ["spendable", "on_chain"].map(|it| balance[it].as_u64().unwrap());
    assert!(kept.iter().sum::<u64>() > 990_000, "it has gone to the old address: {balance}");
}

#[tokio::test]
async fn a_leave_that_is_only_repeated_sends_what_a_close_pays_out() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 900"));
    shell.alice_and_bob();
    let to = address(&shell, "bob");
    shell.ok("wallet close -w alice --wait 90");
    let leave = format!("wallet leave -w alice {to} --wait 90");
    shell.fails(&leave, 1, "has yet to pay out");

    shell.control().mine(900).await.unwrap();
    for _ in 0..10 {
        if shell.feed(&leave, "").is_ok() {
            break;
        }
        shell.control().mine(10).await.unwrap();
    }
    assert!(worth(&shell, to).await > 998_000, "it never reads the close");
}

#[tokio::test]
async fn a_deposit_lets_a_withdrawal_with_no_channel_finish_first() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let [own, to] = ["alice", "bob"].map(|name| address(&shell, name));
    shell.ok("wallet leave -w alice --wait 90");
    shell.control().set_block_ms(None).await.unwrap();
    shell.control().mine(101).await.unwrap();
    eventually(|| {
        shell.feed(&format!("wallet withdraw -w alice 9000 {to} --id 1 --wait 1"), "").unwrap_err();
        let balance = shell.balance("alice");
        if balance["withdrawing"] != 0 { Ok(()) } else { Err(balance.to_string()) }
    });
    let deposit = "wallet deposit -w alice --faucet 50000";
    shell.fails(&format!("{deposit} --wait 1"), 1, "an earlier withdrawal is not finished");

    shell.control().set_block_ms(Some(200)).await.unwrap();
    shell.ok(&format!("{deposit} --wait 90"));
    shell.sync_until("alice", |it| it["on_chain"] == 0);
    assert_eq!((worth(&shell, own).await, worth(&shell, to).await), (0, 9000));
    assert_eq!(shell.balance("alice")["spendable"], 1_050_000 - 9000 - SPLICE_FEE);
}

#[tokio::test]
async fn a_leave_that_is_called_off_before_it_has_signed_takes_no_later_coins() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let [own, to] = ["alice", "bob"].map(|name| address(&shell, name));
    shell.ok("wallet leave -w alice --wait 90");
    // As a `leave` that is killed at once, and a `deposit` that does not reach the chain.
    let mut phone = open_phone(&shell, "alice");
    phone.leave(to).and_then(|()| phone.call_off_leave()).unwrap();
    drop(phone);
    shell.chain().faucet(vec![(own.key(), 50_000)]).await.unwrap();
    shell.control().mine(1).await.unwrap();

    shell.fails(&format!("wallet withdraw -w alice 9000 {to} --wait 90"), 1, "is not finished");
    let balance = shell.sync_until("alice", |it| it["status"] == "closed");
    assert!(balance["on_chain"] == 1_050_000, "they have gone to the old address: {balance}");
    assert_eq!(worth(&shell, to).await, 0);
}

#[tokio::test]
async fn a_deposit_that_an_app_finds_stays_out_of_a_leave_that_was_cut_short() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let to = address(&shell, "bob");
    let mut phone = open_phone(&shell, "alice");
    let (own, budget) = (phone.wallet().address(), Duration::from_secs(90));
    phone.leave(to).unwrap();
    phone.find_coins().await.unwrap();
    assert!(phone.is_leaving(), "a look that finds nothing is no deposit");
    assert!(phone.run_until(budget, drop, |it| it.wallet().is_closed()).await.unwrap());
    phone.go_offline().await;

    shell.chain().faucet(vec![(own.key(), 50_000)]).await.unwrap();
    shell.control().mine(1).await.unwrap();
    phone.find_coins().await.unwrap();
    drop(phone);
    let mut phone = open_phone(&shell, "alice");
    assert!(phone.is_leaving(), "a stranger's coin calls the leave off");
    assert!(phone.sync(budget, drop).await.unwrap());
    assert_eq!((worth(&shell, own).await, worth(&shell, to).await), (50_000, 1_000_000));
    assert_eq!((phone.is_leaving(), phone.wallet().holdings().on_chain), (false, 50_000));

    phone.withdraw_as(1, 5000, to).unwrap();
    let refusal = phone.open_with_coins().unwrap_err().to_string();
    assert!(refusal.contains("a withdrawal or a leave is under way"), "{refusal}");
    let is_paid = |it: &Phone| it.wallet().awaited_withdrawal() == 0;
    shell.control().mine(BURIED_BLOCKS).await.unwrap();
    assert!(phone.run_until(budget, drop, is_paid).await.unwrap());

    // The faucet's coin comes even if its call is cut short.
    phone.leave(own).unwrap();
    phone.ask_faucet_as(1, 2000).await.unwrap();
    assert!(!phone.is_leaving());
}

pub fn open_phone(shell: &Shell, wallet: &str) -> Phone {
    let key = Key::Raw(serde_json::from_value(shell.read(KEY).trim().into()).unwrap());
    let marks = Arc::new(FolderKeystore::new(shell.path(MARKS)));
    Phone::open(&shell.wallet_file(wallet), &key, marks).unwrap()
}

async fn assert_a_leave_outlasts_a_look_at_an_earlier_coin(amount: u64) {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w alice --wait 90");
    let mut phone = open_phone(&shell, "alice");
    let own = phone.wallet().address();
    shell.chain().faucet(vec![(own.key(), amount)]).await.unwrap();
    shell.control().mine(1).await.unwrap();
    phone.leave(own).unwrap();
    phone.find_coins().await.unwrap();
    assert!(phone.is_leaving(), "the leave is called off");
}

#[tokio::test]
async fn a_coin_too_small_to_deposit_calls_no_leave_off() {
    assert_a_leave_outlasts_a_look_at_an_earlier_coin(2 * SPLICE_FEE).await;
}

#[tokio::test]
async fn a_coin_from_before_a_leave_does_not_call_it_off() {
    assert_a_leave_outlasts_a_look_at_an_earlier_coin(50_000).await;
}

#[tokio::test]
async fn a_restore_finds_the_coins_that_came_after_a_leave_was_called_off() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w bob --wait 90");
    assert!(up.stop(rustix::process::Signal::TERM).success());
    shell.feed("wallet new -w alice --balance 0 --wait 1", "").unwrap_err();
    let [own, to] = ["alice", "bob"].map(|name| address(&shell, name));
    let mut phone = open_phone(&shell, "alice");
    phone.leave(to).and_then(|()| phone.call_off_leave()).unwrap();
    drop(phone);
    let _up = shell.up("");
    shell.chain().faucet(vec![(own.key(), 50_000)]).await.unwrap();
    shell.control().mine(1).await.unwrap();

    shell.feed("wallet restore -w alice --wait 90", &shell.ok("wallet words -w alice")).unwrap();
    assert_eq!(shell.balance("alice")["on_chain"], 50_000);
}

/// Bob's wake ends as he turns from his relay to the next, which has yet to hear of him.
async fn stop_in_mid_move(shell: &Shell) {
    let mut phone = open_phone(shell, "bob");
    let has_moved = |it: &Phone| it.wallet().relay() == RelayId(0);
    assert!(phone.run_until(Duration::from_secs(90), drop, has_moved).await.unwrap());
}

#[tokio::test]
async fn a_leave_in_mid_move_from_an_abandoned_relay_finishes() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 40"));
    shell.alice_and_bob();
    let to = address(&shell, "alice");
    shell.ok("relays abandon 1 --force --wait 90");
    stop_in_mid_move(&shell).await;

    let left = shell.feed(&format!("wallet leave -w bob {to} --wait 90"), "");
    assert!(left.as_ref().err().is_none_or(|it| it.contains("has yet to pay out")), "{left:?}");
    assert_eq!(shell.balance("bob")["status"], "closed");
    eventually(|| shell.feed(&format!("wallet leave -w bob {to} --wait 90"), ""));
    assert!(worth(&shell, to).await > 990_000);
}

/// Gives the invoice that Bob had printed before.
async fn leave_in_mid_move(shell: &Shell) -> String {
    let printed = shell.alice_and_bob();
    shell.ok("relays drain 1");
    stop_in_mid_move(shell).await;
    eventually(|| shell.feed("wallet leave -w bob --wait 90", ""));
    printed
}

#[tokio::test]
async fn a_wallet_that_has_left_in_mid_move_shows_no_invoice_until_a_deposit() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let printed = leave_in_mid_move(&shell).await;
    shell.fails("wallet invoice -w bob", 1, "`deposit`");

    shell.ok("wallet deposit -w bob --wait 90");
    assert_ne!(shell.invoice("bob"), printed);
    shell.ok(&format!("wallet pay -w alice {printed} 2500 --wait 90"));
    shell.sync_until("bob", |_| shell.statuses("bob") == ["received"]);
}

#[tokio::test]
async fn a_wallet_that_has_left_in_mid_move_is_paid() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let printed = leave_in_mid_move(&shell).await;
    shell.ok(&format!("wallet pay -w alice {printed} 2500 --wait 90"));
    (0..3).for_each(|_| _ = shell.ok("wallet sync -w bob --wait 90"));
    assert!(!shell.statuses("bob").is_empty(), "its syncs succeed, and collect nothing");
}

/// As a daemon does whenever a call comes.
#[tokio::test]
async fn a_wallet_that_has_left_finds_its_coins_though_each_of_its_steps_is_dropped() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    shell.ok(&format!("wallet leave -w alice {} --wait 90", address(&shell, "bob")));
    let mut phone = open_phone(&shell, "alice");
    shell.chain().faucet(vec![(phone.wallet().address().key(), 5000)]).await.unwrap();
    shell.control().mine(1).await.unwrap();
    for _ in 0..6000 {
        tokio::select! {
            biased;
            stepped = phone.step() => stepped.unwrap(),
            () = std::future::ready(()) => {}
        }
        if phone.wallet().coins().any(|it| it.amount == 5000) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("it has not looked");
}
