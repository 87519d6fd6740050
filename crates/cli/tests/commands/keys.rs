//! The key or passphrase that encrypts a wallet's file.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::bad_input::lone_wallet;
use crate::rig::{KEY, SMALL_CLUSTER, Shell};

#[tokio::test]
async fn a_wallet_needs_its_key_and_its_words_replace_a_lost_one() {
    let shell = Shell::new();
    let _cluster = lone_wallet(&shell).await;
    let (words, key) = (shell.ok("wallet words"), fs::read_to_string(shell.path(KEY)).unwrap());
    assert_eq!(shell.path(KEY).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    fs::remove_file(shell.path(KEY)).unwrap();
    shell.fails("wallet new", 1, "cannot read the key");
    assert!(!shell.path(KEY).exists());

    let read = "wallet words --key-file mine";
    fs::write(shell.path("mine"), format!("\u{feff}{}\r\n\r\n", key.to_uppercase())).unwrap();
    assert_eq!(shell.ok(read), words);
    fs::write(shell.path("mine"), &key[1..]).unwrap();
    shell.fails(read, 1, "mine is not a key, which is 64 hex digits");
    fs::write(shell.path("mine"), "11".repeat(32)).unwrap();
    shell.fails(read, 1, "is encrypted under another key, not mine");

    let strange = "legal winner thank year wave sausage worth useful legal winner thank yellow";
    assert!(shell.feed("wallet rekey", strange).unwrap_err().contains("has other words"));
    shell.feed("wallet rekey", &words).unwrap();
    assert_eq!(shell.ok("wallet words"), words);
}

#[tokio::test]
async fn a_wallet_under_a_passphrase_opens_only_with_it() {
    let shell = Shell::new();
    let _cluster = lone_wallet(&shell).await;
    let words = shell.ok("wallet words");
    fs::write(shell.path("words"), &words).unwrap();
    let with = |passphrase: &str, line| {
        let mut command = shell.command(line);
        command.env("TALLYFERN_PASSPHRASE", passphrase);
        let output = command.stdin(fs::File::open(shell.path("words")).unwrap()).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    shell.fails("wallet new --passphrase", 1, "is encrypted under a key file");
    assert!(with("", "wallet rekey").contains("at least 8 characters"));
    assert!(with("seven blue goats", "wallet rekey").contains("now encrypted"));
    shell.fails("wallet words", 1, "set $TALLYFERN_PASSPHRASE");
    assert!(with("seven blue boats", "wallet words").contains("another passphrase"));
    assert_eq!(with("seven blue goats", "wallet words"), words);
}

#[test]
fn the_most_detailed_log_shows_no_secret() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let logged = |line: &str| {
        let output = shell.command(line).env("RUST_LOG", "trace").output().unwrap();
        assert!(output.status.success(), "{line}");
        String::from_utf8(output.stderr).unwrap()
    };
    let mut log = logged("wallet new --wait 90");
    log += &logged(&format!("wallet pay {} 5 --wait 90", shell.invoice("default")));
    log += &logged("wallet close --wait 90");
    assert!(log.contains("DEBUG"), "{log}");
    let (words, key) = (shell.ok("wallet words"), fs::read_to_string(shell.path(KEY)).unwrap());
    let seed = words.parse::<tallyfern_wallet::phone::Words>().unwrap().seed().0;
    let listed = format!("{:?}", &seed[..8]);
    for secret in [&words[..20], &key[..16], &hex::encode(&seed[..8]), listed.trim_end_matches(']')]
    {
        assert!(!log.contains(secret));
    }
}

#[test]
fn configs_hold_no_seed_in_the_clear() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let config = shell.read("tallyfern-data/config/tower-0.toml");
    let is_seed = |line: &str| line.starts_with("seed = \"");
    assert!(!config.lines().any(is_seed), "a tower's config holds its seed in the clear");
}
