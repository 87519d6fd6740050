//! A limit that passes by itself delays an order, and does not end it.

use tallyfern_wire::codec;

use super::*;

#[test]
fn a_batchs_rows_outwait_the_days_limit_and_hold_up_no_sync_or_payment() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 1, "firm");
    let rows = [PAYMENT, PAYMENT, PAYMENT, PAYMENT, 1000];
    let ids = rows.map(|amount| world.pay(0, 1, amount, LONG).unwrap());
    world.with_wallet(0, |it| it.let_outwait_pass(&ids.into()));
    [0, 1, 0].into_iter().for_each(|phone| sync(&mut world, phone));
    assert_eq!((shown!(world, 0, Delivered), shown!(world, 0, Rejected)), (3, 0));
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Err(Rejection::DayLimit));
    assert_eq!(offer(&mut world, 0, 1, 1000), Ok(()));
    [1, 0].into_iter().for_each(|phone| sync(&mut world, phone));

    world.wake(0);
    world.run_for(10_000);
    world.shift_clock(0, 25 * 3_600_000);
    world.mine(DEFAULT_EXPIRY_BLOCKS + DEFAULT_EXPIRY_BLOCKS / 24);
    assert!(world.run_until(200_000, |it| shown!(it, 0, Saved) == 6), "the rows stay unsent");
    assert_eq!(shown!(world, 0, Rejected), 1);
}

/// A relay is full only at 16,384 payments, so its refusal at the day's limit stands in.
#[test]
fn a_payment_waits_while_its_relay_has_no_place_for_it() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 1, "firm");
    spend_most_of_day(&mut world, 0, 1);
    let refusals = Rc::new(Cell::new(0));
    let count = refusals.clone();
    world.tap(move |frame, _| {
        let is_for_payer = matches!((frame.from, frame.to), (Party::Replica(..), Party::Phone(0)));
        for said in if is_for_payer { frame.messages::<ToPhone>() } else { Vec::new() } {
            let ToPhone::Rejected(hash, _) = said else { continue };
            let [old, new] = [said, ToPhone::Rejected(hash, Rejection::TooManyHolds)]
                .map(|it| codec::encode(&it));
            let at = frame.bytes.windows(old.len()).position(|it| it == old).unwrap();
            frame.bytes[at..at + old.len()].copy_from_slice(&new);
            count.set(count.get() + 1);
        }
        Action::Pass
    });
    world.pay(0, 1, PAYMENT, LONG).unwrap();
    world.wake(0);
    world.run_for(20_000);
    assert_eq!(shown!(world, 0, Rejected), 0);
    assert!((2..=21).contains(&refusals.get()), "{} offers", refusals.get());
    assert!(!world.wallet(0).is_synced());
    operator.give(&mut world, 0, "firm");
    assert!(world.run_until(20_000, |it| shown!(it, 0, Saved) == 3), "it stays unsent");
    world.remove_taps();
    finish_unlimited(&mut world, operator);
}
