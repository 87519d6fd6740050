//! The plain data that an app is given.

use tallyfern_wallet::Event as Happened;
use tallyfern_wallet::phone::{
    self, Entry, Holdings, KeptEvent, PaymentStatus, PaymentSummary, Qr, Status, Transfer,
    TransferStatus,
};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::request::PaymentRequest;

use crate::error::WalletError;
use crate::sales::SaleDetails;

#[uniffi::remote(Enum)]
enum Status {
    /// `open_channel` asks for one.
    NoChannel,
    Opening,
    Restoring,
    /// The only status in which the wallet can pay.
    Open,
    /// Read-only: the file does not match its mark. `take_over` ends this and the next four.
    Copy,
    /// Read-only: a later copy has used the channel.
    OldCopy,
    /// Read-only: the words have been restored on another phone.
    Superseded,
    /// Read-only: `estate` is ready for the new phone.
    HandedOver,
    /// Read-only until `inherit`.
    Awaiting,
    /// Syncs carry on with `hand_over`.
    HandingOver,
    Leaving,
    Closing,
    Reopening,
    /// The wallet has left. `open_channel` comes back.
    Closed,
}

/// As of the last time online.
#[uniffi::remote(Record)]
struct Holdings {
    status: Status,
    /// What a new payment can use.
    spendable: u64,
    /// Queued and saved payments, with their fees.
    sending: u64,
    /// Being collected.
    pending: u64,
    withdrawing: u64,
    /// What closed channels have yet to pay out.
    closing: u64,
    /// The part of `closing` that waits for a relay to close a channel from before a restore.
    stuck: u64,
    on_chain: u64,
    /// Once that relay is summoned: the block from which a sync takes the channel without it.
    exit_height: Option<u32>,
    /// Taken on tickets or in bound notes, and yet to arrive. It is no part of the total.
    #[uniffi(default = 0)]
    accepted: u64,
    /// Likewise, in open notes.
    #[uniffi(default = 0)]
    unconfirmed: u64,
    /// Locked in notes that are not known to be spent. It is a part of the total.
    #[uniffi(default = 0)]
    purse: u64,
    /// A restore has yet to learn what the old channel is worth, and the sums leave that out.
    #[uniffi(default = false)]
    incomplete: bool,
}

#[uniffi::remote(Enum)]
enum PaymentStatus {
    Queued,
    Saved,
    Delivered,
    Refunded,
    Rejected,
    Pending,
    Received,
    Lapsed,
    /// Another copy of this wallet was told how it ended. The balance is right.
    Elsewhere,
    /// By `cancel_payment`. No money moved.
    Cancelled,
    /// It is past its expiry, and its money is not back yet, or its relay has not told its end.
    Overdue,
    /// It was pending, and could not be collected this time. Its payer may still hold it.
    Interrupted,
    /// It will never be sent, and its money is free. It ends once a sync has told the towers.
    Cancelling,
}

/// Counted from the moment when the relay saves the payment.
#[derive(uniffi::Record)]
pub struct Lifetime {
    /// A payment that is still held is then refunded.
    collect_within_seconds: u64,
    /// One that was in mid-claim is decided by then too.
    expiry_seconds: u64,
    expiry_blocks: u32,
}

impl From<tallyfern_wallet::Lifetime> for Lifetime {
    fn from(lifetime: tallyfern_wallet::Lifetime) -> Self {
        Self {
            collect_within_seconds: lifetime.to_collect().seconds(),
            expiry_seconds: lifetime.to_expiry().seconds(),
            expiry_blocks: lifetime.blocks(),
        }
    }
}

#[derive(uniffi::Record)]
pub struct Payment {
    /// Its place in the history.
    number: u64,
    /// From the Unix epoch.
    created_ms: u64,
    /// What `pay` was given. Absent for a payment to this wallet.
    id: Option<u64>,
    /// The same for payer and payee, in hex.
    hash: String,
    /// What a relay's support asks for.
    reference: String,
    status: PaymentStatus,
    amount: u64,
    fee: u64,
    /// Text from a stranger, if the payment came in.
    memo: String,
    /// Why it was rejected, in English.
    reason: Option<String>,
    #[uniffi(default = None)]
    rejection: Option<Rejection>,
    /// Every payment that the wallet gives has it.
    #[uniffi(default = None)]
    sale: Option<SaleDetails>,
}

impl From<Entry> for Payment {
    fn from(entry: Entry) -> Self {
        PaymentSummary::from(entry).into()
    }
}

impl From<PaymentSummary> for Payment {
    fn from(summary: PaymentSummary) -> Self {
        let PaymentSummary {
            number,
            created_ms,
            id,
            hash,
            status,
            amount,
            fee,
            memo,
            reason,
            rejection,
            sale,
            ..
        } = summary;
        let (hash, reference) = (hash.to_string(), hash.reference().to_string());
        Self {
            number,
            created_ms,
            id,
            hash,
            reference,
            status,
            amount,
            fee,
            memo,
            reason,
            rejection,
            sale: Some(sale.into()),
        }
    }
}

#[uniffi::remote(Enum)]
enum TransferStatus {
    /// What the wallet had before its history: at a restore, or from an earlier release.
    BroughtForward,
    Deposited,
    ChainFee,
    Withdrawing,
    Withdrawn,
    /// The channel closed before the withdrawal, and no money moved.
    Cancelled,
    Left,
    Closing,
    Closed,
    /// A close with a revoked state. The amount is what its penalty won or lost.
    Penalized,
    /// Left to another copy of this wallet.
    Elsewhere,
    /// Coins that the chain has dropped, or that another copy has spent.
    Reversed,
    /// A change that no other line explains.
    Corrected,
}

#[derive(uniffi::Record)]
pub struct Withdrawal {
    id: Option<u64>,
    status: TransferStatus,
    amount: u64,
    fee: u64,
}

impl From<Transfer> for Withdrawal {
    fn from(Transfer { id, status, amount, fee, .. }: Transfer) -> Self {
        Self { id, status, amount: amount.unsigned_abs(), fee }
    }
}

/// A payment, with its `status`; or any other change of the balance, with its `transfer`.
#[derive(Default, uniffi::Record)]
pub struct HistoryLine {
    number: u64,
    /// From the Unix epoch.
    created_ms: u64,
    status: Option<PaymentStatus>,
    transfer: Option<TransferStatus>,
    amount: u64,
    fee: u64,
    /// Those of all lines add up to `spendable + purse + pending + closing + on_chain`.
    change: i64,
    /// Of a payment or a withdrawal that this wallet ordered.
    id: Option<u64>,
    hash: Option<String>,
    reference: Option<String>,
    /// Text from a stranger, if the payment came in.
    memo: String,
    reason: Option<String>,
    /// Where money was sent on chain.
    address: Option<String>,
    #[uniffi(default = None)]
    rejection: Option<Rejection>,
    #[uniffi(default = None)]
    sale: Option<SaleDetails>,
}

impl HistoryLine {
    pub fn created_ms(&self) -> u64 {
        self.created_ms
    }
}

impl From<phone::HistoryLine> for HistoryLine {
    fn from(line: phone::HistoryLine) -> Self {
        let common = Self { number: line.number(), change: line.change(), ..Self::default() };
        match line {
            phone::HistoryLine::Payment(entry) => {
                let payment = Payment::from(entry);
                Self {
                    created_ms: payment.created_ms,
                    status: Some(payment.status),
                    amount: payment.amount,
                    fee: payment.fee,
                    id: payment.id,
                    hash: Some(payment.hash),
                    reference: Some(payment.reference),
                    memo: payment.memo,
                    reason: payment.reason,
                    rejection: payment.rejection,
                    sale: payment.sale,
                    ..common
                }
            }
            phone::HistoryLine::Transfer { created_ms, transfer } => {
                let address = transfer.address().map(|to| to.to_string());
                let Withdrawal { id, status, amount, fee } = transfer.into();
                Self { created_ms, transfer: Some(status), amount, fee, id, address, ..common }
            }
        }
    }
}

#[derive(uniffi::Record)]
pub struct Event {
    /// For `acknowledge`. It rises for the life of the wallet's file.
    number: u64,
    created_ms: u64,
    kind: EventKind,
    /// An event that comes again, after a crash or on a restored phone, has the same one.
    event_id: String,
}

#[derive(uniffi::Enum)]
pub enum EventKind {
    /// The payment is in the outbox.
    Queued {
        id: u64,
    },
    /// The relay holds the payment, and the phone can go offline.
    Saved {
        id: u64,
    },
    Delivered {
        id: u64,
    },
    /// Follows `Refunded`, if the payee had another payment for the order.
    Declined {
        id: u64,
    },
    /// The amount and the fee are back.
    Refunded {
        id: u64,
    },
    /// No money moved.
    Rejected {
        id: u64,
        reason: String,
        rejection: Rejection,
    },
    /// A payment is being collected. Hand over no goods yet.
    Pending {
        hash: String,
        amount: u64,
        memo: String,
    },
    /// The money is this wallet's.
    Received {
        hash: String,
        amount: u64,
        memo: String,
    },
    /// A pending payment went back to its payer.
    Lapsed {
        hash: String,
        amount: u64,
    },
    /// Another copy of this wallet was told how the payment ended, or will be.
    Elsewhere {
        id: Option<u64>,
        hash: String,
    },
    Opened,
    /// The wallet is read-only, and all that the new phone needs is ready.
    HandedOver,
    /// The relay gives no channel. `open_channel` asks again.
    OpenRefused {
        reason: String,
    },
    /// Whether any relay knows the words.
    Restored {
        found: bool,
    },
    Deposited {
        fee: u64,
        /// The fee comes off it. An event that 0.7.0 stored has none.
        amount: Option<u64>,
    },
    Withdrawn {
        amount: u64,
        fee: u64,
        /// A leave has none, and nor has an event that 0.7.0 stored.
        id: Option<u64>,
    },
    /// The wallet has another relay. Old invoices keep working.
    Moved,
    Closing,
    Closed,
    /// For the app's log. The wallet carries on by itself.
    Warning {
        text: String,
    },
    /// `accept` has taken a payment, which a sync must collect by that Unix time.
    Accepted {
        hash: String,
        amount: u64,
        memo: String,
        collect_by_ms: u64,
    },
    /// An accepted payment has not arrived, and no longer can.
    Missed {
        hash: String,
        amount: u64,
        memo: String,
    },
    /// As `Accepted`, for open notes: they are funded, and not confirmed.
    Funded {
        hash: String,
        amount: u64,
        memo: String,
        collect_by_ms: u64,
    },
    /// So much of a funded sale will not arrive. `proof` has its buyer's two signatures.
    SpentTwice {
        hash: String,
        amount: u64,
        memo: String,
        proof: String,
    },
    /// The channel has closed first, and no money has moved.
    WithdrawalCancelled {
        id: u64,
        amount: u64,
    },
    /// The wallet cannot tell whether it was paid, or will be.
    WithdrawalElsewhere {
        id: u64,
        amount: u64,
    },
    /// A pending payment could not be collected this time. If it is later, it is `Pending` again.
    Interrupted {
        hash: String,
        amount: u64,
    },
}

impl Event {
    pub fn of(KeptEvent { number, created_ms, id: event_id, event }: KeptEvent) -> Option<Self> {
        let kind = match event {
            Happened::Queued { id, .. } => EventKind::Queued { id },
            Happened::Saved { id, .. } => EventKind::Saved { id },
            Happened::Delivered { id, .. } => EventKind::Delivered { id },
            Happened::Declined { id } => EventKind::Declined { id },
            Happened::Refunded { id, .. } => EventKind::Refunded { id },
            Happened::Rejected { id, reason } => {
                EventKind::Rejected { id, reason: reason.to_string(), rejection: reason }
            }
            Happened::Pending { hash, amount, memo } => {
                EventKind::Pending { hash: hash.to_string(), amount, memo }
            }
            Happened::Received { hash, amount, memo } => {
                EventKind::Received { hash: hash.to_string(), amount, memo }
            }
            Happened::Lapsed { hash, amount } => {
                EventKind::Lapsed { hash: hash.to_string(), amount }
            }
            Happened::Interrupted { hash, amount } => {
                EventKind::Interrupted { hash: hash.to_string(), amount }
            }
            Happened::Elsewhere { id, hash } => EventKind::Elsewhere { id, hash: hash.to_string() },
            Happened::Accepted { hash, amount, memo, collect_by_ms } => {
                EventKind::Accepted { hash: hash.to_string(), amount, memo, collect_by_ms }
            }
            Happened::Missed { hash, amount, memo } => {
                EventKind::Missed { hash: hash.to_string(), amount, memo }
            }
            Happened::Funded { hash, amount, memo, collect_by_ms } => {
                EventKind::Funded { hash: hash.to_string(), amount, memo, collect_by_ms }
            }
            Happened::SpentTwice { hash, amount, memo, proof } => {
                EventKind::SpentTwice { hash: hash.to_string(), amount, memo, proof }
            }
            Happened::Opened => EventKind::Opened,
            Happened::HandedOver => EventKind::HandedOver,
            Happened::OpenRefused(reason) => EventKind::OpenRefused { reason },
            Happened::Restored { found } => EventKind::Restored { found },
            Happened::Spliced { fee, withdrawn: 0 } => EventKind::Deposited { fee, amount: None },
            Happened::Deposited { amount, fee } => {
                EventKind::Deposited { fee, amount: Some(amount) }
            }
            Happened::Spliced { fee, withdrawn: amount } => {
                EventKind::Withdrawn { amount, fee, id: None }
            }
            Happened::Withdrawn { id, amount, fee } => {
                EventKind::Withdrawn { amount, fee, id: Some(id) }
            }
            Happened::WithdrawalCancelled { id, amount } => {
                EventKind::WithdrawalCancelled { id, amount }
            }
            Happened::WithdrawalElsewhere { id, amount } => {
                EventKind::WithdrawalElsewhere { id, amount }
            }
            Happened::Moved { .. } => EventKind::Moved,
            Happened::Closing => EventKind::Closing,
            Happened::Closed => EventKind::Closed,
            Happened::Delayed(text) | Happened::Trouble(text) => EventKind::Warning { text },
            Happened::TowerAck { .. } => return None,
        };
        Some(Self { number, created_ms, kind, event_id: event_id.to_string() })
    }
}

/// An invoice, with what its URI asks for.
#[derive(uniffi::Record)]
pub struct Request {
    /// Show, share or `pay` this.
    uri: String,
    /// The payee alone. It is signed, and the amount and the memo are not.
    invoice: String,
    amount: Option<u64>,
    memo: String,
    /// With one, the amount is signed too.
    #[uniffi(default = None)]
    order: Option<String>,
}

impl From<PaymentRequest> for Request {
    fn from(request: PaymentRequest) -> Self {
        let (uri, invoice) = (request.to_string(), request.invoice.to_string());
        Self {
            uri,
            invoice,
            amount: request.amount(),
            memo: request.memo().into(),
            order: request.invoice.bill().map(|it| it.order().to_string()),
        }
    }
}

/// Checks a scanned or pasted URI or invoice. Letter case and stray spaces do not matter.
#[uniffi::export]
fn read_request(text: String) -> Result<Request, WalletError> {
    Ok(text.parse::<PaymentRequest>()?.into())
}

/// A memo, or any stranger's text, for a line of your own: in quotes that it cannot close, with
/// control characters spelled out.
#[uniffi::export]
fn quoted(text: String) -> String {
    phone::text::quoted(&text)
}

/// The QR code of a URI or an invoice, as a PNG file.
#[uniffi::export]
fn qr_png(request: String) -> Result<Vec<u8>, WalletError> {
    Ok(Qr::new(&request.parse()?).to_png())
}
