//! The questions that one query or part answers.

use std::ops::Range;

use bitcoin::OutPoint;
use tallyfern_channel::{Channel, Violation};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::features::Features;
use tallyfern_wire::{Amount, Height, RelayId};

use crate::records::balance::Balance;
use crate::records::calendar::Date;
use crate::records::coins::OwnCoin;
use crate::records::custody::ReadOnly;
use crate::records::home::{Home, Line};
use crate::records::orders::{Order, PayError, Update};
use crate::records::phase::CloseReport;
use crate::records::status::Status;
use crate::wallet::Wallet;

impl Wallet {
    /// The last that towers have given.
    pub fn last_height(&self) -> Option<Height> {
        self.parts.last_height.map(|it| it.height())
    }

    pub(crate) fn is_fetching_backups(&self) -> bool {
        self.parts.backups().is_fetching_backups()
    }

    /// The relays that take new phones, and have not cheated this one.
    pub(crate) fn serving_relays(&self) -> impl Iterator<Item = RelayId> {
        self.parts.money().serving_relays()
    }

    /// The latest channels that are closing or closed, oldest first.
    pub fn closes(&self) -> impl Iterator<Item = (&Channel, &CloseReport)> {
        self.parts.channels.closes()
    }

    /// The first block that can have the exit, while a summons stands unanswered. If several do, the last.
    pub fn exit_height(&self) -> Option<Height> {
        self.parts.channels.exit_height()
    }

    /// What the latest close has paid out so far.
    pub fn close_report(&self) -> Option<&CloseReport> {
        self.parts.channels.close_report()
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.parts.channels.is_closing()
    }

    pub fn read_only(&self) -> Option<ReadOnly> {
        self.parts.ownership.read_only()
    }

    pub(crate) fn check_writer(&self) -> Result<(), ReadOnly> {
        self.parts.ownership.check_writer()
    }

    pub fn features(&self) -> Features {
        self.parts.wake_token.features()
    }

    /// As of the last sync.
    pub fn update(&self) -> Option<Update> {
        self.parts.features().update()
    }

    /// What the phone holds on chain. Each coin goes into the channel by itself, if it is worth that.
    pub fn coins(&self) -> impl Iterator<Item = Coin> {
        self.parts.funds.coins()
    }

    /// When that block is due by the wallet's calendar, counted from the last height that it has heard.
    /// It is an estimate for the user, and no rule may rest on it.
    pub fn time_of_block(&self, height: Height) -> Option<u64> {
        self.date_of_block(height).map(Date::unix_ms)
    }

    pub(super) fn date_of_block(&self, height: Height) -> Option<Date> {
        let parts = &self.parts;
        let heard = parts.last_height.map(|it| it.redated(parts.context.calendar()));
        // A ticket can show that the chain is further on than the clocks say.
        let known = heard.into_iter().chain(parts.accepted.reckoned());
        known.map(|it| it.date_of(height, parts.directory.block_ms)).min()
    }

    /// The round trip to the relay, as the last session found it. It outlasts a restart.
    pub fn round_trip_ms(&self) -> u64 {
        self.parts.link_history.round_trip_ms()
    }

    /// Tells whether it is a later one. Its signature must have been checked.
    pub(crate) fn check_directory(&self, newer: &Directory) -> Result<bool, Violation> {
        self.parts.money().check_directory(newer)
    }

    /// The relay's fee for a delivered payment. A refund returns it.
    pub fn fee(&self, amount: Amount) -> Amount {
        self.parts.payments().fee(amount)
    }

    /// Whether any wallet of this network could make the order.
    pub fn check_terms(&self, order: &Order) -> Result<(), PayError> {
        self.parts.payments().check_terms(order)
    }

    /// Gives the channel that can hold all of these new orders.
    pub(crate) fn check_orders(&self, orders: &[Order]) -> Result<Line, PayError> {
        self.parts.payments().check_orders(orders)
    }

    /// Whether a relay or the diary has shown a channel with money in this restore.
    pub fn has_found_money(&self) -> bool {
        self.parts.channels.has_found_money()
    }

    /// Whether a leave has called off the channel that was to tell of a move. Payments then still go to
    /// the old relay.
    pub fn has_left_in_mid_move(&self) -> bool {
        self.parts.standing().has_left_in_mid_move()
    }

    pub fn status(&self) -> Status {
        self.parts.standing().status()
    }

    /// The balance and the won claims of the published state, which may be one ahead of the last
    /// complete one. A pending payment that is not settled is left out, as it is shown apart.
    pub(crate) fn due_from_close(&self, home: &Home) -> Amount {
        self.parts.incoming.due_from_close(home)
    }

    /// What the coins that pass `test` are worth, with those that a first channel is to take in.
    pub(crate) fn plain_money(&self, test: impl Fn(&OwnCoin) -> bool) -> Amount {
        self.parts.funds.plain_money(test)
    }

    pub fn has_reached_relay(&self) -> bool {
        self.parts.conversation().has_reached_relay()
    }

    /// Whether the recheck decides if the coin counts.
    pub(crate) fn is_young(&self, outpoint: OutPoint) -> bool {
        self.parts.unburied.is_young(outpoint)
    }

    pub(crate) fn void_homes(&self) -> impl Iterator<Item = &Home> {
        self.parts.reorgs().void_homes()
    }

    /// The channel indexes to look at next.
    pub(crate) fn page_to_scan(&self) -> Range<u32> {
        self.parts.recovery.page_to_scan()
    }

    pub(crate) fn payout_keys(&self, indexes: impl Iterator<Item = u32>) -> Vec<VerifyKey> {
        self.parts.money().payout_keys(indexes)
    }

    pub fn relay(&self) -> RelayId {
        self.parts.relays.relay()
    }

    /// The channel, from the moment when its funding is final.
    pub fn channel(&self) -> Option<&Channel> {
        self.parts.channels.channel()
    }

    pub fn balance(&self) -> Balance {
        self.parts.money().balance()
    }
}
