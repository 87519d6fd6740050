//! Refunds of a sale after others have failed.

use super::*;
use crate::parts::diary::entry::{Begun, Progress, Step};
use crate::phone::store::Booked;
use crate::phone::tests::{Rig, turn};
use crate::{Direction, OutgoingStage, Turn};
use tallyfern_wire::payment::Face;

/// Of a sale of 50, refund 1 had failed before refund 2 gave 20 back. So 30 are left.
fn rest_under_a_used_number(failed: Amount) -> Result<Refund, Error> {
    let (mut rig, mut sold) = (Rig::new(), turn(50..51, &[50]));
    let Direction::Incoming(got) = &mut sold.payments[0].direction else { unreachable!() };
    got.stage = IncomingStage::Received;
    let sale = got.face.hash;
    rig.phone.store.write(&sold, &Booked::default(), 1).unwrap();
    let (mut sent, mut made) = (crate::parts::payer::OutgoingPayments::default(), Turn::default());
    for (number, amount, stage) in [
        (1, failed, OutgoingStage::Refunded { decided: 1 }),
        (2, 20, OutgoingStage::Delivered { decided: 20 }),
    ] {
        let face = Face { hash: PaymentHash([number; 32]), amount, expiry: 99 };
        let (id, memo) = (rig.phone.store.refund_id(&sale, number), String::new());
        let begun = Begun::Sent { purchase: None, id, face, fee: 1, memo, payee: None };
        let step =
            Step::Sent { stage, outcome: None, returned_after: None, safe: false, back_from: None };
        let line = begun.sent(Progress { line: 0, is_open: false, step }).unwrap();
        sent.put(50 + u64::from(number), line, false);
    }
    sent.take_writes(&mut made.payments);
    rig.phone.store_as_it_is(&made);
    let (sale, to) = (sale.reference(), Some(rig.phone.wallet.invoice()));
    let order =
        RefundOrder { sale, amount: None, number: Some(2), to, expiry: Expiry::After(9999) };
    rig.phone.plan_refund(order).map(|(refund, _)| refund)
}

#[test]
fn a_refund_of_the_rest_is_no_repeat_of_a_part_though_another_has_failed() {
    let is_refused = |failed| {
        matches!(rest_under_a_used_number(failed), Err(Error::Sale(SaleError::NumberTaken(2))))
    };
    assert!(is_refused(10));
    assert!(is_refused(30), "the rest counts as a repeat: {:?}", rest_under_a_used_number(30));
}
