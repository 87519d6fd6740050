use tallyfern_wire::backup::Receipt;
use tallyfern_wire::credit::{Credit, Grant, Totals};
use tallyfern_wire::phone::{Ending, Rejection, Verdict};
use tallyfern_wire::{Preimage, Tag};

use crate::fixtures::*;
use crate::parts::Parts;
use crate::parts::mail::Upstream;
use crate::parts::peers::Errand;
use crate::parts::releases::Releases;

const CHANNEL: Tag = Tag([1; 16]);

fn holding_one() -> Parts {
    let mut parts = parts();
    parts.utxos.add(coin(1), 10_000_000, None);
    let totals = Totals { granted: Credit::payment(1_000_000), ended: Credit::NONE };
    parts.payments.on_grant(PEER, Grant { totals, most: 1_000_000, recall_to: None });
    parts.admit_offer().admit(phone(1), CHANNEL, offer(1), 1000).unwrap();
    parts.decide_payment().on_hold_irrevocable(face(1).hash);
    parts
}

#[test]
fn a_held_payment_is_announced_taken_once_and_known_to_the_next_leader() {
    let mut parts = holding_one();
    assert!(parts.peers.outbox(PEER).has(Errand::Notice { crowded: false }, face(1)));
    assert_eq!(
        parts.admit_offer().admit(phone(2), CHANNEL, offer(1), 1000).err(),
        Some(Rejection::Duplicate)
    );
    assert_eq!(
        parts.admit_offer().admit(phone(1), CHANNEL, offer(2), 999).err(),
        Some(Rejection::Balance)
    );
    let payments = reloaded(parts).payments;
    assert_eq!((payments.held_for(PEER), payments.count_of(&phone(1))), (1000, 1));
    assert!(payments.addresses().get(&face(1).hash).is_some());
}

#[test]
fn a_refunded_payment_stays_until_its_payer_and_its_payees_relay_know() {
    let (mut parts, hash) = (holding_one(), face(1).hash);
    parts.decide_payment().end_payment(Ending::Refunded(hash));
    parts.decide_payment().on_hold_gone(hash);
    parts.decide_payment().on_outcome_stored(phone(1), hash);
    assert!(parts.payments.get(&hash).is_some() && parts.payments.held_for(PEER) == 0);
    parts.decide_payment().on_refund_taken(PEER, hash);
    assert!(parts.payments.get(&hash).is_none());
    assert_eq!(parts.payments.check(), Ok(()));
    assert_eq!(parts.gauges.totals(0).refunded.count, 1);
}

#[test]
fn a_payment_that_may_have_been_claimed_is_refunded_only_in_doubt() {
    let (mut parts, hash) = (holding_one(), face(1).hash);
    parts.releases.wait(PEER, face(1), Some(Preimage([1; 32])));
    parts.decide_payment().end_payment(Ending::Refunded(hash));
    assert_eq!(
        parts.payments.get(&hash).unwrap().outcome().unwrap().ending,
        Ending::RefundedInDoubt(hash)
    );
}

#[test]
fn a_read_of_the_tip_judges_only_the_releases_that_came_before_it() {
    let mut releases = Releases::default();
    assert!(releases.wait(PEER, face(1), None));
    releases.on_tip_asked();
    assert!(!releases.wait(PEER, face(1), None) && releases.wait(PEER, face(2), None));
    assert_eq!(Vec::from_iter(releases.take_asked()), [(5000, face(1).hash, PEER)]);
    releases.on_tip_asked();
    assert_eq!(Vec::from_iter(releases.take_asked()), [(5000, face(2).hash, PEER)]);
}

#[test]
fn a_letter_lapses_at_its_cutoff_unless_a_lock_rests_on_it() {
    let (mut mail, margins, hash) = (parts().mail, settings().margins(), face(1).hash);
    let cutoff = margins.cutoff(face(1).expiry);
    mail.post(letter(phone(1), 1), &secret(1));
    let key = mail.get((PEER, hash)).unwrap().key();
    assert!(mail.remove_if_over(key, cutoff, margins).is_none());
    mail.keep_upstream(key, Upstream::Trunk(CHANNEL), false);
    assert!(mail.remove_if_over(key, cutoff + 1, margins).is_none());
    assert_eq!(mail.drop_upstream(hash, Upstream::Hold), None);
    assert_eq!(mail.drop_upstream(hash, Upstream::Trunk(CHANNEL)), Some(key));
    assert!(mail.remove_if_over(key, cutoff + 1, margins).is_some());
    assert_eq!(mail.check(), Ok(()));
}

#[test]
fn a_revealed_letter_waits_for_the_verdict_of_its_own_origin() {
    let (mut mail, hash) = (parts().mail, face(1).hash);
    mail.post(letter(phone(1), 1), &secret(1));
    assert!(mail.reveal(phone(1), Preimage([1; 32])).is_some());
    assert!(
        mail.decide(OWN, hash, Verdict::Delivered).is_none()
            && mail.dismiss((phone(1), hash)).is_none()
    );
    assert!(mail.decide(PEER, hash, Verdict::Delivered).is_some());
    assert!(mail.dismiss((phone(2), hash)).is_none() && mail.dismiss((phone(1), hash)).is_some());
}

#[test]
fn a_payer_cannot_push_out_its_payees_receipt() {
    let (mut receipts, hash, both) = (parts().receipts, face(1).hash, [phone(1), phone(2)]);
    let receipt = |state| Receipt { state, mac: [0; 8] };
    receipts.keep(phone(2), hash, receipt(7), &both);
    (10..100).for_each(|state| receipts.keep(phone(1), hash, receipt(state), &both));
    assert!(receipts.of(phone(2), &hash).eq([receipt(7)]));
    assert!(receipts.of(phone(1), &hash).next() == Some(receipt(99)));
}
