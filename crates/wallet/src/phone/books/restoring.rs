//! The books of a restored wallet: what it learns late, and what that takes off the sum brought forward.

use std::collections::BTreeSet;

use tallyfern_wire::Amount;

use super::joining::{Joined, join};
use super::{Page, Topic};
use crate::Turn;
use crate::records::home::Line;
use crate::records::transfer::{Transfer, TransferFact, TransferStatus};

/// Older lines may have been let go.
const RETOLD_MS: u64 = 90 * 86_400_000;
/// Of more coins, only the largest are tried in every combination.
const MAX_COMBINED_COINS: usize = 10;

/// Whether some of the coins are worth exactly that.
fn can_make(sum: i64, coins: impl Iterator<Item = Amount>) -> bool {
    let mut coins = Vec::from_iter(coins.map(Amount::cast_signed));
    coins.sort();
    let mut sums = BTreeSet::from([0]);
    for coin in coins.iter().rev().take(MAX_COMBINED_COINS) {
        sums.extend(Vec::from_iter(sums.iter().map(|it| it + coin)));
    }
    sum > 0 && (sums.contains(&sum) || sum == coins.iter().sum::<i64>())
}

impl Page<'_> {
    fn brought_forward(&self) -> i64 {
        self.books.open.get(&Topic::Restore).map_or(0, |it| it.amount)
    }

    pub(super) fn bring_forward(&mut self, amount: i64) {
        self.add(Some(Topic::Restore), TransferStatus::BroughtForward, amount, 0);
    }

    /// Gives what the turn's facts have added to the history's sum.
    pub(super) fn join_facts(&mut self, turn: &mut Turn, stored: &[(u64, Transfer)]) -> i64 {
        let (facts, sum_before) = (std::mem::take(&mut turn.transfer_facts), self.books.sum);
        let is_whole_diary =
            facts.iter().any(|it| it.place.is_some()) && self.wallet.parts.diary.reading.is_none();
        let rows = stored.iter().map(|&(at, it)| (at, it, self.books.closed_by(&it, self.wallet)));
        let (joined, untold) = join(facts, rows);
        for joined in joined {
            let is_new = joined.stored.is_none();
            for it in turn.revisions.iter_mut().filter(|it| joined.revised.contains(&it.number)) {
                it.number = if is_new { joined.line.number } else { it.number };
            }
            self.enter(joined);
        }
        let since_ms = self.wallet.parts.context.now_ms().saturating_sub(RETOLD_MS);
        for (created_ms, row) in untold.into_iter().filter(|it| is_whole_diary && it.0 > since_ms) {
            self.tell(row, created_ms / 1000);
        }
        self.books.sum - sum_before
    }

    fn enter(&mut self, Joined { told, mut stored, mut line, revised }: Joined) {
        // The chain proves only the end of a line that a diary has brought.
        if told.place.is_none() && stored.is_none_or(|it| it == line) {
            return;
        }
        let is_ordered_here = stored.is_some_and(|it| it.status == TransferStatus::Withdrawing);
        if is_ordered_here {
            if self.books.began_s.get(&line.number).is_none_or(|&it| it <= told.began_s) {
                return;
            }
            // The lost phone has used this id too.
            (stored, line) = (None, Transfer { number: revised[0], ..told.transfer });
        }
        let is_news = line != told.transfer || told.place.is_none();
        let homes = || self.wallet.parts.channels.homes();
        let home = homes().find(|it| Some(it.ticket.tag) == told.closed);
        if home.is_some_and(|it| !it.is_restored()) && stored.is_some() {
            return;
        }
        let is_followed = home.is_some_and(|it| !self.wallet.parts.diary.has_end_of(it));
        let home = home.map(|it| it.line);
        let is_own = home.is_some_and(|it| self.books.close(it).is_some());
        match line.status {
            // The lost phone may have made a withdrawal that it had only begun, so its id stays used.
            TransferStatus::Withdrawing => line.status = TransferStatus::Elsewhere,
            TransferStatus::Closing if is_own => return,
            TransferStatus::Closing if !is_followed => line.status = TransferStatus::Closed,
            _ => {}
        }
        if stored != Some(line) {
            self.books.sum += line.change() - stored.map_or(0, |it| it.change());
            self.written.insert(line.number, line);
        }
        if let Some(home) = home.filter(|_| !is_own || stored != Some(line)) {
            self.follow_told_close(home, TransferFact { transfer: line, ..told });
        }
        if is_news || line.is_under_way() {
            self.tell(line, told.began_s);
        }
    }

    /// The lost phone's line takes the place of any that the wallet has made meanwhile.
    fn follow_told_close(
        &mut self,
        line: Line,
        TransferFact { transfer, began_s, .. }: TransferFact,
    ) {
        let open = &mut self.books.open;
        let own = open.remove(&Topic::Close(line));
        open.extend(own.map(|own| (Topic::Recalled(line), own)));
        let topic = match transfer.status {
            TransferStatus::Closing => Topic::Close(line),
            TransferStatus::Penalized => Topic::Penalty(line),
            _ => return,
        };
        open.insert(topic, transfer);
        self.books.began_s.insert(transfer.number, began_s);
    }

    /// Another copy has had the money, and its lines take the place of the one that said so.
    pub(super) fn take_back_old_copys_line(&mut self) {
        if self.books.open.contains_key(&Topic::OldCopy) {
            self.write(Some(Topic::OldCopy), |it| it.amount = 0);
        }
    }

    /// Of what has `arrived` at the address, brings forward what the lost phone may have had already.
    pub(super) fn set_found_coins_aside(&mut self, arrived: i64) -> i64 {
        if arrived == 0 {
            return 0;
        }
        let mut coins = self.wallet.parts.funds.plain_coins();
        coins.retain(|own| own.channel.is_none());
        let missing = -self.brought_forward();
        let found = if self.wallet.parts.recovery.restore.is_some() {
            self.books.found.extend(coins.iter().map(|it| (it.coin.outpoint, it.coin.amount)));
            arrived
        } else if missing <= arrived && can_make(missing, coins.iter().map(|it| it.coin.amount)) {
            missing
        } else {
            0
        };
        self.bring_forward(found);
        found
    }

    /// A diary names no coins. Found ones are new if they are exactly what it leaves unexplained.
    pub(super) fn book_found_deposits(&mut self) {
        let parts = &self.wallet.parts;
        if self.books.found.is_empty()
            || parts.diary.reading.is_some()
            || parts.recovery.restore.is_some()
        {
            return;
        }
        let (rest, is_over) = (self.brought_forward(), parts.channels.home.is_some());
        let is_over = is_over && !parts.channels.is_closing() && parts.recovery.unasked.is_empty();
        let is_new = can_make(rest, self.books.found.values().copied());
        if is_new {
            self.bring_forward(-rest);
            self.add(None, TransferStatus::Deposited, rest, 0);
        }
        if is_new || is_over {
            self.books.found.clear();
        }
    }
}
