//! `token`, `webhook` and `backup-office`. They work whether or not the daemon runs, and count at once.

use std::fmt;
use std::path::Path;

use anyhow::ensure;
use clap::{Args, Subcommand};
use serde::Serialize;
use tallyfern_serve::tokens::{Right, Token, TokenStatus};
use tallyfern_serve::webhooks::{Start, WebhookStatus};
use tallyfern_serve::{Access, Key, Office, Units, follow};
use tallyfern_wallet::phone::{Error, Store};
use tallyfern_wire::currency::{Currency, TypedAmount, shown};

use super::Printer;
use super::keys::keystore;
use super::line::Line;
use crate::arguments::amount;
use crate::terminal::{count, harmless};

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Make a token, and print it. It cannot be shown again.
    #[command(after_help = "Examples:
  tallyfern wallet token add till --may receive
  tallyfern wallet token add payroll --may read,spend --daily-limit '500,000 KES'")]
    Add(NewToken),
    /// List the tokens, and what each may do.
    List,
    /// Refuse a token from now on.
    Remove { name: Key },
    /// Turn on a token that is off, as its office may have come from a backup.
    ///
    /// A backup also has the tokens that you have removed since. If in doubt, add a new one instead.
    Keep { name: Key },
}

#[derive(Args)]
pub struct NewToken {
    name: Key,
    /// Any of read, receive and spend, with commas between them.
    #[arg(long, value_name = "RIGHTS", value_delimiter = ',', required = true)]
    may: Vec<Right>,
    /// The most that it may spend in any 24 hours, with fees.
    #[arg(long, value_name = "AMOUNT", value_parser = amount)]
    daily_limit: Option<TypedAmount>,
    /// The most for one payment or withdrawal, with its fee.
    #[arg(long, value_name = "AMOUNT", value_parser = amount)]
    payment_limit: Option<TypedAmount>,
    // Off, as a thief of such a token takes all. Only it can close the channel: use it for a program
    // that is guarded as well as the wallet's words (journal 2520).
    /// Let it spend all, and close the channel.
    #[arg(long, conflicts_with_all = ["daily_limit", "payment_limit"])]
    no_limit: bool,
}

#[derive(Subcommand)]
pub enum WebhookCommand {
    /// Post all events from now on to an address, and print the secret that signs them.
    ///
    /// A name that is known gets the new address, and keeps its secret. One that was removed gets a
    /// new secret. Both also get the events that they lack.
    #[command(
        after_help = "Example:\n  tallyfern wallet webhook add shop http://127.0.0.1:8000/paid"
    )]
    Add {
        name: Key,
        url: String,
        // Off, as the receiver would miss sales. It spares a new receiver under an old name up to 90
        // days of events: use it for that (journal 8192).
        /// Drop the events that this name lacks.
        #[arg(long)]
        from_now: bool,
    },
    /// List the webhooks, and how far each is behind.
    List,
    /// Post no more to it. To replace its secret, remove it and add it again: no event is lost.
    Remove { name: Key },
    /// Resume one that is paused, as its office may have come from a backup.
    Keep { name: Key },
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum OfficeLine {
    Serving {
        url: String,
    },
    Secret {
        name: Key,
        secret: String,
    },
    Token(TokenStatus),
    Webhook {
        url: String,
        #[serde(flatten)]
        status: WebhookStatus,
    },
    Removed {
        name: Key,
        /// How many events a webhook lacks.
        #[serde(skip_serializing_if = "Option::is_none")]
        behind: Option<u64>,
    },
    Kept {
        name: Key,
    },
    OfficeBackup {
        file: String,
    },
}

impl OfficeLine {
    pub fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Serving { url } => write!(f, "Serving on {url}"),
            Self::Secret { secret, .. } => f.write_str(secret),
            Self::Token(TokenStatus { token, is_off }) => {
                let Token { name, may, payment_limit, daily_limit } = token;
                let rights: Vec<_> = may.iter().map(|right| right.name()).collect();
                let off = if *is_off { " is off. If kept, it" } else { "" };
                write!(f, "{name}{off} may {}", rights.join(", "))?;
                [(payment_limit, "at a time"), (daily_limit, "a day")].iter().try_for_each(
                    |(limit, span)| {
                        limit.map_or(Ok(()), |it| {
                            write!(f, "; up to {} {span}", shown(it.0, currency))
                        })
                    },
                )
            }
            Self::Webhook { url, status: WebhookStatus { name, behind, trouble, is_paused } } => {
                let (url, events) = (harmless(url), count(*behind, "event"));
                let paused = if *is_paused { " is paused, and" } else { "" };
                write!(f, "{name} at {url}{paused} lacks {events}")?;
                trouble.as_ref().map_or(Ok(()), |cause| write!(f, ": {}", harmless(cause)))
            }
            Self::Removed { name, behind: None | Some(0) } => write!(f, "Removed {name}."),
            Self::Removed { name, behind: Some(behind) } => write!(
                f,
                "Removed {name}. It lacks {}, and catches up if you add it again.",
                count(*behind, "event")
            ),
            Self::Kept { name } => write!(f, "{name} is on."),
            Self::OfficeBackup { file } => {
                write!(f, "The office is backed up in {}.", harmless(file))
            }
        }
    }
}

/// In any other keystore than the wallet's own, a change would turn all the tokens off.
fn check_keystore(store: &Store) -> anyhow::Result<()> {
    let cause = store.wallet_on(&*keystore()?)?.read_only();
    Ok(cause.map_or(Ok(()), |it| Err(Error::from(it)))?)
}

pub fn access(store: &Store, office: Office) -> anyhow::Result<Access<'_>> {
    Ok(Access::new(office, store, keystore()?))
}

pub fn warn_of_any_off(access: &Access, printer: &Printer) -> anyhow::Result<()> {
    let off = access.tokens()?.iter().filter(|it| it.is_off).count() as u64;
    let paused = access.webhooks()?.iter().filter(|(_, it)| it.is_paused).count() as u64;
    if off + paused > 0 {
        printer.warn(format_args!(
            "warning: this office has {} off and {} paused, as it may have come from a backup. \
             See `token list` and `webhook list`, and `keep` or `remove` each.",
            count(off, "token"),
            count(paused, "webhook")
        ));
    }
    Ok(())
}

fn warn_of_keeping(name: &Key, printer: &Printer) {
    printer.warn(format_args!(
        "warning: a backup cannot show what was removed after it. If you have ever removed or \
         replaced {name}, remove it again now: whoever has its old secret can use it."
    ));
}

pub fn token(store: &Store, command: &TokenCommand, printer: &Printer) -> anyhow::Result<()> {
    let office = match command {
        TokenCommand::List if !Office::exists(store) => return Ok(()),
        TokenCommand::List => Office::open_to_read(store)?,
        _ => Office::open(store)?,
    };
    let (access, print) = (&access(store, office)?, |line| printer.line(&Line::Office(line)));
    match command {
        TokenCommand::Add(new) => {
            check_keystore(store)?;
            let secret = access.add_token(new.token(printer)?)?;
            print(OfficeLine::Secret { name: new.name.clone(), secret });
        }
        TokenCommand::List => access.tokens()?.into_iter().map(OfficeLine::Token).for_each(print),
        TokenCommand::Remove { name } => {
            access.remove_token(name)?;
            print(OfficeLine::Removed { name: name.clone(), behind: None });
        }
        TokenCommand::Keep { name } => {
            check_keystore(store)?;
            access.keep_token(name)?;
            print(OfficeLine::Kept { name: name.clone() });
            warn_of_keeping(name, printer);
        }
    }
    warn_of_any_off(access, printer)
}

impl NewToken {
    fn token(&self, printer: &Printer) -> anyhow::Result<Token> {
        let payment_limit = printer.worth_if_any(&self.payment_limit)?.map(Units);
        let daily_limit = printer.worth_if_any(&self.daily_limit)?.map(Units);
        if self.may.contains(&Right::Spend) {
            ensure!(
                self.no_limit || daily_limit.is_some(),
                "a token that may spend needs --daily-limit, or --no-limit"
            );
        } else {
            ensure!(
                !self.no_limit && daily_limit.or(payment_limit).is_none(),
                "limits are only for a token that may spend"
            );
        }
        let may = self.may.iter().copied().collect();
        Ok(Token { name: self.name.clone(), may, payment_limit, daily_limit })
    }
}

pub fn webhook(store: &Store, command: &WebhookCommand, printer: &Printer) -> anyhow::Result<()> {
    let office = match command {
        WebhookCommand::List if !Office::exists(store) => return Ok(()),
        WebhookCommand::List => Office::open_to_read(store)?,
        _ => Office::open(store)?,
    };
    if !office.is_read_only() {
        follow(&office, store)?;
    }
    let (access, print) = (&access(store, office)?, |line| printer.line(&Line::Office(line)));
    match command {
        WebhookCommand::Add { name, url, from_now } => {
            check_keystore(store)?;
            let start = if *from_now { Start::Now } else { Start::AtItsPlace };
            let secret = access.add_webhook(name, url.trim(), start)?.secret();
            print(OfficeLine::Secret { name: name.clone(), secret });
        }
        WebhookCommand::List => {
            for (url, status) in access.webhooks()? {
                print(OfficeLine::Webhook { url, status });
            }
        }
        WebhookCommand::Remove { name } => {
            let behind = Some(access.remove_webhook(name)?);
            print(OfficeLine::Removed { name: name.clone(), behind });
        }
        WebhookCommand::Keep { name } => {
            check_keystore(store)?;
            access.keep_webhook(name)?;
            print(OfficeLine::Kept { name: name.clone() });
            warn_of_keeping(name, printer);
        }
    }
    warn_of_any_off(access, printer)
}

pub fn back_up(store: &Store, file: &Path, printer: &Printer) -> anyhow::Result<()> {
    tallyfern_serve::back_up(store, file)?;
    printer.line(&Line::Office(OfficeLine::OfficeBackup { file: file.display().to_string() }));
    Ok(())
}
