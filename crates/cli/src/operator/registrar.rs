//! `registrar`: the register of phone numbers, till numbers and passes.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{Args, Subcommand};
use tallyfern_registrar::{
    Backup, Book, Folder, NewEntry, PassChange, Witnesses, dialling_of, latest_directory,
};
use tallyfern_wire::directory::{Directory, SignedDirectory};
use tokio::sync::watch;

use super::block_on;
use crate::process::{self, LogFormat};
use crate::terminal::{say, warn};
use crate::up::DEFAULT_DATA_DIR;

/// For handshakes and callers. The book has threads of its own.
const THREADS: NonZeroUsize = NonZeroUsize::new(2).unwrap();
const RELAY_PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Args)]
#[command(after_help = "Example, while `tallyfern up` runs in this folder:
  tallyfern policy --registrar $(tallyfern registrar init --country KE --address 127.0.0.1:7440)
  tallyfern registrar serve &
  tallyfern registrar add 0712345678 $(tallyfern wallet invoice --wallet bob) 'Bob Otieno'")]
pub struct Options {
    #[command(subcommand)]
    command: Command,
    /// The registrar's key, token and numbers.
    #[arg(long, global = true, value_name = "DIR")]
    #[arg(env = "TALLYFERN_REGISTRAR", default_value = "registrar")]
    folder: PathBuf,
}

#[derive(Subcommand)]
enum Command {
    /// Make a registrar, and print its code for `policy --registrar`.
    Init {
        /// Whose numbers can be typed with no country code, such as KE.
        #[arg(long)]
        country: String,
        /// What phones dial, by UDP and TCP.
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Any folder with the network's directory.toml.
        #[arg(long, value_name = "DIR", env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
        data: PathBuf,
    },
    /// Print its code again, as after a change to registrar.toml.
    Code,
    /// Replace its key, and print the new code. The numbers stay.
    NewKey,
    /// Go on from a backup. It prints a new code, to list once the book has every change again.
    Recover {
        // Off, as a backup that lacks one change names an old owner. Use it to move a stopped
        // registrar, which then keeps its key (journal 9634).
        /// The original had stopped for good when this was copied, so keep the key.
        #[arg(long)]
        complete: bool,
    },
    /// Answer phones, relays and the operator's systems.
    Serve {
        /// It speaks plain HTTP, so keep it on a private network. Port 0 takes a free one.
        #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7430")]
        http: SocketAddr,
    },
    /// Register a number, once you have checked its customer.
    Add {
        /// A phone's, or a till's of 5 to 7 digits.
        number: String,
        /// The wallet's plain invoice.
        invoice: String,
        /// What payers are shown.
        name: String,
        /// How many numbers this wallet may look up in a day, as for a payroll [default: 100]
        #[arg(long, value_name = "COUNT")]
        lookups_a_day: Option<u32>,
        // Off, as a slip would send one customer's money to another (journal 9192).
        /// Take the number from another wallet.
        #[arg(long)]
        replace: bool,
    },
    /// Show a number's entry, as JSON.
    Show { number: String },
    /// Take a number out of the register.
    Remove { number: String },
    /// Show a wallet's pass as JSON, or give it one in a tier.
    Pass {
        /// The id that `wallet pass` shows, its invoice, or a number that is registered for it.
        wallet: String,
        /// One of those that `tallyfern policy` lists.
        #[arg(long)]
        tier: Option<String>,
    },
    /// Stop a wallet from paying and from taking new money. It can still collect what is held, and leave.
    Suspend { wallet: String },
    /// End a wallet's suspension.
    Reinstate { wallet: String },
}

pub fn run(Options { command, folder: path }: &Options) -> anyhow::Result<ExitCode> {
    let open = || Folder::open(path);
    match command {
        Command::Init { country, address, data } => {
            let directory = SignedDirectory::read(&data.join("directory.toml"))?;
            say(Folder::create(path, &directory, address, dialling_of(country)?)?.entry()?)?
        }
        Command::Code => say(open()?.entry()?)?,
        Command::NewKey => {
            open()?.replace_key()?;
            warn(
                "Give this to `tallyfern policy --registrar`, and then restart `registrar serve`.",
            );
            say(open()?.entry()?)?
        }
        Command::Recover { complete: true } => {
            open()?.recover(Backup::HasEveryChange)?;
            say("This is now the registrar's book. Never start the original again.")?
        }
        Command::Recover { complete: false } => {
            open()?.recover(Backup::MayLackChanges)?;
            warn(
                "Nobody believes this registrar yet. Start `registrar serve`, and repeat every change to \
                 numbers and passes since the backup. Then give this to `tallyfern policy --registrar`.",
            );
            say(open()?.entry()?)?
        }
        &Command::Serve { http } => serve(&open()?, http)?,
        &Command::Add { ref number, ref invoice, ref name, lookups_a_day, replace } => {
            let entry =
                NewEntry { invoice: invoice.clone(), name: name.clone(), lookups_a_day, replace };
            say(confirmed(&open()?, true, |book, _| {
                book.put_all(&[(book.number(number)?, entry)])?;
                entry_of(book, number)
            })?)?
        }
        Command::Show { number } => {
            say(confirmed(&open()?, false, |book, _| entry_of(book, number))?)?
        }
        Command::Remove { number } => say(confirmed(&open()?, true, |book, _| {
            let number = book.number(number)?;
            book.remove(number)?;
            Ok(format!("{number} is not registered."))
        })?)?,
        Command::Pass { wallet, tier } => change_pass(&open()?, wallet, tier.clone(), None)?,
        Command::Suspend { wallet } => change_pass(&open()?, wallet, None, Some(true))?,
        Command::Reinstate { wallet } => change_pass(&open()?, wallet, None, Some(false))?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Does `work` as the HTTP interface would, whether or not `registrar serve` runs.
fn confirmed<T>(
    folder: &Folder,
    is_change: bool,
    work: impl FnOnce(&mut Book, &Directory) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut book = folder.book()?;
    block_on(async {
        let directory = latest_directory(folder).await?;
        let (witnesses, witnessing) =
            Witnesses::start(folder, watch::channel(directory.clone()).1)?;
        tokio::select! {
            error = witnessing => Err(error.into()),
            done = witnesses.confirm(is_change, async { work(&mut book, &directory) }) => done,
        }
    })
}

fn entry_of(book: &Book, number: &str) -> anyhow::Result<String> {
    let number = book.number(number)?;
    let entry = book.get(number)?.with_context(|| format!("{number} is not registered"))?;
    Ok(serde_json::to_string(&entry)?)
}

/// Waits a moment for the wallet's relay, and shows the pass.
fn change_pass(
    folder: &Folder,
    wallet: &str,
    tier: Option<String>,
    is_suspended: Option<bool>,
) -> anyhow::Result<()> {
    let is_change = tier.is_some() || is_suspended.is_some();
    let (wallet, directory) = confirmed(folder, is_change, |book, directory| {
        let (wallet, rules) = (book.wallet(wallet)?, directory.policy().passes);
        if is_change {
            book.put_passes(&[(wallet, PassChange { tier, is_suspended })], &rules)?;
        }
        Ok((wallet, directory.clone()))
    })?;
    let book = folder.book()?;
    let until = Instant::now() + if is_change { RELAY_PATIENCE } else { Duration::ZERO };
    while !book.pass(wallet, &directory)?.is_in_force && Instant::now() < until {
        std::thread::sleep(LOOK_EVERY);
    }
    let pass = book.pass(wallet, &directory)?;
    if directory.pass_rules().is_none() {
        warn("The network requires no passes, so this one limits nothing.");
    } else if !pass.is_in_force {
        warn(
            "Its relay has yet to hear of this, or some relay has yet to name its wallets. That ends \
             once they and `registrar serve` all run, and the directory lists this registrar.",
        );
    }
    Ok(say(serde_json::to_string(&pass)?)?)
}

/// No signal is handled: all that it has acknowledged is on the disk.
fn serve(folder: &Folder, http: SocketAddr) -> anyhow::Result<()> {
    process::start_node_logging(LogFormat::Text)?;
    process::raise_open_file_limit()?;
    process::runtime(THREADS)?.block_on(async {
        let (bound, work) = tallyfern_registrar::start(folder, http).await?;
        say(format_args!("Serving on http://{bound}"))?;
        work.await
    })
}
