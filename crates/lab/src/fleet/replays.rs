//! The releases that a script has a phone send again.

use std::collections::BTreeMap;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::frame::{self, Frames};
use tallyfern_wire::phone::{Release, ToPhone, ToRelay};

/// Most letters are claimed with no release, so those get the one that the phone would have sent.
pub(super) struct Replays {
    payment_key: DhKey,
    shown: BTreeMap<PaymentHash, Release>,
    called_for: Vec<Release>,
}

impl Replays {
    pub fn new(payment_key: DhKey) -> Self {
        Self { payment_key, shown: BTreeMap::new(), called_for: Vec::new() }
    }

    /// A frame from the relay.
    pub fn on_heard(&mut self, bytes: &[u8]) {
        for message in frame::messages(bytes).unwrap_or_default() {
            if let ToPhone::Letter(letter) = message
                && let Some((secret, _)) = letter.open(&self.payment_key)
            {
                let hash = letter.face.hash;
                self.shown.insert(hash, Release { hash, token: secret.release_token() });
            }
        }
    }

    /// A frame for the relay.
    pub fn on_said(&mut self, bytes: &[u8]) {
        for message in frame::messages(bytes).unwrap_or_default() {
            if let ToRelay::Release(release) = message {
                self.on_called_for(&release.hash);
            }
        }
    }

    /// The phone has released or claimed it.
    pub fn on_called_for(&mut self, hash: &PaymentHash) {
        self.called_for.extend(self.shown.remove(hash));
    }

    pub fn frames(&self) -> Option<Frames> {
        let mut frames = Frames::default();
        self.called_for.iter().for_each(|&release| frames.push(&ToRelay::Release(release)));
        (!self.called_for.is_empty()).then_some(frames)
    }
}
