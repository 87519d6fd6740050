//! Lifting every fault, and letting all unfinished business end.

use tallyfern_relay::FEE_RESERVE;
use tallyfern_wallet::Expiry;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::Side;

use super::{Disk, World};
use crate::{Party, RelayStore, Weather};

/// Long enough for elections, redials and the backed-off retries of wallets.
const RECOVERY_MS: u64 = 8000;
/// A little over what promise 3 allows.
const DELIVERY_MS: u64 = 33_000;
/// The pace of blocks while nobody has anything to say.
const QUICK_BLOCK_MS: u64 = 100;
/// Past two penalty windows and the last expiry.
const SPARE_BLOCKS: u32 = 150;
/// A relay forgets a closed channel after 100 blocks.
pub(crate) const BURIAL_BLOCKS: u32 = 110;
/// Around a cheat the drain cannot tell when a close has ended, so it may need several.
const BURIAL_ROUNDS: usize = 4;
const PROBE_AMOUNT: u64 = 1000;

impl World {
    /// Drains the world, and panics if any check fails.
    pub fn finish(&mut self) {
        self.drain();
        let findings: Vec<_> = self.check().iter().map(ToString::to_string).collect();
        assert!(findings.is_empty(), "seed {}:\n{}", self.env.shape.seed, findings.join("\n"));
    }

    /// Lifts every fault and wakes every phone. Once all that can be delivered is, it speeds up the
    /// chain until nothing is left. Then each phone that still can makes one more payment.
    pub fn drain(&mut self) {
        self.lift_faults();
        let phones = self.honest_phones();
        for phone in self.env.history.old_copies.clone() {
            self.restore_from_seed(phone);
        }
        self.finish_handovers();
        phones.iter().for_each(|&phone| self.end_purses(phone));
        phones.iter().for_each(|&phone| self.wake(phone));
        self.run_in_slices(RECOVERY_MS, |world| world.is_healthy());
        self.run_in_slices(DELIVERY_MS, |world| world.deliverable().next().is_none());
        self.mine_until_settled();
        self.fund_ruined_relays();

        // A phone counts blocks by its clock, which the quick ones have outrun.
        phones.iter().for_each(|&phone| self.sleep(phone));
        let open: Vec<_> = phones.iter().filter(|&&it| self.funding_is_unspent(it)).collect();
        for (&&from, &&to) in open.iter().zip(open.iter().cycle().skip(1)) {
            self.pay(from, to, PROBE_AMOUNT, Expiry::After(self.margins().cutoff_blocks() + 30))
                .ok();
        }
        phones.iter().for_each(|&phone| self.wake(phone));
        self.run_in_slices(DELIVERY_MS, |world| world.deliverable().next().is_none());
        self.mine_until_settled();
        for _ in 0..BURIAL_ROUNDS {
            if self.has_spent_channels() {
                // A relay counts a spliced channel's blocks from when it hears that its phone has left.
                self.run_for(self.env.shape.phone_rtt_ms);
                self.mine(BURIAL_BLOCKS);
                self.run_for(200);
                self.run_in_slices(RECOVERY_MS, Self::is_tip_read);
                self.mine_until_settled();
            }
        } // The last revocations may still be on their way.
        self.run_for(2 * self.env.shape.phone_rtt_ms);
        self.mine_until_settled();
        self.wake_traders_afresh(&phones);
    }

    /// Only a new height tells an idle phone that an accepted payment's time is over.
    fn wake_traders_afresh(&mut self, phones: &[usize]) {
        let traders =
            Vec::from_iter(phones.iter().filter(|&&it| !self.wallet(it).accepted().is_empty()));
        for &&trader in &traders {
            self.sleep(trader);
            self.wake(trader);
        }
        if !traders.is_empty() {
            self.run_for(4 * self.env.shape.phone_rtt_ms);
            self.run_in_slices(RECOVERY_MS, |it| {
                traders.iter().all(|&&at| it.wallet(at).is_synced())
            });
            // Her ticket may have kept her at a draining relay until now.
            self.mine_until_settled();
        }
    }

    fn lift_faults(&mut self) {
        self.env.trace(Party::Chain, format_args!("the drain begins"));
        self.env.weather = Weather::default();
        self.env.delays_ms.clear();
        self.env.fuses.clear();
        self.env.chain.is_mining = true;
        self.phones.iter_mut().for_each(|phone| phone.frames_left = None);
        for phone in self.env.history.twins.clone() {
            self.end_twin(phone);
        }
        self.heal();
        for server in self.env.shape.servers().into_iter().chain([Party::Chain]) {
            self.env.set_paused(server, false);
            self.start(server, Disk::Kept);
        }
    }

    /// As its operator would, when penalties have left a relay too little for one more channel.
    fn fund_ruined_relays(&mut self) {
        for relay in 0..self.env.shape.relays {
            let store = &self.env.relay_stores[usize::from(relay)];
            let mut thefts = self.env.history.thefts.iter();
            let has_stolen =
                thefts.any(|(&tag, it)| it.1 == Side::Host && store.channel(tag).is_some());
            let funds = store.coins().map(|coin| match self.ledger().output(coin) {
                OutputStatus::Unspent { amount, .. } => amount,
                _ => 0,
            });
            let needed = FEE_RESERVE + self.env.shape.phone_room + super::BARE_OVERHEAD;
            if has_stolen && funds.sum::<u64>() < needed {
                let grants = super::relay_grants(&self.env.shape, relay);
                self.env.chain.ledger.faucet(&grants).expect("the faucet can afford a relay");
            }
        }
    }

    fn run_in_slices(&mut self, limit_ms: u64, is_done: impl Fn(&World) -> bool) {
        let until_ms = self.now_ms() + limit_ms;
        while self.now_ms() < until_ms && !is_done(self) {
            self.run_for(QUICK_BLOCK_MS);
            self.finish_handovers();
        }
    }

    fn is_healthy(&self) -> bool {
        let is_served = |&phone: &usize| self.wallet(phone).is_synced();
        self.honest_phones().iter().all(is_served) && self.has_all_trunks()
    }

    fn mine_until_settled(&mut self) {
        let windows = 2 * u32::from(self.env.shape.penalty_window);
        let last_expiry = self.payments().values().filter_map(|it| it.expiry()).max().unwrap_or(0);
        let notes = (0..self.env.shape.phones).flat_map(|phone| self.spare_notes(phone));
        let last_expiry = notes.map(|it| it.face.expiry).fold(last_expiry, u32::max);
        let last_height = self.height().max(last_expiry) + windows + SPARE_BLOCKS;
        let quiet_ms = QUICK_BLOCK_MS + 2 * self.env.shape.phone_rtt_ms;
        // Nothing is promised to a former liar's phones, but they get the time to finish.
        let awaits_phones = |world: &World| {
            world.env.history.liars_have_reformed
                && (0..world.env.shape.phones).any(|phone| !world.wallet(phone).is_settled())
        };
        // A relay gives a funding up, and pays for it, only after 100 blocks that it saw leave it out.
        let is_busy = |world: &World| {
            awaits_phones(world) || world.env.relay_stores.iter().any(RelayStore::has_undone)
        };
        while self.height() < last_height && (is_busy(self) || self.leftovers().next().is_some()) {
            self.run_for(QUICK_BLOCK_MS);
            self.finish_handovers();
            if self.is_tip_read() && self.now_ms() >= self.env.links.last_sent_ms + quiet_ms {
                self.mine(1);
            }
        }
    }

    fn is_tip_read(&self) -> bool {
        self.env.relay_stores.iter().all(|store| store.height() == self.height())
    }

    fn has_spent_channels(&self) -> bool {
        let mut kept = self.env.relay_stores.iter().flat_map(|store| store.kept_channels());
        kept.any(|it| {
            matches!(self.ledger().output(it.channel.terms().funding), OutputStatus::Spent(_))
        })
    }
}
