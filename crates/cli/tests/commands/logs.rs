//! Nodes whose log nobody reads.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};

use crate::old_disks::on_some_host;
use crate::rig::{Rehearsal, Shell, eventually};

/// Its standard error is a socket, as under systemd, which is full from the start.
struct Unread {
    node: Child,
    _collector: UnixStream,
}

impl Unread {
    fn start(shell: &Shell, name: &str) -> Self {
        let (mut log, _collector) = UnixStream::pair().unwrap();
        log.set_nonblocking(true).unwrap();
        while log.write(b".").is_ok() {}
        log.set_nonblocking(false).unwrap();
        let mut command = shell.command(name.split('-').next().unwrap());
        command.arg("--config").arg(on_some_host(shell, &format!("config/{name}.toml")));
        let node = command.stdout(Stdio::null()).stderr(OwnedFd::from(log)).spawn().unwrap();
        Self { node, _collector }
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
    let names = ["chain", "relay-0.0", "relay-0.1", "relay-0.2", "tower-0", "tower-1"];
    let _nodes = names.map(|name| Unread::start(&shell, name));
    eventually(|| shell.feed("status", ""));

    let mut second = Unread::start(&shell, "tower-0");
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay {bob} 100 -w alice --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_100);
    let ended = eventually(|| second.node.try_wait().unwrap().ok_or("it runs on".into()));
    assert_eq!(ended.code(), Some(1));
}
