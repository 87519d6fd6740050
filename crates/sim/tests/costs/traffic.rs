//! Phones that wake in turn and pay each other, two payments to a wake as in the storm.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_sim::{Shape, World};
use tallyfern_wallet::{Event, Expiry};

/// One phone wakes in each step.
#[derive(Clone, Copy)]
struct Pace {
    phones: usize,
    step_ms: u64,
    awake_steps: usize,
}

pub struct Traffic {
    pub world: World,
    pace: Pace,
    random: ChaCha8Rng,
}

impl Traffic {
    /// Every phone has paid once, so nothing that a channel does only once is left to count.
    pub fn warmed_up() -> Self {
        Self::at(Pace { phones: 80, step_ms: 300, awake_steps: 20 })
    }

    /// Likewise. The relays are busy, and each link to a tower has the full storm's traffic.
    pub fn in_a_storm() -> Self {
        Self::at(Pace { phones: 240, step_ms: 40, awake_steps: 180 })
    }

    fn at(pace: Pace) -> Self {
        let (phones, towers, group_towers) = (pace.phones, 8, 4);
        let shape = Shape { phones, towers, group_towers, phone_rtt_ms: 300, ..Shape::default() };
        let random = ChaCha8Rng::seed_from_u64(0);
        let mut traffic = Self { world: World::new(shape), pace, random };
        traffic.play_round();
        traffic
    }

    /// Each phone wakes once. Gives how many payments have been received.
    pub fn play_round(&mut self) -> usize {
        let (before, Pace { phones, step_ms, awake_steps }) = (self.received(), self.pace);
        for waking in 0..phones {
            let earlier = |steps| (waking + phones - steps) % phones;
            self.pay_anyone(waking);
            self.world.wake(waking);
            if self.world.is_online(earlier(awake_steps / 2)) {
                self.pay_anyone(earlier(awake_steps / 2));
            }
            self.world.sleep(earlier(awake_steps));
            self.world.run_for(step_ms);
        }
        self.received() - before
    }

    fn pay_anyone(&mut self, payer: usize) {
        let phones = self.pace.phones;
        let payee = (payer + self.random.random_range(1..phones)) % phones;
        self.world.pay(payer, payee, 5000, Expiry::After(2000)).unwrap();
    }

    fn received(&self) -> usize {
        let events = (0..self.pace.phones).flat_map(|phone| self.world.events(phone));
        events.filter(|it| matches!(it, Event::Received { .. })).count()
    }
}
