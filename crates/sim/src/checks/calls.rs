//! Whether a payee called for a payment in time. Its relay may take any word of a phone for a call,
//! so there need be no release.

use std::collections::BTreeMap;

use tallyfern_relay::Prefix;
use tallyfern_replica::Batch;
use tallyfern_wire::deadlines::cutoff;
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Height, PaymentHash};

use crate::store::StoredChannel;
use crate::{Env, Frame, Party};

/// A phone's word stands for this long, on the slowest link.
const STANDS_MS: u64 = 5000;

/// When each relay did something about each payment.
type Moments = BTreeMap<PaymentHash, Vec<(u16, u64)>>;

#[derive(Default)]
pub(crate) struct Calls {
    /// When and at which height each phone has sent anything to each relay.
    words: BTreeMap<(Party, u16), Vec<(u64, Height)>>,
    /// The letter left for a phone that was still connected.
    shown: Moments,
    /// The relay asked for a lock in advance, or wrote a claim lock down.
    taken_up: Moments,
}

impl Calls {
    /// The heights of the phone's word that stood at that moment, and of its next one.
    fn words_around(&self, phone: usize, (relay, at_ms): (u16, u64)) -> [Option<Height>; 2] {
        let words = self.words.get(&(Party::Phone(phone), relay)).map_or(&[][..], Vec::as_slice);
        let (earlier, later) = words.split_at(words.partition_point(|it| it.0 <= at_ms));
        let standing = earlier.last().filter(|it| at_ms <= it.0 + STANDS_MS);
        [standing, later.first()].map(|word| word.map(|it| it.1))
    }
}

impl Env {
    pub(super) fn note_calls(&mut self, frame: &Frame) {
        let (now_ms, height, phone) = (self.now_ms(), self.height(), self.shape.owner(frame.from));
        let is_heard = self.has_far_end(frame.connection);
        let Calls { words, shown, taken_up } = &mut self.wiretap.calls;
        match (frame.from, frame.to) {
            (Party::Phone(_), Party::Replica(relay, _)) => {
                words.entry((phone, relay)).or_default().push((now_ms, height));
            }
            (Party::Replica(relay, _), Party::Phone(_)) if is_heard => {
                for message in frame.messages() {
                    if let ToPhone::Letter(letter) = message {
                        shown.entry(letter.face.hash).or_default().push((relay, now_ms));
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

    /// Whether the payee was shown the letter, on a word that it gave by the cutoff.
    pub(super) fn was_in_touch(&self, payee: usize, face: Face) -> bool {
        let calls = &self.wiretap.calls;
        calls.shown.get(&face.hash).into_iter().flatten().any(|&moment| {
            let [standing, next] = calls.words_around(payee, moment);
            standing.or(next).is_some_and(|height| height <= cutoff(face.expiry))
        })
    }

    /// Whether a lock may stand for it past the cutoff: it was released by then, or its relay took it
    /// up for a payee that was there.
    pub(super) fn was_called_for(&self, payee: usize, face: Face) -> bool {
        let (calls, is_in_time) = (&self.wiretap.calls, |height| height <= cutoff(face.expiry));
        let had_cause = |&moment: &_| {
            calls.words_around(payee, moment)[0].is_some_and(is_in_time)
                || self.was_in_touch(payee, face)
        };
        self.history.releases.get(&face.hash).is_some_and(|it| is_in_time(it.height))
            || calls.taken_up.get(&face.hash).into_iter().flatten().any(had_cause)
    }
}
