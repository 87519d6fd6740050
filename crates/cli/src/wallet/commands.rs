//! The list of wallet commands, with their help.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use tallyfern_wallet::phone::{Address, StatusFilter};
use tallyfern_wallet::{Heir, WakeToken};
use tallyfern_wire::currency::TypedAmount;

use super::numbers::{ContactCommand, OneNumber};
use super::options::{Budget, Common, Network, New, Pay, Picture, Request};
use super::upkeep::wake_token;
use super::{batch, collecting, names, office, orders, refund, serving, stall, statement};
use crate::arguments::amount;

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
    /// Pay an invoice or a number. With no coverage, the payment waits in the outbox.
    #[command(after_help = "Examples:
  tallyfern wallet pay tally1... 2500 --memo lunch
  tallyfern wallet pay '0712 345678' 2500
  tallyfern wallet pay 'tallyfern:tally1...?amount=2500'
  tallyfern wallet pay - 2500 --id 17 < invoice.txt    # never paid twice
  tallyfern wallet pay tally1... 2500 --offline
  tallyfern wallet pay tally1... 2500 --quote")]
    Pay(Pay),
    /// Ask the registrar whose a phone number or a till number is.
    LookUp(OneNumber),
    /// Keep numbers that can be paid with no coverage, and whose change of owner is noticed.
    #[command(subcommand)]
    #[command(after_help = "Example:\n  tallyfern wallet contact add 0712345678")]
    Contact(ContactCommand),
    /// Call off a payment that its relay has not saved yet, or withhold a sale in notes.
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
    /// Show or set how long your invoices ask each payer to give you to collect.
    TimeToCollect(collecting::Options),
    /// Pay each row of a CSV file once. All rows and the total are checked first.
    PayBatch(batch::Options),
    /// List the batches, newest first, with how many of their rows have each status.
    #[command(
        after_help = "Examples:\n  tallyfern wallet batches\n  tallyfern wallet batches 2027-w01"
    )]
    Batches {
        /// Show each row of this batch.
        key: Option<tallyfern_serve::Key>,
    },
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
    /// Copy the tokens, batches, events and cursors to a sealed file, even while `serve` runs.
    #[command(after_help = "Example:\n  tallyfern wallet backup-office /backups/shop.office")]
    BackupOffice {
        /// It replaces only an earlier backup of this wallet's office.
        file: PathBuf,
    },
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
    #[command(mut_arg("wait", |it| it.hide(true)), after_help = "Examples:
  tallyfern wallet wake-token till-17
  tallyfern wallet wake-token ''    # no pushes")]
    WakeToken {
        /// Up to 512 bytes that mean something to that gateway.
        #[arg(value_parser = wake_token)]
        token: WakeToken,
        #[command(flatten)]
        budget: Budget,
    },
    /// Take some orders that a restored wallet cannot tell from those of the lost phone.
    AllowOrders(super::allowing::Options),
    /// Show the wallet's id, and the limits that the operator has set for it.
    #[command(after_help = "Example:\n  tallyfern wallet pass --json")]
    Pass,
    /// Show 16 digits that let the operator's support see this wallet's channel and payments for some hours.
    #[command(after_help = "Example:\n  tallyfern wallet support-code")]
    SupportCode,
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
        /// Only those that have this status now, such as saved or refunded.
        #[arg(long)]
        status: Option<StatusFilter>,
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
        // Off, as an outdated copy forfeits the channel. It gets the money out with no server: use
        // it only if no other copy has been used since. The gain was not measured (journal 200,
        // 202).
        /// The last resort for a close whose watchtowers are gone, or a copy with a channel from before 0.7.0. If a later copy of this wallet has been used, all its money is lost.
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
    /// Only for those that `serve` can run. Each of them needs an arm in `move_money`.
    pub fn budget(&self) -> Option<&Budget> {
        match self {
            Self::Pay(Pay { budget, quote: false, .. })
            | Self::PayBatch(batch::Options { budget, .. })
            | Self::Cancel(stall::Cancel { budget, .. })
            | Self::Ticket(stall::Ticket { budget, .. })
            | Self::Accept(stall::Accept { budget, .. })
            | Self::AllowOrders(super::allowing::Options { budget, .. })
            | Self::Sync { budget, .. }
            | Self::Purse(super::purse::Purse { budget, keep: Some(_), .. })
            | Self::Till(super::purse::Till { budget, cap: Some(_) })
            | Self::TimeToCollect(collecting::Options { budget, time: Some(_) })
            | Self::LookUp(OneNumber { budget, .. })
            | Self::Contact(ContactCommand::Add(OneNumber { budget, .. }))
            | Self::Contact(ContactCommand::Remove(OneNumber { budget, .. }))
            | Self::Refund(refund::Options { budget, .. })
            | Self::Deposit { budget, offline: false, .. }
            | Self::Withdraw { budget, .. }
            | Self::Leave { budget, .. }
            | Self::WakeToken { budget, .. }
            | Self::Close { budget, .. } => Some(budget),
            Self::Name(options) if options.is_change() => Some(&options.budget),
            _ => None,
        }
    }
}
