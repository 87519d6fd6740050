//! Two relays, three towers and five phones in one thread, with every frame in one queue.
//!
//! Starting from a copy of the same disks is what makes a run cheap enough to fuzz.

mod disks;
mod network;
mod nodes;
mod registrar;

pub use disks::{DIRECTORY, Disks, KEYS, PHONES, RELAYS, TOWERS, WINDOW, relay_of};
pub use network::{Network, Packet, Payload, Route};
pub use registrar::{POLICY, REGISTRAR_SEED};
use tallyfern_relay::Relay;
use tallyfern_tower::{MemoryStore, Tower};
use tallyfern_wallet::{Event, Expiry, Input, Opening, Order, Setup, Wallet};
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{Amount, Height};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Who {
    Relay(usize),
    Tower(usize),
    Phone(usize),
}

impl Who {
    pub fn all() -> impl Iterator<Item = Who> + Clone {
        let servers = (0..TOWERS).map(Who::Tower).chain((0..RELAYS).map(Who::Relay));
        servers.chain((0..PHONES).map(Who::Phone))
    }

    pub fn seed(self) -> Secret {
        Secret([0; 32]).derive(&format!("{self:?}"), &[])
    }
}

pub struct World {
    pub disks: Disks,
    pub network: Network,
    /// These may be hung up on. Between the others, a quarrel is a fault.
    pub villains: Vec<Who>,
    /// In place of the ledger's.
    pub fee_rate: Option<Amount>,
    pub events: Vec<(usize, Event)>,
    pub wallets: Vec<Wallet>,
    relays: Vec<Relay>,
    towers: Vec<Tower<MemoryStore>>,
}

impl World {
    pub fn start(mut disks: Disks, villains: Vec<Who>) -> Self {
        let mut world = Self {
            wallets: (0..PHONES).map(|phone| disks.load_wallet(phone)).collect(),
            relays: (0..RELAYS).map(|relay| disks.load_relay(relay)).collect(),
            towers: (0..TOWERS).map(|tower| disks.load_tower(tower)).collect(),
            disks,
            network: Network::default(),
            villains,
            fee_rate: None,
            events: Vec::new(),
        };
        world.tick(0);
        world
    }

    pub fn height(&self) -> Height {
        self.disks.ledger.height()
    }

    /// Time passes, and every node hears of the tip. Servers that have lost a link dial again.
    pub fn tick(&mut self, ms: u64) {
        self.disks.now_ms += ms;
        for who in Who::all() {
            self.follow_chain(who);
            self.poll(who);
        }
        self.network.redial();
    }

    pub fn restart(&mut self, who: Who) {
        self.network.cut_all(who);
        match who {
            Who::Relay(relay) => self.relays[relay] = self.disks.load_relay(relay),
            Who::Tower(tower) => self.towers[tower] = self.disks.load_tower(tower),
            Who::Phone(phone) => {
                self.wallets[phone] = self.disks.load_wallet(phone);
                self.set_online(phone, true);
            }
        }
        self.tick(1);
    }

    /// Restarts a node on the disk that it had in `old`.
    pub fn put_back(&mut self, who: Who, old: &Disks) {
        self.disks.put_back(who, old);
        self.restart(who);
    }

    /// Restarts every node with a directory that says so.
    pub fn abandon(&mut self, relay: usize) {
        self.disks.abandoned = Some(relay);
        Who::all().for_each(|who| self.restart(who));
        self.relays[relay].take_over(None, Secret([1; 32]));
    }

    pub fn restore_from_words(&mut self, phone: usize) {
        let wallet = Wallet::recover(self.disks.wallet_setup(phone));
        self.replace_phone(phone, wallet);
    }

    /// Names an heir. Called again once the splice is final, it puts the heir in the phone's place.
    pub fn hand_over(&mut self, phone: usize) -> Option<()> {
        let setup = self.disks.wallet_setup(phone);
        let mut heir = Wallet::await_handover(Setup { entropy: setup.seed, ..setup });
        self.wallets[phone].hand_over(heir.heir()?).ok()?;
        self.set_online(phone, true);
        heir.inherit(&self.wallets[phone].estate(Vec::new())?).expect("it was made for this heir");
        self.replace_phone(phone, heir);
        Some(())
    }

    fn replace_phone(&mut self, phone: usize, wallet: Wallet) {
        self.network.cut_all(Who::Phone(phone));
        (self.wallets[phone], self.disks.phones[phone]) = (wallet, Default::default());
        self.set_online(phone, true);
    }

    pub fn set_online(&mut self, phone: usize, online: bool) {
        if !online {
            self.network.cut_all(Who::Phone(phone));
        }
        let input = if online { Input::Online } else { Input::Offline };
        self.wallets[phone].handle(self.disks.now_ms, input);
        self.poll(Who::Phone(phone));
    }

    pub fn coins(&self, owner: Who) -> Vec<Coin> {
        self.disks.ledger.coins(&owner.seed().coin_key().public())
    }

    /// Does nothing for a phone that has a channel.
    pub fn open(&mut self, phone: usize, coins: Vec<Coin>) {
        let _ = self.wallets[phone].open(Opening { coins, balance: 1_000_000, room: 100_000_000 });
        self.set_online(phone, true);
    }

    /// The order's id, if the wallet takes it.
    pub fn pay(&mut self, from: usize, to: usize, amount: Amount, blocks: Height) -> Option<u64> {
        let (id, invoice) = (self.disks.next_serial(), KEYS.invoices[to].clone());
        let order =
            Order { id, invoice, amount, memo: id.to_string(), expiry: Expiry::After(blocks) };
        let taken = self.wallets[from].pay(order);
        self.set_online(from, true);
        taken.ok().map(|()| id)
    }

    /// Whether the phone waits for a transaction that replaces its channel to become final.
    pub fn is_splicing(&self, phone: usize) -> bool {
        let Some(own) = self.wallets[phone].channel() else { return false };
        let ledger = &self.disks.ledger;
        let is_spent = matches!(ledger.output(own.terms().funding), OutputStatus::Spent(_));
        self.disks.relay_channels(relay_of(phone)).iter().any(|(other, next)| {
            let funding = next.terms().funding;
            *other == Who::Phone(phone)
                && funding != own.terms().funding
                && (is_spent || ledger.in_mempool(funding.txid))
        })
    }

    /// Whether both ends have seen the order through.
    pub fn is_paid(&self, order: u64) -> bool {
        let has = |test: &dyn Fn(&Event) -> bool| self.events.iter().any(|(_, event)| test(event));
        has(&|event| matches!(event, Event::Delivered { id, .. } if *id == order))
            && has(
                &|event| matches!(event, Event::Received { memo, .. } if *memo == order.to_string()),
            )
    }
}
