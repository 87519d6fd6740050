//! What a restore cannot see, or sees too late.

use tallyfern_wallet::{Event, IncomingStage};

use super::*;
use crate::{AMOUNT, hold, run_until_dropped, shown};

#[test]
fn a_relay_that_hides_a_channel_leaves_no_id_free_before_the_close_is_on_chain() {
    let mut world = world();
    pay(&mut world);
    stall_pages(&mut world);
    let paid = pay(&mut world);
    world.env.chain.is_mining = false;
    restore_from_an_edited_backup(&mut world, |it| it.channels.clear());
    assert!(!is_free(&world, paid), "its id is free");
}

#[test]
fn a_payee_that_is_restored_after_one_cutoff_of_its_batch_hears_one_end_of_the_rest() {
    for late in [0, 5, 20, 40] {
        let mut world = world();
        let expiry = hold(&mut world, OTHER, OWNER, Expiry::After(40));
        hold(&mut world, OTHER, OWNER, DAY);
        world.wake(OWNER);
        run_until_dropped(&mut world, |frame| {
            let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
            frame.from == PHONE && frame.messages().iter().any(reveals)
        });
        world.vanish(OWNER);
        world.run_to_height(world.cutoff(expiry) + late);
        restore(&mut world);
        world.run_for(240_000);
        let has_lapsed = |paid| {
            world.events(OWNER).any(|it| matches!(it, Event::Lapsed { hash, .. } if *hash == paid))
        };
        let has_both = |it: &Event| matches!(it, Event::Received { hash, .. } if has_lapsed(*hash));
        assert!(!world.events(OWNER).any(has_both), "it is told as lapsed, and then as received");
        let stages = world.env.phone_stores[OWNER].payments.values().filter_map(|it| it.incoming());
        let later = Vec::from_iter(stages.filter(|it| it.face.expiry > expiry).map(|it| it.stage));
        let ends = later.strip_prefix(&[IncomingStage::Interrupted]).unwrap_or(&later);
        assert_eq!(ends, [IncomingStage::Received]);
    }
}

#[test]
fn a_lying_relay_cannot_free_the_key_of_a_batch_with_no_page() {
    let mut world = world();
    pay(&mut world);
    stall_pages(&mut world);
    world.pay(OWNER, OTHER, 1000, DAY).unwrap();
    world.with_wallet(OWNER, |it| it.note_batch([7, 8], 1));
    [OWNER, OTHER, OWNER].into_iter().for_each(|phone| stay(&mut world, phone, 3000));
    assert_eq!(shown!(world, OTHER, Received), 2);
    world.env.chain.is_mining = false;
    restore_from_an_edited_backup(&mut world, |it| it.channels.clear());
    let is_known = world.env.phone_stores[OWNER].past_ids != Default::default();
    assert!(is_known || !world.wallet(OWNER).doubts().is_empty(), "its key is free");
}

/// An exit publishes no state, so the chain is the same whether or not the payment was made.
#[test]
fn an_exit_leaves_the_id_of_a_payment_with_no_page_in_doubt() {
    let mut world = world();
    stall_pages(&mut world);
    let id = world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    [OWNER, OTHER].into_iter().for_each(|phone| stay(&mut world, phone, 3000));
    assert_eq!(shown!(world, OTHER, Received), 1);
    world.remove_taps();
    world.kill_relay(0);
    restore(&mut world);
    stay(&mut world, OWNER, 60_000);
    world.mine(world.wallet(OWNER).exit_height().unwrap() - world.height());
    stay(&mut world, OWNER, 120_000);
    world.mine(200);
    stay(&mut world, OWNER, 120_000);
    assert!(world.wallet(OWNER).balance().spendable > AMOUNT);
    assert!(world.env.phone_stores[OWNER].payments.is_empty());
    assert!(!is_free(&world, (id, AMOUNT)));
}
