//! When a phone dials again the towers that it has dialled in vain.
//!
//! A tower that is silent from overload stays so for as long as its group's phones keep dialling it.

use crate::backoff::spread_ms;
use crate::parts::towers::requests::Errand;
use crate::timing::REDIAL_BACKOFF;

/// R19: the direct tries of two pairs of groups follow each other with no rest.
const QUICK_CALLS: u32 = 4;
/// Rests leave a claim time for at least this many more calls.
pub(crate) const CALLS_LEFT: u64 = 16;

/// For one errand, so that a new record waits for nothing.
#[derive(Default)]
pub(crate) struct Redials {
    errand: Errand,
    calls: u32,
    called_ms: u64,
    rest_ms: u64,
}

impl Redials {
    pub fn is_resting(&self, errand: Errand, now_ms: u64, longest_ms: u64) -> bool {
        errand == self.errand && now_ms < self.called_ms + self.rest_ms.min(longest_ms)
    }

    /// `lot` differs between phones.
    pub fn on_call(&mut self, errand: Errand, now_ms: u64, lot: u8) {
        let calls = if errand == self.errand { self.calls.saturating_add(1) } else { 1 };
        let slow = calls.checked_sub(QUICK_CALLS);
        let rest_ms = slow.map_or(0, |slow| spread_ms(REDIAL_BACKOFF.doubled_ms(slow), lot));
        *self = Self { errand, calls, called_ms: now_ms, rest_ms };
    }

    /// A relay can have as many questions answered as it likes.
    pub fn on_quorum(&mut self, is_upload: bool) {
        if is_upload || !self.errand.is_upload() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rest_holds_back_no_first_try_no_new_record_and_no_claim_near_its_deadline() {
        let claim = |state| Errand { claim: Some(state), penalties: None };
        let mut redials = Redials::default();
        for _ in 0..QUICK_CALLS {
            assert!(!redials.is_resting(claim(1), 0, u64::MAX));
            redials.on_call(claim(1), 0, 0);
        }
        assert!(redials.is_resting(claim(1), 1000, u64::MAX));
        assert!(!redials.is_resting(claim(1), 1000, 1000));
        assert!(!redials.is_resting(claim(2), 1000, u64::MAX));
    }
}
