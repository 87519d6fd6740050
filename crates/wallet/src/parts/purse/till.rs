//! The notes that this wallet has accepted as a payee, until they have come or are lost.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::purse::{Assignment, DoubleSpend, SpendId};
use tallyfern_wire::{Amount, Height, upgrade};

use crate::parts::stored::Stored;
use crate::records::home::{Home, Line};
use crate::records::purse::LostNotes;

/// The latest. Each is in an event too.
const MAX_LOSSES: usize = 32;

/// With no float she accepts so much against the room in her channel. The smallest trunk carries that.
const MOST_IN_ROOM: Amount = 10_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TillRecord {
    /// The most that may be accepted and not confirmed.
    pub cap: Amount,
    pub takings: Vec<Taking>,
    pub losses: Vec<LostNotes>,
    #[serde(with = "upgrade::added_since_0_9")]
    pub float: Option<Float>,
}

/// What a relay has set aside for the open notes that this wallet accepts.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Float {
    /// In another channel she asks again, as her relay may be another.
    pub line: Line,
    /// As the relay last said.
    pub granted: Amount,
    /// For sales that are yet to be accepted.
    pub left: Amount,
    /// The latest expiry that it is good for.
    pub until: Height,
}

pub(crate) type Till = Stored<TillRecord>;

/// One sale's notes. Each is an accepted payment too.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Taking {
    pub assignment: Assignment,
    /// Of each note, for a loss that is proved once its time is over.
    pub amounts: Vec<Amount>,
    pub memo: String,
    pub expiry: Height,
    /// Until its relay has answered, it is kept even if its time is over.
    pub is_answered: bool,
}

impl Till {
    pub fn set_cap(&mut self, cap: Amount) {
        self.edit().cap = cap;
    }

    pub fn float_in(&self, home: Option<&Home>) -> Option<Float> {
        self.float.filter(|it| home.is_some_and(|home| home.line == it.line))
    }

    /// How much more she may accept in open notes that expire by `expiry`, beside those that are `awaited`.
    pub fn promised(&self, home: Option<&Home>, expiry: Height, awaited: Amount) -> Amount {
        let float = self.float_in(home).filter(|it| expiry <= it.until);
        // Nothing takes her room until she is online again, and she then submits the sale.
        let home = home.filter(|it| it.is_usable());
        let room = home.map_or(0, |it| it.channel.room().min(MOST_IN_ROOM));
        float.map_or(0, |it| it.left).max(room.saturating_sub(awaited))
    }

    pub fn set_float(&mut self, float: Option<Float>) {
        if self.float != float {
            self.edit().float = float;
        }
    }

    /// For a sale that is accepted, or before the relay is told that it may lower the float.
    pub fn lower_float_to(&mut self, most: Amount) {
        self.set_float(self.float.map(|it| Float { left: it.left.min(most), ..it }));
    }

    pub fn take(&mut self, taking: Taking) {
        self.edit().takings.push(taking);
    }

    pub fn on_answer(&mut self, id: SpendId) -> Option<&Taking> {
        let at = self.takings.iter().position(|it| it.assignment.id() == id)?;
        if !self.takings[at].is_answered {
            self.edit().takings[at].is_answered = true;
        }
        self.takings.get(at)
    }

    pub fn keep_takings(&mut self, is_open: impl Fn(&Taking) -> bool) {
        if !self.takings.iter().all(&is_open) {
            self.edit().takings.retain(is_open);
        }
    }

    pub fn note_loss(&mut self, loss: LostNotes) {
        let losses = &mut self.edit().losses;
        losses.drain(..losses.len().saturating_sub(MAX_LOSSES - 1));
        losses.push(loss);
    }

    pub fn has_proof(&self, proof: &DoubleSpend) -> bool {
        self.losses.iter().any(|it| it.proof == *proof)
    }

    pub fn was_cheated_by(&self, purse: VerifyKey) -> bool {
        self.losses.iter().any(|it| it.proof.purse() == purse)
    }
}
