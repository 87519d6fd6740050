//! A relay leaves a payment that has no page out of its backup, and the sums still fit.

use std::cell::RefCell;

use super::*;

fn true_backup(mut world: World) -> ChannelBackup {
    let first = Rc::new(RefCell::new(None));
    let seen = first.clone();
    restore_from_a_lying_relay(&mut world, move |it| {
        _ = seen.borrow_mut().get_or_insert(it.clone())
    });
    first.take().unwrap()
}

#[test]
fn whichever_payment_a_relay_hides_is_in_doubt_and_a_whole_backup_leaves_none() {
    for hidden in 0..=3 {
        let mut world = world();
        pay(&mut world);
        stall_pages(&mut world);
        world.pay(OTHER, OWNER, 5000, DAY).unwrap();
        let paid = [(); 3].map(|()| pay(&mut world));
        restore_from_a_lying_relay(&mut world, move |it| {
            it.sent.get_mut(hidden).into_iter().for_each(|it| it.is_saved = false)
        });
        assert!(!paid.iter().any(|&it| is_free(&world, it)), "{hidden}: its id is free");
        assert_eq!(takes_new_orders(&world), hidden == paid.len());
    }
}

#[test]
fn a_relay_cannot_show_an_old_payment_in_place_of_one_with_no_page() {
    let (mut twin, mut world) = (world(), world());
    stall_pages(&mut twin);
    assert_eq!(pay(&mut twin), pay(&mut world));
    let old = true_backup(twin).sent;
    assert_eq!(old.len(), 1);
    stall_pages(&mut world);
    let paid = pay(&mut world);
    restore_from_a_lying_relay(&mut world, move |it| it.sent = old.clone());
    assert!(!is_free(&world, paid), "its id is free");
}

fn second_hold_with_no_page() -> (World, Paid) {
    let mut world = world();
    pay(&mut world);
    world.pay(OWNER, OTHER, 1000, DAY).unwrap();
    stay(&mut world, OWNER, 3000);
    stall_pages(&mut world);
    world.pay(OWNER, OTHER, 1000, DAY).unwrap();
    let paid = newest_order(&world, 1000);
    stay(&mut world, OWNER, 3000);
    (world, paid)
}

#[test]
fn a_relay_cannot_hide_whose_hold_stands() {
    let (mut world, paid) = second_hold_with_no_page();
    restore_from_a_relay_that_hides_payments(&mut world);
    assert!(!is_free(&world, paid), "its id is free");
}

#[test]
fn a_relay_cannot_give_the_diarys_state_and_publish_a_later_one() {
    let lost = |pays_again: bool| {
        let mut world = world();
        pay(&mut world);
        stall_pages(&mut world);
        let paid = pays_again.then(|| pay(&mut world));
        (world, paid)
    };
    let ((mut world, paid), old) = (lost(true), true_backup(lost(false).0));
    restore_from_a_lying_relay(&mut world, move |it| {
        assert_eq!(it.ticket, old.ticket);
        *it = old.clone();
    });
    assert!(!is_free(&world, paid.unwrap()), "its id is free");
}

#[test]
fn a_relay_cannot_hide_a_payment_with_its_whole_channel() {
    for has_paid_again in [false, true] {
        let mut world = world();
        pay(&mut world);
        stall_pages(&mut world);
        has_paid_again.then(|| pay(&mut world));
        restore_from_an_edited_backup(&mut world, |it| it.channels.clear());
        assert_eq!(takes_new_orders(&world), !has_paid_again);
    }
}

#[test]
fn a_relay_cannot_hide_a_channel_whose_last_update_has_added_a_second_hold() {
    let (mut world, paid) = second_hold_with_no_page();
    restore_from_an_edited_backup(&mut world, |it| it.channels.clear());
    assert!(!is_free(&world, paid), "its id is free");
}
