//! Payers that change their minds, and that show their tickets again and again.

use tallyfern_wallet::{AcceptError, Span, Wishes};
use tallyfern_wire::payment::ticket::TicketError;

use super::Run;
use crate::Party;

/// One run in so many has them.
const RUNS: u64 = 3;

impl Run {
    pub(super) fn haggle(&mut self, from: usize, to: usize, id: u64) {
        if !self.mix.shape.seed.is_multiple_of(RUNS) {
            return;
        }
        let send_within =
            self.chance(0.15).then(|| Span::from_seconds(1 + self.below(10)).duration());
        let wishes = Wishes { ticket: self.chance(0.7), send_within };
        self.world.with_wallet(from, |wallet| wallet.wish(id, wishes)).ok();
        if self.chance(0.25) {
            let delay_ms = self.scale(1, 8000);
            self.after(delay_ms, move |run| run.world.cancel(from, id));
        }
        for _ in 0..3 {
            let delay_ms = self.scale(500, 100_000);
            self.after(delay_ms, move |run| run.show_ticket(from, to, id));
        }
    }

    fn show_ticket(&mut self, from: usize, payee: usize, id: u64) {
        let Some(ticket) = self.world.ticket(from, id) else { return };
        let to = if self.chance(0.8) { payee } else { self.any_phone() };
        let answer = self.world.accept(to, &ticket, Some(Span::from_seconds(1)));
        let is_sound = match &answer {
            Err(AcceptError::Ticket(TicketError::OtherPayee)) => to != payee,
            Err(AcceptError::Ticket(TicketError::Unsigned)) => {
                !self.world.env.history.cheats.is_empty()
            }
            _ => to == payee,
        };
        if !is_sound {
            self.world.env.find(Party::Phone(to), "R29", format_args!("{id} gets {answer:?}"));
        }
        self.count(if answer.is_ok() { "tickets accepted" } else { "tickets refused" });
    }
}
