//! `heir`, `hand-over` and `inherit`: moving a wallet to a new phone with no close.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use tallyfern_wallet::Heir;
use tallyfern_wallet::phone::{MAX_ESTATE_BYTES, Phone, Qr, Status};
use tallyfern_wire::files::behind_links;
use tempfile::NamedTempFile;

use super::custody::Custody;
use super::keys::keystore;
use super::line::Line;
use super::making::{
    existing, exists_already, make_folder_of, read_directory, read_file, read_words,
};
use super::online::{Needs, Online};
use super::options::{Common, Network, Picture};
use super::{Printer, offline};
use crate::terminal::shell_word;

pub fn heir(
    common: &Common,
    network: &Network,
    picture: &Picture,
    printer: &Printer,
) -> anyhow::Result<()> {
    // Before the wallet is locked, as they may be piped from a command that opens it.
    let (path, words) = (&common.wallet_path(), read_words()?);
    let phone = match existing(common)? {
        Some(phone) => phone,
        None => {
            let directory = read_directory(common, network)?;
            make_folder_of(path)?;
            let key = common.keys.for_encrypting()?;
            Phone::await_handover(path, &key, keystore()?, directory, &words)?
        }
    };
    let is_waiting = phone.wallet().status() == Status::Awaiting;
    ensure!(is_waiting && phone.store().words() == &words, exists_already(path));
    let heir = phone.heir()?;
    let qr = offline::draw(&Qr::of_heir(heir), picture)?;
    printer.line(&Line::Custody(Custody::Heir { code: heir.to_string(), qr }));
    Ok(())
}

pub async fn hand_over(mut online: Online<'_>, heir: Heir, file: &Path) -> anyhow::Result<()> {
    ensure!(
        file.extension().is_some_and(|it| it == "estate"),
        "the file's name must end in .estate, so that it replaces no other file"
    );
    let unwritable = || format!("cannot write {}", file.display());
    let folder = behind_links(file).with_context(unwritable)?.with_file_name("");
    // While the wallet is still as it was.
    tempfile::tempfile_in(&folder).with_context(unwritable)?;
    online.phone.hand_over(heir)?;
    online.printer.line(&Line::Custody(Custody::HandingOver));
    let is_given = |phone: &Phone| phone.wallet().status() == Status::HandedOver;
    let given = online.until(Needs::RelayAndChain, is_given).await?;
    online.phone.go_offline().await;
    given.map_err(|cause| anyhow!("the handover is not finished: {cause}. Run this again."))?;
    let estate = online.phone.estate()?.context("the wallet has no estate")?;
    write_whole(file, &estate).with_context(unwritable).context("run this again")?;
    online.printer.line(&Line::Custody(Custody::Estate { file: shell_word(file) }));
    Ok(())
}

pub fn write_whole(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let target = behind_links(file)?;
    if target.extension() != file.extension() && target.exists() {
        return Err(io::Error::other(format!(
            "it leads to {}, which is another kind of file",
            target.display()
        )));
    }
    let folder = target.with_file_name("");
    let mut draft = NamedTempFile::new_in(&folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(target)?;
    File::open(folder)?.sync_all()
}

pub fn inherit(common: &Common, file: &Path, printer: &Printer) -> anyhow::Result<()> {
    let wallet = shell_word(&common.wallet_path());
    let mut phone = existing(common)?.with_context(|| {
        format!("there is no wallet {wallet}: name the one that `tallyfern wallet heir` made")
    })?;
    phone.inherit(&read_file(file, MAX_ESTATE_BYTES)?)?;
    printer.count_as(phone.directory());
    printer.line(&Line::Custody(Custody::Inherited));
    printer.line(&Line::balance(phone.wallet()));
    Ok(())
}
