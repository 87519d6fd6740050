//! A network whose hosts have names, in a namespace with a name server that never answers.

use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use serde_json::Value;

use crate::rig::{Shell, eventually};

const FOLDER_VARIABLE: &str = "NAME_FILES_UNDER_TEST";
const SET_UP: &str = r#"ip link set lo up && for file in hosts resolv.conf; do
    mount --bind "$NAME_FILES_UNDER_TEST/$file" "/etc/$file" || exit; done && exec "$@""#;

#[test]
fn a_new_leader_serves_though_no_name_can_be_looked_up_any_more() {
    let files = Shell::new();
    fs::write(files.path("hosts"), "127.0.0.1 a.test b.test c.test\n").unwrap();
    fs::write(files.path("resolv.conf"), "nameserver 127.0.0.53\n").unwrap();
    let mut inside = Command::new("unshare");
    inside.args(["--map-root-user", "--net", "--mount", "sh", "-c", SET_UP, "sh"]);
    inside.arg(std::env::current_exe().unwrap()).env(FOLDER_VARIABLE, files.path(""));
    let output = inside.args(["--exact", "names::in_the_namespace", "--ignored"]).output().unwrap();
    let said = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap()).concat();
    assert!(said.contains("1 passed"), "{said}");
}

#[test]
#[ignore = "the test above runs it"]
fn in_the_namespace() {
    let Ok(files) = std::env::var(FOLDER_VARIABLE) else { return };
    let (shell, _silent) = (Shell::new(), UdpSocket::bind("127.0.0.53:53").unwrap());
    fs::write(shell.path("hosts.txt"), "a.test\nb.test\nc.test").unwrap();
    shell.ok("deploy init hosts.txt --key signing.key --block-ms 200");
    let hosts = fs::read_dir(shell.path("tallyfern-data/hosts")).unwrap();
    let configs = hosts.flat_map(|host| fs::read_dir(host.unwrap().path().join("config")).unwrap());
    let mut nodes = Vec::from_iter(configs.map(|config| {
        let path = config.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let role = name.split('-').next().unwrap();
        (shell.start(&format!("{role} --config '{}'", path.display())), name)
    }));
    eventually(|| shell.feed("deploy start --ssh true", ""));

    fs::write(format!("{files}/hosts"), "").unwrap();
    let leader = format!("relay-0.{}", serving_leader(&shell));
    nodes.retain(|(_, name)| *name != leader);
    assert_ne!(format!("relay-0.{}", serving_leader(&shell)), leader);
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
