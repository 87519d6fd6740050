//! A relay gives a restored phone an old state of a channel that has ended.

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::Event;
use tallyfern_wire::channel::Changes;
use tallyfern_wire::phone::{Ending, Outcome, ToPhone, ToRelay};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYER);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Old {
    /// The phone had offered the payment in it.
    Offered,
    Held,
    /// It comes with the next state, in which the hold was settled.
    Settling,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Friendly,
    Latest,
    /// The relay forfeits what it has left, which need not be as much as it was paid.
    RevokedBeforeHold,
    RevokedWithHold,
}

/// The payer has paid, its channel has ended, and it is restored in an old state.
/// Tells whether it then calls the payment unpaid, or hands out its token.
fn is_deceived(old: Old, end: End) -> bool {
    let mut world = world();
    let asked = overhear::<ToRelay>(&mut world, (PHONE, RELAY));
    let offers = overhear_offers(&mut world, PAYER);
    let offered = world.hosted_channel(PAYER);
    hold(&mut world, FAR);
    let held = world.hosted_channel(PAYER);
    let mut channel = if old == Old::Offered { offered.clone() } else { held.clone() };
    if old == Old::Settling {
        let settled = vec![payment_secret(&world, PAYER, 0).preimage()];
        channel.propose(Changes { settled, ..Changes::default() }, None).unwrap();
    }
    visit(&mut world, PAYEE);
    visit(&mut world, PAYER);
    let published = match end {
        End::Friendly => None,
        End::Latest => Some(world.hosted_channel(PAYER)),
        End::RevokedBeforeHold => Some(offered),
        End::RevokedWithHold => Some(held),
    };
    end_channel(&mut world, published);
    asked.take();
    let (sent, shown) = (as_saved(offers.take().remove(0)), world.events(PAYER).count());
    let outcome = Outcome { ending: Ending::RefundedInDoubt(sent.face.hash), decided: 1 };

    lose_phone(&mut world, PAYER);
    world.distrust(RELAY);
    edit_backups(&mut world, PAYER, move |backup| {
        let given = &mut backup.channels[0];
        (given.mirror, given.sent) = (channel.mirror(), vec![sent.clone()]);
    });
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Forgotten(_))));
    world.wake(PAYER);
    for _ in 0..10 {
        world.run_for(1000);
        say(&mut world.env, RELAY, PHONE, &ToPhone::Outcome(outcome));
    }
    let is_unpaid = |it: &Event| matches!(it, Event::Refunded { .. } | Event::Rejected { .. });
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Restored { found: true })));
    world.events(PAYER).skip(shown).any(is_unpaid)
        || asked.take().iter().any(|it| matches!(it, ToRelay::RefundToken(..)))
}

fn end_channel(world: &mut World, published: Option<Channel>) {
    let channel = world.hosted_channel(PAYER);
    if let Some(published) = published {
        world.turn_thief(ACCOMPLICE, vec![Job::new(&published)], Miner::Bribed);
    } else {
        world.with_wallet(PAYER, |wallet| wallet.leave(outside_key("savings"))).unwrap();
        visit(world, PAYER);
    }
    pass_blocks(world, 4);
    assert!(is_spent(world, &channel));
}

#[test]
fn an_old_state_of_an_ended_channel_does_not_make_a_delivered_payment_look_unpaid() {
    let ends = [End::Friendly, End::Latest, End::RevokedBeforeHold, End::RevokedWithHold];
    let cases = [Old::Offered, Old::Held, Old::Settling].map(|old| ends.map(|end| (old, end)));
    let deceiving = cases.into_iter().flatten().filter(|&(old, how)| is_deceived(old, how));
    assert_eq!(deceiving.collect::<Vec<_>>(), []);
}
