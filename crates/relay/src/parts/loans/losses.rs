//! What phones' closes and splices have cost the relay in the last day. They cost a stranger nothing.

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::{Amount, Height, PhoneId, Tag};

use crate::store::{LoadError, PagedTable, Prefix, Table, stored};

const DAY_BLOCKS: Height = DEFAULT_EXPIRY_BLOCKS;
const HOUR_BLOCKS: Height = DAY_BLOCKS / 24;

pub(crate) struct Losses {
    /// By the first height of each hour.
    by_hour: Table<Height, Amount>,
    /// How much of each close is counted.
    by_close: Table<Tag, Amount>,
    /// A member with none came before these were kept.
    accounts: PagedTable<PhoneId, LossAccount>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LossAccount {
    pub tenure: Tenure,
    /// What its channel cost to open.
    pub opening_fees: Amount,
    /// Channels that it has closed without having used them.
    pub idle_closes: DailyCount,
    /// Splices at the relay's cost, while that was past its bound.
    pub late_splices: DailyCount,
    /// The relay is closing this to take room back, which a stranger's letter can bring about.
    pub taken_back: Option<Tag>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) enum Tenure {
    #[default]
    None,
    /// Its channel opened then. A splice does not count.
    Since(Height),
    /// Its last channel lasted a day, or was taken back.
    Earned,
    /// It came before these records were kept.
    Older,
}

impl Tenure {
    pub fn is_established(self, height: Height) -> bool {
        match self {
            Self::None => false,
            Self::Since(opened) => height >= opened + DAY_BLOCKS,
            Self::Earned | Self::Older => true,
        }
    }
}

/// It starts again a day after the first that it has counted.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DailyCount {
    count: u32,
    since: Height,
}

impl DailyCount {
    pub fn at(self, height: Height) -> u32 {
        if height < self.since + DAY_BLOCKS { self.count } else { 0 }
    }

    /// Blocks since the first.
    pub fn age(self, height: Height) -> Height {
        height.saturating_sub(self.since)
    }

    pub fn add(&mut self, height: Height) {
        let count = self.at(height);
        *self = Self { count: count + 1, since: if count == 0 { height } else { self.since } };
    }
}

stored!(Losses: by_hour, by_close, accounts);

impl Losses {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self {
            by_hour: Table::load(state, Prefix::LossesByHour)?,
            by_close: Table::load(state, Prefix::LossesByClose)?,
            accounts: PagedTable::open(state, Prefix::Accounts)?,
        })
    }

    pub fn of_last_day(&self, height: Height) -> Amount {
        self.by_hour.range(first_hour(height)..).sum()
    }

    pub fn add(&mut self, height: Height, amount: Amount) {
        let hours = self.by_hour.iter().map(|(&hour, _)| hour);
        for hour in Vec::from_iter(hours.take_while(|&hour| hour < first_hour(height))) {
            self.by_hour.remove(&hour);
        }
        let hour = height - height % HOUR_BLOCKS;
        self.by_hour.insert(hour, self.by_hour.get(&hour).unwrap_or(&0) + amount);
    }

    /// `so_far` grows as a close goes on. Tells whether this is the first of it.
    pub fn add_close(&mut self, height: Height, tag: Tag, so_far: Amount) -> bool {
        let counted = self.by_close.get(&tag).copied();
        if counted < Some(so_far) {
            self.add(height, so_far - counted.unwrap_or(0));
            self.by_close.insert(tag, so_far);
        }
        counted.is_none()
    }

    pub fn forget_close(&mut self, tag: &Tag) {
        self.by_close.remove(tag);
    }

    pub(super) fn account(&self, phone: &PhoneId) -> Option<LossAccount> {
        self.accounts.get(phone).copied()
    }

    pub(super) fn set_account(&mut self, phone: PhoneId, account: LossAccount) {
        self.accounts.insert(phone, account);
    }
}

fn first_hour(height: Height) -> Height {
    (height + 1).saturating_sub(DAY_BLOCKS + HOUR_BLOCKS)
}
