//! The closings that are yet to be looked up.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use tallyfern_wire::{Height, Tag};

#[derive(Default)]
pub(super) struct Queue {
    /// Those with more outputs first, as they have claim locks. Then the oldest.
    first_looks: BTreeSet<(Reverse<usize>, Height, Tag)>,
    /// In order of arrival. Any relay can add to these at will, so they get only every other turn.
    second_looks: VecDeque<Tag>,
    in_second_looks: BTreeSet<Tag>,
    is_seconds_turn: bool,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.first_looks.len() + self.second_looks.len()
    }

    pub fn has_first_looks(&self) -> bool {
        !self.first_looks.is_empty()
    }

    pub fn push(&mut self, tag: Tag, height: Height, outputs: usize) {
        self.first_looks.insert((Reverse(outputs), height, tag));
    }

    pub fn push_again(&mut self, tag: Tag) {
        if self.in_second_looks.insert(tag) {
            self.second_looks.push_back(tag);
        }
    }

    pub fn pop(&mut self) -> Option<Tag> {
        self.is_seconds_turn = !self.is_seconds_turn;
        if (self.is_seconds_turn || self.first_looks.is_empty())
            && let Some(tag) = self.second_looks.pop_front()
        {
            return self.in_second_looks.take(&tag);
        }
        self.first_looks.pop_first().map(|(_, _, tag)| tag)
    }
}
