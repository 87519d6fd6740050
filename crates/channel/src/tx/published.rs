//! What a spend of a funding output shows to anybody, and how its revocable outputs are taken.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, ScriptBuf, TapNodeHash, Transaction, TxIn, Txid};
use tallyfern_wire::chain::{Spend, funding_leaf};
use tallyfern_wire::channel::{ChannelKind, ClaimLock, Side, Sides};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, RevocationHash, RevocationSecret, StateNumber, Tag};

use super::commitment::{OTHER_BALANCE, VAULT, claim_index, read_number};
use super::funding::tag;
use super::path::Path;
use super::scripts::{Scripts, Wait, pay_to};
use super::success::{PlacedLock, REST};
use super::sweep::Take;

/// The tag of the channel that `tx` ends, if it spends a funding-shaped output. Only the first
/// such input counts, so whatever both sides sign must have the funding output as its first input.
pub fn funding_tag(tx: &Transaction) -> Option<Tag> {
    tx.input.iter().find_map(|input| Some(tag(&funding_keys(input)?, input.previous_output)))
}

/// The tags of all that `tx` spends. One transaction can close several channels.
pub fn spent_tags(tx: &Transaction) -> impl Iterator<Item = Tag> {
    tx.input.iter().filter_map(|input| Some(tag(&funding_keys(input)?, input.previous_output)))
}

/// The state number of a signed commitment. Other spends of a funding output have none.
pub fn state_number(commitment: &Transaction) -> Option<StateNumber> {
    read_number(&funding_keys(commitment.input.first()?)?, commitment)
}

pub(crate) fn funding_keys(input: &TxIn) -> Option<Sides<VerifyKey>> {
    let leaf = funding_leaf(input)?.as_bytes();
    let key_at = |at: usize| Some(VerifyKey(*leaf.get(at..)?.first_chunk()?));
    Some(Sides { host: key_at(1)?, guest: key_at(35)? })
}

/// A commitment, read without knowing its state.
pub(crate) struct Outline<'a> {
    pub tx: &'a Transaction,
    pub txid: Txid,
    pub scripts: Scripts<'a>,
    pub publisher: Side,
    pub number: StateNumber,
}

impl<'a> Outline<'a> {
    pub fn read(tx: &'a Transaction, scripts: Scripts<'a>) -> Option<Self> {
        let number = read_number(&scripts.keys, tx)?;
        let paid_at_once = &tx.output.get(OTHER_BALANCE as usize)?.script_pubkey;
        let other = [Side::Host, Side::Guest]
            .into_iter()
            .find(|&side| *paid_at_once == pay_to(&scripts.keys[side]))?;
        Some(Self { tx, txid: tx.compute_txid(), scripts, publisher: other.other(), number })
    }

    /// Takes the keys from the witness.
    pub fn read_signed(tx: &'a Transaction, penalty_window: u16) -> Option<Self> {
        Self::read(
            tx,
            Scripts { keys: funding_keys(tx.input.first()?)?, penalty_window, tweaks: None },
        )
    }

    pub fn outpoint(&self, index: u32) -> OutPoint {
        OutPoint::new(self.txid, index)
    }

    pub fn value(&self, index: u32) -> Amount {
        self.tx.output.get(index as usize).map_or(0, |output| output.value.to_sat())
    }

    pub fn placed<'b>(
        &'b self,
        kind: ChannelKind,
        at: usize,
        revocation: &'b RevocationHash,
        claim: &'b ClaimLock,
    ) -> PlacedLock<'b> {
        let (scripts, outpoint) = (&self.scripts, self.outpoint(claim_index(at)));
        PlacedLock { scripts, kind, revocation, claim, outpoint }
    }

    pub fn pay_to_other(&self) -> ScriptBuf {
        self.scripts.pay_to(self.publisher.other())
    }

    pub fn claim_count(&self) -> usize {
        (0..).take_while(|&at| self.claim_hint(at).is_some()).count()
    }

    fn claim_hint(&self, at: usize) -> Option<TapNodeHash> {
        let script = &self.tx.output.get(claim_index(at) as usize + 1)?.script_pubkey;
        TapNodeHash::from_slice(script.as_bytes().get(2..).filter(|_| script.is_op_return())?).ok()
    }

    /// The publisher's sweep of a vault without holds, if the commitment shows its revocation hash.
    pub fn shown_vault(&self) -> Option<Take> {
        let shown = self.tx.output.last()?.script_pubkey.as_bytes().last_chunk()?;
        let path = self.scripts.revocable(self.publisher, &RevocationHash(*shown));
        let take = take(self.tx, self.outpoint(VAULT), path, Vec::new())?;
        Some(Take { wait: self.scripts.penalty_wait(), ..take })
    }

    /// `None` if `secret` is not this commitment's.
    pub fn vault_penalty(&self, secret: &RevocationSecret) -> Option<Take> {
        let (scripts, revocation) = (&self.scripts, secret.hash());
        let take = |path| take(self.tx, self.outpoint(VAULT), path, vec![secret.0]);
        // A commitment does not show its kind, and all the earlier ones have the same vault.
        let with_holds = |kind| take(scripts.vault_penalty(kind, self.publisher, &revocation));
        take(scripts.revocable(self.publisher, &revocation)).or_else(|| {
            [ChannelKind::Phone, ChannelKind::NoBellPhone].into_iter().find_map(with_holds)
        })
    }

    pub fn claim_penalty(&self, at: usize, secret: &RevocationSecret) -> Option<Take> {
        let path = self.scripts.claim_penalty(self.publisher, &secret.hash(), self.claim_hint(at)?);
        take(self.tx, self.outpoint(claim_index(at)), path, vec![secret.0])
    }

    /// `None` if `spend`, of the claim lock, is not the publisher's second stage.
    pub fn second_stage_penalty(
        &self,
        spend: &Transaction,
        txid: Txid,
        secret: &RevocationSecret,
    ) -> Option<Take> {
        let path = self.scripts.revocable(self.publisher, &secret.hash());
        take(spend, OutPoint::new(txid, VAULT), path, vec![secret.0])
    }

    /// `None` unless `spend`, of a claim lock, has left the publisher some of the budget.
    pub fn rest_penalty(&self, spend: &Spend, secret: &RevocationSecret) -> Option<Take> {
        let path = self.scripts.revocable(self.publisher, &secret.hash());
        take(&spend.tx, OutPoint::new(spend.txid(), REST), path, vec![secret.0])
    }
}

/// An immediate spend of an output of `tx`, if `path` is a way to spend it.
pub(crate) fn take(
    tx: &Transaction,
    outpoint: OutPoint,
    path: Path,
    secrets: Vec<[u8; 32]>,
) -> Option<Take> {
    let output = tx.output.get(outpoint.vout as usize)?;
    let (value, wait) = (output.value.to_sat(), Wait::default());
    (output.script_pubkey == path.script_pubkey).then_some(Take {
        outpoint,
        value,
        path,
        secrets,
        wait,
    })
}

/// The 32-byte items that `spend` shows to take `outpoint`, in the order that the script reads them.
/// Signatures, scripts and control blocks are all longer, and an annex comes last.
pub(crate) fn secrets_shown(spend: &Transaction, outpoint: OutPoint) -> Vec<[u8; 32]> {
    let inputs = spend.input.iter().filter(|input| input.previous_output == outpoint);
    let items =
        inputs.flat_map(|input| input.witness.iter().take(input.witness.len().saturating_sub(1)));
    let mut secrets: Vec<_> = items.filter_map(|item| item.try_into().ok()).collect();
    secrets.reverse();
    secrets
}
