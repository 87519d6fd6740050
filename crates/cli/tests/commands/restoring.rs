//! Lost phones, old copies, and one wallet in two places.

use std::fs;

use crate::rig::{SMALL_CLUSTER, Shell, eventually};

const ADVICE: &str = "Use the newest copy";

#[tokio::test]
async fn the_words_alone_bring_back_the_balance_and_the_payments_that_are_under_way() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok("wallet new -w carol --balance 0 --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 500"));
    shell.ok(&format!("wallet pay -w bob {} 70 --id 4 --memo rent", shell.invoice("carol")));
    shell.ok(&format!("wallet pay -w alice {bob} 3000"));
    let mut dying = shell.start("wallet sync -w bob --stay --wait 90");
    dying.read_until("3,000");
    drop(dying);

    let words = shell.ok("wallet words -w bob").to_uppercase().replace(' ', " \r\n");
    let restore =
        |name: &str, words| shell.feed(&format!("wallet restore -w {name} --wait 90"), words);
    assert!(restore("alice", &words).unwrap_err().contains("exists already"));
    let strangers = "legal winner thank year wave sausage worth useful legal winner thank yellow";
    assert!(restore("bob2", strangers).unwrap_err().contains("no wallet was made"));
    restore("bob2", &words).unwrap();
    assert_eq!(shell.invoice("bob2"), bob);
    shell.ok(&format!("wallet pay -w alice {bob} 9"));
    shell.sync_until("bob2", |it| it["spendable"] == 1_003_509 - 71 && it["status"] == "open");
    assert_eq!(shell.balance("bob2")["sending"], 71);
    shell.sync_until("carol", |balance| balance["spendable"] == 70);
    shell.sync_until("bob2", |balance| balance["sending"] == 0);
    let history = shell.json("wallet history -w bob2");
    let rent = history.iter().find(|row| row["id"] == 4).unwrap();
    assert_eq!([&rent["memo"], &rent["status"]], ["rent", "delivered"]);

    shell.fails("wallet close -w bob --wait 90", 1, ADVICE);
    assert_eq!(shell.force_closes().await, 0);
}

#[tokio::test]
async fn no_copy_of_a_wallet_publishes_an_old_state_and_each_says_what_to_do() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let copy = |from: &str, to: &str| {
        let [from, to] =
            [from, to].map(|it| shell.path(&format!("tallyfern-data/wallets/{it}.wallet")));
        fs::copy(from, to).unwrap();
    };
    ["old", "older"].into_iter().for_each(|name| copy("alice", name));
    shell.ok(&format!("wallet pay -w alice {bob} 50"));
    shell.fails("wallet close -w old --wait 90", 1, ADVICE);
    shell.fails("wallet close -w old --unchecked", 1, ADVICE);
    shell.fails(&format!("wallet pay -w older {bob} 5 --wait 90"), 1, ADVICE);
    assert_eq!(shell.balance("older")["status"], "old_copy");

    copy("alice", "twin");
    std::thread::scope(|scope| {
        for name in ["alice", "twin"] {
            let (shell, pay) = (&shell, format!("wallet pay -w {name} {bob} 100 --wait 5"));
            scope.spawn(move || (0..2).for_each(|_| drop(shell.feed(&pay, ""))));
        }
    });
    let syncs =
        ["alice", "twin"].map(|it| shell.feed(&format!("wallet sync -w {it} --wait 30"), ""));
    let refusals: Vec<_> = syncs.into_iter().filter_map(Result::err).collect();
    assert!(!refusals.is_empty() && refusals.iter().all(|it| it.contains(ADVICE)), "{refusals:?}");

    shell.feed("wallet restore -w new --wait 90", &shell.ok("wallet words -w old")).unwrap();
    let kept = eventually(|| {
        let paid = shell.sync_until("bob", |_| true)["spendable"].as_u64().unwrap() - 1_000_000;
        let left = shell.sync_until("new", |_| true);
        let kept = left["spendable"].as_u64().unwrap() + paid;
        if left["sending"] == 0 { Ok(kept) } else { Err(left.to_string()) }
    });
    let fees = shell.statuses("bob").len() as u64;
    assert_eq!((kept + fees, shell.force_closes().await), (1_000_000, 0));
}
