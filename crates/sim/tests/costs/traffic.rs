//! Phones that wake in turn and pay each other, two payments to a wake as in the storm.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_sim::{Shape, World};
use tallyfern_wallet::{Event, Expiry};

const PHONES: usize = 80;
/// One phone wakes in each step.
const STEP_MS: u64 = 300;
const AWAKE_STEPS: usize = 20;

pub struct Traffic {
    pub world: World,
    random: ChaCha8Rng,
}

impl Traffic {
    /// Every phone has paid once, so nothing that a channel does only once is left to count.
    pub fn warmed_up() -> Self {
        Self::beside_idle_phones(0)
    }

    /// Enough further phones stay online that the relays count as busy.
    pub fn on_busy_relays() -> Self {
        Self::beside_idle_phones(130)
    }

    fn beside_idle_phones(idle: usize) -> Self {
        let (phones, towers, group_towers) = (PHONES + idle, 8, 4);
        let shape = Shape { phones, towers, group_towers, phone_rtt_ms: 300, ..Shape::default() };
        let mut traffic = Self { world: World::new(shape), random: ChaCha8Rng::seed_from_u64(0) };
        (PHONES..phones).for_each(|phone| traffic.world.wake(phone));
        traffic.play_round();
        traffic
    }

    /// Each phone wakes once. Gives how many payments have been received.
    pub fn play_round(&mut self) -> usize {
        let before = self.received();
        for waking in 0..PHONES {
            let earlier = |steps| (waking + PHONES - steps) % PHONES;
            self.pay_anyone(waking);
            self.world.wake(waking);
            if self.world.is_online(earlier(AWAKE_STEPS / 2)) {
                self.pay_anyone(earlier(AWAKE_STEPS / 2));
            }
            self.world.sleep(earlier(AWAKE_STEPS));
            self.world.run_for(STEP_MS);
        }
        self.received() - before
    }

    fn pay_anyone(&mut self, payer: usize) {
        let payee = (payer + self.random.random_range(1..PHONES)) % PHONES;
        self.world.pay(payer, payee, 5000, Expiry::After(2000)).unwrap();
    }

    fn received(&self) -> usize {
        let events = (0..PHONES).flat_map(|phone| self.world.events(phone));
        events.filter(|it| matches!(it, Event::Received { .. })).count()
    }
}
