//! `tallyfern remote`, with a folder and a loopback address for each machine.

use std::process::Command;

use crate::rig::{Hosts, Shell};

fn plan(shell: &Shell) -> [String; 3] {
    let own = Hosts::new();
    let hosts = [0, 1, 2].map(|number| own.get(number));
    shell.ok(&format!("remote plan script --out run --first-port 0 --hosts {}", hosts.join(",")));
    hosts
}

#[test]
fn a_run_drives_nodes_and_fleets_that_were_started_elsewhere_through_a_replaced_machine() {
    let machines = Shell::with_script(
        r#"{"world": {"phones": 4, "relays": 1, "towers": 3, "block_ms": 200, "penalty_window": 50}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000}
        {"t": -1, "op": "pay", "id": 2, "from": 3, "to": 2, "amount": 1000}
        {"t": 0, "op": "wake", "phone": 1}
        {"t": 1000, "op": "pay", "id": 3, "from": 1, "to": 2, "amount": 500}
        {"t": 2000, "op": "cheat", "phone": 3}
        {"t": 2000, "op": "breach", "relay": 0, "channels": 1}
        {"t": 3000, "op": "end"}"#,
    );
    let hosts = plan(&machines);
    for name in ["a", "b", "c", "new-c", "phones", "other"] {
        let mut copy = Command::new("cp");
        assert!(
            copy.current_dir(machines.path(""))
                .args(["-r", "run", name])
                .status()
                .unwrap()
                .success()
        );
    }
    let host =
        |dir: &str, place: usize| machines.start(&format!("remote host {dir} {}", hosts[place]));
    let (_a, _b, c) = (host("a", 0), host("b", 1), host("c", 2));

    let mut run = machines
        .start_with_progress("remote run run --listen 127.0.0.1:0 --fleets 2 --start-when go");
    let address = run.read_until("127.0.0.1:").rsplit(' ').next().unwrap().to_owned();
    let edited = machines.read("script") + "\n";
    std::fs::write(machines.path("other/script.jsonl"), edited).unwrap();
    machines.fails(&format!("remote fleet other --run {address}"), 2, "another script");
    let fleets = [1, 2].map(|threads| {
        machines.start(&format!("remote fleet phones --run {address} --threads {threads}"))
    });

    run.read_until("waiting for go");
    machines.fails("remote note run kill tower-0", 2, "has not begun");
    std::fs::write(machines.path("go"), "").unwrap();
    run.read_until("breach of 1 channels");
    drop(c);
    machines.ok(&format!("remote note run kill {}", hosts[2]));
    // The dead machine's nodes may hold their ports for a moment yet, and are then started again.
    let _c = host("new-c", 2);
    machines.ok(&format!("remote note run start {} --empty", hosts[2]));
    run.succeeds();
    fleets.into_iter().for_each(|fleet| fleet.succeeds());

    let report = machines.read_json("run/report.json");
    assert_eq!((&report["payments"], &report["chain_checked"]), (&3.into(), &true.into()));
    assert_eq!((&report["breaches"], &report["penalized"]), (&2.into(), &2.into()));
    assert!(report["cpu_s"]["relay"].as_f64() > Some(0.0), "{report}");
    for host in &hosts[..2] {
        let used = |key| report["servers"]["hosts"][host][key].as_f64();
        assert!(used("memory_mb") > Some(0.0) && used("packets_per_s") > Some(0.0), "{report}");
    }
    let killed = r#""op":"kill","nodes":["chain.2","tower-2","relay-0.2"]"#;
    assert!(machines.read("run/history.jsonl").contains(killed));
    machines.fails("remote run run --listen 127.0.0.1:0 --fleets 1", 2, "plan afresh");
}

#[test]
fn what_cannot_be_spread_is_refused_with_its_cause() {
    let killer = Shell::with_script(
        r#"{"world": {"phones": 2}}
        {"t": 0, "op": "kill", "node": "tower-0"}
        {"t": 0, "op": "end"}"#,
    );
    for cause in ["line 2", "remote note"] {
        killer.fails("remote plan script --out run --hosts a,b,c", 2, cause);
    }

    let machines = Shell::with_script("{\"world\": {\"phones\": 2}}\n{\"t\": 0, \"op\": \"end\"}");
    let refused = |hosts, cause| {
        machines.fails(&format!("remote plan script --out run --hosts {hosts}"), 2, cause)
    };
    refused("a,b", "3 hosts are needed");
    refused("a,b,A", "named twice");
    refused("a,b,c:22", "not a host's name");
    plan(&machines);
    machines.fails("remote host run elsewhere", 2, "the hosts are");
    machines.fails("remote note run kill elsewhere", 2, "no host or node");
    machines.fails("remote note run kill tower-0", 2, "has not begun");
}

#[test]
fn a_plan_keeps_each_relay_in_all_of_the_worlds_sites() {
    let shell = Shell::with_script(
        r#"{"world": {"phones": 40, "relays": 40, "towers": 60, "sites": 3}}
        {"t": 0, "op": "end"}"#,
    );
    let hosts = Vec::from_iter((0..12).map(|number| format!("h{number}")));
    let printed = shell.ok(&format!("remote plan script --out run --hosts {}", hosts.join(",")));
    for relay in 0..40 {
        let lines = printed.lines().filter(|line| line.contains(&format!(" relay-{relay}.")));
        let host = |line: &str| line[1..line.find(':').unwrap()].parse::<u8>().unwrap();
        let mut sites = Vec::from_iter(lines.map(|line| host(line) % 3));
        sites.sort_unstable();
        assert_eq!(sites, [0, 1, 2], "relay-{relay}");
    }
}
