//! What a tower keeps in memory while the chain does not answer.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tallyfern_tower::{
    ChainAnswer, Entries, Input, MemoryStore, Output, Store, StoreError, Tower, Writes,
};

use crate::rig::Rig;
use crate::support::shapes::Locked;

const SHAMS: usize = 48;
const PAYMENTS: usize = 100;

/// Counts the bytes that are read.
struct Metered(MemoryStore, Arc<AtomicUsize>);

impl Store for Metered {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let value = self.0.get(key)?;
        self.1.fetch_add(value.as_ref().map_or(0, Vec::len), Ordering::Relaxed);
        Ok(value)
    }

    fn range(&self, keys: Range<Vec<u8>>) -> Entries<'_> {
        Box::new(self.0.range(keys).inspect(|entry| {
            self.1.fetch_add(entry.as_ref().map_or(0, |it| it.1.len()), Ordering::Relaxed);
        }))
    }

    fn write(&self, writes: &Writes) -> Result<(), StoreError> {
        self.0.write(writes)
    }
}

/// What it has put away it must read again, so its reads show what it does not hold.
#[test]
fn a_survey_that_fails_leaves_no_large_remedy_in_memory() {
    let mut rig = Rig::new(1);
    for _ in 0..SHAMS {
        let sham = rig.open_channel();
        let state = Locked::new(&sham, 1, PAYMENTS);
        rig.cover(&sham, &[state.claim()]);
        rig.ledger.force(state.commitment()).unwrap();
    }
    rig.kill(0);
    let (store, read) = (rig.nodes[0].store.clone(), Arc::<AtomicUsize>::default());
    let mut tower = Tower::open(rig.settings(0), Metered(store.clone(), read.clone())).unwrap();
    for block in 0..3 {
        rig.ledger.mine(1);
        for event in Vec::from_iter(rig.ledger.events_after(tower.cursor())) {
            tower.handle(0, Input::Chain(event)).unwrap();
        }
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            is_busy = tower.step(0).unwrap();
            for output in tower.take_outputs() {
                let input = match output {
                    Output::AskChain(round, _) => Input::ChainAnswer(round, ChainAnswer::Failed),
                    Output::Write(writes) => store.write(&writes).map(|()| Input::Written).unwrap(),
                    Output::Send(..) | Output::Close(_) => continue,
                };
                tower.handle(0, input).unwrap();
                is_busy = true;
            }
        }
        assert_eq!(tower.stats().open_cases, SHAMS as u64);
        let bytes = read.swap(0, Ordering::Relaxed);
        assert!(bytes >= SHAMS * PAYMENTS * 32, "it read only {bytes} bytes at block {block}");
    }
}
