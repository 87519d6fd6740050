//! A payment that the wallet has taken on its proof, and has yet to collect.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::pass::Barrier;
use tallyfern_wire::payment::Face;
use tallyfern_wire::payment::ticket::TicketError;
use tallyfern_wire::purse::{MAX_AWAITED_NOTES, TenderError};
use tallyfern_wire::sale::{Bill, Slip};
use tallyfern_wire::{Amount, RelayId, upgrade};

use crate::records::calendar::Date;
use crate::records::custody::ReadOnly;
use crate::records::life::Span;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;

/// Six hours, unless the payee chooses.
pub(crate) const USUAL_LEAST_BLOCKS: tallyfern_wire::Height = DEFAULT_EXPIRY_BLOCKS / 4;

/// Each turn that changes the account writes them all.
pub(crate) const MAX_ACCEPTED: usize = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    pub face: Face,
    pub memo: String,
    pub slip: Slip,
    /// As presumed, if the clock is unchecked.
    pub accepted_at: Date,
    /// The cutoff's date as it was first told. [`crate::Wallet::collect_by`] gives the one to show.
    pub(crate) first_deadline: Date,
    /// False for an open note, which a cheat can spend twice.
    pub is_confirmed: bool,
    /// The wallet could not measure the time since its last sync, as after a reboot. If it is in fact
    /// later than `accepted_at`, so much less time is left, and its user must judge that.
    #[serde(with = "upgrade::added_since_0_8")]
    pub is_clock_unchecked: bool,
}

/// Why no goods should be given for a code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AcceptError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error(transparent)]
    Ticket(#[from] TicketError),
    #[error(transparent)]
    Notes(#[from] TenderError),
    #[error(
        "these open notes are worth {amount}, and {unconfirmed} is unconfirmed already. That is over \
         this wallet's cap of {cap}"
    )]
    OverCap { amount: Amount, unconfirmed: Amount, cap: Amount },
    #[error(
        "these notes are funded, but the two phones know different keys of this wallet's relay. \
         Until both have synced the notes count as open, and they are over this wallet's cap"
    )]
    OtherKey,
    #[error("these notes could not be collected: {0}")]
    Barred(Barrier),
    #[error("these notes are from a purse that has spent notes twice")]
    KnownCheat,
    #[error("this payment was accepted {ago} ago, and counts only once")]
    AcceptedBefore { ago: Span },
    #[error("this payment has been collected already, and counts only once")]
    Collected,
    #[error("its order has another payment already, so this one goes back to its payer")]
    OrderPaid,
    #[error("its order has open notes already. This payment counts only if those are lost")]
    OrderFunded,
    #[error("another payment for its order is being collected. This one counts only if that fails")]
    OrderUnderWay,
    #[error("it pays only a part of its order")]
    PartOfOrder,
    #[error(
        "it may have been declined for a payment that was then missed; a sync collects it if not"
    )]
    MayBeDeclined,
    #[error(
        "this payment is from before the wallet was restored, so the lost phone may have accepted \
         it. If it is still held, a sync collects it"
    )]
    BeforeRestore,
    #[error(
        "this purse was first filled before the wallet was restored, so the lost phone may have \
         accepted these notes. The buyer can pay online, or from a new purse"
    )]
    PurseBeforeRestore,
    #[error(
        "by this phone's clock, too little time is left to collect this payment: {left}, and it \
         takes {least}. If the clock was set forward since the last sync, sync"
    )]
    TooLate { left: Span, least: Span },
    #[error(
        "this phone has lost count of the time since its last sync, so it cannot tell how much is \
         left. Sync"
    )]
    Clock,
    #[error("this payment waits at {0}, where this wallet cannot collect it")]
    OutOfReach(RelayId),
    #[error(
        "this wallet could not collect the payment: it has no channel or is leaving, or its restore is unfinished"
    )]
    NotReady,
    #[error("{MAX_ACCEPTED} accepted payments wait already; sync to collect them")]
    TooMany,
    #[error(
        "a relay delivers at most {MAX_AWAITED_NOTES} waiting notes whole; sync to collect them"
    )]
    TooManyNotes,
    #[error(
        "these open notes are worth {amount}, and this wallet's relay has promised to deliver only \
         {left} more. A sync asks it for as much as the cap"
    )]
    OverFloat { amount: Amount, left: Amount },
}

impl Accepted {
    /// Makes one of the notes of each sale, as it was shown when it was accepted.
    pub(crate) fn by_sale(payments: Vec<&Self>) -> Vec<Self> {
        let (mut sales, mut places) = (Vec::<Self>::new(), BTreeMap::new());
        for it in payments {
            let own = it.face.hash.reference();
            let name = it.slip.details().part_of.unwrap_or(own);
            // Anybody can call a payment a part of another's sale, but not have it accepted with that.
            let at =
                *places.entry((name.0, it.accepted_at, it.is_confirmed)).or_insert(sales.len());
            match sales.get_mut(at) {
                Some(Self { face, .. }) => {
                    face.amount += it.face.amount;
                    face.hash = if own == name { it.face.hash } else { face.hash };
                }
                None => sales.push(it.clone()),
            }
        }
        sales
    }

    /// The time that its user should confirm, if the clock is unchecked.
    pub fn presumed_ms(&self) -> Option<u64> {
        self.is_clock_unchecked.then_some(self.accepted_at.unix_ms())
    }

    pub fn is_for(&self, bill: &Bill) -> bool {
        self.slip.bill().is_some_and(|it| it.is_for_order_of(bill))
    }
}
