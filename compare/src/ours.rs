//! The real wallet, relay and tower logic, in the fuzzer's world.

use std::collections::BTreeMap;
use std::hint::black_box;

use tallyfern_fuzz::world::{DIRECTORY, Disks, KEYS, Payload, Who, World};
use tallyfern_wallet::{Event, Expiry, Opening, Order};
use tallyfern_wire::crypto::{DhKey, DhPublic, Secret};
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;

use crate::Path;
use crate::meter::{Meter, Party};

const PAYER: usize = 0;
const PAYEE: usize = 2;
const FUNDS: u64 = 20_000_000;
/// A frame's length, and a Noise record's length and tag.
const FRAME_OVERHEAD_BYTES: usize = 4 + 18;
/// Both ways, less the record that is counted with the first frame.
const HANDSHAKE_BYTES: usize = 102 + 54 - 18;

pub struct Network {
    world: World,
    is_waking: bool,
}

fn party(who: Who) -> Party {
    match who {
        Who::Phone(PAYER) => Party::Payer,
        Who::Phone(_) => Party::Payee,
        Who::Relay(0) => Party::PayersRelay,
        Who::Relay(_) => Party::PayeesRelay,
        Who::Tower(_) => Party::Towers,
    }
}

/// The work of Noise IK: at each end, a new key and four agreements.
fn shake_hands(other: &DhPublic) {
    for _end in 0..2 {
        let key = DhKey::new(Secret::random());
        (0..4).for_each(|_| _ = black_box(key.agree(other)));
    }
}

impl Network {
    pub fn new(is_waking: bool) -> Self {
        let mut network = Self { world: World::start(Disks::new(), Vec::new()), is_waking };
        let unmetered = &mut Meter::default();
        for phone in [PAYER, PAYEE] {
            let coins = network.world.coins(Who::Phone(phone));
            let opening = Opening { coins, balance: FUNDS, room: FUNDS };
            network.world.wallets[phone].open(opening).expect("it has no channel");
            network.set_online(phone, true, unmetered);
        }
        for _ in 0..12 {
            network.world.disks.ledger.mine(1);
            network.world.tick(DIRECTORY.block_ms);
            network.deliver_all(unmetered);
        }
        for phone in [PAYER, PAYEE] {
            network.set_online(phone, !is_waking, unmetered);
        }
        network
    }

    fn set_online(&mut self, phone: usize, online: bool, meter: &mut Meter) {
        meter.charge(party(Who::Phone(phone)), || self.world.set_online(phone, online));
        self.deliver_all(meter);
    }

    /// The wallet keeps nothing in memory from one wake to the next.
    fn wake_once(&mut self, phone: usize, meter: &mut Meter) {
        self.set_online(phone, true, meter);
        self.set_online(phone, false, meter);
        let World { disks, wallets, .. } = &mut self.world;
        disks.phones[phone].payments.retain(|_, payment| payment.is_open());
        meter.charge(party(Who::Phone(phone)), || wallets[phone] = disks.load_wallet(phone));
        disks.now_ms += 1;
    }

    fn deliver_all(&mut self, meter: &mut Meter) {
        while let Some(packet) = self.world.network.queue.pop_front() {
            let bytes = match &packet.payload {
                Payload::Hello(key, hello) => {
                    meter.charge(Party::Handshakes, || shake_hands(key));
                    hello.len() + HANDSHAKE_BYTES
                }
                Payload::Frame(frame) => frame.len() + FRAME_OVERHEAD_BYTES,
                Payload::Closed => 0,
            };
            let (from, to) = (party(packet.route.from), party(packet.route.to));
            meter.carry([from, to], bytes);
            meter.charge(to, || self.world.deliver(packet));
        }
    }

    /// The trunk's settlement waits for an update to ride on. Here it gets one of its own.
    fn settle_trunk(&mut self, meter: &mut Meter) {
        self.world.disks.now_ms += DIRECTORY.block_ms / 4;
        for who in [Who::Phone(PAYER), Who::Relay(0), Who::Relay(1), Who::Phone(PAYEE)] {
            meter.charge(party(who), || self.world.poll(who));
        }
        self.deliver_all(meter);
    }

    fn balances(&self) -> [u64; 2] {
        [PAYER, PAYEE].map(|phone| self.world.wallets[phone].balance().channel)
    }

    fn check(&mut self, orders: BTreeMap<u64, u64>, [payer, payee]: [u64; 2]) {
        let (mut delivered, mut received) = (Vec::new(), Vec::new());
        for (_, event) in self.world.events.drain(..) {
            match event {
                Event::Delivered { id, .. } => delivered.push(id),
                Event::Received { amount, .. } => received.push(amount),
                _ => {}
            }
        }
        let mut amounts: Vec<_> = orders.values().copied().collect();
        [&mut delivered, &mut received, &mut amounts].into_iter().for_each(|it| it.sort());
        assert!(delivered.iter().eq(orders.keys()), "the payer shows each payment delivered");
        assert_eq!(received, amounts, "the payee shows each payment received");
        let sum: u64 = amounts.iter().sum();
        let fees: u64 = amounts.iter().map(|&it| self.world.wallets[PAYER].fee(it)).sum();
        assert_eq!(self.balances(), [payer - sum - fees, payee + sum]);
        assert!([PAYER, PAYEE].iter().all(|&phone| self.world.wallets[phone].is_settled()));
        let channels = [0, 1].into_iter().flat_map(|it| self.world.disks.relay_channels(it));
        assert!(channels.into_iter().all(|(_, it)| it.is_at_rest() && it.state().locks.is_empty()));
    }
}

impl Path for Network {
    fn pay(&mut self, amounts: &[u64], meter: &mut Meter) {
        // Servers must hear of the tip to stay fresh. Neither side is charged for the chain.
        self.world.tick(0);
        self.deliver_all(meter);
        let before = self.balances();
        let orders: BTreeMap<_, _> =
            amounts.iter().map(|&amount| (self.world.disks.next_serial(), amount)).collect();
        meter.charge(Party::Payer, || {
            for (&id, &amount) in &orders {
                let (invoice, memo) = (KEYS.invoices[PAYEE].clone(), String::new());
                let expiry = Expiry::After(DEFAULT_EXPIRY_BLOCKS);
                let order = Order { id, invoice, amount, memo, expiry };
                self.world.wallets[PAYER].pay(order).expect("the payer has the money");
            }
        });
        if self.is_waking {
            for phone in [PAYER, PAYEE, PAYER] {
                self.wake_once(phone, meter);
            }
        } else {
            self.set_online(PAYER, true, meter);
        }
        self.settle_trunk(meter);
        self.check(orders, before);
    }
}
