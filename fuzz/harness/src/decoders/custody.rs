//! What a handover passes between two phones, and a mark's file.

use std::fs;
use std::sync::{Arc, LazyLock};

use bitcoin::bech32::{self, Bech32m, Hrp};
use tallyfern_wallet::phone::{FolderKeystore, Intent, Key, Keystore, Papers, Phone, Will, Words};
use tallyfern_wallet::{Heir, Mark, Setup, Wallet};
use tallyfern_wire::crypto::{Nonce, Secret, sha256};
use tallyfern_wire::{RelayId, codec};
use tempfile::TempDir;

use super::spoiled;
use crate::dice::Dice;
use crate::world::DIRECTORY;

/// Its name and its version.
const ESTATE_HEADER_BYTES: usize = 9;
const HEIR_MAC_BYTES: usize = 16;

struct Samples {
    words: Words,
    seed: Secret,
    heir: Heir,
    estate_file: Vec<u8>,
    mark_file: Vec<u8>,
}

static SAMPLES: LazyLock<Samples> = LazyLock::new(|| {
    let (dir, key) = (TempDir::new().unwrap(), Key::Raw(Secret([7; 32])));
    let (path, keystore) = (dir.path().join("w"), Arc::new(FolderKeystore::new(dir.path())));
    (0..2).for_each(|turn| keystore.write("m", Mark([turn; 16])).unwrap());
    let mut old = Phone::create(&path, &key, keystore, (**DIRECTORY).clone(), RelayId(0)).unwrap();
    let seed = old.store().words().seed();
    let heir = awaiting(seed).heir().unwrap();
    old.id_for(&Intent::faucet(5)).unwrap();
    old.hand_over(heir).unwrap();
    let mark_file = fs::read(dir.path().join("m")).unwrap();
    let words = old.store().words().reveal().parse().unwrap();
    Samples { words, seed, heir, estate_file: old.estate().unwrap().unwrap(), mark_file }
});

fn awaiting(seed: Secret) -> Wallet {
    Wallet::await_handover(Setup { directory: DIRECTORY.clone(), seed, entropy: seed })
}

pub fn code(dice: &mut Dice) -> Option<()> {
    let text = if dice.one_in(2) {
        String::from_utf8_lossy(&spoiled(SAMPLES.heir.to_string(), dice)).into_owned()
    } else {
        let payload = spoiled(codec::encode_versioned(1, &SAMPLES.heir), dice);
        bech32::encode::<Bech32m>(Hrp::parse_unchecked("tallyheir"), &payload).ok()?
    };
    let (heir, Samples { seed, .. }) = (text.parse().ok()?, &*SAMPLES);
    let setup = Setup { directory: DIRECTORY.clone(), seed: *seed, entropy: *seed };
    Wallet::new(setup, RelayId(0)).hand_over(heir).ok()?;
    assert_eq!(heir, SAMPLES.heir, "a changed code is taken");
    Some(())
}

/// Damaged outside either of its seals, or inside.
pub fn estate(dice: &mut Dice) -> Option<()> {
    let Samples { seed, heir, estate_file, .. } = &*SAMPLES;
    let (header, rest) = estate_file.split_at(ESTATE_HEADER_BYTES);
    let ((nonce, sealed), key) = (rest.split_first_chunk()?, seed.derive("estate file", &[]));
    let will = key.open(*nonce, &[], sealed).unwrap();
    let (_, _, estate): (Heir, Vec<u8>, Vec<u8>) = codec::decode(&will).unwrap();
    let estate = match dice.below(4) {
        0 => return Will::open(seed, &spoiled(&estate_file[..], dice)).ok().map(drop),
        1 => {
            let file = [header, nonce, &key.seal(*nonce, &[], spoiled(will, dice))].concat();
            return Will::open(seed, &file).ok().map(drop);
        }
        2 => spoiled(estate, dice),
        _ => {
            let code = codec::encode(heir);
            let key = seed.derive("estate key", &[&code[..code.len() - HEIR_MAC_BYTES]]);
            let (nonce, sealed): (Nonce, Vec<u8>) = codec::decode(&estate[1..]).unwrap();
            let plain = spoiled(key.open(nonce, &[], &sealed).unwrap(), dice);
            codec::encode_versioned(estate[0], &(nonce, key.seal(nonce, &[], plain)))
        }
    };
    Papers::decode(&awaiting(*seed).inherit(&estate).ok()?).ok().map(drop)
}

/// A real phone takes in an estate whose papers or directory were damaged before it was sealed.
pub fn inheritance(dice: &mut Dice) -> Option<()> {
    let Samples { words, seed, estate_file, .. } = &*SAMPLES;
    let (header, rest) = estate_file.split_at(ESTATE_HEADER_BYTES);
    let ((nonce, sealed), key) = (rest.split_first_chunk()?, seed.derive("estate file", &[]));
    let will = key.open(*nonce, &[], sealed).unwrap();
    let (_, mut directory, estate): (Heir, Vec<u8>, Vec<u8>) = codec::decode(&will).unwrap();
    let mut papers = awaiting(*seed).inherit(&estate).unwrap();
    let part = if dice.one_in(4) { &mut directory } else { &mut papers };
    *part = spoiled(&part[..], dice);

    let dir = TempDir::new().unwrap();
    let (path, keystore) = (dir.path().join("w"), Arc::new(FolderKeystore::new(dir.path())));
    let (own_key, own_directory) = (Key::Raw(*seed), (**DIRECTORY).clone());
    let mut new = Phone::await_handover(&path, &own_key, keystore, own_directory, words).unwrap();
    let (heir, setup) =
        (new.heir().unwrap(), Setup { directory: DIRECTORY.clone(), seed: *seed, entropy: *seed });
    let mut old = Wallet::new(setup, RelayId(0));
    old.hand_over(heir).unwrap();
    let Ok(_) = old.poll(0, |_| Ok::<_, std::convert::Infallible>(false));
    let will = codec::encode(&(heir, directory, old.estate(papers).unwrap()));
    new.inherit(&[header, nonce, &key.seal(*nonce, &[], will)].concat()).ok()?;
    new.store().history(None, 99).and(new.store().events(99)).ok().map(drop)
}

/// Damaged, or altered under a checksum that fits.
pub fn mark(dice: &mut Dice) -> Option<()> {
    let valid = &SAMPLES.mark_file;
    let file = if dice.one_in(2) {
        spoiled(&valid[..], dice)
    } else {
        let body = spoiled(&valid[1..=valid[0].into()], dice);
        [&[u8::try_from(body.len()).ok()?], &body[..], &sha256(&body)].concat()
    };
    FolderKeystore::decode(&file).ok().map(drop)
}
