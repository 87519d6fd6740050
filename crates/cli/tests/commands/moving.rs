//! A replica moves to another machine, and its old one comes back.

use std::fs;
use std::process::Stdio;

use crate::deploying::{Phones, status};
use crate::rig::{Rehearsal, Running};

#[tokio::test]
async fn a_moved_replicas_old_machine_is_no_second_voter() {
    let shell = Rehearsal::start("--block-ms 300");
    let (phones, new) = (Phones::new(&shell), shell.host(6));
    let old = status(&shell)["relays"][0]["replicas"][1]["host"].as_str().unwrap().to_owned();
    let files = ["config/relay-0.1.toml", "secrets/relay-0.1.secrets"];
    let paths = files.map(|it| format!("tallyfern-data/hosts/{old}/{it}"));
    let texts = paths.each_ref().map(|it| shell.read(it));
    shell.ok(&format!("deploy host {new}"));
    let line = |replica: &str| format!("deploy move-replica {replica} {new} --key signing.key");
    shell.fails(&line("relay-0"), 1, "name one replica");
    phones.pay_during(|| {
        shell.ok(&line("relay-0.1"));
        shell.ok(&line("chain.0"));
        shell.fails(&line("relay-0.2"), 1, "would have two nodes of relay-0");
        shell.ok("deploy apply");
    });

    paths.iter().zip(texts).for_each(|(path, text)| fs::write(shell.path(path), text).unwrap());
    let mut ghost = shell.command(&format!("relay --config {}", paths[0]));
    let mut ghost = ghost.stderr(Stdio::piped()).spawn().unwrap();
    let mut ghost = Running::new(ghost.stderr.take().unwrap(), ghost);
    // It says so only after 10 s with no answer.
    assert!(!ghost.read_until("cannot rejoin").contains("replica recovered"));
    shell.ok("deploy stop relay-0.0");
    shell.ok(&format!("wallet pay -w p0 {} 701 --wait 90", shell.invoice("p1")));
    assert_eq!((phones.settle(), shell.force_closes().await), (0, 0));
}
