//! `wallet`: a phone on the command line.

mod chain;
mod custody;
mod equal;
mod handover;
mod history;
mod keys;
mod line;
mod making;
mod offline;
mod online;
mod options;

use std::cell::OnceCell;
use std::io::{self, Read};
use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail};
use tallyfern_wallet::phone::{
    Error, Intent, OwnId, PaymentStatus, PaymentSummary, Phone, Problem, Status, Store,
};
use tallyfern_wallet::{Event, Order, OutgoingStage};
use tallyfern_wire::invoice::InvoiceError;
use tallyfern_wire::request::PaymentRequest;
use tokio::time::Instant;
use tracing::level_filters::LevelFilter;

pub use options::Options;

use self::custody::read_only_advice;
use self::equal::EqualOrder;
use self::line::{Id, Line};
use self::online::{Needs, Online, is_synced};
use self::options::{Budget, Command, Common, Pay};
use crate::process;
use crate::terminal::{say, warn};

/// More than any invoice, so that the invoice's own check names an oversized one.
const MAX_INPUT_BYTES: u64 = 64 * 1024;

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
    let printer = Printer { json: common.json, failure: OnceCell::new() };
    let runtime = process::runtime(NonZeroUsize::MIN)?;
    let outcome = runtime.block_on(carry_out(command, common, &printer)).map_err(advise);
    runtime.shutdown_background();
    if let Some(equal) = outcome.as_ref().err().and_then(|it| it.downcast_ref::<EqualOrder>()) {
        if printer.json {
            printer.line(&Line::EqualOrder(equal.clone()));
        }
        warn(format_args!("note: {equal}"));
        return Ok(equal::EXIT_CODE.into());
    }
    if let (Err(error), true) = (&outcome, printer.json) {
        printer.line(&Line::Error { message: format!("{error:#}") });
    }
    outcome?;
    let failure = printer.failure.into_inner();
    failure.map_or(Ok(ExitCode::SUCCESS), Err).context("it is done, but could not be printed")
}

async fn carry_out(command: &Command, common: &Common, printer: &Printer) -> anyhow::Result<()> {
    let path = &common.wallet_path();
    let open_store = || common.keys.open(path, Store::open_to_read).map_err(explain);
    let store = || open_store().inspect(warn_if_read_only);
    let phone = |budget| open_phone(common).map(|it| online(it, budget, printer)).map_err(explain);
    match command {
        Command::New(options) => making::new(common, options, printer).await,
        Command::Words => offline::words(&store()?, printer),
        Command::Restore { network, budget } => {
            making::restore(common, network, budget, printer).await
        }
        Command::Heir { network, picture } => handover::heir(common, network, picture, printer),
        Command::HandOver { code, estate, budget } => {
            handover::hand_over(phone(budget)?, *code, estate).await
        }
        Command::Inherit { estate } => handover::inherit(common, estate, printer),
        Command::Rekey => making::rekey(common, printer).map_err(explain),
        Command::Invoice(options) => offline::invoice(&store()?, options, printer),
        Command::Pay(options) => {
            let request = read_request(&options.invoice)?;
            if options.quote {
                let amount = request.amount_to_pay(options.amount)?;
                return offline::quote(
                    &store()?,
                    &request.invoice,
                    amount,
                    options.life(),
                    printer,
                );
            }
            pay(phone(&options.budget)?, request, options).await
        }
        Command::Sync { budget, stay } => sync(phone(budget)?, *stay).await,
        Command::Balance => {
            offline::balance(&open_store()?.wallet_on(&*keys::keystore()?)?, printer)
        }
        Command::History { limit, before } => offline::history(&store()?, *before, *limit, printer),
        Command::Events { limit, ack } => offline::events(&store()?, *ack, *limit, printer),
        Command::Deposit { offline: true, .. } => offline::address(&store()?, printer),
        Command::Deposit { faucet, id, budget, .. } => {
            chain::deposit(phone(budget)?, *faucet, *id).await
        }
        Command::Withdraw { amount, address, id, budget } => {
            chain::withdraw(phone(budget)?, *amount, *address, *id).await
        }
        Command::Leave { address, budget } => chain::leave(phone(budget)?, *address).await,
        Command::Close { unchecked, channel, budget } => {
            chain::close(phone(budget)?, *unchecked, *channel).await
        }
    }
}

fn open_phone(common: &Common) -> anyhow::Result<Phone> {
    let keystore = keys::keystore()?;
    common.keys.open(&common.wallet_path(), |path, key| Phone::open(path, key, keystore))
}

/// The words and the history must stay readable whatever else is wrong.
fn warn_if_read_only(store: &Store) {
    let wallet = keys::keystore().and_then(|it| Ok(store.wallet_on(&*it)?));
    match wallet.map(|wallet| wallet.read_only()) {
        Ok(None) => {}
        Ok(Some(cause)) => warn(format_args!("warning: {cause}. {}", read_only_advice(cause))),
        Err(error) => warn(format_args!("warning: {error:#}")),
    }
}

fn advise(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref().and_then(Error::read_only) {
        Some(cause) => anyhow!("{error:#}. {}", read_only_advice(cause)),
        None => error,
    }
}

fn online<'a>(phone: Phone, budget: &Budget, printer: &'a Printer) -> Online<'a> {
    Online { phone, printer, deadline: Instant::now() + budget.duration() }
}

fn is_absent(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Error::Store { problem: Problem::Missing | Problem::Blank, .. })
    )
}

fn explain(error: anyhow::Error) -> anyhow::Error {
    if !is_absent(&error) {
        return error;
    }
    anyhow!("{error}; name another with --wallet, or make it with `tallyfern wallet new`")
}

fn read_request(argument: &str) -> anyhow::Result<PaymentRequest> {
    if argument != "-" {
        return Ok(argument.parse()?);
    }
    Ok(read_input("the invoice")?.parse()?)
}

fn read_input(what: &str) -> anyhow::Result<String> {
    let read = || {
        let mut bytes = Vec::new();
        io::stdin().take(MAX_INPUT_BYTES).read_to_end(&mut bytes)?;
        // It follows a byte order mark, as Windows PowerShell saves text as UTF-16.
        let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
        anyhow::ensure!(!is_malformed, "it is not valid {}", encoding.name());
        Ok(text.into_owned())
    };
    read().with_context(|| format!("cannot read {what} from standard input"))
}

async fn pay(mut online: Online<'_>, request: PaymentRequest, options: &Pay) -> anyhow::Result<()> {
    let amount = request.amount_to_pay(options.amount)?;
    let memo = options.memo.as_deref().unwrap_or(request.memo()).to_owned();
    let (wallet, invoice) = (online.phone.wallet(), request.invoice);
    let lifetime = options.life().on(wallet.directory())?;
    let is_new_relay = matches!(
        invoice.payee.check_network(wallet.directory()),
        Err(InvoiceError::UnknownRelay(_))
    );
    let is_between_channels = matches!(wallet.status(), Status::Closing | Status::Reopening);
    if (is_new_relay || is_between_channels) && !options.offline {
        online.catch_up().await?;
    }
    online.refuse_read_only()?;
    let OwnId { id, is_taken } =
        online.order_id(options.id, &Intent::pay(&invoice, amount, &memo))?;
    let is_repeat = online.phone.sent(id)?.is_some();
    if !is_repeat {
        let fee = online.phone.wallet().fee(amount);
        online.printer.line(&Line::quote_from(None, amount, fee, Some(lifetime)));
    }
    let expiry = lifetime.expiry();
    let sent = online.phone.pay(Order { id, invoice, amount, memo, expiry })?;
    online.phone.take_events().for_each(|event| online.printer.event(event));
    if is_repeat {
        let status = PaymentStatus::from(sent.stage).name();
        online.printer.line(&Line::Repeated { id: Id(id), status, what: "Payment" });
    }
    let mut cause = "--offline was given".into();
    if sent.stage == OutgoingStage::Queued && !options.offline {
        let synced = online.until(Needs::RelayAndChain, is_synced).await?;
        online.phone.go_offline().await;
        online.refuse_read_only()?;
        cause = synced.err().unwrap_or_else(|| "the channel is not taking payments".into());
    }
    match online.phone.sent(id)?.map(|sent| sent.stage) {
        Some(OutgoingStage::Queued) => online.printer.line(&Line::Waiting { id: Id(id), cause }),
        Some(OutgoingStage::Rejected(reason)) => bail!("the payment was rejected: {reason}"),
        Some(OutgoingStage::Refunded { .. }) => bail!(
            "the payment was refunded, as its payee could not take it; pay again with a new id"
        ),
        Some(OutgoingStage::Saved | OutgoingStage::Delivered { .. }) => {}
        Some(OutgoingStage::Elsewhere) | None => bail!(
            "this wallet cannot tell whether the payment was made: ask the payee, and if it was \
             not, pay with a new --id"
        ),
    }
    let Some(entry) = online.phone.store().order(id)?.filter(|_| is_taken) else { return Ok(()) };
    let PaymentSummary { created_ms, status, .. } = entry.into();
    let (time, status) = (history::time(created_ms), status.name());
    online.stop_at_equal(&format!("was made at {time} as payment {id}, and is {status}"))
}

async fn sync(mut online: Online<'_>, stay: bool) -> anyhow::Result<()> {
    let is_done = Phone::is_up_to_date;
    let synced = if stay {
        let cause = online.until(Needs::Nobody, |_| false).await?;
        if is_done(&online.phone) { Ok(()) } else { cause }
    } else {
        online.until(Needs::RelayAndChain, is_done).await?
    };
    online.refuse_read_only()?;
    online.finish().await;
    if !online.phone.wallet().has_found_money() {
        online.name_ended_relays();
    }
    let obstacle = online.phone.wallet().lasting_obstacle();
    let synced = synced.and(obstacle.map_or(Ok(()), |it| Err(it.to_string())));
    synced.map_err(|cause| anyhow!("the sync did not finish: {cause}. The next one carries on."))
}
