//! A registrar's files: its settings, its key, the token of its HTTP interface, the directory and the book.

use std::fs::{self, DirBuilder, TryLockError};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_wire::config::read_toml;
use tallyfern_wire::crypto::{Secret, VerifyKey};
use tallyfern_wire::directory::{Directory, SignedDirectory};
use tallyfern_wire::files::sync_path;
use tallyfern_wire::number::Dialling;
use tallyfern_wire::registrar::Registrar;
use tempfile::NamedTempFile;

use crate::book::FILE as BOOK;
use crate::{Backup, Book, BookError, main_file};

/// Written last, so a folder that has it is complete.
const CONFIG: &str = "registrar.toml";
const KEY: &str = "key";
const TOKEN: &str = "token";
const DIRECTORY: &str = "directory.toml";
/// A name, its colon and its port.
const MAX_ADDRESS_BYTES: usize = 260;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Config {
    /// The network's name.
    pub authority: VerifyKey,
    /// What phones dial.
    address: String,
    /// For each wallet that has a number, unless its entry says otherwise.
    pub lookups_a_day: u32,
    /// For all the wallets that have none, together, as anybody can make more of those.
    pub strangers_lookups_a_day: u32,
    pub dialling: Dialling,
}

impl Config {
    pub fn new(authority: VerifyKey, address: &str, dialling: Dialling) -> Self {
        let address = address.into();
        Self { authority, address, lookups_a_day: 100, strangers_lookups_a_day: 1000, dialling }
    }

    /// On every interface, unless the address is a loopback one.
    pub fn listen(&self) -> String {
        match self.address.parse::<SocketAddr>() {
            Ok(own) if own.ip().is_loopback() => own.to_string(),
            _ => format!("[::]:{}", port_of(&self.address).unwrap_or_default()),
        }
    }
}

fn port_of(address: &str) -> Option<u16> {
    let (host, port) = address.rsplit_once(':').filter(|_| address.len() <= MAX_ADDRESS_BYTES)?;
    let is_plain = !host.is_empty() && host.bytes().all(|it| it.is_ascii_graphic() && it != b'/');
    port.parse().ok().filter(|&port| port > 0 && is_plain)
}

#[derive(Clone)]
pub struct Folder {
    path: PathBuf,
    config: Config,
}

impl Folder {
    pub fn create(
        path: &Path,
        directory: &SignedDirectory,
        address: &str,
        dialling: Dialling,
    ) -> anyhow::Result<Self> {
        let authority = directory.verified(None).map_err(anyhow::Error::msg)?.authority;
        ensure!(
            port_of(address).is_some(),
            "an address is HOST:PORT, such as numbers.example:7440"
        );
        ensure!(!path.join(CONFIG).exists(), "{} has a registrar already", path.display());
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        made.with_context(|| format!("cannot create {}", path.display()))?;
        let folder = Self { path: path.into(), config: Config::new(authority, address, dialling) };
        folder.write(DIRECTORY, toml::to_string(directory)?.trim_end())?;
        folder.replace_key()?;
        folder.write(TOKEN, &hex::encode(Secret::random().0))?;
        // The folder may have been there, open to all, and SQLite's own files take this one's mode.
        fs::File::options().append(true).create(true).mode(0o600).open(path.join(BOOK))?;
        Book::create(path, folder.config.clone())?;
        folder.write(CONFIG, toml::to_string(&folder.config)?.trim_end()).map(|()| folder)
    }

    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = path.join(CONFIG);
        ensure!(
            file.exists(),
            "{} has no registrar; make one with `tallyfern registrar init`",
            path.display()
        );
        let config: Config = read_toml(&file)?;
        ensure!(port_of(&config.address).is_some(), "{}: `address` is HOST:PORT", file.display());
        Ok(Self { path: path.into(), config })
    }

    /// The book holds no signature, so it stays as it is.
    pub fn replace_key(&self) -> anyhow::Result<()> {
        self.write(KEY, &hex::encode(Secret::random().0))
    }

    /// What the directory must list.
    pub fn entry(&self) -> anyhow::Result<Registrar> {
        let (seed, Config { address, dialling, .. }) = (self.seed()?, self.config.clone());
        let (key, link_key) = (seed.identity_key().public(), seed.link_key().public());
        Ok(Registrar { key, link_key, address, dialling })
    }

    /// The latest that it has seen.
    pub fn directory(&self) -> anyhow::Result<Directory> {
        Ok(Directory::read(&self.path.join(DIRECTORY), Some(&self.config.authority))?)
    }

    /// One that is no later changes nothing.
    pub(crate) fn keep_directory(&self, signed: &SignedDirectory) -> anyhow::Result<()> {
        let (known, later) =
            (self.directory()?, signed.verified(None).map_err(anyhow::Error::msg)?);
        if !later.is_later_than(&known) {
            return Ok(());
        }
        later.check_follows(&known).map_err(anyhow::Error::msg)?;
        self.write(DIRECTORY, toml::to_string(signed)?.trim_end())
    }

    pub fn book(&self) -> anyhow::Result<Book> {
        Book::open(&self.path, self.config.clone()).with_context(|| self.books_name())
    }

    fn books_name(&self) -> String {
        self.path.join(BOOK).display().to_string()
    }

    /// Lets a book from a backup be used. If it may lack changes, it gets a new key first, which
    /// nobody believes until the operator has brought the book up to date and listed that key.
    pub fn recover(&self, backup: Backup) -> anyhow::Result<()> {
        let _lock = self.lock()?;
        let open = || {
            match (main_file::is_old(&self.path)?, backup) {
                (true, Backup::HasEveryChange) => return Err(BookError::Old),
                (true, Backup::MayLackChanges) => main_file::set_log_aside(&self.path)?,
                (false, _) => {}
            }
            let book = Book::open_unchecked(&self.path, self.config.clone())?;
            book.check_integrity().map(|()| book)
        };
        let mut book = open().with_context(|| self.books_name())?;
        if backup == Backup::MayLackChanges {
            self.replace_key()?;
        }
        book.mark_anew(backup).with_context(|| self.books_name())
    }

    /// A registrar holds it while it serves.
    pub(crate) fn lock(&self) -> anyhow::Result<fs::File> {
        let folder = fs::File::open(&self.path)?;
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("a registrar is running on {}: stop it first", self.path.display())
            }
            locked => Ok(locked.map(|()| folder)?),
        }
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    pub(crate) fn seed(&self) -> anyhow::Result<Secret> {
        let bytes = hex::FromHex::from_hex(self.read(KEY)?).ok();
        bytes.map(Secret).with_context(|| format!("{} is damaged", self.path.join(KEY).display()))
    }

    pub(crate) fn token(&self) -> anyhow::Result<String> {
        let token = self.read(TOKEN)?;
        ensure!(
            token.len() >= 32,
            "{} needs 32 characters or more",
            self.path.join(TOKEN).display()
        );
        Ok(token)
    }

    fn read(&self, name: &str) -> anyhow::Result<String> {
        let file = self.path.join(name);
        let text =
            fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()));
        Ok(text?.trim().into())
    }

    /// Only its owner can read it, and a crash leaves the old text or the new.
    fn write(&self, name: &str, text: &str) -> anyhow::Result<()> {
        let write = || {
            let path = tallyfern_wire::files::behind_links(&self.path.join(name))?;
            let mut next = NamedTempFile::new_in(path.with_file_name(""))?;
            writeln!(next, "{text}")?;
            next.as_file().sync_all()?;
            next.persist(&path)?;
            sync_path(&path.with_file_name(""))
        };
        write().with_context(|| format!("cannot write {}", self.path.join(name).display()))
    }
}
