//! Revocations and generations that are authentic, and say anything.

use tallyfern_wallet::LinkId;
use tallyfern_wire::backup::Generation;
use tallyfern_wire::codec;
use tallyfern_wire::peer::{Revoked, ToPeer};
use tallyfern_wire::phone::{Hello, ToRelay};

use super::Villain;
use crate::dice::Dice;
use crate::world::{KEYS, RELAYS, Who, World, relay_of};

impl Villain {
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
