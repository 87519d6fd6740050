//! `serve`, and both ends of a command that goes through it.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use clap::{Args, Parser};
use serde::{Deserialize, Serialize};
use tallyfern_serve::{Caller, Daemon, Door, Office, Seat};
use tallyfern_wallet::phone::{Error, Store};
use tokio::signal::unix::{SignalKind, signal};

use super::equal::EqualOrder;
use super::held::Held;
use super::keys::keystore;
use super::line::Line;
use super::office::{self, OfficeLine};
use super::online::Online;
use super::options::{Budget, Common};
use super::{Printer, advise, move_money, open_phone};
use crate::process::{self, LogFormat};

/// For callers and links. The wallet has the main thread.
const THREADS: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// What a command in the daemon may take besides its `--wait`.
const GRACE: Duration = Duration::from_secs(60);

#[derive(Args)]
#[group(id = "serving")]
#[command(after_help = "Example:
  TOKEN=$(tallyfern wallet token add till --may read,receive)
  tallyfern wallet serve &
  curl -H \"Authorization: Bearer $TOKEN\" -X PUT -d '{\"amount\":\"2500\"}' 127.0.0.1:7420/v1/orders/A17")]
pub struct Options {
    /// It speaks plain HTTP, so put a proxy with TLS before any address but loopback. Port 0 takes a free one.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7420")]
    listen: SocketAddr,
    // Off, as `serve` is meant to serve. It needs no wallet: use it to generate a client (journal 2520).
    /// Only print the interface's OpenAPI document.
    #[arg(long, conflicts_with = "listen")]
    openapi: bool,
}

/// Gives the number of threads to start.
pub fn prepare_process() -> anyhow::Result<NonZeroUsize> {
    process::start_node_logging(LogFormat::Text)?;
    process::raise_open_file_limit().map(|()| THREADS)
}

pub async fn serve(common: &Common, options: &Options, printer: &Printer) -> anyhow::Result<()> {
    if options.openapi {
        printer.text(&tallyfern_serve::openapi());
        return Ok(());
    }
    let phone = open_phone(common)?;
    phone.wallet().read_only().map_or(Ok(()), |cause| Err(Error::from(cause)))?;
    let access = office::access(phone.store(), Office::open(phone.store())?)?;
    office::warn_of_any_off(&access, printer)?;
    if access.tokens()?.is_empty() {
        printer.warn(
            "Every call needs a token, and there is none yet: see `tallyfern wallet token add`.",
        );
    }
    drop(access);
    if !options.listen.ip().is_loopback() {
        printer.warn("warning: tokens can be read on their way to this address, unless TLS or a VPN covers it");
    }
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let stop = async {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    };
    let daemon = Daemon::bind(phone, keystore()?, options.listen)?;
    printer
        .line(&Line::Office(OfficeLine::Serving { url: format!("http://{}", daemon.address()) }));
    Ok(daemon.run(attend, stop).await?)
}

#[derive(Serialize, Deserialize)]
struct Forwarded {
    arguments: Vec<String>,
    input: String,
}

/// One line from the daemon to a command's own process.
#[derive(Serialize, Deserialize)]
pub enum Said {
    Output(String),
    Warning(String),
    Done,
    Equal(EqualOrder),
    Failed(String),
}

impl Said {
    pub fn tell(&self, caller: &Caller) -> io::Result<()> {
        caller.tell(serde_json::to_string(self)?)
    }
}

/// Has the daemon run this process's command, and prints what that does.
pub fn forward(
    door: &Door,
    store: &Store,
    input: String,
    budget: &Budget,
    printer: &Printer,
) -> anyhow::Result<()> {
    const CUT: &str = "`wallet serve` did not see the command through. It is safe to give again";
    let arguments = std::env::args_os().map(|it| it.to_string_lossy().into()).collect();
    let command = serde_json::to_string(&Forwarded { arguments, input })?;
    for line in door.call(store, &command, budget.duration() + GRACE).context(CUT)? {
        match serde_json::from_str(&line.context(CUT)?).context(CUT)? {
            Said::Output(text) => printer.text(&text),
            Said::Warning(text) => printer.warn(text),
            Said::Done => return Ok(()),
            Said::Equal(equal) => return Err(equal.into()),
            Said::Failed(cause) => bail!(cause),
        }
    }
    bail!(CUT)
}

async fn attend(seat: Seat, command: String, caller: Caller) {
    let run = async {
        let Forwarded { arguments, input } = serde_json::from_str(&command)?;
        let parsed = crate::Cli::try_parse_from(arguments).map(|it| it.command);
        let Ok(crate::Command::Wallet(super::Options { command, common })) = parsed else {
            return Err(anyhow!(
                "`wallet serve` cannot read this command; restart it with this release"
            ));
        };
        let printer = Printer::new(common.json, Some(caller.clone()));
        let budget = command.budget().context("`wallet serve` does not run this command")?;
        move_money(Online::new(Held::Shared(seat), budget, &printer), &command, &input).await?;
        printer.check().context("it is done, but could not be printed")
    };
    let last = match run.await.map_err(|error| advise(error).downcast()) {
        Ok(()) => Said::Done,
        Err(Ok(equal)) => Said::Equal(equal),
        Err(Err(error)) => Said::Failed(format!("{error:#}")),
    };
    _ = last.tell(&caller);
}
