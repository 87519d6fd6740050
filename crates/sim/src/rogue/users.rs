//! Honest users, who know nothing of the cheat.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tallyfern_channel::Channel;
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::{Amount, Height};

use super::{LIFETIME_BLOCKS, MARGINS, PENALTY_WINDOW, TURN_MS, life};
use crate::{Party, World};

/// Far above a close's fees, so that those hide no theft. Few, so that payments can be mixed up.
const AMOUNTS: [Amount; 3] = [40_000, 40_000, 110_000];
/// By how much a phone's calls to the chain can be late.
const MAX_FADE_MS: u64 = 9000;
/// An honest relay turns a phone away for the day once it has closed too many unused channels.
const MAX_HONEST_ENDINGS: u32 = 2;
/// For so long after the last payment, phones are lost as often as before.
const CLOSING_BLOCKS: Height = 40;
/// Payments of 1 at once: more than could pay for their split.
const SHOWER_PAYMENTS: usize = 400;
const PROBE_AMOUNT: Amount = 1000;
/// For a restore, a close, its sweeps, a burial and the next channel.
const SETTLING_BLOCKS: u64 = 300 + MARGINS.cutoff_blocks() as u64;

pub(super) struct Users {
    rng: ChaCha8Rng,
    /// Each is the mean time between two for one phone, in seconds.
    payments_s: u64,
    sleeps_s: u64,
    wakes_s: u64,
    closes_s: Option<u64>,
    restores_s: Option<u64>,
    fades_s: Option<u64>,
    transfers_s: Option<u64>,
    showers_s: Option<u64>,
    /// How many channels each has ended at honest relays.
    endings: BTreeMap<usize, u32>,
    /// The last height at which they were paying.
    busy_at: Height,
}

impl Users {
    /// Each honest phone without a channel asks for one.
    pub fn new(world: &mut World, mut rng: ChaCha8Rng) -> Self {
        let phones = world.honest_phones();
        for &phone in &phones {
            if world.wallet(phone).channel().is_none() {
                world.open(phone);
            }
        }
        let is_open = |world: &World| phones.iter().all(|&it| world.funding_is_unspent(it));
        // A cheat may keep them waiting.
        let _ = world.run_until(5 * world.env.shape.block_ms, is_open);
        let mut pick = |choices: &[u64]| *choices.choose(&mut rng).expect("there is a choice");
        let (payments_s, sleeps_s) = (pick(&[10, 25, 60]), pick(&[2, 8, 40]));
        let (wakes_s, closes_s, restores_s) =
            (pick(&[3, 10, 40]), pick(&[60, 300]), pick(&[50, 150]));
        let closes_s = rng.random_bool(0.5).then_some(closes_s);
        let restores_s = rng.random_bool(0.5).then_some(restores_s);
        let fades_s = rng.random_ratio(1, 3).then_some(20);
        let transfers_s = rng.random_ratio(1, 3).then_some(60);
        let showers_s = rng.random_ratio(1, 100).then_some(40);
        Self {
            showers_s,
            rng,
            payments_s,
            sleeps_s,
            wakes_s,
            closes_s,
            restores_s,
            fades_s,
            transfers_s,
            endings: BTreeMap::new(),
            busy_at: 0,
        }
    }

    fn is_time(&mut self, mean_s: impl Into<Option<u64>>) -> bool {
        mean_s.into().is_some_and(|it| self.rng.random_range(0..it * 1000) < TURN_MS)
    }

    pub fn turn(&mut self, world: &mut World, is_busy: bool) {
        if is_busy {
            self.busy_at = world.height();
        }
        for phone in world.honest_phones() {
            self.use_radio(world, phone);
            if !is_busy {
                world.end_purses(phone);
            }
            if is_busy && self.is_time(self.payments_s) {
                self.pay(world, phone);
            }
            if is_busy && self.is_time(self.showers_s) {
                self.showers_s = None;
                let to = (phone + 1) % world.env.shape.phones;
                for _ in 0..SHOWER_PAYMENTS {
                    world.pay(phone, to, 1, Expiry::After(LIFETIME_BLOCKS)).ok();
                }
            }
            if is_busy && self.is_time(self.transfers_s) {
                match self.rng.random_bool(0.5) {
                    true => world.deposit(phone, AMOUNTS[0]).ok(),
                    false => world.withdraw(phone, AMOUNTS[0]).ok(),
                };
            }
            if is_busy && self.is_time(self.closes_s) && self.may_end(world, phone) {
                world.close(phone).ok();
            }
            let is_eventful = world.height() < self.busy_at + CLOSING_BLOCKS;
            let pace = |mean_s| match (has_much_at_stake(world, phone), is_eventful) {
                (true, _) => mean_s / 4,
                (false, true) => mean_s,
                (false, false) => 8 * mean_s,
            };
            if self.is_time(self.restores_s.map(pace)) && self.may_end(world, phone) {
                match self.rng.random_ratio(1, 4) {
                    true => world.take_over(phone),
                    false => world.restore_from_seed(phone),
                }
            }
        }
    }

    fn may_end(&mut self, world: &World, phone: usize) -> bool {
        let relay = Party::Replica(world.wallet(phone).relay().0, 0);
        let endings = self.endings.entry(phone).or_default();
        *endings += u32::from(!world.env.history.cheats.contains(&relay));
        *endings <= MAX_HONEST_ENDINGS
    }

    fn use_radio(&mut self, world: &mut World, phone: usize) {
        if self.is_time(self.fades_s) {
            let delay_ms = self.rng.random_range(0..=2 * MAX_FADE_MS).saturating_sub(MAX_FADE_MS);
            world.delay(Party::Phone(phone), Party::Chain, delay_ms);
        }
        if !world.phone(phone).is_online() {
            if self.is_time(self.wakes_s) {
                world.wake(phone);
                if self.rng.random_ratio(1, 4) {
                    world.cut_after(phone, self.rng.random_range(1..20));
                }
            }
        } else if self.is_time(self.sleeps_s) {
            match self.rng.random_range(0..8) {
                0 => world.restart_phone(phone),
                1..4 => world.vanish(phone),
                _ => world.sleep(phone),
            }
        }
    }

    /// A buyer that lacks the notes gets them for the next time.
    fn buy(&mut self, world: &mut World, (from, to): (usize, usize), amount: Amount) {
        let Ok(code) = world.pay_from_purse(from, to, amount) else {
            let (blocks, payee) =
                (self.rng.random_range(30..=100), self.rng.random_bool(0.5).then_some(to));
            return drop(world.keep_purse(from, 2 * amount, blocks, payee));
        };
        if world.honest_phones().contains(&to) {
            world.with_wallet(to, |wallet| wallet.set_note_cap(Amount::MAX)).ok();
            world.accept_notes(to, &code).ok();
        }
    }

    fn pay(&mut self, world: &mut World, from: usize) {
        let phones = world.env.shape.phones;
        let to = (from + self.rng.random_range(1..phones)) % phones;
        let amount = *AMOUNTS.choose(&mut self.rng).expect("there is a choice");
        if world.env.shape.has_market() && self.rng.random_bool(0.8) {
            return self.buy(world, (from, to), amount);
        }
        let lifetime = match self.rng.random_range(0..3) {
            0 => LIFETIME_BLOCKS,
            _ => self.rng.random_range(life(4)..LIFETIME_BLOCKS),
        };
        world.pay(from, to, amount, Expiry::After(lifetime)).ok();
    }
}

/// Each honest phone stays awake, closes any channel with a cheat, and pays the next one a little.
/// Gives the ids of those payments, with none for a phone that refused to pay.
pub(super) fn cash_out(world: &mut World) -> Vec<(usize, Option<u64>)> {
    let phones = world.honest_phones();
    let is_done = |world: &World, phone: usize| {
        let wallet = world.wallet(phone);
        wallet.is_settled() && wallet.is_synced() && !is_with_a_cheat(world, phone)
    };
    let settle = |world: &mut World| {
        for _ in 0..SETTLING_BLOCKS {
            for &phone in &phones {
                world.wake(phone);
                if is_with_a_cheat(world, phone) {
                    world.close(phone).ok();
                }
            }
            world.run_for(world.env.shape.block_ms);
            if phones.iter().all(|&phone| is_done(world, phone)) {
                break;
            }
        }
    };
    phones.iter().for_each(|&phone| world.delay(Party::Phone(phone), Party::Chain, 0));
    // A wallet looks at the keys of its closed channels when it wakes.
    phones.iter().for_each(|&phone| world.sleep(phone));
    settle(world);
    let is_served = |&&phone: &&usize| {
        let balance = world.wallet(phone).balance();
        balance.channel + balance.on_chain > AMOUNTS[0]
    };
    let served: Vec<_> = phones.iter().filter(is_served).copied().collect();
    let pairs = served.iter().zip(served.iter().cycle().skip(1)).filter(|(from, to)| from != to);
    let mut pay = |from, to| world.pay(from, to, PROBE_AMOUNT, Expiry::After(life(30))).ok();
    let probes = pairs.map(|(&from, &to)| (from, pay(from, to))).collect();
    settle(world);
    // A relay that has closed for a restored phone has yet to sweep.
    phones.iter().for_each(|&phone| world.sleep(phone));
    world.run_to_height(world.height() + Height::from(PENALTY_WINDOW) + 2 * SETTLE_BLOCKS);
    probes
}

/// The worst time to lose a phone: in mid-update or mid-claim, or as its channel ends with locks.
fn has_much_at_stake(world: &World, phone: usize) -> bool {
    let has_much = |channel: &Channel| {
        let state = channel.newest_state();
        let is_ending = !world.funding_is_unspent(phone) && !state.locks.is_empty();
        channel.keys().has_seed() && (!channel.is_at_rest() || is_ending)
    };
    world.wallet(phone).channel().is_some_and(has_much)
}

fn is_with_a_cheat(world: &World, phone: usize) -> bool {
    let wallet = world.wallet(phone);
    let relay = Party::Replica(wallet.relay().0, 0);
    wallet.channel().is_some() && world.env.history.cheats.contains(&relay)
}

/// Whether the phone has shown that this order was delivered.
pub(super) fn is_delivered(world: &World, phone: usize, order: u64) -> bool {
    world.events(phone).any(|it| matches!(it, Event::Delivered { id, .. } if *id == order))
}
