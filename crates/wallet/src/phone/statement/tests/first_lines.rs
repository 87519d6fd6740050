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

#[test]
fn an_heirs_first_word_of_the_date_moves_no_inherited_line() {
    use crate::phone::Phone;
    use crate::phone::store::Extras;
    use crate::phone::tests::{KEY, keystore};
    use crate::records::calendar::{Calendar, ToldDate};

    let (mut old, dir) = (Rig::new(), tempfile::tempdir().unwrap());
    store(&mut old, -24 * 365, 50, IncomingStage::Pending, "");
    let (file, directory) = (dir.path().join("w"), old.phone.directory().clone());
    let (old, marks) = (&old.phone.store, keystore(dir.path()));
    let mut new = Phone::await_handover(&file, &KEY, marks, directory, old.words()).unwrap();
    let inheritance = Some((new.heir().unwrap(), old.papers().unwrap()));
    new.wallet.parts.incoming = old.wallet().unwrap().parts.incoming;
    new.wallet.parts.incoming.store_all();
    new.finish_turn_with(Extras { inheritance, ..Extras::default() }).unwrap();

    let (mut calendar, now) = (Calendar::default(), new.wallet.parts.context.clocks());
    calendar.hear(ToldDate::new(now.unix_ms() / 1000, now).unwrap(), now, None, 2000);
    new.store.date_first_lines(calendar, now).unwrap();
    let time = |it: &Store| it.payments(None, 1).unwrap()[0].created_ms;
    assert_eq!(time(&new.store), time(old));
}
