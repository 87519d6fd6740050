//! A trader with no coverage, whose clock is set or whose battery goes flat.

use super::*;

const DAY: Expiry = Expiry::After(43_200);

/// Gives the time that she is asked to confirm.
fn sell(world: &mut World, ticket: &PaymentTicket) -> Result<Option<u64>, AcceptError> {
    world.accept(TRADER, ticket, None).map(|it| it.presumed_ms())
}

fn is_too_late<T>(answer: Result<T, AcceptError>) -> bool {
    matches!(answer, Err(AcceptError::TooLate { .. }))
}

#[test]
fn within_one_boot_no_setting_of_the_clock_changes_the_time_left() {
    let mut world = World::new(Shape::default());
    world.shift_clock(TRADER, -1000 * HOUR_MS);
    hold(&mut world, TRADER, BUYER, LONG);
    let short = buy(&mut world, LONG);
    for (hours, is_unchecked) in [(0, false), (-1, false), (-99, false), (999, true)] {
        let ticket = buy(&mut world, DAY);
        world.shift_clock(TRADER, hours * HOUR_MS);
        assert!(is_too_late(sell(&mut world, &short)), "{hours}");
        assert_eq!(sell(&mut world, &ticket).unwrap().is_some(), is_unchecked, "{hours}");
    }
}

#[test]
fn after_a_reboot_the_clocks_progress_counts_until_a_sync() {
    let mut world = World::new(Shape::default());
    let [first, second] = [DAY; 2].map(|it| buy(&mut world, it));
    let mut after = |hours, ticket| {
        world.reboot_phone(TRADER, None);
        world.shift_clock(TRADER, hours * HOUR_MS);
        sell(&mut world, ticket)
    };
    assert!(after(17, &first).unwrap().is_some());
    assert!(is_too_late(after(2, &second)));

    // The sync must note a height though the clock is as steady as it was.
    world.shift_clock(TRADER, -19 * HOUR_MS);
    hold(&mut world, TRADER, BUYER, LONG);
    let third = buy(&mut world, DAY);
    assert_eq!(sell(&mut world, &third), Ok(None));
}

#[test]
fn a_flat_battery_does_not_end_her_day() {
    let mut world = World::new(Shape::default());
    let [first, second, third] = [DAY; 3].map(|it| buy(&mut world, it));
    let short = buy(&mut world, Expiry::After(120));
    let before = world.accept(TRADER, &first, None).unwrap();
    let deadline = world.wallet(TRADER).collect_by(&before);
    world.reboot_phone(TRADER, Some(0));
    pass_blocks(&mut world, 130);
    assert!(is_too_late(accept(&mut world, &short)), "the uptime counts");

    let after = world.accept(TRADER, &second, None).unwrap();
    let block_ms = world.env.directory.block_ms;
    let passed_ms = after.presumed_ms().unwrap() - before.accepted_at.unix_ms();
    assert!((passed_ms / block_ms).abs_diff(130) <= 1, "{passed_ms} ms");
    let deadline_after = world.wallet(TRADER).collect_by(&after);
    assert!(deadline_after.unix_ms().abs_diff(deadline.unix_ms()) < 60_000);
    let repeat = accept(&mut world, &first);
    assert!(matches!(repeat, Err(AcceptError::AcceptedBefore { ago }) if ago.seconds() > 200));

    // She sets the clock, and the battery goes flat again.
    world.reboot_phone(TRADER, Some(after.accepted_at.unix_ms()));
    assert!(sell(&mut world, &third).unwrap().is_some());
    world.wake(TRADER);
    assert!(world.run_until(120_000, |it| shown!(it, TRADER, Received) == 3));
}

#[test]
fn a_new_ticket_shows_for_how_long_her_phone_was_off() {
    let mut world = World::new(Shape::default());
    let (first, old) = (buy(&mut world, DAY), buy(&mut world, Expiry::After(120)));
    let before = world.accept(TRADER, &first, None).unwrap();
    pass_blocks(&mut world, 11_000);
    let new = buy(&mut world, DAY);
    world.reboot_phone(TRADER, Some(0));
    let passed_ms = sell(&mut world, &new).unwrap().unwrap() - before.accepted_at.unix_ms();
    assert!((passed_ms / world.env.directory.block_ms).abs_diff(11_000) < 30, "{passed_ms} ms");
    assert!(is_too_late(accept(&mut world, &old)));
}
