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

#[test]
fn a_deposit_with_no_page_is_listed_once_in_its_file_that_is_restored_after_another_phone() {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    world.sleep(PHONE);
    send_coin(&mut world, 20_000);
    find_coins(&mut world);
    let first = world.image(PHONE).0;
    world.run_for(5000);
    restore(&mut world);
    let twin = lines(&world);
    world.run_copy(PHONE, first);
    restore_in_place(&mut world);
    assert_eq!(lines(&world), twin, "the deposit is listed twice");
}

#[test]
fn equal_coins_that_two_phones_find_in_different_looks_have_one_line_each() {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    world.sleep(PHONE);
    send_coin(&mut world, 20_000);
    find_coins(&mut world);
    let first = world.image(PHONE).0;
    send_coin(&mut world, 20_000);
    restore(&mut world);
    let twin = lines(&world);
    assert_eq!(twin.iter().filter(|&&it| it == (Deposited, 20_000)).count(), 2, "{twin:?}");
    world.run_copy(PHONE, first);
    restore_in_place(&mut world);
    assert_eq!(lines(&world), twin);
}
