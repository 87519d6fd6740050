//! What `history` and a receipt say.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{SMALL_CLUSTER, Shell};

#[test]
fn the_history_names_each_movement_and_pages_through_them() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 5"));
    let bob = shell.alice_and_bob();
    let to = shell.ok("wallet deposit -w bob --offline");
    shell.ok(&format!("wallet withdraw -w alice 10000 {} --wait 90", to.trim()));
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
    shell.ok("wallet deposit -w alice --faucet 5000 --wait 90");
    shell.ok(&format!("wallet leave -w alice {} --wait 90", to.trim()));

    let paid = shell.payments("alice")[0]["change"].as_i64().unwrap();
    let expected = [
        ("deposited", 1_000_000),
        ("withdrawn", -10_700),
        ("deposited", 5000),
        ("chain_fee", -700),
        ("left", -993_600 - paid),
    ];
    assert_eq!(shell.transfers("alice"), expected.map(|(it, change)| (it.into(), change)));
    let all = shell.json("wallet history -w alice");
    assert_eq!([&all[1]["address"], &all[5]["address"]], [to.trim(); 2]);
    let page = format!("wallet history -w alice --limit 3 --before {}", all[4]["number"]);
    assert_eq!(shell.json(&page), all[1..4]);
}

#[test]
fn the_history_adds_up_after_any_command_however_it_ends() {
    let shell = Shell::new();
    let _up = shell.up("--replicas 1 --block-ms 100 --penalty-window 10");
    let bob = shell.alice_and_bob();
    let (alice, to) = (shell.invoice("alice"), shell.ok("wallet deposit -w bob --offline"));
    let (mut dice, mut name) = (StdRng::seed_from_u64(12), "alice".to_owned());
    for step in 0..40 {
        let amount = dice.random_range(1..20_000);
        let command = match dice.random_range(0..9) {
            _ if step == 25 => {
                let words = shell.ok("wallet words -w alice");
                name = "found".into();
                shell.feed("wallet restore -w found --wait 90", &words).unwrap();
                "sync".into()
            }
            0 => format!("deposit --faucet {amount}"),
            1 => format!("withdraw {amount} {}", to.trim()),
            2 => format!("pay {bob} {amount} --expiry 1220"),
            3 => "close".into(),
            4 => "leave".into(),
            5 => "deposit".into(),
            _ => {
                shell.ok(&format!("wallet pay -w bob {alice} {amount}"));
                "sync".into()
            }
        };
        let line = format!("wallet {command} -w {name} --wait 2");
        if dice.random_ratio(1, 3) {
            let _killed = shell.start(&line);
            std::thread::sleep(std::time::Duration::from_millis(dice.random_range(0..400)));
        } else {
            shell.feed(&line, "").ok();
        }
        let transfers = shell.transfers(&name);
        let is_explained = |it: &(String, i64)| !["corrected", "reversed"].contains(&&*it.0);
        assert!(transfers.iter().all(is_explained), "after `{line}`: {transfers:?}");
    }
}

#[test]
fn a_memo_cannot_pass_for_a_second_receipt() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok(&format!(r#"wallet pay -w alice {bob} 1 --memo 'tea". Received 9,000 "rent'"#));
    let mut shop = shell.start("wallet sync -w bob --stay --wait 90");
    let memo = r#""tea\". Received 9,000 \"rent""#;
    assert_eq!(shop.read_until("Collecting"), format!("Collecting 1 {memo}..."));
    assert_eq!(shop.read_until("Received"), format!("Received 1 {memo}."));
    for command in ["history", "events"] {
        assert!(shell.ok(&format!("wallet {command} -w bob")).contains(memo));
    }
}

/// The old file first wakes when the close is over.
#[test]
fn a_superseded_file_shows_no_coin_that_its_successor_has_spent() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 5"));
    shell.ok("wallet new -w old --wait 90");
    shell.feed("wallet restore -w new --wait 90", &shell.ok("wallet words -w old")).unwrap();
    let is_closed = |name| shell.transfers(name).iter().any(|it| it.0 == "closed");
    shell.sync_until("new", |it| it["spendable"] == 1_000_000 && is_closed("new"));
    for _ in 0..3 {
        shell.fails("wallet sync -w old --wait 90", 1, "restored on another phone");
    }
    assert!(is_closed("old"));
    assert!(shell.balance("old")["on_chain"] == 0, "both files show the money");
}

#[test]
fn a_restored_wallet_draws_no_second_coin_and_its_old_file_keeps_its_statement() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    shell.ok("wallet deposit -w alice --faucet 5000 --wait 90");
    let words = shell.ok("wallet words -w alice");
    let sums = |name: &str| {
        let all = shell.json(&format!("wallet statement -w {name} --from 2020-01-01"));
        ["money_in", "money_out"].map(|it| all[0]["total"][it].as_i64().unwrap())
    };
    shell.feed("wallet restore -w found --wait 90", &words).unwrap();
    shell.fails("wallet deposit -w found --faucet 5000 --wait 90", 3, "has had the faucet's coin");
    assert_eq!(sums("found"), [1_005_000, 0]);

    shell.fails("wallet sync -w alice --wait 90", 1, "restored on another phone");
    shell.feed("wallet restore -w alice --wait 90", &words).unwrap();
    assert_eq!(sums("alice"), [1_005_000, 0]);
}
