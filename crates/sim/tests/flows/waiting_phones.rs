//! What one waiting phone costs the servers that all phones share, in each state that can keep it waiting.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::iter::zip;
use std::rc::Rc;

use tallyfern_net::datagram::{CleanRun, Experience};
use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_wallet::phone::{Obstacle, Refusal};
use tallyfern_wallet::{Expiry, LinkId};
use tallyfern_wire::ConnectionId;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, Margins};
use tallyfern_wire::tower::ToTower;

use crate::{AMOUNT, hold, shown, visit};

const PHONE: usize = 1;
const DAY: Expiry = Expiry::After(43_200);
const TOWERS: u16 = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Business {
    None,
    Letter,
    Payment,
    /// It has revealed, and owes its towers the record.
    Claim,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stuck {
    No,
    RelaySilent,
    TowersSilent,
    TowersWithoutChain,
    ChainSilent,
    ChainRefuses,
}

#[derive(Default)]
struct Seen {
    dials: BTreeSet<ConnectionId>,
    requests: usize,
}

struct Watch {
    world: World,
    seen: Rc<RefCell<Seen>>,
    chain_calls: u64,
}

fn chain_calls(world: &World) -> u64 {
    world.env.history.chain_calls.get(&Party::Phone(PHONE)).copied().unwrap_or(0)
}

impl Watch {
    fn begin(business: Business, stuck: Stuck) -> Self {
        let shape = Shape { relays: 1, phones: 2, phone_rtt_ms: 300, ..Shape::default() };
        let shape = Shape { margins: Margins::LONG, penalty_window: 1800, ..shape };
        let mut world = World::new(Shape { towers: TOWERS, group_towers: 4, ..shape });
        // Until its funding is buried, a phone also reads the chain for R22.
        world.mine(BURIED_BLOCKS);
        visit(&mut world, PHONE);
        match business {
            Business::None => {}
            Business::Letter | Business::Claim => _ = hold(&mut world, 0, PHONE, DAY),
            Business::Payment => _ = world.pay(PHONE, 0, AMOUNT, DAY).unwrap(),
        }
        let (phone, relay) = (Party::Phone(PHONE), world.leader(0).unwrap());
        let servers = world.env.shape.servers();
        let is_claim = business == Business::Claim;
        if is_claim {
            world.tap(|frame, _| {
                let is_upload = |it: &ToTower| matches!(it, ToTower::Upload { .. });
                let is_to_tower = matches!(frame.to, Party::Tower(_));
                if is_to_tower && frame.messages().iter().any(is_upload) {
                    Action::Drop
                } else {
                    Action::Pass
                }
            });
            world.wake(PHONE);
            assert!(world.run_until(10_000, |it| shown!(it, PHONE, Pending) == 1));
            world.sleep(PHONE);
            world.run_for(500);
            world.remove_taps();
        }
        let seen = Rc::new(RefCell::new(Seen::default()));
        let noted = seen.clone();
        world.tap(move |frame, _| {
            let Party::Tower(_) = frame.to else { return Action::Pass };
            let mut noted = noted.borrow_mut();
            noted.dials.extend((frame.is_hello && frame.from == phone).then_some(frame.connection));
            if !matches!(frame.from, Party::Tower(_)) {
                let is_request = |it: &&ToTower| {
                    matches!(it, ToTower::Ask { .. } | ToTower::Upload { .. } | ToTower::Diary(_))
                };
                noted.requests += frame.messages().iter().filter(is_request).count();
            }
            Action::Pass
        });
        match stuck {
            Stuck::No => {}
            Stuck::RelaySilent => world.partition(&[&[phone], &[relay]]),
            Stuck::TowersSilent => world.tap(|frame, _| match frame.from {
                Party::Tower(_) => Action::Drop,
                _ => Action::Pass,
            }),
            Stuck::TowersWithoutChain => world.partition(&[&[Party::Chain], &servers[1..]]),
            Stuck::ChainSilent => {
                world.partition(&[&[Party::Chain], &[servers, vec![phone]].concat()]);
                world.delay(phone, Party::Chain, 9000);
            }
            Stuck::ChainRefuses => world.kill(Party::Chain, Death::Crash),
        }
        world.run_for(10_000);
        seen.take();
        let chain_calls = chain_calls(&world);
        world.wake(PHONE);
        Self { world, seen, chain_calls }
    }

    /// Since the wake: dials of towers, requests that towers have had by either way, and reads of the chain.
    fn cost_after(&mut self, ms: u64) -> [usize; 3] {
        self.world.run_for(ms);
        let (seen, reads) = (self.seen.borrow(), chain_calls(&self.world) - self.chain_calls);
        [seen.dials.len(), seen.requests, reads as usize]
    }
}

/// In the first minute of a wake. A payee that is served costs `[0, 24, 0]`.
fn assert_costs_at_most(stuck: Stuck, business: Business, limits: [usize; 3]) -> World {
    let mut watch = Watch::begin(business, stuck);
    let costs = watch.cost_after(60_000);
    assert!(zip(costs, limits).all(|(cost, limit)| cost <= limit), "{stuck:?}: {costs:?}");
    watch.world
}

fn assert_paid_once_mended(mut world: World) {
    world.heal();
    world.remove_taps();
    assert!(world.run_until(20_000, |it| shown!(it, PHONE, Received) == 1));
}

#[test]
fn a_payee_that_is_served_dials_no_tower_and_reads_no_chain() {
    let world = assert_costs_at_most(Stuck::No, Business::Letter, [0, 24, 0]);
    assert_eq!(shown!(world, PHONE, Received), 1);
}

#[test]
fn a_phone_whose_relay_is_silent_troubles_few_other_servers() {
    assert_costs_at_most(Stuck::RelaySilent, Business::Letter, [2, 0, 1]);
    assert_costs_at_most(Stuck::RelaySilent, Business::Claim, [10, 8, 0]);
}

#[test]
fn a_phone_dials_no_tower_that_has_said_that_it_lacks_the_chain_and_leaves_the_chain_alone() {
    assert_costs_at_most(Stuck::ChainRefuses, Business::Payment, [0, 48, 0]);
    assert_paid_once_mended(assert_costs_at_most(Stuck::ChainSilent, Business::Letter, [0, 48, 0]));
}

#[test]
fn a_phone_dials_silent_towers_for_a_height_ever_more_seldom() {
    let mut watch = Watch::begin(Business::Letter, Stuck::TowersSilent);
    let dials = [4000, 56_000, 240_000].map(|ms| watch.cost_after(ms)[0]);
    assert!(zip(dials, [0, 24, 32]).all(|(dials, limit)| dials <= limit), "{dials:?}");
    assert_paid_once_mended(watch.world);
}

#[test]
fn a_claim_whose_deadline_is_not_known_is_not_sent_four_times_a_second_for_ever() {
    let world = assert_costs_at_most(Stuck::ChainSilent, Business::Claim, [24, 120, 4]);
    assert_paid_once_mended(world);
}

#[test]
fn a_phone_whose_towers_lack_the_chain_reads_it_within_minutes_and_seldom_if_it_refuses() {
    assert_eq!(Watch::begin(Business::None, Stuck::TowersWithoutChain).cost_after(321_000)[2], 1);
    let reads = Watch::begin(Business::None, Stuck::ChainRefuses).cost_after(400_000)[2];
    assert!((6..=12).contains(&reads), "{reads}");
}

#[test]
fn a_relay_that_passes_on_one_word_of_no_chain_and_no_more_puts_the_read_off_by_nothing() {
    let mut watch = Watch::begin(Business::Letter, Stuck::TowersWithoutChain);
    watch.world.run_for(700);
    assert_eq!(watch.world.wallet(PHONE).obstacle(), Some(Obstacle::Refused(Refusal::Behind)));
    watch.world.tap(|frame, _| match frame.from {
        Party::Tower(_) => Action::Drop,
        _ => Action::Pass,
    });
    assert_eq!(watch.cost_after(20_000)[2], 1);
}

#[test]
fn an_idle_phone_does_not_dial_again_because_a_pong_is_three_seconds_late() {
    let mut world = Watch::begin(Business::None, Stuck::No).world;
    world.run_for(30_000);
    let hellos = Rc::new(Cell::new(0));
    let counted = hellos.clone();
    world.tap(move |frame, _| {
        counted.update(|it| it + u32::from(frame.is_hello && frame.from == Party::Phone(PHONE)));
        if frame.to == Party::Phone(PHONE) { Action::Delay(3000) } else { Action::Pass }
    });
    world.run_for(60_000);
    assert_eq!(hellos.get(), 0);
}

const PAYEES: usize = 120;

/// Two towers of each of the first two groups stand still, as after the loss of a site and of a machine.
/// Then 40 payees wake each second. Gives those that dial towers.
fn strand_payees(towers: u16) -> (World, Rc<RefCell<BTreeSet<usize>>>) {
    let shape = Shape { relays: 1, phones: PAYEES + 2, phone_rtt_ms: 300, ..Shape::default() };
    let mut world = World::new(Shape { towers, group_towers: 4, penalty_window: 40, ..shape });
    (1..=PAYEES).for_each(|payee| _ = world.pay(0, payee, AMOUNT, DAY).unwrap());
    world.pay(0, PAYEES + 1, AMOUNT, Expiry::After(100)).unwrap();
    visit(&mut world, 0);
    let diallers = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = diallers.clone();
    world.tap(move |frame, _| {
        if let (Party::Phone(phone), Party::Tower(_)) = (frame.from, frame.to) {
            noted.borrow_mut().insert(phone);
        }
        Action::Pass
    });
    stall_towers(&mut world, true);
    for payee in 1..=PAYEES {
        world.wake(payee);
        world.run_for(25);
    }
    (world, diallers)
}

fn stall_towers(world: &mut World, is_stalled: bool) {
    [0, 1, 4, 5].into_iter().for_each(|tower| world.set_paused(Party::Tower(tower), is_stalled));
}

fn are_all_paid(world: &World) -> bool {
    (1..=PAYEES).all(|payee| shown!(world, payee, Received) == 1)
}

#[test]
fn a_crowd_whose_towers_stand_still_waits_at_its_relay_and_is_paid_once_they_are_back() {
    let (mut world, diallers) = strand_payees(8);
    // The relay's links to them end meanwhile. After a longer outage it would let the crowd try them.
    world.run_for(5500);
    stall_towers(&mut world, false);
    assert!(world.run_until(8000, are_all_paid));
    assert!(
        diallers.borrow().len() <= PAYEES / 2,
        "{} have dialled towers",
        diallers.borrow().len()
    );
}

#[test]
fn a_crowd_whose_first_groups_stay_out_gets_to_the_third() {
    assert!(strand_payees(12).0.run_until(27_000, are_all_paid));
}

#[test]
fn a_crowd_whose_relay_alone_is_cut_off_from_all_towers_is_paid_in_time() {
    let (mut world, _) = strand_payees(8);
    world.partition(&[&[world.leader(0).unwrap()], &Vec::from_iter((0..8).map(Party::Tower))]);
    stall_towers(&mut world, false);
    assert!(world.run_until(24_000, are_all_paid));
}

#[test]
fn a_phone_does_not_trust_datagrams_after_a_wake_in_vain() {
    let mut world = World::new(Shape { relays: 1, ..Shape::default() });
    world.wake(PHONE);
    world.run_for(1000);
    let seen = Experience { clean_run: CleanRun::LONG, kbit_s: 0 };
    world.with_wallet(PHONE, |wallet| {
        (0..100).for_each(|it| wallet.note_experience(LinkId(it), seen))
    });
    world.partition(&[&[Party::Phone(PHONE)], &world.env.shape.servers()]);
    let trusts = [(); 2].map(|()| {
        world.sleep(PHONE);
        world.wake(PHONE);
        world.run_for(3000);
        world.wallet(PHONE).outlook().trusts_datagrams
    });
    assert_eq!(trusts, [true, false]);
}

#[test]
fn a_payee_whose_cutoff_is_near_does_not_wait_for_its_towers_among_the_crowd() {
    let (mut world, _) = strand_payees(8);
    world.wake(PAYEES + 1);
    assert!(world.run_until(3000, |it| shown!(it, PAYEES + 1, Pending) == 1));
    assert_eq!(shown!(world, PAYEES, Pending), 0);
}
