//! Moving a wallet to a new phone, with every step killed and repeated.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use crate::leaving::{address, open_phone, worth};
use crate::rig::{SMALL_CLUSTER, Shell};
use crate::theft::PENALTY_WINDOW;

/// Kills `line` later and later, until a run ends by itself. `check` follows each run.
fn kill_until_done(shell: &Shell, line: &str, mut check: impl FnMut()) {
    let mut life = Duration::from_millis(2);
    loop {
        let (mut command, words) = (shell.command(line), fs::File::open(shell.path("words")));
        let mut child = command.stdin(words.unwrap()).stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(life);
        child.kill().unwrap();
        let code = child.wait().unwrap().code();
        check();
        match code {
            None => life = life * 5 / 4,
            code => return assert_eq!(code, Some(0), "`{line}`"),
        }
    }
}

#[tokio::test]
async fn a_handover_that_is_killed_at_every_step_leaves_one_writer_with_everything() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let alice = shell.invoice("alice");
    shell.ok(&format!("wallet pay -w alice {bob} 500 --id 1 --memo rent"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
    shell.ok(&format!("wallet pay -w alice {bob} 60 --id 2"));
    // Its success is never reported, as it cannot be printed.
    let unreported = format!("wallet pay {bob} 7");
    let mut pay = shell.command(&format!("{unreported} -w alice"));
    assert!(!pay.stdout(fs::File::create("/dev/full").unwrap()).status().unwrap().success());
    let words = shell.ok("wallet words -w alice");
    fs::write(shell.path("words"), &words).unwrap();

    kill_until_done(&shell, "wallet heir -w new", || {});
    let code = shell.feed("wallet heir -w new", &words).unwrap();
    assert_eq!(shell.feed("wallet heir -w new", &words).unwrap(), code);
    shell.fails(&format!("wallet pay -w new {bob} 5"), 1, "waiting for the old phone");
    shell.fails("wallet invoice -w new", 1, "only with `inherit`");
    shell.copy_wallet("new", "twin");

    let hand_over = format!("wallet hand-over -w alice {} my.estate --wait 90", code.trim());
    let status = |name| shell.balance(name)["status"].as_str().unwrap().to_owned();
    kill_until_done(&shell, &hand_over, || {
        assert!(!shell.path("my.estate").exists() || status("alice") == "handed_over");
    });
    shell.ok(&hand_over);
    shell.fails(&format!("wallet pay -w alice {bob} 5"), 1, "handed over to another phone");
    shell.fails("wallet close -w alice --unchecked", 1, "handed over to another phone");
    shell.ok(&format!("wallet pay -w bob {alice} 3000"));

    kill_until_done(&shell, "wallet inherit -w new my.estate", || {
        // Killed between its file and its mark, it leaves both matching until either is opened.
        if status("new") != "awaiting" {
            shell.ok("wallet inherit -w new my.estate");
            assert_eq!([status("new"), status("twin")], ["open", "copy"]);
        }
    });
    shell.fails("wallet inherit -w twin my.estate", 1, "this is a copy");
    assert_eq!(shell.payments("new"), shell.payments("alice"));
    assert_eq!(shell.invoice("new"), alice);
    shell.fails(&format!("{unreported} -w new"), 3, "an equal order");
    shell.ok(&format!("wallet pay -w new {bob} 500 --id 1 --memo rent"));
    shell.ok(&format!("wallet pay -w new {bob} 100"));
    shell.ok("wallet inherit -w new my.estate");

    shell.sync_until("bob", |it| it["spendable"] == 1_000_667 - 3004);
    shell.sync_until("new", |it| it["spendable"] == 1_003_000 - 671 && it["sending"] == 0);
    assert_eq!(shell.transfers("new"), [("deposited".into(), 1_000_000)]);
    assert_eq!(shell.force_closes().await, 0);
    let kinds: Vec<_> =
        shell.json("wallet events -w new").iter().map(|it| it["event"]["kind"].clone()).collect();
    assert!(kinds[0] == "opened" && !kinds.contains(&"handed_over".into()), "{kinds:?}");
}

#[test]
fn a_wrong_code_or_estate_is_refused_and_the_heir_learns_of_later_relays() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let heir = |name: &str, of: &str| {
        let words = shell.ok(&format!("wallet words -w {of}"));
        shell.feed(&format!("wallet heir -w {name}"), &words).unwrap().trim().to_uppercase()
    };
    let (code, other, strangers) = (heir("new", "alice"), heir("other", "alice"), heir("x", "bob"));
    let hand_over = |code: &str, file: &str| format!("wallet hand-over -w alice {code} {file}");
    shell.fails(&hand_over(&code[..code.len() - 1], "a.estate"), 2, "mistyped or cut short");
    shell.fails(&hand_over(&shell.invoice("bob"), "a.estate"), 2, "not a new phone's code");
    shell.fails(&hand_over(&strangers, "a.estate"), 1, "other words");
    shell.fails(&hand_over(&code, "alice.wallet"), 1, "must end in .estate");
    shell.fails(&hand_over(&code, "nowhere/a.estate"), 1, "cannot write");
    assert_eq!(shell.balance("alice")["status"], "open");

    let before = shell.invoice("alice");
    shell.ok("relays add");
    shell.ok("relays drain 1");
    shell.ok("relays drain 0");
    shell.sync_until("alice", |it| it["status"] == "open" && shell.invoice("alice") != before);
    shell.ok(&hand_over(&code, "a.estate --wait 90"));
    shell.fails(&hand_over(&other, "b.estate"), 1, "handed over to another phone");
    for name in ["other", "x"] {
        shell.fails(&format!("wallet inherit -w {name} a.estate"), 1, "made for another phone");
    }
    let estate = fs::read(shell.path("a.estate")).unwrap();
    fs::write(shell.path("cut.estate"), &estate[..estate.len() - 1]).unwrap();
    shell.fails("wallet inherit -w new cut.estate", 1, "damaged");

    shell.ok("wallet inherit -w new a.estate");
    assert_eq!(shell.invoice("new"), shell.invoice("alice"));
    shell.ok(&format!("wallet pay -w new {} 5 --wait 90", shell.invoice("bob")));
    assert_eq!(shell.statuses("new"), ["saved"]);
}

#[test]
fn a_wallet_is_not_handed_over_to_a_phone_of_another_network() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    fs::write(shell.path("hosts.txt"), "127.0.0.2\n127.0.0.3\n127.0.0.4\n").unwrap();
    shell.ok("deploy init hosts.txt --rehearsal --data other --key other.key");
    shell.ok("wallet new -w old --wait 90");
    let heir = "wallet heir -w new --directory other/directory-0.toml";
    let code = shell.feed(heir, &shell.ok("wallet words -w old")).unwrap();
    shell.feed(&format!("wallet hand-over -w old {} my.estate --wait 90", code.trim()), "").ok();
    shell.feed("wallet inherit -w new my.estate", "").ok();
    let is_open = |name| shell.balance(name)["status"] == "open";
    assert!(is_open("old") || is_open("new"), "both phones are read-only");
}

#[tokio::test]
async fn a_deposit_that_is_held_back_from_a_leave_stays_after_a_handover() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window {PENALTY_WINDOW}"));
    shell.alice_and_bob();
    let [own, to] = ["alice", "bob"].map(|name| address(&shell, name));
    shell.ok("wallet close -w alice --wait 90");
    shell.fails(&format!("wallet leave -w alice {to} --wait 90"), 1, "has yet to pay out");
    shell.chain().faucet(vec![(own.key(), 300_000)]).await.unwrap();
    shell.control().mine(1).await.unwrap();
    open_phone(&shell, "alice").find_coins().await.unwrap();
    shell.fails(&format!("wallet leave -w alice {to} --wait 90"), 1, "has yet to pay out");

    let code = shell.feed("wallet heir -w new", &shell.ok("wallet words -w alice")).unwrap();
    shell.ok(&format!("wallet hand-over -w alice {} my.estate --wait 90", code.trim()));
    shell.ok("wallet inherit -w new my.estate");
    shell.control().mine(PENALTY_WINDOW).await.unwrap();
    shell.sync_until("new", |it| it["closing"] == 0 && !open_phone(&shell, "new").is_leaving());
    assert!(worth(&shell, to).await > 990_000);
    assert_eq!(worth(&shell, own).await, 300_000, "the deposit has left too");
}
