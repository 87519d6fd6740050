//! The scenes with both phones offline.

use serde_json::Value;

use super::rig::Market;
use crate::rig::MARKS;

fn buy(market: &Market, request: &str, terms: &str) -> String {
    market.scan(&format!("wallet pay -w alice '{request}' {terms} --from-purse"))
}

fn collect(market: &Market, trader: &str) -> Value {
    market.sync_until(trader, |it| {
        ["accepted", "unconfirmed", "pending"].iter().all(|part| it[part] == 0)
    })
}

fn assert_history_adds_up(market: &Market) {
    let lines = market.json("wallet history -w alice --limit 500");
    let total =
        ["spendable", "purse", "pending"].map(|it| market.holds("alice", it)).iter().sum::<u64>();
    assert_eq!(lines.iter().map(|it| it["change"].as_i64().unwrap()).sum::<i64>(), total as i64);
}

pub fn a_sale_with_both_phones_offline(market: &Market) {
    let request = market.scan("wallet invoice -w bob --order N1 --memo eggs --amount 2551");
    market.fails(&format!("wallet pay -w alice '{request}' --from-purse"), 1, "has no notes");
    let lines = market.payments("alice").len();
    market.ok("wallet purse -w alice --keep '50 KES' --wait 90");
    assert_eq!(market.payments("alice").len(), lines);
    assert_history_adds_up(market);

    market.fails(
        &format!("wallet pay -w alice '{request}' --from-purse --png no/such.png"),
        1,
        "cannot write",
    );
    let (before, code) = (market.holds("bob", "spendable"), buy(market, &request, "--id 31"));
    assert_eq!(buy(market, &request, "--id 31"), code);
    let accept = format!("wallet accept -w bob {code}");
    market.fails(&format!("wallet accept -w carol {code}"), 1, "for another payee");
    market.fails(&accept, 1, "cap of 0.00 KES");
    market.fails(&accept, 1, "the buyer must `cancel`");
    market.ok("wallet till -w bob --cap 6000");
    assert!(market.ok(&accept).starts_with("Funded, not confirmed: 25.51 KES \"eggs\""));
    assert_eq!(["spendable", "unconfirmed"].map(|it| market.holds("bob", it)), [before, 2551]);
    market.fails(&accept, 1, "counts only once");
    let order = || market.json("wallet order -w bob N1").remove(0);
    let listed = market.json("wallet accepted -w bob").remove(0);
    assert_eq!((&order()["state"], &listed["amount"]), (&"funded".into(), &2551.into()));
    assert_eq!(collect(market, "bob")["spendable"], before + 2551);

    assert_eq!(order()["state"], "paid");
    for wallet in ["alice", "bob"] {
        let notes =
            market.payments(wallet).into_iter().filter(|it| it["part_of"] == listed["reference"]);
        assert_eq!(notes.map(|it| it["amount"].as_u64().unwrap()).sum::<u64>(), 2551);
    }
    let [first, second] =
        [0, 1].map(|at| order()["payments"][at]["reference"].as_str().unwrap().to_owned());
    market.ok(&format!("wallet refund -w bob {first} 2000 --wait 90"));
    market.fails(&format!("wallet refund -w bob {second} 552"), 1, "is left");
    market.ok(&format!("wallet refund -w bob {second} --wait 90"));
    assert_eq!(order()["state"], "refunded");
    market.sync_until("alice", |_| market.json("wallet order -w alice N1")[0]["refunded"] == 2551);
    market.sync_until("bob", |it| it["sending"] == 0);
    assert_history_adds_up(market);
}

pub fn a_regular_pays_in_bound_notes(market: &Market) {
    let (before, carol) = (market.holds("carol", "spendable"), market.invoice("carol"));
    market.ok(&format!("wallet purse -w alice --keep 1000 --step 50 --for {carol} --wait 90"));
    let code = buy(market, &carol, "350 --memo milk");
    assert!(
        market
            .ok(&format!("wallet accept -w carol {code}"))
            .starts_with("Accepted 3.50 KES \"milk\"")
    );
    assert_eq!(collect(market, "carol")["spendable"], before + 350);
    assert_eq!(market.payments("carol").pop().unwrap()["memo"], "milk");

    // She never scans this one, and still learns which order it pays.
    let request = market.scan("wallet invoice -w carol --order N3 --amount 200");
    let code = buy(market, &request, "");
    market.ok("wallet sync -w alice --wait 90");
    market.sync_until("carol", |it| it["spendable"] == before + 550);
    market.fails(&format!("wallet accept -w carol {code}"), 1, "collected already");
    assert_eq!(market.json("wallet order -w carol N3")[0]["state"], "paid");
}

/// She puts an image of her whole phone back between two sales. Her bound notes cover neither.
pub fn a_buyer_spends_her_notes_twice(market: &Market) {
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    market.ok("wallet till -w carol --cap 6000");
    let order = market.ok("wallet invoice -w bob --order N2 --amount 5000");
    let marks = market.path(MARKS).read_dir().unwrap().map(|it| it.unwrap().path());
    let files = marks.chain([market.wallet_file("alice")]);
    let image = Vec::from_iter(files.map(|path| (path.clone(), std::fs::read(path).unwrap())));
    let codes = [("bob", order), ("carol", market.ok("wallet invoice -w carol --amount 1500"))]
        .map(|(trader, request)| {
            image.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
            (trader, buy(market, request.trim(), "--memo goat"))
        });
    let before = codes.map(|(trader, code)| {
        market.ok(&format!("wallet accept -w {trader} {code}"));
        market.holds(trader, "spendable")
    });
    assert_eq!(collect(market, "carol")["spendable"], before[1] + 1500);
    assert_eq!(collect(market, "bob")["spendable"], before[0] + 3500);
    assert_eq!(market.json("wallet order -w bob N2")[0]["state"], "underpaid");
    let loss = market.json("wallet till -w bob").remove(0);
    assert!(
        loss["kind"] == "spent_twice" && loss["amount"] == 1500 && loss["proof"].is_string(),
        "{loss}"
    );
    market.ok("wallet purse -w alice --keep 0 --wait 90");
}

#[test]
fn an_order_in_bound_notes_outlasts_the_traders_phone_if_its_buyer_syncs() {
    let market = Market::open();
    let bob = market.invoice("bob");
    market.ok(&format!("wallet purse -w alice --keep 100 --step 100 --for {bob} --wait 90"));
    let request = market.ok("wallet invoice -w bob --order A1 --amount 100");
    let code = market.scan(&format!("wallet pay -w alice '{}' --from-purse", request.trim()));
    market.ok(&format!("wallet accept -w bob {code}"));
    market.ok("wallet sync -w alice --wait 90");
    market.feed("wallet restore -w new --wait 90", &market.ok("wallet words -w bob")).unwrap();
    let is_received = |it: &Value| it["order"] == "A1" && it["status"] == "received";
    market.sync_until("new", |_| market.payments("new").iter().any(is_received));
    let order = market.json("wallet order -w new A1").remove(0);
    assert_eq!((&order["state"], &order["paid"]), (&"paid".into(), &100.into()));
}
