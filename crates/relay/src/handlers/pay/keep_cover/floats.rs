//! Granting a trader her float, and covering the sales that she has accepted from it.
//!
//! No relay can take a float back, and any stranger can ask for one. So what costs a trader nothing
//! is bounded as loans of room are. The rest she earns by moving money, as she would earn room.

use tallyfern_wire::deadlines::{DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, PaymentHash, PhoneId};

use crate::borrows::KeepCoverHandler;
use crate::parts::liquidity::{EXTRA_PART, MIN_TOP_UP};
use crate::parts::mail::{Float, Floats, Till};
use crate::plan::Cover;

/// The unearned parts of all floats take at most this part of what is spare, and so do the earned.
const FLOATS_PART: Amount = 4;
/// Beyond this part, such a part is no larger than its trader's balance.
const OPEN_PART: Amount = 8;
/// Beyond this part it is the least. One sum can pass through many wallets, and each of these takes a channel.
const BALANCE_PART: Amount = 6;

impl KeepCoverHandler<'_> {
    /// The only step that makes a float smaller, but for its own sales.
    pub fn on_float_asked(&mut self, till @ (phone, _): Till, wanted: Amount) -> ToPhone {
        let (old, (balance, moved)) = (self.mail.floats().of(till), self.means_of(phone));
        let old = Float { earned: old.earned.max(moved).min(self.most_earned(old)), ..old };
        self.change_floats(|it| it.set(till, old));
        // In whole days, so that few syncs change the record.
        let until =
            (self.chain.height() + 2 * MAX_EXPIRY_BLOCKS).next_multiple_of(DEFAULT_EXPIRY_BLOCKS);
        let most = old.left.max(balance.map_or(0, |it| self.most_float(old, it)));
        self.change_floats(|it| it.set(till, old.granted(most, wanted, until)));
        if !self.cover().is_covered() {
            self.change_floats(|it| it.set(till, old.granted(old.left, wanted, until)));
        }
        ToPhone::Float(self.mail.floats().of(till).left, until)
    }

    fn change_floats<T>(&mut self, change: impl FnOnce(&mut Floats) -> T) -> T {
        let (mut cover, before) = (self.cover(), self.position().floats());
        let lent = self.mail.floats().lent();
        let result = change(self.mail.floats_mut());
        cover.wanted = (cover.wanted + self.mail.floats().lent()).saturating_sub(lent);
        self.promise(cover.with_inflow([before, self.position().floats()]));
        result
    }

    /// Her balance if her channel is open, and how far payments have moved its room since its funding.
    fn means_of(&self, phone: PhoneId) -> (Option<Amount>, Amount) {
        let tag = self.channels.current(&phone).filter(|it| self.channels.open(it).is_some());
        let Some(record) = tag.and_then(|it| self.channels.get(&it)) else { return (None, 0) };
        let state = record.channel.state();
        let room = state.balances.host + state.claims.iter().map(|it| it.amount).sum::<Amount>();
        (Some(state.balances.guest), room.abs_diff(record.first_room))
    }

    /// One sum can earn in many wallets, so the earned parts have a bound of their own.
    fn most_earned(&mut self, own: Float) -> Amount {
        let total = self.mail.floats().total().sum;
        let all = (total + self.mail.floats().lent()).saturating_sub(self.mail.floats().unearned());
        let left = ((self.cover().spare() + total) / FLOATS_PART).saturating_sub(all);
        own.left + own.lent - own.unearned() + left
    }

    /// In place of her `own`. Earned floats count as spent, so each leaves most of the rest.
    fn most_float(&mut self, own: Float, balance: Amount) -> Amount {
        let others = self.mail.floats().unearned() - own.unearned();
        let spare = self.cover().spare() + others + own.left;
        let left_of = |part: Amount| (spare / part).saturating_sub(others);
        let wish = left_of(OPEN_PART).max(balance.min(left_of(BALANCE_PART)));
        let unearned = wish.max(MIN_TOP_UP).min(left_of(FLOATS_PART));
        (own.earned + unearned).min((spare / EXTRA_PART).max(MIN_TOP_UP)).min(self.most())
    }

    /// Anybody can send her notes, so only those that she says she has accepted take her float. A
    /// restored phone can only guess at the sales of a lost one, so those are not its `own`.
    pub fn cover_notes(&mut self, till: Till, notes: &[PaymentHash], is_own: bool) {
        let letters = notes.iter().filter_map(|&hash| self.mail.get((till.0, hash)));
        let lacking = letters.filter(|it| it.is_waiting() && !it.is_covered());
        let lacking = Vec::from_iter(lacking.map(|it| (it.origin, it.letter.face)));
        let amount = lacking.iter().map(|(_, it)| it.amount).fold(0, Amount::saturating_add);
        if amount > 0 && self.change_floats(|it| it.take(till, amount, is_own)) {
            for (origin, face) in lacking {
                self.change(origin, |mail| mail.set_covered((origin, face.hash), true));
            }
        }
    }

    pub(super) fn forget_ended_floats(&mut self) {
        while let Some(trader) = self.mail.floats_mut().take_ended(self.chain.height()) {
            self.mail.forget_needless_opening(trader);
        }
    }

    /// What a lost phone's float has lent comes back ahead of any new payment.
    pub(super) fn make_floats_good(&mut self) {
        while let Some(till) = self.mail.floats().first_lender() {
            let float = self.mail.floats().of(till);
            let part = float.lent.min(Cover { wanted: 0, ..self.cover() }.free());
            self.change_floats(|it| it.set(till, float.made_good(part)));
            if part < float.lent {
                return self.liquidity.note_shortage(self.chain.height());
            }
        }
    }
}
