//! Explaining every change of a wallet's money, so that its history adds up to its balance.
//!
//! The books only watch the wallet. After each turn, what its payments, withdrawals and fees do not
//! account for goes to the line of whatever else has changed.

mod deposits;
mod joining;
mod restoring;
mod sources;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_channel::closing::Standing;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::upgrade::{self, Format, Layout};
use tallyfern_wire::{Amount, Tag};

use super::{PaymentStatus, Status, Transfer, TransferStatus};
use crate::records::coins::Wish;
use crate::records::home::{Home, Line, NO_LINE, has_paid_penalty};
use crate::{CloseReport, Event, Incoming, IncomingStage, Outgoing, ReadOnly, Turn, Wallet};

const BOOKS: Format = Format::new(&[
    (1, Layout::Of062),
    (2, Layout::Of070),
    (3, Layout::Of080),
    (4, Layout::Current),
]);
/// More than a wallet keeps, or a relay's backup has.
const KEPT_ENDS: usize = 64;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books {
    /// Of every transfer, and every finished payment.
    sum: i64,
    /// The transfers that may still change.
    open: BTreeMap<Topic, Transfer>,
    seen: Sight,
    /// Where the wallet last set out to leave to.
    exit: Option<VerifyKey>,
    /// The Unix second at which each open transfer began, by its number.
    #[serde(with = "upgrade::added_since_0_7")]
    began_s: BTreeMap<u64, u64>,
    /// Coins that a restore has found at the address. The lost phone may have had them already.
    #[serde(with = "upgrade::added_since_0_7")]
    found: BTreeMap<OutPoint, Amount>,
    /// What those are worth that this file had not counted before.
    #[serde(with = "upgrade::added_since_0_7")]
    found_sum: i64,
    /// While a restore into an empty file reads: the Unix time of the oldest line so far.
    #[serde(with = "upgrade::added_since_0_7")]
    oldest_ms: Option<u64>,
    /// By the numbers of the latest closes and splices' fees, the channel that each has ended.
    #[serde(with = "upgrade::added_since_0_7")]
    ended: BTreeMap<u64, Tag>,
    /// All that the withdrawal under way could have been paid from.
    #[serde(with = "upgrade::added_since_0_7")]
    sources: Vec<Coin>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Topic {
    Withdrawal,
    Close(Line),
    Restore,
    OldCopy,
    Correction,
    Reorg,
    /// Pending money that the balance still shows, though it has gone.
    Shortfall,
    /// A close whose line came from the diary. This transfer only counts the fees that this file
    /// has seen, and is in no history.
    Recalled(Line),
    /// What the splice into the channel with this index has withdrawn. A deep reorg may undo that.
    Withdrawn(u32),
    /// A penalty that the lost phone has taken. The refunds of its holds are yet to come off it.
    Penalty(Line),
    /// What the restore before the latest has brought forward.
    EarlierRestore,
    /// What this transaction has withdrawn from plain coins. A deep reorg may undo that too.
    PaidOut(Txid),
    /// Coins that another copy has spent. A restore reads what that copy did with them.
    Taken,
}

/// What the books compare from one turn to the next.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sight {
    on_chain: Amount,
    at_address: Amount,
    chain_fees: Amount,
    is_old_copy: bool,
    scans: bool,
    is_in_reorg: bool,
    /// Of the coins at the address, those that no reorg can have given back.
    unseen_deposits: Amount,
    closes: BTreeMap<Line, CloseSight>,
    #[serde(with = "upgrade::added_since_0_7")]
    channel: Option<Tag>,
    /// A restore is under way, or has yet to read all of the diary.
    #[serde(with = "upgrade::added_since_0_7")]
    is_reading: bool,
    /// Those at the address.
    #[serde(with = "upgrade::added_since_0_8")]
    coins: BTreeMap<OutPoint, Amount>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct CloseSight {
    /// It changes if a splice outruns the close.
    channel: u32,
    /// What it has paid and has yet to pay, before fees, less what its open payments explain.
    worth: i64,
    is_over: bool,
    /// What its open payments explain.
    #[serde(with = "upgrade::added_since_0_7")]
    open: i64,
}

/// What a turn has done to the finished payments.
struct Finished {
    /// What those of each channel have added to the history's sum.
    by_line: BTreeMap<Line, i64>,
    /// The claims of each channel that have ended with their money and no verdict.
    unproved: BTreeMap<Line, i64>,
    is_left_to_others: bool,
    /// A restore has learnt more of some.
    is_corrected: bool,
}

impl Finished {
    fn of(turn: &Turn) -> Self {
        let (mut by_line, all) = (BTreeMap::new(), || turn.payments.iter());
        let new = all().filter(|it| !it.is_open()).map(|it| (it.line(), it.change()));
        for (line, change) in new.chain(turn.replaced.iter().map(|it| (it.line(), -it.change()))) {
            *by_line.entry(line).or_default() += change;
        }
        let mut unproved = BTreeMap::new();
        for got in all().filter(|it| !it.is_open()).filter_map(|it| it.incoming()) {
            if got.stage == IncomingStage::Elsewhere && got.settled {
                *unproved.entry(got.line).or_default() += got.face.amount.cast_signed();
            }
        }
        let is_recalled = all().any(|it| turn.recalled_ms.contains_key(&it.number));
        Self {
            by_line,
            unproved,
            is_left_to_others: all()
                .any(|it| !it.is_open() && it.status() == PaymentStatus::Elsewhere),
            is_corrected: is_recalled || !turn.replaced.is_empty(),
        }
    }

    fn in_line(&self, line: Line) -> i64 {
        self.by_line.get(&line).copied().unwrap_or(0)
    }
}

impl CloseSight {
    fn of(wallet: &Wallet, home: &Home) -> Option<Self> {
        let report = home.report()?;
        // A penalty that the phone wins pays its notes out, so their refund changes nothing.
        let is_purse = |it: &&Outgoing| it.is_unspent_note() && report.penalty_suffered == 0;
        let own = || wallet.parts.outgoing.iter().filter(|it| it.line == home.line);
        let purse = own().filter(is_purse).filter(|_| !has_paid_penalty(home));
        let purse: i64 = purse.map(Outgoing::change).sum();
        let sent = own().filter(|it| !is_purse(it)).map(Outgoing::change);
        // A pending payment is in the balance apart, even once its money has come.
        let is_counted = |it: &&Incoming| it.settled || it.stage == IncomingStage::Received;
        let got = wallet.parts.incoming.iter().filter(|it| it.line == home.line).filter(is_counted);
        let open: i64 = sent.chain(got.map(|it| it.face.amount.cast_signed())).sum();
        let due = if home.is_closed() { 0 } else { wallet.due_from_close(home) };
        // A payout that the wallet has found before the report shows it is no less the close's.
        let money = (wallet.paid_by_close(home) + report.chain_fees).max(due);
        Some(Self {
            channel: home.index,
            worth: money.cast_signed() - open - purse,
            is_over: home.is_closed(),
            open,
        })
    }
}

impl Sight {
    fn of(wallet: &Wallet) -> Self {
        let close = |home: &Home| Some((home.line, CloseSight::of(wallet, home)?));
        Self {
            on_chain: wallet.plain_money(|_| true),
            at_address: wallet.plain_money(|own| own.channel.is_none()),
            chain_fees: wallet.chain_fees(),
            is_old_copy: wallet.read_only().is_some(),
            scans: wallet.parts.recovery.scans,
            is_in_reorg: wallet.is_in_reorg(),
            unseen_deposits: wallet
                .plain_money(|own| own.channel.is_none() && !wallet.is_young(own.coin.outpoint)),
            closes: wallet.parts.channels.homes().filter_map(close).collect(),
            channel: wallet.parts.channels.home.as_ref().map(|home| home.ticket.tag),
            is_reading: wallet.parts.recovery.restore.is_some()
                || wallet.parts.diary.reading.as_ref().is_some_and(|it| !it.is_for_close()),
            coins: (wallet.parts.funds.plain_coins().into_iter())
                .filter(|own| own.channel.is_none())
                .map(|own| (own.coin.outpoint, own.coin.amount))
                .collect(),
        }
    }
}

impl Books {
    /// For a wallet that has kept none so far, and whose finished payments add up to `finished`.
    /// `order` names its withdrawal, if one is under way.
    pub(super) fn start(
        wallet: &mut Wallet,
        finished: i64,
        order: u64,
        turn: &mut Turn,
    ) -> (Self, Vec<Transfer>) {
        let mut books = Self { sum: finished, seen: Sight::of(wallet), ..Self::default() };
        let mut page = Page::new(&mut books, wallet);
        page.follow_withdrawal(Some(order));
        page.follow_closes();
        let rest = page.unexplained();
        page.add(None, TransferStatus::BroughtForward, rest, 0);
        let written = page.finish(turn);
        (books, written)
    }

    /// Call it with every turn, and store it and the transfers that it gives along with that turn.
    /// `order` is the id of a withdrawal that the turn begins. If [`Turn::tells_of_transfers`],
    /// `stored` must have all the history's transfers, each with its Unix time.
    pub fn follow(
        &mut self,
        wallet: &mut Wallet,
        turn: &mut Turn,
        order: Option<u64>,
        stored: &[(u64, Transfer)],
    ) -> Vec<Transfer> {
        if turn.account.is_none() && turn.payments.is_empty() {
            return Vec::new();
        }
        let finished = Finished::of(turn);
        self.sum += finished.by_line.values().sum::<i64>();
        // A close has gained nothing by a debt that has left it.
        for (line, debt) in wallet.parts.incoming.take_carried() {
            self.seen.closes.entry(line).and_modify(|it| it.worth += debt.cast_signed());
        }
        let now = Sight::of(wallet);
        let mut page = Page::new(self, wallet);
        if !now.is_old_copy {
            page.take_back_old_copys_line();
        }
        if now.is_reading && !page.books.seen.is_reading {
            page.begin_restore(turn);
        }
        let recalled_sum = page.join_facts(turn, stored);
        let known_fees = page.proved_fees + page.book_splices(turn) + page.follow_closes();
        page.follow_withdrawal(order);
        page.doubt_void_withdrawals();
        let fees = now.chain_fees.saturating_sub(page.books.seen.chain_fees + known_fees);
        // A restore spends no coins, and the copy that has spent them has a line with that fee.
        if page.wallet.parts.recovery.restore.is_none() {
            page.add(None, TransferStatus::ChainFee, 0, fees);
        }
        page.follow_shortfall();
        // History that comes late explains a part of what was brought forward.
        page.bring_forward(-finished.in_line(NO_LINE) - recalled_sum);
        page.explain_rest(&now, &finished);
        page.book_found_deposits();
        page.date_sum_brought_forward(&now, turn);
        page.cancel_out_restores(&now, turn);
        let written = page.finish(turn);
        self.open.retain(|topic, transfer| match topic {
            Topic::Withdrawal | Topic::Restore | Topic::EarlierRestore | Topic::Taken => true,
            Topic::Close(line) | Topic::Recalled(line) | Topic::Penalty(line) => {
                now.closes.contains_key(line)
            }
            Topic::Withdrawn(index) => {
                let spares = wallet.parts.unburied.spare_homes();
                wallet.parts.channels.homes().chain(spares).any(|home| home.index == *index)
            }
            Topic::PaidOut(txid) => wallet.parts.unburied.recent.knows(*txid),
            Topic::OldCopy => now.is_old_copy,
            Topic::Reorg => now.is_in_reorg,
            Topic::Correction | Topic::Shortfall => !transfer.is_void(),
        });
        self.began_s.retain(|number, _| self.open.values().any(|it| it.number == *number));
        while self.ended.len() > KEPT_ENDS {
            self.ended.pop_first();
        }
        self.seen = now;
        written
    }

    /// The channel whose close this is, or whose splice this is the fee of.
    pub(crate) fn closed_by(&self, transfer: &Transfer, wallet: &Wallet) -> Option<Tag> {
        let is_its = |home: &&Home| {
            let line = self.close(home.line).or(self.open.get(&Topic::Penalty(home.line)));
            line.is_some_and(|it| it.number == transfer.number)
        };
        let followed = wallet.parts.channels.homes().find(is_its).map(|home| home.ticket.tag);
        followed.or(self.ended.get(&transfer.number).copied())
    }

    /// On the new phone the money has gone nowhere. Gives the number of the transfer that said so.
    pub(super) fn take_back_handover(&mut self) -> Option<u64> {
        self.seen.is_old_copy = false;
        let given = self.open.remove(&Topic::OldCopy)?;
        self.sum -= given.change();
        Some(given.number)
    }

    /// For a restored wallet that starts with these `transfers`. Also gives the numbers of those
    /// that it must leave out, as they can still change or hold only for this file.
    pub fn for_backup(&self, transfers: impl Iterator<Item = Transfer>) -> (Self, BTreeSet<u64>) {
        let is_view = |it: &Transfer| {
            let mut views = [Topic::OldCopy, Topic::Shortfall].into_iter();
            views.any(|topic| self.open.get(&topic).is_some_and(|view| view.number == it.number))
        };
        let left_out = Vec::from_iter(transfers.filter(|it| it.is_under_way() || is_view(it)));
        let sum = self.sum - left_out.iter().map(Transfer::change).sum::<i64>();
        let mut books = Self { sum, ended: self.ended.clone(), ..Self::default() };
        books.open.extend(self.open.get_key_value(&Topic::Restore));
        books.ended.retain(|&number, _| left_out.iter().all(|it| it.number != number));
        (books, left_out.iter().map(|it| it.number).collect())
    }

    pub(super) fn close(&self, line: Line) -> Option<&Transfer> {
        self.open.get(&Topic::Close(line))
    }

    pub fn encode(&self) -> Vec<u8> {
        BOOKS.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        BOOKS.decode(bytes)
    }
}

/// One turn's entries.
struct Page<'a> {
    books: &'a mut Books,
    wallet: &'a mut Wallet,
    written: BTreeMap<u64, Transfer>,
    /// Those of them that the diary has yet to hear of.
    untold: BTreeSet<u64>,
    has_told: bool,
    /// Of the lost phone's transfers that the chain has just proved.
    proved_fees: Amount,
}

impl<'a> Page<'a> {
    fn new(books: &'a mut Books, wallet: &'a mut Wallet) -> Self {
        Self {
            books,
            wallet,
            written: BTreeMap::new(),
            untold: BTreeSet::new(),
            has_told: false,
            proved_fees: 0,
        }
    }

    fn tell(&mut self, transfer: Transfer, began_s: u64) {
        let closed = self.books.closed_by(&transfer, self.wallet);
        self.books.ended.extend(closed.map(|it| (transfer.number, it)));
        self.has_told |= self.wallet.note_transfer(transfer, closed, began_s);
    }

    /// Changes the topic's transfer, or a new one.
    fn write(&mut self, topic: Option<Topic>, edit: impl FnOnce(&mut Transfer)) {
        let old = topic.and_then(|topic| self.books.open.get(&topic).copied());
        let blank = || Transfer::new(self.wallet.parts.numbers.take(), TransferStatus::Corrected);
        let mut new = old.unwrap_or_else(blank);
        edit(&mut new);
        if old != Some(new) {
            self.books.sum += new.change() - old.map_or(0, |old| old.change());
            self.books.open.extend(topic.map(|topic| (topic, new)));
            self.written.insert(new.number, new);
            self.untold.insert(new.number);
        }
    }

    fn add(&mut self, topic: Option<Topic>, status: TransferStatus, amount: i64, fee: Amount) {
        if (amount, fee) != (0, 0) {
            self.write(topic, |it| {
                (it.status, it.amount, it.fee) = (status, it.amount + amount, it.fee + fee)
            });
        }
    }

    /// Gives their fees.
    fn book_splices(&mut self, turn: &Turn) -> Amount {
        let mut fees = 0;
        for event in &turn.events {
            let &Event::Spliced { fee, withdrawn } = event else { continue };
            let (amount, exit) = (-withdrawn.cast_signed(), self.books.exit);
            if withdrawn == 0 {
                let number = self.wallet.parts.numbers.next_number;
                let spliced = self.books.seen.channel.filter(|_| fee > 0);
                self.books.ended.extend(spliced.map(|it| (number, it)));
                self.add(None, TransferStatus::ChainFee, 0, fee);
            } else if self.books.open.contains_key(&Topic::Withdrawal) {
                self.write(Some(Topic::Withdrawal), |it| {
                    (it.status, it.amount, it.fee) = (TransferStatus::Withdrawn, amount, fee)
                });
                let splice =
                    self.wallet.parts.channels.home.as_ref().map(|it| Topic::Withdrawn(it.index));
                let made = self.books.open.remove(&Topic::Withdrawal);
                let (recent, mut sources) =
                    (&self.wallet.parts.unburied.recent, self.books.sources.iter());
                let payout =
                    sources.find_map(|it| recent.spender_of(it.outpoint)).map(Topic::PaidOut);
                let splice = splice.filter(|_| turn.paid_out.is_none());
                self.books.open.extend(splice.or(payout).zip(made));
            } else {
                self.write(None, |it| {
                    (it.status, it.amount, it.fee, it.to) =
                        (TransferStatus::Left, amount, fee, exit);
                    it.output = turn.paid_out;
                });
            }
            fees += fee;
        }
        fees
    }

    /// They are not cancelled, as another reorg could bring their splices back.
    fn doubt_void_withdrawals(&mut self) {
        let recent = &self.wallet.parts.unburied.recent;
        let is_void =
            |it: &Topic| matches!(*it, Topic::PaidOut(it) if recent.void_since(it).is_some());
        let splices = self.wallet.void_homes().map(|it| Topic::Withdrawn(it.index));
        for topic in Vec::from_iter(splices.chain(self.books.open.keys().copied().filter(is_void)))
        {
            if self.books.open.contains_key(&topic) {
                self.write(Some(topic), |it| it.status = TransferStatus::Elsewhere);
                self.books.open.remove(&topic);
            }
        }
    }

    fn end_withdrawal(&mut self, edit: impl FnOnce(&mut Transfer)) {
        self.write(Some(Topic::Withdrawal), edit);
        self.books.open.remove(&Topic::Withdrawal);
    }

    fn follow_withdrawal(&mut self, id: Option<u64>) {
        let (amount, to) = match self.wallet.parts.funds.wish {
            Some(Wish::Withdraw { amount, to }) => (Some(amount), Some(to)),
            Some(Wish::PayOut(payout)) => (payout.amount, Some(payout.to)),
            Some(Wish::Leave { to }) => (None, Some(to)),
            _ => (None, None),
        };
        self.books.exit = to.filter(|_| amount.is_none()).or(self.books.exit);
        let awaited = self.wallet.awaited_withdrawal().checked_sub(SPLICE_FEE);
        let is_in_doubt = self.wallet.parts.effects.take_doubt_of_withdrawal();
        match (awaited, self.books.open.contains_key(&Topic::Withdrawal)) {
            (Some(amount), false) => self.write(Some(Topic::Withdrawal), |it| {
                (it.id, it.status, it.to) = (id, TransferStatus::Withdrawing, to);
                (it.amount, it.fee) = (-amount.cast_signed(), SPLICE_FEE);
            }),
            // Another copy may have made it, or the splice that a restore has forgotten.
            (None, true)
                if is_in_doubt
                    || self.wallet.read_only().is_some_and(|it| it != ReadOnly::HandedOver)
                    || self.wallet.status() == Status::Restoring =>
            {
                self.leave_withdrawal_to_chain(is_in_doubt);
                self.end_withdrawal(|it| it.status = TransferStatus::Elsewhere)
            }
            (None, true) => {
                self.end_withdrawal(|it| (it.status, it.fee) = (TransferStatus::Cancelled, 0))
            }
            _ => {}
        }
        self.tell_sources();
    }

    /// Gives what their fees have grown by.
    fn follow_closes(&mut self) -> Amount {
        let books = &self.books;
        let is_followed = |home: &&Home| {
            let was_over = books.seen.closes.get(&home.line).is_some_and(|it| it.is_over);
            !(was_over && home.is_closed())
        };
        // A restored channel's money is brought forward. Its close is watched for a penalty long
        // after it has paid out, and has no line meanwhile unless it has something to show.
        let has_line = |home: &&Home| {
            let is_bare = |it: &CloseReport| it.chain_fees == 0 && !is_breach(it);
            let is_unshown = !home.is_closed() || has_only_moved(home);
            !(home.is_restored() && is_unshown && home.report().is_some_and(is_bare))
                || books.open.contains_key(&Topic::Close(home.line))
        };
        let homes = self.wallet.parts.channels.homes().filter(is_followed).filter(has_line);
        let closes: Vec<_> = homes.filter_map(|it| Some((it.line, close_of(it)?))).collect();
        let (exit, mut grown) = (books.exit, 0);
        for (line, (status, fee)) in closes {
            let (is_recalled, open) = (self.is_recalled(line), &mut self.books.open);
            let counter = open.get(&Topic::Recalled(line));
            let is_told = counter.is_some();
            let counted = counter.or(open.get(&Topic::Close(line))).map_or(0, |it| it.fee);
            grown += fee.saturating_sub(counted);
            if is_recalled || is_told {
                open.insert(Topic::Recalled(line), Transfer { fee, ..Transfer::new(0, status) });
            }
            if is_recalled {
                continue;
            }
            let restored = self.wallet.parts.channels.line(line).filter(|home| home.is_restored());
            let sent = restored.filter(|_| status == TransferStatus::Left).and_then(sent_by_leave);
            self.write(Some(Topic::Close(line)), |it| {
                // A restore has the line's fee before the chain has shown it. Only a reorg lowers it.
                (it.status, it.fee) = (status, if fee < counted { fee } else { fee.max(it.fee) });
                it.to = exit.filter(|_| status == TransferStatus::Left);
                if let Some((amount, to)) = sent {
                    (it.amount, it.to) = (-amount.cast_signed(), Some(to));
                }
            });
        }
        grown
    }

    fn is_recalled(&self, line: Line) -> bool {
        let has_line = |home: &Home| {
            self.wallet.parts.diary.has_end_of(home)
                || (home.is_restored()
                    && self.books.ended.values().any(|&it| it == home.ticket.tag))
        };
        !self.books.open.contains_key(&Topic::Close(line))
            && self.wallet.parts.channels.line(line).is_some_and(has_line)
    }

    fn follow_shortfall(&mut self) {
        if self.has_unchecked_channel() {
            return;
        }
        let booked = self.books.open.get(&Topic::Shortfall).map_or(0, |it| it.amount);
        let grown = self.wallet.count_holdings().1.cast_signed() - booked;
        self.add(Some(Topic::Shortfall), TransferStatus::Corrected, grown, 0);
    }

    fn unexplained(&self) -> i64 {
        let wallet = &self.wallet;
        let sent =
            wallet.parts.outgoing.iter().filter(|it| !it.is_unspent_note()).map(Outgoing::change);
        let got = wallet.parts.incoming.iter();
        let open: i64 = sent.chain(got.map(Incoming::change)).sum();
        wallet.holdings().total().cast_signed() - self.books.sum - open
    }

    /// A backup does not say what the lost phone had already done with a close's payouts.
    fn add_to_close(&mut self, line: Line, amount: i64) {
        let is_inherited =
            |home: &Home| home.is_restored() && !home.report().is_some_and(is_breach);
        if self.wallet.parts.channels.line(line).is_some_and(is_inherited) || self.is_recalled(line)
        {
            // The lost phone's line has a gain while the balance counts holds that are too small to take.
            let gain = self.books.close(line).map_or(0, |it| it.amount.max(0));
            let lost = amount.clamp(-gain, 0);
            if lost < 0 {
                self.write(Some(Topic::Close(line)), |it| it.amount += lost);
            }
            self.bring_forward(amount - lost);
        } else if self.books.open.contains_key(&Topic::Close(line)) {
            self.write(Some(Topic::Close(line)), |it| it.amount += amount);
        }
    }

    /// Gives a close that has begun in this turn, or whose channel has changed.
    fn explain_closes(&mut self, now: &Sight, payments: &Finished) -> Option<Line> {
        let mut fresh = None;
        for (&line, close) in &now.closes {
            let seen = self.books.seen.closes.get(&line).filter(|it| it.channel == close.channel);
            let Some(seen) = seen else {
                fresh = Some(line);
                continue;
            };
            let finished = payments.in_line(line);
            let mut gain = close.worth - seen.worth - finished;
            // The phone in use may hand these back, so they are no gain of an old copy's close.
            gain -= payments.unproved.get(&line).filter(|_| now.is_old_copy).unwrap_or(&0);
            if self.books.open.contains_key(&Topic::Penalty(line)) {
                let refunded = (close.open + finished - seen.open).max(0);
                self.write(Some(Topic::Penalty(line)), |it| it.amount -= refunded);
                gain += refunded;
            }
            self.add_to_close(line, gain);
        }
        fresh
    }

    fn explain_rest(&mut self, now: &Sight, payments: &Finished) {
        if now.is_old_copy || self.books.seen.is_old_copy {
            // A handover can finish in the turn in which a close does.
            self.explain_closes(now, payments);
            let (topic, status) = match now.is_old_copy {
                true => (Topic::OldCopy, TransferStatus::Elsewhere),
                false => (Topic::Restore, TransferStatus::BroughtForward),
            };
            return self.add(Some(topic), status, self.unexplained(), 0);
        }
        if now.is_in_reorg || self.books.seen.is_in_reorg {
            // A leave pays away whenever it becomes final, so its own line takes that back.
            let mut leaves = now.clone();
            let is_leave = |line| {
                self.wallet.parts.channels.line(line).is_some_and(|it| it.farewell.is_some())
            };
            leaves.closes.retain(|&line, _| is_leave(line));
            self.explain_closes(&leaves, payments);
            // One line, so that what only goes and comes back leaves no trace.
            let new = now.unseen_deposits.saturating_sub(self.books.seen.unseen_deposits);
            self.book_new_coins(self.unexplained().clamp(0, new.cast_signed()), now);
            return self.add(Some(Topic::Reorg), TransferStatus::Reversed, self.unexplained(), 0);
        }
        let fresh = self.explain_closes(now, payments);
        let arrived = now.at_address.saturating_sub(self.books.seen.at_address).cast_signed();
        // A withdrawal to the wallet's own address arrives as the coins that paid for it go.
        let own = Some(self.wallet.address().0);
        let is_back = |it: &&Transfer| it.status == TransferStatus::Withdrawn && it.to == own;
        let back: i64 = self.written.values().filter(is_back).map(|it| it.amount.abs()).sum();
        let arrived = self.unexplained().clamp(0, arrived + back);
        let found = self.set_found_coins_aside(arrived);
        self.book_new_coins(arrived - found, now);

        let (rest, seen) = (self.unexplained(), &self.books.seen);
        let is_restoring = seen.scans
            || payments.is_corrected
            || self.proved_fees > 0
            || self.wallet.status() == Status::Restoring;
        let is_read = |home: &Home| {
            home.is_restored()
                && (!home.is_closed() || seen.closes.get(&home.line) != now.closes.get(&home.line))
        };
        let fall = |of: fn(&Sight) -> Amount| of(seen).saturating_sub(of(now)).cast_signed();
        let gone = fall(|it| it.on_chain).max(fall(|it| it.at_address));
        match fresh {
            // A close spends no plain coins.
            Some(line) if !is_restoring && rest <= -gone => {
                self.add(Some(Topic::Taken), TransferStatus::Reversed, -gone, 0);
                self.add_to_close(line, rest + gone)
            }
            Some(line) => self.add_to_close(line, rest),
            None if is_restoring || self.wallet.parts.channels.homes().any(is_read) => {
                self.bring_forward(rest)
            }
            None if payments.is_left_to_others => {
                self.add(None, TransferStatus::Elsewhere, rest, 0)
            }
            None if now.on_chain != seen.on_chain => {
                self.add(Some(Topic::Taken), TransferStatus::Reversed, rest, 0)
            }
            None => self.add(Some(Topic::Correction), TransferStatus::Corrected, rest, 0),
        }
    }

    fn finish(mut self, turn: &mut Turn) -> Vec<Transfer> {
        let now_s = self.wallet.parts.context.date_ms() / 1000;
        for number in std::mem::take(&mut self.untold) {
            let began_s = *self.books.began_s.entry(number).or_insert(now_s);
            self.tell(self.written[&number], began_s);
        }
        if self.has_told {
            self.wallet.wake_for_page(turn);
        }
        // New transfers have taken numbers.
        self.wallet.store_account(turn);
        self.written.into_values().collect()
    }
}

fn sent_by_leave(home: &Home) -> Option<(Amount, VerifyKey)> {
    let paid = home.farewell.as_ref()?.output.last()?;
    Some((paid.value.to_sat(), VerifyKey(*paid.script_pubkey.as_bytes().last_chunk()?)))
}

/// Its end has paid nothing out, so it was a splice.
fn has_only_moved(home: &Home) -> bool {
    let is_splice = |it: &CloseReport| {
        it.coins.is_empty() && it.ending.is_some_and(|ending| ending.commitment.is_none())
    };
    home.farewell.is_none() && home.report().is_some_and(is_splice)
}

fn is_breach(report: &CloseReport) -> bool {
    let published = report.ending.and_then(|ending| ending.commitment);
    published.is_some_and(|it| it.standing == Standing::Revoked)
        || report.penalty_taken + report.penalty_suffered > 0
}

/// With its fee. `None` for an open channel.
fn close_of(home: &Home) -> Option<(TransferStatus, Amount)> {
    let report = home.report()?;
    let has_paid_away = home.farewell.is_some()
        && report.ending.is_some_and(|ending| ending.commitment.is_none())
        && report.on_chain() < home.channel.state().balances.guest;
    let status = match home.is_closed() {
        false => TransferStatus::Closing,
        true if is_breach(report) => TransferStatus::Penalized,
        true if has_paid_away => TransferStatus::Left,
        true => TransferStatus::Closed,
    };
    Some((status, report.chain_fees))
}
