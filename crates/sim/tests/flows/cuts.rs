use tallyfern_sim::{Party, Shape, World};
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;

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
    for (phone, least) in [(0, 6), (1, 7)] {
        at_every_step(phone, least, |world, frames| {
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
    // A hello is a write too, and a dial that dies with it has to time out.
    let ends = (Party::Phone(phone), Party::Replica(world.env.shape.relay_of(phone), 0));
    assert!(world.run_until(30_000, |world| world.env.connection(ends.0, ends.1).is_some()));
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

/// Syncs as a command does: until the very first moment at which the wallet says that it is done.
#[track_caller]
fn sync(world: &mut World, phone: usize) {
    world.wake(phone);
    assert!(world.run_until(90_000, |world| world.wallet(phone).is_up_to_date()));
    world.sleep(phone);
}

#[test]
fn a_sync_after_a_cut_at_any_frame_of_a_top_up_ends_only_once_it_is_paid() {
    for frames in 1..30 {
        let mut world = World::new(Shape { phones: 2, phone_room: 100, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        world.cut_after(1, frames);
        world.wake(1);
        _ = world.run_until(20_000, |world| !world.phone(1).is_online());
        world.sleep(1);
        sync(&mut world, 1);
        assert_eq!(shown!(world, 1, Received), 1, "{frames} frames");
    }
}

#[test]
fn a_sync_ends_only_after_the_last_page_of_letters() {
    let mut world = World::new(Shape { phones: 6, ..Shape::default() });
    for payer in [0, 2, 3, 4, 5] {
        (0..450).for_each(|_| _ = world.pay(payer, 1, 50, LONG).unwrap());
        visit(&mut world, payer);
    }
    sync(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 5 * 450);
}

#[test]
fn a_sync_outlasts_a_close_or_a_move_that_keeps_it_from_a_payment() {
    let close: fn(&mut World) = |world| world.close(1).unwrap();
    let breach: fn(&mut World) = |world| assert!(world.steal(1, Side::Host));
    let drain: fn(&mut World) = |world| world.set_status(1, RelayStatus::Draining);
    let retire: fn(&mut World) = |world| world.set_status(1, RelayStatus::Retired);
    for (case, upset) in [close, breach, drain, retire].into_iter().enumerate() {
        for pause_ms in [0, 1500, 3000, 9000] {
            let mut world = World::new(Shape { phones: 2, ..Shape::default() });
            hold(&mut world, 0, 1, LONG);
            sync(&mut world, 1);
            hold(&mut world, 0, 1, LONG);
            upset(&mut world);
            world.run_for(pause_ms);
            sync(&mut world, 1);
            assert_eq!(shown!(world, 1, Received), 2, "case {case} after {pause_ms} ms");
        }
    }
}
