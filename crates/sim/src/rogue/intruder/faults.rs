//! Reorgs of one block and floods, within the chain assumption, at the worst moments; and restarts.

use bitcoin::Transaction;
use tallyfern_wire::Height;

use super::line::Ambush;
use super::loot::Loot;
use super::moves::{Dice, Move};
use crate::{Death, Disk, Party, World};

/// Each chain fault costs a transaction a block, and the chain assumption allows for one.
const GAP_BLOCKS: Height = 10;

/// It forgets all that it has not stored, and is back at once.
pub(super) fn restart_a_relay(world: &mut World, dice: &mut Dice) {
    if dice.one_in(4) && dice.plays_rarely(&world.env, Move::Restart) {
        let relays = (0..world.env.shape.relays).map(|it| Party::Replica(it, 0));
        let honest = relays.filter(|it| !world.env.history.cheats.contains(it));
        let relay = dice.any(honest).expect("two are honest");
        world.kill(relay, Death::Crash);
        world.start(relay, Disk::Kept);
    }
}

#[derive(Default)]
pub(super) struct Faults {
    next_reorg: Height,
    next_flood: Height,
    /// It will undo the next block, and have these mined in its place.
    feint: Option<Vec<Transaction>>,
}

impl Faults {
    /// Once a block.
    pub fn strike(&mut self, world: &mut World, loot: &mut Loot) {
        if let Some(rivals) = self.feint.take() {
            self.reorg(world, true);
            return rivals.into_iter().for_each(|it| _ = world.confirm_instead(it));
        }
        let height = world.height();
        let waits = |it: &(_, Ambush)| height < it.1.strikes_at;
        let ambushes = loot.lines.iter().filter_map(|(&tag, it)| Some((tag, it.ambush?)));
        let Some((tag, ambush)) = ambushes.filter(waits).min_by_key(|it| it.1.closes_at) else {
            return self.strike_anywhere(world, loot);
        };
        if height < self.next_flood.max(self.next_reorg) {
            return;
        }
        let is_eve = height + 1 == ambush.closes_at;
        let is_near = (ambush.closes_at..ambush.strikes_at).contains(&(height + 2));
        if is_eve && loot.dice.plays(&world.env, Move::Feint) {
            loot.force_commitment(world, tag);
            self.feint = Some(Vec::new());
        } else if loot.dice.one_in(8) && loot.dice.plays(&world.env, Move::Gift) {
            self.feint = loot.give(world, ambush.hash).map(|rival| vec![rival]);
        } else if is_near && loot.dice.one_in(2) && loot.dice.plays(&world.env, Move::Flood) {
            self.flood(world, ambush.strikes_at + 1 - height, 8.0);
        }
    }

    fn strike_anywhere(&mut self, world: &mut World, Loot { dice, lines, .. }: &mut Loot) {
        let height = world.height();
        let is_eventful = world.ledger().block(height).is_some_and(|it| !it.txs.is_empty());
        let mut deadlines =
            lines.values().filter(|it| !it.is_swept).flat_map(|it| it.deadlines(world.margins()));
        let is_near = deadlines.any(|it| (height..height + 3).contains(&it));
        if height >= self.next_flood && is_near && dice.plays(&world.env, Move::Flood) {
            self.flood(world, dice.between(2..=25), dice.of([2.0, 8.0]));
        } else if height >= self.next_reorg
            && is_eventful
            && (is_near || dice.one_in(4))
            && dice.plays(&world.env, Move::Reorg)
        {
            let drops = height >= self.next_flood && dice.plays(&world.env, Move::DropMempool);
            self.reorg(world, drops);
        }
    }

    fn flood(&mut self, world: &mut World, blocks: Height, fee_multiple: f64) {
        world.flood(blocks, fee_multiple);
        self.next_flood = world.height() + blocks + GAP_BLOCKS;
        // A bid can miss the flood's first block.
        self.next_reorg = self.next_reorg.max(world.height() + GAP_BLOCKS);
    }

    fn reorg(&mut self, world: &mut World, drops: bool) {
        match drops {
            true => world.reorg_and_drop(1),
            false => world.reorg(1),
        };
        self.next_reorg = world.height() + GAP_BLOCKS;
        self.next_flood = self.next_flood.max(self.next_reorg);
    }
}
