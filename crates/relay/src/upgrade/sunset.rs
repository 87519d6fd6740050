//! The end of the channels from before 0.7.0. Their old signatures cannot be recalled, so only a
//! splice or a close ends what either side can do with them.

use serde::{Deserialize, Serialize};
use tallyfern_channel::Channel;
use tallyfern_replica::StateView;
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::{Height, Tag, upgrade};

use crate::store::{LoadError, Prefix, Table, stored};

/// Thirty days, in which a phone that wakes has its channel spliced and a trunk is replaced.
const NOTICE_BLOCKS: Height = MAX_EXPIRY_BLOCKS;
/// For all relays together: a tenth of a block.
const CLOSES_PER_BLOCK: usize = 200;
pub(crate) const SUNSET_CAUSE: &str = "it is from before 0.7.0, and its time is up";

/// Its splice to today's kind is the relay's own wish.
pub(crate) fn is_outdated(channel: &Channel) -> bool {
    !channel.terms().kind.has_bell()
}

#[derive(Serialize, Deserialize)]
struct Notice {
    height: Height,
    /// 0.7.0 gave its notice to fewer kinds, so that one does not count.
    #[serde(with = "upgrade::added_since_0_7")]
    is_for_all_kinds: bool,
}

pub(crate) struct Sunset {
    /// Fixed at the first block that the relay serves in with such a channel.
    height: Table<(), Notice>,
    /// None is opened any more. Some of these may have ended since.
    channels: Vec<Tag>,
}

impl Sunset {
    pub fn load(state: &StateView, channels: Vec<Tag>) -> Result<Self, LoadError> {
        Ok(Self { height: Table::load(state, Prefix::Sunset)?, channels })
    }

    /// From which the channels are closed. `None` if there are none.
    pub fn height(&self) -> Option<Height> {
        let notice = self.height.get(&()).filter(|it| it.is_for_all_kinds);
        notice.map(|it| it.height).filter(|_| !self.channels.is_empty())
    }

    /// Whether half of the notice is over.
    pub fn is_near(&self, tip: Height) -> bool {
        self.height().is_some_and(|height| height <= tip + NOTICE_BLOCKS / 2)
    }

    /// Call it once at each tip. Gives the channels to close now.
    pub fn take_due(
        &mut self,
        tip: Height,
        relays: usize,
        stands: impl Fn(&Tag) -> bool,
    ) -> Vec<Tag> {
        let ended = self.channels.iter().rev().take(CLOSES_PER_BLOCK).take_while(|it| !stands(it));
        self.channels.truncate(self.channels.len() - ended.count());
        if !self.channels.is_empty() && self.height().is_none() {
            let height = tip + NOTICE_BLOCKS;
            tracing::warn!(height, "channels from before 0.7.0 will be closed at this height");
            self.height.insert((), Notice { height, is_for_all_kinds: true });
        }
        if self.height().is_none_or(|height| tip < height) {
            return Vec::new();
        }
        let most = CLOSES_PER_BLOCK.div_ceil(relays);
        let due = self.channels.split_off(self.channels.len().saturating_sub(most));
        due.into_iter().filter(stands).collect()
    }
}

stored!(Sunset: height);

pub(crate) fn is_obsolete(kind: ChannelKind) -> bool {
    if kind.is_trunk() { kind.is_outdated_trunk() } else { !kind.has_bell() }
}

#[cfg(test)]
mod tests {
    use tallyfern_replica::Bytes;
    use tallyfern_wire::codec;

    use super::*;

    #[test]
    fn a_height_that_0_7_0_has_named_closes_nothing_before_a_new_notice_is_over() {
        let (key, record) = (vec![Prefix::Sunset as u8], codec::encode_versioned(2, &100u32));
        let pair = Ok::<_, ()>((Bytes::new(key), Bytes::new(record)));
        let state = StateView::of_pairs([pair].into_iter()).unwrap();
        let mut sunset = Sunset::load(&state, vec![Tag(Default::default())]).unwrap();
        let tips = [500, 499 + NOTICE_BLOCKS, 500 + NOTICE_BLOCKS];
        assert_eq!(tips.map(|tip| sunset.take_due(tip, 1, |_| true).len()), [0, 0, 1]);
    }
}
