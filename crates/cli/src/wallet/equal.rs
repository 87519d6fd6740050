//! An order with no id that equals an earlier one. No process can tell whether its user saw that
//! one succeed, so the command finishes it, does nothing new, and has an exit code of its own.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::line::Id;

pub const EXIT_CODE: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EqualOrder {
    message: String,
    /// What the option that the message names must be, for a new order.
    next: Id,
}

impl EqualOrder {
    /// `story` continues "an equal order".
    pub fn of_id(story: &str, unused_id: u64) -> Self {
        let message = format!(
            "an equal order {story}. Nothing more was paid. To pay again, add --id {unused_id}"
        );
        Self { message, next: Id(unused_id) }
    }

    /// `next` is `None` if the payment has no room for another such refund.
    pub fn of_refund(number: u8, next: Option<u8>) -> Self {
        let advice = next.map(|it| format!(" To refund as much again, add --number {it}"));
        let message = format!(
            "that was refund {number} of the payment already. Nothing more was paid.{}",
            advice.unwrap_or_default()
        );
        Self { message, next: Id(next.unwrap_or(number).into()) }
    }

    pub fn of_close(closed: u32, present: u32) -> Self {
        let message = format!(
            "an equal order has closed channel {closed}, and nothing more was closed. To close the \
             present one too, add --channel {present}"
        );
        Self { message, next: Id(present.into()) }
    }
}

impl fmt::Display for EqualOrder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for EqualOrder {}
