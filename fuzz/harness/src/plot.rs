//! A run: a villain's moves among honest ones, and then the checks.

use std::sync::{LazyLock, Mutex};

use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Height, RefundToken};

use crate::dice::Dice;
use crate::forge::Forge;
use crate::villain::Villain;
use crate::world::{DIRECTORY, Disks, PHONES, Payload, Who, World};

const MAX_MOVES: usize = 64;
const MAX_HEIGHT: Height = 160;
const TICK_MS: u64 = 250;
/// More packets than this with no time passing are a talk that will never end.
const MAX_PACKETS: usize = 20_000;
/// Promise 3.
const PAYMENT_MS: u64 = 30_000;

/// Whom the villain controls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plot {
    Phones,
    /// The trunk's host, and the relay of phones 0, 1 and 4.
    HostRelay,
    /// The trunk's guest, and the relay of phones 2 and 3.
    GuestRelay,
    Tower,
}

impl Plot {
    fn villains(self) -> Vec<Who> {
        match self {
            Plot::Phones => [1, 3, 4].map(Who::Phone).into(),
            Plot::HostRelay => vec![Who::Relay(0)],
            Plot::GuestRelay => vec![Who::Relay(1)],
            Plot::Tower => vec![Who::Tower(0)],
        }
    }

    /// Honest phones of honest relays.
    fn bystanders(self) -> [usize; 2] {
        match self {
            Plot::Phones | Plot::Tower => [0, 2],
            Plot::HostRelay => [2, 3],
            Plot::GuestRelay => [0, 1],
        }
    }
}

/// Open channels, a payment on each, and the parts of every message that this took.
static OPENING: LazyLock<(Mutex<Disks>, Forge)> = LazyLock::new(|| {
    let world = World::start(Disks::new(), Who::all().collect());
    let mut stage = Stage { world, villain: Villain::default(), plot: Plot::Phones };
    (0..PHONES - 1).for_each(|phone| stage.world.open(phone, stage.world.coins(Who::Phone(phone))));
    stage.mine(6);
    for (from, to) in [(0, 3), (3, 1), (1, 2), (2, 0)] {
        stage.must_pay(from, to);
    }
    stage.world.pay(0, 1, 1, 1000);
    stage.mine(1);
    (Mutex::new(stage.world.disks), stage.villain.forge)
});

pub(crate) static FORGE: LazyLock<&Forge> = LazyLock::new(|| &OPENING.1);

pub(crate) fn opening() -> Disks {
    OPENING.0.lock().unwrap().copy()
}

pub struct Stage {
    pub world: World,
    pub villain: Villain,
    plot: Plot,
}

/// Plays the moves that `input` spells, and gives the stage as the checks left it.
pub fn play(input: &[u8]) -> Stage {
    let dice = &mut Dice(input);
    let plots = [Plot::Phones, Plot::Phones, Plot::HostRelay, Plot::GuestRelay, Plot::Tower];
    let mut stage = Stage::new(dice.of(plots));
    let last_blocks = dice.of([0, 40]);
    tracing::debug!(plot = ?stage.plot);
    if dice.one_in(2) {
        stage.seize_links_to_others();
    }
    for _ in 0..MAX_MOVES {
        if !dice.0.is_empty() {
            stage.make_move(dice);
            stage.deliver(dice.of([MAX_PACKETS, 0, 1, 2, 3, 5, 8, 13]));
        }
    }
    stage.mine(last_blocks);
    stage.check();
    stage
}

impl Stage {
    /// With the servers linked and the villain's phones greeted.
    pub fn new(plot: Plot) -> Self {
        let world = World::start(opening(), plot.villains());
        let mut stage = Self { world, villain: Villain::knowing(FORGE.clone()), plot };
        // A relay that has just started lets hellos wait for its links.
        stage.wait(TICK_MS);
        [1, 3].into_iter().for_each(|phone| stage.world.set_online(phone, true));
        stage.wait(0);
        stage
    }

    /// `None` if the move came to nothing.
    fn make_move(&mut self, dice: &mut Dice) -> Option<()> {
        let Self { world, villain, plot } = self;
        let (own, phone) = (*dice.recent(&world.villains)?, dice.below(PHONES));
        let is_bystander = plot.bystanders().contains(&phone);
        let choice = dice.below(46);
        tracing::debug!(choice, ?own, phone, "move");
        match choice {
            0..4 => {
                let blocks = dice.of([33, 40, DEFAULT_EXPIRY_BLOCKS]);
                world.pay(phone, dice.below(PHONES), dice.of([1, 5000]), blocks)?;
            }
            4..6 => world.set_online(phone, true),
            6..11 => villain.invent(world, dice)?,
            11..14 => villain.repeat(world, dice)?,
            14..18 => self.ambush(dice)?,
            18..21 => villain.seize(world, own, dice.below(4))?,
            21..25 => villain.propose(world, dice)?,
            25..29 => drop(villain.lure(world, own, villain.any_lure(dice))?),
            29 => villain.mute_recent(dice)?,
            30 => villain.toggle_mute(&(dice.below(48) as u8)),
            31 => villain.upload(world, dice)?,
            32 => villain.publish(dice)?,
            33 if *plot == Plot::Tower => {
                (villain.lie, villain.withholds_shares) = villain.forge.value(dice)?
            }
            33 => villain.refund_token = Some(RefundToken([dice.of([0, 0, 1]); 32])),
            34 => world.restart(Who::all().cycle().nth(dice.below(256))?),
            35 => self.open(dice),
            40 | 41 => villain.accuse(world, dice)?,
            42 => villain.greet(world, own, dice)?,
            43 if dice.one_in(3) => world.put_back(own, &Disks::default()),
            43 => world.put_back(own, &opening()),
            44 if !is_bystander => world.restore_from_words(phone),
            45 if !is_bystander => world.hand_over(phone)?,
            44 | 45 => {}
            36 => self.wait(dice.of([130, 600, 4000])),
            37 => self.mine(dice.of([1, 1, 2, 3, 6, 14, 35, 110])),
            38 if is_bystander => {
                // One that slept in mid-claim could lose its channel, with nobody at fault.
                self.wait(TICK_MS);
                let world = &mut self.world;
                world.set_online(phone, !world.wallets[phone].is_synced());
            }
            38 if dice.one_in(3) => world.wallets[phone].close().ok()?,
            38 => world.set_online(phone, false),

            _ if !self.plot.bystanders().contains(&phone) && dice.one_in(2) => {
                // So that splices and friendly closes pass through the villain's hands.
                let (wallet, to) =
                    (&mut world.wallets[phone], Who::Phone(phone).seed().coin_key().public());
                let _ = if dice.one_in(2) { wallet.withdraw(1000, to) } else { wallet.leave(to) };
                world.set_online(phone, true);
            }
            _ if dice.one_in(2) => drop(world.disks.ledger.reorg(1)),
            // No transaction can pay more for each of its bytes.
            _ => world.fee_rate = Some(dice.amount().min(MAX_AMOUNT / 60)),
        }
        Some(())
    }

    /// The channels of its phones, or its relay's trunk.
    pub fn seize_links_to_others(&mut self) {
        for &owner in &self.world.villains {
            let channels = if let Who::Relay(id) = owner {
                self.world.disks.relay_channels(id)
            } else {
                Vec::new()
            };
            let trunk = channels.iter().position(|(other, _)| matches!(other, Who::Relay(_)));
            self.villain.seize(&self.world, owner, trunk.unwrap_or(0));
        }
    }

    /// The last phone opens with its own coin, with other people's, or with funding outputs.
    fn open(&mut self, dice: &mut Dice) {
        let (world, phone) = (&mut self.world, PHONES - 1);
        let coins = match dice.below(4) {
            0 => world.coins(Who::Relay(dice.below(2))),
            1 => {
                let channels = world.disks.relay_channels(0).into_iter();
                let coin = |outpoint| Coin { outpoint, amount: 1_000_000 };
                channels.map(|(_, channel)| coin(channel.terms().funding)).collect()
            }
            _ => world.coins(Who::Phone(phone)),
        };
        let count = dice.of([1, 8, 32]);
        world.open(phone, coins.into_iter().take(count).collect());
    }

    /// Lets a few of the villain's packets pass, and tampers with the next.
    fn ambush(&mut self, dice: &mut Dice) -> Option<()> {
        let mut spared = dice.below(4);
        loop {
            let packet = self.world.network.queue.front()?;
            let is_own = self.world.villains.contains(&packet.route.from);
            if is_own && !matches!(packet.payload, Payload::Closed) {
                let Some(left) = spared.checked_sub(1) else { break };
                spared = left;
            }
            self.deliver(1);
        }
        self.villain.tamper(&mut self.world, dice)
    }

    pub(crate) fn deliver(&mut self, packets: usize) {
        self.villain.forge.tip = self.world.height();
        for _ in 0..packets {
            let Some(mut packet) = self.world.network.queue.pop_front() else { return };
            self.villain.intercept(&mut self.world, &mut packet);
            self.world.deliver(packet);
        }
        assert!(packets < MAX_PACKETS, "the nodes talk for ever");
    }

    pub fn wait(&mut self, ms: u64) {
        self.deliver(MAX_PACKETS);
        for start_ms in (0..ms).step_by(TICK_MS as usize) {
            self.world.tick(TICK_MS.min(ms - start_ms));
            self.deliver(MAX_PACKETS);
        }
    }

    pub fn mine(&mut self, blocks: Height) {
        for _ in 0..blocks.min(MAX_HEIGHT.saturating_sub(self.world.height())) {
            self.wait(0);
            self.villain.pursue(&mut self.world);
            self.world.disks.ledger.mine(1);
            self.world.tick(DIRECTORY.block_ms - TICK_MS);
            self.wait(TICK_MS);
        }
    }

    /// The payment must be received and known to be delivered.
    pub fn must_pay(&mut self, from: usize, to: usize) {
        let order = self.world.pay(from, to, 777, DEFAULT_EXPIRY_BLOCKS);
        let order = order.unwrap_or_else(|| panic!("phone {from} can no longer pay"));
        self.world.set_online(to, true);
        self.wait(0);
        let is_paid = (0..PAYMENT_MS / TICK_MS).any(|tick| {
            self.world.is_paid(order) || {
                // A villain's payment can start a top-up. Nothing else may wait for a block.
                let is_block_due = (tick * TICK_MS + TICK_MS).is_multiple_of(DIRECTORY.block_ms);
                if is_block_due && (self.world.is_splicing(from) || self.world.is_splicing(to)) {
                    self.world.disks.ledger.mine(1);
                }
                self.wait(TICK_MS);
                false
            }
        });
        assert!(is_paid, "phone {from} cannot pay phone {to}");
    }

    /// All must be well for those who do not depend on the villain.
    pub fn check(&mut self) {
        tracing::debug!("the moves are over");
        let [first, second] = self.plot.bystanders();
        self.must_pay(first, second);
        self.must_pay(second, first);
        // Fees that nobody can pay are beyond the chain assumption, and may cost a relay its trunk.
        if matches!(self.plot, Plot::Phones | Plot::Tower) && self.world.fee_rate.is_none() {
            for (other, channel) in self.world.disks.relay_channels(0) {
                let status = self.world.disks.ledger.output(channel.terms().funding);
                let is_closed = matches!(status, OutputStatus::Spent(_));
                assert!(
                    other != Who::Relay(1) || !is_closed,
                    "a trunk of honest relays was closed"
                );
            }
        }
    }
}
