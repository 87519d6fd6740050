//! Today's program on the disks that each earlier release left behind. `../releases/make.sh` tells
//! their story.

use std::fs;
use std::net::SocketAddrV4;
use std::path::Path;
use std::process::Command;

use bitcoin::{OutPoint, Transaction};
use serde_json::Value;
use tallyfern_channel::Channel;
use tallyfern_lab::cluster::Cluster;
use tallyfern_lab::thief::Loot;
use tallyfern_net::Reservations;
use tallyfern_wallet::phone::{Key, Store};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::sha256;
use tallyfern_wire::{RelayId, codec};

use crate::rig::{KEY, Shell, eventually};

const PENALTY_WINDOW: u32 = 600;

/// A release's network, moved to ports that are free here.
struct Network {
    shell: Shell,
    _ports: Reservations,
}

fn releases() -> impl Iterator<Item = Network> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases");
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let archives: Vec<_> = files.filter(|it| it.extension().is_some_and(|it| it == "xz")).collect();
    assert!(!archives.is_empty());
    archives.into_iter().map(|archive| Network::unpack(&archive))
}

impl Network {
    /// Only addresses are changed. Every node's disk stays as the release wrote it.
    fn unpack(archive: &Path) -> Self {
        println!("the release is {}", archive.display());
        let shell = Shell::new();
        let mut tar = Command::new("tar");
        assert!(
            tar.arg("-xf").arg(archive).current_dir(shell.path("")).status().unwrap().success()
        );
        let signed = shell.directory();

        let plan = shell.path("tallyfern-data/cluster.toml");
        let text = fs::read_to_string(&plan).unwrap();
        let old: Vec<_> = text.split('"').filter(|it| it.starts_with("127.")).collect();
        let (mut ports, host) =
            (Reservations::default(), *old[0].parse::<SocketAddrV4>().unwrap().ip());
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
        Self { shell, _ports: ports }
    }

    fn channel(&self, wallet: &str) -> Channel {
        let path = self.shell.path(&format!("tallyfern-data/wallets/{wallet}.wallet"));
        self.shell.balance(wallet);
        Store::open(&path, &key_of(&self.shell))
            .unwrap()
            .wallet()
            .unwrap()
            .channel()
            .unwrap()
            .clone()
    }

    /// What `side` could publish of the state in the wallet's old copy.
    fn loot(&self, wallet: &str, side: Side) -> Loot {
        let old = self.channel(&format!("{wallet}-old"));
        let mut loot = Loot::new(side, &old);
        loot.observe(&self.channel(wallet));
        loot.acknowledge(old.state().number);
        loot
    }

    /// Only a penalty can spend the first output within the window.
    async fn assert_punished(&self, commitment: Transaction) {
        let (chain, vault) = (self.shell.chain(), OutPoint::new(commitment.compute_txid(), 0));
        let offered_at = chain.tip().await.unwrap().height;
        chain.broadcast(vec![vec![commitment]]).await.unwrap().remove(0).unwrap();
        let takes_vault = |tx: &Transaction| tx.input.iter().any(|it| it.previous_output == vault);
        let penalty = self.shell.first_tx(offered_at + PENALTY_WINDOW, takes_vault).await;
        assert!(penalty.is_some(), "the breach went unpunished");
    }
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
        // Opening the file itself might convert it.
        let copy = shell.path("copy.wallet");
        fs::copy(path, &copy).unwrap();
        let seed = Store::open(&copy, &key_of(shell)).unwrap().words().seed();
        let (cipher, place) = (seed.derive("wallet file", &[]), codec::encode(&(0u8, "directory")));
        let (nonce, sealed) = body.split_first_chunk().unwrap();
        let directory = moved(cipher.open(*nonce, &place, sealed).unwrap(), moves);
        body = [&nonce[..], &cipher.seal(*nonce, &place, directory)].concat();
    }
    file.execute("UPDATE parts SET body = ? WHERE name = 'directory'", [body]).unwrap();
}

fn key_of(shell: &Shell) -> Key {
    Key::Raw(serde_json::from_value(shell.read(KEY).trim().into()).unwrap())
}

#[test]
fn every_wallet_shows_the_balance_history_and_words_that_its_release_showed() {
    for network in releases() {
        let shell = &network.shell;
        for entry in fs::read_dir(shell.path("shown")).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            let mut rows = vec![shell.balance(&name)];
            rows.extend(shell.payments(&name));
            let transfers = shell.transfers(&name);
            assert!(transfers.iter().any(|it| it.0 == "brought_forward"), "{name}: {transfers:?}");
            let shown = shell.read(&format!("shown/{name}"));
            assert_eq!(rows.len(), shown.lines().count(), "{name}");
            for (now, then) in rows.iter().zip(shown.lines()) {
                let Ok(Value::Object(then)) = serde_json::from_str(then) else { panic!("{then}") };
                assert!(then.iter().all(|(key, value)| now[key] == *value), "{now} was {then:?}");
            }
        }
        assert_eq!(shell.ok("wallet words -w lost"), shell.read("lost.words"));
    }
}

#[tokio::test]
async fn what_a_release_left_unfinished_is_finished_and_nothing_is_lost() {
    for network in releases() {
        let shell = &network.shell;
        let _up = shell.up("");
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
        for name in ["payee", "splicer", "mover", "payer", "found", "closer"] {
            let transfers = shell.transfers(name);
            assert!(transfers.iter().all(|it| it.0 != "corrected"), "{name}: {transfers:?}");
        }
    }
}

#[tokio::test]
async fn states_that_were_revoked_under_a_release_are_still_punished() {
    for network in releases() {
        let shell = &network.shell;
        let (dir, program) = (shell.path("tallyfern-data"), env!("CARGO_BIN_EXE_tallyfern"));
        let seed = Cluster::open(&dir, program.as_ref()).unwrap().shape().relay_seed(RelayId(1));
        let _up = shell.up("");

        // The victim sleeps, so only the towers' old records can do it.
        let loot = network.loot("victim", Side::Host);
        let is_funding = |tx: &Transaction| tx.compute_txid() == loot.terms().funding.txid;
        let funding = shell.first_tx(PENALTY_WINDOW, is_funding).await.unwrap();
        network.assert_punished(loot.breach(&seed, &funding).unwrap().commitment()).await;
        eventually(|| shell.feed("wallet sync -w victim --wait 90", ""));
        shell.sync_until("victim", |it| it["spendable"].as_u64() > Some(1_030_000));

        let cheat = network.loot("cheat", Side::Guest).cheat().unwrap();
        network.assert_punished(cheat.commitment()).await;
    }
}
