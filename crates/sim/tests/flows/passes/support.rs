//! "Where is my money?" Each cause is told from the customer's code alone.

use tallyfern_admin::{Case, CaseFinding};
use tallyfern_relay::{Relay, owner_of_code};
use tallyfern_sim::{Death, Shape, World};
use tallyfern_wire::RelayId;
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::support::SupportCode;

use super::rig::{MOST, PAYMENT};
use super::{market, offer, reopen, sync};
use crate::{BALANCE, LONG, shown, visit};

const NOW_S: u64 = 1_800_000_000;
const OUTSIDE: &str = "lies on chain, outside her channel";

fn pass_blocks(world: &mut World, blocks: u32) {
    world.mine(blocks);
    world.run_for(4000);
}

fn code_of(world: &World, phone: usize) -> SupportCode {
    world.wallet(phone).support_code(NOW_S * 1000).to_string().parse().unwrap()
}

/// By a leader that has just loaded, so all of it is stored.
fn look_up(world: &mut World, code: SupportCode, at_s: u64) -> String {
    world.run_for(500);
    let relay = (0..world.env.shape.relays).find(|&it| code.may_be_for(RelayId(it))).unwrap();
    let (settings, state) =
        (world.relay_settings(relay), world.replica_state(world.leader(relay).unwrap()));
    let owner = owner_of_code(code, &settings, &state, at_s).unwrap();
    let customer = owner.map(|it| Relay::load(settings, &state, 0).unwrap().customer(it).unwrap());
    let finding = customer.map_or(CaseFinding::Unknown, |it| CaseFinding::Found(it.into()));
    let explanation = Case { hints: code.hints(), finding }.explain();
    let lines = explanation.sections.into_iter().flat_map(|it| it.lines);
    Vec::from_iter([explanation.summary].into_iter().chain(lines)).join("\n")
}

#[track_caller]
fn assert_says(world: &mut World, phone: usize, words: &[&str]) -> String {
    let said = look_up(world, code_of(world, phone), NOW_S);
    assert!(words.iter().all(|it| said.contains(it)), "{said}");
    said
}

#[test]
fn support_follows_a_payment_from_the_outbox_to_its_refund() {
    let mut world = World::new(Shape::default());
    let untroubled = "Her wallet is at relay-1, and is offline.\nIt is open, with 1,000,000.";
    assert_eq!(assert_says(&mut world, 1, &[]), untroubled);
    world.pay(0, 1, 2500, LONG).unwrap();
    assert_says(&mut world, 0, &["waits in her outbox"]);
    visit(&mut world, 0);
    assert_says(&mut world, 0, &["2,500 (", "is held until its payee syncs"]);
    assert_says(&mut world, 1, &["2,500 (", "waits for her to sync. In 5 min it goes back"]);
    assert_eq!(assert_says(&mut world, 3, &[]), untroubled, "another's payments are not shown");

    world.mine(200);
    world.run_for(4000);
    assert_says(&mut world, 0, &["was refunded with its fee"]);
    assert_says(&mut world, 1, &["2,500 (", "she did not collect it in time"]);
    sync(&mut world, 0);
    assert!(!assert_says(&mut world, 0, &[]).contains("2,500"));
}

#[test]
fn support_sees_what_a_pass_has_stopped_after_a_failover_too() {
    let (mut world, operator) = market(Shape { replicas: 3, ..Shape::default() });
    operator.give(&mut world, 0, "firm");
    offer(&mut world, 1, 0, PAYMENT + 1).unwrap_err();
    offer(&mut world, 0, 1, MOST - BALANCE + 1).unwrap();
    world.deposit(1, BALANCE).unwrap();
    operator.suspend(&mut world, 1, true);
    world.kill(world.leader(1).unwrap(), Death::PowerCut);
    world.run_for(10_000);
    let causes = [
        "10,001 (",
        "over this wallet's limit for one payment",
        "20,001 (",
        "to her was turned back: the balance would be over",
        "lies on chain, outside her channel",
        "She is suspended",
    ];
    assert_says(&mut world, 1, &causes);
    assert_says(&mut world, 0, &["20,001 (", "its payee could not be paid"]);
}

#[test]
fn support_sees_money_that_waits_in_a_close_until_it_is_back() {
    let mut world = World::new(Shape::default());
    world.close(0).unwrap();
    reopen(&mut world, 0);
    assert_says(&mut world, 0, &["is closing with 1,000,000"]);
    world.wake(0);
    world.run_for(200_000);
    assert!(!assert_says(&mut world, 0, &["It is open, with 99"]).contains("closing"));
}

#[test]
fn support_follows_a_close_that_she_sleeps_through() {
    let mut world = World::new(Shape::default());
    world.close(0).unwrap();
    reopen(&mut world, 0);
    pass_blocks(&mut world, 40);
    assert_says(&mut world, 0, &["It is open, with 0.", "is closing with 1,000,000", OUTSIDE]);

    world.wake(0);
    world.run_for(500);
    world.sleep(0);
    pass_blocks(&mut world, 3);
    let said = assert_says(&mut world, 0, &["It is open, with 0.", "has paid out 99", OUTSIDE]);
    assert!(!said.contains("is closing"), "{said}");

    // The relay has forgotten the close by now, and her phone has yet to see its payout.
    pass_blocks(&mut world, 2 * BURIED_BLOCKS);
    assert!(!assert_says(&mut world, 0, &[OUTSIDE]).contains("has paid out"));

    world.wake(0);
    world.run_for(60_000);
    let said = assert_says(&mut world, 0, &["It is open, with 99"]);
    assert!(!said.contains("clos"), "{said}");
}

#[test]
fn support_shows_a_restored_payers_balance_once() {
    let mut world = World::new(Shape::default());
    (0..2).for_each(|_| offer(&mut world, 0, 1, 2500).unwrap());
    world.restore_from_seed(0);
    world.wake(0);
    assert!(world.run_until(30_000, |it| shown!(it, 0, Opened) == 2));
    world.run_for(2000);
    world.sleep(0);
    for blocks in [0, 40] {
        pass_blocks(&mut world, blocks);
        let said = assert_says(&mut world, 0, &["It is open, with 99"]);
        assert!(!said.contains("clos"), "{said}");
        assert_eq!(said.matches("is held until its payee syncs").count(), 2, "{said}");
    }
}

#[test]
fn an_old_code_and_a_strangers_show_nothing() {
    let mut world = World::without_channels(Shape::default());
    world.open(0);
    reopen(&mut world, 0);
    let code = code_of(&world, 0);
    assert!(look_up(&mut world, code, NOW_S + 6 * 3600).contains("It is open"));
    assert!(look_up(&mut world, code, NOW_S + 12 * 3600).starts_with("No relay knows"));
    assert_says(&mut world, 2, &["has never given this wallet a channel"]);
}
