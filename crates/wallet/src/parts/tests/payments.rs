//! The payer's and the payee's open payments.

use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{PaymentHash, Preimage, RelayId};

use super::{SEED, parts_at};
use crate::io::Event;
use crate::parts::payee::{IncomingPayments, Progress};
use crate::parts::payer::{OutgoingPayments, Terms};
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::orders::{Order, PayError};
use crate::records::outgoing::{Expiry, Origin};

const HASH: PaymentHash = PaymentHash([7; 32]);
const FACE: Face = Face { hash: HASH, amount: 900, expiry: 50 };

pub(super) fn claimed() -> Incoming {
    Incoming {
        face: FACE,
        memo: String::new(),
        stage: IncomingStage::Pending,
        preimage: Preimage([3; 32]),
        line: 0,
        refund_hash: None,
        settled: false,
        guarded: false,
        delivered: false,
        known_to_relay: false,
        paid_from: None,
        paid_until: None,
        slip: Default::default(),
    }
}

#[test]
fn a_claim_is_received_once_it_is_both_delivered_and_guarded() {
    let mut incoming = IncomingPayments::default();
    incoming.put(0, claimed(), true);
    incoming.note(&HASH, Progress::Delivered);
    assert!(!incoming.get(&HASH).unwrap().awaits_docket());
    incoming.note(&HASH, Progress::Guarded);
    assert!(incoming.get(&HASH).unwrap().awaits_docket());
    assert!(matches!(incoming.receive(&HASH), Some(Event::Received { amount: 900, .. })));
    assert!(incoming.receive(&HASH).is_none() && incoming.lapse(&HASH).is_none());
}

#[test]
fn a_rejected_payment_is_shown_and_written_once() {
    let (mut outgoing, mut writes) = (OutgoingPayments::default(), Vec::new());
    let terms = Terms {
        id: 4,
        face: FACE,
        fee: 1,
        purchase: Default::default(),
        memo: String::new(),
        line: 0,
    };
    outgoing.recover(0, terms, Origin::UnmarkedLabel, None);
    let events = [(); 2].map(|()| outgoing.reject(&HASH, Rejection::Lapsed));
    assert!(matches!(events, [Some(Event::Rejected { id: 4, .. }), None]));
    outgoing.take_writes(&mut writes);
    outgoing.take_writes(&mut writes);
    assert!(matches!(&writes[..], [only] if !only.is_open()));
}

#[test]
fn an_order_without_a_channel_changes_nothing() {
    let mut parts = parts_at(RelayId(0));
    let invoice = Invoice::new(&parts.directory, RelayId(0), &SEED);
    let order =
        Order { id: 1, invoice, amount: 9, memo: String::new(), expiry: Expiry::After(2000) };
    assert_eq!(
        parts.take_order().pay_all(vec![(order, Default::default())]),
        Err(PayError::NoChannel)
    );
    assert!(!parts.is_unsaved() && parts.effects.events().is_empty());
}

#[test]
fn a_payment_whose_delivery_was_heard_is_not_given_up() {
    let (mut outgoing, preimage) = (OutgoingPayments::default(), Preimage([3; 32]));
    let (face, (purchase, memo)) = (Face { hash: preimage.hash(), ..FACE }, Default::default());
    let terms = Terms { id: 4, face, fee: 1, purchase, memo, line: 0 };
    outgoing.recover(0, terms, Origin::UnmarkedLabel, None);
    _ = outgoing.hear_delivery(&preimage, 9, tallyfern_wire::deadlines::Margins::SHORT);
    let mut effects = crate::effects::Effects::new(SEED, SEED);
    outgoing.leave_to_other_copy(&face.hash, &mut effects);
    assert_eq!(effects.events(), [Event::Delivered { id: 4, decided: 9 }]);
    assert!(outgoing.finished().all(|it| it.check().is_ok()));
}
