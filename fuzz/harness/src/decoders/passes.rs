//! The operator's policy, and both ends of the link between the registrar and a relay.

use tallyfern_registrar::{Liaison, PassChange};
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::directory::{Directory, LaterFields};
use tallyfern_wire::pass::{Barrier, Claim, FromRegistrar, Pass, PassEntry, Report, ToRegistrar};
use tallyfern_wire::policy::Policy;
use tallyfern_wire::{ConnectionId, PhoneId, RelayId, codec};

use super::registrar::new_folder;
use super::spoiled;
use crate::dice::Dice;
use crate::forge::Language;
use crate::plot::FORGE;
use crate::world::{DIRECTORY, KEYS, PHONES, POLICY, RELAYS, Who};
use crate::{Plot, Stage};

const MAX_MOVES: usize = 24;

/// Whatever a directory has in its later fields, new wallets get a relay.
pub fn policy(dice: &mut Dice) -> Option<()> {
    let valid = codec::encode(&*POLICY);
    let later = match dice.one_in(2) {
        true => spoiled(valid, dice),
        false => FORGE.alter(Language::of::<Policy>(), &valid, dice)?,
    };
    let directory = Directory { later: LaterFields(later), ..Directory::clone(&DIRECTORY) };
    assert!(directory.draw_relay(dice.height(0)).is_some());
    directory.tier_of(Pass { tier: dice.byte(), is_suspended: false });
    directory.longest_collect();
    let registrar = directory.policy().registrar?;
    let typed = dice.of(["0712345678", "712345678", "254712345678", "+254712345678", "523456"]);
    let number = registrar.dialling.read(typed).map_err(|it| it.to_string()).ok()?;
    assert_eq!(registrar.dialling.read(&number.to_string()), Ok(number));
    Some(())
}

fn phone(dice: &mut Dice) -> PhoneId {
    KEYS.links[&Who::Phone(dice.below(PHONES))]
}

fn some<T>(dice: &mut Dice, one: impl Fn(&mut Dice) -> Option<T>) -> Vec<T> {
    (0..dice.below(4)).filter_map(|_| one(dice)).collect()
}

fn now_and_then_spoiled(message: &impl serde::Serialize, dice: &mut Dice) -> Vec<u8> {
    let valid = codec::encode(message);
    if dice.one_in(8) { spoiled(valid, dice) } else { valid }
}

/// Relays say anything. All that the registrar sends can be read, and it can still show each pass.
pub fn at_registrar(dice: &mut Dice) -> Option<()> {
    let (_dir, folder) = new_folder(&DIRECTORY, "127.0.0.1:7440");
    let (mut book, mut liaison) = (folder.book().unwrap(), Liaison::new(folder.book().unwrap()));
    for _ in 0..MAX_MOVES {
        let relay = dice.below(3);
        let link = ConnectionId(relay as u64);
        let message = match dice.below(4) {
            0 => {
                let tier = Some(dice.of(["basic", "firm"]).into());
                let change = PassChange { tier, is_suspended: Some(dice.one_in(4)) };
                book.put_passes(&[(phone(dice), change)], &POLICY.passes).unwrap();
                liaison.on_dialled(link, RelayId(relay as u16));
                continue;
            }
            1 => ToRegistrar::Taken,
            _ => ToRegistrar::Ask {
                claims: some(dice, |dice| {
                    Some(Claim { wallet: phone(dice), ..FORGE.value(dice)? })
                }),
                reports: some(dice, |dice| {
                    Some(Report { wallet: phone(dice), ..FORGE.value(dice)? })
                }),
                census_done_under: dice.one_in(2).then_some(1),
            },
        };
        let answer = liaison.on_frame(link, &now_and_then_spoiled(&message, dice)).ok().flatten();
        let answer = answer.filter(|it| !it.is_empty()).map(|it| (link, it));
        for (_, frame) in answer.into_iter().chain(liaison.take_news().unwrap()) {
            codec::decode::<FromRegistrar>(&frame).unwrap();
        }
    }
    let directory = Directory { later: (&*POLICY).into(), ..Directory::clone(&DIRECTORY) };
    book.pass(phone(dice), &directory).ok().map(drop)
}

fn entry(dice: &mut Dice) -> Option<PassEntry> {
    let pass = Pass { tier: dice.of([0, 1, 200]), is_suspended: dice.one_in(4) };
    let awaited = some(dice, |dice| dice.one_in(4).then(|| RelayId(dice.of([0, 1, u16::MAX]))));
    let elsewhere =
        some(dice, |dice| Some((RelayId(dice.of([0, 1, u16::MAX])), FORGE.value(dice)?)));
    let leeway = dice.one_in(2).then(|| FORGE.value(dice)).flatten();
    Some(PassEntry { pass, is_home: !dice.one_in(4), awaited, elsewhere, leeway })
}

/// The registrar says anything, among payments. Once it has given two wallets sound passes, they can
/// pay each other.
pub fn at_relay(dice: &mut Dice) -> Option<()> {
    let mut stage = Stage::new(Plot::Phones);
    stage.world.require_passes();
    stage.wait(1000);
    for _ in 0..MAX_MOVES {
        let (world, relay) = (&mut stage.world, dice.below(RELAYS));
        let message = match dice.below(8) {
            0 | 1 => {
                let (from, to) = (dice.below(PHONES), dice.below(PHONES));
                world.pay(from, to, dice.of([1, 5000, 5001]), DEFAULT_EXPIRY_BLOCKS);
                None
            }
            2 => {
                world.open(PHONES - 1, world.coins(Who::Phone(PHONES - 1)));
                None
            }
            3 | 4 => Some(FromRegistrar::Answers(some(dice, |dice| {
                Some((phone(dice), entry(dice).filter(|_| !dice.one_in(4)).ok_or(Barrier::NoPass)))
            }))),
            _ => Some(FromRegistrar::News(some(dice, |dice| Some((phone(dice), entry(dice)?))))),
        };
        if let Some(message) = message {
            world.say_as_registrar(relay, Vec::new());
            world.say_as_registrar(relay, now_and_then_spoiled(&message, dice));
        }
        stage.wait(dice.of([0, 250]));
    }
    // A relay keeps what the registrar does not say anew.
    let elsewhere = [0, 1, u16::MAX].map(|it| (RelayId(it), <_>::default())).into();
    let pass = Pass { tier: 1, is_suspended: false };
    let sound = PassEntry { pass, is_home: true, elsewhere, ..PassEntry::default() };
    for (relay, phone) in [(0, 0), (1, 2)] {
        let news = FromRegistrar::News(vec![(KEYS.links[&Who::Phone(phone)], sound.clone())]);
        stage.world.say_as_registrar(relay, Vec::new());
        stage.world.say_as_registrar(relay, codec::encode(&news));
    }
    stage.wait(1000);
    stage.check();
    Some(())
}
