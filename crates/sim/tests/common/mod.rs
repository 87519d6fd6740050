//! Steps that the flows and the flights share.

use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::{Amount, Height};

pub const AMOUNT: Amount = 5000;

/// Gives the phone coverage until it has nothing more to say.
pub fn visit(world: &mut World, phone: usize) {
    world.wake(phone);
    world.run_until_quiet();
    world.sleep(phone);
}

/// Has `AMOUNT` held for `to`, and gives its expiry.
pub fn hold(world: &mut World, from: usize, to: usize, expiry: Expiry) -> Height {
    world.pay(from, to, AMOUNT, expiry).unwrap();
    visit(world, from);
    last_expiry(world, from)
}

pub fn last_expiry(world: &World, phone: usize) -> Height {
    let saved = world.events(phone).rev().find_map(|event| match event {
        Event::Saved { expiry, .. } => Some(*expiry),
        _ => None,
    });
    saved.expect("a payment is saved")
}

/// How many events of this kind the phone has shown.
macro_rules! shown {
    ($world:expr, $phone:expr, $kind:ident) => {
        $world
            .events($phone)
            .filter(|it| matches!(it, tallyfern_wallet::Event::$kind { .. }))
            .count()
    };
}
pub(crate) use shown;

/// Those who have broadcast a commitment, in order.
pub fn closers(world: &World) -> Vec<Party> {
    world.env.history.commitments.iter().map(|close| close.party).collect()
}

/// The relay's last commitment confirms, long before any deadline would make it close.
pub fn publish_hosted(world: &mut World, phone: usize) {
    let commitment = Job::new(&world.hosted_channel(phone)).commitment(world.ledger());
    assert!(world.confirm_instead(commitment));
}
