//! Taking letters in, and releasing their payments.

use std::collections::BTreeSet;

use tallyfern_channel::Violation;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::payment::Letter;
use tallyfern_wire::phone::{Goods, ToRelay};

use crate::borrows::ClaimLettersHandler;
use crate::records::home::{Claims, Home};

impl ClaimLettersHandler<'_> {
    pub fn on_letter(&mut self, letter: &Letter) -> Result<(), Violation> {
        self.link.talk().inbox.require_room()?;
        match self.incoming.get(&letter.face.hash) {
            Some(got) if self.channels.is_open(got.line) => {}
            Some(_) => self.link.talk().inbox.take_early(letter, &self.settings.seed),
            None => {
                let seed = self.settings.seed;
                let refusal = self.link.talk().inbox.take(letter, &seed);
                refusal.iter().for_each(|refusal| self.link.say(refusal));
            }
        }
        Ok(())
    }

    fn sort_letters(&mut self) {
        // One that is for an order gets its ruling in the next turn.
        if self.link.session().is_some_and(|it| it.inbox.freed(self.incoming).next().is_some()) {
            self.effects.wake_now(self.context);
        }
        let session = self.link.session_mut();
        let refusals = session.map(|it| it.inbox.sort(self.incoming));
        refusals.iter().flatten().for_each(|refusal| self.link.say(refusal));
    }

    pub fn release_letters(&mut self) {
        let is_full = self.diary.writer.free_places() == 0;
        self.link.session_mut().into_iter().for_each(|it| it.inbox.shut(is_full));
        self.sort_letters();
        self.name_sales();
        self.release_due_letters();
    }

    fn name_sales(&mut self) {
        let home = self.conversation().trading_session().and(self.channels.usable_home());
        let Some(home) = home else { return };
        let locked = locked_claims(home);
        let accepted = self.sales().accepted_sales();
        // A payer's reckoning of the height may run a little ahead.
        let life = MAX_EXPIRY_BLOCKS + self.directory.margins.cutoff_blocks();
        let restored_at =
            (self.recovery.generation > 0).then(|| self.recovery.generations_height());
        let forgotten_until = restored_at.map_or(0, |it| it.saturating_add(life));
        // A pass and a channel have room for only so many sales, and those that are sure go first.
        let goods = if self.accepted.is_empty() { Goods::Given } else { Goods::Kept };
        let session = self.link.talk();
        for message in session.inbox.name_sales(accepted, (forgotten_until, goods), locked) {
            match message {
                ToRelay::OfLostPhone => session.say_wrapped(&message),
                _ => session.say(&message),
            }
        }
    }

    /// Only while towers answer, as a claim that they cannot guard would tie up the relays.
    fn release_due_letters(&mut self) {
        let is_due =
            self.conversation().trading_session().is_some_and(|it| it.inbox.has_unreleased());
        let home = self.channels.usable_home().filter(|home| self.unburied.may_trade(home));
        let Some(home) = home.filter(|_| is_due && self.heights().reckoned_height().is_some())
        else {
            return;
        };
        let mut kept =
            BTreeSet::from_iter(locked_claims(home).iter().flat_map(|it| &it.hashes).copied());
        // Goods have been given for what is accepted, so that is collected whatever room is left.
        let unplaced = self.link.talk().inbox.unreleased_beyond(self.diary.writer.free_places());
        kept.extend(unplaced.filter(|hash| self.accepted.get(hash).is_none()));
        for release in self.link.talk().inbox.release_all_but(&kept) {
            self.link.say(&release);
        }
    }
}

/// A letter in a claim lock needs its release only if that is blank or cancelled.
fn locked_claims(home: &Home) -> &[ClaimLock] {
    if home.claims == Claims::Refused { &[] } else { home.channel.newest().backed_claims() }
}
