//! `deploy` with a `deployment.toml` that lacks the latest changes.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tallyfern_deploy::deployment::{Deployment, PlanCopy};
use tallyfern_net::own_loopback;

use crate::installing::{REMOTE_SHELL, files_in};
use crate::rig::{Rehearsal, Shell, eventually};

const STATE: &str = "tallyfern-data/deployment.toml";

fn copy(shell: &Shell, from: &str, to: &str) {
    let mut copy = Command::new("cp");
    assert!(copy.current_dir(shell.path("")).args(["-r", from, to]).status().unwrap().success());
}

#[test]
fn every_command_refuses_an_old_file_and_the_relays_go_on() {
    let shell = Rehearsal::start("--block-ms 200");
    copy(&shell, STATE, "old.toml");
    fs::create_dir(shell.path("backup")).unwrap();
    for name in ["deployment.toml", "directory-0.toml"] {
        copy(&shell, &format!("tallyfern-data/{name}"), "backup");
    }
    shell.ok("deploy add-relay --key signing.key");
    shell.ok("deploy apply");
    let list = shell.ok("deploy list");

    // Only the running nodes can tell this one.
    for command in ["apply", "start", "restart", "stop relay-0.0", "fund relay-0 50000"] {
        shell.fails(&format!("deploy {command} --data backup"), 1, "tower-0 has directory 1");
    }
    copy(&shell, "old.toml", STATE);
    let changes =
        ["add-relay", "add-tower 0", "drain 0"].map(|it| format!("{it} --key signing.key"));
    let others = ["apply", "apply relay-0", "start", "restart", "stop --force", "host 127.0.0.9"];
    let said = Vec::from_iter(
        others
            .into_iter()
            .chain(changes.iter().map(|it| &**it))
            .map(|it| shell.feed(&format!("deploy {it}"), "")),
    );
    shell.ok("deploy fetch");
    for said in said {
        assert!(said.unwrap_err().contains("is outdated: it ends at directory 0"));
    }
    assert_eq!(shell.ok("deploy list"), list);
    assert_eq!(shell.ok("deploy apply"), "Done.\n");
    eventually(|| shell.feed("status", ""));
}

/// Two operators each have the folder, and hosts that are reached by a remote shell.
#[test]
fn the_hosts_refuse_a_folder_that_lacks_a_change_or_has_gone_another_way() {
    let (shell, hosts) = (Shell::new(), [0, 1, 2, 3].map(|_| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    fs::write(shell.path("remote.sh"), format!("echo Welcome\n{REMOTE_SHELL}")).unwrap();
    shell.ok("deploy init hosts.txt --key signing.key --first-port 0");
    // As 0.2.0 wrote it.
    let text = shell.read(STATE).replacen("version = 5", "version = 1", 1);
    let lines = Vec::from_iter(
        text.lines().filter(|line| !line.starts_with("edits") && !line.starts_with("[settings")),
    );
    fs::write(shell.path(STATE), lines.join("\n")).unwrap();
    fs::remove_dir_all(shell.path("tallyfern-data/hosts")).unwrap();
    let line =
        |command: &str, data: &str| format!("deploy {command} --data {data} --ssh 'sh remote.sh'");
    // It installs, and then this shell starts no node.
    let applies = |data| shell.fails(&line("apply", data), 1, "exit status: 9");
    let is_refused = |data, cause| {
        let on_hosts = || {
            let files = hosts.iter().flat_map(|host| files_in(&shell.path(host)));
            Vec::from_iter(files.map(|it| (it.metadata().unwrap().modified().unwrap(), it)))
        };
        let before = (on_hosts(), shell.read("done.log"));
        for command in ["apply", "start", "restart", "stop --force"] {
            shell.fails(&line(command, data), 1, cause);
        }
        assert_eq!((on_hosts(), shell.read("done.log")), before);
    };
    let (ours, theirs) = ("tallyfern-data", "theirs");
    copy(&shell, ours, theirs);

    // A change that leaves the directory as it is.
    shell.ok(&format!("deploy host {} {}", hosts[3], own_loopback()));
    applies(ours);
    is_refused(theirs, "has changes that it lacks");
    assert!(shell.ok(&line("fetch", theirs)).contains("Took the plan"));
    assert_eq!(shell.ok(&line("list", theirs)), shell.ok("deploy list"));

    shell.ok("deploy add-relay --key signing.key");
    shell.ok(&line("add-tower 0 --share-sites --key signing.key", theirs));
    applies(theirs);
    is_refused(ours, "has another directory 1");
    shell.ok(&line("fetch", ours));
    assert!(shell.ok(&line("fetch", ours)).contains("No host"));
    let folders = ["config", "systemd"].map(|it| hosts.iter().map(move |host| (host, it)));
    for (host, name) in folders.into_iter().flatten() {
        let files = files_in(&shell.path(&format!("{ours}/hosts/{host}/{name}")));
        let is_discarded = |it: &PathBuf| it.to_string_lossy().contains("relay-2");
        assert_eq!(files.into_iter().find(is_discarded), None, "`apply` would install it");
    }
    shell.ok("deploy add-relay --key signing.key");
    applies(ours);

    // Hosts that 0.2.0 installed have only their directory to show.
    hosts.iter().for_each(|it| fs::remove_file(shell.path(it).join("deployment.sealed")).unwrap());
    is_refused(theirs, "has directory 2");
    shell.ok("deploy init hosts.txt --key other.key --data other --first-port 0");
    is_refused("other", "belongs to another network");
}

/// The hosts have `max_disk_mib = 77`, and a copy of the folder from before has `earlier`.
fn with_a_later_setting(earlier: &str) -> Shell {
    let (shell, hosts) = (Shell::new(), [0, 1, 2].map(|_| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    let prologue = "echo Welcome; [ ! -e only ] || grep -qxF $1 only || exit 255";
    fs::write(shell.path("remote.sh"), format!("{prologue}\n{REMOTE_SHELL}")).unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --first-port 0");
    set(&shell, "tallyfern-data", earlier);
    copy(&shell, "tallyfern-data", "theirs");
    set(&shell, "tallyfern-data", "max_disk_mib = 77");
    shell.fails(APPLY, 1, INSTALLED);
    shell
}

const APPLY: &str = "deploy apply --ssh 'sh remote.sh'";
/// It installs, and then the remote shell starts no node.
const INSTALLED: &str = "exit status: 9";

/// While no other host answers.
fn apply_to_only(shell: &Shell, tower: u32, data: &str) {
    let hosts = Vec::from_iter(shell.read("hosts.txt").lines().map(String::from));
    fs::write(shell.path("only"), &hosts[shell.place_of(&format!("tower-{tower}"), &hosts)])
        .unwrap();
    shell.fails(&format!("{APPLY} tower-{tower} --data {data}"), 1, INSTALLED);
    fs::remove_file(shell.path("only")).unwrap();
}

fn set(shell: &Shell, data: &str, line: &str) {
    fs::write(shell.path(data).join("settings.toml"), format!("[tower]\n{line}")).unwrap();
}

#[test]
fn a_setting_leaves_the_hosts_only_if_the_operator_says_so() {
    let shell = with_a_later_setting("");
    shell.fails(&format!("{APPLY} --data theirs"), 1, "max_disk_mib = 77");
    fs::remove_file(shell.path("tallyfern-data/settings.toml")).unwrap();
    shell.fails(APPLY, 1, "max_disk_mib = 77");
    set(&shell, "tallyfern-data", "max_disk_mib = \"default\"");
    shell.fails(APPLY, 1, INSTALLED);
    set(&shell, "tallyfern-data", "");
    shell.fails(APPLY, 1, INSTALLED);
}

/// Takes the newest plan to the second folder and applies it. Gives tower 0's `max_disk_mib` then.
fn quota_after_a_fetch(shell: &Shell) -> Option<u32> {
    let fetched = shell.ok("deploy fetch --data theirs --ssh 'sh remote.sh'");
    assert!(fetched.contains("Took the plan"), "{fetched}");
    shell.fails(&format!("{APPLY} --data theirs"), 1, INSTALLED);
    let hosts = shell.read("hosts.txt");
    let config = shell.path(hosts.lines().next().unwrap()).join("config/tower-0.toml");
    tallyfern_tower::Config::read(config).unwrap().max_disk_mib.map(Into::into)
}

#[test]
fn a_plan_is_fetched_with_its_settings() {
    let shell = with_a_later_setting("max_disk_mib = 5");
    assert_eq!(quota_after_a_fetch(&shell), Some(77));
    assert!(shell.read("theirs/settings-outdated.toml").contains("max_disk_mib = 5"));
}

#[test]
fn a_setting_that_was_taken_back_does_not_return_with_a_fetch() {
    let shell = with_a_later_setting("max_disk_mib = 5");
    set(&shell, "tallyfern-data", "max_disk_mib = \"default\"");
    shell.fails(APPLY, 1, INSTALLED);
    assert_eq!(quota_after_a_fetch(&shell), None);
}

#[test]
fn a_host_that_lags_does_not_vouch_for_an_old_setting() {
    let shell = with_a_later_setting("max_disk_mib = 77");
    set(&shell, "tallyfern-data", "max_disk_mib = 100");
    shell.fails(&format!("{APPLY} tower-1"), 1, INSTALLED);
    assert_eq!(quota_after_a_fetch(&shell), Some(100));
}

#[test]
fn a_plan_that_has_no_settings_is_fetched_with_those_of_its_hosts() {
    for (later, applied_to, expected) in
        [("77", "", Some(77)), ("100", "tower-1", Some(100)), ("\"default\"", "", None)]
    {
        let shell = with_a_later_setting("max_disk_mib = 5");
        set(&shell, "tallyfern-data", &format!("max_disk_mib = {later}"));
        shell.fails(&format!("{APPLY} {applied_to}"), 1, INSTALLED);
        let secret = Deployment::open(&shell.path("theirs")).unwrap().shape().secret;
        // As 0.6.2 wrote it.
        for host in shell.read("hosts.txt").lines() {
            let path = format!("{host}/deployment.sealed");
            let mut copy = PlanCopy::open(&shell.read(&path), &secret).unwrap();
            let is_old =
                |it: &&str| !it.starts_with("[settings") && !it.starts_with("max_disk_mib");
            let lines = Vec::from_iter(copy.deployment.lines().filter(is_old));
            copy.deployment = lines.join("\n").replacen("version = 3", "version = 2", 1);
            fs::write(shell.path(&path), copy.seal(&secret)).unwrap();
        }
        assert_eq!(quota_after_a_fetch(&shell), expected);
    }
}

#[test]
fn an_old_value_of_a_setting_does_not_replace_a_later_one() {
    let shell = with_a_later_setting("max_disk_mib = 5");
    let said = shell.feed(&format!("{APPLY} --data theirs"), "").unwrap_err();
    assert!(!said.contains(INSTALLED), "the old value is back");
    assert!(said.contains("is outdated") && said.contains("max_disk_mib = 77"), "{said}");
}

#[test]
fn a_dead_hosts_successor_gets_the_settings_of_its_mates() {
    let shell = with_a_later_setting("");
    let hosts = shell.read("hosts.txt");
    let host = hosts.lines().last().unwrap();
    let apply = format!("{APPLY} --data theirs {host}");
    shell.fails(&apply, 1, "max_disk_mib = 77");
    fs::remove_dir_all(shell.path(host)).unwrap();
    let said = shell.feed(&apply, "").unwrap_err();
    assert!(!said.contains(INSTALLED), "the new host has no settings");
}

/// Two copies of the folder have each made a change, and taken it to the only host that it reached.
fn assert_hosts_that_have_parted_ways_are_brought_together(
    key: &str,
    change: impl Fn(&Shell, &str, u32),
) {
    let shell = with_a_later_setting("");
    shell.ok("deploy fetch --data theirs --ssh 'sh remote.sh'");
    for (number, data) in (0..).zip(["tallyfern-data", "theirs"]) {
        change(&shell, data, number);
        apply_to_only(&shell, number, data);
    }
    shell.fails(APPLY, 1, "is outdated");
    let fetched = shell
        .feed(&format!("deploy fetch --ssh 'sh remote.sh' {key}"), "")
        .expect("no plan can be applied");
    let said = shell.feed(APPLY, "").unwrap_err();
    assert!(said.contains(INSTALLED), "no plan can be applied: {said}");
    assert!(fetched.contains("has changes that this plan lacks"), "{fetched}");
    shell.fails(&format!("{APPLY} --data theirs"), 1, "is outdated");
}

#[test]
fn a_fetch_settles_on_one_of_two_settings_that_hosts_have() {
    assert_hosts_that_have_parted_ways_are_brought_together("", |shell, data, number| {
        set(shell, data, &format!("max_disk_mib = {}", 80 + number));
    });
}

#[test]
fn a_fetch_settles_on_one_of_two_groups_with_the_same_number() {
    assert_one_of_two_places_is_chosen("add-group --share-sites", 4);
}

#[test]
fn a_fetch_settles_on_one_of_two_relays_with_the_same_number() {
    assert_one_of_two_places_is_chosen("add-relay", 3);
}

fn assert_one_of_two_places_is_chosen(command: &str, nodes: usize) {
    assert_hosts_that_have_parted_ways_are_brought_together(
        "--key signing.key",
        |shell, data, number| {
            let hosts = shell.read("hosts.txt");
            let hosts = Vec::from_iter(hosts.lines().cycle().skip(number as usize).take(nodes));
            set(shell, data, "max_disk_mib = 77\nmax_relay_mib = 20");
            shell.ok(&format!(
                "deploy {command} --on {} --key signing.key --data {data}",
                hosts.join(",")
            ));
        },
    );
}

#[test]
fn a_fetch_settles_on_one_of_two_directories_that_hosts_have() {
    assert_hosts_that_have_parted_ways_are_brought_together(
        "--key signing.key",
        |shell, data, number| {
            shell.ok(&format!("deploy drain {number} --key signing.key --data {data}"));
        },
    );
}

#[test]
fn a_fetch_merges_a_drain_with_any_other_change() {
    for drainer in [0, 1] {
        assert_hosts_that_have_parted_ways_are_brought_together(
            "--key new.key",
            |shell, data, number| {
                if number == drainer {
                    shell.ok(&format!("deploy drain 1 --key signing.key --data {data}"));
                } else {
                    let (old, new) = (shell.path("signing.key"), shell.path("new.key"));
                    let mut deployment = Deployment::open(&shell.path(data)).unwrap();
                    deployment.rotate_authority(&old, &new, false).unwrap();
                }
            },
        );
    }
}

#[test]
fn an_outdated_copy_makes_no_new_authority() {
    let shell = with_a_later_setting("");
    let line = "deploy rotate authority --key signing.key --new-key new.key --data theirs";
    shell.fails(&format!("{line} --ssh 'sh remote.sh'"), 1, "is outdated");
    assert!(!shell.path("new.key").exists());
}

#[test]
fn an_outdated_plan_is_refused_for_a_host_that_has_missed_the_same_change() {
    let shell = with_a_later_setting("");
    shell.ok("deploy fetch --data theirs --ssh 'sh remote.sh'");
    shell.ok("policy --weight relay-0=60 --key signing.key");
    apply_to_only(&shell, 0, "tallyfern-data");
    for weight in ["relay-1=50", "relay-1=40"] {
        shell.ok(&format!("policy --weight {weight} --key signing.key --data theirs"));
    }
    shell.fails(&format!("{APPLY} tower-1 --data theirs"), 1, "is outdated");
}

#[test]
fn a_fetch_keeps_the_policy_that_most_hosts_have_beside_the_relay_of_a_longer_fork() {
    let shell = with_a_later_setting("");
    shell.ok("deploy fetch --data theirs --ssh 'sh remote.sh'");
    let directory = |data| Deployment::open(&shell.path(data)).unwrap().directory();
    shell.ok("policy --weight relay-0=60 --key signing.key");
    [0, 1].into_iter().for_each(|tower| apply_to_only(&shell, tower, "tallyfern-data"));
    set(&shell, "theirs", "max_disk_mib = 77\nmax_relay_mib = 20");
    shell.ok("policy --weight relay-0=5 --key signing.key --data theirs");
    shell.ok("deploy add-relay --key signing.key --data theirs");
    apply_to_only(&shell, 2, "theirs");
    let (ours, theirs) = (directory("tallyfern-data"), directory("theirs"));
    assert!(theirs.check_follows(&ours).is_err());

    shell.ok("deploy fetch --key signing.key --ssh 'sh remote.sh'");
    let merged = directory("tallyfern-data");
    assert_eq!((merged.policy(), merged.relays.len()), (ours.policy(), 3));
    assert_eq!([&ours, &theirs].map(|it| merged.check_follows(it)), [Ok(()), Ok(())]);
    shell.fails(APPLY, 1, INSTALLED);
}

#[test]
#[should_panic(expected = "no directory can have the changes of both")]
fn a_fetch_settles_on_one_of_two_copies_that_have_each_added_something_else() {
    assert_hosts_that_have_parted_ways_are_brought_together(
        "--key signing.key",
        |shell, data, number| {
            set(shell, data, "max_disk_mib = 77\nmax_relay_mib = 20");
            let command = ["add-relay", "add-group --share-sites"][number as usize];
            shell.ok(&format!("deploy {command} --key signing.key --data {data}"));
        },
    );
}
