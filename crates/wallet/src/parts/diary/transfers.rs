//! What a restore has yet to settle of the diary's transfers.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_channel::tx::MAX_PAYOUT_COINS;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::{Tag, upgrade};

use crate::parts::diary::StoredDiary;
use crate::parts::diary::entry::{ChannelStage, Entry};
use crate::parts::diary::reading::RecalledChannel;
use crate::parts::diary::writer::Haste;
use crate::records::coins::OwnCoin;
use crate::records::transfer::{Transfer, TransferStatus};

/// A list of so many may lack some, and so cannot prove that its withdrawal is unpaid.
pub(crate) const MAX_SOURCES: usize = 20;
const MAX_IN_FLIGHT: usize = 32;
const MAX_WATCHED_COINS: usize = 2 * MAX_PAYOUT_COINS;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecalledTransfers {
    /// The channels whose close the last restore has read. A backup or the chain may show it again.
    pub closes: BTreeSet<Tag>,
    in_flight: Vec<InFlight>,
    /// All the coins at the address that the diary's history has counted, if it names them.
    #[serde(with = "upgrade::added_since_0_7")]
    known_coins: Option<Vec<OutPoint>>,
    /// The diary no longer has its oldest lines.
    #[serde(with = "upgrade::added_since_0_7")]
    has_let_go: bool,
    /// The plain coins that lost phones had. A leave may have spent them and reached no tower.
    #[serde(with = "upgrade::added_since_0_8")]
    watched_coins: Vec<OwnCoin>,
}

/// A withdrawal, a leave or the fee of a deposit's splice, whose end only the chain can tell.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InFlight {
    /// Of its splice or payout, or null if that is not known. It is paid if the chain has this.
    pub funding: OutPoint,
    /// A fee has the amount that its splice takes in.
    pub transfer: Transfer,
    pub began_s: u64,
    /// It can be paid only by spending one of these.
    #[serde(with = "upgrade::added_since_0_7")]
    pub sources: Vec<Coin>,
    /// The channel that a fee's splice ends.
    #[serde(with = "upgrade::added_since_0_7")]
    pub spliced: Option<Tag>,
}

impl InFlight {
    pub fn withdrawal(transfer: Transfer, began_s: u64, sources: Vec<Coin>) -> Self {
        Self { funding: OutPoint::null(), transfer, began_s, sources, spliced: None }
    }

    /// Whether one transaction could be taken for both.
    pub fn is_like(&self, other: &Transfer, sources: &[Coin]) -> bool {
        (self.transfer.amount, self.transfer.to) == (other.amount, other.to)
            && self.sources.iter().any(|it| sources.contains(it))
    }
}

impl RecalledTransfers {
    pub fn has_close_of(&self, channel: Tag) -> bool {
        self.closes.contains(&channel)
    }

    pub fn known_coins(&self) -> Option<&[OutPoint]> {
        self.known_coins.as_deref()
    }

    pub fn has_let_go(&self) -> bool {
        self.has_let_go
    }

    pub fn in_flight(&self) -> &[InFlight] {
        &self.in_flight
    }

    pub fn watched_coins(&self) -> &[OwnCoin] {
        &self.watched_coins
    }

    pub fn to_ask(&self) -> impl Iterator<Item = OutPoint> {
        let sources = self.in_flight.iter().flat_map(|it| &it.sources).map(|it| it.outpoint);
        let sources = sources.chain(self.watched_coins.iter().map(|it| it.coin.outpoint));
        sources.chain(self.in_flight.iter().map(|it| it.funding).filter(|it| !it.is_null()))
    }

    pub fn note_ended(&mut self, channels: &[RecalledChannel]) {
        let ended = channels.iter().filter(|it| it.stage == ChannelStage::Over);
        self.closes.extend(ended.map(|it| it.channel.ticket.tag));
    }

    /// Another restore begins, and reads them again.
    pub fn forget_closes(&mut self) {
        self.closes.clear();
        self.known_coins = None;
    }
}

impl StoredDiary {
    pub fn recall_coins(&mut self, coins: Option<Vec<OutPoint>>, has_let_go: bool) {
        self.edit().transfers.has_let_go = has_let_go;
        self.edit().transfers.known_coins = coins;
    }

    pub fn tell_sources(&mut self, withdrawal: &Transfer, sources: &[Coin]) {
        let diary = self.edit();
        diary.transfers.in_flight.retain(|it| !it.is_like(withdrawal, sources));
        diary.writer.tell(Entry::Sources(withdrawal.number, sources.to_vec()), None, Haste::Soon);
    }

    pub fn tell_leaving(&mut self, line: Transfer, now_ms: u64) {
        let paid = line.output.expect("a leave from plain coins has one");
        self.edit().writer.tell(Entry::Leaving(now_ms, line, paid), None, Haste::Soon);
    }

    pub fn watch_coins(&mut self, mut coins: Vec<OwnCoin>) {
        coins.truncate(MAX_WATCHED_COINS);
        self.edit().transfers.watched_coins = coins;
    }

    pub fn leave_to_chain(&mut self, new: InFlight) {
        let all = &mut self.edit().transfers.in_flight;
        all.retain(|it| it.funding != new.funding || !it.is_like(&new.transfer, &new.sources));
        all.push(new);
        all.drain(..all.len().saturating_sub(MAX_IN_FLIGHT));
    }

    pub fn note_unpaid(&mut self, at: usize) -> InFlight {
        let open = &mut self.edit().transfers.in_flight[at];
        (open.transfer.status, open.transfer.fee) = (TransferStatus::Elsewhere, 0);
        open.clone()
    }

    pub fn take_in_flight(&mut self, at: usize) -> InFlight {
        self.edit().transfers.in_flight.remove(at)
    }
}
