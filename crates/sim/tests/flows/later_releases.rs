//! This release beside later ones: what it skips, what it keeps, and when it asks for an update.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{PayError, Update};
use tallyfern_wire::crypto::{Secret, SignKey};
use tallyfern_wire::directory::{Directory, LaterFields};
use tallyfern_wire::features::{Features, Requirement};
use tallyfern_wire::frame::Frames;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::policy::Policy;
use tallyfern_wire::rotation::Successor;

use crate::{AMOUNT, BALANCE, LONG, closers, hold, shown, visit};

fn authority(world: &World) -> SignKey {
    world.env.shape.seed_of(Party::Chain).identity_key()
}

/// Tells whether phone 0 has taken it from its relay, and kept it over a restart.
fn is_taken(world: &mut World, directory: &Directory, signer: &SignKey) -> bool {
    world.wake(0);
    world.run_for(500);
    let news = ToPhone::Directory(directory.signed(signer).into());
    assert!(say(&mut world.env, Party::Replica(0, 0), Party::Phone(0), &news));
    world.run_for(500);
    world.sleep(0);
    world.restart_phone(0);
    world.wallet(0).directory() == directory
}

#[test]
fn channels_open_and_pay_though_every_hello_and_frame_ends_in_something_unknown() {
    let mut world = World::without_channels(Shape::default());
    let mut frames = Frames::default();
    frames.push_wrapped(&(u64::MAX, "of a later release"));
    let unknown = frames.take().next().unwrap();
    world.tap(move |frame, _| {
        let is_raft = matches!((frame.from, frame.to), (Party::Replica(a, _), Party::Replica(b, _)) if a == b);
        if !is_raft {
            frame.bytes.extend(&unknown);
        }
        Action::Pass
    });
    world.restart_towers();
    for phone in 0..2 {
        world.open(phone);
        world.wake(phone);
        assert!(world.run_until(60_000, |it| it.wallet(phone).channel().is_some()));
        visit(&mut world, phone);
    }
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    visit(&mut world, 0);
    assert_eq!(world.wallet(1).balance().spendable, BALANCE + AMOUNT);
    assert_eq!((shown!(world, 0, Delivered), shown!(world, 0, Trouble)), (1, 0));
    assert_eq!(closers(&world), []);
}

#[test]
fn a_wallet_keeps_a_later_directory_is_warned_and_can_still_collect_and_close() {
    let mut world = World::new(Shape::default());
    let (lacking, from, key) = (Features::bit(20), world.height() + 20, authority(&world));
    let later =
        LaterFields(tallyfern_wire::codec::encode(&(Policy::default(), "of a later release")));
    let mut directory = Directory { serial: 1, later, ..(*world.env.directory).clone() };
    directory.features.required.push(Requirement { features: lacking, from });
    assert!(is_taken(&mut world, &directory, &key));
    assert_eq!(world.wallet(0).update(), Some(Update::Soon { lacking, from }));
    hold(&mut world, 0, 1, LONG);
    hold(&mut world, 1, 0, LONG);

    world.run_to_height(from + 1);
    visit(&mut world, 0);
    assert_eq!((shown!(world, 0, Delivered), shown!(world, 0, Received)), (1, 1));
    let refusal = world.pay(0, 1, AMOUNT, LONG).unwrap_err();
    assert_eq!(refusal, PayError::UpdateNeeded(Update::Needed { lacking }));
    world.close(0).unwrap();
    world.finish();
    assert_eq!(shown!(world, 0, Closed), 1);
}

#[test]
fn a_replaced_authority_signs_nothing_that_a_phone_with_its_successor_takes() {
    let mut world = World::new(Shape::default());
    let (old, first) = (authority(&world), (*world.env.directory).clone());
    let [second, third, thief] = [2, 3, 4].map(|it| Secret([it; 32]).identity_key());
    let after = |serial, steps: &[(&SignKey, &SignKey)]| {
        let mut directory = Directory { serial, ..first.clone() };
        let steps = steps.iter().map(|(by, to)| Successor::new(&first.authority, by, to.public()));
        directory.rotations.successors.extend(steps);
        directory
    };
    assert!(!is_taken(&mut world, &after(1, &[(&thief, &thief)]), &thief));
    // The thief of the old key uses the serials up, and the phone sleeps through two successors.
    assert!(is_taken(&mut world, &after(u32::MAX, &[]), &old));
    let honest = [(&old, &second), (&second, &third)];
    assert!(is_taken(&mut world, &after(2, &honest), &third));
    for (steps, signer) in [
        (&[][..], &old),
        (&honest[..1], &second),
        (&honest, &old),
        (&honest, &second),
        (&[(&old, &thief), (&thief, &old), (&old, &thief)], &thief),
        (&[honest[0], honest[1], (&old, &thief)], &thief),
    ] {
        assert!(!is_taken(&mut world, &after(9, steps), signer));
    }
    let fork = after(9, &[(&old, &thief), (&thief, &old), (&old, &thief)]);
    assert!(world.with_wallet(0, |it| it.take_directory(&fork)).is_err(), "it is handed over");
    assert!(is_taken(&mut world, &after(3, &honest), &third));
}

#[test]
#[should_panic(expected = "the phone is misled")]
fn the_thief_of_a_replaced_authority_does_not_mislead_a_phone_that_has_slept_since() {
    for names_own_successors in [false, true] {
        let mut world = World::new(Shape::default());
        let (old, first) = (authority(&world), (*world.env.directory).clone());
        world.env.replace_authority();
        let (thief, mut forged) =
            (Secret([4; 32]).identity_key(), Directory { serial: u32::MAX, ..first.clone() });
        forged.relays[0].fee.base = 100_000;
        if names_own_successors {
            let steps = [(&old, &thief), (&thief, &old)];
            let steps = steps.map(|(by, to)| Successor::new(&first.authority, by, to.public()));
            forged.rotations.successors.extend(steps);
        }
        assert!(!is_taken(&mut world, &forged, &old), "the phone is misled");
        assert_eq!(world.wallet(0).directory(), &*world.env.directory);
    }
}

/// Tells whether phone 0 takes it, if its relay sends it every few seconds.
fn is_taken_with_no_chain(world: &mut World, directory: &Directory, signer: &SignKey) -> bool {
    world.partition(&[&[Party::Phone(0)], &[Party::Chain]]);
    world.wake(0);
    let news = ToPhone::Directory(directory.signed(signer).into());
    for _ in 0..6 {
        world.run_for(4000);
        say(&mut world.env, Party::Replica(0, 0), Party::Phone(0), &news);
    }
    world.wallet(0).directory() == directory
}

#[test]
fn a_phone_that_cannot_reach_the_chain_still_takes_a_later_directory() {
    let mut world = World::new(Shape::default());
    let (later, key) =
        (Directory { serial: 1, ..(*world.env.directory).clone() }, authority(&world));
    assert!(is_taken_with_no_chain(&mut world, &later, &key));
}

#[test]
#[should_panic(expected = "the phone is misled")]
fn the_thief_of_a_replaced_authority_does_not_mislead_a_phone_that_cannot_reach_the_chain() {
    let mut world = World::new(Shape::default());
    let (forged, old) =
        (Directory { serial: 9, ..(*world.env.directory).clone() }, authority(&world));
    world.env.replace_authority();
    assert!(!is_taken_with_no_chain(&mut world, &forged, &old), "the phone is misled");
}

#[test]
fn a_silent_chain_does_not_keep_a_later_directory_from_a_short_wake() {
    let mut world = World::new(Shape::default());
    world.add_relay();
    world.run_for(20_000);
    world.partition(&[&[Party::Phone(0)], &[Party::Chain]]);
    world.wake(0);
    world.run_for(900);
    assert_eq!(world.wallet(0).directory(), &*world.env.directory);
}
