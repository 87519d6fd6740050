//! Pauses that double with each failure.

#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    first_ms: u64,
    longest_ms: u64,
}

impl Backoff {
    pub const fn between(first_ms: u64, longest_ms: u64) -> Self {
        assert!(0 < first_ms && first_ms <= longest_ms);
        Self { first_ms, longest_ms }
    }

    pub fn at_least(self, ms: u64) -> Self {
        Self { first_ms: ms.clamp(self.first_ms, self.longest_ms), ..self }
    }

    pub fn doubled_ms(self, times: u32) -> u64 {
        self.first_ms.saturating_mul(2u64.saturating_pow(times)).min(self.longest_ms)
    }

    /// The pause that follows one of `last_ms`, which is 0 before the first.
    pub fn next_ms(self, last_ms: u64) -> u64 {
        (2 * last_ms).clamp(self.first_ms, self.longest_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_doubles_up_to_its_bound_however_many_failures_there_are() {
        let backoff = Backoff::between(100, 500);
        assert_eq!(
            [0, 1, 2, 3, u32::MAX].map(|it| backoff.doubled_ms(it)),
            [100, 200, 400, 500, 500]
        );
        assert_eq!([0, 100, 400, 500].map(|it| backoff.next_ms(it)), [100, 200, 500, 500]);
    }
}
