//! Where the relay's money goes: its estimate of what it can carry, phones' room, and its coins.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::recoin;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::{Amount, ConnectionId, Height};

use crate::Relay;
use crate::trunk_life::TRUNK_RESERVE;

/// Kept out of channels, to bump closes with.
pub const FEE_RESERVE: Amount = 300_000;
/// How long the relay goes on gathering funds after it has lacked some.
const SHORTAGE_BLOCKS: Height = 15;
/// The least that is worth a splice's fee to take back.
const MIN_TAKE_BACK: Amount = 50_000;
/// A splice costs about as much as this much idle room is worth, so none gives less.
pub(crate) const MIN_TOP_UP: Amount = 20_000;
/// The most room that a top-up gives beyond need, as a part of the relay's funds.
pub(crate) const EXTRA_PART: Amount = 32;
/// Room that has not been drawn on for this long is idle.
const IDLE_BLOCKS: Height = MAX_EXPIRY_BLOCKS;
/// What a funding pays without a child, and the most that a child brings it to.
const BUMP_RATES: (Amount, Amount) = (2, 256);
const COIN_TARGETS: (usize, usize) = (32, 4096);
/// Each step takes a block or two, and a storm of top-ups does not wait.
const COIN_GROWTH: usize = 16;
const MAX_PIECES: usize = 1024;
const MIN_PIECE: Amount = 50_000;
/// A trunk that fits a payment takes three times its amount from each relay, and more to flow.
const LARGEST_PART: Amount = 10;
/// With less to spare, a storm takes so many trunks, one after another, that it lasts over 30 s.
const SLACK_PART: Amount = 6;
const SPLIT_BLOCKS: Height = 3;

pub(crate) struct Liquidity {
    short_until: Height,
    /// Each funding takes whole coins for two blocks, so their number bounds the rate of splices.
    coin_target: usize,
    lacked_coins: bool,
    splitting: Option<(OutPoint, Height)>,
}

impl Default for Liquidity {
    fn default() -> Self {
        Self { short_until: 0, coin_target: COIN_TARGETS.0, lacked_coins: false, splitting: None }
    }
}

/// Twice what the payee has needed so far, so that a busy one is topped up ever more rarely.
fn topped_up_room(waiting: Amount, drawn: Amount, most_extra: Amount) -> Amount {
    waiting + (waiting + 2 * drawn).max(MIN_TOP_UP).min(most_extra)
}

impl Relay {
    /// What the relay has outside channels and may put into them.
    pub(crate) fn funds(&self) -> Amount {
        self.purse.total().saturating_sub(FEE_RESERVE)
    }

    pub(crate) fn can_spare(&self, amount: Amount) -> bool {
        amount <= self.funds()
    }

    pub(crate) fn note_shortage(&mut self) {
        self.liquidity.short_until = self.height() + SHORTAGE_BLOCKS;
    }

    pub(crate) fn is_short(&self) -> bool {
        self.height() < self.liquidity.short_until
    }

    pub(crate) fn take_coins(
        &mut self,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        if !self.can_spare(cost(1).saturating_add(self.spare_on_all_trunks())) {
            self.note_shortage();
        }
        let coins = self.can_spare(cost(1)).then(|| self.purse.take(cost))?;
        self.liquidity.lacked_coins |= self.purse.free_coins_over(MIN_PIECE / 2, 1) == 0;
        coins
    }

    /// For a splice that a phone cannot do without, as one with a channel of 0.2.0 cannot pay before.
    /// Phones can ask at will, so half of the reserve stays.
    pub(crate) fn take_from_reserve(
        &mut self,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        (self.purse.total() >= FEE_RESERVE / 2 + cost(1)).then(|| self.purse.take(cost))?
    }

    fn spare_on_all_trunks(&self) -> Amount {
        self.other_relays().map(|relay| self.spare_on_trunks(relay)).sum()
    }

    /// The relay's best estimate of whether it could forward `amount` beside all that it holds.
    /// A spent trunk gives its cap back (R11), so caps count.
    pub(crate) fn can_carry(&mut self, amount: Amount) -> bool {
        let held: Amount = self.other_relays().map(|relay| self.payments.held_for(relay)).sum();
        let on_trunks: Amount = self.other_relays().map(|relay| self.own_on_trunks(relay)).sum();
        let owned = (on_trunks + self.funds()).saturating_sub(TRUNK_RESERVE);
        let capacity = (owned - owned / SLACK_PART).max(self.spare_on_all_trunks());
        if held + amount > capacity / 2 {
            self.note_shortage();
        }
        held + amount <= capacity && amount <= capacity / LARGEST_PART
    }

    /// The room that the phone's channel should have, if that is worth a splice.
    pub(crate) fn wanted_room(&self, connection: ConnectionId) -> Option<Amount> {
        let session = &self.sessions[&connection];
        let record = self.channels.get(&session.tag?)?;
        let room = record.channel.state().balances.host;
        if let Some(smallest) = session.letters.blocked {
            let waiting = self.mail.of(session.phone);
            let waiting = waiting.filter(|mail| mail.is_waiting() && mail.claim.is_none());
            let waiting =
                waiting.fold(0, |sum: Amount, mail| sum.saturating_add(mail.letter.face.amount));
            let at_hand = self.funds().min(self.purse.reach()) / 2;
            let waiting = waiting.min(room + at_hand).max(smallest);
            let drawn = record.first_room.saturating_sub(room);
            // Short of funds, only a payee that has used its room up is likely to use more.
            let most_extra = if self.is_short() { drawn } else { Amount::MAX };
            let most_extra = most_extra.min(self.funds() / EXTRA_PART).min(at_hand / 2);
            let wanted = topped_up_room(waiting, drawn, most_extra).min(self.settings.max_room);
            return (wanted >= smallest && wanted > room && self.can_spare(wanted - room))
                .then_some(wanted);
        }
        let is_idle = self.height() >= record.signed_at + IDLE_BLOCKS && room >= record.first_room;
        let kept = record.first_room.min(room / 4);
        let is_worth = !self.mail.has_any_for(&session.phone) && room - kept >= MIN_TAKE_BACK;
        // Room that the relay has only just given is not idle, however short the relay is.
        let is_earned = room >= record.first_room + MIN_TAKE_BACK;
        (is_worth && (is_idle || (self.is_short() && is_earned))).then_some(kept)
    }

    /// R12: a funding is bumped only by a child, as a replacement would change its txid.
    pub(crate) fn with_child(&self, tx: Transaction, is_urgent: bool) -> Vec<Transaction> {
        let (rate, (key, script)) =
            (self.chain.fee_rate.min(BUMP_RATES.1), self.purse.key_and_script());
        let change = tx
            .output
            .get(1)
            .filter(|it| is_urgent && rate > BUMP_RATES.0 && it.script_pubkey == *script);
        let child = change.and_then(|change| {
            let outpoint = OutPoint::new(tx.compute_txid(), 1);
            let coin = Coin { outpoint, amount: change.value.to_sat(), key: key.public() };
            recoin(&coin, key, &[], rate, (rate - BUMP_RATES.0) * tx.vsize() as Amount)
        });
        [tx].into_iter().chain(child).collect()
    }

    /// Once a block: breaks the largest coin up when few are free.
    pub(crate) fn tend_coins(&mut self) {
        let height = self.height();
        let is_over =
            |(coin, until): &mut _| height >= *until || self.purse.spendable(*coin).is_none();
        if let Some((coin, _)) = self.liquidity.splitting.take_if(is_over) {
            self.purse.release(coin);
        }
        if self.liquidity.splitting.is_some() || self.is_sentry {
            return;
        }
        let most = (self.funds() / (4 * MIN_PIECE)).min(COIN_TARGETS.1 as Amount) as usize;
        let Liquidity { coin_target, lacked_coins, .. } = &mut self.liquidity;
        let free = self.purse.free_coins_over(MIN_PIECE / 2, *coin_target);
        // Before the first phone, only trunks take coins, and those want large ones.
        if std::mem::take(lacked_coins) && self.members.iter().next().is_some() {
            *coin_target = (*coin_target * COIN_GROWTH).min(most);
        } else if free == *coin_target {
            *coin_target -= *coin_target / 8;
        }
        *coin_target = COIN_TARGETS.0.max(*coin_target);
        let missing = coin_target.saturating_sub(free);
        let Some(coin) = self.purse.largest_plain().filter(|_| missing > *coin_target / 2) else {
            return;
        };
        let count = missing.min(MAX_PIECES).min((coin.amount / 2 / MIN_PIECE) as usize);
        let pieces = vec![coin.amount / 2 / count.max(1) as Amount; count];
        let tx = recoin(&coin, self.purse.key_and_script().0, &pieces, self.chain.fee_rate, 0);
        if let Some(tx) = tx.filter(|_| count > 0 && self.chain.fee_rate <= BUMP_RATES.0) {
            self.purse.reserve(coin.outpoint);
            self.liquidity.splitting = Some((coin.outpoint, height + SPLIT_BLOCKS));
            self.chain.packages.push(vec![tx]);
        }
    }
}
