//! What a wallet's words bring back from its towers, whatever has become of its relay.

mod breaches;
mod doubts;
mod large_states;
mod room;
mod short_pages;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::phone::TransferStatus;
use tallyfern_wallet::{Direction, Event, Expiry, Order, Payment};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::Open;
use tallyfern_wire::codec;
use tallyfern_wire::diary::{DiaryRequest, Excerpt, PageId, USUAL_PAGE_BYTES};
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::ToTower;

use crate::{AMOUNT, BALANCE, FEE, LONG, hold, shown, visit};

const OWNER: usize = 0;
const OTHER: usize = 1;
const PHONE: Party = Party::Phone(OWNER);
const RELAY: Party = Party::Replica(0, 0);

fn world() -> World {
    World::new(Shape { phones: 2, ..Shape::default() })
}

/// Each payment's id, status and worth, oldest first.
fn history(world: &World) -> Vec<(Option<u64>, String, i64)> {
    let stage = |it: &Payment| match &it.direction {
        Direction::Outgoing(sent) => format!("{:?}", sent.stage),
        Direction::Incoming(got) => format!("{:?}", got.stage),
    };
    let line = |it: &Payment| (it.order_id(), stage(it), it.change());
    world.env.phone_stores[OWNER].payments.values().map(line).collect()
}

/// Leaves one payment delivered, one received, one refunded and one held.
fn live_a_little(world: &mut World) {
    hold(world, OWNER, OTHER, LONG);
    hold(world, OTHER, OWNER, LONG);
    [OTHER, OWNER].into_iter().for_each(|phone| visit(world, phone));
    let expiry = hold(world, OWNER, OTHER, Expiry::After(40));
    world.run_to_height(expiry);
    hold(world, OWNER, OTHER, Expiry::After(2000));
    let (lines, stages) = (history(world), ["Delivered", "Received", "Refunded", "Saved"]);
    assert!(
        lines.len() == 4 && lines.iter().zip(stages).all(|(it, stage)| it.1.starts_with(stage))
    );
}

fn restore(world: &mut World) {
    let before = shown!(world, OWNER, Restored);
    world.restore_from_seed(OWNER);
    world.wake(OWNER);
    assert!(world.run_until(60_000, |world| shown!(world, OWNER, Restored) > before));
}

/// The pages that the phone sends from now on, by either way, with their sizes.
fn watch_pages(world: &mut World) -> Rc<RefCell<Vec<(PageId, usize)>>> {
    let pages = Rc::new(RefCell::new(Vec::new()));
    let (seen, is_docket) = (pages.clone(), world.docket_test());
    world.tap(move |frame, _| {
        if matches!(frame.to, Party::Tower(0)) && !matches!(frame.from, Party::Tower(_)) {
            for message in frame.messages() {
                if !is_docket(&message)
                    && let ToTower::Diary(request) = message
                    && let DiaryRequest::Write { upload, .. } = *request
                {
                    seen.borrow_mut().push((upload.page.id, upload.page.sealed.len()));
                }
            }
        }
        Action::Pass
    });
    pages
}

/// Counts the pages that towers send to the phone from now on.
fn count_read_pages(world: &mut World) -> Rc<Cell<usize>> {
    let pages = Rc::new(Cell::new(0));
    let count = pages.clone();
    world.tap(move |frame, _| {
        if matches!((frame.from, frame.to), (Party::Tower(_), PHONE)) {
            let read = codec::decode::<Excerpt>(&frame.bytes).map_or(0, |it| it.pages.len());
            count.set(count.get() + read);
        }
        Action::Pass
    });
    pages
}

#[test]
fn the_words_bring_back_outcomes_ids_and_open_payments_with_the_relay_dead() {
    let mut world = world();
    live_a_little(&mut world);
    let before = history(&world);
    world.kill_relay(0);
    restore(&mut world);
    assert_eq!(history(&world), before);
    let balance = world.wallet(OWNER).balance();
    assert_eq!((balance.stuck, balance.sending), (BALANCE - AMOUNT - 2 * FEE, AMOUNT + FEE));
    assert!(world.wallet(OWNER).is_restoring());
    world.start_relay(0);
    world.finish();
    assert_eq!(history(&world)[..3], before[..3]);
    assert_eq!(history(&world).iter().filter(|it| it.0 == before[3].0).count(), 1);
}

#[test]
fn a_restore_reads_its_diary_however_long_a_round_trip_takes() {
    for (rtt_ms, is_first_try) in [(2000, true), (3000, true), (5000, false)] {
        let mut world = world();
        live_a_little(&mut world);
        // A backup that comes first gives its lines the first places.
        let lines = |world: &World| BTreeSet::from_iter(history(world));
        let before = lines(&world);
        world.env.shape.phone_rtt_ms = rtt_ms;
        world.restore_from_seed(OWNER);
        world.wake(OWNER);
        assert!(world.run_until(300_000, |world| shown!(world, OWNER, Restored) > 0));
        assert!(!is_first_try || lines(&world) == before, "it went on without, at {rtt_ms} ms");
        let has_all = |it: &World| lines(it) == before && it.wallet(OWNER).doubts().is_empty();
        assert!(world.run_until(300_000, has_all), "{:?} at {rtt_ms} ms", lines(&world));
    }
}

#[test]
fn a_wallet_that_is_lost_again_and_again_has_each_line_once() {
    let mut world = world();
    world.deposit(OWNER, 50_000).unwrap();
    world.wake(OWNER);
    assert!(world.run_until(60_000, |world| shown!(world, OWNER, Spliced) == 1));
    visit(&mut world, OWNER);
    live_a_little(&mut world);
    let before = history(&world);
    for _ in 0..3 {
        restore(&mut world);
        assert!(world.run_until(120_000, |world| world.wallet(OWNER).channel().is_some()));
        visit(&mut world, OWNER);
        assert_eq!(history(&world), before);
        let transfers = world.env.phone_stores[OWNER].transfers.values();
        let deposits = transfers.filter(|it| it.status == TransferStatus::Deposited);
        assert_eq!(deposits.filter(|it| it.amount == 50_000).count(), 1);
    }
    world.finish();
}

#[test]
fn an_old_file_that_is_restored_gains_what_a_later_copy_did_and_nothing_twice() {
    let mut world = world();
    hold(&mut world, OTHER, OWNER, LONG);
    hold(&mut world, OWNER, OTHER, LONG);
    let file = world.env.phone_stores[OWNER].clone();
    visit(&mut world, OTHER);
    hold(&mut world, OTHER, OWNER, LONG);
    hold(&mut world, OWNER, OTHER, LONG);
    let before = history(&world);
    world.kill_relay(0);
    world.run_copy(OWNER, file);
    world.take_over(OWNER);
    world.wake(OWNER);
    assert!(world.run_until(60_000, |world| shown!(world, OWNER, Restored) == 1));
    assert_eq!(history(&world), before);
    world.start_relay(0);
    world.finish();
}

#[test]
fn a_hold_comes_back_from_a_relay_that_publishes_and_never_answers() {
    let mut world = world();
    let expiry = hold(&mut world, OWNER, OTHER, LONG);
    let job = tallyfern_sim::cheats::Job::new(&world.hosted_channel(OWNER));
    world.kill_relay(0);
    assert!(world.confirm_instead(job.commitment(world.ledger())));
    restore(&mut world);
    world.run_to_height(expiry + 60);
    let balance = world.wallet(OWNER).balance();
    assert!(balance.spendable + balance.on_chain > BALANCE - AMOUNT / 2, "{balance:?}");
}

#[test]
fn a_funding_is_signed_only_once_two_towers_have_its_page() {
    let mut world = world();
    let signed = Rc::new(Cell::new(false));
    let seen = signed.clone();
    world.tap(move |frame, _| {
        let is_signed =
            |it: &ToRelay| matches!(it, ToRelay::Open(it) if matches!(**it, Open::Signed(_)));
        seen.set(seen.get() || (frame.from == PHONE && frame.messages().iter().any(is_signed)));
        Action::Pass
    });
    (1..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.deposit(OWNER, 50_000).unwrap();
    world.wake(OWNER);
    world.run_for(15_000);
    assert!(!signed.get() && world.wallet(OWNER).next_channel().is_none());
    world.start(Party::Tower(1), Disk::Kept);
    assert!(world.run_until(90_000, |world| shown!(world, OWNER, Spliced) == 1));
    world.start(Party::Tower(2), Disk::Kept);
    world.finish();
}

#[test]
fn a_phone_that_is_lost_as_it_signs_a_splice_finds_the_channel_that_has_the_money() {
    for confirms in [true, false] {
        let mut world = world();
        hold(&mut world, OWNER, OTHER, Expiry::After(2000));
        let old = world.wallet(OWNER).channel().unwrap().terms().clone();
        world.deposit(OWNER, 50_000).unwrap();
        world.wake(OWNER);
        assert!(world.run_until(60_000, |world| world.wallet(OWNER).next_channel().is_some()));
        let new = world.wallet(OWNER).next_channel().unwrap().terms().clone();
        if !confirms {
            world.partition(&[&[PHONE], &[RELAY, Party::Chain]]);
        }
        world.vanish(OWNER);
        world.run_for(if confirms { 10_000 } else { 0 });
        world.kill_relay(0);
        world.heal();
        restore(&mut world);
        world.run_for(10_000);
        let is_funded = world.ledger().output(new.funding) != OutputStatus::Unknown;
        assert_eq!(is_funded, confirms);
        let followed = Vec::from_iter(world.wallet(OWNER).closes().map(|it| it.0.terms().clone()));
        assert_eq!(followed, [if confirms { new } else { old }]);
        assert_eq!(world.wallet(OWNER).balance().sending, AMOUNT + FEE);
        world.start_relay(0);
        world.finish();
    }
}

#[test]
fn a_relay_keeps_a_verdict_until_the_diary_has_it() {
    let mut world = world();
    hold(&mut world, OTHER, OWNER, LONG);
    world.wake(OWNER);
    assert!(world.run_until(5000, |world| shown!(world, OWNER, Pending) == 1));
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    assert!(world.run_until(5000, |world| shown!(world, OWNER, Received) == 1));
    world.run_for(150);
    world.vanish(OWNER);
    world.remove_taps();
    restore(&mut world);
    assert!(world.run_until(60_000, |world| world.wallet(OWNER).is_settled()));
    assert_eq!(history(&world), [(None, "Received".into(), AMOUNT.cast_signed())]);
    world.finish();
}

#[test]
fn a_restore_does_not_write_the_history_again() {
    let mut world = world();
    for _ in 0..40 {
        hold(&mut world, OTHER, OWNER, LONG);
        visit(&mut world, OWNER);
    }
    let pages = watch_pages(&mut world);
    restore(&mut world);
    world.run_for(500);
    let bytes: usize = pages.take().iter().map(|(_, bytes)| bytes).sum();
    assert!(history(&world).len() == 40 && (1..2000).contains(&bytes), "{bytes}");
}

#[test]
fn a_channel_that_the_lost_phone_had_left_is_not_shown_as_stuck_at_its_dead_relay() {
    let mut world = world();
    let funding = world.wallet(OWNER).channel().unwrap().terms().funding;
    world.leave(OWNER).unwrap();
    world.wake(OWNER);
    let is_spent = |it: &World| matches!(it.ledger().output(funding), OutputStatus::Spent(_));
    assert!(world.run_until(30_000, is_spent));
    world.vanish(OWNER);
    world.kill_relay(0);
    restore(&mut world);
    world.run_for(40_000);
    let wallet = world.wallet(OWNER);
    assert_eq!((wallet.holdings().total(), wallet.unanswered_relay()), (0, None));
    assert!(!wallet.is_restoring());
}

/// The figures of docs/reference/diary.md. Each is for one payment, as it is made, received and heard of.
#[test]
fn a_payment_costs_few_bytes_on_the_phones_links_and_at_towers() {
    for (batch, most_bytes) in [(1, 2600), (5, 770), (100, 410)] {
        let mut world = world();
        world.mine(150);
        (0..2).for_each(|phone| visit(&mut world, phone));
        let (pages, bytes) = (watch_pages(&mut world), Rc::new(Cell::new([0; 2])));
        let seen = bytes.clone();
        world.tap(move |frame, _| {
            let of_diary: usize = match (frame.from, frame.to) {
                (Party::Phone(_), _) => (frame.messages::<ToRelay>().iter())
                    .filter(|it| matches!(it, ToRelay::Page { .. }))
                    .map(|it| codec::encode(it).len())
                    .sum(),
                (_, Party::Phone(_)) => (frame.messages::<ToPhone>().iter())
                    .filter(|it| matches!(it, ToPhone::PageAttestation { .. }))
                    .map(|it| codec::encode(it).len())
                    .sum(),
                _ => return Action::Pass,
            };
            seen.set([seen.get()[0] + of_diary, seen.get()[1] + frame.bytes.len()]);
            Action::Pass
        });
        (0..batch).for_each(|_| _ = world.pay(OWNER, OTHER, AMOUNT, LONG).unwrap());
        [OWNER, OTHER, OWNER].into_iter().for_each(|phone| visit(&mut world, phone));
        assert_eq!(shown!(world, OWNER, Delivered), batch);
        let (pages, [of_diary, all]) = (pages.take(), bytes.get().map(|it| it / batch));
        let sealed = pages.iter().map(|(_, bytes)| bytes).sum::<usize>();
        println!(
            "{batch}: {of_diary} of {all} bytes each; {} pages of {sealed} in all",
            pages.len()
        );
        assert!(of_diary <= most_bytes);
    }
}

#[test]
fn a_verdict_shares_the_page_of_its_update_unless_the_relay_withholds_either() {
    for (is_stalled, has_verdict) in [(false, true), (true, true), (false, false)] {
        let mut world = world();
        // A hold that stays gives each of the owner's states a page.
        hold(&mut world, OWNER, OTHER, LONG);
        world.rewrite((Party::Phone(OTHER), Party::Replica(1, 0)), |all| {
            all.retain(|it| !matches!(it, ToRelay::Release(..)))
        });
        hold(&mut world, OTHER, OWNER, LONG);
        let pages = watch_pages(&mut world);
        (!has_verdict).then(|| world.withhold_dockets((RELAY, PHONE)));
        world.wake(OWNER);
        assert!(world.run_until(5000, |world| shown!(world, OWNER, Pending) == 1));
        let claiming = world.wallet(OWNER).channel().unwrap().newest_state().number;
        world.rewrite((PHONE, RELAY), move |all| {
            all.retain(|it| !matches!(it, ToRelay::Step(it) if is_stalled && it.state > claiming))
        });
        world.rewrite((RELAY, PHONE), move |all| {
            all.retain(|it| has_verdict || !matches!(it, ToPhone::Verdict(..)))
        });
        world.run_for(1500);
        assert_eq!(shown!(world, OWNER, Received), usize::from(has_verdict));
        assert_eq!(pages.take().len(), 2, "one for the claim, and one for its end");
    }
}

#[test]
fn pages_go_round_a_relay_that_drops_them() {
    let mut world = world();
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    world.pay(OWNER, OTHER, AMOUNT, LONG).unwrap();
    world.wake(OWNER);
    assert!(world.run_until(30_000, |world| world.wallet(OWNER).is_synced()));
    let before = history(&world);
    world.sleep(OWNER);
    world.kill_relay(0);
    restore(&mut world);
    assert_eq!(history(&world), before);
}

#[test]
fn every_page_of_single_payments_has_one_size_whatever_they_are() {
    let mut world = world();
    let pages = watch_pages(&mut world);
    for (from, to) in [(OWNER, OTHER), (OTHER, OWNER)] {
        hold(&mut world, from, to, LONG);
        [to, from].into_iter().for_each(|phone| visit(&mut world, phone));
    }
    let expiry = hold(&mut world, OWNER, OTHER, Expiry::After(40));
    world.run_to_height(expiry);
    visit(&mut world, OWNER);
    let sizes = BTreeSet::from_iter(pages.take().into_iter().map(|(_, bytes)| bytes));
    assert_eq!(sizes, [USUAL_PAGE_BYTES].into());
}

#[test]
fn a_tower_that_hides_the_diary_or_has_no_end_to_it_changes_nothing() {
    let lies: [fn(&mut Excerpt); 3] = [
        |it| *it = Excerpt::default(),
        |it| it.next = Some(PageId::default()),
        |it| it.pages.iter_mut().for_each(|page| page.keep_from = page.id),
    ];
    for (liar, lie) in (0..3).flat_map(|liar| lies.map(|lie| (liar, lie))) {
        let mut world = world();
        live_a_little(&mut world);
        let before = history(&world);
        world.tap(move |frame, _| {
            if (frame.from, frame.to) == (Party::Tower(liar), PHONE)
                && let Ok(mut excerpt) = codec::decode(&frame.bytes)
            {
                lie(&mut excerpt);
                frame.bytes = codec::encode(&excerpt);
            }
            Action::Pass
        });
        world.kill_relay(0);
        restore(&mut world);
        assert_eq!(history(&world), before);
    }
}

#[test]
fn a_restore_goes_on_without_its_towers_and_gets_its_history_when_they_are_back() {
    let mut world = world();
    live_a_little(&mut world);
    let before = BTreeSet::from_iter(history(&world).into_iter().map(|it| format!("{it:?}")));
    (0..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    restore(&mut world);
    let is_warning =
        |it: &Event| matches!(it, Event::Delayed(it) if it.contains("may be incomplete"));
    assert!(world.events(OWNER).any(is_warning) && history(&world).len() == 1);
    (0..3).for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
    assert!(world.run_until(90_000, |world| history(world).len() > 1));
    let after = Vec::from_iter(history(&world).into_iter().map(|it| format!("{it:?}")));
    assert_eq!((after.len(), BTreeSet::from_iter(after)), (4, before));
    world.finish();
}

#[test]
fn a_diary_is_read_in_short_wakes_on_a_narrow_link_and_pages_are_not_fetched_again() {
    let mut world = world();
    let written = watch_pages(&mut world);
    for _ in 0..100 {
        hold(&mut world, OWNER, OTHER, Expiry::After(2000));
    }
    let (before, written) = (history(&world), written.take().len());
    world.kill_relay(0);
    world.restore_from_seed(OWNER);
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (600, Some(8));
    let (read, mut wakes) = (count_read_pages(&mut world), 0);
    while history(&world).is_empty() {
        wakes += 1;
        assert!(wakes < 20, "the reading does not go on");
        world.wake(OWNER);
        world.run_for(12_000);
        world.vanish(OWNER);
        world.restart_phone(OWNER);
    }
    assert_eq!(history(&world), before);
    assert!(wakes > 2 && read.get() < 2 * written, "{wakes} wakes, {read:?} of {written} pages");
}

/// The diary lacks the state that closed the channel, so only the backup can prove the refund.
#[test]
fn a_refund_that_is_heard_before_the_backup_is_shown_once_that_has_come() {
    let mut world = world();
    hold(&mut world, OWNER, OTHER, Expiry::After(60));
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    world.partition(&[&[PHONE], &[Party::Tower(0), Party::Tower(1), Party::Tower(2)]]);
    let expiry = hold(&mut world, OWNER, OTHER, Expiry::After(60));
    restore(&mut world);
    world.vanish(OWNER);
    world.restore_from_seed(OWNER);
    world.run_to_height(expiry + 60);
    world.heal();
    world.remove_taps();
    world.tap(|frame, _| {
        let is_backup = |it: &ToPhone| matches!(it, ToPhone::BackupPart(_));
        let has_backup = frame.to == PHONE && frame.from == RELAY;
        if has_backup && frame.messages().iter().any(is_backup) {
            Action::Cut
        } else {
            Action::Pass
        }
    });
    world.wake(OWNER);
    world.run_for(60_000);
    world.remove_taps();
    world.finish();
    let lines = history(&world);
    assert!(lines[..2].iter().all(|it| it.1.starts_with("Refunded")), "{lines:?}");
    assert_eq!(lines.iter().filter(|it| it.0 == lines[0].0).count(), 1);
}

#[test]
fn an_old_image_that_is_restored_in_mid_close_neither_publishes_nor_turns_read_only() {
    let mut world = world();
    let image = world.image(OWNER);
    (0..2).for_each(|_| _ = hold(&mut world, OWNER, OTHER, LONG));
    world.kill_relay(0);
    world.run_image(OWNER, image);
    world.close(OWNER).unwrap();
    world.take_over(OWNER);
    world.wake(OWNER);
    world.run_for(30_000);
    assert_eq!((world.wallet(OWNER).read_only(), history(&world).len()), (None, 2));
    world.start_relay(0);
    world.finish();
}

/// The diary's last page has the hold in the channel before the splice, which has ended by then.
#[test]
fn a_diary_that_comes_late_strands_no_hold_in_a_channel_that_was_spliced() {
    let mut world = world();
    let expiry = hold(&mut world, OWNER, OTHER, Expiry::After(150));
    let file = world.env.phone_stores[OWNER].clone();
    world.deposit(OWNER, 50_000).unwrap();
    world.wake(OWNER);
    assert!(world.run_until(60_000, |world| world.wallet(OWNER).next_channel().is_some()));
    world.vanish(OWNER);
    world.run_for(10_000);
    (0..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.run_copy(OWNER, file);
    world.take_over(OWNER);
    world.wake(OWNER);
    assert!(world.run_until(60_000, |world| shown!(world, OWNER, Restored) > 0));
    (0..3).for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
    world.sleep(OWNER);
    world.wake(OWNER);
    world.run_to_height(expiry);
    world.finish();
    assert!(history(&world)[0].1.starts_with("Refunded"), "{:?}", history(&world));
}

/// The phone cannot sign without its page, and its relay keeps only 32 unfinished attempts.
#[test]
fn a_top_up_that_waited_for_dead_towers_is_made_soon_after_they_are_back() {
    let mut world = world();
    (0..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.deposit(OWNER, 50_000).unwrap();
    for _ in 0..40 {
        world.wake(OWNER);
        world.run_for(1500);
        world.sleep(OWNER);
    }
    (0..3).for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
    world.wake(OWNER);
    let is_made = world.run_until(30_000, |world| shown!(world, OWNER, Spliced) > 0);
    assert!(is_made, "the deposit still waits");
}

/// The payee is awake, so the relay forgets the first payments while the last are still queued.
#[test]
fn a_long_outbox_on_a_narrow_link_keeps_no_delivered_id_from_the_diary() {
    let mut world = world();
    (0..400).for_each(|_| _ = world.pay(OWNER, OTHER, 1000, LONG).unwrap());
    world.env.shape.phone_kbit_s = Some(16);
    [OWNER, OTHER].into_iter().for_each(|phone| world.wake(phone));
    assert!(world.run_until(120_000, |world| shown!(world, OWNER, Delivered) > 0));
    let first = history(&world).into_iter().find(|it| it.1.starts_with("Delivered")).unwrap();
    world.run_for(10_000);
    assert!(history(&world).iter().any(|it| it.1 == "Queued"));
    world.vanish(OWNER);
    world.env.shape.phone_kbit_s = None;
    restore(&mut world);
    assert!(history(&world).iter().any(|it| it.0 == first.0), "its id would be paid again");
}

/// A payroll cannot send a row again that has ended as *elsewhere*.
#[test]
fn a_payment_ends_with_an_outcome_at_whichever_step_of_its_offer_the_phone_is_lost() {
    let mut ends = BTreeSet::new();
    for orders in 1..40 {
        let mut world = world();
        world.env.shape.phone_rtt_ms = 100;
        [OWNER, OTHER].into_iter().for_each(|phone| world.wake(phone));
        for _ in 0..orders {
            world.pay(OWNER, OTHER, 1000, LONG).unwrap();
            world.run_for(30);
        }
        world.vanish(OWNER);
        restore(&mut world);
        world.run_to_height(world.height() + 10);
        let lines = history(&world);
        let stages = Vec::from_iter(lines.iter().filter_map(|it| it.1.split([' ', '(']).next()));
        let delivered = stages.iter().filter(|it| **it == "Delivered").count();
        assert_eq!(delivered, shown!(world, OTHER, Received));
        ends.extend(stages.into_iter().map(String::from));
    }
    assert_eq!(Vec::from_iter(ends), ["Delivered", "Rejected"]);
}

/// The restore reaches no tower. It is then woken, and reaches all but the third.
fn restored_without_towers() -> World {
    let mut world = world();
    (0..200).for_each(|_| _ = world.pay(OWNER, OTHER, 1000, LONG).unwrap());
    [OWNER, OTHER, OWNER].into_iter().for_each(|phone| visit(&mut world, phone));
    world.partition(&[&[PHONE], &[0, 1, 2].map(Party::Tower)]);
    restore(&mut world);
    assert!(world.run_until(60_000, |world| world.wallet(OWNER).is_synced()));
    assert!(!world.wallet(OWNER).doubts_of_history().is_empty());
    world.sleep(OWNER);
    world.heal();
    world.partition(&[&[PHONE], &[Party::Tower(2)]]);
    world.wake(OWNER);
    world
}

#[test]
fn a_sync_reads_the_diary_that_its_restore_went_on_without() {
    let mut world = restored_without_towers();
    assert!(world.run_until(60_000, |world| world.wallet(OWNER).is_synced()));
    assert!(world.wallet(OWNER).doubts_of_history().is_empty(), "it still refuses every payment");
}

#[test]
fn a_wallet_takes_no_order_between_reading_a_late_diary_and_storing_its_ids() {
    let mut world = restored_without_towers();
    assert!(world.run_until(60_000, |world| world.wallet(OWNER).doubts_of_history().is_empty()));
    assert_eq!(history(&world).len(), 200, "a repeat would be paid again");
}

/// The relay still has the delivered payment's record, until it has taken that hold on chain.
#[test]
fn a_restored_wallet_can_send_a_batch_of_the_largest_size() {
    let mut world = World::new(Shape { phones: 2, penalty_window: 1800, ..Shape::default() });
    hold(&mut world, OWNER, OTHER, LONG);
    restore(&mut world);
    world.wake(OTHER);
    world.run_to_height(world.height() + 10);
    world.sleep(OTHER);
    assert_eq!(shown!(world, OWNER, Delivered), 1);
    let (invoice, memo) = (world.wallet(OTHER).invoice(), String::new());
    let first = Order { id: 1, invoice, amount: 50, memo, expiry: LONG };
    let batch = (1..=MAX_HOLDS as u64).map(|id| Order { id, ..first.clone() }).collect();
    world.with_wallet(OWNER, |wallet| wallet.pay_all(batch)).unwrap();
    assert!(world.run_until(120_000, |world| world.wallet(OWNER).outbox().next().is_none()));
    assert_eq!(shown!(world, OWNER, Rejected), 0, "a row of the batch is rejected");
}

#[test]
fn a_delivery_that_is_in_no_page_is_restored_though_its_hold_was_signed_away() {
    let mut world = world();
    hold(&mut world, OWNER, OTHER, LONG);
    visit(&mut world, OTHER);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    let held = world.hosted_channel(OWNER).state().number;
    world.wake(OWNER);
    assert!(world.run_until(60_000, |it| it.hosted_channel(OWNER).state().number > held));
    world.sleep(OWNER);
    world.remove_taps();
    restore(&mut world);
    world.finish();
    let lines = history(&world);
    assert!(lines[0].1.starts_with("Delivered"), "{lines:?}");
}
