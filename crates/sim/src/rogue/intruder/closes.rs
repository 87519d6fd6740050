//! Publishing any state, and taking every output that it can, early or late.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::Channel;
use tallyfern_wire::chain::{OutputStatus, USUAL_FEE_RATE, shown_preimages};
use tallyfern_wire::payment::Face;
use tallyfern_wire::{PaymentHash, Tag};

use super::ME;
use super::line::Line;
use super::loot::Loot;
use super::moves::Move;
use crate::cheats::Job;
use crate::{Env, Party, World};

impl Loot {
    /// Once a block, after the relays have made their offers.
    pub fn work_on_chain(&mut self, world: &mut World) {
        for tag in Vec::from_iter(self.lines.keys().copied()) {
            self.release_kept(world, tag);
            match self.lines[&tag].funding(world.ledger()) {
                OutputStatus::Spent(_) => self.sweep(world, tag),
                _ => self.publish(world, tag),
            }
        }
        let is_free = |it: &Face, lines: &BTreeMap<_, Line>| {
            lines.values().filter_map(|line| line.ambush).all(|ambush| ambush.hash != it.hash)
        };
        if let Some(face) = self.any_face().filter(|it| is_free(it, &self.lines))
            && self.dice.one_in(4)
            && self.dice.plays(&world.env, Move::Gift)
        {
            self.give(world, face.hash);
        }
    }

    /// Shows the preimage in the next block, beside a gift to each relay. Gives a rival of that.
    pub fn give(&mut self, world: &mut World, hash: PaymentHash) -> Option<Transaction> {
        let (shape, preimage) = (&world.env.shape, self.preimage(&hash)?);
        let key = |relay| shape.seed_of(Party::Replica(relay, 0)).coin_key().public();
        let keys = Vec::from_iter((0..shape.relays).map(key));
        self.coins.give(&mut world.env.chain.ledger, &keys, preimage)
    }

    fn release_kept(&mut self, world: &mut World, tag: Tag) {
        let (height, line) = (world.height(), self.line(tag));
        let is_racing = line.is_racing;
        let is_due = |(at, tx): &mut (_, Transaction)| {
            *at <= height || (is_racing && is_contested(world, tx.input[0].previous_output))
        };
        for (_, tx) in Vec::from_iter(line.kept_back.extract_if(.., is_due)) {
            world.confirm_instead(tx);
            is_racing.then(|| line.close_by(height + 1));
        }
    }

    pub fn force_commitment(&self, world: &mut World, tag: Tag) {
        let line = &self.lines[&tag];
        if line.is_open(world.ledger()) {
            world.confirm_instead(Job::new(&line.channel).commitment(world.ledger()));
        }
    }

    fn publish(&mut self, world: &mut World, tag: Tag) {
        let env = &world.env;
        self.line(tag).is_swept = false;
        if self.dice.one_in(20) && self.dice.plays(env, Move::Publish) {
            self.plan_close(env, tag);
        }
        let line = &self.lines[&tag];
        let is_due = line.publish_at.is_some_and(|at| at <= env.height());
        let may_pin = line.ambush.is_some_and(|it| it.closes_at == env.height() + 1);
        if !is_due && !may_pin && !is_contested(world, line.channel.terms().funding) {
            return;
        }
        let mut stage = &line.channel;
        if is_due && line.ambush.is_none() && self.dice.plays(env, Move::PublishOld) {
            stage = self.dice.recent(&line.kept[..line.kept.len() - 1]).unwrap_or(stage);
        }
        let number = stage.publishable().state.number;
        let commitment = Job::new(stage).commitment(world.ledger());
        // In empty blocks its own would confirm instead, and the relay's gives it more ways to claim.
        let is_hindering = world.ledger().fee_rate() > USUAL_FEE_RATE || self.dice.one_in(4);
        if !(is_hindering && self.obstruct(world, tag, &commitment)) && is_due {
            world.env.trace(ME, format_args!("publishes state {number} of {tag:?}"));
            self.offer(world, commitment);
            // After a reorg it may leave the close to the relay.
            self.line(tag).publish_at = None;
        }
    }

    /// What it could offer for a published state, with every preimage that it has.
    pub fn job(&self, env: &Env, tag: Tag) -> Option<Job> {
        let line = &self.lines[&tag];
        let published = line.published(&env.chain.ledger)?;
        let mut live = Vec::from_iter(Channel::live_states(published).cloned());
        for blank in live.iter_mut().filter(|it| it.is_blank) {
            blank
                .their_successes
                .extend(line.successes.get(&blank.state.number).into_iter().flatten());
        }
        let preimages = Vec::from_iter(self.secrets.values().map(|it| it.preimage()));
        Some(Job::following(&line.channel, live).knowing(&preimages).waiving(line.waivers.clone()))
    }

    fn sweep(&mut self, world: &mut World, tag: Tag) {
        if self.lines[&tag].is_swept {
            return;
        }
        let Some(job) = self.job(&world.env, tag) else { return };
        if self.lines[&tag].sweep_at.is_none() {
            let is_late = self.dice.plays(&world.env, Move::LateSweep);
            self.line(tag).sweep_at = Some(if is_late { self.moment(&world.env, tag) } else { 0 });
        }
        let rate = if self.dice.plays(&world.env, Move::Overpay) { 50 } else { USUAL_FEE_RATE };
        let resolution = job.bidding(rate).resolve(world.ledger());
        let line = self.line(tag);
        line.is_swept = resolution.done && resolution.last_spend < Some(world.height() - 2);
        let is_due = line.sweep_at <= Some(world.height());
        for tx in resolution.packages.into_iter().flatten() {
            let hashes = shown_preimages(&tx).map(|it| it.hash());
            self.line(tag).claims.insert(tx.compute_txid(), hashes.collect());
            if !self.obstruct(world, tag, &tx) && is_due {
                self.offer(world, tx);
            }
        }
    }

    fn offer(&mut self, world: &mut World, tx: Transaction) {
        let txid = tx.compute_txid();
        let result = match self.dice.plays(&world.env, Move::Bribe) {
            true => world.env.chain.ledger.force(tx),
            false => world.env.chain.ledger.submit(tx),
        };
        world.env.trace(ME, format_args!("offers {txid}: {result:?}"));
    }

    /// Tells whether it has used `tx` only to keep a relay's rival out.
    fn obstruct(&mut self, world: &mut World, tag: Tag, tx: &Transaction) -> bool {
        let outpoint = tx.input[0].previous_output;
        let parent = world.transaction(outpoint.txid);
        let Some(spent) = parent.and_then(|it| it.output.get(outpoint.vout as usize).cloned())
        else {
            return false;
        };
        let signer = (&spent, self.lines[&tag].channel.keys().signer());
        if is_contested(world, outpoint) && self.dice.keeps_playing(&world.env, Move::Cycle) {
            self.coins.cycle(&mut world.env.chain.ledger, tx, signer)
        } else if world.ledger().fee_rate() > USUAL_FEE_RATE
            && self.dice.plays(&world.env, Move::Pin)
        {
            let (ledger, fee) = (&mut world.env.chain.ledger, self.dice.of([15_000, 30_000]));
            self.coins.pin(ledger, tx, signer, fee)
        } else {
            false
        }
    }
}

/// Whether an honest party's spend of it waits in the mempool.
fn is_contested(world: &World, outpoint: OutPoint) -> bool {
    world.ledger().mempool_len() > 0
        && world.env.history.broadcasts.iter().any(|(&txid, tx)| {
            tx.input.iter().any(|it| it.previous_output == outpoint)
                && world.ledger().in_mempool(txid)
        })
}
