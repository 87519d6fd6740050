//! An operator's steps that fail, or that come with no `apply` between them.

use std::net::{TcpListener, TcpStream};
use std::{fs, io, thread};

use rustix::process::{Pid, Signal, kill_process};
use tallyfern_net::own_loopback;

use crate::installing::REMOTE_SHELL;
use crate::rig::{Rehearsal, Shell, assert_all_end, eventually};

const QUICK: &str = "--replicas 1 --block-ms 100 --penalty-window 40";

/// The columns of a node's line in `deploy list`, from its public address on.
fn addresses(shell: &Shell, node: &str) -> Vec<String> {
    let list = shell.ok("deploy list");
    let line = list.lines().find(|line| line.starts_with(node)).unwrap();
    line.split_whitespace().filter(|it| it.contains(':')).map(String::from).collect()
}

fn host_of(shell: &Shell, node: &str) -> String {
    addresses(shell, node)[0].split(':').next().unwrap().into()
}

fn process_of(shell: &Shell, node: &str) -> i32 {
    let host = host_of(shell, node);
    shell.read(&format!("tallyfern-data/hosts/{host}/logs/{node}.pid")).parse().unwrap()
}

fn tunnel(from: &str, to: String) {
    let listener = TcpListener::bind(from).unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&to) else { continue };
            let (mut near_too, mut far_too) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut near_too, &mut far_too));
            thread::spawn(move || io::copy(&mut &far, &mut &near));
        }
    });
}

#[test]
fn a_tower_does_not_move_while_a_mate_that_has_yet_to_move_answers_through_a_tunnel() {
    let shell = Rehearsal::start(&format!("{QUICK} --relays 1"));
    let [first, second, third] = [6, 7, 8].map(|it| shell.host(it));
    for host in [&first, &second, &third] {
        shell.ok(&format!("deploy host {host}"));
    }
    let step = |tower, host| {
        shell.feed(&format!("deploy move-tower {tower} {host} --key signing.key"), "")
    };
    let old = addresses(&shell, "tower-0").pop().unwrap();
    eventually(|| step("tower-0", &first));
    // The same tower can be sent elsewhere, as its first new host may turn out to be dead.
    eventually(|| step("tower-0", &third));
    tunnel(&addresses(&shell, "tower-0").pop().unwrap(), old);
    let said = eventually(|| match step("tower-1", &second) {
        Err(said) if said.contains("cannot be spared") => Err(said),
        said => Ok(said),
    });
    assert!(said.clone().is_err_and(|it| it.contains("tower-0 has yet to move")), "{said:?}");
}

#[test]
fn a_host_is_not_forgotten_while_a_tower_that_has_moved_still_runs_there() {
    let shell = Rehearsal::start(&format!("{QUICK} --relays 1"));
    let list = shell.ok("deploy list");
    let is_alone = |it: &&str| {
        let host = format!(" {}:", host_of(&shell, it));
        list.lines().filter(|line| line.contains(&host)).count() == 1
    };
    let tower = ["tower-0", "tower-1", "tower-2", "tower-3"].into_iter().find(is_alone).unwrap();
    let (old, process) = (host_of(&shell, tower), process_of(&shell, tower));
    shell.ok(&format!("deploy host {}", shell.host(6)));
    let line = format!("deploy move-tower {tower} {} --key signing.key", shell.host(6));
    eventually(|| shell.feed(&line, ""));
    shell.fails(&format!("deploy forget-host {old}"), 1, "still runs on");
    shell.ok("deploy apply");
    assert_all_end(&[process]);
    shell.ok(&format!("deploy forget-host {old}"));
}

#[test]
fn a_relay_is_removed_only_without_coins_and_is_then_stopped_with_everything() {
    let shell = Rehearsal::start(QUICK);
    let process = process_of(&shell, "relay-1.0");
    for step in ["drain", "retire"] {
        eventually(|| shell.feed(&format!("deploy {step} relay-1 --key signing.key"), ""));
        shell.ok("deploy apply");
    }
    eventually(|| match shell.feed("deploy remove relay-1", "").expect_err("it has its coins") {
        said if said.contains("to withdraw") => Ok(()),
        said => Err(said),
    });
    assert!(shell.feed("status", "").unwrap_or_else(|it| it).contains("nothing left, apart from"));
    let bank = crate::month::bank();
    shell.ok(&format!("deploy withdraw relay-1 all {bank} --id last --key signing.key"));
    eventually(|| shell.feed("status", ""));
    shell.ok("deploy remove relay-1");
    let said = shell.ok("deploy stop --force");
    assert!(said.contains("Stopping relay-1.0"), "{said}");
    assert_all_end(&[process]);
}

#[test]
fn a_step_that_fails_over_the_settings_has_changed_nothing() {
    let shell = Shell::new();
    fs::write(shell.path("hosts.txt"), "a.example\nb.example\nc.example\n").unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key");
    let plan = shell.read("tallyfern-data/deployment.toml");
    fs::write(shell.path("tallyfern-data/settings.toml"), "[relay]\nmax_rooom = 5\n").unwrap();
    for step in ["add-relay", "add-group --share-sites", "drain relay-0"] {
        shell.fails(&format!("deploy {step} --key signing.key"), 1, "max_rooom");
        assert!(shell.read("tallyfern-data/deployment.toml") == plan, "{step} has been taken");
    }
}

/// A deployment on three hosts, and the name of a spare one. None has been given anything.
fn with_a_spare_host() -> (Shell, String) {
    let (shell, [hosts @ .., spare]) = (Shell::new(), [(); 4].map(|()| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    fs::write(shell.path("remote.sh"), REMOTE_SHELL).unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --first-port 0");
    shell.ok(&format!("deploy host {spare}"));
    (shell, spare)
}

#[test]
fn a_dead_host_with_no_nodes_does_not_keep_the_others_from_being_stopped() {
    let (shell, spare) = with_a_spare_host();
    let script = format!("[ \"$1\" != {spare} ] || exit 255\n{REMOTE_SHELL}");
    fs::write(shell.path("remote.sh"), script).unwrap();
    let said = shell.ok("deploy stop --force --ssh 'sh remote.sh'");
    assert!(said.contains(&format!("Skipped {spare}")), "{said}");
    assert!(shell.read("done.log").contains("stop tallyfern-chain.0.service"));
}

#[test]
fn another_networks_host_that_was_added_by_mistake_is_left_alone_and_can_be_forgotten() {
    let (shell, spare) = with_a_spare_host();
    fs::write(shell.path("hosts.txt"), format!("{spare}\n{}\n{}", own_loopback(), own_loopback()))
        .unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key b.key --data b --first-port 0");
    shell.fails(
        &format!("deploy apply {spare} --data b --ssh 'sh remote.sh'"),
        1,
        "exit status: 9",
    );
    shell.ok("deploy stop --force --ssh 'sh remote.sh'");
    let done = shell.read("done.log");
    assert!(!done.contains(&format!("{spare} stop")), "{done}");
    shell.ok(&format!("deploy forget-host {spare} --ssh 'sh remote.sh'"));
}

#[test]
fn a_list_of_nodes_that_lacks_a_serving_relay_is_not_trusted() {
    let shell = Rehearsal::start(&format!("{QUICK} --relays 1"));
    fs::create_dir(shell.path("support")).unwrap();
    fs::copy(shell.path("tallyfern-data/nodes.toml"), shell.path("support/nodes.toml")).unwrap();
    shell.ok("deploy add-relay --key signing.key");
    shell.ok("deploy add-group --share-sites --key signing.key");
    shell.ok("deploy apply");
    eventually(|| shell.feed("status", ""));

    let ask = |line: &str| {
        let answer = shell.command(&format!("{line} --data support")).output().unwrap();
        (answer.status.code(), String::from_utf8(answer.stdout).unwrap())
    };
    let (code, said) = ask("status");
    assert!(code == Some(1) && said.contains("knows relay-1"), "{said}");
    assert!(said.contains("knows tower-4") && !said.contains("knows tower-3"), "{said}");
    let (code, said) = ask("payment 0123456789abcdef");
    assert!(code == Some(2) && !said.contains("has been stopped"), "{said}");
}

/// Gives the chain's disks too.
fn with_a_block(replicas: u8) -> (Rehearsal, Vec<std::path::PathBuf>) {
    let shell = Rehearsal::start(&format!("--block-ms 100 --relays 1 --replicas {replicas}"));
    let disks = |host| {
        ["chain", "data/chain.1", "data/chain.2"]
            .map(|it| shell.path(&format!("tallyfern-data/hosts/{}/{it}", shell.host(host))))
    };
    let disks = Vec::from_iter((2..=5).flat_map(disks).filter(|it| it.exists()));
    assert_eq!(disks.len(), usize::from(replicas));
    eventually(|| {
        let status: serde_json::Value =
            serde_json::from_str(&shell.feed("status --json", "")?).unwrap();
        let height = status["groups"][0]["towers"][0]["status"]["height"].as_u64();
        height.filter(|&it| it > 0).ok_or_else(|| format!("no tower has a block: {status}"))
    });
    (shell, disks)
}

#[test]
fn a_chain_that_has_lost_its_disk_is_not_started_while_all_nodes_are_down() {
    for replicas in [1, 3] {
        let (shell, disks) = with_a_block(replicas);
        shell.ok("deploy stop --force");
        disks.iter().for_each(|disk| fs::remove_dir_all(disk).unwrap());
        shell.fails("deploy start chain", 1, "has no data of the chain");
    }
}

#[test]
fn a_chain_of_one_replica_becomes_three_and_can_then_lose_its_first_disk() {
    let (shell, disks) = with_a_block(1);
    shell.ok("wallet new -w alice --wait 90");
    shell.ok("wallet new -w bob --wait 90");
    let bob = shell.invoice("bob");
    shell.ok("deploy replicate-chain --key signing.key");
    shell.fails("deploy replicate-chain --key signing.key", 1, "three replicas already");
    shell.ok("deploy apply");
    shell.ok(&format!("wallet pay -w alice {bob} 500 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
    shell.ok("deploy restart chain");
    shell.ok("deploy stop chain.0");
    shell.fails("deploy stop chain.1", 1, "cannot be spared");
    fs::remove_dir_all(&disks[0]).unwrap();
    shell.ok("wallet new -w carol --wait 90");
    shell.ok("deploy start chain.0");
    eventually(|| shell.feed("deploy stop chain.1", ""));
    shell.ok(&format!("wallet pay -w carol {bob} 500 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_001_000);
}

#[test]
fn a_chain_that_has_lost_its_disk_is_not_started_beside_running_nodes() {
    let (shell, disks) = with_a_block(1);
    let disk = disks[0].clone();
    shell.ok("deploy stop chain --force");
    fs::rename(&disk, shell.path("chain's disk")).unwrap();
    for command in ["apply", "start", "restart chain"] {
        shell.fails(&format!("deploy {command}"), 1, "has no data of the chain");
    }
    fs::rename(shell.path("chain's disk"), &disk).unwrap();
    shell.ok("deploy apply");
}

/// It is the only relay's, which has used 60% of it.
struct FillingTower;

impl tallyfern_admin::Source for FillingTower {
    async fn status(&self) -> anyhow::Result<tallyfern_admin::Role> {
        Ok(serde_json::from_value(serde_json::json!({
            "role": "tower", "id": 0, "group": 0, "directory_serial": 0, "height": 1,
            "is_fresh": true, "is_writable": true, "is_refilled": true, "open_cases": 0,
            "records": 1, "record_bytes": 60 << 20, "fullest_relay_bytes": 60 << 20,
            "quota_bytes": 100 << 20, "relay_quota_bytes": 100 << 20,
            "breaches": tallyfern_admin::Breaches::default(),
        }))?)
    }
}

#[test]
fn no_relay_is_added_whose_share_of_the_towers_is_in_use() {
    let shell = crate::rig::Shell::new();
    let hosts = [0, 1, 2].map(|_| tallyfern_net::own_loopback().to_string());
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    shell.ok("deploy init hosts.txt --key signing.key --rehearsal --relays 1");
    let config = |host| shell.path(&format!("tallyfern-data/hosts/{host}/config/tower-0.toml"));
    let config = hosts.iter().map(config).find(|it| it.exists()).unwrap();
    let config: tallyfern_tower::Config = tallyfern_wire::config::read_toml(&config).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let folder = shell.path("");
    shell.fails("deploy add-relay --key signing.key", 1, "no tower of group-0 answers");
    let _tower = runtime.block_on(tallyfern_admin::serve(config.admin, &folder, FillingTower));
    shell.fails("deploy add-relay --key signing.key", 1, "has 60 MiB at tower-0");
    shell.fails("deploy add-relay --key signing.key", 1, "max_relay_mib");
    fs::write(shell.path("tallyfern-data/settings.toml"), "[tower]\nmax_relay_mib = 90").unwrap();
    shell.ok("deploy add-relay --key signing.key");
}

#[test]
fn a_relay_is_added_while_one_tower_is_down_and_its_mates_have_restarted() {
    after_all_but_one_tower_start(|_| ()).ok("deploy add-relay --key signing.key");
}

#[test]
fn no_relay_is_added_while_one_tower_is_down_and_a_mate_has_an_empty_disk() {
    let shell = after_all_but_one_tower_start(|shell| {
        fs::remove_dir_all(crate::old_disks::on_some_host(shell, "data/tower-1")).unwrap()
    });
    shell.fails("deploy add-relay --key signing.key", 1, "has heard from all its mates");
}

fn after_all_but_one_tower_start(while_stopped: impl FnOnce(&Rehearsal)) -> Rehearsal {
    let shell = Rehearsal::start(&format!("{QUICK} --relays 1"));
    shell.ok("deploy stop --force group-0");
    while_stopped(&shell);
    for tower in ["tower-0", "tower-1", "tower-2"] {
        // It starts the tower, and waits in vain until that has heard from the fourth.
        shell.feed(&format!("deploy start {tower} --wait 1"), "").ok();
    }
    eventually(|| {
        let status = shell.feed("status --json", "").unwrap_or_else(|said| said);
        if status.matches("is_refilled").count() == 3 { Ok(()) } else { Err(status) }
    });
    shell
}

#[test]
fn a_restart_brings_back_a_pair_whose_member_is_dead_or_hangs() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    let signal = |node, signal| {
        kill_process(Pid::from_raw(process_of(&shell, node)).unwrap(), signal).unwrap();
    };
    let await_problem = |words: &str| {
        eventually(|| {
            let page = String::from_utf8(shell.command("status").output().unwrap().stdout).unwrap();
            if page.contains(words) { Ok(()) } else { Err(page) }
        });
    };
    signal("relay-0.0", Signal::KILL);
    await_problem("has marked relay-0.0 as away");
    // It commits after the mark.
    shell.ok("wallet new -w alice --wait 90");
    shell.fails("deploy restart relay-0.1 --wait 1", 1, "cannot be spared");

    signal("relay-0.1", Signal::STOP);
    await_problem("relay-0.2 knows no leader");
    shell.fails("deploy restart relay-0.2 --wait 1", 1, "cannot be spared");
    shell.ok("deploy restart relay-0.1");

    signal("relay-0.2", Signal::KILL);
    await_problem("relay-0.1 knows no leader");
    let said = shell.ok("deploy restart relay-0");
    assert!(said.starts_with("Restarting relay-0.2"), "{said}");
    eventually(|| shell.feed("status", ""));
}
