//! A feature is rolled out, turned on and required, while phones with and without it pay each other.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};

use serde::Deserialize;
use serde_json::Value;

use crate::business::rig::{Daemon, token};
use crate::rig::{PATIENCE, Rehearsal, Shell, eventually};

const TURN_ON: &str = "deploy feature wake --key signing.key";

/// Its URL, and each token that it is sent, with its reason. It fails its first request.
pub fn push_gateway() -> (String, Receiver<String>) {
    let (socket, (sender, tokens)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let url = format!("http://{}/wake", socket.local_addr().unwrap());
    std::thread::spawn(move || {
        for (count, stream) in socket.incoming().flatten().enumerate() {
            let mut request = BufReader::new(&stream);
            (&mut request).lines().map_while(Result::ok).find(String::is_empty);
            let mut body = serde_json::Deserializer::from_reader(request);
            let Ok(body) = Value::deserialize(&mut body) else { continue };
            for token in body["tokens"].as_array().unwrap().iter().filter(|_| count > 0) {
                let [token, reason] = [token, &body["reason"]].map(|it| it.as_str().unwrap());
                sender.send(format!("{token} {reason}")).ok();
            }
            let status = if count == 0 { 503 } else { 200 };
            write!(&stream, "HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n").ok();
        }
    });
    (url, tokens)
}

fn set_gateway(shell: &Shell, url: &str) {
    let settings = format!("[relay]\npush_gateway = {url:?}");
    fs::write(shell.path("tallyfern-data/settings.toml"), settings).unwrap();
    shell.ok("deploy apply");
}

pub fn give_tokens(shell: &Shell) {
    shell.ok("wallet new -w sleeper --relay 1 --balance 0 --wait 90");
    ["p0", "p1"].iter().for_each(|it| drop(shell.ok(&format!("wallet wake-token -w {it} busy"))));
    shell.ok("wallet wake-token -w sleeper zz");
    shell.fails(&format!("wallet wake-token -w sleeper {}", "z".repeat(513)), 2, "at most 512");
}

/// A rolling upgrade, after which the feature is turned on.
pub fn roll_out(shell: &Shell, url: &str) {
    set_gateway(shell, url);
    shell.ok("deploy restart relay-0 relay-1.0 relay-1.1");
    shell.fails(TURN_ON, 1, "relay-1.2 runs without wake");
    shell.ok("deploy restart relay-1.2");
    shell.ok(TURN_ON);
    shell.ok("deploy apply");
}

pub fn assert_sleeper_is_woken(shell: &Shell, pushes: &Receiver<String>) {
    shell.sync_until("sleeper", |_| true);
    let status = eventually(|| shell.feed("status", ""));
    let words = Vec::from_iter(status.split_whitespace()).join(" ");
    assert!(
        words.contains("FEATURES PHONES tickets+notes+waivers+witnesses+returns 4 wake+tickets+notes+waivers+witnesses+returns 3"),
        "{status}"
    );

    shell.ok(&format!("wallet pay -w p2 {} 70 --wait 90", shell.invoice("sleeper")));
    while pushes.recv_timeout(PATIENCE).unwrap() != "7a7a payment" {}
}

fn update_over_http(shell: &Shell, token: &str) -> Value {
    Daemon::start(shell, "laggard").client(token).get("/v1/info")["update"].take()
}

#[tokio::test]
async fn a_wallet_without_a_required_feature_is_warned_then_pays_nothing_and_still_leaves() {
    let (shell, (url, _pushes)) = (Rehearsal::plan("--block-ms 200 --replicas 1"), push_gateway());
    set_gateway(&shell, &url);
    shell.ok("wallet new -w sleeper --relay 1 --balance 0 --wait 90");
    shell.ok("wallet new -w laggard --relay 0 --wait 90");
    shell.ok("wallet wake-token -w sleeper zz");
    let invoice = shell.invoice("sleeper");
    shell.fails(&format!("{TURN_ON} --require-from 1"), 1, "name a later one");
    let require_from = |height| {
        shell.ok(&format!("{TURN_ON} --require-from {height}"));
        shell.ok("deploy apply");
    };
    require_from(1_000_000);
    let said = shell.ok(&format!("wallet pay -w laggard {invoice} 70 --wait 90"));
    assert!(said.contains("update this wallet soon: from block 1000000"), "{said}");
    shell.sync_until("sleeper", |it| it["spendable"] == 70);
    let token = token(&shell, "laggard", "till --may read");
    assert_eq!(update_over_http(&shell, &token)["from_height"], 1_000_000);

    let from = shell.chain().tip().await.unwrap().height + 30;
    require_from(from);
    while shell.chain().tip().await.unwrap().height <= from + 1 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    // The wallet has yet to hear of it, so its relay refuses. Then the wallet does.
    shell.fails(&format!("wallet pay -w laggard {invoice} 71 --wait 90"), 1, "lacks; update it");
    assert!(shell.ok("wallet sync -w laggard --wait 90").contains("needs an update"));
    shell.fails(&format!("wallet pay -w laggard {invoice} 72 --offline"), 1, "needs an update");
    let update = update_over_http(&shell, &token);
    assert!(update["from_height"].is_null() && update.to_string().contains("needs an update"));
    shell.ok(&format!("wallet pay -w sleeper {} 20 --wait 90", shell.invoice("laggard")));
    shell.sync_until("laggard", |it| it["spendable"] == 1_000_000 - 71 + 20);
    shell.ok("wallet leave -w laggard --wait 90");
    assert!(shell.balance("laggard")["on_chain"].as_u64() > Some(998_000));
    assert_eq!(shell.force_closes().await, 0);
}

/// The last call is 450 blocks before the cutoff.
#[test]
fn a_sleeper_is_called_again_before_its_cutoff_and_by_a_new_leader_too() {
    let (shell, (url, pushes)) = (Rehearsal::plan("--block-ms 200"), push_gateway());
    set_gateway(&shell, &url);
    shell.ok(TURN_ON);
    shell.ok("policy --longest-collect 10m --key signing.key");
    shell.ok("deploy apply");
    shell.alice_and_bob();
    shell.ok("wallet wake-token -w bob zz");
    shell.fails("wallet time-to-collect -w bob 11m", 1, "to 10m");
    shell.ok("wallet time-to-collect -w bob 3m");
    shell.sync_until("bob", |_| true);
    shell.ok(&format!("wallet pay -w alice {} 70 --collect-within 5s", shell.invoice("bob")));
    assert_eq!(pushes.recv_timeout(PATIENCE).unwrap(), "7a7a urgent");
    shell.ok("deploy restart relay-1");
    while pushes.recv_timeout(2 * PATIENCE).unwrap() != "7a7a last_call" {}
    shell.sync_until("bob", |it| it["spendable"] == 1_000_070);
}
