//! What the wallet hears of its pass, and can tell its user of it.

use tallyfern_wire::Amount;
use tallyfern_wire::currency::shown;
use tallyfern_wire::pass::{Allowance, Tier, WalletId};
use tallyfern_wire::phone::{Rejection, ToRelay};
use tallyfern_wire::text::visible;

use crate::io::Event;
use crate::parts::purse::is_same_payee;
use crate::records::outgoing::OutgoingStage;
use crate::records::pass::OwnPass;
use crate::records::purse::{PurseError, PurseWish};
use crate::wallet::Wallet;

impl Wallet {
    pub(super) fn on_allowance(&mut self, allowance: Allowance) {
        self.parts.funds.keep_allowance(allowance);
        self.parts.link.talk().saved_since_allowance = 0;
    }

    /// `Ready` answers one that is in a greeting.
    pub(super) fn on_sales_limit(&mut self, limit: Amount) {
        self.parts.funds.keep_sales_limit(limit);
        if self.parts.link.talk().is_welcomed() {
            self.parts.link.talk().say_wrapped(&ToRelay::KnowsLimit);
        }
    }

    pub(super) fn on_sale_waiting(&mut self, amount: Amount) {
        let amount = shown(amount, self.directory().currency.as_ref());
        self.parts.effects.emit(Event::Trouble(format!(
            "a sale of {amount} in notes is over the limit of this wallet's pass. If you gave goods \
             for it, withdraw that much and sync again, or it is refunded at its cutoff"
        )));
    }

    /// The operator needs it to give a first pass.
    pub fn id(&self) -> WalletId {
        WalletId(self.parts.settings.seed.link_key().public())
    }

    /// As of the last sync. `None` if the network requires none, or no relay has told of one.
    pub fn pass(&self) -> Option<OwnPass> {
        let Allowance { pass, spent, .. } = self.parts.funds.allowance?;
        let Tier { name, payment, day, balance } = self.directory().tier_of(pass)?;
        Some(OwnPass {
            tier: visible(&name).replace(char::is_control, ""),
            is_suspended: pass.is_suspended,
            payment_limit: payment,
            day_limit: day,
            balance_limit: balance,
            spent,
        })
    }

    /// The most that its pass lets it pay today, after its outbox. Unless its relay has just said what
    /// it has paid, that counts for nothing, as its day may be over.
    pub fn left_of_day(&self, is_fresh: bool) -> Option<Amount> {
        let queued = self.parts.outgoing.iter().filter(|it| it.stage == OutgoingStage::Queued);
        let (pass, queued) = (self.pass()?, queued.map(|it| it.face.amount).sum::<Amount>());
        let since = self.parts.link.session().map_or(0, |it| it.saved_since_allowance);
        let spent = if is_fresh { pass.spent.saturating_add(since) } else { 0 };
        let used = queued.saturating_add(spent);
        Some(pass.day_limit.saturating_sub(used))
    }

    /// Whether the relay has just said that a queued payment must wait for the day's limit.
    pub fn is_outbox_over_days_limit(&self) -> bool {
        let delays = self.parts.link.session().map(|it| it.offers.delays());
        let mut queued = self.parts.outgoing.iter().filter(|it| it.is_queued());
        delays.is_some_and(|delays| queued.any(|it| delays.hold_back_for_pass(it)))
    }

    /// Whether its relay would let a purse have `amount` on any day, as of the last sync.
    pub fn check_pass_for_purse(&self, amount: Amount) -> Result<(), PurseError> {
        let Some(pass) = self.pass().filter(|_| amount > 0) else { return Ok(()) };
        pass.check_suspension().and(pass.check_size(amount)).map_err(PurseError::Pass)
    }

    /// The relay holds each note to the pass by itself, and so would fill a purse in part.
    pub fn check_pass_for_wish(&self, wish: &PurseWish) -> Result<(), PurseError> {
        self.check_pass_for_purse(wish.amount)?;
        let lacking = |it| self.parts.notes().lacking(it).iter().sum::<Amount>();
        // Its other purses are filled first.
        let others = self.parts.purses.wishes.iter();
        let others = others.filter(|it| !is_same_payee(it.payee, wish.payee));
        let (needed, taken) = (lacking(wish), others.map(lacking).sum());
        let is_fresh = self.parts.link.session().is_some_and(|it| it.is_welcomed());
        let fits =
            self.left_of_day(is_fresh).is_none_or(|left| needed <= left.saturating_sub(taken));
        fits.then_some(()).ok_or(PurseError::Pass(Rejection::DayLimit))
    }

    /// Whether coins stay out of the channel only because of the pass.
    pub fn has_coins_over_limit(&self) -> bool {
        self.parts.money().has_coins_over_limit()
    }
}
