//! A payer hears of hundreds of deliveries on a link that cannot carry their pages in time.

use super::*;

const ASLEEP: usize = 2;

/// Each tenth payment is still held, and so breaks a run of deliveries.
fn payer_with_225_deliveries_to_hear() -> World {
    let mut world = World::new(Shape { phones: 3, penalty_window: 1800, ..Shape::default() });
    for count in 0..250 {
        let payee = if count % 10 == 3 { ASLEEP } else { OTHER };
        world.pay(OWNER, payee, 100, Expiry::After(43_200)).unwrap();
    }
    [OWNER, OTHER].into_iter().for_each(|phone| visit(&mut world, phone));
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (1000, Some(8));
    world
}

fn delivered(world: &World) -> BTreeSet<Option<u64>> {
    history(world).into_iter().filter(|it| it.1.starts_with("Delivered")).map(|it| it.0).collect()
}

/// The restore has only the towers' word.
fn assert_a_restore_knows_what_is_shown(mut world: World) {
    assert!(world.run_until(60_000, |world| shown!(world, OWNER, Delivered) == 225));
    let held = world.wallet(OWNER).channel().unwrap().state().locks.len();
    assert!(held > 100, "the case is not reached: {held} holds stand");
    let shown = delivered(&world);
    world.vanish(OWNER);
    world.kill_relay(0);
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (100, None);
    restore(&mut world);
    assert_eq!(delivered(&world), shown);
    world.start_relay(0);
    world.finish();
}

#[test]
fn a_restore_knows_each_delivery_that_a_narrow_link_has_shown() {
    let mut world = payer_with_225_deliveries_to_hear();
    world.wake(OWNER);
    assert_a_restore_knows_what_is_shown(world);
}

#[test]
fn a_short_page_that_is_lost_shows_nothing_and_is_sent_again_after_a_restart() {
    let mut world = payer_with_225_deliveries_to_hear();
    let is_lost = Rc::new(Cell::new(false));
    let seen = is_lost.clone();
    world.rewrite((PHONE, RELAY), move |all| {
        let pages = all.extract_if(.., |it| matches!(it, ToRelay::Page { .. })).count();
        seen.set(seen.get() || pages > 0);
    });
    world.wake(OWNER);
    assert!(world.run_until(60_000, |_| is_lost.get()));
    world.run_for(2000);
    let held = world.wallet(OWNER).channel().unwrap().state().locks.len();
    assert_eq!(shown!(world, OWNER, Delivered), 250 - held, "only those whose holds are gone");
    world.vanish(OWNER);
    world.remove_taps();
    world.restart_phone(OWNER);
    world.wake(OWNER);
    assert_a_restore_knows_what_is_shown(world);
}
