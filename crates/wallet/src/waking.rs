//! Leaving the app's token with the relay, so that the operator's push gateway can wake the phone.

use serde::{Deserialize, Serialize};
use tallyfern_wire::RelayId;
use tallyfern_wire::features::Features;
use tallyfern_wire::phone::{MAX_WAKE_TOKEN_BYTES, ToRelay};

use crate::{ReadOnly, Wallet};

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

    fn owed_to(&self, relay: RelayId) -> Option<&WakeToken> {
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
}

impl Wallet {
    /// Gives the wallet the feature *wake*. A sync leaves the token with its relay, once that has the
    /// feature on, and with each relay that it moves to.
    pub fn set_wake_token(&mut self, token: WakeToken) -> Result<(), ReadOnly> {
        self.check_writer()?;
        if self.account.wake_token.token.as_ref() != Some(&token) {
            self.account.edit().wake_token = KeptWakeToken { token: Some(token), left_with: None };
        }
        Ok(())
    }

    /// A relay keeps tokens only for phones that have a channel with it.
    pub(crate) fn owed_wake_token(&self) -> Option<&WakeToken> {
        self.trading_session().filter(|session| session.waking.is_offered)?;
        self.account.wake_token.owed_to(self.account.relay)
    }

    pub(crate) fn leave_wake_token(&mut self) {
        if let Some(token) = self.owed_wake_token().cloned()
            && self.talk().waking.unanswered.is_none()
        {
            self.talk().say_wrapped(&ToRelay::WakeToken(token.0.clone()));
            self.talk().waking.unanswered = Some(token);
        }
    }

    pub(crate) fn on_wake_token_stored(&mut self) {
        let stored = self.talk().waking.unanswered.take();
        if stored.is_some() && stored == self.account.wake_token.token {
            self.account.edit().wake_token.left_with = Some(self.account.relay);
        }
    }
}
