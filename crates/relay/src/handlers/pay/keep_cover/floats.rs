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
/// Beyond this part, a float is no larger than its trader's channel. So a few strangers cannot take all.
const OPEN_PART: Amount = 8;

impl KeepCoverHandler<'_> {
    /// Only its trader lowers a float, as she may have accepted all of it.
    pub fn on_float_asked(&mut self, phone: PhoneId, wanted: Amount) -> ToPhone {
        let (old, cover, before) =
            (self.mail.floats().of(phone), self.cover(), self.position().floats());
        // In whole days, so that few syncs change the record.
        let until =
            (self.chain.height() + 2 * MAX_EXPIRY_BLOCKS).next_multiple_of(DEFAULT_EXPIRY_BLOCKS);
        let float = |left: Amount| Float {
            left: left.min(wanted),
            largest: old.largest.max(left).min(wanted),
            until: until.max(old.until),
        };
        let most = old.left.max(self.most_float(phone));
        self.mail.floats_mut().set(phone, float(most));
        if !cover.with_inflow([before, self.position().floats()]).is_covered() {
            self.mail.floats_mut().set(phone, float(old.left));
        }
        self.promise(cover.with_inflow([before, self.position().floats()]));
        ToPhone::Float(self.mail.floats().of(phone).left, until)
    }

    fn most_float(&mut self, phone: PhoneId) -> Amount {
        let record = self.channels.current(&phone).and_then(|tag| self.channels.open(&tag));
        let Some(balances) = record.map(|it| it.state().balances) else { return 0 };
        let (total, own) = (self.mail.floats().total().sum, self.mail.floats().of(phone).left);
        let (spare, others) = (self.cover().spare() + total, total - own);
        let its_own = (balances.host + balances.guest).max(MIN_TOP_UP);
        let wish = its_own.max((spare / OPEN_PART).saturating_sub(others));
        let most = (spare / EXTRA_PART).max(MIN_TOP_UP).min(self.most());
        wish.min(most).min((spare / FLOATS_PART).saturating_sub(others))
    }

    /// Anybody can send her notes, so only those that she says she has accepted take her float.
    pub fn cover_sale(&mut self, phone: PhoneId, notes: &[PaymentHash]) {
        for &hash in notes {
            let float = self.mail.floats().of(phone);
            let lacking =
                self.mail.get((phone, hash)).filter(|it| it.is_waiting() && !it.is_covered());
            let Some((origin, face)) = lacking.map(|it| (it.origin, it.letter.face)) else {
                continue;
            };
            if let Some(left) = float.left.checked_sub(face.amount) {
                let (cover, before) = (self.cover(), self.position().floats());
                self.mail.floats_mut().set(phone, Float { left, ..float });
                self.promise(cover.with_inflow([before, self.position().floats()]));
                self.change(origin, |mail| mail.set_covered((origin, hash), true));
            }
        }
    }

    pub(super) fn end_float_if_gone(&mut self, phone: PhoneId) {
        if !self.loans.has_loan(&phone) && !self.mail.has_any_for(&phone) {
            self.mail.floats_mut().set(phone, Float::default());
        }
    }
}
