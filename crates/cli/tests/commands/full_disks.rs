//! A wallet or towers on small disks, in a mount namespace of their own.

mod offices;

use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell, eventually};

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

/// A tower refuses records with under 512 MiB free.
const APPLY_TO_FULL_TOWERS: &str = r#"for disk in "$PWD"/tallyfern-data/hosts/*/data/tower-[0-3]; do
    (cd "$disk" && mount -t tmpfs -o size=400m tmpfs "$disk" && cp -a . "$disk") || exit
done
"$0" deploy apply group-0 --wait 0"#;

#[test]
fn apply_publishes_the_directory_beside_a_full_group_once_every_node_has_it() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1");
    let is_published = || shell.read("tallyfern-data/directory.toml").contains("serial = 1");
    shell.ok("deploy add-group --key signing.key");
    shell.ok("deploy stop --force group-0");
    let mut command = shell.command_of("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", APPLY_TO_FULL_TOWERS]);
    let output = command.arg(env!("CARGO_BIN_EXE_tallyfern")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("Starting tower-2"), "{output:?}");
    shell.ok("deploy apply group-1 relay-0");
    assert!(!is_published());
    eventually(|| {
        let said = shell.feed("deploy apply --wait 1", "").unwrap_err();
        let is_done = said.matches("its disk is full").count() == 4 && is_published();
        if is_done { Ok(said) } else { Err(said) }
    });
}

#[test]
fn the_towers_of_a_full_group_are_restarted_one_at_a_time() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1");
    shell.ok("deploy stop --force group-0");
    let script = format!(
        r#"{APPLY_TO_FULL_TOWERS}
        for _ in $(seq 900); do
            said=$("$0" status | grep -e 'its disk is full' -e 'tower-.* tip')
            [ "$(echo "$said" | grep -c full)" = 4 ] && [ "$(echo "$said" | wc -l)" = 4 ] && break
            sleep .1
        done
        "$0" deploy restart group-0 && "$0" status"#
    );
    let mut command = shell.command_of("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script]);
    let output = command.arg(env!("CARGO_BIN_EXE_tallyfern")).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert_eq!(said.matches("Restarting tower-").count(), 4, "{output:?}");
    assert_eq!(said.matches("its disk is full").count(), 4, "{output:?}");
}
