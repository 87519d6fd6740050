//! A wallet and its relay agree on the limit that its `accept` keeps to.

use tallyfern_wire::phone::ToRelay;

use super::sales::{PRICE, TRADER, gain_by_unaccepted, modify_app, pass_blocks, tender};
use super::*;

#[test]
fn an_idle_trader_that_knows_of_her_suspension_gets_no_new_notes() {
    for is_connected in [false, true] {
        let (mut world, operator) = market(Shape::default());
        is_connected.then(|| world.wake(TRADER));
        world.run_for(3000);
        operator.suspend(&mut world, TRADER, true);
        sync(&mut world, TRADER);
        pass_blocks(&mut world, 10);
        modify_app(&mut world);
        assert_eq!(gain_by_unaccepted(&mut world, 0, PRICE), 0, "connected: {is_connected}");
    }
}

#[test]
fn a_restored_trader_that_has_only_synced_gets_no_sale_over_her_limit() {
    let mut world = World::new(Shape::default());
    world.restore_from_seed(TRADER);
    reopen(&mut world, TRADER);
    let mut operator = Operator::new(&world);
    operator.give(&mut world, 0, "firm");
    operator.limit_balance(&mut world, PRICE - 1);
    sync(&mut world, TRADER);
    pass_blocks(&mut world, 10);
    assert_eq!(gain_by_unaccepted(&mut world, 0, PRICE), 0);
}

#[test]
fn an_answer_to_a_greeting_that_crosses_the_news_of_a_suspension_is_no_hearing() {
    let (mut world, operator) = market(Shape::default());
    let has_answered = Rc::new(Cell::new(false));
    let answers = has_answered.clone();
    world.tap(move |frame, _| match (frame.from, frame.to) {
        (Party::Phone(TRADER), Party::Replica(..)) => {
            let is_ready = frame.messages().contains(&ToRelay::Ready);
            if is_ready && !answers.replace(true) { Action::Delay(1000) } else { Action::Pass }
        }
        (Party::Replica(..), Party::Phone(TRADER)) if answers.get() => Action::Delay(60_000),
        _ => Action::Pass,
    });
    world.wake(TRADER);
    assert!(world.run_until(5000, |_| has_answered.get()));
    operator.suspend(&mut world, TRADER, true);
    world.run_for(800);
    world.sleep(TRADER);
    world.remove_taps();
    pass_blocks(&mut world, 10);
    let code = tender(&mut world, 0, PRICE);
    world.accept_notes(TRADER, &code).unwrap();
    sync(&mut world, TRADER);
    assert_eq!(in_channel(&world, TRADER), BALANCE + PRICE);
}

#[test]
fn a_directory_from_a_file_lifts_no_limit_on_sales_until_her_next_sync() {
    let (mut world, mut operator) = market(Shape::default());
    operator.suspend(&mut world, TRADER, true);
    sync(&mut world, TRADER);
    operator.require_passes(&mut world, false);
    let directory = world.env.directory.clone();
    world.with_wallet(TRADER, |it| it.take_directory(&directory)).unwrap();
    pass_blocks(&mut world, 10);
    let code = tender(&mut world, 0, PRICE);
    assert!(world.accept_notes(TRADER, &code).is_err(), "passes may go on again");
    sync(&mut world, TRADER);
    world.accept_notes(TRADER, &code).unwrap();
    operator.require_passes(&mut world, true);
    sync(&mut world, TRADER);
    assert_eq!(in_channel(&world, TRADER), BALANCE + PRICE);
}

#[test]
fn a_trader_is_told_of_a_sale_that_waits_for_room_and_a_withdrawal_saves_it() {
    let (mut world, operator) = market(Shape::default());
    [0, 2].into_iter().for_each(|phone| operator.give(&mut world, phone, "firm"));
    sync(&mut world, TRADER);
    pass_blocks(&mut world, 10);
    // As a restored wallet does, it calls every sale accepted.
    modify_app(&mut world);
    let price = 3 * MOST / 5;
    let is_told = |world: &World| {
        world.events(TRADER).any(|it| matches!(it, Event::Trouble(it) if it.contains("withdraw")))
    };
    assert_eq!((gain_by_unaccepted(&mut world, 0, price), is_told(&world)), (price, false));
    assert_eq!((gain_by_unaccepted(&mut world, 2, price), is_told(&world)), (0, true));
    world.withdraw(TRADER, price).unwrap();
    (0..2).for_each(|_| sync(&mut world, TRADER));
    assert!(in_channel(&world, TRADER) > BALANCE + price / 2);
}
