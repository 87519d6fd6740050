//! What a finished close proves, to a wallet that has its file and to a restored one.

use tallyfern_channel::closing::Standing::{Live, Revoked, Unknown};
use tallyfern_channel::closing::{Fate, Published, Resolution, Standing};
use tallyfern_wire::channel::Side;
use tallyfern_wire::{Height, Preimage};

use super::payments::claimed;
use crate::records::evidence::{ClaimProof, End, HoldProof};
use crate::records::incoming::Incoming;

const TIP: Height = 500;

/// The relay has published state 5, and the payment's hold or lock has met `fate`.
fn proofs<Proof>(standing: Standing, fate: Fate, of: impl Fn(&End) -> Proof) -> [Proof; 2] {
    let fates = [(claimed().face.hash, fate)];
    let resolution = &Resolution {
        locks: fates.into(),
        claims: fates.into(),
        done: true,
        ..Resolution::default()
    };
    let published = Some(Published { by: Side::Host, state: 5, standing });
    [false, true].map(|is_restored| {
        of(&End {
            resolution,
            published,
            tip: TIP,
            is_restored,
            is_uncovered: false,
            lacks_amends: false,
        })
    })
}

#[test]
fn a_restored_payer_needs_a_receipt_for_a_hold_that_the_close_lacks() {
    let (back, vanished) = (Some(HoldProof::Back), Some(HoldProof::Vanished));
    let (preimage, height) = (Preimage([3; 32]), TIP);
    for (standing, fate, back_from, expected) in [
        (
            Live,
            Fate::Succeeded { preimage, height },
            None,
            [Some(HoldProof::Taken { preimage, height }); 2],
        ),
        (Live, Fate::TimedOut { height: TIP }, None, [None, None]),
        (Live, Fate::TimedOut { height: 9 }, None, [back, back]),
        (Live, Fate::Open, None, [back, back]),
        (Live, Fate::Absent, None, [back, vanished]),
        (Live, Fate::Absent, Some(5), [back, back]),
        (Live, Fate::Absent, Some(6), [back, vanished]),
        (Revoked, Fate::Penalized { height: 9 }, None, [back, vanished]),
        (Revoked, Fate::Penalized { height: 9 }, Some(6), [back, back]),
    ] {
        let found = proofs(standing, fate, |end| end.of_hold(&claimed().face.hash, back_from));
        assert_eq!(found, expected, "{standing:?} {fate:?} {back_from:?}");
    }
}

#[test]
fn a_restored_payee_is_shown_no_gain_and_no_theft_on_a_backups_word() {
    use ClaimProof::{Lost, PaidOut, Settled, Taken, Unprovable, Unproved};
    let settled = |paid_from| Incoming { settled: true, paid_from, ..claimed() };
    let taken = Fate::Succeeded { preimage: Preimage([3; 32]), height: 9 };
    for (standing, fate, got, expected) in [
        (Live, taken, claimed(), [Taken; 2]),
        (Live, taken, settled(Some(6)), [PaidOut; 2]),
        (Live, Fate::TimedOut { height: 9 }, claimed(), [Lost; 2]),
        (Live, Fate::Open, claimed(), [Lost; 2]),
        (Unknown, Fate::Open, claimed(), [Settled; 2]),
        (Revoked, Fate::Stolen { height: 9 }, claimed(), [Lost, Unprovable]),
        (Live, Fate::Absent, settled(None), [PaidOut, Unproved]),
        (Live, Fate::Absent, settled(Some(5)), [PaidOut; 2]),
        (Live, Fate::Absent, settled(Some(6)), [PaidOut, Unproved]),
    ] {
        let found = proofs(standing, fate, |end| end.of_claim(&got));
        assert_eq!(found, expected.map(Some), "{standing:?} {fate:?} {:?}", got.paid_from);
    }
}
