//! Every row of a payroll is paid once, or named.

use serde_json::json;

use super::numbers::{Registrar, give_bobs_number_to_carol};
use super::passes::{in_force, with_passes};
use super::rig::Market;
use crate::business::rig::{Daemon, token};
use crate::restoring::doubts::restore;
use crate::rig::eventually;

#[test]
fn a_paid_workers_new_name_holds_up_no_other_row() {
    let market = Market::open();
    market.ok("wallet time-to-collect -w bob 30m");
    let registrar = Registrar::open(&market);
    let pay = |options: &str| {
        let file = "Name,Phone,Amount (KES)\nBob Kamau,0712345678,12.50\nTea Stall,523456,3\n";
        market.feed(&format!("wallet pay-batch -w alice - --batch w1 --wait 90 {options}"), file)
    };
    // The stall sleeps, so its row is refunded. On a slow machine it may be rejected instead.
    let said = pay("--collect-within 15s");
    market.sync_until("bob", |it| it["spendable"] == 1_001_250);
    eventually(|| {
        market.feed("wallet sync -w alice --wait 90", "")?;
        let statuses = market.statuses("alice");
        let has_ended = statuses.iter().any(|it| it == "refunded" || it == "rejected");
        if has_ended { Ok(()) } else { Err(format!("{statuses:?} after {said:?}")) }
    });
    let entry = json!({"invoice": market.invoice("bob"), "name": "Robert Wafula"});
    registrar.desk.expect(200, "PUT /v1/numbers/0712345678", &entry);
    let said = pay("--resend");
    assert!(market.payments("alice").len() == 3, "a paid row holds up another: {said:?}");
}

#[test]
fn rows_outwait_the_days_limit_and_no_changed_number_holds_them_up_after_a_restore() {
    let (market, registrar) = with_passes();
    market.ok("registrar pass 523456 --tier firm");
    in_force(&market, "523456");
    for id in 1..=2 {
        market.ok(&format!("wallet pay -w alice 523456 '100 KES' --id {id} --wait 90"));
    }
    let entry = json!({"invoice": market.invoice("carol"), "name": "Carol Njeri"});
    registrar.desk.expect(201, "PUT /v1/numbers/0733000222", &entry);
    let file = "name,phone,amount (KES)
        Bob Kamau,0712345678,40\nTea Stall,523456,41\nCarol Njeri,0733000222,42";
    let pay =
        |options: &str| market.feed(&format!("wallet pay-batch - --batch w1 {options}"), file);
    let counts = |wallet| market.json(&format!("wallet batches -w {wallet}"))[0]["counts"].clone();
    // With no relay the wallet cannot know what it has spent, and no number can be looked up.
    let (bob, carol) = (market.invoice("bob"), market.invoice("carol"));
    let by_invoices =
        file.replace("0712345678", &bob).replace("523456", &carol).replace("0733000222", &carol);
    let offline = "wallet pay-batch - --batch w1 -w alice --wait 4";
    market.with_silent(("relay", 2), || _ = market.feed(offline, &by_invoices).unwrap_err());
    let said = pay("-w alice --wait 90").unwrap_err();
    assert!(said.contains("still has 2 rows: it waits until this wallet's limit"), "{said}");
    assert_eq!(counts("alice"), json!({"queued": 2, "saved": 1}));

    market.sync_until("bob", |it| it["spendable"] == 1_004_000);
    market.ok("wallet backup-office -w alice nightly");
    market.ok("registrar pass 0722000111 --tier firm");
    in_force(&market, "0722000111");
    restore(&market, "found");
    let office = market.wallet_file("found").with_extension("wallet-office");
    std::fs::copy(market.path("nightly"), office).unwrap();
    give_bobs_number_to_carol(&market, &registrar);
    market.ok("registrar remove 523456");
    for ordered in ["ordered 1 row", "ordered 0 rows"] {
        let said = pay("-w found --wait 90").unwrap_err();
        assert!(
            said.contains(ordered) && said.contains("send. Row 3: its number has left"),
            "{said}"
        );
    }
    market.ok(&format!("registrar add 523456 {} 'Tea Stall'", market.invoice("carol")));
    assert!(pay("-w found --wait 90").unwrap().contains("ordered 1 row"));
    market.sync_until("carol", |it| it["spendable"] == 1_028_300);
}

/// An office has no payees of a batch that was given by invoices, just as of one of 0.9.0.
#[test]
fn an_unsent_row_whose_payee_was_not_kept_holds_up_no_other() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let pay = |wallet: &str, [bob, till, alice]: [&str; 3], wait| {
        let rows = format!("Bob Kamau,{bob},1\nTea Stall,{till},2\nAlice Atieno,{alice},3");
        let line = format!("wallet pay-batch -w {wallet} - --batch w1 --wait {wait}");
        market.feed(&line, &format!("name,phone,amount (KES)\n{rows}")).unwrap_err()
    };
    let invoices = ["bob", "carol", "alice"].map(|it| market.invoice(it));
    market.with_silent(("relay", 2), || _ = pay("alice", invoices.each_ref().map(|it| &**it), 4));
    market.ok("wallet backup-office -w alice nightly");
    restore(&market, "found");
    let office = market.wallet_file("found").with_extension("wallet-office");
    std::fs::copy(market.path("nightly"), office).unwrap();
    give_bobs_number_to_carol(&market, &registrar);
    market.ok("registrar remove 0722000111");
    for ordered in ["ordered 1 row", "ordered 0 rows"] {
        let said = pay("found", ["0712345678", "523456", "0722000111"], 90);
        assert!(said.contains(ordered) && said.contains("2 rows that it cannot send"), "{said}");
    }
    market.sync_until("carol", |it| it["spendable"] == 1_000_200);
}

#[test]
fn a_repeat_after_a_restore_is_known_whoever_has_the_number_now() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let pay = |wallet: &str, terms: &str| {
        market.feed(&format!("wallet pay -w {wallet} 0712345678 {terms} --id 7 --wait 90"), "")
    };
    pay("alice", "325 --name 'Bob Kamau'").unwrap();
    let put = |wallet: &str, status| {
        let secret = token(&market, wallet, "all --may read,spend --no-limit");
        let wage = json!({"to": "0712345678", "name": "Bob Kamau", "amount": "9"});
        Daemon::start(&market, wallet).client(&secret).expect(
            status,
            "PUT /v1/payments/a?wait=60",
            &wage,
        )
    };
    put("alice", 201);
    restore(&market, "found");
    give_bobs_number_to_carol(&market, &registrar);
    drop(registrar);
    let said = pay("found", "325 --name 'Bob Kamau'").unwrap();
    assert!(said.contains("Payment 7 was ordered before"), "{said}");
    for other in ["326", "325 --name 'Carol Njeri'"] {
        pay("found", other).expect_err("its terms differ");
    }
    put("found", 200);
    assert_eq!(market.payments("found").len(), 2);
}

#[test]
fn with_no_office_a_changed_number_has_the_repeat_refused_and_its_row_named() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let pay = |wallet: &str| {
        let file = "name,phone,amount (KES)\nBob Kamau,0712345678,12\nTea Stall,523456,3";
        market.feed(&format!("wallet pay-batch -w {wallet} - --batch w1 --wait 90"), file)
    };
    pay("alice").unwrap();
    restore(&market, "found");
    let entry = json!({"invoice": market.invoice("found"), "name": "Bob Kamau", "replace": true});
    registrar.desk.expect(200, "PUT /v1/numbers/0712345678", &entry);
    let said = pay("found").unwrap_err();
    assert!(said.contains("Row    2  no payment") && !said.contains("Row    3"), "{said}");
    assert_eq!(market.payments("found").len(), 2);
}
