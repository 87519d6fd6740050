//! The demo's story, and what it leaves behind.

use rustix::process::Signal;

use crate::rig::{Shell, assert_all_end};

fn assert_no_files_left(shell: &Shell) {
    let left: Vec<_> = shell.path("").read_dir().unwrap().collect();
    assert!(left.is_empty(), "{left:?}");
}

#[test]
fn the_demo_delivers_refunds_punishes_and_moves() {
    let shell = Shell::new();
    let story = shell.ok("demo");
    let mut rest = story.as_str();
    let payments = ["SAVED", "RECEIVED 25,000", "DELIVERED", "REFUNDED"];
    let breach = ["PUNISHED", "MOVES", "his 125,000", "RECEIVED 9,000", "DELIVERED"];
    for step in payments.into_iter().chain(breach) {
        rest =
            rest.split_once(step).unwrap_or_else(|| panic!("no {step} in its place:\n{story}")).1;
    }
    assert_no_files_left(&shell);
}

#[test]
fn an_interrupted_demo_stops_all_that_it_started() {
    let shell = Shell::new();
    let mut demo = shell.start("demo");
    demo.read_until("processes are up");
    let nodes = demo.children();
    assert_eq!(demo.stop(Signal::INT).code(), Some(1));
    assert_all_end(&nodes);
    assert_no_files_left(&shell);
}
