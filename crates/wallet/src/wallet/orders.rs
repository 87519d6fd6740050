//! The calls that change the wallet. Each goes to one handler or part.

use std::ops::Range;

use tallyfern_channel::Violation;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::sale::{OrderName, Slip};
use tallyfern_wire::{Amount, Reference, Tag};

use crate::io::Turn;
use crate::parts::diary::entry::is_told;
use crate::parts::link::waking::WakeToken;
use crate::parts::profile::Profile;
use crate::records::custody::{HandoverError, Heir, ReadOnly};
use crate::records::incoming::Incoming;
use crate::records::mark::Mark;
use crate::records::orders::{CloseError, FundsError, OpenError, Opening, Order, PayError};
use crate::records::payment::Payment;
use crate::records::purchase::Purchase;
use crate::records::revision::Revision;
use crate::records::transfer::Transfer;
use crate::wallet::Wallet;

impl Wallet {
    /// A number that no hello of this wallet's has had.
    pub fn next_attempt(&mut self) -> u64 {
        self.parts.attempts.take(&mut self.parts.reserved_attempts)
    }

    /// Publishes the current state, once towers have shown that this file is the latest. The balance
    /// then waits out the penalty window, while the wallet opens a new channel. A channel of 0.2.0 is spliced first, as other copies can revoke in it (R8).
    pub fn close(&mut self) -> Result<(), CloseError> {
        self.parts.close_channel().close()
    }

    /// The last resort for a close whose towers are gone. Also when the relay is gone and the channel
    /// has no exit: for a copy of a wallet's file, or a channel of 0.2.0. If any other copy has used
    /// the channel since, it is forfeited.
    pub fn close_unchecked(&mut self) -> Result<(), CloseError> {
        self.parts.overrule_checks().close_unchecked()
    }

    /// Goes on as a wallet restored from these words, with this file's history. The relay closes the
    /// channel, its payout opens the next, and any other phone with the words turns read-only.
    pub fn take_over(&mut self) {
        self.parts.overrule_checks().take_over()
    }

    /// Has the next coverage ask the towers whether the words have been restored since. If so, the
    /// wallet turns [`ReadOnly::Superseded`].
    pub fn look_for_later_restore(&mut self) {
        self.parts.diary.look_for_later_restore()
    }

    /// Tells the diary, after the turn was taken. `closed` is the channel whose close it is.
    /// Those of a restore wait for its volume. Tells whether the diary takes it.
    pub(crate) fn note_transfer(
        &mut self,
        transfer: Transfer,
        closed: Option<Tag>,
        began_s: u64,
    ) -> bool {
        let is_taken = is_told(&transfer) && self.read_only().is_none();
        if is_taken {
            self.parts.diary.tell_transfer(transfer, closed, began_s);
        }
        is_taken
    }

    /// Likewise.
    pub(crate) fn note_revisions(&mut self, revisions: Vec<Revision>, turn: &mut Turn) {
        if !revisions.is_empty() && self.read_only().is_none() {
            revisions.into_iter().for_each(|it| self.parts.diary.tell_revision(it));
            self.wake_for_page(turn);
            self.store_account(turn);
        }
    }

    /// The turn's own pages have left already.
    pub(crate) fn wake_for_page(&self, turn: &mut Turn) {
        turn.wake_at_ms = self.parts.context.is_online().then(|| self.parts.context.now_ms());
    }

    /// Takes coins of the seed's coin key into the channel, for `SPLICE_FEE`.
    pub fn deposit(&mut self, coins: &[Coin]) -> Result<(), FundsError> {
        self.parts.take_order().deposit(coins)
    }

    /// Pays `amount` to the key `to` on chain, for `SPLICE_FEE`. With no channel it is paid from
    /// the wallet's coins, and needs no relay.
    pub fn withdraw(&mut self, amount: Amount, to: VerifyKey) -> Result<(), FundsError> {
        self.parts.take_order().withdraw(amount, to)
    }

    /// Closes the channel as friends once every payment has ended, and pays the balance to `to`.
    /// With no channel it pays the wallet's coins there, for `SPLICE_FEE`, and opens none.
    pub fn leave(&mut self, to: VerifyKey) -> Result<(), FundsError> {
        self.parts.take_order().leave(to)
    }

    /// On the old phone. The splice needs coverage, and `Event::HandedOver` follows. It is safe to
    /// repeat, and another heir can be named until the splice is signed.
    pub fn hand_over(&mut self, heir: Heir) -> Result<(), HandoverError> {
        self.parts.hand_over_wallet().hand_over(heir)
    }

    /// Call it after `load`, with what the keystore holds, before anything else. A file that
    /// does not match is [`crate::ReadOnly::Copy`].
    pub fn check_mark(&mut self, kept: Option<Mark>) {
        self.parts.ownership.check_mark(kept)
    }

    /// It must have been verified. One that is no later changes nothing.
    pub fn take_directory(&mut self, newer: &Directory) -> Result<(), Violation> {
        self.parts.take_directory().take_directory(newer)
    }

    /// For a new wallet whose user has named no relay. If it learns of a later directory before it has
    /// a channel, it draws again.
    pub fn note_relay_as_drawn(&mut self) {
        self.parts.relays.draw_anew(self.relay(), self.parts.directory.serial);
    }

    /// The channel opens with the next coverage, and `Event::Opened` follows. From then on the
    /// wallet keeps a channel open by itself, until `leave`.
    pub fn open(&mut self, opening: Opening) -> Result<(), OpenError> {
        self.parts.open_channel().open(opening)
    }

    /// Puts a payment into the outbox. It needs no coverage.
    pub fn pay(&mut self, order: Order) -> Result<(), PayError> {
        self.pay_all(vec![order])
    }

    /// Puts all of them into the outbox, or none.
    pub fn pay_all(&mut self, orders: Vec<Order>) -> Result<(), PayError> {
        let orders = orders.into_iter().map(|order| self.with_purchase(order, None)).collect();
        self.parts.take_order().pay_all(orders)
    }

    /// As [`Self::pay`]. The caller sees to it that no more is given back than was paid.
    pub fn refund(&mut self, order: Order, sale: Reference) -> Result<(), PayError> {
        let refund = self.with_purchase(order, Some(sale));
        self.parts.take_order().pay_all(vec![refund])
    }

    pub(super) fn with_purchase(
        &self,
        order: Order,
        refund_of: Option<Reference>,
    ) -> (Order, Purchase) {
        let (now, invoice) = (self.parts.context.lines_date().moment(), &order.invoice);
        let details = self.profile().details_for(invoice, refund_of, || self.invoice().payee);
        let payee_name = invoice.payee_name(&self.parts.directory, now);
        let number = invoice.listing().map(|it| it.number());
        (order, Purchase { slip: Slip::new(now, details), payee_name, note: None, number })
    }

    /// It holds for the invoices and payments that are made from now on.
    pub fn set_profile(&mut self, profile: Profile) -> Result<(), ReadOnly> {
        self.parts
            .ownership
            .check_writer()
            .map(|()| self.parts.profile.set(profile, self.parts.context.date()))
    }

    /// Adds confirmed coins at the address to those that the wallet knows.
    pub fn keep_found_coins(&mut self, coins: Vec<Coin>) {
        self.parts.scan_coins().keep_found_coins(coins)
    }

    /// Call it before each `poll`, so that each payment that a restore hears of has one line.
    /// `stored` gives the stored payments with that one's [`Payment::key`], each with the Unix time
    /// at which it began.
    pub fn join_history(&mut self, mut stored: impl FnMut(&Payment) -> Vec<(u64, Payment)>) {
        self.parts.read_pages().join_history(&mut stored);
    }

    /// Call it before each `poll`, after `join_history`, or no payment for an order is ever
    /// collected. `stored` gives the stored payments whose [`Incoming::bill`] is for that order.
    /// If it fails, drop the wallet.
    pub fn sort_order_payments<E>(
        &mut self,
        now_ms: u64,
        stored: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<(), E> {
        self.parts.context.set_time(now_ms);
        self.parts.sell_once().sort_order_payments(stored)
    }

    /// An earlier phone can close its channel at any time, and a silent relay does not tell of it.
    pub(crate) fn scan_again(&mut self) {
        self.parts.recovery.scan_again()
    }

    pub(crate) fn keep_payouts(
        &mut self,
        indexes: impl IntoIterator<Item = u32>,
        found: Vec<Vec<Coin>>,
    ) {
        self.parts.scan_coins().keep_payouts(indexes, found)
    }

    pub(crate) fn on_scan(&mut self, page: Range<u32>, found: Vec<Vec<Coin>>) {
        self.parts.scan_coins().on_scan(page, found, None)
    }

    /// Gives the wallet the feature *wake*. A sync leaves the token with its relay, once that has the
    /// feature on, and with each relay that it moves to.
    pub fn set_wake_token(&mut self, token: WakeToken) -> Result<(), ReadOnly> {
        self.parts.leave_wake_token().set_wake_token(token)
    }
}
