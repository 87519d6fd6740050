//! The books of a restored wallet: what it learns late, and what that takes off the sum brought forward.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use tallyfern_wire::Amount;

use super::joining::{Joined, join};
use super::{Page, Sight, Topic};
use crate::Turn;
use crate::records::calendar::EARLIEST_TRUE_MS;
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

    /// Each restore has a line of its own, as a sum brought forward counts from its first day with
    /// whatever it has come to.
    pub(super) fn begin_restore(&mut self, turn: &mut Turn) {
        self.books.oldest_ms = (self.wallet.parts.numbers.next_number == 0).then_some(u64::MAX);
        let earlier = self.books.open.remove(&Topic::Restore).filter(|it| !it.is_void());
        self.books.open.extend(earlier.map(|it| (Topic::EarlierRestore, it)));
        if let Some(&taken) = self.books.open.get(&Topic::Taken) {
            self.write(Some(Topic::Taken), |it| it.amount = 0);
            self.books.open.remove(&Topic::Taken);
            self.bring_forward(taken.amount);
            turn.revised_afresh.insert(taken.number);
        }
    }

    pub(super) fn has_unchecked_channel(&self) -> bool {
        self.wallet.parts.channels.homes().any(|it| it.is_unchecked)
    }

    fn has_read_all(&self, now: &Sight) -> bool {
        !(now.is_reading || now.scans || self.has_unchecked_channel())
    }

    /// The sum of the lines that the diary has let go comes before all that it has kept.
    pub(super) fn date_sum_brought_forward(&mut self, now: &Sight, turn: &mut Turn) {
        let Some(oldest_ms) = self.books.oldest_ms else { return };
        let dates = turn.recalled_ms.values().copied().filter(|&it| it > EARLIEST_TRUE_MS);
        let oldest_ms = dates.fold(oldest_ms, u64::min);
        self.books.oldest_ms = Some(oldest_ms).filter(|_| !self.has_read_all(now));
        let (parts, sum) = (&self.wallet.parts, self.brought_forward());
        let is_old = parts.diary.transfers.has_let_go() && !parts.diary.has_lost_pages();
        if self.books.oldest_ms.is_some() || !is_old || sum == 0 {
            return;
        }
        let at_ms = (oldest_ms - 1).min(parts.context.date_ms().saturating_sub(RETOLD_MS));
        // A row keeps its date, so another takes its place.
        self.bring_forward(-sum);
        self.books.open.remove(&Topic::Restore);
        self.bring_forward(sum);
        turn.recalled_ms.insert(self.books.open[&Topic::Restore].number, at_ms);
    }

    /// A restore may find the history that the one before it has lacked.
    pub(super) fn cancel_out_restores(&mut self, now: &Sight, turn: &mut Turn) {
        if let Some(&earlier) = self.books.open.get(&Topic::EarlierRestore)
            && self.has_read_all(now)
            && earlier.amount == -self.brought_forward()
        {
            self.bring_forward(earlier.amount);
            self.write(Some(Topic::EarlierRestore), |it| it.amount = 0);
            self.books.open.remove(&Topic::EarlierRestore);
            turn.revised_afresh.insert(earlier.number);
        }
    }

    /// Gives what the turn's facts have added to the history's sum.
    pub(super) fn join_facts(&mut self, turn: &mut Turn, stored: &[(u64, Transfer)]) -> i64 {
        let (mut facts, sum_before) = (std::mem::take(&mut turn.transfer_facts), self.books.sum);
        let is_proved_leave = |it: &mut TransferFact| {
            it.place.is_none() && it.transfer.status == TransferStatus::Left
        };
        for leave in Vec::from_iter(facts.extract_if(.., is_proved_leave)) {
            self.enter_proved_leave(leave, turn, stored);
        }
        for proved in facts.iter_mut().filter(|it| it.place.is_none()).map(|it| &mut it.transfer) {
            self.proved_fees += proved.fee;
            // The page of a splice can overtake that of the deposit which it takes in.
            if proved.status == TransferStatus::ChainFee {
                let taken = std::mem::take(&mut proved.amount).unsigned_abs();
                self.books.found.insert(OutPoint::null(), taken);
            }
        }
        let is_whole_diary =
            facts.iter().any(|it| it.place.is_some()) && self.wallet.parts.diary.reading.is_none();
        let rows = stored.iter().map(|&(at, it)| (at, it, self.books.closed_by(&it, self.wallet)));
        let (joined, untold) = join(facts, rows);
        for joined in joined {
            let (number, revised) = (joined.line.number, joined.revised.clone());
            let (is_new, is_late) = (joined.stored.is_none(), joined.is_stored_late);
            let redated = self.enter(joined).filter(|it| is_late && it.number == number);
            if let Some(line) = redated {
                self.written.insert(number, line);
                let told_ms = turn.recalled_ms.get(&revised[0]).copied();
                turn.recalled_ms.extend(told_ms.map(|it| (number, it)));
                turn.revised_afresh.insert(number);
            }
            if is_new || redated.is_some() {
                let told = turn.revisions.iter_mut().filter(|it| revised.contains(&it.number));
                told.for_each(|it| it.number = number);
            }
        }
        let since_ms = self.wallet.parts.context.date_ms().saturating_sub(RETOLD_MS);
        for (created_ms, row) in untold.into_iter().filter(|it| is_whole_diary && it.0 > since_ms) {
            self.tell(row, created_ms / 1000);
        }
        self.books.sum - sum_before
    }

    /// The file may have seen it paid, or may have signed the same transaction since.
    fn enter_proved_leave(
        &mut self,
        TransferFact { transfer: line, began_s, .. }: TransferFact,
        turn: &Turn,
        stored: &[(u64, Transfer)],
    ) {
        let is_stored =
            stored.iter().any(|(at_ms, it)| it.is_line_of(&line, at_ms / 1000 >= began_s));
        let is_written = self.written.values().any(|it| it.is_line_of(&line, false));
        if turn.paid_out != line.output && !is_stored && !is_written {
            self.proved_fees += line.fee;
            self.books.sum += line.change();
            self.written.insert(line.number, line);
            self.tell(line, began_s);
        }
    }

    /// Gives the line, unless the wallet's own stands.
    fn enter(
        &mut self,
        Joined { told, mut stored, mut line, revised, .. }: Joined,
    ) -> Option<Transfer> {
        // The chain proves only the end of a withdrawal that the history has.
        let is_needless = stored.map_or(told.closed.is_none(), |it| it == line);
        if told.place.is_none() && is_needless {
            return None;
        }
        let is_ordered_here = stored.is_some_and(|it| it.status == TransferStatus::Withdrawing);
        if is_ordered_here {
            if self.books.began_s.get(&line.number).is_none_or(|&it| it <= told.began_s) {
                return None;
            }
            // The lost phone has used this id too.
            (stored, line) = (None, Transfer { number: revised[0], ..told.transfer });
        }
        let is_news = line != told.transfer || told.place.is_none();
        let homes = || self.wallet.parts.channels.homes();
        let closed = told.closed.filter(|_| line.status != TransferStatus::ChainFee);
        let home = homes().find(|it| Some(it.ticket.tag) == closed);
        if home.is_some_and(|it| !it.is_restored()) && stored.is_some() {
            return None;
        }
        let is_followed = home.is_some_and(|it| !self.wallet.parts.diary.has_end_of(it));
        let home = home.map(|it| it.line);
        let is_own = home.is_some_and(|it| self.books.close(it).is_some());
        match line.status {
            // The lost phone may have made a withdrawal that it had only begun, so its id stays used.
            TransferStatus::Withdrawing => line.status = TransferStatus::Elsewhere,
            TransferStatus::Closing if is_own => return None,
            TransferStatus::Closing if !is_followed => line.status = TransferStatus::Closed,
            _ => {}
        }
        self.books.ended.extend(told.closed.map(|it| (line.number, it)));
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
        Some(line)
    }

    /// The lost phone's line takes the place of any that the wallet has made meanwhile.
    fn follow_told_close(
        &mut self,
        line: Line,
        TransferFact { transfer, began_s, .. }: TransferFact,
    ) {
        let open = &mut self.books.open;
        let own = open.remove(&Topic::Close(line));
        open.entry(Topic::Recalled(line))
            .or_insert(own.unwrap_or(Transfer::new(0, transfer.status)));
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
            self.books.found_sum += arrived;
            arrived
        } else if missing <= arrived && can_make(missing, coins.iter().map(|it| it.coin.amount)) {
            missing
        } else {
            0
        };
        self.bring_forward(found);
        found
    }

    /// Found coins are new if they are exactly what the diary leaves unexplained, or if it names
    /// the coins that it has counted and lacks them.
    pub(super) fn book_found_deposits(&mut self) {
        let parts = &self.wallet.parts;
        if self.books.found.is_empty()
            || parts.diary.reading.is_some()
            || parts.recovery.restore.is_some()
            || self.has_unchecked_channel()
        {
            return;
        }
        let (rest, is_over) = (self.brought_forward(), parts.channels.home.is_some());
        let is_over = is_over && !parts.channels.is_closing() && parts.recovery.unasked.is_empty();
        let known = parts.diary.transfers.known_coins();
        let mut coins = Vec::from_iter(self.books.found.iter().map(|(at, worth)| (*at, *worth)));
        coins.retain(|(at, _)| !at.is_null() && known.is_none_or(|known| !known.contains(at)));
        let unnamed = known.map(|_| {
            coins.iter().map(|it| it.1.cast_signed()).sum::<i64>().min(self.books.found_sum)
        });
        let exact = can_make(rest, self.books.found.values().copied()).then_some(rest);
        // A deposit can have its line though no page has named its coin.
        let new = exact.or(unnamed.filter(|new| (1..=rest).contains(new)));
        if let Some(new) = new {
            self.bring_forward(-new);
            self.book_deposits(new, coins);
        }
        if new.is_some() || is_over {
            (self.books.found, self.books.found_sum) = Default::default();
        }
    }
}
