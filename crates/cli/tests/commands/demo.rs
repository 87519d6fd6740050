//! The demo's story, and what it leaves behind.

use rustix::process::Signal;

use crate::rig::{Shell, assert_all_end, wait_for_page};

fn assert_no_files_left(shell: &Shell) {
    let left: Vec<_> = shell.path("").read_dir().unwrap().collect();
    assert!(left.is_empty(), "{left:?}");
}

#[test]
fn the_demo_delivers_refunds_punishes_and_moves() {
    let shell = Shell::new();
    let story = shell.ok("demo");
    let mut rest = story.as_str();
    let payments = ["0712 345678", "SAVED", "RECEIVED 25,000", "DELIVERED", "REFUNDED"];
    let breach = ["PUNISHED", "MOVES", "his 125,000", "RECEIVED 9,000", "DELIVERED"];
    for step in payments.into_iter().chain(breach).chain(["2,550 is FUNDED", "for a tray of eggs"])
    {
        rest =
            rest.split_once(step).unwrap_or_else(|| panic!("no {step} in its place:\n{story}")).1;
    }
    assert_no_files_left(&shell);
}

#[test]
fn the_dashboard_of_a_demo_that_stays_shows_its_payments_and_its_penalty() {
    let shell = Shell::new();
    let mut demo = shell.start("demo --stay");
    let link = demo.dashboard_link();
    demo.read_until("until Ctrl-C");
    // Two payments and six notes are delivered.
    wait_for_page(&link, &[">2 of 2<", ">4 of 4<", ">1 of 1<", ">penalized<", ">8 in "]);
    let page = wait_for_page(&link, &["tallyfern relays drain"]);
    let advice = page.split_once("tallyfern relays drain").unwrap().1;
    let advice = advice.split(['`', '<']).next().unwrap();
    assert!(shell.ok(&format!("relays drain{advice}")).contains("Every node has the change"));
    let nodes = demo.children();
    assert!(demo.stop(Signal::INT).success());
    assert_all_end(&nodes);
    assert_no_files_left(&shell);
}

#[test]
fn up_serves_a_dashboard_and_one_that_runs_apart_outlives_the_cluster() {
    let shell = Shell::new();
    shell.fails("dashboard", 1, "has no cluster");
    let mut up = shell.start("up --relays 1 --block-ms 200");
    wait_for_page(&up.dashboard_link(), &["All is well"]);
    let mut apart = shell.start("dashboard");
    let link = apart.dashboard_link();
    wait_for_page(&link, &["All is well"]);
    drop(up);
    wait_for_page(&link, &["no leader", "no quorum", "The chain does not answer"]);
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
