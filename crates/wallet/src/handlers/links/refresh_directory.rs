//! Fetching what a later directory has changed, once the link is free of payments.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::directory::{DirectoryDifference, DirectoryDigests};
use tallyfern_wire::phone::ToRelay;

use crate::borrows::RefreshDirectoryHandler;
use crate::parts::link::refresh::Refresh;

/// A wake's payments are through by then, unless they never end or are stuck.
const PUT_OFF_ROUND_TRIPS: u64 = 4;

impl RefreshDirectoryHandler<'_> {
    pub fn on_later_directory(&mut self) {
        let until_ms = self.context.now_ms() + self.speed().patience_ms(PUT_OFF_ROUND_TRIPS);
        self.link.talk().refresh = Refresh::PutOff { until_ms };
    }

    pub fn ask_for_directory(&mut self) {
        let Some(session) = self.link.session().filter(|it| it.is_welcomed()) else { return };
        let Refresh::PutOff { until_ms } = session.refresh else { return };
        let is_busy = !session.inbox.is_empty()
            || self.channels.has_channel_work()
            || self.payments().has_paying_work();
        if !is_busy || self.effects.is_due(self.context, until_ms) {
            self.link.say(&ToRelay::AskDirectory(DirectoryDigests::of(&self.directory)));
            self.link.talk().refresh = Refresh::Asked;
        }
    }

    pub fn on_difference(&mut self, difference: DirectoryDifference) -> Result<(), Violation> {
        let refresh = std::mem::replace(&mut self.link.talk().refresh, Refresh::None);
        require(matches!(refresh, Refresh::Asked), "a directory's changes came unasked")?;
        let signed = difference.applied_to(&self.directory);
        self.take_directory().on_directory(&signed)
    }
}
