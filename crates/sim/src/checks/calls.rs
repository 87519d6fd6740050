//! Whether a payee called for a payment in time. Its relay may take any word of a phone for a call,
//! so there need be no release.

use std::collections::BTreeMap;

use tallyfern_relay::Prefix;
use tallyfern_replica::Batch;
use tallyfern_wire::deadlines::cutoff;
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, Height, PaymentHash};

use crate::store::StoredChannel;
use crate::{Env, Frame, Party};

/// A phone's word stands for this long, on the slowest link.
const STANDS_MS: u64 = 5000;

/// Anything that a phone has sent to a relay.
struct Word {
    at_ms: u64,
    height: Height,
    /// The phone's end.
    connection: ConnectionId,
}

#[derive(Default)]
pub(crate) struct Calls {
    /// By phone and relay, oldest first.
    words: BTreeMap<(Party, u16), Vec<Word>>,
    /// When each letter left a relay for a phone that was still connected, and that phone's end.
    shown: BTreeMap<PaymentHash, Vec<(u16, u64, ConnectionId)>>,
    /// When a relay asked for a lock in advance, or wrote a draft down.
    taken_up: BTreeMap<PaymentHash, Vec<(u16, u64)>>,
}

impl Calls {
    /// Those that stood at that moment, and all later ones.
    fn words_since(&self, phone: usize, relay: u16, at_ms: u64) -> &[Word] {
        let words = self.words.get(&(Party::Phone(phone), relay)).map_or(&[][..], Vec::as_slice);
        &words[words.partition_point(|it| it.at_ms + STANDS_MS < at_ms)..]
    }
}

impl Env {
    pub(super) fn note_calls(&mut self, frame: &Frame) {
        let (now_ms, height, phone) = (self.now_ms(), self.height(), self.shape.owner(frame.from));
        let far_end = self.living_far_end(frame.connection);
        let Calls { words, shown, taken_up } = &mut self.wiretap.calls;
        match (frame.from, frame.to) {
            (Party::Phone(_), Party::Replica(relay, _)) => {
                let word = Word { at_ms: now_ms, height, connection: frame.connection };
                words.entry((phone, relay)).or_default().push(word);
            }
            (Party::Replica(relay, _), Party::Phone(_)) => {
                for message in frame.messages() {
                    if let (ToPhone::Letter(letter), Some(end)) = (message, far_end) {
                        shown.entry(letter.face.hash).or_default().push((relay, now_ms, end));
                    }
                }
            }
            (Party::Replica(relay, _), Party::Replica(..)) => {
                for message in frame.messages() {
                    if let ToPeer::Advance(hash) = message {
                        taken_up.entry(hash).or_default().push((relay, now_ms));
                    }
                }
            }
            _ => {}
        }
    }

    /// A draft stands once it is stored, even if its payee is gone before it can be sent.
    pub(crate) fn note_drafts(&mut self, relay: u16, batch: &Batch) {
        let now_ms = self.now_ms();
        let channels = batch.iter().filter(|(key, _)| key[0] == Prefix::Channels as u8);
        for stored in channels.filter_map(|(_, value)| value).map(StoredChannel::decode) {
            for hash in stored.channel.drafted_state().iter().flat_map(|it| it.claimed_hashes()) {
                self.wiretap.calls.taken_up.entry(*hash).or_default().push((relay, now_ms));
            }
        }
    }

    /// Whether the payee spoke by the cutoff, on a connection on which it was shown the letter.
    pub(super) fn was_in_touch(&self, payee: usize, face: Face) -> bool {
        let calls = &self.wiretap.calls;
        calls.shown.get(&face.hash).into_iter().flatten().any(|&(relay, at_ms, connection)| {
            let mut words = calls.words_since(payee, relay, at_ms).iter();
            words.any(|it| it.connection == connection && it.height <= cutoff(face.expiry))
        })
    }

    /// Whether a lock may stand for it past the cutoff: it was released, or its relay took it up, for
    /// a payee that was there in time.
    pub(super) fn was_called_for(&self, payee: usize, face: Face) -> bool {
        let (calls, is_in_time) = (&self.wiretap.calls, |height| height <= cutoff(face.expiry));
        let taken_up = calls.taken_up.get(&face.hash);
        let rests_on_a_word = |&(relay, at_ms): &_| {
            let mut words = calls.words_since(payee, relay, at_ms).iter();
            words.any(|it| it.at_ms <= at_ms && is_in_time(it.height))
        };
        let is_asked_for = taken_up.is_some() || self.history.releases.contains_key(&face.hash);
        (is_asked_for && self.was_in_touch(payee, face))
            || taken_up.into_iter().flatten().any(rests_on_a_word)
    }
}
