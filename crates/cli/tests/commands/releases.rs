//! Today's program on the disks that each earlier release left behind. The scripts in `../releases`
//! tell their story.

mod cutoffs;
mod market;

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{Amount, OutPoint, TapSighashType, Transaction, TxIn, TxOut};
use serde_json::Value;
use tallyfern_lab::cluster::Cluster;
use tallyfern_lab::thief::{Loot, Theft};
use tallyfern_net::{Reservations, own_loopback};
use tallyfern_wallet::phone::{FolderKeystore, Keystore, Store};
use tallyfern_wire::chain::{coin_script, is_commitment};
use tallyfern_wire::channel::{ChannelKind, Side};
use tallyfern_wire::crypto::{Secret, SignKey, sha256};
use tallyfern_wire::deadlines::{MAX_EXPIRY_BLOCKS, Margins};
use tallyfern_wire::{RelayId, codec};

use crate::rig::{MARKS, Shell, eventually};
use crate::theft::{PENALTY_WINDOW, key_of};

/// The archives were not drained.
const WITH_HELD_PAYMENTS: &str = "--move-cutoffs";

/// A release's network, moved to ports that are free here.
struct Network {
    shell: Shell,
    /// Releases before 0.3.0 kept no marks, and listed only payments.
    is_early: bool,
    /// Its relays kept no books.
    is_before_0_7: bool,
    _ports: Reservations,
}

fn releases() -> impl Iterator<Item = Network> {
    networks_in("tests/releases")
}

fn early_releases() -> impl Iterator<Item = Network> {
    releases().filter(|network| network.is_early)
}

fn releases_with_older_trunks() -> impl Iterator<Item = Network> {
    ["27862d2", "0.2.0", "0.3.0", "0.5.0", "0.6.2"].into_iter().map(release)
}

fn release(name: &str) -> Network {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases");
    Network::unpack(&folder.join(format!("{name}.tar.xz")))
}

/// Each has a payer who has paid 50,000 to every `payee-*`, and a shop that every `payer-*` pays 500.
fn cut_short() -> impl Iterator<Item = Network> {
    networks_in("tests/releases/cut")
}

fn networks_in(folder: &str) -> impl Iterator<Item = Network> + use<> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let archives: Vec<_> = files.filter(|it| it.extension().is_some_and(|it| it == "xz")).collect();
    assert!(!archives.is_empty());
    archives.into_iter().map(|archive| Network::unpack(&archive))
}

pub fn extract(archive: &Path) -> Shell {
    println!("the release is {}", archive.display());
    let shell = Shell::new();
    let mut tar = Command::new("tar");
    assert!(tar.arg("-xf").arg(archive).current_dir(shell.path("")).status().unwrap().success());
    shell
}

/// Of every file in the folder.
pub fn checksums(shell: &Shell, folder: &str) -> String {
    let script = format!("find {folder} -type f -exec cksum {{}} + | sort -k3");
    let sums = shell.command_of("sh").args(["-c", &script]).output().unwrap().stdout;
    assert!(!sums.is_empty());
    String::from_utf8(sums).unwrap()
}

impl Network {
    /// Only addresses are changed. Every node's disk stays as the release wrote it.
    fn unpack(archive: &Path) -> Self {
        let shell = extract(archive);
        let (signed, is_early) = (shell.directory(), !shell.path(MARKS).exists());
        let is_before_0_7 = !shell.path("tallyfern-data/secrets").exists();
        if !is_early {
            renew_marks(&shell.path(MARKS));
        }

        let plan = shell.path("tallyfern-data/cluster.toml");
        let text = fs::read_to_string(&plan).unwrap();
        let old: Vec<_> = text.split('"').filter(|it| it.starts_with("127.")).collect();
        let (mut ports, host) = (Reservations::default(), own_host_as_long_as(old[0]));
        let reserved = std::iter::repeat_with(|| ports.any_on(host).unwrap().to_string());
        let fresh = reserved.filter(|it| !old.contains(&&**it));
        let moves: Vec<_> = old.iter().copied().zip(fresh).collect();
        let files = |name| fs::read_dir(shell.path(name)).unwrap().map(|it| it.unwrap().path());
        for file in files("tallyfern-data/config").chain([plan]) {
            fs::write(&file, moved(fs::read(&file).unwrap(), &moves)).unwrap();
        }
        for file in files("tallyfern-data/wallets") {
            if file.extension().is_some_and(|it| it == "wallet") {
                move_wallet(&shell, &file, &moves);
            }
        }
        // Repeating a step signs the directory again.
        shell.ok("relays drain 2");
        assert_eq!(shell.directory().authority, signed.authority);
        Self { shell, is_early, is_before_0_7, _ports: ports }
    }

    fn wallets(&self, prefix: &str) -> Vec<String> {
        let files = fs::read_dir(self.shell.path("tallyfern-data/wallets")).unwrap();
        let names = files.map(|it| it.unwrap().file_name().into_string().unwrap());
        let names = names.filter_map(|it| Some(it.strip_suffix(".wallet")?.to_owned()));
        let names: Vec<_> = names.filter(|it| it.starts_with(prefix)).collect();
        assert!(names.len() > 4);
        names
    }

    fn each(&self, prefix: &str, check: impl Fn(&str) + Sync) {
        let (names, check) = (self.wallets(prefix), &check);
        std::thread::scope(|scope| {
            names.iter().for_each(|it| drop(scope.spawn(move || check(it))))
        });
    }

    /// It has its payment once, less at most what a close and a deposit cost.
    fn assert_is_paid(&self, name: &str, fees: u64) {
        let due = 1_050_000 - fees..=1_050_000;
        self.shell.sync_until(name, |it| due.contains(&it["spendable"].as_u64().unwrap()));
        assert_eq!(self.shell.statuses(name), ["received"], "{name}");
    }

    fn assert_payees_are_paid(&self, fees: u64) {
        let shell = &self.shell;
        self.each("payee-", |name| self.assert_is_paid(name, fees));
        shell.sync_until("payer", |it| it["sending"] == 0);
        assert!(shell.statuses("payer").iter().all(|it| it == "delivered"));
    }

    fn relay_seed(&self) -> Secret {
        let (dir, program) = (self.shell.path("tallyfern-data"), env!("CARGO_BIN_EXE_tallyfern"));
        Cluster::open(&dir, program.as_ref()).unwrap().shape().relay_seed(RelayId(1))
    }
}

/// Nothing holds an added node's ports until it starts, so no other test may take ports on its host.
fn own_host_as_long_as(old: &str) -> Ipv4Addr {
    let own = own_loopback();
    let [_, a, b, c] = own.octets().map(|it| 1 + it % 9);
    if old.starts_with("127.0.0.1:") { Ipv4Addr::new(127, a, b, c) } else { own }
}

/// The ports that the system hands out all have five digits, so no length changes.
fn moved(mut bytes: Vec<u8>, moves: &[(&str, String)]) -> Vec<u8> {
    for at in 0..bytes.len() {
        if let Some((old, new)) = moves.iter().find(|it| bytes[at..].starts_with(it.0.as_bytes())) {
            bytes[at..at + old.len()].copy_from_slice(new.as_bytes());
        }
    }
    bytes
}

/// Edits the wallet's copy of the directory in place, so that the file keeps its old format.
fn move_wallet(shell: &Shell, path: &Path, moves: &[(&str, String)]) {
    const CHECKSUM_BYTES: usize = 8;
    let file = rusqlite::Connection::open(path).unwrap();
    let read = "SELECT body FROM parts WHERE name = 'directory'";
    let mut body: Vec<u8> = file.query_row(read, [], |row| row.get(0)).unwrap();
    if file.pragma_query_value(None, "user_version", |row| row.get(0)) == Ok(1) {
        body = moved(body, moves);
        let (directory, checksum) = body.split_last_chunk_mut::<CHECKSUM_BYTES>().unwrap();
        checksum.copy_from_slice(&sha256(directory)[..CHECKSUM_BYTES]);
    } else {
        // Opening the file itself might convert it. A copy can leave its log, which the next must not meet.
        let folder = tempfile::tempdir().unwrap();
        let copy = folder.path().join("copy.wallet");
        fs::copy(path, &copy).unwrap();
        let seed = Store::open(&copy, &key_of(shell)).unwrap().words().seed();
        let (cipher, place) = (seed.derive("wallet file", &[]), codec::encode(&(0u8, "directory")));
        let (nonce, sealed) = body.split_first_chunk().unwrap();
        let directory = moved(cipher.open(*nonce, &place, sealed).unwrap(), moves);
        body = [&nonce[..], &cipher.seal(*nonce, &place, directory)].concat();
    }
    file.execute("UPDATE parts SET body = ? WHERE name = 'directory'", [body]).unwrap();
}

/// An unpacked mark is a copy, which does not count.
pub fn renew_marks(folder: &Path) {
    let files = Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    for file in files.iter().filter(|file| file.extension().is_none()) {
        let mark = FolderKeystore::decode(&fs::read(file).unwrap()).unwrap();
        let name = file.file_name().unwrap().to_str().unwrap();
        FolderKeystore::new(folder).write(name, mark).unwrap();
    }
}

fn assert_wallets_show_the_same(shell: &Shell, is_early: bool) {
    for entry in fs::read_dir(shell.path("shown")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let mut rows = vec![shell.balance(&name)];
        rows.extend(if is_early {
            shell.payments(&name)
        } else {
            shell.json(&format!("wallet history -w {name} --limit 999"))
        });
        let transfers = shell.transfers(&name);
        let is_brought = transfers.iter().any(|it| it.0 == "brought_forward");
        assert_eq!(is_brought, is_early, "{name}: {transfers:?}");
        let shown = shell.read(&format!("shown/{name}"));
        assert_eq!(rows.len(), shown.lines().count(), "{name}");
        for (now, then) in rows.iter().zip(shown.lines()) {
            let Ok(Value::Object(mut then)) = serde_json::from_str(then) else { panic!("{then}") };
            // Before 0.7.0 an id was a number.
            if let Some(id @ Value::Number(_)) = then.get_mut("id") {
                *id = id.to_string().into();
            }
            assert!(then.iter().all(|(key, value)| now[key] == *value), "{now} was {then:?}");
        }
    }
}

#[test]
fn every_wallet_shows_the_balance_history_and_words_that_its_release_showed() {
    for network in releases() {
        let shell = &network.shell;
        assert_wallets_show_the_same(shell, network.is_early);
        assert_eq!(shell.ok("wallet words -w lost"), shell.read("lost.words"));
    }
}

#[tokio::test]
async fn what_a_release_left_unfinished_is_finished_and_nothing_is_lost() {
    for network in releases() {
        let shell = &network.shell;
        let _up = shell.up(WITH_HELD_PAYMENTS);
        let has = |name, amount: u64| {
            shell.sync_until(name, |it| it["spendable"] == amount && it["sending"] == 0)
        };
        // Two held payments, one of them carried over a splice.
        has("payee", 1_002_500 + 7000 + 900);
        has("splicer", 978_999);
        // One from the outbox, and a new one. Both name the relay that the mover has left.
        let invoice = shell.read("invoices/mover");
        shell.ok(&format!("wallet pay -w payer {} 1000 --id 7 --wait 90", invoice.trim()));
        has("mover", 1_000_000 + 50 + 1000);
        has("payer", 959_806 - 1002);
        let mut outcomes = ["delivered"; 7];
        outcomes[2] = "refunded";
        assert_eq!(shell.statuses("payer"), outcomes);

        shell.feed("wallet restore -w found --wait 90", &shell.read("lost.words")).unwrap();
        has("found", 1_040_000);

        shell.control().mine(PENALTY_WINDOW).await.unwrap();
        let closer = shell.sync_until("closer", |it| it["closing"] == 0 && it["spendable"] != 0);
        assert!(closer["spendable"].as_u64().unwrap() > 995_000, "{closer}");
        assert_eq!(shell.force_closes().await, 2, "the closer's, and the restore's");
        assert_eq!(crate::month::total(shell, "brought_forward") > 0, network.is_before_0_7);
        crate::month::assert_nothing_is_lost_or_won(shell);
        for name in ["payee", "splicer", "mover", "payer", "found", "closer"] {
            let transfers = shell.transfers(name);
            assert!(transfers.iter().all(|it| it.0 != "corrected"), "{name}: {transfers:?}");
        }
    }
}

#[test]
fn support_finds_the_payments_that_ended_before_the_upgrade() {
    let network = release("0.6.2");
    let (shell, _up) = (&network.shell, network.shell.up(WITH_HELD_PAYMENTS));
    for (reference, story) in [
        ("824a-2e81-ab48-8438", "was delivered at block 39."),
        ("d7a4-d16d-7a67-4dcc", "was refunded at block 59,"),
    ] {
        let said = shell.ok(&format!("payment {reference}"));
        assert!(said.contains(story) && !said.contains("  fee"), "{said}");
    }
}

#[test]
fn an_equal_payment_from_before_the_upgrade_is_not_paid_again() {
    let network = release("cut/0.6.2");
    let (shell, _up) = (&network.shell, network.shell.up(WITH_HELD_PAYMENTS));
    let payee = shell.invoice(&network.wallets("payee-")[0]);
    shell.fails(&format!("wallet pay -w payer {payee} 50000 --wait 90"), 3, "an equal order");
}

#[test]
fn orders_from_before_the_upgrade_are_compared_unless_their_user_gave_an_id() {
    let network = release("0.6.2");
    let (shell, _up) = (&network.shell, network.shell.up(WITH_HELD_PAYMENTS));
    let to = crate::leaving::address(shell, "payee");
    shell.fails(&format!("wallet withdraw -w splicer 20000 {to} --wait 90"), 3, "an equal order");
    shell.ok(&format!("wallet pay -w payer {} 30000 --wait 90", shell.invoice("victim")));
}

#[test]
fn an_id_that_was_paid_before_the_upgrade_is_known_after_a_restore() {
    let network = release("0.6.2");
    let (shell, _up) = (&network.shell, network.shell.up(WITH_HELD_PAYMENTS));
    let victim = shell.read("invoices/victim");
    let pay = format!("wallet pay {} 30000 --id 2 --wait 90 -w", victim.trim());
    assert!(shell.ok(&format!("{pay} payer")).contains("is not paid twice"));
    shell.ok("wallet sync -w payer --wait 90");
    shell.feed("wallet restore -w found --wait 90", &shell.ok("wallet words -w payer")).unwrap();
    assert!(shell.ok(&format!("{pay} found")).contains("is not paid twice"), "it is paid again");
}

#[test]
fn a_phone_that_was_lost_before_it_had_a_diary_pays_no_id_again() {
    let network = release("0.6.2");
    let (shell, _up) = (&network.shell, network.shell.up(WITH_HELD_PAYMENTS));
    let victim = shell.read("invoices/victim");
    let pay =
        |name, id| format!("wallet pay -w {name} {} 30000 --id {id} --wait 90", victim.trim());
    let words = shell.ok("wallet words -w payer");
    for name in ["found", "again"] {
        shell.feed(&format!("wallet restore -w {name} --wait 90"), &words).unwrap();
        shell.fails(&pay(name, 2), 1, "the lost phone left no history");
    }
    shell.ok("wallet allow-orders -w again");
    shell.ok(&pay("again", 70));
}

/// Its label does not mark the payee.
#[test]
fn a_payment_that_a_release_left_held_is_restored_and_its_repeat_is_refused() {
    let network = release("0.4.0");
    let shell = &network.shell;
    let _up = shell.up(WITH_HELD_PAYMENTS);
    shell.feed("wallet restore -w found --wait 90", &shell.ok("wallet words -w payer")).unwrap();
    let invoice = shell.read("invoices/splicer");
    let pay = |amount| format!("wallet pay -w found {} {amount} --id 5", invoice.trim());
    shell.fails(&pay(600), 1, "whose payee the restore could not bring back");
    shell.fails(&pay(601), 1, "with another invoice, amount or memo");
    assert_eq!(shell.statuses("found"), ["saved", "delivered"]);
    shell.sync_until("payee", |it| it["spendable"] == 1_002_500 + 7000 + 900);
    shell.sync_until("found", |it| it["sending"] == 0);
    assert_eq!(shell.statuses("found"), ["delivered"; 2]);
}

#[tokio::test]
async fn a_trunk_of_an_older_kind_is_replaced_and_closed_as_friends() {
    for network in releases_with_older_trunks() {
        let shell = &network.shell;
        let _up = shell.up(WITH_HELD_PAYMENTS);
        let deadline = shell.chain().tip().await.unwrap().height + 100;
        // No phone's channel is so large.
        let is_trunk = |tx: &Transaction| {
            tx.output[0].value.to_sat() > 100_000_000
                && tx.output.last().is_some_and(|seal| seal.script_pubkey.is_op_return())
        };
        let trunk = shell.first_tx(deadline, is_trunk).await.unwrap().compute_txid();
        let ends_it = |tx: &Transaction| tx.input[0].previous_output == OutPoint::new(trunk, 0);
        assert!(!is_commitment(&shell.first_tx(deadline, ends_it).await.expect("it is kept")));
        shell.sync_until("payee", |it| it["spendable"] == 1_002_500 + 7000 + 900);
    }
}

#[tokio::test]
async fn states_that_were_revoked_under_a_release_are_still_punished() {
    for network in releases() {
        let shell = &network.shell;
        let seed = network.relay_seed();
        let _up = shell.up(WITH_HELD_PAYMENTS);

        // The victim sleeps, so only the towers' old records can do it.
        let loot = shell.loot("victim", Side::Host);
        shell.assert_punished(shell.relays_commitment(loot, &seed).await).await;
        eventually(|| shell.feed("wallet sync -w victim --wait 90", ""));
        shell.sync_until("victim", |it| it["spendable"].as_u64() > Some(1_030_000));

        let cheat = shell.loot("cheat", Side::Guest).cheat().unwrap();
        shell.assert_punished(cheat.commitment()).await;
    }
}

#[test]
fn a_phones_channel_of_any_release_is_spliced_into_the_newest_kind_for_no_fee() {
    for network in ["27862d2", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.2"].into_iter().map(release)
    {
        let shell = &network.shell;
        let (before, balance) = (shell.channel("cheat"), shell.balance("cheat"));
        assert_ne!(before.terms().kind, ChannelKind::Phone);
        let _up = shell.up(WITH_HELD_PAYMENTS);
        let after = shell
            .sync_until("cheat", |_| shell.channel("cheat").terms().kind == ChannelKind::Phone);
        assert_eq!(after["spendable"], balance["spendable"]);
    }
}

#[test]
fn a_relay_names_the_height_at_which_it_closes_its_channels_from_before_0_7_0() {
    ["0.5.0", "0.6.2"].into_iter().map(release).for_each(assert_old_channels_have_a_last_day);
}

fn assert_old_channels_have_a_last_day(network: Network) {
    let _up = network.shell.up(WITH_HELD_PAYMENTS);
    let height = eventually(|| {
        let said = network.shell.command("status --json").output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        let values = said.split(r#""old_channels_close_at":"#).skip(1);
        let mut heights = values.filter_map(|it| it.split(',').next()?.trim().parse::<u32>().ok());
        heights.next().ok_or(said.clone())
    });
    assert!((MAX_EXPIRY_BLOCKS..MAX_EXPIRY_BLOCKS + 10_000).contains(&height), "{height}");
}

/// Its chain's config has no `faucet_key`, and the request for the relay's coins is signed.
#[test]
fn a_releases_network_gets_a_new_relay_that_funds_a_channel() {
    for network in ["27862d2", "0.5.0"].map(release) {
        let shell = &network.shell;
        let _up = shell.up(WITH_HELD_PAYMENTS);
        let relay = shell.directory().relays.len();
        shell.ok("relays add");
        shell.ok(&format!("wallet new -w late --relay {relay} --wait 90"));
    }
}

/// The early releases' records have no stamp.
#[tokio::test]
async fn a_releases_records_outlast_the_group_that_had_them() {
    let network = early_releases().next().unwrap();
    let (shell, seed) = (&network.shell, network.relay_seed());
    let _up = shell.up(WITH_HELD_PAYMENTS);
    for step in ["add", "open 1", "retire 0", "remove 0"] {
        eventually(|| shell.feed(&format!("groups {step}"), ""));
    }
    let loot = shell.loot("victim", Side::Host);
    shell.assert_punished(shell.relays_commitment(loot, &seed).await).await;
}

#[test]
fn a_wallet_gets_a_mark_when_it_is_first_used_and_a_seed_of_its_own_at_its_first_sync() {
    for network in early_releases() {
        let shell = &network.shell;
        let before = shell.channel("cheat");
        let _up = shell.up(WITH_HELD_PAYMENTS);
        shell.ok(&format!("wallet pay -w cheat {} 5 --offline", shell.invoice("payee")));
        shell.copy_wallet("cheat", "copy");
        shell.ok("wallet sync -w cheat --wait 90");
        shell.fails("wallet sync -w copy", 1, "this is a copy");
        assert_eq!(shell.statuses("cheat").last().unwrap(), "saved");

        // A copy from before the upgrade has a mark of its own, and only the spent channel.
        assert_ne!(shell.channel("cheat").terms().funding, before.terms().funding);
        shell.fails("wallet sync -w cheat-old --wait 90", 1, "It is read-only");
        shell.ok(&format!("wallet pay -w cheat {} 6 --wait 90", shell.invoice("payee")));
        assert_eq!(shell.statuses("cheat").last().unwrap(), "saved");
    }
}

#[tokio::test]
async fn claims_and_updates_that_were_cut_short_under_a_release_are_finished_with_no_close() {
    for network in cut_short() {
        let shell = &network.shell;
        let _up = shell.up(WITH_HELD_PAYMENTS);
        network.assert_payees_are_paid(0);
        let shop = shell.invoice("shop");
        network.each("payer-", |name| {
            shell.ok(&format!("wallet pay -w {name} {shop} 500 --id 1 --expiry 3000 --wait 90"));
            shell.sync_until(name, |_| shell.statuses(name) != ["queued"]);
        });
        let sales = 1 + network.wallets("payer-").len() as u64;
        shell.sync_until("shop", |it| it["spendable"] == 1_000_000 + 500 * sales);
        network.each("payer-", |name| {
            shell.sync_until(name, |it| it["sending"] == 0 && it["spendable"] == 999_499);
        });
        crate::month::assert_nothing_is_lost_or_won(shell);
        assert_eq!(shell.force_closes().await, 0);
    }
}

#[tokio::test]
async fn payees_of_a_release_that_sleep_past_their_deadline_are_paid_on_chain() {
    for network in cut_short() {
        let shell = &network.shell;
        let has_revealed = |name: &String| !shell.payments(name).is_empty();
        let revealed = Vec::from_iter(network.wallets("payee-").into_iter().filter(has_revealed));
        let _up = shell.up(WITH_HELD_PAYMENTS);
        // The payments expire a little after 3,000, and their window is the penalty window.
        let (deadline, tip) = (3050 - PENALTY_WINDOW, shell.chain().tip().await.unwrap().height);
        shell.control().mine(deadline - tip).await.unwrap();
        assert!(shell.first_tx(deadline + 400, is_commitment).await.is_some());
        // The rest wake past their cutoff.
        network.each("payee-", |name| match revealed.iter().any(|it| it == name) {
            true => network.assert_is_paid(name, 5000),
            false => drop(shell.feed(&format!("wallet sync -w {name}"), "")),
        });
        let tip = shell.chain().tip().await.unwrap().height;
        shell.control().mine(2950u32.saturating_sub(tip).max(1)).await.unwrap();
        shell.sync_until("payer", |it| it["sending"] == 0);
        // It has also paid the shop 500.
        let to_payees = shell.payments("payer").into_iter().filter(|it| it["amount"] == 50_000);
        let delivered = to_payees.filter(|it| it["status"] == "delivered").count();
        assert!(delivered > 0 && delivered == revealed.len(), "{delivered} of {revealed:?}");
    }
}

/// Each `payee-*` has 50,000 coming, which it has neither released nor revealed. Their relay has
/// four locks: in a draft that was signed, in one that was not, or in none.
fn with_locks_in_advance() -> Network {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/advances");
    let network = Network::unpack(&folder.join("0.4.0.tar.xz"));
    network.each("payee-", |name| assert!(network.shell.payments(name).is_empty(), "{name}"));
    network
}

/// They were made to live 55 blocks, so the upgrade puts them past their cutoff.
#[tokio::test]
async fn locks_that_a_release_took_in_advance_pay_nobody_past_the_cutoff() {
    let network = with_locks_in_advance();
    let shell = &network.shell;
    let _up = shell.up(WITH_HELD_PAYMENTS);
    // The locks' deadline has come, and a closing channel's sync does not end.
    network.each("payee-", |name| drop(shell.feed(&format!("wallet sync -w {name}"), "")));
    shell.control().set_block_ms(Some(200)).await.unwrap();
    shell.sync_until("payer", |it| it["spendable"] == 1_000_000);
    assert!(shell.statuses("payer").iter().all(|it| it == "refunded"));
    network.each("payee-", |name| assert!(shell.payments(name).is_empty(), "{name}"));
}

/// Spends the commitment's anchor at the least rate, and so costs about 20,000 to replace.
async fn pin_for(shell: &Shell, commitment: &Transaction) -> Transaction {
    let key = SignKey::new(Secret::random());
    let coin = shell.chain().faucet(vec![(key.public(), 20_000)]).await.unwrap().remove(0);
    let script_pubkey = coin_script(&key.public()).unwrap();
    let paid =
        |amount| TxOut { value: Amount::from_sat(amount), script_pubkey: script_pubkey.clone() };
    let inputs = [coin.outpoint, OutPoint::new(commitment.compute_txid(), 1)];
    let input = inputs.map(|previous_output| TxIn { previous_output, ..TxIn::default() }).into();
    let mut pin =
        Transaction { input, output: vec![paid(1); 400], lock_time: LockTime::ZERO, ..*commitment };
    let spent = [paid(coin.amount), commitment.output[1].clone()];
    let digest = SighashCache::new(&pin)
        .taproot_key_spend_signature_hash(0, &Prevouts::All(&spent), TapSighashType::Default)
        .unwrap();
    pin.input[0].witness.push(key.sign(digest.to_byte_array()).0);
    pin
}

#[tokio::test]
async fn a_relay_buys_out_the_pins_of_payees_that_sit_on_their_claims_through_a_flood() {
    let network = Network::unpack(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/cut/0.4.0.tar.xz"),
    );
    let (shell, _up) = (&network.shell, network.shell.up(WITH_HELD_PAYMENTS));
    let (chain, control) = (shell.chain(), shell.control());
    let (mut packages, mut deadline) = (Vec::new(), u32::MAX);
    for channel in network.wallets("payee-").iter().map(|name| shell.channel(name)) {
        let claims = channel.live_states().flat_map(|live| &live.state.claims);
        deadline = claims.map(|claim| Margins::LONG.payee_deadline(claim)).fold(deadline, u32::min);
        let (key, live) = (channel.keys().signer().clone(), channel.publishable().clone());
        let commitment = Theft::new(channel.terms().clone(), Side::Guest, key, live).commitment();
        packages.push(vec![commitment.clone(), pin_for(shell, &commitment).await]);
    }
    control.set_block_ms(None).await.unwrap();
    control.mine(deadline - 50 - chain.tip().await.unwrap().height).await.unwrap();
    control.set_block_txs(10).await.unwrap();
    control.forget_replaced().await.unwrap();
    control.flood(20, 500, 8.0).await.unwrap();
    chain.broadcast(packages.clone()).await.unwrap().into_iter().for_each(Result::unwrap);
    control.set_block_ms(Some(200)).await.unwrap();

    let close = shell.first_tx(deadline + 200, is_commitment).await.expect("the pins stand");
    assert!(packages.iter().all(|it| it[0] != close), "the flood keeps the payees' own out");
}

#[tokio::test]
async fn towers_claim_for_a_sleeping_payee_with_the_record_that_a_release_gave_them() {
    for network in cut_short() {
        let (shell, seed) = (&network.shell, network.relay_seed());
        let _up = shell.up(WITH_HELD_PAYMENTS);
        shell.ok("wallet sync -w payer --wait 90");
        let (sent, mut claimed) = (shell.payments("payer"), 0);
        for name in network.wallets("payee-") {
            let (channel, got) = (shell.channel(&name), shell.payments(&name));
            let is_revealed = |it: &&Value| {
                sent.iter().any(|sent| sent["hash"] == it["hash"] && sent["status"] == "delivered")
            };
            // A draft that settles is signed with the reveal, and ends no lock until the relay signs it.
            let is_locked = !channel.state().claims.is_empty()
                && channel.publishable().state.number == channel.state().number;
            let Some(got) = got.iter().find(is_revealed).filter(|_| is_locked) else { continue };

            let commitment = shell.relays_commitment(Loot::present(Side::Host, &channel), &seed);
            let (commitment, chain) = (commitment.await, shell.chain());
            let offered_at = chain.tip().await.unwrap().height;
            chain.broadcast(vec![vec![commitment]]).await.unwrap().remove(0).unwrap();
            let is_claim = |tx: &Transaction| {
                let mut shown = tx.input.iter().flat_map(|input| &input.witness);
                shown.any(|item| got["hash"] == hex::encode(sha256(item)))
            };
            assert!(
                shell.first_tx(offered_at + PENALTY_WINDOW, is_claim).await.is_some(),
                "{name}"
            );
            claimed += 1;
        }
        assert!(claimed > 0);
        network.assert_payees_are_paid(5000);
    }
}

#[tokio::test]
async fn a_channel_of_a_release_at_an_abandoned_relay_is_told_to_close_unchecked_and_can() {
    for network in early_releases() {
        let shell = &network.shell;
        shell.ok("relays abandon 1 --force");
        let _up = shell.up(WITH_HELD_PAYMENTS);
        for command in ["sync", "sync", "close"] {
            // On a busy machine a short wait ends before the relay answers, each time.
            let mut wait = 1;
            let said = eventually(|| {
                wait = (2 * wait).min(32);
                let line = format!("wallet {command} -w victim --wait {wait}");
                let said = shell.feed(&line, "").unwrap_err();
                assert!(!said.contains("its phones move away"), "{command}: {said}");
                let has_answered = said.contains("relay-1 has lost its latest records");
                if has_answered { Ok(said) } else { Err(format!("{command}: {said}")) }
            });
            assert!(said.contains("close it unchecked"), "{command}: {said}");
        }

        shell.ok("wallet close -w victim --unchecked --wait 90");
        shell.control().mine(PENALTY_WINDOW).await.unwrap();
        shell.sync_until("victim", |it| it["spendable"].as_u64() > Some(1_027_000));
        shell.ok(&format!("wallet pay -w victim {} 5 --wait 90", shell.invoice("payer")));
    }
}

#[tokio::test]
async fn the_repeat_of_a_cut_unchecked_close_of_a_release_swallows_no_later_close() {
    let network = release("0.2.0");
    let shell = &network.shell;
    shell.ok("relays abandon 1 --force");
    shell.fails("wallet close -w victim --unchecked --wait 1", 1, "is not finished");
    let _up = shell.up(WITH_HELD_PAYMENTS);
    shell.sync_until("victim", |it| it["status"] == "open");

    shell.fails("wallet close -w victim --unchecked --wait 90", 1, "nothing was closed");
    let said = shell.json("wallet close -w victim --wait 90");
    assert!(said.iter().any(|it| it["kind"] == "published"), "{said:?}");
}
