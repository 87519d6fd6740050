use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use TransferStatus::*;

type Rows = BTreeMap<u64, (u64, Transfer, Option<Tag>)>;

/// What three phones have told of some transfers, and how each has ended.
fn story(dice: &mut ChaCha8Rng) -> (Vec<Vec<TransferFact>>, Vec<Transfer>) {
    let (mut sources, mut ends) = (Vec::new(), Vec::new());
    for at in 0..dice.random_range(1..12_u8) {
        let number = 2 * u64::from(at);
        let tag = Some(Tag(std::array::from_fn(|_| at)));
        let (stages, id, closed): (&[_], _, _) = match dice.random_range(0..6) {
            0 => (&[(Deposited, 50)], None, None),
            1 => (&[(ChainFee, 0)], None, None),
            2 => (&[(Withdrawing, -50), (Elsewhere, -50), (Withdrawn, -50)], Some(number), None),
            3 => (&[(Withdrawing, -50), (Elsewhere, -50), (Cancelled, -50)], None, None),
            4 => (&[(Closing, 0), (Penalized, 90), (Penalized, 40)], None, tag),
            _ => (&[(Left, -50)], None, None),
        };
        // Two equal lines of one second are on one page.
        let copies = if stages.len() == 1 { dice.random_range(1..3) } else { 1 };
        let line = |(status, amount)| Transfer { id, amount, fee: 7, ..Transfer::new(0, status) };
        for (&stage, volume) in stages.iter().chain(stages).zip(0..) {
            let began_s = EARLIEST_TRUE_MS / 1000 + number;
            let places = (0..copies).map(|it| Some((volume, number + it)));
            let fact =
                |place| TransferFact { transfer: line(stage), closed, began_s, place, spent: None };
            sources.push(places.map(fact).collect());
        }
        ends.extend((0..copies).map(|_| line(stages[stages.len() - 1])));
    }
    (sources, ends)
}

fn sorted(lines: impl Iterator<Item = Transfer>) -> Vec<Transfer> {
    let mut lines = Vec::from_iter(lines.map(|it| Transfer { number: 0, ..it }));
    lines.sort_by_key(Transfer::encode);
    lines
}

#[test]
fn shuffled_split_and_repeated_sources_give_the_same_rows() {
    for seed in 0..500 {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut sources, ends) = story(dice);
        sources.extend_from_within(..dice.random_range(0..sources.len()));
        sources.shuffle(dice);
        let (mut rows, mut numbers) = (Rows::new(), 1000..);
        for reading in sources.chunks(dice.random_range(1..=sources.len())) {
            let mut facts = reading.concat();
            facts.shuffle(dice);
            facts.iter_mut().zip(&mut numbers).for_each(|(it, number)| it.transfer.number = number);
            for Joined { told, line, .. } in join(facts, rows.clone().into_values()).0 {
                rows.entry(line.number).or_insert((told.began_s * 1000, line, None)).1 = line;
            }
        }
        let shown = sorted(rows.into_values().map(|it| it.1));
        assert_eq!(shown, sorted(ends.into_iter()), "seed {seed}");
    }
}
