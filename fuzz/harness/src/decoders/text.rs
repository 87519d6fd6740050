//! What people type, and the files that they edit.

use bitcoin::bech32::{self, Bech32m, Hrp};
use tallyfern_lab::cluster::deployment::PlanCopy;
use tallyfern_lab::{history, script};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::{Tag, codec};
use tempfile::NamedTempFile;

use super::spoiled;
use crate::dice::Dice;
use crate::forge::Language;
use crate::plot::FORGE;
use crate::world::{DIRECTORY, KEYS};

fn file(bytes: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    file
}

pub fn invoice(dice: &mut Dice) -> Option<()> {
    let valid = &KEYS.invoices[0];
    let text = if dice.one_in(2) {
        String::from_utf8_lossy(&spoiled(valid.to_string(), dice)).into_owned()
    } else {
        let payload = spoiled(codec::encode_versioned(1, valid), dice);
        bech32::encode::<Bech32m>(Hrp::parse_unchecked("tally"), &payload).ok()?
    };
    assert_eq!(text.parse::<Invoice>().ok()?.payee, valid.payee, "a changed invoice is taken");
    Some(())
}

/// Damaged after it was signed, or altered and then signed.
pub fn directory(dice: &mut Dice) -> Option<()> {
    let authority = Secret([0; 32]).identity_key();
    let text = if dice.one_in(2) {
        spoiled(DIRECTORY.signed_toml(&authority), dice)
    } else {
        let altered =
            FORGE.alter(Language::of::<Directory>(), &codec::encode(&**DIRECTORY), dice)?;
        let altered: Directory = codec::decode(&altered).ok()?;
        i64::try_from(altered.block_ms).ok()?;
        altered.signed_toml(&authority).into()
    };
    let directory = Directory::read(file(&text).path(), None).ok()?;
    assert!(directory.quorum(directory.home_group(&Tag([dice.byte(); 16]))) > 0);
    Some(())
}

pub fn configs(dice: &mut Dice) -> Option<()> {
    let node = format!("id = 0\ndirectory = 'directory.toml'\nseed = '{}'\n", "ab".repeat(32));
    let own = [
        node.clone() + "replica = 0\nraft_addresses = ['a:1']\nmax_room = 5\n",
        node + "max_disk_mib = 1\nbury_blocks = 100\n",
        "control = 'a:2'\nblock_ms = 200\nblock_txs = 10\nmax_mempool_mib = 1\n".into(),
    ];
    let text = format!("listen = 'a:1'\ndata_dir = 'data'\n{}", own[dice.below(3)]);
    let file = file(&spoiled(text, dice));
    let read = [
        tallyfern_relay::Config::read(&file).is_ok(),
        tallyfern_tower::Config::read(&file).is_ok(),
        tallyfern_chain::Config::read(&file).is_ok(),
    ];
    read.contains(&true).then_some(())
}

pub fn plan_copy(dice: &mut Dice) -> Option<()> {
    let (secret, text) = (Secret([3; 32]), "version = 2\n".to_owned());
    let valid = PlanCopy { deployment: text.clone(), signed_directory: text };
    let bytes = spoiled(valid.seal(&secret), dice);
    let opened = PlanCopy::open(&String::from_utf8_lossy(&bytes), &secret).ok()?;
    assert_eq!(opened, valid, "a changed copy opens");
    Some(())
}

pub fn script(dice: &mut Dice) -> Option<()> {
    let valid = r#"{"world": {"phones": 4, "relays": 2, "towers": 3, "block_ms": 200, "seed": 1}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 500, "expiry": 40}
        {"t": 0, "op": "wake", "phone": 0, "cut_after": 3, "kbit_s": 64}
        {"t": 1, "op": "kill", "nodes": ["relay-0.leader", "tower-1"]}
        {"t": 2, "op": "start", "nodes": ["relay-0"], "disk": "old"}
        {"t": 3, "op": "partition", "sides": [["relay-0.1"], ["relay-1", "chain"]]}
        {"t": 4, "op": "sleep", "phone": 0, "silent": true}
        {"t": 8000, "op": "end"}"#;
    let checked = script::Reader::new(&spoiled(valid, dice)[..]).ok()?.check().ok()?;
    tallyfern_lab::cluster::Shape::of(&checked.world).check().ok()
}

pub fn history(dice: &mut Dice) -> Option<()> {
    let valid = r#"{"t": 0, "height": 0, "ev": "start", "base_height": 7}
        {"t": 4, "height": 1, "ev": "saved", "id": 1, "expiry": 130, "cutoff": 100, "fee": 2}
        {"t": 5, "height": 1, "ev": "fault", "op": "kill", "nodes": ["relay-0.1"]}
        {"t": 6, "height": 2, "ev": "published", "phone": 0, "by": "relay", "state": 1, "revoked": true}
        {"t": 7, "height": 3, "ev": "tower_ack", "phone": 0, "state": 1, "tower": 2}"#;
    history::Reader::new(&spoiled(valid, dice)[..]).try_for_each(|line| line.ok().map(drop))
}
