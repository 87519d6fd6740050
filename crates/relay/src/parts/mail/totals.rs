//! What the letters of a payee are worth, until it reveals for them. A long mailbox is added up once.
//! A note counts only once its sale has passed her limits.

use std::cell::RefCell;
use std::collections::BTreeMap;

use tallyfern_wire::{Amount, PhoneId};

use super::{Mail, Mailboxes};

/// A mailbox with more letters has its sum kept.
const SHORT_MAILBOX: usize = 8;

/// Wide, as a peer can make up any amounts.
#[derive(Default)]
pub(super) struct Totals(RefCell<BTreeMap<PhoneId, u128>>);

impl Totals {
    /// For a letter with no preimage.
    pub fn set(&mut self, mail: &Mail, is_in: bool) {
        let (all, amount) = (self.0.get_mut(), counted(mail));
        let Some(sum) = all.get_mut(&mail.payee) else { return };
        *sum = if is_in { *sum + amount } else { *sum - amount };
        if *sum == 0 {
            all.remove(&mail.payee);
        }
    }
}

fn counted(mail: &Mail) -> u128 {
    if mail.unjudged.is_some() { 0 } else { mail.letter.face.amount.into() }
}

impl Mailboxes {
    pub fn unrevealed_for(&self, payee: PhoneId) -> Amount {
        let kept = self.totals.0.borrow().get(&payee).copied();
        let sum = kept.unwrap_or_else(|| {
            let keys = self.index.by_payee().unordered(&payee).iter().map(|it| it.1);
            let letters = keys.filter_map(|key| self.table.get(&key));
            let unrevealed = letters.filter(|it| it.preimage.is_none());
            unrevealed.map(counted).sum()
        });
        if sum > 0 && self.count_for(&payee) > SHORT_MAILBOX {
            self.totals.0.borrow_mut().insert(payee, sum);
        }
        Amount::try_from(sum).unwrap_or(Amount::MAX)
    }
}
