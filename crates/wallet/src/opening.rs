//! Opening the phone's channel.

use serde::{Deserialize, Serialize};
use tallyfern_channel::tx::MAX_FUNDING_COINS;
use tallyfern_channel::{Applicant, ChannelKeys, Stake, Violation, require};
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::channel::{ChannelKind, Open};
use tallyfern_wire::crypto::{DhKey, DhPublic};
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Amount, deadlines};

use crate::account::Home;
use crate::{ChainAnswer, Event, Wallet};

/// Each signed attempt must be kept, as the relay could still broadcast it.
const MAX_CANDIDATES: usize = 64;
const MAX_REFUSAL_CHARS: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Of the seed's coin key, which also gets the change.
    pub coins: Vec<Coin>,
    pub balance: Amount,
    /// How much the phone can receive.
    pub room: Amount,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum OpenError {
    #[error("this wallet has a channel already, or is opening one")]
    Exists,
    #[error("a channel takes 1 to {MAX_FUNDING_COINS} coins")]
    CoinCount,
    #[error("the coins are worth less than the balance")]
    TooLittle,
}

fn uploader(keys: &ChannelKeys) -> DhPublic {
    DhKey::new(keys.uploader_secret()).public()
}

impl Wallet {
    /// The channel opens with the next coverage, and `Event::Opened` follows.
    pub fn open(&mut self, opening: Opening) -> Result<(), OpenError> {
        if self.account.home.is_some() || self.account.opening.is_some() {
            return Err(OpenError::Exists);
        }
        if !(1..=MAX_FUNDING_COINS).contains(&opening.coins.len()) {
            return Err(OpenError::CoinCount);
        }
        let worth = opening.coins.iter().fold(0, |sum, coin| coin.amount.saturating_add(sum));
        if worth < opening.balance {
            return Err(OpenError::TooLittle);
        }
        self.account.edit().opening = Some(opening);
        if self.session().is_some_and(|session| session.welcomed) {
            self.request_channel();
        }
        Ok(())
    }

    pub(crate) fn request_channel(&mut self) {
        let Some(opening) = self.account.opening.clone() else { return };
        if self.account.candidates.len() == MAX_CANDIDATES {
            return self.emit(Event::Trouble("the relay keeps forgetting the new channel".into()));
        }
        let (keys, coin_key) = (ChannelKeys::new(self.draw()), self.setup.seed.coin_key());
        let coins = opening.coins.iter().map(|coin| (coin.outpoint, coin.amount, coin_key.clone()));
        let uploader = uploader(&keys);
        let stake = Stake::new(keys, opening.balance, coins.collect(), coin_key.public());
        let applicant = Applicant { kind: ChannelKind::Phone, stake, host_balance: opening.room };
        self.say(&ToRelay::Open { message: Box::new(applicant.request()), uploader });
        self.talk().applicant = Some(Box::new(applicant));
    }

    pub(crate) fn on_accept(&mut self, answer: Open, ticket: Ticket) -> Result<(), Violation> {
        let applicant = self.talk().applicant.take();
        let applicant = applicant.ok_or(Violation("an answer to no request"))?;
        let funded = applicant.fund(self.setup.directory.penalty_window, answer);
        let (funded, fund) =
            funded.or(Err(Violation("the channel that it offers is not valid")))?;
        let (tag, uploader) = (funded.channel.terms().tag(), uploader(funded.channel.keys()));
        let fits = (ticket.tag, ticket.uploader) == (tag, uploader);
        require(fits && ticket.is_valid(&self.setup.directory), "the ticket is not valid")?;
        if self.account.home.is_none() {
            self.account.edit().candidates.push(Home::new(funded.channel, ticket));
            self.say(&ToRelay::Open { message: Box::new(fund), uploader });
            self.talk().trading = true;
        }
        Ok(())
    }

    pub(crate) fn on_open_refused(&mut self, reason: &str) {
        if self.talk().applicant.take().is_none() {
            return;
        }
        // An earlier attempt may still confirm, and a new opening would spend other coins.
        if self.account.candidates.is_empty() {
            self.account.edit().opening = None;
        }
        let printable = reason.chars().filter(|character| !character.is_control());
        self.emit(Event::OpenRefused(printable.take(MAX_REFUSAL_CHARS).collect()));
    }

    /// The phone sees the funding for itself, never on its relay's word.
    pub(crate) fn on_candidate_outputs(&mut self, answer: &ChainAnswer) {
        let confirmed = answer.outputs.iter().position(|status| match status {
            OutputStatus::Unknown => false,
            OutputStatus::Unspent { height, .. } => deadlines::is_final(*height, answer.tip),
            OutputStatus::Spent(_) => true,
        });
        let Some(position) = confirmed else { return };
        let account = self.account.edit();
        let is_sessions_channel = position + 1 == account.candidates.len();
        account.home = std::mem::take(&mut account.candidates).into_iter().nth(position);
        account.opening = None;
        self.emit(Event::Opened);
        if !is_sessions_channel {
            self.hang_up();
        }
    }
}
