//! A history that lacks its first lines.

use super::*;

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
    let before =
        Period::as_of(EVENING_MS, Some("2027-01-01"), Some("2027-01-14"), Some("UTC")).unwrap();
    let refusal = rig.phone.store.statement(&before).expect_err("those days are not known");
    assert!(refusal.to_string().contains("2027-01-15"), "{refusal}");
}
