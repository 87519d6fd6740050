//! Every spending path refuses a wrong key, a wrong secret, a changed output and an early spend.

use std::collections::BTreeSet;

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::Message;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::LeafVersion;
use bitcoin::{
    Amount, EcdsaSighashType, Script, Sequence, TapLeafHash, TapSighashType, Transaction, TxOut,
    Witness,
};
use tallyfern_chain::Rejection;
use tallyfern_channel::State;
use tallyfern_simchain::Ledger;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::ChannelKind::{Phone, SoloClaimPhone};
use tallyfern_wire::channel::Side::{Guest, Host};
use tallyfern_wire::channel::{ChannelKind, Side};
use tallyfern_wire::crypto::{SECP, SignKey, sha256};
use tallyfern_wire::envelope::RecordKind::Penalty;

use crate::world::*;

/// A valid transaction, cut down to one input, and signed again after each change to it. Thus it
/// is the script that refuses a change, and not a stale signature.
#[derive(Clone)]
struct Attempt {
    tx: Transaction,
    spent: TxOut,
    /// From the bottom of the stack.
    signers: Vec<SignKey>,
    secrets: Vec<Vec<u8>>,
    /// The script, and for Taproot the control block.
    proof: Vec<Vec<u8>>,
}

impl Attempt {
    fn new(ledger: &Ledger, channel: &Channel, side: Side, tx: &Transaction, at: usize) -> Self {
        let input = tx.input[at].clone();
        let parent = input.previous_output;
        let block = ledger.block(ledger.height_of(parent.txid).unwrap()).unwrap();
        let parent_tx = block.txs.iter().find(|tx| tx.compute_txid() == parent.txid).unwrap();
        let spent = parent_tx.output[parent.vout as usize].clone();
        let mut items = input.witness.to_vec();
        let proof =
            items.split_off(items.len() - if spent.script_pubkey.is_p2tr() { 2 } else { 1 });
        let secrets = items.split_off(items.iter().filter(|item| item.len() > 32).count());
        let signers = if items.len() == 2 { vec![Guest, Host] } else { vec![side] };
        let signers = signers.into_iter().map(|side| channel.keys[side].clone()).collect();
        let output = vec![TxOut { value: Amount::ZERO, ..tx.output[0].clone() }];
        let tx = Transaction { input: vec![input], output, ..*tx };
        Self { tx, spent, signers, secrets, proof }
    }

    fn signature(&self, key: &SignKey) -> Vec<u8> {
        let (mut cache, script) = (SighashCache::new(&self.tx), Script::from_bytes(&self.proof[0]));
        if self.spent.script_pubkey.is_p2tr() {
            let leaf = TapLeafHash::from_script(script, LeafVersion::TapScript);
            let spent = Prevouts::All(&[&self.spent]);
            let digest =
                cache.taproot_script_spend_signature_hash(0, &spent, leaf, TapSighashType::Default);
            return key.sign(digest.unwrap().to_byte_array()).0.to_vec();
        }
        let digest = cache.p2wsh_signature_hash(0, script, self.spent.value, EcdsaSighashType::All);
        let secret = key.even_secret();
        let signature = SECP.sign_ecdsa(&Message::from(digest.unwrap()), &secret);
        bitcoin::ecdsa::Signature::sighash_all(signature).to_vec()
    }

    fn submit(&self, ledger: &Ledger, change: impl FnOnce(&mut Self)) -> Result<(), Rejection> {
        let mut changed = self.clone();
        change(&mut changed);
        let signatures = changed.signers.iter().map(|key| changed.signature(key)).collect();
        let items = [signatures, changed.secrets, changed.proof].concat();
        changed.tx.input[0].witness = Witness::from_slice(&items);
        ledger.clone().force(changed.tx)
    }

    #[track_caller]
    fn refused(&self, ledger: &Ledger, change: impl FnOnce(&mut Self)) {
        let result = self.submit(ledger, change);
        assert!(matches!(result, Err(Rejection::Script { .. })), "{result:?}");
    }

    /// Returns the guards that this path has.
    fn check(&self, ledger: &Ledger, channel: &Channel) -> String {
        assert_eq!(self.submit(ledger, |_| {}), Ok(()));
        let scheme = if self.spent.script_pubkey.is_p2tr() { "taproot" } else { "p2wsh" };
        let mut guards = format!("{scheme}: {} to sign", self.signers.len());
        for (at, signer) in self.signers.iter().enumerate() {
            let other = SIDES
                .map(|side| &channel.keys[side])
                .into_iter()
                .find(|key| key.public() != signer.public());
            self.refused(ledger, |it| it.signers[at] = other.unwrap().clone());
        }
        for at in (0..self.secrets.len()).filter(|&at| !self.secrets[at].is_empty()) {
            self.refused(ledger, |it| it.secrets[at][0] ^= 1);
            self.refused(ledger, |it| it.secrets[at].clear());
            guards += ", secret";
        }
        let (lock_time, sequence) =
            (self.tx.lock_time.to_consensus_u32(), self.tx.input[0].sequence);
        if self.tx.lock_time.is_block_height() && lock_time > 0 {
            self.refused(ledger, |it| it.tx.lock_time = LockTime::from_consensus(lock_time - 1));
            guards += ", height";
        }
        if sequence.is_height_locked() && sequence.0 > 0 {
            let hurried = self.submit(ledger, |it| it.tx.input[0].sequence.0 -= 1);
            let is_in_script = matches!(hurried, Err(Rejection::Script { .. }));
            guards += if is_in_script { ", delay" } else { ", signed delay" };
        }
        guards
    }
}

/// Checks each input of `tx`, and that its own signatures fix its first output and its delay.
fn check(ledger: &Ledger, channel: &Channel, side: Side, tx: &Transaction) -> Vec<String> {
    let mut redirected = tx.clone();
    redirected.output[0].script_pubkey = channel.terms.funding_script();
    assert!(matches!(ledger.clone().force(redirected), Err(Rejection::Script { .. })));
    let mut hurried = tx.clone();
    hurried.input[0].sequence = Sequence(tx.input[0].sequence.0.saturating_sub(1));
    let result = ledger.clone().force(hurried.clone());
    assert!(hurried == *tx || matches!(result, Err(Rejection::Script { .. })), "{result:?}");
    let attempts = (0..tx.input.len()).map(|at| Attempt::new(ledger, channel, side, tx, at));
    attempts.map(|attempt| attempt.check(ledger, channel)).collect()
}

/// Runs a close, and checks each transaction before it is broadcast.
fn guards_met(kind: ChannelKind, nodes: impl Fn(&Channel) -> [Node; 2]) -> BTreeSet<String> {
    let (mut ledger, channel) = open(kind);
    let (nodes, mut guards) = (nodes(&channel), BTreeSet::new());
    for _ in 0..100 {
        let before = ledger.clone();
        for node in &nodes {
            for tx in node.act(&mut ledger).packages.iter().flatten() {
                guards.extend(check(&before, &channel, node.side, tx));
            }
        }
        ledger.mine(1);
    }
    guards
}

fn busy_state(channel: &Channel) -> State {
    channel.state(9000, vec![hold(1, 500), hold(2, 500)], vec![claim(3..5, 900), claim(5..6, 900)])
}

fn set<const N: usize>(guards: [&str; N]) -> BTreeSet<String> {
    guards.map(String::from).into()
}

#[test]
fn every_path_of_a_phone_channel_has_its_guards() {
    let (alone, both) =
        ("taproot: 1 to sign, secret, secret", "taproot: 2 to sign, secret, secret");
    for (kind, publisher, success, timeout) in [
        (Phone, Host, both, "taproot: 2 to sign, height, delay"),
        (Phone, Guest, both, "taproot: 1 to sign, height, delay"),
        (SoloClaimPhone, Host, alone, "taproot: 2 to sign, height, delay"),
        (SoloClaimPhone, Guest, both, "taproot: 1 to sign, height, delay"),
    ] {
        let met = guards_met(kind, |channel| {
            let mut host = channel.node(Host, &busy_state(channel)).knowing([1]);
            let mut guest = channel.node(Guest, &busy_state(channel)).knowing(3..5);
            (host.publish, guest.publish) = (publisher == Host, publisher == Guest);
            [host, guest]
        });
        let funding = "taproot: 2 to sign";
        let split = match kind {
            Phone => "taproot: 2 to sign, signed delay",
            _ => "taproot: 2 to sign, delay",
        };
        let (hold_success, hold_timeout) =
            ("p2wsh: 1 to sign, secret", "p2wsh: 1 to sign, height, delay");
        let sweep = "p2wsh: 1 to sign, delay";
        assert_eq!(met, set([funding, split, hold_success, hold_timeout, success, timeout, sweep]));
    }
}

#[test]
fn every_path_of_a_trunk_has_its_guards() {
    [TRUNK, HOST_PAID_TRUNK, OLD_TRUNK].into_iter().for_each(check_trunk_guards);
}

fn check_trunk_guards(kind: ChannelKind) {
    let met = guards_met(kind, |channel| {
        let locks = (0..4).map(|it| lock(it, 900, 30, SIDES[it as usize % 2])).collect();
        let state = channel.state(4_000_000, locks, vec![]);
        SIDES.map(|side| channel.node(side, &state).knowing(0..2)).map(|mut node| {
            node.publish = node.side == Guest;
            node
        })
    });
    let (success, timeout) = ("p2wsh: 1 to sign, secret", "p2wsh: 1 to sign, height");
    assert_eq!(met, set(["taproot: 2 to sign", success, timeout, "p2wsh: 1 to sign, delay"]));
}

#[test]
fn every_penalty_needs_the_secret_and_the_victims_key() {
    for (cheater, with_locks) in [(Host, true), (Guest, true), (Host, false), (Guest, false)] {
        let met = guards_met(Phone, |channel| {
            let state =
                if with_locks { busy_state(channel) } else { channel.state(9000, vec![], vec![]) };
            [channel.node(cheater, &state).publishing(), channel.victim(cheater.other())]
        });
        let penalty =
            if with_locks { "taproot: 1 to sign, secret" } else { "p2wsh: 1 to sign, secret" };
        assert_eq!(met, set(["taproot: 2 to sign", penalty]));
    }
}

#[test]
fn a_tower_cannot_shave_or_redirect_a_payout() {
    for kind in [Penalty, CLAIM] {
        let (mut ledger, channel, tower) = claim_lock_published(kind);
        let offer = tower.plan(&ledger).offers.remove(0);
        check(&ledger, &channel, Guest, &offer);
        for at in 0..offer.input.len() {
            let mut shaved = offer.clone();
            shaved.output[at].value -= Amount::ONE_SAT;
            assert!(
                matches!(ledger.force(shaved), Err(Rejection::Script { input, .. }) if input == at)
            );
        }
    }
}

/// Such a preimage would open a lock on chain that no message can settle.
#[test]
fn a_true_preimage_of_33_bytes_opens_no_lock() {
    for (kind, length) in [(Phone, 32), (Phone, 33), (TRUNK, 32), (TRUNK, 33)] {
        let (mut ledger, channel) = open(kind);
        let (long, mut state) = (vec![7; length], channel.state(0, vec![], vec![]));
        let hash = PaymentHash(sha256(&long));
        state.balances.host -= 900;
        match kind {
            Phone => state.claims.push(claim(0..1, 900)),
            _ => state.locks.push(lock(0, 900, 30, Host)),
        }
        // A spend of the same state with an ordinary hash supplies the transaction's shape.
        let mut model = ledger.clone();
        model.force(channel.commitment(&state, Host)).unwrap();
        model.mine(1);
        let success = channel.node(Guest, &state).knowing([0]).resolve(&model).packages.remove(0);
        let mut attempt = Attempt::new(&model, &channel, Guest, &success[0], 0);

        let script = &mut attempt.proof[0];
        let at = script.windows(32).position(|bytes| bytes == preimage(0).hash().0).unwrap();
        script[at..at + 32].copy_from_slice(&hash.0);
        let script = Script::from_bytes(script).to_owned();
        attempt.spent.script_pubkey = script.to_p2wsh();
        if kind == Phone {
            let tree = bitcoin::taproot::TaprootBuilder::new().add_leaf(0, script.clone()).unwrap();
            let tree = tree.finalize(&SECP, key("internal").public().point().unwrap()).unwrap();
            attempt.spent.script_pubkey = bitcoin::ScriptBuf::new_p2tr_tweaked(tree.output_key());
            attempt.proof[1] =
                tree.control_block(&(script, LeafVersion::TapScript)).unwrap().serialize();
        }
        let funded = ledger.fund(attempt.spent.script_pubkey.clone(), attempt.spent.value.to_sat());
        attempt.tx.input[0].previous_output = funded.unwrap();
        ledger.mine(1);
        assert_eq!(attempt.submit(&ledger, |it| it.secrets = vec![long]).is_ok(), length == 32);
    }
}
