//! The trader is restored after her own breach has undone a claim.

use super::*;

#[test]
fn a_restored_trader_does_not_count_a_claim_that_her_own_breach_undid() {
    for has_seen_it in [true, false] {
        let mut world = world();
        world.pay(TRADER, 2, 7, LONG).unwrap();
        [TRADER, 2, TRADER].into_iter().for_each(|phone| visit(&mut world, phone));
        buy(&mut world, FAR, AMOUNT);
        world.wake(TRADER);
        run_until_dropped(&mut world, |frame| {
            frame
                .messages()
                .iter()
                .any(|it| matches!(it, ToRelay::Upload(it) if it.reveal.is_some()))
        });
        world.vanish(TRADER);
        assert!(world.steal(TRADER, Side::Guest));
        world.run_to_height(world.height() + 210);
        if has_seen_it {
            world.wake(TRADER);
            world.run_for(60_000);
        }
        world.restore_from_seed(TRADER);
        world.wake(TRADER);
        world.run_for(60_000);
        buy_for_longer(&mut world);
        world.run_for(60_000);
        [NEAR, FAR].into_iter().for_each(|buyer| visit(&mut world, buyer));
        assert_eq!(shown!(world, FAR, Refunded), 1);
        assert_eq!(shown!(world, NEAR, Declined), 0, "the unpaid order declines a payment");
    }
}

#[test]
fn a_restored_trader_counts_a_delivered_claim_that_her_own_breach_has_forfeited() {
    let mut delivered = 0;
    for frames in 4..20 {
        let mut world = world();
        world.pay(TRADER, 2, 7, LONG).unwrap();
        [TRADER, 2, TRADER].into_iter().for_each(|phone| visit(&mut world, phone));
        buy(&mut world, FAR, AMOUNT);
        world.cut_after(TRADER, frames);
        world.wake(TRADER);
        world.run_for(3000);
        world.vanish(TRADER);
        assert!(world.steal(TRADER, Side::Guest));
        world.run_to_height(world.height() + 210);
        world.restore_from_seed(TRADER);
        world.wake(TRADER);
        world.run_for(60_000);
        buy_for_longer(&mut world);
        world.run_for(60_000);
        [NEAR, FAR].into_iter().for_each(|buyer| visit(&mut world, buyer));
        let paid = [FAR, NEAR].map(|buyer| shown!(world, buyer, Delivered));
        assert_eq!(paid[0] + paid[1], 1, "after {frames} frames");
        delivered += paid[0];
    }
    assert!(delivered > 0);
}
