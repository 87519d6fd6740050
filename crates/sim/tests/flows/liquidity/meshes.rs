//! Random meshes of rich and poor relays deliver all that they can afford, and then rest.

use std::thread;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_sim::{Shape, World};
use tallyfern_wire::Amount;
use tallyfern_wire::directory::RelayStatus;

use super::scene::{
    PROMISE_MS, assert_idle, collect_within, fund, offer, run_blocks, shape, vanish_in_mid_claim,
    withdraw_all,
};
use crate::visit;

const LEAST_FUNDS: Amount = 2_000_000;
const PROBE: Amount = 100;
/// Longer than a relay remembers a refusal and then a shortage.
const SETTLING_BLOCKS: u32 = 100;

/// What a relay's payee is offered in all.
#[derive(Clone, Copy, PartialEq)]
enum Load {
    AFifthOfTheFunds,
    /// The relays must reject what they could not deliver.
    TwiceTheFunds,
    /// The same, but no stray pins a trunk, and payees wait for five minutes.
    TwiceInGoodTime,
}

/// Each relay has a payer, a payee, and a stray to whom nothing is promised.
struct Mesh {
    world: World,
    rng: ChaCha8Rng,
    relays: usize,
    /// By a sum that is independent of the relays' own: what each one's payee may still be offered.
    room: Vec<Amount>,
    /// What is saved for each relay's payee.
    owed: Vec<Amount>,
    has_stray: Vec<bool>,
    load: Load,
}

fn log_uniform(rng: &mut ChaCha8Rng, least: Amount, most: Amount) -> Amount {
    rng.random_range((least as f64).ln()..=(most.max(least) as f64).ln()).exp().round() as Amount
}

impl Mesh {
    fn new(seed: u64, relays: usize, load: Load) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(Shape { seed, ..shape(relays as u16, 3 * relays, LEAST_FUNDS) });
        let room = Vec::from_iter((0..relays).map(|relay| {
            let funds = log_uniform(&mut rng, 200_000 * relays as Amount, 200_000_000);
            let coins = log_uniform(&mut rng, 1, 200);
            fund(&mut world, relay as u16, (0..coins).map(|it| funds / coins + it));
            if load == Load::AFifthOfTheFunds { funds / 5 } else { 2 * funds }
        }));
        run_blocks(&mut world, 10);
        Self {
            world,
            rng,
            relays,
            room,
            owed: vec![0; relays],
            has_stray: vec![true; relays],
            load,
        }
    }

    fn act(&mut self) {
        let [from, to] = [(); 2].map(|_| self.rng.random_range(0..self.relays));
        let stray = 2 * self.relays + to;
        match self.rng.random_range(0..10) {
            0 if self.load != Load::TwiceInGoodTime && std::mem::take(&mut self.has_stray[to]) => {
                if offer(&mut self.world, from, stray, &[PROBE]) > 0 {
                    vanish_in_mid_claim(&mut self.world, stray);
                }
            }
            1 => {
                self.world.kill_relay(from as u16);
                self.world.start_relay(from as u16);
                run_blocks(&mut self.world, 4);
            }
            2 | 3 => self.collect(to),
            4 => run_blocks(&mut self.world, self.rng.random_range(1..30)),
            kind => {
                let least = if kind == 5 { PROBE } else { PROBE + self.room[to] / 20 };
                let amount =
                    log_uniform(&mut self.rng, least, self.room[to]).min(self.most_from(from));
                let count = log_uniform(&mut self.rng, 1, 8);
                self.offer(from, to, &vec![amount / count; count as usize]);
            }
        }
    }

    fn most_from(&self, payer: usize) -> Amount {
        self.world.wallet(payer).balance().spendable / 3
    }

    fn offer(&mut self, from: usize, to: usize, amounts: &[Amount]) -> Amount {
        let saved = offer(&mut self.world, from, self.relays + to, amounts);
        self.room[to] = self.room[to].saturating_sub(saved);
        self.owed[to] += saved;
        saved
    }

    /// With neither phone online.
    fn sell_for_notes(&mut self) {
        let [from, to] = [(); 2].map(|_| self.rng.random_range(0..self.relays));
        let (trader, price) =
            (self.relays + to, log_uniform(&mut self.rng, PROBE, self.room[to] / 4));
        let price = price.min(self.most_from(from));
        self.world.keep_purse(from, price, 100_000, Some(trader)).unwrap();
        visit(&mut self.world, from);
        // A relay that is full locks too few notes.
        if let Ok(code) = self.world.pay_from_purse(from, trader, price) {
            self.world.accept_notes(trader, &code).unwrap();
            self.owed[to] += price;
        }
    }

    fn collect(&mut self, relay: usize) {
        let wait_ms = if self.load == Load::TwiceInGoodTime { 10 * PROMISE_MS } else { PROMISE_MS };
        let owed = std::mem::take(&mut self.owed[relay]);
        collect_within(&mut self.world, self.relays + relay, owed, wait_ms);
    }

    fn assert_rests(&mut self) {
        run_blocks(&mut self.world, SETTLING_BLOCKS);
        assert_idle(&mut self.world, 200);
    }

    /// At rest, so that the same plan is to do nothing.
    fn assert_new_leaders_agree(&mut self) {
        let position = |world: &World, relay| {
            let it = world.leader_status(relay).liquidity;
            (it.coins, it.trunk_spare, it.needed, it.free)
        };
        let relays = 0..self.relays as u16;
        let before = Vec::from_iter(relays.clone().map(|it| position(&self.world, it)));
        for relay in relays.clone() {
            self.world.kill_relay(relay);
            self.world.start_relay(relay);
        }
        self.world.run_for(1500);
        let seed = self.world.env.shape.seed;
        assert_eq!(
            Vec::from_iter(relays.map(|it| position(&self.world, it))),
            before,
            "seed {seed}"
        );
        // A trunk that a stray's lock has pinned is no longer retired, so another may go in its place.
        match self.has_stray.contains(&false) {
            true => run_blocks(&mut self.world, 20),
            false => assert_idle(&mut self.world, 20),
        }
    }
}

fn play(seed: u64, relays: usize, load: Load) {
    let mut mesh = Mesh::new(seed, relays, load);
    (0..8 * relays).for_each(|_| mesh.act());
    (0..seed % 3).for_each(|_| mesh.sell_for_notes());
    mesh.assert_rests();
    mesh.assert_new_leaders_agree();
    let emptied = Some(mesh.rng.random_range(0..2 * relays)).filter(|&it| it < relays);
    let retired = emptied.filter(|_| mesh.rng.random_bool(0.5));
    if let Some(relay) = retired {
        mesh.collect(relay);
        mesh.world.set_status(relay as u16, RelayStatus::Retired);
        run_blocks(&mut mesh.world, 20);
    }
    let withdrawn = emptied.map_or(0, |it| withdraw_all(&mut mesh.world, it as u16));
    let serving = Vec::from_iter((0..relays).filter(|&it| Some(it) != retired));
    serving.iter().for_each(|&relay| mesh.collect(relay));
    for &relay in
        serving.iter().filter(|&&it| Some(it) == emptied || load != Load::AFifthOfTheFunds)
    {
        fund(&mut mesh.world, relay as u16, [withdrawn.max(LEAST_FUNDS)]);
    }
    run_blocks(&mut mesh.world, 3);
    for &to in &serving {
        for &from in &serving {
            assert_eq!(mesh.offer(from, to, &[PROBE]), PROBE, "seed {seed}: {from} rejects");
        }
        mesh.collect(to);
    }
    mesh.assert_rests();
}

#[test]
fn small_meshes_deliver_and_then_rest() {
    (0..8).for_each(|seed| play(seed, 2 + seed as usize % 4, Load::AFifthOfTheFunds));
}

#[test]
fn small_meshes_that_are_offered_too_much_deliver_all_that_they_save() {
    (0..4).for_each(|seed| play(seed, 2 + seed as usize % 2, Load::TwiceInGoodTime));
}

/// `MESH_SEEDS=3,20` plays just those.
fn assert_all_pass(load: Load, relays: fn(u64) -> u64) {
    const THREADS: usize = 8;
    let only = std::env::var("MESH_SEEDS").ok();
    let fails = |&seed: &u64| {
        only.as_ref().is_none_or(|all| all.split(',').any(|it| it.parse() == Ok(seed)))
            && std::panic::catch_unwind(|| play(seed, relays(seed) as usize, load)).is_err()
    };
    let share = |first| Vec::from_iter((first..400).step_by(THREADS).filter(&fails));
    let failed = thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS as u64).map(|it| scope.spawn(move || share(it))));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    assert_eq!(failed, [0; 0], "these seeds fail");
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn meshes_of_up_to_40_relays_deliver_and_then_rest() {
    let relays = |seed| if seed % 100 == 99 { 10 + seed / 100 * 10 } else { 2 + seed % 6 };
    assert_all_pass(Load::AFifthOfTheFunds, relays);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn many_meshes_that_are_offered_too_much_deliver_all_that_they_save() {
    assert_all_pass(Load::TwiceInGoodTime, |seed| 2 + seed % 4);
}

#[test]
#[ignore = "takes minutes; run with --release"]
#[should_panic(expected = "these seeds fail")]
fn full_meshes_deliver_in_time() {
    assert_all_pass(Load::TwiceTheFunds, |seed| 2 + seed % 4);
}
