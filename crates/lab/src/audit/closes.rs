//! Promise 4: every breach is penalized within the window.

use super::record::{CloseId, Published, Record};
use super::{Counts, Kind, Violations};
use crate::history::Publisher;
use crate::script::RunHeight;

pub fn check(record: &Record, counts: &mut Counts, found: &mut Violations) {
    for ((close, _), published) in &record.published {
        if published.revoked {
            counts.breaches += 1;
            check_was_scripted(record, close, published, found);
            check_penalty(record, close, published, counts, found);
        } else {
            counts.force_closes += 1;
        }
    }
    for close in record.penalized.keys() {
        if !record.commitments(close).any(|published| published.revoked) {
            found.add(Kind::WrongClose, close, "penalized, but not published as revoked");
        }
    }
}

/// Only a thief publishes a revoked state. A node that lost its disk never does (R8).
fn check_was_scripted(
    record: &Record,
    close: &CloseId,
    published: &Published,
    found: &mut Violations,
) {
    let scripted = match (close.phone, published.by) {
        (Some(phone), Publisher::Phone) => record.phones[&phone].cheated,
        (Some(phone), Publisher::Relay) => {
            let relays = [record.world.relay_of(phone), record.relay_at(phone, published.at.t)];
            relays.iter().any(|relay| record.breaches_t.contains_key(relay))
        }
        (None, _) => !record.breaches_t.is_empty(),
    };
    if !scripted {
        found.add(Kind::WrongClose, close, "revoked, and published with no `breach` or `cheat`");
    }
}

fn check_penalty(
    record: &Record,
    close: &CloseId,
    published: &Published,
    counts: &mut Counts,
    found: &mut Violations,
) {
    if let Some(blocks) = blocks_to_penalty(record, close, published) {
        counts.penalized += 1;
        counts.slowest_penalty_blocks = counts.slowest_penalty_blocks.max(blocks);
        if blocks <= RunHeight::from(record.world.penalty_window) {
            return;
        }
    }
    blame_guard(record, close, published, found);
}

/// By the history.
pub fn blocks_to_penalty(
    record: &Record,
    close: &CloseId,
    published: &Published,
) -> Option<RunHeight> {
    let penalties = record.penalized.get(close).into_iter().flatten();
    penalties.map(|it| it.at.height - published.at.height).filter(|&wait| wait >= 0).min()
}

/// For a breach with no penalty within its window.
pub fn blame_guard(
    record: &Record,
    close: &CloseId,
    published: &Published,
    found: &mut Violations,
) {
    let (faults, height) = (&record.faults, published.at.height);
    let guard = match (close.phone, published.by) {
        (Some(phone), Publisher::Relay) => match record.acks.get(&(phone, close.state)) {
            Some(towers) => {
                let tower = towers.iter().find(|&&tower| faults.tower_could_punish(tower, height));
                tower.map(ToString::to_string)
            }
            // A thief takes only acknowledged states, so missing lines excuse nothing.
            None => Some("its towers".into()),
        },
        (Some(phone), Publisher::Phone) => {
            let relay = record.relay_at(phone, published.at.t);
            faults.relay_could_punish(relay, height).then(|| relay.to_string())
        }
        (None, _) => Some("the other relay".into()),
    };
    if let Some(guard) = guard {
        let cause = format_args!("published at {height}; {guard} let the window pass");
        found.add(Kind::Unpunished, close, cause);
    }
}
