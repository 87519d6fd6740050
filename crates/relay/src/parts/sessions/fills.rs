//! What towers have said of how full the session's channel has made its quota.

use std::collections::BTreeMap;

use tallyfern_wire::tower::Fill;
use tallyfern_wire::{GroupId, TowerId};

#[derive(Default)]
pub(crate) struct Fills(BTreeMap<(GroupId, TowerId), Fill>);

impl Fills {
    pub fn note(&mut self, tower: (GroupId, TowerId), fill: Fill) {
        self.0.insert(tower, fill);
    }

    /// It takes two towers of a group, or one that lies could stop a channel.
    pub fn have_reached(&self, fill: Fill) -> bool {
        let groups = || self.0.iter().filter(|(_, it)| **it >= fill).map(|((group, _), _)| group);
        groups().zip(groups().skip(1)).any(|(one, next)| one == next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_tower_of_each_group_fills_nothing() {
        let mut fills = Fills::default();
        for number in [0, 1, 0] {
            fills.note((GroupId(number), TowerId(number)), Fill::SevenEighths);
        }
        assert!(!fills.have_reached(Fill::Half));
        fills.note((GroupId(0), TowerId(2)), Fill::Half);
        assert!(fills.have_reached(Fill::Half) && !fills.have_reached(Fill::SevenEighths));
    }
}
