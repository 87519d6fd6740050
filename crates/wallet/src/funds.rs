//! Moving money between the channel and the chain: deposit, withdraw, leave, and a splice's end.

use tallyfern_channel::tx::{Farewell, MAX_FUNDING_COINS};
use tallyfern_channel::{Violation, require};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::{SPLICE_FEE, Sides};
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, StateNumber};

use crate::account::{Custody, OwnCoin, Undone, Wish};
use crate::{Event, ReadOnly, Wallet};

const MAX_COINS: usize = 16_384;
/// Promise 3. Letters that are still there after it may never be claimed.
const LETTERS_FIRST_MS: u64 = 30_000;

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum FundsError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error("this wallet has no open channel")]
    NoChannel,
    #[error("an earlier withdrawal or close is not finished")]
    Busy,
    #[error("the key to pay is not valid")]
    Key,
    #[error(
        "too little money: the withdrawal needs {needed} with its fee, and {spendable} can be spent"
    )]
    Funds { needed: Amount, spendable: Amount },
    #[error(
        "a deposit must be of at most {MAX_COINS} coins, and worth over twice its fee of {SPLICE_FEE}"
    )]
    Deposit,
}

impl Wallet {
    /// What the phone holds on chain. Each coin goes into the channel by itself, if it is worth that.
    pub fn coins(&self) -> impl Iterator<Item = Coin> {
        self.account.coins.iter().map(|own| own.coin)
    }

    /// All that deposits, withdrawals and closes have cost this wallet.
    pub fn chain_fees(&self) -> Amount {
        let closes = self.account.homes().filter_map(|home| home.report());
        self.account.past_fees + closes.map(|report| report.chain_fees).sum::<Amount>()
    }

    /// Takes coins of the seed's coin key into the channel, for `SPLICE_FEE`.
    pub fn deposit(&mut self, coins: &[Coin]) -> Result<(), FundsError> {
        self.check_writer()?;
        self.account.usable_home().ok_or(FundsError::NoChannel)?;
        let worth = coins.iter().try_fold(0, |sum: Amount, coin| sum.checked_add(coin.amount));
        let is_worth =
            worth.is_some_and(|worth| (2 * SPLICE_FEE + 1..=MAX_AMOUNT).contains(&worth));
        if !is_worth || self.account.coins.len() + coins.len() > MAX_COINS {
            return Err(FundsError::Deposit);
        }
        coins.iter().for_each(|&coin| self.keep_coin(OwnCoin { coin, channel: None }));
        Ok(())
    }

    pub(crate) fn keep_coin(&mut self, own: OwnCoin) {
        let outpoint = own.coin.outpoint;
        if !self.is_young(outpoint) && self.coins().all(|kept| kept.outpoint != outpoint) {
            self.account.edit().coins.push(own);
            self.coverage.iter_mut().for_each(|coverage| coverage.chain.seen_coins = None);
        }
    }

    /// Pays `amount` to the key `to` on chain, for `SPLICE_FEE`. With no channel it is paid from
    /// the wallet's coins, and needs no relay.
    pub fn withdraw(&mut self, amount: Amount, to: VerifyKey) -> Result<(), FundsError> {
        self.check_writer()?;
        if self.has_only_coins() {
            return self.pay_out(Some(amount), to);
        }
        let (needed, spendable) = (amount.saturating_add(SPLICE_FEE), self.balance().spendable);
        self.check_wish(&to)?;
        if amount == 0 || needed > spendable {
            return Err(FundsError::Funds { needed, spendable });
        }
        self.account.edit().wish = Some(Wish::Withdraw { amount, to });
        Ok(())
    }

    /// Closes the channel as friends once every payment has ended, and pays the balance to `to`.
    /// With no channel it pays the wallet's coins there, for `SPLICE_FEE`, and opens none.
    pub fn leave(&mut self, to: VerifyKey) -> Result<(), FundsError> {
        self.check_writer()?;
        if self.has_only_coins() {
            return self.pay_out(None, to);
        }
        self.check_wish(&to)?;
        let account = self.account.edit();
        (account.wish, account.stays) = (Some(Wish::Leave { to }), false);
        Ok(())
    }

    fn has_only_coins(&self) -> bool {
        self.account.home.is_none() && self.account.recovery.is_none()
    }

    fn check_wish(&self, to: &VerifyKey) -> Result<(), FundsError> {
        self.account.usable_home().ok_or(FundsError::NoChannel)?;
        to.point().ok_or(FundsError::Key)?;
        self.account.wish.map_or(Ok(()), |_| Err(FundsError::Busy))
    }

    pub(crate) fn has_coins_to_deposit(&self) -> bool {
        self.account.stays && OwnCoin::sum(&largest(&self.account.coins)) > 2 * SPLICE_FEE
    }

    /// `None` until the phone has seen on chain that they are unspent.
    pub(crate) fn unspent_coins(&self) -> Option<Vec<OwnCoin>> {
        let seen = &self.coverage.as_ref()?.chain.seen_coins.as_ref()?.unspent;
        let coins = self.account.coins.iter().filter(|own| seen.contains(&own.coin.outpoint));
        Some(largest(&coins.copied().collect::<Vec<_>>()))
    }

    pub(crate) fn deposit_coins(&self) -> Option<Vec<OwnCoin>> {
        self.unspent_coins()
            .filter(|coins| self.account.stays && OwnCoin::sum(coins) > 2 * SPLICE_FEE)
    }

    /// Whether a withdrawal is more than the channel has, and the wallet's coins would make it up.
    pub(crate) fn withdrawal_needs_coins(&self) -> bool {
        let Some(home) = self.account.usable_home() else { return false };
        let needed = self.withdrawing() + self.held_back();
        let lacking = needed.saturating_sub(home.channel.state().balances.guest);
        matches!(self.account.wish, Some(Wish::Withdraw { .. }))
            && self.has_coins_to_deposit()
            && (1..=OwnCoin::sum(&self.account.coins)).contains(&lacking)
    }

    pub(crate) fn ask_for_splice(&mut self) {
        let Some(home) = self.trading_session().and(self.account.usable_home()) else { return };
        let withdraws = matches!(self.account.wish, Some(Wish::Withdraw { .. }))
            && !(self.withdrawal_needs_coins() && self.unspent_coins().is_none());
        let needs_new_seed = home.custody == Custody::Shared || self.named_heir().is_some();
        let has_lost_splice = self.has_lost_splice(home);
        let may_wait = home.cover.has_gap() || self.deposit_coins().is_some();
        let is_due = may_wait && !self.letters_go_first();
        let is_wanted = needs_new_seed || has_lost_splice || withdraws || is_due;
        if is_wanted && self.talk().application.ask_for_splice() {
            self.say(&ToRelay::WantSplice);
        }
    }

    /// On a slow link a deposit's splice would make them late.
    fn letters_go_first(&mut self) -> bool {
        let has_letters =
            self.session().is_some_and(|it| !it.inbox.is_empty() || it.inbox.has_more());
        let until_ms = self.covered().since_ms + LETTERS_FIRST_MS;
        let go_first = has_letters && self.slow_round_trip_ms().is_some() && !self.is_due(until_ms);
        let is_idle = self.account.usable_home().is_some_and(|it| it.channel.is_at_rest());
        self.count_idle_letters(go_first && is_idle && self.account.waited_ms < LETTERS_FIRST_MS);
        go_first && !(is_idle && self.account.waited_ms >= LETTERS_FIRST_MS)
    }

    /// Revokes the spliced channel, and moves to the new one once towers have that (R12).
    pub(crate) fn finish_splice(&mut self) {
        let confirmed = self.account.next.as_ref().and_then(|next| next.confirmed);
        let (Some(height), Some(home)) = (confirmed, &self.account.home) else { return };
        // With a splice this deep, the old channel's last state needs no revoking.
        let is_buried = self.covered_tip().is_some_and(|tip| tip >= height + BURIED_BLOCKS);
        let is_ending = !home.is_usable();
        if is_ending || is_buried || (home.replaced && home.owed.is_empty()) {
            return self.move_to_next();
        }
        let Some(secret) = self.session_mut().and_then(|it| it.application.take_last_secret())
        else {
            return;
        };
        let home = self.account.edit_home();
        if home.channel.take_last_secret(secret).is_err() {
            return self
                .emit(Event::Trouble("the relay does not revoke the spliced channel".into()));
        }
        if !std::mem::replace(&mut home.replaced, true) {
            home.owe_penalty(&home.channel.state().clone(), &secret);
        }
        let own = home.channel.last_secret();
        self.say(&ToRelay::LastSecret(own));
        let next = self.account.next.as_ref().map(|next| &next.home);
        let tag = next.filter(|it| it.custody == Custody::Own).map(|it| it.ticket.tag);
        if let Some(tag) = tag.filter(|_| self.may_switch()) {
            self.say(&ToRelay::SwitchAhead(tag));
        }
    }

    /// Whether the session could go on in the spliced channel.
    fn may_switch(&self) -> bool {
        self.named_heir().is_none()
            && !self.is_visiting()
            && self.session().is_some_and(|session| session.is_named())
    }

    /// Once the old channel is revoked, any update or invitation is for the new one.
    pub(crate) fn follow_switch(&mut self) {
        let is_spliced = |wallet: &Self| wallet.account.home.as_ref().is_some_and(|it| it.replaced);
        if is_spliced(self) && self.session().is_some() && !self.is_inert() {
            self.finish_splice();
            // R12: the relay took the towers' answers for a quorum, and the phone does not.
            if is_spliced(self) {
                self.hang_up();
            }
        }
    }

    pub(crate) fn move_to_next(&mut self) {
        self.on_states_covered(StateNumber::MAX);
        let account = self.account.edit();
        let (next, old) = (
            account.next.take().expect("it is final"),
            account.home.take().expect("it is spliced"),
        );
        let crate::opening::Next { mut home, fee, withdrawn, .. } = *next;
        // The relay has revoked the old channel, so it has seen the new one too.
        let is_plain = old.replaced && old.owed.is_empty() && old.is_usable();
        let tag = home.ticket.tag;
        home.phase = old.phase.clone();
        // A reorg has let the splice outrun a commitment, so the relay knows of no close.
        if old.was_undone() || old.report().is_some_and(|it| it.ending.is_some()) {
            // The relay may have forgotten the holds that it saw end with that commitment.
            home.undone = old.undone;
            home.note_undone(Undone::Unfinal);
            let publish = home.custody == Custody::Own;
            home.phase.begin_afresh(publish);
        }
        self.incoming.count_states_afresh(home.line);
        account.unburied.keep_spliced(old);
        (account.home, account.past_fees) = (Some(home), account.past_fees + fee);
        account.wish.take_if(|wish| withdrawn > 0 && matches!(wish, Wish::Withdraw { .. }));
        self.emit(Event::Spliced { fee, withdrawn });
        if !is_plain || !self.may_switch() {
            self.forget_towers();
            return self.redial();
        }
        self.switch_towers();
        self.talk().switch_channel();
        self.say(&ToRelay::Switch(tag));
    }

    /// Where a friendly close is to pay, if the user or a draining relay calls for one.
    pub(crate) fn farewell_payout(&self) -> Option<VerifyKey> {
        let home = self.account.usable_home()?;
        let is_draining = self.setup.directory.status(self.account.relay) != RelayStatus::Serving;
        match self.account.wish {
            Some(Wish::Leave { to }) => Some(to),
            None if is_draining && self.serving_relays().next().is_some() => {
                Some(home.channel.terms().keys.guest)
            }
            _ => None,
        }
    }

    pub(crate) fn ask_to_leave(&mut self) {
        let (Some(payout), Some(session)) = (self.farewell_payout(), self.trading_session()) else {
            return;
        };
        let home = self.account.usable_home().expect("it trades");
        let number = home.channel.state().number;
        let is_idle =
            home.channel.is_at_rest() && session.inbox.is_empty() && !self.has_payments(home.line);
        if is_idle && self.talk().inquiries.ask_to_leave(number) {
            self.say(&ToRelay::Leave(payout));
        }
    }

    pub(crate) fn on_farewell(
        &mut self,
        payout: VerifyKey,
        host: Signature,
    ) -> Result<(), Violation> {
        let wanted = self.farewell_payout();
        // A signed splice could still win, and the close would then hide the new channel.
        let home = self
            .account
            .usable_home()
            .filter(|home| home.channel.is_at_rest() && self.account.next.is_none());
        let channel = home
            .map(|home| &home.channel)
            .filter(|it| [wanted, Some(it.terms().keys.guest)].contains(&Some(payout)));
        if let Some((channel, farewell)) =
            channel.and_then(|it| Some((it, Farewell::new(it.terms(), it.state(), &payout)?)))
        {
            require(
                channel.terms().keys.host.verifies(farewell.digest(), &host),
                "a friendly close is not signed",
            )?;
            let guest = channel.keys().signer().sign(farewell.digest());
            let tx = farewell.signed(Sides { host, guest });
            self.account.edit_home().farewell = Some(tx);
        }
        self.begin_closing(false);
        Ok(())
    }
}

fn largest(coins: &[OwnCoin]) -> Vec<OwnCoin> {
    let mut coins = coins.to_vec();
    coins.sort_by_key(|own| std::cmp::Reverse(own.coin.amount));
    coins.truncate(MAX_FUNDING_COINS);
    coins
}
