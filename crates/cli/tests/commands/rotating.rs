//! An operator replaces keys on a running network, while some phones pay and others sleep.

use std::fs;

use rustix::process::Signal;
use tallyfern_wire::config::read_toml;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;

use crate::old_disks::on_some_host;
use crate::rig::{Rehearsal, Shell};

fn link_keys(directory: &Directory) -> Vec<String> {
    let relays = directory.relays.iter().map(|it| it.link_key);
    relays.chain(directory.towers.iter().map(|it| it.link_key)).map(|it| it.to_string()).collect()
}

/// Two phones that sleep from now on: one has been paid 300, and the other has queued 500 for it.
/// Gives the payee's invoice.
pub fn put_to_sleep(shell: &Shell) -> String {
    shell.ok("wallet new -w payee --relay 1 --balance 0 --wait 90");
    shell.ok("wallet new -w payer --relay 0 --wait 90");
    let printed = shell.invoice("payee");
    shell.ok(&format!("wallet pay -w payer {printed} 300 --wait 90"));
    shell.ok(&format!("wallet pay -w payer {printed} 500 --offline"));
    printed
}

pub fn wake_up(shell: &Shell) {
    shell.sync_until("payer", |_| true);
    shell.sync_until("payee", |it| it["spendable"] == 800);
    shell.sync_until("payer", |it| it["sending"] == 0);
    assert_eq!(shell.statuses("payer"), ["delivered"; 2]);
}

/// The command is killed on the way, and the whole relay stopped.
pub fn replace_two_keys_with_kills(shell: &Shell, first: &Directory) {
    let before = link_keys(first);
    let line = "deploy rotate relay-1 tower-2 --key signing.key";
    let mut rotating = shell.start(line);
    rotating.read_until("Taking directory 2");
    rotating.stop(Signal::KILL);
    shell.ok("deploy stop --force relay-1");
    shell.ok(line);
    let directory = shell.directory();
    let is_new = before.iter().zip(link_keys(&directory)).map(|(old, new)| *old != new);
    assert_eq!(Vec::from_iter(is_new), [false, true, false, false, true, false]);
    assert_eq!((directory.serial, directory.rotations), (3, Default::default()));
}

#[tokio::test]
async fn phones_that_sleep_while_every_key_is_replaced_pay_collect_and_refuse_the_old_authority() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let (printed, old) = (put_to_sleep(&shell), shell.directory());
    shell.ok("wallet new -w hermit --balance 0 --wait 90");
    for (line, cause) in [
        ("chain --key signing.key", "the chain has no key"),
        ("authority --key signing.key", "needs --new-key"),
        ("authority --key signing.key --new-key signing.key", "a new file"),
        ("authority --key signing.key --new-key hosts.txt", "exists already"),
        ("relay-0 --key signing.key --new-key next.key", "`authority` alone"),
    ] {
        shell.fails(&format!("deploy rotate {line}"), 1, cause);
    }
    // As after a kill between making the key and saving the plan.
    let made = format!("version = 1\nseed = '{}'\nreplaces = '{}'", "07".repeat(32), old.signer());
    fs::write(shell.path("next.key"), made).unwrap();
    let line = "deploy rotate authority --key signing.key --new-key next.key";
    let mut rotating = shell.start(line);
    rotating.read_until("signs this folder's directory");
    rotating.stop(Signal::KILL);
    shell.ok(line);
    shell.fails("deploy rotate relay-0 --key signing.key", 1, "has been replaced");
    shell.ok("deploy rotate relay-0 relay-1 group-0 --key next.key");
    assert!(link_keys(&shell.directory()).iter().all(|it| !link_keys(&old).contains(it)));

    for (known, news) in [(&old, Some(shell.directory())), (&shell.directory(), None)] {
        let known = Some(tallyfern_chain::KnownDirectory::of(known));
        let look = shell.chain().look_after(None, known, Vec::new(), &[], &[], &[]).await.unwrap();
        let signer = look.directory.map(|it| it.verified(None).unwrap().signer());
        assert_eq!(signer, news.map(|it| it.signer()));
    }

    wake_up(&shell);
    assert_eq!(shell.invoice("payee"), printed);
    assert_eq!(shell.force_closes().await, 0);

    let stolen: serde_json::Value = read_toml(&shell.path("signing.key")).unwrap();
    let stolen = serde_json::from_value::<Secret>(stolen["seed"].clone()).unwrap().identity_key();
    fs::write(shell.path("forged.toml"), Directory { serial: 99, ..old }.signed_toml(&stolen))
        .unwrap();
    shell.fails("wallet directory -w payer forged.toml", 1, "a key that has been replaced");
    let hand_over = "wallet directory -w hermit tallyfern-data/directory.toml";
    assert!(shell.ok(hand_over).contains("now has") && shell.ok(hand_over).contains("no later"));
    shell.sync_until("hermit", |it| it["status"] == "open");
    let signer = shell.directory().signer();
    shell.fails(&format!("wallet new --directory forged.toml --authority {signer}"), 1, "replaced");
}

#[test]
fn a_node_takes_its_secrets_from_the_credential_that_its_unit_names() {
    let shell = Rehearsal::plan("");
    let unit = fs::read_to_string(on_some_host(&shell, "systemd/tallyfern-tower-0.service"));
    let credential = "\nLoadCredential=tower-0.secrets:/opt/tallyfern/secrets/tower-0.secrets\n";
    assert!(unit.unwrap().contains(credential));
    fs::copy(on_some_host(&shell, "secrets/tower-1.secrets"), shell.path("tower-0.secrets"))
        .unwrap();
    let mut tower = shell.command("tower --config");
    tower.arg(on_some_host(&shell, "config/tower-0.toml"));
    let said = tower.env("CREDENTIALS_DIRECTORY", shell.path("")).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("the seed is not that of tower-0"));
}
