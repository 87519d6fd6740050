//! A miner keeps what the chain has refused, and mines it once it is valid.

use bitcoin::Transaction;
use tallyfern_channel::Channel;
use tallyfern_channel::tx::recoin;
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Action, Death, Disk, Party, World};
use tallyfern_wire::backup::ChannelBackup;
use tallyfern_wire::channel::{Coin, Side};
use tallyfern_wire::phone::ToPhone;

use crate::scene::*;
use crate::tools::put_to_phone;

/// A restored payee lets a flood pass before it claims. A child that it had signed in that flood
/// would spend the success that it makes afterwards.
#[test]
fn a_payee_that_has_yet_to_claim_signs_no_child_for_a_miner_to_keep() {
    let mut world = world();
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, Party::Phone(PAYEE)));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    forger.state().spoil = |step| step.revocation = None;
    assert!(put_to_phone(&mut world, &forger, changes));
    bind_real_relay(&mut world);
    lose_phone(&mut world, PAYEE);
    world.remove_taps();

    let channel = forger.state().channel.clone();
    let letters = told.take().into_iter().filter_map(|it| match it {
        ToPhone::Letter(letter) => Some(*letter),
        _ => None,
    });
    let (mirror, claimed) = (channel.mirror(), Vec::from_iter(letters));
    edit_backups(&mut world, PAYEE, move |backup| {
        let (mirror, claimed) = (mirror.clone(), claimed.clone());
        backup.channels[0] = ChannelBackup { mirror, claimed, ..backup.channels[0].clone() };
    });
    assert!(world.confirm_instead(Job::new(&channel).commitment(world.ledger())));
    world.flood(4, 600.0);
    world.wake(PAYEE);
    wait(&mut world, |world| on_chain(world, &channel, Side::Guest) == START + AMOUNT);

    let own = world.env.history.broadcasts.values().filter(|tx| tx.output.len() == 1);
    for tx in Vec::from_iter(own.cloned()) {
        world.env.chain.ledger.force(tx).ok();
    }
    world.mine(1);
    let coins = world.ledger().coins(&channel.terms().keys.guest);
    assert!(coins.iter().any(|it| it.amount == AMOUNT), "the payment has gone to a miner");
}

/// A restored payee wakes in a flood, too late to claim by itself. Towers claim after the flood.
/// Gives the payee's channel, and all that was offered in the flood.
fn claim_after_a_refused_child() -> (World, Channel, Vec<Transaction>) {
    let mut world = world();
    hold(&mut world, FAR);
    // The relay would tell the payee that it has the preimage, and the payee would then claim at once.
    world.tap(|frame, _| match (frame.from, frame.to) {
        (Party::Tower(_), RELAY) if !frame.is_hello => Action::Drop,
        _ => Action::Pass,
    });
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    world.sleep(PAYEE);
    world.run_for(500);
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    let channel = world.hosted_channel(PAYEE);
    lose_phone(&mut world, PAYEE);
    assert!(world.confirm_instead(Job::new(&channel).commitment(world.ledger())));
    let blocks = channel.state().claims[0].timeout - world.height() - 10;
    pass_blocks(&mut world, blocks);

    let earlier = world.env.history.broadcasts.clone();
    world.flood(3, 600.0);
    world.wake(PAYEE);
    pass_blocks(&mut world, 3);
    world.sleep(PAYEE);
    let offers = world.env.history.broadcasts.iter().filter(|(id, _)| !earlier.contains_key(*id));
    let children = Vec::from_iter(offers.map(|(_, tx)| tx.clone()));
    assert!(on_chain(&world, &channel, Side::Guest) < START + AMOUNT, "it has claimed by itself");
    TOWERS.into_iter().for_each(|tower| world.start(tower, Disk::Kept));
    wait(&mut world, |world| on_chain(world, &channel, Side::Guest) >= START + AMOUNT);
    (world, channel, children)
}

fn mine_kept(world: &mut World, children: Vec<Transaction>) {
    for child in children {
        world.confirm_instead(child);
    }
    world.mine(1);
}

#[test]
fn a_miner_gains_nothing_by_keeping_a_late_payees_child() {
    let (mut world, channel, children) = claim_after_a_refused_child();
    mine_kept(&mut world, children);
    let coins = world.ledger().coins(&channel.terms().keys.guest);
    assert!(coins.iter().any(|it| it.amount == AMOUNT), "a miner has taken a fee: {coins:?}");
}

/// A payee offers such a child while the mempool has its success, which can confirm without it.
#[test]
fn a_child_that_confirms_late_has_its_fee_shown_once() {
    let (mut world, channel, _) = claim_after_a_refused_child();
    let (key, own) = (channel.terms().keys.guest, own_channel(&world, PAYEE));
    let payout = world.ledger().coins(&key).into_iter().find(|it| it.amount == AMOUNT).unwrap();
    let coin = Coin { outpoint: payout.outpoint, amount: AMOUNT, key };
    let children = vec![recoin(&coin, own.keys().signer(), &[], 0, AMOUNT).unwrap()];
    world.wake(PAYEE);
    pass_blocks(&mut world, 1);
    mine_kept(&mut world, children);
    pass_blocks(&mut world, 130);
    let lost = START + AMOUNT - world.wallet(PAYEE).balance().spendable;
    let shown: u64 = world.env.phone_stores[PAYEE].transfers.values().map(|it| it.fee).sum();
    assert!(lost >= AMOUNT, "the child has not confirmed");
    assert!(shown <= lost, "the fee is shown twice: {shown} for {lost}");
    assert_eq!(shown, lost);
}
