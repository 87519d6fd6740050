//! The undecided payments, by the height at which they expire.

use tallyfern_admin::{EXPIRY_BANDS, HeldBand, Tally};
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash};

use crate::invariants::{Broken, holds};
use crate::store::{Calendar, LoadError, Prefix, Sums, stored};

/// A report adds up whole spans, and reads the payments of the one span in which each band ends.
const SPAN_BLOCKS: Height = 256;
/// A span with more payments counts whole in the earlier band, so that a report's work has a bound.
const MAX_SPLIT_PAYMENTS: u64 = 1024;

pub(super) struct Expiries {
    calendar: Calendar,
    by_span: Sums<Height>,
}

stored!(Expiries: calendar, by_span);

impl Expiries {
    pub fn open(state: &StateView) -> Result<Self, LoadError> {
        let calendar = Calendar::open(state, Prefix::PaymentsByExpiry)?;
        Ok(Self { calendar, by_span: Sums::load(state, Prefix::ExpirySums)? })
    }

    pub fn set(&mut self, face: Face, is_in: bool) {
        self.calendar.set(face, is_in);
        self.by_span.set(face.expiry / SPAN_BLOCKS, face.amount, is_in);
    }

    /// Before every payment is entered again.
    pub fn clear_sums(&mut self) {
        self.by_span.clear();
    }

    /// See [`Calendar::remind`].
    pub fn remind(&mut self, face: Face) {
        self.calendar.remind(face);
    }

    /// See [`Calendar::take_due`].
    pub fn take_due(
        &mut self,
        tip: Height,
        margins: Margins,
        most: usize,
    ) -> impl Iterator<Item = (Height, PaymentHash)> {
        self.calendar.take_due(tip, margins, most)
    }

    fn up_to(&self, height: Height) -> Tally {
        let last = height / SPAN_BLOCKS;
        let within = |(span, all): (Height, Tally)| {
            if span < last || all.count > MAX_SPLIT_PAYMENTS {
                return all;
            }
            let faces = self.calendar.expiring(span * SPAN_BLOCKS..height + 1);
            faces.map(|face| Tally::one(face.amount)).sum()
        };
        self.by_span.iter().take_while(|(span, _)| *span <= last).map(within).sum()
    }

    pub fn bands(&self, tip: Height) -> Vec<HeldBand> {
        let mut earlier = Tally::default();
        let band = |within_blocks| {
            let mut payments = match Some(&within_blocks) == EXPIRY_BANDS.last() {
                true => self.by_span.iter().map(|(_, all)| all).sum(),
                false => self.up_to(tip + within_blocks),
            };
            payments -= earlier;
            earlier += payments;
            HeldBand { within_blocks, payments }
        };
        EXPIRY_BANDS.map(band).into()
    }

    pub fn check(&self, undecided: Vec<Face>) -> Result<(), Broken> {
        let spans = undecided.iter().map(|it| (it.expiry / SPAN_BLOCKS, it.amount));
        holds(self.by_span.are_of(spans.collect()), "the payments' expiries add up")?;
        holds(self.calendar.has_just(undecided), "just the undecided payments have cutoffs")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::rig::Rig;

    #[test]
    fn bands_agree_with_a_count_of_every_payment() {
        let face = |n: u32| Face { hash: PaymentHash([0; 32]), amount: n.into(), expiry: n * 7 };
        let mut rig = Rig::default();
        let mut expiries = Expiries::open(&rig.state()).unwrap();
        (0..9000).for_each(|n| expiries.set(face(n), true));
        let mut expiries = Expiries::open(&rig.commit(&mut expiries)).unwrap();
        (0..9000).step_by(3).for_each(|n| expiries.set(face(n), false));
        for tip in [0, 1, 211, 212, 255, 256, 5000, 62_000] {
            let band_of = |face: Face| EXPIRY_BANDS.partition_point(|&it| tip + it < face.expiry);
            for (place, band) in expiries.bands(tip).into_iter().enumerate() {
                let held = (0..9000).filter(|n| n % 3 != 0).map(face);
                let within = held.filter(|&face| band_of(face) == place);
                assert_eq!(band.payments, within.map(|face| Tally::one(face.amount)).sum());
            }
        }
    }

    #[test]
    fn a_crowded_span_is_never_shown_as_later_than_it_is() {
        let mut expiries = Expiries::open(&Rig::default().state()).unwrap();
        let face =
            |amount| Face { hash: PaymentHash([0; 32]), amount, expiry: EXPIRY_BANDS[0] + 1 };
        (0..=MAX_SPLIT_PAYMENTS).for_each(|amount| expiries.set(face(amount), true));
        let counts = expiries.bands(0).into_iter().map(|it| it.payments.count);
        assert!(counts.eq([MAX_SPLIT_PAYMENTS + 1, 0, 0, 0, 0]));
    }
}
