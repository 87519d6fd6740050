//! Which new claim records a tower takes from its mates. Only a retiring one takes fewer than all.

use serde::{Deserialize, Serialize};

use super::Archive;
use crate::store::Store;

/// The first two are stored as the flag that releases up to 0.9.0 had here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Intake {
    #[default]
    All,
    /// It takes none, so its heirs can have all for good.
    Sealed,
    SharesAndKeys,
    Keys,
}

impl Intake {
    const STEPS: [Self; 4] = [Self::All, Self::SharesAndKeys, Self::Keys, Self::Sealed];

    /// How many come before it.
    pub fn step(self) -> usize {
        Self::STEPS.iter().position(|&it| it == self).expect("all are listed")
    }
}

impl<S: Store> Archive<S> {
    /// Goes to the next step, if there is one.
    pub fn narrow_intake(&mut self) {
        if let Some(&next) = Intake::STEPS.get(self.totals.intake.step() + 1) {
            self.totals.intake = next;
            self.stage_totals();
            self.keys_mark = self.mark();
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::codec;

    use super::*;

    #[test]
    fn the_flag_of_earlier_releases_reads_as_the_first_step_or_the_last() {
        let read = |is_sealed| codec::decode::<Intake>(&codec::encode(&is_sealed)).unwrap();
        assert_eq!([false, true].map(read), [Intake::All, Intake::Sealed]);
    }
}
