//! Asking the groups that have the channel's records, and that no other request has gone to.

use tallyfern_wire::envelope::{Challenge, Subject};
use tallyfern_wire::phone::{Question, ToRelay};

use crate::borrows::ConsultTowersHandler;

impl ConsultTowersHandler<'_> {
    /// One group at a time, through the relay. It chooses no route, and gives no height.
    pub(super) fn recount_records(&mut self) {
        if let Some((number, until_ms)) = self.towers.recounts.awaited() {
            if !self.effects.is_due(self.context, until_ms) {
                return;
            }
            self.towers.recounts.give_up(number);
        }
        let home = self.conversation().trading_session().and(self.channels.usable_home());
        let Some(home) = home.filter(|it| !it.cover.has_gap()) else { return };
        let (now_ms, recounts) = (self.context.now_ms(), &self.towers.recounts);
        let mut expected = home.cover.expected(&self.directory, &home.ticket.tag).into_iter();
        let Some(due) = expected.find(|&(group, records)| recounts.is_due(group, records, now_ms))
        else {
            return;
        };
        let (request, challenge) =
            (self.towers.requests.new_number(), Challenge(self.effects.draw_bytes()));
        let until_ms = now_ms + self.speed().patience_ms(2);
        self.effects.is_due(self.context, until_ms);
        let subject = Subject::of_challenge(&challenge);
        self.towers.recounts.begin((request, subject), due, [now_ms, until_ms]);
        self.link.say(&ToRelay::Ask(Question { request, group: due.0, challenge, reserve: None }));
    }
}
