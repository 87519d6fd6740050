//! The usual size of a payment, from which follows how much room a payee needs.

use tallyfern_wire::Amount;

/// Amounts have a long tail: about one in 200 is over this many times their mean.
const SPARE_PAYMENTS: Amount = 15;
/// The mean is of about this many.
const REMEMBERED_PAYMENTS: Amount = 256;

/// The mean of the payments that this relay's phones have lately claimed.
#[derive(Default)]
pub(crate) struct UsualPayment {
    mean: Amount,
    count: Amount,
}

impl UsualPayment {
    /// One huge payment moves it little.
    pub fn note(&mut self, amount: Amount) {
        let most = if self.count == 0 { amount } else { 2 * SPARE_PAYMENTS * self.mean.max(1) };
        self.count = (self.count + 1).min(REMEMBERED_PAYMENTS);
        self.mean = (self.mean * (self.count - 1) + amount.min(most) + self.count / 2) / self.count;
    }

    /// Room for as many payments as came in the last sleep, and for a large one.
    pub fn enough_room(&self, backlog: usize) -> Amount {
        self.mean.saturating_mul((SPARE_PAYMENTS + backlog as Amount).min(self.count))
    }

    /// Twice what will be enough once it has seen twice as many payments.
    pub fn ample_room(&self, backlog: usize) -> Amount {
        Self { count: 2 * self.count, ..*self }.enough_room(backlog).saturating_mul(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_payments_call_for_little_room_and_a_huge_one_adds_little() {
        let mut usual = UsualPayment::default();
        (0..3).for_each(|_| usual.note(1000));
        assert_eq!(usual.enough_room(1), 3000);
        (0..1000).for_each(|_| usual.note(1000));
        assert_eq!(usual.enough_room(5), 20_000);
        usual.note(1_000_000_000);
        assert!(usual.enough_room(5) < 23_000);
    }
}
