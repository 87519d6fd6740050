//! The admin interface, and support's question.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;
use tallyfern_admin::Access;
use tallyfern_wire::config::read_toml;

use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell, eventually};

fn send(shell: &Shell, invoice: &str, options: &str) -> String {
    let lines = shell.json(&format!("wallet pay -w alice {invoice} 2500 {options}"));
    lines.iter().find(|line| line["kind"] == "saved").unwrap()["hash"].as_str().unwrap()[..16]
        .into()
}

#[track_caller]
fn answer(shell: &Shell, reference: &str, words: &str) -> String {
    eventually(|| {
        shell
            .feed(&format!("payment {reference}"), "")
            .and_then(|it| if it.contains(words) { Ok(it) } else { Err(it) })
    })
}

#[test]
fn support_finds_a_payment_while_it_is_held_and_after_its_records_and_its_leader_are_gone() {
    let shell = Rehearsal::start("--block-ms 100");
    let bob = shell.alice_and_bob();
    let lapsing = send(&shell, &bob, "--expiry 1230");
    answer(&shell, &lapsing, "was refunded at block");
    let paid = send(&shell, &bob, "--memo lunch");
    let held = answer(&shell, &paid.to_uppercase(), "waits for the payee's wallet to sync");
    assert!(held.contains("2,500") && held.contains("payee    at relay-1, offline"), "{held}");
    let band = || shell.json("status")[0]["relays"][0].to_string();
    shell.ok("deploy restart relay-0");
    assert!(
        band().contains(r#""amount":2500,"count":1"#),
        "a new leader counts it too: {}",
        band()
    );

    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
    shell.sync_until("alice", |it| it["sending"] == 0);
    answer(&shell, &paid, "was delivered at block");
    assert!(shell.ok("status").contains(" ms "), "Bob's wait is shown");
    shell.ok("deploy restart relay-0");
    answer(&shell, &paid, "was delivered at block");
    answer(&shell, &lapsing, "was refunded at block");

    let unknown = || shell.command("payment 0000 0000 0000 0000").output().unwrap();
    assert_eq!(unknown().status.code(), Some(1));
    shell.fails("payment 482019375512", 2, "16 hex digits");
    shell.ok("deploy stop relay-1 --force");
    assert_eq!(unknown().status.code(), Some(2));
    assert!(String::from_utf8(unknown().stdout).unwrap().contains("relay-1 has no leader"));
}

#[test]
fn every_node_serves_on_loopback_and_only_to_its_token() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    for folder in ["chain", "data/tower-0", "data/relay-0.0"] {
        let path = shell.path(&format!("tallyfern-data/{folder}/admin.toml"));
        let Access { address, token } = read_toml(&path).unwrap();
        assert!(address.starts_with("127.0.0.1:"));
        let ask = |line: &str, token: &str| {
            let (mut stream, mut answer) = (TcpStream::connect(&address).unwrap(), String::new());
            write!(stream, "{line} HTTP/1.1\r\nAuthorization: bearer {token}\r\n\r\n").unwrap();
            stream.read_to_string(&mut answer).unwrap();
            answer
        };
        let token = hex::encode(token.0);
        for wrong in ["", &token[..62], &"0".repeat(64)] {
            for path in ["/status", "/health", "/metrics", "/payments/0000000000000000"] {
                assert!(ask(&format!("GET {path}"), wrong).starts_with("HTTP/1.1 401"));
            }
        }
        eventually(|| {
            Some(ask("GET /health", &token))
                .filter(|it| it.ends_with("\r\nok\n"))
                .ok_or(folder.into())
        });
        assert!(ask("GET /metrics", &token).contains("\ntallyfern_height "));
        assert_eq!(
            ask("GET /metrics", &token).contains(r#"{le="+Inf"}"#),
            folder.contains("relay")
        );
        for (line, code) in [("POST /status", "405"), ("GET /", "404"), ("GET /payments/7", "400")]
        {
            assert_eq!(&ask(line, &token)[9..12], code);
        }
    }
    eventually(|| shell.feed("status", ""));
    assert!(up.stop(Signal::TERM).success());
    assert!(shell.feed("status", "").unwrap_err().contains("chain does not answer"));
    shell.fails("status --data nowhere", 2, "has no cluster");
}
