//! The blank claim locks that the relay has signed, or has drafted and so may have to sign. A phone
//! can publish one, and it then ties the relay's money up until its timeout (R32).

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::Channel;
use tallyfern_wire::{Amount, Height, Tag};

/// A new leader makes it from the records that it reads, so it lacks the drafts that rest.
#[derive(Default)]
pub(crate) struct BlankLocks {
    by_channel: BTreeMap<Tag, (Height, Amount)>,
    by_timeout: BTreeSet<(Height, Tag)>,
    total: Amount,
}

impl BlankLocks {
    pub(super) fn recount(&mut self, tag: Tag, channel: &Channel) {
        self.forget(tag);
        let blank = channel.live_states().find(|it| it.is_blank);
        let claims = blank.map_or(&[][..], |it| &it.state.claims);
        if let Some(timeout) = claims.iter().map(|claim| claim.timeout).max() {
            let amount = claims.iter().map(|claim| claim.amount).sum();
            self.by_channel.insert(tag, (timeout, amount));
            self.by_timeout.insert((timeout, tag));
            self.total += amount;
        }
    }

    pub fn forget(&mut self, tag: Tag) {
        if let Some((timeout, amount)) = self.by_channel.remove(&tag) {
            self.by_timeout.remove(&(timeout, tag));
            self.total -= amount;
        }
    }

    /// What they hold. A lock that has timed out ties up no more than any other room does.
    pub fn total_at(&mut self, height: Height) -> Amount {
        while let Some(&(_, tag)) = self.by_timeout.first().filter(|it| it.0 <= height) {
            self.forget(tag);
        }
        self.total
    }
}
