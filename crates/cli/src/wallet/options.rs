//! The options that several wallet commands share, and those of `new`, `invoice` and `pay`.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{StringValueParser, TypedValueParser};
use clap::error::ErrorKind;
use clap::{Arg, Args, value_parser};
use tallyfern_wallet::{Life, Span, Wishes};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::currency::TypedAmount;
use tallyfern_wire::number::Number;
use tallyfern_wire::sale::OrderName;

use super::keys::Keys;
use crate::arguments::{amount, relay};
use crate::up::DEFAULT_DATA_DIR;

const MAX_WAIT_SECONDS: u64 = 30 * 86_400;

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
    /// The payee's invoice, URI, phone number or till number, or - to read it from standard input.
    pub invoice: String,
    /// What the payee gets: 2550 in the smallest unit, or "25.50 KES". The relay's fee comes on top [default: the URI's]
    #[arg(value_parser = amount_after_invoice, allow_negative_numbers = true)]
    pub amount: Option<TypedAmount>,
    #[arg(hide = true, value_name = "MORE", value_parser = stray_word)]
    _stray_words: Vec<String>,
    /// A note that only the payee can read [default: the URI's]
    #[arg(long, short, allow_hyphen_values = true, value_parser = Memo)]
    pub memo: Option<String>,
    /// Pay a number only if it is registered to this name.
    #[arg(long)]
    pub name: Option<String>,
    /// Your own number for the payment. An id is paid once, however often it is given.
    #[arg(long)]
    pub id: Option<u64>,
    /// How long the payee has to collect it, such as 2h or 1d12h. It is then refunded. An invoice can ask for more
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
    /// At a terminal, do not ask before paying a payee that has a name or a time to collect.
    #[arg(long)]
    pub yes: bool,
    #[command(flatten)]
    pub budget: Budget,
}

impl Pay {
    /// A number is then paid as its contact was saved.
    pub fn has_no_coverage(&self) -> bool {
        self.offline || self.from_purse
    }

    /// Whether this command has asked the registrar. `input` is its payee's text, or what that led to.
    pub fn checks_number(&self, input: &str) -> bool {
        !self.has_no_coverage() && [input, &self.invoice].into_iter().any(Number::is_meant_by)
    }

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
    amount(text).map_err(|rule| {
        format!("{rule}. The invoice or number comes first, in quotes if it has spaces")
    })
}

fn stray_word(_: &str) -> Result<String, &'static str> {
    Err(
        "nothing follows the amount. Put quotes around an invoice, an amount or a memo that has spaces",
    )
}

fn key(text: &str) -> Result<VerifyKey, &'static str> {
    serde_json::from_value(text.trim().into()).or(Err("a key is 64 hex digits"))
}
