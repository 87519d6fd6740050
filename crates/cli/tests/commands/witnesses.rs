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
fn on_three_sites_a_group_gets_a_fifth_tower_if_its_phones_would_depend_on_one_site() {
    let shell = Shell::new();
    fs::write(shell.path("hosts.txt"), "a.test\nb.test\nc.test").unwrap();
    shell.fails("deploy init hosts.txt --key signing.key --towers 4", 1, "give --towers 5 or 8");
    let said = shell.ok("deploy init hosts.txt --share-sites --key signing.key");
    assert!(said.contains("While that site is down"), "{said}");
    (0..4).for_each(|_| drop(shell.ok("deploy add-group --share-sites --key signing.key")));
    assert_eq!(group_sizes(&shell), [5, 4, 4, 4, 5]);
}

/// Each site is lost in turn, and phones of every group pay and collect meanwhile.
fn assert_no_site_is_needed(options: &str, phones: usize) -> Rehearsal {
    let shell = Rehearsal::plan_on(&[2, 3, 4], &format!("--block-ms 300 --relays 1 {options}"));
    shell.ok("deploy apply");
    let each = |work: &(dyn Fn(usize) + Sync)| {
        std::thread::scope(|scope| (0..phones).for_each(|n| drop(scope.spawn(move || work(n)))))
    };
    shell.ok("wallet new -w payer --wait 90");
    each(&|n| drop(shell.ok(&format!("wallet new -w p{n} --wait 90"))));
    for (round, site) in (1..).zip([2, 3, 4].map(|it| shell.host(it))) {
        eventually(|| shell.feed("status", ""));
        shell.ok(&format!("deploy stop --force {site}"));
        for n in 0..phones {
            let invoice = shell.invoice(&format!("p{n}"));
            shell.ok(&format!("wallet pay -w payer {invoice} 10 --id {round}{n} --wait 90"));
        }
        let due = 1_000_000 + 10 * round;
        each(&|n| drop(shell.sync_until(&format!("p{n}"), |it| it["spendable"] == due)));
        shell.ok("deploy start");
    }
    shell
}

#[test]
fn a_lone_group_on_three_sites_pays_without_any_one_of_them() {
    let shell = assert_no_site_is_needed("", 1);
    eventually(|| shell.feed(&format!("deploy stop {}", shell.host(2)), ""));
}

#[test]
fn four_groups_of_four_on_three_sites_pay_without_any_one_of_them() {
    let shell = assert_no_site_is_needed("--towers 16", 10);
    // Without the first, the second and the fourth would share phones, and they need the same site.
    let step = "deploy retire-group 0 --key signing.key";
    eventually(|| match shell.feed(step, "").unwrap_err() {
        said if said.contains("first give it a fifth tower") => Ok(()),
        said => Err(said),
    });
}

#[test]
fn no_site_gets_two_towers_of_a_group_unless_the_operator_asks_for_that() {
    let shell = Shell::new();
    let hosts = "a.test site=a\nb.test site=b\nc.test site=c\nd.test site=c\n";
    fs::write(shell.path("hosts.txt"), hosts).unwrap();
    for towers in ["", "--towers 8"] {
        let line = format!("deploy init hosts.txt --key signing.key {towers}");
        shell.fails(&line, 1, "needs 4 sites, and there are 3");
        assert!(!shell.path("signing.key").exists() && !shell.path("tallyfern-data").exists());
    }
    fs::write(shell.path("hosts.txt"), format!("{hosts}e.test site=e\n")).unwrap();
    shell.fails("deploy init hosts.txt --key signing.key --towers 5", 1, "needs 5 sites");
    shell.ok("deploy init hosts.txt --key signing.key");
    for change in ["add-tower 0", "add-group --on a.test,b.test,c.test,e.test,d.test"] {
        shell.fails(&format!("deploy {change} --key signing.key"), 1, "needs 5 sites");
        assert_eq!(group_sizes(&shell), [4]);
    }
    shell.ok("deploy add-tower 0 --share-sites --key signing.key");
    assert_eq!(group_sizes(&shell), [5]);
    // That was no consent to more, and nor are sites that are named later.
    assert!(shell.ok("deploy host e.test --site a").contains("While that site is down"));
    shell.fails("deploy add-group --key signing.key", 1, "needs 4 sites, and there are 3");
}

#[test]
fn on_four_sites_every_group_has_four_towers() {
    let shell = Shell::new();
    fs::write(shell.path("hosts.txt"), "a.test\nb.test\nc.test\nd.test").unwrap();
    shell.ok("deploy init hosts.txt --key signing.key --towers 12");
    assert_eq!(group_sizes(&shell), [4, 4, 4]);
    shell.ok("deploy add-group --key signing.key");
    assert_eq!(group_sizes(&shell), [4, 4, 4, 4]);
}

#[test]
fn a_group_of_four_pays_with_one_tower_down_and_spares_no_second() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1");
    assert_eq!(group_sizes(&shell), [4]);
    for wallet in ["alice", "bob"] {
        shell.ok(&format!("wallet new -w {wallet} --wait 90"));
    }
    eventually(|| shell.feed("deploy stop tower-1", ""));
    shell.fails("deploy stop tower-2", 1, "tower-");
    shell.ok(&format!("wallet pay -w alice {} 2500 --wait 90", shell.invoice("bob")));
    shell.sync_until("bob", |_| shell.statuses("bob") == ["received"]);
}
