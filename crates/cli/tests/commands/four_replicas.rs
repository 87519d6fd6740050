//! Four sites, with a replica of the chain and of every relay in each.

use std::fs;

use crate::deploying::{Phones, status, wipe};
use crate::rig::{Rehearsal, Shell};

fn sites(count: usize) -> String {
    (0..count).map(|it| format!("h{it}.example site=s{it}\n")).collect()
}

#[test]
fn four_named_sites_get_four_replicas_and_three_are_told_what_they_risk() {
    for (count, has_four) in [(3, false), (4, true), (5, true)] {
        let shell = Shell::new();
        fs::write(shell.path("hosts.txt"), sites(count)).unwrap();
        let said = shell.ok("deploy init hosts.txt --share-sites --key signing.key");
        assert_eq!(said.contains("chain.3") && said.contains("relay-1.3"), has_four, "{said}");
        assert_eq!(said.contains("after a blackout"), !has_four, "{said}");
        let cause = if has_four { "four replicas already" } else { "every site has a replica" };
        shell.fails("deploy add-replica --key signing.key", 1, cause);
    }
}

#[tokio::test]
async fn three_replicas_grow_to_four_while_phones_pay_and_then_outlast_a_blackout_and_two_disks() {
    let shell = Rehearsal::start("--block-ms 300");
    let phones = Phones::new(&shell);
    phones.pay_during(|| {
        shell.ok("deploy add-replica --key signing.key");
        shell.ok("deploy apply");
    });
    let relay = &status(&shell)["relays"][0];
    assert_eq!((relay["replicas"].as_array().unwrap().len(), &relay["slack"]), (4, &1.into()));

    shell.ok("deploy stop --force");
    let hosts = [3, 4, 5].map(|it| shell.host(it)).join(" ");
    // Its towers cannot be well without their mate.
    shell.feed(&format!("deploy start {hosts} --wait 20"), "").ok();
    let pay =
        |amount| shell.ok(&format!("wallet pay -w p0 {} {amount} --wait 90", shell.invoice("p1")));
    pay(701);
    shell.ok("deploy start");

    shell.ok("deploy stop --force relay-0.0 relay-0.1");
    ["relay-0.0", "relay-0.1"].into_iter().for_each(|node| wipe(&shell, node));
    shell.ok("deploy start");
    pay(702);
    assert_eq!((phones.settle(), shell.force_closes().await), (0, 0));
}
