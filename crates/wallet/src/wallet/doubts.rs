//! What the wallet cannot know of the orders that another phone has made with its words.

use tallyfern_wire::Amount;

use crate::records::doubt::{AskedId, Doubt, Doubts};
use crate::wallet::Wallet;

impl Wallet {
    /// All that may keep the wallet from telling whether some order is new.
    pub fn doubts(&self) -> Doubts {
        self.doubts_of_restore(false).iter().chain(self.doubt_of_notes(None)).collect()
    }

    /// For an id that the history lacks. With none, the id has never been used.
    pub fn doubts_about(&self, asked: AskedId) -> Doubts {
        let (history, notes) = match asked {
            AskedId::Payment(_, price) => (self.doubts_of_history(), self.doubt_of_notes(price)),
            AskedId::Refund(_) | AskedId::Row(_) => (self.doubts_of_history(), None),
            // One from plain coins passes no relay, so no bookmark covers it.
            AskedId::Withdrawal(_) => (self.doubts_of_restore(false), None),
        };
        history.iter().chain(notes).chain(self.read_only().map(|_| Doubt::ReadOnly)).collect()
    }

    /// Why the history may lack a payment that has passed through a channel.
    pub fn doubts_of_history(&self) -> Doubts {
        self.doubts_of_restore(self.parts.recovery.unasked.is_empty())
    }

    fn doubts_of_restore(&self, has_all_backups: bool) -> Doubts {
        let doubts = self.parts.diary.doubts(has_all_backups);
        let unclosed = self.parts.channels.homes().filter(|it| it.is_restored() && it.is_stuck());
        let answered = unclosed
            .map(|home| home.ticket.relay)
            .filter(|&relay| !doubts.contains(&Doubt::SilentRelay(relay)));
        answered.map(Doubt::Unclosed).chain(doubts.iter().copied()).collect()
    }

    /// For a batch whose `count` rows have just been queued. A restored wallet then knows these
    /// digests of its key and its rows, from the diary or else from a row's label.
    pub fn note_batch(&mut self, digests: [u64; 2], count: usize) {
        let first = self.parts.numbers.next_number.saturating_sub(count as u64);
        self.parts.diary.label_with_batch(first, digests);
        self.parts.diary.tell_batch(digests, &mut self.parts.effects);
    }

    fn doubt_of_notes(&self, price: Option<Amount>) -> Option<Doubt> {
        let (mut notes, channels) =
            (self.parts.diary.suspect_notes().clone(), &self.parts.channels);
        if channels.homes().any(|home| home.is_restored()) {
            let open = self.parts.outgoing.iter().filter(|it| it.is_note());
            open.filter(|it| channels.is_restored_line(it.line)).for_each(|it| notes.judge(it));
        }
        notes.sum_if_paying(price).map(Doubt::Notes)
    }
}
