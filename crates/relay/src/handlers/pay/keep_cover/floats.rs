//! Granting a trader her float, and covering the sales that she has accepted from it.
//!
//! A float costs its trader nothing, so floats are bounded as loans of room are.

use tallyfern_wire::deadlines::{DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, PaymentHash, PhoneId};

use crate::borrows::KeepCoverHandler;
use crate::parts::liquidity::{EXTRA_PART, MIN_TOP_UP};
use crate::parts::mail::Float;

/// All floats together take at most this part of what is spare.
const FLOATS_PART: Amount = 4;
/// Beyond this part, a float is no larger than its trader's balance.
const OPEN_PART: Amount = 8;
/// Beyond this part it is the least. One sum can pass through many wallets, and each of these takes a channel.
const BALANCE_PART: Amount = 6;

/// With the generation of her phone.
type Trader = (PhoneId, u64);

impl KeepCoverHandler<'_> {
    /// Only the phone that has a float lowers it, as it may have accepted all of it.
    pub fn on_float_asked(&mut self, trader @ (phone, _): Trader, wanted: Amount) -> ToPhone {
        let (old, cover, before) = (self.float_of(trader), self.cover(), self.position().floats());
        // In whole days, so that few syncs change the record.
        let until =
            (self.chain.height() + 2 * MAX_EXPIRY_BLOCKS).next_multiple_of(DEFAULT_EXPIRY_BLOCKS);
        let most = old.left.max(self.most_float(phone, old.left));
        self.mail.floats_mut().set(phone, old.granted(most, wanted, until));
        if !cover.with_inflow([before, self.position().floats()]).is_covered() {
            self.mail.floats_mut().set(phone, old.granted(old.left, wanted, until));
        }
        self.promise(cover.with_inflow([before, self.position().floats()]));
        ToPhone::Float(self.mail.floats().of(phone).left, until)
    }

    fn float_of(&self, (phone, generation): Trader) -> Float {
        self.mail.floats().of(phone).seen_by(generation, self.chain.height())
    }

    /// In place of her `own`.
    fn most_float(&mut self, phone: PhoneId, own: Amount) -> Amount {
        let record = self.channels.current(&phone).and_then(|tag| self.channels.open(&tag));
        let Some(balance) = record.map(|it| it.state().balances.guest) else { return 0 };
        let total = self.mail.floats().total().sum;
        let (spare, others) = (self.cover().spare() + total, total - own);
        let left_of = |part: Amount| (spare / part).saturating_sub(others);
        let wish = left_of(OPEN_PART).max(balance.min(left_of(BALANCE_PART)));
        wish.min(spare / EXTRA_PART).max(MIN_TOP_UP).min(self.most()).min(left_of(FLOATS_PART))
    }

    /// Anybody can send her notes, so only those that she says she has accepted take her float. A
    /// restored phone can only guess at the sales of the lost one, so they take only what that had.
    pub fn cover_sale(&mut self, trader: Trader, notes: &[PaymentHash], is_lost_phones: bool) {
        let phone = trader.0;
        for &hash in notes {
            let lacking =
                self.mail.get((phone, hash)).filter(|it| it.is_waiting() && !it.is_covered());
            let Some((origin, face)) = lacking.map(|it| (it.origin, it.letter.face)) else {
                continue;
            };
            if let Some(rest) = self.float_of(trader).without_note(face.amount, is_lost_phones) {
                let (cover, before) = (self.cover(), self.position().floats());
                self.mail.floats_mut().set(phone, rest);
                self.promise(cover.with_inflow([before, self.position().floats()]));
                self.change(origin, |mail| mail.set_covered((origin, hash), true));
            }
        }
    }

    /// A phone parts as a friend only once it has collected its sales. After any other close it may have some.
    pub(super) fn end_float_if_gone(&mut self, phone: PhoneId) {
        let has_left = self.channels.current(&phone).is_none()
            && self.channels.closing(phone).any(|it| self.channels.agreed_payout(&it).is_some());
        if has_left && !self.mail.has_any_for(&phone) {
            self.mail.floats_mut().set(phone, Float::default());
        }
    }
}
