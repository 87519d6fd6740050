//! Noting what a withdrawal can be paid from, so that the chain can tell a restore how it ended.

use tallyfern_wire::chain::Coin;

use super::{Page, Topic};
use crate::parts::diary::transfers::{InFlight, MAX_SOURCES};

impl Page<'_> {
    pub(super) fn tell_sources(&mut self) {
        let Some(withdrawal) = self.books.open.get(&Topic::Withdrawal) else {
            return self.books.sources.clear();
        };
        let (parts, sources) = (&mut self.wallet.parts, &mut self.books.sources);
        let terms = parts.channels.channel().map(|it| it.terms());
        let mut new = match parts.funds.is_paying_out() {
            true => Vec::from_iter(parts.funds.plain_coins().iter().map(|own| own.coin)),
            false => {
                Vec::from_iter(terms.map(|it| Coin { outpoint: it.funding, amount: it.capacity }))
            }
        };
        new.retain(|it| !sources.contains(it));
        new.truncate(MAX_SOURCES - sources.len());
        if !new.is_empty() {
            sources.extend(new);
            parts.diary.tell_sources(withdrawal, sources);
            self.has_told = true;
        }
    }

    /// The wallet no longer follows its withdrawal. If a reorg `has_undone` the coins, the line
    /// stays as it is.
    pub(super) fn leave_withdrawal_to_chain(&mut self, has_undone: bool) {
        let (withdrawal, sources) = (self.books.open[&Topic::Withdrawal], &self.books.sources);
        let began_s = self.books.began_s.get(&withdrawal.number);
        let Some(&began_s) = began_s.filter(|_| !has_undone && !sources.is_empty()) else { return };
        let diary = &mut self.wallet.parts.diary;
        // A restore begins another volume, which gets the line.
        diary.tell_sources(&withdrawal, sources);
        diary.leave_to_chain(InFlight::withdrawal(withdrawal, began_s, sources.clone()));
    }
}
