//! A buyer who is restored while no tower answers.

use serde_json::Value;

use super::rig::Market;
use crate::rig::eventually;

/// The relay's backup comes first. It has no dates, and the notes as they were locked.
#[test]
fn a_diary_that_comes_late_brings_back_each_sales_id_memo_and_date_once() {
    let market = Market::open();
    let [bob, carol] = ["bob", "carol"].map(|it| market.invoice(it));
    let sales = [
        format!("pay {bob} 300 --id 1 --memo collected --from-purse"),
        format!("pay {carol} 100 --id 2 --memo held --from-purse"),
    ];
    let alice = |line: &str| _ = market.ok(&format!("wallet {line} -w alice"));
    alice("purse --keep 400 --step 100 --wait 90");
    sales.iter().for_each(|it| alice(it));
    alice(&format!("pay {carol} 50 --id 3 --memo plain --wait 90"));
    alice("sync --wait 90");
    market.sync_until("bob", |it| it["spendable"] == 1_000_300);
    let lines = |wallet| {
        let statement = market
            .json(&format!(
                "wallet statement -w {wallet} --from 2020-01-01 --to 2999-12-31 --zone UTC"
            ))
            .remove(0);
        let lines = statement["lines"].as_array().unwrap().iter();
        let mut paid = Vec::from_iter(lines.filter(|it| it["reference"].is_string()).cloned());
        paid.sort_by_key(|it| it["reference"].to_string());
        paid
    };
    let before = lines("alice");

    market.with_silent_towers(|| {
        market.feed("wallet restore -w new --wait 1", &market.ok("wallet words -w alice")).ok();
        eventually(|| {
            let said = market.feed("wallet sync -w new --wait 10", "");
            let is_taken_back = market.statuses("new").contains(&"saved".into())
                && market.balance("new")["on_chain"].as_u64() > Some(0);
            is_taken_back.then_some(()).ok_or(format!("{said:?}"))
        });
        assert!(!market.statuses("new").contains(&"delivered".into()), "it has no page");
    });
    market.sync_until("new", |_| market.statuses("new").contains(&"delivered".into()));
    market.sync_until("new", |_| market.transfers("new").iter().any(|it| it.0 == "deposited"));
    let after = lines("new");
    assert_eq!(after.len(), before.len(), "{after:?}");
    let collected = market.payments("bob")[0]["time"].take();
    let second = |time: &Value| time.as_str().unwrap()[..19].to_owned();
    for (old, new) in before.iter().zip(&after) {
        assert!(["id", "memo", "amount"].iter().all(|key| old[key] == new[key]), "{old} {new}");
        assert!(second(&new["time"]) <= second(&collected), "{old} {new}");
    }
    sales.iter().for_each(|it| _ = market.ok(&format!("wallet {it} -w new --wait 90")));
    assert_eq!(lines("new").len(), before.len(), "a repeat has paid again");
}
