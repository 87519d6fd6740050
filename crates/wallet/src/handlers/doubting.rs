//! What a restored channel's close shows of payments that neither the diary nor a backup has.

use tallyfern_channel::closing::{Ending, Standing};

use crate::borrows::FollowingHandler;
use crate::records::home::Line;

impl FollowingHandler<'_> {
    /// The lost phone has spent this line's payout. If no later channel is known, any relay may have one.
    pub(super) fn suspect_later_channel(&mut self, line: Line) {
        let restored = self.channels.homes().filter(|it| it.is_restored());
        if restored.max_by_key(|it| it.index).is_some_and(|it| it.line == line) {
            let relays = self.directory.relays.iter().filter(|it| !it.status.has_ended());
            relays.for_each(|it| self.diary.await_relay(it.id));
        }
    }

    /// A relay can give an old state in its backup, and publish the last.
    pub(super) fn weigh_published_state(&mut self, line: Line, ending: Option<Ending>) {
        if let Some(home) = self.channels.line(line).filter(|it| it.has_had_backup)
            && let Some(published) = ending.and_then(|it| it.commitment)
            && published.standing == Standing::Unknown
            && published.state > home.channel.state().number
            && !self.diary.is_behind()
        {
            self.diary.compare_with_backup(home, None, published.state);
        }
    }
}
