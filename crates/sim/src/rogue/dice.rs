//! A seed picks a few of a cheat's moves, which then go deep.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tallyfern_wire::crypto::Secret;

use super::Counts;
use crate::{Env, Party};

macro_rules! moves {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub(super) enum Move { $($name,)* }

        const MOVES: &[(Move, &str)] = &[$((Move::$name, $text),)*];
    };
}

pub(super) use moves;

pub(super) trait Repertoire: Copy + Ord + fmt::Debug + 'static {
    const PLAYER: Party;
    const MOVES: &[(Self, &str)];
    /// Moves that help each other. Most seeds take most of one plot, and little else.
    const PLOTS: &[&[Self]];
}

/// Moves that can be made at any turn are this many times rarer.
const RARE: u32 = 40;

pub(super) struct Dice<M> {
    rng: ChaCha8Rng,
    chances: BTreeMap<M, f64>,
    made: BTreeMap<M, u64>,
}

impl<M: Repertoire> Dice<M> {
    pub fn new(mut rng: ChaCha8Rng) -> Self {
        let plot = M::PLOTS.get(rng.random_range(0..M::PLOTS.len() + 2));
        let others = if plot.is_some() { 0.1 } else { [0.2, 0.5][rng.random_range(0..2)] };
        let mut chance = |&(it, _): &(M, _)| {
            let share = if plot.is_some_and(|plot| plot.contains(&it)) { 0.8 } else { others };
            rng.random_bool(share).then(|| (it, [0.15, 0.5, 0.9][rng.random_range(0..3)]))
        };
        let chances = M::MOVES.iter().filter_map(&mut chance).collect();
        Self { rng, chances, made: BTreeMap::new() }
    }

    pub fn plays(&mut self, env: &Env, it: M) -> bool {
        let plays = self.chances.get(&it).is_some_and(|&chance| self.rng.random_bool(chance));
        if plays {
            self.note(env, it);
        }
        plays
    }

    pub fn note(&mut self, env: &Env, it: M) {
        env.trace(M::PLAYER, format_args!("MOVE {it:?}"));
        *self.made.entry(it).or_default() += 1;
    }

    /// For a move that works only if it is made at every chance.
    pub fn keeps_playing(&mut self, env: &Env, it: M) -> bool {
        self.chances.entry(it).and_modify(|chance| *chance = 1.0);
        self.plays(env, it)
    }

    pub fn plays_rarely(&mut self, env: &Env, it: M) -> bool {
        self.one_in(RARE) && self.plays(env, it)
    }

    pub fn stop(&mut self) {
        self.chances.clear();
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.rng.random_ratio(1, count)
    }

    pub fn between(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.rng.random_range(range)
    }

    pub fn any<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        choices.into_iter().choose(&mut self.rng)
    }

    /// As often as not the last, since what is recent is still open.
    pub fn recent<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        if self.one_in(2) { choices.into_iter().last() } else { self.any(choices) }
    }

    pub fn of<T, const N: usize>(&mut self, choices: [T; N]) -> T {
        self.any(choices).expect("there is a choice")
    }

    pub fn secret(&mut self) -> Secret {
        Secret(self.rng.random())
    }

    pub fn counts(&self) -> Counts {
        M::MOVES.iter().map(|(it, text)| (*text, self.made.get(it).copied().unwrap_or(0))).collect()
    }
}

impl<M: Repertoire> fmt::Debug for Dice<M> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.chances.fmt(f)
    }
}
