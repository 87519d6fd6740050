use tallyfern_sim::{Party, Shape, World};

use crate::{AMOUNT, BALANCE, FEE, LONG, closers, hold, shown, visit};

/// Runs `upset` with 1, 2, 3 and so on, until it says that the phone finished untouched.
fn at_every_step(phone: usize, least: u32, upset: impl Fn(&mut World, u32) -> bool) {
    for step in 1.. {
        let mut world = World::new(Shape { seed: step.into(), phones: 2, ..Shape::default() });
        match phone {
            0 => drop(world.pay(0, 1, AMOUNT, LONG).unwrap()),
            _ => drop(hold(&mut world, 0, 1, LONG)),
        }
        if !upset(&mut world, step) {
            return assert!(step > least, "only {step} steps");
        }
        [phone, 1, 0].into_iter().for_each(|phone| visit(&mut world, phone));
        assert_eq!(world.wallet(0).balance().channel, BALANCE - AMOUNT - FEE, "step {step}");
        assert_eq!(world.wallet(1).balance().spendable, BALANCE + AMOUNT, "step {step}");
        assert!(shown!(world, 1, Received) <= 1);
        world.finish();
        assert_eq!(closers(&world), [], "step {step}");
    }
}

#[test]
fn paying_and_claiming_resume_after_a_cut_at_any_frame() {
    for phone in [0, 1] {
        at_every_step(phone, 7, |world, frames| {
            world.cut_after(phone, frames);
            world.wake(phone);
            world.run_for(900);
            !world.phone(phone).is_online()
        });
    }
}

fn crashes(world: &mut World, phone: usize, party: Party, edge: u32) -> bool {
    world.crash_at_write(party, edge);
    world.wake(phone);
    world.run_for(1500);
    let has_crashed = !world.is_fused(party);
    world.crash_at_write(party, u32::MAX);
    world.start_relay(0);
    world.start_relay(1);
    world.run_for(1500);
    has_crashed
}

#[test]
fn paying_and_claiming_resume_after_the_phone_crashes_at_any_write() {
    for phone in [0, 1] {
        at_every_step(phone, 6, |world, edge| crashes(world, phone, Party::Phone(phone), edge));
    }
}

#[test]
fn paying_and_claiming_resume_after_a_relay_loses_power_at_any_write() {
    for (phone, relay) in [(0, 0), (1, 0), (1, 1)] {
        at_every_step(phone, 6, |world, edge| {
            crashes(world, phone, Party::Replica(relay, 0), edge)
        });
    }
}
