//! 0.6.2 drew the id of an order that had none, so only its terms tell an equal order.

use tallyfern_wire::Reference;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::sale::{Details, Moment, Slip};

use super::*;
use crate::AskedId;
use crate::phone::store::Booked;
use crate::phone::tests::bytes_read;
use crate::phone::{Address, Intent, OwnId, Transfer};
use crate::records::outgoing::PayeeMark;
use crate::records::purchase::Purchase;

/// Delivers each of these ids, amounts and purchases to the phone's own invoice.
fn deliver(lost: &mut Rig, paid: impl IntoIterator<Item = (u64, u64, Option<Box<Purchase>>)>) {
    end_as(OutgoingStage::Delivered { decided: 1 }, lost, paid);
}

fn end_as(
    stage: OutgoingStage,
    lost: &mut Rig,
    paid: impl IntoIterator<Item = (u64, u64, Option<Box<Purchase>>)>,
) {
    let mut turn = Turn::default();
    let payee = Some(PayeeMark::of(&lost.phone.wallet().invoice().payee));
    let mut sent = crate::parts::payer::OutgoingPayments::default();
    for (number, (id, amount, purchase)) in (0_u64..).zip(paid) {
        let face = Face { hash: PaymentHash(sha256(&number.to_be_bytes())), amount, expiry: 9 };
        let step =
            Step::Sent { stage, outcome: None, returned_after: None, safe: false, back_from: None };
        let begun = Begun::Sent { purchase, id, face, fee: 1, memo: String::new(), payee };
        sent.put(number, begun.sent(Progress { line: 0, is_open: false, step }).unwrap(), false);
    }
    sent.take_writes(&mut turn.payments);
    lost.phone.store_as_it_is(&turn);
}

fn restored(lost: &Rig, lines: u64) -> Rig {
    let mut writer = Writer::default();
    writer.retell(Vec::new(), Some(Retelling::of_upgrade(lines)));
    restored_from(&kept_pages(writer, lost, &[0]))
}

fn plain(rig: &Rig, amount: u64) -> Intent {
    Intent::pay(&rig.phone.wallet().invoice(), amount, "")
}

#[test]
fn an_equal_order_of_0_6_2_is_known_after_a_restore_from_words_however_old_it_is() {
    let (mut lost, count) = (Rig::new(), u64::from(WHOLE_LINES) + 1);
    deliver(&mut lost, (0..count).map(|it| (123_456_789_012 + it, 1 + it, None)));
    let mut found = restored(&lost, count);
    let mut is_known = |amount| found.phone.id_for(&plain(&lost, amount)).unwrap().is_taken;
    assert!(is_known(2) && !is_known(count + 1));
    assert!(is_known(1), "the oldest would be paid again");
}

fn dated(details: Details) -> Option<Box<Purchase>> {
    let slip = Slip::new(Moment::of_ms(1_800_000_000_000), details);
    Some(Purchase { slip, ..Purchase::default() }.into())
}

fn assert_stops_no_plain_payment_after_a_restore(details: Details) {
    let mut lost = Rig::new();
    deliver(&mut lost, [(202_701_090_001, 500, dated(details))]);
    let first = restored(&lost, 1).phone.id_for(&plain(&lost, 500)).unwrap();
    assert!(!first.is_taken, "a first payment counts as a repeat");
}

#[test]
fn a_restored_refund_is_no_equal_of_a_plain_payment() {
    let refund_of = Some(Reference([1; 8]));
    assert_stops_no_plain_payment_after_a_restore(Details { refund_of, ..Details::default() });
}

/// Does all that ordering does but for the line, which takes a channel.
fn admit(rig: &mut Rig, id: AskedId) {
    let permit = rig.phone.check_ids([id]).unwrap();
    rig.phone.spend(permit);
    rig.phone.finish_turn().unwrap();
}

#[test]
fn a_restored_order_with_a_chosen_id_of_twelve_digits_is_not_compared() {
    let (mut lost, drawn) = (Rig::new(), (123_456_789_012, 400, None));
    deliver(&mut lost, [drawn.clone()]);
    admit(&mut lost, AskedId::Payment(202_701_090_001, Some(500)));
    deliver(&mut lost, [drawn, (202_701_090_001, 500, dated(Details::default()))]);
    let first = restored(&lost, 2);
    for mut found in [restored(&first, 2), first] {
        let mut is_known = |amount| found.phone.id_for(&plain(&lost, amount)).unwrap().is_taken;
        assert!(is_known(400), "an order of 0.6.2 would be paid again");
        assert!(!is_known(500), "a first payment counts as a repeat");
    }
}

#[test]
fn a_withdrawal_is_compared_only_if_it_is_older_than_the_first_order_of_this_release() {
    let (mut rig, to) = (Rig::new(), Address(Secret([2; 32]).identity_key().public()));
    for (number, id, amount) in [(1, 123_456_789_012, -400), (2, 202_701_090_001, -500)] {
        let (id, status, to) = (Some(id), TransferStatus::Withdrawn, Some(to.0));
        let transfers = &[Transfer { number, id, status, amount, fee: 0, to, output: None }];
        let turn =
            Turn { directory: Some(rig.phone.directory().clone().into()), ..Turn::default() };
        rig.phone.store.write(&turn, &Booked { books: None, transfers }, 1).unwrap();
        admit(&mut rig, AskedId::Withdrawal(202_701_090_001 + 2 * number));
    }
    let mut is_known = |amount| rig.phone.id_for(&Intent::withdraw(amount, to)).unwrap().is_taken;
    assert!(is_known(400) && !is_known(500));
}

#[test]
fn an_order_with_no_id_reads_as_little_in_a_long_history_as_in_a_short_one() {
    let [short, long] = [300, 6000].map(|count| {
        let mut rig = Rig::new();
        deliver(&mut rig, (0..count).map(|id| (id, 9, dated(Details::default()))));
        rig.phone.store = rig.phone.store.reader().unwrap();
        let (order, before) = (plain(&rig, 500), bytes_read());
        assert!(!rig.phone.id_for(&order).unwrap().is_taken);
        bytes_read() - before
    });
    assert!(long < 2 * short, "{short} and {long} bytes");
}

#[test]
fn an_equal_order_is_known_though_its_failed_first_try_has_no_line() {
    let mut rig = Rig::new();
    let order = plain(&rig, 500);
    let second_try = rig.phone.id_of_try(&order, 1);
    deliver(&mut rig, [(second_try, 500, dated(Details::default()))]);
    assert!(rig.phone.id_for(&order).unwrap().is_taken, "it would be paid again");
}

#[test]
fn an_equal_order_whose_line_is_gone_is_new_only_if_the_diary_says_that_it_failed() {
    let cancelled = OutgoingStage::Rejected(Rejection::Cancelled);
    for (stage, next_try) in [(cancelled, 1), (OutgoingStage::Elsewhere, 0)] {
        let (mut lost, mut found, mut writer) = (Rig::new(), Rig::new(), Writer::default());
        let order = plain(&lost, 500);
        let [first, next] = [0, next_try].map(|it| found.phone.id_of_try(&order, it));
        end_as(stage, &mut lost, [(first, 500, dated(Details::default()))]);
        writer.retell_ids();
        found = recall_into(found, &kept_pages(writer, &lost, &[0]));
        assert_eq!(found.phone.id_for(&order).unwrap().id, next);
    }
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

/// 0.7.0 drew the id of a faucet's order that had none, and kept it only in its file.
#[test]
fn a_faucets_coin_with_a_drawn_id_is_known_after_a_restore() {
    let (lost, mut writer) = (Rig::new(), Writer::default());
    lost.phone.store().note(&Intent::faucet(5000), 123_456_789_012).unwrap();
    lost.phone.store().note(&Intent::faucet(6000), 123_456_789_013).unwrap();
    writer.retell_ids();
    let pages = kept_pages(writer, &lost, &[0]);
    // The digests take the same words.
    [123_456_789_012, 123_456_789_013]
        .iter()
        .for_each(|&id| lost.phone.store().forget_note(id).unwrap());
    let mut found = recall_into(lost, &pages);
    let mut id_for = |amount| found.phone.id_for(&Intent::faucet(amount)).unwrap();
    assert_eq!(id_for(5000), OwnId { id: 123_456_789_012, is_taken: true });
    assert_eq!(id_for(6000), OwnId { id: 123_456_789_013, is_taken: true });
    assert!(!id_for(7000).is_taken);
}
