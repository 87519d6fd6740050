//! A wallet on a disk of 1 MiB, in a mount namespace of its own.

use crate::rig::{SMALL_CLUSTER, Shell};

const SET_UP: &str = r#"mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit
export TALLYFERN_MARKS=$PWD/disk/marks
wallet() { "$0" wallet "$@" -w disk/w; }
fill() { cat /dev/zero >disk/fill 2>/dev/null; }
wallet new --wait 90 >/dev/null && wallet words >words || exit
"#;

/// What `script` prints.
fn on_a_small_disk(script: &str) -> String {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let mut command = shell.command_of("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &format!("{SET_UP}{script}")]);
    let output = command.arg(env!("CARGO_BIN_EXE_tallyfern")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_words_and_the_balance_can_be_read_from_a_full_or_read_only_disk() {
    let said = on_a_small_disk(
        r#"look() { for it in words balance; do wallet $it >/dev/null || echo "$1 $it"; done; }
        fill; look full; rm disk/fill
        wallet balance >/dev/null && mount -o remount,ro disk && look read-only"#,
    );
    assert!(said.is_empty(), "cannot be read:\n{said}");
}

#[test]
fn a_read_only_disk_shows_the_steps_that_a_crash_has_left_in_the_log() {
    let said = on_a_small_disk(
        r#"before=$(wallet balance)
        "$0" wallet withdraw 5000 "$(wallet deposit --offline --json | grep -o 'bcrt1[a-z0-9]*')" \
            -w disk/w >/dev/null &
        for _ in $(seq 5000); do [ "$(wallet balance)" = "$before" ] || break; done
        kill -9 $!; wait; rm -f disk/w-shm
        mount -o remount,ro disk && wallet history | grep -q withdraw || echo stale"#,
    );
    assert!(said.is_empty(), "{said}");
}

#[test]
fn a_rekey_that_fails_has_kept_the_old_key_or_says_that_it_has_not() {
    let said = on_a_small_disk(
        r#"for free in 32 40 48 64 80 96 128; do
            fill; truncate -s -${free}K disk/fill
            wallet rekey --key-file new.key <words >said 2>&1; rm disk/fill
            wallet balance >/dev/null 2>&1 || grep -q 'now encrypted' said || cat said
            wallet rekey <words >/dev/null || exit
        done"#,
    );
    assert!(said.is_empty(), "the old key is void after:\n{said}");
}
