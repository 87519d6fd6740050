//! The wallet commands' arguments and help.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{StringValueParser, TypedValueParser};
use clap::error::ErrorKind;
use clap::{Arg, Args, Subcommand, value_parser};
use tallyfern_wallet::Heir;
use tallyfern_wallet::phone::Address;
use tallyfern_wallet::{Life, Span, WakeToken, Wishes};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::currency::TypedAmount;
use tallyfern_wire::sale::OrderName;

use super::keys::Keys;
use super::upkeep::wake_token;
use super::{batch, names, office, orders, refund, serving, stall, statement};
use crate::arguments::{amount, relay};
use crate::up::DEFAULT_DATA_DIR;

const MAX_WAIT_SECONDS: u64 = 30 * 86_400;

#[derive(Args)]
#[command(after_help = "Examples, while `tallyfern up` runs in this folder:
  tallyfern wallet new --wallet alice
  tallyfern wallet new --wallet bob
  tallyfern wallet pay --wallet alice $(tallyfern wallet invoice --wallet bob) 2500 --memo lunch
  tallyfern wallet sync --wallet bob
  tallyfern wallet history --wallet bob --json")]
pub struct Options {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Args)]
#[command(next_help_heading = "For every wallet command")]
pub struct Common {
    /// A name, kept as DIR/wallets/NAME.wallet; or a file, if it has a slash or a dot.
    #[arg(long, short, global = true, value_name = "NAME-or-PATH")]
    #[arg(env = "TALLYFERN_WALLET", default_value = "default")]
    wallet: PathBuf,
    /// The folder of `up` or `deploy`, or any with the network's directory.toml.
    #[arg(long, global = true, value_name = "DIR")]
    #[arg(env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
    pub data: PathBuf,
    // Off, as people read the output. It gives programs fixed fields: use it in scripts. The gain
    // was not measured, and no journal entry covers it.
    /// Print one JSON object a line.
    #[arg(long, global = true)]
    pub json: bool,
    #[command(flatten)]
    pub keys: Keys,
}

impl Common {
    pub fn wallet_path(&self) -> PathBuf {
        if self.wallet.to_string_lossy().contains(['/', '.']) {
            return self.wallet.clone();
        }
        self.data.join("wallets").join(&self.wallet).with_extension("wallet")
    }
}

#[derive(Subcommand)]
pub enum Command {
    /// Make a wallet and open its channel with money from the faucet or none, or finish doing so.
    #[command(after_help = "Examples:
  tallyfern wallet new --wallet alice
  tallyfern wallet new --wallet ./shop.wallet --directory directory.toml --balance 0")]
    New(New),
    /// Print the wallet's twelve words. Whoever has them has its money.
    #[command(after_help = "Example:
  tallyfern wallet words --wallet alice")]
    Words,
    /// Get a lost or read-only wallet back from its words, which are read from standard input.
    ///
    /// The relay closes the old channel, and a new one opens with the money. Every other copy of the
    /// wallet turns read-only. If you still have the old phone, `heir` moves it with no close.
    #[command(after_help = "Examples:
  tallyfern wallet restore --wallet alice < words.txt
  tallyfern wallet words | tallyfern wallet restore    # a read-only file, with its history")]
    Restore {
        /// What `backup` wrote. Without it, only the last 90 days of the history are sure to come back.
        #[arg(long, value_name = "FILE")]
        history: Option<PathBuf>,
        #[command(flatten)]
        network: Network,
        #[command(flatten)]
        budget: Budget,
    },
    /// On a new phone: show the code for the old phone's `hand-over`. It reads the wallet's words.
    #[command(after_help = "Example:
  tallyfern wallet heir --qr < words.txt                # on the new phone
  tallyfern wallet hand-over tallyheir1... my.estate    # on the old phone
  tallyfern wallet inherit my.estate                    # on the new phone")]
    Heir {
        #[command(flatten)]
        network: Network,
        #[command(flatten)]
        picture: Picture,
    },
    /// On the old phone: move the wallet to a new one with no close, and turn read-only.
    #[command(after_help = "Example:\n  tallyfern wallet hand-over tallyheir1... my.estate")]
    HandOver {
        /// What `heir` showed on the new phone.
        code: Heir,
        /// The file to write, and to take to the new phone. Its name ends in .estate.
        estate: PathBuf,
        #[command(flatten)]
        budget: Budget,
    },
    /// On the new phone: take in the file that `hand-over` wrote.
    #[command(after_help = "Example:\n  tallyfern wallet inherit my.estate")]
    Inherit { estate: PathBuf },
    /// Encrypt the wallet under another key or passphrase. Its words are read from standard input.
    #[command(after_help = "Examples:
  tallyfern wallet words | tallyfern wallet rekey --passphrase
  tallyfern wallet rekey --key-file new.key < words.txt    # the old key is lost")]
    Rekey,
    /// Print the invoice that others pay. It is reusable, and keeps working for good.
    #[command(after_help = "Examples:
  tallyfern wallet invoice
  tallyfern wallet invoice --amount 2500 --memo lunch --qr
  tallyfern wallet invoice --amount 2500 --order A17 --expires 2h
  tallyfern wallet invoice --png stall.png")]
    Invoice(Request),
    /// Pay an invoice. With no coverage, the payment waits in the outbox.
    #[command(after_help = "Examples:
  tallyfern wallet pay tally1... 2500 --memo lunch
  tallyfern wallet pay 'tallyfern:tally1...?amount=2500'
  tallyfern wallet pay - 2500 --id 17 < invoice.txt    # never paid twice
  tallyfern wallet pay tally1... 2500 --offline
  tallyfern wallet pay tally1... 2500 --quote")]
    Pay(Pay),
    /// Call off a payment that its relay has not saved yet.
    Cancel(stall::Cancel),
    /// Show the proof that a payment is held, which its payee can check with no coverage.
    Ticket(stall::Ticket),
    /// Check a buyer's ticket with no coverage, and count it once. Give the goods only if it succeeds.
    Accept(stall::Accept),
    /// List the accepted payments that have yet to be collected, the most urgent first.
    #[command(after_help = "Example:\n  tallyfern wallet accepted")]
    Accepted,
    /// Keep money in notes, which pay where neither phone has coverage, and show them.
    Purse(super::purse::Purse),
    /// Show or set how much `accept` takes in open notes, with the proofs of any that were spent twice.
    Till(super::purse::Till),
    /// Show how an order stands, for its seller or its buyer.
    Order(orders::Options),
    /// Give a received payment back, wholly or in part.
    Refund(refund::Options),
    /// Show or set the name that payers see.
    Name(names::Options),
    /// Pay each row of a CSV file once. All rows and the total are checked first.
    PayBatch(batch::Options),
    /// Stay online, with an HTTP interface for your programs. The other commands then go through it.
    Serve(serving::Options),
    /// Add, list and remove the tokens of that interface.
    #[command(subcommand)]
    #[command(after_help = "Example:\n  tallyfern wallet token add till --may receive")]
    Token(office::TokenCommand),
    /// Add, list and remove the addresses to which `serve` posts its events.
    #[command(subcommand)]
    #[command(after_help = "Example:\n  tallyfern wallet webhook list")]
    Webhook(office::WebhookCommand),
    /// Go online: send the outbox, collect payments and learn outcomes.
    #[command(after_help = "Examples:
  tallyfern wallet sync
  tallyfern wallet sync --stay --wait 600    # show payments as they come, for ten minutes")]
    Sync {
        #[command(flatten)]
        budget: Budget,
        // Off, as a phone should leave the network once nothing is due. It collects payments as
        // they come: use it while waiting for one. The gain was not measured; journal 240 says when
        // a sync ends without it.
        /// Stay online for the whole time.
        #[arg(long)]
        stay: bool,
    },
    /// Take a later directory, for a wallet that knows no server that still runs.
    #[command(after_help = "Example:\n  tallyfern wallet directory directory.toml")]
    Directory {
        /// The directory.toml that the network's operator hands out.
        file: PathBuf,
    },
    /// Set the token that the relay posts to the operator's push gateway when a payment waits.
    #[command(after_help = "Examples:
  tallyfern wallet wake-token till-17
  tallyfern wallet wake-token ''    # no pushes")]
    WakeToken {
        /// Up to 512 bytes that mean something to that gateway.
        #[arg(value_parser = wake_token)]
        token: WakeToken,
    },
    /// Take orders again, after a restore has found that some of the history is lost.
    #[command(after_help = "An order that the history lacks is then paid again if you repeat it.

Example:
  tallyfern wallet allow-orders")]
    AllowOrders,
    /// Show the balance as of the last sync.
    #[command(after_help = "Example:
  tallyfern wallet balance --json")]
    Balance,
    /// List the latest payments, deposits, withdrawals and closes, oldest first.
    #[command(after_help = "Examples:
  tallyfern wallet history --limit 10
  tallyfern wallet history --json --before 120")]
    History {
        /// How many.
        #[arg(long, default_value_t = 50)]
        limit: u32,
        /// Only those with a lower `number` than this, which --json shows.
        #[arg(long, value_name = "NUMBER")]
        before: Option<u64>,
    },
    /// Show the opening and closing balance, each line and each day's totals.
    Statement(statement::Options),
    /// Write the whole history to a sealed file, for `restore --history`. It can move no money.
    #[command(after_help = "Example:\n  tallyfern wallet backup my.history")]
    Backup {
        /// Its name ends in .history.
        file: PathBuf,
    },
    /// List what has happened and is not yet acknowledged, so that a script misses nothing.
    #[command(after_help = "Examples:
  tallyfern wallet events --json
  tallyfern wallet events --json --ack 12    # all up to 12 have been handled")]
    Events {
        /// How many, from the oldest.
        #[arg(long, default_value_t = 50)]
        limit: u32,
        /// First forget the event with this number, and all before it.
        #[arg(long, value_name = "NUMBER")]
        ack: Option<u64>,
    },
    /// Show the wallet's address on chain, and take in the coins that were sent to it.
    #[command(after_help = "Examples:
  tallyfern wallet deposit
  tallyfern wallet deposit --faucet 50000")]
    Deposit {
        /// First have the simulated chain's faucet send this much.
        #[arg(long, value_name = "AMOUNT", value_parser = amount, allow_negative_numbers = true)]
        faucet: Option<TypedAmount>,
        /// Your own number for the faucet's coin. The same id and amount get one coin.
        #[arg(long, requires = "faucet")]
        id: Option<u64>,
        // Off, as a deposit needs the network to reach the channel. It answers with no coverage:
        // use it to hand out the address. The gain was not measured, and no journal entry covers
        // it.
        /// Only show the address.
        #[arg(long, conflicts_with = "faucet")]
        offline: bool,
        #[command(flatten)]
        budget: Budget,
    },
    /// Send part of the balance to an address on chain.
    #[command(after_help = "Example:
  tallyfern wallet withdraw 20000 bcrt1p...")]
    Withdraw {
        /// What the address gets. The fee comes on top.
        #[arg(value_parser = amount, allow_negative_numbers = true)]
        amount: TypedAmount,
        /// A Taproot address: bcrt1p...
        address: Address,
        /// Your own number for the withdrawal. An id is paid once, however often it is given.
        #[arg(long)]
        id: Option<u64>,
        #[command(flatten)]
        budget: Budget,
    },
    /// Send all the money to an address on chain, and keep no channel.
    #[command(after_help = "Example:
  tallyfern wallet leave bcrt1p...")]
    Leave {
        /// A Taproot address [default: the wallet's own]
        address: Option<Address>,
        #[command(flatten)]
        budget: Budget,
    },
    /// Close the channel without the relay's help. The money is free after the penalty window.
    #[command(after_help = "Example:
  tallyfern wallet close --wait 60")]
    Close {
        // Off, as an outdated copy forfeits the channel. It gets the money out with no relay: use
        // it only if no other copy has been used since. The gain was not measured (journal 200,
        // 202).
        /// The last resort for a copy with a channel from before 0.7.0, whose relay is gone. If the copy is old, all its money is lost.
        #[arg(long)]
        unchecked: bool,
        /// The channel's number. Once one has been closed, `close` needs it, and says which it is.
        #[arg(long, value_name = "NUMBER", conflicts_with = "unchecked")]
        channel: Option<u32>,
        #[command(flatten)]
        budget: Budget,
    },
}

impl Command {
    /// Only for those that `serve` can run.
    pub fn budget(&self) -> Option<&Budget> {
        match self {
            Self::Pay(Pay { budget, quote: false, .. })
            | Self::PayBatch(batch::Options { budget, .. })
            | Self::Cancel(stall::Cancel { budget, .. })
            | Self::Ticket(stall::Ticket { budget, .. })
            | Self::Accept(stall::Accept { budget, .. })
            | Self::Sync { budget, .. }
            | Self::Purse(super::purse::Purse { budget, keep: Some(_), .. })
            | Self::Till(super::purse::Till { budget, cap: Some(_) })
            | Self::Refund(refund::Options { budget, .. })
            | Self::Deposit { budget, offline: false, .. }
            | Self::Withdraw { budget, .. }
            | Self::Leave { budget, .. }
            | Self::Close { budget, .. } => Some(budget),
            _ => None,
        }
    }
}

#[derive(Args)]
pub struct Budget {
    /// The longest time to stay online.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_WAIT_SECONDS))]
    wait: u64,
}

impl Budget {
    pub fn duration(&self) -> Duration {
        Duration::from_secs(self.wait)
    }
}

#[derive(Args)]
pub struct New {
    /// What the faucet gives the wallet to spend. It can be 0.
    #[arg(long, value_name = "AMOUNT", default_value = "1000000")]
    pub balance: TypedAmount,
    /// The relay, such as relay-1 or 1 [default: any]
    #[arg(long, value_parser = relay)]
    pub relay: Option<u16>,
    #[command(flatten)]
    pub network: Network,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Args)]
pub struct Network {
    /// The network's signed directory [default: DIR/directory.toml]
    #[arg(long, value_name = "FILE")]
    pub directory: Option<PathBuf>,
    /// Refuse a directory that this key, in hex, has not signed.
    #[arg(long, value_name = "KEY", value_parser = key)]
    pub authority: Option<VerifyKey>,
}

#[derive(Args)]
pub struct Request {
    /// Ask for this much. It makes the invoice a URI.
    #[arg(long, value_parser = amount, allow_negative_numbers = true)]
    pub amount: Option<TypedAmount>,
    /// Suggest a memo to the payer. It makes the invoice a URI.
    #[arg(long, short, default_value = "", hide_default_value = true)]
    #[arg(allow_hyphen_values = true, value_parser = Memo)]
    pub memo: String,
    /// Your name for one sale. The request then signs its amount, and is paid at most once.
    #[arg(long, value_name = "NAME", requires = "amount")]
    pub order: Option<OrderName>,
    /// After this long, such as 2h, no wallet begins to pay the order.
    #[arg(long, value_name = "TIME", requires = "order")]
    pub expires: Option<Span>,
    // Off, as the plain form is shorter. A URI can be a link: use it on a page. The gain was not
    // measured, and no journal entry covers it.
    /// Print it as a URI.
    #[arg(long)]
    pub uri: bool,
    #[command(flatten)]
    pub picture: Picture,
}

#[derive(Args)]
pub struct Picture {
    // Off, as it fills the terminal. It saves typing: use it when the other phone is at hand. The
    // gain was not measured, and no journal entry covers it.
    /// Draw its QR code in the terminal.
    #[arg(long, conflicts_with = "json")]
    pub qr: bool,
    /// Write its QR code to an image.
    #[arg(long, value_name = "FILE")]
    pub png: Option<PathBuf>,
}

#[derive(Args)]
#[command(mut_arg("qr", |it| it.requires("from_purse")), mut_arg("png", |it| it.requires("from_purse")))]
pub struct Pay {
    /// The payee's invoice or URI, or - to read it from standard input.
    pub invoice: String,
    /// What the payee gets: 2550 in the smallest unit, or "25.50 KES". The relay's fee comes on top [default: the URI's]
    #[arg(value_parser = amount_after_invoice, allow_negative_numbers = true)]
    pub amount: Option<TypedAmount>,
    #[arg(hide = true, value_name = "MORE", value_parser = stray_word)]
    _stray_words: Vec<String>,
    /// A note that only the payee can read [default: the URI's]
    #[arg(long, short, allow_hyphen_values = true, value_parser = Memo)]
    pub memo: Option<String>,
    /// Your own number for the payment. An id is paid once, however often it is given.
    #[arg(long)]
    pub id: Option<u64>,
    /// How long the payee has to collect it, such as 2h or 1d12h. It is then refunded
    /// [default: 43,200 blocks, a day at 2 s a block]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    collect_within: Option<Span>,
    /// Instead of that, the blocks until it expires. The payee cannot collect in the last 1,200.
    #[arg(long, value_name = "BLOCKS", conflicts_with = "collect_within")]
    expiry: Option<u32>,
    /// Give it up if it cannot leave the outbox in this time [default: 1d]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    send_within: Option<Span>,
    // Off, as a buyer may lose coverage before it knows that it needs the ticket. It saves the relay
    // a signature, and 150 bytes: use it in scripts that pay many (journal 2800).
    /// Do not fetch its ticket. `ticket` can still do that, with coverage.
    #[arg(long)]
    no_ticket: bool,
    // Off, as the payment then waits for a sync. It answers without waiting for coverage: use it
    // where there is none. The gain was not measured; journal 287 kills it at random times.
    /// Only put it in the outbox.
    #[arg(long)]
    pub offline: bool,
    // Off, as `pay` is meant to pay. It shows the cost first: use it before asking the user to
    // confirm. The gain was not measured, and no journal entry covers it.
    /// Only show the fee and the total, and pay nothing.
    #[arg(long)]
    pub quote: bool,
    // Off, as notes must be locked beforehand and each pays a fee. It pays with both phones offline:
    // use it at a stall with no coverage (journal 2840).
    /// Pay with notes from the purse, with no coverage, and show the code for the payee's `accept`.
    #[arg(long, conflicts_with_all = ["quote", "collect_within", "expiry", "send_within", "no_ticket"])]
    pub from_purse: bool,
    #[command(flatten)]
    pub picture: Picture,
    // Off, as a person should read the name first. It saves the question: use it in a script that
    // runs at a terminal. The gain was not measured (journal 2821).
    /// At a terminal, do not ask before paying a payee that has a name.
    #[arg(long)]
    pub yes: bool,
    #[command(flatten)]
    pub budget: Budget,
}

impl Pay {
    pub fn wishes(&self) -> Wishes {
        Wishes { ticket: !self.no_ticket, send_within: self.send_within.map(Span::duration) }
    }

    pub fn life(&self) -> Life {
        let asked = self.collect_within.map(Life::CollectWithin).or(self.expiry.map(Life::Blocks));
        asked.unwrap_or_default()
    }
}

/// It may start with a hyphen. But after `--memo $EMPTY`, it must not swallow `--quote` or `--id=7`.
#[derive(Clone)]
struct Memo;

impl TypedValueParser for Memo {
    type Value = String;

    fn parse_ref(
        &self,
        command: &clap::Command,
        argument: Option<&Arg>,
        value: &OsStr,
    ) -> Result<String, clap::Error> {
        let memo = StringValueParser::new().parse_ref(command, argument, value)?;
        let name = memo.split('=').next().unwrap_or_default();
        let is_named = |option: &Arg| {
            option.get_long().is_some_and(|it| name == format!("--{it}"))
                || option.get_short().is_some_and(|it| name == format!("-{it}"))
        };
        if command.get_arguments().any(is_named) {
            let cause = format!("--memo has no text: {name} is an option\n");
            return Err(clap::Error::raw(ErrorKind::InvalidValue, cause).with_cmd(command));
        }
        Ok(memo)
    }
}

fn amount_after_invoice(text: &str) -> Result<TypedAmount, String> {
    amount(text)
        .map_err(|rule| format!("{rule}. The invoice comes first, in quotes if it has spaces"))
}

fn stray_word(_: &str) -> Result<String, &'static str> {
    Err(
        "nothing follows the amount. Put quotes around an invoice, an amount or a memo that has spaces",
    )
}

fn key(text: &str) -> Result<VerifyKey, &'static str> {
    serde_json::from_value(text.trim().into()).or(Err("a key is 64 hex digits"))
}
