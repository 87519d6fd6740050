//! R25: a live relay gives a refunded hold back at once, though the channel has closed.

use bitcoin::{OutPoint, Sequence, Transaction};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::Height;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, BALANCE, FEE, hold, shown, visit};

/// Longer than any payment here lives, so only an early split can open the vault in time.
const WINDOW: u16 = 200;
const SHORT: Expiry = Expiry::After(60);

fn world() -> World {
    World::new(Shape { phones: 2, penalty_window: WINDOW, ..Shape::default() })
}

fn split(world: &World) -> Option<Transaction> {
    let vault = OutPoint::new(world.wallet(0).close_report()?.ending?.txid, 0);
    let OutputStatus::Spent(spend) = world.ledger().output(vault) else { return None };
    Some((*spend.tx).clone())
}

fn close(world: &mut World) {
    world.close(0).unwrap();
    world.wake(0);
    world.run_to_height(world.height() + 5);
}

#[test]
fn each_refund_comes_by_its_expiry_and_a_delivery_is_still_the_relays() {
    let mut world = World::new(Shape { penalty_window: WINDOW, ..Shape::default() });
    let expiries = [60, 100].map(|life| hold(&mut world, 0, 1, Expiry::After(life)));
    hold(&mut world, 0, 3, Expiry::After(150));
    close(&mut world);
    assert_eq!(split(&world), None, "nothing is refunded yet");
    for (refunds, expiry) in (1..).zip(expiries) {
        world.run_to_height(expiry);
        assert_eq!(shown!(world, 0, Refunded), refunds);
    }
    assert_eq!(split(&world).unwrap().input[0].sequence, Sequence::ZERO);
    visit(&mut world, 3);
    world.run_to_height(world.height() + 10);
    assert_eq!((shown!(world, 3, Received), shown!(world, 0, Delivered)), (1, 1));
    let wallet = world.wallet(0);
    assert!(wallet.is_closed());
    assert_eq!(wallet.holdings().total() + wallet.chain_fees(), BALANCE - AMOUNT - FEE);
    world.finish();
}

#[test]
fn one_short_wake_sends_the_split_and_the_refund() {
    let mut world = world();
    let expiry = hold(&mut world, 0, 1, SHORT);
    close(&mut world);
    world.sleep(0);
    world.run_to_height(expiry);
    world.env.chain.is_mining = false;
    world.wake(0);
    assert!(world.run_until(10_000, |world| world.wallet(0).is_synced()));
    world.sleep(0);
    world.env.chain.is_mining = true;
    world.kill_relay(0);
    world.run_to_height(expiry + 3);
    world.wake(0);
    world.run_for(3000);
    assert_eq!(shown!(world, 0, Refunded), 1);
}

#[test]
fn a_payer_that_has_moved_gets_it_from_a_relay_that_closed_on_it() {
    let mut world = world();
    let expiry = hold(&mut world, 0, 1, Expiry::After(100));
    world.set_status(0, RelayStatus::Retired);
    world.run_to_height(world.height() + 5);
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 2));
    world.sleep(0);
    world.run_to_height(expiry - 10);
    world.wake(0);
    world.run_to_height(expiry);
    assert_eq!((world.wallet(0).relay().0, shown!(world, 0, Refunded)), (1, 1));
}

/// It cannot tell whether the relay has published a revoked state, which towers must have time to punish.
#[test]
fn a_restored_payer_signs_no_early_split_and_has_its_refund_with_the_usual_one() {
    let mut world = world();
    let expiry = hold(&mut world, 0, 1, SHORT);
    world.restore_from_seed(0);
    world.wake(0);
    world.run_to_height(expiry + 10);
    assert_eq!((split(&world), shown!(world, 0, Refunded)), (None, 0));
    let published = world.wallet(0).close_report().unwrap().ending.unwrap().height;
    world.run_to_height(published + Height::from(WINDOW) + 15);
    assert_eq!(split(&world).unwrap().input[0].sequence, Sequence::from_height(WINDOW));
    assert_eq!(shown!(world, 0, Refunded), 1);
    world.finish();
}

#[test]
fn a_relay_waives_no_hold_that_is_undecided_or_delivered() {
    let mut world = World::new(Shape { penalty_window: WINDOW, ..Shape::default() });
    let expiry = hold(&mut world, 0, 1, SHORT);
    [1, 3].into_iter().for_each(|payee| _ = hold(&mut world, 0, payee, Expiry::After(150)));
    let locks = world.wallet(0).channel().unwrap().state().locks.clone();
    let refunded = locks.iter().find(|it| it.expiry == expiry).unwrap().hash;
    close(&mut world);
    visit(&mut world, 3);
    world.tap(move |frame, _| {
        if frame.from == Party::Phone(0) {
            if frame.messages().iter().any(|it| matches!(it, ToRelay::AskWaivers(_))) {
                frame
                    .set_messages(&[ToRelay::AskWaivers(locks.iter().map(|it| it.hash).collect())]);
            }
        } else if frame.to == Party::Phone(0) {
            for message in frame.messages() {
                let ToPhone::Waivers(given) = message else { continue };
                assert!(given.iter().flat_map(|it| &it.holds).all(|it| it.0 == refunded));
            }
        }
        Action::Pass
    });
    world.run_to_height(expiry);
    assert_eq!(shown!(world, 0, Refunded), 1);
}
