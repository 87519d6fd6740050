//! `tallyfern scenario` on real processes.

use crate::rig::Shell;

/// Times depend on the machine, so a missed target is no failure here.
#[test]
fn a_small_breach_is_audited_and_its_figures_are_written() {
    let shell = Shell::new();
    let output = shell.command("scenario breach --scale 0.001 --out out").output().unwrap();
    let printed = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{printed}");
    assert_eq!(output.status.success(), !printed.contains("MISSED"), "{printed}");

    let written = shell.read_json("out/scenario.json");
    let figures = written["figures"].as_array().unwrap();
    let value = |name| &figures.iter().find(|figure| figure["name"] == name).unwrap()["value"];
    assert_eq!(value("breaches"), 20.0, "{printed}");
    assert_eq!(value("revoked states with a claim lock"), 6.0, "{printed}");
}
