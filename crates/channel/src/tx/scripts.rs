//! Every script of a channel.
//!
//! An output that one signature spends is P2WSH, which costs a hash to build where Taproot costs
//! a curve operation. Outputs with a 2-of-2 path or hundreds of hashes are Taproot.

use bitcoin::opcodes::all::*;
use bitcoin::script::{Builder, Instruction};
use bitcoin::{Script, ScriptBuf, TapNodeHash, TxOut};
use tallyfern_wire::channel::{ChannelKind, ClaimLock, Lock, Side, Sides};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::deadlines::hold_timeout;
use tallyfern_wire::{Height, RevocationHash};

use super::path::{Path, Tweaks, leaf_node, output};

/// What every script of one channel is made from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scripts<'a> {
    pub keys: Sides<VerifyKey>,
    pub penalty_window: u16,
    pub tweaks: Option<&'a Tweaks>,
}

/// When an output may be spent without its secret.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Wait {
    /// The spend's lock time: it can confirm in the block after this one. Zero for none.
    pub until: Height,
    /// Blocks from the output's confirmation to the spend's. Zero for none.
    pub blocks: u16,
}

/// The same as `wire::chain::coin_script`, without parsing a key that is known to be good.
pub(crate) fn pay_to(key: &VerifyKey) -> ScriptBuf {
    Builder::from(Vec::with_capacity(34)).push_int(1).push_slice(key.0).into_script()
}

/// The same as `to_p2wsh`, with one allocation.
pub(crate) fn pay_to_script(script: &Script) -> ScriptBuf {
    Builder::from(Vec::with_capacity(34))
        .push_int(0)
        .push_slice(script.wscript_hash())
        .into_script()
}

/// Keyless, so that a tower can bump what a phone handed it.
pub(crate) fn anchor() -> TxOut {
    output(0, ScriptBuf::new_p2a())
}

pub(crate) fn funding_leaf(keys: &Sides<VerifyKey>) -> ScriptBuf {
    both_sign(builder(), keys)
}

/// A funding's leaf, behind a `mark` that does nothing.
pub(crate) fn marked_leaf(mark: [u8; 4], keys: &Sides<VerifyKey>) -> ScriptBuf {
    both_sign(builder().push_slice(mark).push_opcode(OP_DROP), keys)
}

impl<'a> Scripts<'a> {
    pub fn pay_to(&self, side: Side) -> ScriptBuf {
        pay_to(&self.keys[side])
    }

    pub fn penalty_wait(&self) -> Wait {
        Wait { until: 0, blocks: self.penalty_window }
    }

    /// A vault without holds, or the output of a second stage. The secret picks the branch.
    pub fn revocable(&self, publisher: Side, revocation: &RevocationHash) -> Path {
        Path::p2wsh(self.secret_or_wait(&revocation.0, publisher.other(), self.penalty_wait()))
    }

    /// The path from a vault with holds to its split.
    pub fn vault_split(
        &self,
        kind: ChannelKind,
        publisher: Side,
        revocation: &RevocationHash,
    ) -> Path {
        let penalty = leaf_node(&self.penalty_leaf(publisher, revocation));
        self.taproot(self.split_leaf(kind), &[penalty])
    }

    pub fn vault_penalty(
        &self,
        kind: ChannelKind,
        publisher: Side,
        revocation: &RevocationHash,
    ) -> Path {
        self.taproot(self.penalty_leaf(publisher, revocation), &[leaf_node(&self.split_leaf(kind))])
    }

    pub fn claim_penalty(
        &self,
        publisher: Side,
        revocation: &RevocationHash,
        hint: TapNodeHash,
    ) -> Path {
        self.taproot(self.penalty_leaf(publisher, revocation), &[hint])
    }

    pub fn lock_wait(&self, kind: ChannelKind, lock: &Lock) -> Wait {
        match kind.trunk_timeout(lock.expiry) {
            Some(until) => Wait { until, blocks: 0 },
            None => Wait {
                until: hold_timeout(lock.expiry, self.penalty_window),
                blocks: self.penalty_window,
            },
        }
    }

    /// A hold or a trunk lock. The preimage picks the branch.
    pub fn lock(&self, kind: ChannelKind, lock: &Lock) -> ScriptBuf {
        let (hash, taker, wait) =
            (&lock.hash.0, lock.offered_by.other(), self.lock_wait(kind, lock));
        match kind {
            ChannelKind::Phone
            | ChannelKind::PrepaidPhone
            | ChannelKind::Trunk { .. }
            | ChannelKind::LateTimeoutTrunk { .. } => self.secret_waiver_or_wait(hash, taker, wait),
            ChannelKind::HostPaidTrunk { .. } => {
                self.secret_broad_waiver_or_wait(hash, taker, wait)
            }
            _ => self.secret_or_wait(hash, taker, wait),
        }
    }

    /// The leaves of a claim lock. The publisher's own leaf needs both signatures, which forces it
    /// through the second stage. So does the phone's, in all but older kinds.
    pub fn claim(
        &self,
        kind: ChannelKind,
        publisher: Side,
        revocation: &RevocationHash,
        claim: &ClaimLock,
    ) -> ClaimLeaves<'a> {
        let is_joint =
            |taker| taker == publisher || (taker == Side::Guest && kind.has_joint_successes());
        let end = |builder, taker: Side| match is_joint(taker) {
            true => both_sign(builder, &self.keys),
            false => one_signs(builder, &self.keys[taker]),
        };
        let preimages = claim.hashes.iter().fold(builder(), |all, hash| reveal(all, &hash.0));
        // The signatures on a second stage fix its wait, and both sides can then sign another.
        let is_unfixed = claim.is_waivable && is_joint(Side::Host);
        let wait = if is_unfixed { Wait::default() } else { claim_wait(claim) };
        ClaimLeaves {
            success: end(preimages, Side::Guest),
            timeout: end(wait_for(builder(), wait), Side::Host),
            penalty: leaf_node(&self.penalty_leaf(publisher, revocation)),
            tweaks: self.tweaks,
        }
    }

    fn taproot(&self, leaf: ScriptBuf, siblings: &[TapNodeHash]) -> Path {
        Path::taproot(leaf, siblings, self.tweaks)
    }

    /// A split's signatures fix its wait. So without one in the script, both sides can sign another.
    fn split_leaf(&self, kind: ChannelKind) -> ScriptBuf {
        match kind.waives_holds() {
            true => marked_leaf(*b"both", &self.keys),
            false => both_sign(wait_for(builder(), self.penalty_wait()), &self.keys),
        }
    }

    fn penalty_leaf(&self, publisher: Side, revocation: &RevocationHash) -> ScriptBuf {
        one_signs(reveal(builder(), &revocation.0), &self.keys[publisher.other()])
    }

    /// `taker` with the preimage of `hash`, or the other side after `wait`. A top item of 32 bytes
    /// must be the preimage, so a witness always shows which branch it took.
    fn secret_or_wait(&self, hash: &[u8; 32], taker: Side, wait: Wait) -> ScriptBuf {
        let with_secret = if_secret(builder(), hash).push_slice(even_key(&self.keys[taker]));
        wait_for(with_secret.push_opcode(OP_ELSE).push_opcode(OP_DROP), wait)
            .push_slice(even_key(&self.keys[taker.other()]))
            .push_opcode(OP_ENDIF)
            .push_opcode(OP_CHECKSIG)
            .into_script()
    }

    /// The same, but the other side need not wait if the top item is `taker`'s waiver. That signs
    /// only what follows the separator, so it is no signature for the preimage's branch.
    fn secret_waiver_or_wait(&self, hash: &[u8; 32], taker: Side, wait: Wait) -> ScriptBuf {
        let unless_waived = if_secret(self.key_below(taker), hash)
            .push_opcode(OP_CHECKSIG)
            .push_opcode(OP_ELSE)
            .push_opcode(OP_ROT)
            .push_slice(even_key(&self.keys[taker.other()]))
            .push_opcode(OP_CHECKSIGVERIFY)
            .push_opcode(OP_SWAP)
            .push_opcode(OP_CODESEPARATOR)
            .push_opcode(OP_CHECKSIG)
            .push_opcode(OP_NOTIF);
        wait_for(unless_waived, wait)
            .push_opcode(OP_ENDIF)
            .push_int(1)
            .push_opcode(OP_ENDIF)
            .into_script()
    }

    /// One push for both branches, so that the smallest lock still pays for its own spend.
    fn key_below(&self, side: Side) -> Builder {
        builder().push_slice(even_key(&self.keys[side])).push_opcode(OP_SWAP)
    }

    /// An older trunk's lock, whose waiver signs the whole script.
    fn secret_broad_waiver_or_wait(&self, hash: &[u8; 32], taker: Side, wait: Wait) -> ScriptBuf {
        let unless_waived = if_secret(self.key_below(taker), hash)
            .push_opcode(OP_ELSE)
            .push_opcode(OP_SWAP)
            .push_opcode(OP_CHECKSIG)
            .push_opcode(OP_NOTIF);
        wait_for(unless_waived, wait)
            .push_opcode(OP_ENDIF)
            .push_slice(even_key(&self.keys[taker.other()]))
            .push_opcode(OP_ENDIF)
            .push_opcode(OP_CHECKSIG)
            .into_script()
    }
}

/// The part of a lock's script that its waiver signs.
pub(crate) fn waiver_code(lock: &Script) -> &Script {
    let separator = Instruction::Op(OP_CODESEPARATOR);
    let found = lock.instruction_indices().flatten().find(|(_, it)| *it == separator);
    found.map_or(lock, |(at, _)| &lock[at + 1..])
}

/// With room for any script but a claim's.
fn builder() -> Builder {
    Builder::from(Vec::with_capacity(136))
}

/// Opens a branch for a top item of 32 bytes, and takes that as the preimage of `hash`.
fn if_secret(builder: Builder, hash: &[u8; 32]) -> Builder {
    builder
        .push_opcode(OP_SIZE)
        .push_int(32)
        .push_opcode(OP_EQUAL)
        .push_opcode(OP_IF)
        .push_opcode(OP_SHA256)
        .push_slice(hash)
        .push_opcode(OP_EQUALVERIFY)
}

pub(crate) fn claim_wait(claim: &ClaimLock) -> Wait {
    Wait { until: claim.timeout, blocks: claim.window }
}

/// The tree ((success, timeout), penalty).
pub(crate) struct ClaimLeaves<'a> {
    success: ScriptBuf,
    timeout: ScriptBuf,
    penalty: TapNodeHash,
    tweaks: Option<&'a Tweaks>,
}

impl ClaimLeaves<'_> {
    /// All that a penalty needs to know of the lock.
    pub fn hint(&self) -> TapNodeHash {
        TapNodeHash::from_node_hashes(leaf_node(&self.success), leaf_node(&self.timeout))
    }

    /// The guest's success or the host's timeout.
    pub fn path_of(self, taker: Side) -> Path {
        let (own, other) = match taker {
            Side::Guest => (self.success, self.timeout),
            Side::Host => (self.timeout, self.success),
        };
        Path::taproot(own, &[leaf_node(&other), self.penalty], self.tweaks)
    }
}

/// A BIP 340 key as ECDSA wants it.
pub(crate) fn even_key(key: &VerifyKey) -> [u8; 33] {
    let mut compressed = [2; 33];
    compressed[1..].copy_from_slice(&key.0);
    compressed
}

fn reveal(builder: Builder, hash: &[u8; 32]) -> Builder {
    builder
        .push_opcode(OP_SIZE)
        .push_int(32)
        .push_opcode(OP_EQUALVERIFY)
        .push_opcode(OP_SHA256)
        .push_slice(hash)
        .push_opcode(OP_EQUALVERIFY)
}

fn wait_for(mut builder: Builder, wait: Wait) -> Builder {
    for (operand, check) in [(wait.until, OP_CLTV), (wait.blocks.into(), OP_CSV)] {
        if operand > 0 {
            builder = builder.push_int(operand.into()).push_opcode(check).push_opcode(OP_DROP);
        }
    }
    builder
}

fn one_signs(builder: Builder, key: &VerifyKey) -> ScriptBuf {
    builder.push_slice(key.0).push_opcode(OP_CHECKSIG).into_script()
}

fn both_sign(builder: Builder, keys: &Sides<VerifyKey>) -> ScriptBuf {
    one_signs(builder.push_slice(keys.host.0).push_opcode(OP_CHECKSIGVERIFY), &keys.guest)
}
