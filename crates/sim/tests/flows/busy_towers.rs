//! Towers that have more to do than time. None of their work is in vain, and nobody adds to it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::phone::{LONGEST_BUSY_MS, ToPhone, ToRelay};
use tallyfern_wire::tower::{FromTower, Remark, ToTower};
use tallyfern_wire::{GroupId, Tag, TowerId, codec};

use crate::{hold, shown};

const PAYEE: usize = 1;
/// Phones from here on only wake, so that towers have something to say.
const FIRST_CALLER: usize = 2;
const CALLERS: usize = 50;

fn with_a_letter(towers: u16) -> World {
    let shape = Shape { relays: 1, towers, group_towers: 4, ..Shape::default() };
    let phones = FIRST_CALLER + CALLERS;
    let mut world = World::new(Shape { phones, phone_rtt_ms: 300, penalty_window: 40, ..shape });
    hold(&mut world, 0, PAYEE, Expiry::After(43_200));
    world
}

fn tag_of(world: &World, phone: usize) -> Tag {
    world.wallet(phone).channel().unwrap().terms().tag()
}

/// The towers that have had the payee's questions and uploads, one for each, and by which way.
#[derive(Default)]
struct Seen {
    relayed: Vec<TowerId>,
    direct: usize,
}

/// Plays the payee's wake, while the towers of `groups` have a backlog. Their drivers would say so.
/// Here that word takes the place of their answers to the other phones.
fn wake_behind_backlog(world: &mut World, groups: &[GroupId], backlog_ms: u16) -> Seen {
    let towers = groups.iter().flat_map(|&it| world.env.directory.group(it));
    let busy = Vec::from_iter(towers.map(|it| Party::Tower(it.id.0)));
    let (own, seen) = (tag_of(world, PAYEE), Rc::new(RefCell::new(Seen::default())));
    let (noted, mut others) = (seen.clone(), Vec::new());
    busy.iter().for_each(|&it| world.delay(world.leader(0).unwrap(), it, backlog_ms.into()));
    world.tap(move |frame, _| {
        match (frame.from, frame.to) {
            (Party::Phone(PAYEE), Party::Tower(_)) => noted.borrow_mut().direct += 1,
            (Party::Replica(..), Party::Tower(tower)) => {
                for message in frame.messages() {
                    match message {
                        ToTower::Ask { tag, request, .. } if tag != own => others.push(request),
                        ToTower::Ask { .. } | ToTower::Upload { .. } => {
                            noted.borrow_mut().relayed.push(TowerId(tower))
                        }
                        _ => {}
                    }
                }
            }
            (from, Party::Replica(..)) if busy.contains(&from) => {
                let answers = frame.messages::<FromTower>();
                if !answers.is_empty() && answers.iter().all(|it| others.contains(&it.request)) {
                    let mut frames = Frames::default();
                    frames.push_wrapped(&Remark::Backlog(backlog_ms));
                    frame.bytes = frames.take().next().unwrap();
                }
            }
            _ => {}
        }
        Action::Pass
    });
    for caller in 0..CALLERS {
        world.wake(FIRST_CALLER + caller);
        if caller == 10 {
            world.wake(PAYEE);
        }
        if world.run_until(190, |it| shown!(it, PAYEE, Received) == 1) {
            return seen.take();
        }
    }
    panic!("the payee has not been paid");
}

#[test]
fn a_payee_asks_towers_with_a_backlog_once_and_dials_none() {
    let seen = wake_behind_backlog(&mut with_a_letter(4), &[GroupId(0)], 1500);
    // The penalty record of the claim's state follows while the docket waits.
    assert_eq!((seen.relayed.len(), seen.direct), (3 * 4, 0));
}

#[test]
fn a_claim_goes_to_the_second_group_while_only_the_first_has_a_backlog() {
    let mut world = with_a_letter(8);
    let order = world.env.directory.group_order(&tag_of(&world, PAYEE));
    let seen = wake_behind_backlog(&mut world, &order[..1], 1000);
    let groups = seen.relayed.iter().map(|&it| world.env.directory.tower(it).unwrap().group);
    assert_eq!(Vec::from_iter(groups), [order[1]; 2 * 4]);
}

#[test]
fn answers_that_take_five_seconds_still_pay_the_payee() {
    let mut world = with_a_letter(8);
    (0..8).for_each(|it| world.delay(Party::Tower(it), world.leader(0).unwrap(), 5000));
    world.tap(|frame, _| match (frame.from, frame.to) {
        (Party::Phone(_), Party::Tower(_)) => Action::Drop,
        _ => Action::Pass,
    });
    world.wake(PAYEE);
    // The height, the claim record and the docket take one each.
    assert!(world.run_until(20_000, |it| shown!(it, PAYEE, Received) == 1));
}

/// R19. It withholds the claim, and calls the first group unreached just before its 4 s are up.
#[test]
fn a_relay_that_says_it_is_busy_gets_its_longer_wait_for_a_record_only_once() {
    let mut world = with_a_letter(8);
    let (phone, relay) = (Party::Phone(PAYEE), world.leader(0).unwrap());
    let (withheld, has_dialled) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    let (noted, seen) = (withheld.clone(), has_dialled.clone());
    world.rewrite((phone, relay), move |all: &mut Vec<ToRelay>| {
        for message in all {
            if let ToRelay::Upload(upload) = message {
                noted.borrow_mut().push(upload.request);
                *message = ToRelay::Ping;
            }
        }
    });
    world.tap(move |frame, _| {
        let is_upload = |it: &ToTower| matches!(it, ToTower::Upload { .. });
        let is_direct = frame.from == phone && matches!(frame.to, Party::Tower(_));
        seen.set(seen.get() || (is_direct && frame.messages().iter().any(is_upload)));
        Action::Pass
    });
    let say = |world: &mut World, word: ToPhone| {
        let connection = world.env.connection(relay, phone).unwrap();
        world.env.send(connection, codec::encode(&word));
    };
    world.wake(PAYEE);
    world.run_for(500);
    say(&mut world, ToPhone::Busy(LONGEST_BUSY_MS));
    assert!(world.run_until(5000, |_| !withheld.borrow().is_empty()));
    world.run_for(3700);
    assert!(withheld.borrow().len() == 1 && !has_dialled.get(), "the first wait is the long one");
    let request = withheld.borrow()[0];
    say(&mut world, ToPhone::Unreached(request));
    // The second group has its usual two round trips, and the dial takes as long.
    assert!(world.run_until(3000, |_| has_dialled.get()));
}
