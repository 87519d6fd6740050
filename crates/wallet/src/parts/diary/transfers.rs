//! What a restore has yet to settle of the diary's transfers.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_wire::{Tag, upgrade};

use crate::parts::diary::entry::ChannelStage;
use crate::parts::diary::reading::RecalledChannel;
use crate::parts::diary::{DoubtedWithdrawal, StoredDiary};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecalledTransfers {
    /// The channels whose close the last restore has read. A backup or the chain may show it again.
    pub closes: BTreeSet<Tag>,
    pub in_doubt: Vec<DoubtedWithdrawal>,
    /// By the funding of each, the earlier channels of its line. A close of one rules it out.
    #[serde(with = "upgrade::added_since_0_7")]
    earlier: BTreeMap<OutPoint, Vec<Tag>>,
}

impl RecalledTransfers {
    pub fn has_close_of(&self, channel: Tag) -> bool {
        self.closes.contains(&channel)
    }

    pub fn doubts(&self) -> Vec<DoubtedWithdrawal> {
        self.in_doubt.clone()
    }

    pub fn comes_before(&self, channel: Tag, funding: OutPoint) -> bool {
        self.earlier.get(&funding).is_some_and(|it| it.contains(&channel))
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

impl StoredDiary {
    pub fn doubt_splice(&mut self, doubt: DoubtedWithdrawal, earlier: Vec<Tag>) {
        self.settle_splice(doubt.funding);
        self.edit().transfers.earlier.insert(doubt.funding, earlier);
        self.doubt_withdrawal([doubt.funding].into_iter(), doubt.transfer, doubt.began_s);
    }

    pub fn settle_splice(&mut self, funding: OutPoint) {
        self.edit().transfers.earlier.remove(&funding);
        if let Some(at) = self.transfers.in_doubt.iter().position(|it| it.funding == funding) {
            self.end_doubt(at);
        }
    }
}
