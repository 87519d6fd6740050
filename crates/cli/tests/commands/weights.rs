//! Which relay a new wallet gets.

use std::fs;

use crate::rig::Shell;

#[test]
fn new_wallets_follow_the_weights_though_their_directory_is_from_before_their_relay() {
    let shell = Shell::new();
    let _up = shell.up("--replicas 1 --block-ms 200");
    fs::write(shell.path("old.toml"), shell.read("tallyfern-data/directory.toml")).unwrap();
    shell.ok("relays add");
    shell.fails("policy --weight relay-3=5", 1, "there is no relay-3");
    shell.fails("policy --weight relay-0=101", 2, "from 0 to 100");
    let said = shell.ok("policy --weight relay-0=0 --weight 1=0");
    assert!(said.contains("relay-0 0, relay-1 0, relay-2 100"), "{said}");

    shell.ok("wallet new -w fresh");
    shell.ok("wallet new -w stale --directory old.toml");
    shell.ok("wallet new -w choosy --directory old.toml --relay 0");
    shell.ok(&format!("wallet pay -w choosy {} 70", shell.invoice("stale")));
    shell.sync_until("stale", |it| it["spendable"] == 1_000_070);
    let page = String::from_utf8(shell.command("status").output().unwrap().stdout).unwrap();
    let rows = page.lines().skip_while(|it| !it.starts_with("TAKES PHONES")).skip(1).take(3);
    let rows = Vec::from_iter(rows.map(|it| Vec::from_iter(it.split_whitespace()).join(" ")));
    assert_eq!(rows, ["relay-0 1 199,999 0", "relay-1 0 200,000 0", "relay-2 2 199,998 100"]);
    assert!(shell.ok("policy --weigh-by-room").contains("to all relays alike"));
}
