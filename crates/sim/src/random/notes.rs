//! Buyers that keep purses and pay from them, some with a modified app.

use tallyfern_wallet::AcceptError;
use tallyfern_wire::purse::{SealedTender, TenderError};

use super::Run;
use crate::Party;

impl Run {
    pub(super) fn open_market(&mut self) {
        if !self.mix.shape.has_market() {
            return;
        }
        (0..self.mix.shape.phones).for_each(|phone| self.keep_purse(phone));
        let cheating = self.pick(&[0.0, 0.0, 0.3]);
        self.sell(cheating);
    }

    /// A wallet may lack the money or the channel, or be read-only.
    fn keep_purse(&mut self, phone: usize) {
        let (amount, cap) =
            (self.pick(&[0, 40, 3000, 3000, 3000]), self.pick(&[500, 100_000, 100_000]));
        let blocks = self.world.margins().cutoff_blocks() + self.pick(&[0, 40, 150]);
        let payee = self.chance(0.4).then(|| self.any_phone());
        self.world.keep_purse(phone, amount, blocks, payee).ok();
        self.world.with_wallet(phone, |wallet| wallet.set_note_cap(cap)).ok();
    }

    fn sell(&mut self, cheating: f64) {
        let (from, to, amount) = (self.any_phone(), self.any_phone(), self.scale(1, 2000));
        let code = match self.chance(cheating) {
            true => self.world.pay_and_forget(from, to, amount),
            false => self.world.pay_from_purse(from, to, amount),
        };
        match code {
            Ok(code) => {
                if self.chance(0.8) {
                    self.show_notes(to, &code);
                }
                let delay_ms = self.scale(500, 100_000);
                self.after(delay_ms, move |run| run.show_notes(to, &code));
            }
            Err(_) if self.chance(0.3) => self.keep_purse(from),
            Err(_) => {}
        }
        let gap_ms = self.below(self.mix.pay_gap_ms);
        self.after(gap_ms, move |run| run.sell(cheating));
    }

    fn show_notes(&mut self, payee: usize, code: &SealedTender) {
        let to = if self.chance(0.9) { payee } else { self.any_phone() };
        let answer = self.world.accept_notes(to, code);
        let is_sound = match &answer {
            Err(AcceptError::Notes(TenderError::UnknownRelay(relay))) => {
                self.world.wallet(to).directory().relay(*relay).is_none()
            }
            Err(AcceptError::Notes(cause)) => *cause == TenderError::NotMine && to != payee,
            _ => to == payee,
        };
        if !is_sound {
            self.world.env.find(Party::Phone(to), "R30", format_args!("notes get {answer:?}"));
        }
        self.count(match answer {
            Ok(it) if it.is_confirmed => "sales in bound notes",
            Ok(_) => "sales in open notes",
            Err(_) => "notes refused",
        });
    }
}
