use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::payment::Face;
use tallyfern_wire::purse::NoteSecret;
use tallyfern_wire::{PaymentHash, RelayId};

use super::*;
use crate::account::Account;
use crate::parts::book::Book;
use crate::parts::diary::entry::{Begun, Entry, Progress, Step};
use crate::parts::diary::keys::DiaryKeys;
use crate::phone::Intent;
use crate::phone::store::Papers;
use crate::phone::tests::{KEY, Rig, keystore};
use crate::records::note::{NotePlace, OwnNote};
use crate::records::outgoing::PayeeMark;
use crate::records::purchase::Purchase;
use crate::upgrade::upgrade_from_0_7;
use crate::{Direction, Doubt, OrderId, OutgoingStage, Turn};

const DRAWN_ID: u64 = 123_456_789_012;

/// Stores a delivered payment of 9 to the wallet's own invoice, as a restore brings it.
fn store_payment(rig: &mut Rig, purchase: Purchase) {
    store_payment_as(rig, DRAWN_ID, purchase);
}

fn store_payment_as(rig: &mut Rig, id: u64, purchase: Purchase) {
    let face = Face { hash: PaymentHash([1; 32]), amount: 9, expiry: 9 };
    let (payee, purchase) =
        (Some(PayeeMark::of(&rig.phone.wallet.invoice().payee)), purchase.brief());
    let begun = Begun::Sent { purchase, id, face, fee: 1, memo: String::new(), payee };
    let stage = OutgoingStage::Delivered { decided: 1 };
    let step =
        Step::Sent { stage, outcome: None, returned_after: None, safe: false, back_from: None };
    let (mut book, mut turn) = (Book::default(), Turn::default());
    book.add(face.hash, 0, begun.sent(Progress { line: 0, is_open: false, step }).unwrap());
    book.finish(&face.hash);
    book.take_writes(|it| Direction::Outgoing(it.into()), &mut turn.payments);
    rig.phone.store_as_it_is(&turn);
}

fn store_as_upgraded(rig: &mut Rig, mut account: Account) {
    upgrade_from_0_7(&mut account);
    rig.phone.wallet.parts.replace_account(account);
    let account = Some(rig.phone.wallet.parts.encode_account());
    rig.phone.store_as_it_is(&Turn { account, ..Turn::default() });
}

#[test]
fn an_order_with_a_drawn_id_is_known_again_whenever_its_line_comes() {
    let mut rig = Rig::new();
    let [equal, other] = [9, 10].map(|it| Intent::pay(&rig.phone.wallet.invoice(), it, ""));
    assert!(!rig.phone.id_for(&equal).unwrap().is_taken);
    store_payment(&mut rig, Purchase::default());
    assert_eq!(rig.phone.id_for(&equal).unwrap().id, DRAWN_ID, "it would be paid again");
    assert!(!rig.phone.id_for(&other).unwrap().is_taken);
}

#[test]
fn a_restore_by_0_7_0_with_a_purse_and_a_silent_relay_is_in_doubt_after_the_upgrade() {
    let (mut rig, mut account) = (Rig::new(), Account::new(RelayId(0)));
    let note = Some(OwnNote { secret: NoteSecret([1; 16]), place: NotePlace::Purse(0) });
    store_payment(&mut rig, Purchase { note, ..Purchase::default() });
    (account.generation, account.past_relays) = (1, vec![RelayId(1)]);
    account.unasked = [(RelayId(1), 1), (RelayId(2), 1)].into();
    store_as_upgraded(&mut rig, account);
    drop(rig.phone);
    let phone = Phone::open(&rig.dir.path().join("w"), &KEY, keystore(rig.dir.path())).unwrap();
    let doubts = Vec::from_iter(phone.wallet.doubts().iter());
    assert_eq!(doubts, [Doubt::SilentRelay(RelayId(1)), Doubt::Notes(9)]);
}

#[test]
fn the_id_of_a_sale_that_0_7_0_renamed_goes_into_the_diary_at_the_upgrade() {
    let (mut rig, mut account) = (Rig::new(), Account::new(RelayId(0)));
    store_payment_as(&mut rig, 2, Purchase::default());
    store_payment(&mut rig, Purchase::default());
    assert_eq!(rig.phone.store.order(2).unwrap().unwrap().payment.order_id(), Some(DRAWN_ID));
    account.generation = 1;
    store_as_upgraded(&mut rig, account);
    drop(rig.phone);
    let mut phone = Phone::open(&rig.dir.path().join("w"), &KEY, keystore(rig.dir.path())).unwrap();
    let (diary, keys) = (&mut phone.wallet.parts.diary, DiaryKeys::new(&Secret([1; 32])));
    diary.seal_cut(&keys, || [0; 12], usize::MAX);
    let entries = Vec::from_iter(diary.writer.unstored().flat_map(|it| keys.open(it).unwrap()));
    let has_id = |it: &Entry| matches!(it, Entry::Ids(ids) if ids.contains(OrderId::Payment(2)));
    assert!(entries.iter().any(has_id), "the next restore would pay it again");
    assert!(phone.store.past_ids().unwrap().contains(OrderId::Payment(2)), "no chapter retells it");
}

#[test]
fn a_leave_in_an_estate_of_0_7_0_takes_no_new_coin() {
    let mut rig = Rig::new();
    rig.phone.set_exit(Some(rig.phone.wallet.address())).unwrap();
    // 0.7.0's papers end before the lists of deposits and eras.
    let mut papers = rig.phone.store.papers().unwrap().encode();
    papers.truncate(papers.len() - 2);
    papers[0] = 2;
    rig.phone.deposits = Papers::decode(&papers).unwrap().deposits().into();
    let outpoint = OutPoint { vout: 1, ..OutPoint::null() };
    rig.phone.on_look(vec![Coin { outpoint, amount: 300_000 }]).unwrap();
    assert_eq!((rig.phone.wallet.coins().count(), &rig.phone.deposits[..]), (0, &[outpoint][..]));
}
