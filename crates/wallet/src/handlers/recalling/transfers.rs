//! Taking a diary's transfers into the history: each once, and with what the chain shows of it.

use tallyfern_wire::Tag;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::deadlines::is_final;

use crate::borrows::RecallingHandler;
use crate::parts::chain::facts::Facts;
use crate::parts::diary::DoubtedWithdrawal;
use crate::parts::diary::reading::{RecalledChannel, RecalledLine};
use crate::records::home::Home;
use crate::records::transfer::{Transfer, TransferStatus};

impl RecallingHandler<'_> {
    pub(super) fn recall_transfer(
        &mut self,
        &RecalledLine { place: (volume, _), began_s, is_known, ref revisions, .. }: &RecalledLine,
        mut transfer: Transfer,
        closed: Option<Tag>,
        channels: &[RecalledChannel],
    ) {
        // The books go on with the line of a close that the wallet still follows.
        let is_followed = |it: &Home| Some(it.ticket.tag) == closed && !self.diary.has_end_of(it);
        if transfer.status == TransferStatus::Closing && !self.channels.homes().any(is_followed) {
            transfer.status = TransferStatus::Closed;
        }
        self.diary.recall_close(closed.filter(|_| !transfer.is_under_way()));
        if is_known {
            return;
        }
        transfer.number = self.numbers.take();
        // The lost phone may have made a withdrawal that it had only begun, so its id stays used.
        if transfer.status == TransferStatus::Withdrawing {
            transfer.status = TransferStatus::Elsewhere;
            let splices = channels.iter().filter(|it| it.withdraws_in == Some(volume));
            let fundings = splices.map(|it| it.channel.terms.funding);
            self.diary.doubt_withdrawal(fundings, transfer, began_s);
        }
        self.effects.recall_line(transfer.number, began_s.saturating_mul(1000), revisions);
        self.effects.recall_transfer(transfer, closed);
    }

    pub(super) fn follow_recalled_withdrawals(&mut self, facts: &Facts) {
        for at in (0..self.diary.transfers.in_doubt.len()).rev() {
            let DoubtedWithdrawal { funding, mut transfer, began_s } =
                self.diary.transfers.in_doubt[at];
            let is_its = |home: &&Home| home.channel.terms().funding == funding;
            let home = self.channels.homes().chain(self.diary.possible_homes()).find(is_its);
            let is_paid = match facts.status(&funding) {
                Some(&OutputStatus::Unspent { height, .. }) => is_final(height, facts.tip),
                Some(OutputStatus::Spent(spend)) => is_final(spend.height, facts.tip),
                Some(OutputStatus::Unknown) | None => false,
            };
            if is_paid || home.is_none() {
                self.diary.end_doubt(at);
            }
            if is_paid {
                transfer.status = TransferStatus::Withdrawn;
                self.diary.reopen_line(transfer.number, began_s);
                self.noting().note_transfer(transfer, None);
                self.effects.prove_transfer(transfer);
            }
        }
    }
}
