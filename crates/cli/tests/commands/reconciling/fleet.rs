//! A real deployment whose hosts can fail, and two phones that tell whether it serves.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyfern_deploy::deployment::Deployment;

use crate::deploying::status;
use crate::rig::{Hosts, Shell, eventually, new_id};

const SSH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/host/sealed-ssh");

/// Its nodes are stopped when it is dropped.
pub struct Fleet {
    pub shell: Shell,
    pub hosts: Vec<String>,
    bobs_balance: Cell<u64>,
}

impl Fleet {
    /// Alice has the first relay, and Bob the last. The last of five hosts has no node.
    pub fn start(relays: u16) -> Self {
        let (shell, addresses) = (Shell::new(), Hosts::new());
        let hosts = Vec::from_iter((2..7).map(|it| addresses.get(it)));
        fs::write(shell.path("hosts.txt"), hosts[..4].join("\n")).unwrap();
        let fleet = Self { shell, hosts, bobs_balance: 1_000_000.into() };
        assert!(fleet.run(&fleet.hosts[0], "[ ! -w /etc ] && [ ! -e /etc/passwd ]"));
        fleet.ok(&format!("init hosts.txt --first-port 0 --block-ms 300 --relays {relays}"));
        fleet.ok(&format!("host {}", fleet.hosts[4]));
        fleet.ok("apply");
        fleet.shell.ok("wallet new -w alice --relay 0 --wait 90");
        fleet.shell.ok(&format!("wallet new -w bob --relay {} --wait 90", relays - 1));
        fleet
    }

    pub fn command(&self, words: &str) -> std::process::Command {
        let mut command = self.shell.command(&format!("deploy {words} --ssh \"'{SSH}'\""));
        command.env("TALLYFERN_SIGNING_KEY", "signing.key");
        command
    }

    /// Gives all that it has said.
    pub fn deploy(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(said) } else { Err(said) }
    }

    #[track_caller]
    pub fn ok(&self, words: &str) -> String {
        self.deploy(words).unwrap_or_else(|said| panic!("`deploy {words}` failed:\n{said}"))
    }

    #[track_caller]
    pub fn refuses(&self, words: &str, cause: &str) {
        let said = self.deploy(words).expect_err(words);
        assert!(said.contains(cause), "`deploy {words}` should name {cause:?}:\n{said}");
    }

    pub fn plan(&self) -> Deployment {
        Deployment::open(&self.shell.path("tallyfern-data")).unwrap()
    }

    pub fn host_of(&self, node: &str) -> String {
        let plan = self.plan();
        plan.host(plan.select(&[node.into()]).unwrap()[0]).into()
    }

    pub fn path(&self, host: &str, relative: &str) -> PathBuf {
        self.shell.path("machines").join(host).join(relative)
    }

    fn run(&self, host: &str, script: &str) -> bool {
        self.shell.command_of(SSH).args([host, script]).status().unwrap().success()
    }

    /// Each node that runs there, with its process. It holds the lock on the file with its id.
    fn processes(&self, host: &str) -> Vec<(String, Pid)> {
        let process = |path: PathBuf| {
            let name = path.file_name()?.to_str()?.strip_prefix("tallyfern-")?;
            let node = name.strip_suffix(".service.pid")?.to_owned();
            File::open(&path).ok()?.try_lock_shared().err()?;
            Some((node, Pid::from_raw(fs::read_to_string(&path).ok()?.trim().parse().ok()?)?))
        };
        let files = fs::read_dir(self.path(host, "run")).into_iter().flatten().flatten();
        files.filter_map(|it| process(it.path())).collect()
    }

    pub fn kill(&self, host: &str, is_meant: impl Fn(&str) -> bool) {
        eventually(|| {
            let left =
                Vec::from_iter(self.processes(host).into_iter().filter(|it| is_meant(&it.0)));
            left.iter().for_each(|it| _ = kill_process(it.1, Signal::KILL));
            left.is_empty().then_some(()).ok_or(format!("{left:?} still run"))
        });
    }

    /// Its nodes run on.
    pub fn end_logins(&self, host: &str) {
        fs::write(self.path(host, "dead"), "").unwrap();
    }

    pub fn power_off(&self, host: &str) {
        self.end_logins(host);
        self.kill(host, |_| true);
    }

    pub fn boot(&self, host: &str) {
        fs::remove_file(self.path(host, "dead")).unwrap();
        self.run(host, "for it in $(ls /etc/systemd/system); do systemctl start $it; done");
    }

    #[track_caller]
    pub fn assert_serves(&self) {
        let (shell, total) = (&self.shell, self.bobs_balance.get() + 7);
        let pay = format!("wallet pay -w alice {} 7 {} --wait 90", shell.invoice("bob"), new_id());
        eventually(|| shell.feed(&pay, ""));
        eventually(|| {
            let said = [
                shell.feed("wallet sync -w bob --wait 20", ""),
                shell.feed("wallet sync -w alice --wait 20", ""),
            ];
            let is_paid = shell.balance("bob")["spendable"] == total;
            is_paid
                .then_some(())
                .ok_or_else(|| format!("Bob is not paid: {said:?} {}", status(shell)["problems"]))
        });
        self.bobs_balance.set(total);
    }

    /// Just the planned nodes run, on the planned directory, and each relay and the chain can lose one.
    #[track_caller]
    pub fn assert_is_as_planned(&self) {
        let plan = self.plan();
        let planned = plan.nodes().into_iter().map(|it| (plan.host(it).to_owned(), it.to_string()));
        let running = self
            .hosts
            .iter()
            .flat_map(|host| self.processes(host).into_iter().map(|it| (host.clone(), it.0)));
        assert_eq!(BTreeSet::from_iter(running), BTreeSet::from_iter(planned));
        assert_eq!(self.shell.directory(), plan.directory());
        eventually(|| {
            let status = status(&self.shell);
            let families =
                ["relays", "groups"].iter().flat_map(|it| status[it].as_array().unwrap());
            let mut slacks = families.map(|it| &it["slack"]).chain([&status["chain_slack"]]);
            let has_slack = slacks.all(|it| it.as_i64() > Some(0));
            let is_current = serials(&status).iter().all(|it| **it == plan.directory().serial);
            (has_slack && is_current).then_some(()).ok_or(status.to_string())
        });
    }
}

fn serials(value: &Value) -> Vec<&Value> {
    match value {
        Value::Object(fields) => fields
            .get("directory_serial")
            .into_iter()
            .chain(fields.values().flat_map(serials))
            .collect(),
        Value::Array(items) => items.iter().flat_map(serials).collect(),
        _ => Vec::new(),
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.hosts.iter().for_each(|host| self.kill(host, |_| true));
    }
}
