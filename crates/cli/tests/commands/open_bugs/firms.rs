//! Payrolls, and the backups of an office.

use std::fs;
use std::os::unix::fs::symlink;

use serde_json::json;

use crate::market::numbers::Registrar;
use crate::market::rig::Market;
use crate::rig::{SMALL_CLUSTER, Shell, eventually};

#[test]
#[should_panic = "a paid row holds up another"]
fn a_paid_workers_new_name_holds_up_no_other_row() {
    let market = Market::open();
    market.ok("wallet time-to-collect -w bob 30m");
    let registrar = Registrar::open(&market);
    let pay = |options: &str| {
        let file = "Name,Phone,Amount (KES)\nBob Kamau,0712345678,12.50\nTea Stall,523456,3\n";
        market.feed(&format!("wallet pay-batch -w alice - --batch w1 --wait 90 {options}"), file)
    };
    // The stall sleeps, so its row is refunded. On a slow machine it may be rejected instead.
    let said = pay("--collect-within 15s");
    market.sync_until("bob", |it| it["spendable"] == 1_001_250);
    eventually(|| {
        market.feed("wallet sync -w alice --wait 90", "")?;
        let statuses = market.statuses("alice");
        let has_ended = statuses.iter().any(|it| it == "refunded" || it == "rejected");
        if has_ended { Ok(()) } else { Err(format!("{statuses:?} after {said:?}")) }
    });
    let entry = json!({"invoice": market.invoice("bob"), "name": "Robert Wafula"});
    registrar.desk.expect(200, "PUT /v1/numbers/0712345678", &entry);
    let said = pay("--resend");
    assert!(market.payments("alice").len() == 3, "a paid row holds up another: {said:?}");
}

#[test]
#[should_panic = "the old machine has replaced the backup"]
fn a_handed_over_office_replaces_no_later_backup() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w old --wait 90");
    shell.ok("wallet token add -w old monday --may read");
    shell.ok("wallet backup-office -w old nightly");
    let code = shell.feed("wallet heir -w new", &shell.ok("wallet words -w old")).unwrap();
    shell.ok(&format!("wallet hand-over -w old {} firm.estate --wait 90", code.trim()));
    shell.ok("wallet inherit -w new firm.estate");
    let backup = shell.path("nightly");
    fs::copy(&backup, shell.wallet_file("new").with_extension("wallet-office")).unwrap();
    shell.ok("wallet token add -w new tuesday --may read");
    shell.ok("wallet backup-office -w new nightly");

    let latest = fs::read(&backup).unwrap();
    let said = shell.feed("wallet backup-office -w old nightly", "");
    let is_kept = fs::read(&backup).unwrap() == latest;
    assert!(is_kept, "the old machine has replaced the backup: {said:?}");
}

#[test]
#[should_panic = "the other disk has the old backup"]
fn a_backup_to_a_link_reaches_its_target_or_fails() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new --wait 90");
    shell.ok("wallet token add monday --may read");
    shell.ok("wallet backup-office other-disk");
    symlink("other-disk", shell.path("link")).unwrap();
    let backup = || fs::read(shell.path("other-disk")).unwrap();
    let mondays = backup();
    shell.ok("wallet token add tuesday --may read");
    let is_refused = shell.feed("wallet backup-office link", "").is_err();
    assert!(is_refused || backup() != mondays, "the other disk has the old backup");
}
