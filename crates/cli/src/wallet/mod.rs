//! `wallet`: a phone on the command line.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod allowing;
mod batch;
mod chain;
mod collecting;
mod commands;
mod custody;
mod customer;
mod equal;
mod handover;
mod held;
mod history;
mod keys;
mod line;
mod making;
mod names;
mod numbers;
mod office;
mod offline;
mod online;
mod options;
mod orders;
mod pay;
mod printer;
mod purse;
mod refund;
mod serving;
mod stall;
mod statement;
mod upkeep;
mod wording;

use std::io::{self, Read};
use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use tallyfern_serve::Door;
use tallyfern_wallet::phone::{Error, Phone, Problem, Store};
use tallyfern_wire::number::Number;
use tallyfern_wire::request::PaymentRequest;
use tracing::level_filters::LevelFilter;

pub use commands::Options;

use self::commands::Command;
use self::custody::read_only_advice;
use self::equal::EqualOrder;
use self::held::Held;
use self::line::Line;
use self::numbers::ContactCommand;
use self::online::{Needs, Online, Payments};
use self::options::{Budget, Common};
use self::printer::Printer;
use crate::process;
use crate::terminal::warn;

/// More than any invoice, so that the invoice's own check names an oversized one.
const MAX_INPUT_BYTES: u64 = 64 * 1024;

pub fn run(Options { command, common }: &Options) -> anyhow::Result<ExitCode> {
    let threads = if let Command::Serve(_) = command {
        serving::prepare_process()?
    } else {
        process::start_logging(LevelFilter::WARN);
        NonZeroUsize::MIN
    };
    let (printer, runtime) = (Printer::new(common.json, None), process::runtime(threads)?);
    let outcome = runtime.block_on(carry_out(command, common, &printer));
    runtime.shutdown_background();
    conclude(outcome, printer).map(ExitCode::from)
}

/// Gives the exit code, unless it is that of an error.
fn conclude(outcome: anyhow::Result<()>, printer: Printer) -> anyhow::Result<u8> {
    let outcome = outcome.map_err(advise);
    if let Some(equal) = outcome.as_ref().err().and_then(|it| it.downcast_ref::<EqualOrder>()) {
        if printer.is_json() {
            printer.line(&Line::EqualOrder(equal.clone()));
        }
        printer.warn(format_args!("note: {equal}"));
        return Ok(equal::EXIT_CODE);
    }
    if let (Err(error), true) = (&outcome, printer.is_json()) {
        printer.line(&Line::Error { message: format!("{error:#}") });
    }
    outcome?;
    printer.check().map(|()| 0).context("it is done, but could not be printed")
}

async fn carry_out(command: &Command, common: &Common, printer: &Printer) -> anyhow::Result<()> {
    let path = &common.wallet_path();
    let open_store = || {
        let store = common.keys.open(path, Store::open_to_read).map_err(explain)?;
        // The words must stay readable whatever else is wrong.
        _ = store.directory().inspect(|it| printer.count_as(it));
        anyhow::Ok(store)
    };
    let store = || open_store().inspect(warn_if_read_only);
    let phone = |budget| open_phone(common).map(|it| online(it, budget, printer)).map_err(explain);
    let with_phone = async || {
        let budget = command.budget().expect("all other commands move money");
        let mut input = input_of(command)?;
        if let Command::Pay(options) = command {
            input = names::confirm(input, options, open_store, printer).await?;
        }
        let door = match Door::find(path) {
            Some(door) => door,
            None => match phone(budget) {
                Ok(online) => return move_money(online, command, &input).await,
                // A daemon that was starting has taken the wallet meanwhile.
                Err(error) => Door::find(path).ok_or(error)?,
            },
        };
        serving::forward(&door, &open_store()?, input, budget, printer)
    };
    match command {
        Command::New(options) => making::new(common, options, printer).await,
        Command::Words => offline::words(&store()?, printer),
        Command::Restore { history, network, budget } => {
            making::restore(common, history.as_deref(), network, budget, printer).await
        }
        Command::Heir { network, picture } => handover::heir(common, network, picture, printer),
        Command::HandOver { code, estate, budget } => {
            handover::hand_over(phone(budget)?, *code, estate).await
        }
        Command::Inherit { estate } => handover::inherit(common, estate, printer),
        Command::Rekey => making::rekey(common, printer).map_err(explain),
        Command::Invoice(options) => offline::invoice(&store()?, options, printer),
        Command::Pay(options) if options.quote => {
            let (input, store) = (input_of(command)?, store()?);
            let request = numbers::request_to_show(&store, &input, options).await?;
            let amount = request.amount_to_pay(printer.worth_if_any(&options.amount)?)?;
            let payee = (&request.invoice, options.checks_number(&input));
            offline::quote(&store, payee, amount, options.life(), printer)
        }
        Command::Order(options) => orders::show(&store()?, options, printer),
        Command::Name(options) if !options.is_change() => names::show(&store()?.wallet()?, printer),
        Command::TimeToCollect(collecting::Options { time: None, .. }) => {
            collecting::show(&store()?.wallet()?, printer)
        }
        Command::Directory { file } => {
            upkeep::take_directory(open_phone(common).map_err(explain)?, file, printer)
        }
        Command::Balance => {
            offline::balance(&open_store()?.wallet_on(&*keys::keystore()?)?, printer)
        }
        &Command::History { limit, before, status } => {
            offline::history(&store()?, (before, limit), status, printer)
        }
        Command::Batches { key } => batch::list(&store()?, key.as_ref(), printer),
        Command::Statement(options) => statement::print(&store()?, options, printer),
        Command::Backup { file } => statement::back_up(&store()?, file, printer),
        Command::Events { limit, ack } => offline::events(&store()?, *ack, *limit, printer),
        Command::Deposit { offline: true, .. } => offline::address(&store()?, printer),
        Command::Serve(options) => serving::serve(common, options, printer).await.map_err(explain),
        Command::Token(command) => office::token(&open_store()?, command, printer),
        Command::Webhook(command) => office::webhook(&open_store()?, command, printer),
        Command::BackupOffice { file } => office::back_up(&open_store()?, file, printer),
        Command::Purse(purse::Purse { keep: None, .. }) => Ok(store()?
            .wallet_on(&*keys::keystore()?)
            .map(|it| purse::show_purses(&it, printer))?),
        Command::Till(purse::Till { cap: None, .. }) => {
            Ok(store()?.wallet().map(|it| purse::show_till(&it, printer))?)
        }
        Command::Contact(ContactCommand::List) => numbers::list(&store()?, printer),
        Command::Pass => customer::show_pass(&store()?.wallet()?, printer),
        Command::SupportCode => {
            customer::show_support_code(&open_store()?.wallet_on(&*keys::keystore()?)?, printer)
        }
        Command::Accepted => stall::list_accepted(&store()?, printer),
        // The picture is written here, as a daemon has another folder.
        Command::Ticket(ticket) => {
            let store = store()?;
            if !ticket.needs_coverage(&store) {
                return ticket.show(&store, printer);
            }
            drop(store);
            with_phone().await?;
            ticket.show(&open_store()?, printer)
        }
        _ => with_phone().await,
    }
}

/// The commands that run in the daemon if there is one, and else in their own process.
async fn move_money(mut online: Online<'_>, command: &Command, input: &str) -> anyhow::Result<()> {
    let printer = online.printer;
    let is_order = matches!(
        command,
        Command::Pay(_)
            | Command::Refund(_)
            | Command::PayBatch(_)
            | Command::Purse(_)
            | Command::Deposit { .. }
            | Command::Withdraw { .. }
    );
    ensure!(
        !(is_order && online.phone.wallet().is_about_to_take_over()),
        "nothing was done, as this wallet's restore is not finished. `restore` or `sync` finishes it, \
         and turns every other copy read-only"
    );
    let outcome = match command {
        Command::Pay(options) => pay::pay(online, input, options).await,
        Command::LookUp(asked) => numbers::show(online, asked).await,
        Command::Contact(ContactCommand::Add(asked)) => numbers::add(online, asked).await,
        Command::Contact(ContactCommand::Remove(asked)) => numbers::remove(online, asked),
        Command::Refund(options) => refund::refund(online, options).await,
        Command::PayBatch(options) => batch::pay(online, input, options).await,
        Command::Cancel(options) => stall::cancel(online, options).await,
        Command::Ticket(ticket) => ticket.fetch(online).await,
        Command::Purse(options @ purse::Purse { keep: Some(keep), .. }) => {
            options.fill(online, keep).await
        }
        Command::Till(purse::Till { cap: Some(cap), .. }) => purse::set_cap(online, cap).await,
        Command::AllowOrders(options) => allowing::allow(online, options),
        Command::Name(options) => names::change(&mut online.phone, options, printer),
        &Command::TimeToCollect(collecting::Options { time: Some(wish), .. }) => {
            collecting::set(&mut online.phone, wish, printer)
        }
        Command::WakeToken { token, .. } => {
            upkeep::set_wake_token(&mut online.phone, token, printer)
        }
        Command::Accept(accept) => accept.run(online, input),
        Command::Sync { stay, .. } => sync(online, *stay).await,
        Command::Deposit { faucet, id, .. } => {
            chain::deposit(online, printer.worth_if_any(faucet)?, *id).await
        }
        Command::Withdraw { amount, address, id, .. } => {
            chain::withdraw(online, printer.worth(amount)?, *address, *id).await
        }
        Command::Leave { address, .. } => chain::leave(online, *address).await,
        Command::Close { unchecked, channel, .. } => {
            chain::close(online, *unchecked, *channel).await
        }
        _ => unreachable!("only these have a budget"),
    };
    outcome.map_err(|error| printer.in_currency(error))
}

/// What only the command's own process can read.
fn input_of(command: &Command) -> anyhow::Result<String> {
    match command {
        Command::Pay(options::Pay { invoice, .. }) => {
            let text = if invoice == "-" { read_input("the invoice")? } else { invoice.clone() };
            (!Number::is_meant_by(&text)).then(|| text.parse::<PaymentRequest>()).transpose()?;
            Ok(text)
        }
        Command::Accept(stall::Accept { code, .. }) if code == "-" => read_input("the code"),
        Command::Accept(stall::Accept { code, .. }) => Ok(code.clone()),
        Command::PayBatch(options) => options.read_file(),
        _ => Ok(String::new()),
    }
}

fn open_phone(common: &Common) -> anyhow::Result<Phone> {
    let is_served = Door::find(&common.wallet_path()).is_some();
    ensure!(!is_served, "`tallyfern wallet serve` is running on this wallet; stop it first");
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
    Online::new(Held::Alone(phone.into()), budget, printer)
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

async fn sync(mut online: Online<'_>, stay: bool) -> anyhow::Result<()> {
    online.hear_of(Payments::All);
    let is_done = online.renew_link().await;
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
