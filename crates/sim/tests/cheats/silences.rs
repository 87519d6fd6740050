//! R19, by the clock: how long a dead or lying relay can keep a phone from its towers and the chain,
//! also when an earlier outage has made that phone slow to ask.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use tallyfern_sim::cheats::{Job, edit, say};
use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::GroupId;
use tallyfern_wire::phone::{ChannelStatus, ToPhone, ToRelay};
use tallyfern_wire::tower::ToTower;

use crate::scene::*;

const RTT_MS: u64 = 300;
const STEP_MS: u64 = 500;
const OUTAGE_MS: u64 = 400_000;
/// R19's 4 s, and the round trips of a dial.
const OWED_MS: u64 = 4000 + 6 * RTT_MS;
/// R19's 20 s, and the same.
const UNHEARD_MS: u64 = 20_000 + 8 * RTT_MS;
/// An idle phone asks for a height so often.
const IDLE_MS: u64 = 600_000;
/// The longest pause between two tries of a record that is owed.
const RETRY_MS: u64 = 8000;
const GIVE_UP_MS: u64 = 2 * IDLE_MS;

/// The relay passes nothing on to towers, and covers that up in this way.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    Dead,
    OnlyPongs,
    Unreached,
    Stalled,
    Busy,
    ComeBack,
    LongFrame,
    Cuts,
}

const LIES: [Lie; 8] = {
    use Lie::*;
    [Dead, OnlyPongs, Unreached, Stalled, Busy, ComeBack, LongFrame, Cuts]
};

/// What the phone has just sat through.
#[derive(Clone, Copy, Debug)]
enum Past {
    Calm,
    NoTowers,
    NoChain,
}

const PASTS: [Past; 3] = [Past::Calm, Past::NoTowers, Past::NoChain];

impl Past {
    fn down(self) -> Vec<Party> {
        match self {
            Self::Calm => Vec::new(),
            Self::NoTowers => towers().collect(),
            Self::NoChain => vec![Party::Chain],
        }
    }
}

fn towers() -> impl Iterator<Item = Party> {
    (0..8).map(Party::Tower)
}

fn new_world() -> World {
    World::new(Shape { towers: 8, group_towers: 4, phone_rtt_ms: RTT_MS, ..shape(1) })
}

/// The phone wakes into the outage, and is still awake as it ends.
fn live_through(world: &mut World, phone: usize, past: Past) {
    let down = past.down();
    if down.is_empty() {
        return world.wake(phone);
    }
    down.iter().for_each(|&it| world.kill(it, Death::Crash));
    world.run_for(10_000);
    world.wake(phone);
    world.run_for(OUTAGE_MS);
    down.iter().for_each(|&it| world.start(it, Disk::Kept));
}

struct Liar {
    lie: Lie,
    phone: Party,
    since_ms: Rc<Cell<Option<u64>>>,
    unanswered: Rc<RefCell<Vec<u32>>>,
}

impl Liar {
    /// It is honest until the phone sends a frame with such a message, which is the first to be lost.
    fn after(world: &mut World, (lie, phone): (Lie, usize), cue: fn(&ToRelay) -> bool) -> Self {
        let (state, phone) = (own_channel(world, phone).state().number, Party::Phone(phone));
        let liar = Self { lie, phone, since_ms: Rc::default(), unanswered: Rc::default() };
        let (since_ms, unanswered) = (liar.since_ms.clone(), liar.unanswered.clone());
        world.tap(move |frame, env| {
            let (is_up, is_down) = ((phone, RELAY), (RELAY, phone));
            let (is_up, is_down) =
                ((frame.from, frame.to) == is_up, (frame.from, frame.to) == is_down);
            if is_up && since_ms.get().is_none() && frame.messages().iter().any(cue) {
                since_ms.set(Some(env.now_ms()));
            }
            if since_ms.get().is_none() || frame.is_hello {
                return Action::Pass;
            }
            if is_up {
                let requests = frame.messages().into_iter().filter_map(|it| match it {
                    ToRelay::Ask(question) => Some(question.request),
                    ToRelay::Upload(upload) => Some(upload.request),
                    _ => None,
                });
                unanswered.borrow_mut().extend(requests);
                edit(frame, |all: &mut Vec<ToRelay>| all.retain(|it| *it == ToRelay::Ping));
            } else if is_down {
                edit(frame, |all: &mut Vec<ToPhone>| {
                    unanswered.borrow_mut().extend(all.iter().filter_map(|it| match it {
                        ToPhone::Attestation { request, .. } => Some(*request),
                        _ => None,
                    }));
                    all.retain(|it| matches!(it, ToPhone::Pong | ToPhone::Welcome(_)));
                    for it in all.iter_mut().filter(|it| **it != ToPhone::Pong) {
                        *it = ToPhone::Welcome(ChannelStatus::Open(state));
                    }
                });
            }
            if is_up && lie == Lie::Cuts { Action::Cut } else { Action::Pass }
        });
        liar
    }

    fn at_once(world: &mut World, cast: (Lie, usize)) -> Self {
        let liar = Self::after(world, cast, |_| false);
        liar.since_ms.set(Some(world.env.now_ms()));
        liar
    }

    /// Lies on until `is_done`, and gives how long that has taken since the first lie.
    fn time(&self, world: &mut World, mut is_done: impl FnMut(&World) -> bool) -> u64 {
        assert!(world.run_until(GIVE_UP_MS, |_| self.since_ms.get().is_some()), "no cue has come");
        let since_ms = self.since_ms.get().unwrap();
        if self.lie == Lie::Dead {
            world.kill_relay(0);
        }
        while world.env.now_ms() < since_ms + GIVE_UP_MS {
            let words = match self.lie {
                Lie::Dead | Lie::OnlyPongs | Lie::Cuts => Vec::new(),
                Lie::Unreached => {
                    self.unanswered.take().into_iter().map(ToPhone::Unreached).collect()
                }
                Lie::Stalled => [0, 1].map(|it| ToPhone::Stalled(GroupId(it))).into(),
                Lie::Busy => vec![ToPhone::Busy(u16::MAX)],
                Lie::ComeBack => vec![ToPhone::ComeBack(u16::MAX)],
                Lie::LongFrame => vec![ToPhone::LongFrame(u32::MAX)],
            };
            words.iter().for_each(|it| _ = say(&mut world.env, RELAY, self.phone, it));
            if world.run_until(STEP_MS, &mut is_done) {
                break;
            }
        }
        world.env.now_ms() - since_ms
    }
}

/// The claim record is owed from then on.
fn is_revocation(message: &ToRelay) -> bool {
    matches!(message, ToRelay::Step(step) if step.revocation.is_some())
}

/// Tells whether the phone has, from now on, itself sent two towers a record.
fn watch_uploads(world: &mut World, phone: usize) -> impl Fn(&World) -> bool + use<> {
    let reached = Rc::<RefCell<BTreeSet<_>>>::default();
    let log = reached.clone();
    world.tap(move |frame, _| {
        if let (Party::Tower(tower), true) = (frame.to, frame.from == Party::Phone(phone))
            && frame.messages().iter().any(|it| matches!(it, ToTower::Upload { .. }))
        {
            log.borrow_mut().insert(tower);
        }
        Action::Pass
    });
    move |_| reached.borrow().len() >= 2
}

/// Fails with the cases that took longer.
fn assert_within(limit_ms: u64, time: impl Fn(Lie, Past) -> u64) {
    let cases = PASTS.into_iter().flat_map(|past| LIES.map(|lie| (past, lie, time(lie, past))));
    let late =
        Vec::from_iter(cases.inspect(|it| eprintln!("TIME {it:?}")).filter(|it| it.2 > limit_ms));
    assert!(late.is_empty(), "over {limit_ms} ms: {late:?}");
}

/// A payment is held for the payee, who sleeps.
fn world_with_a_letter() -> World {
    let mut world = new_world();
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(life(1000))).unwrap();
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Saved { .. })));
    world.run_until_quiet();
    world.sleep(PAYER);
    world
}

#[test]
fn a_claim_record_goes_to_the_towers_in_time_whatever_the_relay_says() {
    assert_within(OWED_MS, |lie, past| {
        let mut world = world_with_a_letter();
        let liar = Liar::after(&mut world, (lie, PAYEE), is_revocation);
        live_through(&mut world, PAYEE, past);
        let has_uploaded = watch_uploads(&mut world, PAYEE);
        liar.time(&mut world, has_uploaded)
    });
}

#[test]
fn a_claim_record_that_was_owed_through_an_outage_goes_to_the_towers_soon_after_it() {
    assert_within(RETRY_MS + OWED_MS, |lie, past| {
        let mut world = world_with_a_letter();
        let liar = Liar::after(&mut world, (lie, PAYEE), is_revocation);
        world.wake(PAYEE);
        wait(&mut world, |world| shows(world, PAYEE, is_pending));
        let down = Vec::from_iter(towers().chain(past.down()));
        down.iter().for_each(|&it| world.kill(it, Death::Crash));
        let end_ms = world.env.now_ms() + OUTAGE_MS;
        let outage_ms = liar.time(&mut world, |world| world.env.now_ms() >= end_ms);
        down.iter().for_each(|&it| world.start(it, Disk::Kept));
        let has_uploaded = watch_uploads(&mut world, PAYEE);
        liar.time(&mut world, has_uploaded) - outage_ms
    });
}

#[test]
fn a_penalty_record_goes_to_the_towers_in_time_whatever_the_relay_says() {
    assert_within(OWED_MS, |lie, past| {
        let mut world = new_world();
        live_through(&mut world, PAYER, past);
        let (has_uploaded, up) = (watch_uploads(&mut world, PAYER), (Party::Phone(PAYER), RELAY));
        world.rewrite(up, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
        world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(life(1000))).unwrap();
        assert!(world.run_until(GIVE_UP_MS, |it| own_channel(it, PAYER).state().number > 0));
        Liar::at_once(&mut world, (lie, PAYER)).time(&mut world, has_uploaded)
    });
}

/// The relay publishes while the payee is in the world that `before` leaves, and hides that.
fn time_to_see_a_close(lie: Lie, before: impl FnOnce(&mut World)) -> u64 {
    let mut world = world_with_a_letter();
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    world.run_until_quiet();
    world.sleep(PAYEE);
    before(&mut world);
    let commitment = Job::new(&world.hosted_channel(PAYEE)).commitment(world.ledger());
    assert!(world.confirm_instead(commitment));
    let liar = Liar::at_once(&mut world, (lie, PAYEE));
    world.wake(PAYEE);
    liar.time(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::Closing)))
}

#[test]
fn a_phone_that_wakes_sees_a_hidden_close_in_time_even_with_no_towers() {
    for has_towers in [true, false] {
        assert_within(UNHEARD_MS, |lie, past| {
            time_to_see_a_close(lie, |world| {
                live_through(world, PAYEE, past);
                world.sleep(PAYEE);
                world.run_for(5000);
                towers().filter(|_| !has_towers).for_each(|it| world.kill(it, Death::Crash));
            })
        });
    }
}

#[test]
fn a_phone_that_stays_awake_through_an_outage_sees_a_hidden_close_in_time() {
    for has_towers in [true, false] {
        assert_within(IDLE_MS + UNHEARD_MS, |lie, past| {
            time_to_see_a_close(lie, |world| {
                live_through(world, PAYEE, past);
                towers().filter(|_| !has_towers).for_each(|it| world.kill(it, Death::Crash));
            })
        });
    }
}
