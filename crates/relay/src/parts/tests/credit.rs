//! What a relay sets aside for a peer that says more than it has been granted.

use tallyfern_wire::credit::{Credit, Draws, Grant, Totals};
use tallyfern_wire::{Amount, ConnectionId, Tag};

use crate::fixtures::*;
use crate::parts::Parts;
use crate::parts::utxos::FEE_RESERVE;

const COINS: Amount = 10_000_000;

fn linked() -> Parts {
    let mut parts = parts();
    parts.utxos.add(coin(1), COINS, None);
    parts.peers.on_linked(PEER, ConnectionId(1), 0);
    parts
}

fn report(parts: &mut Parts, totals: Totals, open: Credit) {
    parts.keep_cover().on_draws(PEER, Draws { totals, open, largest_note: 0 });
}

#[test]
fn what_a_peer_held_before_the_upgrade_is_granted_first() {
    let (mut parts, held) = (linked(), Credit { sum: 6_000_000, count: 60, largest: 100_000 });
    parts.keep_cover().review_credit();
    assert_eq!(parts.mail.grants().of(PEER).kept(), Credit::NONE);
    report(&mut parts, Totals::default(), held);
    let mut parts = reloaded(parts);
    assert_eq!(parts.mail.grants().of(PEER).drawn(), held);
    assert!(parts.keep_cover().read_cover().cover().is_covered());
}

#[test]
fn a_relay_that_has_lost_a_grant_keeps_coins_for_it_again() {
    let (mut parts, granted) = (linked(), Credit { sum: 6_000_000, count: 60, largest: 100_000 });
    report(&mut parts, Totals { granted, ended: Credit::NONE }, granted);
    assert_eq!(parts.mail.grants().of(PEER).drawn(), granted);
}

#[test]
fn a_relay_that_has_lost_its_word_does_not_use_the_credit_that_it_gave_back() {
    let (mut parts, granted) = (linked(), Credit::payment(1_000_000));
    for ended in [Credit::NONE, granted] {
        let totals = Totals { granted, ended };
        parts.payments.on_grant(PEER, Grant { totals, most: COINS, recall_to: None });
        assert_eq!(parts.payments.credit_left(PEER), granted.minus(ended));
    }
}

#[test]
fn a_recall_leaves_the_draw_of_a_proposal() {
    let (mut parts, totals) =
        (linked(), Totals { granted: Credit::payment(5000), ended: Credit::NONE });
    parts.payments.on_grant(PEER, Grant { totals, most: COINS, recall_to: None });
    parts.admit_offer().admit(phone(1), Tag([1; 16]), offer(1), 1000).unwrap();
    let mut parts = reloaded(parts);
    parts.payments.on_grant(PEER, Grant { totals, most: COINS, recall_to: Some(Credit::NONE) });
    let draws = parts.payments.take_report(PEER).unwrap();
    assert_eq!([draws.totals.unused(), draws.open], [Credit::payment(1000); 2]);
}

#[test]
fn whatever_a_peer_says_of_its_credit_leaves_the_relays_own_phones_their_share() {
    let figures = [0, 1, 3_000_000, COINS, Amount::MAX];
    let credits = figures.map(|sum| figures.map(|largest| Credit { sum, count: sum, largest }));
    let mut parts = linked();
    for &open in credits.as_flattened() {
        for ended in [Credit::NONE, open] {
            let granted = parts.mail.grants().of(PEER).totals().granted.plus(open);
            report(&mut parts, Totals { granted, ended }, open);
            parts.keep_cover().on_ask(PEER, (0, face(1)), open, None);
            parts.keep_cover().review_credit();
            let free = parts.keep_cover().read_cover().cover().free();
            assert!(free >= COINS / 10, "{open:?} leaves {free}");
            assert_eq!(parts.mail.check(), Ok(()));
        }
    }
}

#[test]
fn letters_that_an_earlier_release_saved_against_room_take_no_coins() {
    let mut parts = parts();
    open(&mut parts, 1);
    parts.utxos = crate::fixtures::parts().utxos;
    parts.utxos.add(coin(2), FEE_RESERVE + 40_000, None);
    for number in 1..=40 {
        let mut mail = letter(phone(1), number);
        mail.origin = OWN;
        parts.mail.post(mail, &secret(1));
    }
    let mut parts = upgraded(parts);
    assert_eq!(parts.keep_cover().read_cover().cover().free(), 0);
    parts.keep_cover().review_cover();
    assert!(parts.keep_cover().read_cover().cover().free() > 30_000);
}
