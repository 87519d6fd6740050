//! One replica's clock is wrong.

use std::time::{Duration, SystemTime};

use crate::deploying::status;
use crate::rig::{Rehearsal, eventually};

const DAY: Duration = Duration::from_secs(86_400);

#[test]
fn a_leader_with_a_wrong_clock_books_into_no_other_day() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/promises/shift_clock.c");
    let mut build = shell.command_of("cc");
    assert!(build.args(["-shared", "-fPIC", "-o", "shift.so", source]).status().unwrap().success());
    let date = |time| humantime::format_rfc3339(time).to_string()[..10].to_owned();
    let (first, last) = (date(SystemTime::now()), date(SystemTime::now() + DAY));
    let paid_in = |period: &str| {
        let books = eventually(|| shell.feed(&format!("books --json {period}"), ""));
        serde_json::from_str::<serde_json::Value>(&books).unwrap()["period"]["paid_in"]
            .as_u64()
            .unwrap()
    };
    let in_other_days = || paid_in("") - paid_in(&format!("--from {first} --to {last}"));
    let before = in_other_days();

    for days in [-2, 400] {
        let mut restart = shell.command("deploy restart relay-0.0");
        restart.env("LD_PRELOAD", shell.path("shift.so"));
        restart.env("SHIFT_CLOCK_S", (days * 86_400).to_string());
        assert!(restart.output().unwrap().status.success());
        eventually(|| match status(&shell)["relays"][0]["leader"].as_u64() {
            Some(0) => Ok(()),
            Some(other) => Err(shell.ok(&format!("deploy restart relay-0.{other}"))),
            None => Err("no replica leads".into()),
        });
        let due = paid_in("") + 5_000_000;
        shell.ok("deploy fund relay-0 5000000");
        eventually(|| (paid_in("") == due).then_some(()).ok_or("it is not booked".into()));
        assert_eq!(in_other_days(), before, "with a clock that is off by {days} days");
    }

    // Fast clocks leave a row in the future, as one alone did under 0.7.0. It holds nothing back.
    let mut restart = shell.command("deploy restart relay-0");
    restart
        .env("LD_PRELOAD", shell.path("shift.so"))
        .env("SHIFT_CLOCK_S", (400 * 86_400).to_string());
    assert!(restart.output().unwrap().status.success());
    shell.ok("deploy restart relay-0");
    let due = paid_in("") + 5_000_000;
    shell.ok("deploy fund relay-0 5000000");
    eventually(|| (paid_in("") == due).then_some(()).ok_or("it is not booked".into()));
    assert_eq!(in_other_days(), before, "once the clocks are right again");
}
