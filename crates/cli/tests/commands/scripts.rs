//! `tallyfern run` on real processes.

use std::fs;
use std::process::{Command, Output};

use serde_json::Value;

use crate::rig::{Shell, assert_all_end};

const RUN: &str = "run script --out out";

impl Shell {
    /// Runs to a clean audit, with no node dying by itself, and returns the report.
    fn run(&self) -> Value {
        let Output { status, stdout, stderr } = self.command(RUN).output().unwrap();
        let printed = [stderr, stdout].concat();
        assert!(status.success(), "{}", String::from_utf8_lossy(&printed));
        let report = self.read_json("out/report.json");
        assert_eq!(report["chain_checked"], true);
        assert_eq!(report["drain_gave_up"], Value::Null);
        assert_eq!(report["crashes"], 0, "{}", String::from_utf8_lossy(&printed));
        report
    }

    #[track_caller]
    fn refuses_to_run(&self, cause: &str) {
        self.fails(RUN, 2, cause);
        assert!(!self.path("out/logs").exists());
    }

    pub fn lines(&self, ev: &str) -> Vec<Value> {
        let history = self.read("out/history.jsonl");
        let lines = history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines.filter(|line| line["ev"] == ev).collect()
    }
}

fn outcomes(report: &Value) -> [u64; 3] {
    ["delivered", "refunded", "rejected"].map(|key| report[key].as_u64().unwrap())
}

#[test]
fn notes_are_sold_with_no_coverage_and_one_sale_is_spent_twice() {
    // A script cannot wait for a purse to fill, so one that was too early is played slower.
    let sold_at = |t: u32| {
        let lab = Shell::with_script(&format!(
            r#"{{"world": {{"phones": 4, "relays": 2, "replicas": 1, "towers": 3, "block_ms": 500}}}}
            {{"t": 0, "op": "purse", "phone": 0, "amount": 900, "blocks": 400}}
            {{"t": 0, "op": "purse", "phone": 3, "amount": 900, "blocks": 400, "to": 2}}
            {{"t": 0, "op": "wake", "phone": 0}}
            {{"t": 0, "op": "wake", "phone": 3}}
            {{"t": {t}, "op": "sleep", "phone": 0}}
            {{"t": {t}, "op": "sleep", "phone": 3}}
            {{"t": {t}, "op": "sale", "id": 1, "from": 0, "to": 1, "amount": 255, "forget": true}}
            {{"t": {t}, "op": "sale", "id": 2, "from": 0, "to": 2, "amount": 255}}
            {{"t": {t}, "op": "sale", "id": 3, "from": 3, "to": 2, "amount": 77}}
            {{"t": {t}, "op": "sale", "id": 4, "from": 3, "to": 1, "amount": 77}}
            {{"t": {t}, "op": "end"}}"#
        ));
        lab.run();
        (lab.lines("sold").len() == 3).then_some(lab)
    };
    let lab = [2000, 8000, 32_000].into_iter().find_map(sold_at).expect("the purses are filled");
    let sum = |ev| lab.lines(ev).iter().map(|line| line["amount"].as_u64().unwrap()).sum::<u64>();
    assert_eq!(["note_paid", "note_received", "spent_twice"].map(sum), [332, 332, 255]);
}

#[test]
fn every_payment_gets_its_outcome_and_held_ones_wait_for_the_start() {
    let lab = Shell::with_script(
        r#"{"world": {"phones": 6, "relays": 2, "replicas": 1, "towers": 3, "block_ms": 500, "rtt_ms": 20}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000}
        {"t": -1, "op": "pay", "id": 2, "from": 1, "to": 0, "amount": 2000}
        {"t": -1, "op": "pay", "id": 3, "from": 2, "to": 5, "amount": 3000}
        {"t": 0, "op": "wake", "phone": 0, "cut_after": 3}
        {"t": 0, "op": "wake", "phone": 1, "kbit_s": 64}
        {"t": 0, "op": "close", "phone": 5}
        {"t": 0, "op": "pay", "id": 4, "from": 3, "to": 4, "amount": 5000000}
        {"t": 0, "op": "pay", "id": 5, "from": 3, "to": 4, "amount": 50}
        {"t": 50, "op": "restart", "phone": 3}
        {"t": 300, "op": "restart", "phone": 1}
        {"t": 600, "op": "sleep", "phone": 1, "silent": true}
        {"t": 700, "op": "replay", "phone": 1}
        {"t": 800, "op": "end"}"#,
    );
    let report = lab.run();
    assert_eq!(outcomes(&report), [4, 0, 1], "the payee that closed opens again, and is paid");
    assert_eq!(report["force_closes"], 1);
    assert!(lab.lines("received").iter().all(|line| line["t"].as_i64() >= Some(0)));
    assert_eq!(lab.lines("balance").len(), 6);
}

#[test]
fn saved_payments_survive_the_death_of_every_node() {
    let lab = Shell::with_script(
        r#"{"world": {"phones": 4, "relays": 2, "towers": 2, "block_ms": 500}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000}
        {"t": -1, "op": "pay", "id": 2, "from": 3, "to": 2, "amount": 2000}
        {"t": 0, "op": "snapshot", "node": "relay-0.1"}
        {"t": 0, "op": "partition", "sides": [["relay-1.leader"], ["relay-1"]]}
        {"t": 0, "op": "wake", "phone": 1}
        {"t": 300, "op": "kill", "node": "chain"}
        {"t": 300, "op": "kill", "node": "relay-0"}
        {"t": 300, "op": "kill", "node": "relay-1"}
        {"t": 300, "op": "kill", "node": "tower-0"}
        {"t": 300, "op": "kill", "node": "tower-1"}
        {"t": 400, "op": "start", "node": "relay-0.1", "disk": "old"}
        {"t": 400, "op": "start", "node": "tower-1", "disk": "empty"}
        {"t": 500, "op": "end"}"#,
    );
    assert_eq!(outcomes(&lab.run()), [2, 0, 0]);
    let faults = lab.lines("fault");
    let count = |op: &str| -> usize {
        let lines = faults.iter().filter(|line| line["op"] == op);
        lines.map(|line| line["nodes"].as_array().unwrap().len()).sum()
    };
    assert_eq!((count("kill"), count("start")), (9, 9));
}

/// The fault lasts until the drain, and the payment is near enough to its cutoff to need the tip (R21).
#[test]
fn payments_go_on_while_the_chains_leader_is_dead_paused_or_cut_off() {
    for fault in [
        r#""op": "kill", "node": "chain.leader""#,
        r#""op": "pause", "node": "chain.leader""#,
        r#""op": "partition", "sides": [["chain.leader"], ["chain", "relay-0", "tower-0", "tower-1"]]"#,
    ] {
        let lab = Shell::with_script(&format!(
            r#"{{"world": {{"phones": 2, "relays": 1, "replicas": 1, "towers": 2, "chain_replicas": 3, "block_ms": 500}}}}
            {{"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000, "expires_at": 110}}
            {{"t": 0, "op": "flood", "txs": 10, "blocks": 1000, "fee": 2}}
            {{"t": 500, {fault}}}
            {{"t": 5000, "op": "reorg", "depth": 1}}
            {{"t": 6000, "op": "wake", "phone": 1}}
            {{"t": 12000, "op": "end"}}"#
        ));
        assert_eq!(outcomes(&lab.run()), [1, 0, 0]);
        let height = |ev| lab.lines(ev)[0]["height"].as_i64();
        assert!(height("received") < height("drain"), "it waits for the old leader: {fault}");
        assert!(lab.lines("fault").iter().any(|line| line["op"] == "reorg"), "{fault}");
    }
}

/// The audit fails a delivery past the cutoff. One payee shares its payer's relay.
#[test]
fn relays_that_are_cut_off_from_the_chain_deliver_nothing_past_the_cutoff() {
    let lab = Shell::with_script(
        r#"{"world": {"phones": 6, "relays": 2, "replicas": 1, "towers": 3, "block_ms": 500}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000, "expires_at": 33}
        {"t": -1, "op": "pay", "id": 2, "from": 0, "to": 2, "amount": 2000, "expires_at": 33}
        {"t": -1, "op": "pay", "id": 3, "from": 0, "to": 3, "amount": 3000, "expires_at": 100}
        {"t": 1000, "op": "partition", "sides": [["chain"], ["relay-0", "relay-1"]]}
        {"t": 2500, "op": "wake", "phone": 1}
        {"t": 2500, "op": "wake", "phone": 2}
        {"t": 2500, "op": "wake", "phone": 3}
        {"t": 3500, "op": "end"}"#,
    );
    assert_eq!(lab.run()["rejected"], 0);
    assert!(lab.lines("received").iter().any(|line| line["id"] == 3));
}

/// A payer's first state is revoked, and with its towers, by the time that the set-up ends.
#[test]
fn a_breach_and_a_cheat_are_penalized() {
    let lab = Shell::with_script(
        r#"{"world": {"phones": 6, "relays": 2, "replicas": 1, "towers": 3, "block_ms": 250}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 5, "amount": 1000}
        {"t": -1, "op": "pay", "id": 2, "from": 2, "to": 5, "amount": 2000}
        {"t": -1, "op": "pay", "id": 3, "from": 1, "to": 5, "amount": 3000}
        {"t": 0, "op": "breach", "relay": 0, "channels": 10}
        {"t": 0, "op": "cheat", "phone": 1}
        {"t": 100, "op": "end"}"#,
    );
    let report = lab.run();
    assert_eq!((&report["breaches"], &report["penalized"]), (&3.into(), &3.into()));
    let balances = lab.lines("balance");
    let penalty = |phone: u32| {
        balances.iter().find(|line| line["phone"] == phone).unwrap()["penalty"].as_i64().unwrap()
    };
    assert!(penalty(0) >= 1_000_000 && penalty(2) >= 1_000_000 && penalty(1) < 0);
}

#[test]
fn a_thief_whom_no_tower_watches_takes_the_vault() {
    let lab = Shell::with_script(
        r#"{"world": {"phones": 2, "relays": 1, "replicas": 1, "towers": 1, "block_ms": 100, "penalty_window": 5}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000, "expiry": 200}
        {"t": 0, "op": "kill", "node": "tower-0"}
        {"t": 0, "op": "breach", "relay": 0, "channels": 1}
        {"t": 6000, "op": "end"}"#,
    );
    lab.command(RUN).output().unwrap();
    assert_eq!(lab.lines("published").len(), 1);
    assert!(lab.lines("penalized").is_empty());
}

#[test]
fn a_lost_phone_gets_back_all_but_its_outbox_and_a_payee_with_no_room_is_topped_up() {
    // A script cannot wait for the next channel to open, so one that was too early is played slower.
    for again_ms in [3000, 12_000, 48_000] {
        let lab = Shell::with_script(&format!(
            r#"{{"world": {{"phones": 4, "relays": 2, "replicas": 1, "towers": 3, "block_ms": 250, "phone_inbound": 0, "relay_funds": 20000000}}}}
            {{"t": -1, "op": "pay", "id": 1, "from": 1, "to": 2, "amount": 1000}}
            {{"t": -1, "op": "pay", "id": 2, "from": 0, "to": 1, "amount": 2000}}
            {{"t": 0, "op": "pay", "id": 3, "from": 1, "to": 3, "amount": 3000}}
            {{"t": 0, "op": "restart", "phone": 1, "disk": "empty"}}
            {{"t": 0, "op": "wake", "phone": 1}}
            {{"t": {again_ms}, "op": "restart", "phone": 1, "disk": "empty"}}
            {{"t": {again_ms}, "op": "end"}}"#
        ));
        let report = lab.run();
        assert_eq!(outcomes(&report), [2, 0, 1]);
        let (published, opened) = (lab.lines("published"), lab.lines("opened"));
        assert!(
            published.iter().all(|it| it["phone"] == 1 && it["by"] == "relay"),
            "{published:?}"
        );
        assert_eq!((lab.lines("saved").len(), &lab.lines("rejected")[0]["id"]), (2, &3.into()));
        assert!(report["splices"].as_u64() >= Some(2));
        assert!(report["relay_capital"].as_u64() > Some(3000));
        if opened.iter().any(|it| it["t"].as_i64().unwrap() < again_ms) {
            return assert_eq!((&report["force_closes"], opened.len()), (&2.into(), 2));
        }
    }
    panic!("the restored phone never had a channel to lose");
}

/// Each payer hears of its delivery, and is cut off before it signs the hold away. So the close proves
/// the delivery, whenever the tower dies. That is down at the restore, so the backup comes first.
#[test]
fn a_restored_phone_shows_a_delivery_once_though_its_diary_comes_late() {
    let each =
        |line: &str| String::from_iter((1..9).map(|it| line.replace('N', &it.to_string()) + "\n"));
    let pays = each(r#"{"t": -1, "op": "pay", "id": N, "from": N, "to": 0, "amount": 1000}"#);
    let wakes = each(r#"{"t": 1000, "op": "wake", "phone": N, "cut_after": 3}"#);
    let losses = each(
        r#"{"t": 2200, "op": "sleep", "phone": N}
        {"t": 2200, "op": "restart", "phone": N, "disk": "empty"}
        {"t": 2200, "op": "wake", "phone": N}"#,
    );
    let lab = Shell::with_script(&format!(
        r#"{{"world": {{"phones": 9, "relays": 1, "replicas": 1, "towers": 1, "block_ms": 500, "rtt_ms": 60}}}}
        {pays}{{"t": 0, "op": "wake", "phone": 0}}
        {wakes}{{"t": 2000, "op": "kill", "node": "tower-0"}}
        {losses}{{"t": 4000, "op": "start", "node": "tower-0"}}
        {{"t": 8000, "op": "end"}}"#
    ));
    assert_eq!(outcomes(&lab.run()), [8, 0, 0]);
}

/// One phone is lost again in each block, so that some have signed a funding that is not final.
#[test]
fn the_close_of_a_channel_that_its_lost_phone_never_saw_open_is_that_phones() {
    let event = |t, op, phone| format!("{{\"t\": {t}, \"op\": {op}, \"phone\": {phone}}}\n");
    let lose = |t, phone| event(t, r#""restart", "disk": "empty""#, phone);
    let first = (0..8).map(|phone| lose(0, phone) + &event(0, r#""wake""#, phone));
    let again = (0..8).map(|phone| lose(625 + 250 * phone, phone));
    let lab = Shell::with_script(&format!(
        r#"{{"world": {{"phones": 8, "relays": 1, "replicas": 1, "towers": 1, "block_ms": 250}}}}
        {}{{"t": 2500, "op": "end"}}"#,
        first.chain(again).collect::<String>()
    ));
    lab.run();
    let published = lab.lines("published");
    assert!(published.len() >= 8, "{published:?}");
    assert!(
        published.iter().all(|it| it["phone"].is_u64() && it["by"] == "relay"),
        "{published:?}"
    );
}

#[test]
fn what_cannot_be_played_is_refused_with_its_line_before_any_node_starts() {
    let stranger = Shell::with_script(
        r#"{"world": {"phones": 2}}
        {"t": 0, "op": "restart", "phone": 2}
        {"t": 0, "op": "end"}"#,
    );
    stranger.refuses_to_run("line 2");
    let poor = Shell::with_script(
        "{\"world\": {\"phones\": 2, \"relay_funds\": 5}}\n{\"t\": 0, \"op\": \"end\"}",
    );
    poor.refuses_to_run("`relay_funds` is 5");
}

#[test]
fn files_that_no_run_wrote_are_left_alone() {
    let lab = Shell::with_script("{\"world\": {\"phones\": 2}}\n{\"t\": 0, \"op\": \"end\"}");
    fs::create_dir_all(lab.path("out/data")).unwrap();
    fs::write(lab.path("out/data/mine"), "kept").unwrap();
    lab.refuses_to_run("not from an earlier run");
    assert_eq!(lab.read("out/data/mine"), "kept");
}

#[test]
fn nodes_die_with_a_run_that_is_killed() {
    let lab = Shell::with_script(
        r#"{"world": {"phones": 1, "relays": 1, "replicas": 1, "towers": 1}}
        {"t": 600000, "op": "end"}"#,
    );
    let mut run = lab.start_with_progress(RUN);
    run.read_until("playing");
    let children = run.children();
    assert_eq!(children.len(), 5, "three nodes, their guard and the fleet");
    drop(run);
    assert_all_end(&children);
}

#[test]
fn more_awake_phones_than_one_process_has_files_for_are_spread_over_several() {
    let wake = |phone| format!("{{\"t\": 0, \"op\": \"wake\", \"phone\": {phone}}}\n");
    let lab = Shell::with_script(&format!(
        r#"{{"world": {{"phones": 400, "relays": 2, "replicas": 1, "towers": 1}}}}
        {}{{"t": 0, "op": "pay", "id": 1, "from": 0, "to": 399, "amount": 1000}}
        {{"t": 500, "op": "end"}}"#,
        (0..400).map(wake).collect::<String>()
    ));
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 512 && exec "$0" run script --out out"#]);
    let limited = limited.arg(env!("CARGO_BIN_EXE_tallyfern")).current_dir(lab.path(""));
    let Output { status, stderr, .. } = limited.output().unwrap();
    let printed = String::from_utf8_lossy(&stderr);
    // How many depends on the number of cores.
    assert!(status.success() && printed.contains(" processes"), "{printed}");
    assert_eq!((lab.lines("received").len(), lab.lines("balance").len()), (1, 400));
}

const LOSSY: &str = r#"{"world": {"phones": 4, "relays": 2, "replicas": 1, "towers": 3, "block_ms": 500, "rtt_ms": 20, "loss_percent": 5}}
    {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 1000}
    {"t": -1, "op": "pay", "id": 2, "from": 0, "to": 2, "amount": 2000}
    {"t": -1, "op": "pay", "id": 3, "from": 0, "to": 3, "amount": 3000}
    {"t": 0, "op": "wake", "phone": 0, "fade_ms": 50, "cut_after": 3}
    {"t": 0, "op": "wake", "phone": 1, "loss_percent": 100}
    {"t": 0, "op": "wake", "phone": 2, "udp": false}
    {"t": 0, "op": "wake", "phone": 3, "mtu": 1280, "kbit_s": 64}
    {"t": 100, "op": "restart", "phone": 3}
    {"t": 1500, "op": "sleep", "phone": 1, "silent": true}
    {"t": 1500, "op": "end"}"#;

#[test]
fn a_phone_whose_packets_are_all_lost_is_paid_only_in_the_drain() {
    let lab = Shell::with_script(LOSSY);
    let report = lab.run();
    assert_eq!(outcomes(&report), [3, 0, 0]);
    let received = lab.lines("received").into_iter().find(|line| line["phone"] == 1);
    assert!(received.unwrap()["t"].as_i64() >= lab.lines("drain")[0]["t"].as_i64());
    for key in ["phone_packets", "phone_packets_lost", "phone_ip_bytes", "phone_ip_bytes_per_wake"]
    {
        assert!(report[key].is_u64(), "{key}");
    }
    for key in ["phone_packets_per_wake", "server_packets"] {
        assert!(report[key].as_u64() > Some(0), "{key}");
    }
}

#[test]
fn links_that_cannot_be_made_are_refused_before_any_node_starts() {
    let lab = Shell::with_script(LOSSY);
    let mut without_tun = Command::new("unshare");
    let hide = r#"mount -t tmpfs none /dev/net && exec "$0" run script --out out"#;
    without_tun.args(["--map-root-user", "--mount", "sh", "-c", hide]);
    without_tun.arg(env!("CARGO_BIN_EXE_tallyfern")).current_dir(lab.path(""));
    let Output { status, stderr, .. } = without_tun.output().unwrap();
    let said = String::from_utf8(stderr).unwrap();
    assert!(status.code() == Some(2) && said.contains("to open /dev/net/tun"), "{said}");
    assert!(!lab.path("out/logs").exists());

    lab.fails("remote plan script --out out --hosts a,b,c", 2, "on one machine only");
    let real = r#"{"world": {"phones": 2, "links": "real"}}
        {"t": 0, "op": "end"}"#;
    Shell::with_script(real).refuses_to_run("`tallyfern remote`");
}
