//! Which file a backup replaces.

use std::fs;
use std::os::unix::fs::symlink;

use crate::rig::{SMALL_CLUSTER, Shell};

#[test]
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
    // The old machine's job runs first, and must not keep the new one out.
    ["old", "new"]
        .iter()
        .for_each(|it| _ = shell.ok(&format!("wallet backup-office -w {it} nightly")));

    let latest = fs::read(&backup).unwrap();
    // However many backups it has made elsewhere.
    (0..3).for_each(|_| _ = shell.ok("wallet backup-office -w old weekly"));
    let said = shell.feed("wallet backup-office -w old nightly", "");
    let is_kept = fs::read(&backup).unwrap() == latest;
    assert!(is_kept, "the old machine has replaced the backup: {said:?}");
    assert!(said.unwrap_err().contains("does not descend from"));
    for file in ["monthly", "nightly", "monthly"] {
        shell.ok(&format!("wallet backup-office -w new {file}"));
    }
}

#[test]
fn a_backup_to_a_link_reaches_its_target() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new --wait 90");
    shell.ok("wallet token add monday --may read");
    for (command, name) in [("backup-office", "shop.office"), ("backup", "shop.history")] {
        let (back_up, disk) = (format!("wallet {command} {name}"), shell.path(command));
        symlink(disk.join(name), shell.path(name)).unwrap();
        shell.feed(&back_up, "").expect_err("its disk is not there");
        fs::create_dir(&disk).unwrap();
        let [first, next] = [(); 2].map(|()| {
            shell.ok(&back_up);
            fs::read(disk.join(name)).unwrap()
        });
        assert!(first != next && shell.path(name).is_symlink(), "the disk has the old backup");
    }
    symlink(shell.wallet_file("default"), shell.path("wallet.history")).unwrap();
    shell.fails("wallet backup wallet.history", 1, "another kind of file");
}
