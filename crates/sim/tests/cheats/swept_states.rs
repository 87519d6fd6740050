//! A relay that has swept its own commitment can give its secret away, so that it looks like a theft.

use tallyfern_channel::State;
use tallyfern_sim::Party;
use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_wallet::{Direction, Event, Expiry, IncomingStage};
use tallyfern_wire::backup::{ChannelBackup, Receipt};
use tallyfern_wire::channel::{Changes, ClaimLock, Side};
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;
use crate::tools::{mirror_with, put_to_phone};

const PHONE: Party = Party::Phone(PAYEE);

/// The published state has paid the payment. The backup lists it again, with the lost phone's receipt
/// or else with a lock that nobody has signed.
fn list_a_paid_payment_with_a_swept_state(has_receipt: bool) {
    let mut world = world();
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, PHONE));
    let heard = overhear(&mut world, (PHONE, RELAY));
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    let letter = told.take().into_iter().find_map(|it| match it {
        ToPhone::Letter(letter) => Some(*letter),
        _ => None,
    });
    let receipt = heard.take().into_iter().find_map(|it| match it {
        ToRelay::ClaimReceipts(state, macs) => Some(Receipt { state: state + 1, mac: macs[0] }),
        _ => None,
    });
    let (letter, receipt) = (letter.unwrap(), receipt.unwrap());
    // No receipt speaks of a later state.
    world.pay(PAYEE, PAYER, 1000, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYEE);

    let published = world.hosted_channel(PAYEE);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    forger.state().spoil = |step| step.revocation = None;
    let (hash, returned) = (letter.face.hash, vec![published.state().locks[0].hash]);
    assert!(put_to_phone(&mut world, &forger, Changes { returned, ..Changes::default() }));
    lose_phone(&mut world, PAYEE);
    world.erase_diary(PAYEE);
    world.remove_taps();

    let channel = forger.state().channel.clone();
    let newest = channel.newest_state().clone();
    let lock =
        ClaimLock { hashes: vec![hash], amount: AMOUNT, timeout: 1, window: 5, is_waivable: false };
    let mut locked = State { number: newest.number + 1, claims: vec![lock], ..newest };
    locked.balances.host -= AMOUNT;
    let mirror = mirror_with(&channel, (!has_receipt).then_some(locked));
    edit_backups(&mut world, PAYEE, move |backup| {
        let (mirror, claimed) = (mirror.clone(), vec![letter.clone()]);
        let receipts = Vec::from_iter(has_receipt.then_some((hash, receipt)));
        let listed = backup.channels[0].clone();
        backup.channels[0] = ChannelBackup { mirror, claimed, receipts, ..listed };
    });
    world.env.chain.is_mining = false;
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::Restored { .. })));
    world.sleep(PAYEE);
    world.turn_thief(RELAY, vec![Job::new(&published)], Miner::Bribed);
    pass_blocks(&mut world, u32::from(WINDOW) + 10);
    assert!(on_chain(&world, &published, Side::Host) > 0, "the relay has swept its balance");
    assert_eq!(on_chain(&world, &published, Side::Guest), published.state().balances.guest);

    world.wake(PAYEE);
    pass_blocks(&mut world, 10);
    let stages =
        world.env.phone_stores[PAYEE].payments.values().filter_map(|it| match &it.direction {
            Direction::Incoming(got) => Some(got.stage),
            Direction::Outgoing(_) => None,
        });
    assert_eq!(Vec::from_iter(stages), [IncomingStage::Elsewhere]);
}

#[test]
fn a_paid_payment_does_not_lapse_by_a_swept_state_that_is_later_than_its_receipt() {
    list_a_paid_payment_with_a_swept_state(true);
}

#[test]
fn a_paid_payment_does_not_lapse_by_a_swept_state_and_a_lock_that_nobody_signed() {
    list_a_paid_payment_with_a_swept_state(false);
}
