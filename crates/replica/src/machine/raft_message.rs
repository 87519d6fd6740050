//! Raft's messages in the project's own encoding, so that no protobuf parser reads the network.

use raft::eraftpb::{Entry, Message, MessageType};
use serde::{Deserialize, Serialize};

use super::raft_id;

/// Those that pass between replicas, by their number on the link. A snapshot travels in chunks.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// The link says who sent it, and to whom.
#[derive(Serialize, Deserialize)]
pub(super) struct RaftMessage {
    kind: usize,
    term: u64,
    log_term: u64,
    index: u64,
    /// They follow `index`.
    entries: Vec<RaftEntry>,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    #[serde(with = "serde_bytes")]
    context: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct RaftEntry {
    term: u64,
    #[serde(with = "serde_bytes")]
    data: Vec<u8>,
}

impl RaftMessage {
    pub fn of(message: &Message) -> Self {
        let kind = KINDS.iter().position(|&kind| kind == message.msg_type);
        let entry = |entry: &Entry| RaftEntry { term: entry.term, data: entry.data.to_vec() };
        Self {
            kind: kind.expect("only a leader proposes, reads or hands over"),
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            entries: message.entries.iter().map(entry).collect(),
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context.to_vec(),
        }
    }

    /// Keeps the first entries, until they reach `bytes`.
    pub fn shorten_to(&mut self, bytes: usize) {
        let mut total = 0;
        self.entries.retain(|entry| {
            let has_room = total <= bytes;
            total += entry.data.len();
            has_room
        });
    }

    /// `None` if it is malformed.
    pub fn between(self, from: usize, to: usize) -> Option<Message> {
        let Self { term, log_term, index, commit, commit_term, reject, reject_hint, .. } = self;
        let last_index = index.checked_add(self.entries.len() as u64)?;
        let entry = |(RaftEntry { term, data }, before): (_, u64)| Entry {
            term,
            index: before + 1,
            data: data.into(),
            ..Entry::default()
        };
        Some(Message {
            msg_type: *KINDS.get(self.kind)?,
            from: raft_id(from),
            to: raft_id(to),
            term,
            log_term,
            index,
            entries: self.entries.into_iter().zip(index..last_index).map(entry).collect(),
            commit,
            commit_term,
            reject,
            reject_hint,
            context: self.context.into(),
            ..Message::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::codec;

    use super::*;

    #[test]
    fn every_kind_arrives_as_it_was_sent_and_no_other_kind_arrives() {
        let entry = |index| Entry { term: 4, index, data: "batch".into(), ..Entry::default() };
        for msg_type in KINDS {
            let mut sent = Message { msg_type, from: 1, to: 3, term: 5, ..Message::default() };
            (sent.log_term, sent.index, sent.entries) = (3, 9, vec![entry(10), entry(11)].into());
            (sent.commit, sent.commit_term, sent.reject, sent.reject_hint) = (8, 2, true, 7);
            sent.context = "context".into();
            let arrived = || codec::decode(&codec::encode(&RaftMessage::of(&sent))).unwrap();
            assert_eq!(RaftMessage::between(arrived(), 0, 2), Some(sent.clone()));
            assert_eq!(RaftMessage { kind: KINDS.len(), ..arrived() }.between(0, 2), None);
            assert_eq!(RaftMessage { index: u64::MAX, ..arrived() }.between(0, 2), None);
        }
    }
}
