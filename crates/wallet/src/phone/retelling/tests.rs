//! Half a year is too long for a network to run, so these carry the pages between real files by hand.

mod drawn_ids;
mod sales;
mod upgrades;

use tallyfern_wire::crypto::{Secret, sha256};
use tallyfern_wire::diary::DiaryPage;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{GroupId, Height, PaymentHash};

use super::*;
use crate::io::Turn;
use crate::parts::diary::entry::Head;
use crate::parts::diary::entry::{Begun, Progress, Step};
use crate::parts::diary::keys::DiaryKeys;
use crate::parts::diary::reading::Reading;
use crate::parts::diary::writer::{Haste, KEPT_BLOCKS, Print, Writer};
use crate::phone::tests::Rig;
use crate::records::orders::Order;
use crate::records::outgoing::{Expiry, OutgoingStage};

const GROUP: GroupId = GroupId(0);
const PAID: u64 = 1500;

fn scattered_id(number: u64) -> u64 {
    u64::from_le_bytes(*sha256(&number.to_le_bytes()).first_chunk().unwrap())
}

fn rig_that_has_paid() -> Rig {
    let (mut rig, mut turn) = (Rig::new(), Turn::default());
    let mut sent = crate::parts::payer::OutgoingPayments::default();
    for number in 0..PAID {
        let face = Face { hash: PaymentHash(sha256(&number.to_be_bytes())), amount: 9, expiry: 9 };
        let (id, memo, stage) = (scattered_id(number), String::new(), OutgoingStage::Elsewhere);
        let step =
            Step::Sent { stage, outcome: None, returned_after: None, safe: false, back_from: None };
        let begun = Begun::Sent { purchase: None, id, face, fee: 1, memo, payee: None };
        sent.put(number, begun.sent(Progress { line: 0, is_open: false, step }).unwrap(), false);
    }
    sent.take_writes(&mut turn.payments);
    rig.phone.store_as_it_is(&turn);
    rig
}

/// The pages that towers keep, once the wallet has woken at each of `heights`.
fn kept_pages(mut writer: Writer, rig: &Rig, heights: &[Height]) -> Vec<DiaryPage> {
    let mut pages = Vec::<DiaryPage>::new();
    for &height in heights {
        loop {
            if !writer.has_told_all() {
                let parts = &rig.phone.wallet().parts;
                let head = Head::of(
                    &parts.channels,
                    &parts.funds,
                    &parts.relays,
                    &parts.recovery,
                    &parts.diary,
                );
                writer.tell(Entry::Head(head), Some(Print::of(&0)), Haste::Soon);
            } else if !writer.is_written() {
                writer.seal_cut(&DiaryKeys::new(&Secret([1; 32])), || [0; 12], usize::MAX);
                let page = writer.unstored().last().unwrap().clone();
                writer.on_stored(page.id, GROUP, GROUP);
                pages.retain(|it| it.id >= page.keep_from);
                pages.push(page);
            } else if let Some(retelling) = writer.due_retelling() {
                let (entries, rest) = retelling.read(rig.phone.store(), PORTION).unwrap();
                writer.retell(entries, rest);
            } else if writer.is_chapter_due(height) {
                writer.turn_chapter(height);
            } else {
                break;
            }
        }
    }
    pages
}

fn read(pages: &[DiaryPage]) -> Reading {
    let (mut reading, keys) = (Reading::default(), DiaryKeys::new(&Secret([1; 32])));
    pages.iter().for_each(|page| reading.add(page, keys.open(page).unwrap(), GROUP));
    reading
}

fn restored_from(pages: &[DiaryPage]) -> Rig {
    recall_into(Rig::new(), pages)
}

fn recall_into(mut rig: Rig, pages: &[DiaryPage]) -> Rig {
    let mut wallet = rig.phone.store().wallet().unwrap();
    wallet.handle(0, crate::Input::Online);
    wallet.parts.diary.begin_volume(1);
    wallet.parts.diary.read_on(read(pages).into());
    wallet.parts.take_diary().recall_diary(true, &mut |_| Vec::new());
    rig.phone.store_as_it_is(&wallet.take_turn(0));
    rig
}

fn refusal(rig: &mut Rig, id: u64) -> Error {
    let (invoice, memo) = (rig.phone.wallet().invoice(), String::new());
    rig.phone.pay(Order { id, invoice, amount: 9, memo, expiry: Expiry::After(2000) }).unwrap_err()
}

#[test]
fn an_id_stays_in_the_diary_for_years_and_through_restores_and_the_diary_does_not_grow() {
    let (lost, years) = (rig_that_has_paid(), Vec::from_iter((0..9).map(|it| it * KEPT_BLOCKS)));
    let bytes = |pages: &[DiaryPage]| pages.iter().map(|it| it.sealed.len()).sum::<usize>();
    let pages = kept_pages(Writer::default(), &lost, &years);
    assert_eq!(bytes(&pages), bytes(&kept_pages(Writer::default(), &lost, &years[..3])));
    assert!(bytes(&pages) < 13 * PAID as usize, "{} bytes", bytes(&pages));

    let mut found = restored_from(&kept_pages(Writer::default(), &restored_from(&pages), &years));
    let used = (0..PAID).map(|it| OrderId::Payment(scattered_id(it)));
    assert_eq!(found.phone.store().past_ids().unwrap(), used.collect());
    assert!(matches!(refusal(&mut found, scattered_id(7)), Error::IdPast(_)));
    assert!(matches!(refusal(&mut found, 7), Error::Pay(_)), "it only lacks a channel");
}

#[test]
fn the_sum_of_the_history_that_was_let_go_counts_from_before_the_rest() {
    const NOW_MS: u64 = 1_800_000_000_000;
    let lost = rig_that_has_paid();
    let age_in_days = |chapters| {
        let wakes = Vec::from_iter((0..chapters).map(|it| it * KEPT_BLOCKS));
        let mut wallet = Rig::new().phone.store().wallet().unwrap();
        let mut books = Books::default();
        let mut turn = |wallet: &mut Wallet| {
            let mut turn = wallet.take_turn(NOW_MS);
            let line = books.follow(wallet, &mut turn, None, &[]).pop()?;
            Some((line.amount, turn.recalled_ms.get(&line.number).copied().unwrap_or(NOW_MS)))
        };
        wallet.take_over();
        turn(&mut wallet);
        wallet.parts.diary.read_on(read(&kept_pages(Writer::default(), &lost, &wakes)).into());
        wallet.parts.take_diary().recall_diary(true, &mut |_| Vec::new());
        let coin = tallyfern_wire::chain::Coin { outpoint: Default::default(), amount: 7000 };
        wallet.parts.scan_coins().keep_payouts([0], vec![vec![coin]]);
        let found = turn(&mut wallet);
        wallet.parts.recovery.finish();
        let (amount, at_ms) = turn(&mut wallet).or(found).unwrap();
        (amount, (NOW_MS - at_ms) / 86_400_000)
    };
    assert_eq!([1, 3].map(age_in_days), [(7000, 0), (7000, 90)]);
}

#[test]
fn an_upgraded_file_tells_all_its_ids_first_and_then_its_latest_lines_whole() {
    let mut writer = Writer::default();
    writer.retell(Vec::new(), Some(Retelling::of_upgrade(PAID)));
    let pages = kept_pages(writer, &rig_that_has_paid(), &[0]);
    let used = (0..PAID).map(|it| OrderId::Payment(scattered_id(it)));
    assert_eq!(restored_from(&pages[..3]).phone.store().past_ids().unwrap(), used.collect());
    let found = restored_from(&pages);
    for number in 0..PAID {
        let is_old = number < PAID - u64::from(WHOLE_LINES);
        assert_eq!(found.phone.sent(scattered_id(number)).unwrap().is_none(), is_old);
    }
}
