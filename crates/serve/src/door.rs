//! How a command finds the daemon that has its wallet, and has itself run there.
//!
//! The daemon holds a lock on `NAME.wallet-serving`, which names its address. A command proves with
//! a pass, made from the wallet's words and new at each start, that it could open the wallet itself.

use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::Store;
use tallyfern_wire::crypto::Secret;
use tokio::sync::mpsc;
use ureq::Agent;

use crate::office::{OWNER_ONLY, beside};

const SUFFIX: &str = "-serving";
const MAX_FILE_BYTES: u64 = 1024;
pub(crate) const COMMANDS_PATH: &str = "/commands";
/// A batch's report comes all at once.
const MAX_UNREAD_LINES: usize = 4 * crate::batches::MAX_ROWS;

#[derive(Serialize, Deserialize)]
pub struct Door {
    address: SocketAddr,
    salt: Secret,
}

impl Door {
    /// It stands for as long as the file is kept.
    pub(crate) fn put_up(store: &Store, mut address: SocketAddr) -> io::Result<(Self, File)> {
        if address.ip().is_unspecified() {
            let is_v4 = address.is_ipv4();
            address.set_ip(if is_v4 {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        let (door, path) =
            (Self { address, salt: Secret::random() }, beside(store.path(), SUFFIX)?);
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(OWNER_ONLY).open(path)?;
        file.write_all(&serde_json::to_vec(&door)?)?;
        file.lock()?;
        Ok((door, file))
    }

    /// `None` unless a daemon runs on this wallet.
    pub fn find(wallet: &Path) -> Option<Self> {
        let file = File::open(beside(wallet, SUFFIX).ok()?).ok()?;
        let is_held = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        serde_json::from_reader(file.take(MAX_FILE_BYTES)).ok().filter(|_| is_held)
    }

    pub(crate) fn pass(&self, store: &Store) -> String {
        hex::encode(store.words().seed().derive("daemon pass", &[&self.salt.0]).0)
    }

    /// Gives the lines that the daemon's [`Caller`] is told, as they come, for up to `patience`.
    pub fn call(
        &self,
        store: &Store,
        command: &str,
        patience: Duration,
    ) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
        let config = Agent::config_builder().proxy(None).timeout_global(Some(patience));
        let request =
            Agent::from(config.build()).post(format!("http://{}{COMMANDS_PATH}", self.address));
        let request = request.header("authorization", format!("Bearer {}", self.pass(store)));
        let answer = request.send(command).map_err(ureq::Error::into_io)?;
        Ok(BufReader::new(answer.into_body().into_reader()).lines())
    }
}

/// The process whose command the daemon runs.
#[derive(Clone)]
pub struct Caller(mpsc::Sender<String>);

impl Caller {
    pub(crate) fn new() -> (Self, mpsc::Receiver<String>) {
        let (lines, unread) = mpsc::channel(MAX_UNREAD_LINES);
        (Self(lines), unread)
    }

    /// `line` must have no line break.
    pub fn tell(&self, line: String) -> io::Result<()> {
        self.0.try_send(line + "\n").or(Err(io::Error::other("its output is read too slowly")))
    }

    pub(crate) async fn gone(&self) {
        self.0.closed().await;
    }
}
