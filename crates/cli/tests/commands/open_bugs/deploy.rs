//! Changes to a deployment.

use std::fs;

use tallyfern_net::own_loopback;

use crate::installing::REMOTE_SHELL;
use crate::rig::{Rehearsal, Shell, command_line, eventually};

/// A deployment that `remote.sh` installs in a folder for each host. It starts no node.
fn with_remote_hosts(prologue: &str) -> (Shell, [String; 4]) {
    let (shell, hosts) = (Shell::new(), [0, 1, 2, 3].map(|_| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    fs::write(shell.path("remote.sh"), format!("{prologue}\n{REMOTE_SHELL}")).unwrap();
    shell.ok("deploy init hosts.txt --key signing.key --first-port 0");
    (shell, hosts)
}

#[test]
#[should_panic = "the outdated plan is installed"]
fn an_outdated_plan_is_refused_for_a_host_that_has_missed_the_same_change() {
    let (shell, hosts) = with_remote_hosts("");
    let apply = |rest: &str| format!("deploy apply {rest} --ssh 'sh remote.sh'");
    shell.fails(&apply(""), 1, "exit status: 9");
    let mut copy = shell.command_of("cp");
    assert!(copy.args(["-r", "tallyfern-data", "theirs"]).status().unwrap().success());
    shell.ok("policy --weight relay-0=60 --key signing.key");
    shell.fails(&apply(&hosts[0]), 1, "exit status: 9");

    shell.ok("policy --weight relay-1=50 --key signing.key --data theirs");
    let plan = || fs::read(shell.path(&hosts[1]).join("deployment.sealed")).unwrap();
    let before = plan();
    let said = shell.feed(&apply(&format!("{} --data theirs", hosts[1])), "");
    assert!(plan() == before, "the outdated plan is installed: {said:?}");
}

#[test]
#[should_panic = "`fee` has stopped a sound replica"]
fn a_change_of_fee_carries_out_no_half_of_a_planned_move() {
    let shell = Rehearsal::start("--block-ms 300");
    let (old, new) = (Vec::from_iter((2..=5).map(|it| shell.host(it))), shell.host(6));
    let home = old[shell.place_of("relay-0.1", &old)].clone();
    shell.ok(&format!("deploy host {new}"));
    shell.ok("deploy apply");
    eventually(|| {
        shell.feed(&format!("deploy move-replica relay-0.1 {new} --key signing.key"), "")
    });
    let runs_on = |host: &String| {
        let config = format!("hosts/{host}/config/relay-0.1.toml");
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let mut ids = processes.filter_map(|it| it.file_name().to_str()?.parse().ok());
        ids.any(|id| command_line(id).contains(&config))
    };
    assert!(runs_on(&home));
    let said = shell.feed("deploy fee relay-1 --base 2 --ppm 1000 --key signing.key", "");
    let runs = [home, new].iter().any(runs_on);
    assert!(runs, "`fee` has stopped a sound replica: {said:?}");
}

#[test]
#[should_panic = "it has waited for the tunnel"]
fn deploy_ends_though_its_remote_shell_leaves_a_tunnel() {
    let (shell, _) = with_remote_hosts(
        "mkdir tunnel 2>/dev/null && { (sleep 20; : >closed) </dev/null >/dev/null & }",
    );
    let said = shell.feed("deploy stop --force --wait 5 --ssh 'sh remote.sh'", "");
    assert!(!shell.path("closed").exists(), "it has waited for the tunnel: {said:?}");
}
