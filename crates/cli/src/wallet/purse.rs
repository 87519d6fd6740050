//! `purse`, `pay --from-purse` and `till`: a sale with both phones offline.

use std::fmt;

use anyhow::{anyhow, bail, ensure};
use clap::{Args, value_parser};
use serde::Serialize;
use tallyfern_wallet::phone::{Phone, Qr};
use tallyfern_wallet::{LostNotes, Order, PaidInNotes, PurseSummary, PurseWish, Span, Wallet};
use tallyfern_wire::currency::{Currency, TypedAmount, shown};
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::request::PaymentRequest;
use tallyfern_wire::{Amount, Height, PaymentHash};

use super::line::{Id, Line, with_memo};
use super::offline::draw;
use super::online::{Needs, Online};
use super::options::{Budget, Picture};
use super::{Printer, history};
use crate::arguments::amount;

#[derive(Args)]
#[command(after_help = "Examples:
  tallyfern wallet purse --keep 5000
  tallyfern wallet purse --keep 20000 --for tally1... --lasting 7d
  tallyfern wallet pay tally1... 250 --from-purse --qr
  tallyfern wallet purse --keep 0")]
pub struct Purse {
    /// Keep this much in notes, and refill them at each sync. 0 ends that.
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
    pub keep: Option<TypedAmount>,
    /// Bind the notes to this payee, who can then be sure of them. They pay nobody else, and stay locked for all their time.
    #[arg(long = "for", value_name = "INVOICE", requires = "keep")]
    payee: Option<String>,
    /// How long the notes last, such as 12h or 7d [default: 129,600 blocks, 3d at 2 s a block]
    #[arg(long, value_name = "TIME", requires = "keep", allow_hyphen_values = true)]
    lasting: Option<Span>,
    /// How many sales of any price they must pay exactly between two syncs.
    #[arg(long, requires = "keep", default_value_t = PurseWish::USUAL_SALES)]
    #[arg(value_parser = value_parser!(u8).range(1..))]
    sales: u8,
    /// If every price is a multiple of this, fewer notes are needed.
    #[arg(long, value_name = "AMOUNT", value_parser = amount, requires = "keep", default_value = "1")]
    step: TypedAmount,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Args)]
#[command(after_help = "Example:\n  tallyfern wallet till --cap 10000")]
pub struct Till {
    /// The most to have accepted in open notes and not yet collected. A cheat can spend those twice. It is 0 at first.
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
    pub cap: Option<TypedAmount>,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum PurseLine {
    PurseWish {
        amount: Amount,
        payee: Option<String>,
    },
    Purse {
        spendable: Amount,
        notes: Vec<Amount>,
        locked: Amount,
        cutoff: Height,
        payee: Option<String>,
    },
    Notes {
        id: Id,
        amount: Amount,
        fee: Amount,
        bound: bool,
        parts: Vec<Id>,
        code: String,
        #[serde(skip)]
        qr: Option<String>,
    },
    Funded {
        hash: PaymentHash,
        reference: String,
        amount: Amount,
        memo: String,
        collect_by: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        clock_unchecked: Option<String>,
    },
    SpentTwice {
        amount: Amount,
        memo: String,
        proof: String,
    },
    Till {
        cap: Amount,
        unconfirmed: Amount,
        float: Amount,
    },
    Withheld {
        id: Id,
    },
}

impl PurseLine {
    pub fn funded(
        hash: PaymentHash,
        amount: Amount,
        memo: String,
        collect_by_ms: u64,
        presumed_ms: Option<u64>,
    ) -> Self {
        let (reference, collect_by) = (hash.reference().to_string(), history::time(collect_by_ms));
        let clock_unchecked = presumed_ms.map(history::time);
        Self::Funded { hash, reference, amount, memo, collect_by, clock_unchecked }
    }

    pub fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let money = |amount: &Amount| shown(*amount, currency);
        let kind = |payee: &Option<String>| {
            payee.as_ref().map_or("open notes".into(), |it| format!("notes for payee {it}"))
        };
        match self {
            Self::PurseWish { amount, payee } => {
                write!(f, "Each sync refills the purse to {} in {}.", money(amount), kind(payee))
            }
            Self::Purse { spendable: 0, locked, cutoff, .. } => write!(
                f,
                "{} is in notes that cannot be spent now. Unless a payee has them, they come back by block {cutoff}.",
                money(locked)
            ),
            Self::Purse { spendable, notes, cutoff, payee, .. } => write!(
                f,
                "{} can be spent with no coverage, in {} {} that last until block {cutoff}.",
                money(spendable),
                notes.len(),
                kind(payee)
            ),
            Self::Notes { id, amount, fee, parts, code, qr, .. } => {
                let (amount, fee) = (money(amount), money(fee));
                write!(f, "Payment {id} takes {amount} and a fee of {fee} from the purse.")?;
                if parts.len() > 1 {
                    write!(f, " Each of its {} notes has a line in the history.", parts.len())?;
                }
                writeln!(f, " Show this to the payee:")?;
                qr.iter().try_for_each(|qr| writeln!(f, "{qr}"))?;
                f.write_str(code)
            }
            Self::Funded { amount, memo, collect_by, reference, clock_unchecked, .. } => write!(
                f,
                "Funded, not confirmed: {}. It is yours unless the buyer spends it twice. Sync \
                 soon, and before {collect_by}. Its reference is {reference}.{}",
                with_memo(money(amount), memo),
                super::stall::ask_about_clock(clock_unchecked.as_deref())
            ),
            Self::SpentTwice { amount, memo, proof } => write!(
                f,
                "Warning: {} will not arrive, as the buyer spent its notes twice. The proof: {proof}",
                with_memo(money(amount), memo)
            ),
            Self::Till { cap, unconfirmed, float } => write!(
                f,
                "This wallet accepts up to {} in open notes, and has {} unconfirmed. \
                 Its relay has promised to deliver {} more.",
                money(cap),
                money(unconfirmed),
                money(float)
            ),
            Self::Withheld { id } => write!(
                f,
                "This phone will not submit payment {id}. The payee can still collect it with its \
                 code, and otherwise its notes come back at their cutoff."
            ),
        }
    }
}

/// Enough to tell a wallet's few payees apart.
fn name(payee: Option<Payee>) -> Option<String> {
    payee.map(|it| format!("{:?}", it.identity_key))
}

pub fn show_purses(wallet: &Wallet, printer: &Printer) {
    let wish = |it: &PurseWish| PurseLine::PurseWish { amount: it.amount, payee: name(it.payee) };
    let purse = |PurseSummary { payee, notes, locked, cutoff }| PurseLine::Purse {
        spendable: notes.iter().sum(),
        notes,
        locked,
        cutoff,
        payee: name(payee),
    };
    let lines =
        wallet.purse_wishes().iter().map(wish).chain(wallet.purses().into_iter().map(purse));
    if lines.map(|line| printer.line(&Line::Purse(line))).count() == 0 && !printer.is_json() {
        printer.text("The purse is empty. `--keep AMOUNT` fills it.");
    }
}

pub fn show_till(wallet: &Wallet, printer: &Printer) {
    for LostNotes { amount, memo, proof } in wallet.lost_notes().iter().cloned() {
        printer.line(&Line::Purse(PurseLine::SpentTwice {
            amount,
            memo,
            proof: proof.to_string(),
        }));
    }
    let (cap, unconfirmed) = (wallet.note_cap(), wallet.holdings().unconfirmed);
    printer.line(&Line::Purse(PurseLine::Till { cap, unconfirmed, float: wallet.note_float() }));
}

impl Purse {
    pub async fn fill(&self, mut online: Online<'_>, keep: &TypedAmount) -> anyhow::Result<()> {
        let request = self.payee.as_deref().map(str::parse::<PaymentRequest>).transpose()?;
        let (payee, step) = (request.map(|it| it.invoice.payee), online.printer.worth(&self.step)?);
        let wish = PurseWish {
            sales: self.sales,
            step,
            payee,
            ..PurseWish::of(online.printer.worth(keep)?)
        };
        let wish = wish.lasting(self.lasting, online.phone.directory())?;
        if wish.amount > 0 && online.phone.wallet().pass().is_some() {
            online.catch_up().await?;
            online.renew_pass().await?;
        }
        if online.phone.keep_purse(wish).is_err() {
            // A sync may bring the money, the channel or a later directory.
            online.catch_up().await?;
            online.phone.keep_purse(wish)?;
        }
        let synced = online.until(Needs::RelayAndChain, Phone::is_up_to_date).await?;
        online.refuse_read_only()?;
        online.finish().await;
        show_purses(online.phone.wallet(), online.printer);
        synced.map_err(|cause| {
            anyhow!("the purse is not ready: {cause}. The next sync carries on.")
        })?;
        let is_full =
            |it: &PurseSummary| it.payee == payee && it.notes.iter().sum::<Amount>() == wish.amount;
        if wish.amount == 0 || online.phone.wallet().purses().iter().any(is_full) {
            return Ok(());
        }
        online.phone.wallet().check_pass_for_wish(&wish)?;
        bail!("the purse is not full. Each sync tries again.")
    }
}

/// Only a cap that is over the float needs the relay. With no coverage it is stored all the same.
pub async fn set_cap(mut online: Online<'_>, cap: &TypedAmount) -> anyhow::Result<()> {
    online.phone.set_note_cap(online.printer.worth(cap)?)?;
    if online.phone.wallet().note_float() < online.phone.wallet().note_cap() {
        // Programs read its one line.
        online.hush();
        let synced = online.until(Needs::RelayAndChain, Phone::is_up_to_date).await?;
        online.phone.go_offline().await;
        if let Err(cause) = synced {
            online.printer.warn(format_args!(
                "warning: the cap is stored, and the next sync asks for its float: {cause}"
            ));
        }
    }
    show_till(online.phone.wallet(), online.printer);
    Ok(())
}

pub fn pay(online: &mut Online, order: Order, picture: &Picture) -> anyhow::Result<()> {
    // Nothing is spent unless the picture can be written.
    ensure!(
        picture.png.is_none() || !online.phone.is_shared(),
        "a wallet that is served writes no picture"
    );
    draw(&Qr::of_code(&"unpaid"), picture)?;
    let (id, amount) = (Id(order.id), order.amount);
    let PaidInNotes { code, fee, ids, is_bound: bound } = online.phone.pay_from_purse(order)?;
    let (qr, parts) = (draw(&Qr::of_code(&code), picture)?, ids.into_iter().map(Id).collect());
    let line = PurseLine::Notes { id, amount, fee, bound, parts, code: code.to_string(), qr };
    online.printer.line(&Line::Purse(line));
    Ok(())
}
