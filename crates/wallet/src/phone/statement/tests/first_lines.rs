//! A clock that was fast from the start has left no leap in the history.

use super::*;

#[test]
#[should_panic(expected = "the statement lacks the first sale")]
fn a_statement_has_what_a_clock_dated_that_was_fast_from_the_first_line() {
    let mut rig = Rig::new();
    store(&mut rig, 8 * 24, 50, IncomingStage::Pending, "");
    store(&mut rig, 24, 70, IncomingStage::Pending, "");
    let closing = statement(&rig, 15, 16, "UTC").total.closing;
    assert_eq!(closing, 120, "the statement lacks the first sale");
}
