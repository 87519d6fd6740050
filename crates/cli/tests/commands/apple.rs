//! A wallet whose sockets behave as on Apple's systems, which `apple.c` imitates.

use std::fs::File;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{SMALL_CLUSTER, Shell, eventually};

fn on_apple(shell: &Shell, line: &str) -> Command {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/apple.c");
    let mut build = shell.command_of("cc");
    assert!(build.args(["-shared", "-fPIC", "-o", "apple.so", source]).status().unwrap().success());
    let mut command = shell.command(line);
    command.env("LD_PRELOAD", shell.path("apple.so"));
    command
}

struct Till(Child);

impl Drop for Till {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[test]
fn a_wallet_opens_a_channel_though_its_system_refuses_a_segment_size() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let output = on_apple(&shell, "wallet new -w alice --wait 90").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(shell.balance("alice")["status"], "open");
}

#[test]
fn a_till_is_paid_after_its_system_has_taken_its_sockets_back() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let mut sync = on_apple(&shell, "wallet sync -w bob --stay --wait 300");
    let till = Till(sync.stdout(File::create(shell.path("till")).unwrap()).spawn().unwrap());
    for amount in [250, 251, 252] {
        shell.ok(&format!("wallet pay -w alice {bob} {amount} --wait 90"));
        eventually(|| match shell.read("till") {
            said if said.contains(&format!("Received {amount}")) => Ok(()),
            said => Err(said),
        });
        kill_process(Pid::from_child(&till.0), Signal::USR2).unwrap();
    }
}
