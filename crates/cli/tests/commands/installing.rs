//! What `deploy` writes, and what it does on a host.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tallyfern_net::own_loopback;

use crate::rig::Shell;

const HOSTS: &str = "\u{feff}# ours\r\nA.example 10.0.0.1\r\n\r\nb.example\t10.0.0.2 # rack 2\r\nc.example\r\nd.example\r\n";

pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn values_of(key: &str, path: &Path) -> Vec<String> {
    let text = fs::read_to_string(path).unwrap();
    text.lines()
        .filter_map(|line| {
            Some(line.strip_prefix(key)?.strip_prefix(" = ")?.trim_matches('"').into())
        })
        .collect()
}

#[test]
fn a_host_gets_only_its_own_secrets_and_only_their_owner_can_read_them() {
    let shell = Shell::new();
    fs::write(shell.path("hosts.txt"), HOSTS).unwrap();
    let list = shell.ok("deploy init hosts.txt --key signing.key --relays 3 --towers 8");
    assert!(list.contains("a.example:7000") && list.contains("10.0.0.2:"), "{list}");
    shell.ok("deploy init hosts.txt --key other.key --data other");
    let folder = shell.path("tallyfern-data");
    let master = values_of("secret", &folder.join("deployment.toml")).remove(0);
    assert_ne!(master, values_of("secret", &shell.path("other/deployment.toml"))[0]);
    let signing = values_of("seed", &shell.path("signing.key")).remove(0);
    let mut secrets = BTreeSet::from([master.clone()]);
    for host in ["a", "b", "c", "d"].map(|name| folder.join(format!("hosts/{name}.example"))) {
        let seeds: Vec<_> = files_in(&host).iter().flat_map(|it| values_of("seed", it)).collect();
        assert_eq!(seeds.len(), BTreeSet::from_iter(&seeds).len(), "two replicas in {host:?}");
        assert!(
            files_in(&host).iter().all(|it| !fs::read_to_string(it).unwrap().contains(&master))
        );
        secrets.extend(
            seeds.into_iter().chain(files_in(&host).iter().flat_map(|it| values_of("token", it))),
        );
    }
    assert_eq!(secrets.len(), 1 + (3 + 8) + (3 + 9 + 8));
    let is_private = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o077 == 0;
    assert!(is_private(&folder) && is_private(&shell.path("signing.key")));
    for path in files_in(&folder) {
        let text = fs::read_to_string(&path).unwrap();
        assert!(!text.contains(&signing) && values_of("control", &path).is_empty(), "{path:?}");
        assert!(is_private(&path) || !secrets.iter().any(|it| text.contains(it)), "{path:?}");
    }
    let admins = values_of("listen", &files_in(&folder.join("hosts/c.example/config"))[0]);
    assert!(admins[1].starts_with("127.0.0.1:"), "with no private address it is loopback");

    for (line, cause) in [
        ("init hosts.txt --key new.key", "is in use"),
        ("init hosts.txt --key signing.key --data new", "never replaced"),
        ("init hosts.txt --key new/signing.key --data new", "outside new"),
        ("init hosts.txt --key new.key --data new --towers 6", "groups of four or five"),
        ("init hosts.txt --key new.key --data new --rehearsal", "which a.example is not"),
        ("init hosts.txt --key new.key --data new --root /usr", "a folder of its own"),
        ("init hosts.txt --key new.key --data new --root /home/pay", "is in /home, where"),
        ("init hosts.txt --key new.key --data new --root /var/tmp/pay", "is in /var/tmp, where"),
        ("init hosts.txt --key new.key --data new --first-port 65520", "past 65535"),
        ("init signing.key --key new.key --data new", "line 1"),
        ("init hosts.txt --key new.key --data new --towers 3", "groups of four or five"),
        ("init hosts.txt --key nowhere/new.key --data new", "no folder for nowhere/new.key"),
        ("host 10.0.0.400", "not a host's name"),
        ("add-relay --key hosts.txt", "the file that `deploy init` made"),
        ("fund relay-9 640,000,000", "\"relay-9\""),
        ("add-relay --key other.key", "another network"),
        ("add-relay --key signing.key --on a.example,b.example,A.example", "two nodes of relay-3"),
        ("add-tower 2 --key signing.key", "`deploy add-group` adds one"),
        ("host 'e;f'", "not a host's name"),
        ("forget-host a.example", "chain.0 is still on"),
        ("restart relay-9", "\"relay-9\""),
    ] {
        shell.fails(&format!("deploy {line}"), 1, cause);
    }
    assert!(!shell.path("new").exists() && !shell.path("new.key").exists());
    for (settings, cause) in [
        ("[relay]\nmax_rom = 5", "max_rom"),
        ("[tower]\nid = 5", "`id` cannot be set"),
        ("[tower]\nbury_blocks = 1000", "below the penalty window"),
        ("[relay]\ntrunk_balance = 5", "trunk_balance must be within"),
        ("[relay]\nmax_room = 9_000_000_000_000_000_000", "max_room must be at most"),
        ("[chain]\nmax_mempool_mib = 0", "max_mempool_mib"),
    ] {
        fs::write(folder.join("settings.toml"), settings).unwrap();
        shell.fails("deploy apply --ssh false", 1, cause);
    }
}

/// Stands in for ssh: runs the script here, under a folder for the host, and records what needs root.
pub const REMOTE_SHELL: &str = r#"
here=$PWD host=$1
systemctl() { echo "$host $*" >> "$here/done.log"; [ "$1" != start ] || exit 9; }
useradd() { :; }
chown() { :; }
sh() { eval "$2"; }
mkdir -p "$host/units"
eval "$(printf %s "$2" | sed "s|/opt/tallyfern|$here/$host|g; s|/etc/systemd/system|$here/$host/units|")"
"#;

#[test]
fn installing_gives_a_host_its_nodes_and_takes_away_one_that_has_moved() {
    let shell = Shell::new();
    let hosts = [0, 1, 2, 3].map(|_| own_loopback().to_string());
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    fs::write(shell.path("remote.sh"), REMOTE_SHELL).unwrap();
    shell.ok("deploy init hosts.txt --key signing.key --first-port 0");
    let place = shell.place_of("tower-0", &hosts);
    let (host, other) = (&hosts[place], &hosts[(place + 1) % hosts.len()]);
    let on_host = |name: &str| shell.path(host).join(name);
    fs::write(shell.path("tallyfern-data/settings.toml"), "[tower]\nmax_disk_mib = 77").unwrap();
    let apply = |names: &str| {
        shell.fails(&format!("deploy apply {names} --ssh 'sh remote.sh'"), 1, "exit status: 9")
    };
    apply(host);
    let config = on_host("config/tower-0.toml");
    assert_eq!(tallyfern_tower::Config::read(&config).unwrap().max_disk_mib.unwrap().get(), 77);
    assert_eq!(config.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(on_host("units/tallyfern-tower-0.service").exists());
    assert_eq!(files_in(&shell.path(other)), [] as [PathBuf; 0]);

    // Units do not name their network, so a second one under another root must leave them alone.
    let unit = fs::read(on_host("units/tallyfern-tower-0.service")).unwrap();
    shell.ok("deploy init hosts.txt --key b.key --data b --root /opt/tallyfern/b --first-port 0");
    for line in ["apply", "stop --force"] {
        let line = format!("deploy {line} {host} --data b --ssh 'sh remote.sh'");
        shell.fails(&line, 1, "of another network");
    }
    assert_eq!(fs::read(on_host("units/tallyfern-tower-0.service")).unwrap(), unit);

    // A tower that the deployment no longer has here.
    for name in ["config/tower-0.toml", "systemd/tallyfern-tower-0.service"] {
        let other = name.replace("tower-0", "tower-7");
        fs::rename(on_host(name), on_host(&other)).unwrap();
    }
    apply(host);
    assert!(config.exists() && !on_host("config/tower-7.toml").exists());
    let done = fs::read_to_string(shell.path("done.log")).unwrap();
    assert!(
        done.contains(&format!("{host} stop tallyfern-tower-7.service\n{host} disable")),
        "{done}"
    );
}

#[test]
fn an_install_is_synced_before_its_nodes_are_started() {
    let (shell, hosts) = (Shell::new(), [0, 1, 2].map(|_| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    let noting = r#"sync() { echo "synced $*" >> "$here/done.log"; }"#;
    fs::write(shell.path("remote.sh"), format!("{noting}{REMOTE_SHELL}")).unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --first-port 0");
    shell.fails("deploy apply chain --ssh 'sh remote.sh'", 1, "exit status: 9");
    let done = shell.read("done.log");
    assert!(done.contains("start tallyfern-chain"), "{done}");
    let before = done.split("start tallyfern-chain").next().unwrap();
    for file in ["bin/next", "incoming/config/chain.0.toml", "incoming/directory.toml", "config"] {
        assert!(before.contains(&format!("synced {file}\n")), "{file} is not synced: {done}");
    }
}

/// Running nodes open their files by path.
#[test]
fn no_step_of_an_install_closes_the_folder_of_the_disks() {
    let (shell, hosts) = (Shell::new(), [0, 1, 2].map(|_| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    let noting =
        r#"chmod() { command chmod "$@"; [ ! -d data ] || stat -c %a data >> "$here/modes"; }"#;
    fs::write(shell.path("remote.sh"), format!("{noting}{REMOTE_SHELL}")).unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --first-port 0");
    for _ in 0..2 {
        shell.fails("deploy apply --ssh 'sh remote.sh'", 1, "exit status: 9");
    }
    assert_eq!(BTreeSet::from_iter(shell.read("modes").lines()), ["755"].into());
}

#[test]
fn deploy_ends_though_its_remote_shell_leaves_a_tunnel() {
    let (shell, hosts) = (Shell::new(), [0, 1, 2].map(|_| own_loopback().to_string()));
    fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
    // It lasts until the test's folder goes, or for a minute.
    let tunnel = "mkdir tunnel 2>/dev/null && {
        (for _ in $(seq 60); do [ ! -e tunnel ] || sleep 1; done; : >closed) >/dev/null & }";
    fs::write(shell.path("remote.sh"), format!("{tunnel}\n{REMOTE_SHELL}")).unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --first-port 0");
    shell.ok("deploy stop --force --wait 5 --ssh 'sh remote.sh'");
    assert!(!shell.path("closed").exists(), "it has waited for the tunnel");
}
