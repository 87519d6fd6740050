//! Hosts that stand in sites.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use serde_json::{Value, json};
use tallyfern_deploy::deployment::Deployment;

use crate::rig::{Rehearsal, Shell, eventually};

/// Three sites of three hosts, listed site by site.
fn nine_hosts() -> String {
    let host = |site: &str, number| format!("{site}{number}.example site={site}\n");
    ["a", "b", "C"].iter().flat_map(|site| (1..=3).map(move |it| host(site, it))).collect()
}

#[track_caller]
fn assert_families_are_apart(shell: &Shell) {
    let deployment = Deployment::open(&shell.path("tallyfern-data")).unwrap();
    for node in deployment.nodes() {
        let family = deployment.shape().family_of(node);
        let sites = Vec::from_iter(family.iter().map(|&it| deployment.site(it).unwrap()));
        assert!(BTreeSet::from_iter(&sites).len() >= family.len().min(3), "{node}");
        let beside = sites.iter().filter(|&&it| Some(it) == deployment.site(node)).count();
        assert!(beside <= family.len().div_ceil(3), "{node}");
    }
}

#[test]
fn no_command_gives_a_site_two_of_a_family_while_another_has_none() {
    let shell = Shell::new();
    for (hosts, cause) in [
        (nine_hosts().replace("site=C", "site=b"), "3 sites are needed"),
        (nine_hosts() + "d.example", "d.example has no site"),
        (nine_hosts() + "d.example east", "line 10"),
        (nine_hosts() + "d.example site=", "not a site's name"),
        (nine_hosts() + "d.example site=a site=b", "nor site=NAME"),
        (nine_hosts() + "d.example site=chain", "a site cannot be called chain"),
        (nine_hosts() + "d.example Site=Relay-0", "a site cannot be called relay-0"),
        (nine_hosts() + "a site=b", "a site cannot be called a,"),
    ] {
        fs::write(shell.path("hosts.txt"), hosts).unwrap();
        shell.fails("deploy init hosts.txt --key signing.key", 1, cause);
    }
    fs::write(shell.path("hosts.txt"), nine_hosts()).unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --relays 6 --towers 9");
    assert_families_are_apart(&shell);
    let line = |command: &str| format!("deploy {command} --key signing.key");
    shell.ok(&line("add-group --share-sites"));
    for (command, cause) in [
        ("add-group --on a1.example,b1.example,a2.example,c1.example", "site a would have two"),
        ("add-group --on a1.example,b1.example,c1.example", "name 4 or 5 hosts"),
        ("add-tower 0", "group-0 has 5 towers"),
        ("move-tower 0 b2.example", "site b would have two nodes of group-0"),
    ] {
        shell.fails(&line(command), 1, cause);
    }
    shell.ok("deploy host d1.example 10.0.0.4");
    shell.fails(&line("add-tower 1"), 1, "d1.example has no site");
    shell.ok("deploy host d1.example --site d");
    shell.ok("deploy host a1.example 10.0.0.1");
    assert!(shell.ok(&line("add-tower 1")).contains("on d1.example"));
    assert!(shell.ok("deploy list").contains("10.0.0.4:"), "it has lost its private address");
    assert_families_are_apart(&shell);
}

/// Who needs each site.
fn needs(shell: &Shell) -> Value {
    let status = shell.command("status --json").output().unwrap().stdout;
    let status: Value = serde_json::from_slice(&status).unwrap();
    let need = |it: &Value| (it["name"].as_str().unwrap().to_owned(), it["needed_by"].clone());
    json!(BTreeMap::from_iter(status["sites"].as_array().unwrap().iter().map(need)))
}

#[track_caller]
fn await_needs(shell: &Shell, expected: Value) {
    eventually(|| match needs(shell) {
        needs if needs == expected => Ok(()),
        needs => Err(needs.to_string()),
    });
}

/// The relay is on the first three hosts, and a tower on each.
fn rehearsal_in(sites: [&str; 4]) -> Rehearsal {
    let shell = Rehearsal::plan("--block-ms 200 --relays 1");
    for (number, site) in (2..).zip(sites) {
        shell.ok(&format!("deploy host {} --site {site}", shell.host(number)));
    }
    shell.ok("deploy add-tower 0 --key signing.key");
    shell
}

#[test]
fn status_names_what_an_older_deployment_has_put_into_one_site() {
    let shell = rehearsal_in(["a", "b", "b", "c"]);
    shell.ok("deploy apply");
    await_needs(&shell, json!({"a": [], "b": ["chain", "relay-0"], "c": []}));
    let page = eventually(|| shell.feed("status", ""));
    assert!(
        page.contains("no: chain, relay-0 would stop") && page.contains("2 of 2    yes"),
        "{page}"
    );
}

#[test]
fn a_lost_site_is_rebuilt_towers_first_and_can_then_be_done_without() {
    let shell = rehearsal_in(["a", "b", "c", "c"]);
    shell.ok("deploy apply");
    shell.ok("deploy add-relay --key signing.key");
    assert_families_are_apart(&shell);
    shell.ok("deploy apply");
    let bob = shell.alice_and_bob();
    let whole = json!({"a": [], "b": [], "c": []});
    await_needs(&shell, whole.clone());

    shell.ok("deploy stop --force c");
    for number in [4, 5] {
        let disks = format!("tallyfern-data/hosts/{}/data", shell.host(number));
        fs::remove_dir_all(shell.path(&disks)).unwrap();
    }
    let all = ["chain", "relay-0", "relay-1", "group-0"];
    await_needs(&shell, json!({"a": all, "b": all, "c": []}));
    shell.ok(&format!("wallet pay -w alice {bob} 500 --wait 90"));

    shell.fails("deploy replace-site d", 1, "no site with nodes");
    let said = shell.ok("deploy replace-site C");
    assert!(said.rfind("Starting tower-").unwrap() < said.find("Starting relay-").unwrap());
    await_needs(&shell, whole);
    shell.ok("deploy stop b");
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);

    // A tower may move within its site, and to none that has two.
    shell.ok("deploy start b");
    let line = |tower| format!("deploy move-tower {tower} {} --key signing.key", shell.host(4));
    shell.fails(&line(1), 1, "would have two nodes of group-0");
    eventually(|| shell.feed(&line(0), ""));
    assert_families_are_apart(&shell);
}
