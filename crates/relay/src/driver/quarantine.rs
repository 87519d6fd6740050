//! A panic in one conversation ends the term, as the relay's state may be half changed. The process
//! goes on, and turns that party away for a while, so that a repeated input does not stop the relay.

use std::collections::HashMap;
use std::panic::{self, AssertUnwindSafe};

use tallyfern_wire::ConnectionId;
use tallyfern_wire::crypto::DhPublic;

use crate::relay::speaker;
use crate::store::is_failed_read;
use crate::{Input, Node};

/// Shorter than a deadline's margin, as the party may be honest.
const BARRED_MS: u64 = 60_000;

#[derive(Clone, Copy, PartialEq)]
enum Party {
    Caller(DhPublic),
    Dialled(Node),
}

#[derive(Default)]
pub(super) struct Quarantine {
    parties: HashMap<ConnectionId, Party>,
    /// Each until when. A term adds one at most.
    barred: Vec<(Party, u64)>,
}

/// Every other panic goes to the program's hook, which ends the process.
pub(super) fn install_hook() {
    let end_process = panic::take_hook();
    panic::set_hook(Box::new(move |info| match speaker::current() {
        Some(_) if !is_failed_read(info.payload()) => tracing::error!("a conversation {info}"),
        _ => end_process(info),
    }));
}

impl Quarantine {
    /// Gives the input's connection if that is to be closed, and the input dropped.
    pub fn turn_away(&mut self, input: &Input, now_ms: u64) -> Option<ConnectionId> {
        let (connection, party) = match *input {
            Input::Accepted { connection, peer, .. } => (connection, Party::Caller(peer)),
            Input::Dialled { connection, node } => (connection, Party::Dialled(node)),
            Input::Closed { connection } => {
                self.parties.remove(&connection);
                return None;
            }
            _ => return None,
        };
        self.barred.retain(|&(_, until_ms)| now_ms < until_ms);
        if self.barred.iter().any(|(barred, _)| *barred == party) {
            return Some(connection);
        }
        self.parties.insert(connection, party);
        None
    }

    /// After `None`, the relay that `turn` worked on must not be used again.
    pub fn contain<T>(&mut self, now_ms: u64, turn: impl FnOnce() -> T) -> Option<T> {
        speaker::hear(None, || {
            let done = panic::catch_unwind(AssertUnwindSafe(turn)).ok();
            let culprit = speaker::current().and_then(|it| self.parties.get(&it));
            self.barred.extend(culprit.map(|&party| (party, now_ms + BARRED_MS)));
            done
        })
    }

    pub fn end_term(&mut self) {
        self.parties.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_party_whose_input_panicked_is_turned_away_and_only_for_a_while() {
        let call = |number, key| Input::Accepted {
            connection: ConnectionId(number),
            peer: DhPublic([key; 32]),
            hello: Vec::new(),
        };
        let mut quarantine = Quarantine::default();
        assert_eq!([call(1, 1), call(2, 2)].map(|it| quarantine.turn_away(&it, 0)), [None; 2]);
        let turn = || {
            speaker::hear(Some(ConnectionId(1)), || ());
            speaker::hear(Some(ConnectionId(2)), || panic!("a bad input"));
        };
        assert_eq!(quarantine.contain(0, turn), None);
        assert_eq!(speaker::current(), None, "a later panic would be taken for this party's");
        quarantine.end_term();
        let again = [call(3, 1), call(4, 2)].map(|it| quarantine.turn_away(&it, 1));
        assert_eq!(again, [None, Some(ConnectionId(4))]);
        assert_eq!(quarantine.turn_away(&call(5, 2), BARRED_MS), None);
    }
}
