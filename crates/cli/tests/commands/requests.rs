//! Payment requests, kept events, and what scripts and readers of the help rely on.

use serde_json::{Value, json};

use rustix::process::Signal;

use crate::rig::{SMALL_CLUSTER, Shell};

#[test]
fn a_request_is_paid_as_asked_and_its_events_wait_for_a_script() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let uri = shell.ok("wallet invoice -w bob --amount 2,500 --memo 'Hot tea'");
    assert_eq!(uri, format!("tallyfern:{bob}?amount=2500&memo=Hot%20tea\n"));
    shell.fails(&format!("wallet pay -w alice '{uri}' 25"), 1, "asks for 2500, not 25");
    shell.fails(&format!("wallet pay -w alice {bob}"), 1, "names no amount");
    let run_on = shell.ok("wallet invoice -w bob --amount 2,500") + "\n14\n";
    assert!(shell.feed("wallet pay -w alice -", &run_on).unwrap_err().contains("line break"));
    shell.feed("wallet pay -w alice - --wait 90", &uri).unwrap();
    shell.sync_until("bob", |balance| balance["spendable"] == 1_002_500);

    let events = shell.json("wallet events -w bob");
    let kinds: Vec<_> = events.iter().map(|line| &line["event"]["kind"]).collect();
    assert_eq!(kinds, ["opened", "pending", "received"]);
    assert_eq!(events[2]["event"]["memo"], "Hot tea");
    assert_eq!(
        shell.json(&format!("wallet events -w bob --ack {}", events[1]["number"])),
        events[2..]
    );
    shell.fails("wallet events -w bob --ack 99", 1, "no event has had the number 99");
    assert!(shell.json("wallet history -w bob --before 0").is_empty());
}

#[test]
fn words_that_were_saved_as_utf_16_are_read() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new --balance 0 --wait 90");
    let words = format!("\u{feff}{}", shell.ok("wallet words"));
    let bytes: Vec<_> = words.encode_utf16().flat_map(u16::to_le_bytes).collect();
    std::fs::write(shell.path("words"), bytes).unwrap();
    let saved = std::fs::File::open(shell.path("words")).unwrap();
    let output = shell.command("wallet rekey").stdin(saved).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_wallet_whose_restore_has_reached_no_relay_gives_no_invoice() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w old --relay 1 --wait 90");
    up.stop(Signal::TERM);
    shell.feed("wallet restore -w new --wait 1", &shell.ok("wallet words -w old")).unwrap_err();
    shell.fails("wallet invoice -w new", 1, "once its restore has reached the relays");
    let _up = shell.up("");
    shell.sync_until("new", |it| it["status"] == "open");
    assert_eq!(shell.invoice("new"), shell.invoice("old"));
}

#[test]
fn a_wallet_that_was_made_with_no_coverage_gives_no_invoice_until_its_relay_knows_it() {
    let shell = Shell::new();
    shell.up(SMALL_CLUSTER).stop(Signal::TERM);
    shell.fails("wallet new -w trader --balance 0 --wait 1", 1, "run `new` again");
    shell.fails("wallet invoice -w trader", 1, "no relay knows this wallet yet");
    let _up = shell.up("");
    shell.ok("wallet new -w buyer --wait 90");
    shell.sync_until("trader", |it| it["status"] == "open");
    shell.ok(&format!("wallet pay -w buyer {} 1500", shell.invoice("trader")));
    shell.sync_until("trader", |it| it["spendable"] == 1500);
}

#[test]
fn an_id_is_text_in_json_so_that_no_reader_rounds_it() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let (bob, id) = (shell.alice_and_bob(), ((1_u64 << 53) + 1).to_string());
    let to = shell.ok("wallet deposit -w bob --offline");
    let pay = format!("wallet pay -w alice {bob} 5 --id {id}");
    let withdraw = format!("wallet withdraw -w alice 5000 {to} --id {id} --wait 90");
    let mut lines = Vec::new();
    for command in [&format!("{pay} --offline"), &pay, &withdraw, &withdraw] {
        lines.extend(shell.json(command));
    }
    shell.sync_until("bob", |it| it["spendable"] == 1_000_005);
    shell.sync_until("alice", |it| it["sending"] == 0);
    lines.extend(shell.json("wallet history -w alice"));
    lines.extend(shell.json("wallet events -w alice").iter().map(|it| it["event"].clone()));
    lines.retain(|line| !line["id"].is_null());
    assert!(lines.iter().all(|line| line["id"] == *id), "{lines:?}");
    for kind in ["queued", "waiting", "repeated", "saved", "delivered", "payment", "transfer"] {
        assert!(lines.iter().any(|line| line["kind"] == kind), "{kind}");
    }
}

#[test]
fn a_memo_may_start_with_a_hyphen_and_a_quote_says_what_is_lacking() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let pay = format!("wallet pay -w alice {}", shell.alice_and_bob());
    assert!(shell.ok("wallet invoice -w bob --memo -tea").ends_with("memo=%2Dtea\n"));
    for option in ["--quote", "--id=7", "--json", "-w"] {
        shell.fails(&format!("{pay} 5 --memo {option}"), 2, "--memo has no text");
    }
    let quote = shell.json(&format!("{pay} 1000000 --quote")).remove(0);
    assert_eq!(quote["lacking"], quote["fee"]);
    assert!(shell.ok(&format!("{pay} 1000000 --quote")).contains("more than you can spend"));
    shell.ok(&format!("{pay} 5 --memo -tea --offline"));
    let memos: Vec<_> = shell.payments("alice").iter().map(|it| it["memo"].clone()).collect();
    assert_eq!(memos, ["-tea"]);
}

#[test]
fn with_json_a_failure_is_json_too() {
    let output = Shell::new().command("wallet balance --json").output().unwrap();
    let line: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&line["kind"], output.status.code()), (&json!("error"), Some(1)));
    assert!(line["message"].as_str().unwrap().contains("does not exist"));
}

#[test]
fn every_wallet_command_has_an_example_in_its_help() {
    let shell = Shell::new();
    let help = shell.ok("wallet --help");
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names: Vec<_> = listed.map_while(|line| line.split_whitespace().next()).collect();
    assert!(names.len() > 10, "{help}");
    for name in names.into_iter().filter(|name| *name != "help") {
        let help = shell.ok(&format!("wallet {name} --help"));
        let (_, examples) = help.split_once("Example").unwrap_or_default();
        assert!(examples.contains(&format!("tallyfern wallet {name}")), "{help}");
    }
}
