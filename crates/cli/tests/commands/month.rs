//! An operator's month: a change of fee, an upgrade, new keys, a withdrawal and the books.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyfern_wallet::phone::Address;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use crate::deploying::{Phones, status, wipe};
use crate::old_disks::{control_chain, on_some_host};
use crate::rig::{Rehearsal, Shell, assert_all_end, eventually};
use crate::{features, rotating};

pub fn bank() -> Address {
    Address::of(Secret([9; 32]).coin_key().public()).unwrap()
}

pub async fn at_bank(shell: &Shell) -> Vec<u64> {
    shell.chain().coins(&bank().key()).await.unwrap().iter().map(|coin| coin.amount).collect()
}

/// Of all the relays, whose books must reconcile.
pub fn total(shell: &Shell, line: &str) -> i64 {
    shell.json("books").iter().map(|it| it["period"][line].as_i64().unwrap()).sum()
}

#[track_caller]
pub fn assert_nothing_is_lost_or_won(shell: &Shell) {
    for books in shell.json("books") {
        for line in [
            "lost_on_payments",
            "recovered_on_payments",
            "lost_in_closes",
            "won_in_closes",
            "lost_coins",
        ] {
            assert_eq!(books["period"][line], 0, "{line}: {books}");
        }
    }
}

fn kill(shell: &Shell, node: &str) {
    let pid = std::fs::read_to_string(on_some_host(shell, &format!("logs/{node}.pid")));
    let pid = pid.unwrap().parse().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
    assert_all_end(&[pid]);
}

fn delivered(shell: &Shell, wallet: &str) -> Vec<Value> {
    shell.payments(wallet).into_iter().filter(|it| it["status"] == "delivered").collect()
}

#[tokio::test]
async fn an_operators_month_with_kills_ends_with_books_that_reconcile() {
    let (shell, (url, pushes)) = (Rehearsal::start("--block-ms 300"), features::push_gateway());
    let (phones, first) = (Phones::new(&shell), shell.directory());
    rotating::put_to_sleep(&shell);
    features::give_tokens(&shell);
    phones.pay_during(|| {
        rotating::replace_two_keys_with_kills(&shell, &first);
        shell.ok("deploy fee relay-0 --base 7 --ppm 2000 --key signing.key");
        features::roll_out(&shell, &url);
        let line =
            format!("deploy withdraw relay-0 5000 {} --id january --key signing.key", bank());
        let mut withdrawing = shell.start(&line);
        withdrawing.read_until("is ordered");
        withdrawing.stop(Signal::KILL);
        shell.ok(&line);
    });
    rotating::wake_up(&shell);
    assert_eq!(phones.settle(), 0);
    assert_eq!(at_bank(&shell).await, [5000]);

    // It was queued before the fee rose. No disk that saw it end is left.
    let queued = &delivered(&shell, "payer")[1];
    assert_eq!(queued["fee"], 1);
    for replica in ["relay-0.0", "relay-0.1", "relay-0.2"] {
        kill(&shell, replica);
        wipe(&shell, replica);
        shell.ok(&format!("deploy start {replica}"));
    }
    let answer = shell.ok(&format!("payment {}", queued["hash"].as_str().unwrap()));
    let amount = format!("amount   {}\n  fee      1\n", queued["amount"]);
    assert!(answer.contains("was delivered") && answer.contains(&amount), "{answer}");

    let paid = ["p0", "p1", "p2", "p3", "payer"].map(|it| delivered(&shell, it)).concat();
    let fees = Vec::from_iter(paid.iter().map(|it| it["fee"].as_i64().unwrap()));
    assert!(fees.contains(&7));
    assert_eq!(total(&shell, "payment_fees"), fees.iter().sum::<i64>());
    assert_eq!(total(&shell, "withdrawn"), -5000);
    assert_nothing_is_lost_or_won(&shell);
    features::assert_sleeper_is_woken(&shell, &pushes);
    assert_eq!(shell.force_closes().await, 0);
}

#[tokio::test]
async fn a_fee_is_lowered_and_a_withdrawal_outlasts_its_authority_and_an_outdated_plan() {
    let shell = Rehearsal::start("--block-ms 200 --replicas 1");
    let bob = shell.alice_and_bob();
    shell.fails("deploy fee relay-9 --base 0 --ppm 0 --key signing.key", 1, "has no relay-9");
    shell.fails("deploy fee relay-0 --base 0 --ppm 500000 --key signing.key", 2, "--ppm");
    shell.ok("deploy fee relay-0 --base 3 --ppm 0 --key signing.key");
    assert_eq!(shell.directory().serial, 2);
    shell.sync_until("alice", |_| true);
    shell.ok(&format!("wallet pay -w alice {bob} 90000 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_090_000);

    let withdraw =
        |amount, key| format!("deploy withdraw relay-0 {amount} {} --id a1 --key {key}", bank());
    let (path, old_plan) =
        ("tallyfern-data/deployment.toml", shell.read("tallyfern-data/deployment.toml"));
    shell.fails(&withdraw("900000000000000", "signing.key"), 1, "relay-0 can spare");
    let mut withdrawing = shell.start(&withdraw("700", "signing.key"));
    withdrawing.read_until("is ordered");
    withdrawing.stop(Signal::KILL);
    shell.ok("deploy rotate authority --key signing.key --new-key next.key");
    shell.fails(&withdraw("700", "signing.key"), 1, "has been replaced");
    shell.fails(&withdraw("701", "next.key"), 1, "that of another withdrawal");
    assert!(shell.ok(&withdraw("700", "next.key")).contains("It was paid in block"));
    let plan = shell.read(path);
    std::fs::write(shell.path(path), old_plan).unwrap();
    let repeated = shell.feed(&withdraw("700", "signing.key"), "");
    std::fs::write(shell.path(path), plan).unwrap();
    assert!(repeated.unwrap_err().contains("deploy fetch"));
    assert_eq!(at_bank(&shell).await, [700]);

    let csv = shell.ok("books relay-0 --csv");
    let (names, amounts) = csv.trim().split_once('\n').unwrap();
    let cells = Vec::from_iter(names.split(',').zip(amounts.split(',')));
    assert!(
        cells.contains(&("payment_fees", "3")) && cells.contains(&("withdrawn", "-700")),
        "{csv}"
    );
    let later = &shell.json("books relay-0 --from 2999-01-01")[0];
    assert_eq!(later["period"]["opening_balance"], later["held"]["total_held"]);
    assert_eq!(shell.json("books --to 2001-01-01")[0]["period"]["closing_balance"], 0);
    println!("{}", shell.ok("books"));
    shell.fails("books --from 2027-02-30", 2, "a date looks like");
    shell.ok("deploy stop relay-1 --force");
    shell.fails("books", 2, "no replica of relay-1 answers");
}

#[tokio::test]
async fn books_fail_while_a_relay_counts_a_coin_that_the_chain_lacks() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    let control = control_chain(&shell);
    let before = total(&shell, "paid_in");
    control.set_block_ms(None).await.unwrap();
    shell.ok("deploy fund relay-0 12345");
    control.mine(1).await.unwrap();
    eventually(|| {
        (total(&shell, "paid_in") == before + 12_345).then_some(()).ok_or("unpaid".into())
    });
    let height = shell.chain().tip().await.unwrap().height;
    eventually(|| {
        let status = status(&shell);
        let last = &status["relays"][0]["replicas"][2]["status"];
        (last["height"] == height).then_some(()).ok_or(last.to_string())
    });
    shell.ok("deploy stop relay-0.0 relay-0.1 --force");
    control.reorg(1).await.unwrap();
    shell.fails("books", 1, "do not reconcile");
}

fn withdraw(amount: u64) -> String {
    format!("deploy withdraw relay-0 {amount} {} --id {amount} --key signing.key", bank())
}

#[tokio::test]
async fn of_a_waiting_withdrawal_and_its_replacement_only_one_is_paid() {
    let shell = Rehearsal::start("--block-ms 200 --replicas 1");
    let control = control_chain(&shell);
    shell.alice_and_bob();
    control.set_block_txs(10).await.unwrap();
    control.flood(20, 10_000, 50.0).await.unwrap();
    let mut first = shell.start(&withdraw(100));
    first.read_until("is ordered");
    first.stop(Signal::KILL);
    shell.fails(&withdraw(200), 1, "withdrawal 100 is not paid yet");
    let mut second = shell.start(&format!("{} --replace", withdraw(200)));
    second.read_until("is ordered");
    second.stop(Signal::KILL);
    shell.ok("deploy apply");
    control.end_floods().await.unwrap();
    let is_paid = |&amount: &u64| match shell.feed(&withdraw(amount), "") {
        Ok(_) => true,
        Err(said) if said.contains("was not paid, and cannot be") => false,
        Err(said) => panic!("{said}"),
    };
    let paid = Vec::from_iter([100, 200].into_iter().filter(is_paid));
    assert_eq!((paid.len(), at_bank(&shell).await), (1, paid));

    // With all but its reserve gone, the relay still carries payments and takes changes.
    shell.ok(&format!("deploy withdraw relay-0 all {} --id rest --key signing.key", bank()));
    shell.ok(&format!("wallet pay -w alice {} 500 --wait 90", shell.invoice("bob")));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
    shell.ok("deploy fee relay-0 --base 2 --ppm 1000 --key signing.key");
    assert_nothing_is_lost_or_won(&shell);
}

#[tokio::test]
async fn a_withdrawal_whose_coin_has_long_been_undone_is_not_replaced() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1 --replicas 1");
    let control = control_chain(&shell);
    // No flood keeps the faucet's coin out, so that must be spent before the order names a coin.
    shell.ok(&withdraw(50));
    shell.ok(&withdraw(100));
    control.set_block_txs(10).await.unwrap();
    control.flood(20, 10_000, 500.0).await.unwrap();
    control.reorg(shell.chain().tip().await.unwrap().height).await.unwrap();
    control.mine(BURIED_BLOCKS + 1).await.unwrap();
    assert!(at_bank(&shell).await.is_empty());
    shell.fails(&format!("{} --replace", withdraw(200)), 1, "100 cannot be replaced");
    control.end_floods().await.unwrap();
    shell.ok(&withdraw(100));
    shell.ok(&withdraw(50));
    let mut paid = at_bank(&shell).await;
    paid.sort_unstable();
    assert_eq!(paid, [50, 100]);
}

/// A replica's store hears of a block up to a second after its leader.
#[tokio::test]
async fn commands_wait_for_a_relay_that_is_behind_the_chain_or_between_leaders() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    let control = control_chain(&shell);
    let before = total(&shell, "paid_in");
    shell.ok("deploy fund relay-0 12345");
    control.mine(100).await.unwrap();
    assert_eq!(total(&shell, "paid_in"), before + 12_345);

    control.mine(100).await.unwrap();
    shell.ok("deploy stop relay-0.0");
    shell.ok("deploy start relay-0.0");

    let leader = eventually(|| status(&shell)["relays"][0]["leader"].as_u64().ok_or("none".into()));
    kill(&shell, &format!("relay-0.{leader}"));
    let unknown = shell.command("payment 3f9a-07c2-55e1-b0d4").output().unwrap();
    assert_eq!(unknown.status.code(), Some(1), "{unknown:?}");
}
