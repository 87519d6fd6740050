//! Large batches at the real sizes and link limits, where every byte costs simulated time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_replica::store::{MemoryStore, Store};
use tallyfern_replica::{
    Batch, Event, Identity, LINK_LIMITS, Machine, StateView, TICK, Tuning, Write,
};

/// A gigabit link, a modest disk, and a thread that is slow to copy what it hands over.
const LINK_BYTES_PER_MS: usize = 125_000;
const DISK_BYTES_PER_MS: usize = 100_000;
const TURN_BYTES_PER_MS: usize = 200_000;

struct Node {
    machine: Machine,
    store: Arc<MemoryStore>,
    busy_until_ms: usize,
    next_tick_ms: usize,
    write: Option<(usize, Write)>,
}

/// The frames on their way, and when each arrives.
type Link = VecDeque<(usize, Vec<u8>)>;

struct Group {
    now_ms: usize,
    nodes: [Node; 3],
    /// By sender and receiver.
    links: [[Link; 3]; 3],
    /// Of the links to each replica. At 0 they are cut.
    bytes_per_ms: [usize; 3],
    bytes_sent_to: [usize; 3],
}

impl Group {
    fn new(tuning: Tuning) -> Self {
        let node = |index| {
            let (identity, store) = (Identity { group: [0; 8], index, size: 3 }, Arc::default());
            let own: Arc<MemoryStore> = Arc::clone(&store);
            let machine = Machine::new(identity, own, index as u64 + 1, tuning).unwrap();
            Node { machine, store, busy_until_ms: 0, next_tick_ms: 7 * index, write: None }
        };
        Self {
            now_ms: 0,
            nodes: std::array::from_fn(node),
            links: Default::default(),
            bytes_per_ms: [LINK_BYTES_PER_MS; 3],
            bytes_sent_to: [0; 3],
        }
    }

    fn next_event(&mut self, within_ms: usize) -> Option<(usize, Event)> {
        (0..within_ms).find_map(|_| {
            self.now_ms += 1;
            (0..3).for_each(|index| self.turn(index));
            (0..3).find_map(|index| Some((index, self.nodes[index].machine.next_event()?)))
        })
    }

    fn turn(&mut self, index: usize) {
        let (node, now_ms) = (&mut self.nodes[index], self.now_ms);
        if node.busy_until_ms > now_ms {
            return;
        }
        if node.next_tick_ms <= now_ms {
            node.next_tick_ms = now_ms + TICK.as_millis() as usize;
            node.machine.tick();
        }
        if let Some((_, write)) = node.write.take_if(|(done_ms, _)| *done_ms <= now_ms) {
            node.store.write(&write.batch, write.sync).unwrap();
            node.machine.written();
        }
        for (from, links) in self.links.iter_mut().enumerate() {
            while let Some((_, frame)) = links[index].pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
                node.machine.receive(from, &frame).unwrap();
            }
        }
        let output = node.machine.poll().unwrap();
        let write_bytes = output.write.as_ref().map_or(0, |write| write.batch.bytes());
        let frame_bytes: usize = output.frames.iter().map(|(_, frame)| frame.len()).sum();
        node.busy_until_ms = now_ms + (write_bytes + frame_bytes) / TURN_BYTES_PER_MS;
        if let Some(write) = output.write {
            node.write = Some((node.busy_until_ms + write_bytes / DISK_BYTES_PER_MS, write));
        }
        for (to, frame) in output.frames {
            let Some(takes_ms) = frame.len().checked_div(self.bytes_per_ms[to]) else { continue };
            self.bytes_sent_to[to] += frame.len();
            assert!(frame.len() <= LINK_LIMITS.max_frame_bytes, "a frame is too large");
            let link = &mut self.links[index][to];
            let free_ms = link.back().map_or(0, |(at_ms, _)| *at_ms).max(node.busy_until_ms);
            link.push_back((free_ms + takes_ms, frame));
            let queued_bytes: usize = link.iter().map(|(_, frame)| frame.len()).sum();
            assert!(queued_bytes <= LINK_LIMITS.max_queued_bytes, "a link's queue overflows");
        }
    }
}

/// Each batch is so many values of so many bytes.
fn commit_in_one_term(batches: usize, values: u8, value_bytes: usize) {
    let mut group = Group::new(Tuning::default());
    let Some((leader, Event::Leading { term, .. })) = group.next_event(3000) else { panic!() };
    let mut expected = BTreeMap::new();
    for sequence in 1..=batches as u64 {
        let mut batch = Batch::default();
        for key in 0..values {
            let value = vec![key ^ sequence as u8; value_bytes];
            batch.push((&[key], Some(&value)));
            expected.insert(vec![key], value);
        }
        group.nodes[leader].machine.propose(term, sequence, batch);
    }
    let mut committed = 0;
    while let Some((index, event)) = group.next_event(5000) {
        let Event::Committed { sequence, .. } = event else { panic!("{index} reports {event:?}") };
        committed = sequence;
    }
    assert_eq!(committed, batches as u64);
    for node in &group.nodes {
        let state = StateView::of(&*node.store);
        let pairs = state.scan(&[]).map(Result::unwrap);
        let found: BTreeMap<_, _> = pairs.map(|(key, it)| (key.to_vec(), it.to_vec())).collect();
        assert!(found == expected, "a replica's state differs");
    }
}

#[test]
fn a_burst_of_large_batches_causes_no_election() {
    commit_in_one_term(30, 1, 6 << 20);
}

#[test]
fn a_batch_larger_than_any_frame_causes_no_election() {
    commit_in_one_term(1, 40, 1 << 20);
}

/// The follower has not restarted, so it would stand for election while heartbeats wait in line.
#[test]
fn a_follower_catches_up_at_one_megabit_by_snapshot_and_log_and_little_is_sent_twice() {
    const VALUE_BYTES: usize = 20_000;
    let mut group = Group::new(Tuning { max_log_bytes: 2 << 20, ..Tuning::default() });
    let Some((leader, Event::Leading { term, .. })) = group.next_event(3000) else { panic!() };
    let behind = (leader + 1) % 3;
    for (bytes_per_ms, keys) in [(0, 1..151), (125, 151..231u8)] {
        (group.bytes_per_ms[behind], group.bytes_sent_to[behind]) = (bytes_per_ms, 0);
        assert!(group.next_event(2000).is_none());
        for key in keys {
            let mut batch = Batch::default();
            let random = ChaCha8Rng::seed_from_u64(key.into());
            batch.put(vec![key], random.random_iter().take(VALUE_BYTES).collect());
            group.nodes[leader].machine.propose(term, key.into(), batch);
            assert!(matches!(group.next_event(200), Some((_, Event::Committed { .. }))));
        }
        assert!(group.next_event(1000).is_none());
    }
    let state_bytes = 230 * VALUE_BYTES;
    assert!(group.next_event(state_bytes / 125 * 11 / 10).is_none());
    assert_eq!(StateView::of(&*group.nodes[behind].store).scan(&[]).count(), 230);
    assert!(group.bytes_sent_to[behind] < state_bytes * 11 / 10);
}
