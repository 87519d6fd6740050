//! What a session has told its phone of its pass, and what the phone has shown to get one.

use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{RelayId, Tag};

use super::Session;
use crate::config::Settings;

pub(super) struct ToldPass {
    /// The serial of the latest directory that the phone has, or has been sent.
    directory: u32,
    /// It has yet to show that it knows of a lower limit.
    is_unheard: bool,
    /// Its greeting, and each later word on its limit, until the phone has answered that.
    unanswered: u32,
    earlier_channel: Option<(RelayId, Tag)>,
}

impl ToldPass {
    pub fn new(directory: u32) -> Self {
        Self { directory, is_unheard: false, unanswered: 1, earlier_channel: None }
    }
}

impl Session {
    /// A phone reads its limits from the directory, so a lower one counts only behind that.
    pub fn tell_of_lower_limit(&mut self, settings: &Settings) {
        self.pass.is_unheard = true;
        self.tell_directory(settings);
    }

    /// The serial of the latest directory that the phone has, or has been sent.
    pub fn directory(&self) -> u32 {
        self.pass.directory
    }

    pub fn note_directory_sent(&mut self, settings: &Settings) {
        self.pass.directory = self.pass.directory.max(settings.directory.serial);
    }

    /// Unless the phone has it.
    pub fn tell_directory(&mut self, settings: &Settings) {
        if let Some(signed) =
            settings.signed_directory.as_deref().filter(|_| self.lacks_directory(settings))
        {
            self.note_directory_sent(settings);
            self.tell(&ToPhone::Directory(Box::new(signed.clone())));
        }
    }

    /// Whether the phone has an earlier directory than these settings, and has been sent none.
    pub fn lacks_directory(&self, settings: &Settings) -> bool {
        self.pass.directory < settings.directory.serial
    }

    pub fn earlier_channel(&self) -> Option<(RelayId, Tag)> {
        self.pass.earlier_channel
    }

    pub fn keep_earlier_channel(&mut self, relay: RelayId, tag: Tag) {
        self.pass.earlier_channel = Some((relay, tag));
    }

    pub fn has_unheard_limit(&self) -> bool {
        self.pass.is_unheard
    }

    pub fn await_answer_to_limit(&mut self) {
        self.pass.unanswered = self.pass.unanswered.saturating_add(1);
    }

    /// Tells whether the phone has read all that it was told. An earlier answer may have crossed some.
    pub fn on_limit_answered(&mut self) -> bool {
        self.pass.unanswered = self.pass.unanswered.saturating_sub(1);
        self.pass.unanswered == 0
    }

    pub fn on_limit_heard(&mut self) {
        self.pass.is_unheard = false;
    }
}
