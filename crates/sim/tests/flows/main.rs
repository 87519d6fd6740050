use tallyfern_sim::{Shape, World};
use tallyfern_wallet::{Event, Expiry};

#[test]
fn a_payment_crosses_relays() {
    let mut world = World::new(Shape { replicas: 3, ..Shape::default() });
    let id = world.pay(0, 1, 500, Expiry::After(100)).unwrap();
    for phone in [0, 1, 0] {
        world.wake(phone);
        world.run_until_quiet();
        world.sleep(phone);
    }
    assert!(
        world.events(0).any(|it| matches!(it, Event::Delivered { id: paid, .. } if *paid == id))
    );
    assert_eq!(world.wallet(1).balance().spendable, 1_000_500);
}
