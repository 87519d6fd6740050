//! Where the command line gets the key of a wallet's file, and its mark.

use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use tallyfern_wallet::phone::{Error, FolderKeystore, Key, KeyKind, Keystore, Problem, Store};
use tallyfern_wire::crypto::Secret;
use tempfile::NamedTempFile;

use crate::terminal::{shell_word, warn};

/// Never an argument, as those end up in shell histories and process lists.
const PASSPHRASE_VARIABLE: &str = "TALLYFERN_PASSPHRASE";
const MARKS_VARIABLE: &str = "TALLYFERN_MARKS";
const MIN_PASSPHRASE_CHARS: usize = 8;
const MAX_KEY_FILE_BYTES: u64 = 1024;
const IF_LOST: &str = "If it is lost, give the wallet's words to `tallyfern wallet rekey`";

#[derive(Args)]
pub struct Keys {
    /// The key that encrypts the wallet, made if need be [default: ~/.config/tallyfern/wallet.key]
    #[arg(long, global = true, value_name = "FILE", env = "TALLYFERN_KEY_FILE")]
    key_file: Option<PathBuf>,
    // Off, as a prompt would stop every script, and it costs 0.2 s and 78 MB a command. It also
    // protects a copied home folder, which a key file does not: use it where others may get one
    // (journal 150).
    /// Encrypt under a passphrase instead, which is asked for or read from $TALLYFERN_PASSPHRASE.
    #[arg(long, global = true)]
    passphrase: bool,
}

impl Keys {
    /// Calls `open` with the kind of key that the wallet at `path` needs.
    pub fn open<T>(
        &self,
        path: &Path,
        open: impl FnOnce(&Path, &Key) -> Result<T, Error>,
    ) -> anyhow::Result<T> {
        let kind = Store::key_kind(path)?;
        ensure!(
            !(self.passphrase && kind == Some(KeyKind::Raw)),
            "{} is encrypted under a key file. To change that, give its words to \
             `tallyfern wallet rekey --passphrase`",
            shell_word(path)
        );
        let key = match kind {
            None => self.for_encrypting()?,
            Some(KeyKind::Passphrase) => Key::Passphrase(passphrase("Passphrase: ")?),
            Some(KeyKind::Raw) => read_key(&self.file()?).map_err(|error| {
                anyhow!("{error:#}. Name the wallet's key with --key-file. {IF_LOST}")
            })?,
        };
        let opened = open(path, &key).map_err(|error| match error {
            Error::Store { problem: Problem::WrongKey(_), .. } => {
                anyhow!("{error}, not {}. {IF_LOST}", self.describe(&key))
            }
            error => error.into(),
        })?;
        if kind.is_none() {
            let (wallet, key) = (shell_word(path), self.describe(&key));
            warn(format_args!(
                "{wallet} is now encrypted under {key}. Older copies of it are not."
            ));
        }
        Ok(opened)
    }

    /// For a new wallet, or a new key.
    pub fn for_encrypting(&self) -> anyhow::Result<Key> {
        if self.passphrase || (self.key_file.is_none() && given_passphrase()?.is_some()) {
            let text = passphrase("New passphrase: ")?;
            ensure!(
                text.chars().count() >= MIN_PASSPHRASE_CHARS,
                "a passphrase has at least {MIN_PASSPHRASE_CHARS} characters"
            );
            ensure!(passphrase("Once more: ")? == text, "the two passphrases differ");
            return Ok(Key::Passphrase(text));
        }
        let file = self.file()?;
        if !file.exists() {
            make_key(&file).with_context(|| {
                format!("cannot make the key {}; name another with --key-file", file.display())
            })?;
        }
        read_key(&file)
    }

    pub fn describe(&self, key: &Key) -> String {
        match (key, self.file()) {
            (Key::Raw(_), Ok(file)) => shell_word(&file),
            _ => "the passphrase given".into(),
        }
    }

    /// Away from the data folder, so that a copy or a backup of that is of no use to a thief.
    fn file(&self) -> anyhow::Result<PathBuf> {
        let usual = own_folder("XDG_CONFIG_HOME", ".config").map(|dir| dir.join("wallet.key"));
        self.key_file.clone().or(usual).context("there is no home folder, so give --key-file")
    }
}

/// Apart from the wallets and from their key, which people copy and back up.
pub fn keystore() -> anyhow::Result<Arc<dyn Keystore>> {
    let given = env::var_os(MARKS_VARIABLE).filter(|it| !it.is_empty()).map(PathBuf::from);
    ensure!(
        given.as_ref().is_none_or(|it| it.is_absolute()),
        "${MARKS_VARIABLE} must be an absolute path"
    );
    let usual = own_folder("XDG_STATE_HOME", ".local/state").map(|dir| dir.join("marks"));
    let homeless = || format!("there is no home folder, so set ${MARKS_VARIABLE}");
    Ok(Arc::new(FolderKeystore::new(given.or(usual).with_context(homeless)?)))
}

fn own_folder(variable: &str, in_home: &str) -> Option<PathBuf> {
    let given = env::var_os(variable).map(PathBuf::from).filter(|dir| dir.is_absolute());
    Some(given.or_else(|| Some(env::home_dir()?.join(in_home)))?.join("tallyfern"))
}

fn given_passphrase() -> anyhow::Result<Option<String>> {
    let given = env::var_os(PASSPHRASE_VARIABLE).map(|text| text.into_string()).transpose();
    given.map_err(|_| anyhow!("${PASSPHRASE_VARIABLE} is not UTF-8"))
}

fn passphrase(prompt: &str) -> anyhow::Result<String> {
    if let Some(given) = given_passphrase()? {
        return Ok(given);
    }
    ensure!(
        io::stderr().is_terminal(),
        "a passphrase is needed, and there is no terminal to ask at: set ${PASSPHRASE_VARIABLE}"
    );
    rpassword::prompt_password(prompt).context("cannot read the passphrase")
}

/// The error never quotes the file.
fn read_key(file: &Path) -> anyhow::Result<Key> {
    let mut bytes = Vec::new();
    let read =
        fs::File::open(file).and_then(|it| it.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes));
    read.with_context(|| format!("cannot read the key {}", file.display()))?;
    let text = String::from_utf8_lossy(&bytes);
    let digits = tallyfern_wire::text::squeezed(&text);
    let key = serde_json::from_value(digits.into()).map(Key::Raw);
    key.map_err(|_| anyhow!("{} is not a key, which is 64 hex digits", file.display()))
}

/// It appears whole, for its owner alone, and is on the disk before any wallet depends on it.
fn make_key(file: &Path) -> io::Result<()> {
    let folder = std::path::absolute(file)?.with_file_name("");
    fs::create_dir_all(&folder)?;
    let mut draft = NamedTempFile::new_in(&folder)?;
    writeln!(draft, "{}", hex::encode(Secret::random().0))?;
    draft.as_file().sync_all()?;
    match draft.persist_noclobber(file) {
        Ok(_) => {
            warn(format_args!("Made the key {}. Wallets open only with it.", shell_word(file)))
        }
        Err(raced) if raced.error.kind() == io::ErrorKind::AlreadyExists => {}
        Err(failure) => return Err(failure.error),
    }
    tallyfern_wire::files::sync_path(&folder)
}
