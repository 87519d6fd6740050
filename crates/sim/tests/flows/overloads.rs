//! An overloaded relay begins no more than it can finish.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_relay::{Delays, Gate, Input, Output, Relay};
use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{ConnectionId, Height, codec};

use crate::{LONG, closers, hold, shown};

const DAY: Expiry = Expiry::After(43_200);

fn is_greeting(frame: &[u8]) -> bool {
    !matches!(codec::decode(frame), Ok(ToPhone::Busy(_) | ToPhone::ComeBack(_)))
}

/// Three phones of one relay wake while it is overloaded: one with no mail, and then two with ever
/// more urgent mail. Gives the order in which it greets them.
fn answers_after_overload(lasts_ms: u64) -> Vec<usize> {
    let mut world = World::new(Shape { relays: 1, phones: 4, ..Shape::default() });
    hold(&mut world, 0, 2, LONG);
    hold(&mut world, 0, 3, Expiry::After(60));
    world.env.weather.overloads = 1.0;

    let answered = Rc::new(RefCell::new(Vec::new()));
    let seen = answered.clone();
    let tags = [1, 2, 3].map(|phone| world.wallet(phone).channel().unwrap().terms().tag());
    // The greetings of one turn leave together, so only its questions to towers show the order.
    world.tap(move |frame, _| {
        let mut phones = Vec::new();
        match (frame.from, frame.to) {
            (Party::Replica(..), Party::Phone(phone @ 1..)) if is_greeting(&frame.bytes) => {
                phones.push(phone)
            }
            (Party::Replica(..), Party::Tower(_)) => {
                for message in frame.messages() {
                    let ToTower::Ask { tag, .. } = message else { continue };
                    phones.extend(tags.iter().position(|it| *it == tag).map(|it| it + 1));
                }
            }
            _ => {}
        }
        phones.retain(|phone| !seen.borrow().contains(phone));
        seen.borrow_mut().extend(phones);
        Action::Pass
    });
    // Its payment waits in line, which keeps the relay taking turns and hearing of the overload.
    world.wake(0);
    world.run_for(200);
    world.pay(0, 0, 1, LONG).unwrap();
    world.run_for(200);
    for phone in 1..4 {
        world.wake(phone);
        world.run_for(100);
    }
    world.run_for(lasts_ms);
    assert!(answered.borrow().is_empty());
    world.env.weather.overloads = 0.0;
    assert!(world.run_until(10_000, |it| shown!(it, 2, Received) + shown!(it, 3, Received) == 2));
    world.finish();
    answered.take()
}

#[test]
fn hellos_wait_and_the_most_urgent_is_answered_first() {
    assert_eq!(answers_after_overload(500), [3, 2, 1]);
}

#[test]
fn the_payee_that_has_waited_longest_is_first_once_it_is_overdue() {
    assert_eq!(answers_after_overload(8000), [2, 3, 1]);
}

#[test]
fn a_payer_goes_before_payees_that_came_after_it() {
    let mut world = World::new(Shape { relays: 1, phones: 41, ..Shape::default() });
    (1..=40).for_each(|payee| _ = hold(&mut world, 0, payee, DAY));
    world.wake(0);
    world.run_for(1000);
    world.env.weather.overloads = 1.0;
    world.pay(0, 0, 1, DAY).unwrap();
    world.run_for(3000);
    (1..=40).for_each(|payee| world.wake(payee));
    world.run_for(1000);
    world.env.weather.overloads = 0.0;
    assert!(world.run_until(10_000, |it| shown!(it, 0, Saved) == 41));
    let paid = (1..=40).filter(|&payee| shown!(world, payee, Pending) > 0).count();
    assert_eq!(paid, 0, "payees that have passed it");
}

/// Counts phone 1's hellos to a relay's leader and its pings, from now on.
fn count_dials_and_pings(world: &mut World) -> Rc<RefCell<(usize, usize)>> {
    let (counts, leader) = (Rc::new(RefCell::new((0, 0))), world.leader(0).unwrap());
    let seen = counts.clone();
    world.tap(move |frame, _| {
        if (frame.from, frame.to) == (Party::Phone(1), leader) {
            seen.borrow_mut().0 += usize::from(frame.is_hello);
            seen.borrow_mut().1 += usize::from(frame.bytes == codec::encode(&ToRelay::Ping));
        }
        Action::Pass
    });
    counts
}

/// Phone 1 has a letter. Phone 0's payment waits in line, which keeps the relay hearing of the overload.
fn overloaded(replicas: usize) -> World {
    let mut world = World::new(Shape { relays: 1, replicas, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world.wake(0);
    world.run_for(500);
    world.env.weather.overloads = 1.0;
    world.pay(0, 0, 1, LONG).unwrap();
    world.run_for(1000);
    world
}

fn assert_paid_once_calm(mut world: World, within_ms: u64) {
    assert_eq!(shown!(world, 1, Received), 0);
    world.env.weather.overloads = 0.0;
    assert!(world.run_until(within_ms, |it| shown!(it, 1, Received) == 1));
    assert_eq!(closers(&world), []);
}

#[test]
fn a_phone_in_line_dials_once_and_sends_no_ping() {
    let mut world = overloaded(1);
    let counts = count_dials_and_pings(&mut world);
    world.wake(1);
    world.run_for(25_000);
    assert_eq!(counts.take(), (1, 0));
    assert_paid_once_calm(world, 4000);
}

#[test]
fn a_phone_in_line_finds_the_next_leader() {
    let mut world = overloaded(3);
    world.wake(1);
    world.run_for(3000);
    world.kill(world.leader(0).unwrap(), Death::PowerCut);
    assert_paid_once_calm(world, 15_000);
}

#[test]
fn a_phone_that_is_told_to_come_back_dials_then_and_no_sooner() {
    let mut world = overloaded(1);
    let (dials, mut word) = (Rc::new(RefCell::new(0)), Some(ToPhone::ComeBack(9000)));
    let seen = dials.clone();
    world.tap(move |frame, _| {
        *seen.borrow_mut() += usize::from(frame.is_hello && frame.from == Party::Phone(1));
        if let Some(word) = word.take_if(|_| frame.to == Party::Phone(1)) {
            frame.bytes = codec::encode(&word);
        }
        Action::Pass
    });
    world.wake(1);
    world.run_for(9000);
    assert_eq!(dials.take(), 1);
    assert_paid_once_calm(world, 4000);
    assert_eq!(dials.take(), 1);
}

#[test]
fn a_phone_does_not_take_a_relay_with_slow_commits_for_dead() {
    let mut world = World::new(Shape { relays: 1, replicas: 3, ..Shape::default() });
    world.wake(1);
    world.run_for(2000);
    slow_commits(&mut world, 0, 2500);
    world.run_for(6000);
    let counts = count_dials_and_pings(&mut world);
    world.wake(0);
    world.pay(0, 1, 100, LONG).unwrap();
    world.run_for(60_000);
    assert_eq!((counts.take().0, shown!(world, 1, Received)), (0, 1));
}

/// Whether a hello of phone 0, or the same from a stranger, is answered in an overloaded turn.
fn is_answered(is_stranger: bool, late_ms: u64) -> bool {
    let mut world = World::new(Shape::default());
    let state = world.replica_state(world.leader(0).unwrap());
    let hello = Rc::new(RefCell::new(Vec::new()));
    let seen = hello.clone();
    world.tap(move |frame, _| {
        if frame.is_hello && frame.from == Party::Phone(0) {
            seen.replace(frame.bytes.clone());
        }
        Action::Pass
    });
    crate::visit(&mut world, 0);
    let mut relay = Relay::load(world.relay_settings(0), &state, 0).unwrap();
    let seed = if is_stranger { Secret([9; 32]) } else { world.env.shape.seed_of(Party::Phone(0)) };
    let (connection, peer) = (ConnectionId(1), seed.link_key().public());
    relay.handle(0, Input::Overloaded);
    relay.handle(late_ms, Input::Accepted { connection, peer, hello: hello.take() });
    let mut gate = Gate::default();
    gate.pass(relay.poll(late_ms));
    gate.on_committed(1).any(|it| matches!(it, Output::Send { .. }))
}

#[test]
fn a_tool_that_looks_for_the_leader_is_answered_all_the_same() {
    assert!(is_answered(true, 0));
}

#[test]
fn an_idle_phone_is_not_greeted_however_long_an_overloaded_turn_takes() {
    assert!(!is_answered(false, 0) && !is_answered(false, 500));
}

#[test]
fn a_payee_that_is_sent_away_is_not_kept_out_for_ever_by_more_urgent_ones() {
    let mut world = World::new(Shape { relays: 1, phones: 3, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    hold(&mut world, 0, 2, Expiry::After(60));
    let state = world.replica_state(world.leader(0).unwrap());
    let mut relay = Relay::load(world.relay_settings(0), &state, 0).unwrap();
    let (mut gate, mut dials) = (Gate::default(), 0);
    let mut dial = |relay: &mut Relay, phone, now_ms| {
        dials += 1;
        let peer = world.env.shape.seed_of(Party::Phone(phone)).link_key().public();
        let hello = codec::encode(&Hello { attempt: 1_000_000 + dials, ..Hello::default() });
        relay.handle(now_ms, Input::Accepted { connection: ConnectionId(dials), peer, hello });
        ConnectionId(dials)
    };
    let mut waiting = None;
    let is_greeted = (0..30_000).step_by(100).any(|now_ms| {
        // One turn in 3 s starts work. Phone 2 stands for a crowd.
        if now_ms % 3000 != 2900 {
            relay.handle(now_ms, Input::Overloaded);
        }
        dial(&mut relay, 2, now_ms);
        let own = *waiting.get_or_insert_with(|| dial(&mut relay, 1, now_ms));
        let mut outputs = gate.pass(relay.poll(now_ms)).outputs;
        outputs.extend(gate.on_committed(gate.last_proposal()));
        if outputs.iter().any(|it| matches!(it, Output::Close { connection } if *connection == own))
        {
            waiting = None;
        }
        outputs.iter().any(|it| matches!(it, Output::Send { connection, bytes } if *connection == own && is_greeting(bytes)))
    });
    assert!(is_greeted);
}

/// Of 40 payees that keep dialling for 30 s. Slow turns are told to the relay as its driver tells them.
fn payees_greeted(are_turns_slow: bool) -> usize {
    let mut world = World::new(Shape { relays: 1, phones: 41, ..Shape::default() });
    let mut waiting = Vec::from_iter((1..=40).map(|payee| (payee, None)));
    for &(payee, _) in &waiting {
        hold(&mut world, 0, payee, LONG);
    }
    let state = world.replica_state(world.leader(0).unwrap());
    let mut relay = Relay::load(world.relay_settings(0), &state, 0).unwrap();
    let (mut gate, mut dials) = (Gate::default(), 0);
    for now_ms in (0..30_000).step_by(50) {
        if are_turns_slow {
            relay.handle(now_ms, Input::SlowTurn);
        }
        relay.time_servers(now_ms, &gate, Delays::default());
        // The payees come once the rate is at its lowest.
        for (payee, link) in waiting.iter_mut().filter(|it| now_ms >= 3000 && it.1.is_none()) {
            dials += 1;
            let peer = world.env.shape.seed_of(Party::Phone(*payee)).link_key().public();
            let hello = codec::encode(&Hello { attempt: 1_000_000 + dials, ..Hello::default() });
            let connection = *link.insert(ConnectionId(dials));
            relay.handle(now_ms, Input::Accepted { connection, peer, hello });
        }
        let mut outputs = gate.pass(relay.poll(now_ms)).outputs;
        outputs.extend(gate.on_committed(gate.last_proposal()));
        for output in outputs {
            match output {
                Output::Send { connection, bytes } if is_greeting(&bytes) => {
                    waiting.retain(|it| it.1 != Some(connection))
                }
                Output::Close { connection } => {
                    waiting.iter_mut().for_each(|it| _ = it.1.take_if(|own| *own == connection));
                }
                _ => {}
            }
        }
    }
    40 - waiting.len()
}

#[test]
fn a_relay_whose_turns_are_all_slow_greets_forty_payees_in_time() {
    assert_eq!(payees_greeted(false), 40);
    assert_eq!(payees_greeted(true), 40, "the rest still wait");
}

#[test]
fn a_payee_that_dials_again_in_mid_claim_does_not_wait() {
    let mut world = World::new(Shape { relays: 1, ..Shape::default() });
    let expiry = hold(&mut world, 0, 1, Expiry::After(40));
    world.wake(1);
    assert!(world.run_until(5000, |it| it.hosted_channel(1).pending_changes().is_some()));
    world.sleep(1);
    // Its payment keeps the relay taking turns, as above.
    world.wake(0);
    world.run_for(500);
    world.env.weather.overloads = 1.0;
    world.pay(0, 0, 1, LONG).unwrap();
    world.run_for(200);
    world.wake(1);
    world.run_to_height(expiry);
    assert_eq!((closers(&world), shown!(world, 1, Received)), (vec![], 1));
    world.env.weather.overloads = 0.0;
    world.finish();
}

/// The relay's commits take this long. It gets there in steps, which call no election.
pub fn slow_commits(world: &mut World, relay: u16, longest_ms: u64) {
    let replicas = Vec::from_iter(world.env.shape.replicas_of(relay));
    for delay_ms in (0..=longest_ms).step_by(100) {
        for &from in &replicas {
            let others = replicas.iter().filter(|&&to| to != from);
            others.for_each(|&to| world.delay(from, to, delay_ms / 2));
        }
        world.run_for(200);
    }
}

/// Phone 1 has two payments, and a slow relay has locked them so many blocks before the first's cutoff.
fn locked_before_the_cutoff(blocks: Height) -> World {
    let mut world = World::new(Shape { relays: 1, replicas: 3, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    let expiry = hold(&mut world, 0, 1, Expiry::After(40));
    slow_commits(&mut world, 0, 1200);
    world.run_to_height(world.cutoff(expiry) - blocks);
    world.wake(1);
    assert!(world.run_until(10_000, |it| it.hosted_channel(1).drafted_state().is_some()));
    world
}

fn read_late(world: &mut World, delay_ms: u64) {
    let leader = world.leader(0).unwrap();
    for from in [Party::Phone(1), Party::Tower(0), Party::Tower(1), Party::Tower(2)] {
        world.delay(from, leader, delay_ms);
    }
}

#[test]
fn a_slow_relay_begins_no_claim_that_would_end_in_a_close() {
    let mut world = locked_before_the_cutoff(0);
    read_late(&mut world, 3500);
    world.run_for(60_000);
    assert_eq!(closers(&world), []);
    read_late(&mut world, 0);
    slow_commits(&mut world, 0, 0);
    world.wake(0);
    world.run_for(30_000);
    assert_eq!((shown!(world, 0, Refunded), shown!(world, 1, Received)), (1, 1));
}

#[test]
fn a_relay_that_is_still_slow_does_not_begin_what_it_had_put_off() {
    let mut world = World::new(Shape { relays: 1, replicas: 3, ..Shape::default() });
    let expiry = hold(&mut world, 0, 1, Expiry::After(40));
    slow_commits(&mut world, 0, 1200);
    world.run_to_height(world.cutoff(expiry) - 1);
    world.wake(1);
    if world.run_until(20_000, |it| it.hosted_channel(1).drafted_state().is_some()) {
        read_late(&mut world, 2400);
    }
    world.run_to_height(expiry);
    assert_eq!(closers(&world), []);
}

#[test]
fn a_relay_that_speeds_up_in_time_pays_what_it_had_put_off() {
    let mut world = locked_before_the_cutoff(2);
    assert_eq!(world.hosted_channel(1).drafted_state().unwrap().claimed_hashes().count(), 1);
    slow_commits(&mut world, 0, 0);
    assert!(world.run_until(30_000, |it| shown!(it, 1, Received) == 2));
    world.finish();
}

/// How many of 100 payments reach a payee that wakes so many blocks before their cutoff.
fn backlog_paid(rtt_ms: u64, blocks: Height) -> usize {
    let mut world = World::new(Shape { relays: 1, replicas: 3, ..Shape::default() });
    let expiry = world.height() + 60;
    for _ in 0..100 {
        world.pay(0, 1, 100, Expiry::At(expiry)).unwrap();
    }
    crate::visit(&mut world, 0);
    slow_commits(&mut world, 0, 700);
    world.env.shape.phone_rtt_ms = rtt_ms;
    world.run_to_height(world.cutoff(expiry) - blocks);
    world.wake(1);
    world.run_to_height(world.cutoff(expiry) + 8);
    assert_eq!(closers(&world), []);
    shown!(world, 1, Received)
}

#[test]
fn a_relay_whose_replicas_are_far_apart_pays_a_slow_payees_backlog() {
    assert_eq!([backlog_paid(700, 3), backlog_paid(1500, 9)], [100, 100]);
}

/// A dial is given up after 3 s, so its answer must not wait for such a commit.
#[test]
fn a_relay_that_takes_seconds_to_answer_keeps_its_trunks() {
    let margins = Margins::LONG;
    let mut world = World::new(Shape { replicas: 3, margins, ..Shape::default() });
    let expiry = hold(&mut world, 0, 1, Expiry::After(margins.cutoff_blocks() + 30));
    world.wake(1);
    assert!(world.run_until(5000, |it| it.hosted_channel(1).drafted_state().is_some()));
    world.sleep(1);
    slow_commits(&mut world, 1, 3200);
    let leaders = [0, 1].map(|relay| world.leader(relay).unwrap());
    world.partition(&[&leaders[..1], &leaders[1..]]);
    world.run_for(1500);
    world.heal();
    world.run_to_height(expiry);
    assert_eq!(closers(&world), [], "a trunk is closed");
}
