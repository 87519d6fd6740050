//! Every reader of bytes or text. Most inputs are valid ones with a little damage, so that a run
//! needs no corpus to get past the first check.

mod admin;
mod business;
mod custody;
mod datagrams;
mod deployment;
mod lives;
mod log;
mod mates;
mod pages;
mod passes;
mod published;
mod registrar;
mod stored;
mod support;
mod text;
mod wallet_file;

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::envelope::{Envelope, GatedReveal, PairKey, Share, Subject};
use tallyfern_wire::pass::{FromRegistrar, ToRegistrar};
use tallyfern_wire::payment::{Face, Letter, Notice};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::stamp::Parcel;
use tallyfern_wire::tower::{FromTower, Greeting, ToTower};
use tallyfern_wire::{Tag, codec, frame};

use crate::dice::Dice;
use crate::forge::Language;
use crate::plot::FORGE;
use crate::world::Who;

/// Each gives `None` if its input was refused.
const DECODERS: &[fn(&mut Dice) -> Option<()>] = &[
    messages::<Hello>,
    messages::<ToRelay>,
    messages::<ToPhone>,
    messages::<ToPeer>,
    messages::<ToTower>,
    messages::<FromTower>,
    messages::<Greeting>,
    datagrams::datagram,
    datagrams::packets,
    admin::request,
    admin::answer,
    sealed,
    mates::refill,
    text::invoice,
    text::request,
    text::reference,
    text::number,
    text::address,
    text::words,
    text::directory,
    text::directory_difference,
    text::configs,
    text::plan_copy,
    deployment::folder,
    text::script,
    text::history,
    published::commitment,
    published::close,
    published::chain_request,
    stored::relay,
    stored::tower,
    stored::wallet,
    wallet_file::file,
    stored::books,
    stored::replica_frames,
    log::files,
    custody::code,
    custody::estate,
    custody::inheritance,
    custody::mark,
    wrapped,
    text::secrets,
    text::ticket,
    text::period,
    text::notes,
    text::name,
    text::named_order,
    pages::pages,
    business::sheet,
    business::calls,
    datagrams::long_hello,
    stored::pieces,
    messages::<ToRegistrar>,
    messages::<FromRegistrar>,
    registrar::code,
    registrar::folder,
    registrar::calls,
    registrar::number_answers,
    passes::policy,
    passes::at_registrar,
    passes::at_relay,
    support::code,
    support::answer,
];

pub fn decode(input: &[u8]) {
    let dice = &mut Dice(input);
    DECODERS[dice.below(DECODERS.len())](dice);
}

/// `valid` with some damage, or now and then the fuzzer's own bytes.
fn spoiled(valid: impl Into<Vec<u8>>, dice: &mut Dice) -> Vec<u8> {
    let mut bytes = valid.into();
    match dice.below(16) {
        0 => bytes = std::mem::take(&mut dice.0).to_vec(),
        1 => {}
        _ => dice.damage(&mut bytes),
    }
    bytes
}

fn messages<T: Serialize + DeserializeOwned + PartialEq + Debug>(dice: &mut Dice) -> Option<()> {
    let valid = FORGE.invent(Language::of::<T>(), dice)?;
    for message in frame::messages::<T>(&spoiled(valid, dice)).ok()? {
        assert_eq!(codec::decode(&codec::encode(&message)), Ok(message));
    }
    Some(())
}

/// Whatever a wrapped message holds, the message after it is read.
fn wrapped(dice: &mut Dice) -> Option<()> {
    let body = spoiled(FORGE.invent(Language::of::<ToRelay>(), dice)?, dice);
    let valid = codec::encode(&([0x80_u8, 0], body, ToRelay::Ready));
    assert_eq!(frame::messages(&valid).unwrap().last(), Some(&ToRelay::Ready));
    let damaged = spoiled(valid, dice);
    frame::only_message::<ToRelay>(&damaged).ok()?;
    frame::messages::<ToRelay>(&damaged).ok().map(drop)
}

fn sealed(dice: &mut Dice) -> Option<()> {
    let (face, notice, letter): (Face, Notice, Letter) = FORGE.value(dice)?;
    notice.open(&Who::Relay(0).seed().link_key(), face);
    letter.open(&Who::Phone(1).seed().payment_key());
    let (reveal, shares): (GatedReveal, Vec<Option<Share>>) = FORGE.value(dice)?;
    reveal.open(&shares[..shares.len().min(5)]);

    let own = DhKey::new(Secret([1; 32]));
    let key = PairKey::new(&own, &FORGE.value(dice)?, &Tag([0; 16]))?;
    let parcel: Parcel = FORGE.value(dice)?;
    let (envelope, _) = Envelope::seal(Secret([2; 32]), &parcel, &[key]);
    let Envelope { body, keys } = codec::decode(&spoiled(codec::encode(&envelope), dice)).ok()?;
    let opened = key.open(&Subject::of_body(&body), keys.first()?, &body)?;
    assert_eq!(opened, parcel, "a changed envelope opens");
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::seeded_input;

    /// One that refused everything would test little.
    #[test]
    fn some_input_passes_every_check_of_each_decoder_that_has_a_sample() {
        let decoders = [
            business::sheet,
            business::calls,
            datagrams::long_hello,
            stored::pieces,
            registrar::code,
            registrar::folder,
            registrar::calls,
            registrar::number_answers,
            passes::policy,
            passes::at_registrar,
            passes::at_relay,
            support::code,
            support::answer,
        ];
        for (at, decoder) in decoders.into_iter().enumerate() {
            assert!((0..200).any(|seed| decoder(&mut Dice(&seeded_input(seed))).is_some()), "{at}");
        }
    }
}
