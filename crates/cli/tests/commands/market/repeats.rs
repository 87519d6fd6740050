//! A repeated call or command gets its first answer, and does nothing more.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde_json::json;

use super::answers::serve;
use super::faults::SHIFT_CLOCK;
use super::rig::Market;
use super::tickets::buy;
use crate::business::rig::token;
use crate::rig::Running;

#[test]
fn resend_leaves_a_cancelled_row_alone() {
    let market = Market::open();
    let sheet = format!("invoice,amount (units)\n{},50", market.invoice("bob"));
    std::fs::write(market.path("wages.csv"), sheet).unwrap();
    let pay = "wallet pay-batch -w alice wages.csv --batch k";
    market.with_silent(("relay", 2), || {
        market.fails(&format!("{pay} --wait 1"), 1, "the outbox still has");
        let id = market.payments("alice")[0]["id"].take();
        // It fails if the relay has yet to confirm it.
        market.feed(&format!("wallet cancel -w alice {} --wait 1", id.as_str().unwrap()), "").ok();
    });
    market.ok("wallet sync -w alice --wait 90");
    market.fails(&format!("{pay} --resend --wait 90"), 1, "cancelled");
    assert_eq!(market.statuses("alice"), ["cancelled"]);
}

/// Gives the command that pays the order with coverage.
fn withhold_a_sale(market: &Market, options: &str) -> String {
    market.ok("wallet purse -w alice --keep 500 --step 100 --wait 90");
    let order = market.scan(&format!("wallet invoice -w bob --order A --amount 300 {options}"));
    let pay = format!("wallet pay '{order}' --id 1 --wait 90");
    market.ok(&format!("{pay} -w alice --from-purse"));
    market.ok("wallet cancel -w alice 1");
    pay
}

#[test]
fn withheld_notes_are_not_sent_for_an_order_that_has_expired() {
    let market = Market::open();
    let pay = withhold_a_sale(&market, "--expires 1h");
    let mut late = market.preloading(SHIFT_CLOCK, &format!("{pay} -w alice"));
    let said = late.env("SHIFT_CLOCK_S", "7200").output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("has expired"));
}

#[test]
fn a_restored_wallet_does_not_report_a_withheld_sale_as_sent() {
    let market = Market::open();
    let pay = withhold_a_sale(&market, "");
    market.ok("wallet sync -w alice --wait 90");
    market.feed("wallet restore -w new --wait 90", &market.ok("wallet words -w alice")).unwrap();
    market.fails(&format!("{pay} -w new"), 1, "cannot send");
}

#[test]
fn a_sale_in_notes_can_be_repeated_after_it_is_delivered() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 500 --step 100 --wait 90");
    let sale = json!({"to": market.invoice("bob"), "amount": "300"});
    let (_daemon, buyer) = serve(&market, "alice");
    let first = buyer.expect(201, "PUT /v1/payments/a/notes", &sale);
    market.sync_until("bob", |it| it["spendable"] == 1_000_300);
    buyer.get_until("/v1/payments/a", |it| it["status"] == "delivered");
    let again = buyer.expect(200, "PUT /v1/payments/a/notes", &sale);
    assert_eq!((&again["code"], &again["status"]), (&first["code"], &"delivered".into()));
    let reference = buyer.get("/v1/payments/a")["reference"].take();
    let page = buyer.get_until("/v1/events", |it| it.to_string().contains("delivered"));
    let mut events = page["events"].as_array().unwrap().iter();
    assert!(events.all(|it| it["kind"] != "delivered" || it["part_of"] == reference));
}

#[test]
fn a_repeat_of_a_refunded_sale_gives_no_dead_code() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 500 --step 100 --wait 90");
    let order = market.scan("wallet invoice -w bob --order A --amount 300");
    market.ok(&format!("wallet pay -w carol '{order}' --wait 90"));
    market.sync_until("bob", |it| it["spendable"] == 1_000_300);
    let ((_daemon, buyer), sale) = (serve(&market, "alice"), json!({"to": order}));
    buyer.expect(201, "PUT /v1/payments/a/notes", &sale);
    let _till = serve(&market, "bob");
    buyer.get_until("/v1/payments/a", |it| it["status"] == "refunded");
    buyer.expect(409, "PUT /v1/payments/a/notes", &sale);
}

#[test]
fn a_code_is_accepted_again_only_under_its_own_key() {
    let market = Market::open();
    let [code, other] = [1, 2].map(|id| json!({"code": buy(&market, id, "50")}));
    let shell = market.end_coverage();
    let (_daemon, till) = serve(&shell, "bob");
    let first = till.expect(201, "PUT /v1/accepted/a", &code);
    assert_eq!(till.expect(200, "PUT /v1/accepted/a", &code), first);
    till.expect(422, "PUT /v1/accepted/b", &code);
    till.expect(409, "PUT /v1/accepted/a", &other);
    till.expect(201, "PUT /v1/accepted/b", &other);
}

#[test]
fn a_name_and_a_wake_token_are_set_beside_a_daemon() {
    let market = Market::open();
    let (_daemon, till) = serve(&market, "bob");
    market.ok("wallet wake-token -w bob till-17");
    market.ok("wallet name -w bob Stall");
    let named = market.invoice("bob");
    till.get_until("/v1/invoice", |it| it.to_string().contains(&named));
}

#[test]
fn a_token_sends_withheld_notes_only_within_its_limits() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 500 --step 100 --wait 90");
    let (bob, shell) = (market.invoice("bob"), market.end_coverage());
    let (daemon, owner) = serve(&shell, "alice");
    let sale = json!({"to": bob, "amount": "300"});
    owner.expect(201, "PUT /v1/payments/a/notes", &sale);
    owner.expect(204, "PUT /v1/payments/a/withholding", &json!(null));
    let small = daemon.client(&token(&shell, "alice", "small --may spend --daily-limit 100"));
    small.expect(403, "PUT /v1/payments/a", &sale);
    owner.expect(200, "PUT /v1/payments/a", &sale);
}

#[test]
fn a_payment_in_the_outbox_is_not_taken_for_a_sale_in_notes() {
    let market = Market::open();
    let pay = format!("wallet pay -w alice {} 300 --id 1", market.invoice("bob"));
    market.ok(&format!("{pay} --offline"));
    market.fails(&format!("{pay} --from-purse"), 1, "cancel it first");
}

#[test]
fn syncs_that_overlap_do_not_keep_a_daemon_from_collecting() {
    let (market, is_over) = (Market::open(), AtomicBool::new(false));
    let slow_link = "long syscall(long, ...); int usleep(unsigned);
        long sendto(long a, long b, long c, long d, long e, long f) {
            usleep(100000); return syscall(SYS_sendto, a, b, c, d, e, f); }
        long send(long a, long b, long c, long d) { return sendto(a, b, c, d, 0, 0); }";
    let slow_link = &format!("#include <sys/syscall.h>\n{slow_link}");
    let serve = format!("wallet serve -w bob --listen {}:0", tallyfern_net::own_loopback());
    let mut daemon = Running::of(&mut market.preloading(slow_link, &serve));
    daemon.read_until("Serving on ");
    let shell = &*market;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (0..).take_while(|_| !is_over.load(Relaxed)) {
                assert!(count < 600, "the daemon collects nothing");
                scope.spawn(|| shell.feed("wallet sync -w bob --wait 1", ""));
                std::thread::sleep(Duration::from_millis(100));
            }
        });
        market.ok(&format!("wallet pay -w alice {} 700 --wait 90", market.invoice("bob")));
        market.sync_until("alice", |it| it["sending"] == 0);
        is_over.store(true, Relaxed);
    });
}
