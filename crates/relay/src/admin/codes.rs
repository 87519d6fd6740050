//! Finding whose a support code is. It takes a key agreement for each candidate, so a replica does
//! it beside the logic, on its own copy of the records.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tallyfern_replica::StateView;
use tallyfern_wire::PhoneId;
use tallyfern_wire::support::SupportCode;

use crate::config::Settings;
use crate::parts::members::Members;
use crate::store::LoadError;

/// Over a hundred times what the largest relay has. Only keys that were made to start alike reach it.
const MAX_CANDIDATES: usize = 8192;
/// At that rate, guessing a chosen customer's code takes years.
const MAX_GUESSES: usize = 10;
const GUESS_WINDOW: Duration = Duration::from_secs(60);

pub fn owner_of_code(
    code: SupportCode,
    settings: &Settings,
    state: &StateView,
    unix_seconds: u64,
) -> Result<Option<PhoneId>, LoadError> {
    let is_owner =
        |phone: &PhoneId| settings.link_keys.all().any(|it| code.is_from(phone, it, unix_seconds));
    Ok(Members::stored_among(state, code.phones(), MAX_CANDIDATES)?.into_iter().find(is_owner))
}

/// When the latest unknown codes came.
#[derive(Default)]
pub(super) struct Guesses(VecDeque<Instant>);

impl Guesses {
    pub fn are_too_many(&self, now: Instant) -> bool {
        self.0.len() == MAX_GUESSES && self.0.front().is_some_and(|&it| now < it + GUESS_WINDOW)
    }

    pub fn count(&mut self, now: Instant) {
        self.0.push_back(now);
        self.0.drain(..self.0.len().saturating_sub(MAX_GUESSES));
    }
}
