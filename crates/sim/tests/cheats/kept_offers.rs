//! A miner keeps what the chain has refused, and mines it once it is valid.

use tallyfern_sim::Party;
use tallyfern_sim::cheats::Job;
use tallyfern_wire::backup::ChannelBackup;
use tallyfern_wire::channel::Side;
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
