//! Telling towers of a revocation that none of its phone's pages has followed (R8).

use tallyfern_wire::bulletin::BulletinKey;
use tallyfern_wire::diary::DiaryRequest;
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{ConnectionId, Tag};

use crate::borrows::CarryToTowersHandler;
use crate::effects::Timer;
use crate::parts::channels::Party;
use crate::parts::towers::Haste;
use crate::timing::BULLETIN_WAIT_MS;

impl CarryToTowersHandler<'_> {
    /// The phone has revoked a state.
    pub fn owe_bulletin(&mut self, connection: ConnectionId, is_busy: bool) {
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        let (Some(tag), page) = (session.tag(), session.pages_mut().next()) else { return };
        let due_ms =
            self.context.now_ms + if is_busy { BULLETIN_WAIT_MS.1 } else { BULLETIN_WAIT_MS.0 };
        let due_ms = self.towers.bulletins_mut().on_revoked(tag, page, due_ms);
        self.towers.bulletins_mut().list(tag, self.context.now_ms);
        if self.effects.is_due(due_ms, Timer::Bulletin(tag)) {
            self.post_bulletin(tag);
        }
    }

    /// For a new leader. It gives the links to the towers time to come up.
    pub fn take_up_bulletins(&mut self) {
        let due_ms = self.context.now_ms + BULLETIN_WAIT_MS.0;
        for tag in self.towers.bulletins_mut().take_up(due_ms) {
            self.effects.is_due(due_ms, Timer::Bulletin(tag));
        }
    }

    pub fn post_bulletin(&mut self, tag: Tag) {
        let now_ms = self.context.now_ms;
        let Some((tries, next_ms)) = self.towers.bulletins_mut().begin_try(&tag, now_ms) else {
            return;
        };
        match self.try_to_post(tag, tries) {
            Some(()) => _ = self.effects.is_due(next_ms, Timer::Bulletin(tag)),
            None => _ = self.towers.bulletins_mut().forget(&tag),
        }
    }

    /// `None` if the channel is gone. A close asks the channel's first two groups, and no others.
    fn try_to_post(&mut self, tag: Tag, tries: u32) -> Option<()> {
        let record = self.channels.get(&tag)?;
        let Party::Phone { ticket, .. } = record.party else { return None };
        let (first, last) = (record.channel.their_secret(0)?, record.channel.last_revoked()?);
        let directory = self.settings.directory.clone();
        let mut groups = directory.group_order(&tag);
        groups.truncate(2);
        groups.retain(|&group| !self.towers.is_down(group, &directory, self.context.now_ms));
        let Some(&group) = groups.iter().cycle().nth(tries as usize % 2) else { return Some(()) };
        let request = self.towers.bulletins_mut().new_request(tag, directory.quorum(group));
        let upload = BulletinKey::new(&first).bulletin(last.state, &last.secret);
        // A channel has one small page there, however many states it has had.
        let write = DiaryRequest::Write { request, ticket, is_earned: true, upload };
        let message = ToTower::Diary(Box::new(write));
        directory.group(group).for_each(|it| self.towers.tell(it.id, &message, Haste::Soon));
        Some(())
    }
}
