//! A sale that only a lost phone knew leaves no trace but its notes.

use tallyfern_wire::purse::NoteSecret;

use super::*;
use crate::records::doubt::{AskedId, Doubt};
use crate::records::note::{NotePlace, OwnNote};
use crate::records::purchase::Purchase;

/// As a first restore leaves it: a note is delivered, and nothing tells for which sale.
fn rig_with_a_spent_note() -> Rig {
    let (mut rig, mut turn) = (Rig::new(), Turn::default());
    let note = Some(OwnNote { secret: NoteSecret([1; 16]), place: NotePlace::Purse(0) });
    let purchase = Purchase { note, ..Purchase::default() }.brief();
    let face = Face { hash: PaymentHash([1; 32]), amount: 9, expiry: 9 };
    let begun = Begun::Sent { purchase, id: 1, face, fee: 1, memo: String::new(), payee: None };
    let stage = OutgoingStage::Delivered { decided: 1 };
    let step =
        Step::Sent { stage, outcome: None, returned_after: None, safe: false, back_from: None };
    let mut sent = crate::parts::payer::OutgoingPayments::default();
    sent.put(0, begun.sent(Progress { line: 0, is_open: false, step }).unwrap(), false);
    sent.take_writes(&mut turn.payments);
    rig.phone.store_as_it_is(&turn);
    rig
}

#[test]
fn a_sale_that_only_a_lost_phone_knew_is_in_doubt_after_a_second_restore_months_later() {
    let is_in_doubt_after = |wakes: &[Height]| {
        let mut writer = Writer::default();
        writer.retell(Vec::new(), Some(Retelling::of_upgrade(1)));
        let found = restored_from(&kept_pages(writer, &rig_with_a_spent_note(), wakes));
        let wallet = found.phone.store().wallet().unwrap();
        wallet.doubts_about(AskedId::Payment(7, Some(9))).has(Doubt::Notes(9))
    };
    assert!(is_in_doubt_after(&[0, KEPT_BLOCKS]));
    assert!(is_in_doubt_after(&[0, KEPT_BLOCKS, 2 * KEPT_BLOCKS]), "its id is free");
}

#[test]
fn a_sale_that_0_7_0_told_by_its_notes_id_leaves_its_price_in_doubt() {
    let page = |volume, id, place| {
        let note = Some(OwnNote { secret: NoteSecret([1; 16]), place });
        let purchase = Purchase { note, ..Purchase::default() }.brief();
        let face = Face { hash: PaymentHash([1; 32]), amount: 9, expiry: 9 };
        let begun = Begun::Sent { purchase, id, face, fee: 1, memo: String::new(), payee: None };
        let ids = [tallyfern_wire::diary::PageId { volume, number: 0 }, Default::default()];
        DiaryKeys::new(&Secret([1; 32])).seal(ids, &[Entry::Payment(0, 0, begun)], [0; 12])
    };
    let is_in_doubt = |id, price| {
        let found =
            restored_from(&[page(0, 1, NotePlace::Purse(0)), page(1, id, NotePlace::Sale(9))]);
        let wallet = found.phone.store().wallet().unwrap();
        wallet.doubts_about(AskedId::Payment(7, Some(price))).has(Doubt::Notes(9))
    };
    assert!(is_in_doubt(1, 9), "its id is free");
    assert!(!is_in_doubt(1, 8) && !is_in_doubt(2, 9));
}
