//! `token` and `webhook`. They work whether or not the daemon runs, and count at once.

use std::fmt;

use anyhow::ensure;
use clap::{Args, Subcommand};
use serde::Serialize;
use tallyfern_serve::tokens::{self, Right, Token};
use tallyfern_serve::webhooks::{self, WebhookStatus};
use tallyfern_serve::{Key, Office, Units, follow};
use tallyfern_wallet::phone::Store;
use tallyfern_wire::currency::{Currency, TypedAmount, shown};

use super::Printer;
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
    /// A name that is known gets the new address, and keeps its secret and the events that it lacks.
    #[command(
        after_help = "Example:\n  tallyfern wallet webhook add shop http://127.0.0.1:8000/paid"
    )]
    Add { name: Key, url: String },
    /// List the webhooks, and how far each is behind.
    List,
    /// Post no more to it.
    Remove { name: Key },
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
    Token(Token),
    Webhook {
        url: String,
        #[serde(flatten)]
        status: WebhookStatus,
    },
    Removed {
        name: Key,
    },
}

impl OfficeLine {
    pub fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Serving { url } => write!(f, "Serving on {url}"),
            Self::Secret { secret, .. } => f.write_str(secret),
            Self::Token(Token { name, may, payment_limit, daily_limit }) => {
                let rights: Vec<_> = may.iter().map(|right| right.name()).collect();
                write!(f, "{name} may {}", rights.join(", "))?;
                [(payment_limit, "at a time"), (daily_limit, "a day")].iter().try_for_each(
                    |(limit, span)| {
                        limit.map_or(Ok(()), |it| {
                            write!(f, "; up to {} {span}", shown(it.0, currency))
                        })
                    },
                )
            }
            Self::Webhook { url, status: WebhookStatus { name, behind, trouble } } => {
                write!(f, "{name} at {} lacks {}", harmless(url), count(*behind, "event"))?;
                trouble.as_ref().map_or(Ok(()), |cause| write!(f, ": {}", harmless(cause)))
            }
            Self::Removed { name } => write!(f, "Removed {name}."),
        }
    }
}

pub fn token(store: &Store, command: &TokenCommand, printer: &Printer) -> anyhow::Result<()> {
    let (office, print) = (&Office::open(store)?, |line| printer.line(&Line::Office(line)));
    match command {
        TokenCommand::Add(new) => {
            let secret = tokens::add(office, new.token(printer)?)?;
            print(OfficeLine::Secret { name: new.name.clone(), secret });
        }
        TokenCommand::List => {
            tokens::list(office)?.into_iter().map(OfficeLine::Token).for_each(print)
        }
        TokenCommand::Remove { name } => {
            tokens::remove(office, name)?;
            print(OfficeLine::Removed { name: name.clone() });
        }
    }
    Ok(())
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
    let (office, print) = (&Office::open(store)?, |line| printer.line(&Line::Office(line)));
    follow(office, store)?;
    match command {
        WebhookCommand::Add { name, url } => {
            let secret = webhooks::add(office, name.clone(), url.trim())?.secret();
            print(OfficeLine::Secret { name: name.clone(), secret });
        }
        WebhookCommand::List => {
            for webhook in webhooks::list(office)? {
                print(OfficeLine::Webhook {
                    url: webhook.url().into(),
                    status: webhook.status(office)?,
                });
            }
        }
        WebhookCommand::Remove { name } => {
            webhooks::remove(office, name)?;
            print(OfficeLine::Removed { name: name.clone() });
        }
    }
    Ok(())
}
