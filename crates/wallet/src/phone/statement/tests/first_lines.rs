//! A clock that was fast from the start has left no leap in the history.

use super::*;

#[test]
#[should_panic(expected = "the statement lacks the first sale")]
fn a_statement_has_what_a_clock_dated_that_was_fast_from_the_first_line() {
    let mut rig = Rig::new();
    store(&mut rig, 8 * 24, 50, IncomingStage::Pending, "");
    store(&mut rig, 24, 70, IncomingStage::Pending, "");
    let closing = statement(&rig, 15, 16, "UTC").total.closing;
    assert_eq!(closing, 120, "the statement lacks the first sale");
}

#[test]
fn a_restored_wallet_gives_no_empty_statement_of_days_that_its_diary_had_let_go() {
    let mut rig = Rig::new();
    rig.phone.wallet.parts.diary.recall_coins(None, true);
    rig.phone.store_queued().unwrap();
    let status = TransferStatus::BroughtForward;
    let sum = Transfer { amount: 900, ..Transfer::new(9, status) };
    let spent = Transfer { number: 10, status: TransferStatus::Withdrawn, amount: -900, ..sum };
    write(&mut rig, 0, turn(50..51, &[]), &[sum, spent]);
    assert_eq!(figures(&statement(&rig, 14, 15, "UTC").total), [0, 950, 900, 50]);
    let before = Period::new(Some("2027-01-01"), Some("2027-01-14"), Some("UTC")).unwrap();
    let refusal = rig.phone.store.statement(&before).expect_err("those days are not known");
    assert!(refusal.to_string().contains("2027-01-15"), "{refusal}");
}
