//! What a user can order, and why the wallet may refuse.

use serde::{Deserialize, Serialize};
use tallyfern_channel::holds::SMALL_HOLD;
use tallyfern_channel::tx::MAX_FUNDING_COINS;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::features::Features;
use tallyfern_wire::invoice::{Invoice, InvoiceError};
use tallyfern_wire::limits::{MAX_AMOUNT, MAX_HOLDS, MAX_MEMO_BYTES};
use tallyfern_wire::{Amount, Height};

use crate::records::custody::ReadOnly;
use crate::records::outgoing::Expiry;

pub(crate) const MAX_COINS: usize = 16_384;

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum CloseError {
    #[error("this wallet has no open channel")]
    NoChannel,
    #[error("{0}, so closing from it could forfeit the whole channel")]
    ReadOnly(ReadOnly),
    #[error(
        "nothing was closed, as this wallet's channel needs no last resort. That is for a plain close \
         that cannot finish. An earlier close, if there was one, is made: a plain close would \
         close the present channel too"
    )]
    Sound,
    #[error(
        "nothing was closed, as this wallet's channel needs no last resort. Once its file is \
         restored, its syncs get the money out even if the relay is gone, and forfeit nothing"
    )]
    HasExit,
}

/// The network requires a feature that this wallet lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Update {
    #[error(
        "update this wallet soon: from block {from} on, it can make no payment without the feature \
         {lacking}"
    )]
    Soon { lacking: Features, from: Height },
    #[error(
        "this wallet needs an update: it can make no payment without the feature {lacking}. It can \
         still collect, withdraw and leave"
    )]
    Needed { lacking: Features },
}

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
    #[error("a withdrawal needs an amount of more than 0")]
    Amount,
    #[error(
        "too little money: the withdrawal needs {needed} with its fee, and {spendable} can be spent"
    )]
    Funds { needed: Amount, spendable: Amount },
    #[error(
        "a deposit must be of at most {MAX_COINS} coins, and worth over twice its fee of {SPLICE_FEE}"
    )]
    Deposit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Of the seed's coin key, which also gets the change.
    pub coins: Vec<Coin>,
    pub balance: Amount,
    /// How much the phone can receive before its relay has to add room.
    pub room: Amount,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum OpenError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error("this wallet has a channel already, or is opening one")]
    Exists,
    #[error("a withdrawal or a leave is under way, and must finish before a channel can open")]
    Busy,
    #[error("a channel takes at most {MAX_FUNDING_COINS} coins")]
    CoinCount,
    #[error("the coins are worth less than the balance")]
    TooLittle,
}

#[derive(Clone, Debug)]
pub struct Order {
    /// The caller's name for the payment. An open payment with this id is not made again.
    pub id: u64,
    pub invoice: Invoice,
    pub amount: Amount,
    pub memo: String,
    pub expiry: Expiry,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum PayError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error(transparent)]
    Invoice(#[from] InvoiceError),
    #[error("the invoice's keys are not valid")]
    Keys,
    #[error("the amount must be from 1 to {MAX_AMOUNT}")]
    Amount,
    #[error("the memo is over {MAX_MEMO_BYTES} bytes")]
    Memo,
    #[error("the expiry must be from {least} to {MAX_EXPIRY_BLOCKS} blocks")]
    Expiry { least: Height },
    #[error(
        "too little money: the payment needs {needed} with its fee, and {spendable} can be spent"
    )]
    Funds { needed: Amount, spendable: Amount },
    #[error("{MAX_HOLDS} payments are unfinished already")]
    TooMany,
    #[error(
        "too many payments of under {SMALL_HOLD} with their fee are unfinished: a close could not \
         pay for more. Let some finish first"
    )]
    TooManySmall,
    #[error("this wallet has no open channel")]
    NoChannel,
    #[error(transparent)]
    UpdateNeeded(Update),
}
