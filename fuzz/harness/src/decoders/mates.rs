//! What towers say to their mates.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_net::{ConnectionId, Event, LinkId};
use tallyfern_tower::{FromMate, Input, MemoryStore, Output, StoreError, ToMate, Tower};
use tallyfern_wire::{TowerId, codec};

use super::spoiled;
use crate::dice::Dice;
use crate::forge::{Forge, Language};
use crate::plot::{FORGE, opening};
use crate::world::{Disks, Who};

const LINK: ConnectionId = ConnectionId(1);
const EXCHANGES: u64 = 6;

/// An empty tower refills from a mate, and some of their frames are changed on the way.
pub fn refill(dice: &mut Dice) -> Option<()> {
    let ([full, ..], mut forge) = (opening().towers, Forge::clone(&FORGE));
    let supplier = Tower::open(Disks::tower_settings(0), full).unwrap();
    let talk = exchange(supplier, |is_request, frame| match is_request {
        true => changed::<ToMate>(frame, &mut forge, dice),
        false => changed::<FromMate>(frame, &mut forge, dice),
    });
    // An error would make a real tower set its store aside.
    talk.expect("a mate cannot damage a store")
}

/// For a supplier whose store may be damaged.
pub fn copy_all(supplier: Tower<MemoryStore>) -> Option<()> {
    exchange(supplier, |_, frame| Some(frame)).ok()?
}

/// An error is the supplier's.
fn exchange(
    mut supplier: Tower<MemoryStore>,
    mut carry: impl FnMut(bool, Vec<u8>) -> Option<Vec<u8>>,
) -> Result<Option<()>, StoreError> {
    let mut puller = Tower::open(Disks::tower_settings(1), MemoryStore::default()).unwrap();
    let peer = Who::Tower(1).seed().link_key().public();
    hear(&mut supplier, Event::Accepted { connection: LINK, peer, hello: Vec::new() })?;
    puller.name_link(LinkId(0), TowerId(0));
    hear(&mut puller, Event::Dialled { link: LinkId(0), connection: LINK }).unwrap();
    for second in 0..EXCHANGES {
        puller.step(1000 * second).unwrap();
        let Some(bytes) = said(&mut puller).and_then(|it| carry(true, it)) else { return Ok(None) };
        hear(&mut supplier, Event::Frame { connection: LINK, bytes })?;
        let Some(bytes) = said(&mut supplier).and_then(|it| carry(false, it)) else {
            return Ok(None);
        };
        hear(&mut puller, Event::Frame { connection: LINK, bytes }).unwrap();
    }
    Ok(Some(()))
}

fn hear(tower: &mut Tower<MemoryStore>, event: Event) -> Result<(), StoreError> {
    tower.handle(0, Input::Link(event))
}

fn said(tower: &mut Tower<MemoryStore>) -> Option<Vec<u8>> {
    tower.take_outputs().into_iter().rev().find_map(|output| match output {
        Output::Send(_, bytes) => Some(bytes),
        _ => None,
    })
}

fn changed<T: Serialize + DeserializeOwned>(
    frame: Vec<u8>,
    forge: &mut Forge,
    dice: &mut Dice,
) -> Option<Vec<u8>> {
    forge.learn(Language::of::<T>(), &frame);
    match dice.below(8) {
        0 => Some(spoiled(frame, dice)),
        1 => forge.value::<T>(dice).map(|value| codec::encode(&value)),
        2 | 3 if frame.len() > 1 => forge.alter(Language::of::<T>(), &frame, dice),
        _ => Some(frame),
    }
}
