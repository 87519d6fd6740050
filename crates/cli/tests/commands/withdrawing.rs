//! An operator replaces an order to withdraw. Only one of the two may be paid.

use rustix::process::Signal;
use tallyfern_chain::ChainControl;
use tallyfern_deploy::deployment::{Deployment, WithdrawalWish};
use tallyfern_wire::RelayId;

use crate::month::{at_bank, bank, total};
use crate::old_disks::{control_chain, on_some_host};
use crate::rig::{Rehearsal, eventually};

fn withdraw(amount: u64, id: &str) -> String {
    format!("deploy withdraw relay-0 {amount} {} --id {id} --key signing.key --replace", bank())
}

async fn with_paused_chain() -> (Rehearsal, ChainControl) {
    let shell = Rehearsal::start("--block-ms 500 --relays 1 --replicas 1");
    let control = control_chain(&shell);
    // `deploy` would wait for a chain that does not mine at all.
    control.set_block_ms(Some(600_000)).await.unwrap();
    control.mine(3).await.unwrap();
    (shell, control)
}

/// Order `a`, of 700, which the relay has sent to the chain.
fn order_first(shell: &Rehearsal) {
    let command = shell.start(&withdraw(700, "a"));
    eventually(|| {
        let log = std::fs::read_to_string(on_some_host(shell, "logs/relay-0.0.log")).unwrap();
        log.contains("withdrawing").then_some(()).ok_or(log)
    });
    command.stop(Signal::KILL);
}

/// Order `b`, of 600.
fn order_second(shell: &Rehearsal) {
    let mut command = shell.start(&withdraw(600, "b"));
    command.read_until("is ordered");
    command.stop(Signal::KILL);
}

#[tokio::test]
async fn an_order_is_not_paid_beside_its_replacement_when_a_reorg_brings_its_coin_back() {
    let (shell, control) = with_paused_chain().await;
    // The order names this coin, as it has the size of a fee coin.
    let before = total(&shell, "paid_in");
    shell.ok("deploy fund relay-0 37500");
    control.mine(1).await.unwrap();
    eventually(|| (total(&shell, "paid_in") > before).then_some(()).ok_or("unpaid".into()));
    order_first(&shell);
    control.reorg(1).await.unwrap();
    eventually(|| shell.feed("books", ""));
    order_second(&shell);
    control.set_block_ms(Some(200)).await.unwrap();
    let answer = shell.feed(&withdraw(600, "b"), "");
    let paid = at_bank(&shell).await;
    match answer {
        Ok(_) => assert_eq!(paid, [600]),
        Err(error) => assert!(paid == [700] && error.contains("in its place"), "{paid:?} {error}"),
    }
}

#[tokio::test]
async fn an_order_that_was_paid_unseen_is_not_replaced() {
    let (shell, control) = with_paused_chain().await;
    order_first(&shell);
    control.set_block_ms(Some(200)).await.unwrap();
    shell.ok(&withdraw(700, "a"));
    shell.fails(&withdraw(600, "b"), 1, "withdrawal a was paid, so nothing is left to replace");
    assert_eq!(at_bank(&shell).await, [700]);
}

#[tokio::test]
async fn an_order_that_no_host_has_had_is_not_delivered_by_the_command_that_corrects_it() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1 --replicas 1");
    // As a command leaves it that is cut short just after it has signed.
    let mut deployment = Deployment::open(&shell.path("tallyfern-data")).unwrap();
    let (key, to) = (deployment.signing_key(&shell.path("signing.key")).unwrap(), bank().key());
    let (id, relay) = ("a".into(), RelayId(0));
    let wish = WithdrawalWish { id, relay, amount: Some(700), to, replaces: false };
    deployment.order_withdrawal(&wish, &key).await.unwrap();
    drop(deployment);
    for (id, cause) in [("a", "that of another withdrawal"), ("b", "withdrawal a is not paid yet")]
    {
        shell.fails(&withdraw(600, id).replace(" --replace", ""), 1, cause);
    }
    shell.ok(&withdraw(600, "b"));
    assert_eq!(at_bank(&shell).await, [600]);
}
