//! Faults of relays, towers and the chain. They overlap, but stay within the assumptions: one
//! lost disk at a time in each relay and each group of towers.

use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use super::{Draft, RELAYS, TOWERS, Workload};

#[derive(Clone, Copy)]
enum Blow {
    /// With the disk that it comes back with.
    Kill(&'static str),
    Pause,
    CutOff,
}

const GENTLE: [Blow; 3] = [Blow::Kill("kept"), Blow::Pause, Blow::CutOff];

pub(super) fn breach_time(draft: &mut Draft) -> i64 {
    draft.end_ms * draft.dice.random_range(50..80) / 100
}

pub(super) fn add_thefts(draft: &mut Draft, workload: &Workload, t: i64) {
    let (relay, spread) = (draft.dice.random_range(0..RELAYS), draft.dice.random_bool(0.3));
    let channels = workload.phones / 25;
    draft.at(t, json!({"op": "breach", "relay": relay, "channels": channels, "spread": spread}));
    for op in ["cheat", "close"].repeat(10) {
        let t = draft.dice.random_range(draft.end_ms / 3..draft.end_ms);
        let phone = draft.dice.random_range(0..workload.phones);
        draft.at(t, json!({"op": op, "phone": phone}));
    }
}

pub(super) fn add_server_faults(draft: &mut Draft) {
    let mut striker = Striker { draft, healed_at: 0 };
    // Whatever excuses a slow delivery comes first, so that the rest of the run excuses nothing.
    let mut t = 6000;
    for blow in GENTLE {
        let relay = striker.draft.dice.random_range(0..RELAYS);
        let first = striker.strike(t, "chain", blow);
        t = striker.strike(first - 1500, &format!("relay-{relay}"), blow) + 1000;
    }
    let mut blows = Vec::new();
    for relay in 0..RELAYS {
        blows.extend(GENTLE.map(|blow| (format!("relay-{relay}.leader"), blow)));
        let replica = format!("relay-{relay}.{}", striker.draft.dice.random_range(0..3));
        blows.push((replica, Blow::Kill(if relay % 2 == 0 { "old" } else { "empty" })));
    }
    striker.spread(t, blows);
    let blows = GENTLE.into_iter().chain([Blow::Kill("old"), Blow::Kill("empty"), Blow::Pause]);
    let mut towers: Vec<_> = (0..TOWERS).map(|tower| format!("tower-{tower}")).collect();
    towers.shuffle(&mut striker.draft.dice);
    let mut blows: Vec<_> = towers.into_iter().zip(blows).collect();
    // There is one partition at a time, so the tower's comes before the chain's first fault.
    let (cut_off, blow) = blows.remove(2);
    striker.healed_at = 0;
    striker.strike(1000, &cut_off, blow);
    striker.spread(15_000, blows);
}

struct Striker<'a> {
    draft: &'a mut Draft,
    healed_at: i64,
}

impl Striker<'_> {
    /// In random order, evenly from `start` to the end.
    fn spread(&mut self, start: i64, mut blows: Vec<(String, Blow)>) {
        blows.shuffle(&mut self.draft.dice);
        let gap_ms = (self.draft.end_ms - start) / blows.len() as i64;
        for (place, (node, blow)) in (0..).zip(blows) {
            self.strike(start + place * gap_ms, &node, blow);
        }
    }

    /// Returns when it is lifted.
    fn strike(&mut self, t: i64, node: &str, blow: Blow) -> i64 {
        let t = if matches!(blow, Blow::CutOff) { t.max(self.healed_at) } else { t };
        let until = t + self.draft.dice.random_range(2000..4500);
        let on_node = |op| json!({"op": op, "node": node});
        let (begin, end) = match blow {
            Blow::Kill(disk) => {
                if disk == "old" {
                    self.draft.at(t / 2, on_node("snapshot"));
                }
                (on_node("kill"), json!({"op": "start", "node": node, "disk": disk}))
            }
            Blow::Pause => (on_node("pause"), on_node("resume")),
            Blow::CutOff => {
                self.healed_at = until;
                (partition(node), json!({"op": "heal"}))
            }
        };
        self.draft.at(t, begin);
        self.draft.at(until, end);
        until
    }
}

fn partition(node: &str) -> Value {
    let replicas = (0..RELAYS).flat_map(|r| (0..3).map(move |i| format!("relay-{r}.{i}")));
    let towers = (0..TOWERS).map(|tower| format!("tower-{tower}"));
    let all = replicas.chain(towers).chain(["chain".into()]);
    let others: Vec<_> = all.filter(|other| !other.starts_with(node)).collect();
    json!({"op": "partition", "sides": [[node], others]})
}
