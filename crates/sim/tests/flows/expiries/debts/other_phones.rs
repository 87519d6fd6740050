//! A payee that owes a repayment has its words on more than one phone.

use tallyfern_sim::PhoneStore;
use tallyfern_wallet::ReadOnly;
use tallyfern_wallet::phone::TransferStatus;

use super::*;

const RESTORES: [fn(&mut World, usize); 2] = [World::take_over, World::restore_with_history];

/// The payer is refunded, and the payee's relay is back. The payee has not synced since.
fn owing() -> World {
    let mut world = refunded_unheard();
    world.sleep(PAYEE);
    world.heal();
    world.start_relay(1);
    world.run_for(20_000);
    visit(&mut world, PAYER);
    world.run_for(20_000);
    world
}

#[test]
fn a_debt_outlasts_a_handover_and_a_restore_that_reads_its_diary_late() {
    for (lag_ms, wake_ms) in [0, 1000].into_iter().flat_map(|it| [(it, 8000), (it, 11_000)]) {
        let mut world = owing();
        // So the refund is heard of once the splice is under way.
        let ends = (Party::Replica(1, 0), Party::Phone(PAYEE));
        world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToPhone::Verdict(..))));
        world.begin_handover(PAYEE).unwrap();
        world.wake(PAYEE);
        assert!(world.run_until(30_000, |it| it.wallet(PAYEE).next_channel().is_some()));
        world.run_for(lag_ms);
        world.sleep(PAYEE);
        world.remove_taps();
        world.wake(PAYEE);
        assert!(world.run_until(30_000, |it| shown!(it, PAYEE, HandedOver) == 1));
        // The relay forgets the spliced channel.
        world.mine(200);
        world.run_for(20_000);
        world.restore_from_seed(PAYEE);
        world.partition(&[&[Party::Phone(PAYEE)], &[0, 1, 2].map(Party::Tower)]);
        world.wake(PAYEE);
        world.run_for(wake_ms);
        world.sleep(PAYEE);
        println!("heard after {lag_ms} ms, restored for {wake_ms} ms");
        assert_not_kept(world);
    }
}

/// Restores the words on a second phone, which is lost. The old one then syncs, and is read-only.
fn supersede(world: &mut World, reaches_relay: bool, lost_ms: u64) {
    let old: (PhoneStore, _) = world.image(PAYEE);
    world.restore_from_seed(PAYEE);
    if !reaches_relay {
        world.partition(&[&[Party::Phone(PAYEE)], &[Party::Replica(1, 0)]]);
    }
    world.wake(PAYEE);
    world.run_for(lost_ms);
    world.vanish(PAYEE);
    world.heal();
    world.run_image(PAYEE, old);
    for _ in 0..2 {
        world.wake(PAYEE);
        world.run_for(60_000);
        world.sleep(PAYEE);
    }
    assert_eq!(world.wallet(PAYEE).read_only(), Some(ReadOnly::Superseded));
}

#[test]
fn a_debt_that_a_read_only_file_has_heard_of_is_handed_back_after_its_restore() {
    for (restore, has_towers) in RESTORES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = owing();
        supersede(&mut world, false, 90_000);
        assert_eq!(stage(&world), Some(IncomingStage::Lapsed), "the case is not reached");
        assert!(world.wallet(PAYEE).is_settled());
        restore(&mut world, PAYEE);
        if !has_towers {
            world.partition(&[&[Party::Phone(PAYEE)], &[0, 1, 2].map(Party::Tower)]);
            world.wake(PAYEE);
            for _ in 0..60 {
                world.run_for(1000);
                _ = world.leave(PAYEE);
            }
            world.sleep(PAYEE);
        }
        assert_not_kept(world);
    }
}

#[test]
fn a_debt_that_another_phone_has_repaid_is_lapsed_in_the_restored_old_file() {
    for (restore, lost_ms) in RESTORES.into_iter().flat_map(|it| [(it, 15_000), (it, 90_000)]) {
        let mut world = owing();
        supersede(&mut world, true, lost_ms);
        restore(&mut world, PAYEE);
        mend(&mut world);
        assert_eq!((stage(&world), worth(&world)), (Some(IncomingStage::Lapsed), BALANCE));
        let lines = world.env.phone_stores[PAYEE].transfers.values();
        let lines = lines.filter(|it| it.change() != 0 && it.status != TransferStatus::Deposited);
        assert_eq!(Vec::from_iter(lines.map(|it| (it.status, it.change()))), []);
        world.finish();
    }
}
