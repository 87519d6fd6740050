//! What the operator and its support are shown.

use serde_json::Value;

use crate::rig::{Rehearsal, eventually};

#[test]
#[should_panic = "the funds are booked as earnings"]
fn funds_from_a_relays_own_phone_are_paid_in() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    shell.ok("wallet new --wait 90");
    let list = shell.ok("deploy list");
    let row = list.lines().find(|it| it.starts_with("relay-0.0")).unwrap();
    let relay = row.split_whitespace().last().unwrap();
    let books = || {
        let books: Value = serde_json::from_str(&shell.feed("books --json", "")?).unwrap();
        let line = |name| books["period"][name].as_i64().unwrap();
        Ok::<_, String>((line("paid_in"), line("won_in_closes")))
    };
    let (paid_before, _) = eventually(books);
    shell.ok(&format!("wallet leave {relay} --wait 90"));
    let won = eventually(|| {
        let (paid_in, won) = books()?;
        if paid_in + won > paid_before { Ok(won) } else { Err("nothing is booked".into()) }
    });
    assert_eq!(won, 0, "the funds are booked as earnings");
}
