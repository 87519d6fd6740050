use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_wire::Preimage;
use tallyfern_wire::payment::Face;
use tallyfern_wire::purse::NoteSecret;

use super::*;
use crate::parts::diary::entry::{Begun, Progress, Step};
use crate::records::note::{NotePlace, OwnNote};
use crate::records::purchase::Purchase;

const PREIMAGE: Preimage = Preimage([1; 32]);

/// `SEEDS=100..200` runs others.
fn seeds() -> std::ops::Range<u64> {
    let given = std::env::var("SEEDS").unwrap_or("0..2000".into());
    let (first, end) = given.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

fn sent(dice: &mut ChaCha8Rng) -> (Begun, Step) {
    use OutgoingStage::*;
    let decided = dice.random_range(1..3);
    let [cancelled, lapsed] = [Rejection::Cancelled, Rejection::Lapsed].map(Rejected);
    let stages =
        [Queued, Saved, Delivered { decided }, Refunded { decided }, cancelled, lapsed, Elsewhere];
    let place = *[NotePlace::Purse(1), NotePlace::Sale(9)].choose(dice).unwrap();
    let note = Some(OwnNote { secret: NoteSecret(Default::default()), place });
    let begun = Begun::Sent {
        id: dice.random_range(0..3),
        face: Face { hash: PREIMAGE.hash(), amount: 9, expiry: dice.random_range(1..3) },
        fee: 1,
        memo: "m".repeat(dice.random_range(0..3)),
        payee: None,
        purchase: Some(Purchase { note, ..Purchase::default() }.into()),
    };
    let (stage, safe) = (*stages.choose(dice).unwrap(), dice.random());
    (begun, Step::Sent { stage, outcome: None, returned_after: None, safe, back_from: None })
}

fn claimed(dice: &mut ChaCha8Rng) -> (Begun, Step) {
    use IncomingStage::*;
    let (memo, refund_hash, slip, paid_from) = Default::default();
    let stage = *[Pending, Received, Lapsed, Elsewhere, Interrupted].choose(dice).unwrap();
    let (settled, guarded, delivered, known_to_relay) = dice.random();
    (
        Begun::Claimed { preimage: PREIMAGE, amount: 9, expiry: 9, memo, refund_hash, slip },
        Step::Claimed { stage, settled, guarded, delivered, known_to_relay, paid_from },
    )
}

fn records(dice: &mut ChaCha8Rng) -> Vec<Payment> {
    let draw = if dice.random() { sent } else { claimed };
    let numbers = 0..dice.random_range(1..7);
    let record = |number| {
        let (begun, step) = draw(dice);
        begun.payment(number, Progress { line: 0, is_open: dice.random(), step }).unwrap()
    };
    numbers.map(record).collect()
}

/// In groups of any shape.
fn join_all(all: &[Payment], dice: &mut ChaCha8Rng) -> Payment {
    if let [one] = all {
        return one.clone();
    }
    let (left, right) = all.split_at(dice.random_range(1..all.len()));
    join_all(left, dice).join(&join_all(right, dice))
}

#[test]
fn a_payments_records_join_to_one_line_however_they_are_shuffled_split_and_repeated() {
    for seed in seeds() {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut all = records(dice);
        let line = join_all(&all, dice);
        all.extend_from_within(dice.random_range(0..all.len())..);
        all.shuffle(dice);
        assert_eq!(join_all(&all, dice), line, "seed {seed}");
        for record in &all {
            assert_eq!(line.join(record), line, "seed {seed}: an old record changes the line");
            assert!(line.reach() >= record.reach(), "seed {seed}: an end is lost");
            assert!(record.lacks_sale() || !line.lacks_sale(), "seed {seed}: a sale is lost");
        }
    }
}
