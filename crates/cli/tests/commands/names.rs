//! A network whose hosts have names, in a namespace with a name server that never answers.

use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use serde_json::Value;

use crate::rig::{Running, Shell, eventually};

const FOLDER_VARIABLE: &str = "NAME_FILES_UNDER_TEST";
const SET_UP: &str = r#"ip link set lo up && for file in hosts resolv.conf; do
    mount --bind "$NAME_FILES_UNDER_TEST/$file" "/etc/$file" || exit; done && exec "$@""#;

#[test]
fn a_new_leader_serves_though_no_name_can_be_looked_up_any_more() {
    run_in_a_namespace("names::in_the_namespace");
}

#[test]
fn a_wallet_needs_a_name_server_only_once_and_a_host_may_have_an_ipv6_address() {
    run_in_a_namespace("names::wallets_in_the_namespace");
}

#[test]
fn a_phone_with_only_ipv6_is_served_by_named_hosts() {
    run_in_a_namespace("names::ipv6_in_the_namespace");
}

#[test]
fn a_node_whose_name_means_loopback_says_so() {
    run_in_a_namespace("names::loopback_in_the_namespace");
}

#[test]
fn a_tower_serves_without_its_private_address_and_takes_it_once_it_is_there() {
    run_in_a_namespace("names::late_address_in_the_namespace");
}

fn run_in_a_namespace(test: &str) {
    let files = Shell::new();
    fs::write(files.path("hosts"), "127.0.0.1 a.test b.test c.test\n").unwrap();
    fs::write(files.path("resolv.conf"), "nameserver 127.0.0.53\n").unwrap();
    let mut inside = Command::new("unshare");
    inside.args(["--map-root-user", "--net", "--mount", "sh", "-c", SET_UP, "sh"]);
    inside.arg(std::env::current_exe().unwrap()).env(FOLDER_VARIABLE, files.path(""));
    let output = inside.args(["--exact", test, "--ignored"]).output().unwrap();
    let said = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap()).concat();
    assert!(said.contains("1 passed"), "{said}");
}

#[test]
#[ignore = "the test above runs it"]
fn in_the_namespace() {
    let Ok(files) = std::env::var(FOLDER_VARIABLE) else { return };
    let (shell, _silent) = (Shell::new(), UdpSocket::bind("127.0.0.53:53").unwrap());
    let mut nodes = start_nodes(&shell, "a.test\nb.test\nc.test");

    fs::write(format!("{files}/hosts"), "").unwrap();
    let leader = format!("relay-0.{}", serving_leader(&shell));
    nodes.retain(|(_, name)| *name != leader);
    assert_ne!(format!("relay-0.{}", serving_leader(&shell)), leader);
}

#[test]
#[ignore = "a test above runs it"]
fn wallets_in_the_namespace() {
    let Ok(files) = std::env::var(FOLDER_VARIABLE) else { return };
    let (shell, _silent) = (Shell::new(), UdpSocket::bind("127.0.0.53:53").unwrap());
    let mut nodes = start_nodes(&shell, "a.test\nb.test\n[0::1] ::1");
    let directory =
        fs::read_to_string(shell.path("tallyfern-data/hosts/::1/directory.toml")).unwrap();
    fs::write(shell.path("tallyfern-data/directory.toml"), &directory).unwrap();
    assert!(directory.contains("\"[::1]:"), "{directory}");
    // Whichever leads now needs the replica on the IPv6 host.
    nodes.retain(|(_, name)| name != "relay-0.1");
    shell.ok("wallet new -w alice --relay 0 --wait 90");
    shell.ok("wallet new -w bob --relay 0 --wait 90");

    fs::write(format!("{files}/hosts"), "").unwrap();
    shell.ok(&format!("wallet pay -w alice {} 500 --wait 90", shell.invoice("bob")));
    shell.ok("wallet sync -w alice --wait 90");
    shell.fails(
        "wallet new -w carol --relay 0 --wait 2",
        1,
        "no name server has answered for \"a.test:",
    );
}

#[test]
#[ignore = "a test above runs it"]
fn ipv6_in_the_namespace() {
    let Ok(files) = std::env::var(FOLDER_VARIABLE) else { return };
    let shell = Shell::new();
    let _nodes = start_nodes(&shell, "a.test\nb.test\nc.test");
    let directory = shell.path("tallyfern-data/directory.toml");
    fs::copy(shell.path("tallyfern-data/directory-0.toml"), directory).unwrap();
    fs::write(format!("{files}/hosts"), "::1 a.test b.test c.test\n").unwrap();
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 500 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
}

#[test]
#[ignore = "a test above runs it"]
fn loopback_in_the_namespace() {
    let Ok(_) = std::env::var(FOLDER_VARIABLE) else { return };
    let (shell, path) = (Shell::new(), "tallyfern-data/hosts/a.test/config/relay-0.0.toml");
    fs::write(shell.path("hosts.txt"), "a.test\nb.test\nc.test").unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key");
    fs::write(shell.path(path), shell.read(path).replace("0.0.0.0:", "a.test:")).unwrap();
    let mut replica = shell.start_with_progress(&format!("relay --config {path}"));
    let line = replica.read_until("a.test:");
    assert!(line.contains("means loopback") && line.contains("127.0.0.1:"), "{line}");
}

#[test]
#[ignore = "a test above runs it"]
fn late_address_in_the_namespace() {
    let Ok(_) = std::env::var(FOLDER_VARIABLE) else { return };
    let shell = Shell::new();
    fs::write(shell.path("hosts.txt"), "a.test 10.0.0.1\nb.test\nc.test").unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --relays 1");
    let mut tower =
        shell.start_with_progress("tower --config tallyfern-data/hosts/a.test/config/tower-0.toml");
    tower.read_until("the admin interface cannot listen on 10.0.0.1:");
    tower.read_until("the tower is up");
    let added = Command::new("ip").args(["addr", "add", "10.0.0.1/32", "dev", "lo"]).status();
    assert!(added.unwrap().success());
    eventually(|| {
        let status = shell.command("status --json").output().unwrap().stdout;
        let report = &serde_json::from_slice::<Value>(&status).unwrap()["groups"][0]["towers"][0];
        report["status"].as_object().map(drop).ok_or(report.to_string())
    });
}

fn start_nodes(shell: &Shell, hosts: &str) -> Vec<(Running, String)> {
    fs::write(shell.path("hosts.txt"), hosts).unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --block-ms 200");
    let hosts = fs::read_dir(shell.path("tallyfern-data/hosts")).unwrap();
    let configs = hosts.flat_map(|host| fs::read_dir(host.unwrap().path().join("config")).unwrap());
    let nodes = Vec::from_iter(configs.map(|config| {
        let path = config.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let role = name.split(['-', '.']).next().unwrap();
        (shell.start(&format!("{role} --config '{}'", path.display())), name)
    }));
    eventually(|| shell.feed("deploy start --ssh true", ""));
    nodes
}

/// Waits until relay 0 has the chain's tip, and links to every tower and to the other relay.
fn serving_leader(shell: &Shell) -> u64 {
    eventually(|| {
        let status = shell.command("status --json").output().unwrap().stdout;
        let relay = &serde_json::from_slice::<Value>(&status).unwrap()["relays"][0];
        let place = relay["leader"].as_u64().ok_or(relay.to_string())?;
        let leader = &relay["replicas"][place as usize]["status"]["leader"];
        let serves = leader["is_fresh"] == true
            && leader["towers_unreached"][0].is_null()
            && leader["peers"][0]["is_linked"] == true;
        serves.then_some(place).ok_or(leader.to_string())
    })
}
