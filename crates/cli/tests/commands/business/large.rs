//! A payroll with more rows than a wallet can have payments unfinished.

use serde_json::json;
use tallyfern_wire::limits::MAX_HOLDS;

use super::rig::{Daemon, token};
use super::shillings;

#[test]
fn rows_that_have_no_place_are_fed_in_as_payees_collect_and_a_repeat_goes_on() {
    const ROWS: usize = MAX_HOLDS + 100;
    let (shell, _up, bob) = shillings();
    let save = |wage: u64| {
        let rows = String::from_iter((0..ROWS).map(|it| format!("{bob},{wage},day {it}\n")));
        std::fs::write(shell.path("w.csv"), format!("invoice,amount (units),memo\n{rows}")).unwrap()
    };
    std::fs::write(shell.path("w.csv"), format!("invoice,amount (units)\n{bob},100\n")).unwrap();
    shell.ok("wallet pay-batch -w alice w.csv --batch w0 --wait 90");
    let run = "wallet pay-batch -w alice w.csv --batch w1";
    save(120);
    shell.fails(run, 1, "too little money");
    save(100);
    shell.fails(&format!("{run} --wait 1"), 1, "repeat this command to order the other 229 rows");

    let (daemon, all) =
        (Daemon::start(&shell, "alice"), token(&shell, "alice", "all --may read,spend --no-limit"));
    let client = daemon.client(&all);
    assert_eq!(client.get("/v1/batches/w1")["counts"]["unsent"], 229);
    let rows =
        Vec::from_iter((1..=200).map(|it| json!({"to": bob, "amount": (99 + it).to_string()})));
    let refusal = client.expect(422, "PUT /v1/batches/w2", &json!({"rows": rows}));
    assert!(refusal["message"].as_str().unwrap().contains("unfinished already"), "{refusal}");

    let _bob = Daemon::start(&shell, "bob");
    assert!(shell.ok(&format!("{run} --wait 900")).contains("has ordered 229 rows"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_000 + 100 * (1 + ROWS));
    assert!(shell.ok(&format!("{run} --wait 900")).contains("has ordered 0 rows"));

    let page = client.get("/v1/batches");
    assert_eq!(page["batches"].as_array().unwrap().len(), 1, "so many rows fill a page");
    let page = client.get(&format!("/v1/batches?before={}", page["next"]));
    assert_eq!((&page["batches"][0]["key"], &page["next"]), (&json!("w0"), &json!(null)));
}
