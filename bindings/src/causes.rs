//! Causes that an app can act on, and show in its user's language.

use tallyfern_wallet::phone::{Obstacle, Phone};
use tallyfern_wire::phone::Rejection;

/// Why a payment was rejected. No money moved, and paying again takes a new id.
#[uniffi::remote(Enum)]
enum Rejection {
    /// It is zero, or too large for the relays.
    Amount,
    /// The fee has risen since the payment was queued.
    Fee,
    ExpiryTooNear,
    ExpiryTooFar,
    /// The payee's relay is not in the directory.
    UnknownRelay,
    /// The payee's relay is retired.
    RetiredRelay,
    /// The relay is short of funds for now.
    RelayFunds,
    Duplicate,
    /// The channel holds too little.
    Balance,
    /// Too many of this wallet's payments are held already.
    TooManyHolds,
    /// It could not be saved in time.
    Lapsed,
    ChannelClosed,
    UpdateNeeded,
    /// Its payer cancelled it before it was sent.
    Cancelled,
    /// It waited in the outbox for too long.
    Unsent,
    /// The operator has suspended this wallet.
    Suspended,
    /// It is over the limit that `own_pass` has for one payment.
    PaymentLimit,
    /// Likewise, for a day.
    DayLimit,
    /// The wallet has moved, and its last relay is down. Try again later.
    LimitsUnknown,
}

/// What kept a sync from finishing.
#[derive(Debug, uniffi::Enum)]
pub enum Holdup {
    /// The relay did not answer: it is down, or the phone has no coverage.
    Relay,
    /// The same, of the chain.
    Chain,
    /// Too few watchtowers answered, or had stored what the wallet waits for.
    Towers,
    /// Payments wait for this wallet at a relay that is down or short of funds.
    Uncollected,
    /// Payments wait until this wallet's channel is ready.
    Channel,
    /// A relay that may have this wallet's money has not answered since the restore.
    Restore,
    /// Nothing failed, and the budget was too short.
    Budget,
}

/// However a sync ends, nothing is lost, and the next one carries on.
#[derive(Debug, uniffi::Enum)]
pub enum SyncOutcome {
    /// Nothing more can be done now.
    Finished,
    /// The budget ran out, or a restore's relay is silent. `cause` gives the details, in English.
    Unfinished {
        cause: String,
        holdup: Holdup,
    },
    Cancelled,
}

impl From<Obstacle> for SyncOutcome {
    fn from(obstacle: Obstacle) -> Self {
        let holdup = match obstacle {
            Obstacle::Towers
            | Obstacle::Refused(_)
            | Obstacle::Withdrawal
            | Obstacle::Unread
            | Obstacle::History
            | Obstacle::DiaryFull
            | Obstacle::Close => Holdup::Towers,
            Obstacle::Uncollected(_) | Obstacle::Locked(_) => Holdup::Uncollected,
            Obstacle::Channel => Holdup::Channel,
            Obstacle::Unanswered(_) => Holdup::Restore,
        };
        Self::unfinished(holdup, obstacle)
    }
}

impl SyncOutcome {
    fn unfinished(holdup: Holdup, cause: impl ToString) -> Self {
        Self::Unfinished { cause: cause.to_string(), holdup }
    }

    pub fn when_up_to_date(phone: &Phone) -> Self {
        phone.wallet().lasting_obstacle().map_or(Self::Finished, Self::from)
    }

    pub fn so_far(phone: &Phone) -> Self {
        if phone.is_up_to_date() {
            Self::when_up_to_date(phone)
        } else if let Some(outage) = phone.relay_outage() {
            Self::unfinished(Holdup::Relay, &outage.cause)
        } else if let Some(cause) = phone.unanswered_dial() {
            Self::unfinished(Holdup::Relay, cause)
        } else if let Some(outage) = phone.chain_outage() {
            Self::unfinished(Holdup::Chain, &outage.cause)
        } else if let Some(obstacle) = phone.obstacle() {
            obstacle.into()
        } else if phone.wallet().has_reached_relay() {
            Self::unfinished(Holdup::Budget, "the time ran out")
        } else {
            Self::unfinished(Holdup::Relay, "the relay has not answered")
        }
    }
}
