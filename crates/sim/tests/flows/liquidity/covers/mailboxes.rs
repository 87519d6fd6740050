//! A full mailbox delays the payments to it, and no others.

use tallyfern_sim::Action;
use tallyfern_wallet::Expiry;

use super::*;
use crate::shown;

const MERCHANT: usize = 1;
const OTHER: usize = 3;
/// A full mailbox still takes 1,000 letters from each relay.
const PAYMENTS: usize = 2100;

#[test]
fn payments_that_meet_a_full_mailbox_stay_saved_and_hold_no_other_payee_up() {
    // From a peer, and from the relay's own phone.
    for payer in [0, 5] {
        let mut world = World::new(Shape { phones: 6, max_mailbox: Some(0), ..Shape::default() });
        (0..PAYMENTS)
            .for_each(|_| _ = world.pay(payer, MERCHANT, 100, Expiry::After(900)).unwrap());
        world.wake(payer);
        assert!(world.run_until(120_000, |it| shown!(it, payer, Saved) == PAYMENTS));
        run_blocks(&mut world, 10);
        assert_eq!(shown!(world, payer, Refunded), 0, "saved payments are refunded early");
        assert_eq!(world.leader_status(1).mailbox_letters, 1000);
        pay(&mut world, payer, OTHER, &[500]);

        world.kill_relay(0);
        world.start_relay(0);
        run_blocks(&mut world, 5);
        let notices = std::rc::Rc::new(std::cell::Cell::new(0));
        let counted = notices.clone();
        world.tap(move |frame, _| {
            if frame.from.relay() == Some(0) && frame.to.relay() == Some(1) {
                let is_notice = |it: &_| matches!(it, tallyfern_wire::peer::ToPeer::Notice { .. });
                counted.set(counted.get() + frame.messages().into_iter().filter(is_notice).count());
            }
            Action::Pass
        });
        run_blocks(&mut world, 10);
        assert!(notices.get() <= 10, "{} notices are repeated", notices.get());
        collect_within(&mut world, MERCHANT, 100 * PAYMENTS as Amount, 2 * PROMISE_MS);
    }
}
