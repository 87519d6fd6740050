//! What towers have said of how full a phone's channel has made its quota.

use std::collections::BTreeMap;

use tallyfern_wire::tower::Fill;
use tallyfern_wire::{GroupId, PhoneId, Tag, TowerId};

use super::{Session, Sessions};

pub(super) struct Fills {
    channel: Tag,
    by_tower: BTreeMap<(GroupId, TowerId), Fill>,
}

impl Fills {
    /// It takes two towers of a group, or one that lies could stop a channel.
    fn agreed(&self) -> Option<Fill> {
        [Fill::SevenEighths, Fill::Half].into_iter().find(|fill| {
            let groups = || self.by_tower.iter().filter(|it| it.1 >= fill).map(|it| it.0.0);
            groups().zip(groups().skip(1)).any(|(one, next)| one == next)
        })
    }
}

impl Sessions {
    /// For the phone's current channel.
    pub fn note_fill(&mut self, phone: PhoneId, channel: Tag, word: ((GroupId, TowerId), Fill)) {
        let known = self.fills.remove(&phone).filter(|it| it.channel == channel);
        let mut fills = known.unwrap_or(Fills { channel, by_tower: BTreeMap::new() });
        fills.by_tower.extend([word]);
        if let Some(session) = self.touch_phone(&phone).filter(|it| it.tag == Some(channel)) {
            session.fill = fills.agreed();
        }
        self.fills.insert(phone, fills);
    }

    pub(super) fn fill_for(&self, session: &Session) -> Option<Fill> {
        self.fills.get(&session.phone).filter(|it| Some(it.channel) == session.tag)?.agreed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_tower_of_each_group_fills_nothing() {
        let alone = [0, 1].map(|it| ((GroupId(it), TowerId(it)), Fill::SevenEighths));
        let mut fills = Fills { channel: Tag([0; 16]), by_tower: alone.into() };
        assert_eq!(fills.agreed(), None);
        fills.by_tower.insert((GroupId(0), TowerId(2)), Fill::Half);
        assert_eq!(fills.agreed(), Some(Fill::Half));
    }
}
