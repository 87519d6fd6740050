//! What one relay's phones are paying one payee: the letters that wait, and the payments that have
//! been allowed and have no letter yet. It is kept only while their room is being judged, so that a
//! mailbox is added up once for many offers.

use std::collections::BTreeMap;

use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, Height, PaymentHash, PhoneId, RelayId};

use super::Mailboxes;
use crate::timing::FORECAST_BLOCKS;

/// For each relay. Beyond it, a payment is judged only beside the letters.
const MAX_EXPECTED: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Forecasts {
    all: BTreeMap<(RelayId, PhoneId), Forecast>,
    expected: BTreeMap<RelayId, usize>,
}

#[derive(Default)]
struct Forecast {
    amounts: BTreeMap<PaymentHash, Amount>,
    /// Wide, as a peer can make up any amounts.
    sum: u128,
    expected: usize,
    made_at: Height,
}

impl Forecast {
    fn set(&mut self, face: Face, is_in: bool) {
        self.sum -= u128::from(self.amounts.remove(&face.hash).unwrap_or(0));
        if is_in {
            self.amounts.insert(face.hash, face.amount);
            self.sum += u128::from(face.amount);
        }
    }
}

impl Forecasts {
    pub fn set(&mut self, pair: (RelayId, PhoneId), face: Face, is_waiting: bool) {
        self.all.get_mut(&pair).into_iter().for_each(|it| it.set(face, is_waiting));
    }
}

impl Mailboxes {
    /// What `payee` has coming from `origin`, beside the payment with this hash.
    pub fn coming(
        &mut self,
        pair: (RelayId, PhoneId),
        beside: PaymentHash,
        height: Height,
    ) -> Amount {
        if !self.forecasts.all.contains_key(&pair) {
            let mut forecast = Forecast { made_at: height, ..Forecast::default() };
            let waiting = self.of(pair.1).filter(|it| it.origin == pair.0 && it.is_waiting());
            waiting.for_each(|it| forecast.set(it.letter.face, true));
            if forecast.amounts.is_empty() {
                return 0;
            }
            self.forecasts.all.insert(pair, forecast);
        }
        let forecast = &self.forecasts.all[&pair];
        let own = forecast.amounts.get(&beside).copied().unwrap_or(0);
        Amount::try_from(forecast.sum - u128::from(own)).unwrap_or(Amount::MAX)
    }

    /// For a payment that has been allowed after a look at what is `coming`.
    pub fn expect(&mut self, pair: (RelayId, PhoneId), face: Face, height: Height) {
        let Forecasts { all, expected } = &mut self.forecasts;
        let count = expected.entry(pair.0).or_default();
        if *count < MAX_EXPECTED {
            let forecast =
                all.entry(pair).or_insert(Forecast { made_at: height, ..<_>::default() });
            forecast.set(face, true);
            (*count, forecast.expected) = (*count + 1, forecast.expected + 1);
        }
    }

    /// Once a block. What was expected and never saved is forgotten with them.
    pub fn forget_old_forecasts(&mut self, height: Height) {
        let Forecasts { all, expected } = &mut self.forecasts;
        for (pair, old) in all.extract_if(.., |_, it| height >= it.made_at + FORECAST_BLOCKS) {
            expected.entry(pair.0).and_modify(|it| *it -= old.expected);
        }
    }
}
