//! What a node says of itself.
//!
//! In an upgrade, the new `deploy` reads old nodes. So a field that is added needs a default.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::deadlines::{DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS};
use tallyfern_wire::features::Features;
use tallyfern_wire::{Amount, GroupId, Height, RelayId, TowerId, directory};

use crate::{Breaches, Latencies, Load, Membership, Traffic, Usage};

/// At two seconds a block: ten minutes, an hour, six hours, a day, and all the rest.
pub const EXPIRY_BANDS: [Height; 5] = [300, 1800, 10_800, DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS];
const SLOW_FSYNC_MS: u64 = 200;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The release.
    pub version: String,
    /// The optional features that it runs with, whether or not they are on.
    #[serde(default)]
    pub features: Features,
    /// A random number that is drawn at each start.
    pub run: u32,
    pub uptime_ms: u64,
    pub disk: Disk,
    /// Those that it has set aside in its data folder, and that nobody has deleted yet.
    #[serde(default)]
    pub damaged_stores: usize,
    /// The synced writes of a replica or a tower since it started.
    #[serde(default)]
    pub fsyncs: u64,
    /// What one of those takes now.
    #[serde(default)]
    pub fsync_ms: u64,
    #[serde(default)]
    pub usage: Usage,
    /// Why it lacks a later directory that it has seen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_refusal: Option<String>,
    #[serde(flatten)]
    pub role: Role,
}

/// The file system of the node's data folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Disk {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "role", rename_all = "lowercase")]
pub enum Role {
    Chain(ChainStatus),
    Tower(TowerStatus),
    Relay(RelayStatus),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChainStatus {
    pub height: Height,
    /// `None` while mining is paused.
    pub block_ms: Option<u64>,
    pub mempool_txs: u64,
    pub fee_rate: Amount,
    #[serde(default)]
    pub block_slots: u64,
    /// Of those, what the recent blocks that this replica mined have used on average.
    #[serde(default)]
    pub used_slots: u64,
    /// `None` from a release before 0.7.0. Only a leader has a mempool, and so a fee rate.
    #[serde(default)]
    pub replica: Option<Membership>,
    /// From a leader: that of the directory which it hands out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_serial: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TowerStatus {
    pub id: TowerId,
    pub group: GroupId,
    /// No phone uses its group yet.
    #[serde(default)]
    pub is_joining: bool,
    /// A claim takes three towers of its group.
    #[serde(default)]
    pub has_witnesses: bool,
    /// The retiring towers whose records it has on its disk, as far as they are its group's to keep.
    #[serde(default)]
    pub inherited_from: Vec<TowerId>,
    pub directory_serial: u32,
    pub height: Height,
    /// It had the chain's tip a moment ago. If not, it acknowledges nothing.
    pub is_fresh: bool,
    /// The chain never had a block that this node has read, so the node waits.
    #[serde(default)]
    pub chain_lacks_blocks: bool,
    /// Its disk has room, takes writes, and does not hang.
    pub is_writable: bool,
    /// It has caught up with every mate since it started.
    pub is_refilled: bool,
    /// Its store has once done so, perhaps before this start.
    #[serde(default)]
    pub was_refilled: bool,
    /// A damaged store that it has set aside may have records that it lacks.
    #[serde(default)]
    pub is_salvaging: bool,
    /// The towers of its group that it has no link to.
    #[serde(default)]
    pub mates_unreached: Vec<TowerId>,
    pub records: u64,
    pub record_bytes: u64,
    pub quota_bytes: u64,
    /// What the relay that uses the most has stored, and may store.
    pub fullest_relay_bytes: u64,
    pub relay_quota_bytes: u64,
    /// How full the fullest quota for diaries is.
    #[serde(default)]
    pub diary_quota_percent: u64,
    /// Until a quota or its disk is full, at the pace of the last week or two. `None` in its first
    /// hour, and while it does not grow.
    #[serde(default)]
    pub days_left: Option<u64>,
    /// Its coins for fees. `None` if the chain did not say.
    pub fee_coins: Option<Tally>,
    /// Penalties and claims that are yet to confirm.
    pub open_cases: u64,
    /// Until the nearest deadline among them.
    pub case_blocks_left: Option<Height>,
    pub breaches: Breaches,
}

/// One replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayStatus {
    pub id: RelayId,
    pub replica: usize,
    pub replicas: usize,
    pub directory_serial: u32,
    pub listed_as: directory::RelayStatus,
    /// The last block that the relay has committed to this replica.
    pub height: Height,
    pub term: u64,
    /// It has yet to catch up after its start (R17).
    pub is_recovering: bool,
    /// It has found damage in its store, which it still uses.
    #[serde(default)]
    pub is_damaged: bool,
    /// It is recovering from nothing, as it has set a damaged store aside.
    #[serde(default)]
    pub is_refilling: bool,
    /// It has recovered, knows a leader, and its disk responds.
    pub is_ready: bool,
    /// The replica that this one has marked as away. The other two are then a pair.
    #[serde(default)]
    pub replica_away: Option<usize>,
    /// Its config names four replicas, and it does not know yet that the fourth counts.
    #[serde(default)]
    pub is_growing: bool,
    /// How many moves of its replicas its config has.
    #[serde(default)]
    pub moves: u32,
    /// It leads, and serves nobody until it has had the chain's tip.
    #[serde(default)]
    pub awaits_chain: bool,
    /// The chain never had a block that this node has read, so the node waits.
    #[serde(default)]
    pub chain_lacks_blocks: bool,
    /// The chain has not answered this process since it started, or for several seconds.
    #[serde(default)]
    pub is_cut_off_from_chain: bool,
    /// The other replicas whose public ports it cannot dial.
    #[serde(default)]
    pub mates_unreached: Vec<usize>,
    /// Until a phone that has summoned the relay can take its whole channel, if that is still open.
    #[serde(default)]
    pub summons_blocks_left: Option<Height>,
    /// Only from the replica that serves.
    pub leader: Option<Box<LeaderStatus>>,
}

/// Totals count from the moment when this replica took the lead.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaderStatus {
    /// The replicas that take its log as it grows, itself included.
    pub replicas_in_step: usize,
    /// Which replica handed it the lead, and why. In words that follow the leader's name.
    #[serde(default)]
    pub took_over: Option<String>,
    /// Each path that is cut or slow, and that a follower stands in for. In such words too.
    #[serde(default)]
    pub detours: Vec<String>,
    /// It had the chain's tip a moment ago. If not, it forwards nothing.
    pub is_fresh: bool,
    pub phones_online: u64,
    #[serde(default)]
    pub phones_waiting: Waiting,
    /// Those that waited as long, and left with a payment that is still held.
    #[serde(default)]
    pub phones_gave_up: Waiting,
    /// Since it last greeted a phone. `None` if it has greeted none.
    #[serde(default)]
    pub last_phone_ms: Option<u64>,
    /// The phones that have had a channel here, by the features in their last hello.
    #[serde(default)]
    pub phones_by_features: BTreeMap<String, u64>,
    /// Why its push gateway takes no tokens, while that is so.
    #[serde(default)]
    pub push_failure: Option<String>,
    /// With phones and relays, closing ones included.
    pub channels: u64,
    /// Of those, the ones that have ended.
    #[serde(default)]
    pub closing_channels: u64,
    /// For new phones, by its directory.
    #[serde(default)]
    pub weight: Option<u8>,
    #[serde(default)]
    pub currency: Option<Currency>,
    /// In blocks, by its directory.
    #[serde(default)]
    pub penalty_window: u16,
    /// The height from which it closes its channels from before 0.7.0, while it has any.
    #[serde(default)]
    pub old_channels_close_at: Option<Height>,
    /// Its own phones' undecided payments, one entry for each of [`EXPIRY_BANDS`].
    pub held: Vec<HeldBand>,
    /// Those of them that are unspent notes in purses, and pay nobody yet.
    #[serde(default)]
    pub notes: Tally,
    /// Until the expiry of the most urgent payment that is forwarded and undecided.
    pub lock_blocks_left: Option<Height>,
    /// That payment is past its claim timeout.
    #[serde(default)]
    pub has_overdue_lock: bool,
    /// Payments to its own phones.
    pub mailbox_letters: u64,
    pub saved: u64,
    pub delivered: Tally,
    pub refunded: Tally,
    /// Those refunds whose payee may have been paid too.
    pub refunded_in_doubt: Tally,
    /// Under every leader.
    #[serde(default)]
    pub all_time: Endings,
    /// The offers that it has turned down, by their reasons.
    #[serde(default)]
    pub rejected: BTreeMap<String, u64>,
    /// Its recent rejections for lack of funds.
    #[serde(default)]
    pub shortages: Vec<Shortage>,
    /// From a phone's hello until all that waited for it is decided. For a phone that is online, from
    /// a letter's arrival.
    pub wake_to_paid: Latencies,
    /// Phones that left, or were cut off, before that.
    pub wakes_unpaid: u64,
    #[serde(default)]
    pub claims: Claims,
    /// Each payment's wait, divided into steps.
    #[serde(default)]
    pub traffic: Traffic,
    /// The same for the last minute or so.
    #[serde(default)]
    pub recent_traffic: Traffic,
    /// How often this replica has begun to lead in the last minute.
    #[serde(default)]
    pub recent_terms: usize,
    /// `None` where the system does not tell.
    #[serde(default)]
    pub load: Option<Load>,
    /// How long those had waited.
    #[serde(default)]
    pub waits_in_vain: Latencies,
    pub liquidity: Liquidity,
    pub peers: Vec<Peer>,
    /// Those that should run, by its directory.
    #[serde(default)]
    pub towers: Vec<TowerId>,
    /// The towers that it has no link to, or that have long owed an answer and said nothing.
    pub towers_unreached: Vec<TowerId>,
    /// The groups in which that leaves no quorum.
    #[serde(default)]
    pub groups_unreached: Vec<GroupId>,
    /// That is so of every group that serves.
    #[serde(default)]
    pub reaches_no_group: bool,
    /// The groups whose towers have all come back without their disks, since it took the lead.
    #[serde(default)]
    pub groups_emptied: Vec<GroupId>,
    /// Old states that its phones or other relays have published.
    pub breaches: Breaches,
    /// Old states of its own.
    pub own_breaches: Breaches,
    /// The block that has the first of all those.
    #[serde(default)]
    pub first_own_breach: Option<Height>,
    /// While it is draining, retired or abandoned.
    pub remains: Option<Remains>,
    /// How it knows that all its disks are old. It then serves nobody.
    #[serde(default)]
    pub old_disks: Option<String>,
    /// Since all its replicas started, no tower or relay has answered whether they are. It serves nobody.
    #[serde(default)]
    pub is_unconfirmed: bool,
}

/// The batches of claim locks that a leader has offered its payees, by their way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// Drafted blank and then backed, which saves a round trip.
    pub short: u64,
    /// Drafted after their locks upstream.
    pub long: u64,
    /// Signed blank. Their payments then take the long way.
    pub missed: u64,
}

impl Claims {
    /// Adds what one leader has counted between two of its reports.
    pub fn add_since(&mut self, now: Self, before: Self) {
        self.short += now.short.saturating_sub(before.short);
        self.long += now.long.saturating_sub(before.long);
        self.missed += now.missed.saturating_sub(before.missed);
    }
}

/// The phones that have long waited for their greeting, or for the payments that they woke to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub phones: u64,
    /// Those that they still lack.
    pub payments: u64,
}

impl Waiting {
    /// From a phone's first hello.
    pub const AFTER_MS: u64 = 10_000;
}

/// How many of its phones' payments have ended in each way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endings {
    pub delivered: u64,
    pub refunded: u64,
}

/// A run of payments that were rejected, as one relay lacked the funds to deliver them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// The payer's relay itself, or the payee's.
    pub at: RelayId,
    pub payments: u64,
    pub smallest: Amount,
}

impl Shortage {
    /// A run ends after this long with no rejection.
    pub const ENDS_AFTER_MS: u64 = 120_000;
}

/// So many things, worth so much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub amount: Amount,
}

impl Tally {
    pub fn one(amount: Amount) -> Self {
        Self { count: 1, amount }
    }
}

/// A figure for operators must never stop a node, so these saturate.
impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.amount = self.amount.saturating_add(other.amount);
    }
}

impl std::ops::SubAssign for Tally {
    fn sub_assign(&mut self, other: Self) {
        self.count = self.count.saturating_sub(other.count);
        self.amount = self.amount.saturating_sub(other.amount);
    }
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut sum = Self::default();
        tallies.for_each(|tally| sum += tally);
        sum
    }
}

/// The payments whose cutoff is within so many blocks, and that are in no earlier band.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldBand {
    pub within_blocks: Height,
    #[serde(flatten)]
    pub payments: Tally,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liquidity {
    /// All that it has outside channels.
    pub coins: Amount,
    /// The part of that which it keeps for fees.
    pub fee_reserve: Amount,
    /// What it can still send over its trunks.
    pub trunk_spare: Amount,
    /// What it holds for other relays' phones.
    pub owed: Amount,
    /// The least with which it can deliver all that it has saved.
    #[serde(default)]
    pub needed: Amount,
    /// What its funds and its side of its trunks are worth beyond that.
    #[serde(default)]
    pub free: Amount,
    /// It has less than it needs, or has lacked funds in the last few blocks.
    pub is_short: bool,
    /// What its phones' closes and splices have cost it in the last day.
    #[serde(default)]
    pub daily_loss: Amount,
    #[serde(default)]
    pub loss_bound: Amount,
    /// It takes no new phones.
    #[serde(default)]
    pub is_past_loss_bound: bool,
}

/// Another relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub relay: RelayId,
    /// Not if it has long owed an answer and said nothing.
    pub is_linked: bool,
    /// By this relay's directory: it is neither retired nor abandoned.
    #[serde(default)]
    pub should_serve: bool,
    pub open_trunks: u64,
    pub spare: Amount,
    pub owed: Amount,
}

/// What keeps a draining or retired relay from being stopped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    pub channels: u64,
    pub trunks: u64,
    /// Ended channels and trunks that are not yet buried.
    pub closing: u64,
    /// Undecided ones, either way.
    pub payments: u64,
}

impl LeaderStatus {
    /// Without unspent notes.
    pub fn held_payments(&self) -> Tally {
        let mut held: Tally = self.held.iter().map(|band| band.payments).sum();
        held -= self.notes;
        held
    }

    /// Those of its channels that are open, and are no trunks.
    pub fn phone_channels(&self) -> u64 {
        let trunks: u64 = self.peers.iter().map(|peer| peer.open_trunks).sum();
        self.channels.saturating_sub(self.closing_channels + trunks)
    }
}

impl Status {
    /// A payment waits for about ten fsyncs in a row.
    pub fn has_slow_disk(&self) -> bool {
        self.fsync_ms >= SLOW_FSYNC_MS
    }

    /// Whether the node's version is older than `release`.
    pub fn is_before(&self, release: [u32; 2]) -> bool {
        self.version.split('.').map_while(|it| it.parse::<u32>().ok()).lt(release)
    }

    /// The `deploy drain-payments` of 0.8.0 gives the replicas of a release before 0.7.0 the serial 0.
    pub(crate) fn is_draining_payments(&self) -> bool {
        matches!(&self.role, Role::Relay(it) if it.directory_serial == 0) && self.is_before([0, 7])
    }

    pub fn height(&self) -> Height {
        match &self.role {
            Role::Chain(chain) => chain.height,
            Role::Tower(tower) => tower.height,
            Role::Relay(relay) => relay.height,
        }
    }

    pub fn chain_lacks_blocks(&self) -> bool {
        match &self.role {
            Role::Chain(_) => false,
            Role::Tower(tower) => tower.chain_lacks_blocks,
            // A follower reads the chain only now and then, so its word may be old.
            Role::Relay(relay) => relay.chain_lacks_blocks && relay.outages().next().is_some(),
        }
    }

    pub fn directory_serial(&self) -> Option<u32> {
        match &self.role {
            Role::Chain(_) => None,
            Role::Tower(tower) => Some(tower.directory_serial),
            Role::Relay(relay) => Some(relay.directory_serial),
        }
    }
}
