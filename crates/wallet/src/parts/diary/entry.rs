//! What a diary says. A later entry replaces an earlier one with the same subject in its volume.
//!
//! Pages outlive releases, so a new kind of entry goes at the end and no kind's fields change.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_channel::Terms;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::ExitSignatures;
use tallyfern_wire::crypto::Nonce;
use tallyfern_wire::number::Number;
use tallyfern_wire::payment::Face;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::phone::Outcome;
use tallyfern_wire::sale::Slip;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{
    Amount, Height, PaymentHash, Preimage, RefundHash, RelayId, StateNumber, Tag,
};

use crate::parts::channels::{Channels, ChannelsRecord};
use crate::parts::contacts::DatedContact;
use crate::parts::diary::Diary;
use crate::parts::diary::assurance::Assurance;
use crate::parts::diary::deliveries::DeliveredRun;
use crate::parts::diary::dockets::DocketEntry;
use crate::parts::diary::pieces::Piece;
use crate::parts::diary::states::BriefState;
use crate::parts::funds::Funds;
use crate::parts::profile::DatedProfile;
use crate::parts::recovery::Recovery;
use crate::parts::relays::Relays;
use crate::records::accepted::Accepted;
use crate::records::coins::OwnCoin;
use crate::records::home::Line;
use crate::records::ids::IdSet;
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::note::NotePlace;
use crate::records::outgoing::{Origin, Outgoing, OutgoingStage, PayeeMark};
use crate::records::payment::{Direction, Payment};
use crate::records::purchase::Purchase;
use crate::records::revision::Revision;
use crate::records::transfer::{Transfer, TransferStatus};

/// A channel's line and index, as its volume's writer had them.
pub(crate) type ChannelName = (Line, u32);

/// In the order in which they are written, so that no page names a payment that a later one begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(u8)]
pub(crate) enum Subject {
    Head = 4,
    Channel(ChannelName),
    /// By the number that the volume's writer gave it.
    Payment(u64),
    Progress(u64),
    Transfer(u64),
    Standing(ChannelName),
    /// These add up, and replace nothing.
    Ids,
    Profile,
    /// By its line and its time. Of two at one time the first counts, as the second had no duration.
    Revision(u64, u64),
    Unreadable,
    /// It is written first, as later entries can hide the cause of a doubt.
    Assurance = 0,
    /// By the number of its withdrawal, which no earlier page then tells of.
    Sources(u64) = 1,
    /// Likewise, no earlier page has their deposits.
    Coins = 2,
    Intake(ChannelName) = 3,
    /// By its payment's number.
    Ticket(u64) = 20,
    Ahead,
    Leaving(u64),
    PlainCoins,
    Awaited(PaymentHash),
    /// By the first number of its run. No two runs share a payment.
    Delivered(u64),
    Contact(Number),
    Piece(Nonce, u32),
    Cheat(RelayId),
    /// By the number of its first payment.
    Docket(u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Entry {
    Head(Head),
    Channel(ChannelName, Box<ChannelTerms>),
    /// With the Unix time in seconds at which it began.
    Payment(u64, u64, Begun),
    Progress(u64, Progress),
    /// Likewise. The line of a close names its channel, so that a restore enters it once.
    Transfer(u64, Transfer, Option<Tag>),
    Standing(ChannelName, Standing),
    Ids(IdSet),
    Profile(Box<DatedProfile>),
    Revision(Revision),
    Assurance(Box<Assurance>),
    /// Stands for a page that only a later release can read. None is written.
    Unreadable,
    /// What the withdrawal with this number can be paid from: a channel's funding, or plain coins.
    Sources(u64, Vec<Coin>),
    /// All that the wallet knows of at its address. `None` if they are many, or are being spent.
    Coins(Option<Vec<OutPoint>>),
    /// The splice into this channel takes so much in from the wallet's coins, and so has a fee.
    Intake(ChannelName, Amount),
    Ticket(u64, Box<PaymentTicket>),
    /// Its page is sent before earlier ones, so it does not show that they were stored.
    Ahead,
    /// The line that a leave from plain coins has if the chain has this output. With the Unix time
    /// in milliseconds at which it was signed.
    Leaving(u64, Transfer, OutPoint),
    /// Those that a leave would spend. The chain then shows one that has no page.
    PlainCoins(Vec<OwnCoin>),
    /// A ticket that is accepted. `None` once its payment is collected, missed or declined.
    Awaited(PaymentHash, Option<Box<Accepted>>),
    /// It goes ahead of these payments' own entries.
    Delivered(DeliveredRun),
    Contact(Number, Box<DatedContact>),
    Piece(Piece),
    /// It has cheated in a channel that is over, which no restore follows on chain.
    Cheat(RelayId),
    Docket(DocketEntry),
}

impl Entry {
    pub fn subject(&self) -> Subject {
        match *self {
            Self::Head(_) => Subject::Head,
            Self::Channel(name, _) => Subject::Channel(name),
            Self::Payment(number, ..) => Subject::Payment(number),
            Self::Progress(number, _) => Subject::Progress(number),
            Self::Transfer(_, transfer, _) => Subject::Transfer(transfer.number),
            Self::Standing(name, _) => Subject::Standing(name),
            Self::Assurance(_) => Subject::Assurance,
            Self::Unreadable => Subject::Unreadable,
            Self::Sources(number, _) => Subject::Sources(number),
            Self::Coins(_) => Subject::Coins,
            Self::Intake(name, _) => Subject::Intake(name),
            Self::Ticket(number, _) => Subject::Ticket(number),
            Self::Ahead => Subject::Ahead,
            Self::Leaving(signed_ms, ..) => Subject::Leaving(signed_ms),
            Self::PlainCoins(_) => Subject::PlainCoins,
            Self::Awaited(hash, _) => Subject::Awaited(hash),
            Self::Delivered(run) => Subject::Delivered(run.first()),
            Self::Ids(_) => Subject::Ids,
            Self::Profile(_) => Subject::Profile,
            Self::Contact(number, _) => Subject::Contact(number),
            Self::Cheat(relay) => Subject::Cheat(relay),
            Self::Docket(ref it) => Subject::Docket(it.payments.first().map_or(0, |it| it.number)),
            Self::Piece(ref it) => it.subject(),
            Self::Revision(ref it) => Subject::Revision(it.number, it.revised_ms),
        }
    }
}

/// Where the wallet is, and where its printed invoices may point.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Head {
    pub relay: RelayId,
    pub next_channel: u32,
    pub room: Amount,
    pub past_relays: Vec<RelayId>,
    pub moves: u32,
    /// False while its writer, restored with no diary, has yet to hear from a relay.
    pub names_all: bool,
    pub last_closed: Option<Line>,
    /// Its writer may lack some ids. Only 0.7.0 needs this beside an assurance.
    pub has_gap: bool,
}

impl Head {
    pub fn of(
        channels: &Channels,
        funds: &Funds,
        relays: &Relays,
        recovery: &Recovery,
        diary: &Diary,
    ) -> Self {
        let ChannelsRecord { next_channel, last_closed, .. } = **channels;
        let (relay, moves, room) = (relays.relay, relays.moves, funds.room);
        let names_all = diary.names_all() || recovery.unanswered().is_empty();
        Self {
            relay,
            next_channel,
            room,
            past_relays: relays.past_relays.clone(),
            moves,
            names_all,
            last_closed,
            has_gap: diary.has_lost_pages(),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ChannelTerms {
    pub terms: Terms,
    pub ticket: Ticket,
    /// Only a channel from before 0.7.0 has none.
    pub exit: Option<ExitSignatures>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub stage: ChannelStage,
    /// The one that the phone would publish comes first.
    pub states: Vec<BriefState>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ChannelStage {
    /// Only the chain can tell whether it has the money: it is signed, or a reorg may bring it back.
    Possible,
    /// Likewise, and its funding pays the withdrawal that is under way.
    Withdrawing,
    Funded,
    Over,
}

/// What never changes in a payment. A sent one has no key with which it could be offered again.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Begun {
    Sent {
        id: u64,
        face: Face,
        fee: Amount,
        memo: String,
        payee: Option<PayeeMark>,
        purchase: Option<Box<Purchase>>,
    },
    Claimed {
        preimage: Preimage,
        amount: Amount,
        expiry: Height,
        memo: String,
        refund_hash: Option<RefundHash>,
        slip: Slip,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub line: Line,
    pub is_open: bool,
    pub step: Step,
}

/// The fields of [`Outgoing`] and [`Incoming`] that change.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Step {
    Sent {
        stage: OutgoingStage,
        outcome: Option<Outcome>,
        returned_after: Option<StateNumber>,
        safe: bool,
        back_from: Option<StateNumber>,
    },
    Claimed {
        stage: IncomingStage,
        settled: bool,
        guarded: bool,
        delivered: bool,
        known_to_relay: bool,
        paid_from: Option<StateNumber>,
    },
    /// Its hold is back, and its order in the outbox, which has no lines in a diary.
    Withdrawn,
}

impl Progress {
    pub fn of_sent(sent: &Outgoing, is_open: bool) -> Self {
        // A restore needs nothing more of one that is delivered.
        let is_open = is_open && sent.delivery().is_none();
        Self { line: sent.line, is_open, step: Step::of_sent(sent) }
    }
}

impl Step {
    pub fn of_sent(sent: &Outgoing) -> Self {
        if sent.is_withdrawn() {
            return Self::Withdrawn;
        }
        let Outgoing { stage, outcome, returned_after, safe, back_from, .. } = *sent;
        // A page has an end before its user is shown it.
        let called_off = sent.handling.called_off().filter(|_| sent.is_cancelling());
        let stage = called_off.map_or(stage, OutgoingStage::Rejected);
        let stage =
            sent.delivery().map_or(stage, |(_, decided)| OutgoingStage::Delivered { decided });
        Self::Sent { stage, outcome, returned_after, safe, back_from }
    }

    pub fn of_claimed(got: &Incoming) -> Self {
        let Incoming { stage, settled, guarded, delivered, known_to_relay, paid_from, .. } = *got;
        Self::Claimed { stage, settled, guarded, delivered, known_to_relay, paid_from }
    }

    /// Whether it has an outcome other than *elsewhere*.
    pub fn is_proved(self) -> bool {
        self.has_outcome()
            && !matches!(
                self,
                Self::Sent { stage: OutgoingStage::Elsewhere, .. }
                    | Self::Claimed { stage: IncomingStage::Elsewhere, .. }
            )
    }

    /// Whether its user has been shown how it ended.
    pub fn has_outcome(self) -> bool {
        !matches!(
            self,
            Self::Sent { stage: OutgoingStage::Queued | OutgoingStage::Saved, .. }
                | Self::Claimed { stage: IncomingStage::Pending, .. }
                | Self::Withdrawn
        )
    }
}

impl Begun {
    pub fn of_sent(sent: &Outgoing) -> Self {
        let Outgoing { id, face, fee, .. } = *sent;
        let payee = sent.payee_mark();
        Self::Sent {
            id,
            face,
            fee,
            memo: sent.memo.clone(),
            payee,
            purchase: sent.purchase.brief(),
        }
    }

    pub fn of_claimed(got: &Incoming) -> Self {
        let Incoming { face: Face { amount, expiry, .. }, preimage, refund_hash, .. } = *got;
        Self::Claimed {
            preimage,
            amount,
            expiry,
            memo: got.memo.clone(),
            refund_hash,
            slip: got.slip.clone(),
        }
    }

    /// Whether it is a note of whose sale its writer knew nothing.
    pub fn is_in_purse(&self) -> bool {
        let Self::Sent { purchase: Some(purchase), .. } = self else { return false };
        purchase.note.is_some_and(|it| matches!(it.place, NotePlace::Purse(_)))
    }

    pub fn face(&self) -> Face {
        match *self {
            Self::Sent { face, .. } => face,
            Self::Claimed { preimage, amount, expiry, .. } => {
                Face { hash: preimage.hash(), amount, expiry }
            }
        }
    }

    pub fn payment(&self, number: u64, progress: Progress) -> Option<Payment> {
        let sent = self.sent(progress).map(|it| Direction::Outgoing(it.into()));
        let mut direction = sent.or_else(|| self.claimed(progress).map(Direction::Incoming))?;
        let has_ended = match &mut direction {
            Direction::Incoming(got) => got.interrupt_if_unlocked(),
            Direction::Outgoing(_) => false,
        };
        Some(Payment { number, open: progress.is_open && !has_ended, direction })
    }

    pub fn sent(&self, Progress { line, step, .. }: Progress) -> Option<Outgoing> {
        let (
            &Self::Sent { id, face, fee, ref memo, payee, ref purchase },
            Step::Sent { stage, outcome, returned_after, safe, back_from },
        ) = (self, step)
        else {
            return None;
        };
        Some(Outgoing {
            id,
            payee: None,
            handling: Default::default(),
            is_stranded: false,
            face,
            fee,
            memo: memo.clone(),
            stage,
            line,
            origin: payee.map_or(Origin::UnmarkedLabel, Origin::Label),
            outcome,
            returned_after,
            safe,
            back_from,
            purchase: *purchase.clone().unwrap_or_default(),
        })
    }

    pub fn claimed(&self, Progress { line, step, .. }: Progress) -> Option<Incoming> {
        let (
            &Self::Claimed { preimage, ref memo, refund_hash, ref slip, .. },
            Step::Claimed { stage, settled, guarded, delivered, known_to_relay, paid_from },
        ) = (self, step)
        else {
            return None;
        };
        Some(Incoming {
            face: self.face(),
            memo: memo.clone(),
            stage,
            preimage,
            line,
            refund_hash,
            settled,
            guarded,
            delivered,
            known_to_relay,
            paid_from,
            paid_until: None,
            slip: slip.clone(),
        })
    }
}

/// What the diary says of a payment that has finished.
pub(crate) fn finished_line(payment: &Direction) -> (Begun, Progress) {
    let (begun, line, step) = match payment {
        Direction::Outgoing(it) => (Begun::of_sent(it), it.line, Step::of_sent(it)),
        Direction::Incoming(it) => (Begun::of_claimed(it), it.line, Step::of_claimed(it)),
    };
    (begun, Progress { line, is_open: false, step })
}

/// The books of a restored wallet work the other kinds out again.
pub(crate) fn is_told(transfer: &Transfer) -> bool {
    use TransferStatus::*;
    match transfer.status {
        Deposited | ChainFee | Withdrawing | Withdrawn | Cancelled | Left | Closing | Closed
        | Penalized => true,
        Elsewhere => transfer.id.is_some(),
        BroughtForward | Reversed | Corrected => false,
    }
}
