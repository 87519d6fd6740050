//! Ending a lost phone's channels when its words are restored, and turning that phone away (R8).

use serde::{Deserialize, Serialize};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::{PhoneId, Tag};

use crate::Relay;

/// The latest restore of a phone's words that this relay has heard of.
#[derive(Serialize, Deserialize)]
pub(crate) struct Restore {
    generation: Generation,
    /// The channels and fundings that were there before it.
    earlier: Vec<Tag>,
}

impl Relay {
    /// The generation that has replaced this one, if any has. Only a session knows a stranger's.
    pub(crate) fn later_generation(
        &self,
        phone: &PhoneId,
        own: Option<Generation>,
    ) -> Option<Generation> {
        let recorded = self.restores.get(phone).map(|it| it.generation);
        let awake = self.sessions.connection_of(phone).and_then(|it| self.sessions[&it].generation);
        let latest = recorded.into_iter().chain(awake).max_by_key(|it| it.number)?;
        own.is_none_or(|own| own.number < latest.number).then_some(latest)
    }

    /// A wallet says its generation before it can open a channel, so a replayed hello closes nothing
    /// more. Strangers leave no record.
    pub(crate) fn admit_generation(&mut self, phone: PhoneId, generation: Option<Generation>) {
        let Some(generation) = generation.filter(|_| self.members.get(&phone).is_some()) else {
            return;
        };
        if self.restores.get(&phone).is_none_or(|it| it.generation.number < generation.number) {
            let current = self.channels.current(&phone).into_iter();
            let earlier = current
                .chain(self.channels.attempts(phone))
                .chain(self.channels.closing(phone))
                .collect();
            self.restores.insert(phone, Restore { generation, earlier });
        }
        self.close_earlier_channels(phone);
    }

    /// For a phone whose first channel here is about to be signed.
    pub(crate) fn enrol_generation(&mut self, phone: PhoneId, generation: Option<Generation>) {
        if let Some(generation) = generation.filter(|_| self.members.get(&phone).is_none()) {
            self.restores.insert(phone, Restore { generation, earlier: Vec::new() });
        }
    }

    /// A funding is closed once it is final.
    pub(crate) fn close_earlier_channels(&mut self, phone: PhoneId) {
        let earlier = self.restores.get(&phone).map(|it| it.earlier.clone()).unwrap_or_default();
        for tag in earlier {
            let stands = self.channels.current(&phone) == Some(tag)
                || self.channels.closing(phone).any(|it| it == tag);
            if stands && !self.is_published(&tag) {
                self.force_close(tag, "its phone's words were restored");
            }
        }
    }
}
