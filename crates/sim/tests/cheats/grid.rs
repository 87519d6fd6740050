//! Whoever publishes whichever commitment at whichever step, every output ends with its owner.
//!
//! Each case cuts one link at one frame and publishes. Then all parties restart, a reorg undoes the
//! commitment, and later another undoes what has followed from it. A live commitment also takes
//! the place of the other side's, which had one confirmation.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_sim::{Action, Death, Disk, Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::Height;
use tallyfern_wire::channel::Side;

use crate::scene::*;
use crate::trunks::trunk;

const LIFETIME: Height = life(20);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Update {
    Hold,
    Claim,
    Settlement,
    Refund,
    Trunk,
}

impl Update {
    /// The channel's two ends, host first.
    fn ends(self) -> [Party; 2] {
        match self {
            Update::Claim => [Party::Replica(1, 0), Party::Phone(PAYEE)],
            Update::Trunk => [RELAY, Party::Replica(1, 0)],
            _ => [RELAY, Party::Phone(PAYER)],
        }
    }

    fn channel(self, world: &World, side: Side) -> Channel {
        match (self.ends()[1], side) {
            (Party::Phone(phone), Side::Host) => world.hosted_channel(phone),
            (Party::Phone(phone), Side::Guest) => own_channel(world, phone),
            _ => trunk(world, side as usize),
        }
    }

    /// Lets the update's first `frames` through. Gives both sides from before it, unless it has fewer.
    fn run(self, world: &mut World, frames: u32) -> Option<[Channel; 2]> {
        match self {
            Update::Hold => drop(world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(LIFETIME))),
            _ => drop(hold(world, LIFETIME)),
        }
        match self {
            Update::Settlement => visit(world, PAYEE),
            Update::Refund => pass_blocks(world, MARGINS.blocks_to_collect(LIFETIME) + 2),
            _ => {}
        }
        let before = [Side::Host, Side::Guest].map(|side| self.channel(world, side));
        let (ends, seen) = (self.ends(), Rc::new(Cell::new(0)));
        let counter = seen.clone();
        world.tap(move |frame, _| {
            let is_on_link = ends.contains(&frame.from) && ends.contains(&frame.to);
            counter.set(counter.get() + u32::from(is_on_link && frame.bytes.len() > 1));
            if is_on_link && counter.get() > frames { Action::Drop } else { Action::Pass }
        });
        let phone = if matches!(self, Update::Claim | Update::Trunk) { PAYEE } else { PAYER };
        world.wake(phone);
        let is_cut = world.run_until(1500, |_| seen.get() > frames);
        world.run_for(if self == Update::Trunk { 900 } else { 60 });
        world.vanish(phone);
        world.run_for(100);
        is_cut.then_some(before)
    }
}

fn restart_all(world: &mut World) {
    for server in world.env.shape.servers() {
        world.kill(server, Death::PowerCut);
        world.start(server, Disk::Kept);
    }
    [PAYER, PAYEE].into_iter().for_each(|phone| world.restart_phone(phone));
    world.run_for(1000);
}

fn shake(world: &mut World) {
    world.env.chain.is_mining = false;
    for _ in 0..2 {
        pass_blocks(world, 1);
        world.reorg(1);
        restart_all(world);
        pass_blocks(world, 1);
    }
    world.remove_taps();
    world.env.chain.is_mining = true;
}

/// Gives the number of cases.
fn publish_live_states(update: Update) -> u32 {
    for frames in 1.. {
        for side in [Side::Host, Side::Guest] {
            let mut world = World::new(shape(2));
            if update.run(&mut world, frames).is_none() {
                return 2 * (frames - 1);
            }
            println!("{update:?}: the {side:?} publishes after {frames} frames");
            let [rival, commitment] = [side.other(), side]
                .map(|side| Job::new(&update.channel(&world, side)).commitment(world.ledger()));
            world.env.chain.is_mining = false;
            world.env.chain.ledger.submit(rival).unwrap();
            pass_blocks(&mut world, 1);
            world.reorg(1);
            world.env.chain.ledger.force(commitment).unwrap();
            shake(&mut world);
            // The phones sleep for a whole window, and then the payment ends as it can.
            pass_blocks(&mut world, WINDOW.into());
            world.finish();
            let is_paid = shows(&world, PAYER, |it| matches!(it, Event::Delivered { id: 0, .. }));
            let due = if is_paid { [START - COST, START + AMOUNT] } else { [START; 2] };
            for phone in [PAYER, PAYEE] {
                let fees = world.wallet(phone).chain_fees();
                // A claim that is made after the wake pays out later, and needs a deposit of its own.
                let deposits = world.events(phone).filter(|it| is_spliced(it)).count().clamp(1, 2);
                assert!(fees <= deposits as u64 * SWEEPS, "{fees} in fees");
                // The drain's own payments cancel out, but for their fees.
                assert!((due[phone] - 3..=due[phone]).contains(&worth(&world, phone)));
            }
        }
    }
    unreachable!()
}

/// The state from before the update, from the first frame at which its victim can punish it.
fn publish_revoked_states(update: Update) -> u32 {
    let mut cases = 0;
    for frames in 1.. {
        for side in [Side::Host, Side::Guest] {
            let mut world = World::new(shape(2));
            let Some(before) = update.run(&mut world, frames) else { return cases };
            let (revoked, victim) = (&before[side as usize], update.channel(&world, side.other()));
            if victim.their_secret(revoked.state().number).is_none() {
                continue;
            }
            println!("{update:?}: the {side:?} cheats after {frames} frames");
            world.turn_thief(ACCOMPLICE, vec![Job::new(revoked)], Miner::Neutral);
            shake(&mut world);
            let state = revoked.state().number;
            let is_ack =
                |it: &Event| matches!(it, Event::TowerAck { state: got, .. } if *got == state);
            // Promise 4 starts with the acknowledgement. Without one, the phone has to wake.
            if let (Party::Phone(phone), Side::Host) = (update.ends()[1], side)
                && !shows(&world, phone, is_ack)
            {
                visit(&mut world, phone);
            }
            outwait(&mut world, 0);
            assert_avenged(&world, revoked, side.other(), (update, frames));
            cases += 1;
        }
    }
    unreachable!()
}

macro_rules! grid {
    ($($name:ident: $update:ident,)*) => {$(
        mod $name {
            #[test]
            fn a_live_state_pays_everybody_their_due_at_every_step() {
                assert!(super::publish_live_states(super::Update::$update) >= 8);
            }

            #[test]
            fn a_revoked_state_is_punished_at_every_step() {
                assert!(super::publish_revoked_states(super::Update::$update) >= 3);
            }
        }
    )*};
}

grid! {
    hold: Hold,
    claim: Claim,
    settlement: Settlement,
    refund: Refund,
    trunk_lock: Trunk,
}
