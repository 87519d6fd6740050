//! What the wallet has and can spend, and where it can open a channel.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::directory::{Directory, RelayStatus};
use tallyfern_wire::{Amount, RelayId};

use crate::borrows::MoneyQuery;
use crate::records::balance::Balance;
use crate::records::coins::{OwnCoin, Wish, largest, payout_secret};
use crate::records::home::{Home, Line, has_paid_penalty, was_cheated};
use crate::records::incoming::{Incoming, IncomingStage, is_owed_back};
use crate::records::outgoing::{Outgoing, OutgoingStage};

impl<'a> MoneyQuery<'a> {
    /// The relays that take new phones, and have not cheated this one.
    pub fn serving_relays(&self) -> impl Iterator<Item = RelayId> + use<'a> {
        let channels = self.channels;
        let cheated = move |relay| channels.cheats(|_| true).any(|it| it == relay);
        let relays = self.directory.relays.iter();
        relays
            .filter(move |it| it.status == RelayStatus::Serving && !cheated(it.id))
            .map(|it| it.id)
    }

    /// Those that a channel can take. `None` until the phone has seen on chain that they are unspent.
    pub fn unspent_coins(&self) -> Option<Vec<OwnCoin>> {
        let seen = &self.chain.seen_coins()?.unspent;
        let coins = self.funds.coins.iter().filter(|own| seen.contains(&own.coin.outpoint));
        Some(self.within_limit(largest(&coins.copied().collect::<Vec<_>>())))
    }

    /// For a debt that its channel cannot pay, even a wallet that is leaving takes in all that covers its fee.
    fn takes_in(&self, coins: &[OwnCoin]) -> bool {
        let is_short = |home: &Home| home.channel.state().balances.guest < self.held_back();
        let owes = || self.has_debts() && self.channels.usable_home().is_some_and(is_short);
        let sum = OwnCoin::sum(coins);
        !self.funds.is_paying_out()
            && ((self.funds.stays && sum > 2 * SPLICE_FEE) || (sum > SPLICE_FEE && owes()))
    }

    pub fn has_coins_to_deposit(&self) -> bool {
        self.takes_in(&self.within_limit(largest(&self.funds.coins)))
    }

    pub fn deposit_coins(&self) -> Option<Vec<OwnCoin>> {
        self.unspent_coins().filter(|coins| self.takes_in(coins))
    }

    /// Whether a withdrawal is more than the channel has, and the wallet's coins would make it up.
    pub fn withdrawal_needs_coins(&self) -> bool {
        let Some(home) = self.channels.usable_home() else { return false };
        let needed = self.funds.withdrawing() + self.held_back();
        let lacking = needed.saturating_sub(home.channel.state().balances.guest);
        matches!(self.funds.wish, Some(Wish::Withdraw { .. }))
            && self.has_coins_to_deposit()
            && (1..=OwnCoin::sum(&self.funds.coins)).contains(&lacking)
    }

    /// Where a friendly close is to pay, if the user or a draining relay calls for one.
    pub fn farewell_payout(&self) -> Option<VerifyKey> {
        let home = self.channels.usable_home()?;
        let is_draining = self.directory.status(self.relays.relay) != RelayStatus::Serving;
        match self.funds.wish {
            // A friendly close has one output for the phone, so the leave goes on from that coin.
            Some(Wish::Leave { to }) if self.kept_from(to) > 0 => {
                Some(home.channel.terms().keys.guest)
            }
            Some(Wish::Leave { to }) => Some(to),
            None if is_draining && self.serving_relays().next().is_some() => {
                Some(home.channel.terms().keys.guest)
            }
            _ => None,
        }
    }

    /// Tells whether it is a later one. Its signature must have been checked.
    pub fn check_directory(&self, newer: &Directory) -> Result<bool, Violation> {
        let known = &self.directory;
        require(newer.authority == known.authority, "a directory belongs to another network")?;
        let is_later = newer.is_later_than(known) && newer.relays.len() >= known.relays.len();
        // Whoever has stolen a replaced key can still sign with it, and name successors of their own.
        require(
            newer.follows_signer_of(known) || !(is_later || newer.serial > known.serial),
            "a directory is signed by a key that has been replaced",
        )?;
        if is_later {
            require(newer.margins == known.margins, "a directory has other margins")?;
            let keeps_currency = known.currency.is_none() || newer.currency == known.currency;
            require(keeps_currency, "a directory has another currency")?;
            // Nothing would have handed the records of the missing groups on.
            require(newer.has_groups_of(known), "a directory has other tower groups")?;
        }
        Ok(is_later)
    }

    pub fn lacks_channel(&self) -> bool {
        self.funds.stays
            && self.channels.home.is_none()
            && self.channels.next.is_none()
            && self.recovery.restore.is_none()
    }

    /// A new channel waits for its own penalty, and for blocks with room, so that thousands of
    /// victims do not crowd out each other's penalties.
    pub fn reopening_coins(&self) -> Option<Vec<OwnCoin>> {
        let seen = self.chain.seen_coins()?;
        let is_over = |home: &Home| {
            home.is_closed()
                || (home.report().is_some_and(|it| it.ending.is_some()) && !was_cheated(home))
                || (home.is_stuck() && home.ticket.relay != self.relays.relay)
        };
        let can_open = self.lacks_channel()
            && !self.recovery.scans
            && seen.fee_rate <= USUAL_FEE_RATE
            && self.channels.ended.iter().all(is_over);
        self.unspent_coins().filter(|_| can_open)
    }

    pub fn key_of(&self, own: &OwnCoin) -> SignKey {
        let seed = &self.settings.seed;
        own.channel.map_or_else(|| seed.coin_key(), |it| SignKey::new(payout_secret(seed, it)))
    }

    pub fn payout_keys(&self, indexes: impl Iterator<Item = u32>) -> Vec<VerifyKey> {
        indexes
            .map(|index| SignKey::new(payout_secret(&self.settings.seed, index)).public())
            .collect()
    }

    pub fn balance(&self) -> Balance {
        let is_stranded = |line| self.channels.line(line).is_some_and(Home::is_stranded);
        let is_away = |sent: &&Outgoing| !sent.awaits_outcome() || is_stranded(sent.line);
        let undecided = || self.outgoing.iter().filter(|it| it.is_undecided());
        let sent = undecided().filter(|it| !it.is_unspent_note()).filter(is_away);
        let notes =
            undecided().filter(|it| it.is_unspent_note() && self.ownership.read_only().is_none());
        let notes = notes.filter(|it| !self.channels.line(it.line).is_some_and(has_paid_penalty));
        let is_apart = |got: &&Incoming| !got.settled || self.may_go_back(got);
        let pending =
            self.incoming.iter().filter(|got| got.stage == IncomingStage::Pending).filter(is_apart);
        let stuck = self.channels.ended.iter().filter(|home| home.is_stuck() || home.is_stranded());
        let mut balance = Balance {
            sending: sent.map(Outgoing::total).sum(),
            purse: notes.map(Outgoing::total).sum(),
            pending: pending.map(|payment| payment.face.amount).sum(),
            on_chain: OwnCoin::sum(&self.funds.coins),
            stuck: stuck.map(|home| home.channel.state().balances.guest).sum(),
            ..Balance::default()
        };
        if let Some(home) = self.channels.usable_home() {
            let state = home.channel.state();
            // The news of a delivery can outrun the end of the update that adds its hold.
            let is_early = |sent: &Outgoing| {
                matches!(sent.stage, OutgoingStage::Delivered { .. })
                    && home.channel.newest_state().lock(&sent.face.hash).is_some()
            };
            let unlocked = |sent: &&Outgoing| {
                sent.line == home.line
                    && (sent.is_undecided() || is_early(sent))
                    && state.lock(&sent.face.hash).is_none()
            };
            let going: Amount = self.outgoing.iter().filter(unlocked).map(Outgoing::total).sum();
            balance.channel = state.balances.guest;
            balance.spendable = (balance.channel + self.coming())
                .saturating_sub(going + self.held_back() + self.funds.withdrawing_from_channel());
        }
        // What a read-only file remembers is not there to be spent.
        balance.spendable = self.ownership.check_writer().map_or(0, |()| balance.spendable);
        balance
    }

    /// Money that is received and can be spent, but is not yet in the open channel's balance.
    pub fn coming(&self) -> Amount {
        let open = self.channels.usable_home();
        let unsettled = |got: &&Incoming| {
            open.is_some_and(|home| got.line == home.line)
                && got.stage == IncomingStage::Received
                && !got.settled
        };
        self.incoming.iter().filter(unsettled).map(|got| got.face.amount).sum()
    }

    fn may_go_back(&self, got: &Incoming) -> bool {
        self.channels.may_go_back(got, self.recovery.restored_at())
    }

    /// Whether a refunded payment has yet to be handed back.
    pub fn has_debts(&self) -> bool {
        self.incoming.iter().any(is_owed_back)
    }

    /// What must stay with the wallet, when money goes to `to`.
    pub fn kept_from(&self, to: VerifyKey) -> Amount {
        // A scan can find a claim's coin before its close has been read.
        let may_be_in_coins = |got: &&Incoming| {
            got.stage == IncomingStage::Pending
                && !(got.settled && self.may_go_back(got))
                && self.channels.line(got.line).is_some_and(|it| it.phase.is_closing())
        };
        let unread = self.incoming.iter().filter(may_be_in_coins).map(|got| got.face.amount);
        let held = self.held_back() + unread.sum::<Amount>();
        if held > 0 && to == self.settings.seed.coin_key().public() { 0 } else { held }
    }

    /// Money that may have to go back to its payer. Wherever it lies, no payment, withdrawal or
    /// leave takes it (R5).
    pub fn held_back(&self) -> Amount {
        let doubtful = self.incoming.iter().filter(|got| got.settled && self.may_go_back(got));
        doubtful.map(|got| got.face.amount).sum()
    }

    pub fn has_payments(&self, line: Line) -> bool {
        self.outgoing.iter().any(|sent| sent.line == line)
            || self.incoming.iter().any(|got| got.line == line)
    }
}
