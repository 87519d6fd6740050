//! A run's report and `status` name the step and the nodes that have slow disks.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::rig::{Shell, eventually};

/// Phone 0 of relay 0 pays phone 1 of relay 1, while those nodes' fsyncs take so long.
fn servers_with_slow(nodes: &str, fsync_ms: u32) -> Value {
    let shell = Shell::with_script(
        r#"{"world": {"phones": 2, "relays": 2, "towers": 4, "margins": "long"}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000}
        {"t": 3000, "op": "wake", "phone": 0}
        {"t": 3000, "op": "wake", "phone": 1}
        {"t": 3000, "op": "pay", "id": 2, "from": 0, "to": 1, "amount": 1000}
        {"t": 45000, "op": "sleep", "phone": 1}
        {"t": 47000, "op": "end"}"#,
    );
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/slow_disks.c");
    let mut build = shell.command_of("cc");
    assert!(build.args(["-shared", "-fPIC", "-o", "slow.so", source]).status().unwrap().success());
    let mut run = shell.command("run script --out run");
    run.env("LD_PRELOAD", shell.path("slow.so")).env("SLOW_NODES", format!("config/{nodes}"));
    run.env("SLOW_MS", fsync_ms.to_string()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut run = run.spawn().unwrap();
    for line in BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap) {
        if line.starts_with("playing") {
            fs::write(shell.path("slow"), "").unwrap();
            eventually(|| {
                let printed = shell.command("status --data run").output().unwrap().stdout;
                let printed = String::from_utf8(printed).unwrap();
                let names_one = |it: &str| it.contains(nodes) && it.ends_with("ms to write");
                printed.lines().any(names_one).then_some(()).ok_or(printed)
            });
        } else if line == "draining" {
            fs::remove_file(shell.path("slow")).unwrap();
        }
    }
    // A payment may miss its 30 s.
    assert!(matches!(run.wait().unwrap().code(), Some(0 | 1)));
    shell.read_json("run/report.json")["servers"].take()
}

#[track_caller]
fn assert_slowest(steps: &Value, step: &str, nodes: &str) {
    let (slowest, is_one) = (&steps["slowest"], |it: &Value| it.as_str().unwrap().contains(nodes));
    assert_eq!(slowest["step"], step, "{steps}");
    let named = slowest["nodes"].as_array().unwrap();
    assert!(named.len() >= 2 && named.iter().all(is_one), "{steps}");
}

#[test]
fn slow_disks_at_the_payers_relay_are_named_and_not_the_payees() {
    let servers = servers_with_slow("relay-0.", 900);
    assert_slowest(&servers["saved"], "commits", "relay-0.");
    assert_slowest(&servers["paid"], "trunks", "relay-0.");
}

#[test]
fn slow_disks_at_the_towers_are_named() {
    assert_slowest(&servers_with_slow("tower-", 2500)["paid"], "towers", "tower-");
}

#[test]
fn slow_disks_at_the_payees_relay_are_named() {
    assert_slowest(&servers_with_slow("relay-1.", 3000)["paid"], "commits", "relay-1.");
}
