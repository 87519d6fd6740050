//! `new`, `restore` and `rekey`: the commands that make a wallet's file, or give it a key.

use std::io::{self, IsTerminal, Read};
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use tallyfern_wallet::phone::{FIRST_ROOM, MAX_BACKUP_BYTES, Phone, Status, Store, Words};
use tallyfern_wire::RelayId;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::{Directory, RelayStatus};
use tallyfern_wire::pass::Barrier;

use super::custody::Custody;
use super::keys::keystore;
use super::line::Line;
use super::online::{Needs, Online};
use super::options::{Budget, Common, Network, New};
use super::{Printer, is_absent, online, open_phone, read_input};
use crate::terminal::{shell_word, warn};

pub fn existing(common: &Common) -> anyhow::Result<Option<Phone>> {
    match open_phone(common) {
        Err(error) if is_absent(&error) => Ok(None),
        opened => Ok(Some(opened?)),
    }
}

pub fn exists_already(path: &Path) -> String {
    let wallet = shell_word(path);
    format!("the wallet {wallet} exists already, and is left as it is; name another with --wallet")
}

pub fn read_directory(common: &Common, network: &Network) -> anyhow::Result<Directory> {
    let usual = common.data.join("directory.toml");
    ensure!(
        network.directory.is_some() || usual.exists(),
        "there is no cluster in {}: run `tallyfern up` first, or name one with --data or --directory",
        common.data.display()
    );
    Ok(Directory::read(network.directory.as_ref().unwrap_or(&usual), network.authority.as_ref())?)
}

/// For a wallet that exists already.
fn named_directory(phone: &Phone, network: &Network) -> anyhow::Result<Option<Directory>> {
    let read = |path| fitting_directory(phone, path, network.authority.as_ref());
    network.directory.as_deref().map(read).transpose()
}

pub fn fitting_directory(
    phone: &Phone,
    path: &Path,
    authority: Option<&VerifyKey>,
) -> anyhow::Result<Directory> {
    let directory = Directory::read(path, authority)?;
    let is_ours = directory.authority == phone.directory().authority;
    ensure!(is_ours, "{} belongs to another network than this wallet", shell_word(path));
    let unfit = || format!("{} does not follow from this wallet's own", shell_word(path));
    phone.check_directory(&directory).with_context(unfit)?;
    Ok(directory)
}

pub fn make_folder_of(path: &Path) -> anyhow::Result<()> {
    let folder = path.with_file_name("");
    std::fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))
}

pub async fn new(common: &Common, options: &New, printer: &Printer) -> anyhow::Result<()> {
    let path = &common.wallet_path();
    let (mut phone, resumed) = match existing(common)? {
        Some(phone) => (phone, true),
        None => (create(common, options)?, false),
    };
    let (status, relay) = (phone.wallet().status(), phone.wallet().relay());
    let wallet = shell_word(path);
    ensure!(matches!(status, Status::NoChannel | Status::Opening), exists_already(path));
    ensure!(
        options.relay.is_none_or(|wanted| wanted == relay.0),
        "the unfinished wallet {wallet} belongs to {relay}; leave --relay out to carry on"
    );
    if resumed && let Some(directory) = named_directory(&phone, &options.network)? {
        phone.take_directory(&directory)?;
    }
    printer.line(&Line::Words { words: phone.store().words().reveal(), are_new: true });
    printer.line(&Line::Opening { wallet, relay, resumed });
    let mut online = online(phone, &options.budget, printer);
    open_channel(&mut online, options)
        .await
        .map_err(|error| anyhow!("{error:#}\nThe wallet is kept: {}", next_step(&error)))?;
    online.finish().await;
    Ok(())
}

fn next_step(error: &anyhow::Error) -> &'static str {
    match error.to_string().contains(&Barrier::NoPass.to_string()) {
        true => "give the operator the id that `pass` shows, and then run `new` again.",
        false => "run `new` again to carry on.",
    }
}

fn create(common: &Common, options: &New) -> anyhow::Result<Phone> {
    let (path, directory) = (common.wallet_path(), read_directory(common, &options.network)?);
    options.balance.worth(directory.currency.as_ref())?;
    let any = directory.draw_relay(rand::random());
    let relay = options.relay.map(RelayId).or(any).context("no relay takes new wallets")?;
    ensure!(
        directory.relay(relay).is_none_or(|entry| entry.status == RelayStatus::Serving),
        "{relay} is being retired, and takes no new wallets"
    );
    make_folder_of(&path)?;
    let mut phone =
        Phone::create(&path, &common.keys.for_encrypting()?, keystore()?, directory, relay)?;
    if options.relay.is_none() {
        phone.note_relay_as_drawn()?;
    }
    Ok(phone)
}

async fn open_channel(online: &mut Online<'_>, options: &New) -> anyhow::Result<()> {
    if online.phone.wallet().status() == Status::NoChannel {
        let balance = online.printer.worth(&options.balance)?;
        online.ask_chain(async |phone| phone.open_from_faucet(balance, FIRST_ROOM).await).await?;
    }
    let is_open = |phone: &Phone| phone.wallet().channel().is_some();
    online.until(Needs::RelayAndChain, is_open).await?.map_err(anyhow::Error::msg)
}

pub fn read_words() -> anyhow::Result<Words> {
    if io::stdin().is_terminal() {
        warn("Type the wallet's twelve words, then Enter and Ctrl-D.");
    }
    Ok(read_input("the words")?.parse()?)
}

pub fn rekey(common: &Common, printer: &Printer) -> anyhow::Result<()> {
    let path = &common.wallet_path();
    Store::key_kind(path)?;
    let (words, key) = (read_words()?, common.keys.for_encrypting()?);
    Store::change_key(path, &words, &key)?;
    printer.line(&Line::Rekeyed { key: common.keys.describe(&key) });
    Ok(())
}

fn begin_restore(
    common: &Common,
    history: Option<&Path>,
    network: &Network,
    words: &Words,
) -> anyhow::Result<Phone> {
    let (path, directory) = (&common.wallet_path(), read_directory(common, network)?);
    let backup = history.map(|file| read_file(file, MAX_BACKUP_BYTES)).transpose()?;
    make_folder_of(path)?;
    let (key, keystore) = (&common.keys.for_encrypting()?, keystore()?);
    Ok(match backup {
        Some(backup) => {
            Phone::restore_with_history(path, key, keystore, directory, words, &backup)?
        }
        None => Phone::restore(path, key, keystore, directory, words)?,
    })
}

/// A longer one is cut short.
pub fn read_file(file: &Path, most_bytes: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = std::fs::File::open(file).and_then(|it| it.take(most_bytes).read_to_end(&mut bytes));
    read.map(|_| bytes).with_context(|| format!("cannot read {}", file.display()))
}

/// A file can still be writable though another phone has its money, if its relay was out just then.
async fn take_over_from_later_restore(online: &mut Online<'_>) -> anyhow::Result<()> {
    let is_outrun = |phone: &Phone| phone.wallet().read_only().is_some();
    let knows = |phone: &Phone| is_outrun(phone) || !phone.wallet().may_have_later_restore();
    if knows(&online.phone) {
        return Ok(());
    }
    ensure!(
        online.until(Needs::Chain, knows).await?.is_ok(),
        "the restore is not finished: too few watchtowers answer to tell whether another phone has \
         had these words since. Run `restore` again"
    );
    if is_outrun(&online.phone) {
        online.printer.line(&Line::Custody(Custody::Restoring));
        online.phone.take_over()?;
    }
    Ok(())
}

pub async fn restore(
    common: &Common,
    history: Option<&Path>,
    network: &Network,
    budget: &Budget,
    printer: &Printer,
) -> anyhow::Result<()> {
    let (path, words) = (&common.wallet_path(), read_words()?);
    let existing = existing(common)?;
    let is_repeat = existing.is_some();
    let phone = match existing {
        Some(phone) => {
            // With the same words this is a repeat, perhaps of a restore that had just finished.
            ensure!(phone.store().words() == &words, exists_already(path));
            ensure!(
                history.is_none() || phone.store().began_with_backup()?,
                "this wallet's file exists, and keeps its own history. Leave --history out, or name a \
                 new file with --wallet"
            );
            phone
        }
        None => begin_restore(common, history, network, &words)?,
    };
    // Before the takeover, which the next sync would carry out.
    let later = if is_repeat { named_directory(&phone, network)? } else { None };
    if phone.wallet().read_only().is_some() || phone.wallet().is_restoring() {
        printer.line(&Line::Custody(Custody::Restoring));
    }
    let mut online = online(phone, budget, printer);
    online.phone.restore_again()?;
    if let Some(directory) = later {
        online.phone.take_directory(&directory)?;
    }
    take_over_from_later_restore(&mut online).await?;
    online
        .ask_chain(async |phone| phone.find_coins().await)
        .await
        .context("run `restore` again")?;
    let was_leaving = online.phone.wallet().status() == Status::Leaving;
    // A silent relay is no reason to stop, as the wallet goes to another.
    let is_done = |phone: &Phone| phone.is_up_to_date() && !phone.wallet().is_restoring();
    // A relay that has been summoned has many hours to answer.
    let must_wait = |phone: &Phone| phone.is_up_to_date() && phone.wallet().exit_height().is_some();
    let over = online.until(Needs::Chain, |it| is_done(it) || must_wait(it)).await?;
    let summoned = online.phone.wallet().exit_height().map(|_| "its relay is summoned".into());
    if let Some(cause) = over.err().or(summoned) {
        online.finish().await;
        let cause = match online.phone.wallet().holdings().stuck {
            0 => online
                .phone
                .wallet()
                .silent_relay()
                .map_or(cause, |it| format!("{it} has not answered")),
            stuck => {
                format!(
                    "the relay has yet to close the old channel, which has {}",
                    printer.money(stuck)
                )
            }
        };
        let exit = online.phone.wallet().exit_height().map(|height| {
            format!(" If the relay never closes, a sync from block {height} on takes the channel.")
        });
        let exit = exit.unwrap_or_default();
        bail!(
            "the restore is not finished: {cause}. The wallet is kept, and a sync carries on.{exit}"
        );
    }
    online.refuse_read_only()?;
    // A look keeps no coins while the payout of a leave that was called off stands.
    if was_leaving && online.phone.wallet().status() == Status::NoChannel {
        let look = online.ask_chain(async |phone| phone.find_coins().await);
        look.await.context("run `restore` again")?;
    }
    online.phone.go_offline().await;
    let balance = Line::balance(online.phone.wallet());
    if !online.phone.wallet().has_found_money() && online.name_ended_relays() {
        ensure!(
            !online.phone.is_unused()?,
            "nothing was found for these words, but a relay that is out of service may have their \
             channel. The wallet is kept: run `restore` again once that relay is back. If a word \
             was wrong, name another wallet with --wallet"
        );
    }
    let all_coins_count = super::chain::ensure_all_coins_count(&online.phone);
    ensure!(
        !online.phone.discard_if_unused()?,
        "these words have no channel and no coins on this network, so no wallet was made; \
         check each word, and their order"
    );
    printer.line(&balance);
    all_coins_count
}
