//! A file from before diaries writes its first page before it tells its ids.

use super::*;
use crate::parts::diary::Diary;
use crate::records::doubt::Doubt;

fn upgraded(lost: &Rig) -> Wallet {
    let mut wallet = lost.phone.store().wallet().unwrap();
    let parts = &mut wallet.parts;
    let mut account = crate::account::Account::new(parts.relays.relay);
    account.diary = Diary::of_upgrade(PAID);
    parts.replace_account(account);
    let head =
        Head::of(&parts.channels, &parts.funds, &parts.relays, &parts.recovery, &parts.diary);
    parts.diary.tell(Vec::new(), vec![(Entry::Head(head), Some(Print::of(&0)), Haste::Soon)], 0);
    wallet
}

#[test]
fn a_diary_is_not_stored_while_old_history_is_untold() {
    let mut wallet = upgraded(&rig_that_has_paid());
    let diary = &mut wallet.parts.diary;
    diary.seal_cut(&DiaryKeys::new(&Secret([1; 32])), || [0; 12], usize::MAX);
    for page in Vec::from_iter(diary.writer.unstored().map(|it| it.id)) {
        diary.on_stored(page, GROUP, GROUP);
    }
    assert!(diary.writer.due_retelling().is_some());
    assert!(!wallet.is_diary_stored(), "a sync waits for nothing more");
}

#[test]
fn a_phone_that_is_lost_at_any_page_of_its_first_sync_leaves_no_paid_id_free() {
    let (lost, keys) = (rig_that_has_paid(), DiaryKeys::new(&Secret([1; 32])));
    let mut wallet = upgraded(&lost);
    let (parts, mut pages) = (&mut wallet.parts, Vec::new());
    let found = loop {
        parts.diary.assure(&parts.directory, PAID);
        parts.diary.seal_cut(&keys, || [0; 12], usize::MAX);
        for page in Vec::from_iter(parts.diary.writer.unstored().cloned()) {
            parts.diary.on_stored(page.id, GROUP, GROUP);
            pages.push(page);
        }
        let found = restored_from(&pages);
        if !found.phone.store().wallet().unwrap().doubts().has(Doubt::NoDiary) {
            break found;
        }
        let retelling = parts.diary.writer.due_retelling().expect("the doubt never ends");
        let (entries, rest) = retelling.read(lost.phone.store(), PORTION).unwrap();
        parts.diary.retell(entries, rest);
    };
    let is_past = found.phone.store().past_ids().unwrap().finder();
    assert!((0..PAID).all(|it| is_past(OrderId::Payment(scattered_id(it)))), "a paid id is free");
}
