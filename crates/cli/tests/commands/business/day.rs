//! A firm's day: sales, a payroll, and the loss of its machine, with kills throughout.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};

use super::rig::{Client, Daemon, Inbox, receiver, token};
use crate::rig::{Running, SMALL_CLUSTER, Shell, assert_all_end, eventually};

const RIDERS: [&str; 3] = ["amina", "brian", "chege"];
const SHIFTS: u64 = 40;
const PAYROLL: &str = "wallet pay-batch -w firm wages.csv --batch 2027-w01 --wait 90";
const BACK_OFFICE: &str = "office --may read,receive,spend --daily-limit '150 KES'";

struct Firm {
    daemon: Option<Daemon>,
    cluster: Option<Running>,
    token: String,
    inbox: Arc<Mutex<Inbox>>,
    shell: Shell,
}

#[test]
fn a_firms_day() {
    let mut firm = Firm::open();
    firm.sell();
    firm.inbox.lock().unwrap().is_down = true;
    firm.sell_while_stopped();
    firm.pay_suppliers_through_kills();
    firm.pay_wages_through_kills();
    firm.withdraw();
    firm.check_what_consumers_got();
    firm.check_that_all_were_paid_once();
    firm.lose_the_machine_and_repeat_everything();
    firm.check_that_all_were_paid_once();
}

impl Firm {
    fn open() -> Self {
        let (shell, inbox) = (Shell::new(), Arc::<Mutex<Inbox>>::default());
        let cluster = Some(shell.up(&format!("{SMALL_CLUSTER} --currency KES:2")));
        std::thread::scope(|scope| {
            for (at, name) in ["firm", "buyer"].into_iter().chain(RIDERS).enumerate() {
                let (shell, balance) = (&shell, if at < 2 { "'10,000 KES'" } else { "0" });
                scope.spawn(move || {
                    shell.ok(&format!(
                        "wallet new -w {name} --balance {balance} --relay {} --wait 90",
                        at % 2
                    ))
                });
            }
        });
        shell.ok(&format!("wallet webhook add -w firm shop {}", receiver(inbox.clone())));
        let (token, daemon) = (token(&shell, "firm", BACK_OFFICE), Daemon::start(&shell, "firm"));
        Self { daemon: Some(daemon), cluster, token, inbox, shell }
    }

    fn client(&self) -> Client {
        self.daemon.as_ref().unwrap().client(&self.token)
    }

    fn kill_and_start(&mut self) {
        self.daemon = None;
        self.daemon = Some(Daemon::start(&self.shell, "firm"));
    }

    /// Pays the order's request as a buyer would who has changed its amount.
    fn buy(&self, order: &Value, amount: u64) {
        let request = order["request"].as_str().unwrap();
        self.shell.ok(&format!("wallet pay -w buyer '{request}' {amount} --wait 90"));
    }

    fn order(&self, status: u16, key: &str) -> Value {
        self.client().expect(
            status,
            &format!("PUT /v1/orders/{key}"),
            &json!({"amount": "25.50 KES", "memo": "lunch"}),
        )
    }

    fn sell(&self) {
        let (client, order) = (self.client(), self.order(201, "A1"));
        assert_eq!((&order["state"], &order), (&json!("unpaid"), &self.order(200, "A1")));
        client.expect(409, "PUT /v1/orders/A1", &json!({"amount": "2551", "memo": "lunch"}));
        self.order(201, "never-paid");
        self.buy(&order, 2550);
        let order = client.get("/v1/orders/A1?wait=60");
        assert_eq!([&order["state"], &order["received"]], ["paid", "2550"]);
        let reference = order["payments"][0]["reference"].as_str().unwrap();
        assert_eq!(client.get(&format!("/v1/history/{reference}"))["amount"], "2550");
        assert_eq!(client.get("/v1/orders/never-paid")["state"], "unpaid");
    }

    /// Another program collects the payment, and acknowledges its events.
    fn sell_while_stopped(&mut self) {
        let order = self.order(201, "A2");
        self.daemon = None;
        self.buy(&order, 2550);
        self.shell.sync_until("firm", |it| it["spendable"] == 1_005_100);
        let last = self.shell.json("wallet events -w firm").pop().unwrap();
        self.shell.ok(&format!("wallet events -w firm --ack {}", last["number"]));
        self.kill_and_start();
        assert_eq!(self.client().get("/v1/orders/A2?wait=60")["state"], "paid");
    }

    fn bills(&self) -> Vec<(String, Value)> {
        let body = json!({"to": self.shell.invoice("buyer"), "amount": "3 KES"});
        (0..30).map(|number| (format!("PUT /v1/payments/bill-{number}"), body.clone())).collect()
    }

    /// Each time the caller starts from its first bill, and the daemon dies in the midst of its calls.
    fn pay_suppliers_through_kills(&mut self) {
        for answers in [3, 11, 22] {
            let (client, bills, (answered, counter)) =
                (self.client(), self.bills(), std::sync::mpsc::channel());
            let caller = std::thread::spawn(move || {
                let statuses =
                    bills.iter().map_while(|(line, body)| client.attempt(line, body).ok());
                statuses.for_each(|(status, _)| answered.send(status).unwrap());
            });
            assert!(counter.iter().take(answers).all(|status| [200, 201].contains(&status)));
            self.daemon = None;
            caller.join().unwrap();
            self.kill_and_start();
        }
        for (line, body) in self.bills() {
            let (_, payment) = self.client().attempt(&format!("{line}?wait=60"), &body).unwrap();
            assert_eq!(payment["status"], "saved", "{payment}");
        }
    }

    fn save_wages(&self, shifts: impl Iterator<Item = u64>) {
        let mut text =
            String::from("\u{feff}Wages, week 1;;;\r\nName;Invoice;Amount (KES);Memo\r\n");
        let invoices = RIDERS.map(|name| self.shell.invoice(name));
        for shift in shifts {
            for (name, invoice) in RIDERS.iter().zip(&invoices) {
                text += &format!("{name};{invoice};12,5;shift {shift}\r\n");
            }
        }
        std::fs::write(self.shell.path("wages.csv"), text + "Total;;1.500,00;\r\n").unwrap();
    }

    /// It is cut short with the network down, and again as the rows go out.
    fn pay_wages_through_kills(&mut self) {
        self.save_wages(0..SHIFTS);
        let nodes = self.cluster.take().unwrap().children();
        assert_all_end(&nodes);
        let mut payroll = self.shell.start_with_progress(PAYROLL);
        eventually(|| {
            let (_, batch) =
                self.client().attempt("GET /v1/batches/2027-w01", &Value::Null).unwrap();
            if batch["counts"]["queued"] == 3 * SHIFTS { Ok(()) } else { Err(batch.to_string()) }
        });
        self.daemon = None;
        payroll.read_until("error:");
        self.cluster = Some(self.shell.up(""));
        self.kill_and_start();
        self.client().get_until("/v1/info", |it| it["online"] == true);
        self.daemon = None;
        assert!(self.shell.ok(PAYROLL).contains("has ordered 0 rows"), "with no daemon");
        self.kill_and_start();
        assert_eq!(self.shell.ok(PAYROLL).matches(" saved ").count() as u64, 3 * SHIFTS);
    }

    fn withdrawal(&self) -> Value {
        json!({"address": self.shell.ok("wallet deposit -w buyer --offline").trim(), "amount": "50 KES"})
    }

    fn withdraw(&mut self) {
        self.client().expect(201, "PUT /v1/withdrawals/rent", &self.withdrawal());
        self.kill_and_start();
        let known =
            self.client().expect(200, "PUT /v1/withdrawals/rent?wait=60", &self.withdrawal());
        assert_eq!([&known["status"], &known["key"]], ["withdrawn", "rent"]);
    }

    fn check_what_consumers_got(&self) {
        let (client, inbox) = (self.client(), || self.inbox.lock().unwrap());
        eventually(|| (inbox().refused_posts > 1).then_some(()).ok_or("no post was tried".into()));
        inbox().is_down = false;
        let all = client.list("/v1/events?limit=1000", "events");
        assert!(all.is_sorted_by(|a, b| a["number"].as_u64() < b["number"].as_u64()));
        eventually(|| {
            let mut got = BTreeMap::new();
            for event in &inbox().events {
                let number = event["number"].as_u64().unwrap();
                let is_next = got.keys().next_back() < Some(&number);
                assert!(is_next || got.contains_key(&number), "{event} came out of order");
                assert_eq!(got.entry(number).or_insert(event.clone()), event);
            }
            // The channel had opened before the webhook was added.
            got.values().take(all.len() - 1).eq(&all[1..]).then_some(()).ok_or(format!(
                "{} of {}",
                got.len(),
                all.len()
            ))
        });
        let count = |field: &str, value: &str, kind: &str| {
            all.iter().filter(|it| it[field] == value && it["kind"] == kind).count() as u64
        };
        assert_eq!(count("order_state", "paid", "received"), 2);
        assert_eq!(count("key", "bill-7", "saved"), 1);
        assert_eq!(count("batch", "2027-w01", "saved"), 3 * SHIFTS);

        client.expect(200, "PUT /v1/consumers/books", &json!({"after": all[4]["number"]}));
        let first = |name| client.list(&format!("/v1/events?consumer={name}"), "events").remove(0);
        assert_eq!([&first("books"), &first("audit")], [&all[5], &all[0]]);
    }

    fn check_that_all_were_paid_once(&self) {
        for rider in RIDERS {
            self.shell.sync_until(rider, |it| it["spendable"] == 1250 * SHIFTS);
        }
        self.shell.sync_until("buyer", |it| it["spendable"] == 1_000_000 - 5106 + 9000);
        let balance = self.client().get_until("/v1/balance", |it| it["sending"] == "0");
        let sent = self.client().history("&payments=out");
        assert_eq!(sent.len() as u64, 30 + 3 * SHIFTS);
        assert!(sent.iter().all(|it| it["status"] == "delivered"));
        let change = |line: &Value| line["change"].as_str().unwrap().parse::<i64>().unwrap();
        assert_eq!(
            balance["total"],
            self.client().history("").iter().map(change).sum::<i64>().to_string()
        );
    }

    /// Only the words are left: no wallet, no office, and the file is sorted anew.
    fn lose_the_machine_and_repeat_everything(&mut self) {
        let words = self.shell.ok("wallet words -w firm");
        let cursor = self.client().get("/v1/info")["last_event"].clone();
        self.daemon = None;
        for file in std::fs::read_dir(self.shell.path("tallyfern-data/wallets")).unwrap().flatten()
        {
            if file.file_name().to_string_lossy().starts_with("firm.") {
                std::fs::remove_file(file.path()).unwrap();
            }
        }
        self.shell.feed("wallet restore -w firm --wait 90", &words).unwrap();
        self.token = token(&self.shell, "firm", BACK_OFFICE);
        self.kill_and_start();
        self.save_wages((0..SHIFTS).rev());
        assert!(self.shell.ok(PAYROLL).contains("has ordered 0 rows"));
        let client = self.client();
        for (line, mut body) in self.bills() {
            client.expect(200, &line, &body);
            body["amount"] = "4 KES".into();
            client.expect(409, &line, &body);
        }
        client.expect(200, "PUT /v1/withdrawals/rent", &self.withdrawal());
        let is_named = |it: &Value| it["key"].is_string() || it["batch"] == "2027-w01";
        assert!(client.history("&payments=out").iter().all(is_named));
        let more = json!({"to": self.shell.invoice("buyer"), "amount": "3 KES"});
        assert_eq!(client.expect(403, "PUT /v1/payments/more", &more)["code"], "over_limit");
        let first = |query: &str| client.list(&format!("/v1/events{query}"), "events").remove(0);
        assert_eq!(first(&format!("?after={cursor}")), first(""), "an old cursor misses nothing");
        assert_eq!(
            [(200, "A1"), (200, "A2"), (201, "never-paid")]
                .map(|(status, key)| self.order(status, key)["state"].clone()),
            ["paid", "paid", "unpaid"]
        );
    }
}
