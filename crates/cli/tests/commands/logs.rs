//! Nodes whose log nobody reads.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};
use std::thread;
use std::time::Duration;

use crate::damage::{LOG, flip};
use crate::old_disks::on_some_host;
use crate::rig::{Rehearsal, Shell, eventually};

/// Its standard error is a socket, as under systemd, which is full from the start.
struct Unread {
    node: Child,
    collector: UnixStream,
}

fn full_log() -> (OwnedFd, UnixStream) {
    let (mut log, collector) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b".").is_ok() {}
    log.set_nonblocking(false).unwrap();
    (log.into(), collector)
}

impl Unread {
    fn start(shell: &Shell, name: &str) -> Self {
        let (log, collector) = full_log();
        let mut command = shell.command(name.split(['-', '.']).next().unwrap());
        command.arg("--config").arg(on_some_host(shell, &format!("config/{name}.toml")));
        let node = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        Self { node, collector }
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.node.kill().and_then(|()| self.node.wait()).ok();
    }
}

#[test]
fn nodes_whose_logs_are_not_read_serve_and_end_if_they_fail() {
    let shell = Rehearsal::start("--block-ms 100");
    shell.ok("deploy stop chain relay-0 tower-0 tower-1 --force");
    let names = "chain.0 chain.1 chain.2 relay-0.0 relay-0.1 relay-0.2 tower-0 tower-1";
    let _nodes = Vec::from_iter(names.split(' ').map(|name| Unread::start(&shell, name)));
    eventually(|| shell.feed("status", ""));

    let mut second = Unread::start(&shell, "tower-0");
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay {bob} 100 -w alice --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_100);
    let ended = eventually(|| second.node.try_wait().unwrap().ok_or("it runs on".into()));
    assert_eq!(ended.code(), Some(1));
}

#[test]
fn a_failed_node_says_why_to_a_reader_that_is_late() {
    let (shell, taken) = (Shell::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = taken.local_addr().unwrap();
    let config = format!("listen = '{address}'\ndata_dir = 'chain'\nblock_ms = 100\n");
    std::fs::write(shell.path("chain.toml"), config).unwrap();
    let (log, mut collector) = full_log();
    let line = "chain --config chain.toml --log-format json";
    let mut node = shell.command(line).stderr(log).spawn().unwrap();
    // The fault itself: the reader is away for longer than a line's author waits.
    thread::sleep(Duration::from_secs(1));
    let mut text = String::new();
    collector.read_to_string(&mut text).unwrap();
    assert_eq!(node.wait().unwrap().code(), Some(1));
    assert!(text.contains("the node has stopped"), "{}", text.trim_start_matches('.'));
}

#[test]
fn a_damaged_replica_says_why_it_starts_again_to_a_reader_that_is_late() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    shell.ok("deploy stop relay-0.0 --force");
    let folder = on_some_host(&shell, "data/relay-0.0");
    flip(&folder.join(LOG), 100);
    let replica = Unread::start(&shell, "relay-0.0");
    eventually(|| folder.join("damaged-1").metadata().map_err(|error| error.to_string()));
    let lines = BufReader::new(&replica.collector).lines().map(Result::unwrap);
    let mut said = lines.take_while(|line| !line.contains("the relay is listening"));
    assert!(said.any(|line| line.contains("starting again")), "the cause is lost");
}
