//! Several payers for one order, some of whom pay a part.

use tallyfern_wallet::Expiry;
use tallyfern_wire::Amount;

use super::Run;

/// One run in so many has them.
const RUNS: u64 = 11;

impl Run {
    pub(super) fn has_orders(&self) -> bool {
        self.mix.shape.seed % RUNS == RUNS - 1
    }

    pub(super) fn compete(&mut self, (first, to): (usize, usize), price: Amount, expiry: Expiry) {
        let sale = (self.below(u64::MAX), price);
        for rank in 0..=self.below(3) {
            let from = Some(self.any_phone()).filter(|&it| rank > 0 && it != to).unwrap_or(first);
            let amount = if self.chance(0.2) { price.div_ceil(2) } else { price };
            let delay_ms = if rank == 0 { 0 } else { self.scale(1, 20_000) };
            self.after(delay_ms, move |run| {
                if let Ok(id) = run.world.pay_order((from, to), sale, amount, expiry) {
                    run.haggle(from, to, id);
                }
            });
        }
    }
}
