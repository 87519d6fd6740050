//! One way to spend an output: its digest, its signature and its witness.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::Parity;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::{LeafVersion, TAPROOT_LEAF_TAPSCRIPT};
use bitcoin::transaction::Version;
use bitcoin::{
    OutPoint, Script, ScriptBuf, Sequence, TapLeafHash, TapNodeHash, TapSighashType, Transaction,
    TxIn, TxOut, Witness, absolute,
};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::Sides;
use tallyfern_wire::crypto::{Signature, VerifyKey};

use super::output_keys::{UNSPENDABLE, output_key};
use super::scripts::{pay_to, pay_to_script};
use crate::memo::Memo;

/// Output keys by their tree's root. A phone builds each output several times: to foresee it, to
/// sign it, and for its towers' records. These are the usual outputs of two states.
pub(crate) type Tweaks = Memo<TapNodeHash, (VerifyKey, Parity), 8>;

/// A script, and the proof that an output commits to it.
#[derive(Clone, Debug)]
pub(crate) struct Path {
    pub script: ScriptBuf,
    pub script_pubkey: ScriptBuf,
    /// Taproot's control block, or `None` for P2WSH.
    pub control: Option<Vec<u8>>,
    /// The receiver's signature that ends a trunk lock's wait, as the script reads it. Else empty.
    pub waiver: Vec<u8>,
}

impl Path {
    pub fn p2wsh(script: ScriptBuf) -> Self {
        Self { script_pubkey: pay_to_script(&script), script, control: None, waiver: Vec::new() }
    }

    /// Costs one Taproot tweak, unless `tweaks` has it. `siblings` run from the leaf to the root.
    pub fn taproot(script: ScriptBuf, siblings: &[TapNodeHash], tweaks: Option<&Tweaks>) -> Self {
        let root = siblings.iter().copied().fold(leaf_node(&script), TapNodeHash::from_node_hashes);
        let tweak = || output_key(root);
        let (key, parity) = tweaks.map_or_else(tweak, |known| known.get(root, tweak));
        let mut control = Vec::with_capacity(33 + 32 * siblings.len());
        control.push(TAPROOT_LEAF_TAPSCRIPT | parity.to_u8());
        control.extend(UNSPENDABLE.serialize());
        control.extend(siblings.iter().flat_map(|node| node.to_byte_array()));
        Self { script, script_pubkey: pay_to(&key), control: Some(control), waiver: Vec::new() }
    }

    pub fn output(&self, value: Amount) -> TxOut {
        output(value, self.script_pubkey.clone())
    }

    /// For a leaf that ends in a 2-of-2, after it has taken `secrets` in order.
    pub fn joint_witness(&self, signatures: &Sides<Signature>, secrets: &[[u8; 32]]) -> Witness {
        self.witness(&[&signatures.guest.0, &signatures.host.0], secrets)
    }

    /// The script takes `secrets` in order, and then `signatures` from the last to the first.
    pub fn witness(&self, signatures: &[&[u8]], secrets: &[[u8; 32]]) -> Witness {
        let mut witness = Witness::from_slice(signatures);
        secrets.iter().rev().for_each(|secret| witness.push(secret));
        if secrets.is_empty() && self.control.is_none() {
            // Every P2WSH script here picks its branch by the size of this item.
            witness.push(&self.waiver);
        }
        witness.push(&self.script);
        self.control.iter().for_each(|control| witness.push(control));
        witness
    }
}

/// What both sides sign when `tx` has one input, which spends `spent` through `leaf`.
pub(crate) fn joint_digest(tx: &Transaction, spent: TxOut, leaf: &Script) -> [u8; 32] {
    leaf_digest(&mut SighashCache::new(tx), 0, &[spent], leaf)
}

/// What both sides sign for input `at`, which goes through `leaf`.
pub(crate) fn leaf_digest(
    cache: &mut SighashCache<&Transaction>,
    at: usize,
    spent: &[TxOut],
    leaf: &Script,
) -> [u8; 32] {
    let (spent, leaf) = (Prevouts::All(spent), leaf_hash(leaf));
    cache
        .taproot_script_spend_signature_hash(at, &spent, leaf, TapSighashType::Default)
        .expect("every input has its coin")
        .to_byte_array()
}

pub(crate) fn leaf_hash(script: &Script) -> TapLeafHash {
    TapLeafHash::from_script(script, LeafVersion::TapScript)
}

pub(crate) fn leaf_node(script: &Script) -> TapNodeHash {
    leaf_hash(script).into()
}

pub(crate) fn output(value: Amount, script_pubkey: ScriptBuf) -> TxOut {
    TxOut { value: bitcoin::Amount::from_sat(value), script_pubkey }
}

/// An input that can confirm no sooner than `delay_blocks` after its output.
pub(crate) fn input(previous_output: OutPoint, delay_blocks: u16) -> TxIn {
    TxIn { previous_output, sequence: Sequence::from_height(delay_blocks), ..TxIn::default() }
}

pub(crate) fn transaction(lock_time: u32, input: Vec<TxIn>, output: Vec<TxOut>) -> Transaction {
    let lock_time = absolute::LockTime::from_consensus(lock_time);
    Transaction { version: Version::TWO, lock_time, input, output }
}
