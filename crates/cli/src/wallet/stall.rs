//! `cancel`, `ticket` and `accept`.

use std::fmt;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use serde::Serialize;
use tallyfern_serve::{Office, Seat, batches};
use tallyfern_wallet::phone::{Cancellation, Error, Phone, Qr, Statement, Store};
use tallyfern_wallet::{AcceptError, Accepted, Event, Span, Wallet};
use tallyfern_wire::currency::{Currency, shown};
use tallyfern_wire::purse::{SealedTender, TenderError};
use tallyfern_wire::{Amount, PaymentHash};

use super::line::{Id, Line, with_memo};
use super::offline::draw;
use super::online::{LAST_PAGE_WAIT, Online, Payments};
use super::options::{Budget, Picture};
use super::purse::PurseLine;
use super::{Printer, history};

#[derive(Args)]
#[command(after_help = "Example:\n  tallyfern wallet cancel 17")]
pub struct Cancel {
    /// The payment's id, which `pay` and `history` show.
    id: u64,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Args)]
#[command(after_help = "Examples:
  tallyfern wallet ticket 17 --qr
  tallyfern wallet ticket 17 --png ticket.png")]
pub struct Ticket {
    /// The payment's id, which `pay` and `history` show.
    id: u64,
    #[command(flatten)]
    picture: Picture,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Args)]
#[command(mut_arg("wait", |it| it.hide(true)), after_help = "Examples:
  tallyfern wallet accept tallyticket1...
  zbarimg --raw -q ticket.png | tallyfern wallet accept -
  tallyfern wallet accept tallyticket1... --collect-within 20h    # no coverage until tomorrow")]
pub struct Accept {
    /// What the buyer shows, or - to read it from standard input.
    pub code: String,
    /// Refuse it unless you have this long to find coverage [default: 10,800 blocks, 6h at 2 s a block. For a ticket, also what you ask for beyond a day]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    collect_within: Option<Span>,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum StallLine {
    Statement(Box<Statement>),
    Backup {
        file: String,
    },
    Cancelled {
        id: Id,
    },
    Cancelling {
        id: Id,
        /// False while its relay may yet turn out to have saved it.
        stopped: bool,
    },
    Ticket {
        id: Id,
        ticket: String,
        #[serde(skip)]
        qr: Option<String>,
    },
    Accepted {
        hash: PaymentHash,
        reference: String,
        amount: Amount,
        memo: String,
        collect_by: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        clock_unchecked: Option<String>,
    },
    Missed {
        hash: PaymentHash,
        amount: Amount,
        memo: String,
    },
}

impl StallLine {
    pub fn accepted(
        hash: PaymentHash,
        amount: Amount,
        memo: String,
        collect_by_ms: u64,
        presumed_ms: Option<u64>,
    ) -> Self {
        let (reference, collect_by) = (hash.reference().to_string(), history::time(collect_by_ms));
        let clock_unchecked = presumed_ms.map(history::time);
        Self::Accepted { hash, reference, amount, memo, collect_by, clock_unchecked }
    }

    pub fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sale = |amount: &Amount, memo| with_memo(shown(*amount, currency), memo);
        match self {
            Self::Statement(it) => f.write_str(&super::statement::in_words(it, currency)),
            Self::Backup { file } => write!(
                f,
                "Wrote {}. Only the wallet's words open it: give it to `restore --history`.",
                crate::terminal::harmless(file)
            ),
            Self::Cancelled { id } => write!(f, "Payment {id} cancelled. No money moved."),
            Self::Cancelling { id, stopped: true } => {
                write!(
                    f,
                    "Payment {id} is stopped, and its money is free. It is `cancelling` until a sync."
                )
            }
            Self::Cancelling { id, stopped: false } => {
                write!(f, "Cancelling payment {id} takes its relay's word...")
            }
            Self::Ticket { ticket, qr, .. } => {
                qr.iter().try_for_each(|qr| writeln!(f, "{qr}"))?;
                f.write_str(ticket)
            }
            Self::Accepted { amount, memo, collect_by, reference, clock_unchecked, .. } => write!(
                f,
                "Accepted {}. It is held for you until {collect_by}: sync before then. Its \
                 reference is {reference}.{}",
                sale(amount, memo),
                ask_about_clock(clock_unchecked.as_deref())
            ),
            Self::Missed { hash, amount, memo } => write!(
                f,
                "Warning: the accepted payment of {} has not arrived, and its time is over. Its \
                 reference is {}.",
                sale(amount, memo),
                hash.reference()
            ),
        }
    }
}

pub async fn cancel(mut online: Online<'_>, &Cancel { id, .. }: &Cancel) -> anyhow::Result<()> {
    online.hear_of(Payments::One(id));
    if online.phone.wallet().paid_in_notes(id).is_some() && online.phone.withhold_sale(id)? {
        online.printer.line(&Line::Purse(PurseLine::Withheld { id: Id(id) }));
        return Ok(());
    }
    let cancellation = online.phone.cancel(id)?;
    online.phone.take_events().for_each(|event| online.printer.event(event));
    match cancellation {
        Cancellation::Cancelled => {
            online.printer.line(&Line::Stall(StallLine::Cancelled { id: Id(id) }))
        }
        Cancellation::Rejected(reason) => {
            online.printer.line(&Line::Rejected { id: Id(id), reason: reason.to_string() })
        }
        Cancellation::Cancelling => store_cancellation(&mut online, id).await?,
        Cancellation::Undecided => {
            online.printer.line(&Line::Stall(StallLine::Cancelling { id: Id(id), stopped: false }));
            let cause = online.until_sent(&[id].into()).await?.err();
            online.phone.go_offline().await;
            anyhow::ensure!(
                online.phone.cancel(id)? != Cancellation::Undecided,
                "the payment is not cancelled yet: {}. The next sync cancels it, unless its relay \
                 had saved it already",
                cause.unwrap_or_else(|| "its channel's close has yet to decide".into())
            );
            store_cancellation(&mut online, id).await?;
        }
    }
    Ok(())
}

/// A restored wallet is given its batches again, whole. So a row is cancelled only once the diary
/// says so. Any other order comes again only if its user gives it.
async fn store_cancellation(online: &mut Online<'_>, id: u64) -> anyhow::Result<()> {
    let store = online.phone.store();
    let is_row = Office::exists(store) && batches::is_row(&Office::open(store)?, id)?;
    let wait = if online.phone.is_shared() { Seat::PAGE_WAIT } else { LAST_PAGE_WAIT };
    let has_ended = |it: &Phone| !it.wallet().is_cancelling(id);
    online.store_pages(if is_row { Duration::MAX } else { wait }, has_ended).await;
    online.refuse_read_only()?;
    if has_ended(&online.phone) {
        return Ok(());
    }
    anyhow::ensure!(
        !is_row,
        "the cancel is not finished: this phone will never send the row, but no watchtowers have \
         stored that. A restored wallet would pay it if its batch were repeated. Sync, or repeat this"
    );
    online.printer.line(&Line::Stall(StallLine::Cancelling { id: Id(id), stopped: true }));
    online.printer.warn(
        "No watchtowers have stored the cancel, so only this phone knows of it. Until it has \
         synced, a restored wallet would take the same order for a new one, and pay it.",
    );
    Ok(())
}

impl Ticket {
    pub fn needs_coverage(&self, store: &Store) -> bool {
        matches!(store.ticket(self.id), Err(Error::NoTicket(cause)) if cause.may_come())
    }

    pub async fn fetch(&self, mut online: Online<'_>) -> anyhow::Result<()> {
        // Scripts take all that this command prints for the ticket. `events` keeps the news.
        online.hush();
        online.phone.want_ticket(self.id)?;
        let cause = online.until_sent(&[self.id].into()).await?.err();
        online.phone.go_offline().await;
        match (online.phone.store().ticket(self.id), cause) {
            (Err(error), Some(cause)) => Err(anyhow::Error::msg(cause)).context(error),
            _ => Ok(()),
        }
    }

    pub fn show(&self, store: &Store, printer: &Printer) -> anyhow::Result<()> {
        let ticket = store.ticket(self.id)?;
        let qr = draw(&Qr::of_code(&ticket), &self.picture)?;
        let line = StallLine::Ticket { id: Id(self.id), ticket: ticket.to_string(), qr };
        printer.line(&Line::Stall(line));
        Ok(())
    }
}

impl Accept {
    pub fn run(&self, Online { mut phone, printer, .. }: Online, code: &str) -> anyhow::Result<()> {
        let answer = phone.accept(code, self.collect_within);
        let refusal = match answer {
            Err(Error::Accept(
                AcceptError::AcceptedBefore { .. }
                | AcceptError::Collected
                | AcceptError::Notes(TenderError::NotMine | TenderError::Malformed),
            )) => "not accepted",
            _ if !SealedTender::is_in(code) => "not accepted",
            _ => "not accepted, so the buyer must `cancel` it before his next sync sends it",
        };
        if let Err(Error::Accept(AcceptError::OverCap { amount, unconfirmed, cap })) = answer {
            let [amount, unconfirmed, cap] = [amount, unconfirmed, cap].map(|it| printer.money(it));
            anyhow::bail!(
                "{refusal}: these open notes are worth {amount}, and {unconfirmed} is unconfirmed \
                 already. That is over this wallet's cap of {cap}, which `till --cap` sets"
            );
        }
        if let Err(Error::Accept(AcceptError::OverFloat { amount, left })) = answer {
            let [amount, left] = [amount, left].map(|it| printer.money(it));
            anyhow::bail!(
                "{refusal}: these open notes are worth {amount}, and this wallet's relay has promised \
                 to deliver only {left} more. A sync asks it for as much as the cap"
            );
        }
        let accepted = answer.context(refusal)?;
        // The sale's own event tells nothing of the clock.
        let is_other = |it: &Event| !matches!(it, Event::Accepted { .. } | Event::Funded { .. });
        phone.take_events().filter(is_other).for_each(|event| printer.event(event));
        printer.line(&line_of(phone.wallet(), &accepted));
        Ok(())
    }
}

pub fn list_accepted(store: &Store, printer: &Printer) -> anyhow::Result<()> {
    let wallet = store.wallet()?;
    let all = wallet.accepted_sales();
    if all.is_empty() && !printer.is_json() {
        printer.text("No accepted payment waits.");
    }
    all.iter().for_each(|it| printer.line(&line_of(&wallet, it)));
    Ok(())
}

fn line_of(wallet: &Wallet, sale: &Accepted) -> Line {
    let (hash, amount, memo) = (sale.face.hash, sale.face.amount, sale.memo.clone());
    let (by_ms, presumed_ms) = (wallet.collect_by(sale).unix_ms(), sale.presumed_ms());
    match sale.is_confirmed {
        true => Line::Stall(StallLine::accepted(hash, amount, memo, by_ms, presumed_ms)),
        false => Line::Purse(PurseLine::funded(hash, amount, memo, by_ms, presumed_ms)),
    }
}

pub(super) fn ask_about_clock(presumed: Option<&str>) -> String {
    presumed.map_or_else(String::new, |time| {
        format!(
            "\nCheck the time before you hand over goods. This device has restarted or had its clock \
             set since its last sync, and took it to be {time}. If it was later, so much less time is left."
        )
    })
}
