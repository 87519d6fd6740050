//! `tallyfern remote`, with a folder and a loopback address for each machine.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

const HOSTS: [&str; 3] = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];

/// Killed when dropped, as by a power cut.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

struct Machines(TempDir);

impl Machines {
    fn new(script: &str) -> Self {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("script"), script).unwrap();
        Self(dir)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallyfern"));
        command.current_dir(self.0.path()).arg("remote").args(words.split(' '));
        command
    }

    fn start(&self, words: &str) -> Process {
        Process(self.command(words).spawn().unwrap())
    }

    fn succeed(&self, words: &str) {
        assert!(self.command(words).status().unwrap().success(), "{words}");
    }

    fn refusal(&self, words: &str) -> String {
        let output = self.command(words).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{words}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn plan(&self) {
        self.succeed(&format!("plan script --out run --first-port 0 --hosts {}", HOSTS.join(",")));
    }

    fn copy_plan(&self, to: &str) {
        let mut copy = Command::new("cp");
        assert!(
            copy.current_dir(self.0.path()).args(["-r", "run", to]).status().unwrap().success()
        );
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }
}

#[test]
fn a_run_drives_nodes_and_fleets_that_were_started_elsewhere_through_a_replaced_machine() {
    let machines = Machines::new(
        r#"{"world": {"phones": 4, "relays": 1, "towers": 3, "block_ms": 200, "penalty_window": 50}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000}
        {"t": -1, "op": "pay", "id": 2, "from": 3, "to": 2, "amount": 1000}
        {"t": 0, "op": "wake", "phone": 1}
        {"t": 1000, "op": "pay", "id": 3, "from": 1, "to": 2, "amount": 500}
        {"t": 2000, "op": "cheat", "phone": 3}
        {"t": 2000, "op": "breach", "relay": 0, "channels": 1}
        {"t": 3000, "op": "end"}"#,
    );
    machines.plan();
    ["a", "b", "c", "new-c", "phones", "other"].iter().for_each(|name| machines.copy_plan(name));
    let host = |dir: &str, place: usize| machines.start(&format!("host {dir} {}", HOSTS[place]));
    let (_a, _b, c) = (host("a", 0), host("b", 1), host("c", 2));

    let mut run = machines.command("run run --listen 127.0.0.1:0 --fleets 2");
    let mut run = Process(run.stderr(Stdio::piped()).spawn().unwrap());
    let mut progress = BufReader::new(run.0.stderr.take().unwrap());
    let mut lines = progress.by_ref().lines().map(Result::unwrap);
    let address = lines.next().unwrap().rsplit(' ').next().unwrap().to_owned();
    let edited = machines.read("script") + "\n";
    fs::write(machines.0.path().join("other/script.jsonl"), edited).unwrap();
    assert!(machines.refusal(&format!("fleet other --run {address}")).contains("another script"));
    let mut fleets = [1, 2].map(|threads| {
        machines.start(&format!("fleet phones --run {address} --threads {threads}"))
    });

    assert!(lines.any(|line| line.contains("breach of 1 channels")));
    drop(c);
    machines.succeed("note run kill 127.0.0.4");
    // The dead machine's nodes may hold their ports for a moment yet, and are then started again.
    let _c = host("new-c", 2);
    machines.succeed("note run start 127.0.0.4 --empty");
    let rest: Vec<_> = lines.collect();
    assert!(run.0.wait().unwrap().success(), "{rest:?}");
    assert!(fleets.iter_mut().all(|fleet| fleet.0.wait().unwrap().success()));

    let report: Value = serde_json::from_str(&machines.read("run/report.json")).unwrap();
    assert_eq!((&report["payments"], &report["chain_checked"]), (&3.into(), &true.into()));
    assert_eq!((&report["breaches"], &report["penalized"]), (&2.into(), &2.into()));
    let killed = r#""op":"kill","nodes":["tower-2","relay-0.2"]"#;
    assert!(machines.read("run/history.jsonl").contains(killed));
    assert!(machines.refusal("run run --listen 127.0.0.1:0 --fleets 1").contains("plan afresh"));
}

#[test]
fn what_cannot_be_spread_is_refused_with_its_cause() {
    let killer = Machines::new(
        r#"{"world": {"phones": 2}}
        {"t": 0, "op": "kill", "node": "tower-0"}
        {"t": 0, "op": "end"}"#,
    );
    let refusal = killer.refusal("plan script --out run --hosts a,b,c");
    assert!(refusal.contains("line 2") && refusal.contains("remote note"), "{refusal}");

    let machines = Machines::new("{\"world\": {\"phones\": 2}}\n{\"t\": 0, \"op\": \"end\"}");
    let plan = |hosts| machines.refusal(&format!("plan script --out run --hosts {hosts}"));
    assert!(plan("a,b").contains("3 hosts are needed"));
    assert!(plan("a,b,A").contains("named twice"));
    assert!(plan("a,b,c:22").contains("not a host's name"));
    machines.plan();
    assert!(machines.refusal("host run elsewhere").contains("the hosts are"));
    assert!(machines.refusal("note run kill elsewhere").contains("no host or node"));
    assert!(machines.refusal("note run kill tower-0").contains("has not begun"));
}
