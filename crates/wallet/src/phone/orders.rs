//! Ordering money to move once, however often the order is repeated.

use serde::Serialize;
use tallyfern_wire::crypto::{DhPublic, Secret, VerifyKey};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::{Amount, codec};

use super::books::line_of;
use super::store::Extras;
use super::{Address, Error, Phone, Problem, Report, Transfer, TransferStatus};
use crate::OutgoingStage;
use crate::account::Line;

/// Twelve digits: far from the ids that people choose, and exact in any JSON reader.
const OWN_IDS: std::ops::Range<u64> = 100_000_000_000..1_000_000_000_000;

/// What makes two orders the same.
pub struct Intent(Kind);

/// A wallet's file keeps digests of these, so a new one goes at the end.
#[derive(Serialize)]
enum Kind {
    Pay { payee: DhPublic, amount: Amount, memo: String },
    Withdraw { amount: Amount, to: VerifyKey },
    Faucet { amount: Amount },
    Close { line: Line },
}

impl Intent {
    pub fn pay(invoice: &Invoice, amount: Amount, memo: &str) -> Self {
        Self(Kind::Pay { payee: invoice.payee.payment_key, amount, memo: memo.into() })
    }

    pub fn withdraw(amount: Amount, to: Address) -> Self {
        Self(Kind::Withdraw { amount, to: to.0 })
    }

    pub fn faucet(amount: Amount) -> Self {
        Self(Kind::Faucet { amount })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        codec::encode(&self.0)
    }
}

pub(super) fn draw_id() -> u64 {
    let draw = u64::from_le_bytes(*Secret::random().0.first_chunk().expect("a secret is longer"));
    OWN_IDS.start + draw % (OWN_IDS.end - OWN_IDS.start)
}

impl Phone {
    /// The id for an order that comes with none: that of an identical order whose success was never
    /// reported, or else a new one. Tell the wallet of a report with [`super::Store::mark_reported`].
    pub fn id_for(&mut self, intent: &Intent) -> Result<u64, Error> {
        self.wallet.check_writer()?;
        if let Some(id) = self.store.unreported(intent)?
            && !self.has_failed(id)?
        {
            return Ok(id);
        }
        loop {
            let id = draw_id();
            if self.sent(id)?.is_none() && self.store.withdrawal(id)?.is_none() {
                return self.store.keep_unreported(intent, id).map(|()| id);
            }
        }
    }

    /// Whether this unreported order was first given after [`Self::unreported_close`].
    pub fn follows_past_close(&self, id: u64) -> Result<bool, Error> {
        let Some(close) = self.unreported_close()? else { return Ok(false) };
        Ok(self.store.place_of(id)? > self.store.place_of(close)?)
    }

    /// The order to close the present channel, if this wallet has one that it can use.
    pub fn close_intent(&self) -> Option<Intent> {
        let home = self.wallet.account.home.as_ref().filter(|_| self.wallet.read_only().is_none());
        home.map(|home| Intent(Kind::Close { line: home.line }))
    }

    /// The id of the order that closed the last channel, if its success was never reported.
    pub fn unreported_close(&self) -> Result<Option<u64>, Error> {
        let last = self.wallet.account.ended.last().filter(|it| !it.is_restored());
        last.map_or(Ok(None), |it| self.store.unreported(&Intent(Kind::Close { line: it.line })))
    }

    /// Whether the present channel has had a payment since the last one closed.
    pub fn has_used_next_channel(&self) -> Result<bool, Error> {
        let latest = self.store.payments(None, 1)?.pop();
        let line = self.wallet.account.home.as_ref().map(|home| home.line);
        Ok(latest.is_some_and(|it| Some(line_of(&it.payment)) == line))
    }

    /// Whoever gives an order to the next channel has seen that the last one is closed.
    pub fn forget_past_close(&self) -> Result<(), Error> {
        let past = self.unreported_close()?.filter(|_| self.close_intent().is_some());
        past.map_or(Ok(()), |id| self.store.mark_reported(id))
    }

    /// As [`super::Store::mark_reported`], for a process that reports by how it exits.
    pub fn report(&self, id: u64) -> Result<Report, Error> {
        self.store.report(id, self.mark.as_ref())
    }

    /// Whether the order has ended with its money back in the wallet.
    fn has_failed(&self, id: u64) -> Result<bool, Error> {
        let stage = self.sent(id)?.map(|sent| sent.stage);
        Ok(matches!(stage, Some(OutgoingStage::Rejected(_) | OutgoingStage::Refunded { .. }))
            || self.store.withdrawal(id)?.is_some_and(|it| it.status == TransferStatus::Cancelled))
    }

    /// Resolves to pay `amount` on chain, and returns the withdrawal as it stands.
    /// [`crate::Event::Spliced`] follows under coverage. Until that event is acknowledged, or a
    /// repeat has returned the withdrawal as done, the same call pays nothing more.
    pub fn withdraw(&mut self, amount: Amount, to: Address) -> Result<Transfer, Error> {
        self.wallet.check_writer()?;
        self.store.mark_acknowledged()?;
        let id = self.id_for(&Intent::withdraw(amount, to))?;
        let withdrawal = self.withdraw_as(id, amount, to)?;
        if withdrawal.status != TransferStatus::Withdrawing {
            self.store.mark_reported(id)?;
        }
        Ok(withdrawal)
    }

    /// As [`Self::withdraw`]. An id that was used before, however long ago, pays nothing more.
    pub fn withdraw_as(&mut self, id: u64, amount: Amount, to: Address) -> Result<Transfer, Error> {
        if let Some(known) = self.store.withdrawal(id)? {
            let same = (known.amount.unsigned_abs(), known.address()) == (amount, Some(to));
            return if same { Ok(known) } else { Err(Error::WithdrawalIdTaken(id)) };
        }
        if self.wallet.awaited_withdrawal() > 0 {
            return Err(crate::FundsError::Busy.into());
        }
        self.wallet.withdraw(amount, to.0)?;
        self.finish_turn_of(Some(id), Extras::default())?;
        let lost = || self.store.error(Problem::Damaged("a withdrawal cannot be found".into()));
        self.store.withdrawal(id)?.ok_or_else(lost)
    }
}
