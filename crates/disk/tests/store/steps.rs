//! Numbered batches whose sum can be worked out again, for the power-cut rig's workers.

use std::collections::BTreeMap;

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_disk::Batch;

pub type Contents = BTreeMap<Vec<u8>, Vec<u8>>;
/// A key, with its value's seed and size unless it is deleted.
type Change = (Vec<u8>, Option<(u64, usize)>);

/// Holds the last step, and the first step of each life that has left any.
const HISTORY: &[u8] = b"a";

pub struct Steps {
    pub life: u64,
    pub last: u64,
    lives: Vec<(u64, u64)>,
    largest_value: usize,
}

pub fn setting(name: &str) -> String {
    std::env::var(name).expect("`torture.py` sets it")
}

impl Steps {
    /// Checks that `found` is the sum of some first steps, with all that were acknowledged.
    pub fn resume(found: &Contents, largest_value: usize) -> Self {
        let (last, lives) =
            found.get(HISTORY).map(|it| read_history(it)).unwrap_or((0, Vec::new()));
        let steps = Self { life: setting("LIFE").parse().unwrap(), last, lives, largest_value };
        let acked =
            Vec::from_iter(setting("ACKED").split(' ').map(|it| it.parse::<u64>().unwrap()));
        assert!(
            last >= acked[0],
            "LOST: step {} was acknowledged, and {last} is the last",
            acked[0]
        );
        assert_eq!(steps.life_of(acked[0]), acked[1], "LOST: another life's step has its place");
        let writers = BTreeMap::from_iter((1..=last).flat_map(|step| steps.changes(step)));
        let expected = writers.into_iter().filter_map(|(key, it)| Some((key, value(it?))));
        let others = found.iter().filter(|(key, _)| *key != HISTORY);
        assert!(expected.eq(others.map(|(key, it)| (key.clone(), it.clone()))), "WRONG contents");
        println!("checked {last}");
        steps
    }

    pub fn next(&mut self) -> Batch {
        self.last += 1;
        if self.life_of(self.last) != self.life {
            self.lives.push((self.last, self.life));
        }
        let mut batch = Batch::default();
        for (key, change) in self.changes(self.last) {
            batch.push((&key, change.map(value).as_deref()));
        }
        let lives = self.lives.iter().flat_map(|&(first, life)| [first, life]);
        batch.put(
            HISTORY.into(),
            [self.last].into_iter().chain(lives).flat_map(u64::to_be_bytes).collect(),
        );
        batch
    }

    fn life_of(&self, step: u64) -> u64 {
        self.lives.iter().rfind(|it| it.0 <= step).map_or(0, |it| it.1)
    }

    fn changes(&self, step: u64) -> Vec<Change> {
        let mut random = ChaCha8Rng::seed_from_u64(self.life_of(step) << 32 | step);
        let change = |_| {
            let key =
                vec![random.random_range(b'a'..=b'b'), random.random_range(0..3), random.random()];
            let bytes = random.random_range(0..self.largest_value) >> random.random_range(0..6);
            (key, random.random_bool(0.8).then(|| (random.random(), bytes)))
        };
        (0..4).map(change).collect()
    }
}

/// Half of them share their start, so that the log compresses them against earlier ones.
fn value((seed, bytes): (u64, usize)) -> Vec<u8> {
    let mut value = vec![0; bytes];
    ChaCha8Rng::seed_from_u64(if seed % 2 == 0 { seed % 8 } else { seed }).fill_bytes(&mut value);
    [value, seed.to_be_bytes().into()].concat()
}

fn read_history(bytes: &[u8]) -> (u64, Vec<(u64, u64)>) {
    let numbers = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes));
    (numbers[0], numbers[1..].chunks(2).map(|it| (it[0], it[1])).collect())
}
