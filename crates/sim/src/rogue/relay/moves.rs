//! What the relay can do that an honest one would not. A seed picks a few, which then go deep.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tallyfern_wire::crypto::Secret;

use super::ME;
use crate::Env;
use crate::rogue::Counts;

macro_rules! moves {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub(super) enum Move { $($name,)* }

        const MOVES: &[(Move, &str)] = &[$((Move::$name, $text),)*];
    };
}

moves! {
    BendLock: "moves: a claim lock with another amount or time",
    ExtraLock: "moves: a claim lock for any letter",
    PadLock: "moves: a claim lock padded with its own letters",
    EndClaims: "moves: claim locks ended either way",
    AddHold: "moves: any hold that was ever offered",
    ReturnHold: "moves: any hold returned",
    Repay: "moves: any repayment",
    KeepHold: "moves: a hold left standing",
    WithholdRevocation: "moves: a revocation withheld",
    WithholdSignature: "moves: a signature withheld",
    Stall: "moves: no update for a session",
    HideLetters: "moves: no letter for a session",
    HideNews: "moves: no outcome or verdict for a session",
    FalseNews: "moves: the opposite outcome or verdict",
    EarlyLetter: "moves: a letter with no hold behind it",
    OwnLetter: "moves: a letter of its own",
    LateLetter: "moves: a locked letter just before its timeout",
    Chatter: "moves: any word on any payment",
    FalseStatus: "moves: a false word on the channel",
    DropUpload: "moves: an upload dropped",
    HideAnswers: "moves: towers' answers hidden",
    Publish: "moves: a close at any time",
    PublishOdd: "moves: a close after a twisted update",
    PublishOld: "moves: an old state published",
    LateSweep: "moves: its own outputs left for a while",
    ForgeBackup: "moves: a forged backup",
    Flood: "moves: a flood",
    Reorg: "moves: a reorg of one block",
    LateStep: "moves: what it withheld, sent near a deadline",
    LateUpload: "moves: an upload passed on near a deadline",
    Invite: "moves: a splice that nobody asked for",
    BreakOpening: "moves: an opening broken off",
    Respend: "moves: its coin in a funding spent elsewhere",
    KeepLastSecret: "moves: a spliced channel left unrevoked",
    Farewell: "moves: a friendly close",
}

/// Moves that help each other. Most seeds take most of one plot, and little else.
const PLOTS: [&[Move]; 6] = {
    use Move::*;
    [
        &[BendLock, ExtraLock, EndClaims, HideLetters, WithholdRevocation, PublishOdd, ForgeBackup],
        &[ExtraLock, PadLock, BendLock, HideLetters, LateLetter, PublishOdd, Flood, Reorg],
        &[
            LateUpload,
            DropUpload,
            HideAnswers,
            LateStep,
            WithholdRevocation,
            PublishOdd,
            PublishOld,
            Flood,
            Reorg,
        ],
        &[AddHold, KeepHold, HideNews, Chatter, PublishOdd, Publish, ForgeBackup],
        &[
            ReturnHold,
            Repay,
            FalseNews,
            OwnLetter,
            WithholdRevocation,
            WithholdSignature,
            FalseStatus,
            PublishOdd,
            ForgeBackup,
        ],
        &[
            Invite,
            BreakOpening,
            Respend,
            KeepLastSecret,
            Farewell,
            PublishOdd,
            PublishOld,
            Reorg,
            ForgeBackup,
        ],
    ]
};

/// Moves that can be made at any turn are this many times rarer.
const RARE: u32 = 40;

pub(super) struct Dice {
    rng: ChaCha8Rng,
    chances: BTreeMap<Move, f64>,
    made: BTreeMap<Move, u64>,
}

impl Dice {
    pub fn new(mut rng: ChaCha8Rng) -> Self {
        let plot = PLOTS.get(rng.random_range(0..PLOTS.len() + 2));
        let others = if plot.is_some() { 0.1 } else { [0.2, 0.5][rng.random_range(0..2)] };
        let mut chance = |&(it, _): &(Move, _)| {
            let share = if plot.is_some_and(|plot| plot.contains(&it)) { 0.8 } else { others };
            rng.random_bool(share).then(|| (it, [0.15, 0.5, 0.9][rng.random_range(0..3)]))
        };
        let chances = MOVES.iter().filter_map(&mut chance).collect();
        Self { rng, chances, made: BTreeMap::new() }
    }

    pub fn plays(&mut self, env: &Env, it: Move) -> bool {
        let plays = self.chances.get(&it).is_some_and(|&chance| self.rng.random_bool(chance));
        if plays {
            env.trace(ME, format_args!("MOVE {it:?}"));
            *self.made.entry(it).or_default() += 1;
        }
        plays
    }

    pub fn plays_rarely(&mut self, env: &Env, it: Move) -> bool {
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
        MOVES.iter().map(|(it, text)| (*text, self.made.get(it).copied().unwrap_or(0))).collect()
    }
}

impl fmt::Debug for Dice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.chances.fmt(f)
    }
}
