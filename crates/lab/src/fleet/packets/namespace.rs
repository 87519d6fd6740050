//! A network of the run's own, so that it needs no privilege and changes nothing on the machine.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, anyhow};
use netconfig_rs::Interface;
use netconfig_rs::sys::InterfaceExt;
use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};

use super::device::open_tun;
use super::medium::Subnet;

const NEEDS: &str = "the script's links carry real packets, for which this user must be allowed \
    to make user and network namespaces, and to open /dev/net/tun";

static HAS_ENTERED: AtomicBool = AtomicBool::new(false);

/// Moves this process, and all that it starts from now on. Linux refuses if it has a second thread.
pub fn enter_own_network() -> anyhow::Result<()> {
    if !HAS_ENTERED.load(Relaxed) {
        enter().context(NEEDS)?;
        HAS_ENTERED.store(true, Relaxed);
    }
    Ok(())
}

/// All but the phones' packets. `None` outside a network of its own, where others' would count too.
pub fn loopback_packets() -> Option<u64> {
    HAS_ENTERED.load(Relaxed).then_some(())?;
    Some(procfs::net::dev_status().ok()?.get("lo")?.sent_packets)
}

fn enter() -> anyhow::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET).context("unshare")?;
    for (path, text) in [
        ("/proc/self/setgroups", "deny"),
        ("/proc/self/uid_map", &format!("0 {user} 1")),
        ("/proc/self/gid_map", &format!("0 {group} 1")),
        // The servers listen on a loopback address.
        ("/proc/sys/net/ipv4/conf/all/route_localnet", "1"),
    ] {
        fs::write(path, text).context(path)?;
    }
    let raised = Interface::try_from_name("lo").and_then(|it| it.set_up(true));
    raised.map_err(|error| anyhow!("loopback: {error}"))?;
    // The fleet would find out only after the nodes have started.
    open_tun(Subnet::of_shard(0)?).map(drop)
}
