//! A relay's leader that nobody outside its relay can reach, as behind a wrong firewall rule.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Running, Shell, eventually};

fn start_nodes(shell: &Shell) -> Vec<Running> {
    let configs = fs::read_dir(shell.path("tallyfern-data/config")).unwrap();
    let start = |config: fs::DirEntry| {
        let name = config.file_name().into_string().unwrap();
        let role = ["chain", "tower", "relay"].into_iter().find(|role| name.starts_with(role))?;
        Some(shell.start(&format!("{role} --config '{}'", config.path().display())))
    };
    configs.map(Result::unwrap).filter_map(start).collect()
}

fn leader(shell: &Shell) -> Result<(u64, Value), String> {
    let status = shell.command("status --json").output().unwrap().stdout;
    let status: Value = serde_json::from_slice(&status).map_err(|it| it.to_string())?;
    let relay = &status["relays"][1];
    let place = relay["leader"].as_u64().ok_or(relay.to_string())?;
    Ok((place, relay["replicas"][place as usize]["status"]["leader"].clone()))
}

/// Gives the nodes, Bob's invoice, and a socket at the leader's listed address that answers nobody.
/// While that takes connections, the followers cannot tell that the leader is hidden.
fn with_hidden_leader(shell: &Shell) -> (Vec<Running>, String, TcpListener) {
    let up = shell.up("--relays 2 --block-ms 200");
    let bob = shell.alice_and_bob();
    up.stop(Signal::TERM);
    let hide = |hidden: u64| {
        let name = format!("tallyfern-data/config/relay-1.{hidden}.toml");
        let config = shell.read(&name);
        let listen = config.lines().find(|it| it.starts_with("listen = ")).unwrap();
        let wall = TcpListener::bind(listen.split('"').nth(1).unwrap()).unwrap();
        fs::write(shell.path(&name), config.replacen(listen, "listen = '127.0.0.1:0'", 1)).unwrap();
        let (nodes, (leader, _)) = (start_nodes(shell), eventually(|| leader(shell)));
        fs::write(shell.path(&name), config).unwrap();
        (leader == hidden).then(|| (nodes, bob.clone(), wall))
    };
    // The first replica usually wins, but on a busy machine any may.
    let mut tries = [0, 0, 0, 1, 2].into_iter().cycle().take(40);
    tries.find_map(hide).expect("it never leads")
}

fn assert_bob_is_paid(shell: &Shell, bob: &str) {
    shell.ok(&format!("wallet pay -w alice {bob} 500 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
}

/// Relay 0 dials relay 1, so both the payee and the payer's relay must be carried.
#[test]
fn a_leader_that_only_its_followers_reach_serves_through_them_and_says_so() {
    let shell = Shell::new();
    let (_nodes, bob, wall) = with_hidden_leader(&shell);
    std::thread::spawn(move || wall.incoming().for_each(drop));
    assert_bob_is_paid(&shell, &bob);
    let (_, status) = eventually(|| leader(&shell));
    assert!(status["detours"].to_string().contains("dialled through its followers"), "{status}");
}

#[test]
fn a_leader_whose_public_port_refuses_gives_way() {
    let shell = Shell::new();
    let (_nodes, bob, wall) = with_hidden_leader(&shell);
    let (hidden, _) = eventually(|| leader(&shell));
    drop(wall);
    eventually(|| {
        leader(&shell).and_then(|it| (it.0 != hidden).then_some(()).ok_or("it stays".into()))
    });
    assert_bob_is_paid(&shell, &bob);
}
