//! What a restore has yet to settle of the diary's transfers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_wire::Tag;

use crate::parts::diary::DoubtedWithdrawal;
use crate::parts::diary::entry::ChannelStage;
use crate::parts::diary::reading::RecalledChannel;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecalledTransfers {
    /// The channels whose close the last restore has read. A backup or the chain may show it again.
    pub closes: BTreeSet<Tag>,
    pub in_doubt: Vec<DoubtedWithdrawal>,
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
