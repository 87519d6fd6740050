//! `deploy` with a `deployment.toml` that lacks the latest changes.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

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
    let text = shell.read(STATE).replacen("version = 2", "version = 1", 1);
    let lines = Vec::from_iter(text.lines().filter(|line| !line.starts_with("edits")));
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
    shell.ok(&line("add-tower 0 --key signing.key", theirs));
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
