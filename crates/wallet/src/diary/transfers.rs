//! Taking a diary's transfers into the history: each once, and with what the chain shows of it.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_wire::Tag;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::deadlines::is_final;

use super::entry::ChannelStage;
use super::reading::{RecalledChannel, RecalledLine};
use crate::Wallet;
use crate::account::Home;
use crate::phone::{Transfer, TransferStatus};
use crate::reading::Facts;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct RecalledTransfers {
    /// The channels whose close the last restore has read. A backup or the chain may show it again.
    closes: BTreeSet<Tag>,
    in_doubt: Vec<DoubtedWithdrawal>,
}

/// The lost phone had drafted its splice, so it is paid if the chain has that funding.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct DoubtedWithdrawal {
    funding: OutPoint,
    transfer: Transfer,
    began_s: u64,
}

impl RecalledTransfers {
    pub fn has_close_of(&self, channel: Tag) -> bool {
        self.closes.contains(&channel)
    }

    pub fn note_ended(&mut self, channels: &[RecalledChannel]) {
        let ended = channels.iter().filter(|it| it.stage == ChannelStage::Over);
        self.closes.extend(ended.map(|it| it.channel.ticket.tag));
    }

    /// Another restore begins, and reads them again.
    pub fn forget_closes(&mut self) {
        self.closes.clear();
    }
}

impl Wallet {
    pub(super) fn recall_transfer(
        &mut self,
        &RecalledLine { place: (volume, _), began_s, is_known, .. }: &RecalledLine,
        mut transfer: Transfer,
        closed: Option<Tag>,
        channels: &[RecalledChannel],
    ) {
        self.account.edit().diary.transfers.closes.extend(closed);
        if is_known {
            return;
        }
        transfer.number = self.account.take_number();
        // The lost phone may have made a withdrawal that it had only begun, so its id stays used.
        if transfer.status == TransferStatus::Withdrawing {
            transfer.status = TransferStatus::Elsewhere;
            let splices = channels.iter().filter(|it| it.withdraws_in == Some(volume));
            let fundings = splices.map(|it| it.channel.terms.funding);
            let in_doubt = &mut self.account.edit().diary.transfers.in_doubt;
            in_doubt.extend(fundings.map(|funding| DoubtedWithdrawal {
                funding,
                transfer,
                began_s,
            }));
        }
        self.turn.recalled_ms.insert(transfer.number, began_s.saturating_mul(1000));
        self.turn.recalled_transfers.push((transfer, closed));
    }

    pub(super) fn follow_recalled_withdrawals(&mut self, facts: &Facts) {
        for at in (0..self.account.diary.transfers.in_doubt.len()).rev() {
            let DoubtedWithdrawal { funding, mut transfer, began_s } =
                self.account.diary.transfers.in_doubt[at];
            let is_its = |home: &&Home| home.channel.terms().funding == funding;
            let home = self.account.homes().chain(self.account.diary.possible_homes()).find(is_its);
            let is_paid = match facts.status(&funding) {
                Some(&OutputStatus::Unspent { height, .. }) => is_final(height, facts.tip),
                Some(OutputStatus::Spent(spend)) => is_final(spend.height, facts.tip),
                Some(OutputStatus::Unknown) | None => false,
            };
            if is_paid || home.is_none() {
                self.account.edit().diary.transfers.in_doubt.remove(at);
            }
            if is_paid {
                transfer.status = TransferStatus::Withdrawn;
                self.account.edit().diary.writer.begin(transfer.number, began_s);
                self.note_transfer(transfer, None);
                self.turn.proved_transfers.push(transfer);
            }
        }
    }
}
