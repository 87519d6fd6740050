//! 0.6.2 drew the id of an order that had none, so only its terms tell an equal order.

use super::*;
use crate::phone::Intent;
use crate::records::outgoing::PayeeMark;

#[test]
fn an_equal_order_of_0_6_2_is_known_after_a_restore_from_words_however_old_it_is() {
    let (mut lost, mut turn, count) = (Rig::new(), Turn::default(), u64::from(WHOLE_LINES) + 1);
    let invoice = lost.phone.wallet().invoice();
    let mut sent = crate::parts::payer::OutgoingPayments::default();
    for number in 0..count {
        let hash = PaymentHash(sha256(&number.to_be_bytes()));
        let (id, face) = (123_456_789_012 + number, Face { hash, amount: 1 + number, expiry: 9 });
        let (payee, stage) =
            (Some(PayeeMark::of(&invoice.payee)), OutgoingStage::Delivered { decided: 1 });
        let step =
            Step::Sent { stage, outcome: None, returned_after: None, safe: false, back_from: None };
        let begun = Begun::Sent { purchase: None, id, face, fee: 1, memo: String::new(), payee };
        sent.put(number, begun.sent(Progress { line: 0, is_open: false, step }).unwrap(), false);
    }
    sent.take_writes(&mut turn.payments);
    lost.phone.store_as_it_is(&turn);
    let mut writer = Writer::default();
    writer.retell(Vec::new(), Some(Retelling::of_upgrade(count)));
    let mut found = restored_from(&kept_pages(writer, &lost, &[0]));
    let mut is_known =
        |amount| found.phone.id_for(&Intent::pay(&invoice, amount, "")).unwrap().is_taken;
    assert!(is_known(2) && !is_known(count + 1));
    assert!(is_known(1), "the oldest would be paid again");
}

/// 0.7.0 told its diary only the id of an order that was older than its last lines.
#[test]
#[should_panic(expected = "it would be paid again")]
fn an_equal_order_of_0_6_2_is_refused_though_a_diary_of_0_7_0_has_only_its_id() {
    let (lost, mut writer) = (Rig::new(), Writer::default());
    let ids = [OrderId::Payment(123_456_789_012)].into_iter().collect();
    writer.retell(vec![Entry::Ids(ids)], Some(Retelling::of_upgrade(1)));
    let mut found = restored_from(&kept_pages(writer, &lost, &[0]));
    let is_past = found.phone.store().past_ids().unwrap().finder();
    assert!(is_past(OrderId::Payment(123_456_789_012)));
    let equal = found.phone.id_for(&Intent::pay(&lost.phone.wallet().invoice(), 9, "")).unwrap();
    let doubts = found.phone.store().wallet().unwrap().doubts();
    assert!(equal.is_taken || !doubts.is_empty(), "it would be paid again");
}
