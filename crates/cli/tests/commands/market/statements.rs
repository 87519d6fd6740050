//! The scenes at the end of the day.

use serde_json::Value;

use super::rig::Market;

/// The test may run over midnight.
const DAYS: &str = "--from 2020-01-01 --to 2999-12-31 --zone -05:00";

pub fn the_days_statements_add_up(market: &Market) {
    for wallet in ["alice", "bob"] {
        let command = format!("wallet statement -w {wallet} {DAYS}");
        let statement = market.json(&command).remove(0);
        let (total, lines) = (&statement["total"], statement["lines"].as_array().unwrap());
        let sum = |field| lines.iter().map(|it| it[field].as_i64().unwrap()).sum::<i64>();
        let parts = ["spendable", "purse", "pending", "closing", "on_chain"];
        let balance: u64 = parts.iter().map(|it| market.holds(wallet, it)).sum();
        assert_eq!((&total["opening"], &total["closing"]), (&0.into(), &balance.into()));
        assert_eq!(total["closing"], sum("amount") - sum("fee"));
        assert!(sum("fee") > 0 && total["fees"] == sum("fee"));
        assert!(market.ok(&command).contains("25.50 KES"));
        assert!(market.ok(&format!("{command} --csv")).contains("25.50,"));
    }
}

/// One payment is held during the backup, and one is made after it.
pub fn a_backup_takes_the_history_to_a_new_phone(market: &Market) {
    let pay = format!("wallet pay -w alice {} --wait 90", market.invoice("carol"));
    market.ok(&format!("{pay} 111"));
    market.ok("wallet backup -w alice alice.history");
    market.ok(&format!("{pay} 222"));
    let story = |wallet| {
        let brief = |it: &Value| ["hash", "status", "change"].map(|field| it[field].to_string());
        let mut payments = Vec::from_iter(market.payments(wallet).iter().map(brief));
        payments.sort();
        payments
    };
    let (before, first) = (story("alice"), market.payments("alice").remove(0));

    let restore = "wallet restore -w alice2 --history alice.history --wait 90";
    let refusal = market.feed(restore, &market.ok("wallet words -w carol")).unwrap_err();
    assert!(refusal.contains("other words") && !market.wallet_file("alice2").exists());
    let words = market.ok("wallet words -w alice");
    for _ in 0..2 {
        market.feed(restore, &words).unwrap();
    }
    assert_eq!((story("alice2"), market.payments("alice2").remove(0)), (before, first));
    let transfers = market.transfers("alice2");
    assert_eq!(transfers.iter().filter(|it| it.0 == "deposited").count(), 1, "{transfers:?}");
    assert!(transfers.iter().all(|it| it.0 != "brought_forward"), "{transfers:?}");
}

/// With no network, no diary could have brought it.
pub fn a_backup_alone_has_the_history(market: Market) {
    let shell = market.end_coverage();
    let restore = "wallet restore -w alice3 --history alice.history --wait 1";
    shell.feed(restore, &shell.ok("wallet words -w alice2")).unwrap_err();
    assert_eq!(shell.payments("alice3")[..3], shell.payments("alice")[..3]);
}

#[test]
fn a_firm_finds_its_keys_in_its_statement_lists_its_batches_and_filters_its_history() {
    let (market, json) =
        (Market::open(), |text| serde_json::from_str::<serde_json::Value>(text).unwrap());
    let bob = market.invoice("bob");
    for week in ["w1", "w2"] {
        let file = format!("name,invoice,amount (KES)\nBob,{bob},12.50\n");
        market
            .feed(&format!("wallet pay-batch -w alice - --batch {week} --wait 90"), &file)
            .unwrap();
    }
    let secret = crate::business::rig::token(&market, "alice", "all --may read,spend --no-limit");
    let daemon = crate::business::rig::Daemon::start(&market, "alice");
    let firm = daemon.client(&secret);
    let sale = serde_json::json!({"to": market.invoice("carol"), "amount": "7"});
    firm.expect(201, "PUT /v1/payments/k1?wait=60", &sale);
    market.sync_until("carol", |it| it["spendable"] == 1_000_007);
    let delivered = firm.get_until("/v1/history?status=delivered", |it| it["lines"] != json("[]"));
    assert_eq!(delivered["lines"][0]["key"], "k1");
    assert_eq!(market.json("wallet history -w alice --status saved").len(), 2);
    market.fails("wallet history -w alice --status paid", 2, "a status is one of");

    let listed = firm.list("/v1/batches", "batches");
    assert_eq!(
        [&listed[0]["key"], &listed[1]["counts"]],
        [&json(r#""w2""#), &json(r#"{"saved":1}"#)]
    );
    assert_eq!(market.json("wallet batches -w alice")[1]["key"], "w1");
    assert_eq!(market.json("wallet batches -w alice w1")[0]["name"], "Bob");

    let sheet = market.ok("wallet statement -w alice --from 2025-01-01 --csv").replace('"', "");
    assert!(sheet.contains(",,w2,Bob") && sheet.contains(",k1,,"), "{sheet}");
    assert_eq!(firm.list("/v1/statement?from=2025-01-01", "lines").pop().unwrap()["key"], "k1");
}
