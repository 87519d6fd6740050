//! Room that belongs to one funded channel, or to its diary. Only its relay gives it, on its own link.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::diary::DiaryName;
use tallyfern_wire::tower::{Grant, GrantSum};
use tallyfern_wire::{RelayId, Tag, codec};

use super::room::{Cargo, Resize};
use super::{Archive, DiskState, keys};
use crate::store::{Result, Store};

pub(super) const GRANT_BYTES: u64 = 64 << 10;
/// A payment's pages are larger than its records. With this, both grants last for as many payments.
const DIARY_GRANT_BYTES: u64 = 4 * GRANT_BYTES;
/// This part of a relay's grants is kept for phones that have had one, as each splice needs another.
const RENEWALS_PART: u64 = 4;

impl Cargo {
    pub(super) fn grant_bytes(self) -> u64 {
        match self {
            Self::Records => GRANT_BYTES,
            Self::Pages => DIARY_GRANT_BYTES,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Holder {
    /// With its stamp key.
    Shelf(Tag, VerifyKey),
    Diary(DiaryName),
    /// A channel's first. Each later one takes its place, and so needs no room.
    Bulletin(Tag),
}

/// What has become of a grant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Granted {
    Kept,
    /// Its channel is closed, or has one for another diary.
    Needless,
    NoRoom,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Holding {
    /// Those for which it was given, until they are buried. A diary can have several.
    channels: u64,
    /// Of the one shelf that draws on it.
    stamp_key: Option<VerifyKey>,
    drawn_bytes: u64,
    /// The holder's size after its last draw.
    size_bytes: u64,
}

impl Holding {
    /// What is still drawn once its holder has this size. The holder has freed the difference, or has
    /// grown by it while there was shared room again.
    fn drawn_at(&self, size_bytes: u64) -> u64 {
        self.drawn_bytes.saturating_sub(self.size_bytes.abs_diff(size_bytes))
    }
}

impl<S: Store> Archive<S> {
    fn holding(&self, key: &[u8]) -> Result<Option<Holding>> {
        Ok(self.staged.get(key)?.map(|row| codec::decode(&row)).transpose()?)
    }

    pub(super) fn has_grant_for_diary(&self, diary: &DiaryName, relay: RelayId) -> Result<bool> {
        Ok(self.holding(&keys::diary_grant(diary, relay))?.is_some())
    }

    pub(super) fn left_in_diarys_grant(
        &self,
        (diary, relay): (&DiaryName, RelayId),
        size_bytes: u64,
    ) -> Result<u64> {
        let holding = self.holding(&keys::diary_grant(diary, relay))?;
        Ok(holding.map_or(0, |it| DIARY_GRANT_BYTES.saturating_sub(it.drawn_at(size_bytes))))
    }

    pub fn grant_sum(&self, relay: RelayId) -> Result<GrantSum> {
        let row = self.staged.get(&keys::grant_sum(relay))?;
        Ok(row.map(|row| codec::decode(&row)).transpose()?.unwrap_or_default())
    }

    /// The sum is written in the grant's batch, so no crash can keep one without the other.
    pub fn take_grant(&mut self, relay: RelayId, grant: Grant) -> Result<Granted> {
        let granted = self.keep_grant(relay, grant)?;
        if granted != Granted::NoRoom && self.disk != DiskState::Failed {
            let mut sum = self.grant_sum(relay)?;
            sum.add(&grant);
            self.staged.put(keys::grant_sum(relay), codec::encode(&sum));
        }
        Ok(granted)
    }

    fn keep_grant(&mut self, relay: RelayId, grant: Grant) -> Result<Granted> {
        let Grant { tag, diary, is_renewal } = grant;
        let account = (relay, if diary.is_some() { Cargo::Pages } else { Cargo::Records });
        let of_channel = keys::grant(&tag, account);
        if let Some(row) = self.staged.get(&of_channel)? {
            // A phone can name any number of diaries.
            let is_same = diary.is_none_or(|name| row == name.0);
            return Ok(if is_same { Granted::Kept } else { Granted::Needless });
        }
        if self.spent(&tag)?.is_some() {
            return Ok(Granted::Needless);
        }
        let key = diary.map_or(of_channel.clone(), |name| keys::diary_grant(&name, relay));
        let (earlier, most) = (self.holding(&key)?, self.most_grants());
        let most = if is_renewal { most } else { most - most / RENEWALS_PART };
        let has_room = earlier.is_some() || self.allotment(account).grants < most;
        if !has_room || self.disk != DiskState::Sound {
            return Ok(Granted::NoRoom);
        }
        let mut holding = earlier.unwrap_or_default();
        holding.channels += 1;
        self.staged.put(key, codec::encode(&holding));
        diary.inspect(|name| self.staged.put(of_channel, name.0.into()));
        self.edit_allotment(account, |it| it.grants += u64::from(earlier.is_none()));
        Ok(Granted::Kept)
    }

    pub(super) fn draw_on_grant(&mut self, holder: Holder, resize: Resize) -> Result<bool> {
        let (key, stamp_key) = match holder {
            Holder::Shelf(tag, key) => (keys::grant(&tag, resize.account), Some(key)),
            Holder::Diary(name) => (keys::diary_grant(&name, resize.account.0), None),
            Holder::Bulletin(tag) => return self.take_bulletins_place(&tag, resize.account.0),
        };
        let is_own = |it: &Holding| it.stamp_key.is_none() || it.stamp_key == stamp_key;
        let Some(old) = self.holding(&key)?.filter(is_own) else { return Ok(false) };
        let drawn_bytes =
            (old.drawn_at(resize.old_bytes) + resize.new_bytes).saturating_sub(resize.old_bytes);
        if drawn_bytes > resize.account.1.grant_bytes() {
            return Ok(false);
        }
        let new = Holding { stamp_key, drawn_bytes, size_bytes: resize.new_bytes, ..old };
        self.staged.put(key, codec::encode(&new));
        self.edit_allotment(resize.account, |it| {
            it.drawn_bytes = it.drawn_bytes.saturating_sub(old.drawn_bytes) + drawn_bytes;
        });
        Ok(true)
    }

    /// A channel's grant has one place that nothing else can fill, as an old image of its phone would
    /// forfeit the channel for want of a bulletin (R8).
    fn take_bulletins_place(&mut self, tag: &Tag, relay: RelayId) -> Result<bool> {
        let place = keys::bulletins_place(tag, relay);
        let is_free = self.holding(&keys::grant(tag, (relay, Cargo::Records)))?.is_some()
            && self.staged.get(&place)?.is_none();
        if is_free {
            self.staged.put(place, vec![1]);
        }
        Ok(is_free)
    }

    /// For a channel that is buried. Its diary stays, and so does a grant that has pages in it.
    pub(super) fn end_grants(&mut self, tag: &Tag) -> Result<()> {
        let rows: Vec<_> = self.staged.range(keys::grants_of(tag)).collect::<Result<_>>()?;
        for (of_channel, row) in rows {
            let account @ (relay, cargo) = keys::grants_account(&of_channel)?;
            let key = match cargo {
                Cargo::Records => of_channel.clone(),
                Cargo::Pages => keys::diary_grant(&DiaryName(keys::field(&row, 0)?), relay),
            };
            let mut holding = self.holding(&key)?.unwrap_or_default();
            holding.channels = holding.channels.saturating_sub(1);
            self.staged.delete(of_channel);
            let place = keys::bulletins_place(tag, relay);
            if self.staged.get(&place)?.is_some() {
                self.staged.delete(place);
            }
            if cargo == Cargo::Pages && (holding.channels > 0 || holding.drawn_bytes > 0) {
                self.staged.put(key, codec::encode(&holding));
                continue;
            }
            self.staged.delete(key);
            self.edit_allotment(account, |it| {
                it.grants = it.grants.saturating_sub(1);
                it.drawn_bytes = it.drawn_bytes.saturating_sub(holding.drawn_bytes);
            });
        }
        Ok(())
    }
}
