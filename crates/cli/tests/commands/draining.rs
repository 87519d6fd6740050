//! The operator's commands while 0.6.2 still runs. Stand-ins answer for its nodes.

use std::fs;

use serde_json::{Value, json};
use tallyfern_deploy::Node;
use tallyfern_deploy::deployment::Deployment;
use tallyfern_wire::RelayId;
use tallyfern_wire::config::read_toml;

use crate::hosts::Machines;
use crate::unfinished::answer_with;

/// What a leader of 0.6.2 answered while it held one payment.
const LEADER: &str = include_str!("../releases/deployed/0.6.2-leader.json");

fn open(machines: &Machines) -> Deployment {
    Deployment::open(&machines.shell.path("tallyfern-data")).unwrap()
}

/// Only the chain is real.
fn with_a_held_payment() -> Machines {
    let machines = Machines::plan("--block-ms 300 --relays 1");
    machines.deploy("apply chain");
    for host in 0..3 {
        fs::remove_file(machines.path(host, "root/bin/tallyfern")).unwrap();
        let started = machines.path(host, &format!("run/tallyfern-relay-0.{host}.service.pid"));
        answer_with(
            open(&machines).addresses(Node::Replica(RelayId(0), host as u8)).2,
            move || {
                let mut status: Value = serde_json::from_str(LEADER).unwrap();
                let run =
                    fs::read_to_string(&started).unwrap_or_default().trim().parse().unwrap_or(0);
                (status["run"], status["replica"]) = (json!(run), json!(host));
                // So it never lags.
                status["height"] = json!(1_000_000);
                if host > 0 {
                    status["leader"] = Value::Null;
                }
                status
            },
        );
    }
    machines
}

#[test]
fn a_forced_stop_is_refused_while_0_6_2_holds_a_payment() {
    let machines = with_a_held_payment();
    let runs = |it| machines.run(it, &format!("systemctl is-active tallyfern-chain.{it}.service"));
    machines.shell.fails(&Machines::line("stop --force"), 1, "deploy drain-payments");
    assert!((0..3).all(runs));
    machines.deploy("stop --force --move-cutoffs");
    assert!(!(0..3).any(runs));
}

struct SingleChain;

impl tallyfern_admin::Source for SingleChain {
    async fn status(&self) -> anyhow::Result<tallyfern_admin::Role> {
        let status = json!({"role": "chain", "height": 7, "mempool_txs": 0, "fee_rate": 1});
        Ok(serde_json::from_value(status)?)
    }
}

#[test]
fn status_finds_the_single_chain_that_still_runs_after_replicate_chain() {
    let machines = Machines::of_0_6_2();
    let config: Value = read_toml(&machines.path(0, "root/config/chain.toml")).unwrap();
    let admin = serde_json::from_value(config["admin"].clone()).unwrap();
    machines.deploy("replicate-chain --key signing.key");
    let chain = || {
        let printed = machines.shell.command("status --json").output().unwrap().stdout;
        let status: Value = serde_json::from_slice(&printed).unwrap();
        (status["chain"]["status"]["height"].as_u64(), status["chain_slack"].as_i64() >= Some(0))
    };
    assert_eq!(chain(), (None, false));
    let (runtime, folder) = (tokio::runtime::Runtime::new().unwrap(), machines.shell.path(""));
    let _chain = runtime.block_on(tallyfern_admin::serve(admin, &folder, SingleChain)).unwrap();
    assert_eq!(chain(), (Some(7), true));
}
