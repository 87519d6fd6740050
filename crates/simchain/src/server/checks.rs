//! Broadcasts of the very same transaction share one script check, so that three towers' copies of
//! a penalty cost one. None waits for work that it would not have had to do itself.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bitcoin::Wtxid;
use tallyfern_chain::Rejection;

type Verdict = Result<(), Rejection>;

/// By wtxid, which fixes the witnesses too, and through the outpoints all that is spent.
#[derive(Default)]
pub(super) struct Checks(Mutex<HashMap<Wtxid, Arc<OnceLock<Verdict>>>>);

/// One broadcast's use of them. Its verdicts are kept until it ends.
pub(super) struct Visit {
    checks: Arc<Checks>,
    begun: Mutex<Vec<Wtxid>>,
}

impl Visit {
    pub fn new(checks: Arc<Checks>) -> Self {
        Self { checks, begun: Mutex::default() }
    }

    pub fn check(&self, wtxid: Wtxid, check: impl FnOnce() -> Verdict) -> Verdict {
        let begin = || {
            lock(&self.begun).push(wtxid);
            Arc::default()
        };
        let verdict = lock(&self.checks.0).entry(wtxid).or_insert_with(begin).clone();
        verdict.get_or_init(check).clone()
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let mut checks = lock(&self.checks.0);
        lock(&self.begun).iter().for_each(|wtxid| _ = checks.remove(wtxid));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn a_verdict_is_shared_and_a_check_that_is_under_way_holds_up_no_other() {
        let (checks, [a, slow]) = (Arc::<Checks>::default(), [1, 2].map(|it| Wtxid::hash(&[it])));
        let [first, second] = [(); 2].map(|()| Visit::new(checks.clone()));
        assert_eq!(first.check(a, || Err(Rejection::Empty)), Err(Rejection::Empty));
        let meanwhile = || second.check(a, || unreachable!("it has been checked"));
        assert_eq!(first.check(slow, meanwhile), Err(Rejection::Empty));
        drop((first, second));
        assert!(lock(&checks.0).is_empty());
    }
}
