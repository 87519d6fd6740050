//! A wallet command's output, and the currency that it speaks in.

use std::cell::OnceCell;
use std::fmt::Display;
use std::io;

use anyhow::anyhow;
use tallyfern_serve::{Caller, Refusal, Shortfall};
use tallyfern_wallet::Event;
use tallyfern_wallet::phone::{Error, SaleError};
use tallyfern_wire::Amount;
use tallyfern_wire::currency::{AmountError, Currency, TypedAmount, shown};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::request::RequestError;

use super::line::Line;
use super::serving::Said;
use crate::terminal::{say, warn};

/// Keeps a failure to print for the end, so that it cuts no payment short.
#[derive(Default)]
pub struct Printer {
    json: bool,
    /// For a command that runs in the daemon.
    caller: Option<Caller>,
    currency: OnceCell<Currency>,
    failure: OnceCell<io::Error>,
}

impl Printer {
    pub fn new(json: bool, caller: Option<Caller>) -> Self {
        Self { json, caller, ..Self::default() }
    }

    pub fn is_json(&self) -> bool {
        self.json
    }

    /// Call it once the wallet is open, and before any amount is read or shown.
    pub fn count_as(&self, directory: &Directory) {
        directory.currency.clone().map(|it| self.currency.set(it));
    }

    pub fn currency(&self) -> Option<&Currency> {
        self.currency.get()
    }

    pub fn money(&self, amount: Amount) -> String {
        shown(amount, self.currency())
    }

    pub fn worth(&self, typed: &TypedAmount) -> Result<Amount, AmountError> {
        typed.worth(self.currency())
    }

    pub fn worth_if_any(&self, typed: &Option<TypedAmount>) -> Result<Option<Amount>, AmountError> {
        typed.as_ref().map(|it| self.worth(it)).transpose()
    }

    /// The wallet's own errors count in the smallest unit.
    pub fn in_currency(&self, error: anyhow::Error) -> anyhow::Error {
        let shortfall = error.downcast_ref().and_then(Refusal::shortfall);
        match (shortfall.or(error.downcast_ref().and_then(Shortfall::of)), error.downcast_ref()) {
            _ if self.currency().is_none() => error,
            (Some(Shortfall { needed, spendable }), _) => {
                let [needed, spendable] = [needed, spendable].map(|it| self.money(it.0));
                anyhow!(
                    "too little money: this needs {needed} with fees, and {spendable} can be spent"
                )
            }
            (_, Some(&RequestError::OtherAmount { asked, given })) => {
                anyhow!("the request asks for {}, not {}", self.money(asked), self.money(given))
            }
            _ if let Some(&Error::Sale(SaleError::TooMuch { left })) = error.downcast_ref() => {
                anyhow!("nothing was refunded: only {} of that payment is left", self.money(left))
            }
            _ => error,
        }
    }

    pub fn line(&self, line: &Line) {
        self.text(&if self.json { line.to_json() } else { line.in_words(self.currency()) });
    }

    pub fn event(&self, event: Event) {
        Line::of_event(event).inspect(|line| self.line(line));
    }

    pub fn text(&self, text: &str) {
        let said = match &self.caller {
            Some(caller) => Said::Output(text.into()).tell(caller),
            None => say(text),
        };
        if let Err(error) = said {
            self.failure.get_or_init(|| error);
        }
    }

    /// A line on standard error.
    pub fn warn(&self, line: impl Display) {
        match &self.caller {
            Some(caller) => drop(Said::Warning(line.to_string()).tell(caller)),
            None => warn(line),
        }
    }

    /// Whether all was printed.
    pub fn check(self) -> io::Result<()> {
        self.failure.into_inner().map_or(Ok(()), Err)
    }
}
