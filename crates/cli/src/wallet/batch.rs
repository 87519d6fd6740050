//! `pay-batch` and `batches`.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use encoding_rs::Encoding;
use serde::Serialize;
use tallyfern_serve::batches::{self, Batch, Put, RowReport, Summary, Waiting, Wishes};
use tallyfern_serve::payments::Status;
use tallyfern_serve::sheet::{self, DecimalMark, Stated};
use tallyfern_serve::tokens::Token;
use tallyfern_serve::{Key, Office, Refusal};
use tallyfern_wallet::phone::text::quoted;
use tallyfern_wallet::phone::{Phone, Store};
use tallyfern_wallet::{Life, Span};
use tallyfern_wire::Amount;
use tallyfern_wire::currency::{Currency, TypedAmount, shown};
use tallyfern_wire::limits::MAX_HOLDS;
use tokio::task::spawn_blocking;

use super::Printer;
use super::line::Line;
use super::online::{Needs, Online};
use super::options::Budget;
use crate::arguments::amount;
use crate::terminal::{count, harmless, shell_word};

#[derive(Args)]
#[group(id = "paying a batch")]
#[command(after_help = "The file names its columns, and the unit of its amounts:
  name,invoice,amount (KES),memo
  Amina,tally1...,1250.50,Wages for week 1
A column \"phone\" or \"till\" can take the place of \"invoice\". Each name must then fit its number.

Examples:
  tallyfern wallet pay-batch wages.csv --batch 2027-w01 --dry-run
  tallyfern wallet pay-batch wages.csv --batch 2027-w01 --total '1,250.50 KES' --collect-within 7d")]
pub struct Options {
    /// The CSV file, or - to read it from standard input.
    file: PathBuf,
    /// Your name for this payroll. A repeat with it pays nobody twice, and reports each row again.
    #[arg(long, value_name = "KEY")]
    batch: Key,
    /// Refuse the file unless its amounts add up to this.
    #[arg(long, value_name = "AMOUNT", value_parser = amount)]
    total: Option<TypedAmount>,
    /// How long the payees have to collect, such as 7d. A row is then refunded [default: a day]
    #[arg(long, value_name = "TIME")]
    collect_within: Option<Span>,
    // Off, as `pay-batch` is meant to pay. It shows what a file says: use it on each new one (journal 2521).
    /// Only check the file and the balance, and report each row.
    #[arg(long)]
    dry_run: bool,
    // Off, as a refunded payee may have been paid in cash since. Use it once you know that they were
    // not (journal 2521).
    /// Also pay the rows again that were refunded or rejected.
    #[arg(long)]
    resend: bool,
    /// What stands before decimals: point or comma [default: as the amounts show]
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<DecimalMark>,
    /// For a file with no byte order mark, such as windows-1252.
    #[arg(long, value_name = "NAME", default_value = "utf-8", value_parser = encoding)]
    encoding: &'static Encoding,
    #[command(flatten)]
    pub budget: Budget,
}

fn encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes()).ok_or("it is no encoding's name")
}

impl Options {
    pub fn read_file(&self) -> anyhow::Result<String> {
        let read = || {
            let is_piped = self.file == Path::new("-");
            let file: Box<dyn Read> =
                if is_piped { Box::new(io::stdin()) } else { Box::new(File::open(&self.file)?) };
            let mut bytes = Vec::new();
            file.take(sheet::MAX_BYTES as u64 + 1).read_to_end(&mut bytes)?;
            ensure!(bytes.len() <= sheet::MAX_BYTES, "it is over {} bytes", sheet::MAX_BYTES);
            let (text, encoding, is_malformed) = self.encoding.decode(&bytes);
            ensure!(
                !is_malformed && !text.contains('\0'),
                "it is not text in {}. Save it as \"CSV UTF-8\", or name its encoding, as with \
                 --encoding windows-1252",
                encoding.name()
            );
            Ok(text.into_owned())
        };
        read().with_context(|| format!("cannot read {}", shell_word(&self.file)))
    }
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum BatchLine {
    Row {
        row: usize,
        name: String,
        amount: Amount,
        fee: Amount,
        status: Status,
        reference: Option<String>,
        reason: Option<String>,
    },
    RowError {
        row: usize,
        message: String,
    },
    Batch {
        key: Key,
        rows: u64,
        amount: Amount,
        fee: Amount,
        /// The rows that this run has paid, or with `dry_run` would pay.
        new: u64,
        dry_run: bool,
    },
    BatchSummary {
        key: Key,
        time: Option<String>,
        rows: usize,
        amount: Amount,
        fee: Amount,
        counts: BTreeMap<String, usize>,
    },
}

impl BatchLine {
    pub fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Row { row, name, amount, status, reference, reason, .. } => {
                let (status, amount) = (status.name(), shown(*amount, currency));
                let reference = reference.as_deref().unwrap_or_default();
                let name = if name.is_empty() { String::new() } else { quoted(name) };
                let reason = reason.as_deref().unwrap_or_default();
                let line = format!(
                    "Row {row:>4}  {status:<9}  {amount:>17}  {reference:<19}  {name}  {reason}"
                );
                f.write_str(line.trim_end())
            }
            Self::RowError { row, message } => write!(f, "Row {row:>4}  {}", harmless(message)),
            Self::BatchSummary { key, time, amount, counts, .. } => {
                let counts =
                    Vec::from_iter(counts.iter().map(|(status, n)| format!("{n} {status}")));
                let (time, amount) =
                    (time.as_deref().unwrap_or_default(), shown(*amount, currency));
                write!(f, "{time:<20}  {amount:>17}  {key}: {}", counts.join(", "))
            }
            Self::Batch { key, rows, amount, fee, new, dry_run } => {
                let [amount, fee] = [amount, fee].map(|it| shown(*it, currency));
                let ([rows, new], verb) = (
                    [rows, new].map(|it| count(*it, "row")),
                    if *dry_run { "would order" } else { "has ordered" },
                );
                write!(
                    f,
                    "Batch {key} has {rows}, for {amount} and fees of {fee}. This run {verb} {new}."
                )
            }
        }
    }
}

pub async fn pay(mut online: Online<'_>, text: &str, options: &Options) -> anyhow::Result<()> {
    let (printer, &Options { ref batch, dry_run, resend, decimal_mark, .. }) =
        (online.printer, options);
    let list_faults = |refusal: &Refusal| {
        for fault in refusal.rows().iter().cloned() {
            printer
                .line(&Line::Batch(BatchLine::RowError { row: fault.row, message: fault.message }));
        }
    };
    let (text, currency) = (text.to_owned(), printer.currency().cloned());
    let stated = Stated { mark: decimal_mark, total: printer.worth_if_any(&options.total)? };
    let numbers = sheet::numbers(&text)?;
    let mut payees = online.phone.store().payees(numbers.iter().map(String::as_str))?;
    if payees.has_numbers() && Office::exists(online.phone.store()) {
        let store = online.phone.store();
        batches::recall_payees(&Office::open_to_read(store)?, store, (batch, resend), &mut payees)?;
    }
    super::numbers::look_up(&mut online, &mut payees, &options.budget).await?;
    let reading = spawn_blocking(move || sheet::read(&text, currency.as_ref(), stated, &payees));
    let rows = online.phone.meanwhile(reading).await?.inspect_err(list_faults)?;
    let life = options.collect_within.map_or(Life::Usual, Life::CollectWithin);
    let expiry = life.on(online.phone.directory())?.expiry();
    online.hush();
    if !dry_run {
        online.catch_up().await?;
    }
    let is_pass_fresh = online.renew_pass().await?;
    let wishes = Wishes { expiry, resend, dry_run, is_pass_fresh, in_parts: true };
    let office = Office::open(online.phone.store())?;
    let put = batches::put(&office, &mut online.phone, &Token::owner(), batch, rows, wishes);
    let Put { before, due, mut waiting } = put.inspect_err(list_faults)?;
    if dry_run {
        report(&before, due, true, printer);
        return Ok(());
    }
    online.note_order();
    let fed = feed(&mut online, &mut waiting).await;
    let queued = batches::get(&office, online.phone.store(), batch)?.queued();
    let sent = if queued.is_empty() { Ok(()) } else { online.until_rows_are_sent(&queued).await? };
    let after = batches::get(&office, online.phone.store(), batch)?;
    report(&after, due - waiting.rows(), false, printer);
    online.finish().await;
    fed.with_context(|| {
        format!("repeat this command to order the other {}", count(waiting.rows() as u64, "row"))
    })?;
    judge(&after, sent)
}

/// Orders the rows that had no place, as payees collect the others.
async fn feed(online: &mut Online<'_>, waiting: &mut Waiting) -> anyhow::Result<()> {
    while waiting.rows() > 0 {
        let is_over = |it: &Phone| waiting.can_feed(it) || it.wallet().is_outbox_over_days_limit();
        if let Err(cause) = online.until(Needs::RelayAndChain, is_over).await? {
            bail!(
                "a wallet can have {MAX_HOLDS} payments unfinished, so payees must collect first, \
                 and {cause}"
            );
        }
        ensure!(
            waiting.can_feed(&online.phone),
            "the rows that are queued wait until this wallet's limit for a day has room for them"
        );
        waiting.feed(&mut online.phone)?;
    }
    Ok(())
}

pub fn list(store: &Store, key: Option<&Key>, printer: &Printer) -> anyhow::Result<()> {
    ensure!(Office::exists(store), "this wallet has no office beside it, and so no batches");
    let office = Office::open_to_read(store)?;
    let show = |Summary { key, time, rows, amount, fee, counts }| {
        let (time, amount, fee) =
            (time.map(|it| super::history::time(it.unix_ms())), amount.0, fee.0);
        printer.line(&Line::Batch(BatchLine::BatchSummary {
            key,
            time,
            rows,
            amount,
            fee,
            counts,
        }));
    };
    if let Some(key) = key {
        let batch = batches::get(&office, store, key)?;
        list_rows(&batch, printer);
        show(batch.into());
        return Ok(());
    }
    let mut before = None;
    loop {
        let page = batches::list(&office, store, before)?;
        page.batches.into_iter().for_each(show);
        let Some(next) = page.next else { return Ok(()) };
        before = Some(next);
    }
}

pub fn list_rows(batch: &Batch, printer: &Printer) {
    for it in &batch.rows {
        printer.line(&Line::Batch(BatchLine::Row {
            row: it.row,
            name: it.name.clone(),
            amount: it.amount.0,
            fee: it.fee.0,
            status: it.status,
            reference: it.reference.clone(),
            reason: it.obstacle.clone().or_else(|| it.reason.clone()),
        }));
    }
}

fn report(batch: &Batch, new: usize, dry_run: bool, printer: &Printer) {
    list_rows(batch, printer);
    let (key, rows, new) = (batch.key.clone(), batch.rows.len() as u64, new as u64);
    let (amount, fee) = (batch.amount.0, batch.fee.0);
    printer.line(&Line::Batch(BatchLine::Batch { key, rows, amount, fee, new, dry_run }));
}

/// It succeeds only if every row is saved or delivered.
fn judge(batch: &Batch, sent: Result<(), String>) -> anyhow::Result<()> {
    let those =
        |is_so: fn(Status) -> bool| batch.rows.iter().filter(|it| is_so(it.status)).count() as u64;
    let queued = those(|it| it == Status::Queued);
    let awaited =
        batch.rows.iter().find_map(|it| it.reason.clone().filter(|_| it.status == Status::Queued));
    let cause =
        sent.err().or(awaited).unwrap_or_else(|| "the channel is not taking payments".into());
    ensure!(
        queued == 0,
        "the outbox still has {}: {cause}. A sync carries on, and so does this command",
        count(queued, "row")
    );
    let rows = || batch.rows.iter();
    let failed = rows().filter(|it| it.status.has_failed() && it.obstacle.is_none()).count() as u64;
    ensure!(
        failed == 0,
        "the money is back for {}, which --resend pays again",
        count(failed, "row")
    );
    if let Some((first, cause)) = rows().find_map(|it| Some((it, it.obstacle.as_ref()?))) {
        let is_alike = |it: &&RowReport| it.status.has_failed() == first.status.has_failed();
        let alike = rows().filter(|it| it.obstacle.is_some()).filter(is_alike);
        let (barred, row) = (count(alike.count() as u64, "row"), first.row);
        if first.status.has_failed() {
            bail!(
                "the money is back for {barred} that this batch cannot pay again. Row {row}: {cause}"
            );
        }
        bail!("this batch has {barred} that it cannot send. Row {row}: {cause}");
    }
    let unknown = those(|it| matches!(it, Status::Elsewhere | Status::Unknown));
    ensure!(
        unknown == 0,
        "this wallet cannot tell how {} ended: ask the payees",
        count(unknown, "row")
    );
    let stopped = those(|it| it == Status::Cancelling);
    ensure!(
        stopped == 0,
        "this phone will never send {}, and the watchtowers have yet to store that. Sync, and \
         repeat this",
        count(stopped, "row")
    );
    let cancelled = those(|it| it == Status::Cancelled);
    ensure!(
        cancelled == 0,
        "you have cancelled {}, which only a new batch pays",
        count(cancelled, "row")
    );
    Ok(())
}
