//! `wallet`: a phone on the command line.

mod line;
mod online;
mod options;

use std::cell::OnceCell;
use std::io::{self, Read};
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail, ensure};
use tallyfern_wallet::phone::{Error, Phone, Problem, Status, Store};
use tallyfern_wallet::{Event, Expiry, Order, OutgoingStage};
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tokio::time::{Instant, timeout_at};
use tracing::level_filters::LevelFilter;

pub use options::Options;

use self::line::{HISTORY_HEADING, Line, stage_name};
use self::online::{Needs, Online};
use self::options::{Budget, Command, Common, New, Pay};
use crate::process;
use crate::terminal::{say, shell_word, warn};

/// More than any invoice, so that the invoice's own check names an oversized one.
const MAX_INPUT_BYTES: u64 = 64 * 1024;
/// Twelve digits: far from the ids that people choose, and exact in any JSON reader.
const OWN_IDS: std::ops::Range<u64> = 100_000_000_000..1_000_000_000_000;

/// Keeps a failure to print for the end, so that it cuts no payment short.
struct Printer {
    json: bool,
    failure: OnceCell<io::Error>,
}

impl Printer {
    fn line(&self, line: &Line) {
        self.text(&if self.json { line.to_json() } else { line.to_string() });
    }

    fn event(&self, event: Event) {
        Line::of_event(event).inspect(|line| self.line(line));
    }

    fn text(&self, text: &str) {
        if let Err(error) = say(text) {
            self.failure.get_or_init(|| error);
        }
    }
}

pub fn run(Options { command, common }: &Options) -> anyhow::Result<ExitCode> {
    process::start_logging(LevelFilter::WARN);
    let (path, printer) =
        (&common.wallet_path(), Printer { json: common.json, failure: OnceCell::new() });
    let runtime = process::runtime(NonZeroUsize::MIN)?;
    let outcome = runtime.block_on(async {
        let phone = || Phone::open(path).map_err(explain);
        let store = || Store::open(path).map_err(explain);
        match command {
            Command::New(options) => new(path, common, options, &printer).await,
            Command::Invoice => invoice(&store()?, &printer),
            Command::Pay(options) => {
                let invoice = read_invoice(&options.invoice)?;
                pay(online(phone()?, &options.budget, &printer), invoice, options).await
            }
            Command::Sync { budget, stay } => sync(online(phone()?, budget, &printer), *stay).await,
            Command::Balance => balance(&store()?, &printer),
            Command::History { limit } => history(&store()?, *limit, &printer),
            Command::Close(budget) => close(online(phone()?, budget, &printer)).await,
        }
    });
    runtime.shutdown_background();
    outcome?;
    let failure = printer.failure.into_inner();
    failure.map_or(Ok(ExitCode::SUCCESS), Err).context("it is done, but could not be printed")
}

fn online<'a>(phone: Phone, budget: &Budget, printer: &'a Printer) -> Online<'a> {
    Online { phone, printer, deadline: Instant::now() + budget.duration() }
}

fn explain(error: Error) -> anyhow::Error {
    match &error {
        Error::Store { problem: Problem::Missing | Problem::Blank, .. } => {
            anyhow!("{error}; name another with --wallet, or make it with `tallyfern wallet new`")
        }
        _ => error.into(),
    }
}

async fn new(path: &Path, common: &Common, options: &New, printer: &Printer) -> anyhow::Result<()> {
    let (phone, resumed) = match Phone::open(path) {
        Err(Error::Store { problem: Problem::Missing | Problem::Blank, .. }) => {
            (create(path, common, options)?, false)
        }
        opened => (opened?, true),
    };
    let (status, relay) = (phone.wallet().status(), phone.wallet().relay());
    let wallet = shell_word(path);
    ensure!(
        matches!(status, Status::NoChannel | Status::Opening),
        "the wallet {wallet} exists already, and is left as it is; name another with --wallet"
    );
    ensure!(
        options.relay.is_none_or(|wanted| wanted == relay.0),
        "the unfinished wallet {wallet} belongs to {relay}; leave --relay out to carry on"
    );
    printer.line(&Line::Opening { wallet, relay, resumed });
    let mut online = online(phone, &options.budget, printer);
    let opened = open_channel(&mut online, options).await;
    online.phone.go_offline().await;
    opened
        .map_err(|error| anyhow!("{error:#}\nThe wallet is kept: run `new` again to carry on."))?;
    printer.line(&Line::balance(online.phone.wallet()));
    Ok(())
}

fn create(path: &Path, common: &Common, options: &New) -> anyhow::Result<Phone> {
    let usual = common.data.join("directory.toml");
    ensure!(
        options.directory.is_some() || usual.exists(),
        "there is no cluster in {}: run `tallyfern up` first, or name one with --data or --directory",
        common.data.display()
    );
    let file = options.directory.as_ref().unwrap_or(&usual);
    let directory = Directory::read(file, options.authority.as_ref())?;
    let any = || directory.relays[rand::random_range(..directory.relays.len())].id;
    let relay = options.relay.map_or_else(any, RelayId);
    let folder = path.with_file_name("");
    std::fs::create_dir_all(&folder)
        .with_context(|| format!("cannot make {}", folder.display()))?;
    Ok(Phone::create(path, directory, relay)?)
}

async fn open_channel(online: &mut Online<'_>, options: &New) -> anyhow::Result<()> {
    if online.phone.wallet().status() == Status::NoChannel {
        let granted = online.phone.open_from_faucet(options.balance, options.room);
        let granted = timeout_at(online.deadline, granted).await;
        granted.map_err(|_| anyhow!("the faucet's coin did not confirm within --wait"))??;
    }
    let is_open = |phone: &Phone| phone.wallet().channel().is_some();
    online.until(Needs::RelayAndChain, is_open).await?.map_err(anyhow::Error::msg)
}

fn invoice(store: &Store, printer: &Printer) -> anyhow::Result<()> {
    let wallet = store.wallet()?;
    if wallet.status() != Status::Open {
        warn("warning: this wallet has no open channel, so it cannot collect what is paid to it");
    }
    printer.line(&Line::invoice(&wallet));
    Ok(())
}

fn read_invoice(argument: &str) -> anyhow::Result<Invoice> {
    if argument != "-" {
        return Ok(argument.parse()?);
    }
    let text = io::read_to_string(io::stdin().take(MAX_INPUT_BYTES));
    Ok(text.context("cannot read the invoice from standard input")?.parse()?)
}

async fn pay(mut online: Online<'_>, invoice: Invoice, options: &Pay) -> anyhow::Result<()> {
    let id = options.id.map_or_else(|| unused_id(&online.phone), Ok)?;
    let is_old = online.phone.wallet().status() == Status::OldCopy;
    ensure!(!is_old, "this wallet is an old copy, and cannot pay: use the newest one");
    let is_repeat = online.phone.sent(id)?.is_some();
    let (memo, expiry) = (options.memo.clone(), Expiry::After(options.expiry));
    let sent = online.phone.pay(Order { id, invoice, amount: options.amount, memo, expiry })?;
    online.phone.take_events().for_each(|event| online.printer.event(event));
    if is_repeat {
        online.printer.line(&Line::Repeated { id, status: stage_name(sent.stage) });
    }
    let mut cause = "--offline was given".into();
    if sent.stage == OutgoingStage::Queued && !options.offline {
        let synced = online.until(Needs::RelayAndChain, is_synced).await?;
        online.phone.go_offline().await;
        cause = synced.err().unwrap_or_else(|| "the channel is not taking payments".into());
    }
    match online.phone.sent(id)?.map(|sent| sent.stage) {
        Some(OutgoingStage::Queued) => online.printer.line(&Line::Waiting { id, cause }),
        Some(OutgoingStage::Rejected(reason)) => bail!("the payment was rejected: {reason}"),
        Some(OutgoingStage::Refunded { .. }) => bail!("the payment was refunded; use another id"),
        _ => {}
    }
    Ok(())
}

fn is_synced(phone: &Phone) -> bool {
    phone.wallet().is_synced()
}

fn unused_id(phone: &Phone) -> anyhow::Result<u64> {
    loop {
        let id = rand::random_range(OWN_IDS);
        if phone.sent(id)?.is_none() {
            return Ok(id);
        }
    }
}

async fn sync(mut online: Online<'_>, stay: bool) -> anyhow::Result<()> {
    let is_done = |phone: &Phone| {
        let wallet = phone.wallet();
        wallet.is_synced() || (wallet.is_closed() && wallet.is_settled())
    };
    let synced = if stay {
        let cause = online.until(Needs::Nobody, |_| false).await?;
        if is_done(&online.phone) { Ok(()) } else { cause }
    } else {
        online.until(Needs::RelayAndChain, is_done).await?
    };
    online.phone.go_offline().await;
    online.printer.line(&Line::balance(online.phone.wallet()));
    synced.map_err(|cause| anyhow!("the sync did not finish: {cause}. The next one carries on."))
}

fn balance(store: &Store, printer: &Printer) -> anyhow::Result<()> {
    printer.line(&Line::balance(&store.wallet()?));
    Ok(())
}

fn history(store: &Store, limit: u32, printer: &Printer) -> anyhow::Result<()> {
    let entries = store.history(None, limit)?;
    if !printer.json {
        printer.text(if entries.is_empty() { "No payments." } else { HISTORY_HEADING });
    }
    entries.into_iter().rev().for_each(|entry| printer.line(&Line::payment(entry)));
    Ok(())
}

async fn close(mut online: Online<'_>) -> anyhow::Result<()> {
    if online.phone.wallet().status() == Status::Open {
        // Only the relay can tell a wallet that it is an old copy (R6). Its silence stops no close.
        let deadline = online.deadline;
        online.deadline -= (deadline - Instant::now()) / 2;
        online.until(Needs::RelayAndChain, is_synced).await?.ok();
        online.deadline = deadline;
    }
    online.phone.close_channel()?;
    let ending = |phone: &Phone| phone.wallet().close_report().and_then(|report| report.ending);
    let confirmed = online.until(Needs::Chain, |phone| ending(phone).is_some()).await?;
    online.phone.go_offline().await;
    if let Some(ending) = ending(&online.phone).filter(|_| !online.phone.wallet().is_closed()) {
        let penalty_window = online.phone.directory().penalty_window;
        online.printer.line(&Line::Published { height: ending.height, penalty_window });
    }
    confirmed
        .map_err(|cause| anyhow!("the close is not confirmed yet: {cause}. A sync carries on."))
}
