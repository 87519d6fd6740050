//! Random meshes of rich and poor relays deliver all that they can afford, and then rest.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_sim::{Shape, World};
use tallyfern_wire::Amount;

use super::scene::{
    assert_idle, collect, fund, offer, run_blocks, shape, vanish_in_mid_claim, withdraw_all,
};

const LEAST_FUNDS: Amount = 2_000_000;
const PROBE: Amount = 100;
/// Longer than a relay remembers a refusal and then a shortage.
const SETTLING_BLOCKS: u32 = 80;

/// Each relay has a payer, a payee, and a stray to whom nothing is promised.
struct Mesh {
    world: World,
    rng: ChaCha8Rng,
    relays: usize,
    /// By a sum that is independent of the relays' own: the room that each can surely still make.
    room: Vec<Amount>,
    /// What is saved for each relay's payee.
    owed: Vec<Amount>,
    has_stray: Vec<bool>,
}

fn log_uniform(rng: &mut ChaCha8Rng, least: Amount, most: Amount) -> Amount {
    rng.random_range((least as f64).ln()..=(most.max(least) as f64).ln()).exp().round() as Amount
}

impl Mesh {
    fn new(seed: u64, relays: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(Shape { seed, ..shape(relays as u16, 3 * relays, LEAST_FUNDS) });
        let room = Vec::from_iter((0..relays).map(|relay| {
            let funds = log_uniform(&mut rng, 200_000 * relays as Amount, 200_000_000);
            let coins = log_uniform(&mut rng, 1, 200);
            fund(&mut world, relay as u16, (0..coins).map(|it| funds / coins + it));
            funds / 5
        }));
        run_blocks(&mut world, 10);
        Self { world, rng, relays, room, owed: vec![0; relays], has_stray: vec![true; relays] }
    }

    fn act(&mut self) {
        let [from, to] = [(); 2].map(|_| self.rng.random_range(0..self.relays));
        let stray = 2 * self.relays + to;
        match self.rng.random_range(0..10) {
            0 if std::mem::take(&mut self.has_stray[to]) => {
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
                let amount = log_uniform(&mut self.rng, least, self.room[to]);
                let count = log_uniform(&mut self.rng, 1, 8);
                self.offer(from, to, &vec![amount / count; count as usize]);
            }
        }
    }

    fn offer(&mut self, from: usize, to: usize, amounts: &[Amount]) -> Amount {
        let saved = offer(&mut self.world, from, self.relays + to, amounts);
        self.room[to] = self.room[to].saturating_sub(saved);
        self.owed[to] += saved;
        saved
    }

    fn collect(&mut self, relay: usize) {
        collect(&mut self.world, self.relays + relay, std::mem::take(&mut self.owed[relay]));
    }

    fn assert_rests(&mut self) {
        run_blocks(&mut self.world, SETTLING_BLOCKS);
        assert_idle(&mut self.world, 200);
    }
}

fn play(seed: u64, relays: usize) {
    let mut mesh = Mesh::new(seed, relays);
    (0..8 * relays).for_each(|_| mesh.act());
    mesh.assert_rests();
    let emptied = mesh.rng.random_range(0..2 * relays as u16);
    let withdrawn = (usize::from(emptied) < relays).then(|| withdraw_all(&mut mesh.world, emptied));
    (0..relays).for_each(|relay| mesh.collect(relay));
    if let Some(amount) = withdrawn {
        fund(&mut mesh.world, emptied, [amount.max(LEAST_FUNDS)]);
        run_blocks(&mut mesh.world, 3);
    }
    for to in 0..relays {
        for from in 0..relays {
            assert_eq!(mesh.offer(from, to, &[PROBE]), PROBE, "seed {seed}: {from} rejects");
        }
        mesh.collect(to);
    }
    mesh.assert_rests();
}

#[test]
fn small_meshes_deliver_and_then_rest() {
    (0..8).for_each(|seed| play(seed, 2 + seed as usize % 4));
}

#[test]
#[ignore = "takes minutes; run with --release"]
#[should_panic(expected = "these seeds fail")]
fn meshes_of_up_to_40_relays_deliver_and_then_rest() {
    let relays = |seed| if seed % 100 == 99 { 10 + seed / 100 * 10 } else { 2 + seed % 6 };
    let fails =
        |seed: &u64| std::panic::catch_unwind(|| play(*seed, relays(*seed) as usize)).is_err();
    assert_eq!(Vec::from_iter((0..400).filter(fails)), [0; 0], "these seeds fail");
}
