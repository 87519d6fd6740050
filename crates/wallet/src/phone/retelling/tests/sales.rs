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
