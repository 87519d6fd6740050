//! What a phone and its relay say to each other in one wake, by message.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::rc::Rc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_sim::{Action, Frame, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::codec;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::assert_within_limits;

const HERO: usize = 1;
const OTHER: usize = 0;

/// For each direction and kind of message, how many there were and their bytes.
#[derive(Default)]
struct Said(BTreeMap<(&'static str, String), (u64, u64)>);

impl Said {
    fn count(&mut self, frame: &Frame) {
        match (frame.from, frame.to) {
            (Party::Phone(HERO), Party::Replica(..)) if frame.is_hello => {
                self.add("up", "Hello".into(), frame.bytes.len())
            }
            (Party::Phone(HERO), Party::Replica(..)) => self.count_as::<ToRelay>("up", frame),
            (Party::Replica(..), Party::Phone(HERO)) => self.count_as::<ToPhone>("down", frame),
            (Party::Phone(HERO), _) | (_, Party::Phone(HERO)) => {
                self.add("aside", "Frame".into(), frame.bytes.len())
            }
            _ => {}
        }
    }

    fn count_as<T: Serialize + DeserializeOwned + Debug>(
        &mut self,
        way: &'static str,
        frame: &Frame,
    ) {
        for message in frame.messages::<T>() {
            let kind: String =
                format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            self.add(way, kind, codec::encode(&message).len());
        }
    }

    fn add(&mut self, way: &'static str, kind: String, bytes: usize) {
        let (count, total) = self.0.entry((way, kind)).or_default();
        (*count, *total) = (*count + 1, *total + bytes as u64);
    }
}

fn stay(world: &mut World, phone: usize) {
    world.wake(phone);
    world.run_until_quiet();
    world.sleep(phone);
}

/// The bytes of a wake that finds so many payments queued, and so many letters.
fn bytes_of_wake(queued: usize, letters: usize) -> u64 {
    let shape =
        Shape { phones: 2, towers: 8, group_towers: 4, phone_rtt_ms: 300, ..Shape::default() };
    let mut world = World::new(shape);
    let pay = |world: &mut World, (from, to), count| {
        (0..count).for_each(|_| _ = world.pay(from, to, 5000, Expiry::After(43_200)).unwrap());
    };
    // What a channel does only once is not counted.
    pay(&mut world, (OTHER, HERO), 1);
    stay(&mut world, OTHER);
    stay(&mut world, HERO);
    pay(&mut world, (OTHER, HERO), letters);
    stay(&mut world, OTHER);
    pay(&mut world, (HERO, OTHER), queued);
    let said = Rc::new(RefCell::new(Said::default()));
    let counter = said.clone();
    world.tap(move |frame, _| {
        counter.borrow_mut().count(frame);
        Action::Pass
    });
    stay(&mut world, HERO);
    println!("{queued} queued and {letters} letters:");
    let said = said.take().0;
    said.iter()
        .for_each(|((way, kind), (count, bytes))| println!("{bytes:9} {way} in {count} {kind}"));
    said.values().map(|it| it.1).sum()
}

#[test]
fn a_phone_that_has_done_its_work_pings_only_every_20_s() {
    let mut world = World::new(Shape { phones: 2, phone_rtt_ms: 300, ..Shape::default() });
    world.pay(OTHER, HERO, 5000, Expiry::After(43_200)).unwrap();
    stay(&mut world, OTHER);
    world.wake(HERO);
    assert!(world.run_until(10_000, |it| it.wallet(HERO).is_synced()));
    let said = Rc::new(RefCell::new(Said::default()));
    let counter = said.clone();
    world.tap(move |frame, _| {
        counter.borrow_mut().count(frame);
        Action::Pass
    });
    let pings = [19_000, 2000, 20_000].map(|ms| {
        world.run_for(ms);
        said.take().0.get(&("up", "Ping".into())).map_or(0, |it| it.0)
    });
    assert_eq!(pings, [0, 1, 1]);
}

#[test]
fn a_payer_pings_once_before_that() {
    let mut world = World::new(Shape { phones: 2, phone_rtt_ms: 300, ..Shape::default() });
    world.pay(HERO, OTHER, 5000, Expiry::After(43_200)).unwrap();
    world.wake(HERO);
    assert!(world.run_until(10_000, |it| it.wallet(HERO).is_synced()));
    let said = Rc::new(RefCell::new(Said::default()));
    let counter = said.clone();
    world.tap(move |frame, _| {
        counter.borrow_mut().count(frame);
        Action::Pass
    });
    let pings = [6000, 2000, 18_000].map(|ms| {
        world.run_for(ms);
        said.take().0.get(&("up", "Ping".into())).map_or(0, |it| it.0)
    });
    assert_eq!(pings, [0, 1, 0]);
}

#[test]
fn a_wake_says_no_more_than_its_best_so_far() {
    assert_within_limits(
        1,
        &[
            ("bytes to collect a payment", bytes_of_wake(0, 1), 6000.0),
            ("bytes to make a payment", bytes_of_wake(1, 0), 2350.0),
            ("bytes to make four and collect four", bytes_of_wake(4, 4), 12_500.0),
        ],
    );
}
