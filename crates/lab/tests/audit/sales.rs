use serde_json::{Value, json};
use tallyfern_lab::audit::Kind::*;

use crate::run::{Run, at};

/// Phone 2 buys from phone 1 for 30, in two notes.
fn sale() -> Run {
    let line = |ev: &str, phone: u32, amount: u64| {
        let note = format!("{amount:064x}");
        at(
            20.0,
            json!({"ev": ev, "id": 9, "note": note, "phone": phone, "amount": amount, "fee": 1}),
        )
    };
    let run = Run::clean()
        .scripted(json!({"t": 9000, "op": "sale", "id": 9, "from": 2, "to": 1, "amount": 30}))
        .with(at(
            9.0,
            json!({"ev": "sold", "id": 9, "amount": 30, "cutoff": 100, "confirmed": false}),
        ));
    let paid = |run: Run, amount| {
        run.with(line("note_received", 1, amount)).with(line("note_paid", 2, amount))
    };
    balances([10, 20].into_iter().fold(run, paid), 1130, 968)
}

fn balances(run: Run, trader: u64, buyer: u64) -> Run {
    run.edit(json!({"ev": "balance", "phone": 1}), json!({"channel": trader}))
        .edit(json!({"ev": "balance", "phone": 2}), json!({"channel": buyer}))
}

fn small(ev: &str) -> Value {
    json!({"ev": ev, "amount": 10})
}

#[test]
fn each_note_is_paid_and_received_once() {
    sale().finds(&[]);
    balances(sale().without(small("note_paid")), 1130, 979).finds(&[ReceivedNotDelivered]);
    balances(sale().without(small("note_received")), 1120, 968)
        .finds(&[SavedThenLost, DeliveredNotReceived]);
    balances(sale().repeat(small("note_received")), 1140, 968)
        .finds(&[SavedThenLost, ReceivedTwice]);
    balances(sale(), 1130, 970).finds(&[WrongBalance]);
}

#[test]
fn an_honest_buyers_notes_are_not_lost() {
    let short =
        || balances(sale().without(small("note_paid")).without(small("note_received")), 1120, 979);
    short()
        .with(at(20.0, json!({"ev": "spent_twice", "id": 9, "amount": 10})))
        .finds(&[SavedThenLost]);
    short().with(at(301.0, json!({"ev": "note_missed", "id": 9, "amount": 10}))).finds(&[Missed]);
}
