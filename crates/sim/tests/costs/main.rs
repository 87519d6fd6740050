//! What servers do for one payment, in counts that have no noise.
//!
//! Each count is held at its best so far. If your change lowers one, lower its limit too.

mod diaries;
mod links;
mod relays;
mod towers;
mod traffic;
mod wakes;

/// Each of `counts` has its name, its total and its limit for one payment.
#[track_caller]
fn assert_within_limits(payments: usize, counts: &[(&str, u64, f64)]) {
    let mut passed = Vec::new();
    for &(name, total, limit) in counts {
        let each = total as f64 / payments as f64;
        println!("{each:9.2} {name}, of at most {limit}");
        passed.extend((each > limit).then_some(name));
    }
    assert!(passed.is_empty(), "a payment now takes more {passed:?}");
}
