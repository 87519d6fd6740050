//! One conversation with the relay, and where each of its messages goes.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::{Applicant, Violation};
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::phone::{ChannelStatus, ToPhone, ToRelay};
use tallyfern_wire::{PaymentHash, RevocationSecret, StateNumber};

use crate::receiving::OpenLetter;
use crate::{Event, Wallet};

#[derive(Default)]
pub(crate) struct Session {
    pub frames: Frames,
    pub welcomed: bool,
    owes_ready: bool,
    /// The relay will take updates on the phone's channel.
    pub trading: bool,
    pub applicant: Option<Box<Applicant>>,
    /// Offered in this session, and not yet in a proposal.
    pub offered: BTreeSet<PaymentHash>,
    /// The payments whose outcome the relay has told in its greeting.
    pub told: BTreeSet<PaymentHash>,
    /// An outcome or an offer has made the next update foreseeable.
    pub can_presign: bool,
    pub payment_key: Option<DhKey>,
    pub letters: BTreeMap<PaymentHash, OpenLetter>,
    pub unreleased: Vec<PaymentHash>,
    /// The state whose claim locks this session has cancelled, or opened for the relay.
    pub answered: Option<StateNumber>,
}

impl Session {
    pub fn is_quiet(&self) -> bool {
        self.letters.is_empty()
    }

    /// `Ready` goes last, so that the relay's first update takes in all that the phone wants.
    pub fn take_frames(&mut self) -> impl Iterator<Item = Vec<u8>> + use<> {
        if std::mem::take(&mut self.owes_ready) {
            self.frames.push(&ToRelay::Ready);
        }
        self.frames.take()
    }
}

impl Wallet {
    pub(crate) fn talk(&mut self) -> &mut Session {
        self.session_mut().expect("the caller has seen the session")
    }

    /// The session, if payments can move in it.
    pub(crate) fn trading_session(&self) -> Option<&Session> {
        self.account.usable_home().and(self.session()).filter(|session| session.trading)
    }

    pub(crate) fn on_message(&mut self, message: ToPhone) -> Result<(), Violation> {
        match message {
            ToPhone::Welcome(status) => self.on_welcome(status),
            ToPhone::Pong => {}
            ToPhone::Open { message, ticket } => return self.on_accept(*message, *ticket),
            ToPhone::OpenRefused(reason) => self.on_open_refused(&reason),
            ToPhone::Step(step) => return self.on_step(*step),
            ToPhone::LastRevoked(state, secret) => self.on_last_revoked(state, secret),
            ToPhone::Saved(state) => self.on_saved(state),
            ToPhone::Rejected(hash, reason) => self.on_rejected(hash, reason),
            ToPhone::Outcome(outcome) => self.on_outcome(outcome),
            ToPhone::Letter(letter) => return self.on_letter(&letter),
            ToPhone::Verdict(hash, verdict) => self.on_verdict(hash, verdict),
            ToPhone::Attestation { request, tower, attestation } => {
                self.on_attestation(request, tower, &attestation);
            }
            ToPhone::LetterWithdrawn(hash) => self.on_letter_withdrawn(&hash),
            ToPhone::Unclaimed(hash) => self.on_unclaimed(&hash),
            ToPhone::TokenStored(hash) => self.on_token_stored(&hash),
            ToPhone::Revealed(preimage) => {
                self.note_progress(&preimage.hash(), |got| got.known_to_relay = true);
            }
            ToPhone::Closing => self.begin_closing(false),
        }
        Ok(())
    }

    fn on_welcome(&mut self, status: ChannelStatus) {
        if std::mem::replace(&mut self.talk().welcomed, true) {
            return;
        }
        self.covered().link.failures = 0;
        self.talk().owes_ready = true;
        self.talk().trading = matches!(status, ChannelStatus::Funding | ChannelStatus::Open(_));
        match status {
            ChannelStatus::Open(state) => {
                self.on_saved(state);
                let steps = self.account.usable_home().map(|home| home.channel.resume(state));
                for step in steps.unwrap_or_default() {
                    self.say(&ToRelay::Step(Box::new(step)));
                }
            }
            ChannelStatus::Funding => {}
            ChannelStatus::Unknown if self.account.home.is_none() => self.request_channel(),
            ChannelStatus::Unknown | ChannelStatus::Closing => self.suspect_close(),
        }
        self.finish_untold_refunds();
        self.give_up_first_question();
    }

    fn on_last_revoked(&mut self, state: StateNumber, secret: RevocationSecret) {
        let proves_stale = self.account.home.as_ref().is_some_and(|home| {
            !home.stale
                && (home.channel.publishable().state.number..1 << 48).contains(&state)
                && home.channel.keys().revocation_secret(state) == secret
        });
        if proves_stale {
            self.account.edit_home().stale = true;
            let warning =
                "this wallet is an old copy: use the newest one, as this one will not pay or close";
            self.emit(Event::Trouble(warning.into()));
        }
    }
}
