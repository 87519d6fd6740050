//! Paying a phone number or a till number, with a registrar of its own process.

use serde_json::{Value, json};

use super::rig::Market;
use crate::business::rig::{Client, Daemon, token};
use crate::rig::Running;

const ALICE: &str = "+254722000111";
const BOB: &str = "+254712345678";
const TILL: &str = "523456";

pub struct Registrar {
    _process: Running,
    pub desk: Client,
}

impl Registrar {
    /// Alice and Bob have phone numbers, and Carol has a till.
    pub fn open(market: &Market) -> Self {
        let host = tallyfern_net::own_loopback();
        let port = tallyfern_net::Reservations::default().any_on(host).unwrap();
        let code = market.ok(&format!("registrar init --country KE --address {port}"));
        appoint(market, &code);
        let registrar = Self::start(market);
        let customers = [
            (ALICE, "alice", "Alice Atieno"),
            (BOB, "bob", "Bob Otieno Kamau"),
            (TILL, "carol", "Tea Stall"),
        ];
        for (number, wallet, name) in customers {
            let entry = json!({"invoice": market.invoice(wallet), "name": name});
            registrar.desk.expect(201, &format!("PUT /v1/numbers/{number}"), &entry);
        }
        registrar
    }

    pub fn start(market: &Market) -> Self {
        let host = tallyfern_net::own_loopback();
        let mut process = market.start(&format!("registrar serve --http {host}:0"));
        let url = process.read_until("Serving on ").rsplit(' ').next().unwrap().to_owned();
        let desk = Client::new(&url, market.read("registrar/token").trim());
        Self { _process: process, desk }
    }
}

pub fn appoint(market: &Market, code: &str) {
    market.ok(&format!("policy --registrar {}", code.trim()));
    for wallet in ["alice", "bob", "carol"] {
        market.ok(&format!("wallet sync -w {wallet} --wait 90"));
    }
}

pub fn give_bobs_number_to_carol(market: &Market, registrar: &Registrar) {
    let (put, mut entry) = (
        format!("PUT /v1/numbers/{BOB}"),
        json!({"invoice": market.invoice("carol"), "name": "Carol Njeri"}),
    );
    registrar.desk.expect(409, &put, &entry);
    entry["replace"] = true.into();
    registrar.desk.expect(200, &put, &entry);
}

#[test]
fn a_number_is_paid_however_it_is_typed_and_its_name_comes_first() {
    let market = Market::open();
    market.fails("wallet pay -w alice 0712345678 5", 1, "has no registrar");
    let registrar = Registrar::open(&market);
    let typed = ["0712345678", "+254 712-345 678", "254712345678", "(0712) 345678"];
    for (id, typed) in typed.iter().enumerate() {
        let said = market.json(&format!("wallet pay -w alice '{typed}' 100 --id {id} --wait 90"));
        assert_eq!(said[0]["name"], json!({"name": "Bob Otieno Kamau", "is_certified": true}));
        assert_eq!(said[0]["number"], BOB);
    }
    market.ok("wallet pay -w alice '523 456' 70 --name 'tea stall' --wait 90");
    market.fails("wallet pay -w alice 523456 71 --name 'Bob Otieno'", 1, "\"Tea Stall\"");
    market.fails("wallet pay -w alice 0712345679 5", 1, "+254712345679 is not registered");
    market.fails("wallet pay -w alice 071234567 5", 1, "9 digits");
    market.sync_until("bob", |it| it["spendable"] == 1_000_400);
    market.sync_until("carol", |it| it["spendable"] == 1_000_070);
    assert_eq!(market.payments("alice")[0]["payee_number"], BOB);

    drop(registrar);
    assert!(market.ok(&format!("wallet pay -w alice {BOB} 100 --id 1")).contains("Payment 1"));
    market.fails(&format!("wallet pay -w alice {BOB} 100 --wait 2"), 1, "cannot be checked");
}

#[test]
fn a_contact_is_paid_with_no_coverage_after_a_restore() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    [BOB, TILL].iter().for_each(|it| _ = market.ok(&format!("wallet contact add -w alice {it}")));
    market.ok(&format!("wallet contact remove -w alice {TILL}"));
    market.ok("wallet sync -w alice --wait 90");
    drop(registrar);
    let words = market.ok("wallet words -w alice");
    market.feed("wallet restore -w found --wait 90", &words).unwrap();
    market.sync_until("found", |it| it["status"] == "open");
    let contacts = market.json("wallet contact list -w found");
    assert!(matches!(&contacts[..], [it] if it["number"] == BOB), "{contacts:?}");

    market.fails(&format!("wallet pay -w found {TILL} 5 --offline"), 1, "is no contact");
    market.fails("wallet pay -w found 0712345678 325 --wait 2", 1, "add --offline");
    let said = market.json("wallet pay -w found 0712345678 325 --offline");
    assert!(said[0]["unchecked_since"].is_string(), "{said:?}");
    market.ok("wallet sync -w found --wait 90");
    market.sync_until("bob", |it| it["spendable"] == 1_000_325);
}

#[test]
fn a_number_that_has_changed_hands_pays_neither_owner_until_its_contact_is_saved_again() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let saved = market.json(&format!("wallet contact add -w alice {BOB}")).remove(0);
    give_bobs_number_to_carol(&market, &registrar);
    market.fails(&format!("wallet pay -w alice {BOB} 5"), 1, "now belongs to \"Carol Njeri\"");
    market.fails(&format!("wallet pay -w alice {BOB} 5 --offline"), 1, "no longer");
    market.fails(&format!("wallet pay -w alice {} 5", saved["request"]), 1, "no longer");
    market.ok(&format!("wallet contact add -w alice {BOB}"));
    market.fails(&format!("wallet pay -w alice {} 5", saved["request"]), 1, "no longer");
    market.ok(&format!("wallet pay -w alice {BOB} 5 --wait 90"));
    market.sync_until("carol", |it| it["spendable"] == 1_000_005);
    assert_eq!(market.payments("alice").len(), 1);
}

#[test]
fn a_revoked_key_vouches_for_nobody_and_a_new_one_for_everybody() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    market.ok(&format!("wallet contact add -w alice {BOB}"));
    appoint(&market, &market.ok("registrar new-key"));
    market.fails(&format!("wallet pay -w alice {BOB} 5 --offline"), 1, "look it up again");
    market.fails(&format!("wallet pay -w alice {BOB} 5 --wait 3"), 1, "cannot be checked");
    drop(registrar);
    let _registrar = Registrar::start(&market);
    market.ok(&format!("wallet pay -w alice {BOB} 5 --wait 90"));
    market.ok(&format!("wallet pay -w alice {BOB} 6 --offline"));
}

#[test]
fn nobody_can_walk_through_the_numbers() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let entry = json!({"invoice": market.invoice("alice"), "name": "Alice", "lookups_a_day": 2});
    registrar.desk.expect(200, &format!("PUT /v1/numbers/{ALICE}"), &entry);
    market.fails("wallet look-up -w alice 0700000001", 1, "not registered");
    (0..2).for_each(|_| _ = market.ok(&format!("wallet look-up -w alice {BOB}")));
    drop(registrar);
    let registrar = Registrar::start(&market);
    market.fails(&format!("wallet look-up -w alice {TILL}"), 1, "as many numbers");
    market.ok(&format!("wallet look-up -w bob {TILL}"));
    let url = registrar.desk.url();
    Client::new(url, "wrong").expect(401, &format!("GET /v1/numbers/{BOB}"), &Value::Null);
}

#[test]
fn a_payroll_takes_numbers_and_refuses_a_row_whose_name_differs() {
    let market = Market::open();
    let _registrar = Registrar::open(&market);
    let pay = |name: &str, till: &str| {
        let file = format!("Name,Phone,Amount (KES)\n{name},712345678,12.50\nTea Stall,{till},3\n");
        market.feed("wallet pay-batch -w alice - --batch w1 --wait 90", &file)
    };
    assert!(pay("Bob Wafula", TILL).unwrap_err().contains("\"Bob Otieno Kamau\""));
    assert!(pay("", TILL).unwrap_err().contains("needs a name"));
    assert!(pay("KAMAU Bob", "2.54712E+11").unwrap_err().contains("spreadsheet"));
    assert_eq!(market.payments("alice").len(), 0);
    (0..2).for_each(|_| _ = pay("KAMAU Bob", TILL).unwrap());
    market.sync_until("bob", |it| it["spendable"] == 1_001_250);
    assert_eq!(market.payments("alice").len(), 2);
}

#[test]
fn a_finished_batch_is_repeated_with_no_registrar_and_pays_nobody_else() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let pay = |number: &str, options: &str| {
        let file =
            format!("Name,Phone,Amount (KES)\nBob Kamau,{number},12.50\nTea Stall,{TILL},3\n");
        market.feed(&format!("wallet pay-batch -w alice - --batch {options}"), &file)
    };
    pay(BOB, "w1 --wait 90").unwrap();
    give_bobs_number_to_carol(&market, &registrar);
    assert!(pay(BOB, "w1 --wait 90").unwrap().contains("ordered 0 rows"));
    drop(registrar);
    assert!(pay("0712 345678", "w1 --wait 90").unwrap().contains("ordered 0 rows"));
    for (number, options) in [(ALICE, "w1"), (BOB, "w1 --resend"), (BOB, "w2")] {
        let said = pay(number, &format!("{options} --wait 1")).unwrap_err();
        assert!(said.contains("cannot be checked"), "{said}");
    }

    let secret = token(&market, "alice", "all --may read,spend --no-limit");
    let daemon = Daemon::start(&market, "alice");
    let rows = |name| {
        json!({"rows": [{"to": BOB, "name": name, "amount": "1250"},
            {"to": TILL, "name": "Tea Stall", "amount": "300"}]})
    };
    daemon.client(&secret).expect(200, "PUT /v1/batches/w1", &rows("Bob Kamau"));
    daemon.client(&secret).expect(409, "PUT /v1/batches/w1", &rows("Carol Njeri"));
    assert_eq!(market.payments("alice").len(), 2);
}

#[test]
fn a_resend_passes_over_a_number_that_has_changed_hands_and_needs_none_that_was_paid() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let pay = |options: &str| {
        let file =
            format!("Name,Phone,Amount (KES)\nBob Kamau,{BOB},12.50\nAlice Atieno,{ALICE},3");
        market.feed(&format!("wallet pay-batch -w alice - --batch w1 --wait 90 {options}"), &file)
    };
    // Alice collects her own row at once, and Bob sleeps.
    pay("--collect-within 10s").unwrap();
    market.sync_until("alice", |it| it["sending"] == 0);
    market.ok(&format!("registrar remove {ALICE}"));

    give_bobs_number_to_carol(&market, &registrar);
    let said = pay("--resend").unwrap_err();
    assert!(
        said.contains("Row 2: its number has left") && said.contains("ordered 0 rows"),
        "{said}"
    );
    market.ok(&format!("registrar add {BOB} {} 'Bob Kamau' --replace", market.invoice("bob")));
    assert!(pay("--resend").unwrap().contains("ordered 1 row"));
    market.sync_until("bob", |it| it["spendable"] == 1_001_250);
}

#[test]
fn a_program_pays_numbers_and_keeps_contacts() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let secret = token(&market, "alice", "all --may read,spend --no-limit");
    let daemon = Daemon::start(&market, "alice");
    let firm = daemon.client(&secret);
    assert_eq!(firm.get("/v1/numbers/0712345678")["name"], "Bob Otieno Kamau");
    firm.expect(404, "GET /v1/numbers/0712345679", &Value::Null);
    let wage = json!({"to": "0712 345678", "name": "Bob Kamau", "amount": "325"});
    assert_eq!(firm.expect(200, "POST /v1/quotes", &wage)["payee_name"]["is_certified"], true);
    firm.expect(422, "PUT /v1/payments/a", &json!({"to": BOB, "name": "Eve", "amount": "1"}));
    assert_eq!(firm.expect(201, "PUT /v1/payments/a?wait=60", &wage)["payee_number"], BOB);
    firm.expect(201, "PUT /v1/batches/b?wait=60", &json!({"rows": [wage]}));
    firm.expect(200, &format!("PUT /v1/contacts/{TILL}"), &Value::Null);
    market.ok(&format!("wallet pay -w alice {TILL} 7 --wait 90"));

    give_bobs_number_to_carol(&market, &registrar);
    firm.expect(200, "PUT /v1/payments/a", &wage);
    firm.expect(422, "PUT /v1/payments/c", &wage);
    drop(registrar);
    firm.expect(200, "PUT /v1/payments/a", &wage);
    let contact = firm.list("/v1/contacts", "contacts").remove(0);
    firm.expect(201, "PUT /v1/payments/d", &json!({"to": contact["request"], "amount": "9"}));
    firm.expect(204, &format!("DELETE /v1/contacts/{TILL}"), &Value::Null);
    market.sync_until("bob", |it| it["spendable"] == 1_000_650);
}
