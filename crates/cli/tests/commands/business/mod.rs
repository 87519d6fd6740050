//! `wallet serve` and `wallet pay-batch`.

mod backups;
mod day;
mod doubts;
mod editions;
mod large;
mod restores;
pub mod rig;
mod webhooks;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use self::rig::{Daemon, token};
use crate::rig::{Running, SMALL_CLUSTER, Shell, eventually};

/// With Bob's invoice.
fn shillings() -> (Shell, Running, String) {
    let shell = Shell::new();
    let up = shell.up(&format!("{SMALL_CLUSTER} --currency KES:2"));
    let bob = shell.alice_and_bob();
    (shell, up, bob)
}

#[test]
fn a_token_does_only_what_it_may_and_spends_only_its_limits() {
    let (shell, _up, bob) = shillings();
    let limits = "clerk --may spend --daily-limit '10 KES' --payment-limit 600";
    let [till, clerk] = ["till --may receive", limits].map(|it| token(&shell, "alice", it));
    let (daemon, nothing) = (Daemon::start(&shell, "alice"), &Value::Null);
    let pay = |amount: u64| json!({"to": bob, "amount": amount.to_string()});
    for line in ["GET /v1/info", "GET /openapi.json", "GET /nowhere", "POST /commands"] {
        daemon.client("guess").expect(401, line, nothing);
    }
    let (seller, payer) = (daemon.client(&till), daemon.client(&clerk));
    seller.expect(403, "PUT /v1/payments/a", &pay(1));
    seller.expect(403, "PUT /v1/batches/a", &json!({"rows": [pay(1)]}));
    for line in ["GET /v1/balance", "GET /v1/history", "GET /v1/events", "PUT /v1/closes/0"] {
        _ = [&seller, &payer].map(|it| it.expect(403, line, nothing));
    }
    payer.expect(401, "POST /commands", nothing);
    payer.expect(403, "PUT /v1/orders/a", &json!({"amount": "1"}));

    assert_eq!(payer.expect(403, "PUT /v1/payments/a", &pay(600))["code"], "over_limit");
    payer.expect(
        422,
        "PUT /v1/payments/a",
        &json!({"to": bob, "amount": "599", "memo": "x".repeat(141)}),
    );
    payer.expect(201, "PUT /v1/payments/a", &pay(599));
    payer.expect(200, "PUT /v1/payments/a", &pay(599));
    payer.expect(403, "PUT /v1/batches/a", &json!({"rows": [pay(200), pay(199)]}));
    let address = &payer.get("/v1/info")["address"];
    payer.expect(403, "PUT /v1/withdrawals/a", &json!({"address": address, "amount": "1"}));

    drop(daemon);
    let daemon = Daemon::start(&shell, "alice");
    let payer = daemon.client(&clerk);
    payer.expect(403, "PUT /v1/payments/b", &pay(400));
    payer.expect(201, "PUT /v1/payments/b", &pay(399));
    shell.ok("wallet token remove -w alice clerk");
    payer.expect(401, "GET /v1/payments/b", nothing);
    assert_eq!(shell.balance("alice")["spendable"], 999_000);
    shell.fails("wallet token add -w alice x --may spend", 1, "needs --daily-limit");
}

#[test]
fn refunds_that_race_give_back_no_more_than_the_sale_and_keep_to_a_tokens_limit() {
    let (shell, _up, _) = shillings();
    let [till, clerk, all] = [
        "till --may receive",
        "clerk --may spend --daily-limit 300",
        "all --may read,spend --no-limit",
    ]
    .map(|it| token(&shell, "bob", it));
    let daemon = Daemon::start(&shell, "bob");
    let order = daemon.client(&till).expect(201, "PUT /v1/orders/A1", &json!({"amount": "1000"}));
    shell.ok(&format!("wallet pay -w alice {} --wait 90", order["request"]));
    let sale = daemon.client(&till).get("/v1/orders/A1?wait=60")["payments"][0]["reference"].take();
    let sale = sale.as_str().unwrap();
    let refund = |token: &str, number: usize| {
        let (client, line) =
            (daemon.client(token), format!("PUT /v1/history/{sale}/refunds/{number}"));
        std::thread::spawn(move || client.attempt(&line, &json!({"amount": "400"})).unwrap().0)
    };
    assert_eq!([&till, &clerk].map(|it| refund(it, 1).join().unwrap()), [403, 403]);
    let calls: [_; 10] = std::array::from_fn(|at| refund(&all, 1 + at / 2));
    let mut statuses = calls.map(|it| it.join().unwrap());
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 200, 201, 201, 422, 422, 422, 422, 422, 422]);
    assert_eq!(shell.json(&format!("wallet refund -w bob {sale} --wait 90"))[0]["amount"], 200);
    assert_eq!(daemon.client(&all).get("/v1/orders/A1")["state"], "refunded");
}

#[test]
fn callers_that_race_for_one_key_pay_once() {
    let (shell, _up, bob) = shillings();
    let (daemon, all) =
        (Daemon::start(&shell, "alice"), token(&shell, "alice", "all --may read,spend --no-limit"));
    let call = |at: usize| {
        let (client, body) =
            (daemon.client(&all), json!({"to": bob, "amount": (500 + at % 2).to_string()}));
        std::thread::spawn(move || client.attempt("PUT /v1/payments/one", &body).unwrap().0)
    };
    let mut statuses = std::array::from_fn::<_, 20, _>(call).map(|it| it.join().unwrap());
    statuses.sort_unstable();
    assert_eq!(statuses[..], [&[200; 9][..], &[201], &[409; 10]].concat());
    let client = daemon.client(&all);
    client.expect(400, "PUT /v1/payments/two", &json!({"to": bob, "amount": 500}));
    client.expect(
        400,
        "PUT /v1/batches/two?dryrun=true",
        &json!({"rows": [{"to": bob, "amount": "500"}]}),
    );
    assert_eq!(client.history("&payments=out").len(), 1);
}

#[test]
fn the_other_commands_go_through_the_daemon() {
    let (shell, _up, bob) = shillings();
    let daemon = Daemon::start(&shell, "alice");
    let _listener = shell.start("wallet sync -w alice --stay --wait 90");
    let pay = format!("wallet pay -w alice {bob} '25.50 KES' --wait 90");
    let said = shell.ok(&pay);
    assert!(
        said.starts_with("25.50 KES and a fee of 0.03 KES") && said.contains("saved"),
        "{said}"
    );
    shell.fails(&pay, 3, "an equal order");
    shell.fails(&format!("wallet pay -w alice {bob} 25.50"), 2, "currency's code");
    shell.fails(&format!("wallet pay -w alice {bob} '25 USD'"), 1, "is KES, not USD");
    let said = shell.feed("wallet pay -w alice - 9,000,000 --json", &bob).unwrap_err();
    assert_eq!(said.matches(r#"{"kind":"error","message":"too little money"#).count(), 1, "{said}");
    shell.sync_until("bob", |it| it["spendable"] == 1_002_550);
    shell.sync_until("alice", |it| it["sending"] == 0);

    shell.ok("wallet deposit -w alice --faucet '100 KES' --wait 90");
    let address = shell.ok("wallet deposit -w bob --offline");
    shell.ok(&format!("wallet withdraw -w alice 5000 {address} --wait 90"));
    assert_eq!(shell.balance("alice")["spendable"], 1_000_000 - 2553 + 10_000 - 5000 - 1400);
    shell.fails("wallet serve -w alice --listen 127.0.0.1:0", 1, "is running on this wallet");
    assert!(shell.ok("wallet close -w alice --wait 90").contains("The close confirmed"));
    assert!(daemon.process.stop(Signal::TERM).success());
    shell.ok("wallet sync -w alice --wait 90");
    shell.transfers("alice");
}

#[test]
fn a_command_that_waits_for_the_wallet_as_the_daemon_starts_goes_through_it() {
    let (shell, _up, bob) = shillings();
    let lock = shell.wallet_file("alice").with_extension("wallet-lock").canonicalize().unwrap();
    let held = std::fs::File::open(&lock).unwrap();
    held.lock().unwrap();
    let mut pay = shell.command(&format!("wallet pay -w alice {bob} 5 --wait 90")).spawn().unwrap();
    eventually(|| {
        let files = std::fs::read_dir(format!("/proc/{}/fd", pay.id())).unwrap().flatten();
        let mut files = files.filter_map(|it| it.path().read_link().ok());
        files.find(|it| *it == lock).ok_or("it does not wait for the lock".into())
    });
    kill_process(Pid::from_child(&pay), Signal::STOP).unwrap();
    drop(held);
    let _daemon = Daemon::start(&shell, "alice");
    kill_process(Pid::from_child(&pay), Signal::CONT).unwrap();
    assert!(pay.wait().unwrap().success());
    assert_eq!(shell.payments("alice").len(), 1);
}

#[test]
fn a_file_is_checked_whole_and_only_refunded_rows_are_sent_again() {
    let (shell, _up, bob) = shillings();
    let save = |rows: &str| {
        std::fs::write(
            shell.path("w.csv"),
            format!("invoice;amount (KES)\n{rows}").replace('@', &bob),
        )
        .unwrap()
    };
    let run = "wallet pay-batch -w alice w.csv --batch w1 --wait 90";
    save("@;9000\n@;1000");
    shell.fails(run, 1, "too little money: this needs 10,010.02 KES");
    save("@;10,50\n@;10,5\n@;20");
    shell.fails(run, 1, "1 of 3 rows");
    save("@;10,50\n@;20");
    shell.fails(&format!("{run} --total '30 KES'"), 1, "add up to 30.50 KES");
    assert!(shell.ok(&format!("{run} --dry-run")).contains("would order 2 rows"));
    assert!(shell.payments("alice").is_empty());

    let short = format!("{run} --collect-within 10s");
    shell.ok(&short);
    shell.sync_until("alice", |it| it["spendable"] == 1_000_000);
    shell.fails(&short, 1, "the money is back for 2 rows");
    for ordered in ["has ordered 2 rows", "has ordered 0 rows"] {
        assert!(shell.ok(&format!("{run} --resend")).contains(ordered));
    }
    shell.sync_until("bob", |it| it["spendable"] == 1_003_050);
    save("@;10,50\n@;20\n@;30");
    shell.fails(&format!("{run} --resend"), 1, "1 of 3 rows");
    assert_eq!(shell.payments("alice").len(), 4);
}

#[test]
fn an_order_that_has_expired_is_named_and_holds_up_no_other_row_of_a_resend() {
    let (shell, _up, bob) = shillings();
    let bill = shell.json("wallet invoice -w bob --order B7 --amount 2500 --expires 30s").remove(0);
    let text = format!("invoice,amount (KES)\n{bob},10\n{},25\n", bill["uri"].as_str().unwrap());
    std::fs::write(shell.path("w.csv"), text).unwrap();
    let run = "wallet pay-batch -w alice w.csv --wait 90 --batch";
    shell.ok(&format!("{run} w1 --collect-within 10s"));
    shell.sync_until("alice", |it| it["spendable"] == 1_000_000);
    eventually(|| {
        let said = shell.feed(&format!("{run} w2 --dry-run"), "").err().unwrap_or_default();
        said.contains("Row    3").then_some(()).ok_or(said)
    });
    shell.fails(&format!("{run} w1 --resend"), 1, "cannot pay again. Row 3");
    shell.sync_until("bob", |it| it["spendable"] == 1_001_000);
}

/// Its caller may have paid under a new key since.
#[test]
fn a_rejected_key_stays_rejected_after_a_restore() {
    let (shell, _up, bob) = shillings();
    shell.ok("wallet deposit -w alice --faucet 9000000000 --wait 90");
    let over_the_limit = json!({"to": bob, "amount": "6000000000"});
    let words = shell.ok("wallet words -w alice");
    for (wallet, status) in [("alice", 201), ("restored", 200)] {
        if wallet == "restored" {
            shell.feed("wallet restore -w restored --wait 90", &words).unwrap();
        }
        let all = token(&shell, wallet, "all --may spend --no-limit");
        let daemon = Daemon::start(&shell, wallet);
        let payment =
            daemon.client(&all).expect(status, "PUT /v1/payments/a?wait=60", &over_the_limit);
        assert_eq!(payment["status"], "rejected");
        shell.ok(&format!("wallet sync -w {wallet} --wait 90"));
    }
}
