//! A folder to work in, and commands run in it.

use std::io::{BufRead, BufReader, Lines, Read, Seek, Write};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use bitcoin::Transaction;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyfern_chain::{ChainClient, ChainControl, ChainEvent, Cursor};
use tallyfern_simchain::Config;
use tallyfern_wire::Height;
use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::directory::Directory;
use tempfile::TempDir;

/// Only a test that has already failed waits this long.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// What the wallet commands make when they first need a key.
pub const KEY: &str = "config/tallyfern/wallet.key";
pub const MARKS: &str = "state/tallyfern/marks";
pub const SMALL_CLUSTER: &str = "--replicas 1 --block-ms 200";

pub struct Shell(TempDir);

impl Shell {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// With `script` in a file of that name.
    pub fn with_script(script: &str) -> Self {
        let shell = Self::new();
        std::fs::write(shell.path("script"), script).unwrap();
        shell
    }

    pub fn read(&self, relative: &str) -> String {
        std::fs::read_to_string(self.path(relative)).unwrap()
    }

    pub fn read_json(&self, relative: &str) -> Value {
        serde_json::from_str(&self.read(relative)).unwrap()
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.0.path().join(relative)
    }

    /// `line` is split as a shell would split it.
    pub fn command(&self, line: &str) -> Command {
        let mut command = self.command_of(env!("CARGO_BIN_EXE_tallyfern"));
        command.args(shlex::split(line).unwrap());
        command
    }

    pub fn command_of(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.0.path());
        command.env_remove("TALLYFERN_DATA").env_remove("TALLYFERN_WALLET").env_remove("RUST_LOG");
        command.env_remove("TALLYFERN_KEY_FILE").env_remove("TALLYFERN_PASSPHRASE");
        command.env("XDG_CONFIG_HOME", self.path("config"));
        command.env("XDG_STATE_HOME", self.path("state")).env_remove("TALLYFERN_MARKS");
        command.env("TMPDIR", self.0.path()).stdin(Stdio::null());
        command
    }

    /// Standard output.
    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.feed(line, "").unwrap_or_else(|said| panic!("`{line}` failed:\n{said}"))
    }

    /// Runs `line` with `input` on standard input. Gives standard output, or else standard error.
    pub fn feed(&self, line: &str, input: &str) -> Result<String, String> {
        let mut file = tempfile::tempfile_in(self.0.path()).unwrap();
        file.write_all(input.as_bytes()).and_then(|()| file.rewind()).unwrap();
        let Output { status, stdout, stderr } = self.command(line).stdin(file).output().unwrap();
        let [out, err] = [stdout, stderr].map(|text| String::from_utf8(text).unwrap());
        if status.success() { Ok(out) } else { Err(out + &err) }
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Vec<Value> {
        let out = self.ok(&format!("{line} --json"));
        out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn fails(&self, line: &str, code: i32, cause: &str) {
        let output = self.command(line).output().unwrap();
        let err = String::from_utf8(output.stderr).unwrap();
        assert!(err.contains(cause), "`{line}` should name {cause:?}, and said:\n{err}");
        assert_eq!(output.status.code(), Some(code), "`{line}` said:\n{err}");
    }

    pub fn start(&self, line: &str) -> Running {
        Running::of(&mut self.command(line))
    }

    /// As [`Self::start`], but what can be read is standard error.
    pub fn start_with_progress(&self, line: &str) -> Running {
        let mut child = self.command(line).stderr(Stdio::piped()).spawn().unwrap();
        Running::new(child.stderr.take().unwrap(), child)
    }

    pub fn up(&self, options: &str) -> Running {
        self.up_with(&mut self.command(&format!("up {options}")))
    }

    pub fn up_with(&self, command: &mut Command) -> Running {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut up = Running::new(child.stdout.take().unwrap(), child);
        let (id, (is_ready, readiness)) = (Pid::from_child(&up.child), mpsc::channel::<()>());
        std::thread::spawn(move || {
            if readiness.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
                kill_process(id, Signal::KILL).ok();
            }
        });
        up.read_until("Ready.");
        drop(is_ready);
        up
    }

    /// Alice on relay 0 and Bob on relay 1, with a million each. Gives Bob's invoice.
    pub fn alice_and_bob(&self) -> String {
        std::thread::scope(|scope| {
            scope.spawn(|| self.ok("wallet new -w alice --relay 0 --wait 90"));
            self.ok("wallet new -w bob --relay 1 --wait 90");
        });
        self.invoice("bob")
    }

    pub fn directory(&self) -> Directory {
        Directory::read(&self.path("tallyfern-data/directory.toml"), None).unwrap()
    }

    /// The index of the one among `hosts` that the deployment has given `node`.
    #[track_caller]
    pub fn place_of(&self, node: &str, hosts: &[String]) -> usize {
        let config = |host| self.path(&format!("tallyfern-data/hosts/{host}/config/{node}.toml"));
        hosts.iter().position(|host| config(host).exists()).expect("a host has the node")
    }

    pub fn chain(&self) -> ChainClient {
        ChainClient::new(&self.directory().chain)
    }

    pub fn control(&self) -> ChainControl {
        let chain = Config::read(self.path("tallyfern-data/config/chain.toml")).unwrap();
        ChainControl::new(chain.control.unwrap())
    }

    /// The first such transaction that confirms below the height `before`.
    pub async fn first_tx(
        &self,
        before: Height,
        is_it: impl Fn(&Transaction) -> bool,
    ) -> Option<Transaction> {
        let mut events = self.chain().follow(Some(Cursor::genesis()));
        loop {
            let ChainEvent::Connected(block) = events.recv().await.unwrap() else { continue };
            let found = block.txs.iter().find(|tx| is_it(tx));
            if found.is_some() || block.height + 1 >= before {
                return found.cloned();
            }
        }
    }

    /// How many channels have been closed by one side alone.
    pub async fn force_closes(&self) -> usize {
        let (mut events, mut count) = (self.chain().follow(Some(Cursor::genesis())), 0);
        loop {
            match events.recv().await.unwrap() {
                ChainEvent::Connected(block) => {
                    count += block.txs.iter().filter(|tx| is_commitment(tx)).count();
                }
                ChainEvent::AtTip { .. } => return count,
                _ => {}
            }
        }
    }

    pub fn wallet_file(&self, wallet: &str) -> PathBuf {
        self.path(&format!("tallyfern-data/wallets/{wallet}.wallet"))
    }

    pub fn copy_wallet(&self, from: &str, to: &str) {
        std::fs::copy(self.wallet_file(from), self.wallet_file(to)).unwrap();
    }

    pub fn invoice(&self, wallet: &str) -> String {
        self.ok(&format!("wallet invoice -w {wallet}")).trim().into()
    }

    pub fn balance(&self, wallet: &str) -> Value {
        self.json(&format!("wallet balance -w {wallet}")).remove(0)
    }

    /// News takes a moment to cross from one relay to another, so one sync may be too early.
    #[track_caller]
    pub fn sync_until(&self, wallet: &str, is_done: impl Fn(&Value) -> bool) -> Value {
        eventually(|| {
            let balance = self.json(&format!("wallet sync -w {wallet} --wait 90")).pop().unwrap();
            if is_done(&balance) { Ok(balance) } else { Err(format!("{wallet} has {balance}")) }
        })
    }

    pub fn statuses(&self, wallet: &str) -> Vec<String> {
        self.payments(wallet).iter().map(|row| row["status"].as_str().unwrap().into()).collect()
    }

    /// The history's lines of this kind.
    fn history(&self, wallet: &str, kind: &str) -> Vec<Value> {
        let history = self.json(&format!("wallet history -w {wallet} --limit 999999"));
        history.into_iter().filter(|row| row["kind"] == kind).collect()
    }

    pub fn payments(&self, wallet: &str) -> Vec<Value> {
        self.history(wallet, "payment")
    }

    /// The status and the change of each. It checks that the whole history adds up to the balance.
    #[track_caller]
    pub fn transfers(&self, wallet: &str) -> Vec<(String, i64)> {
        let (transfers, balance) = (self.history(wallet, "transfer"), self.balance(wallet));
        let change = |row: &Value| row["change"].as_i64().unwrap();
        let sum: i64 = self.payments(wallet).iter().chain(&transfers).map(change).sum();
        let parts = ["spendable", "purse", "pending", "closing", "on_chain"].map(|it| &balance[it]);
        assert_eq!(Some(sum), parts.iter().map(|it| it.as_i64()).sum(), "{balance} {transfers:?}");
        transfers.iter().map(|row| (row["status"].as_str().unwrap().into(), change(row))).collect()
    }
}

/// The option that makes an order a new one, though it equals an earlier one.
pub fn new_id() -> String {
    static NEXT: AtomicU64 = AtomicU64::new(1_000_000);
    format!("--id {}", NEXT.fetch_add(1, Ordering::Relaxed))
}

#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(state) => assert!(started.elapsed() < PATIENCE, "gave up: {state}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// A fixture's addresses are signed, so its tests on one machine take turns, however long each takes.
pub fn take_turn(host: &str) -> std::net::TcpListener {
    loop {
        match std::net::TcpListener::bind((host, 16_999)) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                std::thread::sleep(Duration::from_millis(200));
            }
            bound => return bound.unwrap(),
        }
    }
}

pub fn wait_for_page(link: &str, words: &[&str]) -> String {
    let client: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    eventually(|| {
        let page = client.get(link).call().unwrap().body_mut().read_to_string().unwrap();
        if words.iter().all(|it| page.contains(it)) { Ok(page) } else { Err(page) }
    })
}

/// Killed when dropped.
pub struct Running {
    child: Child,
    lines: Lines<BufReader<Box<dyn Read + Send>>>,
}

impl Running {
    pub fn of(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        Self::new(child.stdout.take().unwrap(), child)
    }

    pub fn new(output: impl Read + Send + 'static, child: Child) -> Self {
        Self { child, lines: BufReader::new(Box::new(output) as Box<_>).lines() }
    }

    #[track_caller]
    pub fn succeeds(mut self) {
        let rest: Vec<_> = self.lines.by_ref().collect();
        assert!(self.child.wait().unwrap().success(), "{rest:?}");
    }

    #[track_caller]
    pub fn read_until(&mut self, words: &str) -> String {
        let mut read = String::new();
        for line in self.lines.by_ref().map(Result::unwrap) {
            if line.contains(words) {
                return line;
            }
            read += &(line + "\n");
        }
        panic!("it ended without saying {words:?}:\n{read}");
    }

    pub fn dashboard_link(&mut self) -> String {
        self.read_until("Dashboard: ").rsplit(' ').next().unwrap().into()
    }

    /// The process ids of its children.
    pub fn children(&self) -> Vec<i32> {
        let id = self.child.id();
        let list = std::fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap();
        list.split_whitespace().map(|child| child.parse().unwrap()).collect()
    }

    pub fn stop(mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
        self.child.wait().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

/// Empty for a process that has begun to exit.
pub fn command_line(process: i32) -> String {
    std::fs::read_to_string(format!("/proc/{process}/cmdline")).unwrap_or_default()
}

/// A process loses its command line first, and its ports only with its last thread.
fn has_ended(process: i32) -> bool {
    let Ok(status) = std::fs::read_to_string(format!("/proc/{process}/status")) else {
        return true;
    };
    status.contains("State:\tZ") && status.contains("Threads:\t1\n")
}

#[track_caller]
pub fn assert_all_end(processes: &[i32]) {
    assert!(!processes.is_empty());
    eventually(|| match processes.iter().find(|&&id| !has_ended(id)) {
        Some(&id) => Err(format!("{id} still runs: {:?}", command_line(id))),
        None => Ok(()),
    });
}

/// A deployment on four loopback hosts. Its nodes are stopped when it is dropped.
pub struct Rehearsal(Shell, Hosts);

/// Loopback addresses that no other test has, as nothing keeps a port for a node that is down.
pub struct Hosts([u8; 4]);

impl Hosts {
    pub fn new() -> Self {
        Self(tallyfern_net::own_loopback().octets())
    }

    /// The last byte differs by `number`.
    pub fn get(&self, number: u8) -> String {
        let [_, a, b, c] = self.0;
        format!("127.{a}.{b}.{}", c - number)
    }
}

impl Rehearsal {
    pub fn host(&self, number: u8) -> String {
        self.1.get(number)
    }

    pub fn start(options: &str) -> Self {
        let shell = Self::plan(options);
        shell.ok("deploy apply");
        shell
    }

    /// With no node running yet.
    pub fn plan(options: &str) -> Self {
        Self::plan_on(&[2, 3, 4, 5], options)
    }

    pub fn plan_on(hosts: &[u8], options: &str) -> Self {
        let shell = Self(Shell::new(), Hosts::new());
        let hosts = Vec::from_iter(hosts.iter().map(|&it| shell.host(it)));
        std::fs::write(shell.path("hosts.txt"), hosts.join("\n")).unwrap();
        shell.ok(&format!("deploy init hosts.txt --key signing.key --rehearsal {options}"));
        shell
    }
}

impl std::ops::Deref for Rehearsal {
    type Target = Shell;

    fn deref(&self) -> &Shell {
        &self.0
    }
}

impl Drop for Rehearsal {
    fn drop(&mut self) {
        self.command("deploy stop --force").output().ok();
    }
}
