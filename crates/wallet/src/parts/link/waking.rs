//! The token by which the operator's push gateway wakes the phone.

use serde::{Deserialize, Serialize};
use tallyfern_wire::RelayId;
use tallyfern_wire::features::Features;
use tallyfern_wire::phone::MAX_WAKE_TOKEN_BYTES;

use crate::parts::stored::Stored;

/// What an app's push gateway needs to reach this phone. An empty one asks for no pushes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakeToken(Vec<u8>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a wake token has at most {MAX_WAKE_TOKEN_BYTES} bytes")]
pub struct WakeTokenTooLong;

impl WakeToken {
    pub fn new(bytes: Vec<u8>) -> Result<Self, WakeTokenTooLong> {
        if bytes.len() <= MAX_WAKE_TOKEN_BYTES { Ok(Self(bytes)) } else { Err(WakeTokenTooLong) }
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        self.0.clone()
    }
}

/// The account's part.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeptWakeToken {
    token: Option<WakeToken>,
    /// The relay that has stored this very token.
    left_with: Option<RelayId>,
}

impl KeptWakeToken {
    pub fn is_set(&self) -> bool {
        self.token.is_some()
    }

    pub fn owed_to(&self, relay: RelayId) -> Option<&WakeToken> {
        self.token.as_ref().filter(|_| self.left_with != Some(relay))
    }
}

/// The session's part.
#[derive(Default)]
pub(crate) struct Waking {
    is_offered: bool,
    unanswered: Option<WakeToken>,
}

impl Waking {
    pub fn on_features(&mut self, features: Features) {
        self.is_offered = features.contains(Features::WAKE);
    }

    pub fn is_offered(&self) -> bool {
        self.is_offered
    }

    pub fn awaits_answer(&self) -> bool {
        self.unanswered.is_some()
    }

    pub fn on_sent(&mut self, token: WakeToken) {
        self.unanswered = Some(token);
    }

    pub fn on_answer(&mut self) -> Option<WakeToken> {
        self.unanswered.take()
    }
}

pub(crate) type StoredWakeToken = Stored<KeptWakeToken>;

impl StoredWakeToken {
    pub fn features(&self) -> Features {
        Features::of_program(self.is_set())
    }

    pub fn set(&mut self, token: WakeToken) {
        if self.token.as_ref() != Some(&token) {
            *self.edit() = KeptWakeToken { token: Some(token), left_with: None };
        }
    }

    pub fn on_stored(&mut self, stored: Option<&WakeToken>, relay: RelayId) {
        if stored.is_some() && stored == self.token.as_ref() {
            self.edit().left_with = Some(relay);
        }
    }
}
