//! The last few results of a pure function, kept beside stored data without being part of it.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Mutex, PoisonError};

/// A copy starts empty, and all are equal.
pub(crate) struct Memo<K, V, const KEPT: usize>(Mutex<VecDeque<(K, V)>>);

impl<K: PartialEq, V: Copy, const KEPT: usize> Memo<K, V, KEPT> {
    pub fn get(&self, key: K, compute: impl FnOnce() -> V) -> V {
        let mut kept = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&(_, value)) = kept.iter().find(|(known, _)| *known == key) {
            return value;
        }
        let value = compute();
        kept.truncate(KEPT - 1);
        kept.reserve_exact(1);
        kept.push_front((key, value));
        value
    }
}

impl<K, V, const KEPT: usize> Default for Memo<K, V, KEPT> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K, V, const KEPT: usize> Clone for Memo<K, V, KEPT> {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl<K, V, const KEPT: usize> PartialEq for Memo<K, V, KEPT> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<K, V, const KEPT: usize> Eq for Memo<K, V, KEPT> {}

impl<K, V, const KEPT: usize> fmt::Debug for Memo<K, V, KEPT> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Memo")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_results_are_not_computed_again() {
        let (memo, mut computed) = (Memo::<u8, u8, 2>::default(), Vec::new());
        for key in [1, 2, 1, 3, 2, 1] {
            let compute = || {
                computed.push(key);
                key * 10
            };
            assert_eq!(memo.get(key, compute), key * 10);
        }
        assert_eq!(computed, [1, 2, 3, 1]);
    }
}
