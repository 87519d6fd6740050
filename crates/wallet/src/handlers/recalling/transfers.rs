//! Giving the books what a diary tells of transfers, and what the chain shows of them.

use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};

use crate::borrows::RecallingHandler;
use crate::parts::chain::facts::Facts;
use crate::parts::diary::DoubtedWithdrawal;
use crate::parts::diary::reading::{RecalledChannel, RecalledTransfer};
use crate::records::home::Home;
use crate::records::transfer::{TransferFact, TransferStatus};

impl RecallingHandler<'_> {
    pub(super) fn recall_transfer(
        &mut self,
        RecalledTransfer { mut transfer, closed, place, dating }: RecalledTransfer,
        channels: &[RecalledChannel],
    ) {
        let (volume, began_s) = (place.0, dating.shown_from_ms() / 1000);
        self.diary.recall_close(closed.filter(|_| !transfer.is_under_way()));
        transfer.number = self.numbers.take();
        if transfer.status == TransferStatus::Withdrawing {
            for splice in channels.iter().filter(|it| it.withdraws_in == Some(volume)) {
                let is_before = |it: &&RecalledChannel| {
                    it.index < splice.index
                        && it.withdraws_in != Some(volume)
                        && it.lines.iter().any(|it| it.0 == volume && splice.lines.contains(it))
                };
                let old = channels.iter().filter(is_before).map(|it| it.channel.ticket.tag);
                let funding = splice.channel.terms.funding;
                let doubt = DoubtedWithdrawal { funding, transfer, began_s };
                self.diary.doubt_splice(doubt, old.collect());
            }
        }
        let began_ms = dating.began_s.saturating_mul(1000);
        self.effects.recall_line(transfer.number, began_ms.max(began_s * 1000), &dating.revisions);
        self.effects.learn_of_transfer(TransferFact {
            transfer,
            closed,
            began_s,
            place: Some(place),
        });
    }

    pub fn follow_recalled_withdrawals(&mut self, facts: &Facts) {
        for DoubtedWithdrawal { funding, mut transfer, began_s } in self.diary.transfers.doubts() {
            let is_paid = match facts.status(&funding) {
                Some(&OutputStatus::Unspent { height, .. }) => is_final(height, facts.tip),
                Some(OutputStatus::Spent(spend)) => is_final(spend.height, facts.tip),
                Some(OutputStatus::Unknown) | None => false,
            };
            let is_old = |it: &&Home| self.diary.transfers.comes_before(it.ticket.tag, funding);
            let endings = self.channels.homes().filter(is_old).filter_map(|it| it.report()?.ending);
            let closed_at = endings.filter(|it| it.commitment.is_some()).map(|it| it.height).min();
            if is_paid {
                transfer.status = TransferStatus::Withdrawn;
            } else if closed_at.is_some_and(|height| facts.tip >= height + BURIED_BLOCKS) {
                (transfer.status, transfer.fee) = (TransferStatus::Cancelled, 0);
            } else {
                let is_its = |home: &Home| home.channel.terms().funding == funding;
                let is_kept = self.channels.homes().chain(self.diary.possible_homes()).any(is_its);
                if !is_kept && closed_at.is_none() {
                    self.diary.settle_splice(funding);
                }
                continue;
            }
            self.diary.settle_splice(funding);
            let proof = TransferFact { transfer, closed: None, began_s, place: None };
            self.effects.learn_of_transfer(proof);
        }
    }
}
