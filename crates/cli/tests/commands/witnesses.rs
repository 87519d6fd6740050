//! Groups of four towers, as `deploy` makes them.

use std::fs;

use tallyfern_wire::directory::Directory;

use crate::installing::files_in;
use crate::rig::{Rehearsal, Shell, eventually};

fn group_sizes(shell: &Shell) -> Vec<usize> {
    let files = files_in(&shell.path("tallyfern-data/hosts"));
    let file = files.iter().find(|it| it.ends_with("directory.toml")).unwrap();
    let directory = Directory::read(file, None).unwrap();
    assert!(directory.group_ids().all(|group| directory.has_witnesses(group)));
    directory.group_ids().map(|group| directory.group(group).count()).collect()
}

#[test]
fn a_network_gets_groups_of_three_only_on_three_sites() {
    let shell = Shell::new();
    fs::write(shell.path("hosts.txt"), "a.test\nb.test\nc.test").unwrap();
    let said = shell.ok("deploy init hosts.txt --key three.key --data three");
    assert!(said.contains("In a group of three towers"), "{said}");
    fs::write(shell.path("hosts.txt"), "a.test\nb.test\nc.test\nd.test").unwrap();
    shell.ok("deploy init hosts.txt --key signing.key --towers 12");
    assert_eq!(group_sizes(&shell), [4, 4, 4]);
    shell.ok("deploy add-group --key signing.key");
    assert_eq!(group_sizes(&shell), [4, 4, 4, 4]);
}

#[test]
fn a_group_of_four_pays_with_one_tower_down_and_spares_no_second() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1 --towers 4");
    assert_eq!(group_sizes(&shell), [4]);
    for wallet in ["alice", "bob"] {
        shell.ok(&format!("wallet new -w {wallet} --wait 90"));
    }
    eventually(|| shell.feed("deploy stop tower-1", ""));
    shell.fails("deploy stop tower-2", 1, "tower-");
    shell.ok(&format!("wallet pay -w alice {} 2500 --wait 90", shell.invoice("bob")));
    shell.sync_until("bob", |_| shell.statuses("bob") == ["received"]);
}
