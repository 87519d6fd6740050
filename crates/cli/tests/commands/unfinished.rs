//! An operator's command says that it is done only when it is.

use tallyfern_deploy::deployment::{Deployment, WithdrawalWish};
use tallyfern_wallet::phone::Address;
use tallyfern_wire::RelayId;

use crate::hosts::Machines;
use crate::month::bank;
use crate::rig::{PATIENCE, Rehearsal, eventually};

const SMALL: &str = "--block-ms 200 --relays 1 --replicas 1";

#[test]
fn a_fee_cut_that_is_cut_short_and_taken_back_is_not_honoured() {
    let shell = Rehearsal::start(SMALL);
    let fee = |rate| format!("deploy fee relay-0 {rate} --key signing.key");
    shell.start(&fee("--base 0 --ppm 0")).read_until("Taking directory");
    shell.ok(&fee("--base 1 --ppm 1000 --grace-days 0"));
    assert!(shell.directory().treasury.honoured.is_empty());
}

#[tokio::test]
async fn a_withdrawal_that_was_replaced_names_the_one_in_its_place() {
    let shell = Rehearsal::start(SMALL);
    let mut deployment = Deployment::open(&shell.path("tallyfern-data")).unwrap();
    let key = deployment.signing_key(&shell.path("signing.key")).unwrap();
    let (relay, to) = (RelayId(0), bank().to_string().parse::<Address>().unwrap().key());
    let network = deployment.network();
    // An order lapses with its coin, and a new relay first splits its large ones.
    let waited = tokio::time::timeout(PATIENCE, async {
        while network
            .books(relay, 0)
            .await
            .unwrap()
            .quiet_coin
            .is_none_or(|it| it.amount > 1_000_000)
        {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    });
    waited.await.unwrap();
    let wish = |id: &str, amount| WithdrawalWish {
        id: id.into(),
        relay,
        amount: Some(amount),
        to,
        replaces: id == "b",
    };
    for wish in [wish("a", 5000), wish("b", 6000), wish("b", 6000)] {
        deployment.order_withdrawal(&wish, &key).await.unwrap();
    }
    let refusal = deployment.order_withdrawal(&wish("a", 5000), &key).await.unwrap_err();
    assert!(refusal.to_string().contains("withdrawal b has replaced it"), "{refusal}");
}

#[test]
fn a_forced_stop_stops_what_it_reaches_and_names_the_rest() {
    let machines = Machines::plan("--block-ms 300");
    machines.deploy("apply chain");
    std::fs::write(machines.path(1, "dead"), "").unwrap();
    machines.shell.fails(&Machines::line("stop --force"), 1, &machines.names[1]);
    for host in [0, 2] {
        let asked = format!("systemctl is-active tallyfern-chain.{host}.service");
        assert!(!machines.run(host, &asked), "chain.{host} still runs");
    }
}

#[test]
fn a_receipt_from_before_the_upgrade_outlasts_each_disk_in_turn() {
    let machines = Machines::of_0_6_2();
    let shell = &machines.shell;
    // As 0.6.2 noted a delivery at block 9.
    let receipt = [[0xab; 8], [1, 0, 9, 0, 0, 0, 0, 0]].concat();
    std::fs::write(machines.path(1, "root/data/relay-0.1/receipts"), receipt).unwrap();
    machines.deploy("apply");
    for host in [1, 0, 2] {
        eventually(|| shell.feed(&Machines::line(&format!("stop relay-0.{host}")), ""));
        std::fs::remove_dir_all(machines.path(host, &format!("root/data/relay-0.{host}"))).unwrap();
        assert!(shell.ok("payment abab-abab-abab-abab").contains("was delivered at block 9"));
        // The silent replica may have a file that was never copied.
        shell.fails("payment 0000-0000-0000-0000", 2, "");
        machines.deploy(&format!("start relay-0.{host}"));
    }
}
