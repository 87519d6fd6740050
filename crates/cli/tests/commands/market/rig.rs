//! A network with a buyer and two traders, and a camera.

use std::io::Cursor;
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::rig::{Running, SMALL_CLUSTER, Shell, command_line};

pub struct Market {
    network: Running,
    shell: Shell,
}

impl Deref for Market {
    type Target = Shell;

    fn deref(&self) -> &Shell {
        &self.shell
    }
}

impl Market {
    /// With the wallets `alice`, `bob` and `carol`.
    pub fn open() -> Self {
        Self::open_with(|_, _| {})
    }

    /// `adjust` gets the command that starts the servers.
    pub fn open_with(adjust: fn(&Shell, &mut Command)) -> Self {
        let shell = Shell::new();
        let mut up = shell.command(&format!("up {SMALL_CLUSTER} --currency KES:2"));
        adjust(&shell, &mut up);
        let network = shell.up_with(&mut up);
        std::thread::scope(|scope| {
            scope.spawn(|| shell.ok("wallet new -w carol --relay 1 --wait 90"));
            shell.alice_and_bob();
        });
        Self { network, shell }
    }

    /// Stops the network.
    pub fn end_coverage(self) -> Shell {
        self.network.stop(Signal::INT);
        self.shell
    }

    pub fn with_silent_towers(&self, work: impl FnOnce()) {
        self.with_silent(("tower", 4), work);
    }

    pub fn with_silent(&self, (role, count): (&str, usize), work: impl FnOnce()) {
        let mut nodes = self.network.children();
        nodes.retain(|&it| command_line(it).contains(&format!("\0{role}\0")));
        assert_eq!(nodes.len(), count);
        let send = |signal| {
            nodes.iter().for_each(|&it| kill_process(Pid::from_raw(it).unwrap(), signal).unwrap())
        };
        send(Signal::STOP);
        let result = catch_unwind(AssertUnwindSafe(work));
        send(Signal::CONT);
        result.unwrap_or_else(|panic| resume_unwind(panic));
    }

    /// Runs a command that can draw a code, and reads its picture.
    #[track_caller]
    pub fn scan(&self, line: &str) -> String {
        self.ok(&format!("{line} --png code.png"));
        let png = Cursor::new(std::fs::read(self.path("code.png")).unwrap());
        let mut reader = png::Decoder::new(png).read_info().unwrap();
        let mut pixels = vec![0; reader.output_buffer_size().unwrap()];
        let side = reader.next_frame(&mut pixels).unwrap().width as usize;
        let mut image =
            rqrr::PreparedImage::prepare_from_greyscale(side, side, |x, y| pixels[y * side + x]);
        image.detect_grids()[0].decode().unwrap().1
    }

    /// A command in which the C functions of `source` stand in for the system's.
    pub fn preloading(&self, source: &str, line: &str) -> Command {
        std::fs::write(self.path("own.c"), source).unwrap();
        let mut build = self.command_of("cc");
        build.args(["-shared", "-fPIC", "-o", "own.so", "own.c"]);
        assert!(build.status().unwrap().success());
        let mut command = self.command(line);
        command.env("LD_PRELOAD", self.path("own.so"));
        command
    }

    /// One part of a wallet's balance.
    pub fn holds(&self, wallet: &str, part: &str) -> u64 {
        self.balance(wallet)[part].as_u64().unwrap()
    }

    /// Syncs until all that the wallet has accepted has arrived.
    pub fn collect(&self, wallet: &str) -> Value {
        self.sync_until(wallet, |it| it["accepted"] == 0 && it["pending"] == 0)
    }
}
