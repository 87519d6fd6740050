//! A real deployment, on hosts that start each unit as it is written. See `tests/host`.
//!
//! Only root can give each node its own user, so for anyone else all nodes share one.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::geteuid;

use crate::installing::files_in;
use crate::releases::{checksums, renew_marks};
use crate::rig::{Hosts, MARKS, Shell, eventually, take_turn};

const TESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");

/// Their nodes are stopped when it is dropped.
pub struct Machines {
    pub shell: Shell,
    pub names: [String; 3],
    _turn: Option<TcpListener>,
}

impl Machines {
    fn new(names: [String; 3], _turn: Option<TcpListener>) -> Self {
        let shell = Shell::new();
        fs::set_permissions(shell.path(""), Permissions::from_mode(0o755)).unwrap();
        Self { shell, names, _turn }
    }

    /// With no node running yet.
    pub fn plan(options: &str) -> Self {
        let hosts = Hosts::new();
        let machines = Self::new([2, 3, 4].map(|it| hosts.get(it)), None);
        fs::write(machines.shell.path("hosts.txt"), machines.names.join("\n")).unwrap();
        machines.deploy(&format!(
            "init hosts.txt --share-sites --key signing.key --first-port 0 {options}"
        ));
        machines
    }

    /// Stopped, with 2,500 held for Bob.
    pub fn of_0_6_2() -> Self {
        Self::of_fixture("0.6.2")
    }

    fn of_fixture(name: &str) -> Self {
        let names = [1, 2, 3].map(|it| format!("127.0.62.{it}"));
        let turn = take_turn(&names[0]);
        let machines = Self::new(names, Some(turn));
        let (shell, archive) =
            (&machines.shell, format!("{TESTS}/releases/deployed/{name}.tar.xz"));
        assert!(shell.command_of("tar").args(["-xpf", &archive]).status().unwrap().success());
        renew_marks(&shell.path(MARKS));
        machines
    }

    pub fn line(words: &str) -> String {
        format!("deploy {words} --ssh \"'{TESTS}/host/ssh'\"")
    }

    #[track_caller]
    pub fn deploy(&self, words: &str) -> String {
        self.shell.ok(&Self::line(words))
    }

    pub fn path(&self, host: usize, relative: &str) -> PathBuf {
        self.shell.path("machines").join(&self.names[host]).join(relative)
    }

    /// Runs a script on the host, and tells whether it succeeded.
    pub fn run(&self, host: usize, script: &str) -> bool {
        let mut ssh = self.shell.command_of(&format!("{TESTS}/host/ssh"));
        ssh.args([&self.names[host], script]).status().unwrap().success()
    }

    pub fn each_unit(&self, host: usize, verb: &str) {
        self.run(
            host,
            &format!("for it in $(ls /etc/systemd/system); do systemctl {verb} $it; done"),
        );
    }

    fn user_of(&self, host: usize, node: &str) -> u32 {
        let id = fs::read_to_string(self.path(host, &format!("run/tallyfern-{node}.service.pid")));
        Path::new("/proc").join(id.unwrap().trim()).metadata().unwrap().uid()
    }

    /// Alice pays while Bob sleeps, and he then has `total`.
    #[track_caller]
    fn assert_a_sleeper_is_paid(&self, amount: u64, total: u64) {
        let shell = &self.shell;
        shell.ok(&format!("wallet pay -w alice {} {amount} --wait 90", shell.invoice("bob")));
        shell.sync_until("bob", |it| it["spendable"] == total);
        shell.sync_until("alice", |it| it["sending"] == 0);
        assert!(shell.statuses("alice").iter().all(|it| it == "delivered"));
        eventually(|| {
            let status = crate::deploying::status(shell);
            // An earlier release's network has yet to grow its group.
            let is_small = status["groups"][0]["towers"].as_array().unwrap().len() < 4;
            let due = Vec::from_iter(is_small.then_some("group-0 has fewer than four towers"));
            (status["problems"] == serde_json::json!(due)).then_some(()).ok_or(status.to_string())
        });
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for host in 0..self.names.len() {
            fs::remove_file(self.path(host, "dead")).ok();
            self.each_unit(host, "stop");
        }
    }
}

fn may(user: u32, access: &str, path: &Path) -> bool {
    Command::new("test").arg(access).arg(path).uid(user).gid(user).status().unwrap().success()
}

#[test]
fn a_network_that_is_deployed_by_the_manual_pays_a_sleeping_phone() {
    let machines = Machines::plan("--block-ms 300");
    machines.deploy("apply");
    machines.shell.alice_and_bob();
    machines.assert_a_sleeper_is_paid(2500, 1_002_500);

    // Root puts copies in the disks' places.
    machines.deploy("stop --force");
    let put_back = "cd /opt/tallyfern && for it in chain data/*; do \
                    cp -r $it copy && rm -r $it && chmod 755 copy && mv copy $it; done";
    assert!((0..3).all(|host| machines.run(host, put_back)));
    machines.deploy("start");
    machines.assert_a_sleeper_is_paid(70, 1_002_570);
    assert_nodes_are_kept_apart(&machines);
}

fn assert_nodes_are_kept_apart(machines: &Machines) {
    let units = files_in(&machines.path(0, "units"));
    let user = |unit: &PathBuf| {
        let text = fs::read_to_string(unit).unwrap();
        text.lines().find(|it| it.starts_with("User=")).unwrap().to_owned()
    };
    assert_eq!(BTreeSet::from_iter(units.iter().map(user)).len(), units.len());
    if geteuid().is_root() {
        let tower = machines.user_of(0, "tower-0");
        let may = |access, path| may(tower, access, &machines.path(0, path));
        assert!(may("-w", "root/data/tower-0") && may("-r", "root/config/tower-0.toml"));
        assert!(!may("-w", "root/data"));
        for path in [
            "root/data/relay-0.0",
            "root/chain",
            "root/config/relay-0.0.toml",
            "root/secrets/relay-0.0.secrets",
            "run/tallyfern-relay-0.0.service.credentials/relay-0.0.secrets",
        ] {
            assert!(machines.path(0, path).exists(), "{path}");
            assert!(!["-r", "-w", "-x"].iter().any(|access| may(access, path)), "{path}");
        }
    }
}

#[test]
fn a_network_that_is_upgraded_by_the_changelog_pays_a_sleeping_phone() {
    let machines = Machines::of_fixture("0.6.2-drained");

    for step in [
        "stop --force",
        "replicate-chain --key signing.key",
        "apply",
        "feature tickets --key signing.key",
        "feature notes --key signing.key",
        "apply",
    ] {
        machines.deploy(step);
    }
    // The earlier release has paid him 2,500 while it was drained.
    machines.assert_a_sleeper_is_paid(70, 1_002_570);
    assert_nodes_are_kept_apart(&machines);
}

#[test]
fn a_unit_may_write_where_roots_link_leads_and_a_nodes_link_is_refused() {
    let machines = Machines::plan("--block-ms 300");
    // A unit cannot see /tmp, /home or /root, and only root can write elsewhere.
    if !geteuid().is_root() {
        return;
    }
    let (disk, link) = (tempfile::tempdir_in("/var/lib").unwrap(), "root/data/chain.1");
    let link = machines.path(1, link);
    fs::create_dir_all(link.parent().unwrap()).unwrap();
    symlink(disk.path(), &link).unwrap();
    lchown(&link, Some(61_000), None).unwrap();
    machines.shell.fails(&Machines::line("apply chain"), 1, "a link that root does not own");
    assert_eq!(disk.path().metadata().unwrap().uid(), 0);

    lchown(&link, Some(0), None).unwrap();
    machines.deploy("apply chain");
    let unit = fs::read_to_string(machines.path(1, "units/tallyfern-chain.1.service")).unwrap();
    let paths = Vec::from_iter(unit.lines().filter_map(|it| it.strip_prefix("ReadWritePaths=")));
    assert_eq!(paths, ["-/opt/tallyfern/data/chain.1", &format!("\"-{}\"", disk.path().display())]);
    assert_eq!(disk.path().metadata().unwrap().uid(), machines.user_of(1, "chain.1"));
    drop(machines);
}

#[test]
fn an_upgrade_leaves_a_held_payment_its_cutoff() {
    let machines = Machines::of_0_6_2();
    let before = checksums(&machines.shell, "machines/*/root machines/*/units");
    let refusal = "relay-0.0 holds payments from before 0.7.0 (1)";
    machines.shell.fails(&Machines::line("apply"), 1, refusal);
    assert_eq!(checksums(&machines.shell, "machines/*/root machines/*/units"), before);
}

#[test]
fn an_upgrade_is_not_refused_for_a_payment_that_only_a_stale_disk_holds() {
    let machines = Machines::of_fixture("0.6.2-drained");
    machines.deploy("replicate-chain --key signing.key");
    let disk = |it: usize| machines.path(it, &format!("root/data/relay-0.{it}"));
    fs::remove_dir_all(disk(0)).unwrap();
    let archive = format!("{TESTS}/releases/deployed/0.6.2.tar.xz");
    let words = ["-xpf", &archive, "./machines/127.0.62.1/root/data/relay-0.0"];
    assert!(machines.shell.command_of("tar").args(words).status().unwrap().success());

    // An empty disk does not say that the payment has ended.
    fs::rename(disk(1), machines.path(1, "aside")).unwrap();
    fs::create_dir(disk(1)).unwrap();
    machines.shell.fails(&Machines::line("apply chain"), 1, "relay-0.0 holds payments");
    fs::remove_dir_all(disk(1)).unwrap();
    fs::rename(machines.path(1, "aside"), disk(1)).unwrap();
    machines.deploy("apply chain");
}

#[test]
fn after_a_refused_upgrade_start_starts_the_units_that_the_hosts_still_have() {
    let machines = Machines::of_0_6_2();
    machines.deploy("replicate-chain --key signing.key");
    machines.shell.fails(&Machines::line("apply"), 1, "holds payments");
    // The fixture has no program, so its nodes never get well.
    let start = machines.shell.command(&Machines::line("start --wait 1")).output().unwrap();
    let said = String::from_utf8([start.stdout, start.stderr].concat()).unwrap();
    assert!(said.contains("Starting chain on") && said.contains("Starting relay-1.2"), "{said}");
}

#[test]
fn a_start_takes_no_disk_that_has_other_files_and_a_hung_host_does_not_keep_the_others_running() {
    let machines = Machines::plan("--relays 1");
    machines.deploy("apply");
    let (disk, unit) = (machines.path(1, "root/data/relay-0.1"), "tallyfern-relay-0.1.service");
    assert!(machines.run(1, &format!("systemctl stop {unit}")));
    fs::write(disk.join("customers.db"), "rows").unwrap();
    fs::set_permissions(&disk, Permissions::from_mode(0o755)).unwrap();
    assert!(machines.run(1, &format!("systemctl start {unit}")));
    assert_eq!(disk.metadata().unwrap().mode() & 0o777, 0o755);
    assert_eq!(disk.join("customers.db").metadata().unwrap().uid(), geteuid().as_raw());

    fs::write(machines.path(0, "hung"), "").unwrap();
    let cause = format!("{} has not finished a script", machines.names[0]);
    machines.shell.fails(&Machines::line("stop --force --wait 10"), 1, &cause);
    fs::remove_file(machines.path(0, "hung")).unwrap();
    let runs =
        |host| machines.run(host, &format!("systemctl is-active tallyfern-relay-0.{host}.service"));
    assert_eq!([0, 1, 2].map(runs), [true, false, false]);
}
