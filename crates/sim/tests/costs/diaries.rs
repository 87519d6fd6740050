//! What a firm's long diary costs to read back.

use std::cell::Cell;

use tallyfern_sim::{Shape, World};
use tallyfern_wallet::{Expiry, Order};
use tallyfern_wire::limits::MAX_MEMO_BYTES;

const FIRM: usize = 0;
const PAYEE: usize = 1;
const ROWS: usize = 3000;

fn pay_wages(world: &mut World) {
    let (invoice, memo) = (world.wallet(PAYEE).invoice(), "m".repeat(MAX_MEMO_BYTES));
    let first = Order { id: 1, invoice, amount: 50, memo, expiry: Expiry::After(2000) };
    let batch = (1..=ROWS as u64).map(|id| Order { id, ..first.clone() }).collect();
    world.with_wallet(FIRM, |wallet| wallet.pay_all(batch)).unwrap();
    [FIRM, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    world.run_until_quiet();
}

#[test]
fn a_restore_writes_what_it_has_read_only_a_few_times() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    pay_wages(&mut world);
    world.restore_from_seed(FIRM);
    world.wake(FIRM);
    let (longest, written) = (Cell::new(0), Cell::new(0));
    assert!(world.run_until(600_000, |world| {
        let store = &world.env.phone_stores[FIRM];
        if store.account.len() > longest.get() {
            longest.set(store.account.len());
            written.set(written.get() + longest.get());
        }
        store.payments.len() == ROWS
    }));
    let (longest, written) = (longest.get(), written.get());
    println!("{written} bytes for a reading of {longest}");
    assert!(longest > MAX_MEMO_BYTES * ROWS && written < 8 * longest);
}
