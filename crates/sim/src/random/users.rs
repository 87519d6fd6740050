//! What the phones' users do: wake, sleep and pay.

use tallyfern_wallet::Expiry;

use super::Run;
use crate::Party;

/// About as many frames as a wake that both pays and claims.
const MOST_FRAMES: u64 = 18;

impl Run {
    pub(super) fn start_users(&mut self) {
        for phone in 0..self.mix.shape.phones {
            if self.mix.opens_late {
                self.world.open(phone);
            }
            let delay_ms = self.below(2000);
            self.after(delay_ms, move |run| run.wake(phone));
        }
        self.pay();
    }

    /// A close is the remedy for a relay that lies, and shows what its phones really own.
    pub(super) fn leave_liars(&mut self) {
        self.world.env.fuses.clear();
        self.world.env.history.liars_have_reformed = true;
        for phone in 0..self.mix.shape.phones {
            let relay = Party::Replica(self.world.wallet(phone).relay().0, 0);
            if self.world.env.history.cheats.contains(&relay) {
                // A phone that has handed over takes no orders.
                self.world.finish_handover(phone);
                // It may have no channel left.
                self.world.close(phone).ok();
            }
        }
    }

    fn wake(&mut self, phone: usize) {
        if self.chance(self.mix.cuts) {
            let frames = 1 + self.below(MOST_FRAMES);
            self.world.cut_after(phone, frames as u32);
            self.count("wakes that are cut");
        }
        self.world.wake(phone);
        let awake_ms = self.scale(200, self.mix.awake_ms);
        self.after(awake_ms, move |run| run.sleep(phone));
    }

    fn sleep(&mut self, phone: usize) {
        match self.chance(self.mix.silences) {
            true => self.world.vanish(phone),
            false => self.world.sleep(phone),
        }
        let asleep_ms = self.scale(200, self.mix.asleep_ms);
        self.after(asleep_ms, move |run| run.wake(phone));
    }

    fn pay(&mut self) {
        let from = self.any_phone();
        self.pay_from(from);
        let gap_ms = self.below(self.mix.pay_gap_ms);
        self.after(gap_ms, Run::pay);
    }

    pub(super) fn pay_from(&mut self, from: usize) {
        let to = self.any_phone();
        let to = if from == to && self.chance(0.9) { (to + 1) % self.mix.shape.phones } else { to };
        for _ in 0..self.pick(&[1, 1, 1, 1, 2, 4]) {
            let blocks = self.world.margins().cutoff_blocks()
                + self.below(self.mix.lifetime_blocks.into()) as u32;
            let at = Expiry::At(self.world.height() + blocks);
            let expiry = self.pick(&[Expiry::After(blocks), Expiry::After(blocks), at]);
            let least = self.pick(&[1, 1000, 1000, 1000]);
            let amount = self.scale(least, self.mix.largest_amount);
            // A wallet may lack the money or the channel.
            if self.has_orders() {
                self.compete((from, to), amount, expiry);
            } else if let Ok(id) = self.world.pay(from, to, amount, expiry) {
                self.haggle(from, to, id);
            }
        }
    }
}
