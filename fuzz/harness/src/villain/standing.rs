//! Places, revocations and generations that are authentic, and say anything.

use tallyfern_wallet::LinkId;
use tallyfern_wire::backup::Generation;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::envelope::PairKey;
use tallyfern_wire::peer::{Revoked, ToPeer};
use tallyfern_wire::phone::{Hello, ToRelay};
use tallyfern_wire::places::{PlaceWish, leaving};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{GroupId, codec};

use super::Villain;
use crate::dice::Dice;
use crate::world::{DIRECTORY, KEYS, RELAYS, Who, World, relay_of};

impl Villain {
    /// Takes places for any state of a puppet's channel, or leaves them with real proofs.
    pub(crate) fn shift_places(&mut self, world: &mut World, dice: &mut Dice) -> Option<()> {
        let puppet = dice.recent(&self.puppets)?;
        let known = dice.recent(&puppet.states)?.state.number;
        let state = if dice.one_in(4) { dice.amount() } else { known };
        let uploader = DhKey::new(puppet.channel.keys().uploader_secret());
        let tag = puppet.channel.terms().tag();
        let prove = |tower| Some(PairKey::new(&uploader, tower, &tag)?.share(&leaving(state)));
        let proofs = DIRECTORY.towers.iter().map(|tower| prove(&tower.link_key));
        let (proofs, takes) = (proofs.collect::<Option<Vec<_>>>()?, dice.one_in(2));
        if let Who::Phone(phone) = puppet.owner {
            let (request, group) = (self.forge.value(dice)?, GroupId(0));
            let message = match takes {
                true => ToRelay::TakePlaces { request, group, state },
                false => ToRelay::LeavePlaces { request, group, state, proofs },
            };
            Self::say(world, puppet.owner, Who::Relay(relay_of(phone)), &message);
            return Some(());
        }
        let mut windows: Vec<_> = (0..dice.below(6)).map(|_| dice.below(32) as u16).collect();
        windows.sort_unstable();
        let (request, uploader) = (self.forge.value(dice)?, uploader.public());
        for (tower, proof) in proofs.into_iter().enumerate() {
            let wish = match takes {
                true => PlaceWish::Take(state, windows.clone()),
                false => PlaceWish::Leave(state, proof),
            };
            let message = ToTower::Places { request, tag, uploader, wish };
            Self::say(world, puppet.owner, Who::Tower(tower), &message);
        }
        Some(())
    }

    /// Tells a relay that its disks are old, with one of its real secrets and an edition it gave out.
    pub(crate) fn accuse(&mut self, world: &mut World, dice: &mut Dice) -> Option<()> {
        let puppet = dice.recent(&self.puppets)?;
        let real = puppet.channel.last_revoked()?;
        let (next, any) = (real.state + 1, dice.amount());
        let revoked = Revoked { state: dice.of([real.state, next, next + 1, any]), ..real };
        match puppet.owner {
            from @ Who::Phone(phone) => {
                Self::say(world, from, Who::Relay(relay_of(phone)), &ToRelay::Revoked(revoked));
            }
            from @ Who::Relay(relay) => {
                let witness = ToPeer::Witness(self.forge.value(dice)?, vec![revoked]);
                Self::say(world, from, Who::Relay((relay + 1) % RELAYS), &witness);
            }
            Who::Tower(_) => {}
        }
        Some(())
    }

    /// A second device with a phone's words greets either relay, in any generation.
    pub(crate) fn greet(&mut self, world: &mut World, own: Who, dice: &mut Dice) -> Option<()> {
        let Who::Phone(_) = own else { return None };
        let generation = Some(Generation::new(&own.seed(), dice.amount()));
        let hello = codec::encode(&Hello { generation, ..self.forge.value(dice)? });
        let relay = Who::Relay(dice.below(RELAYS));
        world.network.dial((own, KEYS.links[&own]), LinkId(u64::MAX), relay, hello);
        Some(())
    }
}
