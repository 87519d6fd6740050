//! `deploy apply` checks what nodes need of their hosts, before it changes any host.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::symlink;

use tallyfern_net::own_loopback;

use crate::installing::{REMOTE_SHELL, files_in};
use crate::rig::Shell;

const APPLY: &str = "deploy apply --ssh 'sh remote.sh'";
/// It installs, and then the remote shell starts no node.
const INSTALLED: &str = "exit status: 9";

fn network(options: &str) -> (Shell, [String; 3]) {
    let (shell, hosts) = (Shell::new(), [0, 1, 2].map(|_| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    fs::write(shell.path("remote.sh"), REMOTE_SHELL).unwrap();
    shell.ok(&format!("deploy init hosts.txt --share-sites --key signing.key {options}"));
    (shell, hosts)
}

#[track_caller]
fn assert_refused(shell: &Shell, hosts: &[String], cause: &str) {
    let files = || {
        let folders = hosts.iter().map(|host| shell.path(host)).filter(|it| it.exists());
        let files = folders.flat_map(|it| files_in(&it));
        Vec::from_iter(files.map(|it| (it.symlink_metadata().unwrap().modified().unwrap(), it)))
    };
    let before = files();
    shell.fails(APPLY, 1, cause);
    assert_eq!(files(), before);
}

/// From now on, the last host's name leads to the machine of the second.
fn repoint(shell: &Shell, hosts: &[String; 3]) {
    let second_name = format!("host=$1; [ $1 != {} ] || host={}", hosts[2], hosts[1]);
    fs::write(shell.path("remote.sh"), REMOTE_SHELL.replace("host=$1", &second_name)).unwrap();
}

#[test]
fn a_machine_does_not_lose_its_nodes_to_a_second_name() {
    let (shell, hosts) = network("--first-port 0");
    shell.fails(APPLY, 1, INSTALLED);
    repoint(&shell, &hosts);
    let cause = format!("{} leads to the machine of {}", hosts[2], hosts[1]);
    assert_refused(&shell, &hosts, &cause);
    shell.fails(&format!("{APPLY} {}", hosts[2]), 1, &cause);
    // As 0.6.2 installed it.
    fs::remove_file(shell.path(&hosts[1]).join("host-name")).unwrap();
    assert_refused(&shell, &hosts, &cause);
}

#[test]
fn two_names_of_a_new_machine_are_refused() {
    let (shell, hosts) = network("--first-port 0");
    repoint(&shell, &hosts);
    assert_refused(&shell, &hosts, &format!("{} and {} are one machine", hosts[1], hosts[2]));
}

#[test]
fn a_port_that_a_stranger_has_is_refused_and_one_that_the_node_has_is_not() {
    let (shell, hosts) = network("--first-port 0");
    let config = shell.path(&format!("tallyfern-data/hosts/{}/config/tower-2.toml", hosts[2]));
    let address = tallyfern_tower::Config::read(config).unwrap().listen;
    let taken = TcpListener::bind(&address).unwrap();
    assert_refused(&shell, &hosts, &format!("tower-2: cannot listen on {address:?}"));
    drop(taken);
    shell.fails(APPLY, 1, INSTALLED);

    let _taken = TcpListener::bind(&address).unwrap();
    shell.fails(APPLY, 1, INSTALLED);
    let stopped =
        REMOTE_SHELL.replace("systemctl() {", "systemctl() { [ $1 != is-active ] || return 3;");
    fs::write(shell.path("remote.sh"), stopped).unwrap();
    assert_refused(&shell, &hosts, "tower-2: cannot listen on");
}

#[test]
fn a_private_address_that_the_host_does_not_have_is_refused() {
    let (shell, hosts) = network("--first-port 0");
    shell.ok(&format!("deploy host {} 203.0.113.7", hosts[2]));
    // Only the host's own check is run, as `apply` would also dial that address.
    let folder = shell.path("root/incoming");
    fs::create_dir_all(shell.path("root")).unwrap();
    fs::rename(shell.path("tallyfern-data/hosts").join(&hosts[2]), folder).unwrap();
    let line = format!("deploy check-host '{}'", shell.path("root").display());
    shell.fails(&line, 1, "no interface of this host has that IP address");
}

#[test]
fn a_disk_that_is_a_link_must_lead_where_its_unit_can_write() {
    let (shell, hosts) = network("--first-port 0");
    let link = shell.path(&hosts[2]).join("data/tower-2");
    fs::create_dir_all(link.parent().unwrap()).unwrap();
    let hidden = tempfile::tempdir_in("/tmp").unwrap();
    symlink(hidden.path().join("disk"), &link).unwrap();
    assert_refused(&shell, &hosts, "links to nothing");
    fs::create_dir(hidden.path().join("disk")).unwrap();
    assert_refused(&shell, &hosts, "is in /tmp, where a node's unit can keep nothing");
}

#[test]
fn towers_that_share_a_disk_cannot_promise_more_than_it_holds() {
    let (shell, hosts) = network("--first-port 0 --towers 9");
    assert_refused(&shell, &hosts, "tower-0, tower-3, tower-6 share a disk");
    fs::write(shell.path("tallyfern-data/settings.toml"), "[tower]\nmax_disk_mib = 10").unwrap();
    shell.fails(APPLY, 1, INSTALLED);
}

#[test]
fn a_unit_waits_for_its_own_disk_and_may_bind_a_low_port_only_if_it_has_one() {
    let (shell, hosts) = network("--first-port 1023");
    let unit = |node| {
        shell.read(&format!("tallyfern-data/hosts/{}/systemd/tallyfern-{node}.service", hosts[0]))
    };
    let (chain, tower) = (unit("chain.0"), unit("tower-0"));
    assert!(chain.contains("\nAmbientCapabilities=CAP_NET_BIND_SERVICE\n"), "{chain}");
    assert!(!tower.contains("CAP_"), "{tower}");
    assert!(tower.contains("\nRequiresMountsFor=/opt/tallyfern/data/tower-0\n"), "{tower}");
    assert!(tower.contains("\nReadWritePaths=-/opt/tallyfern/data/tower-0\n"), "{tower}");
}

#[test]
fn a_disk_with_another_services_files_is_refused() {
    let (shell, hosts) = network("--first-port 0");
    let disk = shell.path(&hosts[2]).join("data/tower-2");
    fs::create_dir_all(disk.join("lost+found")).unwrap();
    fs::write(disk.join("customers.db"), "rows").unwrap();
    assert_refused(&shell, &hosts, r#"holds "customers.db", which is no file of a node"#);
    fs::remove_file(disk.join("customers.db")).unwrap();
    shell.fails(APPLY, 1, INSTALLED);
}

#[test]
fn two_nodes_cannot_share_a_folder() {
    let (shell, hosts) = network("--first-port 0");
    let place = shell.place_of("relay-0.2", &hosts);
    let mut towers = (0..).map(|number| format!("tower-{number}"));
    let tower = towers.find(|it| shell.place_of(it, &hosts) == place).unwrap();
    let data = shell.path(&hosts[place]).join("data");
    fs::create_dir_all(data.join(&tower)).unwrap();
    symlink(&tower, data.join("relay-0.2")).unwrap();
    assert_refused(&shell, &hosts, "are one folder");

    fs::rename(data.join("relay-0.2"), data.join("no-node")).unwrap();
    shell.fails(APPLY, 1, INSTALLED);
}
