//! What cheats need, beside the cast's own tools.

use std::collections::BTreeMap;

use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Sequence, Transaction, TxIn, TxOut, Witness, absolute};

use tallyfern_channel::closing::{Closing, HoldChoice};
use tallyfern_channel::tx::ChainView;
use tallyfern_channel::{Channel, State};
use tallyfern_sim::World;
use tallyfern_sim::cheats::Forger;
use tallyfern_wallet::Event;
use tallyfern_wire::chain::{OutputStatus, coin_script, shown_preimages};
use tallyfern_wire::channel::Changes;
use tallyfern_wire::crypto::{DhKey, Secret, VerifyKey, digest};
use tallyfern_wire::payment::{Face, Letter, Note, Notice, PaymentSecret};
use tallyfern_wire::{Amount, Height, Preimage, RefundToken, codec};

/// Tells whether the phone has signed.
pub fn put_to_phone(world: &mut World, forger: &Forger, changes: Changes) -> bool {
    let number = forger.state().channel.state().number;
    forger.propose(&mut world.env, changes);
    world.run_for(1000);
    forger.state().channel.publishable().state.number > number
}

/// Anybody who has the payee's invoice can write one. Those with one `number` have one hash.
pub fn write_letter(
    world: &World,
    to: usize,
    number: usize,
    amount: Amount,
    expiry: Height,
) -> Letter {
    let payee = world.wallet(to).invoice().payee;
    let key = DhKey::new(Secret(digest("letter", &[&number.to_le_bytes()])));
    let secret = PaymentSecret::for_payer(&key, &payee).unwrap();
    let face = Face { hash: secret.preimage().hash(), amount, expiry };
    let note = Note::new(RefundToken([2; 32]).hash(), String::new());
    let to = (&key.public(), &payee.phone, &payee.identity_key);
    Notice::seal(&key, &secret, to, &face, &note).unwrap().0.open(&key, face).unwrap().1
}

/// The host's mirror, with `other` in place of the other state of its update. Nobody signs that.
pub fn mirror_with(channel: &Channel, other: Option<State>) -> Vec<u8> {
    let agreed = channel.publishable().state.number;
    let old = channel.live_states().map(|it| it.state.clone()).find(|it| it.number != agreed);
    let (mut mirror, old) = (channel.mirror(), codec::encode(&old));
    // With no update under way, it ends in two empty options.
    let at = match old.len() {
        1 => mirror.len() - 2,
        len => mirror.windows(len).rposition(|it| it == old).unwrap(),
    };
    mirror.splice(at..at + old.len(), codec::encode(&other));
    mirror
}

/// A phone's transaction that shows `preimage`, if the mempool or a block has it.
pub fn public_claim(world: &World, preimage: Preimage) -> Option<&Transaction> {
    let ledger = world.ledger();
    let mut shown = world
        .env
        .history
        .broadcasts
        .iter()
        .filter(|(_, tx)| shown_preimages(tx).any(|it| it == preimage));
    let public = shown.find(|&(&id, _)| ledger.in_mempool(id) || ledger.height_of(id).is_some());
    public.map(|(_, tx)| tx)
}

pub fn received(world: &World, phone: usize) -> Amount {
    let amount = |it: &Event| if let Event::Received { amount, .. } = it { *amount } else { 0 };
    world.events(phone).map(amount).sum()
}

/// The spend of `outpoint` that an honest party has in the mempool.
pub fn in_mempool(world: &World, outpoint: OutPoint) -> Option<Transaction> {
    let waiting = world.env.history.broadcasts.iter().filter(|it| world.ledger().in_mempool(*it.0));
    let spends = |tx: &&Transaction| tx.input.iter().any(|it| it.previous_output == outpoint);
    waiting.map(|it| it.1).find(spends).cloned()
}

/// What a payee with `preimages` would offer for its published claim locks, if the chain asked `fee_rate`.
pub fn claims_at(
    world: &World,
    channel: &Channel,
    preimages: &[Preimage],
    fee_rate: Amount,
) -> Vec<Transaction> {
    let funding = channel.terms().funding;
    let OutputStatus::Spent(spend) = world.ledger().output(funding) else { panic!("it is open") };
    let closing = Closing {
        terms: channel.terms(),
        side: channel.side(),
        key: channel.keys().signer(),
        live: &Vec::from_iter(channel.live_states().cloned()),
        publish: false,
        may_be_behind: false,
        their_secret: &|_| None,
        preimage: &|hash| preimages.iter().find(|it| it.hash() == *hash).copied(),
        hold: &|_| HoldChoice::Leave,
    };
    let spends = &BTreeMap::from([(funding, spend)]);
    let chain = ChainView { spends, tip: world.height(), fee_rate, fee_coin: None };
    closing.resolve(chain).packages.into_iter().map(|mut package| package.remove(0)).collect()
}

/// What the first relay has outside channels.
pub fn purse(world: &World) -> Amount {
    let amount = |coin| match world.ledger().output(coin) {
        OutputStatus::Unspent { amount, .. } => amount,
        _ => 0,
    };
    world.env.relay_stores[0].coins().map(amount).sum()
}

/// A transaction of one input and one output, with no wait.
pub fn spend(from: OutPoint, witness: &[&[u8]], to: &VerifyKey, amount: Amount) -> Transaction {
    let (sequence, witness) = (Sequence::ZERO, Witness::from_slice(witness));
    let value = bitcoin::Amount::from_sat(amount);
    Transaction {
        version: Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output: from, sequence, witness, ..TxIn::default() }],
        output: vec![TxOut { value, script_pubkey: coin_script(to).unwrap() }],
    }
}
