//! A state whose holds are so scattered that no page can hold it.

use super::*;

const ASLEEP: usize = 2;
const ROWS: u64 = 4400;
const WAGE: u64 = 5000;

/// Every other payee collects, so each hold that stays is a run of its own.
#[test]
fn a_firm_with_scattered_holds_closes_and_is_restored_with_its_balance() {
    let (phone_balance, phone_room) = (ROWS * WAGE * 2, ROWS * WAGE);
    let mut world = World::new(Shape { phones: 3, phone_balance, phone_room, ..Shape::default() });
    let invoices = [OTHER, ASLEEP].map(|payee| world.wallet(payee).invoice());
    let (memo, expiry) = (String::new(), Expiry::After(43_200));
    let row = |id| {
        let invoice = invoices[id as usize % 2].clone();
        Order { id, invoice, amount: WAGE, memo: memo.clone(), expiry }
    };
    world.with_wallet(OWNER, |wallet| wallet.pay_all((1..=ROWS).map(row).collect())).unwrap();
    [OWNER, OTHER, OWNER].into_iter().for_each(|phone| visit(&mut world, phone));
    let state = world.wallet(OWNER).channel().unwrap().state().clone();
    assert_eq!(state.locks.len() as u64, ROWS / 2);

    world.kill_relay(0);
    world.close(OWNER).unwrap();
    world.wake(OWNER);
    assert!(world.run_until(60_000, |world| crate::closers(world).contains(&PHONE)));
    world.vanish(OWNER);
    restore(&mut world);
    world.run_to_height(world.height() + 2 * u32::from(world.env.shape.penalty_window));
    let balance = world.wallet(OWNER).balance();
    assert!(balance.spendable + balance.on_chain + 1_000_000 > state.balances.guest, "{balance:?}");
}
