//! The cast of most tests, and how their money is counted.

use std::cell::RefCell;
use std::rc::Rc;

use bitcoin::{OutPoint, Transaction, TxOut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_channel::Channel;
use tallyfern_channel::tx::Farewell;
use tallyfern_sim::cheats::{Forger, Job, Miner, say};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Direction, Event, Expiry};
use tallyfern_wire::backup::{Backup, SentBackup};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::{Changes, Side};
use tallyfern_wire::crypto::{Secret, SignKey, VerifyKey, digest};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::PaymentSecret;
use tallyfern_wire::phone::{Offer, ToPhone, ToRelay};
use tallyfern_wire::{Amount, Height, Preimage, codec};

pub const PAYER: usize = 0;
pub const PAYEE: usize = 1;
pub const RELAY: Party = Party::Replica(0, 0);
pub const ACCOMPLICE: Party = Party::Stranger(0);
pub const TOWERS: [Party; 3] = [Party::Tower(0), Party::Tower(1), Party::Tower(2)];

/// Each side's balance in a new channel.
pub const START: Amount = 1_000_000;
pub const AMOUNT: Amount = 200_000;
/// At the first relay's rate.
pub const COST: Amount = AMOUNT + 201;
/// The most that a phone pays for its own sweeps.
pub const SWEEPS: Amount = 1000;
/// The penalty window.
pub const WINDOW: u16 = 32;
pub const MARGINS: Margins = Margins::LONG;
/// Lifetimes with a cutoff that is about to come, and one that is not.
pub const NEAR: Height = life(4);
pub const FAR: Height = life(120);
const FLOODED_BLOCK_TXS: u32 = 20;

/// Of a payment that has so many blocks to its cutoff.
pub const fn life(blocks_to_collect: Height) -> Height {
    blocks_to_collect + MARGINS.cutoff_blocks()
}

pub fn shape(relays: u16) -> Shape {
    Shape { phones: 2, relays, penalty_window: WINDOW, margins: MARGINS, ..Shape::default() }
}

/// Both phones are with one relay, so that it can profit from a preimage by itself.
pub fn world() -> World {
    World::new(shape(1))
}

pub fn visit(world: &mut World, phone: usize) {
    world.wake(phone);
    world.run_for(1500);
    world.sleep(phone);
}

/// The payer's relay holds a payment, and both phones sleep. Gives its expiry.
pub fn hold(world: &mut World, lifetime: Height) -> Height {
    let expiry = world.height() + lifetime;
    let id = world.pay(PAYER, PAYEE, AMOUNT, Expiry::At(expiry)).unwrap();
    visit(world, PAYER);
    assert!(shows(world, PAYER, |it| matches!(it, Event::Saved { id: saved, .. } if *saved == id)));
    expiry
}

pub fn shows(world: &World, phone: usize, test: impl Fn(&Event) -> bool) -> bool {
    world.events(phone).any(test)
}

pub fn is_pending(event: &Event) -> bool {
    matches!(event, Event::Pending { .. })
}

pub fn is_received(event: &Event) -> bool {
    matches!(event, Event::Received { .. })
}

#[track_caller]
pub fn wait(world: &mut World, is_done: impl FnMut(&World) -> bool) {
    assert!(world.run_until(60_000, is_done), "it never happened");
}

/// The secret of the phone's payment at this place, from 0. A wallet shows it to nobody, so this finds
/// it in the stored record by its hash.
pub fn payment_secret(world: &World, phone: usize, place: u64) -> PaymentSecret {
    let payment = world.env.phone_stores[phone].payments.values().nth(place as usize).unwrap();
    let Direction::Outgoing(sent) = &payment.direction else { panic!("it was received") };
    let stored = payment.encode();
    let mut candidates = stored.windows(32).map(|it| codec::decode::<PaymentSecret>(it).unwrap());
    candidates.find(|secret| secret.preimage().hash() == sent.face.hash).unwrap()
}

/// The first that has closed, if any has, as a wallet then opens another.
pub fn own_channel(world: &World, phone: usize) -> Channel {
    let wallet = world.wallet(phone);
    wallet.closes().next().map(|(channel, _)| channel).or(wallet.channel()).unwrap().clone()
}

pub fn forger(world: &mut World, phone: usize) -> Forger {
    let channel = world.hosted_channel(phone);
    Forger::take_over(world, RELAY, Party::Phone(phone), channel)
}

/// What the real relay would propose next.
#[track_caller]
pub fn intended(world: &mut World, forger: &Forger) -> Changes {
    wait(world, |_| forger.state().intended.is_some());
    forger.state().intended.take().unwrap()
}

/// Has the real relay propose what it had only drafted. It would otherwise take the forger's
/// commitment for proof that its disks are old, and halt (R24).
#[track_caller]
pub fn bind_real_relay(world: &mut World) {
    let stored = |world: &World| world.hosted_channel(PAYEE);
    let refusal = ToRelay::Refuse(stored(world).newest_state().number);
    assert!(say(&mut world.env, Party::Phone(PAYEE), RELAY, &refusal));
    wait(world, |world| stored(world).pending_changes().is_some());
}

/// The relay publishes these channels, and takes all that it can with a miner's help.
pub fn abscond(world: &mut World, channels: &[Channel], preimages: &[Preimage]) {
    let jobs = channels.iter().map(|channel| Job::new(channel).knowing(preimages));
    world.turn_thief(RELAY, jobs.collect(), Miner::Bribed);
}

/// Faster than the chain's own pace, with time for every party to act between blocks.
pub fn pass_blocks(world: &mut World, blocks: Height) {
    let was_mining = std::mem::replace(&mut world.env.chain.is_mining, false);
    for _ in 0..blocks {
        world.run_for(if world.ledger().mempool_len() > 0 { 30 } else { 0 });
        world.mine(1);
        let is_awake = (0..world.env.shape.phones).any(|it| world.phone(it).is_online());
        world.run_for(if is_awake { 1300 } else { 70 });
    }
    world.env.chain.is_mining = was_mining;
}

/// Strangers fill every block up to `height`. Blocks are small from now on, to keep the test quick.
pub fn flood_until(world: &mut World, height: Height, fee_multiple: f64) {
    world.env.shape.block_txs = world.env.shape.block_txs.min(FLOODED_BLOCK_TXS);
    world.env.chain.ledger.set_block_txs(world.env.shape.block_txs);
    world.flood(height - world.height(), fee_multiple);
}

/// Until every lock of a payment that expires at `expiry` could have been taken.
pub fn outwait(world: &mut World, expiry: Height) {
    let end = expiry.max(world.height() + Height::from(WINDOW)) + Height::from(WINDOW) + 5;
    pass_blocks(world, end - world.height());
}

/// All that the chain has paid `key`, even if its owner has put it into a channel since.
pub fn paid_to(world: &World, key: &VerifyKey) -> Amount {
    let txs = (1..=world.height()).flat_map(|height| world.ledger().block(height).unwrap().txs);
    let is_own =
        |it: &TxOut| it.script_pubkey.is_p2tr() && it.script_pubkey.as_bytes()[2..] == key.0;
    txs.flat_map(|tx| tx.output).filter(is_own).map(|it| it.value.to_sat()).sum()
}

pub fn on_chain(world: &World, channel: &Channel, side: Side) -> Amount {
    paid_to(world, &channel.terms().keys[side])
}

/// What the wallet has in its channel and on chain, and what it has paid to move it there.
pub fn worth(world: &World, phone: usize) -> Amount {
    let (wallet, balance) = (world.wallet(phone), world.wallet(phone).balance());
    balance.channel + balance.on_chain + wallet.chain_fees()
}

pub fn coins(world: &World, phone: usize) -> Amount {
    on_chain(world, &own_channel(world, phone), Side::Guest)
}

pub fn spender(world: &World, outpoint: OutPoint) -> Option<Transaction> {
    match world.ledger().output(outpoint) {
        OutputStatus::Spent(spend) => Some((*spend.tx).clone()),
        _ => None,
    }
}

pub fn is_spent(world: &World, channel: &Channel) -> bool {
    spender(world, channel.terms().funding).is_some()
}

/// The phone wakes at last, and closes if nobody has. Gives its coins once it has nothing to take.
#[track_caller]
pub fn cash_out(world: &mut World, phone: usize) -> Amount {
    if world.wallet(phone).close_report().is_none() {
        world.close(phone).unwrap();
    }
    for _ in 0..8 + MARGINS.cutoff_blocks() / Height::from(WINDOW) {
        world.wake(phone);
        pass_blocks(world, 3);
        world.sleep(phone);
        if world.wallet(phone).is_closed() {
            let report = world.wallet(phone).close_report().unwrap();
            assert_eq!(report.on_chain(), coins(world, phone), "the wallet knows of every coin");
            return report.on_chain();
        }
        pass_blocks(world, WINDOW.into());
    }
    panic!("the close never ended: {:?}", world.wallet(phone).close_report());
}

#[track_caller]
pub fn assert_swept(coins: Amount, due: Amount, case: impl std::fmt::Debug) {
    assert!((due - SWEEPS..=due).contains(&coins), "{case:?}: {coins} on chain, of {due}");
}

/// The victim of a breach has the whole channel, less what the chain took.
#[track_caller]
pub fn assert_avenged(world: &World, channel: &Channel, victim: Side, case: impl std::fmt::Debug) {
    let (coins, capacity) = (on_chain(world, channel, victim), channel.terms().capacity);
    assert!(coins > capacity - 30_000, "{case:?}: {coins} of {capacity}");
    assert_eq!(on_chain(world, channel, victim.other()), 0, "{case:?}");
}

/// All the messages that go from one party to the other from now on.
pub fn overhear<T>(world: &mut World, ends: (Party, Party)) -> Rc<RefCell<Vec<T>>>
where
    T: Serialize + DeserializeOwned + Clone + 'static,
{
    let heard = Rc::<RefCell<Vec<T>>>::default();
    let log = heard.clone();
    world.rewrite(ends, move |all| log.borrow_mut().extend_from_slice(all));
    heard
}

/// All that the phone offers from now on.
pub fn overhear_offers(world: &mut World, phone: usize) -> Rc<RefCell<Vec<Offer>>> {
    let heard = Rc::<RefCell<Vec<Offer>>>::default();
    let log = heard.clone();
    world.rewrite_offers(phone, move |offer| log.borrow_mut().push(offer.clone()));
    heard
}

/// How a relay's backup would list the payment.
pub fn as_saved(Offer { face, fee, label, .. }: Offer) -> SentBackup {
    SentBackup { face, fee, label, is_saved: true }
}

/// The first relay shows the phone its letters, and has no cause to lock any.
pub fn withhold_calls(world: &mut World, phone: usize) {
    let ends = (Party::Phone(phone), RELAY);
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Release(_))));
}

/// The phone is lost, and a new one has only its seed. It is asleep.
pub fn lose_phone(world: &mut World, phone: usize) {
    world.sleep(phone);
    world.restore_from_seed(phone);
}

/// A key on chain that is no party's.
pub fn outside_key(name: &str) -> VerifyKey {
    SignKey::new(Secret(digest(name, &[]))).public()
}

pub fn is_spliced(event: &Event) -> bool {
    matches!(event, Event::Spliced { .. })
}

/// Lets `change` at each backup that the first relay gives the phone.
pub fn edit_backups(
    world: &mut World,
    phone: usize,
    mut change: impl FnMut(&mut Backup) + 'static,
) {
    let mut parts = BackupParts::default();
    world.rewrite((RELAY, Party::Phone(phone)), move |all| {
        for message in all {
            if let ToPhone::BackupPart(part) = message
                && let Some(mut backup) = parts.take(part)
            {
                change(&mut backup);
                *part = codec::encode(&backup);
            }
        }
    });
}

/// The relay offers a friendly close of its `channel`, which names one key and is signed for another.
pub fn say_farewell(
    world: &mut World,
    phone: usize,
    channel: &Channel,
    [named, signed]: [VerifyKey; 2],
) {
    let farewell = Farewell::new(channel.terms(), channel.state(), &signed).unwrap();
    let signature = channel.keys().signer().sign(farewell.digest());
    assert!(say(&mut world.env, RELAY, Party::Phone(phone), &ToPhone::Farewell(named, signature)));
}

#[derive(Default)]
pub struct BackupParts(Vec<u8>);

impl BackupParts {
    /// Leaves the part empty, and gives the backup at its last one.
    pub fn take(&mut self, part: &mut Vec<u8>) -> Option<Backup> {
        self.0.append(part);
        let whole = codec::decode::<(Backup, tallyfern_wire::backup::BackupEnd)>(&self.0);
        whole.ok().inspect(|_| self.0.clear()).map(|(backup, _)| backup)
    }
}

pub fn first_backup(messages: &[ToPhone]) -> Option<Backup> {
    let mut parts = BackupParts::default();
    messages.iter().find_map(|message| match message {
        ToPhone::BackupPart(part) => parts.take(&mut part.clone()),
        _ => None,
    })
}
