//! A coin that comes while the phone is lost.

use super::*;

#[test]
#[should_panic(expected = "the coin is no deposit")]
fn a_new_coin_is_a_deposit_though_the_restore_has_no_diary() {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    world.sleep(PHONE);
    world.erase_diary(PHONE);
    send_coin(&mut world, 20_000);
    restore(&mut world);
    let lines = lines(&world);
    assert!(lines.contains(&(Deposited, 20_000)), "the coin is no deposit: {lines:?}");
}
