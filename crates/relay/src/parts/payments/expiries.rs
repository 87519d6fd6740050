//! Held payments, counted by the height at which they expire.

use std::collections::BTreeMap;

use tallyfern_admin::{EXPIRY_BANDS, HeldBand, Tally};
use tallyfern_wire::Height;
use tallyfern_wire::payment::Face;

/// A report adds up whole spans, and the single heights of one span for each band. So it reads under
/// 1,200 entries, however many payments there are.
const SPAN_BLOCKS: Height = 256;

#[derive(Default, PartialEq)]
pub(super) struct Expiries {
    by_height: BTreeMap<Height, Tally>,
    by_span: BTreeMap<Height, Tally>,
    all: Tally,
}

impl Expiries {
    pub fn add(&mut self, face: Face) {
        self.change(face, |tally| *tally += Tally::one(face.amount));
    }

    pub fn remove(&mut self, face: Face) {
        self.change(face, |tally| *tally -= Tally::one(face.amount));
    }

    fn change(&mut self, Face { expiry, .. }: Face, change: impl Fn(&mut Tally)) {
        change(&mut self.all);
        for (map, key) in [(&mut self.by_height, expiry), (&mut self.by_span, expiry / SPAN_BLOCKS)]
        {
            let tally = map.entry(key).or_default();
            change(tally);
            if tally.count == 0 {
                map.remove(&key);
            }
        }
    }

    fn up_to(&self, height: Height) -> Tally {
        let span = height / SPAN_BLOCKS;
        let rest = self.by_height.range(span * SPAN_BLOCKS..=height);
        self.by_span.range(..span).chain(rest).map(|(_, tally)| *tally).sum()
    }

    pub fn bands(&self, tip: Height) -> Vec<HeldBand> {
        let mut earlier = Tally::default();
        let band = |within_blocks| {
            let is_last = Some(&within_blocks) == EXPIRY_BANDS.last();
            let mut payments = if is_last { self.all } else { self.up_to(tip + within_blocks) };
            payments -= earlier;
            earlier += payments;
            HeldBand { within_blocks, payments }
        };
        EXPIRY_BANDS.map(band).into()
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::PaymentHash;

    use super::*;

    #[test]
    fn bands_agree_with_a_count_of_every_payment() {
        let face = |n: u32| Face { hash: PaymentHash([0; 32]), amount: n.into(), expiry: n * 7 };
        let mut expiries = Expiries::default();
        (0..9000).for_each(|n| expiries.add(face(n)));
        (0..9000).step_by(3).for_each(|n| expiries.remove(face(n)));
        for tip in [0, 1, 211, 212, 255, 256, 5000, 62_000] {
            let band_of = |face: Face| EXPIRY_BANDS.partition_point(|&it| tip + it < face.expiry);
            for (place, band) in expiries.bands(tip).into_iter().enumerate() {
                let held = (0..9000).filter(|n| n % 3 != 0).map(face);
                let within = held.filter(|&face| band_of(face) == place);
                assert_eq!(band.payments, within.map(|face| Tally::one(face.amount)).sum());
            }
        }
    }
}
